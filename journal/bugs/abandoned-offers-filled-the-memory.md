# One lying fallback took a cold client to 1.5 GiB

Found by a model that reviewed the client.

## How it showed

In an outage a fallback described one false snapshot after another, and sent all but the last block of each.

## Cause

The size limit bounded one update, and nothing bounded their number. A lone witness was believed although seven others had answered. Blocks that matched the liar's own outline earned requests to honest servers.

## Fix

A source's new description takes back its earlier ones, and an offer that nobody stands by is freed. Only the leading offer is spared, since an honest source's story changes at the top of a period. A witness is lone only if no other server has answered. What a block earns pays only for the same update.

## Test

`the_blocks_of_a_story_are_dropped_when_its_source_tells_another` and `a_lone_server_is_believed_up_to_eight_mebibytes_and_only_if_no_other_answers`.

## Cost

A cold client whose only other source lies gets no list of over 6 MiB from a single witness.

## What I rejected

Taking the earnings back from the common budget when an offer is freed would let a liar put the client in debt.
