# A relay with no list counted a revoked key's stamp

Overtaken in part: [six authorities now confirm the list](six-authorities-confirm-the-list-for-a-receipt.md) for every receipt.

Found by a model that made the checks stricter, when it played [a lead](a-thief-stamped-among-those-who-never-heard.md#what-remains).

## How it showed

A key's revocation had been final for nine periods, and every authority knew of it. Three were cut off five seconds before a cut. A lying origin had them stamp an upload, and added the two liars' stamps and one by the revoked key.
The agent's check took that receipt when it had no list, and the period's list lacked the upload. This was played with nine authorities in virtual time, and not with processes.

## Cause

Only a list tells a relay of a revocation, and an agent with a new folder may upload before it has one. The honest stampers never see the receipt, so they can't object.
By reading, a list from before the revocation was final is no better than none. It takes two liars, a stolen key that has not expired, and a partition.

## Wrong guess

The lead was that the origin gains by dating its batch low, for about nine documents. Honest authorities do stamp such a batch, for six. But a relay whose list shows the revocation as final refuses the stamp whatever the date, and a relay without one takes it at the true date.

## Fix

The agent uploads at once, as before. It notes and reports the receipt only when [a current list](../../docs/formats/uploads.md#receipt) has vouched for it, and otherwise asks another authority.
That is one place in `Agent`, so it covers `--once`, `--leave`, `--retire`, a key that goes alone, caches and the library. The same check refuses a committee that has left.

The receipt itself says which list is recent enough, so the relay's clock plays no part. Where there is no such list, six authorities must say that they have nothing newer.
Those answers aren't signed, so they count only if the stamped batch's height agrees with them.

A sibling showed on the way. The agent may hold the list with the revocation, and lack the next, which makes it final. So it now refuses a key that its list revokes at all, as honest origins do.
It also takes no list from an authority with a revocation that no merge makes, since that could shut out every receipt.

## Not taken

- To call a receipt unchecked when there is no list. `--once` would have to exit with 0 for founding relays, and so also for a forged receipt.
- To check a held receipt against each later list. That comes too late for `--once`, and a running agent already uploads again when a list lacks it.
- To judge the folder's receipt at a start. The agent never relies on it: each start uploads anew.

## Cost

An agent with a list of this period or the last asks nothing more. One without sends nine short requests, and reports once its client has the list. After 2 s it also fetches the text from an authority.
With no recent list to be had, it must reach six authorities, where one was enough.

## What remains

These are by reading, and each needs two liars and a stolen key as well.

- Whoever can also forge six plain answers on the relay's path can hide a revocation of the last nine documents or so.
- A void list of the future passes for recent, for as long as the agent holds it.
- Four stolen keys need no honest stamp, and can date a receipt two hours back. A list of that age, from before all four revocations, then passes for recent.

## Test

`a_relay_with_no_list_takes_no_stamp_by_a_finally_revoked_key` and the others in `crates/announce/tests/agent/revoked.rs`, which has both sides of each limit.
`revoked_stamps.rs` still makes the forgery with nine authorities, and shows that only a list tells it from a true receipt.
