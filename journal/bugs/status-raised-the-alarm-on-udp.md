# Running `status` often raised the alarm on UDP

A model found this. The fix comes from commit a8558542, and so does any figure below.

While `status` ran once a second against `up`, to look for false alarms on the list, the authorities began after 100 s to say "clients come over TCP, and none over UDP".
`status` checks each server's sealing key with one question over TCP. A server counted that as a client, and a hundred in an hour with no datagram mean a closed port.
Authorities seldom see real clients, so two operators who ran it once a minute would have been enough. The finding also sets `unreachable_ways`, which has an alert rule.

| Option | Verdict |
|---|---|
| `status` asks by datagram too | Release 0.4's command would still raise it, and so would one behind a firewall of its own. Not built |
| The server counts only opened questions that ask for a list | Built first. It failed the cache's test of this finding, in which no question can be opened |
| The server leaves out the questions that ask for nothing | Chosen |

The test sends 110 checks and then 110 real questions. Before the fix it failed at the first half.
