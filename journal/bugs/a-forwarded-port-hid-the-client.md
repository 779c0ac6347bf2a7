# A port in `X-Forwarded-For` hid the client

Found by a model that tested release 0.6.

**How it showed.** Behind a proxy that writes `address:port`, all clients counted as one range. Beside a greedy client another waited 26 s, against 1 s.

**Cause.** Only bare addresses were read.

**Fix.** An address with a port is read too.

**Test.** `a_header_is_believed_only_as_far_as_named_proxies_wrote_it`.

**Cost.** None.
