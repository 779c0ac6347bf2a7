# A file of roots with a byte-order mark was refused

A model that tested the unchanged programs found it. `fetch` advised naming a PEM file in `SSL_CERT_FILE`, which had been done.

**Cause.** The library that loads the system's roots doesn't see a first line that follows the mark.

**Fix.** That file is also read as an app's own roots are.

**Test.** `a_certificate_is_judged_by_the_clients_clock_and_by_roots_as_they_were_saved`
