# A lone witness wasn't believed about a long text in a short snapshot

Found by a model that reviewed the client.

## How it showed

A cold client refused a list of 9 MB in a snapshot of 400 kB.

## Cause

The witness had been given up for that update by the time that the limit rose.

## Fix

It is asked again. The blocks are still held, so that costs one question.

## Test

`a_client_with_no_list_believes_a_lone_witness_about_a_long_text`.
