"""What the scripts beside this folder share.

- `script` reads the arguments, isolates the script, waits, and gives the verdict.
- `processes` runs, starts and stops the program.
- `network` asks a running network's servers, and knows its schedule and its documents.
- `operators` founds a network by the manual's steps, and acts as its operators and relays.
- `caches` starts a network with `lanternway up`, and adds caches to it.
- `hosts` makes further hosts, for routers and real links.
- `datagrams` writes a client's datagrams.
"""
