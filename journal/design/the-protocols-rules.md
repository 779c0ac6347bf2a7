# The protocol's rules in release 0.6, each with its reason

The manual once listed these rules, and a newcomer couldn't tell the few that carry the promises from the many that close one corner. [The design](../../docs/design.md) now explains the former.
This entry keeps them all in one place, for whoever changes the protocol.

Each authority signs a *vote* on how the last document, the *parent*, should change. The authorities agree on which votes to
use, merge them, and sign the result. [Promises](proofs-of-the-limits.md) says why these rules are enough, and Limits what one peer can take.

The numbers are for nine authorities, a *quorum* of six, and two liars. A network file may set others, if
`2 × quorum − n > liars` and `quorum + liars ≤ n`. Then any two quorums share an honest authority, and the honest ones are a quorum.

A vacant seat changes no number, and counts as down. Only "all nine" and "all eight peers" leave it out, since those rules need every member that could vote or hold an upload.
For a merge version, a seat counts as held from when a document names its newcomer until one records that it is vacant. A vacant identity is the text `lanternway: this seat is vacant` and a byte that makes it no curve point.

## Time

Each *period*, of length `P`, has one document, which is made in a *round* before the period starts at `T`. The round opens at the *cut*,
`T − 5P/12`. Its *deadline* is `T − P/6`, and a late one goes on until the next cut. Period 1's cut is `genesis`.

| Wait | Share of `P` | At 60 s | At most |
|---|---|---|---|
| *Skew*: how far clocks may differ | 1/30 | 2 s | 10 s |
| *Grace*: for the other three, once six have answered | 1/120 | 0.5 s | 2 s |
| *View*: the first leader's turn | 1/24 | 2.5 s | 20 s |

The next three views are a grace shorter, and later ones grow to four times the first. A round's messages are repeated each second.

### Clocks

A document for a future period would outrank every real one. So an authority opens a round only when its own clock has reached the cut,
and five peers' clocks are within a grace of it. If future periods are signed anyway, operators can void them.

One bad time server can step many clocks at once. So a running authority goes by its monotonic clock, and follows a step only in these cases:

- Three peers agree with the new time, and were not seen to be set to it. Each tells when its clock was last set, which a reboot does and a restart on the same time doesn't.
  One that was set after this authority, and was first heard at the new time, counts only if no three peers have shared the old one. To return to a time that it left, any three will do.
- A document arrives whose round is open by the new time, and is yet to open by the old.
- The step is forward, is shorter than a period, and comes within a period of a restart. Machines often boot on a slow clock.

## Uploads

**Of one key's uploads the list prefers the highest revision, and a revision is the authorities' time.** So nothing that was signed
before an acknowledged upload displaces it, and an authority must remember only what it has stamped.

A relay posts a signed *descriptor* to any one authority, the *origin*. The origin passes up to 64 at a time to its peers, as a *batch*, which is
dated with a period and a *height*: the number of documents in the origin's chain. Upload formats has the bytes, and
Limits how each queue on the way is shared.

1. **Accept.** Each authority checks each descriptor by the rules of admission, and signs a list of those that it accepts.
   Six acceptances are a descriptor's *certificate*. Any good certificate proves a descriptor, and a bad one refutes nothing. An acceptance promises nothing, so [from merge version 7](#versions) it waits for no disk.
2. **Stamp.** Each writes the certificate to disk, without any descriptor that lacks six acceptances, and signs a *stamp*. That is its word that its votes
   will name the upload, from the first period in which it has neither voted nor [sat out](#restarts).
3. **Acknowledge.** Six stamps are the receipt, and the upload is listed from the latest of their periods. The origin holds the receipt
   back until that is no later than the next period that it votes in. Without six stamps in 10 s it answers 503.

| Rule | Why |
|---|---|
| A batch is accepted only if its height and period are each within 3 of the authority's own | One dated far ahead would never expire |
| After a gap, a batch is stamped only if its height is at most 4 past the last final document. So an origin dates it up to 3 lower than its own height, and refuses uploads once that is too high | A rival chain could bring a revocation that voids its certificate |
| A repeat shares an earlier upload's batch or receipt only once five peers have said that its key isn't retired. If three say that it is, it gets 410 | The origin may have missed the retirement |
| A receipt is given again only until the height has risen by two, and for at most three periods | Its entry may have been dropped while the origin was away |
| A certificate proves nothing once the vote's parent is more than 12 documents or 12 periods past it | An old one could bring back a dropped relay, and expired keys could make one |
| It is stamped only in the first half of that time, and not if it is more than 3 documents ahead | It needs time to be listed, and an unseen [revocation](#keys) could void it |
| A stamped upload that a document makes needless stays in a reserve, with its relay's signature, for 168 documents and for as long as the annex knows its key, or until a later one of its relay joins it there and seven have voted past its final listing. One that the list lacks stays longer, and is posted again | Operators may void that document, and the upload is then owed again |
| A certificate that is dated in or beside void periods is recovered at any height. It carries any hand-overs that seated its committee and that the true documents lack | Its height counts void documents, and no true one names its newcomers |
| It counts as made at the height of the voiding, which the parent's `voided` line gives | By its own height it would outlast a dropped entry |
| One that no committee which it knows of has accepted waits in the reserve | Peers would refuse every vote that named it |
| A stamped upload is kept until a final document lists it, or a later one with as long to live replaces it | A document may be [passed over](#passed-over-and-final) |

### Spreading

A liar can have one authority stamp uploads that no other has seen. The others would have to fetch them during the round, and it could be late. Two rules prevent that.

- An authority tells its peers of each unlisted upload that it stamps, and they fetch what they lack. They keep it, but their votes don't name it.
  What it has told since its last document is its *roll*. A vote with many uploads travels as one bit for each place in the roll.
- From each origin it stamps only a *share*: as many bytes as a slow link could spread by the cut. So the share shrinks as the cut nears, and is
  least during a round. The rest waits, usually for the next period. An upload stops counting once all nine have stamped it.

### Full links

No speed is assumed for uploads. Each connection's acknowledgements show how much it carries without queueing for over 0.4 s, which is its *window*. Links are *full* while messages queue for longer on the way to every quorum.

| Where | Rule |
|---|---|
| The uploads' lane to each peer | A message starts only while less than a window is unacknowledged, counting the round's messages. One that has waited 3 s without being repeated is dropped |
| The lane of answers, for 20 s after any lane to that peer was full at a window under 20 kB | The same, but only certificates are dropped |
| The round's lane, on a thin link | Names of uploads keep to the window and let all else pass. Once 3 s old, they wait for the round's end, for at most 15 s |
| Every lane | A message that had to queue isn't repeated for 3 s, except as a short sign of life |
| The origin | It has at most one window under way, that of its fifth best peer. The rest waits in its queue, and isn't passed on if its sender has hung up, or if it has less time left than a batch now takes and a third more |
| The origin, beside slower peers | It also waits for its third slowest live peer, since a round may need that one and the two slowest may be lying. If that link is *thin*, which means full twice at a window under 20 kB, its queue must empty first. Those peers can't hold it below 1.5 kB each 3 s, or each 8 s on full links |
| Around a round, for a period after three links were thin | No batch starts from 10 s before the cut until the document, or for half a period after the cut |
| A thin link | It is dialled again only after 7 s more of silence. A link counts as live for 20 s after it was full at such a window, since it may be losing packets |
| The origin, on full links or while batches take over 1.5 s | A copy of what another origin is passing on waits for that origin, once and for at most 10 s |
| Around a round, on full links | No batch starts from up to 10 s before the cut until the document or the deadline |
| Timers, on full links | Repeats and fetches of uploads wait longer, though no fetch is put off past the cut. Once messages have queued for three graces in a round, or every quorum has a thin link, each leader that has voted gets one view's time more, and in the second case another from those who have prepared. During such a round only what votes name is fetched, and no batch is repeated |

## The round

1. **Vote.** Each authority signs its parent, the descriptors that it has stamped and the parent doesn't show (one for each relay), and its opinions of each
   relay. If it learns of a newer document, it votes again.
2. **Agree,** by PBFT. The leader of view `v` has *seat* `(period + v) mod 9`. Each authority that hears it tells it which votes it holds, with all that they name.
   The leader waits a grace past the sixth vote, and *proposes* the merge of the most votes that six hold, which must be six or more. Each authority signs a *prepare*
   if its own merge is the same. On six prepares it signs a *commit*. Six commits in one view *decide* the document.
3. **Sign** the decided document, and no other.
4. **Publish.** The leader chooses the signatures a grace after the sixth, and the others copy its choice. After three graces they make their own.

A liar may give its vote to only some authorities, and the rest must not wait for it. So whoever has repeated the leader's merge signs a *vouch*; for an honest leader, four honest authorities can.
One that lacks a vote prepares on four vouches from peers with the same newest document, since two of those are honest. A vouch also bounds the document's length.
It fetches the decided document afterwards, in parts from all who hold it, and passes each part on to the others that lack it. Until the deadline, a peer sends it ahead of any uploads that it was asked for.
One whose own merge changes the list by over 800 kB also asks the vouchers for the votes, and merges those.

One of the last six may be far behind with the uploads. So half a view before its turn would end, a leader settles for votes that five hold, or else four.

Liars can also deny holding an honest vote, to keep it out. So a leader prefers its own vote, and those that the parent left out.

Whatever else a message names is fetched from those who should have it. Each is asked on a timer of its own, so a liar can't stall the fetch.
While a peer's answers take longer than a grace, it is asked for an upload that another already owes only after twice that time. Copies would otherwise fill a slow link.

### Changing the leader

An authority asks for the next view when its timer runs out or the proposal is wrong, or when three ask for later views.
It skips views only to join five that ask for the same one.
The first timer starts when it holds six votes. The leader may get its six later, so a first leader that has voted has until at least two views after the cut.
A request shows the last six prepares on which its sender committed, and the sender then stops acting in the old view.

A view begins on six requests. If any shows prepares, the leader must propose the latest such document again.
If six have asked for an authority's view or later ones, and none begins within a view's time, it asks for the next, or for the third highest if that is later.
Two contradictory signatures are kept as proof, and served to anyone.

### Passed over and final

With fewer than six honest authorities connected, a document may reach few of them. The others build on its parent, and it is *passed over*.
A document is *final* once the very next period's builds on it. Four honest authorities then voted on it, and no rival fits between.

Liars may have hidden one document for each period of an outage, and each would make all vote again. So from its vote until the deadline, an authority takes a peer's document from before the last period
only if its leader or four others vote on it. In its view, a leader takes one for each peer that does. Votes on such different parents count towards the six that start the first view's timer.

## The merge

The merge is a pure function of the parent, the votes and the descriptors that they name. It has a version.
A *majority* is more than half of the merged votes. A missing opinion counts as the parent's value, or as no flags and weight 0.

| What | Rule |
|---|---|
| The list | The parent's entries, and every upload that any vote names. A retirement wins, then the highest revision, then the parent's, then the smaller digest |
| A flag | Changes on a majority. `Running` is judged anew when a relay moves, and an upload's `Exit` follows from its policy |
| A move that a vote doesn't name | Its opinion on the parent's entry counts, for imposing a sanction and for a relay's weight, `Fast`, `Stable` and `Guard`. If it found the old address down, it counts against those three. A cache that moves starts from capacity 0 |
| A new or moved key that a vote doesn't name | It lacks `Running` if those votes, with the ones for a sanction that it doesn't get, are a majority |
| A new key that lacks a majority for `Valid` only because some votes don't name it | It has `Valid` and lacks `Running`, since only votes against it impose a sanction |
| A key at an address where the parent doesn't list it, or that becomes usable | It lacks `Stable`, unless the parent lists no relay, or in the second case no usable one. So no relay can pick its place for the random value |
| A relay that a quorum hasn't heard from | Loses `Running` if six votes abstain on that only because no relay at all has answered them for long |
| A relay that begins to exit | A vote that names no such policy of its counts as weight 0, unless that weight is measured |
| Clearing `BadExit`, restoring `Valid`, parameters and versions | Change only on five votes, because a lying leader picks which six are merged. The five must name a parameter's value alike, and 0 unsets it |
| A weight | Stays if it is between the lower and upper median, and otherwise moves to the nearer. It has three significant digits |
| Addresses, age and allowances | Newcomers to a crowded address lose `Valid`. Admission has the rest |
| Leaving | A leaving or retired entry never has `Running`. An unusable one is dropped 24 documents after it was last usable or uploaded, so an outage drops nobody. A farewell for an entry that is already leaving gives it 16, unless it has more left |
| Position weights | Even out guards, middles and exits, as far as the flags allow |
| Keys | Each authority's highest serial and highest revocation in any vote. A revocation stays on record when its authority leaves |
| The random value | Any three votes open the secret that the parent fixed, and all deal the next |
| The next hand-over | The parent's, or else one that a majority carry |

## Restarts

An authority that forgot what it had said would be a third liar. So each record is durable before anything that depends on it is sent.
A round waits for three syncs in a row: two for the vote, and one for the signature. Each of those two steps may also wait for a sync that is under way. A receipt waits for the two of a stamp. No other step of an upload waits for a store that came after the one it rests on.

| Place | Holds | It is assumed to |
|---|---|---|
| The *journal*, in memory | All that was said in the open round, and when the clock was set | Come back whole or not at all |
| The data folder | Documents, certificates, and the last round entered | Come back old or empty at times |
| The key folder | How far a hand-over has come, which keys documents have revoked, and a *marker* that counts the data folder's stamps and votes | Keep what was written to it. One that comes back from a backup is a further fault. Without the marker, a reboot counts as a loss |

- Without its journal, an authority *sits out* every round that its disk says it entered, or whose cut came no more than a skew and a grace after its start.
  It dates its start by its own clock or its peers' median, whichever is later, once five peers are near that time.
- At every start it *catches up* before it votes, stamps or serves. It takes the newest document and the recent uploads from five peers that aren't [lost](#lost-authorities), and from any
  other that answers within a grace. Each peer names what it has stamped, and what the asker once told it of.
  Each peer is asked for its own part of what they all name, and for another's only once it has given that. A repeated question gets the same answer until the next document, unless the peer is lost.
  Uploads that fewer than three peers name may come from liars alone, so it takes only one [share](#spreading) of those from each peer.
- It votes without a parent only if they have no document and every fallback cache has said that it has none. One that starts before genesis needs no fallback's word.

### Phases

An authority is in one of four phases.

| Phase | It begins | It ends |
|---|---|---|
| Catching up | At a start | Once five peers have answered, and their clocks have told it which rounds to sit out |
| [Lost](#lost-authorities) | When it finds that it lacks a promise | In the same way, with six peers |
| Ready | When either of those ends | When it finds that it is lost or displaced |
| [Displaced](#one-seat-one-host) | When a host that started later takes its seat | At a restart, or with a key that revokes the other host's. It is then lost |

Only a ready authority gives an answer that peers take for all that its seat has held or said. A displaced one sends nothing.

| Message | From one that is catching up or lost | Why |
|---|---|---|
| A vote, proposal, prepare, vouch, commit or request for a view | None, except to repeat what its journal has | Another host may have spoken since, and it may lack a revocation |
| An acceptance, a stamp, backing for a stamp, or word that an upload is unaccepted, retired or dropped | None | It may have forgotten uploads |
| A denial that a hand-over was named | None | It may lack the document |
| An answer to a ping | One that says so, and whether it is lost | Its clock counts, and its document can be fetched. It doesn't show that [nothing newer is final](#keys) |
| An answer to a catch-up | One that says whether it is lost | All nine may start at once |
| A signature on a decided document | Yes | Six commits settle the round without it |
| A confirmation or release of a hand-over | Yes | They rest on its key folder, and the new committee may be all that it can catch up from |
| Documents, certificates, revocations and proofs | Yes | The receiver checks their signatures |

### Lost authorities

An authority is *lost* once it finds that it lacks something which its seat has promised. It may have been one of an upload's four honest holders, or of a final document's four honest voters.

| It finds that out by | Which shows |
|---|---|
| A count behind the marker or its copy in the journal, or an archive without its last vote's parent | An old or empty data folder |
| Data without the run id of its *witness*. That is the journal, or else the marker. Each start writes a new id to all three, and the witnesses keep the last until the data has it | A data folder that was copied or restored alone |
| No journal, and a marker that is missing or names another file's inode or birth time (without births its generation, or else its change time) | Folders that were copied, or put back from a backup |
| Data that a release before 0.4 wrote last | That it may be a backup, since those releases kept no witness |
| Empty folders, unless it is a [founder](#founders) and no document turns up | That it may be a new host |
| A vote or signature of its own that it doesn't know, in a document or in a peer's answer | A whole restored disk. Peers store each seat's last vote |
| A higher [number](#one-seat-one-host) for its seat | That another host has held the seat, or that its disk is from before a boot |
| A seat that was another's | That it is a newcomer |
| A number for its seat from before the first that its data folder took | That it is neither a newcomer nor just upgraded, but has lost both folders. Peers store each member's first number |
| A voiding of the period in which it last recovered | That its peers left out uploads which are owed again |
| A voiding that undoes the hand-over of its seat. Each answer to a catch-up names such hand-overs, and the leaver's counts only once it names its own | That it lacks what its newcomer stamped |

It then counts as down until it has taken everything from six peers that aren't lost, or from all eight. Four of the six are honest, so one of them is among the other three holders.

- Only answers to a question asked 10 s after its start count towards the six. Every batch that it may have stamped has ended by then, since an origin acknowledges none later.
- A lying origin keeps to no such deadline. So whoever has answered a lost authority, or has been lost, *holds its stamp back* for batches dated up to five periods past that round.
  It stores the certificate, and signs only if five peers say within 10 s that they have stored it too.
- What it had merely accepted stays forgotten. The stamps that it takes back are all that the order of uploads needs.
- If fewer than six of the eight have kept their memory, every fallback cache must also say that it has no newer document, unless the open round's is held. That goes for an authority without a document too. Meanwhile it answers other servers, and no clients.
- It serves documents as soon as it holds one whose round opened after its start, by both its own clock and its peers' median. No earlier run can have served a newer one. It gives no testimony until it has caught up.
- If it lacks only the document that its records rest on, it first asks the other servers for that, and is not lost once it comes. It gives that up once six peers are linked and the fetch has come no nearer for 30 s, or at its operator's order to go on.
- A lost peer's answer counts towards the eight for 10 s. Otherwise lost peers could pass an upload round, and each answer while it lacks it.
- After a voiding, a leaver and its newcomer count each other as one of the six, if each has kept its own stamps and nobody else may have had the seat. Peers keep that newcomer's number, so that a replaced host doesn't count. For any other lost member, the two together count as one.
  If four or more seats changed hands, all eight do only for such a leaver, and only together with its newcomer. That holds until a document records another hand-over.
- A ready member tells its peers if it knows of no hand-over that the void periods have undone. Once six agree on that, no later word makes a leaver among them lost, since the other three and two liars are too few to release a seat.
- A newcomer fetches ahead once its hand-over is confirmed, but only answers from after it is seated count. It needn't wait the 10 s, and may count its leaver as one of the six. Peers keep their links to a leaver for one more document. The newcomer keeps its own until it has caught up, or the next hand-over has started.
- Its operator can have it go on with five peers of any kind.

### Founders

A host with empty folders can't know that its seat has run before. So it is a *founder* only if it started before genesis, by both its own clock and its peers' median, or if its operator says so. Neither is stored.
A founder catches up from five peers, as after a restart, and waits for no fallback.

Before genesis a new host passes for a founder too. Until then every stamp is therefore held back until all peers have stored the certificate. One honest voter that has kept its host is then enough to list it.

### One seat, one host

A standby or a former host may have a journal and a data folder that match, and know nothing of what the seat has said since. So each host has a *number*.

- A lost host takes a higher number than any that it is shown, and its six peers store that before they answer. It keeps its number and its journal only if it has caught up under both before, and nothing shows another host.
- A confirmed newcomer gives its number to the old committee as it fetches ahead. Once six show that they have stored it, and no other of its seat, it keeps its number and journal too. A later host of it still counts as new.
- Any other host that starts without a journal, or is upgraded, adds a boot to its number, and its five peers store that before they answer. So a clone of its disk displaces it.
  Of two boots from one state of a disk, the later ranks lower and is lost.
- Every answer to a catch-up has each seat's highest number. A peer whose own number is lower counts as lost.
- Six and five of eight peers share an honest one. So a host that returns always learns of the other, and then starts as if it had no journal.
- A running host that learns of a number taken since its own start stops acting, and closes its links. One that has heard no peer for three pings doesn't vote, since they may all have turned to another.
- Each connection gives its host's number. A peer refuses it while it has a live one with a higher number and an unrevoked key, and says why.

A number is the time in milliseconds, or one more than the highest shown, followed by a random draw, the count of boots, and the time of the last. An upgraded host begins with a time and a draw of zero. A number is signed for the purpose `tenure` and period 0, and counts until its key is revoked or expires.
So a host signs it with the key that lasts longest, and sends it again with each new key and each time that it has caught up. One above twice its key's expiry is ignored, since a thief could otherwise take one that can't be beaten.

## Keys

An offline *identity key* certifies each *signing key*, with a span of time and a *serial* number. A certificate can *revoke* all lower serials,
once a document records it. A thief could keep the owner's vote out, so every authority carries a revocation in its own vote.

Honest authorities must agree on whether a signature counts, whenever each first saw it. It doesn't count if its key is revoked or expired, as follows.

| A signature on | Where a revocation counts | The key must last until |
|---|---|---|
| A message of the round | In the receiver's newest document, even if the message came before that did | The round's period |
| Six prepares, commits or requests that a peer gathered | In a final document, since the peer may not have had the newest | The round's period |
| A vote on an older parent than the receiver's | In that parent, or in a final document | The round's period |
| An acceptance | More than 3 documents below the batch's height | The batch's period, which is at most 12 before the parent's |
| A stamp | The same | The stamp's period, which is at most 6 before the batch's |
| A confirmation or release of a hand-over | Wherever the receiver has heard of it | The present period, by the receiver's clock and its newest document |
| A document | In that document, and in the reader's newest if that is its parent. Otherwise in a final one | Its period |
| A proof that its signer lied | Nowhere | The period of the lie |

A revocation spares older batches, so a document also keeps the revocation before it until those have expired.

An authority that is behind could gather signatures that its peers refuse. So it commits only once six have voted on its document or an older one, which shows that no newer one is final.
It forgets any other quorum that a new document voids. Among those six it counts no key that it has ever heard to be revoked, by its operator, by a peer or by any document.

Against a revoked key that it hasn't heard of, five [ready](#phases) peers must also have answered its pings within a period, and had no newer document. Each peer's ping has a nonce of its own, and goes only to that peer's address.
So a thief who has the key and dials in can't answer. The same goes for a stamp, and for a catch-up.

A document that follows a gap states up to which height its ancestors are final. One of merge version 3 doesn't, and all but its last three ancestors' revocations are then taken for final.

An authority refuses a document that revokes a seat's keys without listing a certificate above them. So keys that expired long ago can't sign one that shuts out the keys in use.

A document has *lapsed* once at most two of its signing keys are unexpired, since whoever found the others could have made it. No reader then holds a revocation of it against a later document, without such a certificate.
For hand-overs, the key of the document's last newcomer doesn't count either. A client, cache or agent learns none from a document that has lapsed and expired by the time it comes.
An authority takes a lapsed document with a hand-over that it hasn't confirmed once three peers hold that document, or three that aren't lost have nothing newer. If it knows of another hand-over for that epoch, it asks its peers for the rank of the document's.
Unless that is higher, it takes three that hold it, or five with nothing newer. Until then it doesn't vote.

## Hand-overs

A *hand-over* gives one seat to a new authority or address, from a stated period. The nine between two hand-overs are a *committee*, numbered by
its *epoch*. Quorums of two committees may share only the liars, so the two must never decide differently in one period.

1. **Approve.** Six operators sign it with a *rank*. Until it is named, one of a higher rank replaces it. One that a member pledged to under release 0.1 ranks lowest.
2. **Name.** From two periods before its start, a document names it, and so do all of that document's descendants.
3. **Confirm.** A member confirms one hand-over an epoch: when a document that names it is final, when its newest document names it and three others have confirmed it, or when five have.
   Until it has pledged, it goes over to a rival that six others have confirmed.
4. **Release.** On six confirmations a member stores a *pledge* to stay out of the old committee from a period that it hasn't committed in, and signs a *release*.
5. **Start.** The new committee acts in a period that six have released. A newcomer first catches up.

The six confirmations and the six releases are stored with the pledge, since their signers may be gone by the next restart. A confirmed newcomer's clock counts as a peer's.

If only some members released a period, neither committee might have a quorum. So while a hand-over is overdue, and its naming may be final, the members count down before they vote in the old committee.
Each says that the cut has come, and repeats that if three others say it. Its count starts once six have said it, or a skew after the cut. It votes four graces later.

| A member leaves a round that it hasn't committed in | If it holds so many releases of that period |
|---|---|
| Until three skews before the cut | None |
| Until one, two or three graces of its count have passed | One, two or three |
| At any time | Four |
| A skew and a view after its count, if under six others have voted | One |
| Once it has asked for another view in vain for a skew and two views | One |
| Six views after its count | One |

A member that has committed can't release the round. In the last four of those cases it *parts* instead: it stops acting, and signs for the prepares that it last committed on, as in a request for a view.
Six partings and releases also start the new committee, once six have released the next period. It then agrees on the document of the latest prepares among them, and the old committee's members sign that.
Only six releases allow it a document of its own, and it then takes no other. Partings are stored with the pledge, and a stamp counts only from the next period until a document shows the new committee.

A confirmation or release also signs the void periods whose documents could have named its hand-over, so voiding cancels it. The true documents then decide, whenever each authority restarts.
It signs again once its newest document names the hand-over, or five others have confirmed it anew. It forgets the hand-over once no true document can have made the naming final before its restart: the date
was too far off, a document from about that time or later doesn't name it, or six members *deny* that they have held a true document which does. Until then its pledge still binds. A pledge that begins in or after the void periods is dropped at once, since no true document can rest on it.

For those denials, each authority notes in its key folder the documents that name a hand-over, and gives or counts none until it has caught up. It never releases a period before such a document, so a naming that was final only among void documents
leaves no true period with six releases. After a voiding, a confirmation says whether its signer knows of a final naming.
A pledge from then yields to denials after a further voiding only if three of its confirmations do.

An upload's certificate outlives two hand-overs, which is enough for a final document to list it.

## Versions

Each connection agrees, by TLS's ALPN, on the newest version that both ends know. The oldest is `lanternway-peer/6`, so releases up to 0.5.0 are refused, and count as down.
A version only adds kinds of message. A link leaves out those that its peer can't read, so no step of a round or a receipt waits for one. Version 7 adds the two by which a lost authority gets listed uploads back.

Four honest authorities of release 0.5.1 acknowledge a restated farewell unless one of them knows of a later upload. Until the list has merge version 7, an upgraded authority therefore does its part in keeping that known:

| Rule | Reason |
|---|---|
| It accepts only what is on its disk, and a backup that lacks that is a loss | It may be the only acceptor that a lost peer hears |
| For a few periods after any loss, it accepts a peer's batch only once five peers *second* it, by saying that they have the same uploads | Liars could otherwise complete a certificate from an acceptance that was forgotten |
| It gives a lost peer or a newcomer each key's highest unlisted revision that it has accepted | That peer must refuse what is lower |
| For 15 documents after its own loss or arrival, it gives none | It takes no acceptances back, so it must not pass for one that has all. A lost peer of 0.5.1 accepts nothing new until six others have answered, those documents have passed, or it is upgraded |

It has no dates of uploads, and says that it lacks none.

## Waits

These are all the states in which an authority waits, and what ends each once six honest ones are connected and the liars are silent. The next cut also ends every wait of a round.

| It waits for | That ends by | Test |
|---|---|---|
| A link | Dialling four times a second, also beside a silent connection or a held handshake | `a_connection_that_falls_silent_is_replaced_and_its_message_delivered`, `a_proxy_that_holds_connections_through_a_partition_delays_the_heal_by_two_seconds` |
| Five peers' clocks, or word from any peer | A ping each second | `it_votes_only_once_five_peers_have_told_the_time`, `one_that_had_heard_no_peer_for_three_pings_votes_once_one_answers` |
| Witnesses to a step of its clock | Three peers whose clocks ran on, or a document of the new time | `one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_restarted` |
| The end of a round that it sits out, or that is void | The next cut | `the_next_cut_ends_a_round_that_all_six_have_forgotten_at_one_step` |
| Five peers to catch up from | Asking each second | `it_asks_the_silent_each_second_and_on_a_new_link_and_the_incomplete_after_two_views` |
| Six votes on one parent | A leader that takes the newest, or the deadline | `six_of_whom_some_vote_on_a_hidden_document_are_on_time_after_two_silent_leaders` |
| A vote, upload or document that it lacks | Asking each holder again, at least every 8 s | `a_silent_peer_is_asked_again_after_one_two_four_and_then_every_eight_seconds` |
| Six that hold the votes, a proposal, or six prepares, commits or signatures | Repeats each second, and the view's timer | `a_round_ends_though_every_message_of_one_step_was_lost`, `a_round_ends_though_all_six_restart_while_they_wait_at_one_step` |
| Five ready peers with no newer document, before it commits or stamps | Their next answers to its pings. A peer answers the last again once it is ready | `it_commits_only_once_five_peers_have_answered_their_own_pings_within_a_period` |
| Six requests for one view | Joining three, or asking for a later view | `when_six_have_gone_on_and_no_view_begins_it_asks_for_the_next_or_the_third_highest` |
| The leader's choice of signatures | Three graces | `a_follower_waits_three_graces_for_the_leaders_signature_block` |
| Releases, before it votes in the old committee | Four graces, from six members' word or from a skew after the cut | `the_old_committee_votes_two_skews_late_in_a_period_whose_handover_has_not_started` |
| Six releases, once it has pledged | Peers following the six confirmations, which come with each ping | `a_handover_that_one_or_two_of_the_last_six_have_released_loses_no_period` |
| The fate of a pledge from before a voiding | A true document, or six denials | `a_pledge_on_the_true_time_that_only_void_documents_led_to_costs_no_vote` |
| An upload's probe, acceptances, share or stamps | A refusal after 10 s | `without_a_quorum_an_upload_is_refused_after_ten_seconds` |

Six peers aren't enough to end the rest. Going on could lose data or sign a wrong list, or it can't sign at all.

| It waits for | That ends by | Test |
|---|---|---|
| A sixth peer, when it is [lost](#lost-authorities) or its leaver is dead | That peer, or its operator's order to go on | `the_operator_can_have_it_go_on_with_five_peers_but_only_once` |
| Every fallback, when no peer has a document or too few have kept their memory | Their answers, or six orders to [found](#founders) | `authorities_that_all_come_back_old_build_on_the_list_of_a_fallback_that_was_silent` |
| Peers to back a [lapsed](#keys) document, when it knows of a higher hand-over and the sixth is the newcomer | A seventh | `it_keeps_a_doubted_document_and_takes_it_once_it_is_backed` |
| Witnesses to a step, when its peers' clocks were all set anew too | A restart | `control_it_goes_on_after_that_pause_once_it_is_restarted` |
| A round that it entered ahead of time | That round's date, or voiding | `a_round_that_it_entered_ahead_of_time_is_forgotten_once_it_is_void` |
| A document that it can take, on the other of two chains | Voiding | `they_publish_again_once_the_document_that_passed_over_it_is_void` |
| Its seat, which another host has taken | A restart | `a_running_host_gives_way_to_one_that_started_later_until_it_is_restarted` |
| A good signing key | A new key | `one_without_a_good_key_votes_in_the_open_round_once_it_is_given_one` |
| A merge version that it can't run | An upgrade | `no_period_is_missed_while_the_merge_version_moves_up_down_and_up_again` |
| A disk that refuses writes | A repeated write that succeeds | `each_alert_appears_on_the_page_and_a_mended_fault_leaves_it` |
