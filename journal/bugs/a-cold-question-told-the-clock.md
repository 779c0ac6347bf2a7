# A new client's question told its clock

Suspected by a model that reviewed the client, and shown by the one that fixed it.

## How it showed

The lag in a question is the period wanted less the one held. With nothing held, it was the period by the client's clock, and hinted caches got it too.

## Cause

The lag was sent whether or not anything could be padded by it.

## Fix

A question that names no period has a lag of 0.

## Test

`a_client_without_a_list_does_not_tell_its_clock`.

## Cost

None. A client that asks for a delta still tells its own guards and witnesses which period it is after, since the padding must follow from that.
