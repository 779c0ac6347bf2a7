# A forged plain answer finds the period that a client holds

Found by a model that tested the client's fixes on real processes.

## How it showed

The network file had keys, and also named a mirror without one. The path blocked all other servers, and answered each request for a snapshot with a bare head for a period of its choice.
The client hung up at once if it held that period or a later one, and otherwise waited for the body. A few of its tries gave the exact period, in three runs of three.

## Cause

`Questions::handle_answer` compares the unsigned head with the period held, also for a server from which the request hides that period.

## The kind

Anything unsigned that the client compares with what it holds is a question that the sender may ask, since it sees the client hang up. Reading the machine for such comparisons found two more, and a test showed each.

- **A planted list.** A stale list on one server's word is never named in a request, so that it can't mark the client. But heads were compared with it, so the server could read its mark back.
- **The size limit.** An update could be exactly as long on the wire as the text held. Each period's text has its own length, so about twenty forged lengths gave the period. This needed a list of over 1.5 MiB, which a real network has and no test had.

## Fix

`Session::is_news` is now the one judge of a head. It goes by the period that this very source was told, and by what this download has itself read. If the period was kept from the source, an expired list is no news and any other is.
The size limit rises in steps, two to a doubling.

Treating such a source exactly as a new client does was rejected on paper. A new client reads even an expired list, so in a long outage every try would fetch a snapshot.

## Cost

A client that holds a stale list may read it again from a mirror, once in a download, and only when nobody offers a later one. The size limit is up to half as much again.

## What remains

The pace of its tries still shows whether a client has a usable list. Those that hold lists from either side of a step in size can be told apart, which is one bit while a growing network crosses a step.

## Test

`a_forged_head_from_a_mirror_does_not_show_which_list_is_held`, `a_forged_head_does_not_show_a_stale_list_that_one_server_chose` and `a_forged_length_does_not_show_how_long_the_list_held_is`. All three failed before the fix.
