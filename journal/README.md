# The journal

Each entry records a problem, the options tried with their figures, and why one was chosen. An entry describes its own time, and a later one may
overtake it. [The manual](../README.md#documentation) describes the product as it is.

- [Design](#design) has the decisions on how things work.
- [Speed](#speed) has the measurements, the rooflines and what each change gained.
- [Bugs](#bugs) has each fault, with its cause and its test.

## Design

### The rules in one place

- [The protocol's rules](design/the-protocols-rules.md), each with its reason, and every wait with its way out.
- [The arguments for the promises, and the proofs of their limits](design/proofs-of-the-limits.md).
- [The rules of revisions and late uploads](design/the-rules-of-revisions-and-late-uploads.md).
- [The client's rules](design/the-clients-rules.md): whom it asks and when, and how it judges the time.
- [The servers' rules](design/the-servers-rules.md): every shared limit with its test, the order of replies, and how caches and archives fetch and store.
- [The rules of opinions, budgets and alerts](design/the-rules-of-opinions-and-budgets.md), and what each merge version mended.
- [The rules of agents, mirrors and apps](design/the-rules-of-agents-and-apps.md), case by case.
- [What the bindings, mirrors and archives cost](speed/what-the-other-parts-cost.md).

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

### Weights

- [Weight that is earned](design/weight-that-is-earned.md). A relay's own figure counts for more as it ages, up to its range's share.
- [What an authority votes when it can't tell](design/weights-without-a-scanner.md). Losing a scanner doesn't cut fast relays down.

### Running an authority

- [When a journal is believed](design/when-a-journal-is-believed.md). Only on tmpfs, and only if it is from this boot and the latest run.
- [One flipped bit](design/one-flipped-bit.md). Checksums of our own catch damage that the database misses.
- [Who is to blame for a late round](design/who-is-to-blame-for-a-late-round.md). What the status measures each step from, so that a stalled reporter doesn't blame the rest.
- [A health page that stays current](design/a-page-that-stays-current.md). A small script updates it, in place of reloading.

### Documents and deltas

- [A document and its annex](design/a-document-and-its-annex.md). What no path needs moves to a second text, which clients skip.
- [Parameters that may be zero or negative](design/parameters-that-may-be-zero-or-negative.md).
- [Each list commits to its ancestors](design/the-log-of-ancestors.md).
- [One line lets a map client check the signatures](design/the-parts-line.md).
- [A map's signatures are checked before its entries are read](design/a-map-is-verified-before-it-is-expanded.md).
- [A review of maps and key proofs](design/a-review-of-maps-and-key-proofs.md).
- [How a map is held and travels](design/how-a-map-travels.md).
- [Relays prove their keys, and every client checks](design/key-proofs.md).
- [The signed header decides whether a client holds the map](design/the-map-client.md).
- [The shared random value](design/the-shared-random-value.md).

### Caches

- [How caches feed each other](design/how-caches-feed-each-other.md). Each waits on a few randomly drawn servers for the next document.
- [Sharing the public port](design/sharing-the-public-port.md). A range that is over its share waits in a line of its own.
- [A refusal with a token](design/a-refusal-with-a-token.md). A client that has been refused can prove its address and queue, so a rush is no longer a lottery.

### Downloading

- [A download without sockets](design/a-download-without-sockets.md). The download is a state machine, which takes events and gives actions.
- [One scheduler of checked blocks](design/one-scheduler-of-blocks.md). Every long update is fetched as checked blocks, by one scheduler.
- [Datagrams or streams](design/datagrams-or-streams.md). Clients ask by datagram, and fall back on TCP.
- [Sealing in one round trip](design/sealing-in-one-round-trip.md). How a request is encrypted without a handshake.
- [What a stranger chooses, in pulls and offers](design/what-a-stranger-chooses.md). Numbers that a stranger picks no longer decide for honest sources or clients.

### The client

- [Directory guards, and their bound](design/directory-guards.md). A client keeps to a few caches, whatever they do.
- [What a client believes about time](design/what-a-client-believes-about-time.md). A signed document sets a floor under the clock, and a list from the future is checked.
- [Paths that can be built](design/paths-that-can-be-built.md). A client draws 16 path guards at once, among those that its app can reach.
- [The crates that an app links](design/the-crates-that-an-app-links.md). How the library was cut to under 90 crates, and why it has a C header.
- [A mirror serves one file to each bucket of lags](design/mirrors.md).
- [The client in a browser](design/the-client-in-a-browser.md).
- [The client in other languages](design/the-client-in-other-languages.md).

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

### Measuring

- [A lab without a coordinator](design/a-lab-without-a-coordinator.md). Every host works out the whole run from the scenario, the seed and the start.
- [A network on one machine](design/a-network-on-one-machine.md). A delay line behind a TUN device gives each client its own round trip.
- [Test networks that can be killed, resumed, and leave nothing](design/test-networks-that-leave-nothing.md). How nodes keep their ports, and die with their parent.
- [Simulated relays that are as hard to encode as real ones](design/simulated-relays.md). The simulated population follows Tor's statistics.
- [One instrument for the herd](design/one-instrument-for-the-herd.md). Scenarios became the only way to measure clients' waits.
- [Simulating the herd](design/simulating-the-herd.md). The real client and server run in virtual time, over simulated sockets.
- [A lab that tells the truth](design/a-lab-that-tells-the-truth.md).

### Decided for release 0.6

- [A revision is the authorities' time](design/a-revision-is-the-time.md).
- [Asking the authorities for the time](design/asking-the-authorities-for-the-time.md).
- [Dropping peer versions 4 and 5](design/dropping-peer-versions-4-and-5.md).
- [How a map names a guard](design/how-a-map-names-a-guard.md).
- ["Not checked" is a third answer](design/not-checked-is-a-third-answer.md).
- [One Python rig, and one previous release](design/one-rig-and-one-previous-release.md).
- [How relays' offline keys rank under timed revisions](design/ranking-offline-keys.md).
- [The judge and the monitor are crates](design/the-judge-and-the-monitor-are-crates.md).
- [The list remembers who left](design/the-list-remembers-who-left.md).
- [The proofs of the remaining losses, attacked](design/the-proofs-of-the-losses-attacked.md).
- [Votes are kept as long as their lists](design/votes-are-kept-as-long-as-their-lists.md).
- [Who may found the network](design/who-may-found.md).
- [Timed revisions, attacked](design/timed-revisions-attacked.md).
- [Quick and long tests](design/quick-and-long-tests.md).
- [A question is a place in a line](design/a-question-is-a-place-in-a-line.md).
- [Dealing blocks](design/dealing-blocks.md).
- [A month away takes two steps](design/long-absences.md).
- [Wakings add up across periods](design/no-waking-is-wasted.md).
- [One judge of the time](design/one-judge-of-the-time.md).
- [One way to fetch a list from untrusted servers](design/one-way-to-fetch-a-list.md).
- [Pacing a pull](design/pacing-a-pull.md).
- [Pulls or streams](design/pulls-or-streams.md).
- [Who shares a thread with a crowd](design/who-shares-a-thread-with-a-crowd.md).
- [A monthly cap on a cache's traffic](design/a-monthly-cap.md).
- [A client whose list has expired sends its guard on an errand](design/errands.md).
- [The list names fallbacks and mirrors](design/listed-fallbacks.md).
- [Groups of look-alike relays](design/look-alikes.md).
- [One agent for all the relays of a host](design/one-agent-for-a-host.md).
- [Proving identity keys, and their passphrases](design/proving-identity-keys.md).
- [Relays' offline keys](design/relays-offline-keys.md).
- [A scanner that needs no partner](design/the-bandwidth-scanner.md).
- [Vacant seats](design/vacant-seats.md).
- [Watching the list, and the votes behind it](design/watching-the-list.md).
- [A wish only narrows a choice](design/wishes.md).
- [Mirrors and the annex stay outside the download machine](design/mirrors-outside-the-machine.md).
- [Other systems](design/other-systems.md).
- [Rations, seats and claims](design/rations-seats-and-claims.md).
- [What bad links still cost](design/what-bad-links-still-cost.md).
- [A manual that explains](design/a-manual-that-explains.md).
- [No two modules import each other](design/modules-without-cycles.md).
- [One world for the protocol's tests](design/one-world-for-the-protocols-tests.md).

### Decided after release 0.6

- [Evidence ends a doubt, and a timer never does](design/evidence-ends-a-doubt.md).
- [Files that hang](design/files-that-hang.md).
- [One agent is one command](design/one-agent-is-one-command.md).
- [What a panic may cost](design/what-a-panic-may-cost.md).
- [What an audit may say](design/what-an-audit-may-say.md).
- [When a list has expired, though the clock says that it hasn't](design/when-a-list-has-expired.md).
- [Who is asked first after a waking that brought no list](design/who-is-asked-first-after-a-waking.md).
- [What stands when measurements fail](design/whose-fault-a-measurement-is.md).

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

### The client

- [A client's CPU, from bytes to a usable list](speed/client-cpu.md). The steps that made decoding and verifying faster.

### Measuring

- [The baseline's herd](speed/baseline.md). The first figures, and why they mostly measured the link emulator.
- [The herd](speed/the-herd.md). The changes that followed, and what each gained.
- [The new download on real sockets](speed/the-new-download-on-real-sockets.md). Cold starts gained a third, some loads got worse, and why it was kept.
- [The stand-in on 730 machines](speed/the-stand-in.md). The first runs at full size.
- [Rehearsing the sealed herd](speed/rehearsing-the-sealed-herd.md). Sealing and guards, tried on 76 machines.
- [A generator that keeps time through failures](speed/a-generator-that-keeps-time.md).
- [The line on real sockets](speed/the-line-on-real-sockets.md).
- [The herd on separate machines](speed/the-herd-on-separate-machines.md).

### Measured for release 0.6

- [A true floor](speed/a-true-floor.md).
- [Caches with a tenth of a core](speed/a-tenth-of-a-core.md).
- [An archive and a single upload at 50,000 relays](speed/an-archive-and-an-upload-at-50000-relays.md).
- [An authority at 50,000 relays](speed/an-authority-at-50000-relays.md).
- [An order without claims](speed/an-order-without-claims.md).
- [Empty caches feed each other](speed/empty-caches-feed-each-other.md).
- [A search, an annex and a mirror at 50,000 relays](speed/a-search-an-annex-and-a-mirror.md).
- [Fitting in a phone](speed/fitting-in-a-phone.md).
- [The whole network](speed/the-whole-network.md).
- [Why real sockets disagreed with the simulator](speed/sockets-and-the-simulator.md).
- [Every miss of the download, and its attempt](speed/every-miss-and-its-attempt.md).
- [What doesn't grow with the network: each target, and what stands in its way](speed/what-does-not-grow.md).
- [Where the time goes](speed/where-the-time-goes.md).
- [Measuring release 0.6 against 0.5.1](speed/measuring-release-0.6.md).
- [The figures of earlier releases](speed/figures-of-earlier-releases.md).
- [A large network's witnesses are asked no faster than they answer](speed/witnesses-take-turns.md).

### Measured after release 0.6

- [What the fixes after release 0.6 cost](speed/what-the-fixes-after-0.6-cost.md).
- [A client that is put off sends less](speed/a-client-that-is-put-off.md).
- [A door that drops handshakes](speed/a-door-that-drops-handshakes.md).
- [A late list at a cache](speed/a-late-list-at-a-cache.md).
- [A paused cache left its link idle](speed/a-paused-cache-left-its-link-idle.md).
- [An overload and a late list on separate machines](speed/an-overload-on-separate-machines.md).
- [Why dead guards and bytes were left](speed/dead-guards-and-bytes.md).
- [Requests faulted their pages in](speed/requests-faulted-their-pages-in.md).
- [The last block in a long line](speed/the-last-block-in-a-long-line.md).
- [A watch lasts a term, and is then replaced](speed/watches-that-last.md).
- [Resetting abandoned streams](speed/resetting-abandoned-streams.md).
- [Releases side by side, and void runs](speed/releases-side-by-side.md).
- [Leaving a view together](design/leaving-a-view-together.md).
- [How much of the wait after a lost disk is needed](design/the-wait-after-a-lost-disk.md).
- [A client never leaves its caches](speed/a-client-never-leaves-its-caches.md).
- [A verdict for each promise](design/a-verdict-for-each-promise.md).
- [Last attempts at seven slow downloads](speed/last-attempts-at-slow-downloads.md).
- [What the fixes of 0.7 cost](speed/what-the-fixes-of-0.7-cost.md).

## Bugs

### Lost disks

- [Three lost disks lost receipts and undid final documents](bugs/three-lost-disks-undid-final-documents.md).
- [A lying origin gathered its stamps across a lost disk](bugs/a-lying-origin-gathered-stamps-across-a-loss.md).
- [A restored backup passed for a reboot](bugs/a-restored-backup-passed-for-a-reboot.md).
- [A host on a copy of both folders didn't take the seat](bugs/a-copied-host-took-no-number.md).
- [An old host that no peer reached was never told to stop](bugs/an-old-host-was-never-told.md).
- [A host's number lapsed with its key](bugs/a-number-lapsed-with-its-key.md).
- [Old disks passed over the list of a silent fallback](bugs/old-disks-outran-a-silent-fallback.md).
- [A prompt copy passed for a reboot](bugs/a-prompt-copy-passed-for-a-reboot.md).
- [A backup after an empty start passed over a silent fallback's list](bugs/a-backup-after-an-empty-start-outran-a-fallback.md).
- [A newcomer that had lost its folders passed for new](bugs/a-newcomer-with-lost-folders-passed-for-new.md).
- [A loss was dated in the future](bugs/a-loss-was-dated-in-the-future.md).
- [A newcomer whose leaver is dead waits while three others are down](bugs/a-newcomer-whose-leaver-is-dead.md).
- [A wiped origin left its own receipts out of its next document](bugs/a-wiped-origin-missed-its-own-receipts.md).
- [One lost disk brought a retired key back](bugs/one-lost-disk-revived-a-retired-key.md).
- [A wiped authority recovered only a share of its own stamps](bugs/a-share-of-its-own-stamps.md).
- [A hand-over undid final documents](bugs/a-newcomer-undid-final-documents.md).
- [A final document went with the disk of a voter that never saw its child](bugs/a-voter-that-never-saw-the-child.md).
- [Three standby hosts signed a second document](bugs/three-standbys-signed-a-second-document.md).
- [Going back to the old host signed a second vote](bugs/going-back-to-the-old-host.md).
- [A stale journal was believed once the data folder was lost](bugs/a-stale-journal-on-one-host.md).
- [A move by the manual convicted the mover of lying](bugs/a-move-by-the-manual-convicted-the-mover.md).
- [An unwritable key folder went unnoticed until a hand-over](bugs/an-unwritable-key-folder.md).
- [Voiding periods lost acknowledged uploads](bugs/voiding-lost-acknowledged-uploads.md).
- [The old committee gave receipts that the new one never kept](bugs/receipts-of-the-old-committee.md).
- [Receipts were given on a file that a failed sync had spoiled](bugs/receipts-after-a-failed-sync.md).
- [An authority that crashed on a full disk did not start](bugs/no-start-on-a-full-disk.md).
- [An upgrade from 0.1 after an abandoned one lost receipts](bugs/an-upgrade-after-an-abandoned-one.md).
- [One start kept release 0.1 from starting again](bugs/no-way-back-to-0-1-after-a-hand-over.md).
- [Release 0.2 does not start once a later one has taken an upload](bugs/no-way-back-to-0-2-after-an-upload.md).
- [A pledge that had lost a byte stopped the start](bugs/a-shortened-pledge-stopped-the-start.md).
- [A removed runtime folder silenced an authority until its restart](bugs/a-removed-folder-silenced-for-good.md).
- [A liar's stamps grew without bound in an outage](bugs/a-liars-stamps-grew-in-an-outage.md).
- [The outgoing authority reported an outage](bugs/the-leaver-reported-an-outage.md).
- [A kept journal hid a restore of both folders](bugs/a-kept-journal-hid-a-restore.md).
- [The order to go on was taken and then dropped](bugs/go-on-was-dropped.md).
- [An old host that no peer reaches is never told to stop](bugs/an-old-host-that-no-peer-reaches.md).
- [Catching up can miss the deadline](bugs/catching-up-can-miss-the-deadline.md).
- [A restart fetched each upload ten times](bugs/a-restart-fetched-each-upload-ten-times.md).
- [Founders on new hosts lost a receipt](bugs/founders-on-new-hosts-lost-a-receipt.md).
- [A standby's journal vouched for folders that were copied there later](bugs/a-standbys-journal-vouched-for-a-copy.md).
- [A standby's own marker vouched for data that was copied there later](bugs/a-standbys-marker-vouched-for-copied-data.md).
- [A restart after an upgrade on a full disk counted as a loss](bugs/an-upgrade-on-a-full-disk-counted-as-a-loss.md).
- [Founders on new hosts founded the network again, without an upload that had a receipt](bugs/founders-on-new-hosts-found-the-network-again.md).
- [A failed read hid a copied marker](bugs/a-failed-read-hid-a-copied-marker.md).
- [An emptied data folder silenced an authority](bugs/an-emptied-data-folder-silenced-an-authority.md).
- [Each start deleted a folder named `new`](bugs/a-start-deleted-a-folder-named-new.md).
- [Voiding lost the receipts that were given among the void periods](bugs/voiding-loses-receipts-given-among-void-periods.md).
- [A certificate from void periods brought back a relay that had left](bugs/a-void-certificate-revived-a-relay.md).
- [Five acceptances could prove an upload beside void periods](bugs/five-acceptances-beside-void-periods.md).
- [A certificate from three void hand-overs on stopped publication](bugs/three-void-hand-overs-stopped-publication.md).
- [A voiding made authorities with whole disks lost](bugs/voiding-made-sound-authorities-lost.md).
- [An audit blamed the stampers of a void receipt that was honoured](bugs/an-audit-blamed-an-honoured-void-receipt.md).
- [A void vote that only the journal held barred every true round](bugs/a-void-vote-in-the-journal-barred-voting.md).
- [Two liars could break a receipt that a void newcomer stamped](bugs/a-void-newcomers-stamp-is-lost.md).
- [Four void hand-overs could lose an upload that had a receipt](bugs/four-void-hand-overs-lost-a-receipt.md).
- [After four void hand-overs, one lost disk lost an upload that had a receipt](bugs/a-void-leaver-with-a-lost-disk-lost-a-receipt.md).
- [Voiding undid a revocation whose owner was away](bugs/voiding-undid-a-revocation.md).
- [A newcomer that was seated only in void periods didn't catch up for its true seat](bugs/a-newcomer-seated-only-in-void-periods.md).
- [A reboot in a void period cost the journal at the next restart](bugs/a-reboot-in-a-void-period-cost-the-journal.md).
- [A newcomer forgot its operator's `go-on`](bugs/a-newcomer-forgot-go-on.md).
- [Without birth times, every second restore passed for a reboot](bugs/a-marker-without-a-birth.md).
- [A full key disk froze the marker, and an old data folder went unnoticed](bugs/a-full-key-disk-froze-the-marker.md).
- [A newcomer that was restored from before its seat passed for new](bugs/a-restored-newcomer-passed-for-new.md).
- [A backup that release 0.3 made passed for a reboot](bugs/a-backup-of-0-3-passes-for-a-reboot.md).
- [A backup from before going back to 0.3 passed for a move](bugs/a-backup-from-before-going-back.md).
- [One damaged document counted as a lost disk](bugs/a-damaged-document-counted-as-a-lost-disk.md).
- [A backup that was copied back onto a full key disk passed for a reboot](bugs/a-backup-onto-a-full-key-disk.md).
- [A clone of the whole disk kept its original's number](bugs/a-clone-kept-its-originals-number.md).
- [Voiding documents that release 0.3 had made lost uploads](bugs/voiding-documents-of-0-3-lost-uploads.md).
- [A copied `last-run` vouched for the data that came with it](bugs/a-copied-last-run-vouched-for-a-copy.md).
- [A data folder that moved while release 0.3 was back counted as lost](bugs/a-move-under-0-3-counted-as-a-loss.md).
- [An upgrade after 0.3 failed to start on a full disk counts as a loss](bugs/a-failed-start-of-0-3-counts-as-a-loss.md).
- [Two leavers of void hand-overs wait for each other](bugs/two-void-leavers-wait-for-each-other.md).
- [After a second voiding a leaver no longer counts its newcomer](bugs/a-second-voiding-makes-a-leaver-lost.md).
- [A note of a loss outlives any time under release 0.3](bugs/a-note-of-a-loss-outlives-release-0-3.md).
- [A pause looked like an overwritten document](bugs/a-pause-looked-like-an-overwritten-document.md).
- [Six that upgraded while three were long down gave no receipts](bugs/six-that-upgraded-knew-of-no-seventh.md).
- [A voiding made six forget a seventh that their archive showed](bugs/a-voiding-made-six-forget-the-seventh.md).
- [`relay --once` hid the cause of slow refusals](bugs/a-slow-refusal-was-not-named.md).
- [The manual's way back to 0.2 left a marker behind](bugs/a-marker-outlived-the-way-back.md).
- [One test for restores](bugs/one-test-for-restores.md).
- [Only a ready authority speaks for its seat](bugs/only-a-ready-authority-speaks.md).
- [Upgrades go one way](bugs/upgrades-go-one-way.md).

### Uploads and relays

- [An undone change got a receipt and was never listed](bugs/a-receipt-for-an-undone-change.md).
- [Authorities that had caught up gave a revision a second receipt](bugs/two-receipts-for-one-revision.md).
- [A restart before the first document forgot revisions and retirements](bugs/a-restart-before-the-first-document.md).
- [An agent kept another descriptor of its key running](bugs/an-agent-kept-a-strangers-key-running.md).
- [A liar could bring back an old onion key](bugs/a-liar-kept-an-old-descriptor.md).
- [A thief could keep a stolen key from being retired](bugs/a-thief-kept-a-key-from-being-retired.md).
- [An owner was told that a key was retired when it wasn't](bugs/told-retired-when-it-was-not.md).
- [A relay took a receipt of any date](bugs/a-receipt-of-any-date.md).
- [A retirement was reported as failed after a hand-over](bugs/a-retirement-failed-after-a-hand-over.md).
- [A retirement was reported as failed on a full disk](bugs/a-retirement-failed-on-a-full-disk.md).
- [A killed agent lost its receipt](bugs/a-killed-agent-lost-its-receipt.md).
- [An agent with a fast clock saw no document](bugs/an-agent-with-a-fast-clock.md).
- [Leaving from an empty folder was charged as a new key](bugs/leaving-from-an-empty-folder.md).
- [A stopped relay could not leave](bugs/a-stopped-relay-could-not-leave.md).
- [`--leave`, run twice in a period, was refused from then on](bugs/leaving-twice-was-refused-for-good.md).
- [One liar kept out any new relay that asked it first](bugs/a-liar-borrowed-a-relays-probe.md).
- [Sixteen ranges closed an origin through a rounding error](bugs/a-rounding-error-closed-an-origin.md).
- [A relay that kept trying was refused after an outage](bugs/refused-after-an-outage.md).
- [Floods kept out listed relays' keys, moves and retirements](bugs/floods-kept-out-listed-relays.md).
- [A full range stopped a new onion key that came with a longer version](bugs/a-full-range-stopped-a-new-key.md).
- [A new onion key brought back an exit policy that a receipt had withdrawn](bugs/a-new-key-brought-back-an-old-policy.md).
- [A new onion key waited out a whole budget if the annex came late](bugs/a-new-key-waited-for-a-late-annex.md).
- [The agent blamed reject lists for a crowded address](bugs/reject-lists-blamed-for-a-crowded-address.md).
- [After `--leave` as root the agent never started again](bugs/leaving-as-root-stopped-the-agent.md).
- [A second `--leave` succeeded and was ignored](bugs/a-second-leave-was-ignored.md).
- [`--leave` was refused after a failed return, and when it was repeated](bugs/leaving-after-a-failed-return.md).
- [An overtaken upload waited ten seconds for a 503](bugs/an-overtaken-upload-waited-for-nothing.md).
- [A relay stayed `Running` with an onion key that it had replaced](bugs/a-refused-onion-key-left-the-old-one-running.md).
- [A restart gave `Running` back to a replaced onion key](bugs/a-restart-gave-running-back-to-an-old-key.md).
- [The keys in a relay's own folder weren't watched](bugs/the-folders-own-keys-were-not-watched.md).
- [Agents raced to make a family's key](bugs/agents-raced-for-a-family-key.md).
- [`--leave` from a copy of the key was refused just after a move](bugs/leaving-just-after-a-move.md).
- [A former tenant held its entry, and spent its old range's budget](bugs/a-former-tenant-held-its-entry.md).
- [A second `--leave` was refused just after a move](bugs/a-second-leave-after-a-move-was-refused.md).
- [A first family held up a new onion key](bugs/a-first-family-held-up-a-new-key.md).
- [A revocation in a rival chain could void an upload that had a receipt](bugs/a-rival-revocation-voided-a-receipt.md).
- [An outage blocked a range's budget for 15 documents](bugs/an-outage-blocked-a-ranges-budget.md).
- [Floods from a few dozen ranges kept out new relays](bugs/small-floods-kept-out-new-relays.md).
- [Four gaps in a range's budget](bugs/what-a-ranges-budget-cannot-stop.md).
- [An agent on a host's second address never got a turn](bugs/a-second-address-got-no-turn.md).
- [Split uploads blocked their range for longer than the manual said](bugs/split-uploads-block-for-eight-documents.md).
- [A range paid arrears for each waiting revision](bugs/arrears-for-each-revision.md).
- [A lagging peer refused an honest origin's retirements](bugs/a-lagging-peer-refused-retirements.md).
- [A silent authority kept a relay `Running` with a replaced onion key](bugs/a-silent-authority-keeps-an-old-key-running.md).
- [A relay that put its onion key back lost `Running`](bugs/an-onion-key-that-was-put-back.md).
- [An onion key that was replaced before it was listed was `Running`](bugs/a-waiting-onion-key-was-replaced.md).
- [A farewell gave up though authorities asked for a higher revision](bugs/a-farewell-gave-up-before-its-revision.md).
- [A running agent was blind after a voiding](bugs/an-agent-was-blind-after-a-voiding.md).
- [The agent began with the founders, whatever its folder held](bugs/an-agent-began-with-the-founders.md).
- [An agent thought that no probes came](bugs/an-agent-missed-its-own-probes.md).
- [A waiting IPv6 address held up a new onion key](bugs/an-ipv6-address-held-up-a-key.md).
- [One failing name hid the other's move](bugs/one-failing-name-hid-a-move.md).
- [A machine with a slow clock could not retire a key](bugs/a-slow-clock-could-not-retire.md).
- [A kill left the draft of a key behind](bugs/a-kill-left-a-keys-draft.md).
- [An agent with a clock before the genesis slept for decades](bugs/an-agent-slept-until-the-genesis.md).
- [An agent whose clock is fast is blind after a voiding](bugs/a-fast-agent-is-blind-after-a-voiding.md).
- [An origin that was cut off repeated a retired key's receipt](bugs/a-cut-off-origin-repeated-a-retired-keys-receipt.md).
- [A relay that returned stood down for good](bugs/a-returned-relay-stood-down-for-good.md).
- [A relay took a new identity without a word](bugs/a-lost-identity-key-went-unsaid.md).
- [A forgotten upload is posted again](bugs/a-forgotten-upload-is-posted-again.md).
- [Six authorities confirm the list that a receipt is judged by](bugs/six-authorities-confirm-the-list-for-a-receipt.md).
- [Renewals were never probed again](bugs/renewals-were-never-probed-again.md).
- [Late uploads outlive upgrades and lost disks](bugs/late-uploads-outlive-upgrades-and-disks.md).
- [One authority is enough for a receipt](bugs/one-authority-is-enough-for-a-receipt.md).
- [A burst on thin links never ended](bugs/a-burst-on-thin-links-never-ended.md).
- [A list that was dated ahead passed through the origin](bugs/a-list-dated-ahead-passed-through-the-origin.md).
- [Copies kept the authorities on thin links behind](bugs/copies-kept-thin-links-behind.md).
- [Receipts waited for syncs that they didn't rest on](bugs/receipts-waited-for-later-syncs.md).
- [Three holders outlive their keys](bugs/three-holders-outlive-their-keys.md).
- [A cut-off holder spoke for a forgery](bugs/a-cut-off-holder-spoke-for-a-forgery.md).

### Keys and committees

- [A carried revocation was dropped while a hand-over of its seat was pending](bugs/a-revocation-dropped-during-a-hand-over.md).
- [A revocation that was passed over stopped publication for good](bugs/a-passed-over-revocation-stopped-publication.md).
- [A refused document that only two of six held stopped publication](bugs/a-refused-document-with-two-holders.md).
- [A finally revoked key is a third liar to those who never heard of it](bugs/a-revoked-key-among-those-who-never-heard.md).
- [Two chains stopped publication, and operators had no way out](bugs/two-chains-had-no-way-out.md).
- [A thief was one of the six peers that a lost disk needs](bugs/a-thief-answered-a-lost-disk.md).
- [A thief made a receipt with three who never heard of its revocation](bugs/a-thief-stamped-among-those-who-never-heard.md).
- [A relay with no list counted a revoked key's stamp](bugs/a-relay-with-no-list-counts-a-revoked-stamp.md).
- [An old document by expired keys brought back a withdrawn hand-over, and shut new readers out](bugs/expired-keys-brought-back-a-hand-over.md).
- [A true list whose keys had expired was thrown away](bugs/a-lapsed-list-was-thrown-away.md).
- [Three that had missed a hand-over put its list off until the deadline](bugs/a-later-committees-list-was-put-off.md).
- [A committee that was divided between two hand-overs could never hand over](bugs/a-committee-divided-between-two-hand-overs.md).
- [Liars can keep the document that they complete](bugs/liars-can-keep-the-document-that-they-complete.md).
- [What the looser rule for signatures let pass](bugs/a-descriptor-needed-no-secret-key.md).
- [A hand-over of release 0.1 that only two had kept them out for good](bugs/a-hand-over-of-0-1-that-only-two-had.md).
- [An old document could make an authority refuse every true one](bugs/an-old-document-that-revoked-every-seat.md).
- [Each restart raised a false alarm about a revocation](bugs/a-false-alarm-about-a-revocation.md).
- [Rival confirmations of a hand-over stopped publication for good](bugs/rival-confirmations-stopped-publication.md).
- [Two liars and a stale key brought back a withdrawn hand-over](bugs/a-stale-key-brought-back-a-hand-over.md).
- [Voiding periods made a withdrawn hand-over final](bugs/voiding-made-a-hand-over-final.md).
- [Voiding stopped publication if operators restarted on both sides of a hand-over's date](bugs/voiding-divided-a-hand-over.md).
- [Publication didn't resume after a voiding that left four pledges in doubt](bugs/voiding-left-four-pledges-in-doubt.md).
- [A true hand-over passed for undone, and stopped publication](bugs/a-true-hand-over-passed-for-undone.md).
- [A hand-over stayed undone after its voiding was taken back](bugs/a-hand-over-stayed-undone.md).
- [An earlier voiding widened the pause in receipts of a later one](bugs/an-old-voiding-widened-the-pause.md).
- [An authority that had lost its disk could deny a true naming](bugs/a-lost-authority-denied-a-true-naming.md).
- [Voiding stranded an operator who restarted late](bugs/voiding-stranded-a-late-operator.md).
- [One restart before a hand-over's first document stopped publication](bugs/a-restart-before-a-hand-overs-first-document.md).
- [Once the founders had gone, an authority without a document never found its peers](bugs/a-member-that-knew-only-the-founders.md).
- [A late newcomer never found its peers](bugs/a-late-newcomer-that-never-joined.md).
- [A hand-over that was cut off from some members lost a period](bugs/a-hand-over-lost-a-period.md).
- [A rehearsal's pledges stopped the real network](bugs/a-rehearsals-pledges.md).
- [A rehearsal's second pledge stopped the real network](bugs/a-rehearsals-second-pledge.md).
- [`handover approve` refused honest drafts](bugs/an-honest-draft-was-refused.md).
- [An address edited in the network file was ignored after a hand-over](bugs/an-edited-address-was-ignored.md).
- [A pending hand-over silenced an authority's checks of its own ports](bugs/a-pending-hand-over-silenced-port-alerts.md).
- [A replaced hand-over made the true list look forged](bugs/a-stale-rival-hid-the-true-list.md).
- [Six expired keys and a withdrawn hand-over shut a new client or cache out](bugs/a-withdrawn-hand-over-shut-new-readers-out.md).
- [A pledge between two voidings kept an authority out](bugs/a-pledge-between-two-voidings.md).
- [An authority's own pause held back the copies that it needed](bugs/a-pause-held-copies-back.md).
- [Liars that voted and stalled made a hand-over late, or cost its period](bugs/liars-stalled-a-hand-over.md).
- [The manual's steps for a rival chain could lose an upload](bugs/a-rival-chains-stall-lost-an-upload.md).
- [An honest peer was shunned for an answer that came a moment late](bugs/an-overtaken-answer-was-shunned.md).
- [A newcomer that restarted at its first cut sat that round out](bugs/a-newcomers-restart-costs-its-first-round.md).
- [Two thieves and an old disk undo a final document](bugs/two-thieves-and-an-old-disk-undo-a-final-document.md).

### Rounds, clocks and links

- [Three names that got no answer stopped all dialling](bugs/dead-names-stopped-all-dialling.md)
- [Three late starters confirmed a bad step of every clock](bugs/late-starters-confirmed-a-bad-step.md)
- [A paused machine stayed in the past](bugs/a-paused-machine-stayed-in-the-past.md)
- [A reboot on a wrong clock retired an authority until that date](bugs/a-reboot-on-a-wrong-clock-retired-an-authority.md)
- [One request for a later view deadlocked a round](bugs/divided-requests-deadlocked-a-round.md)
- [Reboots just before the cut lost the period](bugs/reboots-before-the-cut-lost-a-period.md)
- [A seventh authority that heard nothing spoilt honest views](bugs/a-deaf-seventh-spoilt-honest-views.md)
- [A reset connection missed the deadline](bugs/a-reset-connection-missed-the-deadline.md)
- [A document that one authority held missed the deadline](bugs/one-holder-missed-the-deadline.md)
- [A liar's answer for the decided document was expanded without limit](bugs/a-liars-answer-was-expanded-without-limit.md)
- [Hidden documents, shown one by one, delayed a round](bugs/hidden-documents-delay-a-round.md)
- [A held handshake delayed a heal](bugs/a-held-handshake-delayed-a-heal.md)
- [Acceptances were signed at nobody's expense](bugs/acceptances-were-signed-at-nobodys-expense.md)
- [A long document with one holder is late](bugs/a-long-document-with-one-holder-is-late.md)
- [A renamed peer was reported as down](bugs/a-renamed-peer-was-reported-down.md)
- [A restored authority was never told that its key was revoked](bugs/a-restored-revoked-key-blamed-the-port.md)
- [A program at a peer's old address won every race](bugs/an-old-address-won-every-race.md)
- [A slow peer with two addresses was never linked](bugs/a-slow-peer-with-two-addresses.md)
- [A journaled body could not be read after a restart](bugs/a-journaled-body-lost-its-base.md)
- [An overdue hand-over made the worst round late](bugs/an-overdue-hand-over-makes-the-worst-round-late.md)

### The merge and the votes

- [Merge version 4](bugs/merge-version-4.md), which several of these share.
- [A dead relay stayed `Running` behind a router's error](bugs/a-router-kept-a-dead-relay-running.md).
- [Two liars chose a parameter while three operators were raising it](bugs/two-liars-chose-a-parameter.md).
- [A relay that kept moving escaped `BadExit` and its scanners](bugs/a-moving-relay-escaped-its-judges.md).
- [An opinion on one revision was applied to another](bugs/an-opinion-on-another-revision.md).
- [Authorities that came back voted their own outage as the relays'](bugs/an-authority-voted-its-own-outage.md).
- [An outage that flapped was voted as the relays'](bugs/a-flapping-outage-was-voted-as-the-relays.md).
- [A link that bounced once more after an outage cost relays `Running`](bugs/a-link-that-bounced-after-an-outage.md).
- [When all relays stopped, some stayed `Running` without end](bugs/stopped-relays-stayed-running.md).
- [A relay escaped a sanction when some votes missed its upload](bugs/a-missed-upload-escaped-a-sanction.md).
- [A newcomer's missing lists voted to lift every sanction](bugs/a-newcomer-lifted-every-sanction.md).
- [When all relays stopped on silent hosts, they stayed `Running`](bugs/silent-relays-stayed-running.md).
- [Unsetting a raised `founding-documents` demoted founders](bugs/a-shorter-founding-demoted-founders.md).
- [A relay that comes long before all others was the only guard](bugs/a-lone-founder-is-the-only-guard.md).
- [A cache that serves only the authorities passes its tests (no fix)](bugs/a-cache-that-serves-only-its-testers.md).
- [A measurement that changed in an outage was never voted](bugs/a-measurement-in-an-outage-was-never-voted.md).
- [A relay that moved and came back went unprobed at home](bugs/a-relay-that-moved-back-went-unprobed.md).
- [An authority that missed an upload voted the old bandwidth for good](bugs/an-old-bandwidth-was-voted-for-good.md).
- [One abstention cost a healthy relay `Stable` and `Guard` for a week](bugs/one-abstention-cost-a-guard-a-week.md).
- [A relay that moved was counted twice](bugs/a-moving-relay-was-counted-twice.md).
- [Lowering the cap on weights freed relays from their range's share](bugs/a-lower-cap-freed-relays-from-their-share.md).
- [Lowering the cap on weights did nothing](bugs/a-lower-cap-did-nothing.md).
- [The move to merge version 4 cut measured weights to the cap](bugs/the-move-to-version-4-cut-measured-weights.md).
- [The manual offered a way back to release 0.3 that was closed](bugs/the-manual-kept-a-closed-way-back.md).
- [The founding window opened again](bugs/the-founding-opened-again.md).
- [A latecomer became a guard when a test relay was dropped](bugs/a-latecomer-became-a-founder.md).
- [A retirement was forgotten by the merge that added it](bugs/a-retirement-was-forgotten-at-once.md).
- [A relay that changed its probe port lost `Running`](bugs/a-new-probe-port-cost-running.md).
- [A first measurement near a relay's own figure was never voted](bugs/a-first-measurement-was-never-voted.md).
- [With no old exit, one address took 80% of the exits' weight](bugs/young-exits-had-no-share.md).
- [Caches that served nothing kept their clients for three periods](bugs/idle-caches-kept-their-clients.md).
- [A test download was expanded to the format's limit](bugs/a-test-download-expanded-without-limit.md).
- [An earlier merge order erased a later one, and one could last for centuries](bugs/an-earlier-merge-order-erased-a-later.md).
- [A revoked key counted again when its authority got a seat back](bugs/a-revoked-key-came-back-with-its-seat.md).
- [A bandwidth file with every relay twice withdrew the measurements](bugs/repeated-lines-withdrew-the-measurements.md).
- [A second farewell took an idle spell off a relay's age twice](bugs/a-second-farewell-cost-age-twice.md).
- [A late certificate sent probes to a port that the relay had left](bugs/a-late-certificate-misled-probes.md).
- [A new relay that some votes missed passed for a rejected one](bugs/a-missed-upload-passed-for-a-rejection.md).
- [Founders that come after most others weren't guards at once](bugs/late-founders-are-no-guards.md).
- [A rejected relay dropped its family key, and was a guard again](bugs/a-sanction-sticks-to-what-it-hit.md).
- [Budgets hold while the founding waits](bugs/budgets-hold-while-the-founding-waits.md).
- [The founding waits for relays in twenty ranges](bugs/the-founding-waits-for-twenty-ranges.md).
- [Uptime counts from the founding's end](bugs/uptime-counts-from-the-foundings-end.md).
- [A relay shed its family before the first vote on it](bugs/a-relay-shed-its-family-before-the-vote.md).
- [An order back held the founding open](bugs/an-order-back-holds-the-founding-open.md).

### Clients

- [Guards were used before they were stored](bugs/guards-used-before-they-were-stored.md).
- [A clean stop went back a period](bugs/a-clean-stop-went-back-a-period.md).
- [The state folder was trusted to match memory](bugs/the-folder-was-trusted-to-match-memory.md).
- [A save that was cut short named a stale list](bugs/a-cut-short-save-named-a-stale-list.md).
- [A stale list was confirmed by nobody](bugs/a-stale-list-confirmed-by-nobody.md).
- [The state folder moved with its host](bugs/the-state-folder-moved-with-the-host.md).
- [A client that held only the next list never fetched the one in use](bugs/holding-only-the-next-list.md).
- [Departed guards pushed out the working ones](bugs/departed-guards-pushed-out-working-ones.md).
- [Setting the reach waited for a download](bugs/setting-the-reach-waited-for-a-download.md).
- [A path could start at a `BadExit`](bugs/a-path-from-a-bad-exit.md).
- [Two liars set a client with a slow clock back](bugs/two-liars-set-a-slow-clock-back.md).
- [The current list was taken for one of the far future](bugs/the-current-list-taken-for-the-far-future.md).
- [A `fetch` across the top of a period settled for the old list](bugs/a-fetch-across-the-top.md).
- [A client stayed silent after its list had expired](bugs/no-retry-when-the-list-expired.md).
- [A pipe at `--out` gave an expired list](bugs/a-pipe-gave-an-expired-list.md).
- [Readers got half a list through a link](bugs/half-a-list-behind-a-link.md).
- [`--out` went back a period](bugs/out-went-back-a-period.md).
- [`follow` ended when its standard output was full](bugs/follow-ended-when-its-log-was-full.md).
- [A host that became a daemon kept the state folder's lock](bugs/a-daemon-kept-the-state-folders-lock.md).
- [`--out` waited for another program's lock on its folder](bugs/out-waited-for-a-lock-on-its-folder.md).
- [A paused client could set a shared `--out` back](bugs/a-paused-client-set-out-back.md).
- [A paused client could remove a newer `--out`](bugs/a-paused-client-removed-a-newer-list.md).
- [The C library's threads took the host's signals](bugs/the-library-took-its-hosts-signals.md).
- [`verify.py` took network files that the product refuses](bugs/the-verifier-took-a-bad-network-file.md).
- [One cache could choose the list that directory guards were drawn from](bugs/guards-from-an-expired-list.md).
- [With short periods, honest witnesses agreed with a slow clock](bugs/honest-witnesses-agreed-with-a-slow-clock.md).
- [The path could make a client with a slow clock drop its list](bugs/the-path-made-a-client-drop-its-list.md).
- [A kill left a draft beside `--out`](bugs/a-kill-left-a-draft-beside-out.md).
- [`fetch --out /dev/stdout` added its report to a list in a pipe](bugs/a-report-after-the-list-in-a-pipe.md).
- [A stalled reader of a pipe got half a list joined to the next](bugs/half-a-list-joined-to-the-next.md).
- [`follow` stopped when nobody read what it printed](bugs/follow-stopped-when-nobody-read-its-log.md).
- [`with_annex` gave an expired list](bugs/an-expired-list-with-its-annex.md).
- [Another list's annex lay beside `--out`](bugs/another-lists-annex-beside-out.md).
- [The annex never came on a slow link](bugs/the-annex-on-a-slow-link.md).
- [The search for an annex showed a client to everybody](bugs/the-annex-showed-a-client-to-all.md).
- [A client with only IPv6 got no annex](bugs/no-annex-over-ipv6.md).
- [`follow` got no annex in an outage](bugs/no-annex-in-an-outage.md).
- [A refused thread stopped the C library's client](bugs/a-refused-thread-stopped-the-c-client.md).
- [A wait in an `atexit` handler aborted the host](bugs/a-wait-at-exit-aborted-the-host.md).
- [A client in a forked child ate its host's data](bugs/a-forked-client-ate-its-hosts-data.md).
- [The Python verifier accepted a void period](bugs/the-verifier-took-a-void-period.md).
- [Five small faults of `fetch`](bugs/small-faults-of-fetch.md).
- [A silent fallback delayed a stale list](bugs/a-silent-fallback-delayed-a-stale-list.md).
- [A test failed when its client drew the right witnesses](bugs/a-test-that-drew-honest-witnesses.md).
- [A stalled state folder stopped the whole client](bugs/a-stalled-folder-stopped-the-client.md).
- [An outdated annex kept the next list out of `--out`](bugs/an-old-annex-kept-the-list-out.md).
- [A running client kept a false proven time](bugs/a-client-kept-a-false-proven-time.md).
- [A program waited beside a void list](bugs/a-program-waited-beside-a-void-list.md).
- [A dormant app went back to an earlier list](bugs/a-dormant-app-went-back.md).
- [A void list stayed in the state folder](bugs/a-void-list-stayed-in-the-state-folder.md).
- [A void list stayed in `--out`](bugs/a-void-list-stayed-in-out.md).
- [No room for the annex ended the client](bugs/no-room-for-the-annex-ended-the-client.md).
- [`wire_bytes` left out the signatures](bugs/wire-bytes-left-out-the-signatures.md).
- [With no free inode, `--out` stayed empty](bugs/no-free-inode-kept-out-empty.md).
- [A paused client overwrote another's path guards](bugs/a-paused-client-overwrote-path-guards.md).
- [A client that woke after months ended another's directory guards](bugs/a-waker-ended-directory-guards.md).
- [No annex was asked for after a missed period](bugs/no-annex-after-a-missed-period.md).
- [On a very slow disk, clients that share a folder cancel each other's saves](bugs/shared-saves-cancel-each-other.md).
- [A client kept a stand-in after its guard was valid again](bugs/a-stand-in-outlasted-its-guards-return.md).
- [A client that was shown a second list never took a true one](bugs/a-split-list-locked-its-victim-out.md).
- [Only the authorities settle the time](bugs/only-the-authorities-settle-the-time.md).
- [A list expired while `fetch` waited for its annex](bugs/a-list-expired-while-its-annex-was-awaited.md).
- [A client holds one copy of an entry, and no text](bugs/a-client-holds-one-copy-of-an-entry.md).
- [A stalled or slow state folder kept a client on an old list](bugs/a-list-does-not-wait-for-a-stalled-folder.md).
- [A client stores a list as its changes](bugs/a-list-is-stored-as-its-changes.md).
- [A path read the whole list](bugs/a-path-read-the-whole-list.md).
- [A claim to a departed guard's address had a new guard drawn](bugs/claims-to-a-guards-address-drew-new-guards.md).
- [Changes could rest on a base that was about to go](bugs/changes-on-a-base-that-was-about-to-go.md).
- [The time of a close told a mirror the client's lag](bugs/a-close-told-the-lag.md).
- [A flood of interim replies held up the other mirrors](bugs/a-flood-of-interim-replies.md).
- [A mirror's self-signed certificate was refused though it was the root](bugs/a-self-signed-mirror.md).
- [An empty list of sources meant every server](bugs/an-empty-list-of-sources.md).

### Downloads

- [Busy authorities confirmed no list](bugs/busy-authorities-confirmed-no-list.md).
- [A watch outlived the machine's sleep](bugs/a-watch-outlived-a-sleep.md).
- [Behind a proxy, 80 silent fallbacks hid the authorities](bugs/silent-fallbacks-hid-the-authorities.md).
- [A running client never got past two lagging and two dead fallbacks](bugs/polls-never-reached-the-authorities.md).
- [One lying fallback took a cold client to 1.5 GiB](bugs/abandoned-offers-filled-the-memory.md).
- [One lying guard cost a client its place in every honest queue](bugs/a-promise-cost-a-place-in-a-queue.md).
- [Liars hid the usable list in a missed period](bugs/an-endless-story-hid-the-usable-list.md).
- [One prompt denial cut slow honest sources off](bugs/one-denial-cut-honest-sources-off.md).
- [A client over 660 ms away was seen by all four guards](bugs/a-far-client-was-seen-by-all-its-guards.md).
- [Fetching ahead showed a far client to witnesses and authorities](bugs/fetching-ahead-showed-a-far-client.md).
- [A hinted cache was told the period held](bugs/a-hinted-cache-was-told-the-period-held.md).
- [A guard could plant a prefix, and read it back](bugs/a-guard-planted-a-prefix.md).
- [A second entry at a guard's address unsealed its requests](bugs/a-second-entry-unsealed-a-guard.md).
- [An expired list's keys overruled a newer network file](bugs/an-expired-lists-keys-locked-a-client-out.md).
- [A lone witness wasn't believed about a long text in a short snapshot](bugs/a-lone-witness-and-a-long-text.md).
- [With `--from`, or as a lone witness, one server lifted the size limit](bugs/one-server-lifted-the-size-limit.md).
- [A client read 2 MB for a delta of 2 kB](bugs/two-megabytes-for-a-short-delta.md).
- [A fallback with a host name was its own second source](bugs/a-named-fallback-was-its-own-second-source.md).
- [A fallback with a host name lifted the size limit by itself](bugs/a-named-fallback-lifted-the-size-limit.md).
- [The path could steer a client to a server without a key, and read its period](bugs/steered-to-a-server-without-a-key.md).
- [A cold `fetch` on a slow link gave up while every server was up](bugs/a-first-list-expired-on-its-way.md).
- [A question that was replayed for a week showed the period held](bugs/a-replayed-question-showed-the-period-held.md).
- [Two guards could set a bit that a third server read](bugs/two-guards-set-a-bit.md).
- [A client over 3.6 s away was seen by witnesses](bugs/a-very-far-client-was-seen-by-witnesses.md).
- [One or two prompt liars kept a client a period behind](bugs/prompt-denials-kept-a-client-a-period-behind.md).
- [A new identity at an old URL locked new clients out](bugs/a-lost-sealing-key-locked-new-clients-out.md).
- [A withdrawn member could introduce its sealing key](bugs/a-withdrawn-member-could-introduce-its-key.md).
- [A wrong clock wasn't named at a newcomer's URL](bugs/a-wrong-clock-at-a-newcomers-url.md).
- [A new client's question told its clock](bugs/a-cold-question-told-the-clock.md).
- [A hinted cache that ignored ranges was blamed](bugs/a-cache-behind-nginx-was-blamed.md).
- [A slow first download began again at the top of each period](bugs/a-snapshot-began-again-at-the-top.md).
- [Three limits of a client's privacy that remain](bugs/what-a-client-cannot-hide.md).
- [A forged plain answer finds the period that a client holds](bugs/a-plain-answer-finds-the-period-held.md).
- [An introduced server was a third liar](bugs/an-introduced-server-was-a-third-liar.md).

### Following and serving

- [An outage or one liar could slow a cache through its gauge](bugs/the-gauge-believed-too-much.md).
- [Lost disks restarted the list while a silent fallback had it](bugs/a-silent-fallback-is-not-an-empty-one.md).
- [A busy fallback refused authorities that held no document](bugs/a-busy-fallback-refused-authorities.md).
- [A resumed cache gave the next list in place of the one in use](bugs/the-next-list-in-place-of-the-one-in-use.md).
- [A cache on a slow clock gave a lifetime of decades](bugs/a-slow-clock-poisoned-a-proxy.md).
- [A stalled disk stretched a reply's lifetime](bugs/a-stalled-disk-stretched-a-lifetime.md).
- [A cache with an old disk never caught up on a slow link](bugs/forty-snapshots-on-a-slow-link.md).
- [A cache that lost its route for a second opened without its history](bugs/a-second-without-a-route.md).
- [One slow cache kept a starting one closed](bugs/one-slow-cache-kept-another-closed.md).
- [Abandoned requests kept a cache on its old list](bugs/abandoned-requests-held-up-a-cache.md).
- [A follower expanded a stranger's delta to the format's limit](bugs/a-follower-expanded-a-strangers-delta.md).
- [A `.snapshots` folder stopped a cache](bugs/a-snapshots-folder-stopped-the-start.md).
- [One unreadable document stopped every start](bugs/one-unreadable-document-stopped-the-start.md).
- [One fallback's old list ended the wait for another's](bugs/an-old-fallback-outran-the-current-one.md).
- [A fallback that couldn't read its lists said that it had none](bugs/an-unreadable-list-passed-for-none.md).
- [A killed server kept its half-written documents](bugs/drafts-with-a-new-ending-stayed.md).
- [A second proxy behind nginx kept the previous list](bugs/a-second-proxy-kept-the-previous-list.md).
- [A cache that booted at its saved time made nginx keep an expired list](bugs/a-boot-at-the-saved-time-poisoned-a-proxy.md).
- [A fallback believed its own 404](bugs/a-fallback-believed-its-own-404.md).
- [One stale cache outweighed nine busy authorities](bugs/a-stale-cache-outweighed-busy-authorities.md).
- [A damaged copy was served under the right tag](bugs/a-damaged-copy-was-served.md).
- [With a full disk, four slow readers kept every slot for old texts](bugs/a-full-disk-kept-the-slots-for-old-texts.md).
- [Builds that nobody waited for were never dropped](bugs/builds-that-nobody-waited-for.md).
- [Void documents stayed in the archive, and were called damaged](bugs/void-files-stayed-in-the-archive.md).
- [Files that were deleted under a cache were still counted](bugs/deleted-files-were-still-counted.md).

### The public port

- [One address stopped every HTTP reply](bugs/one-address-stopped-every-head.md).
- [A half-closed sealed request got 16 KiB with no turn](bugs/a-sealed-record-without-a-turn.md).
- [One address filled the table of waiting questions](bugs/one-address-filled-the-table-of-questions.md).
- [Pulls of 25 bytes used up the refusals](bugs/short-pulls-used-up-the-refusals.md).
- [A client that closed its sending side lost the end of its reply](bugs/a-half-closed-reader-lost-the-end.md).
- [The `date` header stayed in the future](bugs/a-date-that-stayed-in-the-future.md).
- [A gauge showed the period that a sealed client held](bugs/a-gauge-showed-the-period-held.md).
- [A range of an empty body underflowed](bugs/a-range-of-an-empty-body.md).
- [Three replies differed from the manual](bugs/three-replies-that-differed-from-the-manual.md).
- [Servers stopped when nobody read their logs](bugs/servers-stopped-when-nobody-read-their-logs.md).
- [A cache that restarted late in a period never opened](bugs/a-restarted-cache-never-opened.md).
- [`relay --once` lost its result when its reader was slow](bugs/a-relay-command-lost-its-result.md).
- [Silent guards made a client behind a proxy late](bugs/silent-guards-made-a-proxied-client-late.md).
- [Behind nginx, a snapshot's download began again at the top](bugs/nginx-restarts-a-download-at-the-top.md).
- [A stray byte cut a reply short](bugs/a-stray-byte-cut-a-reply-short.md).
- [Slow readers were cut off while they read](bugs/slow-readers-were-cut-off.md).
- [Replies to absent neighbours blocked all datagrams](bugs/absent-neighbours-blocked-all-datagrams.md).
- [One datagram from port 0 ended a socket's batching](bugs/one-datagram-ended-a-sockets-batching.md).
- [Long replies gave a range three times its share](bugs/long-replies-outran-a-ranges-share.md).
- [A proxy that ignored the query served one snapshot for a year](bugs/a-proxy-ignored-the-query.md).
- [What had a deadline waited behind a herd's refusals](bugs/deadlines-waited-behind-refusals.md).

### Commands and pages

- [Two network files with one fingerprint gave clients different keys](bugs/two-files-had-one-fingerprint.md).
- [One cut-off authority made `status` discard the other eight](bugs/one-answer-discredited-eight.md).
- [A liar in the first seat hid the proof against itself](bugs/a-liar-hid-its-proof.md).
- [`status` blamed an authority at an address that wasn't its own](bugs/status-blamed-an-authority-that-moves.md).
- [`status` skipped a sitting authority whose hand-over was pending](bugs/status-skipped-a-sitting-authority.md).
- [`status` and `audit proof` failed once the founders had gone](bugs/status-needed-a-founder.md).
- [One failing server failed an audit](bugs/one-server-failed-an-audit.md).
- [A saved audit couldn't be repeated](bugs/a-saved-audit-could-not-be-repeated.md).
- [`keys sealing --replace` as root stopped the server](bugs/root-replaced-a-key-and-stopped-the-server.md).
- [A full standard error left no sealing key](bugs/a-full-log-left-no-sealing-key.md).
- [`keys rotate` refused a folder whose only key was damaged](bugs/rotate-refused-a-damaged-key.md).
- [A successor's signing key stopped the next start](bugs/a-successors-key-stopped-the-start.md).
- [`up` failed right after it was killed](bugs/up-failed-after-a-kill.md).
- [A damaged sealing key turned clients away, and all looked well](bugs/a-damaged-sealing-key-went-unseen.md).
- [A configuration whose read failed once was never read again](bugs/a-failed-read-was-never-repeated.md).
- [The check that `keys` is outside `data_dir` went by spelling](bugs/keys-inside-the-data-folder.md).
- [`/health` gave 200 while the only key was revoked](bugs/healthy-with-a-revoked-key.md).
- [A restored signing key expired with no warning](bugs/a-restored-key-expired-unseen.md).
- [An authority with one link was healthy and in no vote](bugs/healthy-with-one-link.md).
- [A full disk blamed the firewall](bugs/a-full-disk-blamed-the-firewall.md).
- [In a void period `status` blamed whoever reported](bugs/a-void-period-blamed-the-reporter.md).
- [A plain restart raised a critical alert](bugs/a-restart-raised-a-critical-alert.md).
- [A rejected cache turned green](bugs/a-rejected-cache-turned-green.md).
- [A restarted cache was green while no client used it](bugs/a-restarted-cache-was-green-and-unused.md).
- [A hung cache's page stayed green](bugs/a-hung-caches-page-stayed-green.md).
- [Reasons contradicted their flags](bugs/reasons-contradicted-their-flags.md).
- ["Nothing can be published" was false](bugs/a-false-nothing-can-be-published.md).
- [The count of caches contradicted the headline](bugs/the-count-of-caches-had-no-time.md).
- [An idle cache had turned requests away as busy](bugs/an-idle-cache-was-busy.md).
- [Small faults of the health page](bugs/small-faults-of-the-health-page.md).
- [A kill in the first start blamed the hardware](bugs/a-killed-first-start-blamed-the-hardware.md).
- [An IPv4 address in its IPv6 spelling matched no relay](bugs/a-mapped-address-matched-nothing.md).
- [A folder's name made `keys rotate` panic](bugs/a-folders-name-made-rotate-panic.md).
- [`audit receipt` believed a document that had been passed over](bugs/an-audit-believed-a-passed-over-document.md).
- [An authority was healthy with an expired list, among void periods](bugs/healthy-with-an-expired-list.md).
- [`/health` gave 200 just before the first list after a voiding](bugs/healthy-before-the-first-list-after-a-voiding.md).
- [An authority wrote on to files that had been removed](bugs/an-emptied-runtime-folder-went-unseen.md).
- [A kill left a draft of `uptime` for good](bugs/a-draft-of-uptime-stayed.md).
- [A sanction by a family's id or an onion key named nobody](bugs/a-sanction-that-named-nobody.md).
- [Nobody kept a document's evidence after nine restarts](bugs/no-evidence-after-nine-restarts.md).
- [A hung disk was healthy, and blamed the firewall](bugs/a-hung-disk-was-healthy.md).
- [Going back to 0.3 after one document stopped publication](bugs/going-back-after-one-document.md).
- [A leaver's approval spoiled a merge order in silence](bugs/a-leavers-approval-spoiled-an-order.md).
- [After a hand-over, `merge-order install` refused a good order and erased a later one](bugs/install-stumbled-over-a-leavers-approval.md).
- [An authority that signed and never voted counted as working](bugs/a-signer-that-never-voted-was-working.md).
- [A revoked key still blamed the peer port](bugs/a-revoked-key-still-blamed-the-port.md).
- [A deleted merge order was carried until a restart](bugs/a-deleted-order-was-still-carried.md).
- [One failed read replaced a cache's key, or an authority's history](bugs/a-failed-read-replaced-a-key.md).
- [A later revocation made the audit call a void receipt bad](bugs/a-later-revocation-spoils-a-void-receipts-audit.md).
- [The audit called a void committee's stamps bad](bugs/the-audit-called-a-void-committees-stamps-bad.md).
- [The test of the upgrade from 0.1 failed now and then](bugs/the-upgrade-test-failed-now-and-then.md).
- [A second voiding dropped the first, and a period was signed twice](bugs/a-dropped-voiding-signed-a-period-twice.md).
- [Authorities on an older network file looked healthy, and a hand-over then stopped publication](bugs/an-old-network-file-looked-healthy.md).
- [A revocation under a slightly different name was ignored](bugs/a-renamed-revocation-was-ignored.md).
- [An order for the merge version in use held nothing](bugs/an-early-merge-order-held-nothing.md).
- [A successor that kept a name was accused of its predecessor's lie](bugs/a-successor-was-accused-by-name.md).
- [A cache that held a future document counted as current](bugs/a-cache-in-the-future-counted-as-current.md).
- [A required version that began with a v required nothing](bugs/a-version-with-a-v-required-nothing.md).
- [It was "safe to reboot" though it couldn't start again](bugs/safe-to-reboot-without-its-files.md).
- [`go-on` right after a start was reported as taken, and thrown away](bugs/go-on-was-lost-at-a-start.md).
- [A withdrawal with `--from 2035` started the hand-over](bugs/a-year-was-read-as-a-period.md).
- [A bandwidth file whose read blocked stopped every other reload](bugs/a-blocked-bandwidth-file-stopped-every-reload.md).
- [A restart hid who may lack a revocation](bugs/a-restart-hid-who-lacks-a-revocation.md).
- [A cache that could store nothing looked well](bugs/a-cache-that-could-not-store-looked-well.md).
- [`status` called authorities well whose clocks were wrong together](bugs/status-believed-wrong-clocks.md).
- [After a proof of lying, `status` was never content again](bugs/a-former-members-lie-needed-attention-for-good.md).
- [`audit chain` stopped in silence at a void parent](bugs/an-audit-stopped-at-a-void-parent.md).
- [A cache accepted `keys` inside `data_dir`](bugs/a-cache-kept-its-keys-in-its-data-folder.md).
- [A misspelt name under `sealing_keys` passed](bugs/a-misspelt-sealing-name-passed.md).
- [A withdrawal that came too late was installed, with exit code 0](bugs/a-late-withdrawal-was-installed.md).
- [Four authorities that leave release 0.2 just after a cut cost that period](bugs/four-left-on-0-2-at-the-cut.md).
- ["Safe to reboot" without a usable key or pledge](bugs/safe-to-reboot-without-a-key-or-pledge.md).
- [`status` kept the merge versions of one that had gone back](bugs/status-kept-old-merge-versions.md).
- [Junk in a pledge can pass for a record of 0.1](bugs/junk-passes-for-a-bare-pledge.md).
- [Health kept a second list of reasons not to vote](bugs/health-kept-a-second-list.md).
- [The pages gave old knowledge as present fact](bugs/old-knowledge-passed-for-the-present.md).
- [One broken link went unsaid, and a safe reboot stopped the list](bugs/one-broken-link-went-unsaid.md).
- [A saved chain had no votes](bugs/a-saved-chain-had-no-votes.md).
- [A former relay vanished](bugs/a-former-relay-vanished.md).
- [A hole stopped the copying](bugs/a-hole-stopped-the-copying.md).
- [Padded evidence](bugs/padded-evidence.md).
- [Parity for the archive](bugs/parity-for-the-archive.md).
- [Two ways to fork a checkpoint](bugs/two-ways-to-fork-a-checkpoint.md).
- [Unread replies stopped all queries](bugs/unread-replies-stopped-all-queries.md).

### The checks

- [Two tests raced the disk](bugs/two-tests-raced-the-disk.md).
- [The checks excused more than the promises do](bugs/the-checks-excused-too-much.md).
- [Tests had been weakened, and three mutants survived](bugs/weakened-tests-and-surviving-mutants.md).
- [Two that return just before the cut make the worst round late](bugs/two-that-return-make-the-worst-round-late.md).
- [No receipts after four lists that each follow a gap](bugs/no-receipts-after-four-gaps.md).
- [The lab could not judge a run whose ports were saturated](bugs/the-lab-could-not-judge-a-saturated-port.md).
- [The model lacked vouches](bugs/the-model-lacked-vouches.md).
- [Three more mutants outlive the simulator, and one model has outgrown the machine](bugs/three-more-mutants-outlive-the-simulator.md).
- [The checker fails two scenarios for the wait after a lost disk](bugs/the-checker-misjudges-a-late-vote-after-a-loss.md).
- [Two false alarms on a healed round](bugs/two-false-alarms-on-a-healed-round.md).

### Found in release 0.5

The features and speed work that waited for these fixes are in commit a8558542, which 8b750df3 sets aside.

- [An old descriptor brought back a relay that had left](bugs/an-old-descriptor-undid-a-farewell.md).
- [After a voiding, a lost authority ignored true newcomers](bugs/true-newcomers-passed-for-void-ones.md).
- [`--leave` said that a relay which had returned was leaving](bugs/leave-said-that-a-returned-relay-had-left.md).
- [`--leave` signed a former address](bugs/leave-signed-a-former-address.md).
- [A backup forgot acceptances unnoticed](bugs/a-backup-forgot-acceptances-unnoticed.md).
- [A bad exit shed its sanction by returning as a cache](bugs/a-sanction-was-shed-as-a-cache.md).
- [A bad exit was rejected for its address's next tenant](bugs/a-bad-exit-was-rejected-for-a-tenant.md).
- [A broken circuit passed for the end of the data](bugs/a-broken-circuit-passed-for-the-end.md).
- [A browser confirmed writes that then failed](bugs/a-browser-confirmed-writes-that-then-failed.md).
- [A bucket's edge told a mirror the period held](bugs/a-buckets-edge.md).
- [A busy cache behind a proxy lost its weight](bugs/a-busy-cache-behind-a-proxy-lost-its-weight.md).
- [A cache failed its test download with a later list](bugs/a-later-list-failed-a-test-download.md).
- [A cache forgot its doubt](bugs/a-cache-forgot-its-doubt.md).
- [A cache never looked its name up again](bugs/a-cache-never-looked-its-name-up-again.md).
- [A cache started in an authority's data folder](bugs/a-cache-started-in-an-authoritys-folder.md).
- [A censored client got no annex](bugs/no-annex-behind-a-censor.md).
- [A change that waited for room held up a move](bugs/a-waiting-change-held-up-a-move.md).
- [A client gave up at a mirror's first odd reply](bugs/a-mirrors-first-reply.md).
- [A client of 0.4 spoilt the stored next list](bugs/release-0-4-spoilt-the-next-list.md).
- [A client of whole lists didn't know its guards' ids](bugs/whole-lists-pinned-no-guard.md).
- [A client that was up to date fetched its list again from a mirror](bugs/a-current-client-fetched-its-list-again.md).
- [A clone of hard links spent the live marker](bugs/a-clone-of-hard-links-spent-the-live-marker.md).
- [A damaged index was believed, or kept](bugs/a-damaged-index-was-believed-or-kept.md).
- [A detached server ended at a hang-up](bugs/a-detached-server-ended-at-a-hang-up.md).
- [A failed audit spoilt the saved one](bugs/a-failed-audit-spoilt-the-saved-one.md).
- [A failed read passed for a folder without guards](bugs/a-failed-read-passed-for-no-guards.md).
- [A fallback whose name was corrected hid a wrong sealing key](bugs/a-moved-fallback-hid-a-wrong-key.md).
- [A fast clock went unnamed once a mirror had the next list](bugs/a-fast-clock-went-unnamed-at-a-mirror.md).
- [A file of roots with a byte-order mark was refused](bugs/roots-with-a-byte-order-mark.md).
- [A first choice stayed after the app had dropped it](bugs/a-first-choice-stayed.md).
- [A folder's name that isn't UTF-8 was blamed on JSON](bugs/a-folders-name-was-blamed-on-json.md).
- [A forged 404 turned a sealed server into a plain mirror](bugs/a-forged-404-unsealed-a-server.md).
- [A forked child crashed in its parent's table of threads](bugs/a-forked-child-crashed-in-its-parents-table.md).
- [A full quota made a browser save for ever](bugs/a-full-quota-made-a-browser-save-for-ever.md).
- [A hand-over that divided the members missed its list](bugs/a-divided-hand-over-missed-its-list.md).
- [A hand-over that went as planned raised critical alerts](bugs/a-planned-hand-over-was-critical.md).
- [A hand-over's newcomer had a critical alert for 0.3 s](bugs/a-newcomer-was-critical-for-a-moment.md).
- [A hang-up ended servers](bugs/a-hang-up-ended-servers.md).
- [A heavier twin hid a guard from clients of maps](bugs/a-heavier-twin-hid-a-guard.md).
- [A host that had booted on a fast clock kept the seat from its standby](bugs/an-earlier-host-took-the-seat-back.md).
- [A hung disk keeps a program in Node alive](bugs/a-hung-disk-keeps-node-alive.md).
- [A key folder's parents were closed to the services](bugs/a-key-folders-parents-were-closed.md).
- [A kill between two files drew new guards](bugs/a-kill-between-two-files-drew-new-guards.md).
- [A kill left part of a list in a mounted file](bugs/a-kill-left-part-of-a-mounted-list.md).
- [A killed cache's page vanished](bugs/a-killed-caches-page-vanished.md).
- [A late archive kept a snapshot of each list](bugs/a-late-archive-kept-a-snapshot-of-each-list.md).
- [A later upload barred a renewal](bugs/a-later-upload-barred-a-renewal.md).
- [A later upload silenced one of three holders](bugs/a-later-upload-silenced-a-holder.md).
- [A lightened load, a turned test, and tests that CI left out](bugs/a-lightened-load-and-a-turned-test.md).
- [A line that formed after the offer was forgotten](bugs/a-line-that-formed-after-the-offer.md).
- [A link that lost packets passed for dead](bugs/a-link-that-lost-packets-passed-for-dead.md).
- [A list and its map named different responsible relays](bugs/a-list-and-its-map-named-different-relays.md).
- [A list was served before it was stored](bugs/a-list-was-served-before-it-was-stored.md).
- [A long delta begins again in the next period](bugs/a-long-delta-begins-again.md).
- [A lost authority held new lists back](bugs/a-lost-authority-held-back-new-lists.md).
- [A lost disk lost a log that had ended](bugs/a-lost-disk-lost-an-ended-log.md).
- [A lying leader could make a round need the leaver](bugs/a-lying-leader-made-a-round-need-the-leaver.md).
- [A mirror started new clients from a void list](bugs/a-mirror-started-from-a-void-list.md).
- [A mirror went on serving void lists](bugs/a-mirror-served-void-lists.md).
- [A mirror's clock was believed too far, or not at all](bugs/a-mirrors-clock-was-believed.md).
- [A mistyped `--family-key` made a new family](bugs/a-mistyped-family-key-made-a-family.md).
- [A mounted file was emptied under its reader](bugs/a-mounted-file-was-emptied-under-its-reader.md).
- [A mounted file was only "busy"](bugs/a-mounted-file-was-only-busy.md).
- [A new host brought back an old policy](bugs/a-new-host-brought-back-an-old-policy.md).
- [A passed-over list blocked a mirror's last list](bugs/a-passed-over-list-at-a-mirror.md).
- [A passed-over list is left late](bugs/a-passed-over-list-is-left-late.md).
- [A pause at a client's start was blamed on the disk](bugs/a-pause-was-blamed-on-the-disk.md).
- [A paused host took its seat back](bugs/a-paused-host-took-its-seat-back.md).
- [A paused removal took a later base of the same name](bugs/a-paused-removal-took-a-later-base.md).
- [A pin was used before it was stored](bugs/a-pin-was-used-before-it-was-stored.md).
- [A proposal outlived the revoked keys behind it](bugs/a-proposal-outlived-its-revoked-keys.md).
- [A proxied cache always showed a problem](bugs/a-proxied-cache-always-had-a-problem.md).
- [A reader's lock ended `follow`](bugs/a-readers-lock-ended-follow.md).
- [A reboot was called safe with a configuration that couldn't start](bugs/a-reboot-was-safe-with-a-configuration-that-could-not-start.md).
- [A refused upload displaced a later one](bugs/a-refused-upload-displaced-a-later-one.md).
- [A relay's signature outlives the accepting keys](bugs/a-signature-outlives-the-accepting-keys.md).
- [A relay's slow clock made every key proof late](bugs/a-slow-clock-made-proofs-late.md).
- [A repeat waited for an origin that had finished](bugs/a-repeat-waited-for-a-finished-origin.md).
- [A request for the annex told a mirror the period held](bugs/an-annex-told-the-period.md).
- [A reset at the exit passed for the end](bugs/a-reset-at-the-exit-passed-for-the-end.md).
- [A restart forgot usable maps](bugs/a-restart-forgot-usable-maps.md).
- [A restart showed a mirror the edge of a bucket](bugs/a-restart-moved-the-bucket.md).
- [A restart took 21 syncs](bugs/a-restart-took-21-syncs.md).
- [A round waited for an authority that was behind](bugs/a-round-waited-for-one-that-was-behind.md).
- [A running mirror didn't recover from a deleted folder](bugs/a-mirrors-folder-was-deleted.md).
- [A save's thread took the host's signal](bugs/a-saves-thread-took-the-hosts-signal.md).
- [A second `--save` spoilt the first](bugs/a-second-save-spoilt-the-first.md).
- [A second client dropped guards that had no addresses yet](bugs/a-second-client-dropped-guards-without-addresses.md).
- [A second import confirmed an unsaved list](bugs/a-second-import-confirmed-an-unsaved-list.md).
- [A second mirror's newer list was ignored](bugs/a-second-mirrors-newer-list.md).
- [A server could flood an operator's terminal](bugs/a-server-could-flood-a-terminal.md).
- [A shared state folder shut its second user out of the guards](bugs/a-shared-folder-shut-out-its-second-user.md).
- [A short drop of an authority's link cost live relays its vote](bugs/a-short-drop-cost-relays-a-vote.md).
- [A silent HTTPS proxy kept Node alive](bugs/a-silent-https-proxy-kept-node-alive.md).
- [A silent proxy kept a program in Node alive](bugs/a-silent-proxy-kept-node-alive.md).
- [A silent server held up each list of an audit](bugs/a-silent-server-held-up-each-list-of-an-audit.md).
- [A sleep in a download was blamed on the clock](bugs/a-sleep-was-blamed-on-the-clock.md).
- [A slow clock followed old lists at a mirror](bugs/a-slow-clock-at-a-mirror.md).
- [A slow clock kept an expired list in use](bugs/a-slow-clock-kept-an-expired-list-in-use.md).
- [A slow clock shut its relay out](bugs/a-slow-clock-shut-its-relay-out.md).
- [A slow lookup was held against the server](bugs/a-slow-lookup-was-held-against-the-server.md).
- [A slow read was thrown away](bugs/a-slow-read-was-thrown-away.md).
- [A stalled disk hung a cache](bugs/a-stalled-disk-hung-a-cache.md).
- [A stalled disk hung Node, and any client's first refresh](bugs/a-stalled-disk-hung-node-and-a-first-refresh.md).
- [A stalled read hung a cache](bugs/a-stalled-read-hung-a-cache.md).
- [A stored delta was never tried](bugs/a-stored-delta-was-never-tried.md).
- [A test looked before a slow save had ended](bugs/a-test-looked-before-a-slow-save-ended.md).
- [A test outlasted its relay](bugs/a-test-outlasted-its-relay.md).
- [A test's free port was taken](bugs/a-tests-free-port-was-taken.md).
- [A text on a hung disk stopped the server](bugs/a-text-hung-the-server.md).
- [A thief could jam a witness even under a new key](bugs/a-thief-jammed-a-witness-for-good.md).
- [A try that began before the deadline left no time for the witnesses](bugs/a-try-across-the-deadline.md).
- [A vote that reached no list held up the merge version, and no alert said so](bugs/a-late-vote-held-up-the-merge-version.md).
- [A withdrawn hand-over hid the only copy of the log](bugs/a-withdrawn-hand-over-hid-the-log.md).
- [After its fast clock was corrected, an authority refused every upload](bugs/a-corrected-clock-stopped-all-receipts.md).
- [An archive asked too late for votes](bugs/an-archive-asked-too-late-for-votes.md).
- [An archive gave its guess about the chain as a fact](bugs/an-archive-guessed-its-chain.md).
- [An archive missed a split from while it was stopped](bugs/an-archive-missed-twins-while-stopped.md).
- [An archive on a slow link never got large votes](bugs/an-archive-on-a-slow-link-got-no-votes.md).
- [Flows of datagrams that die slow a first download](bugs/flows-of-datagrams-that-die.md).
- [Nine sources sent an archive the same votes](bugs/nine-sources-sent-the-same-votes.md).
- [Each stalled reply made an archive wait longer for the next](bugs/a-stall-lengthened-the-next-wait.md).
- [A backup without its oldest or newest lists passed its audit](bugs/a-backup-without-its-ends-passed.md).
- [A running archive made its removed folder again, without `archive.toml`](bugs/a-removed-archive-came-back-unmarked.md).
- [Audits of an archive's folder didn't use its parity](bugs/readers-ignored-parity.md).
- [An audit that was cut short passed when it was repeated](bugs/an-unfinished-audit-passed-again.md).
- [Unread replies held up an archive's short downloads](bugs/unread-replies-held-up-short-downloads.md).
- [`status` forgot a split after 12 rounds](bugs/status-forgot-a-split.md).
- [A split that nobody sees](bugs/a-split-that-nobody-sees.md).
- [The Python verifier called a void list passed over](bugs/the-verifier-passed-over-a-void-list.md).
- [The Python verifier accepted a map with a misspelt first line](bugs/the-verifier-took-a-misspelt-map.md).
- [An archive with a slow clock stopped, and looked healthy](bugs/an-archive-with-a-slow-clock-stopped.md).
- [An authority on a slow link never caught up](bugs/a-slow-link-never-caught-up.md).
- [An authority with a full disk counted as a spare](bugs/a-full-disk-counted-as-a-spare.md).
- [An authority without its runtime folder counted as a spare](bugs/a-cleaned-runtime-folder-counted-as-a-spare.md).
- [An emptied archive called its answers complete](bugs/an-emptied-archive-called-its-answers-complete.md).
- [An heir passed for healthy](bugs/an-heir-passed-for-healthy.md).
- [An id passed to another relay at a switch of maps](bugs/an-id-passed-to-another-relay.md).
- [An index that was being copied cost the list](bugs/an-empty-index-cost-the-list.md).
- [An old marker's own file came back, and a restore passed for a reboot](bugs/an-old-markers-own-file-came-back.md).
- [An order back to merge version 4 was never carried out](bugs/an-order-back-was-never-carried-out.md).
- [An origin repeated an old receipt](bugs/an-origin-repeated-an-old-receipt.md).
- [An outage at the start of a rush passed for a narrow link](bugs/an-outage-passed-for-a-narrow-link.md).
- [Another program can share a server's port](bugs/a-shared-port.md).
- [Answers that came late were fetched again](bugs/late-answers-were-fetched-again.md).
- [Any user of the machine could read the guards](bugs/any-user-could-read-the-guards.md).
- [Attempts on three limits of a server](bugs/attempts-on-floods-and-shut-windows.md).
- [Audits misjudged what an incomplete source gave them](bugs/audits-of-incomplete-sources.md).
- [Audits named operators without proof](bugs/audits-named-operators-without-proof.md).
- [Audits passed what they had not checked](bugs/audits-passed-what-they-had-not-checked.md).
- [Bad news reached the advice on reboots late](bugs/bad-news-reached-the-advice-late.md).
- [Browser tests demanded a guard that had stopped](bugs/browser-tests-demanded-a-guard-that-had-stopped.md).
- [Capabilities kept a relay out of the first list](bugs/capabilities-kept-a-founder-out.md).
- [Checkpoints shrank and forked](bugs/checkpoints-shrank-and-forked.md).
- [Clients that were turned away paused as if offline](bugs/busy-was-taken-for-offline.md).
- [Ctrl-C didn't reach a Python call under asyncio](bugs/ctrl-c-did-not-reach-a-call-under-asyncio.md).
- [Drafts from kills kept a small disk full](bugs/drafts-from-kills-kept-a-small-disk-full.md).
- [Early requests froze a mirror behind a proxy](bugs/early-requests-froze-a-mirror.md).
- [Eighteen contradictions in the manual](bugs/contradictions-in-the-manual.md).
- [`explain` gave another relay, and another reason](bugs/explain-gave-another-relay-and-another-reason.md).
- [Faults of Node's disk thread and borrowed `fetch`](bugs/faults-of-nodes-new-threads.md).
- [Five authorities fetched a long change that they could have merged](bugs/five-fetched-what-they-could-have-merged.md).
- [`follow --map` gave no warning where there is no map](bugs/follow-gave-no-warning-of-a-missing-map.md).
- [Four attempts on sanctions, budgets and rare capabilities](bugs/attempts-on-sanctions-turns-and-capabilities.md).
- [Four fuzz targets were wrong](bugs/four-fuzz-targets-were-wrong.md).
- [Four heirs waited for each other](bugs/four-heirs-waited-for-each-other.md).
- [Guards depended too much on the file of their addresses](bugs/guards-depended-on-the-file-of-addresses.md).
- [`guards()` gave an empty list during a first stall](bugs/guards-gave-none-in-a-first-stall.md).
- [Half a lookup dropped an address](bugs/half-a-lookup-dropped-an-address.md).
- [Health checks passed wrong clocks](bugs/health-passed-wrong-clocks.md).
- [Importing the package broke a program's own undici](bugs/the-import-broke-a-programs-undici.md).
- [In Kotlin, `close()` stopped nothing while a call was pending](bugs/close-stopped-nothing-in-kotlin.md).
- [JavaScript never tried a cache's second address](bugs/javascript-never-tried-a-second-address.md).
- [Liars founded a network on merge version 3](bugs/liars-founded-a-network-on-an-old-merge.md).
- [Liars took turns to hold a client](bugs/liars-took-turns-to-promise.md).
- [Liars who work together](bugs/liars-who-work-together.md).
- [Losses that need more faults than the promises allow](bugs/losses-beyond-the-promised-faults.md).
- [Lost disks forgot acceptances](bugs/lost-disks-forgot-acceptances.md).
- [Lost disks forgot when uploads were signed](bugs/lost-disks-forgot-dates.md).
- [New folders weren't synced](bugs/new-folders-were-not-synced.md).
- [Nine lost disks in the first period](bugs/nine-lost-disks-in-the-first-period.md).
- [A truncated inheritance counted as an answer](bugs/a-truncated-inheritance-counted-as-an-answer.md).
- [An heir forgot a renewal under expired keys](bugs/an-heir-forgot-a-renewal-under-expired-keys.md).
- [A founder on a new host accepted a twin](bugs/a-founder-on-a-new-host-accepted-a-twin.md).
- [A recovery barred a late upload](bugs/a-recovery-barred-a-late-upload.md).
- [A backup forgot a peer's new host](bugs/a-backup-forgot-a-peers-new-host.md).
- [A voided drop lost the relay's return](bugs/a-voided-drop-lost-the-return.md).
- [A check of the simulator ignored the origin's clock](bugs/a-check-ignored-the-origins-clock.md).
- [No client read a mirror's long annex](bugs/a-long-annex-at-a-mirror.md).
- [No poll kept its place in a long line](bugs/no-poll-kept-its-place.md).
- [Nobody was told of a log that is shorter than its checkpoint](bugs/a-log-shorter-than-its-checkpoint.md).
- [Node bypassed the program's proxy](bugs/node-bypassed-the-programs-proxy.md).
- [Node resumed TLS sessions](bugs/node-resumed-tls-sessions.md).
- [Nothing said that a voted parameter never appeared](bugs/a-voted-parameter-never-appeared.md).
- [Nothing said that most relays were unusable](bugs/most-relays-unusable-went-unsaid.md).
- [On a stalled disk, an app gets a list before it is stored](bugs/a-stalled-disk-gives-a-list-before-it-is-stored.md).
- [On Node 26, the client bypassed a proxy that undici 6 had set](bugs/node-26-bypassed-undici-6s-proxy.md).
- [One address held up all calls](bugs/one-address-held-up-all-calls.md).
- [One handler's panic would have ended the listener](bugs/one-handlers-panic-ended-the-listener.md).
- [One liar makes a sound leaver lost](bugs/one-liar-makes-a-sound-leaver-lost.md).
- [One lost file cost a browser its guards](bugs/one-lost-file-cost-a-browser-its-guards.md).
- [One member kept the network on an old merge quietly](bugs/one-member-kept-an-old-merge-quietly.md).
- [One port on two families did not start](bugs/one-port-on-two-families-did-not-start.md).
- [One reply of votes exhausted memory](bugs/one-reply-of-votes-exhausted-memory.md).
- [One rule deletes a stamped upload](bugs/one-rule-deletes-a-stamped-upload.md).
- [One mirror held a client in the search for a later list](bugs/a-mirror-held-the-search.md).
- [One run by root stopped a mirror](bugs/one-run-by-root-stopped-a-mirror.md).
- [One source kept a client from a mirror that had the list](bugs/one-source-hid-a-mirror.md).
- [One stalled sync hung a relay's agent](bugs/a-stalled-sync-hung-the-agent.md).
- [Opening waited for storage without a limit](bugs/opening-waited-for-storage-without-a-limit.md).
- [Parked relays picked their places](bugs/parked-relays-picked-their-places.md).
- [Partings ended a round beside release 0.5](bugs/partings-ended-a-round-beside-release-0-5.md).
- [Releases wrapped on overflow, and a datagram's panic ended the server](bugs/releases-wrapped-on-overflow.md).
- [Revocations are dated from the archive](bugs/revocations-are-dated-from-the-archive.md).
- [Rewriting the guards emptied the pins](bugs/rewriting-the-guards-emptied-the-pins.md).
- [Running `status` often raised the alarm on UDP](bugs/status-raised-the-alarm-on-udp.md).
- ["Safe to reboot" did not check a host name](bugs/safe-to-reboot-with-a-host-name.md).
- [More false advice on changed settings](bugs/more-false-advice-on-settings.md).
- [Sealed streams get less than their eighth beside a flood of refusals](bugs/sealed-streams-get-less-than-their-eighth.md).
- [Servers waited to be accepted behind a crowd](bugs/servers-waited-to-be-accepted.md).
- [`set_mirrors` dropped the only source](bugs/set-mirrors-dropped-the-only-source.md).
- [Signers threw away a late list's votes](bugs/signers-threw-away-a-late-lists-votes.md).
- [Silence passed for a spare authority](bugs/silence-passed-for-a-spare.md).
- [Silent caches held back a late list](bugs/silent-caches-held-back-a-late-list.md).
- [Silent servers hold up a mirror that is back](bugs/silent-servers-hold-up-a-mirror-that-is-back.md).
- [Six leads on the tools of operators, and on caches](bugs/leads-on-operators-and-caches.md).
- [Slow clocks at boot skipped the fallbacks, and began an empty list](bugs/slow-boot-clocks-skipped-the-fallbacks.md).
- [Small faults of the relay's agent, and of the check of a next start](bugs/small-faults-of-the-agent.md).
- [Small faults on ordinary hosts](bugs/small-faults-on-ordinary-hosts.md).
- [Some of an authority's tasks could die unnoticed](bugs/tasks-died-unnoticed.md).
- [`status` believed an unchecked proof](bugs/status-believed-an-unchecked-proof.md).
- [`status` blamed one authority when none had voted](bugs/status-blamed-its-own-authority.md).
- [`status` passed a cache that served no list](bugs/status-passed-a-cache-that-served-nothing.md).
- [Swamped fallbacks kept clients from their guards](bugs/swamped-fallbacks-kept-clients-from-their-guards.md).
- [The archive's thread could die unnoticed](bugs/the-archives-thread-died-unnoticed.md).
- [The bound on a healed round](bugs/a-healed-rounds-bound.md).
- [The cache's lock shut out a relay's folder, and left its keys' folder open](bugs/the-caches-lock-had-side-effects.md).
- [The client panicked on a Tokio runtime without timers or I/O](bugs/a-runtime-without-timers-panicked.md).
- [The directory that stops release 0.4 was tried only once](bugs/the-fence-was-tried-only-once.md).
- [The first line of `up` had no client current](bugs/the-first-line-of-up-had-no-client-current.md).
- [The map displaced the start of a whole list](bugs/the-map-displaced-a-partial-list.md).
- [The network of the store tests stopped publishing under load](bugs/the-network-of-the-store-tests-was-starved.md).
- [The only line on offer was never joined](bugs/the-only-line-was-never-joined.md).
- [The outside check of the deadlines, traced](bugs/the-outside-check-traced.md).
- [The package's tests were loose on guards, and never met a disk](bugs/the-packages-tests-of-guards-and-disks.md).
- [The proofs of the waits, attacked](bugs/the-proofs-of-the-waits-attacked.md), and a pause that peers had run through.
- [The view from inside blamed an open port](bugs/the-view-from-inside-blamed-an-open-port.md).
- [Three false alarms of the checker](bugs/three-false-alarms-of-the-checker.md).
- Three waits that have ended: [a change of owner](bugs/a-marker-without-a-birth.md#generations), [a missing document](bugs/a-damaged-document-counted-as-a-lost-disk.md#if-it-comes-later-or-was-deleted) and [two void leavers](bugs/two-void-leavers-wait-for-each-other.md).
- [Three ways in which the npm package did not open](bugs/three-ways-in-which-the-package-did-not-open.md).
- [TLS ignored the corrected clock](bugs/tls-ignored-the-corrected-clock.md).
- [Two caches shared a folder](bugs/two-caches-shared-a-folder.md).
- [Two clients spoilt each other's saves](bugs/two-clients-spoilt-each-others-saves.md).
- [Two damaged files of an archive were lost for good](bugs/two-damaged-files-were-lost.md).
- [Two flaws of the random value stay](bugs/two-flaws-of-the-random-value-stay.md).
- [Two kinds of line in a bandwidth file were misread](bugs/two-lines-of-the-bandwidth-file.md).
- [Two liars chose the alerts that `status` showed](bugs/liars-chose-the-alerts-of-status.md).
- [Two proxies gave a false time](bugs/two-proxies-gave-a-false-time.md).
- [Two proxies were still bypassed in silence on Node 26](bugs/two-proxies-were-bypassed-in-silence.md).
- [Two tests that drew lots](bugs/two-tests-that-drew-lots.md).
- [Two without their documents waited for each other](bugs/two-without-documents-waited-for-each-other.md).
- [Unfinished lists crowded out the votes of published ones](bugs/unfinished-lists-crowded-out-votes.md).
- [Uploads on thin links cost the list](bugs/uploads-on-thin-links-cost-the-list.md).
- [Vite's development server left the worker behind](bugs/vite-left-the-worker-behind.md).
- [Waits of downloads that stay, and limits of tests that had moved](bugs/waits-of-downloads-that-stay.md).
- [Web pages could not read an archive's refusals](bugs/pages-could-not-read-an-archives-refusals.md).
- [What servers still learn of a client's kind](bugs/what-servers-learn-of-a-clients-kind.md).
- [What the bound on a round left out](bugs/what-the-bound-on-a-round-left-out.md).
- [Why three mutants survived](bugs/why-three-mutants-survived.md).
- [With key proofs, over twelve servers saw a new client](bugs/two-downloads-followed-two-sets-of-hints.md).
- [With key proofs, the map undid a cut download](bugs/the-map-undid-a-cut-download.md).
- [Witnesses see slow or far clients, though nothing fails](bugs/witnesses-see-slow-clients.md).
- [Wrong clocks at a mirror, as one kind](bugs/two-clocks-at-a-mirror.md).

### Found in and after release 0.5.1

- [A client's own link was blamed on servers](bugs/a-clients-own-link-was-blamed-on-servers.md).
- [A new state folder was not synced](bugs/a-new-state-folder-was-not-synced.md).
- [A relay moved while operators agreed](bugs/a-relay-moved-while-operators-agreed.md).
- [A guard that returned looked like a stranger](bugs/a-guard-that-returned-looked-like-a-stranger.md).
- [A round that was only opened outlasted its voiding](bugs/an-opened-round-outlasted-its-voiding.md).
- [An order back dropped capabilities](bugs/an-order-back-dropped-capabilities.md).
- [Anybody could approve for an identity key of small order](bugs/anybody-could-approve-for-a-key-of-small-order.md).
- [Two proofs about a client's time failed](bugs/two-proofs-about-a-clients-time-failed.md).
- [A fetch gave up a false list, and ended without the true one](bugs/a-fetch-gave-up-a-false-list-and-ended.md).
- [Silent guards stayed behind a firewall that rejects datagrams](bugs/silent-guards-stayed-behind-a-firewall.md).
- [The questions of genesis went on into the first round](bugs/questions-of-genesis-went-on-into-the-first-round.md).
- [Each subset of a certificate was stored](bugs/each-subset-of-a-certificate-was-stored.md).
- [A dropped wait woke nobody](bugs/a-dropped-wait-woke-nobody.md).
- [A wrong clock was half of six](bugs/a-wrong-clock-was-half-of-six.md).
- [False promises steered a herd to the authorities](bugs/false-promises-steered-a-herd.md).
- [One stranger kept every empty cache closed](bugs/one-stranger-kept-every-empty-cache-closed.md).
- [Slow readers held the votes](bugs/slow-readers-held-the-votes.md).
- [The checker took serving for settled](bugs/the-checker-took-serving-for-settled.md).
- [Upgraded acceptors could undo a second farewell](bugs/upgraded-acceptors-undid-a-second-farewell.md).
- [An empty token made a client spin](bugs/an-empty-token-made-a-client-spin.md).
- [A claim of an address undid an exclusion](bugs/a-claim-undid-an-exclusion.md).
- [A hook's child made it seem to hang](bugs/a-hooks-child-made-it-hang.md).
- [A search of many words shut the health page](bugs/a-long-search-shut-the-page.md).
- [A renewal undid a revocation](bugs/a-renewal-undid-a-revocation.md).
- [A vacant seat changed merge version 6](bugs/a-vacancy-changed-merge-version-6.md).
- [An archive refused votes with an upload of a later format](bugs/an-archive-refused-later-uploads.md).
- [Caches that rested together stayed listed](bugs/caches-that-rested-together-stayed-listed.md).
- [Discarded bytes stalled every waking](bugs/discarded-bytes-stalled-every-waking.md).
- [Errands forgot everything at each start](bugs/errands-forgot-at-each-start.md).
- [An authority with no scanner was a lasting warning](bugs/no-scanner-was-a-warning.md).
- [Identity keys without a passphrase were read twice](bugs/plain-identity-keys-were-read-twice.md).
- [`scan` replaced a link](bugs/scan-replaced-a-link.md).
- [A simulated flood didn't follow from its seed](bugs/a-flood-did-not-follow-from-its-seed.md).
- [The lab's own reading of metrics starved its looks](bugs/the-labs-own-metrics-starved-its-looks.md).
- [A begun block was taken back in every waking](bugs/a-begun-block-was-taken-back.md).
- [A sleep was blamed on the only source](bugs/a-sleep-was-blamed-on-the-only-source.md).
- [Honest servers were called wrong while a list was late](bugs/honest-servers-were-called-wrong.md).
- [Six mutants had outlived their seeds](bugs/six-mutants-had-outlived-their-seeds.md).
- [Starved streams showed a new client to every witness](bugs/starved-streams-showed-a-client-to-every-witness.md).
- [Two hosts could run one folder on NFS](bugs/two-hosts-shared-a-folder.md).
- [What still fails on thin links](bugs/what-still-fails-on-thin-links.md).
- [A test took the second list for the first](bugs/a-test-took-the-second-list-for-the-first.md).
- [Release 0.6, checked from outside](bugs/release-0.6-checked-from-outside.md).
- [A test expected every relay to regain its flag](bugs/a-test-expected-every-relay-to-regain-its-flag.md).

### Found in and after release 0.6

- [A cap in bits was read as bytes](bugs/a-cap-in-bits-was-read-as-bytes.md).
- [A cap missed the segments that TCP sent again](bugs/a-cap-missed-resent-segments.md).
- [A capped cache could exit as it reopened](bugs/a-capped-cache-could-exit-as-it-reopened.md).
- [A changed default silenced a large host](bugs/a-changed-default-silenced-a-large-host.md).
- [A client ignored the voidings in its own list](bugs/a-client-ignored-the-voidings-in-its-list.md).
- [A client of maps made each fetch in its folder a cold start](bugs/a-client-of-maps-made-each-fetch-a-cold-start.md).
- [A clock that was set back revived an expired list](bugs/a-clock-that-was-set-back-revived-a-list.md).
- [A contact became a formula](bugs/a-contact-became-a-formula.md).
- [A copied archive dropped the second list of a split](bugs/a-copied-archive-dropped-a-split.md).
- [A copied section took a listed relay's address](bugs/a-copied-section-took-a-listed-relays-address.md).
- [An agent that was cut off undid a farewell](bugs/a-cut-off-agent-undid-a-farewell.md).
- [A dead IPv4 route hid the translator](bugs/a-dead-ipv4-route-hid-the-translator.md).
- [A doubled voiding stopped a hand-over](bugs/a-doubled-voiding-stopped-a-hand-over.md).
- [A failed replacement took the sealing key away](bugs/a-failed-replacement-took-the-sealing-key.md).
- [A first start through a router blamed the network file](bugs/a-first-start-through-a-router-blamed-the-network-file.md).
- [A flood of uploads shortened the week of votes](bugs/a-flood-shortened-the-week-of-votes.md).
- [One folder inside `evidence` ended its pruning](bugs/a-folder-ended-the-pruning-of-evidence.md).
- [A forged wait kept an agent away for 24 periods](bugs/a-forged-wait-kept-an-agent-away.md).
- [A forked child hung at its first name](bugs/a-forked-child-hung-at-a-name.md).
- [A former relay's family was empty](bugs/a-former-relays-family-was-empty.md).
- [A port in `X-Forwarded-For` hid the client](bugs/a-forwarded-port-hid-the-client.md).
- [A full disk and a reboot counted as a lost disk](bugs/a-full-disk-and-a-reboot-counted-as-a-lost-disk.md).
- [A full disk ended `follow`](bugs/a-full-disk-ended-follow.md).
- [A good leader was left on thin links](bugs/a-good-leader-was-left-on-thin-links.md).
- [A health check hung a cache whose disk hung](bugs/a-health-check-hung-a-cache.md).
- [A host's check passed relays that couldn't start](bugs/a-hosts-check-passed-relays-that-could-not-start.md).
- [One datagram with a huge period stopped a server](bugs/a-huge-period-stopped-a-server.md).
- [A hung data folder lost the count of traffic](bugs/a-hung-disk-lost-the-count-of-traffic.md).
- [A hung file of ids stopped revocations](bugs/a-hung-file-of-ids-stopped-revocations.md).
- [A random value that was already known counted as drawn](bugs/a-known-random-value-counted-as-drawn.md).
- [A mirror that always lagged never moved the base](bugs/a-lagging-mirror-never-moved-the-base.md).
- [A large list or annex shut out clients of one source](bugs/a-large-list-shut-out-clients-of-one-source.md).
- [A late 404 crashed the client](bugs/a-late-404-crashed-the-client.md).
- [A list that came 30 s late became a lost disk](bugs/a-late-list-became-a-lost-disk.md).
- [A lock that didn't work went unnoticed](bugs/a-lock-that-did-not-work-went-unnoticed.md).
- [A long pass never completed](bugs/a-long-pass-never-completed.md).
- [A mirror set a cookie through a partial download](bugs/a-mirror-set-a-cookie.md).
- [A mounted file's first byte could reach the disk first](bugs/a-mounted-files-first-byte-could-be-stored-first.md).
- [A named server was not asked again, and without a key sent all in one reply](bugs/a-named-server-was-not-asked-again.md).
- [A new archive gave a short table of totals](bugs/a-new-archive-gave-a-short-table.md).
- [A passphrase lost its letters](bugs/a-passphrase-lost-its-letters.md).
- [A reboot was called safe beside a lock that couldn't be written](bugs/a-reboot-was-called-safe-beside-an-unwritable-lock.md).
- [A relay left its family at a renewal](bugs/a-relay-left-its-family-at-a-renewal.md).
- [A renewal undid a farewell](bugs/a-renewal-undid-a-farewell.md).
- [A restart on a wrong clock passed for the reboot](bugs/a-restart-on-a-wrong-clock-passed-for-the-reboot.md).
- [A restart with a corrected clock lost the list in use](bugs/a-restart-with-a-corrected-clock-lost-the-list.md).
- [A restarted archive gave a short table](bugs/a-restarted-archive-gave-a-short-table.md).
- [A cache that had just restarted was called wrong](bugs/a-restarted-cache-was-called-wrong.md).
- [A retired agent would be restarted for ever](bugs/a-retired-agent-was-restarted-for-ever.md).
- [A revocation could succeed and revoke nothing](bugs/a-revocation-could-revoke-nothing.md).
- [A revoked key convicted its honest owner](bugs/a-revoked-key-convicted-its-owner.md).
- [A saved audit of the log dropped its finding](bugs/a-saved-log-audit-dropped-its-finding.md).
- [A scanner blamed relays for its own line](bugs/a-scanner-blamed-relays-for-its-own-line.md).
- [A scanner measured by an expired list](bugs/a-scanner-measured-by-an-expired-list.md).
- [A search missed letters outside ASCII in the other case](bugs/a-search-missed-letters-outside-ascii.md).
- [SIGTERM went to a thread that waited for the disk](bugs/a-signal-went-to-a-thread-that-waited-for-the-disk.md).
- [A silent proxy was not named](bugs/a-silent-proxy-was-not-named.md).
- [A slow clock used an expired list beside honest servers](bugs/a-slow-clock-used-an-expired-list.md).
- [A slow source starved every waking](bugs/a-slow-source-starved-every-waking.md).
- [A snapshot ignored holders that returned](bugs/a-snapshot-ignored-holders-that-returned.md).
- [A source that was down kept an archive's searches open](bugs/a-source-that-was-down-kept-searches-open.md).
- [A split's evidence was lost at a mirror, and at `import`](bugs/a-splits-evidence-was-lost-at-mirrors.md).
- [A download that began just before the top kept nothing](bugs/a-start-before-the-top-kept-nothing.md).
- [One stranger got a declared family into the reject file](bugs/a-stranger-got-a-family-rejected.md).
- [A twin came and went while the archive was off](bugs/a-twin-came-and-went-while-the-archive-was-off.md).
- [A voided chain lived on](bugs/a-voided-chain-lived-on.md).
- [A voiding ended agents with offline keys](bugs/a-voiding-ended-agents-with-offline-keys.md).
- [A voiding that was rolled out or undone misordered commands](bugs/a-voiding-misordered-commands.md).
- [A wrong clock ended an agent](bugs/a-wrong-clock-ended-an-agent.md).
- [An accent in a passphrase had two spellings](bugs/an-accent-had-two-spellings.md).
- [An added relay founded another family](bugs/an-added-relay-founded-another-family.md).
- [An archive never asked the fallbacks that the list names](bugs/an-archive-never-asked-listed-fallbacks.md).
- [An archive that had lost its oldest votes passed](bugs/an-archive-without-its-oldest-votes-passed.md).
- [An ended network's last lists had no parity](bugs/an-ended-networks-last-lists-had-no-parity.md).
- [A merge order that was drafted on an old document was dropped in silence](bugs/an-order-on-an-old-document-was-dropped.md).
- [An outage gave places to newcomers](bugs/an-outage-gave-places-to-newcomers.md).
- [An unanswered question stopped receipts](bugs/an-unanswered-question-stopped-receipts.md).
- [An undone voiding blocked audits for good](bugs/an-undone-voiding-blocked-audits.md).
- [Past a future revision, an upload without a receipt displaced a later one](bugs/an-upload-past-a-future-revision-displaced-a-later-one.md).
- [`audit proof` passed when it had caught a liar](bugs/audit-proof-passed-a-caught-liar.md).
- [Avoiding a guard by its true id returned that guard](bugs/avoiding-a-true-id-returned-that-guard.md).
- [A file of ids with bare carriage returns read as empty](bugs/bare-returns-emptied-a-file-of-ids.md).
- [Counters had no order](bugs/counters-had-no-order.md).
- [Errands could fail for good](bugs/errands-could-fail-for-good.md).
- [An operator couldn't learn why a relay wasn't listed](bugs/explain-hid-a-receipt.md).
- [Two seconds of failed reads hid whole shelves](bugs/failed-reads-hid-whole-shelves.md).
- [Forged conflicts let an old upload win](bugs/forged-conflicts-let-an-old-upload-win.md).
- [Forged refusals passed for a retirement](bugs/forged-refusals-passed-for-a-retirement.md).
- [Gaps in the rules on expiry](bugs/gaps-in-the-rules-on-expiry.md).
- [Votes without their uploads were kept, and passed the audit](bugs/gutted-votes-were-kept-and-passed.md).
- [`import` passed over the list in use](bugs/import-passed-over-the-list-in-use.md).
- [IPinfo's older files gave no country](bugs/ipinfos-older-files-gave-no-country.md).
- [JavaScript dropped wishes and options that were getters](bugs/javascript-dropped-wishes-in-getters.md).
- [The libraries drew new guards at each start by default](bugs/libraries-drew-new-guards-by-default.md).
- [Names of uploads filled a thin link for the whole round](bugs/names-filled-a-thin-link-for-the-whole-round.md).
- [Nine moves in turn lost the week's votes](bugs/nine-moves-lost-the-weeks-votes.md).
- [No annex came from a mirror at a server's root](bugs/no-annex-from-a-mirror-at-a-root.md).
- [One bad file of ids froze every setting](bugs/one-bad-file-of-ids-froze-all-settings.md).
- [One result revived an old bandwidth file](bugs/one-result-revived-an-old-file.md).
- [One slow peer lengthened every view](bugs/one-slow-peer-lengthened-every-view.md).
- [Overheard certificates were undercounted](bugs/overheard-certificates-were-undercounted.md).
- [Queries filled the disk of a cache's proxy](bugs/queries-filled-the-disk-of-a-proxy.md).
- [`show` mixed up the relays of two maps](bugs/show-mixed-up-the-relays-of-two-maps.md).
- [Small faults of the archive's page, and of `show`](bugs/small-faults-of-the-archives-page-and-show.md).
- [The check passed a port that was taken for UDP](bugs/the-check-passed-a-port-that-was-taken-for-udp.md).
- [The next tenant's sanction reached back to a relay that had left](bugs/the-next-tenants-sanction-reached-back.md).
- [The packaged units and scripts had several faults](bugs/the-packaged-units-had-several-faults.md).
- [The table of relays took the wrong list](bugs/the-table-of-relays-took-the-wrong-list.md).
- [Three revoked keys made up five confirmations](bugs/three-revoked-keys-made-up-five-confirmations.md).
- [Three small faults of apps](bugs/three-small-faults-of-apps.md).
- [TLS ignored the proven time](bugs/tls-ignored-the-proven-time.md).
- [A search found no range, and a page lost its selection](bugs/two-pages-lost-what-was-typed-or-selected.md).
- [Two stopped authorities cut measured weights](bugs/two-stopped-authorities-cut-measured-weights.md).
- [Void lists in an archive accused the honest](bugs/void-lists-accused-the-honest.md).
- [Wakings on streams kept nothing](bugs/wakings-on-streams-kept-nothing.md).
- [A late answer dated an agent's start later](bugs/a-late-answer-dated-the-start-later.md).
- [A read was given up before its disk had stalled](bugs/a-read-was-given-up-before-its-disk-had-stalled.md).
- [A missing file of ids freed a dropped relay](bugs/a-missing-file-freed-a-dropped-relay.md).
- [Asking for votes filled thin ports](bugs/asking-for-votes-filled-thin-ports.md).
- [A held request pinned up to a megabyte in the kernel](bugs/a-held-request-pinned-a-megabyte.md).
- [A late stop left uploads outside a voiding](bugs/a-late-stop-left-uploads-outside-a-voiding.md).
- [A liar can have an upload listed late](bugs/a-liar-can-list-an-upload-late.md).
- [A line that stayed slow was believed](bugs/a-line-that-stayed-slow-was-believed.md).
- [A long stale lie ousted the true update](bugs/a-long-stale-lie-ousted-the-true-update.md).
- [One mirror revived an expired list](bugs/a-mirror-revived-an-expired-list.md).
- [A new archive let the oldest votes expire](bugs/a-new-archive-let-the-oldest-votes-expire.md).
- [A relay was sanctioned with its address's next tenant](bugs/a-relay-was-sanctioned-with-the-next-tenant.md).
- [A renamed section undid a farewell](bugs/a-renamed-section-undid-a-farewell.md).
- [A cache that its cap had closed undid a farewell when it reopened](bugs/a-reopened-cache-undid-a-farewell.md).
- [A revoked relay stayed out after a start that was cut off](bugs/a-revoked-relay-stayed-out-after-a-cut-off-start.md).
- [A second address lost its place while its relay was down](bugs/a-second-address-lost-its-place.md).
- [A scanner's short fault counted against a relay](bugs/a-short-fault-counted-against-a-relay.md).
- [A silent mirror made a client deaf to calls](bugs/a-silent-mirror-made-a-client-deaf-to-calls.md).
- [A start read its data before it held the lease](bugs/a-start-read-its-data-before-it-held-the-lease.md).
- [A suspended agent dated its start later](bugs/a-suspended-agent-dated-its-start-later.md).
- [A test took the third guard for the second](bugs/a-test-took-the-third-guard-for-the-second.md).
- [All holders lost their disks within a refill](bugs/all-holders-lost-their-disks-within-a-refill.md).
- [An undone voiding lifted old uploads over the floor](bugs/an-undone-voiding-lifted-old-uploads-over-the-floor.md).
- [Does a crowd make an authority serve late?](bugs/crowds-and-late-authorities.md)
- [Only agents that had the family key left its trace](bugs/only-agents-with-the-key-left-its-trace.md).
- [Watches ended when an outage crossed a second top](bugs/watches-ended-at-an-outages-second-top.md).
- [A busy cache dropped probes](bugs/a-busy-cache-dropped-probes.md).
- [A call that came to nothing cost a whole poll](bugs/a-call-that-came-to-nothing-cost-a-poll.md).
- [A watch on a new socket was never sent](bugs/a-new-watch-was-never-sent.md).
- [An IP option skipped the door's lot](bugs/an-ip-option-skipped-the-doors-lot.md).
- [Forged refusals kept the list away](bugs/forged-refusals-kept-the-list-away.md).
- [Starting servers passed for a crowd](bugs/starting-servers-passed-for-a-crowd.md).
- [A set of addresses made a tight round late](bugs/a-set-of-addresses-made-a-round-late.md).
- [A fetch under Wine sometimes crashed as it exited](bugs/a-fetch-under-wine-crashes-as-it-exits.md).
- [The checker took a resent vote for the end of a lost disk](bugs/the-checker-took-a-resent-vote-for-a-recovery.md).
- [The manual contradicted itself, and had dropped promises](bugs/the-manual-contradicted-itself.md).
- [A backup's audit skipped the votes of a passed-over list](bugs/a-backups-audit-skipped-passed-over-votes.md).
- [A delta that the path cuts had no stand-in](bugs/a-cut-delta-had-no-stand-in.md).
- [An archive that ran once a day never checked its old shelves](bugs/a-daily-archive-never-checked-old-shelves.md).
- [A failure in the founding cost `Stable` after a restart](bugs/a-failure-in-the-founding-cost-stable-after-a-restart.md).
- [A flood could go on with the same ranges](bugs/a-flood-could-go-on-with-the-same-ranges.md).
- [A hung folder silenced a relay's agent](bugs/a-hung-folder-silenced-an-agent.md).
- [A mirror held up deltas and annexes](bugs/a-mirror-held-up-deltas-and-annexes.md).
- [A new agent forgot that the last was in doubt](bugs/a-new-agent-forgot-a-doubt.md).
- [A reader who paused was cut off](bugs/a-reader-who-paused-was-cut-off.md).
- [A refill skipped a key whose revision rose](bugs/a-refill-skipped-a-key-that-rose.md).
- [A revocation on a wrong clock silenced its authority](bugs/a-revocation-on-a-wrong-clock-silenced-its-authority.md).
- [A revocation was forgotten with its relay](bugs/a-revocation-was-forgotten-with-its-relay.md).
- [A running relay got no turn if it uploaded from elsewhere](bugs/a-running-relay-had-no-turn-from-elsewhere.md).
- [A slow liar could hold up each list of an audit](bugs/a-slow-liar-held-up-each-list-of-an-audit.md).
- [A slow link was shown to every witness](bugs/a-slow-link-was-shown-to-every-witness.md).
- [A slow start ranked a year too low](bugs/a-slow-start-ranked-a-year-too-low.md).
- [A split made an archive ask for needless snapshots](bugs/a-split-made-an-archive-ask-for-snapshots.md).
- [A stopped scanner believed a slow line, and a lost family of addresses cost weights](bugs/a-stopped-scanner-believed-a-slow-line.md).
- [A void list outlived its voiding at a client](bugs/a-void-list-outlived-its-voiding-at-a-client.md).
- [A farewell of a void time looked a year old](bugs/a-void-times-farewell-looked-old.md).
- [A voiding had no lead until its first list](bugs/a-voiding-had-no-lead-until-its-list.md).
- [A voiding hid an archive's twins from `audit split`](bugs/a-voiding-hid-an-archives-twins.md).
- [A write was given up for an older one](bugs/a-write-was-given-up-for-an-older-one.md).
- [An agent of a void time undid a farewell](bugs/an-agent-of-a-void-time-undid-a-farewell.md).
- [An archive was silent while its disk hung](bugs/an-archive-was-silent-while-its-disk-hung.md).
- [An emptied file lifted its sanctions after lost disks](bugs/an-emptied-file-lifted-sanctions-after-lost-disks.md).
- [An operator's own visit proved a port open](bugs/an-operators-own-visit-proved-a-port-open.md).
- [An order back froze the relays with offline keys](bugs/an-order-back-froze-relays-with-offline-keys.md).
- [Clients that shared `--out` undid each other](bugs/clients-that-shared-out-undid-each-other.md).
- [New contacts were nearly free](bugs/contacts-were-free.md).
- [Errands marked a client, and had no limit](bugs/errands-marked-a-client-and-had-no-limit.md).
- [Fetched history took hours to index](bugs/fetched-history-took-hours-to-index.md).
- [Forged places kept the list away](bugs/forged-places-kept-the-list-away.md).
- [Held requests filled a browser's connections](bugs/held-requests-filled-a-browsers-connections.md).
- [Junk before a reset escaped the cap](bugs/junk-before-a-reset-escaped-the-cap.md).
- [One stranger took the room for resumed downloads](bugs/one-stranger-took-the-room-for-resumed-downloads.md).
- [Sanctions overflowed a large committee's annex](bugs/sanctions-overflowed-the-annex.md).
- [Servers learnt the site of a page that runs the client](bugs/servers-learnt-a-pages-site.md).
- [Small faults of the operators' tools](bugs/small-faults-of-the-operators-tools.md).
- [Strangers imitated the authorities' tests](bugs/strangers-imitated-the-authorities-tests.md).
- [The check had its own list of steps](bugs/the-check-had-its-own-list-of-steps.md).
- [The packages on Apple's systems and Android](bugs/the-packages-on-apples-systems-and-android.md).
- [Thin links could stop receipts for half an hour](bugs/thin-links-stopped-receipts-for-half-an-hour.md).
- [Three slow authorities ended the search](bugs/three-slow-authorities-ended-the-search.md).
- [A relay that uploaded too often was told that there was no quorum](bugs/too-often-passed-for-no-quorum.md).
- [Twenty early ranges were a new network's only guards](bugs/twenty-early-ranges-were-the-only-guards.md).
- [Unread replies held up an archive's long ones](bugs/unread-replies-held-up-long-ones.md).
- [The test of a damaged copy of votes raced their refetching](bugs/the-test-of-damaged-votes-raced-their-refetching.md).
- [A damaged descriptor ended an authority long after its start](bugs/a-damaged-descriptor-ended-an-authority-later.md).
- [A liar's vote made differences dear, and got their sender blamed](bugs/a-liars-vote-made-differences-dear.md).
- [A single run left a mirror without its history](bugs/a-single-run-left-a-mirror-without-history.md).
- [A slow start missed a list after a voiding](bugs/a-slow-start-missed-a-list-after-a-voiding.md).
- [A stranger can have every delta kept](bugs/a-stranger-can-have-every-delta-kept.md).
- [An open quote in a list of tags failed a library's assertion](bugs/an-open-quote-failed-a-librarys-assertion.md).
- [An undone voiding stranded servers that got the file late](bugs/an-undone-voiding-stranded-late-servers.md).
- [An undone voiding stranded an agent that missed the undoing](bugs/an-undone-voiding-strands-an-agent.md).
- [Calling sources away wasted a full link](bugs/calls-wasted-a-full-link.md).
- [Early cuts ended a mirror's visit](bugs/early-cuts-ended-a-mirrors-visit.md).
- [Old parity brought back gutted votes](bugs/old-parity-brought-back-gutted-votes.md).
- [The package's upgrade overruled an administrator's own user](bugs/the-upgrade-overruled-an-administrators-user.md).
- [Trickles showed a new client to sixteen servers](bugs/trickles-showed-a-new-client-to-sixteen.md).
- [Servers that stall late hold a new client for minutes](bugs/servers-that-stall-late-hold-a-new-client-for-minutes.md).
- [Waste at the least cap](bugs/waste-at-the-least-cap.md).
- [A list that came before the new time cleared a farewell](bugs/a-list-before-the-new-time-cleared-a-farewell.md).
- [A slow clock spent a cache's monthly cap](bugs/a-slow-clock-spent-a-caches-cap.md).
- [Clocks that were ahead dated a start too late](bugs/clocks-that-were-ahead-dated-a-start-too-late.md).
- [A healed round merges only six votes](bugs/a-healed-round-merges-six-votes.md).
- [No stream opens when datagrams stop during a late list](bugs/no-stream-opens-when-datagrams-stop-in-an-outage.md).
- [Release 0.7, checked from outside](bugs/release-0.7-checked-from-outside.md).
