# The agent blamed reject lists for a crowded address

A model that tested the operator's commands found it.

A relay that lost `Valid` was always told that it was on reject lists. The agent now counts the usable entries at its address against the document's limit, and says so if that is full.

The test is `reject_lists_are_blamed_only_if_the_address_has_room`. The fix costs nothing.
