# A relay with no list counts a revoked key's stamp

Found by a model that made the checks stricter, when it played [a lead](a-thief-stamped-among-those-who-never-heard.md#what-remains). It is open.

## How it showed

A key's revocation had been final for nine periods, and every authority knew of it. Three were cut off five seconds before a cut. A lying origin had them stamp an upload, and added the two liars' stamps and one by the revoked key.
The agent's check took that receipt when it had no list, and the period's list lacked the upload. This was played with nine authorities in virtual time, and not with processes.

## Cause

Only a list tells a relay of a revocation, and an agent with a new folder may upload before it has one. The honest stampers never see the receipt, so they can't object.
By reading, a list from before the revocation was final is no better than none. It takes two liars, a stolen key that has not expired, and a partition.

## Wrong guess

The lead was that the origin gains by dating its batch low, for about nine documents. Honest authorities do stamp such a batch, for six. But a relay whose list shows the revocation as final refuses the stamp whatever the date, and a relay without one takes it at the true date.

## Plan

No fix was tried. The agent should fetch a current list before it reports a receipt, as `--leave` and `--retire` do, and upload again if that list refuses a stamp. It can still upload at once, so only the report waits.
A network that has no list yet has no revocation either, but an agent can't tell that from a list that is kept from it. It should then call the receipt unchecked, and check it at its first list.

## Test

`a_relay_with_no_list_takes_no_stamp_by_a_finally_revoked_key` is expected to fail. It calls the agent's check without the agent, so the fix must move it to the agent's tests.
The other two in `revoked_stamps.rs` pass, and show what a low date can't do.
