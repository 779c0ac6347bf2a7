# A watch outlived the machine's sleep

Watches are no longer renewed, which also ends what remains below. The check of the clock stays.

## The problem

A client that waits for a late list renews its watch with the same sealed question and the same token. Timers stand still while a machine sleeps.
So a laptop that was closed during the wait sent those bytes again when it was opened, hours later, as a renewal or as the farewell of a watch that it no longer needed.
If its socket still worked, as in a tunnel or behind a phone, the guard and the path could link its old public address to its new one. A poll never allowed that, since each has a new question.

It was found by reading. `a_client_that_has_slept_repeats_nothing_that_it_sent_before` moves the clock without the timers, and failed.

## Options

| Option | Verdict |
|---|---|
| A new question and socket for each renewal | That is a poll, with its key agreement. Only reasoned |
| Drop the watches when the period changes | It is done already, and the farewell was the leak. A short sleep also changes no period |
| Each watch reads the machine's clock before it sends | Chosen. One that wasn't renewed for its lease of a minute sends nothing more, and stands in for no poll |

## What remains

If the public address changes while the client is awake, or within that minute, the next renewal still links the two. The same holds for a download under way, but a watch lasts as long as the list is late.

## The last packet of a held request

A held request was still closed after the sleep. I put a client behind a router in network namespaces, let the router forget the connection, and changed its public address.

| The router | After a plain close, the server saw | With a hop limit of 1 |
|---|---|---|
| Translates by state | A FIN from the private address | Nothing |
| Translates without state, as some tunnels do | A FIN from the new address | Nothing |

So a held request or a download's stream that has heard nothing for a minute, by the time of day, is now reset with a hop limit of 1. Never closing it would leak a socket, and closing half of it at once would hide from the guard that a client has left. `the_last_packet_after_a_sleep_passes_no_router` shows the limit being set.

A change while the client is awake has no fix, since it learns of that only by sending.
