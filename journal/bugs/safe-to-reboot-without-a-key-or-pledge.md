# "Safe to reboot" without a usable key or pledge

**Found by** a model that tested real processes. It deleted a running authority's only unrevoked signing key, and emptied a pledge of another. Both said "safe to reboot".
After the reboot the first was refused as revoked, and the second didn't start.

**Cause.** The check of the key folder judged all keys that the run had seen, and not those on the disk. Pledges were read only at the start.

**Fix.** It is a problem with the keys if the key in use can sign and none on the disk can, being revoked or out of date. So is a pledge that a start would refuse, by the
start's own rule. The pledges are now read at each look at the folder, once a second. One that is deleted stops no start, and is not noticed.

**Tests.** `a_deleted_key_is_reported_if_those_that_remain_are_revoked_or_expired` and `a_pledge_that_would_stop_the_start_makes_a_reboot_unsafe`.
