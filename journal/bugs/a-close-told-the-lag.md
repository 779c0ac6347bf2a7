# The time of a close told a mirror the client's lag

All clients of a bucket ask a mirror for the same file, and each applies only the deltas that it needs. The connection stayed open until that was done.
An honest test server noted the time from its reply to the client's close, at 3,000 relays. Each figure is the least of three runs on a busy machine.

| Lag | File | Closed after, ms |
|---|---|---|
| 1 | `list-1.bin` | 4.4 |
| 8 | `list-12.bin` | 50 |
| 10 | `list-12.bin` | 58 |
| 12 | `list-12.bin` | 67 |

So a mirror, or anyone on the path, could work out the period held. The client's next refresh gave the time of one delta to divide by.

The client now closes first: at 400 relays after 0.2 to 0.4 ms for each lag from 1 to 11, where it had been 1 to 18 ms. A mirror could still have spoilt the last delta and timed the request for a snapshot that followed. Once one delta has led to a signed list, the client holds what the mirror does,
so only a liar's later deltas fail. That request is now made only if the first one fails.

Applying the whole bucket is impossible without its first list. Sleeping for the time that it would take was only reasoned about: it would up to double the wait, and rest on an estimate.

## What is left

A request for the annex, or to another source after a stale mirror, still comes after the deltas. So does whatever the app itself does with the list.
