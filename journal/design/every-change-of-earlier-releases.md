# Every change of releases 0.2 to 0.4

The changelog once listed each of these, and had grown to 12,000 words in which an operator couldn't find what to do. It now keeps each release's gains, formats and
upgrade steps. The rest is here as it was written, so later releases have overtaken parts of it.

## 0.4.0

### Uploads and lost disks

- A lost or old data folder, a new host and a hand-over no longer lose acknowledged uploads or undo final documents. Such an authority [catches up from six peers](../../docs/protocol/recovery.md#lost-authorities) that have kept their data, or from all eight.
  `/health` and `status` name the peers that it waits for, and `lanternway go-on` gives up on them.
- A lying authority can't make a receipt from stamps that it gathers before and after another's loss of its disk.
- An authority notices when its folders are copies, as from a backup that this release or an earlier one made, and catches up in the same way. So does a standby that is given a copy of `data_dir` alone. A snapshot of the whole disk can still [pass for a reboot](../../docs/operating.md#a-lost-disk) if peers have seen no later vote or boot. A newcomer that has lost both folders learns so from its peers.
- Failing over to a standby, or going back to a former host, no longer lets an authority sign twice. Of two hosts that run at once, even from clones of one disk, the older stops voting, and peers refuse its connections. The manual has [steps for both](../../docs/operating.md#moving-and-standby-hosts).
- An authority that catches up over a slow link, also after a plain restart, no longer fetches most uploads several times.
- Founders that lose their hosts can't found the network again without an upload that has a receipt.
- A repeated upload gets its receipt again only once five peers have said that its key isn't retired.
- One damaged document no longer counts as a lost disk, if a server sends it again within 10 s of the start.
- A key folder that takes no writes raises an alert at the start.
- Voiding periods loses no upload, retirement or revocation from before or among them, and `audit receipt` judges such receipts by the true documents. For that, an authority keeps each relay's last certificate for 168 documents.
  One that lost its disk, got its seat or gave it up among the void periods catches up again, from six peers. A leaver's newcomer can be one of them.
  Under merge version 4, no certificate from void periods brings back a dropped relay. For that, receipts [can pause](../../docs/operating.md#periods-signed-ahead-of-time) as the true time passes those periods.
- A committee that has handed over gives no receipt that the next doesn't keep.
- No receipt rests on a file that a failed sync has spoiled. In an outage a liar can no longer fill the disk by restating uploads.
- An authority starts on a full disk, and with a pledge file whose length has changed. It exits if its data or runtime folder is removed or emptied, where it used to fall silent or write on to a removed file. What a killed write leaves in its folders, or in a relay's, is removed at the next start.
- Trying this release no longer spoils the folders of 0.1.
- An outgoing authority gets the document that unseats it. A newcomer fetches uploads ahead, so that it no longer makes its first round late.
- Authorities that have all lost their disks no longer start the list again, or go on from an old one, while a fallback is silent or busy.
- A change that is undone within the period, or a restored folder, is listed as its receipt says. No revision gets two receipts after a restart or catching up.
- A thief can't keep a stolen key from being retired, and a retirement that found no quorum is no longer reported as done.
- Keeping out new relays takes a flood from 103 ranges, where 25 did. A range's first entry finds room though 400 wide ranges have their whole shares of the list, which are now of 15/16 of it.
- The revisions that relays sign in an outage no longer block their range's budget for 15 documents.
- A revocation in a rival chain can't void an upload that has a receipt. No receipts are given while the newest seven documents each follow a gap.
- Floods no longer keep out a listed relay's new key, move or retirement. One liar can't keep out a new relay, and a relay that kept trying through an outage is taken after it.

### Making the list

- Host names that get no answer no longer keep an authority, cache, agent or client from dialling others. While a name fails, its last addresses are used.
- Requests that are divided between two views no longer deadlock a round.
- A proxy that holds connections through a partition delays the heal by 2 s at most, where it was 16 s. For that, a handshake that has hung for 2 s is joined by one five-byte connection a second. A peer's flood of tiny batches now takes only that peer's share of the time.
- After an outage, liars can no longer hold up a round by showing hidden lists one by one. If fewer than four authorities have a list from the outage, the others now get it from the round's leader, or after the deadline.
- Authorities that start under a bad time server no longer take running ones with them. A paused machine returns to the right time though its peers restarted, and a reboot on a wrong clock no longer retires an authority until that date.
- A reboot costs an authority a round only if it ends within 12 s of the cut, or 2.5 s at periods of a minute. That was 20 s and 4 s.
- The list is on time beside a seventh authority that hears nothing, after a reset connection, and when only one connected authority holds it. A liar's answer for it is no longer expanded without limit.
- A peer that has moved is reached though another program answers at its old address. A restart in a round no longer loses a prepared document.
- A renamed peer is no longer reported as down. An authority that is restored with a revoked key is told so.

### Keys and hand-overs

- A revocation that another operator carries takes effect while a hand-over of that seat is pending, and so does a newcomer's.
- A revocation in a document that is passed over no longer stops publication, or makes clients and caches refuse later documents.
- Members that have confirmed rival hand-overs follow the one that six have confirmed.
- Two liars and an expired or revoked key can't bring back a withdrawn hand-over.
- A revoked key no longer makes a second list, or a receipt, among authorities that missed the revocation, unless its thief also answers at the victim's address. An authority now commits and stamps only if five peers have answered its pings within a period.
- Six expired keys can't sign an old list that brings back a withdrawn hand-over, or whose revocations or hand-overs make a new client, cache or authority refuse the true ones. Nor can a thief answer the catch-up of an authority that has lost its disk.
- `network void --rival-chain` ends the stop that [a rival chain](../../docs/operating.md#two-chains) causes. The manual also has steps for a committee that is divided between two hand-overs.
- A hand-over that only one to three members had released no longer waits for the deadline, and liars that only stall can't cost its period. One that is installed late delays no round.
  If its members reach each other by the cut, liars can't divide them between the two committees.
- A hand-over that only one or two authorities had under release 0.1 is carried out, so that they vote again.
- A descriptor is refused if its identity or family key has small order, since anybody could sign for that.
- Voiding periods undoes a hand-over that only their documents named.
- A restart before a hand-over's first document no longer stops publication while three are down.
- An authority without a document finds its peers after any number of hand-overs.
- A hand-over that is cut off from some members across its cut rarely costs the period.
- An authority remembers revocations through a lost disk, and heeds one in its key folder while it is cut off. `status` names those that may lack one.
- Keys that expired long ago can't make an authority refuse the true documents.
- Pledges from a rehearsal are ignored, and the log names them. Its revocations are ignored too. A restart raises no false alarm about an old revocation.
- `handover approve` takes a draft made with another network file, and an identity key on a read-only medium.
- A founder's peer address can be edited in the network file after a hand-over has moved it, and each of two newcomers lined up for one seat gets its links.
- A pending hand-over no longer stops an authority from checking its own ports.
- An authority doesn't start on a network file that lacks void periods which it has run with, since it would sign them again. A hand-over can't be approved or installed with such a file either.

### Flags, weights and the merge

- A dead relay loses `Running` whatever error a router gives for it. A healthy one keeps it when it changes its probe port, or when authorities return from an outage of their own.
- When all relays stop and their hosts refuse connections, they lose `Running`. An authority's own firewall should therefore drop what it blocks, and not reject it.
- One missed probe no longer costs a relay `Guard`, and an authority that missed an upload votes the listed bandwidth.
- A second address that never answered is never listed. A relay that moves counts once towards its uptime and its range's share.
- Where all exits are young, a crowded range gets no more than the others. Caches that serve nothing lose their capacity at once, however much they hold.
- `merge-order` refuses an order that lasts more than seven days, and won't replace a later order with an earlier one.
- An authority that came by a hand-over, and has no `reject` or `bad_exits` key, no longer votes to undo those sanctions. To vote so, write the key as `[]`.
- An outage of the authorities' probes that comes and goes no longer costs relays `Running` and `Guard`.
- That holds for a short second drop too. It costs up to two more probes for each relay that fails again after an outage.
- A measurement that changes while an authority is away, or nothing is published, is voted afterwards. A relay that moves and comes back within a round is probed at its old address again.
- A late certificate of an old revision no longer sends probes to a port that the relay has left.
- With [merge version 4](../../docs/upgrading.md#from-version-3-to-4):
  - Liars can't choose a parameter, and a relay can't escape `BadExit` or its scanners by moving or by changing its role.
  - The founding never opens again, lowering `max_unmeasured_weight` takes effect, and a relay's first measurement is always voted.
  - A new or moved relay can't escape a sanction because some votes missed its upload. An honest one may then wait a document for `Running`, but has `Valid`, so it no longer passes for a rejected one.
  - When all relays stop and no host replies, they lose `Running`. A vote has one more bit for that, which 0.3 ignores.
  - Lowering or unsetting `founding-documents` leaves founders those who have come.
  - A revoked key stays revoked when its authority gets a seat back, and a retirement is always in the next document.

### Relays

- Relays that a range's budget has refused take turns, so a neighbour can't always come first. A turn goes by address, so the agent now uploads from the relay's first address if its host has that. Uploads that split the authorities block their range for four to eight documents, and not 15. A held certificate brings back no policy unpaid, and a lost disk learns what listed newcomers spent. Sixteen ranges no longer keep out the retirement of an unlisted key.
- The agent takes back an entry that only its own answers keep running, so an old onion key no longer stays listed after a move.
- It refuses receipts that are made with expired or revoked keys, or dated far ahead. `audit receipt` does too, and notices another descriptor of the same revision.
- A relay's or cache's agent reports a receipt only once a current list vouches for its stamps.
- An agent that brings back a relay just as its old entry is dropped no longer takes the old `--leave` for a new one. It warns when its folder's receipt is for another identity, as when `identity.key` is missing.
- When `--once`, `--leave` or `--retire` gives up during its first try, it names the authorities' refusals so far. Programs get them from `Agent::noting_failures`.
- `--once`, `--leave` and `--retire` succeed when they have taken effect, also just after a hand-over and on a full disk. A killed agent keeps its receipt.
- `--leave` is free and needs no probe, also from an empty or old folder. Run as root, it leaves the agent's files readable.
- A new onion key doesn't wait for other changes that a budget holds up. A program with its own `Agent` should keep what `Agent::noting_receipts` tells it.
- `--leave` can be repeated, also before a list shows the first and after a return that got no receipt. An upload that a higher revision overtakes gets 409 at once, where it got 503 after 10 s.
- A relay or cache is no longer `Running` with an onion key that it has replaced. It lacks the flag until the new key is listed, and keeps its uptime. That needs its agent and five authorities on 0.4. A program that answers probes itself should use `Agent::responder`.
- `--leave` from a copy of the key works just after a move. A first or changed family no longer holds up a new onion key in a full range.
- A relay that has left an address can't hold its entry there, or spend that range's budget, by answering a probe elsewhere. So if it has just returned at another address, `--leave` from a copy of its key needs `--address` until a list shows that.
- After a hand-over, `merge-order install` passes over the leaver's approval, and still keeps a later order from being replaced by an earlier one.
- The agent watches the `identity.key` and `onion.key` in its own folder, as it does other key files. Agents that make a missing `--family-key` at the same moment all start.
- An agent whose clock is fast still follows its listing, and warns. One at a crowded address says so.
- A running agent follows the true documents after a voiding, and forgets hand-overs that only void ones had. It notices its probes at whatever point of a period they come.
- The agent knows the authorities from its folder's list, even an expired one. So silent authorities or a long outage no longer make `--once`, `--leave` or `--retire` fail after a hand-over. Programs get that from `Client::trust` and `Agent::trusting`.
- `--leave` and `--retire` work from an empty folder with a slow clock. A waiting IPv6 address doesn't hold up a new onion key, and one failing `--address` name doesn't hide the other's move.

### Clients and apps

- A list and its guards are stored before they are used, so an app that ends early keeps its first hop and its period. Clients that share a state folder share their guards.
- `--out` gives a whole, usable list through a link or a pipe, isn't replaced by an earlier one, and never has another list's annex beside it. `with_annex` refuses an expired list.
- `fetch --out /dev/stdout` gives only the list, also into a pipe. The draft that a kill leaves beside `--out` is removed with the next list.
- `follow` goes on when nobody reads its standard output or error. Lines beyond 1,024 that wait are dropped.
- Two liars can no longer set a client with a slow clock back. A stale list on one cache's word stays unnamed after a kill, a full disk or a damaged file.
- A client gets the list in use when it holds only the next, after a sleep in mid-download, and across the top of a period. It tries again within a minute of its list's expiry.
- Guards that were out of reach no longer push out the working ones, and `set_reach` doesn't wait for a download.
- The annex comes over a slow link, over IPv6, past a silent guard and in an outage. The search for an outdated one no longer shows the client to every server.
- A paused client doesn't remove a newer `--out` or annex. One cache can't choose a client's directory guards by giving it an expired list.
- Clients that share a state folder keep their guards when one of them is paused in a save, or wakes after months. The annex comes after a missed period too.
- The path can't make a client with a slow clock drop its list, if the network file or the list has the authorities' keys.
- A running client or agent gives up the time that a list signed early has proved, once its witnesses deny it, also if its own clock is wrong. A dormant app doesn't go back from a list that it has used, and `directory_after` wakes after any list that was given up.
- A void list leaves the state folder and `--out`. No room for the annex ends neither `fetch` nor `follow`. `wire_bytes` now includes the sealed answer ahead of an update.
- The C library takes none of its host's signals. `verify.py` refuses a network file with a misspelt or unsound entry.
- The C library survives `atexit`, a refused thread and a change of directory, and leaves a forked host's sockets alone.
- `follow` outlasts a full standard output. `verify.py` refuses a void period, and reads more spellings of the network file.

### Downloads

- A new client with an old network file gets the list from a new identity at an old URL, though the old sealing key is gone. Behind nginx, a snapshot's download goes on past the top of a period.
- A client reaches the authorities past any number of dead fallbacks, and a running one past a few that lag beside dead ones.
- One or two liars can't keep a client from a list that honest servers have, cost it its place in a queue, or fill its memory.
- A far client is seen by two guards and no witness while nothing fails. A hinted cache can't learn the period held, and a guard can't plant a prefix.
- A second entry at a cache's address can't unseal its requests, and an expired list's keys no longer overrule a newer network file.
- Whoever steers a client to a server without a key no longer learns how far behind it is.
- A fallback with a host name counts as one source, and no longer confirms its own stale list or lifts the size limit.
- A slow first download keeps its blocks across the top of a period, and is followed by a delta.
- Replaying a recorded question no longer shows the period held. Two guards can't set a bit for a third to read, and a new client doesn't tell its clock.
- A guard's far too long delta isn't read while another guard may have the true one. A lone witness is believed about a long text in a short snapshot.

### Caches and the public port

- A proxy can no longer keep the wrong list after a cache's pause, its boot on a slow clock, or a stall of its disk. Nor can a second proxy behind nginx.
- A fallback with a host name no longer opens without its history, and one stale cache doesn't open another while the authorities are busy.
- A damaged temporary copy is never served. Deleted documents are fetched again unasked, and void ones are set aside at the start.
- Authorities, caches, relay agents and `up` go on when nobody reads their output. Lines beyond 1,024 that wait are dropped.
- A command whose result can't be printed says that its work is done, at any log level.
- A reader on a slow line isn't cut off, and a stray byte after a request doesn't cut the reply short.
- Forged probes from a server's own subnet no longer block all its datagrams. Long replies don't give a range more than its share, and a full disk doesn't let four readers block old texts.
- A cache with an old disk catches up on a slow link. One slow source, or a moment without a route, no longer keeps it closed or leaves its history short.
- Abandoned requests no longer keep a cache on its old list, and a listed cache can't make another rebuild many times the list.
- A server starts beside a `.snapshots` folder or an unreadable document, and deletes no file that isn't its own.
- One address can no longer stop every HTTP reply, draw more than the capacity, or fill the table of waiting questions.
- A client that closes its sending side gets the end of its reply. The `date` header follows a clock that is set back.
- The metric `archive_reply_bytes` leaves out clients' deltas, since it showed which period a client held.

### Commands and pages

- `handover install` warns a newcomer whose key folder lacks the network file's sealing key for its URL, and says how to keep that key.
- Two network files with one fingerprint can no longer give clients different sealing keys.
- No single authority decides what `status` and `audit proof` believe of the others, or hides a proof. Both work once the founders have gone, and ask each sitting authority at its present address.
- A few failing servers no longer fail an audit. `--saved` repeats the merge or the receipt that `--save` checked.
- `/health` gives 503 when every signing key is revoked, and when an authority reaches too few peers to vote. A restored key that is about to expire raises its alert, and so does a sealing key that can't be read.
- `audit receipt` believes no document that was passed over, for which it fetches every document since the receipt. It passes a receipt that is older than the archives if its upload is still listed.
- `/health` gives 503 while the list in use has expired, also once the next is signed.
- A restart, a full disk, a void period and authorities that have just come back raise no false alerts. Reasons for flags and the count of caches say whose view they are, and from when.
- A cache's page goes by the list in use, and gives no verdict once its server has stopped answering. The health page keeps the scroll, the selection and the focus.
- Keys that root makes in a service's folder belong to that service. A damaged key doesn't stop `keys rotate`, a successor's key doesn't stop a start, and a full standard error stops no command halfway.
- A configuration, bandwidth or uptime file whose read failed is read again, and a failed read no longer makes a cache replace its keys. `up` starts right after it was killed.
- A kill in an authority's first start no longer blames the hardware. `reject` and `bad_exits` take `::ffff:192.0.2.1` for the IPv4 address, and a family key's id for the family. An onion key there raises an alert.
- A disk that hangs fails `/health`, and is no longer taken for a closed port. `audit merge` finds a document's evidence though all nine restarted in its round.
- An authority that signs and doesn't vote no longer counts as working.
- A merge order outlasts a hand-over if enough of its approvers remain, and a deleted one is no longer carried. `status` says when the next document moves to a higher merge version, and names an authority that has gone back to 0.3.
- An authority alerts when its network file has changed or is damaged, and `status` names each that runs by other void periods. It isn't "safe to reboot" while its configuration, network file or keys have a problem, such as a deleted signing key or a damaged pledge.
- A revocation is taken up from any `.toml` or `.txt` file with that word in its name. A revocation or key under a name that isn't read raises an alert. A bandwidth file that blocks holds up no other file, and one that has every relay twice is refused.
- A proof against a former member doesn't accuse a successor of the same name. A cache that holds a future document counts as lagging, and says so. One that can't store documents says that too; `alerts.yml` has a new rule for it.
- `go-on` works right after a start. `handover draft` refuses a `--from` that may be a year, and `merge-order` an order for version 3 that wouldn't hold the network there.
- `handover install` refuses a replacement or withdrawal if its authority has seen a later document that names another hand-over. `audit chain` fails at a parent that is void, and says where it stopped for lack of a document.
- `status` warns if the authorities' clocks are far from its own machine's. `network fingerprint` lists the names in `sealing_keys` that match no server, and refuses one that is no URL.

### The checks

- The simulator and the checker excuse only what no design could avoid. Six authorities owe a list from its cut, or a round's length after they meet. A crash on a full disk fails a run.
- The simulator's scripts can have partitions, hand-overs, slow clocks, snapshots and 256 address ranges.

### What the fixes cost

For authorities:

- An authority that has lost its data counts as down for about 10 s, unless all nine are up. With three others down, silent or lost, the list waits for one of them or for an operator.
  The same goes for a newcomer whose leaver is gone, and for a founder that starts after the first document.
- If four or more have lost their data at once, they wait for every fallback, or for `go-on`, and serve no clients meanwhile. A network that has no document after its first round [waits for every fallback](../../docs/operating.md#no-authority-has-a-document) too.
- Each stamp or vote replaces the file `marker`, which takes two syncs. While the key folder has no room for one, or takes no writes, a reboot counts as a lost disk. So does a move of `data_dir` across a reboot, and an upgrade on a copy of it.
- Each start writes `records.redb` anew, and each stamped certificate is stored twice. Every acceptance is stored before it is sent, so a batch of free uploads takes a second sync.
- An authority whose clock is fast votes only once five peers are within a grace of the cut. Four that start first on one wrong clock need a restart once it is corrected, unless the others publish.
- One release of a hand-over can end a round of the old committee that is already late. An authority that five peers haven't answered for a period doesn't commit.
- A revocation is held against a document that passes over it only once it is final. Before, three documents on top of it were enough.
- Five operators must name the same value to change a parameter. Different values no longer move it part of the way.

For relays:

- Until seven authorities have had a document, a receipt needs seven. With six, an upload is refused, though the next document lists it. An upgraded network goes on with six if its archive shows a seventh. Otherwise `status` warns, and [one contact with a seventh](../../docs/upgrading.md#with-three-down) ends it.
- A repeated upload takes one more round trip, and gets 503 from an authority that is cut off.
- `--once` in a new folder waits for the list. In an outage or before the first list, an agent must reach six authorities, where one was enough.
- For about five periods after any authority has lost its data, a receipt takes one more round trip between authorities.
- A relay whose new onion key has no receipt at the cut can lack `Running` in that list.
- Under merge version 4, a new relay that five reject can get into use while one of the five is down, as a listed one could before. Seven are enough in every round.
- Up to 625 bytes of a narrow range's budget are kept for relays that were refused earlier, and may never return.
- `--leave` and `--retire` first fetch the list and its annex, for up to a quarter of `--timeout` if the folder knows the relay.

For caches:

- A cache that restarts answers clients once an authority has answered it, or after a search of up to 40 s. It checks each snapshot and text as it sends it, which takes more processor time.
- A server that lacks one of the last 168 documents sends snapshots to all clients that are about as far behind. It may hold three more snapshots for slow downloads, and a proxy may store each snapshot twice.

For clients:

- When a client's first two guards are silent, it asks the others after 2 s, where it was 0.66 s. In an outage it waits up to 10 s for silent servers, unless three others deny the list.
- When all four of its guards are silent, a client asks a witness only after 10.3 s. A client that has heard nothing asks sooner if the top is near: 0.66 s before it, or 6 s with a proxy.
- Where datagrams are blocked, each download takes 330 ms longer.
- In an outage, a client without enough fallbacks asks four authorities in place of three. An annex that takes over 30 s shows it to a second guard.
- In an outage that outlasts the signing keys, a client that missed a hand-over downloads the expired list again at each try.
- Where the network file has keys, a client that is two or more lists behind gets a snapshot from a server without one, unless `--from` names it.
- With `--from`, or from a lone witness, a first list may have at most 32 MiB of text and 8 MiB on the wire.
- A client whose clock is about half a period slow, or more, asks its witnesses the time once a period. Lying servers can make any client do so while a list is overdue.
- An app gets a new list only once it is on disk, and one call in each period may wait for the switch to be stored. A client that is paused while it has the lock on the state folder or on `--out` holds up the others once, by three seconds. So does a host that forks and ends during a save.

## 0.3.0

### Making the list

- One lying authority can no longer stop publication, with certificates that only some of its peers hold or by hanging up again and again.
- A round has a [bound](../../docs/promises.md#the-bound-on-a-round) in bytes and seconds, whatever liars withhold or send. Uploads spread between rounds, a vote takes about one bit for each,
  and no authority waits for a liar's vote. The deadline can still be missed if one of the last six authorities was just cut off, or has just lost its disk.
- An expired signing key can certify uploads for 12 periods at most, however many periods the network has missed.
- A hand-over that reaches only some authorities before a round usually costs no period. One that release 0.1 recorded verifies, even if only ZIP 215 accepts an approval.
- An authority that is two documents behind no longer drops out of the round over a revoked key. A restarted one answers only once it has the list in use.
- An order to raise the merge version needs eight approvals, and six can lower it only to the version used before. Four honest operators and two liars could
  otherwise order a version that too few can run.
- An authority serves a new document sooner, and spends less processor time on merges, probes and uploads. Under a steady stream of uploads, a receipt takes up to 0.3 s longer.
- Authorities and caches take less memory. They hold each document once, send texts from the disk, and return freed memory to the system.

### Uploads and admission

- One address can no longer stop all uploads. Every [limit](../../docs/limits.md) on their way is shared out by address and range, and an upload that fails is charged once.
  Room is reserved for a listed relay's new key and its retirement.
- An authority that is catching up takes only a limited amount of uploads on the word of one or two peers.
- A few ranges can no longer fill the list, since each may hold only a share of the room that is left.
- After the founding, the list grows by little over half in a period at most, so that a flood of new relays can't make votes too long.
- An entry that isn't `Running` doesn't age. It must answer a probe for each upload, so whoever has left an address can't spend its range's budget.
- A relay that uploads long before genesis, or during an outage, is usable in the first list that shows it.

### Downloads

- A snapshot, or a delta of any length, can be fetched by datagram. A cold start then takes three round trips, and a delta at most two.
- In the default herd, the slowest cold starts wait a little over half as long. Clients can wait longer than with 0.2 when caches overstate their capacity or are far overloaded, or deltas are very long: see [Performance](../../docs/performance.md).
- When every cache is full, or flooded with forged datagrams, a refused client proves its address and takes a place in a queue.
- A cold client queues at several caches, so one that lies about its queue costs it little. It also gets past silent servers sooner.
- A block that has been checked isn't fetched again. A download that is cut short resumes from its last whole quarter, even in a new process.
- A name whose IPv6 address is dead costs any program 0.2 s, where it used to fail.
- One fallback that says that it is busy, or has nothing, no longer keeps a client from the authorities.
- One server can no longer make a client read or expand more than a few times the list that it holds. That takes two sources that agree, one of them from the network file.
- Deltas and annexes are padded for a client that is two or more periods behind, so their lengths show only roughly how far. Caches of release 0.2 don't pad.
- A client no longer stores a round-trip time or counts its visits, since a guard could use either to recognise it. One on a long or slow path may be
  [seen by all four guards](../../docs/client.md#who-sees-the-client).
- A damaged `network` line in a stored document costs only a download.

### For apps

- A client has 16 path guards, and passes to the next when the app can't reach one. `Reach` says which address families and ports the app can connect to.
- Each hop of a path can connect to the next. Paths keep to `Fast` relays, and `Route::stable` asks for `Stable` ones.
- A relay without the `Exit` flag is an exit for the ports that its policy allows. One with `BadExit` is never a guard, and gains no weight as a middle.
- The C library raises no SIGPIPE, and after `fork` its calls fail at once. It gains `lanternway_set_reach` and `lanternway_path_with`.

### For cache operators

These apply to an authority's public port too.

- One range of addresses can no longer close the port or fill its queues. The link, the connections and the work of opening sealed requests are shared out by range,
  and fallbacks and tested caches have places of their own.
- Ranges take turns at reading old documents as text. A slow reader may be cut off, and can resume with `Range`.
- A long reply is refused only if it would wait a minute, and no longer because 1,024 are waiting.
- A server no longer slows itself when it sees losses. One address could make it do so, and so could honest clients on lossy links.
- `keys sealing --replace` replaces a sealing key, and the server still opens requests sealed to the old one. `status` warns of a server that can't open the network file's key.
- A cache's page, `/health` and log say whether it is current, whether it is listed and why not, whether each address answers over TCP and UDP with the right
  sealing key, and how much it serves. An authority's say the last two.
- On a kernel without IPv6, `[::]` means every IPv4 address, for agents too.

### For relay operators

- The unit `lanternway-relay@debian-tor` runs the agent beside Tor, through Tor's restarts and new keys. An agent that can't read the onion key answers no probes, and says why.
- An agent whose key was retired stops, and its unit stays stopped.
- An agent blames the firewall only when probes don't arrive.

### For authority operators

- `handover approve` and `merge-order approve` show what they are about to sign, and at a terminal ask first. A draft names the outgoing authority.
- The document lists each authority's sealing key, so one that joined by a hand-over is no longer asked in plain text.
- `recommended_relay_versions` is a list of its own, so clients and agents are no longer told to move to a version of Tor.
- The health page updates itself without erasing what is being typed, and says when the authority has stopped answering. Its search needs every word to match, and gives the cause of each missing flag.
- An authority says when it has no seat, when its peers can't reach it, and when its bandwidth file measures no relay. It doesn't call a reboot safe while the network has no authority to spare.
- One address can no longer shut an operator out of the page, status, metrics and evidence, which are shared out by range.
- The metric `round_work_seconds` gives a round's time by step.
- `network assemble` says what would make another network, and the package holds every file that its manual links to.
- `audit receipt` judges a retirement by whether the key is retired. It used to blame the authorities if the key had never been listed.

### For testers

- The simulator charges for bandwidth, processor time and the disk, and `lanternway-sim search` looks for the worst that liars and uploaders can do.
- `lanternway-lab simulate` runs a scenario's clients and caches in virtual time, and `mixes --simulate --climb` searches for the worst load.
  A mix's seed draws another load than in 0.2, and its target is tighter.
- Scenarios can police lines, put clients behind shared addresses, send a second herd, stop clients, and flood with every kind of request.
- A report marks a period as `void` if the load generator or the link was over 0.1 s late. `run.generators` spreads the clients over more processes.
- The pages about these tools have moved from `docs/` to `lab/`, `checker/` and `fuzz/`.

## 0.2.0

### For clients and apps

- Snapshots and deltas are smaller. What no path needs has moved to an annex, which clients skip.
- Requests are encrypted to the cache's key, and a delta usually takes one round trip, over UDP.
- A client keeps to a few caches, and asks independent servers before it believes that there is no newer list.
- A false range of a snapshot is found as it arrives, and costs only that range.
- Under overload a client waits in a cache's queue, for up to a minute, instead of being refused. It also finds a late list sooner.
- The library stores path guards, reports progress, can sleep and wake, and survives a read-only or full state folder.
- It has a C header, is checked for Windows, macOS, iOS and Android, and needs under 90 crates.
- SOCKS5 takes a login and `socks5h://`. A captive portal is named as such.
- Lines, fields and flags of later releases are carried and ignored. Clients and relays say when they must upgrade.

### For relay and cache operators

- The agent runs beside a real relay (`--probe-port`), with that relay's own keys, in PEM or Tor's formats.
- It announces a version and a contact, follows a host name that moves, and says why a relay loses `Running` or `Valid`.
- `--leave` takes a relay out of use, and `--retire` ends a stolen key for good.
- Without `--authority`, a relay asks the authorities in an order set by its range of addresses.
- A cache can announce IPv4 and IPv6, slows down if its uplink carries less than it states, and works behind nginx, Varnish and Squid.

### For authority operators

- Each range of addresses has [a budget](../../docs/admission.md), and weight and `Guard` are earned by age or measurement.
- Liars and absent voters no longer enlarge deltas by moving weights.
- Authorities negotiate the merge's version, and six operators can order one.
- A pending hand-over can be replaced, and any authority can carry another's revocation.
- `status` and the health page say what clients have, until when, and how many more failures the network can take.
- Bandwidth files are read as Tor's specification has them. Misspelt parameters and misplaced keys are refused.
- The systemd units restart for ever, and may bind ports 80 and 443.

### For testers

- Scenarios can have crowds of relays, hand-overs, upgrades and packet loss, and `--shrink N` runs one on a smaller machine.
- `checker/everything.sh` repeats the whole fault campaign. The Python verifier refuses misspelt signature lines, as the product does.

### Fixed

- One lying authority could stop publication for good, by revoking its own key at the right moment.
- A second revocation revived the key that the first had ended.
- A signing key that had expired, or had just been revoked, still counted in some steps of a round or a hand-over.
- Uploads could grow the list past what anyone could read. Authorities now sign nothing that a reader would refuse.
- One relay could use up every authority's quota of uploads, by signing one revision under many dates.
- Six clocks that jumped ahead together stopped publication. A running authority now ignores a jump, and `network void` recovers from the rest.
- A client that had fetched a list of the far future stayed on it. It now gives it up if its clock and the fallbacks' agree.
- One flipped bit in a stored file could stop a node, or be believed. A damaged hand-over file held up the others.
- An authority could sign in a way that clients accepted and other Ed25519 libraries refused.
- Replies that must not be cached lacked `no-store`, and conditional requests and some ranges were mishandled.
