# A healed round ran out of processor

Most of the failures that remained were [false alarms](../bugs/two-false-alarms-on-a-healed-round.md).

## The problem

`scenarios/quick.toml` failed in about half of its runs on two cores. Its partition heals 2.5 s after a cut, and that period then got no list, or the next was late.
Four runs of a release build passed, but only just: each took four failed views, and published 5.0 to 5.3 s after the cut, with the next cut at 6 s.

My first guess was that other programs took the cores. They make it worse, but the threads' own times showed both cores full for 4 s after the heal, against 36% before it. A view of 200 ms can't finish then. A profile showed two causes.

## Questions for backing

The lab's authorities start on a prepared history, so they count as lost, and [hold their stamps back](../design/the-protocols-rules.md#lost-authorities) for five periods. Each then asks each peer about each certificate.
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

| Build | Runs that passed | The healed round is signed, seconds after its cut | Uploads' traffic in that period, kB | The next round is signed, seconds |
|---|---|---|---|---|
| Before | 0 of 4 | 5.5 twice, never twice | 954 to 1,152 | 1.0 to 1.7 |
| Fewer questions | 0 of 2 | 4.0, 4.2 | 449, 472 | 0.3, 2.2 |
| Both changes | 5 of 8 | 4.8 to 5.8, never once | 546 to 719 | 0.3 to 1.1, and 2.7 once |

Compilers shared the cores in some runs of each row, so these don't show what the handshakes' change gains by itself.

## What remains

The scenario still fails at times. Views 1 to 3 last 200 ms, and after the heal a leader alone can take that long to propose, so the round still needs its fifth view or more. The waiting uploads and clients arrive in those same seconds, and I made no second profile.
The checker wants the list by 4.0 s unless four views have failed, so the two quickest runs failed too.

A list that is stored only at the next cut is not seen by the lab, and the checker then also fails promise 4, for a file that "no node was seen to serve".
