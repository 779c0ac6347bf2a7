# Browser tests demanded a guard that had stopped

**Found by** a model that tested the npm package, after "goes on while another tab keeps the database locked" had failed a run of CI.

**How it showed.** The test's steps failed in 2 of 71 runs, at the last assertion.

**Cause.** It demanded the same first guard about two lists later. The test network stops a few relays in each period, and the client then rightly passes over that guard.
"draws one set of guards for tabs that start together" and "stores its guards when the list is over the quota" had the same mistake, with a shorter window.
The first test also never waited until the other tab had the lock.

**Fix.** Each test now reads all the guards that the client would try, and the relays that its list allows as guards. Those that both lists allow must be the same, in the same order,
and there must be some. That compares up to 16 guards where the old assertion compared one. The other tab's lock is awaited. No time limit changed, and neither did the product.

**Rejected.** Demanding the old guard only while `relay(guard)` finds it would still fail when the relay loses `Guard`, and would check nothing once it has stopped.
