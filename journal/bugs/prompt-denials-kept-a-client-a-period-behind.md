# One or two prompt liars kept a client a period behind

Found by a model that reviewed the client.

## How it showed

Honest servers took 3 s, and two guards denied the list at once. `fetch` settled for the stale list. For a running client one such guard was enough.

## Cause

[The earlier fix](one-denial-cut-honest-sources-off.md) stopped waiting after two denials if only the newest list was lacking, and after one in a poll.

## Fix

It takes three denials. With fewer, a poll gives each slow source the time between two polls: a fifteenth of the period, and at most the limit on silence.

## Test

`two_prompt_denials_do_not_cost_a_client_the_newest_list` and `prompt_denials_do_not_keep_a_running_client_a_period_behind`. The test that pinned the short wait after two denials now pins it after three, and the long one after two.

## Cost

With one or two denials and a silent server, `fetch` takes 10 s, and a poll up to 4 s at periods of a minute. A late list can come that much later to such a client.

## What failed

I first gave polls the whole 10 s. At periods of 4 s a client then sat in one poll until its list had expired, which `follow_gets_the_annex_of_a_stale_list_once_the_sources_agree_on_it` showed.
