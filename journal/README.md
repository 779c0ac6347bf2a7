# Design decisions

Each entry records a problem, the options tried with their figures, and why one was chosen. An entry describes its own time, and a later one may
overtake it. [The manual](../README.md#documentation) describes the product as it is.

## Agreeing on a list

- [All votes of an agreed set name one parent](one-parent-for-all-votes.md). An authority votes again when it learns of a newer document, so that no acknowledged upload is lost.
- [Votes that name descriptors](votes-that-name-descriptors.md). Votes name uploads and not certificates, and uploads spread before the round.
- [What counts as spread](what-counts-as-spread.md). A peer is charged only for the certificates that it gave, so liars can't make an honest vote look too large.
- [A second reading](a-second-reading.md). A stamper's count of a share and its peers' count could drift apart, and that stopped a period.
- [A bound on the round, in bytes and seconds](a-bound-on-the-round.md). How long a liar can make each wait, and the rules that keep the sum under the deadline.
- [No view waits for data](no-view-waits-for-data.md). A leader proposes only what six hold, and votes travel as bits. It replaces heavy votes and previews.
- [A third reading](a-third-reading.md). Void and expired certificates could each cost a period. What is still open.
- [Two cases that promise 2 excused, and merge orders](closing-two-excuses.md). A hand-over that arrives just before a round no longer costs a period, and nor does being behind on a revocation.
- [The round at 80,000 relays](a-round-at-ten-times.md). Most of the time went on fetching certificates, and not on the merge.
- [Should a round follow what changed?](following-what-changed.md). Three incremental steps were built, and each lost to a cheaper pass over the whole list.
- [Rounds open on a quorum's clocks](clocks-and-sitting-out.md). An authority's own clock opens a round, but is held back by its peers' clocks.
- [Clocks that jump together](clocks-that-jump-together.md). How a running authority distrusts a jump, and why operators can declare periods void.
- [Negotiating the merge's version](negotiating-the-merge.md). The version rises when all nine offer it, or on the operators' order.
- [Telling a dead link from a slow one](telling-a-dead-link-from-a-slow-one.md). A new connection is dialled beside a stalled one, in place of a heartbeat.
- [What the simulator found in the protocol](protocol-faults.md). The counter-examples, and the fix for each.
- [Negotiating peer messages](negotiating-peer-messages.md).
- [A healed round ran out of processor](a-healed-round-ran-out-of-processor.md).
- [An authority's CPU at 80,000 relays: 12 s is missed](an-authoritys-cpu-is-mostly-probes.md).
- [Every signed list is final: a path not taken](every-signed-list-is-final.md).
- [Four slow disks stopped the list](slow-disks.md).

## Keys and hand-overs

- [One rule for signatures](one-rule-for-signatures.md). What an authority signs must be checkable by any stock library, with the same result.
- [Offline keys that need no memory](offline-keys.md). An identity key restored from an old copy can still certify a signing key.
- [A revocation must not divide the honest authorities](revocations-that-divide-nobody.md). Whether a signature counts never depends on when it was first seen.
- [A hand-over takes effect on releases, not on a date](hand-overs-need-releases.md). The new committee starts only once six members have left the old one.
- [A hand-over can be replaced until a document names it](replacing-a-hand-over.md). Drafts have a rank, and members confirm one before they leave.
- [Replacing a sealing key](replacing-a-sealing-key.md). Clients learn a server's new key from the document.

## Uploads and admission

- [Budgets by range of addresses](budgets-by-range.md). Each range pays for the bytes that it makes clients download.
- [Dividing the upload path](dividing-the-upload-path.md). A range may hold only a fraction of what is free in each queue.
- [Pacing an origin](pacing-an-origin.md). One fair queue, let out as fast as the link and the share allow, replaces three limits.
- [What a restart recovers](what-a-restart-recovers.md). Uploads are fetched certificate by certificate, and shares outlast a restart.
- [Dividing the whole list](dividing-the-whole-list.md). Neither a former tenant of an address nor a few ranges can shut others out.
- [Retries must cost the peers nothing](upload-retries.md). Why repeated uploads swamped stalled authorities, and what stops that.
- [What a burst of uploads costs](what-a-burst-of-uploads-costs.md). Where the time goes, and why the aim of 12,000 receipts a second was missed.
- [When a relay asks the next authority](when-a-relay-asks-the-next-authority.md). It does so after 2 s, and leaves the first request open.
- [Running beside a real relay](running-beside-a-real-relay.md). The agent answers probes on a port of its own.
- [An agent beside Tor](an-agent-beside-tor.md). The agent runs as Tor's user, since Tor resets its keys' permissions.
- [Two lists of versions](two-lists-of-versions.md). Relay software has its own list of recommended versions.
- [Room in descriptors for capabilities and a second key](room-in-descriptors.md).

## Weights

- [Weight that is earned](weight-that-is-earned.md). A relay's own figure counts for more as it ages, up to its range's share.
- [What an authority votes when it can't tell](weights-without-a-scanner.md). Losing a scanner doesn't cut fast relays down.
- [Liars can't falsify a weight, but they can make it move](liars-and-the-median.md). Why two liars tripled a delta's size.
- [Quiet votes](quiet-votes.md). An authority repeats the listed weight unless it has a new measurement.

## Running an authority

- [When a journal is believed](when-a-journal-is-believed.md). Only on tmpfs, and only if it is from this boot and the latest run.
- [One flipped bit](one-flipped-bit.md). Checksums of our own catch damage that the database misses.
- [What an authority spends](what-an-authority-spends.md). Its processor time and memory at 8,000 relays, and the choice of allocator.
- [What probes cost, and where an authority's memory went](what-probes-cost.md). The same at 80,000 relays, where answers to probes are checked in batches.
- [Waking less often](waking-less-often.md). Probes skip the HTTP client, and batches are spaced out, which saves a third of the processor time.
- [Who is to blame for a late round](who-is-to-blame-for-a-late-round.md). What the status measures each step from, so that a stalled reporter doesn't blame the rest.
- [A health page that stays current](a-page-that-stays-current.md). A small script updates it, in place of reloading.

## Documents and deltas

- [A document and its annex](a-document-and-its-annex.md). What no path needs moves to a second text, which clients skip.
- [Modelling the delta](modelling-the-delta.md). Each field has a statistical model of its own.
- [Parameters that may be zero or negative](parameters-that-may-be-zero-or-negative.md).
- [Each list commits to its ancestors](the-log-of-ancestors.md).
- [One line lets a map client check the signatures](the-parts-line.md).
- [A map's signatures are checked before its entries are read](a-map-is-verified-before-it-is-expanded.md).
- [A review of maps and key proofs](a-review-of-maps-and-key-proofs.md).
- [How a map is held and travels](how-a-map-travels.md).
- [Relays prove their keys, and every client checks](key-proofs.md).
- [The bytes of a map, and of long lags](the-bytes-of-a-map.md).
- [The grown network with maps](the-grown-network-with-maps.md).
- [The signed header decides whether a client holds the map](the-map-client.md).
- [A new weight copies nothing](a-new-weight-copies-nothing.md).
- [A packed map](a-packed-map.md).
- [Long lags are near their entropy](long-lags-are-near-their-entropy.md).
- [The shared random value](the-shared-random-value.md).

## Caches

- [How caches feed each other](how-caches-feed-each-other.md). Each waits on a few randomly drawn servers for the next document.
- [Small replies first](small-replies-first.md). Replies are paced to the uplink, and deltas pass snapshots.
- [Sharing the public port](sharing-the-public-port.md). A range that is over its share waits in a line of its own.
- [A refusal with a token](a-refusal-with-a-token.md). A client that has been refused can prove its address and queue, so a rush is no longer a lottery.
- [Promising a minute](promising-a-minute.md). An overloaded cache states a long wait instead of refusing.
- [Finding the real uplink](finding-the-real-uplink.md). How release 0.2's caches measured their own link. Release 0.3 [dropped that](sharing-the-public-port.md).
- [A cache's core and memory](a-caches-core-and-memory.md). What limits replies a second, and why snapshots go by `sendfile`.
- [A cache that does more with one core](a-cache-that-does-more-with-one-core.md).
- [A cache that heeds its losses](a-cache-that-heeds-its-losses.md).
- [A few of 2,000 caches drew only silent sources](a-few-caches-drew-only-silent-sources.md).
- [Deltas on disk, and a base in two files](deltas-on-disk.md).
- [Every delta ahead, from what changed](every-delta-ahead.md).
- [An outage or one liar could slow a cache through its gauge](the-gauge-believed-too-much.md).

## Downloading

- [A download without sockets](a-download-without-sockets.md). The download is a state machine, which takes events and gives actions.
- [One scheduler of checked blocks](one-scheduler-of-blocks.md). Every long update is fetched as checked blocks, by one scheduler.
- [Places in line](places-in-line.md). What the slowest clients waited for, and why they now queue at several caches.
- [Datagrams or streams](datagrams-or-streams.md). Clients ask by datagram, and fall back on TCP.
- [Sealing in one round trip](sealing-in-one-round-trip.md). How a request is encrypted without a handshake.
- [Pulling by datagram](pulling-by-datagram.md). Long replies go by datagram too, which saves round trips.
- [What a stranger chooses, in pulls and offers](what-a-stranger-chooses.md). Numbers that a stranger picks no longer decide for honest sources or clients.
- [Spreading cold starts over the caches](spreading-cold-starts.md). Fallbacks point new clients to other caches.
- [Three ranges](three-ranges.md). How many pieces a cold client split a snapshot into.
- [Hedging without choking a slow link](hedging-on-a-slow-link.md). When to ask a second cache for the same bytes.
- [Waiting in long queues](waiting-in-long-queues.md). Clients believe a cache's stated wait, and don't keep asking.
- [Late lists](late-lists.md). A client polls one guard, and asks the network file's servers only rarely.
- [A waiting client holds one place in one line](one-place-in-one-line.md).
- [A line as fast as the scarcer resource](a-line-as-fast-as-the-scarcer-resource.md).
- [An empty line excuses no silence](an-empty-line-excuses-no-silence.md).
- [Busy authorities confirmed no list](busy-authorities-confirmed-no-list.md).
- [A holder that restarts](a-holder-that-restarts.md).
- [A pull that lost a burst crawled](a-pull-that-lost-a-burst-crawled.md).
- [A delta's first flight was taken for one packet](a-flight-is-not-one-packet.md).
- [A watch outlived the machine's sleep](a-watch-outlived-a-sleep.md).
- [Guards call when a late list comes](guards-call-when-a-late-list-comes.md).
- [A client in a long line hears every guard](hearing-every-guard.md).
- [A question is padded to the fragment](padding-to-the-fragment.md).
- [Streams back off under load](streams-back-off.md).
- [A promise that forgot the pool](a-promise-that-forgot-the-pool.md).
- [One block on a stream tells a throttle from a slow link](racing-a-stream-against-pulls.md).
- [Slow lines start first](slow-lines-start-first.md).
- [A refusal on a stream tells the line's wait](a-refusal-tells-the-line.md).
- [Silence in an outage asks for no more](silence-in-an-outage.md).
- [A head start needs a line](a-head-start-needs-a-line.md).
- [A policer's burst won the race for streams](a-policer-wins-the-race.md).
- [The early range guards against liars](the-early-range-guards-against-liars.md).

## The client

- [Directory guards, and their bound](directory-guards.md). A client keeps to a few caches, whatever they do.
- [What a client believes about time](what-a-client-believes-about-time.md). A signed document sets a floor under the clock, and a list from the future is checked.
- [Paths that can be built](paths-that-can-be-built.md). A client draws 16 path guards at once, among those that its app can reach.
- [A client's CPU, from bytes to a usable list](client-cpu.md). The steps that made decoding and verifying faster.
- [The crates that an app links](the-crates-that-an-app-links.md). How the library was cut to under 90 crates, and why it has a C header.
- [A mirror serves one file to each bucket of lags](mirrors.md).
- [The client in a browser](the-client-in-a-browser.md).
- [The client in other languages](the-client-in-other-languages.md).

## Checking the promises

- [Making the model and the simulator able to fail](checking-the-checks.md). How the model reached nine authorities, and how we know that the checks catch faults.
- [Testing each rule of the protocol by itself](testing-each-rule.md). One real authority faces eight scripted peers.
- [Searching for lies](searching-for-lies.md). The simulator charges for bytes and work, and searches for the costliest lie.
- [Making the search find the faults that we know](finding-known-faults.md). With each of three fixes off, it finds the fault in some of its seeds.
- [Judging a history without trusting the product](judging-a-history.md). How the checker turns the promises' conditions into rules.
- [A receipt that seemed to come before its vote](a-receipt-before-its-vote.md). The checker compared two machines' clocks, and now uses the origin's own record.
- [Fuzzing past the signatures](fuzzing-past-the-signatures.md). The fuzzing build lets the fuzzer sign as one authority.
- [Which tests need processes](which-tests-need-processes.md). Tests of a command's verdict or of one rule run without a network. The rest keep theirs.
- [An archive of deltas](an-archive-of-deltas.md).
- [Naming those who signed two lists](naming-those-who-signed-two-lists.md).
- [Publishing the log](publishing-the-log.md).

## Measuring

- [A lab without a coordinator](a-lab-without-a-coordinator.md). Every host works out the whole run from the scenario, the seed and the start.
- [A network on one machine](a-network-on-one-machine.md). A delay line behind a TUN device gives each client its own round trip.
- [Test networks that can be killed, resumed, and leave nothing](test-networks-that-leave-nothing.md). How nodes keep their ports, and die with their parent.
- [Simulated relays that are as hard to encode as real ones](simulated-relays.md). The simulated population follows Tor's statistics.
- [One instrument for the herd](one-instrument-for-the-herd.md). Scenarios became the only way to measure clients' waits.
- [Simulating the herd](simulating-the-herd.md). The real client and server run in virtual time, over simulated sockets.
- [The baseline's herd](baseline.md). The first figures, and why they mostly measured the link emulator.
- [The herd](the-herd.md). The changes that followed, and what each gained.
- [The new download on real sockets](the-new-download-on-real-sockets.md). Cold starts gained a third, some loads got worse, and why it was kept.
- [The stand-in on 730 machines](the-stand-in.md). The first runs at full size.
- [Rehearsing the sealed herd](rehearsing-the-sealed-herd.md). Sealing and guards, tried on 76 machines.
- [A generator that keeps time through failures](a-generator-that-keeps-time.md).
- [A lab that tells the truth](a-lab-that-tells-the-truth.md).
- [The line on real sockets](the-line-on-real-sockets.md).
- [The herd on separate machines](the-herd-on-separate-machines.md).
- [Two tests raced the disk](two-tests-raced-the-disk.md).

## Bugs

### Lost disks

- [Three lost disks lost receipts and undid final documents](three-lost-disks-undid-final-documents.md).
- [A lying origin gathered its stamps across a lost disk](a-lying-origin-gathered-stamps-across-a-loss.md).
- [A restored backup passed for a reboot](a-restored-backup-passed-for-a-reboot.md).
- [A host on a copy of both folders didn't take the seat](a-copied-host-took-no-number.md).
- [An old host that no peer reached was never told to stop](an-old-host-was-never-told.md).
- [A host's number lapsed with its key](a-number-lapsed-with-its-key.md).
- [Old disks passed over the list of a silent fallback](old-disks-outran-a-silent-fallback.md).
- [A prompt copy passed for a reboot](a-prompt-copy-passed-for-a-reboot.md).
- [A backup after an empty start passed over a silent fallback's list](a-backup-after-an-empty-start-outran-a-fallback.md).
- [A newcomer that had lost its folders passed for new](a-newcomer-with-lost-folders-passed-for-new.md).
- [A loss was dated in the future](a-loss-was-dated-in-the-future.md).
- [A newcomer whose leaver is dead waits while three others are down](a-newcomer-whose-leaver-is-dead.md).
- [A wiped origin left its own receipts out of its next document](a-wiped-origin-missed-its-own-receipts.md).
- [One lost disk brought a retired key back](one-lost-disk-revived-a-retired-key.md).
- [A wiped authority recovered only a share of its own stamps](a-share-of-its-own-stamps.md).
- [A hand-over undid final documents](a-newcomer-undid-final-documents.md).
- [A final document went with the disk of a voter that never saw its child](a-voter-that-never-saw-the-child.md).
- [Three standby hosts signed a second document](three-standbys-signed-a-second-document.md).
- [Going back to the old host signed a second vote](going-back-to-the-old-host.md).
- [A stale journal was believed once the data folder was lost](a-stale-journal-on-one-host.md).
- [A move by the manual convicted the mover of lying](a-move-by-the-manual-convicted-the-mover.md).
- [An unwritable key folder went unnoticed until a hand-over](an-unwritable-key-folder.md).
- [Voiding periods lost acknowledged uploads](voiding-lost-acknowledged-uploads.md).
- [The old committee gave receipts that the new one never kept](receipts-of-the-old-committee.md).
- [Receipts were given on a file that a failed sync had spoiled](receipts-after-a-failed-sync.md).
- [An authority that crashed on a full disk did not start](no-start-on-a-full-disk.md).
- [An upgrade from 0.1 after an abandoned one lost receipts](an-upgrade-after-an-abandoned-one.md).
- [One start kept release 0.1 from starting again](no-way-back-to-0-1-after-a-hand-over.md).
- [Release 0.2 does not start once a later one has taken an upload](no-way-back-to-0-2-after-an-upload.md).
- [A pledge that had lost a byte stopped the start](a-shortened-pledge-stopped-the-start.md).
- [A removed runtime folder silenced an authority until its restart](a-removed-folder-silenced-for-good.md).
- [A liar's stamps grew without bound in an outage](a-liars-stamps-grew-in-an-outage.md).
- [The outgoing authority reported an outage](the-leaver-reported-an-outage.md).
- [A kept journal hid a restore of both folders](a-kept-journal-hid-a-restore.md).
- [The order to go on was taken and then dropped](go-on-was-dropped.md).
- [An old host that no peer reaches is never told to stop](an-old-host-that-no-peer-reaches.md).
- [Catching up can miss the deadline](catching-up-can-miss-the-deadline.md).
- [A restart fetched each upload ten times](a-restart-fetched-each-upload-ten-times.md).
- [Founders on new hosts lost a receipt](founders-on-new-hosts-lost-a-receipt.md).
- [A standby's journal vouched for folders that were copied there later](a-standbys-journal-vouched-for-a-copy.md).
- [A standby's own marker vouched for data that was copied there later](a-standbys-marker-vouched-for-copied-data.md).
- [A restart after an upgrade on a full disk counted as a loss](an-upgrade-on-a-full-disk-counted-as-a-loss.md).
- [Founders on new hosts founded the network again, without an upload that had a receipt](founders-on-new-hosts-found-the-network-again.md).
- [A failed read hid a copied marker](a-failed-read-hid-a-copied-marker.md).
- [An emptied data folder silenced an authority](an-emptied-data-folder-silenced-an-authority.md).
- [Each start deleted a folder named `new`](a-start-deleted-a-folder-named-new.md).
- [Voiding lost the receipts that were given among the void periods](voiding-loses-receipts-given-among-void-periods.md).
- [A certificate from void periods brought back a relay that had left](a-void-certificate-revived-a-relay.md).
- [Five acceptances could prove an upload beside void periods](five-acceptances-beside-void-periods.md).
- [A certificate from three void hand-overs on stopped publication](three-void-hand-overs-stopped-publication.md).
- [A voiding made authorities with whole disks lost](voiding-made-sound-authorities-lost.md).
- [An audit blamed the stampers of a void receipt that was honoured](an-audit-blamed-an-honoured-void-receipt.md).
- [A void vote that only the journal held barred every true round](a-void-vote-in-the-journal-barred-voting.md).
- [Two liars could break a receipt that a void newcomer stamped](a-void-newcomers-stamp-is-lost.md).
- [Four void hand-overs could lose an upload that had a receipt](four-void-hand-overs-lost-a-receipt.md).
- [After four void hand-overs, one lost disk lost an upload that had a receipt](a-void-leaver-with-a-lost-disk-lost-a-receipt.md).
- [Voiding undid a revocation whose owner was away](voiding-undid-a-revocation.md).
- [A newcomer that was seated only in void periods didn't catch up for its true seat](a-newcomer-seated-only-in-void-periods.md).
- [A reboot in a void period cost the journal at the next restart](a-reboot-in-a-void-period-cost-the-journal.md).
- [A newcomer forgot its operator's `go-on`](a-newcomer-forgot-go-on.md).
- [Without birth times, every second restore passed for a reboot](a-marker-without-a-birth.md).
- [A full key disk froze the marker, and an old data folder went unnoticed](a-full-key-disk-froze-the-marker.md).
- [A newcomer that was restored from before its seat passed for new](a-restored-newcomer-passed-for-new.md).
- [A backup that release 0.3 made passed for a reboot](a-backup-of-0-3-passes-for-a-reboot.md).
- [A backup from before going back to 0.3 passed for a move](a-backup-from-before-going-back.md).
- [One damaged document counted as a lost disk](a-damaged-document-counted-as-a-lost-disk.md).
- [A backup that was copied back onto a full key disk passed for a reboot](a-backup-onto-a-full-key-disk.md).
- [A clone of the whole disk kept its original's number](a-clone-kept-its-originals-number.md).
- [Voiding documents that release 0.3 had made lost uploads](voiding-documents-of-0-3-lost-uploads.md).
- [A copied `last-run` vouched for the data that came with it](a-copied-last-run-vouched-for-a-copy.md).
- [A data folder that moved while release 0.3 was back counted as lost](a-move-under-0-3-counted-as-a-loss.md).
- [An upgrade after 0.3 failed to start on a full disk counts as a loss](a-failed-start-of-0-3-counts-as-a-loss.md).
- [Two leavers of void hand-overs wait for each other](two-void-leavers-wait-for-each-other.md).
- [After a second voiding a leaver no longer counts its newcomer](a-second-voiding-makes-a-leaver-lost.md).
- [A note of a loss outlives any time under release 0.3](a-note-of-a-loss-outlives-release-0-3.md).
- [A pause looked like an overwritten document](a-pause-looked-like-an-overwritten-document.md).
- [Six that upgraded while three were long down gave no receipts](six-that-upgraded-knew-of-no-seventh.md).
- [A voiding made six forget a seventh that their archive showed](a-voiding-made-six-forget-the-seventh.md).
- [`relay --once` hid the cause of slow refusals](a-slow-refusal-was-not-named.md).
- [The manual's way back to 0.2 left a marker behind](a-marker-outlived-the-way-back.md).
- [One test for restores](one-test-for-restores.md).
- [Only a ready authority speaks for its seat](only-a-ready-authority-speaks.md).
- [Upgrades go one way](upgrades-go-one-way.md).

### Uploads and relays

- [An undone change got a receipt and was never listed](a-receipt-for-an-undone-change.md).
- [Authorities that had caught up gave a revision a second receipt](two-receipts-for-one-revision.md).
- [A restart before the first document forgot revisions and retirements](a-restart-before-the-first-document.md).
- [An agent kept another descriptor of its key running](an-agent-kept-a-strangers-key-running.md).
- [A liar could bring back an old onion key](a-liar-kept-an-old-descriptor.md).
- [A thief could keep a stolen key from being retired](a-thief-kept-a-key-from-being-retired.md).
- [An owner was told that a key was retired when it wasn't](told-retired-when-it-was-not.md).
- [A relay took a receipt of any date](a-receipt-of-any-date.md).
- [A retirement was reported as failed after a hand-over](a-retirement-failed-after-a-hand-over.md).
- [A retirement was reported as failed on a full disk](a-retirement-failed-on-a-full-disk.md).
- [A killed agent lost its receipt](a-killed-agent-lost-its-receipt.md).
- [An agent with a fast clock saw no document](an-agent-with-a-fast-clock.md).
- [Leaving from an empty folder was charged as a new key](leaving-from-an-empty-folder.md).
- [A stopped relay could not leave](a-stopped-relay-could-not-leave.md).
- [`--leave`, run twice in a period, was refused from then on](leaving-twice-was-refused-for-good.md).
- [One liar kept out any new relay that asked it first](a-liar-borrowed-a-relays-probe.md).
- [Sixteen ranges closed an origin through a rounding error](a-rounding-error-closed-an-origin.md).
- [A relay that kept trying was refused after an outage](refused-after-an-outage.md).
- [Floods kept out listed relays' keys, moves and retirements](floods-kept-out-listed-relays.md).
- [A full range stopped a new onion key that came with a longer version](a-full-range-stopped-a-new-key.md).
- [A new onion key brought back an exit policy that a receipt had withdrawn](a-new-key-brought-back-an-old-policy.md).
- [A new onion key waited out a whole budget if the annex came late](a-new-key-waited-for-a-late-annex.md).
- [The agent blamed reject lists for a crowded address](reject-lists-blamed-for-a-crowded-address.md).
- [After `--leave` as root the agent never started again](leaving-as-root-stopped-the-agent.md).
- [A second `--leave` succeeded and was ignored](a-second-leave-was-ignored.md).
- [`--leave` was refused after a failed return, and when it was repeated](leaving-after-a-failed-return.md).
- [An overtaken upload waited ten seconds for a 503](an-overtaken-upload-waited-for-nothing.md).
- [A relay stayed `Running` with an onion key that it had replaced](a-refused-onion-key-left-the-old-one-running.md).
- [A restart gave `Running` back to a replaced onion key](a-restart-gave-running-back-to-an-old-key.md).
- [The keys in a relay's own folder weren't watched](the-folders-own-keys-were-not-watched.md).
- [Agents raced to make a family's key](agents-raced-for-a-family-key.md).
- [`--leave` from a copy of the key was refused just after a move](leaving-just-after-a-move.md).
- [A former tenant held its entry, and spent its old range's budget](a-former-tenant-held-its-entry.md).
- [A second `--leave` was refused just after a move](a-second-leave-after-a-move-was-refused.md).
- [A first family held up a new onion key](a-first-family-held-up-a-new-key.md).
- [A revocation in a rival chain could void an upload that had a receipt](a-rival-revocation-voided-a-receipt.md).
- [An outage blocked a range's budget for 15 documents](an-outage-blocked-a-ranges-budget.md).
- [Floods from a few dozen ranges kept out new relays](small-floods-kept-out-new-relays.md).
- [Four gaps in a range's budget](what-a-ranges-budget-cannot-stop.md).
- [An agent on a host's second address never got a turn](a-second-address-got-no-turn.md).
- [Split uploads blocked their range for longer than the manual said](split-uploads-block-for-eight-documents.md).
- [A range paid arrears for each waiting revision](arrears-for-each-revision.md).
- [A lagging peer refused an honest origin's retirements](a-lagging-peer-refused-retirements.md).
- [A silent authority kept a relay `Running` with a replaced onion key](a-silent-authority-keeps-an-old-key-running.md).
- [A relay that put its onion key back lost `Running`](an-onion-key-that-was-put-back.md).
- [An onion key that was replaced before it was listed was `Running`](a-waiting-onion-key-was-replaced.md).
- [A farewell gave up though authorities asked for a higher revision](a-farewell-gave-up-before-its-revision.md).
- [A running agent was blind after a voiding](an-agent-was-blind-after-a-voiding.md).
- [The agent began with the founders, whatever its folder held](an-agent-began-with-the-founders.md).
- [An agent thought that no probes came](an-agent-missed-its-own-probes.md).
- [A waiting IPv6 address held up a new onion key](an-ipv6-address-held-up-a-key.md).
- [One failing name hid the other's move](one-failing-name-hid-a-move.md).
- [A machine with a slow clock could not retire a key](a-slow-clock-could-not-retire.md).
- [A kill left the draft of a key behind](a-kill-left-a-keys-draft.md).
- [An agent with a clock before the genesis slept for decades](an-agent-slept-until-the-genesis.md).
- [An agent whose clock is fast is blind after a voiding](a-fast-agent-is-blind-after-a-voiding.md).
- [An origin that was cut off repeated a retired key's receipt](a-cut-off-origin-repeated-a-retired-keys-receipt.md).
- [A relay that returned stood down for good](a-returned-relay-stood-down-for-good.md).
- [A relay took a new identity without a word](a-lost-identity-key-went-unsaid.md).
- [A forgotten upload is posted again](a-forgotten-upload-is-posted-again.md).
- [Six authorities confirm the list that a receipt is judged by](six-authorities-confirm-the-list-for-a-receipt.md).
- [Renewals were never probed again](renewals-were-never-probed-again.md).
- [Late uploads outlive upgrades and lost disks](late-uploads-outlive-upgrades-and-disks.md).
- [One authority is enough for a receipt](one-authority-is-enough-for-a-receipt.md).
- [A burst on thin links never ended](a-burst-on-thin-links-never-ended.md).
- [A list that was dated ahead passed through the origin](a-list-dated-ahead-passed-through-the-origin.md).
- [Copies kept the authorities on thin links behind](copies-kept-thin-links-behind.md).
- [Receipts waited for syncs that they didn't rest on](receipts-waited-for-later-syncs.md).
- [Three holders outlive their keys](three-holders-outlive-their-keys.md).
- [A cut-off holder spoke for a forgery](a-cut-off-holder-spoke-for-a-forgery.md).

### Keys and committees

- [A carried revocation was dropped while a hand-over of its seat was pending](a-revocation-dropped-during-a-hand-over.md).
- [A revocation that was passed over stopped publication for good](a-passed-over-revocation-stopped-publication.md).
- [A refused document that only two of six held stopped publication](a-refused-document-with-two-holders.md).
- [A finally revoked key is a third liar to those who never heard of it](a-revoked-key-among-those-who-never-heard.md).
- [Two chains stopped publication, and operators had no way out](two-chains-had-no-way-out.md).
- [A thief was one of the six peers that a lost disk needs](a-thief-answered-a-lost-disk.md).
- [A thief made a receipt with three who never heard of its revocation](a-thief-stamped-among-those-who-never-heard.md).
- [A relay with no list counted a revoked key's stamp](a-relay-with-no-list-counts-a-revoked-stamp.md).
- [An old document by expired keys brought back a withdrawn hand-over, and shut new readers out](expired-keys-brought-back-a-hand-over.md).
- [A true list whose keys had expired was thrown away](a-lapsed-list-was-thrown-away.md).
- [Three that had missed a hand-over put its list off until the deadline](a-later-committees-list-was-put-off.md).
- [A committee that was divided between two hand-overs could never hand over](a-committee-divided-between-two-hand-overs.md).
- [Liars can keep the document that they complete](liars-can-keep-the-document-that-they-complete.md).
- [What the looser rule for signatures let pass](a-descriptor-needed-no-secret-key.md).
- [A hand-over of release 0.1 that only two had kept them out for good](a-hand-over-of-0-1-that-only-two-had.md).
- [An old document could make an authority refuse every true one](an-old-document-that-revoked-every-seat.md).
- [Each restart raised a false alarm about a revocation](a-false-alarm-about-a-revocation.md).
- [Rival confirmations of a hand-over stopped publication for good](rival-confirmations-stopped-publication.md).
- [Two liars and a stale key brought back a withdrawn hand-over](a-stale-key-brought-back-a-hand-over.md).
- [Voiding periods made a withdrawn hand-over final](voiding-made-a-hand-over-final.md).
- [Voiding stopped publication if operators restarted on both sides of a hand-over's date](voiding-divided-a-hand-over.md).
- [Publication didn't resume after a voiding that left four pledges in doubt](voiding-left-four-pledges-in-doubt.md).
- [A true hand-over passed for undone, and stopped publication](a-true-hand-over-passed-for-undone.md).
- [A hand-over stayed undone after its voiding was taken back](a-hand-over-stayed-undone.md).
- [An earlier voiding widened the pause in receipts of a later one](an-old-voiding-widened-the-pause.md).
- [An authority that had lost its disk could deny a true naming](a-lost-authority-denied-a-true-naming.md).
- [Voiding stranded an operator who restarted late](voiding-stranded-a-late-operator.md).
- [One restart before a hand-over's first document stopped publication](a-restart-before-a-hand-overs-first-document.md).
- [Once the founders had gone, an authority without a document never found its peers](a-member-that-knew-only-the-founders.md).
- [A late newcomer never found its peers](a-late-newcomer-that-never-joined.md).
- [A hand-over that was cut off from some members lost a period](a-hand-over-lost-a-period.md).
- [A rehearsal's pledges stopped the real network](a-rehearsals-pledges.md).
- [A rehearsal's second pledge stopped the real network](a-rehearsals-second-pledge.md).
- [`handover approve` refused honest drafts](an-honest-draft-was-refused.md).
- [An address edited in the network file was ignored after a hand-over](an-edited-address-was-ignored.md).
- [A pending hand-over silenced an authority's checks of its own ports](a-pending-hand-over-silenced-port-alerts.md).
- [A replaced hand-over made the true list look forged](a-stale-rival-hid-the-true-list.md).
- [Six expired keys and a withdrawn hand-over shut a new client or cache out](a-withdrawn-hand-over-shut-new-readers-out.md).
- [A pledge between two voidings kept an authority out](a-pledge-between-two-voidings.md).
- [An authority's own pause held back the copies that it needed](a-pause-held-copies-back.md).
- [Liars that voted and stalled made a hand-over late, or cost its period](liars-stalled-a-hand-over.md).
- [The manual's steps for a rival chain could lose an upload](a-rival-chains-stall-lost-an-upload.md).
- [An honest peer was shunned for an answer that came a moment late](an-overtaken-answer-was-shunned.md).
- [A newcomer that restarted at its first cut sat that round out](a-newcomers-restart-costs-its-first-round.md).
- [Two thieves and an old disk undo a final document](two-thieves-and-an-old-disk-undo-a-final-document.md).

### Rounds, clocks and links

- [Three names that got no answer stopped all dialling](dead-names-stopped-all-dialling.md)
- [Three late starters confirmed a bad step of every clock](late-starters-confirmed-a-bad-step.md)
- [A paused machine stayed in the past](a-paused-machine-stayed-in-the-past.md)
- [A reboot on a wrong clock retired an authority until that date](a-reboot-on-a-wrong-clock-retired-an-authority.md)
- [One request for a later view deadlocked a round](divided-requests-deadlocked-a-round.md)
- [Reboots just before the cut lost the period](reboots-before-the-cut-lost-a-period.md)
- [A seventh authority that heard nothing spoilt honest views](a-deaf-seventh-spoilt-honest-views.md)
- [A reset connection missed the deadline](a-reset-connection-missed-the-deadline.md)
- [A document that one authority held missed the deadline](one-holder-missed-the-deadline.md)
- [A liar's answer for the decided document was expanded without limit](a-liars-answer-was-expanded-without-limit.md)
- [Hidden documents, shown one by one, delayed a round](hidden-documents-delay-a-round.md)
- [A held handshake delayed a heal](a-held-handshake-delayed-a-heal.md)
- [Acceptances were signed at nobody's expense](acceptances-were-signed-at-nobodys-expense.md)
- [A long document with one holder is late](a-long-document-with-one-holder-is-late.md)
- [A renamed peer was reported as down](a-renamed-peer-was-reported-down.md)
- [A restored authority was never told that its key was revoked](a-restored-revoked-key-blamed-the-port.md)
- [A program at a peer's old address won every race](an-old-address-won-every-race.md)
- [A slow peer with two addresses was never linked](a-slow-peer-with-two-addresses.md)
- [A journaled body could not be read after a restart](a-journaled-body-lost-its-base.md)
- [An overdue hand-over made the worst round late](an-overdue-hand-over-makes-the-worst-round-late.md)

### The merge and the votes

- [Merge version 4](merge-version-4.md), which several of these share.
- [A dead relay stayed `Running` behind a router's error](a-router-kept-a-dead-relay-running.md).
- [Two liars chose a parameter while three operators were raising it](two-liars-chose-a-parameter.md).
- [A relay that kept moving escaped `BadExit` and its scanners](a-moving-relay-escaped-its-judges.md).
- [An opinion on one revision was applied to another](an-opinion-on-another-revision.md).
- [Authorities that came back voted their own outage as the relays'](an-authority-voted-its-own-outage.md).
- [An outage that flapped was voted as the relays'](a-flapping-outage-was-voted-as-the-relays.md).
- [A link that bounced once more after an outage cost relays `Running`](a-link-that-bounced-after-an-outage.md).
- [When all relays stopped, some stayed `Running` without end](stopped-relays-stayed-running.md).
- [A relay escaped a sanction when some votes missed its upload](a-missed-upload-escaped-a-sanction.md).
- [A newcomer's missing lists voted to lift every sanction](a-newcomer-lifted-every-sanction.md).
- [When all relays stopped on silent hosts, they stayed `Running`](silent-relays-stayed-running.md).
- [Unsetting a raised `founding-documents` demoted founders](a-shorter-founding-demoted-founders.md).
- [A relay that comes long before all others was the only guard](a-lone-founder-is-the-only-guard.md).
- [A cache that serves only the authorities passes its tests (no fix)](a-cache-that-serves-only-its-testers.md).
- [A measurement that changed in an outage was never voted](a-measurement-in-an-outage-was-never-voted.md).
- [A relay that moved and came back went unprobed at home](a-relay-that-moved-back-went-unprobed.md).
- [An authority that missed an upload voted the old bandwidth for good](an-old-bandwidth-was-voted-for-good.md).
- [One abstention cost a healthy relay `Stable` and `Guard` for a week](one-abstention-cost-a-guard-a-week.md).
- [A relay that moved was counted twice](a-moving-relay-was-counted-twice.md).
- [Lowering the cap on weights freed relays from their range's share](a-lower-cap-freed-relays-from-their-share.md).
- [Lowering the cap on weights did nothing](a-lower-cap-did-nothing.md).
- [The move to merge version 4 cut measured weights to the cap](the-move-to-version-4-cut-measured-weights.md).
- [The manual offered a way back to release 0.3 that was closed](the-manual-kept-a-closed-way-back.md).
- [The founding window opened again](the-founding-opened-again.md).
- [A latecomer became a guard when a test relay was dropped](a-latecomer-became-a-founder.md).
- [A retirement was forgotten by the merge that added it](a-retirement-was-forgotten-at-once.md).
- [A relay that changed its probe port lost `Running`](a-new-probe-port-cost-running.md).
- [A first measurement near a relay's own figure was never voted](a-first-measurement-was-never-voted.md).
- [With no old exit, one address took 80% of the exits' weight](young-exits-had-no-share.md).
- [Caches that served nothing kept their clients for three periods](idle-caches-kept-their-clients.md).
- [A test download was expanded to the format's limit](a-test-download-expanded-without-limit.md).
- [An earlier merge order erased a later one, and one could last for centuries](an-earlier-merge-order-erased-a-later.md).
- [A revoked key counted again when its authority got a seat back](a-revoked-key-came-back-with-its-seat.md).
- [A bandwidth file with every relay twice withdrew the measurements](repeated-lines-withdrew-the-measurements.md).
- [A second farewell took an idle spell off a relay's age twice](a-second-farewell-cost-age-twice.md).
- [A late certificate sent probes to a port that the relay had left](a-late-certificate-misled-probes.md).
- [A new relay that some votes missed passed for a rejected one](a-missed-upload-passed-for-a-rejection.md).
- [Founders that come after most others weren't guards at once](late-founders-are-no-guards.md).
- [A rejected relay dropped its family key, and was a guard again](a-sanction-sticks-to-what-it-hit.md).
- [Budgets hold while the founding waits](budgets-hold-while-the-founding-waits.md).
- [The founding waits for relays in twenty ranges](the-founding-waits-for-twenty-ranges.md).
- [Uptime counts from the founding's end](uptime-counts-from-the-foundings-end.md).
- [A relay shed its family before the first vote on it](a-relay-shed-its-family-before-the-vote.md).
- [An order back held the founding open](an-order-back-holds-the-founding-open.md).

### Clients

- [Guards were used before they were stored](guards-used-before-they-were-stored.md).
- [A clean stop went back a period](a-clean-stop-went-back-a-period.md).
- [The state folder was trusted to match memory](the-folder-was-trusted-to-match-memory.md).
- [A save that was cut short named a stale list](a-cut-short-save-named-a-stale-list.md).
- [A stale list was confirmed by nobody](a-stale-list-confirmed-by-nobody.md).
- [The state folder moved with its host](the-state-folder-moved-with-the-host.md).
- [A client that held only the next list never fetched the one in use](holding-only-the-next-list.md).
- [Departed guards pushed out the working ones](departed-guards-pushed-out-working-ones.md).
- [Setting the reach waited for a download](setting-the-reach-waited-for-a-download.md).
- [A path could start at a `BadExit`](a-path-from-a-bad-exit.md).
- [Two liars set a client with a slow clock back](two-liars-set-a-slow-clock-back.md).
- [The current list was taken for one of the far future](the-current-list-taken-for-the-far-future.md).
- [A `fetch` across the top of a period settled for the old list](a-fetch-across-the-top.md).
- [A client stayed silent after its list had expired](no-retry-when-the-list-expired.md).
- [A pipe at `--out` gave an expired list](a-pipe-gave-an-expired-list.md).
- [Readers got half a list through a link](half-a-list-behind-a-link.md).
- [`--out` went back a period](out-went-back-a-period.md).
- [`follow` ended when its standard output was full](follow-ended-when-its-log-was-full.md).
- [A host that became a daemon kept the state folder's lock](a-daemon-kept-the-state-folders-lock.md).
- [`--out` waited for another program's lock on its folder](out-waited-for-a-lock-on-its-folder.md).
- [A paused client could set a shared `--out` back](a-paused-client-set-out-back.md).
- [A paused client could remove a newer `--out`](a-paused-client-removed-a-newer-list.md).
- [The C library's threads took the host's signals](the-library-took-its-hosts-signals.md).
- [`verify.py` took network files that the product refuses](the-verifier-took-a-bad-network-file.md).
- [One cache could choose the list that directory guards were drawn from](guards-from-an-expired-list.md).
- [With short periods, honest witnesses agreed with a slow clock](honest-witnesses-agreed-with-a-slow-clock.md).
- [The path could make a client with a slow clock drop its list](the-path-made-a-client-drop-its-list.md).
- [A kill left a draft beside `--out`](a-kill-left-a-draft-beside-out.md).
- [`fetch --out /dev/stdout` added its report to a list in a pipe](a-report-after-the-list-in-a-pipe.md).
- [A stalled reader of a pipe got half a list joined to the next](half-a-list-joined-to-the-next.md).
- [`follow` stopped when nobody read what it printed](follow-stopped-when-nobody-read-its-log.md).
- [`with_annex` gave an expired list](an-expired-list-with-its-annex.md).
- [Another list's annex lay beside `--out`](another-lists-annex-beside-out.md).
- [The annex never came on a slow link](the-annex-on-a-slow-link.md).
- [The search for an annex showed a client to everybody](the-annex-showed-a-client-to-all.md).
- [A client with only IPv6 got no annex](no-annex-over-ipv6.md).
- [`follow` got no annex in an outage](no-annex-in-an-outage.md).
- [A refused thread stopped the C library's client](a-refused-thread-stopped-the-c-client.md).
- [A wait in an `atexit` handler aborted the host](a-wait-at-exit-aborted-the-host.md).
- [A client in a forked child ate its host's data](a-forked-client-ate-its-hosts-data.md).
- [The Python verifier accepted a void period](the-verifier-took-a-void-period.md).
- [Five small faults of `fetch`](small-faults-of-fetch.md).
- [A silent fallback delayed a stale list](a-silent-fallback-delayed-a-stale-list.md).
- [A test failed when its client drew the right witnesses](a-test-that-drew-honest-witnesses.md).
- [A stalled state folder stopped the whole client](a-stalled-folder-stopped-the-client.md).
- [An outdated annex kept the next list out of `--out`](an-old-annex-kept-the-list-out.md).
- [A running client kept a false proven time](a-client-kept-a-false-proven-time.md).
- [A program waited beside a void list](a-program-waited-beside-a-void-list.md).
- [A dormant app went back to an earlier list](a-dormant-app-went-back.md).
- [A void list stayed in the state folder](a-void-list-stayed-in-the-state-folder.md).
- [A void list stayed in `--out`](a-void-list-stayed-in-out.md).
- [No room for the annex ended the client](no-room-for-the-annex-ended-the-client.md).
- [`wire_bytes` left out the signatures](wire-bytes-left-out-the-signatures.md).
- [With no free inode, `--out` stayed empty](no-free-inode-kept-out-empty.md).
- [A paused client overwrote another's path guards](a-paused-client-overwrote-path-guards.md).
- [A client that woke after months ended another's directory guards](a-waker-ended-directory-guards.md).
- [No annex was asked for after a missed period](no-annex-after-a-missed-period.md).
- [On a very slow disk, clients that share a folder cancel each other's saves](shared-saves-cancel-each-other.md).
- [A client kept a stand-in after its guard was valid again](a-stand-in-outlasted-its-guards-return.md).
- [A client that was shown a second list never took a true one](a-split-list-locked-its-victim-out.md).
- [Only the authorities settle the time](only-the-authorities-settle-the-time.md).
- [A list expired while `fetch` waited for its annex](a-list-expired-while-its-annex-was-awaited.md).
- [A client holds one copy of an entry, and no text](a-client-holds-one-copy-of-an-entry.md).
- [A stalled or slow state folder kept a client on an old list](a-list-does-not-wait-for-a-stalled-folder.md).
- [A client stores a list as its changes](a-list-is-stored-as-its-changes.md).
- [A path read the whole list](a-path-read-the-whole-list.md).
- [A claim to a departed guard's address had a new guard drawn](claims-to-a-guards-address-drew-new-guards.md).
- [Changes could rest on a base that was about to go](changes-on-a-base-that-was-about-to-go.md).
- [The time of a close told a mirror the client's lag](a-close-told-the-lag.md).
- [A flood of interim replies held up the other mirrors](a-flood-of-interim-replies.md).
- [A mirror's self-signed certificate was refused though it was the root](a-self-signed-mirror.md).
- [An empty list of sources meant every server](an-empty-list-of-sources.md).

### Downloads

- [Behind a proxy, 80 silent fallbacks hid the authorities](silent-fallbacks-hid-the-authorities.md).
- [A running client never got past two lagging and two dead fallbacks](polls-never-reached-the-authorities.md).
- [One lying fallback took a cold client to 1.5 GiB](abandoned-offers-filled-the-memory.md).
- [One lying guard cost a client its place in every honest queue](a-promise-cost-a-place-in-a-queue.md).
- [Liars hid the usable list in a missed period](an-endless-story-hid-the-usable-list.md).
- [One prompt denial cut slow honest sources off](one-denial-cut-honest-sources-off.md).
- [A client over 660 ms away was seen by all four guards](a-far-client-was-seen-by-all-its-guards.md).
- [Fetching ahead showed a far client to witnesses and authorities](fetching-ahead-showed-a-far-client.md).
- [A hinted cache was told the period held](a-hinted-cache-was-told-the-period-held.md).
- [A guard could plant a prefix, and read it back](a-guard-planted-a-prefix.md).
- [A second entry at a guard's address unsealed its requests](a-second-entry-unsealed-a-guard.md).
- [An expired list's keys overruled a newer network file](an-expired-lists-keys-locked-a-client-out.md).
- [A lone witness wasn't believed about a long text in a short snapshot](a-lone-witness-and-a-long-text.md).
- [With `--from`, or as a lone witness, one server lifted the size limit](one-server-lifted-the-size-limit.md).
- [A client read 2 MB for a delta of 2 kB](two-megabytes-for-a-short-delta.md).
- [A fallback with a host name was its own second source](a-named-fallback-was-its-own-second-source.md).
- [A fallback with a host name lifted the size limit by itself](a-named-fallback-lifted-the-size-limit.md).
- [The path could steer a client to a server without a key, and read its period](steered-to-a-server-without-a-key.md).
- [A cold `fetch` on a slow link gave up while every server was up](a-first-list-expired-on-its-way.md).
- [A question that was replayed for a week showed the period held](a-replayed-question-showed-the-period-held.md).
- [Two guards could set a bit that a third server read](two-guards-set-a-bit.md).
- [A client over 3.6 s away was seen by witnesses](a-very-far-client-was-seen-by-witnesses.md).
- [One or two prompt liars kept a client a period behind](prompt-denials-kept-a-client-a-period-behind.md).
- [A new identity at an old URL locked new clients out](a-lost-sealing-key-locked-new-clients-out.md).
- [A withdrawn member could introduce its sealing key](a-withdrawn-member-could-introduce-its-key.md).
- [A wrong clock wasn't named at a newcomer's URL](a-wrong-clock-at-a-newcomers-url.md).
- [A new client's question told its clock](a-cold-question-told-the-clock.md).
- [A hinted cache that ignored ranges was blamed](a-cache-behind-nginx-was-blamed.md).
- [A slow first download began again at the top of each period](a-snapshot-began-again-at-the-top.md).
- [Three limits of a client's privacy that remain](what-a-client-cannot-hide.md).
- [A forged plain answer finds the period that a client holds](a-plain-answer-finds-the-period-held.md).
- [An introduced server was a third liar](an-introduced-server-was-a-third-liar.md).

### Following and serving

- [Lost disks restarted the list while a silent fallback had it](a-silent-fallback-is-not-an-empty-one.md).
- [A busy fallback refused authorities that held no document](a-busy-fallback-refused-authorities.md).
- [A resumed cache gave the next list in place of the one in use](the-next-list-in-place-of-the-one-in-use.md).
- [A cache on a slow clock gave a lifetime of decades](a-slow-clock-poisoned-a-proxy.md).
- [A stalled disk stretched a reply's lifetime](a-stalled-disk-stretched-a-lifetime.md).
- [A cache with an old disk never caught up on a slow link](forty-snapshots-on-a-slow-link.md).
- [A cache that lost its route for a second opened without its history](a-second-without-a-route.md).
- [One slow cache kept a starting one closed](one-slow-cache-kept-another-closed.md).
- [Abandoned requests kept a cache on its old list](abandoned-requests-held-up-a-cache.md).
- [A follower expanded a stranger's delta to the format's limit](a-follower-expanded-a-strangers-delta.md).
- [A `.snapshots` folder stopped a cache](a-snapshots-folder-stopped-the-start.md).
- [One unreadable document stopped every start](one-unreadable-document-stopped-the-start.md).
- [One fallback's old list ended the wait for another's](an-old-fallback-outran-the-current-one.md).
- [A fallback that couldn't read its lists said that it had none](an-unreadable-list-passed-for-none.md).
- [A killed server kept its half-written documents](drafts-with-a-new-ending-stayed.md).
- [A second proxy behind nginx kept the previous list](a-second-proxy-kept-the-previous-list.md).
- [A cache that booted at its saved time made nginx keep an expired list](a-boot-at-the-saved-time-poisoned-a-proxy.md).
- [A fallback believed its own 404](a-fallback-believed-its-own-404.md).
- [One stale cache outweighed nine busy authorities](a-stale-cache-outweighed-busy-authorities.md).
- [A damaged copy was served under the right tag](a-damaged-copy-was-served.md).
- [With a full disk, four slow readers kept every slot for old texts](a-full-disk-kept-the-slots-for-old-texts.md).
- [Builds that nobody waited for were never dropped](builds-that-nobody-waited-for.md).
- [Void documents stayed in the archive, and were called damaged](void-files-stayed-in-the-archive.md).
- [Files that were deleted under a cache were still counted](deleted-files-were-still-counted.md).

### The public port

- [One address stopped every HTTP reply](one-address-stopped-every-head.md).
- [A half-closed sealed request got 16 KiB with no turn](a-sealed-record-without-a-turn.md).
- [One address filled the table of waiting questions](one-address-filled-the-table-of-questions.md).
- [Pulls of 25 bytes used up the refusals](short-pulls-used-up-the-refusals.md).
- [A client that closed its sending side lost the end of its reply](a-half-closed-reader-lost-the-end.md).
- [The `date` header stayed in the future](a-date-that-stayed-in-the-future.md).
- [A gauge showed the period that a sealed client held](a-gauge-showed-the-period-held.md).
- [A range of an empty body underflowed](a-range-of-an-empty-body.md).
- [Three replies differed from the manual](three-replies-that-differed-from-the-manual.md).
- [Servers stopped when nobody read their logs](servers-stopped-when-nobody-read-their-logs.md).
- [A cache that restarted late in a period never opened](a-restarted-cache-never-opened.md).
- [`relay --once` lost its result when its reader was slow](a-relay-command-lost-its-result.md).
- [Silent guards made a client behind a proxy late](silent-guards-made-a-proxied-client-late.md).
- [Behind nginx, a snapshot's download began again at the top](nginx-restarts-a-download-at-the-top.md).
- [A stray byte cut a reply short](a-stray-byte-cut-a-reply-short.md).
- [Slow readers were cut off while they read](slow-readers-were-cut-off.md).
- [Replies to absent neighbours blocked all datagrams](absent-neighbours-blocked-all-datagrams.md).
- [One datagram from port 0 ended a socket's batching](one-datagram-ended-a-sockets-batching.md).
- [Long replies gave a range three times its share](long-replies-outran-a-ranges-share.md).
- [A proxy that ignored the query served one snapshot for a year](a-proxy-ignored-the-query.md).
- [What had a deadline waited behind a herd's refusals](deadlines-waited-behind-refusals.md).

### Commands and pages

- [Two network files with one fingerprint gave clients different keys](two-files-had-one-fingerprint.md).
- [One cut-off authority made `status` discard the other eight](one-answer-discredited-eight.md).
- [A liar in the first seat hid the proof against itself](a-liar-hid-its-proof.md).
- [`status` blamed an authority at an address that wasn't its own](status-blamed-an-authority-that-moves.md).
- [`status` skipped a sitting authority whose hand-over was pending](status-skipped-a-sitting-authority.md).
- [`status` and `audit proof` failed once the founders had gone](status-needed-a-founder.md).
- [One failing server failed an audit](one-server-failed-an-audit.md).
- [A saved audit couldn't be repeated](a-saved-audit-could-not-be-repeated.md).
- [`keys sealing --replace` as root stopped the server](root-replaced-a-key-and-stopped-the-server.md).
- [A full standard error left no sealing key](a-full-log-left-no-sealing-key.md).
- [`keys rotate` refused a folder whose only key was damaged](rotate-refused-a-damaged-key.md).
- [A successor's signing key stopped the next start](a-successors-key-stopped-the-start.md).
- [`up` failed right after it was killed](up-failed-after-a-kill.md).
- [A damaged sealing key turned clients away, and all looked well](a-damaged-sealing-key-went-unseen.md).
- [A configuration whose read failed once was never read again](a-failed-read-was-never-repeated.md).
- [The check that `keys` is outside `data_dir` went by spelling](keys-inside-the-data-folder.md).
- [`/health` gave 200 while the only key was revoked](healthy-with-a-revoked-key.md).
- [A restored signing key expired with no warning](a-restored-key-expired-unseen.md).
- [An authority with one link was healthy and in no vote](healthy-with-one-link.md).
- [A full disk blamed the firewall](a-full-disk-blamed-the-firewall.md).
- [In a void period `status` blamed whoever reported](a-void-period-blamed-the-reporter.md).
- [A plain restart raised a critical alert](a-restart-raised-a-critical-alert.md).
- [A rejected cache turned green](a-rejected-cache-turned-green.md).
- [A restarted cache was green while no client used it](a-restarted-cache-was-green-and-unused.md).
- [A hung cache's page stayed green](a-hung-caches-page-stayed-green.md).
- [Reasons contradicted their flags](reasons-contradicted-their-flags.md).
- ["Nothing can be published" was false](a-false-nothing-can-be-published.md).
- [The count of caches contradicted the headline](the-count-of-caches-had-no-time.md).
- [An idle cache had turned requests away as busy](an-idle-cache-was-busy.md).
- [Small faults of the health page](small-faults-of-the-health-page.md).
- [A kill in the first start blamed the hardware](a-killed-first-start-blamed-the-hardware.md).
- [An IPv4 address in its IPv6 spelling matched no relay](a-mapped-address-matched-nothing.md).
- [A folder's name made `keys rotate` panic](a-folders-name-made-rotate-panic.md).
- [`audit receipt` believed a document that had been passed over](an-audit-believed-a-passed-over-document.md).
- [An authority was healthy with an expired list, among void periods](healthy-with-an-expired-list.md).
- [`/health` gave 200 just before the first list after a voiding](healthy-before-the-first-list-after-a-voiding.md).
- [An authority wrote on to files that had been removed](an-emptied-runtime-folder-went-unseen.md).
- [A kill left a draft of `uptime` for good](a-draft-of-uptime-stayed.md).
- [A sanction by a family's id or an onion key named nobody](a-sanction-that-named-nobody.md).
- [Nobody kept a document's evidence after nine restarts](no-evidence-after-nine-restarts.md).
- [A hung disk was healthy, and blamed the firewall](a-hung-disk-was-healthy.md).
- [Going back to 0.3 after one document stopped publication](going-back-after-one-document.md).
- [A leaver's approval spoiled a merge order in silence](a-leavers-approval-spoiled-an-order.md).
- [After a hand-over, `merge-order install` refused a good order and erased a later one](install-stumbled-over-a-leavers-approval.md).
- [An authority that signed and never voted counted as working](a-signer-that-never-voted-was-working.md).
- [A revoked key still blamed the peer port](a-revoked-key-still-blamed-the-port.md).
- [A deleted merge order was carried until a restart](a-deleted-order-was-still-carried.md).
- [One failed read replaced a cache's key, or an authority's history](a-failed-read-replaced-a-key.md).
- [A later revocation made the audit call a void receipt bad](a-later-revocation-spoils-a-void-receipts-audit.md).
- [The audit called a void committee's stamps bad](the-audit-called-a-void-committees-stamps-bad.md).
- [The test of the upgrade from 0.1 failed now and then](the-upgrade-test-failed-now-and-then.md).
- [A second voiding dropped the first, and a period was signed twice](a-dropped-voiding-signed-a-period-twice.md).
- [Authorities on an older network file looked healthy, and a hand-over then stopped publication](an-old-network-file-looked-healthy.md).
- [A revocation under a slightly different name was ignored](a-renamed-revocation-was-ignored.md).
- [An order for the merge version in use held nothing](an-early-merge-order-held-nothing.md).
- [A successor that kept a name was accused of its predecessor's lie](a-successor-was-accused-by-name.md).
- [A cache that held a future document counted as current](a-cache-in-the-future-counted-as-current.md).
- [A required version that began with a v required nothing](a-version-with-a-v-required-nothing.md).
- [It was "safe to reboot" though it couldn't start again](safe-to-reboot-without-its-files.md).
- [`go-on` right after a start was reported as taken, and thrown away](go-on-was-lost-at-a-start.md).
- [A withdrawal with `--from 2035` started the hand-over](a-year-was-read-as-a-period.md).
- [A bandwidth file whose read blocked stopped every other reload](a-blocked-bandwidth-file-stopped-every-reload.md).
- [A restart hid who may lack a revocation](a-restart-hid-who-lacks-a-revocation.md).
- [A cache that could store nothing looked well](a-cache-that-could-not-store-looked-well.md).
- [`status` called authorities well whose clocks were wrong together](status-believed-wrong-clocks.md).
- [After a proof of lying, `status` was never content again](a-former-members-lie-needed-attention-for-good.md).
- [`audit chain` stopped in silence at a void parent](an-audit-stopped-at-a-void-parent.md).
- [A cache accepted `keys` inside `data_dir`](a-cache-kept-its-keys-in-its-data-folder.md).
- [A misspelt name under `sealing_keys` passed](a-misspelt-sealing-name-passed.md).
- [A withdrawal that came too late was installed, with exit code 0](a-late-withdrawal-was-installed.md).
- [Four authorities that leave release 0.2 just after a cut cost that period](four-left-on-0-2-at-the-cut.md).
- ["Safe to reboot" without a usable key or pledge](safe-to-reboot-without-a-key-or-pledge.md).
- [`status` kept the merge versions of one that had gone back](status-kept-old-merge-versions.md).
- [Junk in a pledge can pass for a record of 0.1](junk-passes-for-a-bare-pledge.md).
- [Health kept a second list of reasons not to vote](health-kept-a-second-list.md).
- [The pages gave old knowledge as present fact](old-knowledge-passed-for-the-present.md).
- [One broken link went unsaid, and a safe reboot stopped the list](one-broken-link-went-unsaid.md).
- [A saved chain had no votes](a-saved-chain-had-no-votes.md).
- [A former relay vanished](a-former-relay-vanished.md).
- [A hole stopped the copying](a-hole-stopped-the-copying.md).
- [Padded evidence](padded-evidence.md).
- [Parity for the archive](parity-for-the-archive.md).
- [Two ways to fork a checkpoint](two-ways-to-fork-a-checkpoint.md).
- [Unread replies stopped all queries](unread-replies-stopped-all-queries.md).

### The checks

- [The checks excused more than the promises do](the-checks-excused-too-much.md).
- [Tests had been weakened, and three mutants survived](weakened-tests-and-surviving-mutants.md).
- [Two that return just before the cut make the worst round late](two-that-return-make-the-worst-round-late.md).
- [No receipts after four lists that each follow a gap](no-receipts-after-four-gaps.md).
- [The lab could not judge a run whose ports were saturated](the-lab-could-not-judge-a-saturated-port.md).
- [The model lacked vouches](the-model-lacked-vouches.md).
- [Three more mutants outlive the simulator, and one model has outgrown the machine](three-more-mutants-outlive-the-simulator.md).
- [The checker fails two scenarios for the wait after a lost disk](the-checker-misjudges-a-late-vote-after-a-loss.md).
- [Two false alarms on a healed round](two-false-alarms-on-a-healed-round.md).

## Bugs of release 0.5

The features and speed work that wait for these fixes are in commit a8558542, which 8b750df3 sets aside.

- [An old descriptor brought back a relay that had left](an-old-descriptor-undid-a-farewell.md).
- [After a voiding, a lost authority ignored true newcomers](true-newcomers-passed-for-void-ones.md).
- [`--leave` said that a relay which had returned was leaving](leave-said-that-a-returned-relay-had-left.md).
- [`--leave` signed a former address](leave-signed-a-former-address.md).
- [A backup forgot acceptances unnoticed](a-backup-forgot-acceptances-unnoticed.md).
- [A bad exit shed its sanction by returning as a cache](a-sanction-was-shed-as-a-cache.md).
- [A bad exit was rejected for its address's next tenant](a-bad-exit-was-rejected-for-a-tenant.md).
- [A broken circuit passed for the end of the data](a-broken-circuit-passed-for-the-end.md).
- [A browser confirmed writes that then failed](a-browser-confirmed-writes-that-then-failed.md).
- [A bucket's edge told a mirror the period held](a-buckets-edge.md).
- [A busy cache behind a proxy lost its weight](a-busy-cache-behind-a-proxy-lost-its-weight.md).
- [A cache failed its test download with a later list](a-later-list-failed-a-test-download.md).
- [A cache forgot its doubt](a-cache-forgot-its-doubt.md).
- [A cache never looked its name up again](a-cache-never-looked-its-name-up-again.md).
- [A cache started in an authority's data folder](a-cache-started-in-an-authoritys-folder.md).
- [A censored client got no annex](no-annex-behind-a-censor.md).
- [A change that waited for room held up a move](a-waiting-change-held-up-a-move.md).
- [A client gave up at a mirror's first odd reply](a-mirrors-first-reply.md).
- [A client of 0.4 spoilt the stored next list](release-0-4-spoilt-the-next-list.md).
- [A client of whole lists didn't know its guards' ids](whole-lists-pinned-no-guard.md).
- [A client that was up to date fetched its list again from a mirror](a-current-client-fetched-its-list-again.md).
- [A clone of hard links spent the live marker](a-clone-of-hard-links-spent-the-live-marker.md).
- [A damaged index was believed, or kept](a-damaged-index-was-believed-or-kept.md).
- [A detached server ended at a hang-up](a-detached-server-ended-at-a-hang-up.md).
- [A failed audit spoilt the saved one](a-failed-audit-spoilt-the-saved-one.md).
- [A failed read passed for a folder without guards](a-failed-read-passed-for-no-guards.md).
- [A fallback whose name was corrected hid a wrong sealing key](a-moved-fallback-hid-a-wrong-key.md).
- [A fast clock went unnamed once a mirror had the next list](a-fast-clock-went-unnamed-at-a-mirror.md).
- [A file of roots with a byte-order mark was refused](roots-with-a-byte-order-mark.md).
- [A first choice stayed after the app had dropped it](a-first-choice-stayed.md).
- [A folder's name that isn't UTF-8 was blamed on JSON](a-folders-name-was-blamed-on-json.md).
- [A forged 404 turned a sealed server into a plain mirror](a-forged-404-unsealed-a-server.md).
- [A forked child crashed in its parent's table of threads](a-forked-child-crashed-in-its-parents-table.md).
- [A full quota made a browser save for ever](a-full-quota-made-a-browser-save-for-ever.md).
- [A hand-over that divided the members missed its list](a-divided-hand-over-missed-its-list.md).
- [A hand-over that went as planned raised critical alerts](a-planned-hand-over-was-critical.md).
- [A hand-over's newcomer had a critical alert for 0.3 s](a-newcomer-was-critical-for-a-moment.md).
- [A hang-up ended servers](a-hang-up-ended-servers.md).
- [A heavier twin hid a guard from clients of maps](a-heavier-twin-hid-a-guard.md).
- [A host that had booted on a fast clock kept the seat from its standby](an-earlier-host-took-the-seat-back.md).
- [A hung disk keeps a program in Node alive](a-hung-disk-keeps-node-alive.md).
- [A key folder's parents were closed to the services](a-key-folders-parents-were-closed.md).
- [A kill between two files drew new guards](a-kill-between-two-files-drew-new-guards.md).
- [A kill left part of a list in a mounted file](a-kill-left-part-of-a-mounted-list.md).
- [A killed cache's page vanished](a-killed-caches-page-vanished.md).
- [A late archive kept a snapshot of each list](a-late-archive-kept-a-snapshot-of-each-list.md).
- [A later upload barred a renewal](a-later-upload-barred-a-renewal.md).
- [A later upload silenced one of three holders](a-later-upload-silenced-a-holder.md).
- [A lightened load, a turned test, and tests that CI left out](a-lightened-load-and-a-turned-test.md).
- [A line that formed after the offer was forgotten](a-line-that-formed-after-the-offer.md).
- [A link that lost packets passed for dead](a-link-that-lost-packets-passed-for-dead.md).
- [A list and its map named different responsible relays](a-list-and-its-map-named-different-relays.md).
- [A list was served before it was stored](a-list-was-served-before-it-was-stored.md).
- [A long delta begins again in the next period](a-long-delta-begins-again.md).
- [A lost authority held new lists back](a-lost-authority-held-back-new-lists.md).
- [A lost disk lost a log that had ended](a-lost-disk-lost-an-ended-log.md).
- [A lying leader could make a round need the leaver](a-lying-leader-made-a-round-need-the-leaver.md).
- [A mirror started new clients from a void list](a-mirror-started-from-a-void-list.md).
- [A mirror went on serving void lists](a-mirror-served-void-lists.md).
- [A mirror's clock was believed too far, or not at all](a-mirrors-clock-was-believed.md).
- [A mistyped `--family-key` made a new family](a-mistyped-family-key-made-a-family.md).
- [A mounted file was emptied under its reader](a-mounted-file-was-emptied-under-its-reader.md).
- [A mounted file was only "busy"](a-mounted-file-was-only-busy.md).
- [A new host brought back an old policy](a-new-host-brought-back-an-old-policy.md).
- [A passed-over list blocked a mirror's last list](a-passed-over-list-at-a-mirror.md).
- [A passed-over list is left late](a-passed-over-list-is-left-late.md).
- [A pause at a client's start was blamed on the disk](a-pause-was-blamed-on-the-disk.md).
- [A paused host took its seat back](a-paused-host-took-its-seat-back.md).
- [A paused removal took a later base of the same name](a-paused-removal-took-a-later-base.md).
- [A pin was used before it was stored](a-pin-was-used-before-it-was-stored.md).
- [A proposal outlived the revoked keys behind it](a-proposal-outlived-its-revoked-keys.md).
- [A proxied cache always showed a problem](a-proxied-cache-always-had-a-problem.md).
- [A reader's lock ended `follow`](a-readers-lock-ended-follow.md).
- [A reboot was called safe with a configuration that couldn't start](a-reboot-was-safe-with-a-configuration-that-could-not-start.md).
- [A refused upload displaced a later one](a-refused-upload-displaced-a-later-one.md).
- [A relay's signature outlives the accepting keys](a-signature-outlives-the-accepting-keys.md).
- [A relay's slow clock made every key proof late](a-slow-clock-made-proofs-late.md).
- [A repeat waited for an origin that had finished](a-repeat-waited-for-a-finished-origin.md).
- [A request for the annex told a mirror the period held](an-annex-told-the-period.md).
- [A reset at the exit passed for the end](a-reset-at-the-exit-passed-for-the-end.md).
- [A restart forgot usable maps](a-restart-forgot-usable-maps.md).
- [A restart showed a mirror the edge of a bucket](a-restart-moved-the-bucket.md).
- [A restart took 21 syncs](a-restart-took-21-syncs.md).
- [A round waited for an authority that was behind](a-round-waited-for-one-that-was-behind.md).
- [A running mirror didn't recover from a deleted folder](a-mirrors-folder-was-deleted.md).
- [A save's thread took the host's signal](a-saves-thread-took-the-hosts-signal.md).
- [A second `--save` spoilt the first](a-second-save-spoilt-the-first.md).
- [A second client dropped guards that had no addresses yet](a-second-client-dropped-guards-without-addresses.md).
- [A second import confirmed an unsaved list](a-second-import-confirmed-an-unsaved-list.md).
- [A second mirror's newer list was ignored](a-second-mirrors-newer-list.md).
- [A server could flood an operator's terminal](a-server-could-flood-a-terminal.md).
- [A shared state folder shut its second user out of the guards](a-shared-folder-shut-out-its-second-user.md).
- [A short drop of an authority's link cost live relays its vote](a-short-drop-cost-relays-a-vote.md).
- [A silent HTTPS proxy kept Node alive](a-silent-https-proxy-kept-node-alive.md).
- [A silent proxy kept a program in Node alive](a-silent-proxy-kept-node-alive.md).
- [A silent server held up each list of an audit](a-silent-server-held-up-each-list-of-an-audit.md).
- [A sleep in a download was blamed on the clock](a-sleep-was-blamed-on-the-clock.md).
- [A slow clock followed old lists at a mirror](a-slow-clock-at-a-mirror.md).
- [A slow clock kept an expired list in use](a-slow-clock-kept-an-expired-list-in-use.md).
- [A slow clock shut its relay out](a-slow-clock-shut-its-relay-out.md).
- [A slow lookup was held against the server](a-slow-lookup-was-held-against-the-server.md).
- [A slow read was thrown away](a-slow-read-was-thrown-away.md).
- [A stalled disk hung a cache](a-stalled-disk-hung-a-cache.md).
- [A stalled disk hung Node, and any client's first refresh](a-stalled-disk-hung-node-and-a-first-refresh.md).
- [A stalled read hung a cache](a-stalled-read-hung-a-cache.md).
- [A stored delta was never tried](a-stored-delta-was-never-tried.md).
- [A test looked before a slow save had ended](a-test-looked-before-a-slow-save-ended.md).
- [A test outlasted its relay](a-test-outlasted-its-relay.md).
- [A test's free port was taken](a-tests-free-port-was-taken.md).
- [A text on a hung disk stopped the server](a-text-hung-the-server.md).
- [A thief could jam a witness even under a new key](a-thief-jammed-a-witness-for-good.md).
- [A try that began before the deadline left no time for the witnesses](a-try-across-the-deadline.md).
- [A vote that reached no list held up the merge version, and no alert said so](a-late-vote-held-up-the-merge-version.md).
- [A withdrawn hand-over hid the only copy of the log](a-withdrawn-hand-over-hid-the-log.md).
- [After its fast clock was corrected, an authority refused every upload](a-corrected-clock-stopped-all-receipts.md).
- [An archive asked too late for votes](an-archive-asked-too-late-for-votes.md).
- [An archive gave its guess about the chain as a fact](an-archive-guessed-its-chain.md).
- [An archive missed a split from while it was stopped](an-archive-missed-twins-while-stopped.md).
- [An archive on a slow link never got large votes](an-archive-on-a-slow-link-got-no-votes.md).
- [Flows of datagrams that die slow a first download](flows-of-datagrams-that-die.md).
- [Nine sources sent an archive the same votes](nine-sources-sent-the-same-votes.md).
- [Each stalled reply made an archive wait longer for the next](a-stall-lengthened-the-next-wait.md).
- [A backup without its oldest or newest lists passed its audit](a-backup-without-its-ends-passed.md).
- [A running archive made its removed folder again, without `archive.toml`](a-removed-archive-came-back-unmarked.md).
- [Audits of an archive's folder didn't use its parity](readers-ignored-parity.md).
- [An audit that was cut short passed when it was repeated](an-unfinished-audit-passed-again.md).
- [Unread replies held up an archive's short downloads](unread-replies-held-up-short-downloads.md).
- [`status` forgot a split after 12 rounds](status-forgot-a-split.md).
- [A split that nobody sees](a-split-that-nobody-sees.md).
- [The Python verifier called a void list passed over](the-verifier-passed-over-a-void-list.md).
- [The Python verifier accepted a map with a misspelt first line](the-verifier-took-a-misspelt-map.md).
- [An archive with a slow clock stopped, and looked healthy](an-archive-with-a-slow-clock-stopped.md).
- [An authority on a slow link never caught up](a-slow-link-never-caught-up.md).
- [An authority with a full disk counted as a spare](a-full-disk-counted-as-a-spare.md).
- [An authority without its runtime folder counted as a spare](a-cleaned-runtime-folder-counted-as-a-spare.md).
- [An emptied archive called its answers complete](an-emptied-archive-called-its-answers-complete.md).
- [An heir passed for healthy](an-heir-passed-for-healthy.md).
- [An id passed to another relay at a switch of maps](an-id-passed-to-another-relay.md).
- [An index that was being copied cost the list](an-empty-index-cost-the-list.md).
- [An old marker's own file came back, and a restore passed for a reboot](an-old-markers-own-file-came-back.md).
- [An order back to merge version 4 was never carried out](an-order-back-was-never-carried-out.md).
- [An origin repeated an old receipt](an-origin-repeated-an-old-receipt.md).
- [An outage at the start of a rush passed for a narrow link](an-outage-passed-for-a-narrow-link.md).
- [Another program can share a server's port](a-shared-port.md).
- [Answers that came late were fetched again](late-answers-were-fetched-again.md).
- [Any user of the machine could read the guards](any-user-could-read-the-guards.md).
- [Attempts on three limits of a server](attempts-on-floods-and-shut-windows.md).
- [Audits misjudged what an incomplete source gave them](audits-of-incomplete-sources.md).
- [Audits named operators without proof](audits-named-operators-without-proof.md).
- [Audits passed what they had not checked](audits-passed-what-they-had-not-checked.md).
- [Bad news reached the advice on reboots late](bad-news-reached-the-advice-late.md).
- [Browser tests demanded a guard that had stopped](browser-tests-demanded-a-guard-that-had-stopped.md).
- [Capabilities kept a relay out of the first list](capabilities-kept-a-founder-out.md).
- [Checkpoints shrank and forked](checkpoints-shrank-and-forked.md).
- [Clients that were turned away paused as if offline](busy-was-taken-for-offline.md).
- [Connections starved the line](connections-starved-the-line.md).
- [Ctrl-C didn't reach a Python call under asyncio](ctrl-c-did-not-reach-a-call-under-asyncio.md).
- [Drafts from kills kept a small disk full](drafts-from-kills-kept-a-small-disk-full.md).
- [Early requests froze a mirror behind a proxy](early-requests-froze-a-mirror.md).
- [Eighteen contradictions in the manual](contradictions-in-the-manual.md).
- [`explain` gave another relay, and another reason](explain-gave-another-relay-and-another-reason.md).
- [Faults of Node's disk thread and borrowed `fetch`](faults-of-nodes-new-threads.md).
- [Five authorities fetched a long change that they could have merged](five-fetched-what-they-could-have-merged.md).
- [`follow --map` gave no warning where there is no map](follow-gave-no-warning-of-a-missing-map.md).
- [Four attempts on sanctions, budgets and rare capabilities](attempts-on-sanctions-turns-and-capabilities.md).
- [Four fuzz targets were wrong](four-fuzz-targets-were-wrong.md).
- [Four heirs waited for each other](four-heirs-waited-for-each-other.md).
- [Guards depended too much on the file of their addresses](guards-depended-on-the-file-of-addresses.md).
- [`guards()` gave an empty list during a first stall](guards-gave-none-in-a-first-stall.md).
- [Half a lookup dropped an address](half-a-lookup-dropped-an-address.md).
- [Health checks passed wrong clocks](health-passed-wrong-clocks.md).
- [Importing the package broke a program's own undici](the-import-broke-a-programs-undici.md).
- [In Kotlin, `close()` stopped nothing while a call was pending](close-stopped-nothing-in-kotlin.md).
- [JavaScript never tried a cache's second address](javascript-never-tried-a-second-address.md).
- [Liars founded a network on merge version 3](liars-founded-a-network-on-an-old-merge.md).
- [Liars took turns to hold a client](liars-took-turns-to-promise.md).
- [Liars who work together](liars-who-work-together.md).
- [Losses that need more faults than the promises allow](losses-beyond-the-promised-faults.md).
- [Lost disks forgot acceptances](lost-disks-forgot-acceptances.md).
- [Lost disks forgot when uploads were signed](lost-disks-forgot-dates.md).
- [New folders weren't synced](new-folders-were-not-synced.md).
- [Nine lost disks in the first period](nine-lost-disks-in-the-first-period.md).
- [A truncated inheritance counted as an answer](a-truncated-inheritance-counted-as-an-answer.md).
- [An heir forgot a renewal under expired keys](an-heir-forgot-a-renewal-under-expired-keys.md).
- [A founder on a new host accepted a twin](a-founder-on-a-new-host-accepted-a-twin.md).
- [A recovery barred a late upload](a-recovery-barred-a-late-upload.md).
- [A backup forgot a peer's new host](a-backup-forgot-a-peers-new-host.md).
- [A voided drop lost the relay's return](a-voided-drop-lost-the-return.md).
- [A check of the simulator ignored the origin's clock](a-check-ignored-the-origins-clock.md).
- [No client read a mirror's long annex](a-long-annex-at-a-mirror.md).
- [No poll kept its place in a long line](no-poll-kept-its-place.md).
- [Nobody was told of a log that is shorter than its checkpoint](a-log-shorter-than-its-checkpoint.md).
- [Node bypassed the program's proxy](node-bypassed-the-programs-proxy.md).
- [Node resumed TLS sessions](node-resumed-tls-sessions.md).
- [Nothing said that a voted parameter never appeared](a-voted-parameter-never-appeared.md).
- [Nothing said that most relays were unusable](most-relays-unusable-went-unsaid.md).
- [On a stalled disk, an app gets a list before it is stored](a-stalled-disk-gives-a-list-before-it-is-stored.md).
- [On Node 26, the client bypassed a proxy that undici 6 had set](node-26-bypassed-undici-6s-proxy.md).
- [One address held up all calls](one-address-held-up-all-calls.md).
- [One handler's panic would have ended the listener](one-handlers-panic-ended-the-listener.md).
- [One liar makes a sound leaver lost](one-liar-makes-a-sound-leaver-lost.md).
- [One lost file cost a browser its guards](one-lost-file-cost-a-browser-its-guards.md).
- [One member kept the network on an old merge quietly](one-member-kept-an-old-merge-quietly.md).
- [One port on two families did not start](one-port-on-two-families-did-not-start.md).
- [One reply of votes exhausted memory](one-reply-of-votes-exhausted-memory.md).
- [One rule deletes a stamped upload](one-rule-deletes-a-stamped-upload.md).
- [One mirror held a client in the search for a later list](a-mirror-held-the-search.md).
- [One run by root stopped a mirror](one-run-by-root-stopped-a-mirror.md).
- [One source kept a client from a mirror that had the list](one-source-hid-a-mirror.md).
- [One stalled sync hung a relay's agent](a-stalled-sync-hung-the-agent.md).
- [Opening waited for storage without a limit](opening-waited-for-storage-without-a-limit.md).
- [Parked relays picked their places](parked-relays-picked-their-places.md).
- [Partings ended a round beside release 0.5](partings-ended-a-round-beside-release-0-5.md).
- [Releases wrapped on overflow, and a datagram's panic ended the server](releases-wrapped-on-overflow.md).
- [Revocations are dated from the archive](revocations-are-dated-from-the-archive.md).
- [Rewriting the guards emptied the pins](rewriting-the-guards-emptied-the-pins.md).
- [Running `status` often raised the alarm on UDP](status-raised-the-alarm-on-udp.md).
- ["Safe to reboot" did not check a host name](safe-to-reboot-with-a-host-name.md).
- [More false advice on changed settings](more-false-advice-on-settings.md).
- [Sealed streams get less than their eighth beside a flood of refusals](sealed-streams-get-less-than-their-eighth.md).
- [Servers waited to be accepted behind a crowd](servers-waited-to-be-accepted.md).
- [`set_mirrors` dropped the only source](set-mirrors-dropped-the-only-source.md).
- [Signers threw away a late list's votes](signers-threw-away-a-late-lists-votes.md).
- [Silence passed for a spare authority](silence-passed-for-a-spare.md).
- [Silent caches held back a late list](silent-caches-held-back-a-late-list.md).
- [Silent servers hold up a mirror that is back](silent-servers-hold-up-a-mirror-that-is-back.md).
- [Six leads on the tools of operators, and on caches](leads-on-operators-and-caches.md).
- [Slow clocks at boot skipped the fallbacks, and began an empty list](slow-boot-clocks-skipped-the-fallbacks.md).
- [Small faults of the relay's agent, and of the check of a next start](small-faults-of-the-agent.md).
- [Small faults on ordinary hosts](small-faults-on-ordinary-hosts.md).
- [Some of an authority's tasks could die unnoticed](tasks-died-unnoticed.md).
- [`status` believed an unchecked proof](status-believed-an-unchecked-proof.md).
- [`status` blamed one authority when none had voted](status-blamed-its-own-authority.md).
- [`status` passed a cache that served no list](status-passed-a-cache-that-served-nothing.md).
- [Swamped fallbacks kept clients from their guards](swamped-fallbacks-kept-clients-from-their-guards.md).
- [The archive's thread could die unnoticed](the-archives-thread-died-unnoticed.md).
- [The bound on a healed round](a-healed-rounds-bound.md).
- [The cache's lock shut out a relay's folder, and left its keys' folder open](the-caches-lock-had-side-effects.md).
- [The client panicked on a Tokio runtime without timers or I/O](a-runtime-without-timers-panicked.md).
- [The directory that stops release 0.4 was tried only once](the-fence-was-tried-only-once.md).
- [The first line of `up` had no client current](the-first-line-of-up-had-no-client-current.md).
- [The map displaced the start of a whole list](the-map-displaced-a-partial-list.md).
- [The network of the store tests stopped publishing under load](the-network-of-the-store-tests-was-starved.md).
- [The only line on offer was never joined](the-only-line-was-never-joined.md).
- [The outside check of the deadlines, traced](the-outside-check-traced.md).
- [The package's tests were loose on guards, and never met a disk](the-packages-tests-of-guards-and-disks.md).
- [The proofs of the waits, attacked](the-proofs-of-the-waits-attacked.md), and a pause that peers had run through.
- [The view from inside blamed an open port](the-view-from-inside-blamed-an-open-port.md).
- [Three false alarms of the checker](three-false-alarms-of-the-checker.md).
- Three waits that have ended: [a change of owner](a-marker-without-a-birth.md#generations), [a missing document](a-damaged-document-counted-as-a-lost-disk.md#if-it-comes-later-or-was-deleted) and [two void leavers](two-void-leavers-wait-for-each-other.md).
- [Three ways in which the npm package did not open](three-ways-in-which-the-package-did-not-open.md).
- [TLS ignored the corrected clock](tls-ignored-the-corrected-clock.md).
- [Two caches shared a folder](two-caches-shared-a-folder.md).
- [Two clients spoilt each other's saves](two-clients-spoilt-each-others-saves.md).
- [Two damaged files of an archive were lost for good](two-damaged-files-were-lost.md).
- [Two flaws of the random value stay](two-flaws-of-the-random-value-stay.md).
- [Two kinds of line in a bandwidth file were misread](two-lines-of-the-bandwidth-file.md).
- [Two liars chose the alerts that `status` showed](liars-chose-the-alerts-of-status.md).
- [Two proxies gave a false time](two-proxies-gave-a-false-time.md).
- [Two proxies were still bypassed in silence on Node 26](two-proxies-were-bypassed-in-silence.md).
- [Two tests that drew lots](two-tests-that-drew-lots.md).
- [Two without their documents waited for each other](two-without-documents-waited-for-each-other.md).
- [Unfinished lists crowded out the votes of published ones](unfinished-lists-crowded-out-votes.md).
- [Uploads on thin links cost the list](uploads-on-thin-links-cost-the-list.md).
- [Vite's development server left the worker behind](vite-left-the-worker-behind.md).
- [Waits of downloads that stay, and limits of tests that had moved](waits-of-downloads-that-stay.md).
- [Web pages could not read an archive's refusals](pages-could-not-read-an-archives-refusals.md).
- [What servers still learn of a client's kind](what-servers-learn-of-a-clients-kind.md).
- [What the bound on a round left out](what-the-bound-on-a-round-left-out.md).
- [Why three mutants survived](why-three-mutants-survived.md).
- [With key proofs, over twelve servers saw a new client](two-downloads-followed-two-sets-of-hints.md).
- [With key proofs, the map undid a cut download](the-map-undid-a-cut-download.md).
- [Witnesses see slow or far clients, though nothing fails](witnesses-see-slow-clients.md).
- [Wrong clocks at a mirror, as one kind](two-clocks-at-a-mirror.md).
