# A test's free port was taken

A model saw a test of fallbacks fail with `AddrInUse`. Its port had been drawn by the kernel and released, so any other socket could get it.

The tests of servers and caches, and one of the client's commands, now claim their ports as test networks do, outside the kernel's range. The failure wasn't repeated on purpose.
