# A held request pinned up to a megabyte in the kernel

A tester, a model, sent junk behind `POST /v1/watch`. Each such request kept 126 kB to 0.9 MB for 25 s, where 4 kB were reckoned with. No release had this.

The cache shrank the socket's buffer, which frees nothing that is queued already. It now also holds no request that has bytes behind it. The test is `no_request_is_held_with_bytes_behind_it`.

The same tester found that those bytes escaped a cache's monthly cap, since they were never read: 4.9 MB were counted of 60. The kernel is now asked how many lie there. The test is `bytes_behind_a_request_to_be_held_are_counted`.
