# Long replies gave a range three times its share

A model that reviewed the public port suspected it, and the model that fixed it showed it.

## How it showed

On a full link in virtual time, a /16 that asked for one long reply after another had 22.5 s of 120, where its share is 7.5.

## Cause

A reply is never put aside halfway, and a debt was forgiven after 10 s. On a slow link one text is worth 40 s of a share.

## Fix

What a range sends while others wait is also counted without that limit. Only its long replies wait for that debt, so heads and small deltas wait no longer than before.

## Test

`a_range_whose_every_reply_is_worth_many_seconds_of_its_share_gets_no_more_than_that`.

## Cost

On a slow, full link, a range's next long reply waits longer, or is refused if the debt is over a minute.

## What else was tried or weighed

My first test passed without the fix. A range that asks again at once stays in its side line, and gains only if it first rests for 10 s.
