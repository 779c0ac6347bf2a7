# An onion key that was replaced before it was listed was `Running`

Found by a model that tested the fixes to relays.

One new key got a receipt, and a budget refused a second. The next list had the first with `Running`, since probes named only the key of the list before.

A probe now names the key of the newest certified upload, which is the one that the next vote judges. If two lists go without that upload, it names the listed key again.

The test is `a_relay_is_asked_about_the_onion_key_that_waits_until_two_lists_have_gone_without_it`.
