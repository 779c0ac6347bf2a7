# A cut-off holder spoke for a forgery

## The problem

[Three holders' words](three-holders-outlive-their-keys.md) renew an upload whose keys no longer count. Two of them may be liars, so one honest word must be proof.
The design took it that whatever an authority stamps is proven at that time. But an authority that only the liars can reach goes on stamping, by the revocations that it last saw.

So four keys are revoked while it is cut off, and the liars get hold of them. They certify the retirement of any relay, and it stamps that. Once it is back, it finds the upload unlisted, and gives the third word.
A catch-up gives a second way, since its answers never go stale and the liars choose when to send the last two. Keys that left by a hand-over serve as well as revoked ones.

Reading the rules for a stamp showed this. Three tests in `renewals/words.rs` with `missed` in their names then failed: the holder asked, in both ways, and a receiver accepted. It wasn't played on real processes, where no liar renews. No release has the fault.

## Options

Only the last was built, and the others were reasoned.

| Option | Verdict |
|---|---|
| Stamp only while five peers answer pings | Thieves on the holder's path can answer them |
| Give no word for what was stamped without a recent document | Six keys can forge that document. It also gives up true uploads from an outage |
| Give no word once the keys are revoked | It brings back the loss that the words were made to end |
| Judge afterwards whether the keys counted when the holder got the certificate | It rests on the holder's clock and on true documents alone |

A stamp comes within six periods of its batch's date, so that date will do. For what it recovers, an authority now stores the period in which it caught up. The word names that period.
Receivers judge it, since the holder may still be on forged documents. The holder judges it too, and keeps the verdict, because its first true document dates the revocations best.

## What remains

A document gives a revocation's height, and not its period. Counting back one document for each period never dates it too early, so no true upload is lost to that.
But it dates it late by as many periods as were missed since, and a seat's second revocation hides its first. The [log](../../docs/formats/log.md) has each height's period, which would end the first of these, but the protocol doesn't read it.

A hand-over is dated by its `from`, which can be before it began. Four such hand-overs, all drafted for times before an upload and all begun after it, would cost that upload its words.
