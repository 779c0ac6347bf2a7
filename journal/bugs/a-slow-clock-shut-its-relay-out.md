# A slow clock shut its relay out

A tester, a model, found this on real processes. It came with [the dates](a-refused-upload-displaced-a-later-one.md), and release 0.5 doesn't have it.

A relay whose clock was behind its key's last upload got 409 for every change, for up to two hours, and was told that a lower revision was taken.

The 409 now names the cause, and gives the least date together with the upload that bears it. The agent checks its own key's signature on that, and signs with that date. One authority's answer is enough, and a liar can have nothing dated later than the relay itself has.

| Not built | Why |
|---|---|
| The third highest of bare dates | An agent that reaches two authorities would stay shut out |
| The measured error of the clock | It takes several servers, and an agent that is embedded has no measurement |
| The newest list's height | It can't order two uploads between the same lists, and descriptors have no field for it |
| Ask for an unlikely revision, which shows that the upload came after the refusal | It would serve agents of 0.5, but authorities that know different uploads would ask for different revisions |

The tests are in `crates/announce/tests/agent/dating.rs`, and the first failed before the fix. The cost is one more request.

An agent of release 0.5 still waits for its clock. It sends the very bytes that it would have signed earlier on a right clock, which must be refused.

## What a tester then found

A model tested the fix on real processes, with two machines whose clocks agreed and were both wrong.

- Two slow ones signed the same least date. Two fast ones signed dates in the right order, but the later counted only from its arrival. Either way a refused upload was renewed over a later receipt.
  A renewal's certificate shows when it was made, so it is now refused if a lower revision came well after that and is dated no earlier. `nor_if_both_clocks_are_fast_or_so_slow_that_both_sign_the_same_least_date` failed before.
  The cost falls on a late upload that is dated no later than its predecessor. Authorities that have since lost their disks, or been shown the predecessor again, refused to renew it. [A later fix](a-recovery-barred-a-late-upload.md) narrowed that.
- Posting a kept copy again still works on such clocks. I reasoned through two cures, and built neither. Signing a millisecond past the least date lets liars raise it with each try. Comparing only the relay's own dates would shut out an agent of 0.5 whose fast clock was corrected.
- A slow machine that only restates what is listed isn't refused, so it keeps its slow date, and bars nothing that has the least date.
- An authority that still waits for dates shuts a slow relay out while it is one of the last six. Time must give way there.

## Two more attempts

Another model built both, and ran the tests of twins in virtual time. Neither was kept.

| Cure | It cured | It broke |
|---|---|---|
| Compare only the relay's own dates | `a_refused_upload_that_is_posted_again_displaces_no_later_one_if_both_clocks_are_fast` | `a_date_from_a_fast_clock_bars_nothing_that_is_signed_after_it_first_came`. An agent of 0.5 whose clock was corrected would be shut out for up to two hours. By reasoning, two slow clocks would still sign equal dates |
| An authority that awaits dates holds back only renewals | `a_slow_relay_gets_a_receipt_from_the_last_six_though_one_awaits_dates` | Three tests, in which it now accepted an upload from before its loss. That one could displace a receipt |
