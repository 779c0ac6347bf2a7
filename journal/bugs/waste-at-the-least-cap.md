# Waste at the least cap

**Found by** a model that tested release 0.6, at a cache whose cap of 1 GB holds it to 11 kB/s.

It was tried again on real processes, with that cache as the only source and a snapshot of 175 kB, which needs 16 s. Each figure is from one run.

| Clients | Release 0.6 | Release 0.7 |
|---|---|---|
| One | 16 s, and 1.19 times the bytes | 17 s, and 1.24 times |
| Three at one address | Two gave up | All had the list in 59 s, with 1.23 times the bytes |
| One that is killed every 7 s | No list in ten tries | The list at the fifth try, with 2.24 times the bytes |

The bytes are the cache's own count, with headers and both directions. So changes to downloads had ended it meanwhile, and we didn't trace which. A client that never lives to get a quarter of a list [still keeps nothing](../design/no-waking-is-wasted.md).
