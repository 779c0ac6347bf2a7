# A silent authority keeps a relay `Running` with a replaced onion key

Found by a model that tested the fixes on real processes.

## How it showed

A budget refused six relays' new onion keys, and one authority was paused. At periods of 4, 8 and 16 s, some of them stayed `Running` with the old key. It was not shown at a minute or an hour.

## Cause

The agent answers probes during each try, and a try waits 15 s for the silent authority though the other eight have refused.

## Fix

It is open, and none was tried. The agent could stop answering once so many have refused that no receipt can come.

## Test

`silent_authority_keeps_an_old_key.py`, which is expected to fail.
