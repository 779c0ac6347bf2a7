//! Decides what needs an operator's attention.

use lanternway_format::{KeyProofsHindrance, KeyRecord, Seat, admission::params::FOUNDING_RANGES};
use lanternway_merge::{Version, plan_after};
use lanternway_protocol::{Loss, Waiting};

use super::{
    Alert, Freshness, Level, Outcome, Peer, Span, Status,
    health::{offset, seat, wrong_clock},
};
use crate::{
    Observed, lifetimes, list_alerts,
    record::{CHANGED_NETWORK, MAX_PERIODS, Record, SLOW_WRITE, STORAGE, UNTRIED_CONFIGURATION},
    recovery::Recovery,
};

/// Whether peers reach this authority. They answer its questions about the time on links that they dial.
pub fn peer_port(state: &Observed, status: &Status) -> Result<(), String> {
    let others = status
        .authorities
        .iter()
        .filter(|peer| peer.identity != status.identity);
    let linked: Vec<_> = others.filter(|peer| peer.connected).collect();
    let patience = lifetimes::lifetime(state.network.schedule());
    // While its disk refuses or holds up writes it asks nothing, and peers don't answer a revoked key.
    let has_asked = {
        let record = state.record();
        !record.problems.contains_key(STORAGE)
            && !record.is_refused_as_revoked
            && record.write_lasts() <= SLOW_WRITE
            && record.speaks_since.elapsed() > patience
    };
    let is_unreached = linked.len() > state.network.founders().liars()
        && linked.iter().all(|peer| peer.clock_offset_ms.is_none())
        && has_asked;
    match state.own_member() {
        Some(own) if is_unreached => Err(format!(
            "it reaches its peers, and none reaches it at {}; check `peer_listen` and the firewall",
            own.peer
        )),
        _ => Ok(()),
    }
}

pub fn raise(state: &Observed, status: &Status, record: &Record) -> Vec<Alert> {
    let mut alerts = Alerts(Vec::new());
    alerts.on_itself(state, status, record);
    alerts.on_rounds(status);
    alerts.on_merge_versions(state, status);
    alerts.on_planned_move(state);
    alerts.on_key_proofs(state);
    alerts.on_params(state);
    alerts.on_founding(state);
    let on_list = list_alerts::raise(status, record).into_iter();
    alerts.0.extend(on_list.map(|(_, alert)| alert));
    alerts.0.extend(crate::look_alikes::newest_alert(state));
    let skew_ms = record.trust.network().schedule().skew().as_millis() as u64;
    for peer in status.holders() {
        alerts.on_peer(status, peer, skew_ms);
    }
    alerts.0.extend(crate::identities::alerts(status));
    alerts.0.extend(status.links.alerts());
    alerts.on_revocations(state, status, record);
    alerts.0.extend(status.accusations());
    let lagging = status.caches.iter().filter(|cache| !cache.keeps_up());
    if let lagging @ 1.. = lagging.count() {
        let asked = status.caches.len();
        let text = format!(
            "{lagging} of {asked} caches lagged or didn't answer when they were last asked"
        );
        alerts.add(Level::Warning, text);
    } else if (status.caches.iter()).any(|cache| cache.list != Some(Freshness::Current)) {
        let text = "when they were last asked, caches had no current list to serve";
        alerts.add(Level::Warning, text.into());
    }
    for handover in status.handovers.iter().skip(status.epoch) {
        let (seat, member, from) = (handover.seat, &handover.member, handover.from);
        let level = if status.newest < from {
            Level::Notice
        } else {
            Level::Warning
        };
        let newcomer = match member.is_vacant() {
            true => "nobody".into(),
            false => format!("{} at {}", member.name, member.url),
        };
        let outgoing = status.authorities.get(seat.index());
        let outgoing = outgoing.map_or("", |peer| peer.name.as_str());
        let text = format!(
            "a hand-over is pending: seat {seat}, of {outgoing}, to {newcomer} from period {from}"
        );
        alerts.add(level, text);
    }
    alerts.0.sort_by_key(|alert| alert.level);
    alerts.0
}

/// Whether it is unhealthy only because it catches up with a seat that was handed over to it.
fn is_taking_over(record: &Record, cause: &str) -> bool {
    let is_planned =
        |it: &&Recovery| matches!(it, Recovery::Lost { loss, .. } if *loss == Loss::NewSeat);
    let recovery = record.recovery.as_ref().filter(is_planned);
    recovery.is_some_and(|it| it.describe(&record.trust) == cause)
}

struct Alerts(Vec<Alert>);

impl Alerts {
    fn on_itself(&mut self, state: &Observed, status: &Status, record: &Record) {
        let mut add = |level, text| {
            self.0.push(Alert {
                level,
                own: true,
                text,
            })
        };
        if let Some(cause) = &status.unhealthy {
            let level = match seat(state, status.now) {
                Err((level, _)) => level,
                // A leaver releases its seat before a list shows that. A hand-over that stalls makes a period overdue.
                Ok(()) if *cause == Waiting::NotSeated.to_string() => Level::Warning,
                // Every newcomer passes through this, once a list has given it the seat.
                Ok(()) if is_taking_over(record, cause) && status.outlook.is_current() => {
                    Level::Warning
                }
                Ok(()) => Level::Critical,
            };
            add(level, cause.clone());
        }
        if let Err(fault) = peer_port(state, status) {
            add(Level::Critical, fault);
        }
        let has_measurements = state
            .knowledge
            .policy
            .borrow()
            .fresh_measurements(status.now)
            .is_some();
        // The causes name files on the operator's machine, so they stay in the log.
        for part in record.problems.keys().filter(|part| **part != STORAGE) {
            let (level, trouble) = match *part {
                "revocation" => (Level::Critical, "a revocation has not taken effect".into()),
                CHANGED_NETWORK => (
                    Level::Warning,
                    "it runs by an older network file than the one on its disk, until it is restarted".into(),
                ),
                UNTRIED_CONFIGURATION => (
                    Level::Warning,
                    "it can't check that it could start by its changed configuration".into(),
                ),
                crate::record::BANDWIDTH_FILE if !has_measurements => (
                    Level::Warning,
                    "it has no usable bandwidth file, so it takes relays at their own word unless scanners gave them their weight".into(),
                ),
                _ => (Level::Warning, format!("trouble with its {part}")),
            };
            add(level, format!("{trouble}; its log has the cause"));
        }
        for finding in status.port.iter().filter(|finding| !finding.is_good) {
            add(Level::Warning, finding.text.clone());
        }
        for file in &record.damaged_files {
            add(
                Level::Warning,
                format!("its {file} was damaged, and was set aside; check the hardware"),
            );
        }
        let is_unsaid = |text: &String| status.unhealthy.as_ref() != Some(text);
        if let Some(text) = record.wrong_clock_ms.map(wrong_clock).filter(is_unsaid) {
            add(Level::Critical, text);
        }
        if let Some(ms) = record.clock_jump_ms {
            let (span, direction) = (
                Span(ms.saturating_abs()),
                if ms > 0 { "ahead" } else { "back" },
            );
            add(
                Level::Critical,
                format!(
                    "its system clock jumped {span} {direction}, and is not believed; set it right before any restart"
                ),
            );
        }
        // A wait for a hand-over's releases is the whole committee's, so it fails nobody's health.
        let open = status.rounds.first().filter(|round| round.digest.is_none());
        let waiting = open.and_then(|round| round.waiting.filter(|it| *it == Waiting::NotSeated));
        if let Some(text) = status
            .sitting_out
            .map(|out| out.to_string())
            .filter(is_unsaid)
        {
            add(Level::Notice, text);
        } else if let Some(reason) = waiting {
            add(Level::Warning, format!("not voting: {reason}"));
        }
    }

    fn on_rounds(&mut self, status: &Status) {
        let mut ended = status
            .rounds
            .iter()
            .filter(|round| round.outcome != Outcome::Open);
        let Some(round) = ended.next() else { return };
        let (period, outcome) = (round.period, round.outcome);
        match outcome {
            Outcome::Overdue if status.outlook.may_be_outdated() => self.add(
                Level::Critical,
                format!("period {period} is overdue here, though the others may have published it"),
            ),
            Outcome::Unseen if period > status.newest => self.add(
                Level::Critical,
                format!(
                    "period {period} has no document here, though the others may have published it"
                ),
            ),
            Outcome::Overdue | Outcome::Missed => {
                self.add(
                    Level::Critical,
                    format!("period {period} is {outcome}{}", round.hindrance()),
                );
            }
            Outcome::Late => self.add(Level::Warning, format!("period {period} was late here")),
            Outcome::Void => self.add(
                Level::Notice,
                format!("the network file declares period {period} void"),
            ),
            _ => {}
        }
    }

    /// In a test network a founder has nothing that others lack.
    fn on_founding(&mut self, state: &Observed) {
        let rules = state.knowledge.rules();
        if !rules.are_strict() || !rules.is_founding() {
            return;
        }
        // An authority with no document can't tell a new network from one that it has yet to catch up with.
        let Some(list) = state.list.borrow().clone() else {
            return;
        };
        let waits = list.founding_waits_since.is_some();
        let majority = state.network.founders().members().len() / 2 + 1;
        let end = match rules.founding_documents_left() {
            None => "no relay has been listed yet".into(),
            Some(left) if waits => format!(
                "it begins to close once relays run in {FOUNDING_RANGES} wide ranges, or {majority} authorities set `founding-documents`, and lasts for at most {left} more documents"
            ),
            Some(1) => "it ends with the next document".into(),
            Some(left) => format!("it lasts for {left} more documents"),
        };
        let text =
            format!("the founding window is open, so any new relay can be a guard at once; {end}");
        self.add(Level::Notice, text);
    }

    /// The newest document's `merge` line still has the old version, so nothing else shows that it is too late.
    fn on_planned_move(&mut self, state: &Observed) {
        let list = state.list.borrow().clone();
        let versions = list.and_then(|list| Some((list.merge_version, list.merge_plan?.next)));
        if let Some((used, next)) = versions.filter(|(used, next)| used < next) {
            let text = format!(
                "the next document moves from merge version {used} to {next}; going back to a release that lacks {next} would stop publication"
            );
            self.add(Level::Notice, text);
        }
    }

    /// It goes by the last vote, so that an edit raises nothing before it has had its round.
    fn on_params(&mut self, state: &Observed) {
        let Some(list) = state.list.borrow().clone() else {
            return;
        };
        let voted = state.knowledge.voted_settings.borrow().clone();
        let voted = voted.unwrap_or_else(|| state.knowledge.policy.borrow().settings.clone());
        let disagreement = "a change takes a majority that votes alike";
        let cause_for_signed = match Version::of(&list) < Version::V5 {
            true => "it takes merge version 5",
            false => disagreement,
        };
        let plain = voted.params.iter().map(|(name, value)| {
            let own = (*value != 0).then_some(i64::from(*value));
            (
                name,
                own,
                list.params.get(name).copied().map(i64::from),
                disagreement,
            )
        });
        let signed = voted.int_params.iter().map(|(name, value)| {
            let listed = list.int_params.get(name).copied();
            (
                name,
                value.map(i64::from),
                listed.map(i64::from),
                cause_for_signed,
            )
        });
        for (name, own, listed, cause) in plain
            .chain(signed)
            .filter(|(_, own, listed, _)| own != listed)
        {
            // A listed value had a majority, and an operator may differ from that for good.
            let level = listed.map_or(Level::Warning, |_| Level::Notice);
            let [own, listed] =
                [own, listed].map(|it| it.map_or("unset".into(), |it| it.to_string()));
            self.0.push(Alert {
                level,
                own: true,
                text: format!(
                    "it wants `{name}` to be {own}, and in the newest list that is {listed}; {cause}"
                ),
            });
        }
        for text in crate::fallbacks::unmet(&state.network, voted.fallbacks.as_ref(), &list) {
            self.add(Level::Notice, text);
        }
    }

    fn on_key_proofs(&mut self, state: &Observed) {
        let list = state.list.borrow().clone();
        if let Some(cause) = list.and_then(|list| list.key_proofs_hindrance()) {
            let level = match cause {
                KeyProofsHindrance::NotBefore(_) => Level::Notice,
                _ => Level::Warning,
            };
            let text = format!("the parameter `key-proofs` is set, and has no effect: {cause}");
            self.add(level, text);
        }
    }

    fn on_merge_versions(&mut self, state: &Observed, status: &Status) {
        let (in_use, peers) = (status.merge_version, &status.authorities);
        let lacking = |version| {
            peers
                .iter()
                .filter(move |peer| !peer.merge_versions.contains(&version))
        };
        for peer in lacking(in_use).filter(|peer| !peer.merge_versions.is_empty()) {
            let (name, own) = (&peer.name, peer.identity == status.identity);
            self.0.push(Alert {
                level: if own { Level::Critical } else { Level::Warning },
                own,
                text: format!("{name} can't run merge version {in_use}, and counts as down until it is upgraded"),
            });
        }
        let highest = peers.iter().flat_map(|peer| &peer.merge_versions).max();
        if let Some(&version) = highest.filter(|highest| **highest > in_use) {
            // The move takes a list with every member's offer, so a vote that always comes too late holds it up too.
            let list = state.list.borrow().clone();
            let unmoved = list.filter(|it| plan_after(Some(it)).highest < version);
            let holds_up = |(seat, peer): &(u8, &Peer)| {
                !peer.merge_versions.contains(&version)
                    || (unmoved.as_ref()).is_some_and(|it| !it.voters.contains(&Seat(*seat)))
            };
            let held = (0..).zip(peers).filter(|(_, peer)| !peer.is_vacant());
            let holders = held.filter(holds_up);
            let names: Vec<_> = holders.map(|(_, peer)| peer.name.as_str()).collect();
            if !names.is_empty() {
                // One member can hold the move up for good, and the old version's faults stay meanwhile.
                let can_be_ordered =
                    status.holders().count() - names.len() >= status.outlook.quorum;
                let (level, advice) = match can_be_ordered {
                    true => (
                        Level::Warning,
                        format!(
                            "; the faults of version {in_use} stay until all upgrade, or operators order the move"
                        ),
                    ),
                    false => (Level::Notice, String::new()),
                };
                self.add(
                    level,
                    format!(
                        "merge version {version} is not yet offered by {}{advice}",
                        names.join(", ")
                    ),
                );
            }
        }
    }

    /// An authority that never heard of a revocation still counts the key, as a third liar.
    fn on_revocations(&mut self, state: &Observed, status: &Status, record: &Record) {
        let Some(list) = state.list.borrow().clone() else {
            return;
        };
        for revocation in list.keys.iter().filter_map(KeyRecord::revocation) {
            // Documents that are no longer remembered may have been missed too.
            let since = (revocation.since).max(list.height.before(MAX_PERIODS as u64 - 1));
            let was_missing = |seat| {
                record
                    .absences
                    .since(Seat(seat))
                    .is_some_and(|it| it <= since)
            };
            let peers = (0..).zip(&status.authorities);
            let absent =
                peers.filter(|(seat, it)| !it.connected && !it.is_vacant() && was_missing(*seat));
            let names = Vec::from_iter(absent.map(|(_, peer)| peer.name.as_str()));
            if let Some(owner) = status.authorities.get(revocation.seat.index())
                && !names.is_empty()
            {
                let text = format!(
                    "the revocation of a key of {} may not have reached {}, missing ever since; send its `revocation-SERIAL.toml` to each for the key folder",
                    owner.name,
                    names.join(", ")
                );
                self.add(Level::Warning, text);
            }
        }
    }

    fn on_peer(&mut self, status: &Status, peer: &Peer, skew_ms: u64) {
        let name = &peer.name;
        match peer.missed_rounds {
            // Its own alert gives the cause.
            0 if peer.identity == status.identity => {}
            0 if peer.connected && peer.cannot_vote => {
                self.add(Level::Warning, format!("{name} says that it can't vote"))
            }
            0 if peer.connected => {}
            0 => self.add(Level::Warning, format!("the link to {name} is down")),
            1 => self.add(
                Level::Warning,
                format!("{name} was missing in the last round"),
            ),
            rounds => self.add(
                Level::Warning,
                format!("{name} was missing in the last {rounds} rounds"),
            ),
        }
        if peer.key_revoked && peer.identity != status.identity {
            let text = format!(
                "the key that {name} last signed with is revoked, so it is no spare until it signs with another"
            );
            self.add(Level::Warning, text);
        }
        // A reading is only good to half of its round trip.
        let tolerance_ms = skew_ms + peer.round_trip_ms.unwrap_or(0) / 2;
        if let Some(ms) = peer
            .clock_offset_ms
            .filter(|ms| ms.unsigned_abs() > tolerance_ms)
        {
            self.add(
                Level::Warning,
                format!("the clock of {name} is {} this one", offset(ms)),
            );
        }
        if let Some(until) = peer.key_until.filter(|_| peer.key_due) {
            let (level, when) = match Span::between(status.now, until) {
                left @ Span(1..) => (Level::Warning, format!("expires in {left}")),
                _ => (Level::Critical, "has expired".into()),
            };
            let own = peer.identity == status.identity;
            // A peer's new key shows only in the next document that it signs.
            let unless = if own {
                ""
            } else {
                ", unless that was done since it last signed"
            };
            self.0.push(Alert {
                level,
                own,
                text: format!("the signing key of {name} {when}; its operator must run `lanternway keys rotate`{unless}. If the identity key is lost, see \"Identity keys\" in the manual"),
            });
        }
    }

    fn add(&mut self, level: Level, text: String) {
        self.0.push(Alert {
            level,
            own: false,
            text,
        });
    }
}
