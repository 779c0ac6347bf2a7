"""Runs the product as real processes, for the tests from outside, the reproductions and the benchmarks.

It knows only the product's commands, files and sockets. Each folder that uses it has a symbolic link to it, so
nothing needs installing.

- `product` finds the program, and runs its commands.
- `processes` starts and stops servers.
- `waiting` waits for a moment or an event.
- `web` asks servers over HTTP.
- `nodes` starts a network with `lanternway up`, and `caches` adds caches to one.
- `operators` founds a network by the manual's steps, and acts as its operators and relays.
- `network` knows a running network's schedule and documents.
- `hosts` makes network namespaces, for routers and real links.
- `datagrams` writes a client's datagrams.
- `script` begins a reproduction, and gives its verdict.
"""
