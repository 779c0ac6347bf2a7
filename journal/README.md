# The journal

Each entry records a problem, the options tried with their figures, and why one was chosen. An entry describes its own time. One that a later entry has
overtaken says so at its top. [The manual](../README.md#documentation) describes the product as it is.

- [Design](#design) has the decisions on how things work.
- [Speed](#speed) has the measurements, the rooflines and what each change gained.
- [Bugs](#bugs) has each fault, with its cause and its test.

## Design

### Agreeing on a list

- [All votes of an agreed set name one parent](design/one-parent-for-all-votes.md). An authority votes again when it learns of a newer document, so that no acknowledged upload is lost.
- [Votes that name descriptors](design/votes-that-name-descriptors.md). Votes name uploads and not certificates, and uploads spread before the round.
- [What counts as spread](design/what-counts-as-spread.md). A peer is charged only for the certificates that it gave, so liars can't make an honest vote look too large.
- [A second reading](design/a-second-reading.md). A stamper's count of a share and its peers' count could drift apart, and that stopped a period.
- [A bound on the round, in bytes and seconds](design/a-bound-on-the-round.md). How long a liar can make each wait, and the rules that keep the sum under the deadline.
- [No view waits for data](design/no-view-waits-for-data.md). A leader proposes only what six hold, and votes travel as bits. It replaces heavy votes and previews.
- [A third reading](design/a-third-reading.md). Void and expired certificates could each cost a period. What is still open.
- [Two cases that promise 2 excused, and merge orders](design/closing-two-excuses.md). A hand-over that arrives just before a round no longer costs a period, and nor does being behind on a revocation.
- [Rounds open on a quorum's clocks](design/clocks-and-sitting-out.md). An authority's own clock opens a round, but is held back by its peers' clocks.
- [Clocks that jump together](design/clocks-that-jump-together.md). How a running authority distrusts a jump, and why operators can declare periods void.
- [Negotiating the merge's version](design/negotiating-the-merge.md). The version rises when all nine offer it, or on the operators' order.
- [Telling a dead link from a slow one](design/telling-a-dead-link-from-a-slow-one.md). A new connection is dialled beside a stalled one, in place of a heartbeat.
- [What the simulator found in the protocol](design/protocol-faults.md). The counter-examples, and the fix for each.
- [Negotiating peer messages](design/negotiating-peer-messages.md).
- [Every signed list is final: a path not taken](design/every-signed-list-is-final.md).
- [The finer rules among authorities](design/the-finer-rules-among-authorities.md).

### Keys and hand-overs

- [One rule for signatures](design/one-rule-for-signatures.md). What an authority signs must be checkable by any stock library, with the same result.
- [Offline keys that need no memory](design/offline-keys.md). An identity key restored from an old copy can still certify a signing key.
- [A revocation must not divide the honest authorities](design/revocations-that-divide-nobody.md). Whether a signature counts never depends on when it was first seen.
- [A hand-over takes effect on releases, not on a date](design/hand-overs-need-releases.md). The new committee starts only once six members have left the old one.
- [A hand-over can be replaced until a document names it](design/replacing-a-hand-over.md). Drafts have a rank, and members confirm one before they leave.
- [Replacing a sealing key](design/replacing-a-sealing-key.md). Clients learn a server's new key from the document.

### Uploads and admission

- [Budgets by range of addresses](design/budgets-by-range.md). Each range pays for the bytes that it makes clients download.
- [Dividing the upload path](design/dividing-the-upload-path.md). A range may hold only a fraction of what is free in each queue.
- [What a restart recovers](design/what-a-restart-recovers.md). Uploads are fetched certificate by certificate, and shares outlast a restart.
- [Dividing the whole list](design/dividing-the-whole-list.md). Neither a former tenant of an address nor a few ranges can shut others out.
- [When a relay asks the next authority](design/when-a-relay-asks-the-next-authority.md). It does so after 2 s, and leaves the first request open.
- [Running beside a real relay](design/running-beside-a-real-relay.md). The agent answers probes on a port of its own.
- [An agent beside Tor](design/an-agent-beside-tor.md). The agent runs as Tor's user, since Tor resets its keys' permissions.
- [Two lists of versions](design/two-lists-of-versions.md). Relay software has its own list of recommended versions.
- [Room in descriptors for capabilities and a second key](design/room-in-descriptors.md).
- [One agent for all the relays of a host](design/one-agent-for-a-host.md).
- [Relays' offline keys](design/relays-offline-keys.md).
- [The finer rules of listing a relay](design/the-finer-rules-of-listing.md).

### Weights

- [Weight that is earned](design/weight-that-is-earned.md). A relay's own figure counts for more as it ages, up to its range's share.
- [What an authority votes when it can't tell](design/weights-without-a-scanner.md). Losing a scanner doesn't cut fast relays down.
- [A scanner that needs no partner](design/the-bandwidth-scanner.md).

### Running an authority

- [When a journal is believed](design/when-a-journal-is-believed.md). Only on tmpfs, and only if it is from this boot and the latest run.
- [One flipped bit](design/one-flipped-bit.md). Checksums of our own catch damage that the database misses.
- [Who is to blame for a late round](design/who-is-to-blame-for-a-late-round.md). What the status measures each step from, so that a stalled reporter doesn't blame the rest.
- [A health page that stays current](design/a-page-that-stays-current.md). A small script updates it, in place of reloading.
- [Watching the list, and the votes behind it](design/watching-the-list.md).

### Documents and deltas

- [A document and its annex](design/a-document-and-its-annex.md). What no path needs moves to a second text, which clients skip.
- [Parameters that may be zero or negative](design/parameters-that-may-be-zero-or-negative.md).
- [Each list commits to its ancestors](design/the-log-of-ancestors.md).
- [One line lets a map client check the signatures](design/the-parts-line.md).
- [A review of maps and key proofs](design/a-review-of-maps-and-key-proofs.md).
- [How a map is held and travels](design/how-a-map-travels.md).
- [Relays prove their keys, and every client checks](design/key-proofs.md).
- [The signed header decides whether a client holds the map](design/the-map-client.md).
- [The shared random value](design/the-shared-random-value.md).

### Caches

- [How caches feed each other](design/how-caches-feed-each-other.md). Each waits on a few randomly drawn servers for the next document.
- [Sharing the public port](design/sharing-the-public-port.md). A range that is over its share waits in a line of its own.
- [A refusal with a token](design/a-refusal-with-a-token.md). A client that has been refused can prove its address and queue, so a rush is no longer a lottery.
- [A monthly cap on a cache's traffic](design/a-monthly-cap.md).

### Downloading

- [A download without sockets](design/a-download-without-sockets.md). The download is a state machine, which takes events and gives actions.
- [One scheduler of checked blocks](design/one-scheduler-of-blocks.md). Every long update is fetched as checked blocks, by one scheduler.
- [Datagrams or streams](design/datagrams-or-streams.md). Clients ask by datagram, and fall back on TCP.
- [Sealing in one round trip](design/sealing-in-one-round-trip.md). How a request is encrypted without a handshake.
- [What a stranger chooses, in pulls and offers](design/what-a-stranger-chooses.md). Numbers that a stranger picks no longer decide for honest sources or clients.
- [The finer rules of downloads](design/the-finer-rules-of-downloads.md).

### The client

- [Directory guards, and their bound](design/directory-guards.md). A client keeps to a few caches, whatever they do.
- [What a client believes about time](design/what-a-client-believes-about-time.md). A signed document sets a floor under the clock, and a list from the future is checked.
- [Paths that can be built](design/paths-that-can-be-built.md). A client draws 16 path guards at once, among those that its app can reach.
- [The crates that an app links](design/the-crates-that-an-app-links.md). How the library was cut to under 90 crates, and why it has a C header.
- [A mirror serves one file to each bucket of lags](design/mirrors.md).
- [The client in a browser](design/the-client-in-a-browser.md).
- [The client in other languages](design/the-client-in-other-languages.md).
- [A mirror's deltas go both ways](design/deltas-both-ways.md).
- [The verifier of mirrors' certificates stays](design/reviewing-the-tls-verifier.md).

### Checking the promises

- [Making the model and the simulator able to fail](design/checking-the-checks.md). How the model reached nine authorities, and how we know that the checks catch faults.
- [Testing each rule of the protocol by itself](design/testing-each-rule.md). One real authority faces eight scripted peers.
- [Searching for lies](design/searching-for-lies.md). The simulator charges for bytes and work, and searches for the costliest lie.
- [Making the search find the faults that we know](design/finding-known-faults.md). With each of three fixes off, it finds the fault in some of its seeds.
- [Judging a history without trusting the product](design/judging-a-history.md). How the checker turns the promises' conditions into rules.
- [A receipt that seemed to come before its vote](design/a-receipt-before-its-vote.md). The checker compared two machines' clocks, and now uses the origin's own record.
- [Fuzzing past the signatures](design/fuzzing-past-the-signatures.md). The fuzzing build lets the fuzzer sign as one authority.
- [Which tests need processes](design/which-tests-need-processes.md). Tests of a command's verdict or of one rule run without a network. The rest keep theirs.
- [An archive of deltas](design/an-archive-of-deltas.md).
- [Naming those who signed two lists](design/naming-those-who-signed-two-lists.md).
- [Publishing the log](design/publishing-the-log.md).
- [The test of each wait and limit](design/the-test-of-each-wait-and-limit.md).
- [Every change of releases 0.2 to 0.4](design/every-change-of-earlier-releases.md).
- [Imports go one way](design/imports-go-one-way.md).
- [One Python rig](design/one-python-rig.md).
- [One type for checksums](design/one-type-for-checksums.md).
- [Quick and long tests](design/quick-and-long-tests.md).

### Measuring

- [A lab without a coordinator](design/a-lab-without-a-coordinator.md). Every host works out the whole run from the scenario, the seed and the start.
- [A network on one machine](design/a-network-on-one-machine.md). A delay line behind a TUN device gives each client its own round trip.
- [Test networks that can be killed, resumed, and leave nothing](design/test-networks-that-leave-nothing.md). How nodes keep their ports, and die with their parent.
- [Simulated relays that are as hard to encode as real ones](design/simulated-relays.md). The simulated population follows Tor's statistics.
- [One instrument for the herd](design/one-instrument-for-the-herd.md). Scenarios became the only way to measure clients' waits.
- [Simulating the herd](design/simulating-the-herd.md). The real client and server run in virtual time, over simulated sockets.
- [A lab that tells the truth](design/a-lab-that-tells-the-truth.md).

## Speed

### Agreeing on a list

- [The round at 80,000 relays](speed/a-round-at-ten-times.md). Most of the time went on fetching certificates, and not on the merge.
- [Should a round follow what changed?](speed/following-what-changed.md). Three incremental steps were built, and each lost to a cheaper pass over the whole list.
- [A healed round ran out of processor](speed/a-healed-round-ran-out-of-processor.md).
- [An authority's CPU at 80,000 relays: 12 s is missed](speed/an-authoritys-cpu-is-mostly-probes.md).
- [Four slow disks stopped the list](speed/slow-disks.md).

### Uploads and admission

- [Pacing an origin](speed/pacing-an-origin.md). One fair queue, let out as fast as the link and the share allow, replaces three limits.
- [Retries must cost the peers nothing](speed/upload-retries.md). Why repeated uploads swamped stalled authorities, and what stops that.
- [What a burst of uploads costs](speed/what-a-burst-of-uploads-costs.md). Where the time goes, and why the aim of 12,000 receipts a second was missed.

### Weights

- [Liars can't falsify a weight, but they can make it move](speed/liars-and-the-median.md). Why two liars tripled a delta's size.
- [Quiet votes](speed/quiet-votes.md). An authority repeats the listed weight unless it has a new measurement.

### Running an authority

- [What an authority spends](speed/what-an-authority-spends.md). Its processor time and memory at 8,000 relays, and the choice of allocator.
- [What probes cost, and where an authority's memory went](speed/what-probes-cost.md). The same at 80,000 relays, where answers to probes are checked in batches.
- [Waking less often](speed/waking-less-often.md). Probes skip the HTTP client, and batches are spaced out, which saves a third of the processor time.

### Documents and deltas

- [Modelling the delta](speed/modelling-the-delta.md). Each field has a statistical model of its own.
- [The bytes of a map, and of long lags](speed/the-bytes-of-a-map.md).
- [The grown network with maps](speed/the-grown-network-with-maps.md).
- [A new weight copies nothing](speed/a-new-weight-copies-nothing.md).
- [A packed map](speed/a-packed-map.md).
- [Long lags are near their entropy](speed/long-lags-are-near-their-entropy.md).

### Caches

- [Small replies first](speed/small-replies-first.md). Replies are paced to the uplink, and deltas pass snapshots.
- [Promising a minute](speed/promising-a-minute.md). An overloaded cache states a long wait instead of refusing.
- [Finding the real uplink](speed/finding-the-real-uplink.md). How release 0.2's caches measured their own link. Release 0.3 [dropped that](design/sharing-the-public-port.md).
- [A cache's core and memory](speed/a-caches-core-and-memory.md). What limits replies a second, and why snapshots go by `sendfile`.
- [A cache that does more with one core](speed/a-cache-that-does-more-with-one-core.md).
- [A cache that heeds its losses](speed/a-cache-that-heeds-its-losses.md).
- [A few of 2,000 caches drew only silent sources](speed/a-few-caches-drew-only-silent-sources.md).
- [Deltas on disk, and a base in two files](speed/deltas-on-disk.md).
- [Every delta ahead, from what changed](speed/every-delta-ahead.md).
- [Plain HTTP waits for a slice](speed/plain-http-waits-for-a-slice.md).

### Downloading

- [Places in line](speed/places-in-line.md). What the slowest clients waited for, and why they now queue at several caches.
- [Pulling by datagram](speed/pulling-by-datagram.md). Long replies go by datagram too, which saves round trips.
- [Spreading cold starts over the caches](speed/spreading-cold-starts.md). Fallbacks point new clients to other caches.
- [Three ranges](speed/three-ranges.md). How many pieces a cold client split a snapshot into.
- [Hedging without choking a slow link](speed/hedging-on-a-slow-link.md). When to ask a second cache for the same bytes.
- [Waiting in long queues](speed/waiting-in-long-queues.md). Clients believe a cache's stated wait, and don't keep asking.
- [Late lists](speed/late-lists.md). A client polls one guard, and asks the network file's servers only rarely.
- [A waiting client holds one place in one line](speed/one-place-in-one-line.md).
- [A line as fast as the scarcer resource](speed/a-line-as-fast-as-the-scarcer-resource.md).
- [An empty line excuses no silence](speed/an-empty-line-excuses-no-silence.md).
- [A holder that restarts](speed/a-holder-that-restarts.md).
- [A pull that lost a burst crawled](speed/a-pull-that-lost-a-burst-crawled.md).
- [A delta's first flight was taken for one packet](speed/a-flight-is-not-one-packet.md).
- [Guards call when a late list comes](speed/guards-call-when-a-late-list-comes.md).
- [A client in a long line hears every guard](speed/hearing-every-guard.md).
- [A question is padded to the fragment](speed/padding-to-the-fragment.md).
- [Streams back off under load](speed/streams-back-off.md).
- [A promise that forgot the pool](speed/a-promise-that-forgot-the-pool.md).
- [One block on a stream tells a throttle from a slow link](speed/racing-a-stream-against-pulls.md).
- [Slow lines start first](speed/slow-lines-start-first.md).
- [A refusal on a stream tells the line's wait](speed/a-refusal-tells-the-line.md).
- [Silence in an outage asks for no more](speed/silence-in-an-outage.md).
- [A head start needs a line](speed/a-head-start-needs-a-line.md).
- [A policer's burst won the race for streams](speed/a-policer-wins-the-race.md).
- [The early range guards against liars](speed/the-early-range-guards-against-liars.md).
- [Connections starved the line](speed/connections-starved-the-line.md).
- [Small changes for failures and late lists](speed/small-changes-for-failures-and-late-lists.md).

### The client

- [A client's CPU, from bytes to a usable list](speed/client-cpu.md). The steps that made decoding and verifying faster.
- [A warm client writes every line](speed/a-warm-client-writes-every-line.md).

### Measuring

- [The baseline's herd](speed/baseline.md). The first figures, and why they mostly measured the link emulator.
- [The herd](speed/the-herd.md). The changes that followed, and what each gained.
- [The new download on real sockets](speed/the-new-download-on-real-sockets.md). Cold starts gained a third, some loads got worse, and why it was kept.
- [The stand-in on 730 machines](speed/the-stand-in.md). The first runs at full size.
- [The stand-in with failures](speed/the-stand-in-with-failures.md).
- [Rehearsing the sealed herd](speed/rehearsing-the-sealed-herd.md). Sealing and guards, tried on 76 machines.
- [A generator that keeps time through failures](speed/a-generator-that-keeps-time.md).
- [The line on real sockets](speed/the-line-on-real-sockets.md).
- [The herd on separate machines](speed/the-herd-on-separate-machines.md).
- [Figures of earlier releases](speed/figures-of-earlier-releases.md).
- [The figures of 0.5](speed/the-figures-of-0.5.md).

## Bugs

### Lost disks

- [Three lost disks lost receipts and undid final documents](bugs/lost-disks/three-lost-disks-undid-final-documents.md).
- [A lying origin gathered its stamps across a lost disk](bugs/lost-disks/a-lying-origin-gathered-stamps-across-a-loss.md).
- [A restored backup passed for a reboot](bugs/lost-disks/a-restored-backup-passed-for-a-reboot.md).
- [A host on a copy of both folders didn't take the seat](bugs/lost-disks/a-copied-host-took-no-number.md).
- [An old host that no peer reached was never told to stop](bugs/lost-disks/an-old-host-was-never-told.md).
- [A host's number lapsed with its key](bugs/lost-disks/a-number-lapsed-with-its-key.md).
- [Old disks passed over the list of a silent fallback](bugs/lost-disks/old-disks-outran-a-silent-fallback.md).
- [A prompt copy passed for a reboot](bugs/lost-disks/a-prompt-copy-passed-for-a-reboot.md).
- [A backup after an empty start passed over a silent fallback's list](bugs/lost-disks/a-backup-after-an-empty-start-outran-a-fallback.md).
- [A newcomer that had lost its folders passed for new](bugs/lost-disks/a-newcomer-with-lost-folders-passed-for-new.md).
- [A loss was dated in the future](bugs/lost-disks/a-loss-was-dated-in-the-future.md).
- [A newcomer whose leaver is dead waits while three others are down](bugs/lost-disks/a-newcomer-whose-leaver-is-dead.md).
- [A wiped origin left its own receipts out of its next document](bugs/lost-disks/a-wiped-origin-missed-its-own-receipts.md).
- [One lost disk brought a retired key back](bugs/lost-disks/one-lost-disk-revived-a-retired-key.md).
- [A wiped authority recovered only a share of its own stamps](bugs/lost-disks/a-share-of-its-own-stamps.md).
- [A hand-over undid final documents](bugs/lost-disks/a-newcomer-undid-final-documents.md).
- [A final document went with the disk of a voter that never saw its child](bugs/lost-disks/a-voter-that-never-saw-the-child.md).
- [Three standby hosts signed a second document](bugs/lost-disks/three-standbys-signed-a-second-document.md).
- [Going back to the old host signed a second vote](bugs/lost-disks/going-back-to-the-old-host.md).
- [A stale journal was believed once the data folder was lost](bugs/lost-disks/a-stale-journal-on-one-host.md).
- [A move by the manual convicted the mover of lying](bugs/lost-disks/a-move-by-the-manual-convicted-the-mover.md).
- [An unwritable key folder went unnoticed until a hand-over](bugs/lost-disks/an-unwritable-key-folder.md).
- [Voiding periods lost acknowledged uploads](bugs/lost-disks/voiding-lost-acknowledged-uploads.md).
- [The old committee gave receipts that the new one never kept](bugs/lost-disks/receipts-of-the-old-committee.md).
- [Receipts were given on a file that a failed sync had spoiled](bugs/lost-disks/receipts-after-a-failed-sync.md).
- [An authority that crashed on a full disk did not start](bugs/lost-disks/no-start-on-a-full-disk.md).
- [An upgrade from 0.1 after an abandoned one lost receipts](bugs/lost-disks/an-upgrade-after-an-abandoned-one.md).
- [One start kept release 0.1 from starting again](bugs/lost-disks/no-way-back-to-0-1-after-a-hand-over.md).
- [Release 0.2 does not start once a later one has taken an upload](bugs/lost-disks/no-way-back-to-0-2-after-an-upload.md).
- [A pledge that had lost a byte stopped the start](bugs/lost-disks/a-shortened-pledge-stopped-the-start.md).
- [A removed runtime folder silenced an authority until its restart](bugs/lost-disks/a-removed-folder-silenced-for-good.md).
- [A liar's stamps grew without bound in an outage](bugs/lost-disks/a-liars-stamps-grew-in-an-outage.md).
- [The outgoing authority reported an outage](bugs/lost-disks/the-leaver-reported-an-outage.md).
- [A kept journal hid a restore of both folders](bugs/lost-disks/a-kept-journal-hid-a-restore.md).
- [The order to go on was taken and then dropped](bugs/lost-disks/go-on-was-dropped.md).
- [An old host that no peer reaches is never told to stop](bugs/lost-disks/an-old-host-that-no-peer-reaches.md).
- [Catching up can miss the deadline](bugs/lost-disks/catching-up-can-miss-the-deadline.md).
- [A restart fetched each upload ten times](bugs/lost-disks/a-restart-fetched-each-upload-ten-times.md).
- [Founders on new hosts lost a receipt](bugs/lost-disks/founders-on-new-hosts-lost-a-receipt.md).
- [A standby's journal vouched for folders that were copied there later](bugs/lost-disks/a-standbys-journal-vouched-for-a-copy.md).
- [A standby's own marker vouched for data that was copied there later](bugs/lost-disks/a-standbys-marker-vouched-for-copied-data.md).
- [A restart after an upgrade on a full disk counted as a loss](bugs/lost-disks/an-upgrade-on-a-full-disk-counted-as-a-loss.md).
- [Founders on new hosts founded the network again, without an upload that had a receipt](bugs/lost-disks/founders-on-new-hosts-found-the-network-again.md).
- [A failed read hid a copied marker](bugs/lost-disks/a-failed-read-hid-a-copied-marker.md).
- [An emptied data folder silenced an authority](bugs/lost-disks/an-emptied-data-folder-silenced-an-authority.md).
- [Each start deleted a folder named `new`](bugs/lost-disks/a-start-deleted-a-folder-named-new.md).
- [Voiding lost the receipts that were given among the void periods](bugs/lost-disks/voiding-loses-receipts-given-among-void-periods.md).
- [A certificate from void periods brought back a relay that had left](bugs/lost-disks/a-void-certificate-revived-a-relay.md).
- [Five acceptances could prove an upload beside void periods](bugs/lost-disks/five-acceptances-beside-void-periods.md).
- [A certificate from three void hand-overs on stopped publication](bugs/lost-disks/three-void-hand-overs-stopped-publication.md).
- [A voiding made authorities with whole disks lost](bugs/lost-disks/voiding-made-sound-authorities-lost.md).
- [An audit blamed the stampers of a void receipt that was honoured](bugs/lost-disks/an-audit-blamed-an-honoured-void-receipt.md).
- [A void vote that only the journal held barred every true round](bugs/lost-disks/a-void-vote-in-the-journal-barred-voting.md).
- [Two liars could break a receipt that a void newcomer stamped](bugs/lost-disks/a-void-newcomers-stamp-is-lost.md).
- [Four void hand-overs could lose an upload that had a receipt](bugs/lost-disks/four-void-hand-overs-lost-a-receipt.md).
- [After four void hand-overs, one lost disk lost an upload that had a receipt](bugs/lost-disks/a-void-leaver-with-a-lost-disk-lost-a-receipt.md).
- [Voiding undid a revocation whose owner was away](bugs/lost-disks/voiding-undid-a-revocation.md).
- [A newcomer that was seated only in void periods didn't catch up for its true seat](bugs/lost-disks/a-newcomer-seated-only-in-void-periods.md).
- [A reboot in a void period cost the journal at the next restart](bugs/lost-disks/a-reboot-in-a-void-period-cost-the-journal.md).
- [A newcomer forgot its operator's `go-on`](bugs/lost-disks/a-newcomer-forgot-go-on.md).
- [Without birth times, every second restore passed for a reboot](bugs/lost-disks/a-marker-without-a-birth.md).
- [A full key disk froze the marker, and an old data folder went unnoticed](bugs/lost-disks/a-full-key-disk-froze-the-marker.md).
- [A newcomer that was restored from before its seat passed for new](bugs/lost-disks/a-restored-newcomer-passed-for-new.md).
- [A backup that release 0.3 made passed for a reboot](bugs/lost-disks/a-backup-of-0-3-passes-for-a-reboot.md).
- [A backup from before going back to 0.3 passed for a move](bugs/lost-disks/a-backup-from-before-going-back.md).
- [One damaged document counted as a lost disk](bugs/lost-disks/a-damaged-document-counted-as-a-lost-disk.md).
- [A backup that was copied back onto a full key disk passed for a reboot](bugs/lost-disks/a-backup-onto-a-full-key-disk.md).
- [A clone of the whole disk kept its original's number](bugs/lost-disks/a-clone-kept-its-originals-number.md).
- [Voiding documents that release 0.3 had made lost uploads](bugs/lost-disks/voiding-documents-of-0-3-lost-uploads.md).
- [A copied `last-run` vouched for the data that came with it](bugs/lost-disks/a-copied-last-run-vouched-for-a-copy.md).
- [A data folder that moved while release 0.3 was back counted as lost](bugs/lost-disks/a-move-under-0-3-counted-as-a-loss.md).
- [An upgrade after 0.3 failed to start on a full disk counts as a loss](bugs/lost-disks/a-failed-start-of-0-3-counts-as-a-loss.md).
- [Two leavers of void hand-overs wait for each other](bugs/lost-disks/two-void-leavers-wait-for-each-other.md).
- [After a second voiding a leaver no longer counts its newcomer](bugs/lost-disks/a-second-voiding-makes-a-leaver-lost.md).
- [A note of a loss outlives any time under release 0.3](bugs/lost-disks/a-note-of-a-loss-outlives-release-0-3.md).
- [A pause looked like an overwritten document](bugs/lost-disks/a-pause-looked-like-an-overwritten-document.md).
- [Six that upgraded while three were long down gave no receipts](bugs/lost-disks/six-that-upgraded-knew-of-no-seventh.md).
- [A voiding made six forget a seventh that their archive showed](bugs/lost-disks/a-voiding-made-six-forget-the-seventh.md).
- [`relay --once` hid the cause of slow refusals](bugs/lost-disks/a-slow-refusal-was-not-named.md).
- [The manual's way back to 0.2 left a marker behind](bugs/lost-disks/a-marker-outlived-the-way-back.md).
- [One test for restores](bugs/lost-disks/one-test-for-restores.md).
- [Only a ready authority speaks for its seat](bugs/lost-disks/only-a-ready-authority-speaks.md).
- [Upgrades go one way](bugs/lost-disks/upgrades-go-one-way.md).

### Uploads and relays

- [An undone change got a receipt and was never listed](bugs/uploads/a-receipt-for-an-undone-change.md).
- [Authorities that had caught up gave a revision a second receipt](bugs/uploads/two-receipts-for-one-revision.md).
- [A restart before the first document forgot revisions and retirements](bugs/uploads/a-restart-before-the-first-document.md).
- [An agent kept another descriptor of its key running](bugs/uploads/an-agent-kept-a-strangers-key-running.md).
- [A liar could bring back an old onion key](bugs/uploads/a-liar-kept-an-old-descriptor.md).
- [A thief could keep a stolen key from being retired](bugs/uploads/a-thief-kept-a-key-from-being-retired.md).
- [An owner was told that a key was retired when it wasn't](bugs/uploads/told-retired-when-it-was-not.md).
- [A relay took a receipt of any date](bugs/uploads/a-receipt-of-any-date.md).
- [A retirement was reported as failed after a hand-over](bugs/uploads/a-retirement-failed-after-a-hand-over.md).
- [A retirement was reported as failed on a full disk](bugs/uploads/a-retirement-failed-on-a-full-disk.md).
- [A killed agent lost its receipt](bugs/uploads/a-killed-agent-lost-its-receipt.md).
- [An agent with a fast clock saw no document](bugs/uploads/an-agent-with-a-fast-clock.md).
- [Leaving from an empty folder was charged as a new key](bugs/uploads/leaving-from-an-empty-folder.md).
- [A stopped relay could not leave](bugs/uploads/a-stopped-relay-could-not-leave.md).
- [`--leave`, run twice in a period, was refused from then on](bugs/uploads/leaving-twice-was-refused-for-good.md).
- [One liar kept out any new relay that asked it first](bugs/uploads/a-liar-borrowed-a-relays-probe.md).
- [Sixteen ranges closed an origin through a rounding error](bugs/uploads/a-rounding-error-closed-an-origin.md).
- [A relay that kept trying was refused after an outage](bugs/uploads/refused-after-an-outage.md).
- [Floods kept out listed relays' keys, moves and retirements](bugs/uploads/floods-kept-out-listed-relays.md).
- [A full range stopped a new onion key that came with a longer version](bugs/uploads/a-full-range-stopped-a-new-key.md).
- [A new onion key brought back an exit policy that a receipt had withdrawn](bugs/uploads/a-new-key-brought-back-an-old-policy.md).
- [A new onion key waited out a whole budget if the annex came late](bugs/uploads/a-new-key-waited-for-a-late-annex.md).
- [The agent blamed reject lists for a crowded address](bugs/uploads/reject-lists-blamed-for-a-crowded-address.md).
- [After `--leave` as root the agent never started again](bugs/uploads/leaving-as-root-stopped-the-agent.md).
- [A second `--leave` succeeded and was ignored](bugs/uploads/a-second-leave-was-ignored.md).
- [`--leave` was refused after a failed return, and when it was repeated](bugs/uploads/leaving-after-a-failed-return.md).
- [An overtaken upload waited ten seconds for a 503](bugs/uploads/an-overtaken-upload-waited-for-nothing.md).
- [A relay stayed `Running` with an onion key that it had replaced](bugs/uploads/a-refused-onion-key-left-the-old-one-running.md).
- [A restart gave `Running` back to a replaced onion key](bugs/uploads/a-restart-gave-running-back-to-an-old-key.md).
- [The keys in a relay's own folder weren't watched](bugs/uploads/the-folders-own-keys-were-not-watched.md).
- [Agents raced to make a family's key](bugs/uploads/agents-raced-for-a-family-key.md).
- [`--leave` from a copy of the key was refused just after a move](bugs/uploads/leaving-just-after-a-move.md).
- [A former tenant held its entry, and spent its old range's budget](bugs/uploads/a-former-tenant-held-its-entry.md).
- [A second `--leave` was refused just after a move](bugs/uploads/a-second-leave-after-a-move-was-refused.md).
- [A first family held up a new onion key](bugs/uploads/a-first-family-held-up-a-new-key.md).
- [A revocation in a rival chain could void an upload that had a receipt](bugs/uploads/a-rival-revocation-voided-a-receipt.md).
- [An outage blocked a range's budget for 15 documents](bugs/uploads/an-outage-blocked-a-ranges-budget.md).
- [Floods from a few dozen ranges kept out new relays](bugs/uploads/small-floods-kept-out-new-relays.md).
- [Four gaps in a range's budget](bugs/uploads/what-a-ranges-budget-cannot-stop.md).
- [An agent on a host's second address never got a turn](bugs/uploads/a-second-address-got-no-turn.md).
- [Split uploads blocked their range for longer than the manual said](bugs/uploads/split-uploads-block-for-eight-documents.md).
- [A range paid arrears for each waiting revision](bugs/uploads/arrears-for-each-revision.md).
- [A lagging peer refused an honest origin's retirements](bugs/uploads/a-lagging-peer-refused-retirements.md).
- [A silent authority kept a relay `Running` with a replaced onion key](bugs/uploads/a-silent-authority-keeps-an-old-key-running.md).
- [A relay that put its onion key back lost `Running`](bugs/uploads/an-onion-key-that-was-put-back.md).
- [An onion key that was replaced before it was listed was `Running`](bugs/uploads/a-waiting-onion-key-was-replaced.md).
- [A farewell gave up though authorities asked for a higher revision](bugs/uploads/a-farewell-gave-up-before-its-revision.md).
- [A running agent was blind after a voiding](bugs/uploads/an-agent-was-blind-after-a-voiding.md).
- [The agent began with the founders, whatever its folder held](bugs/uploads/an-agent-began-with-the-founders.md).
- [An agent thought that no probes came](bugs/uploads/an-agent-missed-its-own-probes.md).
- [A waiting IPv6 address held up a new onion key](bugs/uploads/an-ipv6-address-held-up-a-key.md).
- [One failing name hid the other's move](bugs/uploads/one-failing-name-hid-a-move.md).
- [A machine with a slow clock could not retire a key](bugs/uploads/a-slow-clock-could-not-retire.md).
- [A kill left the draft of a key behind](bugs/uploads/a-kill-left-a-keys-draft.md).
- [An agent with a clock before the genesis slept for decades](bugs/uploads/an-agent-slept-until-the-genesis.md).
- [An agent whose clock is fast is blind after a voiding](bugs/uploads/a-fast-agent-is-blind-after-a-voiding.md).
- [An origin that was cut off repeated a retired key's receipt](bugs/uploads/a-cut-off-origin-repeated-a-retired-keys-receipt.md).
- [A relay that returned stood down for good](bugs/uploads/a-returned-relay-stood-down-for-good.md).
- [A relay took a new identity without a word](bugs/uploads/a-lost-identity-key-went-unsaid.md).
- [A forgotten upload is posted again](bugs/uploads/a-forgotten-upload-is-posted-again.md).
- [Six authorities confirm the list that a receipt is judged by](bugs/uploads/six-authorities-confirm-the-list-for-a-receipt.md).
- [Renewals were never probed again](bugs/uploads/renewals-were-never-probed-again.md).
- [Late uploads outlive upgrades and lost disks](bugs/uploads/late-uploads-outlive-upgrades-and-disks.md).
- [One authority is enough for a receipt](bugs/uploads/one-authority-is-enough-for-a-receipt.md).
- [A burst on thin links never ended](bugs/uploads/a-burst-on-thin-links-never-ended.md).
- [A list that was dated ahead passed through the origin](bugs/uploads/a-list-dated-ahead-passed-through-the-origin.md).
- [Copies kept the authorities on thin links behind](bugs/uploads/copies-kept-thin-links-behind.md).
- [Receipts waited for syncs that they didn't rest on](bugs/uploads/receipts-waited-for-later-syncs.md).
- [Three holders outlive their keys](bugs/uploads/three-holders-outlive-their-keys.md).
- [A cut-off holder spoke for a forgery](bugs/uploads/a-cut-off-holder-spoke-for-a-forgery.md).
- [A later upload silenced one of three holders](bugs/uploads/a-later-upload-silenced-a-holder.md).
- [Three gaps around signing keys](bugs/relays/three-gaps-around-signing-keys.md).
- [A later upload barred a renewal](bugs/uploads/a-later-upload-barred-a-renewal.md).

### Keys and committees

- [A carried revocation was dropped while a hand-over of its seat was pending](bugs/keys/a-revocation-dropped-during-a-hand-over.md).
- [A revocation that was passed over stopped publication for good](bugs/keys/a-passed-over-revocation-stopped-publication.md).
- [A refused document that only two of six held stopped publication](bugs/keys/a-refused-document-with-two-holders.md).
- [A finally revoked key is a third liar to those who never heard of it](bugs/keys/a-revoked-key-among-those-who-never-heard.md).
- [Two chains stopped publication, and operators had no way out](bugs/keys/two-chains-had-no-way-out.md).
- [A thief was one of the six peers that a lost disk needs](bugs/keys/a-thief-answered-a-lost-disk.md).
- [A thief made a receipt with three who never heard of its revocation](bugs/keys/a-thief-stamped-among-those-who-never-heard.md).
- [A relay with no list counted a revoked key's stamp](bugs/keys/a-relay-with-no-list-counts-a-revoked-stamp.md).
- [An old document by expired keys brought back a withdrawn hand-over, and shut new readers out](bugs/keys/expired-keys-brought-back-a-hand-over.md).
- [A true list whose keys had expired was thrown away](bugs/keys/a-lapsed-list-was-thrown-away.md).
- [Three that had missed a hand-over put its list off until the deadline](bugs/keys/a-later-committees-list-was-put-off.md).
- [A committee that was divided between two hand-overs could never hand over](bugs/keys/a-committee-divided-between-two-hand-overs.md).
- [Liars can keep the document that they complete](bugs/keys/liars-can-keep-the-document-that-they-complete.md).
- [What the looser rule for signatures let pass](bugs/keys/a-descriptor-needed-no-secret-key.md).
- [A hand-over of release 0.1 that only two had kept them out for good](bugs/keys/a-hand-over-of-0-1-that-only-two-had.md).
- [An old document could make an authority refuse every true one](bugs/keys/an-old-document-that-revoked-every-seat.md).
- [Each restart raised a false alarm about a revocation](bugs/keys/a-false-alarm-about-a-revocation.md).
- [Rival confirmations of a hand-over stopped publication for good](bugs/keys/rival-confirmations-stopped-publication.md).
- [Two liars and a stale key brought back a withdrawn hand-over](bugs/keys/a-stale-key-brought-back-a-hand-over.md).
- [Voiding periods made a withdrawn hand-over final](bugs/keys/voiding-made-a-hand-over-final.md).
- [Voiding stopped publication if operators restarted on both sides of a hand-over's date](bugs/keys/voiding-divided-a-hand-over.md).
- [Publication didn't resume after a voiding that left four pledges in doubt](bugs/keys/voiding-left-four-pledges-in-doubt.md).
- [A true hand-over passed for undone, and stopped publication](bugs/keys/a-true-hand-over-passed-for-undone.md).
- [A hand-over stayed undone after its voiding was taken back](bugs/keys/a-hand-over-stayed-undone.md).
- [An earlier voiding widened the pause in receipts of a later one](bugs/keys/an-old-voiding-widened-the-pause.md).
- [An authority that had lost its disk could deny a true naming](bugs/keys/a-lost-authority-denied-a-true-naming.md).
- [Voiding stranded an operator who restarted late](bugs/keys/voiding-stranded-a-late-operator.md).
- [One restart before a hand-over's first document stopped publication](bugs/keys/a-restart-before-a-hand-overs-first-document.md).
- [Once the founders had gone, an authority without a document never found its peers](bugs/keys/a-member-that-knew-only-the-founders.md).
- [A late newcomer never found its peers](bugs/keys/a-late-newcomer-that-never-joined.md).
- [A hand-over that was cut off from some members lost a period](bugs/keys/a-hand-over-lost-a-period.md).
- [A rehearsal's pledges stopped the real network](bugs/keys/a-rehearsals-pledges.md).
- [A rehearsal's second pledge stopped the real network](bugs/keys/a-rehearsals-second-pledge.md).
- [`handover approve` refused honest drafts](bugs/keys/an-honest-draft-was-refused.md).
- [An address edited in the network file was ignored after a hand-over](bugs/keys/an-edited-address-was-ignored.md).
- [A pending hand-over silenced an authority's checks of its own ports](bugs/keys/a-pending-hand-over-silenced-port-alerts.md).
- [A replaced hand-over made the true list look forged](bugs/keys/a-stale-rival-hid-the-true-list.md).
- [Six expired keys and a withdrawn hand-over shut a new client or cache out](bugs/keys/a-withdrawn-hand-over-shut-new-readers-out.md).
- [A pledge between two voidings kept an authority out](bugs/keys/a-pledge-between-two-voidings.md).
- [An authority's own pause held back the copies that it needed](bugs/keys/a-pause-held-copies-back.md).
- [Liars that voted and stalled made a hand-over late, or cost its period](bugs/keys/liars-stalled-a-hand-over.md).
- [The manual's steps for a rival chain could lose an upload](bugs/keys/a-rival-chains-stall-lost-an-upload.md).
- [An honest peer was shunned for an answer that came a moment late](bugs/keys/an-overtaken-answer-was-shunned.md).
- [A newcomer that restarted at its first cut sat that round out](bugs/keys/a-newcomers-restart-costs-its-first-round.md).
- [Two thieves and an old disk undo a final document](bugs/keys/two-thieves-and-an-old-disk-undo-a-final-document.md).

### Rounds, clocks and links

- [Three names that got no answer stopped all dialling](bugs/rounds/dead-names-stopped-all-dialling.md)
- [Three late starters confirmed a bad step of every clock](bugs/rounds/late-starters-confirmed-a-bad-step.md)
- [A paused machine stayed in the past](bugs/rounds/a-paused-machine-stayed-in-the-past.md)
- [A reboot on a wrong clock retired an authority until that date](bugs/rounds/a-reboot-on-a-wrong-clock-retired-an-authority.md)
- [One request for a later view deadlocked a round](bugs/rounds/divided-requests-deadlocked-a-round.md)
- [Reboots just before the cut lost the period](bugs/rounds/reboots-before-the-cut-lost-a-period.md)
- [A seventh authority that heard nothing spoilt honest views](bugs/rounds/a-deaf-seventh-spoilt-honest-views.md)
- [A reset connection missed the deadline](bugs/rounds/a-reset-connection-missed-the-deadline.md)
- [A document that one authority held missed the deadline](bugs/rounds/one-holder-missed-the-deadline.md)
- [A liar's answer for the decided document was expanded without limit](bugs/rounds/a-liars-answer-was-expanded-without-limit.md)
- [Hidden documents, shown one by one, delayed a round](bugs/rounds/hidden-documents-delay-a-round.md)
- [A held handshake delayed a heal](bugs/rounds/a-held-handshake-delayed-a-heal.md)
- [Acceptances were signed at nobody's expense](bugs/rounds/acceptances-were-signed-at-nobodys-expense.md)
- [A long document with one holder is late](bugs/rounds/a-long-document-with-one-holder-is-late.md)
- [A renamed peer was reported as down](bugs/rounds/a-renamed-peer-was-reported-down.md)
- [A restored authority was never told that its key was revoked](bugs/rounds/a-restored-revoked-key-blamed-the-port.md)
- [A program at a peer's old address won every race](bugs/rounds/an-old-address-won-every-race.md)
- [A slow peer with two addresses was never linked](bugs/rounds/a-slow-peer-with-two-addresses.md)
- [A journaled body could not be read after a restart](bugs/rounds/a-journaled-body-lost-its-base.md)
- [An overdue hand-over made the worst round late](bugs/rounds/an-overdue-hand-over-makes-the-worst-round-late.md)

### The merge and the votes

- [Merge version 4](bugs/merge/merge-version-4.md), which several of these share.
- [A dead relay stayed `Running` behind a router's error](bugs/merge/a-router-kept-a-dead-relay-running.md).
- [Two liars chose a parameter while three operators were raising it](bugs/merge/two-liars-chose-a-parameter.md).
- [A relay that kept moving escaped `BadExit` and its scanners](bugs/merge/a-moving-relay-escaped-its-judges.md).
- [An opinion on one revision was applied to another](bugs/merge/an-opinion-on-another-revision.md).
- [Authorities that came back voted their own outage as the relays'](bugs/merge/an-authority-voted-its-own-outage.md).
- [An outage that flapped was voted as the relays'](bugs/merge/a-flapping-outage-was-voted-as-the-relays.md).
- [A link that bounced once more after an outage cost relays `Running`](bugs/merge/a-link-that-bounced-after-an-outage.md).
- [When all relays stopped, some stayed `Running` without end](bugs/merge/stopped-relays-stayed-running.md).
- [A relay escaped a sanction when some votes missed its upload](bugs/merge/a-missed-upload-escaped-a-sanction.md).
- [A newcomer's missing lists voted to lift every sanction](bugs/merge/a-newcomer-lifted-every-sanction.md).
- [When all relays stopped on silent hosts, they stayed `Running`](bugs/merge/silent-relays-stayed-running.md).
- [Unsetting a raised `founding-documents` demoted founders](bugs/merge/a-shorter-founding-demoted-founders.md).
- [A relay that comes long before all others was the only guard](bugs/merge/a-lone-founder-is-the-only-guard.md).
- [A cache that serves only the authorities passes its tests (no fix)](bugs/merge/a-cache-that-serves-only-its-testers.md).
- [A measurement that changed in an outage was never voted](bugs/merge/a-measurement-in-an-outage-was-never-voted.md).
- [A relay that moved and came back went unprobed at home](bugs/merge/a-relay-that-moved-back-went-unprobed.md).
- [An authority that missed an upload voted the old bandwidth for good](bugs/merge/an-old-bandwidth-was-voted-for-good.md).
- [One abstention cost a healthy relay `Stable` and `Guard` for a week](bugs/merge/one-abstention-cost-a-guard-a-week.md).
- [A relay that moved was counted twice](bugs/merge/a-moving-relay-was-counted-twice.md).
- [Lowering the cap on weights freed relays from their range's share](bugs/merge/a-lower-cap-freed-relays-from-their-share.md).
- [Lowering the cap on weights did nothing](bugs/merge/a-lower-cap-did-nothing.md).
- [The move to merge version 4 cut measured weights to the cap](bugs/merge/the-move-to-version-4-cut-measured-weights.md).
- [The manual offered a way back to release 0.3 that was closed](bugs/merge/the-manual-kept-a-closed-way-back.md).
- [The founding window opened again](bugs/merge/the-founding-opened-again.md).
- [A latecomer became a guard when a test relay was dropped](bugs/merge/a-latecomer-became-a-founder.md).
- [A retirement was forgotten by the merge that added it](bugs/merge/a-retirement-was-forgotten-at-once.md).
- [A relay that changed its probe port lost `Running`](bugs/merge/a-new-probe-port-cost-running.md).
- [A first measurement near a relay's own figure was never voted](bugs/merge/a-first-measurement-was-never-voted.md).
- [With no old exit, one address took 80% of the exits' weight](bugs/merge/young-exits-had-no-share.md).
- [Caches that served nothing kept their clients for three periods](bugs/merge/idle-caches-kept-their-clients.md).
- [A test download was expanded to the format's limit](bugs/merge/a-test-download-expanded-without-limit.md).
- [An earlier merge order erased a later one, and one could last for centuries](bugs/merge/an-earlier-merge-order-erased-a-later.md).
- [A revoked key counted again when its authority got a seat back](bugs/merge/a-revoked-key-came-back-with-its-seat.md).
- [A bandwidth file with every relay twice withdrew the measurements](bugs/merge/repeated-lines-withdrew-the-measurements.md).
- [A second farewell took an idle spell off a relay's age twice](bugs/merge/a-second-farewell-cost-age-twice.md).
- [A late certificate sent probes to a port that the relay had left](bugs/merge/a-late-certificate-misled-probes.md).
- [A new relay that some votes missed passed for a rejected one](bugs/merge/a-missed-upload-passed-for-a-rejection.md).
- [Founders that come after most others weren't guards at once](bugs/merge/late-founders-are-no-guards.md).
- [A rejected relay dropped its family key, and was a guard again](bugs/merge/a-sanction-sticks-to-what-it-hit.md).
- [Budgets hold while the founding waits](bugs/merge/budgets-hold-while-the-founding-waits.md).
- [The founding waits for relays in twenty ranges](bugs/merge/the-founding-waits-for-twenty-ranges.md).
- [Uptime counts from the founding's end](bugs/merge/uptime-counts-from-the-foundings-end.md).
- [A relay shed its family before the first vote on it](bugs/merge/a-relay-shed-its-family-before-the-vote.md).
- [An order back held the founding open](bugs/merge/an-order-back-holds-the-founding-open.md).
- [Two kinds of line in a bandwidth file were misread](bugs/merge/two-lines-of-the-bandwidth-file.md).

### Clients

- [A map's signatures are checked before its entries are read](bugs/clients/a-map-is-verified-before-it-is-expanded.md).
- [Guards were used before they were stored](bugs/clients/guards-used-before-they-were-stored.md).
- [A clean stop went back a period](bugs/clients/a-clean-stop-went-back-a-period.md).
- [The state folder was trusted to match memory](bugs/clients/the-folder-was-trusted-to-match-memory.md).
- [A save that was cut short named a stale list](bugs/clients/a-cut-short-save-named-a-stale-list.md).
- [A stale list was confirmed by nobody](bugs/clients/a-stale-list-confirmed-by-nobody.md).
- [The state folder moved with its host](bugs/clients/the-state-folder-moved-with-the-host.md).
- [A client that held only the next list never fetched the one in use](bugs/clients/holding-only-the-next-list.md).
- [Departed guards pushed out the working ones](bugs/clients/departed-guards-pushed-out-working-ones.md).
- [Setting the reach waited for a download](bugs/clients/setting-the-reach-waited-for-a-download.md).
- [A path could start at a `BadExit`](bugs/clients/a-path-from-a-bad-exit.md).
- [Two liars set a client with a slow clock back](bugs/clients/two-liars-set-a-slow-clock-back.md).
- [The current list was taken for one of the far future](bugs/clients/the-current-list-taken-for-the-far-future.md).
- [A `fetch` across the top of a period settled for the old list](bugs/clients/a-fetch-across-the-top.md).
- [A client stayed silent after its list had expired](bugs/clients/no-retry-when-the-list-expired.md).
- [A pipe at `--out` gave an expired list](bugs/clients/a-pipe-gave-an-expired-list.md).
- [Readers got half a list through a link](bugs/clients/half-a-list-behind-a-link.md).
- [`--out` went back a period](bugs/clients/out-went-back-a-period.md).
- [`follow` ended when its standard output was full](bugs/clients/follow-ended-when-its-log-was-full.md).
- [A host that became a daemon kept the state folder's lock](bugs/clients/a-daemon-kept-the-state-folders-lock.md).
- [`--out` waited for another program's lock on its folder](bugs/clients/out-waited-for-a-lock-on-its-folder.md).
- [A paused client could set a shared `--out` back](bugs/clients/a-paused-client-set-out-back.md).
- [A paused client could remove a newer `--out`](bugs/clients/a-paused-client-removed-a-newer-list.md).
- [The C library's threads took the host's signals](bugs/clients/the-library-took-its-hosts-signals.md).
- [`verify.py` took network files that the product refuses](bugs/clients/the-verifier-took-a-bad-network-file.md).
- [One cache could choose the list that directory guards were drawn from](bugs/clients/guards-from-an-expired-list.md).
- [With short periods, honest witnesses agreed with a slow clock](bugs/clients/honest-witnesses-agreed-with-a-slow-clock.md).
- [The path could make a client with a slow clock drop its list](bugs/clients/the-path-made-a-client-drop-its-list.md).
- [A kill left a draft beside `--out`](bugs/clients/a-kill-left-a-draft-beside-out.md).
- [`fetch --out /dev/stdout` added its report to a list in a pipe](bugs/clients/a-report-after-the-list-in-a-pipe.md).
- [A stalled reader of a pipe got half a list joined to the next](bugs/clients/half-a-list-joined-to-the-next.md).
- [`follow` stopped when nobody read what it printed](bugs/clients/follow-stopped-when-nobody-read-its-log.md).
- [`with_annex` gave an expired list](bugs/clients/an-expired-list-with-its-annex.md).
- [Another list's annex lay beside `--out`](bugs/clients/another-lists-annex-beside-out.md).
- [The annex never came on a slow link](bugs/clients/the-annex-on-a-slow-link.md).
- [The search for an annex showed a client to everybody](bugs/clients/the-annex-showed-a-client-to-all.md).
- [A client with only IPv6 got no annex](bugs/clients/no-annex-over-ipv6.md).
- [`follow` got no annex in an outage](bugs/clients/no-annex-in-an-outage.md).
- [A refused thread stopped the C library's client](bugs/clients/a-refused-thread-stopped-the-c-client.md).
- [A wait in an `atexit` handler aborted the host](bugs/clients/a-wait-at-exit-aborted-the-host.md).
- [A client in a forked child ate its host's data](bugs/clients/a-forked-client-ate-its-hosts-data.md).
- [The Python verifier accepted a void period](bugs/clients/the-verifier-took-a-void-period.md).
- [Five small faults of `fetch`](bugs/clients/small-faults-of-fetch.md).
- [A silent fallback delayed a stale list](bugs/clients/a-silent-fallback-delayed-a-stale-list.md).
- [A test failed when its client drew the right witnesses](bugs/clients/a-test-that-drew-honest-witnesses.md).
- [A stalled state folder stopped the whole client](bugs/clients/a-stalled-folder-stopped-the-client.md).
- [An outdated annex kept the next list out of `--out`](bugs/clients/an-old-annex-kept-the-list-out.md).
- [A running client kept a false proven time](bugs/clients/a-client-kept-a-false-proven-time.md).
- [A program waited beside a void list](bugs/clients/a-program-waited-beside-a-void-list.md).
- [A dormant app went back to an earlier list](bugs/clients/a-dormant-app-went-back.md).
- [A void list stayed in the state folder](bugs/clients/a-void-list-stayed-in-the-state-folder.md).
- [A void list stayed in `--out`](bugs/clients/a-void-list-stayed-in-out.md).
- [No room for the annex ended the client](bugs/clients/no-room-for-the-annex-ended-the-client.md).
- [`wire_bytes` left out the signatures](bugs/clients/wire-bytes-left-out-the-signatures.md).
- [With no free inode, `--out` stayed empty](bugs/clients/no-free-inode-kept-out-empty.md).
- [A paused client overwrote another's path guards](bugs/clients/a-paused-client-overwrote-path-guards.md).
- [A client that woke after months ended another's directory guards](bugs/clients/a-waker-ended-directory-guards.md).
- [No annex was asked for after a missed period](bugs/clients/no-annex-after-a-missed-period.md).
- [On a very slow disk, clients that share a folder cancel each other's saves](bugs/clients/shared-saves-cancel-each-other.md).
- [A client kept a stand-in after its guard was valid again](bugs/clients/a-stand-in-outlasted-its-guards-return.md).
- [A client that was shown a second list never took a true one](bugs/clients/a-split-list-locked-its-victim-out.md).
- [Only the authorities settle the time](bugs/clients/only-the-authorities-settle-the-time.md).
- [A list expired while `fetch` waited for its annex](bugs/clients/a-list-expired-while-its-annex-was-awaited.md).
- [A client holds one copy of an entry, and no text](bugs/clients/a-client-holds-one-copy-of-an-entry.md).
- [A stalled or slow state folder kept a client on an old list](bugs/clients/a-list-does-not-wait-for-a-stalled-folder.md).
- [A client stores a list as its changes](bugs/clients/a-list-is-stored-as-its-changes.md).
- [A path read the whole list](bugs/clients/a-path-read-the-whole-list.md).
- [A claim to a departed guard's address had a new guard drawn](bugs/clients/claims-to-a-guards-address-drew-new-guards.md).
- [Changes could rest on a base that was about to go](bugs/clients/changes-on-a-base-that-was-about-to-go.md).
- [The time of a close told a mirror the client's lag](bugs/clients/a-close-told-the-lag.md).
- [A flood of interim replies held up the other mirrors](bugs/clients/a-flood-of-interim-replies.md).
- [A mirror's self-signed certificate was refused though it was the root](bugs/clients/a-self-signed-mirror.md).
- [An empty list of sources meant every server](bugs/clients/an-empty-list-of-sources.md).
- [A bucket's edge told a mirror the period held](bugs/clients/a-buckets-edge.md).
- [A request for the annex told a mirror the period held](bugs/clients/an-annex-told-the-period.md).
- [A client that was up to date fetched its list again from a mirror](bugs/clients/a-current-client-fetched-its-list-again.md).

### Downloads

- [Busy authorities confirmed no list](bugs/downloads/busy-authorities-confirmed-no-list.md).
- [A watch outlived the machine's sleep](bugs/downloads/a-watch-outlived-a-sleep.md).
- [Behind a proxy, 80 silent fallbacks hid the authorities](bugs/downloads/silent-fallbacks-hid-the-authorities.md).
- [A running client never got past two lagging and two dead fallbacks](bugs/downloads/polls-never-reached-the-authorities.md).
- [One lying fallback took a cold client to 1.5 GiB](bugs/downloads/abandoned-offers-filled-the-memory.md).
- [One lying guard cost a client its place in every honest queue](bugs/downloads/a-promise-cost-a-place-in-a-queue.md).
- [Liars hid the usable list in a missed period](bugs/downloads/an-endless-story-hid-the-usable-list.md).
- [One prompt denial cut slow honest sources off](bugs/downloads/one-denial-cut-honest-sources-off.md).
- [A client over 660 ms away was seen by all four guards](bugs/downloads/a-far-client-was-seen-by-all-its-guards.md).
- [Fetching ahead showed a far client to witnesses and authorities](bugs/downloads/fetching-ahead-showed-a-far-client.md).
- [A hinted cache was told the period held](bugs/downloads/a-hinted-cache-was-told-the-period-held.md).
- [A guard could plant a prefix, and read it back](bugs/downloads/a-guard-planted-a-prefix.md).
- [A second entry at a guard's address unsealed its requests](bugs/downloads/a-second-entry-unsealed-a-guard.md).
- [An expired list's keys overruled a newer network file](bugs/downloads/an-expired-lists-keys-locked-a-client-out.md).
- [A lone witness wasn't believed about a long text in a short snapshot](bugs/downloads/a-lone-witness-and-a-long-text.md).
- [With `--from`, or as a lone witness, one server lifted the size limit](bugs/downloads/one-server-lifted-the-size-limit.md).
- [A client read 2 MB for a delta of 2 kB](bugs/downloads/two-megabytes-for-a-short-delta.md).
- [A fallback with a host name was its own second source](bugs/downloads/a-named-fallback-was-its-own-second-source.md).
- [A fallback with a host name lifted the size limit by itself](bugs/downloads/a-named-fallback-lifted-the-size-limit.md).
- [The path could steer a client to a server without a key, and read its period](bugs/downloads/steered-to-a-server-without-a-key.md).
- [A cold `fetch` on a slow link gave up while every server was up](bugs/downloads/a-first-list-expired-on-its-way.md).
- [A question that was replayed for a week showed the period held](bugs/downloads/a-replayed-question-showed-the-period-held.md).
- [Two guards could set a bit that a third server read](bugs/downloads/two-guards-set-a-bit.md).
- [A client over 3.6 s away was seen by witnesses](bugs/downloads/a-very-far-client-was-seen-by-witnesses.md).
- [One or two prompt liars kept a client a period behind](bugs/downloads/prompt-denials-kept-a-client-a-period-behind.md).
- [A new identity at an old URL locked new clients out](bugs/downloads/a-lost-sealing-key-locked-new-clients-out.md).
- [A withdrawn member could introduce its sealing key](bugs/downloads/a-withdrawn-member-could-introduce-its-key.md).
- [A wrong clock wasn't named at a newcomer's URL](bugs/downloads/a-wrong-clock-at-a-newcomers-url.md).
- [A new client's question told its clock](bugs/downloads/a-cold-question-told-the-clock.md).
- [A hinted cache that ignored ranges was blamed](bugs/downloads/a-cache-behind-nginx-was-blamed.md).
- [A slow first download began again at the top of each period](bugs/downloads/a-snapshot-began-again-at-the-top.md).
- [Three limits of a client's privacy that remain](bugs/downloads/what-a-client-cannot-hide.md).
- [A forged plain answer finds the period that a client holds](bugs/downloads/a-plain-answer-finds-the-period-held.md).
- [An introduced server was a third liar](bugs/downloads/an-introduced-server-was-a-third-liar.md).
- [Liars who work together](bugs/downloads/liars-who-work-together.md).
- [Swamped fallbacks kept clients from their guards](bugs/downloads/swamped-fallbacks-kept-clients-from-their-guards.md).

### Following and serving

- [Lost disks restarted the list while a silent fallback had it](bugs/serving/a-silent-fallback-is-not-an-empty-one.md).
- [A busy fallback refused authorities that held no document](bugs/serving/a-busy-fallback-refused-authorities.md).
- [A resumed cache gave the next list in place of the one in use](bugs/serving/the-next-list-in-place-of-the-one-in-use.md).
- [A cache on a slow clock gave a lifetime of decades](bugs/serving/a-slow-clock-poisoned-a-proxy.md).
- [A stalled disk stretched a reply's lifetime](bugs/serving/a-stalled-disk-stretched-a-lifetime.md).
- [A cache with an old disk never caught up on a slow link](bugs/serving/forty-snapshots-on-a-slow-link.md).
- [A cache that lost its route for a second opened without its history](bugs/serving/a-second-without-a-route.md).
- [One slow cache kept a starting one closed](bugs/serving/one-slow-cache-kept-another-closed.md).
- [Abandoned requests kept a cache on its old list](bugs/serving/abandoned-requests-held-up-a-cache.md).
- [A follower expanded a stranger's delta to the format's limit](bugs/serving/a-follower-expanded-a-strangers-delta.md).
- [A `.snapshots` folder stopped a cache](bugs/serving/a-snapshots-folder-stopped-the-start.md).
- [One unreadable document stopped every start](bugs/serving/one-unreadable-document-stopped-the-start.md).
- [One fallback's old list ended the wait for another's](bugs/serving/an-old-fallback-outran-the-current-one.md).
- [A fallback that couldn't read its lists said that it had none](bugs/serving/an-unreadable-list-passed-for-none.md).
- [A killed server kept its half-written documents](bugs/serving/drafts-with-a-new-ending-stayed.md).
- [A second proxy behind nginx kept the previous list](bugs/serving/a-second-proxy-kept-the-previous-list.md).
- [A cache that booted at its saved time made nginx keep an expired list](bugs/serving/a-boot-at-the-saved-time-poisoned-a-proxy.md).
- [A fallback believed its own 404](bugs/serving/a-fallback-believed-its-own-404.md).
- [One stale cache outweighed nine busy authorities](bugs/serving/a-stale-cache-outweighed-busy-authorities.md).
- [A damaged copy was served under the right tag](bugs/serving/a-damaged-copy-was-served.md).
- [With a full disk, four slow readers kept every slot for old texts](bugs/serving/a-full-disk-kept-the-slots-for-old-texts.md).
- [Builds that nobody waited for were never dropped](bugs/serving/builds-that-nobody-waited-for.md).
- [Void documents stayed in the archive, and were called damaged](bugs/serving/void-files-stayed-in-the-archive.md).
- [Files that were deleted under a cache were still counted](bugs/serving/deleted-files-were-still-counted.md).
- [Caches that rested together stayed listed](bugs/serving/caches-that-rested-together-stayed-listed.md).

### The public port

- [An outage or one liar could slow a cache through its gauge](bugs/public-port/the-gauge-believed-too-much.md).
- [One address stopped every HTTP reply](bugs/public-port/one-address-stopped-every-head.md).
- [A half-closed sealed request got 16 KiB with no turn](bugs/public-port/a-sealed-record-without-a-turn.md).
- [One address filled the table of waiting questions](bugs/public-port/one-address-filled-the-table-of-questions.md).
- [Pulls of 25 bytes used up the refusals](bugs/public-port/short-pulls-used-up-the-refusals.md).
- [A client that closed its sending side lost the end of its reply](bugs/public-port/a-half-closed-reader-lost-the-end.md).
- [The `date` header stayed in the future](bugs/public-port/a-date-that-stayed-in-the-future.md).
- [A gauge showed the period that a sealed client held](bugs/public-port/a-gauge-showed-the-period-held.md).
- [A range of an empty body underflowed](bugs/public-port/a-range-of-an-empty-body.md).
- [Three replies differed from the manual](bugs/public-port/three-replies-that-differed-from-the-manual.md).
- [Servers stopped when nobody read their logs](bugs/public-port/servers-stopped-when-nobody-read-their-logs.md).
- [A cache that restarted late in a period never opened](bugs/public-port/a-restarted-cache-never-opened.md).
- [`relay --once` lost its result when its reader was slow](bugs/public-port/a-relay-command-lost-its-result.md).
- [Silent guards made a client behind a proxy late](bugs/public-port/silent-guards-made-a-proxied-client-late.md).
- [Behind nginx, a snapshot's download began again at the top](bugs/public-port/nginx-restarts-a-download-at-the-top.md).
- [A stray byte cut a reply short](bugs/public-port/a-stray-byte-cut-a-reply-short.md).
- [Slow readers were cut off while they read](bugs/public-port/slow-readers-were-cut-off.md).
- [Replies to absent neighbours blocked all datagrams](bugs/public-port/absent-neighbours-blocked-all-datagrams.md).
- [One datagram from port 0 ended a socket's batching](bugs/public-port/one-datagram-ended-a-sockets-batching.md).
- [Long replies gave a range three times its share](bugs/public-port/long-replies-outran-a-ranges-share.md).
- [A proxy that ignored the query served one snapshot for a year](bugs/public-port/a-proxy-ignored-the-query.md).
- [What had a deadline waited behind a herd's refusals](bugs/public-port/deadlines-waited-behind-refusals.md).
- [Running `status` often raised the alarm on UDP](bugs/public-port/status-raised-the-alarm-on-udp.md).
- [A cancelled rest kept the door shut](bugs/public-port/a-cancelled-rest-kept-the-door-shut.md).
- [An authority with no scanner was a lasting warning](bugs/public-port/no-scanner-was-a-warning.md).

### Commands and pages

- [Two network files with one fingerprint gave clients different keys](bugs/commands/two-files-had-one-fingerprint.md).
- [One cut-off authority made `status` discard the other eight](bugs/commands/one-answer-discredited-eight.md).
- [A liar in the first seat hid the proof against itself](bugs/commands/a-liar-hid-its-proof.md).
- [`status` blamed an authority at an address that wasn't its own](bugs/commands/status-blamed-an-authority-that-moves.md).
- [`status` skipped a sitting authority whose hand-over was pending](bugs/commands/status-skipped-a-sitting-authority.md).
- [`status` and `audit proof` failed once the founders had gone](bugs/commands/status-needed-a-founder.md).
- [One failing server failed an audit](bugs/commands/one-server-failed-an-audit.md).
- [A saved audit couldn't be repeated](bugs/commands/a-saved-audit-could-not-be-repeated.md).
- [`keys sealing --replace` as root stopped the server](bugs/commands/root-replaced-a-key-and-stopped-the-server.md).
- [A full standard error left no sealing key](bugs/commands/a-full-log-left-no-sealing-key.md).
- [`keys rotate` refused a folder whose only key was damaged](bugs/commands/rotate-refused-a-damaged-key.md).
- [A successor's signing key stopped the next start](bugs/commands/a-successors-key-stopped-the-start.md).
- [`up` failed right after it was killed](bugs/commands/up-failed-after-a-kill.md).
- [A damaged sealing key turned clients away, and all looked well](bugs/commands/a-damaged-sealing-key-went-unseen.md).
- [A configuration whose read failed once was never read again](bugs/commands/a-failed-read-was-never-repeated.md).
- [The check that `keys` is outside `data_dir` went by spelling](bugs/commands/keys-inside-the-data-folder.md).
- [`/health` gave 200 while the only key was revoked](bugs/commands/healthy-with-a-revoked-key.md).
- [A restored signing key expired with no warning](bugs/commands/a-restored-key-expired-unseen.md).
- [An authority with one link was healthy and in no vote](bugs/commands/healthy-with-one-link.md).
- [A full disk blamed the firewall](bugs/commands/a-full-disk-blamed-the-firewall.md).
- [In a void period `status` blamed whoever reported](bugs/commands/a-void-period-blamed-the-reporter.md).
- [A plain restart raised a critical alert](bugs/commands/a-restart-raised-a-critical-alert.md).
- [A rejected cache turned green](bugs/commands/a-rejected-cache-turned-green.md).
- [A restarted cache was green while no client used it](bugs/commands/a-restarted-cache-was-green-and-unused.md).
- [A hung cache's page stayed green](bugs/commands/a-hung-caches-page-stayed-green.md).
- [Reasons contradicted their flags](bugs/commands/reasons-contradicted-their-flags.md).
- ["Nothing can be published" was false](bugs/commands/a-false-nothing-can-be-published.md).
- [The count of caches contradicted the headline](bugs/commands/the-count-of-caches-had-no-time.md).
- [An idle cache had turned requests away as busy](bugs/commands/an-idle-cache-was-busy.md).
- [Small faults of the health page](bugs/commands/small-faults-of-the-health-page.md).
- [A kill in the first start blamed the hardware](bugs/commands/a-killed-first-start-blamed-the-hardware.md).
- [An IPv4 address in its IPv6 spelling matched no relay](bugs/commands/a-mapped-address-matched-nothing.md).
- [A folder's name made `keys rotate` panic](bugs/commands/a-folders-name-made-rotate-panic.md).
- [`audit receipt` believed a document that had been passed over](bugs/commands/an-audit-believed-a-passed-over-document.md).
- [An authority was healthy with an expired list, among void periods](bugs/commands/healthy-with-an-expired-list.md).
- [`/health` gave 200 just before the first list after a voiding](bugs/commands/healthy-before-the-first-list-after-a-voiding.md).
- [An authority wrote on to files that had been removed](bugs/commands/an-emptied-runtime-folder-went-unseen.md).
- [A kill left a draft of `uptime` for good](bugs/commands/a-draft-of-uptime-stayed.md).
- [A sanction by a family's id or an onion key named nobody](bugs/commands/a-sanction-that-named-nobody.md).
- [Nobody kept a document's evidence after nine restarts](bugs/commands/no-evidence-after-nine-restarts.md).
- [A hung disk was healthy, and blamed the firewall](bugs/commands/a-hung-disk-was-healthy.md).
- [Going back to 0.3 after one document stopped publication](bugs/commands/going-back-after-one-document.md).
- [A leaver's approval spoiled a merge order in silence](bugs/commands/a-leavers-approval-spoiled-an-order.md).
- [After a hand-over, `merge-order install` refused a good order and erased a later one](bugs/commands/install-stumbled-over-a-leavers-approval.md).
- [An authority that signed and never voted counted as working](bugs/commands/a-signer-that-never-voted-was-working.md).
- [A revoked key still blamed the peer port](bugs/commands/a-revoked-key-still-blamed-the-port.md).
- [A deleted merge order was carried until a restart](bugs/commands/a-deleted-order-was-still-carried.md).
- [One failed read replaced a cache's key, or an authority's history](bugs/commands/a-failed-read-replaced-a-key.md).
- [A later revocation made the audit call a void receipt bad](bugs/commands/a-later-revocation-spoils-a-void-receipts-audit.md).
- [The audit called a void committee's stamps bad](bugs/commands/the-audit-called-a-void-committees-stamps-bad.md).
- [The test of the upgrade from 0.1 failed now and then](bugs/commands/the-upgrade-test-failed-now-and-then.md).
- [A second voiding dropped the first, and a period was signed twice](bugs/commands/a-dropped-voiding-signed-a-period-twice.md).
- [Authorities on an older network file looked healthy, and a hand-over then stopped publication](bugs/commands/an-old-network-file-looked-healthy.md).
- [A revocation under a slightly different name was ignored](bugs/commands/a-renamed-revocation-was-ignored.md).
- [An order for the merge version in use held nothing](bugs/commands/an-early-merge-order-held-nothing.md).
- [A successor that kept a name was accused of its predecessor's lie](bugs/commands/a-successor-was-accused-by-name.md).
- [A cache that held a future document counted as current](bugs/commands/a-cache-in-the-future-counted-as-current.md).
- [A required version that began with a v required nothing](bugs/commands/a-version-with-a-v-required-nothing.md).
- [It was "safe to reboot" though it couldn't start again](bugs/commands/safe-to-reboot-without-its-files.md).
- [`go-on` right after a start was reported as taken, and thrown away](bugs/commands/go-on-was-lost-at-a-start.md).
- [A withdrawal with `--from 2035` started the hand-over](bugs/commands/a-year-was-read-as-a-period.md).
- [A bandwidth file whose read blocked stopped every other reload](bugs/commands/a-blocked-bandwidth-file-stopped-every-reload.md).
- [A restart hid who may lack a revocation](bugs/commands/a-restart-hid-who-lacks-a-revocation.md).
- [A cache that could store nothing looked well](bugs/commands/a-cache-that-could-not-store-looked-well.md).
- [`status` called authorities well whose clocks were wrong together](bugs/commands/status-believed-wrong-clocks.md).
- [After a proof of lying, `status` was never content again](bugs/commands/a-former-members-lie-needed-attention-for-good.md).
- [`audit chain` stopped in silence at a void parent](bugs/commands/an-audit-stopped-at-a-void-parent.md).
- [A cache accepted `keys` inside `data_dir`](bugs/commands/a-cache-kept-its-keys-in-its-data-folder.md).
- [A misspelt name under `sealing_keys` passed](bugs/commands/a-misspelt-sealing-name-passed.md).
- [A withdrawal that came too late was installed, with exit code 0](bugs/commands/a-late-withdrawal-was-installed.md).
- [Four authorities that leave release 0.2 just after a cut cost that period](bugs/commands/four-left-on-0-2-at-the-cut.md).
- ["Safe to reboot" without a usable key or pledge](bugs/commands/safe-to-reboot-without-a-key-or-pledge.md).
- [`status` kept the merge versions of one that had gone back](bugs/commands/status-kept-old-merge-versions.md).
- [Junk in a pledge can pass for a record of 0.1](bugs/commands/junk-passes-for-a-bare-pledge.md).
- [Health kept a second list of reasons not to vote](bugs/commands/health-kept-a-second-list.md).
- [The pages gave old knowledge as present fact](bugs/commands/old-knowledge-passed-for-the-present.md).
- [One broken link went unsaid, and a safe reboot stopped the list](bugs/commands/one-broken-link-went-unsaid.md).
- [A saved chain had no votes](bugs/commands/a-saved-chain-had-no-votes.md).
- [A former relay vanished](bugs/commands/a-former-relay-vanished.md).
- [A hole stopped the copying](bugs/commands/a-hole-stopped-the-copying.md).
- [Padded evidence](bugs/commands/padded-evidence.md).
- [Parity for the archive](bugs/commands/parity-for-the-archive.md).
- [Two ways to fork a checkpoint](bugs/commands/two-ways-to-fork-a-checkpoint.md).
- [Unread replies stopped all queries](bugs/commands/unread-replies-stopped-all-queries.md).
- [A hang-up ended servers](bugs/commands/a-hang-up-ended-servers.md).
- [A killed cache's page vanished](bugs/commands/a-killed-caches-page-vanished.md).
- [A mounted file was only "busy"](bugs/commands/a-mounted-file-was-only-busy.md).
- [A slow lookup was held against the server](bugs/commands/a-slow-lookup-was-held-against-the-server.md).
- [Small faults on ordinary hosts](bugs/commands/small-faults-on-ordinary-hosts.md).
- [The view from inside blamed an open port](bugs/commands/the-view-from-inside-blamed-an-open-port.md).
- [A hook's child made it seem to hang](bugs/commands/a-hooks-child-made-it-hang.md).
- [`scan` replaced a link](bugs/commands/scan-replaced-a-link.md).
- [The first line of `up` had no client current](bugs/commands/the-first-line-of-up-had-no-client-current.md).

### The checks

- [Two tests raced the disk](bugs/checks/two-tests-raced-the-disk.md).
- [The checks excused more than the promises do](bugs/checks/the-checks-excused-too-much.md).
- [Tests had been weakened, and three mutants survived](bugs/checks/weakened-tests-and-surviving-mutants.md).
- [Two that return just before the cut make the worst round late](bugs/checks/two-that-return-make-the-worst-round-late.md).
- [No receipts after four lists that each follow a gap](bugs/checks/no-receipts-after-four-gaps.md).
- [The lab could not judge a run whose ports were saturated](bugs/checks/the-lab-could-not-judge-a-saturated-port.md).
- [The model lacked vouches](bugs/checks/the-model-lacked-vouches.md).
- [Three more mutants outlive the simulator, and one model has outgrown the machine](bugs/checks/three-more-mutants-outlive-the-simulator.md).
- [The checker fails two scenarios for the wait after a lost disk](bugs/checks/the-checker-misjudges-a-late-vote-after-a-loss.md).
- [Two false alarms on a healed round](bugs/checks/two-false-alarms-on-a-healed-round.md).
- [The monitoring test raced the checkup](bugs/checks/the-monitoring-test-raced-the-checkup.md).
- [Three false alarms of the checker](bugs/checks/three-false-alarms-of-the-checker.md).
- [Why three mutants survived](bugs/checks/why-three-mutants-survived.md).
- [Four fuzz targets were wrong](bugs/checks/four-fuzz-targets-were-wrong.md).
- [Two tests that drew lots](bugs/checks/two-tests-that-drew-lots.md).
