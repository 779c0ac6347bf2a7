# A censored client got no annex

A model that tested the unchanged programs found it. With the servers blocked, `details()` failed after a `refresh()` that needed no new list.

**Cause.** Such a refresh counts as current though nobody has answered. The client took that for an answer, and forgot the network file's mirror.

**Fix.** It needs an answer. And if no server gives the annex, that mirror is asked last, so it may now see a client whose list came from servers.

**Test.** `with_every_server_blocked_the_annex_comes_from_the_network_files_mirror`. It passed at first, because its censor dropped packets, and only refusals show the bug.
