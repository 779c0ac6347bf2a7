# The questions of genesis went on into the first round

**Found by** CI, when `an_origin_leaves_thin_links_to_the_round_by_its_own_clock` had no first list in time.

**Cause.** Before genesis each authority [holds its stamp back](../design/the-protocols-rules.md#founders) and asks all peers whether they have the certificate, which takes 72 questions and their answers.
On thin links these were the commonest messages, at up to 680 a second in a trace of that seed with mixed agents. They went on for up to 10 s after the first vote, beside the round.
By then they served nothing, since a stamp is for the next vote, and the same certificate would have been stamped at once if it had come again.

**Wrong guess.** Certificates that are repeated with their relays' signatures were suspected first. They were far fewer.

**Fix.** One function says how many peers a stamp needs, and it goes by the vote that the stamp is signed for. So the questions end with the first vote, unless a disk was lost.

Of 600 simulated seeds of `thin-links` from 9300, 79 have at least 30 uploads before genesis.

| Those 79 | Before | After |
|---|---|---|
| Stamps, questions and answers from 1 s after the cut, on average | 615 | 114 |
| From the cut to the first decision, on average | 3.4 s | 3.2 s |
| Runs that decide over 0.2 s sooner than with the other program | 2 | 15 |
| Runs that fail by the first deadline | 5 | 4 |

**Test.** `a_stamp_that_was_held_back_until_genesis_needs_no_more_answers` fails without the fix.

**What remains.** The waste is gone, but [the known issue](a-link-that-lost-packets-passed-for-dead.md) is not, and any change moves single seeds across its edge.
Played to their end, 6 of 350 seeds from 9300 failed before, and 7 fail now. Seeds 9334 and 410007 now pass, and 9560 and 9561 fail.
Four fail in later periods both before and after. Seed 9421 has a burst just at a cut, and 9450, 9579 and 9611 were not traced.
