# Mirrors and the annex stay outside the download machine

**The machine gains its speed by asking more servers, and these two are meant to be seen by one.** So the client keeps its own order of sources for them.

## The problem

The client has three pieces of code that ask one source after another: the machine, the race among mirrors (`client/src/mirrors/race.rs`), and the search for an annex. One would be less to read, and the annex would gain ranges, datagrams and places in lines.

## The annex

This was built, and is [a patch](mirrors-outside-the-machine.patch) on 8ebd3668. A job says that it is for the annex, and a receiver joins that to the list. It removes 243 lines and adds 84.
These are the servers that saw the client, with the tests' scripted servers in virtual time. The first column's ones follow from the old rules, and its other figures are what the tests hold.

| Case | Its own search | Through the machine |
|---|---|---|
| An annex of 143 kB from honest servers, at 400 kbit/s to 8 Mbit/s | 1 | 2 |
| The same at 100 kbit/s | 1 | 4 |
| Every server denies an annex that it must have | 10 | 12 |
| The servers have moved on to later lists | 2 | No rule ends the search sooner than in the row above |

Each of those servers learns that this client wants annexes, which few do, and which list it holds. Two tests of the limit on sizes failed as well, and I didn't trace why.

To show the client to no more, the machine would need four rules for the annex alone: no spare connection, no second opinion while bytes come, an end after two servers have moved on, and its own count of witnesses.
That moves the search's rules into the machine, beside those for lists, and removes none. The price of leaving it is that an annex comes on one stream, so a path that cuts flows passes only a short one.

## Mirrors

This was not built, and is only reasoned from the code. Of the 940 lines in `client/src/mirrors`, the machine could replace the 360 of the race. The rest is buckets, guesses, slow clocks and the visit itself.

| The race does | The machine would need |
|---|---|
| A named mirror is asked first and alone, for 2 s or while it sends | A role with its own patience. After the usual 330 ms, a censored user would dial the servers that the censor watches |
| The network file's mirrors wait 4 or 14 s | A second such role, after the witnesses |
| A visit is up to 72 requests, and gives a verified list | An offer with no outline, length or blocks, of which nothing can be dealt |
| A stale list from mirrors never moves a base | An exception to how the machine counts witnesses |
| Polls keep a fixed beat, which hides how many deltas were applied | A second kind of poll |

Each row is a rule of privacy with a test in `mirrors/privacy.rs` or `mirrors/hiding.rs`, so none could go. No mirror serves a block that a cache does, so the machine's one principle, which is to deal blocks, would have nothing to work on.
