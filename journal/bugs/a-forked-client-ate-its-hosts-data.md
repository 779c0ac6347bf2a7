# A client in a forked child ate its host's data

Found by a model that tested the client and its libraries on real processes.

## How it showed

`lanternway_open` failed, or the library read and discarded what came on one of the host's sockets.

## Cause

Tokio's feature `signal` keeps a socket for the whole process by its number. Cargo gave the library that feature whenever it was built together with the programs.

## Fix

No package of the workspace uses `signal` or `process` any more, and the programs take signals with `signal-hook`. A workspace of its own for the library would have moved it from the place where users find it.

## Test

`a_client_in_a_forked_child_leaves_its_hosts_sockets_alone`, which fails again if any package turns the feature on.
