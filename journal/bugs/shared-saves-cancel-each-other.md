# On a very slow disk, clients that share a folder cancel each other's saves

Overtaken: [a later entry](a-list-does-not-wait-for-a-stalled-folder.md) fixes what this one leaves open.

Found by a model that tested [the fix for a paused client](a-paused-client-overwrote-path-guards.md) on real processes. That fix caused it, and it is open.

## How it showed

Each sync took 5 s. At a period of a minute, two clients in one folder used their second list after 110 to 139 s, where it had been 60 to 84 s. With syncs of 1 s they were on time.

## Cause

A save syncs its draft under the lock. After 3 s the other client takes the lock, and cancels that draft. The first tries again at once, and cancels the other's.

## Fix

None was tried. The earlier fix stays, since without it the first hop changed in 7 of 10 such folders, and with it in none of 16. A random pause before the next try might end this.

## Test

None yet, since it needs a sync that stalls.
