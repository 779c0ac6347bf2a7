# Health kept a second list of reasons not to vote

## How it showed

By reading. `/health` worked out for itself whether the authority could vote, and a third list chose which of the last round's reasons to show as alerts.
Health lacked waiting for the fallbacks, doubting a lapsed document, and having heard no peer for three pings. It gave 200 in those states until a period was overdue.

## Options

Adding the three would have left the lists to drift again. The protocol's `Waiting` event comes only in a round, and nothing says when it has ended.
So the protocol now reports each change in why it wouldn't cast the next vote that it owes, as `Event::Obstacle`. Nothing was measured.

## Fix

Any obstacle gives 503, and the record only chooses the words. Health adds what the protocol can't see: a disk or peers that keep the vote from getting out, and periods used ahead of time.
It also names a missing seat first, since that explains the rest. The same verdict goes to the peers, [for their spare counts](one-broken-link-went-unsaid.md).

No vote is owed in a void period, or while a whole committee waits for releases, so neither fails health by itself.

## Test

`it_is_unhealthy_and_no_spare_for_just_as_long_as_the_protocol_would_not_vote`.
