# A reader who paused was cut off

A model found that a server cut a reader whose TCP window stayed shut for 10 s.

**Cause.** `TCP_USER_TIMEOUT`, which was meant to keep strangers from holding replies in memory. [We had argued](waits-of-downloads-that-stay.md) that it was needed, and that was wrong: a stranger who reads a little every nine seconds already had ten minutes for each write. So it cut only honest readers and dead ones.

**Fix.** The option is gone, and the ten minutes hold for all. What bounds strangers is the table of connections, which evicts the heaviest range first, and [the shares of memory](one-stranger-took-the-room-for-resumed-downloads.md).

**Cost.** A client that vanishes in mid-reply keeps its place in that table for ten minutes, unless it is full. It holds no place in line. Once a reply's last bytes are with the kernel, the connection is closed after 10 s as before, and the kernel goes on trying by its own limits.

**Test.** `a_reader_whose_window_stays_shut_is_not_cut_off`.
