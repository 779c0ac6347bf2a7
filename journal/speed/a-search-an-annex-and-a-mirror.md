# A search, an annex and a mirror at 50,000 relays

The first two are from one real network on 16 cores, with a release build and no link-time optimisation.

## A search on the health page

The first search of a list took 0.5 s, and used up everyone's allowance. It checked every signature and repeated the merge, only to read the votes. It also made up to seven strings for each entry.
It now opens the authority's own votes without either, and spells addresses only if the query could be one.

| Search | Takes | Target |
|---|---|---|
| The first of a list, with no result | 70 ms, and nobody is refused | 50 ms |
| A later one with no result | 21 to 26 ms | |
| One with 20 results | **140 to 240 ms.** The third in a row is refused | |

The rest was `Footprint::at`, which passed over the whole list for each result, to add up the bytes of its ranges. One pass now serves all of a page's results. A footprint that is kept for each list would save that pass too, but would take memory for every range.

These are three rounds of searches on a later network, with a release build of 9322ac4d and all its processes on eight cores. None was refused.

| Search | Takes |
|---|---|
| The first of a list, with no result | 64 to 78 ms |
| A later one with no result | 18 to 32 ms |
| One with 20 results | 40 to 69 ms |

So the target is missed by up to 28 ms. The first search of a list also decodes the votes, and each one spells every entry's id and key.

## The annex

A repeated `fetch --annex` took the whole annex, 1.6 MB. The files of the run before are now its base. One period later the list and the annex together took 21 kB on the wire, against a target of 100.

## Only a mirror

`lanternway-lab simulate scenarios/herd/only-mirrors.toml` gave a p99 of **3.7 s** warm and 4.2 s cold, against targets of 2 and 5. That is one seed, without TLS, and real clients' work was timed in a development build on busy cores.
The slowest warm clients are 25 to 47 periods behind. They fetch 48 deltas of 5 kB, which is 1.2 s of their line after two or three round trips, and they rebuild and verify each list on the way.

Two ideas were only reasoned. One delta for the newer half of a bucket would save about a quarter of the bytes, but a client that keeps its floor may hold a list in that half. Skipping the checks on the way would let a mirror make a client decode 96 false lists.
