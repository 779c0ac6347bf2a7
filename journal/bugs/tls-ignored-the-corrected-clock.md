# TLS ignored the corrected clock

A model that tested the unchanged programs found it. On a device that was days behind, a mirror's good certificate was refused even after `set_clock_offset`.

**Cause.** Rustls went by the system's time.

**Fix.** Each handshake is given the time of the client's clock. In JavaScript the host makes the handshake, so nothing changes there.

**Test.** `a_certificate_is_judged_by_the_clients_clock_and_by_roots_as_they_were_saved`
