# The finer rules among authorities

A reading of release 0.5's manual without the code found its main rules buried among corner cases and tuning, on which no user acts.
Deleting those would have lost their reasons, and shortening them had already made riddles. So the manual keeps the effect of each, and this entry keeps the
passages in full, as they stood for that release. Each heading links to the section that gives its terms.

## [Hand-overs: The steps](../../docs/protocol/hand-overs.md#the-steps)

1. **Approve.** Six operators sign the hand-over with their identity keys. It has a *rank*, and until the next step one of a higher rank replaces it. One that was pledged to under release 0.1 ranks lowest.

## [Hand-overs: Leaving together](../../docs/protocol/hand-overs.md#leaving-together)

They start that wait together. Each says that the cut has come, or repeats it when three others say so. A member's countdown starts once six have said it, or a [skew](../../docs/protocol/round.md#time) after the cut, and it votes four graces later.
The later it gets, the more releases by others a member needs before it leaves too. It never leaves a round in which it has committed.

| When | Releases that it needs |
|---|---|
| Until three skews before the cut | None |
| Until one, two or three graces of its countdown have passed | One, two or three |
| At any time | Four |

One release is enough again once the old committee's round is clearly failing. That is so a skew and a view after the countdown if fewer than six others have voted, once it has asked for another view in vain for a skew and two views, and in any case six views after the countdown.

## [Hand-overs: After a voiding](../../docs/protocol/hand-overs.md#after-a-voiding)

A member signs again once its newest document names the hand-over, or once five others have confirmed it anew. Otherwise its pledge still binds until it is sure that no true document made the naming final before it learnt of the voiding. It is sure in three cases:

- The hand-over's date was too far off for a true document to have named it.
- A true document from about that time, or later, doesn't name it.
- Six members *deny* that they have ever held a true document which names it.

A pledge that begins in or after the void periods is dropped at once, since no true document can rest on it.

So that its denial can be trusted, each authority notes in its key folder every document that names a hand-over. It gives and counts no denial until it has caught up.
It never releases a period before such a document, so a naming that was final only among void documents leaves no true period with six releases.

After a voiding, members may confirm a naming that isn't final, so each confirmation says whether its signer knows of a final one. If there is a further voiding, denials end such a pledge only if three of its confirmations said that.

## [Keys: Documents whose keys have expired](../../docs/protocol/keys.md#documents-whose-keys-have-expired)

Hand-overs in a lapsed document are doubted too, and for this the key of its last newcomer doesn't count as unexpired. A client, cache or agent learns none from a document that has lapsed and is too old to use.
An authority that hasn't confirmed the hand-over itself takes the document only once its peers back it, and doesn't vote until then:

| If it knows of | It needs |
|---|---|
| No rival hand-over, or its peers show that the document's has a higher rank | Three peers that hold the document, or three that have kept their data and have nothing newer |
| A rival that ranks at least as high | Three peers that hold the document, or five that have nothing newer |

## [Restarts and recovery: Restarts](../../docs/protocol/recovery.md#restarts)

Each record is durable before anything that depends on it is sent. A round waits for three disk syncs in a row: two for the vote, and one for the signature. Each of those steps may also wait for a sync that is under way.
A receipt waits for three as well: one for the acceptance, and two for the *stamp*, which is the [promise to list an upload](../../docs/protocol/uploads.md).

- Each peer names what it has stamped, and what the asker once told it of. The asker fetches a different part from each, so that nothing comes eight times.

## [Restarts and recovery: Why six answers are enough](../../docs/protocol/recovery.md#why-six-answers-are-enough)

- A founder on a new host can't know that it is lost until it meets a document. So until an authority has a document, and knows that seven seats have had one, it holds every stamp back until six peers have stored the upload.
  It counts each seat that says so, that has voted on a parent, or whose listed key began after the first document. It also takes the word of three peers that know of seven.

## [Restarts and recovery: Newcomers](../../docs/protocol/recovery.md#newcomers)

It needn't wait the 10 s, and may count its leaver as one of the six. Peers keep their links to a leaver for one more document. The newcomer keeps its link until it has caught up, or the next hand-over has started.

If a voiding undoes the hand-over, the leaver is the one that is lost. Each answer to a catch-up names such hand-overs, and a leaver's answer counts only once it names its own.
A leaver and its newcomer then count each other as one of the six, if each has kept its own stamps and nobody else may have had the seat. Peers keep that newcomer's host number, so that a replaced host doesn't count.
If four or more seats changed hands, all of an upload's honest holders may have lost their seats. Eight answers then suffice only for a leaver, and only together with its newcomer's, until a document records another hand-over.

## [Restarts and recovery: One seat, one host](../../docs/protocol/recovery.md#one-seat-one-host)

- A lost host takes a higher number than any that it is shown, and its six peers store that before they answer. It keeps its number and journal only if it has caught up under both before, and nothing shows another host.
- Any other host that starts without a journal, or is upgraded, adds a boot to its number, and its five peers store that. So a clone of its disk displaces it. Of two boots from one state of a disk, the later ranks lower, and is lost.
- A confirmed newcomer gives its number to the old members as it fetches ahead. Once six have stored it, and no other for its seat, it keeps its number and journal across a restart.
- Every answer to a catch-up has each seat's highest number, and a peer whose own number is lower counts as lost. Six and five of eight peers share an honest one. So a host that returns always learns of the other, and then starts as if it had no journal.
- A running host that learns of a number taken since its own start is *displaced*. It stops acting, and closes its links. One that has heard no peer for three pings doesn't vote, since all may have turned to another host.
- Each connection gives its host's number. A peer refuses it, and says why, while it has a live connection with a higher number and an unrevoked key.

A number begins with the time in milliseconds, or one more than the highest shown. A random draw follows, then the count of boots and the time of the last. An upgraded host begins with a time and a draw of zero.
It is signed for the purpose `tenure` and period 0, and counts until that key is revoked or expires. So a host signs it with the key that lasts longest, and sends it again with each new key and after each catch-up.
A number above twice its key's expiry is ignored, since a thief could otherwise take one that can't be beaten.

## [Restarts and recovery: Noticing a loss](../../docs/protocol/recovery.md#noticing-a-loss)

| Sign | What it shows |
|---|---|
| A peer shows a higher [host number](../../docs/protocol/recovery.md#one-seat-one-host) for its seat | Another host has held the seat, or its disk is from before a boot |
| A peer shows a host number from before its data folder's first. Peers store each member's first number | It has lost both folders, and is not merely new or upgraded |
| Its seat was another's | It is a newcomer, and lacks what the seat's last holder stamped |
| Operators void the period in which it last recovered | Its peers left out uploads that are now owed again |
| A voiding gives it back a seat that it had handed over | It lacks what its successor stamped |

## [The round: When liars withhold votes](../../docs/protocol/round.md#when-liars-withhold-votes)

Anything else that a message names is fetched from all who should have it, each on a timer of its own, so that a silent liar can't stall the fetch.
On slow links that would bring many copies. So while a peer's answers take longer than a grace, it is asked for an upload that another peer already owes only after twice that time.

## [The round: Clocks](../../docs/protocol/round.md#clocks)

- Three peers agree with the new time, and their clocks weren't themselves set to it. Each peer tells when its clock was last set, which a reboot does and a mere restart doesn't.
  A peer that was set after this authority, and was first heard at the new time, counts only if no three peers have shared the old time. To return to a time that it left, any three peers will do.

## [Operating an authority: Periods signed ahead of time](../../docs/operating.md#periods-signed-ahead-of-time)

If they come soon, uploads may also get 503 from 3 periods before them until 4 after, because their receipts would [pass for void ones](../../docs/formats/document.md#void-periods).
That happens while the list is between 7 and `n + 6` documents past the voiding, where `n` is the number of void periods. Periods that another voiding has just covered add to `n`, less one for each document between the two voidings.

## [Upgrading: From version 3 to 4](../../docs/upgrading.md#from-version-3-to-4)

A network that release 0.3 made moves in the same way, straight to the highest version. Until then it has these faults:

- Two liars can choose a parameter's value while three operators are changing it.
- A relay that keeps moving escapes `BadExit` and its scanners, beside two liars. Any new or moved relay escapes a sanction for one document if some votes miss its upload.
- An opinion on a key as a cache can count for it as a relay, and the reverse.
- The founding opens again when the first relays are dropped. Unsetting a raised `founding-documents` takes `Guard` from those that came in the longer window.
- Any weight above `max_unmeasured_weight` is taken for a scanner's, so lowering that cap does nothing. Such weights are recorded as measured at the move. So without scanners, lower the cap only afterwards.
- With 100,000 retired keys, a new retirement may be forgotten at once.
- A revoked key counts again if its authority leaves and later gets a seat back. An authority that left under version 3 must revoke its old keys again when it returns.
- A relay that has left can stay listed as leaving, by saying so again and again.
- A new relay that half of the votes miss lacks `Valid` until five give it.
- If eight or more relays all stop and none of their hosts replies, they stay `Running`.
- After a voiding of more than about ten documents, an upload from among them can list a dropped relay again.
- After a missed period, a document doesn't say which of its ancestors are final.

## [Uploads: When operators void documents](../../docs/protocol/uploads.md#when-operators-void-documents)

So a listed upload stays in a reserve for 168 documents, or until a later one of its relay joins it there and seven authorities have voted on a document that shows its listing to be final. At most 32 MiB wait for those votes.

A certificate that is dated in or beside void periods has a height that counts void documents. So it is recovered whatever its height, and counts as made at the height of the voiding, which the parent's [`voided` line](../../docs/formats/document.md#void-periods) gives.
It also carries any hand-overs that seated its signers and that the true documents lack.

## [Uploads: Late uploads](../../docs/protocol/uploads.md#late-uploads)

A holder gives an upload up in these cases:

- It holds a later upload of the same relay, and three of the keys that accepted that one still count. Once they don't, it asks for both, since it may be the later one's only holder.
- The upload only says that the relay is leaving, 24 documents have passed, and the relay isn't listed. The list is then as the upload would have left it.
- The upload retires a key that had no entry, and the list of retired keys is full. Such a key would be the first to be forgotten.
- The relay isn't listed, the upload is no retirement, and its certificate expired before the earliest document that the holder has seen under this release.
- It had the upload from a peer or from 0.4's data, and fewer than three of the accepting keys still counted once it had caught up. Liars could have made that up.
- A document shows that its own request wouldn't count, because it got the certificate too late.
- The upload has waited for 168 documents since its certificate expired, and so have 32 MiB of later ones.

Authorities of release 0.4 accept no renewal, so that waits until six have upgraded. A renewal is admitted and paid for like any upload, with these differences:

| Rule | Why |
|---|---|
| Three present members must speak for it, under keys that are still good. Each does so by its acceptance in the old certificate, or by asking for the renewal since the newest document | Nobody keeps the relay's signature, and old keys may be in anybody's hands |
| A holder's request counts only if three of the accepting keys were members', and unrevoked, three periods before it got the certificate | A holder that was cut off may have believed keys that had been given up |
| The descriptor may have any date. It needs no probe for 24 documents after its batch, unless that batch itself came too late for the date | Its entry would have lasted that long without an answer. After that, only a relay that is still there may spend its range's budget |
| It is refused if the list shows that revision or a higher one, or the key as retired | It would change nothing |
| A higher revision that isn't listed bars it only at an authority that has stamped that one | Liars could show a later upload to just two authorities, and neither would find six |
| It is refused if an entry of that revision or a higher one has been dropped since. Each authority notes the last 100,000 dropped entries, and a holder stops once three peers tell it so | The holder may have been away for all of the entry's life |
| An authority that lost its data, or ran release 0.4, rebuilds those notes from its last 168 documents. Until they reach back to the certificate's life, it renews only a retirement, or a relay that has been listed ever since | It may lack the note |

## [Uploads: Full links](../../docs/protocol/uploads.md#full-links)

It drops a waiting upload whose sender has hung up, or that could no longer get a receipt in time. If another origin is already passing on the same upload, it waits for that one.

## [Shared limits: The round, among peers](../../docs/limits.md#the-round-among-peers)

| Limit | Size | Counted for each |
|---|---|---|
| A message. A longer one closes the link | 24.25 MiB for a vote or a catch-up's answer, 96.25 MiB for a document, and otherwise 256 KiB | Lane, one at a time |
| Messages read and not yet handled. The lane then isn't read | 512 KiB, or one message | Lane |
| Messages to send. The oldest are dropped, and the protocol repeats what matters | 4 MiB waiting, and 2 MiB unacknowledged | Lane |
| Messages kept | The latest at each step, three votes, and one of each kind for the next round | Seat |
| Votes rebuilt from [one bit for each upload](../../docs/protocol/uploads.md#spreading) | One in each leader's turn | Peer |
| Merges | One in each leader's turn, and one ahead of the first proposal | Leader |
| Documents decoded | One each grace, and none for four leaders' turns after a useless one | Peer |
| The length decoded of a peer's document, while six vote on this authority's or the next isn't overdue | That of its own, or 4 MiB, or what three have vouched for. One that six have prepared is read whole once three peers have given it at length, or after the deadline | Answer |
| Answers given | A document, a catch-up's answer, a set of signatures, each vote and each part of a document, once a grace | Peer |
| Messages repeated when a peer reconnects | Once a second | Peer |
| Things asked for | 4,096 at once, and 256 in a catch-up | Peer |
| Proofs of lying | 8 | Authority accused |
| Lookups of host names. After half a second or a failure, the last addresses are dialled | One at a time | Name |
| Handshakes. The busiest address loses its oldest | 256, each for 15 s | Authority |
