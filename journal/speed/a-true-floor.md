# A true floor

**Commit 49e0764a is "today"** for the rewrite of the download. It has this floor, and the download of 0.5.1 with the fixes for clients' own links.

## The problem

The lab's floor was a fluid queue that pooled all uplinks and sent bare bodies, the smallest first. A model's review found it wrong in both directions. It left out headers, padding, round trips, clients' lines and guards, so `third-fails-behind` had a warm floor of 0.
And smallest-first starves long deltas, so it was no bound: in `grown` it gave 5.7 s, where 4.5 s can't be ruled out. Each hundredth of the network also had a whole authority's link, which is eleven times its share.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is bounded | A better queue, or the review's test of what some set of caches must send in some span | The test. Any one queue is a schedule, and so no bound |
| Where clients' guards come from | A record of each client's, or a fresh draw in the same shares | The draw. Three million records would cross between hosts, and the floor would move with the code that it judges |
| How bytes are divided | By reading the product's packets, as the review's trial did, or by differences between the link, the sockets and the download's report | The differences. They work on real sockets too, and will outlast a change of transport |
| Clients that outlast their period | Look up their wave, or give a period with other paths other addresses | Other addresses. The link sees only packets |
| A slice's fallbacks | Its share, or at least four | At least four. A hundredth's share is 0.4, and under three send clients to the authorities |

The review's script and the lab agree, though they share no code:

| Floor, s | Review | Lab |
|---|---|---|
| `grown`, warm | 4.5, 8.7, 4.5 | 4.6, 8.8, 4.5 |
| `grown`, cold | 24, 30, 24 | 24.2, 30.3, 23.7 |
| `third-fails-behind`, warm; cold | 1.9, 2.6, 1.5; 6.0 to 6.7 | 2.0, 2.5, 1.5; 6.1 to 6.7 |
| `late-list` | 1.1 to 1.5 | 1.1 to 1.4 |

## Today

All are simulated, on seeds 1 to 3, and are p99 seconds in the load's worst period. `grown` also has `--set clients.count=30`.

| Load, and `--shrink` | Warm | Its floor | Cold | Its floor | A cold client's requests; servers | Authorities' share |
|---|---|---|---|---|---|---|
| `grown`, 3 | 8.8, 14.3, 8.7 | 4.6, 8.8, 4.5 | 46, 54, 43 | 24, 30, 24 | 63 to 66; 18 | 0.8 to 1.1% |
| `third-fails-behind`, 8 | 5.8, 6.8, 5.0 | 2.0, 2.5, 1.5 | 13.3, 11.9, 11.6 | 6.5, 6.7, 6.1 | 19; 12 | 1.5 to 2.6% |
| `late-list`, 16, from its publication | 2.5, 2.3, 2.8 | 1.3, 1.1, 1.4 | | | | 0 |
| `default`, 4 | 0.71, 0.72, 0.72 | 0.25 | 2.3, 2.7, 2.3 | 0.76 | 11; 9 | 0 |
| `a-country-returns`, 2 | 2.4, 2.4, 2.4 | 1.6 | 14.0, 14.2, 13.3 | 7.2 | 32; 10 | 0.2% |
| `most-caches-hostile`, 1 | 3.7, 4.0, 3.8 | 0.64 | 6.0, 6.0, 5.6 | 3.3 | 15; 9 | 0.1% |

With only their true share, the authorities no longer hide the cold clients' trouble. The review had 41, 46 and 37 s for `grown`, with 8 to 10% of the bytes from them. One cold client in 300 now gives up on two seeds.
On seed 1 of `grown`, measured just before the fixes for links, the bytes were 81.4% bodies, 7.8% padding, 3.2% repeats, 2.9% control, 3.6% headers, 0.8% lost and 0.2% unread.

## What went wrong, and what remains

- On real sockets, a second period's floor was too low for clients with very old lists. The generator had rehearsed a delta from them, which no cache sends. It now rehearses only the lags that are held.
- The floor isn't strict. Twenty warm clients took 0.26 s against a floor of 0.35, by the luck of their guards. On one seed of `most-caches-hostile`, the calm period's cold clients took 3.17 s against 3.33. The likely cause, which wasn't traced, is that a snapshot's third round trip overlaps its first bytes on a slow line.
- Only real clients can ask the mirror, since the download machine doesn't know mirrors yet. It speaks no TLS.
- The bad caches overflowed on a question that names the largest period. They now answer it truly. No test covers that.
