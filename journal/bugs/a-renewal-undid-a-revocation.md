# A renewal undid a revocation

`relay-keys renew --revoke` put the first revision only in the key that it made. An operator who revoked one relay's key, and then ran the manual's `renew offline/*` before copying the files, overwrote it with a key that began at the time of day.
On real processes the clean host was listed, and the thief then took the entry back with the stolen key.

The offline folder now remembers the first revision beside the last, and every later key begins there. Once the time has passed it, it has no effect.
Refusing to overwrite a revoking key would have missed a renewal into another folder.

The same memory had a second fault. One renewal on a clock past 2104 stored the highest revision there is. Every later key could then sign it, and a revoking one had to, which ends the relay. Such a renewal is now refused before anything is written.

Two lesser faults came from the same trials. `relay --config --check` passed a file in which two relays had one folder, and at a start either could then take that identity. And an agent whose key had expired went on reporting that it would expire in 276 ms.
