# A healed round ran out of processor

## The problem

`scenarios/quick.toml` failed in about half of its runs on two cores. Its partition heals 2.5 s after a cut, and that period then got no list, or the next was late.
Four runs of a release build passed, but only just: each took four failed views, and published 5.0 to 5.3 s after the cut, with the next cut at 6 s.

My first guess was that other programs took the cores. They make it worse, but the threads' own times showed both cores full for 4 s after the heal, against 36% before it. A view of 200 ms can't finish then. A profile showed two causes.

## Questions for backing

The lab's authorities start on a prepared history, so they count as lost, and [hold their stamps back](../docs/protocol.md#lost-authorities) for five periods. Each then asks each peer about each certificate.
It asked again after a share of the period: 12 ms at first here, and 100 ms at most. But it goes on for 10 s at any period. So a slow peer got up to 103 questions where a period of a minute gives 13, and answering made it slower.

| Option | Verdict |
|---|---|
| Double the wait without a ceiling | A peer that gets the certificate late would be asked seconds later, also at real periods. Only reasoned |
| Have peers remember questions, and answer once they can | It needs more state, and peers of release 0.4 would still need the repeats. Only reasoned |
| Wait 125 ms to 1 s at any period | Chosen. Nothing changes at a period of a minute |

`a_silent_peer_is_asked_for_backing_a_dozen_times_whatever_the_period` failed before.

## Handshakes

The heal needs 120 TLS handshakes, and the links took a third of all processor time in its first 0.7 s. Half of that was arithmetic on P-384, which the TLS library prefers.

Putting X25519 first changed nothing, since the listener ranks the curves itself. So a dialler now offers only X25519, which is as strong as the signing keys. A listener still takes the others, so a dialler of release 0.4 needs no second hello.
`a_handshake_uses_the_cheapest_curve_and_needs_no_second_hello` failed before.

## Results

These are debug builds on two cores of a busy machine, with the scenario unchanged.

| Build | The healed round is signed, seconds after its cut | Uploads' traffic in that period, kB |
|---|---|---|
| Before | Never, never | 1,152, 1,068 |
| Fewer questions, with compilers on the same cores | 4.24, 4.04 | 472, 449 |

The checker wants that list served by 4.0 s, unless four views have failed, so those two runs still failed.
