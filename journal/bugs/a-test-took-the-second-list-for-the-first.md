# A test took the second list for the first

`six_late_founders_say_that_they_wait_for_an_order_and_publish_once_they_have_it` failed once on a busy machine, since the first list that it saw had a parent. I first feared that five founders had published without the sixth order.

The logs showed otherwise. The sixth order came just after a cut, and the six completed that round. The test's helper waits only for rounds that haven't begun, so it passed over that list and took the next.

The test now looks from the round that was open before the last order. A list from any earlier round would still fail it, as the parent of the one that it finds.
