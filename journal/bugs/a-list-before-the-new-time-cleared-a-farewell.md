# A list that came before the new time cleared a farewell

A model that tested [an earlier fix](a-void-times-farewell-looked-old.md) found it on real processes, in 8 of 8 agents. Release 0.6 has it too.

**How it showed.** An agent was told the time, got no receipt, and lost its link. Periods were voided, and its relay was withdrawn from another machine. A cache gave it that list before an authority told it the time again. It then brought the relay back.

**Cause.** It judged the farewell by its clock from before the voiding, took it for one from before its start, and remembered that. The new time would have shown the farewell to be later, but it was never judged again.

The model that fixed it found three more ways by reading, and showed each in virtual time.

| What came before the new time | What was kept | Test |
|---|---|---|
| The list, as above | The farewell, as known | `a_list_that_comes_before_the_new_time_does_not_clear_a_farewell` |
| The list and refusals, since an upload is repeated even if the time isn't told | The revision to sign above | `a_refusal_that_comes_before_the_new_time_does_not_lift_it_over_a_farewell` |
| The list and a repeated receipt | The farewell, as known | `a_receipt_that_comes_before_the_new_time_does_not_clear_a_farewell` |
| The list, after a pause that its machine didn't count, with no voiding | The farewell, as known | `a_list_that_comes_first_after_an_uncounted_pause_does_not_clear_a_farewell` |

**Fix.** An agent without a receipt forgets what it has made of lists whenever the told time or lead differs from its clock by more than the margin. It asks the time before each signature, so none rests on an outdated verdict. At its first receipt it forgets the known revision too, since the receipt dates farewells from then on.

| Other option, each only reasoned | Verdict |
|---|---|
| Remember no farewell without a receipt | A revoked key's farewell tells no time, and only an early list clears it. That must be remembered, or the relay never returns |
| Remember one only if the time was told after its list came | It leaves the revision to sign above, and needs the time at which each list came |
| Forget whenever the start or the lead changes | The start moves by milliseconds with most answers, and not at all with a pause |
| Forget with a receipt too | An agent could then stand down for another copy's dropped entry, which it had seen in use |

**Cost.** After such a jump, an agent without a receipt may stand down for an earlier farewell that it had cleared, and says so. To start it again brings the relay back.
