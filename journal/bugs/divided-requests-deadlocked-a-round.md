# One request for a later view deadlocked a round

Found by a model that reviewed the round.

## How it showed

Liars started view 1 for an authority that was cut off, had it ask for view 2, and passed that request with their own to one of the six. The six then asked for views 2, 1, 1, 1, 1 and 1, and the period got no document.

## Cause

An authority joined the third highest request, a view began only on six requests for that very view, and each seat's latest request replaced its earlier one. No timer ran while it waited.

## Fix

An authority joins three requests by asking only for the next view, unless five ask for one view, which its request then begins.
Once six have asked for its view or later ones and none begins, a timer runs. It then asks for the next view, or for the third highest request if that is later. The timer is longer than a skew, or it would skip honest leaders.

The first rule alone deadlocks once a view's certificate is forgotten, and a timer that only counts up needs one timeout for each view of a lag. Promise 1 is untouched: the model already lets an authority ask for any later view at any time.

## Test

`divided_views.rs`, of which two tests are the review's. `it_joins_three_requests_and_not_two` asserted the old rule, and now expects a request for the next view.
