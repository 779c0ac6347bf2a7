# What counts as spread

A leader takes an upload for spread once it has told its peers of it, and calls a vote heavy if it names much else. A fresh reading looked for
ways to make "told" differ from "held by the followers", and to make an honest vote look heavy. The automatic search had found none of these.

## What stopped a period

**Dear certificates, with a two-faced vote.** One upload of a full batch costs about 170 bytes in a certificate for the whole batch, and 3.3 kB in
one of its own. Liars gave every authority the long kind, and then one authority the short kind to stamp, well within their shares. Each leader
weighed that honest vote by the certificates that it happened to hold, so every honest vote was heavy. That alone cost 5 s.

The leader then took the six lightest votes, and only afterwards dropped those of seats that had voted twice. Two light, two-faced votes left it
with four. `lab/sim/scripts/dear-certificates.toml` shows both: no document for period 3 before the fix, and six votes after 0.6 s with it.

**A certificate that nobody had checked.** The check was skipped if all its uploads were stamped already. It could then wait for its share while a
document dropped those uploads, and was stored as good. A test of the single rule shows that; the stopped round is by argument.

## What made "told" untrue

Each has a test in `spreading.rs`. None was played out in the simulator.

- A certificate with a revoked key counted as held. It was told on and never served, and kept a good one from being fetched.
- A queue was settled only from its front, so one upload that never came held up all behind it. An honest peer could tell of one just after a document had made it drop it.
- A queue held 8,000 uploads, and two liars' shares hold twice as many.
- Those who fetched an upload drop it once it is listed, while its stamper still counted it as told.
- A peer that had a document first told anew too early, so what it had stamped stayed untold for the whole period. This one was found by reading.
- Every changed relay bought a vote room for a newcomer, whether it had moved or not.

## Options for the dear certificates

| Option | Why not |
|---|---|
| Charge every upload the dearest price | An honest origin would get seven uploads a second |
| Charge the cheapest price if another peer supplied it | One liar supplies what the other names, and the leader must send twenty times the limit |
| Keep certificates for each vote | A second store, and a rule for which to serve |
| **Charge a peer only for a certificate that it gave, and weigh a heavy vote again as that is told on** | Chosen. It fetches an upload twice only if the first copy was never told on |

## Votes that crossed a link twice

The bound said that liars' votes cost one honest view in all. They could cost two. The liars gave their longest votes to all but one follower and filled
that follower's link with junk, while every relay uploaded. Three bad leaders came next, and the deadline was missed (`withheld-bulky-vote.toml`).

The first guess was that two such votes are simply too long for the follower's share of its link. The trace showed that it was also fetching honest
votes that were still on their way from their voters, and the two that it needed waited behind those copies. Now a leader is asked for one vote at a time,
the two leaders from opposite ends, and a voter only once it has spoken itself. The script's sixth signature comes after 4.4 s.

Three other ideas were dropped on paper. Followers could report the votes that they lack, but liars would report honest ones. A follower could prepare on
four others' word, but liars can slow four followers as easily as one. A vote could travel as a delta from the asker's own, but padding doesn't compress.

The margin is thin. With 4,500 newcomers too, and one honest leader before three bad ones, the last authority served the document after 14.7 s.
With junk on five followers' links, the sixth signature came after 14.4 s and the deadline was missed. That is left as a stated limit: the rows of the bound
add up to 15.8 s, and closing it needs shorter votes, or fewer newcomers for one cut.

## Smaller costs

- A liar could contradict its previewed vote, and the leader then chose afresh from all votes, its accomplice's unseen one included.
- Only stamping limited newcomers. A liar could tell of any number, and each bought its vote 91 bytes.
- Any peer's word had a 47 MB document expanded and hashed in the middle of a view. The simulator charged nothing for that, as streamed hashing wasn't counted.
- Requests were repeated while their answers were on a slow link. With 3,000 long certificates and junk on every link, honest peers sent each other 111 MB of
  certificates, and 81 MB once they waited for a peer that is still answering.
