# A watch on a new socket was never sent

A tester, a model, found that on real sockets a client with datagrams still waited for its poll, if periods were hourly. No release had this.

Each [new watch](../speed/watches-that-last.md) was sent without waiting, as a farewell is. A new socket takes nothing until its runtime has seen that it has room, so none left. The simulator's and the tests' sockets were always ready, and my runs on real ones had polls that came within a term.

The first datagram is now awaited. The tests' sockets behave as real ones in this, and `with_hourly_periods_watches_outlast_routers_and_guards_that_forget_them` shows it.
