# The check passed a port that was taken for UDP

A model that tested release 0.6 found this.

**How it showed.** `--check` called a configuration good while another program had the public port for UDP, and the start failed.

**Cause.** It tried only TCP. It also compared listeners only for equal addresses.

**Fix.** If the public port is free for TCP, the server isn't running there, so a taken UDP port fails the check. So does a listener on all addresses that covers another's port.

**Test.** `a_port_that_is_taken_for_udp_or_covered_by_another_listener_fails_the_check`.
