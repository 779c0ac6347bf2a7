# Test networks that can be killed, resumed, and leave nothing

## Ports

A killed node must come back on the port in the network file. Binding port 0 and letting go gives a port from the ephemeral
range, and an upload storm makes tens of thousands of outgoing connections from that same range. Passing listening sockets
down to the children would hold the ports, but then the `command` in `nodes.json` couldn't start a node by itself, and a dead
node would still accept connections.

So ports are drawn from outside the ephemeral range, and claimed by holding the UDP port of the same number. That needs no lock
file, ends with the process, and keeps parallel tests apart (5e1b0b4). Neither alternative was built.

I first took that range to start at 32768, as Linux's default does. On machines where it is 16384 to 32767, ten of ten parallel
lab runs died with "Address already in use", so it is now read from the kernel (f3a4ef7).

Another hole was found by reading and not by a failure: on a resume the swarm drew its 128 ports before the nodes' 21 were
claimed again. That is a clash in about one resume in nine (fixed in 263455a).

## Children

| Option | Why not |
|---|---|
| Children watch a pipe from the parent | A paused child never reads it, and tests pause children |
| A watchdog process that kills the group | One more process, which can itself be killed |
| Linux's parent-death signal, set between fork and exec | Needs `unsafe`, which the workspace forbids |

None of those was built. Chosen (5e1b0b4): the child sets the parent-death signal itself, first thing in `main`, when a variable names its parent, and then checks
that the parent is still there. The signal follows the *thread* that started the child, so one thread that never ends starts
them all. `up_runs_stops_and_resumes` kills `up` with a paused authority under it.

## When the first list comes

Genesis is part of the network's identity, so it must be fixed before the first upload, and `up` can't simply wait for the
relays. It allows 6 ms of processor time a relay. With 8,000 relays on two cores of a busy machine the uploads took 21.7 s of
the 27.7 s allowed (5f72c2c, release build). Where the guess is too low the first list is short and the second is whole: at a
load average of 120 on 32 cores they had 5,013 and 8,005 relays. Six networks of 300 relays started at once on eight cores gave
a first list of 159, so there are now two more seconds for the start itself (8b3f183). Holding back the first vote until the receipts are
in would be exact, but needs a switch in the authority that only tests use, and would make period 1 late.

A fixed allowance has little room: the uploads used 4.5 ms of processor time each (36 s for 8,000, 0c404f5), so a machine a third
slower misses it. The load average can't correct that, since in a container it is the host's. So `up` now times a tenth of a second
of curve arithmetic on the cores that it may use, and allows from 6 to 11 ms (0017b71). With 8,000 relays on two cores shared with six busy
loops, one run each, the fixed allowance gave a first list of 5,226 relays after about 32 s, and the timed one 8,000 after about 53 s.

Short periods showed two faults elsewhere. At `--period 3s` a view lasted 125 ms, less than checking a first proposal took on
two shared cores, so no document ever came, and nothing listed meant that the next round was as heavy (fixed in 475b75f). The
other is in [when a relay asks the next authority](when-a-relay-asks-the-next-authority.md).
