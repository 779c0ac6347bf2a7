# A scanner that needs no partner

## The problem

Authorities read a bandwidth file, but the only known writer, Tor's sbws, can drive only Tor. So relays shaped to 1, 5 and 20 Mbit/s, which claimed 100,000, 1,000 and 50 kB/s, were listed with 10,000, 1,000 and 50.

## The choices

The rejected options were reasoned about, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Through what | A second relay, as sbws does. The fastest relay is then capped by the next, so 20 would read as 5, and a partner can defame | The relay alone, and back to the scanner. A relay can recognise the scanner either way |
| What the hook says | A rate, or bytes and seconds: a relay could send a burst and close. The bytes themselves: junk would count | A count of bytes, which the scanner divides by the whole time |
| A failure | Ignore it, or try again: a relay could fail whenever it is busy | A result of 0, and the usual wait. No figure rises when a result falls |
| Whose failure | By the hook's exit status: a relay may be able to crash the hook. By the share that fail: a crowd of dead relays could stop the scanner | The relay's, if one of three relays that passed before passes now |
| The figure | The mean or the median, though all noise is downwards. The best, which one lucky result would hold up | The second best of five |
| A first pass | Use the file from 60% on, as Tor does. The rest would be cut to weight 20 | Mark it `vote=0` until the first list is done |
| State | A database | The bandwidth file itself |

Tor's format asks a scanner to cap each figure by the relay's claim. This one doesn't, so that a weight doesn't depend on the claim at all. A relay that wants less traffic must limit its router.

## Results

`bench/scanner.py` runs nine authorities, the agents, the example routers and one scanner as processes, with HTB on loopback and no added delay. A fourth relay claims 100,000 and fails each handshake. The scanner is killed once and started again.

| Version | Weights in the signed list | Out of proportion by |
|---|---|---|
| The first, two runs of three | 119, 596 or 598, 2,380 and 1 | 0.5% at most |
| The first, one run | 90, 596, 2,380 and 1 | 32% |
| The last, three runs of three | 119, 596, 2,380 and 1 | 0.2% |

The first version could use a relay as a witness while it was also being measured, so that one relay's failure halved another's result. That is the likely cause of the 90, though the run wasn't traced. The simulated tests had no shared line, and missed it. Each relay now carries one run of the hook at a time, and they check that.

With a hook that answers at once, a scanner measured 4,930 of 7,984 listed relays in 54 s, in 29 MB. So the downloads set the pace.

## Fifty thousand relays

Four measurements at once, of 12 s each, would take 42 hours. A shorter count would weigh a relay's burst more, so the default became eight at once, which asks for a line that carries eight relays.
The real scanner in virtual time, with a hook that takes 12.5 s and with one relay in twenty silent for 10 s, finished its first pass over 50,000 in 22.7 hours. Each silent relay also costs a run for a witness.
At 10 Mbit/s a relay, that is 80 Mbit/s and 0.8 TB a pass, by reckoning. With eight at once, `bench/scanner.py` again gave 119, 596, 2,380 and 1.

Scanners of several authorities were not run together. They can meet at a relay by chance, and one low result costs nothing.
