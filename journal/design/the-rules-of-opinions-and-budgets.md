# The rules of opinions, budgets and alerts in release 0.6

The manual says [how an authority votes](../../docs/authorities.md) and [what it admits](../../docs/admission.md). This entry keeps the detailed rules in one place, for whoever changes the judge, the merge or the monitor.

## Flags

| Flag | An authority votes for it when |
|---|---|
| `Running` | The latest probe was answered, and the answer didn't disown the onion key that is to be listed. One that did still counts as uptime |
| `Valid` | `reject` doesn't name the relay |
| `BadExit` | `bad_exits` names it |
| `Exit` | Its policy allows ports 80 and 443 |
| `Fast` | Its weight reaches 100 kB/s or the top seven eighths. If there is a bandwidth file, it must be measured |
| `Stable` | On average it stays up for 168 periods at a time, or as long as the median relay. The merge withholds it in the first list that has a relay at its address, and in one in which it becomes usable |
| `Guard` | It is `Fast` and `Stable`, is not a bad exit, and has reached age 192. Its weight reaches 2,000 kB/s or the top quarter. It is up 98% of the time, or as much as the median relay. This authority has known it for 192 periods, or it is not among the newest eighth of relays |

Medians and fractions count only usable relays that are old enough for `Guard`, and that the scanner, if any, has measured, so a crowd of newcomers can't lower the bar.
Caches get only `Running` and `Valid`.

An observation of uptime loses 5% of its weight every 12 periods, and a relay unseen for 720 is forgotten. An authority abstains on `Fast`, `Stable` and
`Guard` for a relay that isn't `Running` and `Valid`. With under 24 periods of history it abstains on `Stable` and `Guard`, unless the founding is that recent.
It also abstains on those two for a relay that it has never seen down, and that falls short only because the authority hasn't watched it for its whole age.

### Age

An entry's age is the number of documents that have listed it as `Running` and `Valid`. It starts again when the entry is dropped or changes its role.
Founders count as old, since a new network needs guards. A test network ignores age.

### The founding

Relays that are listed in a new network's *founding window* are its founders. The window is open from the start, and `lanternway status` says so until it closes.
Its last four documents begin with the first in which one of these holds:

- Usable relays have their first addresses in 20 wide ranges, which are IPv4 /16s and IPv6 /32s.
- The first relay was listed 192 documents before.
- A relay has been listed, and the parameter `founding-documents` is set. Its value then takes the place of the four.

A test network doesn't wait, and counts from its first relay.

So that founders can all come at once, uploads are free of budgets, and of the limit on new relays, until four documents have listed a relay.
They are free again from the document after the window begins to close, until it has closed. In the wait between, both apply.

Uptime counts from the window's end, so founders aren't ranked by their arrival. Until then, every usable relay is `Stable` from its second list on, and `Guard` goes by weight alone.

A party with relays in 20 wide ranges can close the window before others have come, and any party can become a founder while it is open. Only operators can tell who should
be one, so they should watch the founding.

### Sanctions

`reject` and `bad_exits` name a relay by its identity, its family, or either of its addresses. It can change all but the first. So a vote judges it by what it is listed with, as well as by an upload that waits. When
three merged votes name the relay by its family or address, the annex records a *hit*: the family and addresses that it was listed with.
Each authority holds its lists against a relay's hits as well as against what it states. So a relay that moves while operators come to agree is sanctioned as soon as five name what it had. The sanction outlasts a change of family, address or role, the relay's
leaving and returning, and every authority's loss of its disk. Hits need merge version 5, and before version 7 they are recorded only once a sanction is in force.

A hit alone costs a relay nothing: it stays in use, and its uploads are taken. Two liars can neither make a hit, nor keep one against the other seven.

A relay can move at the first operator's vote, before there is a hit. So agree on ids as well as on the pattern. This prints those that a pattern named in period 1234, as lines to put in `reject` or `bad_exits`:

```sh
curl -o 1234.txt http://127.0.0.1:7000/v1/document/1234    # any authority, cache or archive
curl -o 1234.txt.annex http://127.0.0.1:7000/v1/annex/1234
lanternway show --network network.toml --named-by 192.0.2.0/24 1234.txt
```

| To free | Five operators |
|---|---|
| All that a pattern hit | Take the pattern out |
| The neighbours in a range that was too wide | Narrow the range |
| One relay that has since left the family or address | Put its id in `pardoned` |

A rejected relay's uploads get a receipt again once six operators have done so, since a receipt takes six. So it takes six to free one that has been dropped, or whose move was refused. The annex forgets a relay's hits when it has no sanction and seven merged votes want none, or when it is dropped without one.

A hit has only what the relay itself signed, and counts against that identity alone. A sanction never spreads to a family that the relay joins, or to an address that it moves to.
But any pattern that names a part of a hit counts, even one that is added later for the address's next tenant. `pardoned` ends that too. A bad exit whose family stays in `bad_exits` is not rejected for an address that it has left.
Nor does a sanction follow the relay's operator to a new identity, which starts at age 0.

| The annex keeps | Past that |
|---|---|
| Four hits for an identity. Each takes another pattern | The first three stay, and the latest |
| The hits of every listed entry, within the list's size | None is added to a list of 7/4 of that size |
| The hits of 4,000 identities that have been dropped | Those stay that had served longest before their first hit, and among equals the earlier. A forgotten one can return at age 0, unless operators name its id |

A key that is made in a named family or range is hit at once. So to push out an identity, a party must lose 4,000 others that had each served for longer.

### Probes

A probe asks the relay to sign a nonce. If the agent has a port of its own, the relay's port must also take a connection. A *sweep* probes every relay
that is listed or about to be, at an even pace, and at the probe port of its newest upload. It takes a period, or 20 minutes if that is less. A relay that was up gets a second try.
Each sweep also probes second addresses, and gives each cache a *test download*. A cache serves that and its probes ahead of its clients, so being busy costs it neither `Running` nor its weight. Only a test network dials private addresses.

An authority abstains on a relay that it hasn't probed for two and a half sweeps, or that its own host couldn't begin to dial, for want of a port or a route.
Any error that comes from the network, such as a router's "unreachable", is a failed probe.

| It suspects its own network when | And then |
|---|---|
| No relay answers or refuses a connection, and either at least 8 begin to fail over a second or more, or its *witnesses* fail. Those are two relays that have lately answered, which it asks beside a second try | It disregards those failures, in its votes and its history: for two and a half sweeps while the silence lasts, and for good once it ends. Relays that were failing before stay down. Those that have only ever failed in such silences are excused again if a relay that had answered fails with them. |
| At least 8 relays with over half of the weight have failed | It abstains on them while none answers or refuses, and for three periods after that |

One authority can't tell an outage of its own from the case that all relays have stopped and no host replies. Once that has lasted for three more documents, its vote says so,
and the relays lose `Running` when six votes do.
A firewall at an authority should drop what it blocks, since a rejection looks like the relay's refusal.

Second addresses and test downloads are each judged in the same way, but failed downloads are believed as soon as any cache passes, and a refused download counts as silence. A total silence there changes nothing, however long it lasts.

## Weights

A scanner measures the relays, and writes the bandwidth file.

| The authority has | It votes |
|---|---|
| A measurement of the relay | That measurement, unless it votes quietly |
| A bandwidth file without the relay | The relay's own figure, up to 20 |
| No usable bandwidth file | The relay's own figure, up to what it has earned. If the annex marks its weight as measured, and that is above `max_unmeasured_weight`, the limit is that weight, so that losing scanners doesn't cut every fast relay |
| A cache that passed its test download | The cache's own figure, up to what it has earned |
| A cache that hasn't passed one at its address | 0 |

What an entry has *earned* starts at 20, and doubles about every 19 documents until it has the whole cap at age 168.

A vote also says whether its weight is a scanner's, and a majority sets or clears the annex's mark. Under
merge version 3, which has no mark, any weight above the cap is taken for a measured one, and gets the mark at the move to version 4.

Unmeasured weights are then scaled down until no range of addresses has more than its share, below. Entries under age 168 get only what the older ones in
their range leave, so newcomers take nothing from their neighbours.

With few ranges, all would be over their shares, and every weight would shrink to nothing. So a share has a floor. The authority adds up the weight that
each range's older entries ask for, and no range's limit is below the median of those sums. Where only young entries fill a position, the median of theirs is the floor.
An entry that is moving counts in both of its ranges, and once in each.

| Range | Share |
|---|---|
| Relays of an IPv4 /16 or IPv6 /32 | 14% of the weight of all guards, of all middles and of all exits. At most 4% goes to those under age 168 |
| Caches of a /16 or /32 | 9% of all capacity |
| Caches of a /24 or /48 | 2.8% of all capacity |

### Quiet votes

Every client downloads each change of weight. So an authority usually votes for the weight that is already listed. It votes for its own measurement in three cases:
no scanner gave the listed weight, the measurement changed more recently than the listed weight, or the two differ by over a quarter.

## Limits of probes

Shared limits has those that parties compete for, including the sizes of peers' messages and queues.

Each authority opens three TLS 1.3 links to each other one, and proves its signing key. A key that is revoked, or expired over a period ago, is refused.
Strangers can make the peer port spend time on handshakes, so let only the other
authorities reach it where you can.

| What | Limit | Past it |
|---|---|---|
| Probes in a sweep | 384 at once, and 500 a second unless the sweep would then take over a minute | The sweep takes longer |
| The reply to a probe | 4 s, 16 KiB, 100 headers and 64 reads | The probe fails |
| Second addresses and test downloads | 384 at once | Those that wait a minute are skipped |
| Bandwidth file | 256 MiB | It isn't used |

## How a scanner's results become a weight

- A relay's figure is the second best of its last five results, or the best of fewer. So it takes two results to raise it, and four to lower it. What the relay claims plays no part.
- A failure is a result of 0, whether the hook got no bytes, hung, crashed or printed junk. The relay gets no second try, and one that keeps failing has weight 1.
- A failure counts only if the hook then works for one of three other relays that passed before. So a broken hook or line costs no relay its weight. The scanner warns, and after three days the authority alerts that the file is old.
- Authorities ignore a new file until each relay that was listed at the start has a result. Until then they alert that it measures no relay.
- A new relay is measured after those that are already due, and has a weight of at most 20 until then. One that is out of use keeps its results for 28 days.

A relay can tell that it is being measured, and can give the scanner its whole line. Relays that share a line are each credited with all of it. An exit's connections to the outside are not tested.
Scanners that measure a relay at the same moment share its line. So in a small network, start them a few minutes apart.

## What an upload costs

An upload's *price* is an upper estimate of the bytes that it makes every client download.

| Upload | Price in bytes |
|---|---|
| A new entry, or one that has been unusable for 8 documents | 62, or 74 with only IPv6 |
| A change to an entry | 2, plus the price below of each field that changes; at least 3 |
| An onion key | 32 |
| The first address | 6, or 18 for IPv6 |
| A policy, version or family, or capabilities and a second key together | 2 |
| Extra, if that value may be new to the list | Half the policy's length; the version's length and 1; 16 for a family; the length of their text and 2 for capabilities and a second key |

## Who pays

1. **The entry's own allowance** pays for a new onion key or first address, if the whole price fits. So after a bad bug every relay can have a new key in one period.
2. **Nobody** pays for a retirement, for saying only that an entry is leaving (with its family or without), or for repeating what is listed. Every upload is free in the first and last documents of the *founding*.
3. **Its narrow and its wide range** each pay for anything else. Each document refills a range's budget, up to its *burst*.
   An upload takes room there until it is listed, or until a document comes while a later revision takes as much, and sending it again is free for three documents.
   If it finds no quorum, the authority that took it gives the bytes back, unless it has also accepted it for a peer.
   The others do once four documents have passed, and six authorities say that they never accepted it.
   If its price rises while it waits, as when its policy leaves the list, its ranges pay the difference, and go into debt if they must.

Each authority counts for itself, and with two liars an upload needs only four of the other seven. The network may thus admit 7/4 of a budget, and the defaults allow for that.

If each authority spent a range's budget on different uploads, none would get six acceptances. So a range's agents all ask the authorities in the same order. An authority passes on only a
few of their uploads at a time, and leaves a quarter of the burst for those that its peers pass on.

Relays that an authority has refused for a budget take turns there: one for each address in a narrow range, and one for each narrow range in a wide one. A later upload leaves room for those before it, up to three quarters of the burst less the rate, so turns never waste a refill.
A relay has a turn if it uploads from its own first address, and keeps it while it asks again within two documents. The agent uploads from there if its host has that address. An upload from elsewhere that needs a probe gets that first, and has a turn if the relay answers. A range has at most 256 turns.

Uploads that each cost over a ninth of the burst can still split the authorities, and then block the budget for four to eight documents, since their agents repeat them. That is 15 if fewer than six can say that they never accepted them. So keep the bursts above nine times the usual price.
With the defaults that is 233 bytes, which only a new policy of over 300 characters exceeds, or a shorter one beside new capabilities or a new second key.

## Sizes

Three limits on size hold even during the founding.

| Limit | What counts |
|---|---|
| A range's bytes in a snapshot | Each entry at the price of a new one, each distinct policy, version, family, and pair of capabilities and second key once, and each second address as 18 |
| The whole list: 125,000 entries, 24 MiB of document and 24 MiB of annex | The text of each entry, listed or waiting, with the longest flags and weight that it could get |
| A range's share of the whole list: 1/32 of the room that is left below 15/16 of that, or 1/64 for a narrow range | The same |

The share shrinks as the list fills, so a small range still finds room. A range's first entry needs no share, and the last sixteenth is kept for those. An upload that doesn't grow the list is always taken.
Clients can read a list of twice the limit. If a merge exceeds even that, authorities sign nothing until operators order the earlier version.

A full range never stops a listed relay's new key, or a move inside its wide range. A longer policy, version, nickname or contact may have to wait, and the agent then uploads the new key or address alone. If another host may hold a later receipt, it first waits for the list that would show that.
Relays that move in from elsewhere may overfill it by a thirtieth, which is 32 relays in a narrow range and 62 in a wide one.
Further ones get 429, and stay listed at their old addresses. Taking them all would let an attacker fill the list through one range, and dropping
entries to make room would let it push out its neighbours.

## Second addresses

A relay's IPv6 address is listed once at least three authorities have had an answer there, and they outnumber those that tried and got none.
It is withdrawn by the same rule, and withheld while its /64, /48 or /32 is full. Unless uploads are free for the founding, a document adds at most 16 for a narrow range, and 64 for a wide one.
A 6to4 or Teredo address is never listed.

## Leaving and retiring

| A descriptor that says | Effect |
|---|---|
| Leaving | The entry lacks `Running` from the next document, and is dropped after 24. A higher revision brings it back |
| Retired | The same, whatever its revision or any reject list says. Later uploads of the key get 410 from each authority that has stamped the retirement or has it listed. Once it has a receipt, no other honest authority gives them one |

A farewell needs no probe if it is free, or if the relay is active at that very address, in the list or in an upload that waits, and has not left it since. So it can be repeated, also after a return that got no receipt.
Repeating it doesn't keep the entry listed: it is then dropped when it would have been, or after 16 more documents if that is later. Once an entry has been
listed as leaving for 8 documents, a further farewell costs as much as a new entry and needs a probe, or a former tenant could hold its room in the range for ever.

A retirement that found no quorum changes nothing. Until a document shows the key as retired there is no limit on its retirements, since a thief would use that up.

The annex remembers 100,000 retired keys. Past that, those that were listed for the shortest time are forgotten first, and a lot decides among equals.
A retirement is never forgotten by the document that adds it.

## Who left

From merge version 7 on, the annex remembers the entries that the list has dropped, so that authorities can tell a late upload from an old one. Earlier releases carry these lines as unknown ones.

```text
left PERIOD ID,REVISION...
left-since PERIOD
```

A document that drops entries copies its parent's `left` lines and adds its own, with its period and each entry's id and last revision, by id and at most 119 to a line. A key that returns stays on its line.
A later version may add fields to a word. The `left` lines name every entry that was dropped after the period in `left-since`. A parent without that line counts as having its own period there, and a network's first document has 0.

These lines get what the annex's other lines leave of the 4,096 that earlier releases carry. While there are too many, a line is joined to the one before it, oldest first, if the two fit in one, and the result has the later period.
Then the oldest line is forgotten, and `left-since` rises to its period, for as long as one of these holds:

- It is at least 168 periods old, and the rest name 4,000 entries or more.
- The lines name more than 100,000 entries, or are still too many.
- At 60 bytes for each entry that they name, they need more than the listed entries, at their longest, leave of 42 MiB.

The *floor* is the start of the twelfth period before that in `left-since`. A descriptor that was signed earlier may have been listed, replaced and forgotten.

The `vacated` lines are bounded in a like way. A document keeps only the newest lines: a quarter of the 4,096 that are left before these and the lines on who left are added,
and one for each 4,097 bytes that the entries, at their longest, and 6,000,000 more leave of 42 MiB. That is usually about 1,000 lines, so it lasts for 1,000 lists if each adds one.

## Void periods

From merge version 4 on, a vote names the last 16 `[[void]]` tables of its voter's network file, until its parent is more than 16 periods past all of them. Clients go by their own file, and ignore the `voided` lines.

The lines date the batches that may have been made on void documents. On a parent with such a line, a batch counts as no higher than `HEIGHT` if both of these hold:

- Its period is from `FIRST` − 3 to `LAST` + 4.
- Its height is at most a bound, which starts at 0. Take the lines whose height is no greater and whose `FIRST` − 3 isn't after its period, by ascending height. Each raises the bound to at least its own height + 6, and then adds its number of periods.

## From version 6 to 7

A network moves by itself, in the document after the first that merges nine votes of this release. Its `merge` line then says 7, and its log and random value go on.

| In version 6 | In version 7 |
|---|---|
| An old descriptor of an agent of release 0.5.1 can bring back a relay that has left, and a dropped key's revisions begin again | The annex remembers who left, and a key returns only above its last revision |
| An upload can be stamped without its relay's signature, and may then be lost if it is late | The signature always comes with it |
| A relay that moves before five operators name it escapes their sanction | Three votes record what it had |
| A client of maps takes whoever has the address of a guard that it has never contacted | The list says since when each relay has held its address |
| Only a new network file brings new fallbacks and mirrors | The list can name them |

An upload that is late at the move can still be listed, since authorities keep their own notes for 168 periods more.

An order back drops those records and the listed fallbacks, and nothing that a relay has announced or earned. Relays whose identity keys are offline can upload nothing until the network is ordered up again.

## From version 5 to 6

In version 6, a relay lacks `Stable` in the list in which it becomes usable. In version 5, an operator who learns the random value early can choose which of many waiting relays become responsible for a key.

## From version 4 to 5

A network of version 4 moves straight to the highest version.
These faults of version 4 remain for as long as it is in use:

| In version 4 | In version 5 |
|---|---|
| The first relay that is listed starts the end of the founding | The founding doesn't begin to close on a handful of relays |
| A relay sheds a sanction by changing the family or address that it was named by | The sanction sticks to its identity |

A founding that has begun under version 4 ends as it would have. Version 5 also adds the `log`, `parts` and `int-param` lines, and relays' capabilities and second keys.

## From version 3 to 4

A network that release 0.3 made moves in the same way, straight to the highest version. These faults of version 3 remain for as long as it is in use:

| In version 3 | In version 4 |
|---|---|
| Two liars can choose a parameter while three operators are changing it | A parameter changes only to a value that five name alike |
| A relay that keeps moving escapes `BadExit` and its scanners, beside two liars | A vote that hasn't heard of a move counts with its opinion on the listed entry |
| An opinion on a key as a cache can count for it as a relay, and the reverse | Opinions count only for their own role, and an upload's `Exit` follows from its own policy |
| The founding opens again when the first relays are dropped | The document records when it began |
| Any weight above `max_unmeasured_weight` is taken for a scanner's, so lowering that does nothing | The annex records which weights are measured |
| With 100,000 retired keys, a new retirement may be forgotten at once | It is always in the next document |
| A revoked key counts again if its authority leaves and later gets a seat back | The document keeps the revocation. An authority that left under version 3 must revoke its old keys again when it returns |
| A relay that has left can stay listed as leaving by saying so again and again | It is dropped all the same |
| A new or moved relay escapes a sanction for one document if some votes miss its upload | It stays out of use for that document |
| A new relay that half of the votes miss lacks `Valid` until five give it, and newcomers with no `reject` key abstain on that | It has `Valid`, and waits one document for `Running` |
| If eight or more relays all stop and no host replies, they stay `Running` | They lose it once six votes agree |
| Unsetting a raised `founding-documents` takes `Guard` from those who came in the longer window | They stay founders |
| After a voiding of more than about ten documents, a certificate from them can list a dropped relay again | It lasts 12 documents from the voiding, which a `voided` line dates |
| After a gap, a document doesn't say which ancestors are final | It has a `final-height` line |

Weights that are above `max_unmeasured_weight` at the move are recorded as measured. Without scanners, lower that cap only after the move.

## Alerts on the list

| There is a warning when | Unless |
|---|---|
| Most relays that haven't left lack `Valid` or `Running` | They only lack `Running` during the founding |
| Usable relays, guards, exits or cache capacity are over a tenth away from their median in the last 12 lists | It is a rise during the founding, or is small enough to be chance. That means at most twice the square root of the larger count, where 10,000 kB/s counts as one cache |
| One of those four has halved | The founding is still open |

So a lasting change is a warning for six lists, also across a restart, and is then the usual state. In a network with few caches, a single one that rests under its cap can raise the warning.

## Alerts on the votes

The tables of votes are made from the signed votes behind the newest list. An authority that only copied that list from its peers shows the last votes that it has.

| Table | Shows | Alerts when |
|---|---|---|
| Flags | To how many relays each authority gave each flag, and on how many it was outvoted or had no opinion | One differs from most for two lists in a row, on over a tenth of the relays and by more than chance. Having no opinion on `Running` counts too |
| Settings | Each parameter and version, its value in the list, and who voted for which | A vote differs from the list. A value needs five votes alike, so three each for 100, 110 and 120 set nothing |
| Sanctions | Each relay that a vote rejects or calls a bad exit, and who is for and against | The votes are divided |

An authority that has a scanner where most have none, or the reverse, raises no alert on `Fast` or `Guard`.
Dissent on a setting or sanction is a notice while one or two authorities dissent, and a warning from three.
Votes name relays, and not the patterns in an operator's file. New and moved relays count from their second list.
A page or terminal shows 32 rows of a table, and JSON has 256. Authorities take turns at those rows, so none can crowd out another's.

## What the network can spare

A document is sure to be on time only while six working authorities all reach each other. The failures that the network can take are the size of the largest such group, less six.
An authority is working if it took part in the last round, offers the merge version in use, and doesn't say that it can't vote.
It counts as spare only if it has also said within 40 s that it can vote, and the key that it last signed with isn't revoked. A reboot is called safe only while one is spare, and that holds for one reboot at a time. None is called safe on a system clock that has jumped.

The advice has three answers, which `status --json` gives for each authority as `reboot_check`.

| It says | When |
|---|---|
| `safe to reboot if it is back by TIME` | It has seen all that this rests on. It adds how recent a fault it may have missed: 14 s at hourly periods, and up to 5 s more at `/health` |
| `not safe to reboot ...` | It has seen a reason |
| `not safe to reboot ... (not checked)` | Too many links are unknown, or its changed configuration has an address that it can't try. That is one with no known host, or one that is wider than the address in use, at the same port |

Each authority reports to its peers whom it reaches, who answers it, and whether it can vote. At hourly periods it does so every 10 s, and within a second of noticing a change.

| A link | Is called | Counts |
|---|---|---|
| Its sender doesn't get through | `alpha can't reach beta` | As broken, even if the other way works |
| Its sender has had no answer for 13 s | `alpha had no timely answer from beta` | As unknown |
| An answer took that long while votes were on the link, which may be too thin for them | The same | As unknown, until the next round's deadline |
| Neither end has reported for 40 s | `the links among alpha, beta are unknown` | As unknown |

An unknown link adds nothing to what is spare, and the advice says so.
A report counts only for its sender's own links. A liar can take itself out of the count, or promise work that it won't do. It can't hide or invent a break between two others.

## When an audit passes

Audits trust only the network file, and have three answers. A server that gives something bad is named in `faults`, and the next is asked. One that has failed or been slow is asked last from then on.
A document counts as no longer kept when most servers say that they lack it.

| `lanternway audit` | Passes if | Is not checked if |
|---|---|---|
| `merge [--period N]` | The signed votes and uploads merge to the bytes that were signed | The votes are not to be had, or this release lacks that merge version |
| `chain [--to N]` | Each document's signatures and parent hold, as far back as servers keep them, or as a saved audit went. It says which periods it has checked. It fails at a parent that the network file declares void, and on an archive that has a split, damaged votes, lost files, or a final list that the chain leaves out. `--save` also saves the votes that are still to be had | It can't reach period `N`, or without that any parent at all. An archive has a hole, or its folder lacks votes |
| `log [FILE...]` | Six authorities' checkpoints agree with the log of all lists, none contradicts it, and each `FILE` is logged or in a gap. With `--saved`, it compares no checkpoint, and with `--from` only that server's, if it is an authority | Fewer agree, or a `FILE` is too new or too old for the log |
| `proof [FILE]` | A proof of conflicting messages from a health page is good. Without `FILE` it shows all good ones that the authorities hold, and names those that didn't answer | It found none, and fewer than six gave all that they hold |
| `split A [B]` | Two lists or maps are a split. It says who signed both | No twin was found |
| `receipt DIR` | A relay folder's receipt was honoured | It can't be judged yet, or any more |

`--save DIR` keeps what was checked, and `--saved DIR` repeats the check with no server, so a finding can be passed on. Audits may share a folder, and each repeats the last of its kind that came to a verdict. A saved receipt is in that folder too, so name the folder twice. `explain` takes both options.
An authority keeps the evidence for the last 168 documents of its chain, up to 1 GiB. That of other documents which it signed since then stays while there is room. It is sent from the disk, so slow readers keep nobody from it. For older periods, give `--saved` the folder of an archive, or `--from` its URL.
