# The servers' rules in release 0.6

[The manual](../../docs/constants.md) gives the limits that a user meets. This entry keeps the detailed rules behind them in one place, for whoever changes an authority's queues, a cache or an archive.

Each limit that two parties can compete for is divided, so that whoever asks for too much loses only their own share. Peers have a share for each seat. Outsiders are told apart by *address*, which is an IPv4 address or IPv6 /64, and by *range*, which is a /16 or /32. Each row of the first four tables names the test of its worst case.

## Uploads, among those who post them

Some limits are divided by a fraction. A range may then hold up to that fraction of what is still free, and an address a quarter as much.
"1/64: 253 and 64" means that a range gets 253, and an address 64, when nobody else asks. Past its share an upload gets 503, and the relay tries the next authority.
A test network divides nothing by address. The tests are in `crates/protocol/tests/protocol`.

| Limit, at each authority | Size | How it is divided | Test |
|---|---|---|---|
| Uploads open | 16,384 | 1/64: 253 and 64. Hanging up frees no place | `two_hundred_ranges_that_keep_uploads_open_leave_room_for_another` |
| Those of them that need probes | 384 | 1/4: 77 and 23. The last 96 go one to a range | `fifteen_ranges_of_silent_newcomers_leave_a_probe_for_another_and_listed_relays_need_none` |
| Further probes, for listed relays | 128 | One for each key, and 1/4 by the range in which it is listed. The last 32 go one to a range | `a_listed_relay_can_move_while_25_ranges_post_silent_newcomers` |
| Its *quota*: descriptors passed on between two documents | 32,768, or four for each entry if that is more | 1/64, apart from the reserve. A descriptor counts once, however often it fails | `a_hundred_ranges_leave_room_in_the_quota_and_an_address_gets_a_256th_of_that`, `an_upload_that_finds_no_quorum_is_charged_once` |
| The reserve in that quota | Two for each entry | Each listed relay has one new key or address, and its retirement | `a_listed_relays_new_key_and_its_retirement_have_a_reserve` |
| New relays between two documents | 500, or one for 16 entries if that is more | 1/8: 56 and 16 | `an_origin_takes_500_newcomers_between_documents_and_16_of_them_from_an_address` |
| Retirements of unlisted keys between two documents | 16, and 8 more for ranges that have sent none for 168 documents | 1/4: 4 and 1 | `an_origin_takes_16_retirements_of_unlisted_keys_and_one_of_them_from_an_address` |
| Its *window*: the descriptors in batches under way | 48 kB, or as much as got prompt receipts in the last second if that is more. It is less if the links carry less. Uploads that need probes have a second window | The rest wait, for 10 s at most. Ranges get equal bytes, and their addresses take turns | `a_short_upload_goes_before_the_long_ones_of_other_ranges_and_addresses_take_turns` |
| The first place in that window's queue | Two uploads for each entry, between two documents | A listed relay's retirement, and a change that its allowance pays for, go before all others at their first try | `a_flood_of_150_ranges_keeps_out_no_long_retirement` |
| What its peers will stamp for it | It uses only half, so that even under a flood it gains room for 12 kB each second | As the window is | `ranges_that_come_one_after_another_do_not_use_up_an_origins_share`, `an_origin_goes_by_the_peer_that_has_given_back_the_least` |
| New revisions, and uploads that change nothing, between two documents | 16 each | By key | `a_key_says_again_what_is_listed_in_16_descriptors_between_documents` |

## Uploads, among peers

Each peer has each of these to itself. The rates grow with a list of over 8,000 entries, or a period under 60 s.

| Limit, for each peer | Size | Past it | Test |
|---|---|---|---|
| Descriptors passed on between two documents | Its quota, as above | The batch is refused | `an_origin_passes_on_32768_descriptors_between_documents_or_four_for_each_entry` |
| Retirements of unlisted keys among them | 48 | Not accepted | `each_peer_has_room_of_its_own_for_48_retirements_of_unlisted_keys` |
| Descriptors waiting for probes | 16,384, of which 512 are probed at once. No origin waits for another's probe | Not accepted | `an_origin_has_16384_descriptors_waiting_for_probes_at_a_peer` |
| Uploads accepted and not yet certified | A sixth of a range's budget, or one upload | Not accepted | `only_the_certificate_of_that_very_upload_frees_its_origins_share` |
| Its *share of stamps*: the bytes of its uploads that we stamp | 24 kB for each second left until two graces after the cut | The stamp waits | `an_origins_share_shrinks_as_the_cut_nears_and_the_rest_is_stamped_for_the_next_period`, `a_restart_gives_an_origin_no_new_share` |
| New relays stamped for one cut | Twice what an origin takes | Not stamped | `a_thousand_newcomers_of_one_origin_are_stamped_for_one_cut` |
| Uploads stamped between two documents that are listed already | Its quota, counting each date | Not stamped | `an_origin_has_no_more_listed_uploads_stamped_between_documents_than_its_quota` |
| Certificates waiting for that share | 2 MiB, for 10 s | Dropped; the origin sends them again | `two_mebibytes_of_an_origins_certificates_wait_for_its_share` |
| Stamps that we hold back for it | The last 256, for 10 s | Dropped; the origin sends them again | `the_last_256_stamps_of_an_origin_are_held_back` |
| Certificates that we fetch because it told us of their uploads | Four times its share of stamps | Left until a vote names them | `a_peer_has_four_times_an_origins_share_fetched_from_it` |
| The uploads that it tells us of: its *roll* | 16 for each entry. We ask for 512 at once | The same | `a_peer_that_tells_of_what_does_not_exist_holds_up_no_other` |
| Uploads that we recover from it as we catch up without being lost, and that fewer than three peers name | One more share of stamps | Not recovered | `of_what_only_two_peers_name_it_recovers_a_share_from_each` |

## The round, among peers

Each peer has a connection for each of three lanes: the round, uploads, and what is fetched. The tests are in `crates/protocol/tests/protocol`, and
beside the authority's `link` and `inbox`.

| Limit | Size | How it is divided | Test |
|---|---|---|---|
| The link | | Equally among connections, by TCP | `junk_that_fills_all_three_of_each_liars_lanes_costs_no_view` |
| The protocol's thread, and so signature checks | | The lane that has had the least time goes next | `a_costly_flood_gets_no_more_time_than_another_busy_source` |
| A message | 24.25 MiB for a vote or catch-up answer, 96.25 MiB for a document, and otherwise 256 KiB | One at a time on each lane. A longer one closes the link | `each_kind_of_message_has_a_limit_on_its_size`, `a_message_past_the_limit_closes_the_link_before_it_is_read` |
| Messages read and not yet handled | 512 KiB, or one message | For each lane, which then isn't read | `a_flood_waits_in_the_network_and_holds_up_no_other_lane` |
| Messages to send | 4 MiB waiting, and 2 MiB unacknowledged, or for uploads what the link carries | For each lane. The oldest are dropped, and the protocol repeats what matters | `a_peer_that_never_acknowledges_holds_bounded_memory` |
| Messages kept | The latest at each step, three votes, and one of each kind for the next round | For each seat | `only_a_seats_latest_vote_is_kept`, `of_messages_for_a_later_round_a_peers_last_of_each_kind_is_kept` |
| Votes that come as bits, and that we rebuild from the roll | One in each view | For each peer | `one_brief_of_a_peer_is_expanded_in_a_view` |
| Merges | One in each view, and one ahead of the first proposal | Each view has one leader | `a_lying_leader_causes_one_merge_however_many_proposals_it_sends` |
| Documents decoded | One each grace, and none for four views after a useless one | For each peer | `a_peer_that_sends_a_useless_document_is_asked_for_no_other_in_four_views` |
| A peer's document, while six are voting on ours or the next isn't yet overdue | We decode no more than the length of ours, or 4 MiB, or the limit that three have vouched for. One that six have prepared is read whole once three peers have given it at length, or after the deadline | For each answer | `while_six_vote_on_its_document_a_peers_word_alone_makes_it_expand_no_huge_one` |
| Answers | A document, a catch-up answer, a set of signatures, each vote and each part of a document, once a grace | For each peer | `a_peer_draws_one_copy_of_a_huge_vote_each_grace_and_not_on_the_rounds_lane`, `only_a_member_is_told_what_it_holds_and_once_a_grace` |
| Messages that we repeat when it reconnects | Once a second | For each peer | `a_peer_that_keeps_hanging_up_is_sent_its_vote_once_a_second` |
| Things asked for | 4,096 at once, and 256 to catch up | For each peer | `one_peer_is_asked_for_4096_things_at_once` |
| Proofs of lying | 8 | For each authority accused | `one_proof_a_period_is_kept_against_an_authority_and_eight_in_all` |
| Lookups of host names | One at a time. After half a second, or a failure, the name's last addresses are dialled | For each name | `a_silent_name_is_looked_up_once_however_many_ask_and_delays_no_other` |
| Handshakes | 256, each for 15 s | The busiest address loses its oldest | `idle_strangers_keep_no_peer_out` |

## The public port

The HTTP page has the order of replies and the shares. The tests are in `crates/server` and `crates/net/tests/accepting.rs`.

| Limit | Size | How it is divided | Test |
|---|---|---|---|
| Connections, long polls among them | 4,096 | Clients, tested caches and fallbacks are three equal pools. In a pool the heaviest range loses first, and in that the heaviest address | `one_address_cannot_close_the_port_with_requests_that_wait_on_the_server`, `a_pool_keeps_its_place_against_any_number_of_ranges` |
| The link | `capacity` | By the shares | `a_range_that_floods_in_any_class_takes_nothing_from_a_wave`, `one_host_with_tiny_pulls_does_not_take_every_place` |
| The processor | As measured | By the shares | `one_range_cannot_take_all_the_key_agreements_for_pulls`, `one_address_may_have_a_long_line_and_another_range_passes_it` |
| The line of questions | 30 s | By the shares | `the_line_ends_at_half_a_minute` |
| Clients that watch for a late list | 65,536 | A /16 or /32 may hold as many as are still free. The others poll | `one_range_has_half_of_the_watches_at_most` |
| Questions that wait for a turn or for a delta to be built | 65,536 | A /16 or /32 may hold as many as are still free, and all unproved addresses together an eighth of that | `one_range_has_half_of_the_seats_at_most`, `questions_that_wait_for_a_build_leave_room_for_another_range` |
| Opened questions that are remembered for repairs | 32,768, each for 10 s | The oldest is forgotten first | `a_repair_passes_the_line_even_seconds_after_its_reply` |
| A pull's hold on its body | 10 minutes | For each pull | `a_pull_that_is_renewed_for_ever_ends_after_ten_minutes` |
| A pull's place in the queue | Two bodies' worth of bytes | For each pull, which then goes to the back | `a_pull_that_never_ends_does_not_keep_the_front_of_the_queue` |
| An authority's page, status, metrics, evidence and log | 20 requests a second each | By what each range has had in the last 4 s | `twenty_ranges_that_flood_leave_room_for_another_and_for_a_neighbour`, in the authority's `allowance` |
| Agents' questions that an authority passes on | 20 a second to each member | The same | `questions_go_on_only_to_members_and_only_so_many_to_each`, in the authority's tests |
| Clients' questions that a cache passes on | One a second to each member | The same | `a_flood_through_a_cache_reaches_each_member_once_a_second_and_leaves_others_a_turn` |

## The order of replies

Streams and datagrams are paced together, to the server's capacity or to the speed of its processor, whichever is less. The server measures that speed itself, so a limit on its share of a core needs no setting.
Waits and shares count a reply for what it takes of the scarcer of the two. Replies go in the order below, and each row gets an eighth even when those above could take everything.
While a tenth of a second of deltas waits, snapshots get nothing, until the first of them has waited 20 s.

| Replies | Refused, with 503 `busy`, if the wait would be over |
|---|---|
| Receipts, testimonies, answers to probes, status and other short replies that are no download; heads for `/v1/next/`, and for other servers | Never |
| A new document for another server, which is a fallback, an authority, or a listed cache that passes its test downloads. Also an authority's test download | 2 s. Fallbacks and authorities are never refused |
| The same as a snapshot | 60 s, with the same exception |
| Heads and refusals for clients | Never |
| The first pieces of a pull, and repairs of a reply | 30 ms, or 2 s with a token |
| The line: other short replies by datagram, and sealed ones on a stream whose client will wait | 30 s for a client that joins, 2 s for a padded question with a token, and otherwise 30 ms |
| *Small* ones on a stream: a delta of at most 16 KiB, or 12 KiB of anything else | 30 ms |
| Longer deltas | 60 s |
| Snapshots, their ranges, and texts | 60 s |

The last two rows are *large*. The head is sent at once, so a client that finds a shorter wait can hang up. A connection that asks for another range within 1.5 s keeps its place, as a pull does, until it has had twice the body. A short range from past the start joins its body's row if it can't go as a small one.
They go in order of arrival. In a long line, though, each byte of a snapshot counts as arriving when a line of 200 kB/s would get to it, but later by no more than the promised wait was over 2 s. So in a crowd everyone's early bytes go before anyone's late ones, and a slow line is seldom idle.
That depends only on where a byte lies in the snapshot. It is the same for pulls and streams, and nothing that a client says of its line or its round trip moves it forward.
A server that hasn't caught up answers clients with 503 `catching up`.

**Shares.** Each range of addresses has a share of the link: 6/128 for a host (or IPv6 /64), 7/128 for a /24 (/48) and 8/128 for a /16 (/32).
It may take 1.5 s of that at once. If it takes more, its replies move to a separate queue, which gets only the share and whatever nobody else wants.
So a flood waits behind itself, yet many clients behind one address can use all of an idle link. A large reply is never put aside halfway, and its range's next one waits until the share has made up for it.

Other servers are known by their addresses, so each should connect from the one that it listens on. What they get in the first three rows is counted apart from clients' downloads, their own included.
The connections of up to 1,000 of those addresses, the network file's first, wait to be accepted in a queue of their own. An authority serves them on a thread of their own too, so that no crowd delays a new list. While datagrams lie unread, other connections are accepted one at a time, in turn with them.
Fallbacks and authorities at one address have a host's share each, up to half of the link.

Anyone can forge a datagram's source, so all datagrams without a token
share 17/32 of the link. Offers and refusals by datagram take at most a quarter, of which knocks get what padded questions leave. Answers to probes take a twentieth. The packets that open and close connections are sent by the kernel
whoever causes them, and are counted for up to half of the link.

**A full processor.** Reading datagrams and making offers come first, and replies are worked on for about a millisecond at a time. If datagrams come faster than they can be read,
replies still get a quarter of the time. That rises to seven eighths as the line grows to 3.5 s, and the kernel then drops what isn't read. Joins and pulls have buffers of their own, so new questions are lost first.

Forged datagrams from absent addresses of the server's own subnet can block its answers to datagrams without a token, for that /16 (/32) and about one other in 64.
Those clients turn to TCP. A router that drops such sources prevents it.

## Limits of a request

| What | Limit | Past it |
|---|---|---|
| Request line and headers | 16 KiB | 431 |
| Request body | 16 KiB | 413 |
| Time to send a whole request, or to stay idle | 10 s | The connection is closed |
| Time to make room for more of a reply | 10 minutes | The same |
| Time for a reader that keeps acknowledging to make room for more | 10 minutes | The connection is closed |
| Connections | 4,096 unless an authority sets more, and half the limit on open files | The range that holds the most loses some, whatever they are waiting for |
| Old documents being sent as text at once | 4, and one for each /16 | The request waits, and replaces the oldest reader once that has had 5 s. If its own /16 keeps it waiting for 5 s, it gets 503 |

Fallbacks can always have a third of the connections, and tested caches another third. An authority has half as many again for those two alone. A client that closes its sending side after the request still
gets its reply, up to 0.4 s later, but a long poll then ends at once. A flood that fills the incoming link, or the core, has to be stopped before it reaches the server.

## A monthly cap

With `monthly_traffic`, the cache spreads its cap over the month, whichever day your provider starts that on. It gets a *share* of the cap every 24 periods,
at a random time of its own, so capped caches take turns and don't all leave together. It saves unused shares, up to 5% of the cap.

| When | The cache | `/health` |
|---|---|---|
| Some of its shares are left | Serves as usual | 200 |
| They are spent | *Rests*: it answers no probes, so it loses `Running` and clients go elsewhere. It still serves whoever comes. It returns once new shares have paid its debt | 200 |
| Its debt reaches 10% of the cap | *Closes* until a share lowers the debt. It stops following, and closes its public port. Only a private port still answers | 503 |

The cap also limits `capacity`, so that even a flood of downloads can't run up that debt before the cache has left the list. With hourly lists the limit is 11,111 kB/s for each TB, and the log says when it applies.
A listed cache closes only if a list without it is late, or if junk arrives faster than that. A fallback can't leave the network file, so give it a cap that it won't reach.

A cache that always has more clients than it can afford uses about 80% of its cap. The rest is kept for rushes.
After a flood, a rest can last for days. A cache that rests for 24 documents is dropped, and must earn its listed capacity again.

It counts both directions of its public port and its own requests, loopback included, with an estimate for packets' headers. It can't see packets that TCP sends again, those that come while it is closed, what a proxy serves from its own store, or other programs' traffic. Leave room for those.
Traffic from before the cap was first set doesn't count. A changed cap applies from the current share on.

Only time that the cache has run earns shares, so neither a restart nor a wrong clock gives it more. It keeps the count in a file `traffic` in both `keys` and `data_dir`, and either is enough.
A kill forgets at most the last second or so of traffic. Its metrics, after `lanternway_traffic_`, are `cap_bytes`, `month_bytes`, `balance_bytes`, `resting` and `closed`. To clear a debt, stop the cache and delete both files.

## How a cache follows the list

A cache keeps a request for the next document open at four other caches and up to two authorities, all drawn afresh each time. An authority has
at most about 96 such *followers* while documents are on time, however many caches there are. From two seconds after the cut, a cache that lacks the document also asks other caches, less and less often. Once a document is past its deadline, the cache also asks
every authority in turn, and keeps a request open at one until the document comes. So bad caches can delay it only a few seconds more.

For each new document it then builds the delta from each of the last 168, shortest lag first, and then the two steps from each older one. A delta that a client asks for goes ahead of the others.
Once a document's replies take 200 MiB, the rest are built only on request. First steps are built once, and may take 200 MiB in all. Past that, their clients get the snapshot. So do they for some minutes after a start, until their first steps are built.
For clients that finish an earlier download, it builds updates to older lists on request.

## How a cache starts

A cache answers clients with 503 until it holds the current document and the twelve before it. During an outage it asks every authority
and up to 27 caches, and then serves the newest that it has found. If nobody answers, it keeps asking. It opens without some of the twelve only if an authority or a fallback
lacks them too, or it has tried for a whole period. It also answers 503 while it holds the next document and lacks the one in use.
A source that says `busy` has a newer document, so the cache waits for three such authorities, and for anyone else for 30 s.

It then fetches the rest of its 770 documents, newest first. Authorities have only the last 168, so the others come from caches. Until it has a whole bucket of lags, those clients get a snapshot.

An empty cache asks an authority for a *feed*, which is the newest snapshot and the deltas to the twelve documents before it, in one reply. A server feeds as many caches at once as its `capacity` allows in 3 s, and at most eight. A cache that serves clients takes any that would wait under 3 s for its link.
The others are referred to two caches that are drawn from the list, and then to those being fed, which an authority goes on naming for 30 s. Each cache passes its feed on as the bytes arrive, so a crowd of empty caches forms trees that all download at once.
Unchecked bytes go only to caches that ask for a feed, and never to clients. A cache that gets false ones blames nobody, and asks again. Anyone can ask to be fed, and so have others referred to it. If the two listed caches fail it too, that costs a cache 10 s: one that has no document 10 s after it was first referred also asks the authorities for a snapshot, and after 30 s it asks for no more feeds.
For the next hour, a cache that was referred asks only caches for the rest of its history. A server behind a proxy that isn't named can't see who asks, and so refers nobody.

A disk that looks current proves nothing, since a host may boot with the time of its shutdown. So the cache first waits for a document or an authority's answer.
If a whole search brings neither, it opens, and lets proxies keep nothing as the document in use until it has heard.
It is enough that its document was current when that search began, and is still usable.

A reply is given up only if 64 KiB of it take over a minute. Snapshots are read one or two at a time, so a slow link costs only time.

## Passing on the time

A client that may ask only this cache can doubt the time, which only the authorities settle. So the cache passes such a question on to the member that it names, and returns the signed answer.
It sends on only the client's nonce. It asks each member once a second at most, after a burst of six, and past that answers 503, first to the address ranges that have asked most. So 400 caches bring an authority 400 questions a second at worst.

## What a cache stores

`data_dir` holds the last 770 documents, which is 32 days of hourly ones, each in a file `PERIOD.snapshot` that is written atomically. The last document before each of the four longest gaps of over 12 periods stays as `PERIOD.before-NEXT`, in case all later ones are voided.
About one in fifty holds a snapshot. The others hold a delta from such a snapshot, their *base*, for as long as that is under a twelfth of its length.

| Bytes | Content |
|---|---|
| 19 | `lanternway archive` and a line feed |
| 1 | The format: 2 for a snapshot, and 3 for a delta. Format 1 is still read, and is a snapshot with no checksum of the header |
| 32 | The network's identity |
| 8 | The parent's period, big-endian, or 0 |
| 32 | The SHA-256 of all that follows the next field |
| 32 | The SHA-256 of all the above |
| 8 and 32 | Only in format 3: the base's period, and the SHA-256 of its snapshot |
| rest | The snapshot or delta, with its annex |

A base is always in two files, so the loss of any one file costs no other document. The second is `PERIOD-DIGEST.base-1`, and `PERIOD-DIGEST.base-2` takes the place of the document's own file when that goes.
With each new document, the cache checks the base that it uses and one other, and writes a damaged copy again.

A damaged, unreadable or deleted file is logged and fetched again. A damaged file, and the document of a void period, is kept as `PERIOD.snapshot.damaged` for 770 documents. A file of another network or a later format stops the start. If the disk is
full, the cache logs the error and serves its newest two documents from memory. It does the same, and goes on following, while a read or a write hangs. A client whose delta would need a hanging read gets a snapshot. Its page names the disk once that has lasted five seconds.
When the disk works again, the cache stores those two and fetches the ones that it dropped. Each delta is decoded before it is stored.

A cache keeps even a list whose keys had lapsed when it came, but holds none of that list's new hand-overs against later ones. The file `doubt` then has the list's period and the last epoch that is sure. No document is stored until that file is. If it can't be read, no stored hand-over counts as sure.

If a source's delta doesn't fit, the cache asks that source for a snapshot. If a document's `parent` line then shows that the cache holds a second list of a period, it logs an error and replaces that list, and so on back to where the chains parted. The file `split` has the text of the last one replaced, for `audit split`. The cache's page shows a problem for as long as that file is there.

Texts are sent from temporary files in the same folder, and checked as they are read. Damage to one cuts that reply short, and the next is whole.

## What an archive fetches

It asks every authority and fallback for each new list, eight times a period and at least every 30 s. So it also gets a list that is later passed over,
and both lists of a split, if any of those servers has them. Only one of them sends the first snapshot. The others show by their signature lines that they have the same list, and replies that differ only in their signatures are decoded once.
After a start or a broken link, it asks each in the same way for twins of the last 168 lists that it didn't see there, one at a time and at the same pace. A cache that has replaced its twin by then no longer serves it, and reports it on its own page.
It stores a list only with a quorum's signatures, votes only if the list names them, and uploads only if those votes do.
It takes a list from more than a period ahead of its clock only if three authorities offer one as late.

It fetches whatever it lacks behind its newest list, back to the network's first. It *owes* the votes of the 48 periods before its first start, and all later ones. Each is due within 48 lists, and those that are due first come first.
The authorities keep them for 120 lists more, so neither a liar nor a broken download loses them if the link carries a period's votes in nine tenths of a period. It gets older votes when nothing else is due.
That was simulated. Each server is asked by itself, so a slow one holds up no other.
Servers join a download one at a time, so that a slow link carries each item about once. The second joins after a 32nd of the time until the item is due, or after twice the time that its own last download took if that is more. Each further one waits twice as long, but its own slow downloads never hold it back for more than 24 periods.
One that is no faster after a period gives way again, until nearly half of the item's time is gone. A fallback holds up only other fallbacks. A reply of up to 16 MiB is waited for while each 64 KiB of it come within 63 s. One that is silent holds up others for a period at most.
A server that fails is asked again within an eighth of a period. One that denies having something is asked at least once a period until that has expired, and then once in 168 periods. `--also-from URL` names a further server, such as an older archive, which may have holes of its own.
Copying that archive's folder is much quicker, and brings its old twins too. The votes behind a list whose parent is missing can't be checked, and aren't kept.

After a voiding, restart it with the new network file. It keeps the void lists, and serves them no more. `audit split --saved` still finds them, given the old file.

## An archive's health

| `/health` fails while | Then |
|---|---|
| It can't write, or has no usable list | Look at its log |
| It is searching for a list, or for votes that it owes, other than the newest list's | Wait, if it has just started. Otherwise mend its link to the authorities before they drop them |
| Its folder or `archive.toml` has been removed since it started | Copy a backup into the folder, and restart it |
| A signed list is ahead of its clock | Set the clock. If that is right, the authorities' clocks are wrong |
| It holds a split, or a final list that the newest doesn't build on | See two chains. A voiding of those periods ends the alarm |

A search has ended once every server has been asked, and six authorities and every `--also-from` server have denied having the item. So an archive with holes that reaches no authority stays unhealthy, and calls no answer complete.

## An archive's limits

| What | Limit | Past it |
|---|---|---|
| A query | 2,048 bytes, with no unknown or repeated parameter but `flag` | 400, with an `error` |
| A page | 500 relays, and 20,000 for `limit` times `history` | The same |
| A table of totals | 100,000 lists | 400 |
| Former relays searched for one page | 100,000 | The page ends early, perhaps empty, and has a `next` |
| Downloads being made, those of more than 768 KiB being sent, and other replies being made | Two of each for each of 16 lanes. A /24 or an IPv6 /48 is in one lane | The request waits, and after 10 s gets 503 |
| Any other reply of more than 768 KiB | It is sent as a download | 503 at once |
| Cores for replies | Two for downloads, and two for the rest | The same |
| Time to send a request, or to read a reply | 120 s | The connection is closed |
| Connections | 512 | The range that holds the most loses some |

## An archive's failures

| After | The archive |
|---|---|
| A kill or a power cut | Has every list that it had served, and fetches the rest |
| A full disk | Goes on serving lists, fails `/health`, and catches up once there is room. Queries get 503 while the index can't be written |
| Damage to a file, or its loss | Renames it to `NAME.damaged`, and makes it again from a parity file, or fetches it. It checks each file that it reads, all lists at a start, and the files of 512 periods in each period |
| The removal of its folder | Makes it anew, fetches what servers still have, and fails `/health` until it is restarted |
| Damage to `index.redb`, or its removal | Makes it again from the lists. It checks the whole index at a start, and each page that it reads |

Each 64 files, which is about 30 periods, share parity that is three times as large as the largest of them. It makes up for any two. A file that is fetched when the authorities are about to drop it gets parity within a period.
If three are lost together, each costs up to seven lists or one period's votes, and together they can cost the rest of a run of 512 periods. Once the authorities have dropped them, only a backup or another archive can bring them back. So it is with a stop of more than a week, or of two days while the authorities run release 0.5.1.
Files are never changed, so `rsync -a --exclude index.redb history/ backup/` is a whole backup even while the archive runs. Files that are copied back are taken up at the next check or start.

`audit chain --saved backup --to 1` checks a backup, given the archive's oldest period in place of 1. It fails if any file there names a list or a file of votes that is gone, or if parity had to stand in for a file that it read.
It also expects the votes of each list but the newest, and is not checked if any are missing. If the archive never had the votes of its oldest lists, or has a known gap, give the first period after that as `--votes-from`. Without either option it expects them from the oldest that it finds, and for the last 36 lists in any case.
A backup that has lost its newest files, and all that name them, is the same as an earlier backup, so no check can tell the two apart. The audit therefore says up to which period it has checked, as `newest` in its JSON. Compare that with the archive's.

## Which files an archive writes

The writer first stores a list as a delta from the nearest one on its shelf, or else as a snapshot. Then it sees to it that these files exist, with lists in order of period and digest:

| List | Has |
|---|---|
| Each but the first | A delta from the one before |
| The first two, and the first of each shelf | A snapshot |
| Otherwise, the first at or after a multiple of 64 periods, or else of 8 | A delta from the first list of the last such run of periods that has any |

While older lists are coming in, a list next to a hole gets only the delta from its parent.

When the writer checks a shelf, it makes again a parity file's only missing member, and up to two of a recovery file's. For each of the two kinds, a file lacks cover unless it is in one whose members are all there, as they were.
Those that lack it get it in groups of 64, in order of period. A smaller last group waits while its shelf has the newest list, and all its files are of the newest 36 lists.

## An authority's files

Back up the configuration, the network file, `keys`, and the whole offline folder, since the commands keep records beside the identity key.
Back up `keys` again after each hand-over, renewal and revocation, and the network file after each change.

While its disk is full, a running authority serves what it has and sends nothing new. One that starts on a full disk waits. Both go on once there is room for a copy of its records.
Those are in `records.redb`, which is written whole at each start, and `records.changes`, to which later changes are appended. Both are written anew when they hold over twice what is needed and 8 MiB.
If its data or runtime folder is removed or emptied, it exits at the next write there, and its supervisor should start it again. Never restore a virtual machine's memory, since the authority may then sign twice.
The key folder must be writable, and `status` alerts if it isn't. While it has no room for the file `marker`, a reboot counts as a lost disk.

| Damaged | What happens |
|---|---|
| A file in `data_dir` or `runtime_dir` | It is renamed to `NAME.damaged` and treated as lost. An empty `records.redb` is treated as a missing one, and is not renamed. A `records.changes` that is cut short or missing is treated as an older backup. Check the hardware |
| The newest document in `data_dir` | The start waits up to 10 s to fetch it again. If the authority's records rest on a document that is still damaged, or gone, it raises an alert and goes on asking. Once six peers are linked and no server has helped for 30 s, or it is told to go on, it counts as having lost its disk instead |
| A `*.pledge` file in `keys`, which records a hand-over's progress or the revocations seen | It is mended from its second copy. If both are damaged, restore it |
| `marker` in `keys` | It is written anew. After a reboot, the authority first counts as having lost its disk |
| A signing key | It is skipped. If it is the only one, restore it or run `keys rotate` |
| An authority's `sealing.key` | It uses a temporary key, which the next documents name, and raises an alert. Restore the file or delete it, and restart |
| `checkpoint.key` | It signs no checkpoint, and raises an alert. Restore the file or delete it, and restart |
| A cache's key | The cache makes a new one. A fallback must restore its keys, since the network file names them |

### A lost disk

If `data_dir` is lost or old, just start the authority. It loses only its uptime history and past votes. If the key folder is gone too, restore that from its backup. It is a known issue that it also forgets part of what ranges have spent.

Each start writes a new run id to `data_dir`, to the journal, and to the file `marker` in `keys`. All three also count the authority's promises. The data is trusted only if it has the run and the count of its *witness*.
That is the journal, or after a reboot the marker, if it is still the very file that the authority wrote. Anything else counts as a lost disk, which costs only time.

| What happened | Counts as lost |
|---|---|
| A restart, a reboot or a power cut | No |
| `data_dir` moved to another disk while the authority was stopped | No |
| `keys` moved to another disk, or came back from a backup | Only if the machine rebooted too |
| The marker's owner or mode changed, on a file system with neither birth times (`stat` shows none) nor generations, such as some NFS mounts | Only if the machine rebooted too |
| `data_dir` came back from a backup that misses a start or a promise, with or without `keys` | Yes |
| `data_dir` was copied from another host, even to a standby that has run before | Yes |
| Both folders went back to a snapshot of the file system or the virtual disk, across a reboot | It should, but those keep the very files. Peers expose it only if they have seen a later vote or boot. **So empty `data_dir` before the authority starts** |
