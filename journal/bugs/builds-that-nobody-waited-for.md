# Builds that nobody waited for were never dropped

A model that tested caches on real processes suspected it from the code, and the model that fixed it showed it.

## How it showed

A requested delta stayed in the queue after its asker had gone and its document was out of use. The growth of the queue under load was not measured.

## Cause

Any build that had once been requested was kept.

## Fix

One that is out of use is kept only while somebody waits for it, and the tables of connections and questions bound those.

## Test

`a_build_that_is_out_of_use_is_dropped_once_nobody_waits_for_it`.
