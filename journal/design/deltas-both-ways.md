# A mirror's deltas go both ways

## The problem

A mirror should learn only the bucket of a client's lag. But a client could check only the deltas after its own list. A mirror that spoilt one saw whether the client needed it first, later or not at all. Each new process could be tried again, and so could each mirror.
With one delta of `list-6.bin` spoilt, clients that held periods 94, 95 and 96 made different requests.

## The options

| Option | Verdict |
|---|---|
| Store the bar on a base whose deltas failed | It bounds the leak, and leaves it |
| Hide the failure | A client with one mirror must go without a list, or show it |
| Give a snapshot to all who are over one period behind | It closes everything, but a lag of 2 costs 500 kB instead of 7 |
| Have authorities sign the deltas' digests | The encoder's bytes would become part of the merge |
| **Follow each delta with the one that undoes it** | Each client can check the whole file from wherever it stands |

Only the last was built. The codec needed no change, since it never assumed that a base is the earlier list. If any client of a bucket accepts a file, then every delta in it joins two true lists, and so all accept it.
All do the same work too, so the pause before a request for the annex no longer counts the deltas.

## What it costs

`bench/mirror.py` ran the old program and then the new one, on four quiet cores without LTO. Each time is the median of seven runs of `fetch`, and the worst were within a sixth more.

| 8,000 relays, lag | Before, kB | ms | After, kB | ms |
|---|---|---|---|---|
| 1 | 2.2 | 43 | 2.2 | 43 |
| 2 | 7.1 | 52 | 12 | 75 |
| 12 | 28 | 122 | 48 | 176 |
| 48 | 114 | 403 | 200 | 740 |
| 96 | 225 | 690 | 500, the snapshot | 71 |
| Map, 12 | 18 | 75 | 29 | 110 |
| Map, 24 | 36 | 128 | 74, the snapshot | 62 |

The newest lag of a bucket pays most, up to four times the passes. At 50,000 relays the slowest refresh is now 4.2 s, at lags of 25 to 48.
A client that holds another list of its period than the mirror does, and is over one period behind, now loses one refresh. To ask for the snapshot at once would show where its list is.

## Wrong guesses

- The deltas back had signatures at first, which doubled the files. A child has its parent's digest, so they need none.
- Equal digests are not enough. A mirror could put a whole list among maps, and the deltas from it would fail only for the client that holds that map.
- For a stale list the client asked for the shortest reach, which could be 1. That file has no way back, so the holder of its list could not check it.

## What is left

This was only reasoned. A client stops at the first false delta, so the time to its next request, perhaps to a second mirror of the same owner, depends on where it started. Waiting out the rest would need the time of a step, which a client whose first step fails doesn't have.
