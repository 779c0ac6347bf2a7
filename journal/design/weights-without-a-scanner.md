# What an authority votes when it can't tell

## Weights

In 2018 Tor had too few measuring authorities, and 857 fast relays fell to the cap for unmeasured ones at once. The plain
rule, "a measurement if there is one, else the relay's own figure, capped", has the same cliff here: once five of nine lack
a file, the median is the cap, and half of Tor's relays weigh more than that.

| Rule for an authority with no file | Fault |
|---|---|
| The own figure, capped | The cliff |
| Abstain | A network with no scanner never gets weights, and a new relay stays at zero |
| Let the listed weight decay towards the cap | Every fast relay's weight changes in every period, which swells each delta |
| The own figure, capped at the listed weight if that is higher | A relay that has become slow keeps its weight until the scanners return, unless it says so |

The last was chosen (40d9ec7), and the others were not built. Its fault is mild and ends by itself, and a relay can never raise its own weight past the cap. An
authority whose file is fresh but lacks the relay does use the cap, so a relay gains nothing by evading a working scanner. Release 0.2 makes the cap
[something to earn](weight-that-is-earned.md).

## Running

"Abstain when all probes fail" is too narrow, since an outage of half a sweep fails only half of them. "Abstain whenever
most fail" is too wide: if most relays really stop, they would stay `Running` for ever. So mass failure is doubted for three
periods, and then believed if any relay at all answers.

## Who gets to probe

Admission probes first shared one pool of 384 connections. Each silent address holds one for 4 s, so about 100 well-signed
uploads a second, from one host or one lying origin, would have made every honest newcomer's probe time out. The flood in
the load benchmark didn't show this, because on loopback a dead address refuses at once. Each origin now has its own pool,
and a sender may have 64 uploads open (10ba451). Many hosts together can still fill an origin's pool. Listed relays need no
probe to upload, so they are not affected.

The sweep first ran at up to 2,000 probes a second. With periods of a few seconds and 8,000 relays, nine such sweeps starved
the rounds on two cores. It now slows to 500 a second, but never to more than a minute a sweep (9f827f3).
