# A range paid arrears for each waiting revision

A model that tested the fixes to budgets saw this by reading, and a test confirmed it.

When [a policy left the list](what-a-ranges-budget-cannot-stop.md#a-policy-that-has-left-the-list), each of a relay's waiting revisions with that policy paid for it in full. Three took the room of five newcomers, where one took that of two.

Revisions in a row that have one policy now pay once between them. Charging only the last would be wrong: a liar can have each listed in turn, so revisions that alternate between two policies bring one back each time. Nor can a gap in the numbers be trusted, since another policy may lie in it.

The test is `waiting_revisions_pay_arrears_once_for_each_time_that_a_policy_could_come_back`.
