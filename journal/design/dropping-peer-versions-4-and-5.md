# Dropping peer versions 4 and 5

Only release 0.5.1 must upgrade one at a time, and it speaks version 6. The two before it cost a translation of four kinds of message, two readers of an echoed question, and the rule that a member parts only beside six that read partings. All of that is gone. The handshake refuses an older peer, and both logs say who must upgrade. Stored data is read as before.

Two things that looked old had to stay.

- A member still sends an empty list of partings, since one of release 0.5.1 [parts only once six have](../bugs/partings-ended-a-round-beside-release-0-5.md).
- A leaver and its void newcomer still count as one peer only if every answer [shows the newcomer's number](../bugs/two-void-leavers-wait-for-each-other.md). The comment blamed release 0.5, but an answer that has no room for all numbers leaves them out too, as in a committee of 32.
