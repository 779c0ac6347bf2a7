# An undone voiding stranded servers that got the file late

A model that followed the runbooks on separate processes found this. It came with this release's rule that a client heeds the `voided` line of the list that it holds.

**How it showed.** Operators voided too long a span, and undid that. Three authorities, a cache, an archive and a mirror got the right file two lists after the other six. They refused every true list until the span was over, and one more authority down stopped the list. Release 0.6 passed.

**Cause.** The rule was meant for clients, whose network file may be years old, but it was put into `Trust`, which servers share. It has an exception for the held list's child, and a server that has fallen behind asks for the newest list.

| Option | Verdict |
|---|---|
| Fetch the held list's child after such a refusal | It would help clients too, but four programs would each need a new kind of request, and a client's would show which list it holds |
| **A server goes by its network file alone** | Chosen. Its operator is given each new file, and so it was in 0.6 |

**Tests.** `an_authority_that_has_missed_the_undoing_of_a_voiding_takes_the_true_documents`, and its likes for a cache and an archive. Each fails without the fix.

**Cost.** As in 0.6, a cache or mirror whose operator hasn't yet installed the voiding can be given a void list. Clients that have seen the voiding still refuse it.
