# One way to fetch a list from untrusted servers

## The problem

Caches, archives, audits and agents each had their own rules for a source that is silent, slow or lying, and the faults were mended one program at a time.
A body was given up after 63 s without 64 KiB in a cache, under 37 kbit/s or 120 s of silence in an archive, after 120 s in an audit, and after an eighth of a period in an agent.
An audit asked one server at a time, so each silent one cost it 10 s.

## The choice

The crate `fetch` has the cache's rules, which had the most tests: a staggered `Search`, a `Link` on which long bodies take turns, and one deadline on progress.
A module of `server` would have been simpler, but an agent would then link a whole server.

Two rules were added to the link. A body keeps its turn while it is checked, since others began copies during that time. A caller with no deadline can also spare a body that is on course to end soon.
Without that, an audit's 26 MB at 1 MB/s would draw three copies and take 85 s (reasoned). Caches don't use it, since a liar could then hold back a long delta four times as long.

## What it didn't do

The design review expected 500 to 800 fewer lines. The shared crate has 486, and its callers lost about 350, so the count rose.

The archive's `turns.rs` stays. It schedules many items at once by the time at which each expires, and its tests need a link with only a tenth to spare, which the doubling waits of a `Link` don't give.
`announce/src/published.rs` also still fetches texts by itself.
