# Streams back off under load

The collapse at ten times the herd is cured by [a refusal that tells the line](a-refusal-tells-the-line.md).

When no client can use datagrams, ten times the herd (`ten-times-by-stream`) collapsed, and 95% never finished. A server can't refuse a connection cheaply. Its link overflowed with handshakes and heads, streams stalled, and each stall opened two more.

A stream is now waited for twice as long for each server that has refused, or has stalled after connecting. Silence doesn't count, so dead guards cost what they did.
A liar that stalls costs more than before, but by these timers less than one that makes a false promise. A client that fetches ahead doesn't back off: a test showed that eleven stalling sources then made 2 of 100 miss the top.

Figures are **simulated** warm p99 seconds, on seed 1 and simple paths. [The trials' patch](uplink/trials.patch) has each option.

| Clients; floor | 8,400; 2.4 | 12,000; 6.0 | 16,800; 8.8 |
|---|---|---|---|
| Before | 4.4 | 26.6 | 95% unfinished, in an earlier run |
| **Backing off, as kept** | 4.4 | 12.8 | 4% unfinished |
| Also after silence | | | 2% unfinished |
| That, and handshakes charged in full and half as much again | 6.1 | 26.4 | 41 |
| That, joining the first line unseen, and looking around a sixth as often | 4.8 | 26.1 | 32 |

`streams` stays at 0.76 s with the kept rule. The last row takes it to 3.2 s, and the last two would let a flood of connections stop a cache.

**The roofline.** A connection with its head takes about 550 bytes of the cache's link. At ten times the herd, two for each client are 86% of the link while the wave lasts, before any delta. So only a client that trusts its first guard's promise for ten seconds could stay near the floor, and one liar would then cost it that long.
Streams therefore hold up to about seven times the herd, and still collapse at ten.

**A wrong turn.** I spent two rounds on longer rests in line, and got identical figures. A stream that has been promised its turn is an offer and no longer a question, so that code never ran.
