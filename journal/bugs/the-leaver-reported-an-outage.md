# The outgoing authority reported an outage

Found by a model that tested the operator's commands on real processes.

## How it showed

It never got the document that unseated it, so `/health` said that the period had no document.

## Cause

Its peers closed their links to it as they published that document.

## Fix

They keep them for one more document.

## Test

`a_leaver_stays_in_reach_for_one_more_document`.
