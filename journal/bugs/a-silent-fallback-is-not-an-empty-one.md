# Lost disks restarted the list while a silent fallback had it

Found by a model that tested the core on real processes.

## How it showed

All nine authorities lost their disks, and started while the only fallback was down. It came back seconds before they voted, and they still signed an empty list of height 1. A retired key was forgotten.

## Cause

The fallbacks were asked once, at the start. After half a period, or 120 s, silence was taken for "I have nothing".

## Fix

`ask_fallbacks` allows a vote without a parent only once every fallback has answered 204, or if the authority started before the second round. It goes on asking for as long as there is no document. A sibling had the same cause: the first fallback with any document ended the search, though a silent one might hold a newer. Those are now asked until a new document is made.

## Test

`crates/server/tests/api/fallbacks.rs`.

## Cost

A network that has no document after its first round waits for every fallback. The way out is to take a dead fallback out of the network file, which needs no new option, since the fingerprint doesn't cover the fallbacks.

I first thought of an operator's flag to start again. It would have stayed in configuration files, and done harm years later.
