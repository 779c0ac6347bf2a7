# Silent caches held back a late list

A model that tested release 0.5 listed 2,000 caches that answered only probes, and made a list 15 s late. Three or four of eight good caches got it 27 s after the authorities served it.

Among over 864 caches, some wait on no authority. After one vain search, such a cache rested for half a period.

It now also waits on an authority from the deadline on. So during an outage each authority has a ninth of all caches as followers, and each asks again about every 20 s. I didn't shorten the rest, since each search asks every authority.
An authority that lies can still hold such a request, and the next search then ends the wait.

The test is `every_cache_waits_on_an_authority_while_a_list_is_overdue`.
