# Offline keys that need no memory

The identity key lives on a machine that is switched on once a year, or on a copy restored from a drawer. Whatever it must
remember will one day be old.

## Serials

Revocation says "every key with a serial below this", so serials must rise.

| Source of the next serial | Fails when |
|---|---|
| The key folder's highest, plus one | The server is lost or stolen, which is just when a revocation is needed |
| A counter beside the identity key | The second offline copy is used: two keys share a serial, and revoking one spares the other |
| The newest document | The machine is offline, and a key that never voted isn't in it |
| Seconds since 1970, or the folder's highest plus one if that is more | The clock was once set ahead and the folder is gone too |

The last was chosen (584f685), and the others were not built. It costs four more bytes in a binary certificate. A rotation into an empty folder can't know of an earlier
revocation, so the floor in the document has to be a running maximum.

## Hand-overs

The commands first had to know who the authorities are now. The network file names only the founders. A folder of earlier
hand-over files would be one more thing to keep, and easy to have incomplete. A document carries the whole chain and verifies
from the network file alone, so each command takes one. `install` copies that chain into the key folder, which is how a
newcomer finds its peers.

One piece of memory can't be avoided. Two finished hand-overs for one epoch would split the clients, and only the operators'
approving one draft each prevented it, until [hand-overs could be replaced](replacing-a-hand-over.md). `approve` writes a record beside the identity key before it gives out the signature. An
operator who uses both offline copies defeats that, and then counts as one of the two liars.

## Founding

`network assemble` sorts founders and fallbacks, and has no default for genesis. A default of "now" would have been friendlier
to the one who assembles, but then nobody else could make the same file, and all would have to check it by eye.

I expected a short-lived key to stop an authority when it expired, and wrote the renewal test so. It failed: the authority went
back to its earlier key, which was still good. That is the right behaviour, so the test now revokes the earlier keys first.
