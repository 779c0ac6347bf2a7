# Three names that got no answer stopped all dialling

Found by a model that tested the core on real processes.

## How it showed

Three sites were down, with their name servers. A minute later one of the other six restarted, and no link could be made again. Publication stopped, and each authority had 524 threads.

## Cause

Each attempt to dial looked the name up anew, on the runtime's blocking pool, and a lookup went on after its attempt had timed out. Three dead peers started 36 lookups a second, of 20 s each. The pool has 512 threads, so its queue grew without bound, and lookups of sound names waited in it.

## Fix

Every role now looks names up through `crates/net/src/names.rs`. A name has at most one lookup under way in a process, on a thread of its own, so the pool stays free for files too. All who ask share it.
Whoever dials goes to the name's last addresses if the lookup fails or has taken half a second. So an authority also keeps its peers when its own resolver fails. Checks of one's own address take only fresh answers.

The server's roll had its own memory of last addresses, which is gone. A cache looked up the fallbacks' names one after another before it checked its port, and now does so at once.

## Test

`a_silent_name_is_looked_up_once_however_many_ask_and_delays_no_other` and `a_name_is_followed_when_it_moves_and_keeps_its_addresses_when_it_fails_or_is_silent`, on a scripted resolver. Only real processes show it with the system's.

## Cost

A name that was never found is tried again only when the resolver has given up, which takes 20 s with two silent name servers. A name that is deleted is dialled at its last address until a restart, and keys still decide who answers there.
