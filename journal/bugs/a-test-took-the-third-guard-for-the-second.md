# A test took the third guard for the second

**Found by** CI, in one run of `test_a_guard_that_is_unusable_has_one_stand_in_and_is_used_again_when_back`. One of its four clients didn't use the stand-in that it had used a period earlier, though the list called that relay usable.

**Cause.** The test was wrong. It took whichever guard a client used during the rejection for its second, and expected the same one in the next period. But the relays of `up` stop, return and change their flags. If a client's second guard is away for just that period, it uses its third, and then rightly goes back to the second. With that case forced, the old test gave CI's message word for word. It also overlooked that a relay with `BadExit` is no guard, which gives the same message. CI's lists weren't kept, so I can't say which of the two it was.

**Fix.** The test asks each client for the order of its guards at the start, and judges every path by the list that it was chosen from: it must start at the first of them that is usable there. So churn can't fail it. It also rejects the second guards for a while, so that the case above runs each time.
