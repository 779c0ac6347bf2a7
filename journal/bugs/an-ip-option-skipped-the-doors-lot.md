# An IP option skipped the door's lot

**Found by** a tester, a model. Beside a long line, 20 connections a second with an IP option left 36 of 40 honest handshakes unanswered. Without the option it was 4.

**Cause.** The kernel's program read TCP's flags at a fixed offset, so such a handshake passed for the end of one. It was always let in, and still counted for all the tries that [the lots](../speed/a-door-that-drops-handshakes.md) would have dropped.

**Fix.** Only a packet with a plain header can pass for a handshake's end. All others draw lots, in either family.

**Test.** `an_option_in_the_ip_header_spares_no_handshake_its_lot`.

**The same mistake elsewhere.** The tester then chose IPv6 addresses with an authority's mark, which the kernel sends to the servers' queue without a lot. Those counted in the same way. Now only the clients' queue is counted. The tester's script shows the fix, and no test in the repository does.
