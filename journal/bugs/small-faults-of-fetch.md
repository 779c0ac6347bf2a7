# Five small faults of `fetch`

Found by a model that tested the client and its libraries on real processes.

## How it showed

A bad `--socks5` exited with 1. `--out /dev/stdout` into a file left no document. A full disk failed a `fetch` whose file was right already. Portals that answer 401 or 405 were blamed on the network file. A paused `fetch` called a right clock fast.

## Cause

The proxy was parsed late, the report shared the list's file, the file was always rewritten, and those statuses weren't known as a portal's. A server's time counted from when it was read.

## Fix

The proxy is parsed with the command line, without quoting its password. The report is logged, an equal file is left alone, and the statuses are known. A clock is called fast only if it would be so had the servers answered at once.

## Test

`a_bad_proxy_is_wrong_usage_and_its_password_is_not_shown`, `a_list_sent_to_standard_output_in_a_file_is_all_that_is_there`, `a_list_in_the_file_is_not_replaced_by_an_earlier_one_or_by_itself`, `a_captive_portal_is_named`, `a_client_that_was_paused_before_it_heard_the_time_does_not_blame_its_clock`.
