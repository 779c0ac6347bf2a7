# A cache started in an authority's data folder

A tester, a model, found it on real processes, and saw no damage. Release 0.5 allows it too. An archive and a mirror had no check either, and a relay's agent was kept out only while the authority ran.

## Cause

Each kind of server takes a lock of its own, which keeps out only its own kind. But a start clears away the drafts in its folder, whoever wrote them.

## Fix

A cache, an agent, an archive and a mirror refuse a folder that has `records.redb`. I first meant to give all one lock. But a supervised cache could take that while the authority restarted, and keep the authority out.

Those four may still share a folder with each other, as [a cache and an agent do](the-caches-lock-had-side-effects.md). An authority doesn't refuse a folder in which one of them runs; the other is refused at its next start.

## Test

`no_other_server_takes_an_authoritys_data_folder_even_while_that_is_down` fails with the program of release 0.5.
