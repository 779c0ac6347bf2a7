# Sealed streams get less than their eighth beside a flood of refusals

A tester, a model, left this as a lead.

## How it showed

Forty clients asked a real cache of 250 kB/s on streams, named no wait, and asked again as soon as they were refused. In 24 s they got 17,331 refusals and 94 replies, which is a sixtieth of the link. The scheduler alone, in virtual time, gives such replies 3.2%.

## Cause

The turn that opens a question sends nothing. `Scheduler::settle` gives its bytes back to the link, and not to the eighth that its row is owed.

## The attempt

With that refund in `settle`, the row gets over 11%, and the scheduler's 46 other tests pass. It isn't kept. Every reply by datagram is settled too, so it changes how an overloaded cache divides its link, and it was not run against a herd.

`sealed_streams_keep_their_eighth_beside_a_flood_of_refusals` is expected to fail.

## The fix

That refund is now kept, for every turn that is settled. The test passes. [The loads](../speed/an-order-without-claims.md) were run with it.
