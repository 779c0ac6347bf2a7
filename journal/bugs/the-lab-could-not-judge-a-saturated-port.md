# The lab could not judge a run whose ports were saturated

Found by the developers, who listed it as open; a model that reviewed the public port found the cause.

## How it showed

`largest` failed the check of promise 4, and `late-list` and `range-flood-round` got no verdict. A rush of slow clients failed the check of promise 2.

## Cause

The lab's observer read every document as text, which takes minutes at one address's share of a full port. It could rebuild a text from a delta, but had no text to start from.

## Fix

It starts from the last document that the lab built beforehand. Once a node has been too slow with a text, the observer takes its deltas, and asks with `HEAD` which file it serves.

## Test

`ports_that_are_too_thin_for_a_text_are_still_judged`. The old lab gives that scenario no verdict.

My first form tried the text for a second at every look. Those abandoned replies used up the share that the next delta needed, and the lab then reported lateness that it had caused. With ports of 5 kB/s even a head waited 2 s behind one range of a snapshot, so the scenario has 11 kB/s and no watchers.

At full size on 32 idle cores, all three loads then got their verdicts, and none failed. `largest` judged 240,003 refreshes. The rush of slow clients was not run again.
