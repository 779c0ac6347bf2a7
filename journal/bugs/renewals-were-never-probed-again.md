# Renewals were never probed again

The first two ways of giving an upload up [have since been closed](late-uploads-outlive-upgrades-and-disks.md), and [so has the third](three-holders-outlive-their-keys.md).

Only a key that answers at an address may spend that range's budget. So a [renewal](a-forgotten-upload-is-posted-again.md) was to need a probe from 24 documents after its batch. Reading the code showed two ways
round that for one lying authority, and each then reached the 200th document in the protocol's test rig. Neither was played on real processes, since no liar there sends renewals.

- An upload that an authority has accepted, and that is not yet listed, may be repeated without a probe, and pays again. Its date ends that after 2 hours. A renewal has no such limit, so the liar only had to ask in every period.
- A renewal yields a certificate with a new date. The liar could keep that to itself, and show it 20 documents later.

So a former tenant of an address could spend that range's budget for as long as the liar went on. By reasoning, an honest holder whose renewal only five can accept would have done the first for a year.

| Option | Verdict |
|---|---|
| Probe every renewal | A relay that uploaded once, or has left, would lose what it was promised |
| Mark a renewal's batch | Authorities of release 0.4 must read its certificate |
| Count 24 periods from the descriptor's date | An outage would use them up, though it drops no entry |
| Spare the probe only if the old batch is within the descriptor's date, and ask for one at a repeat that pays | Chosen |

The cost is that an upload which is forgotten twice may need its probe before the 24th document.

## Traffic

Liars could not make the posts grow. In the simulator, `piled-stamps` read 18.7, 18.4 and 18.5 MB when they kept it up for 5, 9 and 18 rounds.

## The ways in which an upload is still given up

All of this is reasoned, but for the first row's last sentence.

| Case | Is there a fix? |
|---|---|
| A new relay's upload expires, and four authorities lack their notes | Notes could be rebuilt from the archive. It would gain at most 12 documents of an entry without `Running`, since a running agent uploads again. On real processes, holders that returned after 30 documents rightly had a retirement listed, and no stopped relay |
| All three holders lose their disks or seats before they can post | Handing on expired certificates would help a holder that can answer a catch-up and yet never gets to post. Otherwise no copy is left in reach |
| Fewer than three of its acceptors' keys still count | None while certificates lack the relay's signature. Two keys may be the liars' |
| A full annex, or 32 MiB of later uploads that are overdue too | These are bounds on memory |

Only a retirement outlasts 24 documents, so only its loss does lasting harm. `audit receipt` shows that, and its owner can send it again.
