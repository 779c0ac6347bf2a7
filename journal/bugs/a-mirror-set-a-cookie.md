# A mirror set a cookie through a partial download

**Found by** a model that tested release 0.6.

**How it showed.** A mirror stated a snapshot of `8 × TAG` bytes and broke off. The client kept an eighth, and any later recipe with that digest drew `Range: bytes=TAG-`, while the client got its lists as usual.

**Cause.** The start was named by the digest alone, and nothing but that snapshot's end removed it.

**Fix.** Naming it by period, digest and length stops the read-back of a number. That is not enough: a mirror could give each client its own digest, and try one after another. So there are two more rules.

- The start is forgotten when that mirror names another snapshot. It has one guess, with eight outcomes. A client of whole lists may be sent a map first, so the two forms are told apart.
- It is forgotten when that mirror gives any list, or any source gives the one that is due. A stale list from elsewhere leaves it, or a lagging source would undo each waking at a slow mirror.

The tests are in `mirrors/marks.rs`.

**The rest of the kind, by reading.** A cache's start is named by its whole outline, and a download drops it with any list that it reads. A mirror's list used to leave it, and no longer does. TLS has no tickets, and no request has a validator. What remains is in the manual: the quarter or eighth, the period held, and whether deltas failed.
One more lives only in memory. For a client whose clock is proved slow, a mirror's `Date` shifts the time of the next fetch by less than a period.

**Cost.** A mirror's start that release 0.6 stored isn't resumed, so that one download begins again. So does one at a name whose hosts have different snapshots.
