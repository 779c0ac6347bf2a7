# Trickles showed a new client to sixteen servers

**Found by** the trial `streams`. Where caches sent 4 kB/s each, 14 servers saw a new client of release 0.6, and later 16 saw one. The bound is 12.

## Tracing it

I ran only such first downloads on real sockets: 32 lines, 22 caches of which 8 are fallbacks, and 3,000 relays. Over 12 servers saw 9 of 62 clients of release 0.6, and 9 of 67 of the code before this fix, with 15 at most for both. So there was no regression.

A log of each request showed three causes.

| Cause | How often | Fix |
|---|---|---|
| The trial's periods last 15 s, so most of these fetches pass a top. They then get the next list from a guard, as any client does | 21 of the 22 fetches in 118 that over 12 saw | None. That is a second download, with its own bound |
| Hints had eight places however many witnesses had answered. A hinted fallback that was then asked as a witness even freed one | 1 of 118, with 16 servers | Each witness that offers the list, or is being asked, takes a place |
| At the last blocks all sources may pause at once. After 6 s that counted as a stall, with under half a second's bytes left | 3 of 154 once the second was fixed, with 13 or 14 | With twelve servers that haven't failed, another is asked only if the whole would take over 45 s at its mean rate. The design's table has that same limit |

An earlier attempt had counted witnesses against the hints' places, and seen no change in virtual time. Its caches all gave hints at once, and no fallback was among them.

With periods of 30 s, and each fetch begun just after a top, over 12 servers saw 2 of 95 clients before the fixes, and one of those was seen by 24. With them none of 92 was. The median wait with datagrams went from 10.5 to 11.9 s, and stayed at 22 s without. Both ran side by side on a crowded machine, and so few cases prove little.

## What else was tried

These are the most servers and the longest time in six seeds, **in virtual time,** when all caches trickle.

| Rule | 1 kB/s | 2 kB/s | 4 kB/s | 4 kB/s, no datagrams |
|---|---|---|---|---|
| Before | 17, 18 s | 13, 23 s | 12, 16 s | 12, 22 s |
| A witness takes the place of a hinted cache that hasn't been asked | The same | The same | The same | The same |
| That, and eight places are kept for witnesses once the update is slow | The same | The same | The same | 8, 23 s |
| Four hints at a time | 13, 10 s | 8, 38 s | 8, 21 s | 8, 23 s |
| **The mean rate decides** | 14, 45 s | 12, 23 s | 12, 16 s | 12, 22 s |

Pulls go to all hinted caches at once, so none is left to give way. Fewer hints would halve the lines that a new client can choose from in a rush.

**Tests.** `hints_that_come_after_many_witnesses_get_only_the_places_that_are_left`, and `caches_that_all_trickle_at_two_kilobytes_show_a_new_client_to_twelve_servers`, which was expected to fail.

**Cost.** Twelve servers that send most of an update and then stall can hold the client until 45 s have passed, as twelve that trickle already could. I first gave that as the whole wait, which was wrong: it is only how long this rule excuses them. Through a proxy they held clients for up to 579 s, and those of release 0.6 for up to 339 s. [Another rule caused that](servers-that-stall-late-hold-a-new-client-for-minutes.md), and with it mended they hold a client for up to 108 s.

**What remains.** An update that needs over 45 s is still shown to every witness, since liars could otherwise keep the list away. Witnesses that are late or lack the list take no hint's place.
