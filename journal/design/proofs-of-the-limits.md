# The arguments for the promises, and the proofs of their limits

[Proven limits](../../docs/proven-limits.md) states each limit for users. This entry has the whole arguments, as of release 0.6.

They hold while at most two of the nine authorities lie. [The protocol](the-protocols-rules.md) has the rules that the arguments use.
The checker judges all five on real processes, and the simulator the first three.
Only promise 1 has an exhaustive model.

A vacant seat counts as one that is down. Where a rule needs all nine, or all eight peers, it needs all members.

## 1. At most one document a period has six signatures

An honest authority signs only what six have committed on, so it is enough that a round decides once.

- Two sets of six share an honest authority, which prepares one document in a view.
- If six commit, any six requests for a later view include one that reports the document, and every later leader must propose it.
- An authority that may have forgotten a round sits it out. So does a host whose seat [another has held](the-protocols-rules.md#one-seat-one-host).
- In a [hand-over](the-protocols-rules.md#hand-overs), the new committee starts only once six members have left the old one, without having committed there. With the two liars, the old one then has at most
  five commits. Honest members leave for only one hand-over at a time, so there is only one new committee.
- If some of those six left after a commit, the new committee may only repeat the latest document that they report. That is a change of view, and the second point holds for it.

Limits:

- Restoring a machine's memory counts as lying. So does running one seat on two hosts at once, until the older learns of the newer. So does a stolen key until it expires, or its revocation has been final for a period.
- A thief who also answers at its victim's address still lies to those who never heard of the revocation. [No rule can prevent that](#a-thief-at-its-victims-address) and keep promise 2. With two liars and three such authorities it makes a second document, and publication stops until operators void that chain.
  `status` names those authorities. A client without a document counts the key until it expires.
- Two liars can [undo a final document](#a-snapshot-beside-two-liars) while three are cut off, if a further authority's whole disk goes back to a snapshot and it can't notice that.
- An authority that lost its disk and journal needs its own clock, or its peers' median, to be right.
- With fewer than six honest authorities connected, liars can [complete the one document and show it to few](#the-last-to-sign-can-withhold).
- Six identity keys of a former committee could mislead a client that has only the first network file. Destroy a key that has no seat.

## 2. On time whenever six honest authorities are connected

No step of a round waits for a seventh authority, though [an authority that has lost its memory does](#where-time-must-give-way). Any upload that an honest vote names is accepted by every honest authority with the same last document. At most three seats are lying or down,
so one of the first four leaders is good. Without six, nothing is signed and the last document stays in use.

### The bound on a round

This is for a period of 60 s, 8,000 relays that may all upload or move, 9,000 new ones, two cores, 10 Mbit/s and round trips of 280 ms. The deadline is 15 s after the cut.
Connections share a link equally, so each has at least 100 kB/s, however much junk the liars send. Each row is a wait at its worst. `lab/sim/tests/bound.rs` tests the times.

| Wait | Who can prolong it | Bytes | Signatures to check | Seconds | Seconds since the cut | Test |
|---|---|---|---|---|---|---|
| Six honest votes, which travel at once | Uploaders | 116 kB each, without up to 21 kB of listed fallbacks | 1 each | 1.3 | 1.3 | `a_vote_for_2000_new_relays_takes_under_a_kilobyte_and_its_peers_rebuild_it`, `random_opinions_on_25_000_relays_take_under_four_bytes_each` |
| The uploads in them that haven't [spread](the-protocols-rules.md#spreading) | Lying origins | 96 kB from each voter | 750 | 1.3 | 2.6 | `full_shares_of_the_dearest_certificates_spread_through_junk_by_the_cut` |
| The first leader's view | That leader | | One merge | 2.8 | 5.4 | `three_bad_leaders_take_all_their_time_though_every_relay_uploads` |
| Two more bad leaders' views | Each of them | | One merge each | 2.3 each | 10.0 | The same |
| A good view, and **six signatures** | Nobody | 3 kB to each peer | 40, and two merges | 1.1 | **11.1** | `two_that_are_refused_the_liars_votes_sign_with_the_rest_and_fetch_the_document_through_junk` |
| Choosing the signatures | A lying leader | | 18 | 0.8, or 1.8 | 12.9 | `a_follower_waits_three_graces_for_the_leaders_signature_block` |
| Meanwhile, fetching the document | Liars, by keeping their votes from some | 800 kB | | 3.4 | **14.5** | As for a good view |

A liar's vote has no row, whatever its length, since no honest view waits for it. An honest first leader is done by 4.4 s, and nobody gives up on it before 5 s.

Limits:

- Liars with thousands of relays, or strangers in the founding, can change the list by more than 800 kB. It is then still signed on time, and an authority that lacks the liars' votes fetches those too.
  It can serve late if they name many uploads that it lacks, or if its connections are reset meanwhile.
- The times count from when the last of the six casts its vote. That can be a [skew](the-protocols-rules.md#time) after the cut, and 2 s more while a [hand-over](the-protocols-rules.md#hand-overs) is overdue.
  A round with three bad leaders has 5 s to spare for that while few relays upload, and 0.5 s if every row is at its worst.
- On slower links [receipts give way](the-protocols-rules.md#full-links), and without liars the list is on time far below 10 Mbit/s. Once messages to a quorum have queued for 1.5 s, each lying leader can cost 2.5 s more.
- A seventh authority that fails in the middle of a view can cost that view. The sixth signature then comes by 13.4 s.
- The table takes a sync to last 10 ms. A [slower disk](the-protocols-rules.md#restarts) adds up to five syncs, and two for each fetch of uploads. It may also cost views.
- A connection that is reset before its peer holds six votes carries a vote again, and the table leaves that out.
- After an outage, each liar can make all [vote again](the-protocols-rules.md#passed-over-and-final) once in an honest leader's view, by showing a document that it has hidden. The table leaves that out.
- An authority counts as down while its clock is behind by more than the [allowed skew](the-protocols-rules.md#time), and while it sits out. After a reboot, [no rule can do better](#a-reboot-in-the-round) unless it trusts that no disk goes back to a snapshot.
- It also counts as down while it catches up. A liar that names what it doesn't give delays that by one view.
- One that is [lost](the-protocols-rules.md#lost-authorities) counts as down until six peers that aren't, or all eight, have answered. That takes about 10 s while at most three are down, silent or lost.
  With more, the list waits until another returns or an operator gives up on them. Two lost disks beside two silent liars are enough for that.
  [No design with six stamps](#a-lost-disk-among-the-last-six) can keep both this promise and the next there, so time gives way. Meanwhile it serves the lists that others make.
- One that came back with an old or empty disk counts as down until it has fetched what its peers stamped meanwhile. Liars can make that 2.9 MB a period from each peer, and slow it with junk.
  If it is one of the last six, the round can then be late. Without junk, one that comes back empty 7 s before the cut is just in time.
- One that was only cut off, or has a thin link, signs on its peers' word. While it is behind and among the last six, liars that give their votes to only some can spoil honest leaders' views.
- If a partition lets fewer than four members release a hand-over, heals only after the cut, and they are needed for six, that round starts again about 7 s after its cut. Liars that take part and then stall can make that 12 s,
  or 17 s if they also change views.
- An authority may leave the old committee for a hand-over while it is cut off. It then counts as down for a round that opened before its return.
  A newcomer may miss its first vote, since only answers from after the cut count. It fetches uploads ahead from when its hand-over is confirmed, so that little is left by then.
- Six authorities that start with clocks far ahead sign future periods, and operators must then void those.
- The waits are shares of the period, so periods of a few seconds need a fast, idle machine.
- A committee may become unable to hand over until operators end that. It goes on publishing, unless the liars confirm one hand-over to some members and then revoke those keys. Three things must coincide for that: operators replace a hand-over just as a document names it,
  liars hide documents, and a final one is undone because an authority's whole disk, key folder included, goes back to a snapshot.

## 3. An acknowledged upload survives, and is in the origin's next document

A receipt has six [stamps](the-protocols-rules.md#uploads), of which at least four are honest. Each of those four has the upload on disk, and names it in every vote from the stamp's period on.
Any six votes include one of them, and the merge lists whatever any vote names. The authority that took the upload gives a receipt for no later period than the next that it votes in.

One of the four that loses its disk or its seat takes the upload back from [six peers](the-protocols-rules.md#lost-authorities) before it votes again.
Those peers then hold their own stamps back until six have the upload, so a lying origin can't add them to a stamp that was lost.

From the receipt's period on, each list shows the acknowledged descriptor, or one of its key with an equal or higher revision, or the key's retirement, until the entry is dropped as unusable.
**Nothing displaces it that came from a command which had ended before its own began,** except a retirement, which is for good even if it got no receipt.

A revision is the authorities' time, which two liars can't move outside the honest clocks. A command that ends without a receipt first waits until that time has passed its last revision, so whatever liars keep of it ranks lower.
A command that ends with a receipt doesn't wait. Its four honest stampers refuse every other descriptor that isn't above it, and they leave no quorum. The next command then signs a later second.

Limits of that order:

- Commands from two folders are simultaneous if they overlap, or if one follows the other's kill by less than a skew and a second. Either may then win. That margin is 3 s at periods of a minute, and 11 s at an hour. Two liars can widen it by a skew if an honest clock is wrong by so little that it passes for right.
- An agent of release 0.5.1 counts its revisions. It has this order only if no other folder signs with its key, and its own is never restored from a backup.
- Three honest authorities whose clocks are wrong together are a majority with two liars. They tell agents their time if it is under a period off, or if they hear at most two right clocks. Telling less would stop receipts whenever one of the last six has a wrong clock.
- If six clocks are ahead together and their periods aren't voided, uploads from that time can outrank later ones by up to a period and a quarter. A voiding covers clocks that were up to a year ahead, for a network's first 32 voidings.
- While the authorities' clocks have no clear middle, or a period is used ahead of time, agents sign nothing new. Time gives way, since a wrong revision would rank wrongly for good.
- A key whose revision is ahead of the time counts on from there, and has only its folder's order until the time gets there. Revoking a signing key brings this about. So can a thief of that key, and two liars with a revoked key that the agent hasn't heard of. The path can, by up to two hours.

Limits of its survival:

- A loss must be noticed. It isn't if the journal is lost, and a snapshot of the disk takes both folders back to a time after the last vote and the last boot that the authority's five peers have seen.
  Beside two liars, an upload that it stamped since may then be listed late. Two sets of six share three seats, and two liars and one that forgot fill them, so [no rule can list it on time](#a-snapshot-beside-two-liars).
  Its other honest holders post it again until it is listed. It is lost only if [further faults come](#a-late-upload-that-is-given-up).
- Receipts outlast the voiding of any number of documents that were signed ahead, while the annex knows their keys; of a rival chain of fewer than 168; and of the hand-overs among them. The leaver of each then counts as down until six peers have answered it, of which its newcomer can be one. If four or more seats changed hands, a leaver and its newcomer must have kept their disks, or the list waits for `go-on`.
  After a fourth, an upload's honest holders may all be newcomers that have no seat any more, and its relay must upload again.
- A host with new folders counts as lost, unless it starts before genesis or its operator orders it to found. An operator who gives that order for a seat that has run counts as a liar. Before genesis a receipt has nine holders, and it is kept unless [all the honest voters on the first list have new hosts](#six-new-hosts-before-genesis).
- An agent judges a receipt by a list that six authorities confirm, which in a gap are the six that stamped. It need reach only the origin, which asks the others for it.
  Beside two liars, the thieves of four revoked keys can still deceive it: from its own path, or through a lying origin if it reaches none of their victims, at most two other honest authorities, and none that gives it a list.
  They can play six authorities that never revoked a key, and it must believe those while the rest are out of reach, so no rule can prevent that.
  The same holds for one thief who answers at its victim's address both to the agent and to three authorities that never heard of the revocation.
- If all of an unlisted upload's honest holders are lost at once, it may be lost. They are at least four.
- A member whose seat is vacated counts as a lost disk, since no newcomer takes over what it has stamped.
- A new relay needs six authorities that can reach it.

## 4. Deltas rebuild exactly the signed file

A delta decodes to content that has only one spelling. The client writes that text, hashes it and verifies every signature.

- A cache can drop signatures down to six. After a fault, two honest sources may also serve one document with different signatures.
- A map client holds exactly the header and the map that the signed list commits to. It hashes what it holds, and verifies the same signatures. It takes a relay's key only with a proof that the list has it.

## 5. A document more than three periods past its validity is refused

The client checks this at every use, and no path or relay comes from an expired document. It keeps one to apply a delta to, to know its directory servers, and to find the stored guard that fetches the next for it.

- The limit is by the client's clock. A client whose clock is behind, and who is shown nothing newer, can't know.
- A client whose sources pass on no question to the authorities [can keep a false time](#sources-that-pass-on-no-question-cant-correct-the-time) until it is restarted.

## What no rule can prevent

Each of these needs more faults than the promises allow, or breaks none of them. Each proof gives two runs that look the same to whoever must decide, and in which it must decide differently.
The tests play the harmful run and are expected to fail, so one that passes would refute its proof, unless that shows only that some limit must exist.

### A thief at its victim's address

Three authorities, C, are cut off while seat S revokes a stolen key. Two liars and a thief who answers at S's address then make a second document with them. That takes three keys in bad hands.

1. Suppose that nobody lies, and the three other honest authorities are down. Promise 2 makes C sign with S and the two.
2. Suppose that nobody lies, C are down, and S revokes its key as a precaution. Promise 2 makes the other six sign.
3. In the attack, the liars and the thief send C what they would in the first run, and the liars send the rest what they would in the second.

The thief has every key that S needs in the first run. So each side gets the same bytes at the same times as in a run in which it must sign. With two stolen keys the four bad ones can have an invented list signed in the same way.
Signing keys with shorter lives narrow this. The tests have `victims_address` in their names.

### The last to sign can withhold

Five honest authorities are connected, and sign. A liar adds the sixth signature in private, and shows the document to whom it likes. It is still the period's only one, and promise 2 owes nothing to five.

When exactly six honest authorities are up, each must send its signature, and one is the last to do so. A liar in that seat acts alike until then, and falls silent. It has six signatures, and the others can't make a sixth.
The test is `five_honest_signers_get_the_document_that_liars_complete`.

### A snapshot beside two liars

1. X reboots with its disk, while A, B and C are cut off. Nobody lies. Promise 2 makes X vote with D, E, F, L and M.
2. From the moment at which X stopped in the first run, it instead reaches A, B and C. L and M lie, and these six give a receipt. X's whole disk then goes back to that moment, and it boots. L and M tell the rest what they did in the first run.

X, D, E and F get the same bytes at the same times in both runs. So in the second they sign a document that lacks the upload. With votes in the place of stamps, the same two runs undo a final document.
The second run needs six authorities to give a receipt. Seven stamps would prevent it, and stop all uploads while three are down.
The tests are `a_whole_disk_restore_of_the_same_period_beside_two_liars_breaks_no_receipt`, `a_snapshot_beside_two_liars_undoes_no_final_document` and `two_thieves_beside_a_snapshot_undo_no_final_document`.

### Six new hosts before genesis

Nine founders give a receipt. Before genesis six return on new hosts with their keys as first made, or four do so beside two liars, and the other three are cut off. The first list lacks the upload, which is listed once the three are back.

1. These six may be the first hosts of their seats, and the other three may be down. Promise 2 asks for a list at genesis.
2. They may have stamped the upload on other hosts. Promise 3 asks them to list it.

They have the same files and clocks in both, and hear the same. Only the first run is within the promised faults. The test is `six_founders_on_new_hosts_before_genesis_break_no_receipt`.

### Other receipts that can't be kept

| Fault | Why no rule helps |
|---|---|
| All honest holders of an unlisted upload lose their disks at once | No honest authority has a copy. A receipt can't wait for more than six while three are down |
| Two liars with four revoked keys are all that an agent reaches | It gets the same bytes as from an honest origin in a network that has revoked no key. Only a newer list says otherwise |

### A void list as the only witness

A copy takes time, so under any protocol each holder can lose its disk before its copy has arrived elsewhere. To count it as down meanwhile doesn't put off the next loss. Only the lists are then left, and operators void them.

1. Those lists were signed by clocks that were ahead, and show a retirement with a receipt. It must be listed again.
2. Liars and thieves signed the first of them, and invented the retirement. Honest authorities caught up with that chain, and went on with it. It must not be listed again, or a voiding wouldn't mend a forgery.

In both runs the same keys have signed the same lists, the network file is the same, and no honest disk has the relay's signature. So any rule is wrong in one. A signature in each entry would tell them apart, and is [a copy](../bugs/all-holders-lost-their-disks-within-a-refill.md) of 64 bytes and all unlisted fields for each relay, in every annex. Otherwise only the relay's operator can, by giving the command again. The test is `so_it_does_if_they_have_lost_them_faster_than_a_refill`.

### A late upload that is given up

An upload is late only after a disk snapshot beside two liars, or after a voiding. A running agent then uploads again, so this concerns `--once`, `--leave` and `--retire`, and `audit receipt` shows the loss. It takes one more of these:

- Every holder loses its disk or its seat while no other holder answers it, so no copy is in reach. No holder hands on a certificate that a revocation has voided, since a thief could make any number of those. What a final list has shown is handed on in the minutes after a recovery, and only with its signature and between upgraded authorities.
- It is no retirement, its key isn't listed, and it stays out until the list's floor passes it. That takes 4,000 dropped entries and 168 periods, or over 100,000 entries. The annex then looks the same as if it had been listed and dropped.
- It was stamped before merge version 7, no holder has its signature, and fewer than three seats speak for it.
- The list is of version 6, its agent counts and began again after a drop, a voiding brings the former entry back, and four authorities lose their disks before that is dropped again.

### Sources that pass on no question can't correct the time

A client with `--from` gets list 102 while its clock shows period 100. Its clock may be right and the list signed early, or its clock may be slow while its source echoes that clock and passes on each list late. Only the authorities' signed time tells those apart, and the client asks for it through its servers. A mirror, a cache of release 0.5.1, or a server that refuses, passes on no such question. The client then guards against the second case, which one cache could bring about, and keeps the list's time. The test is `one_server_that_echoes_a_slow_clock_does_not_pass_off_late_lists_as_fresh`.

### What a client has never been told

In each row, the client gets the same bytes at the same readings of its clock as in a run in which it must act as it does.

| It | It can't tell that from | Test |
|---|---|---|
| Is new, and takes a list by a former committee's keys, or counts a revoked key | A network in which those keys were never given up. Only a newer network file or list says so | `a_new_client_refuses_a_list_of_a_committee_that_has_handed_over` |
| Has a slow clock, is shown nothing newer and no signed time, and uses an expired list | The time when that list was fresh, with the authorities out of reach | `a_slow_clock_refuses_an_expired_list_though_every_server_echoes_it` |
| Takes a list with other signatures than another client has | A period in which only those six could sign. The signed bytes are the same. One signature for all would take a threshold scheme, and so another format | `sources_with_other_signatures_differ_only_in_them` |

### Two clocks at a mirror

A mirror's files don't say what time it is, and its `Date` may be wrong or missing. In each row, two clients get the same bytes at the same readings of their clocks, so both must act alike.

| One client | The other | Both | Test |
|---|---|---|---|
| Has the right time, at a mirror without a `Date` | Is four periods slow there, and has just been given an expired list | Read the index, at the cost of a request | `a_mirror_without_a_date_costs_no_request_more` |
| Has the right time, and the `Date` is in a later period | Is that slow, at a mirror that stopped that long ago | Warn, and ask their other sources, which takes 10 s if one is silent | `a_date_that_calls_the_list_over_sends_no_right_clock_to_another_source` |
| Has the right time and the next list, and the `Date` is fast | Is slow by less than the time from a cut to its top, and that top has just passed | Warn, and switch by their own clocks | `a_clock_that_no_list_proves_slow_switches_on_time` |
| Is slow and has no `Date`, just before a top | Is slower, just after it | Warn, and count on from the newest list's cut | `any_clocks_at_a_current_mirror` |

### A mark by where a download stops

A client's only source sends it `g` bytes in one waking. The line may be slow, or the source may have chosen `g` to know the client later. The client gets the same bytes at the same times in both.
If its wakings are to take at most 1.3 times one download, the next must go on from beyond `0.77 g`. So a client that fetches ranges in order would show at least 16 lengths. This one shows only quarters, and time gives way.
The test is `wakings_that_bring_less_than_a_quarter_add_up`.

### A false delta at a mirror

Two clients of one bucket hold lists 97 and 98, and their only mirror spoils the delta from 97. The second lacks that base, so it can't tell this from an honest reply, and asks nothing more.
The first must ask for something else, or never get a list. To hide that, every client would have to fetch a snapshot every time. The test is `a_false_delta_draws_the_same_requests_from_the_whole_bucket`.

### A list on a stalled disk

A client promises to store a list before the app gets it, and to keep the app on the current list. While the disk takes no write, it can keep only one of the two, unless it writes outside its own folder.
An app on an old list can be told from all others, and soon has none, whereas a lost list can be fetched again. So after 4 s the list is given unstored. New path guards never are. The test is `a_list_is_stored_before_the_app_gets_it_though_the_disk_stalls`.

### A kill while a mounted file is written

A file that is mounted by itself can't be renamed over, so its content must change in place. Linux checks for a kill between the pages of a write, and each page shows as soon as it is written. A list has many pages.
So between the last state with the old content or none, and the first with the new, lies one with neither, and a kill can end the program there. Calls that exchange or clone a file's blocks need a second file on the same file system, which such a container lacks.

The client therefore writes the first byte last, and a part begins with a zero byte. The test is `a_kill_leaves_a_mounted_file_whole_or_empty`.

### A revocation that a snapshot lets be passed over

An authority's whole disk goes back to a snapshot beside two liars, which makes three faulty seats. Seats 0 to 2 then hold the final revocation of seat 8's key. Seats 3 to 6 hold a later chain that this key helped to sign, and the liars fall silent.
Publication stops until operators void that chain, since six need members of both sides.

1. Seats 0 to 2 can't go over. They see the same if seats 3 and 7 lie, and a thief with seat 8's key has misled the rest. They would then give up a final document for one that a revoked key made.
2. Seats 3 to 6 can go back only by giving up their chain. The liars choose its length, so they can make part of it final first.

Either way a final document would be undone, so time gives way. Nor can the split be prevented. The restored seat hears the same as after a plain reboot with three down, where promise 2 makes it vote. The test is `a_final_revocation_that_an_old_disk_lets_be_passed_over_divides_nobody`.

### A second list can shut its holder out

A client holds a second list for some period, which revokes the signing keys of four seats, or hands those seats over. It then refuses the true lists until it gets a new state folder. Making that list takes more than two liars.

1. Suppose that the list is true. The four keys were given up, and stolen afterwards. With two liars, the thief signs a chain that never gave them up, and cuts the client off from every other server. No promise counts such keys as liars, so the client must refuse that chain.
2. Suppose that the list is false. Six authorities are up, the four among them, and sign the true chain with their true keys. The client should take it.

Both clients hold the same list, and get lists from the same six keys. The first run is within the promises, so it decides. A list that hands over fewer seats shuts its holder out too. A rule could spare that client, but whoever can forge one hand-over can forge four.
The test is `a_client_whose_second_list_revoked_four_keys_takes_the_true_lists`.

### A relay that leaves before three name it

One operator names a range or family. A relay there sees that in the public votes, and leaves it. Some periods later four more operators name it.

1. The first operator is honest, and all five mean that relay. It should be sanctioned.
2. The first is a liar, whose votes name every relay. The relay is honest, and has moved, or has replaced a stolen family key. The four mean the next tenant, or the thief. It must stay in use.

The four see the same lists, votes and uploads in both runs, and have the same configuration. Three early votes tell the runs apart, and record a hit. With fewer, only the operators know whom they mean,
and they say so by naming the ids that `show --named-by` prints. The tests are `a_relay_that_left_a_range_before_three_named_it_is_free` and `a_relay_that_moves_while_operators_come_to_agree_is_caught_by_its_id`.

### A family's consent

A family key has consented to a relay, and is offline. The relay goes on uploading with that consent, and the other members renew their signing keys.

1. Its operator still owns it. It must stay in the family, or a path could have two of that operator's relays.
2. Its operator has lost it, and wants it out.

Unless the family key signs something new, the authorities get the same messages in both runs. So a fix needs a new statement in one of them.

| Statement, each only reasoned | Verdict |
|---|---|
| In the first run: a consent that ends with the signing key's certificate, which needs no new field | An honest relay leaves its family at each renewal without the family key, which operators were promised it wouldn't. A listed relay needs no upload, so the annex must also record each end. The consents that exist would never end, and release 0.6 couldn't check the new ones |
| In the second: a revocation | A new kind of upload, which the list must remember for as long as the relay's key exists. Keys cost nothing, so that memory could be flooded |
| In the second: consents of a new family key for the others | It exists, takes one command, and needs no memory |

The test is `a_relay_that_its_family_has_stopped_certifying_is_out_of_it`.

### A guard that a map never named

A client of maps draws a spare guard, and never contacts it. The guard leaves the list. Another relay is in use at its address for a while, or the annex has no room left to remember it. Then the address has a relay again.

1. The guard has returned. The client should use it.
2. A stranger has taken the address. The client must refuse it.

The maps of both runs differ only in hashes and signatures, and asking for a proof shows who the guards are. So the client gives that spare up, and draws no other in its place. A program can hold whole lists instead.
The test is `a_guard_that_returns_with_a_new_word_is_taken_only_if_it_had_proved_its_id`.

### The faults of an old merge version

Six must compute the same bytes, so a version that an earlier release runs can't be mended. Only a move ends its faults. Suppose that eight offer the next version, and the ninth doesn't.

1. The ninth lies. The network should move.
2. The ninth is honest, and has yet to upgrade. Later three others are down. Promise 2 owes a list to the six, which they can't make if the network has moved.

So a move past a member gives up promise 2 for it, and only operators can order that. `status` warns as soon as six offer the newer version, and names each member whose offer the newest list lacks.

### Advice is about the past

A link can break, or a list can be signed elsewhere, while an answer is on its way to the operator. Whoever gave the answer saw the same as in a run without that.

"Safe to reboot" thus says how recent a fault it may have missed. That is 14 s at hourly periods: one ping's interval, the time for its answer, and a report. A link's width is known only from the last round's votes.
The test is `a_break_that_the_advice_misses_is_within_the_time_that_it_states`.

`handover install` can't tell an outage of all, in which a withdrawal must be taken, from its own host's being cut off while the others name the hand-over. It installs the hand-over in both, and says that this is not checked.
The test is `a_withdrawal_that_comes_too_late_does_not_pass_though_no_authority_answers`.

### A capability that is falsely claimed

One relay announces a capability, and an app requires it.

1. The relay is honest, and the first to upgrade. The app is owed its path.
2. The relay is hostile, and runs the same software. It should get no more paths than its weight earns.

It passes every test in both runs, so the lists are the same, and a client does the same. It can spare the second only by refusing the first.
An app should require only capabilities that are common. The test is `a_relay_draws_no_more_paths_by_claiming_a_rare_capability`.

### What a range's budget can't know

A thousand hosts of one /48 ask for room, each with a key that answers there. In one run the last is honest and the others are one neighbour's, and in another only the first is honest.
An authority sees the same in all such runs. So whatever its order, in one of them the honest host waits for all the others.

An authority has lost its disk, and a range asks for room. In one run it had accepted an upload of that range from a lying origin, which tells nobody. In another it had accepted none.
It sees the same in both, so it either grants that room twice, or refuses a range that has spent nothing.

## An open bug whose fix has a cost

It can be fixed. What follows is the price, and no proof.

### The pace of a client's tries

A server that fails sees how often a client comes back. A client without a usable list can build no circuit, so it must come back soon. The millions that have one must not, or they would swamp the servers that are left.
One pace for both would hide which is which, at the cost of either slower recovery or more load in an outage. The test is `the_pace_of_tries_does_not_show_whether_a_list_is_held`.

## Where time must give way

Here six honest authorities are connected, and still wait. Each proof gives a second run that looks the same to them, in which going on would break promise 1 or 3, or stop publication until operators act.
The tests play the harmless run, and are expected to fail.

Each wait in this table needs three other authorities to be silent. The promises name only two liars and three that are down or cut off, and each guards against more than that.

| Wait | It happens after | It guards against two liars and |
|---|---|---|
| [A reboot in the round](#a-reboot-in-the-round) | One reboot | Three that are cut off, and a whole disk that goes back to a snapshot |
| [A lost disk](#a-lost-disk-among-the-last-six) | One lost disk | Three that are cut off, and that loss |
| [A change of owner](#a-change-of-owner-without-birth-times) | That change and a reboot, on a file system that can't tell files from their copies | Three that are cut off, and a restore of both folders |
| [A dead holder](#a-seat-whose-other-holder-is-dead) | A hand-over whose leaver is silent too | Four members of the old committee that are cut off |
| [A pause](#a-pause-while-the-peers-are-off) | One paused machine, while three more are switched off | Four wrong clocks, and three reboots |
| [Expired keys](#a-hand-over-in-a-list-whose-keys-have-expired) | A replaced hand-over, and an outage that outlasts the signing keys | A lying newcomer, and four more expired keys in their hands |
| [Two voidings](#a-pledge-between-two-voidings) | A pledge that is signed anew between two voidings | Three that are cut off with the earlier network file |

### A reboot in the round

One of the last six, X, reboots during a round or within a skew before its cut. The round then has no list. The others are D, E, F, L and M, and three are silent.

1. The three may be down, and X may have said nothing. Promise 2 asks for a list.
2. L and M may lie. X has decided a document with them and the three, on clocks a skew fast. Its machine then came back on a snapshot from before the round, and the three were cut off.

X has the same disk in both, and nobody tells it of that decision. If it takes part, the second run has two documents. Without the snapshot the proof fails: an authority whose disk could never go back might sync each step there, and go on.
The rule adds a grace to the skew, since X's own clock may have been wrong: 12 s in all, or 2.5 s at a period of a minute. The test is `a_reboot_at_the_cut_among_the_last_six_costs_no_period`.

### One or two thin links

One or two authorities take in far less than a burst of uploads brings, and so many others fail just before the cut that the round needs them. The list is late if their links can't carry the uploads' names and the change by the deadline.

1. Their links may be thin. To be on time, origins had to refuse most of the burst.
2. They may be liars that read slowly, and nobody else may fail. Origins that waited for them would let one liar choose how many relays get a receipt.

The origins see the same until the others fail, and the receipts are given by then. So unlike the other cases here this is a choice, of receipts beside a liar over the deadline after three failures.
The tests are `two_thin_links_are_kept_level` and `one_on_a_thin_link_costs_no_deadline_after_nearly_every_relay_has_uploaded`.

### A lost disk among the last six

One of the last six comes back with an empty or old disk. The list waits until a seventh returns, or its operator gives up on them.

1. The three silent ones may be down, and nothing may be missing. Promise 2 asks for a list.
2. They may be cut off. Before the loss it gave a receipt with them and two liars, who now deny it. Promise 3 forbids a list without that upload.

It hears the same in both, and so do the three honest authorities that it reaches. The same holds for two lost disks beside two silent authorities.
Seven stamps would save the upload, but no receipt could then be given with three down. The test is `one_of_the_last_six_that_has_lost_its_disk_publishes`.

### A change of owner without birth times

One of the last six is stopped, has the owner or mode of its key files changed, and reboots. Its file system tells neither birth times nor generations of files. It counts as lost, and the list waits for a seventh.

1. Nothing else may have happened. Promise 2 asks for a list.
2. Both folders may have been put back with `cp -a` before that change, and lack an upload that it stamped with two liars and the three that are silent. Promise 3 forbids a list without it.

Its files have the same bytes, inodes, times, owners and modes in both, and its five peers say the same. Where files have a generation, as on ext4, the authority reads it and doesn't wait.
The test is `nor_is_it_without_generations_either`.

### A seat whose other holder is dead

A newcomer's leaver is silent, and so are three other members. The list waits until one of them returns, or the newcomer's operator gives up on them.

1. The four may be dead. Promise 2 asks for a list.
2. They may be cut off. Just before the cut they gave a receipt with two liars, who now deny it. Promise 3 forbids a list without that upload.

The newcomer and the three honest members that it reaches hear the same in both, and none of them has the upload. After a voiding has undone a hand-over, the same holds for a leaver whose newcomer is silent.
For a newcomer, the proof needs members to go on stamping after they have released the hand-over. A design that stopped receipts at the release, and sent the uploads with it, would escape it.
The tests are `a_newcomer_whose_leaver_is_dead_publishes_while_three_others_are_down` and `six_with_a_leaver_publish_while_its_void_newcomer_and_three_others_are_down`. `a_newcomer_that_goes_on_without_a_sixth_peer_can_break_a_receipt` plays the second run.

### A pause while the peers are off

The system clock of one of the last six gains a day on its monotonic clock. At least three of the other five have just booted, and their disks last knew the old time. All five tell the new time. It raises an alert, and no list is on time until it is restarted.

1. Its virtual machine may have been paused for a day. It should follow.
2. A bad time server may have stepped its clock and those three, while the other two lie. If it follows, the six sign tomorrow's list, which outranks every true one until operators void it.

No honest clock has run through the step, so nothing shows how long that took. The wait is the same if the peers ran through the pause and then rebooted. This argument doesn't cover that case, which is a known issue.
The test is `one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_rebooted`.

### A hand-over in a list whose keys have expired

After an outage that outlasts the signing keys, three of the last six hold a replacement for a hand-over. Two members and the first hand-over's newcomer show them a [lapsed](the-protocols-rules.md#keys) list that records the first. The three wait for a seventh.

1. The replacement may have come too late, so that the list is true.
2. It may have come in time. The two lie, the newcomer has no seat and may lie too, and they made the list with expired keys. Taking it would seat a third liar.

Only the silent members could tell these apart. The test is `one_whose_replacement_came_too_late_takes_a_lapsed_document_among_the_last_six`.

### Receipts after many gaps

While each document follows a missed period, none becomes final. Let F be the last final height. A rival chain can revoke a key at F + 1, which voids its certificates from F + 5 on. A certificate of F + 4 expires at F + 16, and the chain grows by one with each gap.
Both rules are the merge's. So after some number of gaps no batch is sure to be listed, and an origin must refuse. That proves only that some limit exists while the merge has these rules.
The present one is seven gaps, and these rules [would allow three more](../bugs/no-receipts-after-four-gaps.md#why-a-limit-remains). The test is `an_upload_gets_a_receipt_after_seven_lists_that_each_follow_a_gap`.

### A pledge between two voidings

After a voiding, one of the last six signs its pledge to a hand-over anew, before any naming of that is final. A second voiding follows, and its five peers deny the naming. It sits out until it has a recent list.

1. The three silent members may be down. Promise 2 asks it to go back to the old committee.
2. They may be cut off with the earlier network file, and have released the period too. With its release and those of two liars, the new committee signs a list. If it went back, the old one would sign another.

This shows only that it can't go back. Its peers could follow it into the new committee, but would then carry out a hand-over that operators may have withdrawn, and no rule for that has been tried.
The test is `a_pledge_that_was_signed_anew_between_two_voidings_costs_no_vote`.
