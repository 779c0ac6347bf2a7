# Junk before a reset escaped the cap

A tester, a model, sent a capped cache 1,000 requests with 60 kB behind each, and reset each connection at once. Of 60.6 MB, 32 to 38 MB were counted, and 18 MB by release 0.6.

**Cause.** The meter counted reads, and a connection whose reply can't be written is dropped unread. An earlier fix had counted unread bytes in one other place only.

**Fix.** Each connection's sum is now also taken from the kernel (`tcpi_bytes_received`, and the segments in and out), and the larger of the two counts. So it no longer matters how a connection ends. The old reckoning stays, since behind a proxy the kernel sees loopback's long packets. Datagrams that a full socket drops are counted too, from `SO_MEMINFO`.

**Tests.** `bytes_that_are_unread_at_a_reset_are_counted` and `datagrams_that_a_full_socket_drops_are_counted_and_as_no_more_than_they_were`.

**Cost.** With a cap, one more system call for each read of a datagram socket, and Linux 4.2 or later.

**Not chosen.** The kernel tells no length for a dropped datagram, or for a segment that came twice. Counting each as a full one would let 41 bytes spend 1,500 of the cap. So both count as their headers. We first gave a dropped datagram the mean length of those read beside it. A model then had 73 MB counted as 10 GB, by one long datagram beside many with bad checksums, and closed a cache in seven seconds.

## Packets for a closed port

Two ways were tried on Linux 7.3, each with 100 handshakes on loopback.

| Way | Result |
|---|---|
| Keep listening behind a filter that drops all, and read the socket's drops | It counted all 100. But all 100 clients timed out where they had been refused, and an authority that hears nothing doubts its own network. Another 100 to the next port moved the interface's count by 10,000 bytes, and the socket's not at all |
| Read the interface's count | It saw both. But it has every program's traffic, so a relay on the same host would close the cache |

Neither would keep an allowance, since a closed cache can do no more about a flood. `packets_that_never_reach_the_program_are_counted` is still expected to fail. Handshakes that never end, and what a server sends a follower past its last read, aren't counted either.
