# A forged plain answer finds the period that a client holds

Found by a model that tested the client's fixes on real processes. It is open.

## How it showed

The network file had keys, and also named a mirror without one. The path blocked all other servers, and answered each request for a snapshot with a bare head for a period of its choice.
The client hung up at once if it held that period or a later one, and otherwise waited for the body. A few of its tries gave the exact period, in three runs of three.

## Cause

`Questions::handle_answer` compares the unsigned head with the period held, also for a server from which the request hides that period.

## Fix

None was tried. The finder's plan is to judge the head by the clock alone where no period was named.

## Test

`a_forged_head_from_a_mirror_does_not_show_which_list_is_held` is expected to fail.
