# Judging a history without trusting the product

The promises say "whenever six honest authorities can reach each other" and "the next document that authority votes on".
A checker has to turn these into rules, and every loose rule is a place where a broken product passes.

## Who decides that a period was due

| Option | Why not, or why |
|---|---|
| Ask the authorities who was connected | A product that wrongly thinks itself cut off excuses itself |
| Count the authorities that have no fault | Too kind: four that each lose one link to a fifth still leave six fully linked, and a 30 ms delay would excuse a period |
| Find every six that were pairwise linked, from the faults that were caused | Chosen (f6eebe4); the other two were not built. There are only 84 groups of six |

Every member of such a six must serve by the deadline, not just one of them. An authority that restarted without its
journal is excused only if it didn't vote.

A rule for "published late or not at all" can never fail, so `recovery` was added: six that come together a quarter period
before the next cut must finish.

## Pooling signatures is too weak alone

Two candidates reach six only if each gets four honest signatures, and a run on real
processes seldom gets there. One honest signature on a second body shows the same defect, so the check fails on that too.

## The one excuse for a lost upload

The first draft, which was never committed, failed `crashes.toml` with 20 lost uploads. All had been acknowledged in the six
seconds before all nine authorities lost disk and journal together, so no copy existed. The alternatives were to excuse any
receipt followed by a lost disk, which would hide a failure to catch up, or to excuse only a quorum lost at once. The second
was chosen, and those receipts are counted apart. Disks lost three at a time excuse nothing.

## Overload is not an excuse

The first drawn runs fell in a stall of the shared host's disk (load 300 on 32 cores), and missed three to five periods in a
row. The easy guess was noise. The traffic figures said otherwise: upload messages from one authority had grown from 1.3 MB
a period to 33 MB, for the same 500 uploads, and six complete votes took 8 to 10 s. Every retry by a waiting relay was a new
batch, so a slow network made itself slower. A backlog alone (`checker/scenarios/backlog.toml`) gave 30 to 51 MB but met its
deadlines, even on two cores. The protocol was changed in c40ab39.

That was the wrong cause, or half of it. To repeat the stall on purpose, a run with no faults was pinned to one core, and 60
busy loops shared that core for three periods. With the retries fixed (8b3f183) the network still published nothing in the
five periods after the loops ended. Links timed out, and dialling them again used the whole core. Once the redialling was
changed (5ada7a5), the same run published as the stall ended and was on time from the next period.

So the checker has no allowance for load, and the campaign prints the load beside each verdict.

## A fault without an end

The first power-loss run passed promise 2 with one period due out of 18. A host that loses power can't record the end of
its pause, so the pause excused everything after it. Only the count beside the verdict showed this. A new process now ends
a pause (7772c60), and the next run had ten periods due.

## What the lab couldn't find

The lab waits for a killed process and asks only for the current period. A script that knows only the public interface
doesn't, and `checker/outside` found these in its first runs:

| Seen | Cause |
|---|---|
| An authority restarted straight after SIGKILL refused to start, in 4 of about 40 tries | The dead process's other threads still held its locks (fixed in ad8d5c5) |
| `fetch` took 11 to 13 s with four authorities paused, and the usable list expired meanwhile | It waited out each silent authority, though all others had nothing newer (5ffa41c) |
| `GET /v1/document/N` stayed 404 on an authority that had been away in period N | Only caches fetched what they had missed (bc384a5) |
| "Address already in use" on a host whose ephemeral ports are 16384 to 32767 | Free ports were drawn from a fixed range (f3a4ef7) |

## A cache's life between two looks

A drawn run at 4a1222a failed promise 4: 632 clients had a file "that their source didn't serve". The file was sound, and an
authority had served it, with six signatures where most had eight. The cache had lost its disk, fetched the document anew, served
those clients and lost its disk again, all between two of the lab's three looks.

The checker could have excused any cache that restarted, but that would stop it comparing just where a fault is likeliest. So the lab
keeps a request open to each node, and asks again after each death (38ffdaf). Running the drawn scenario twice more proved nothing, as
the race didn't recur. `checker/scenarios/refetched-document.toml` forces it: 13 violations before the change and none after, with ten
caches seen to serve two files.

The campaign's first run on one machine, at 67afc20, missed deadlines in 4 of 57 runs. With 28 runs at once, and builds beside them, the
load reached 264, and the kernel's counts showed threads waiting 30 to 90% of those seconds. With 10 at once the same four passed, so that is the default.
