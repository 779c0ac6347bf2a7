# Two proxies gave a false time

A model that tested the unchanged programs found it. Behind nginx and Varnish, a right clock was called slow.

**Cause.** The client adds `Age` to `Date`. Nginx renews the `Date` and passes the `Age` on.

**Fix.** Of a visit's replies, the one with the least `Age` gives the time. A time in a later period makes the client fetch the index past the proxies, so such a reply is there whenever it matters.

**Test.** `an_age_beside_a_renewed_date_blames_no_right_clock`
