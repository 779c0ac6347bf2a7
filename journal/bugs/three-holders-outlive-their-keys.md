# Three holders outlive their keys

A holder that was cut off could still [be made to speak for a forgery](a-cut-off-holder-spoke-for-a-forgery.md).

## The problem

A [late upload](a-forgotten-upload-is-posted-again.md) was renewed only on three acceptances whose keys still counted. If its three holders were away while four of six keys expired, were revoked or left the committee, they gave it up.
Operators who founded a network on one day also renew their keys at about one time. `an_upload_whose_accepting_keys_all_expire_is_listed_though_its_holders_restart` lost a farewell, a retirement and a new relay.
Its twin with revoked keys passes even without the fix, and I didn't find out why.

## Options

Only the last was built, and the others were reasoned.

| Option | Verdict |
|---|---|
| Certificates carry the relay's signature | One holder would be enough. But it adds 64 bytes to the 160 of each upload that must spread by the cut, and no stored certificate has it. Nor has one from an origin of release 0.4, which any liar can pose as |
| Holders keep the signature when they have seen it | A lying origin shows it only to the three honest authorities that it never asks for a stamp, and to the one that forgets |
| One holder gathers three words, and passes them on | It needs a question, an answer and their repeats |
| Each holder signs its own request, and receivers count | Every holder already asks after every document, in the same order. It costs one signature for each request |

An acceptance under a key that counts says just what a holder's word says. So there is still one rule, that three seats must speak, and the two kinds add up.
Release 0.4 is never sent the request, so nothing changes for it.

## What a word must not be given for

This option had been turned down, because a liar can feed a false certificate to a peer that catches up. That peer's word would be the third.

Refusing an unproven certificate as it comes is not enough. The peer may not have heard of the revocations yet, and may restart before it does. So it stores a copy of all that it recovers as *hearsay*, and judges that once it has caught up.
The copies double what a catch-up writes. Data of release 0.4 is treated alike, once, since it doesn't say how a certificate came.

Reading the design as a liar gave four more rules. Each has a test in `renewals/words.rs` or `reposts.rs`.

| A liar could | Rule |
|---|---|
| Add a later, false date to a stale holder's true word, and so revive a dropped entry or spare it a probe | A seat counts only for what the date of its own certificate allows |
| Name a true upload to its holder after a restart, which would turn it into hearsay | What the holder has already stays as it is |
| Feed a holder a false retirement, which would replace the true upload. This was possible before, too | Hearsay stands in for nothing |
| Give the holders different retirements of one key, so that none has three words | They count as one |

## What remains

Without the old keys, all three holders must be heard after the same document. Until then the upload waits, and a lone holder asks until 32 MiB of later uploads are overdue too.
A holder that has stamped a later upload of the relay speaks only for that, and if it got no receipt, neither may find three seats.
[One more lost disk](../design/proofs-of-the-limits.md#a-late-upload-that-is-given-up) leaves two words, which two liars have too.
