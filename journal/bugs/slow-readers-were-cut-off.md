# Slow readers were cut off while they read

Found by a model that reviewed the public port.

## How it showed

Lines of 32 to 64 kbit/s lost their connections, though bytes never stopped for 8 s.

## Cause

A socket that took no more for 10 s counted as unread. But the kernel takes more only once tens of kilobytes have drained.

## Fix

While a socket is full, the kernel's `TCP_USER_TIMEOUT` decides, since it sees each acknowledgement. It is now 10 s, where it was 20. The server's own limit for one such wait is ten minutes, so that a trickle can't keep a reply in memory for ever.

## Test

`a_slow_reader_is_not_cut_off_while_the_kernel_still_has_bytes_for_it`, and `steady_readers.py` on shaped lines.

## What else was tried or weighed

Reading `SIOCOUTQ` needs unsafe code, which the crate forbids. A program that empties a large buffer of its own so slowly that its window stays shut for 10 s is still cut: nothing of its reading reaches the server.
