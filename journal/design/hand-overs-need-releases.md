# A hand-over takes effect on releases, not on a date

## The problem

Operators approve "from period p, seat 3 is someone else". If some authorities know of that and
others don't, two committees act in period p. Six of the old nine and six of the new nine are drawn
from ten authorities, so they share only two, and both may lie: the leaver, two liars and three
honest sign one list; the newcomer, the same liars and three other honest sign another. Found on
paper while designing the formats; the model check reproduces it with the release rule switched off.

## Options

| Option | Verdict |
|---|---|
| Effective once a document carries it | That document can be completed by liars and shown to half of the honest. Same split |
| Joint consensus: for a while, a quorum of both committees | Safe, but a third kind of round, and it needs 6 of the 8 who stay, so it stops with three down |
| An operator's approval is itself the promise to stop | A draft that gets four approvals and is abandoned stops the network, and withdrawing is unsafe because liars can complete it |
| **Two phases: approve offline, then each running authority pledges and signs a release** | Chosen (`61f28ed`) |

The first three were rejected on paper, and have no commit. Release 0.2 [adds steps before the release](replacing-a-hand-over.md).

Six releases contain four honest pledges, which leaves the old committee at most five signers. An
approved hand-over spreads by gossip, so releases complete whenever six honest members are connected.
Clients don't check releases at all: any document of the new epoch has honest signers, who did.

The pledge lives beside the keys because the data folder may come back empty, and two liars plus one
forgetful pledger would be enough.

Limiting a hand-over to one seat keeps the receipt promise cheap: the newcomer is exactly an
authority with an empty disk, and catches up by the same rule.

## Signing keys

Certificates ride on every signature (120 bytes) instead of being gossiped. That removes the whole
class of "the peer doesn't have my new certificate" and "the client chases a certificate that doesn't
exist" failures. In a delta it costs nothing, because the body lists the same certificate.

A first idea, that any higher serial revokes the lower ones, would have invalidated upload
certificates signed minutes before a routine rotation, and so broken receipts. Revocation is
therefore explicit, and applies to evidence only from the height at which a document records it.
