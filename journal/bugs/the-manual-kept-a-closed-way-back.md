# The manual offered a way back to release 0.3 that was closed

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

A model that tested the fixes to uploads and the merge on real processes found it.

It said that one operator could stay on the old release, or return to it, until the merge version moved. Releases 0.3 and 0.4 have different peer protocols, so such an authority
is down: the network had seven votes with two on 0.3, and no document with four.

The text was older than the new protocol. It now says that all go back together. Only the manual changed, so there is no test.
