# A cold `fetch` on a slow link gave up while every server was up

Found by a model that tested the whole cluster under load.

## How it showed

On 120 kbit/s with periods of 12 s, `fetch` now and then exited with 1 after 38 to 67 s. With release 0.3 I saw it in 1 of 32 such fetches.

## Cause

In the case that I caught, the snapshot took 45 s, and had expired when it came. The download ended there, since it had the period that was wanted at its start. The "too slow" faults in the message were incidental.

## Fix

A refresh that [runs across the top](a-fetch-across-the-top.md) now goes on to the present period.

## Test

`a_first_list_that_has_expired_on_its_way_is_brought_up_to_date`.

## A wrong guess

I expected to find that every source had been given up for its silence on the full link.
