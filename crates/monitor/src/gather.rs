//! Gathers a [`Status`] from the authority's parts.

use std::time::Duration;

use lanternway_format::{
    Body, Committee, Epoch, KeyCertificate, Period, PublicKey, Schedule, Timestamp, Trust, Word,
};
use lanternway_protocol::{Step, Timing, Waiting, message::Report};

use super::{
    NextList, Outcome, Outlook, Peer, Proof, Reboot, Refusal, Round, Sample, SittingOut, Span,
    Status, alerts, health, identities,
    mesh::{End, Mesh},
    participation, rounds,
};
use crate::{
    Census, Observed, lifetimes,
    record::{MAX_PERIODS, Record},
};

/// A signing key is due this long before it expires, or for the last third of a shorter life.
const KEY_NOTICE: Duration = Duration::from_secs(30 * 86_400);

/// An authority that has missed a vote may have gone back to a release that can't talk to this one.
const STALE_OFFER_PERIODS: u32 = 2;

/// `own` is what this authority would now report to its peers.
pub fn status(state: &Observed, own: &Report, now: Timestamp) -> Status {
    let linked = &own.reaches;
    note_missing_links(&mut state.record(), linked, now);
    let record = state.record().clone();
    let list = state.list.borrow().clone();
    let schedule = state.network.schedule();

    let newest = list.as_ref().map_or(Period(0), |list| list.period);
    let latest = schedule.round_at(now);
    let first = record.periods.keys().next().map_or(latest, |first| *first);
    let periods = (first.0.max(1)..=latest.0).rev().take(MAX_PERIODS);
    let mut rounds: Vec<_> = periods
        .map(|period| rounds::round(&record, Period(period), now))
        .collect();

    let epoch = list.as_ref().map_or(0, |list| list.handovers.len());
    let committee =
        (record.trust.committee_at(Epoch(epoch as u32))).unwrap_or(record.trust.committee());
    let is_recent = |at| now.since(at) < lifetimes::lifetime(schedule);
    let report_of = |identity: &PublicKey| match record.reports.get(identity) {
        _ if *identity == record.identity => Some(own),
        Some((at, report)) if is_recent(*at) => Some(report),
        _ => None,
    };
    let merge_version = lanternway_merge::plan_after(list.as_deref()).next;
    let peers = committee.seats().zip(committee.members());
    let authorities = peers.map(|(seat, member)| {
        let is_self = member.identity == record.identity;
        let mut keys = list.iter().flat_map(|list| &list.keys);
        let listed_key = keys.find(|key| key.seat == seat).map(|key| key.certificate);
        // The `key` line keeps the highest serial, though a restored authority is back at an earlier key.
        let publications = record
            .periods
            .values()
            .rev()
            .filter_map(|it| it.published.as_ref());
        let used_key = (publications.filter(|it| it.epoch == committee.epoch()))
            .find_map(|it| it.signers.get(&seat).copied());
        let own_key = is_self.then(|| state.signer.borrow().certificate);
        let key = own_key.or(used_key).or(listed_key);
        let clock = (record.clocks.get(&member.identity)).filter(|clock| is_recent(clock.at));
        let offered = (record.merge_versions.get(&seat))
            .filter(|(at, _)| now.since(*at) < schedule.length * STALE_OFFER_PERIODS)
            .map(|(_, versions)| versions);
        Peer {
            name: member.name.clone(),
            identity: member.identity,
            connected: is_self || linked.contains(&member.identity),
            cannot_vote: report_of(&member.identity).is_some_and(|it| !it.can_vote),
            key_revoked: key.is_some_and(|it| health::is_revoked(&record, &member.identity, &it)),
            cannot_merge: offered.is_some_and(|it| !it.contains(&merge_version)),
            clock_offset_ms: clock.map(|clock| clock.offset_ms),
            round_trip_ms: clock.map(|clock| clock.round_trip.as_millis() as u64),
            key_until: key.map(|key| Timestamp::from_secs(key.until)),
            key_due: key.is_some_and(|key| is_due(&key, now)),
            identity_proved_at: identities::proved_at([own_key, used_key, listed_key], now),
            missed_rounds: missed_rounds(&rounds, seat.index()),
            merge_versions: offered.cloned().unwrap_or_default(),
        }
    });
    let authorities: Vec<_> = authorities.collect();
    let voters = rounds
        .first()
        .and_then(|round| voters_if_stalled(round, schedule, now));
    let has_returned = |(seat, peer): &(usize, &Peer)| {
        let missed = rounds.iter().find(|round| is_missing(round, *seat));
        let unlinked = record.last_unlinked.get(&peer.identity);
        let was_away = missed
            .zip(unlinked)
            .is_some_and(|(round, at)| *at >= round.cut);
        peer.connected && !peer.is_working() && was_away
    };
    let returned = authorities.iter().enumerate().filter(has_returned).count();
    let ends = (authorities.iter().filter(|it| !it.is_vacant())).map(|peer| End {
        peer,
        report: report_of(&peer.identity),
    });
    let mesh = Mesh {
        ends: ends.collect(),
        identity: record.identity,
        own,
    };
    let outlook = outlook(
        schedule,
        list.as_deref(),
        &mesh,
        returned,
        voters,
        committee,
        now,
    );
    let history = rounds.iter().rev().map(|round| sample(&record, round));
    let history = history.collect();
    rounds.truncate(Status::ROUNDS);

    let refusals = record.refusals.iter().map(|(at, from, cause)| Refusal {
        at: *at,
        from: from.and_then(|identity| name_of(&record.trust, &identity)),
        cause: cause.clone(),
    });
    let proofs = record.equivocations.iter();
    let mut status = Status {
        format: Status::FORMAT,
        network: state.network.id(),
        port: state.port_findings(),
        network_name: state.network.file().name.clone(),
        void: state.network.file().void.clone(),
        identity: record.identity,
        now,
        period: schedule.period_at(now),
        newest,
        relays: list.as_ref().map_or(0, |list| list.relays().count()),
        list: list.as_ref().map(|list| Census::of(&state.network, list)),
        merge_version,
        unhealthy: health::health(state, linked, now).err(),
        outlook,
        sitting_out: SittingOut::of(&record, now),
        reboot: Reboot::of(&record, newest, now),
        unfit_file: participation::unfit_file(&record).map(String::from),
        clock_jumped: record.clock_jump_ms.is_some(),
        used_through: newest.max(record.entered_before_start),
        alerts: Vec::new(),
        links: mesh.faults(committee.liars()),
        authorities,
        rounds,
        history,
        handovers: record.trust.handovers().to_vec(),
        epoch,
        caches: record.caches.clone(),
        caches_asked_at: record.caches_asked_at,
        proofs: proofs
            .filter_map(|proof| Proof::of(&record.trust, proof))
            .collect(),
        refusals: refusals.collect(),
    };
    status.alerts = alerts::raise(state, &status, &record);
    status
}

fn note_missing_links(record: &mut Record, linked: &[PublicKey], now: Timestamp) {
    let successors = record.trust.handovers().iter().map(|it| &it.member);
    let members = record.trust.network().founders().members().iter();
    let identities = members.chain(successors).map(|member| member.identity);
    let unlinked = identities.filter(|identity| !linked.contains(identity));
    (record.last_unlinked).extend(unlinked.map(|identity| (identity, now)));
}

/// `voters` is how many have voted, if the open round should have had its votes by now.
fn outlook(
    schedule: &Schedule,
    list: Option<&Body>,
    mesh: &Mesh,
    returned: usize,
    voters: Option<usize>,
    committee: &Committee,
    now: Timestamp,
) -> Outlook {
    let in_use = list.and_then(|list| match list.valid_after <= now {
        true => Some(list.period),
        false => list.parent.map(|parent| parent.period),
    });
    let in_use = in_use.filter(|period| *period <= schedule.period_at(now));
    let in_use = in_use.unwrap_or_default();
    let newest = list.map_or(Period(0), |list| list.period);
    // One that was signed ahead of time is to be voided, and promises nothing.
    let is_coming = newest > in_use && newest <= schedule.round_at(now);
    let working = mesh.largest_unbroken();
    let able = mesh.ends.iter().filter(|end| end.peer.is_working()).count();
    let at_most = voters.unwrap_or(usize::MAX);
    let reports = mesh.ends.iter().filter_map(|end| end.report);
    Outlook {
        now,
        in_use,
        valid_until: schedule.valid_until(in_use),
        usable_until: schedule.usable_until(in_use),
        next: is_coming.then(|| NextList {
            period: newest,
            valid_after: schedule.valid_after(newest),
            usable_until: schedule.usable_until(newest),
        }),
        working: working.min(at_most),
        proven: mesh.largest_proven().min(at_most),
        left_out: able.min(at_most).saturating_sub(working),
        // While a round lacks votes, whoever is back has had the chance to give one.
        returned: voters.map_or(returned, |_| 0),
        quorum: committee.quorum(),
        is_cut_off: mesh.out_of_touch() >= committee.quorum(),
        is_behind: reports.filter(|it| it.newest > newest).count() > committee.liars(),
        blind_ms: lifetimes::blind_time(schedule).as_millis() as i64,
    }
}

/// Authorities that all sit a round out miss nobody's vote, and look well to each other.
fn voters_if_stalled(round: &Round, schedule: &Schedule, now: Timestamp) -> Option<usize> {
    let votes_due = round.cut + schedule.skew() + Timing::new(schedule).grace;
    let can_tell = now >= votes_due && round.waiting != Some(Waiting::Clock);
    let voters = round
        .seats
        .iter()
        .filter(|part| part.steps_ms.contains_key(&Step::Vote));
    (can_tell && round.stalled_at == Some(Step::Vote)).then(|| voters.count())
}

fn is_due(key: &KeyCertificate, now: Timestamp) -> bool {
    let life = Duration::from_secs(key.until.saturating_sub(key.from));
    now + KEY_NOTICE.min(life / 3) >= Timestamp::from_secs(key.until)
}

fn is_missing(round: &Round, seat: usize) -> bool {
    round.seats[seat].lapse.is_some_and(|lapse| lapse.missing)
}

fn missed_rounds(newest_first: &[Round], seat: usize) -> usize {
    let mut rounds = (newest_first.iter())
        .filter(|it| it.outcome != Outcome::Void)
        .peekable();
    // The newest round may be too young to tell. One that can't vote still signs what is decided.
    rounds.next_if(|round| {
        let part = &round.seats[seat];
        let has_voted = part.voted || part.steps_ms.contains_key(&Step::Vote);
        !(is_missing(round, seat) || has_voted && part.signed)
    });
    rounds.take_while(|round| is_missing(round, seat)).count()
}

fn sample(record: &Record, round: &Round) -> Sample {
    let published = (record.periods.get(&round.period)).and_then(|seen| seen.published.as_ref());
    let deadline = record.trust.network().schedule().deadline(round.period);
    Sample {
        period: round.period,
        outcome: round.outcome,
        relays: published.map(|published| published.relays),
        census: record.censuses.get(&round.period).copied(),
        margin_ms: published
            .filter(|_| round.outcome != Outcome::Unseen)
            .and_then(|published| Some(Span::between(published.at?, deadline).0)),
    }
}

fn name_of(trust: &Trust, identity: &PublicKey) -> Option<Word> {
    let successors = trust.handovers().iter().map(|handover| &handover.member);
    let mut members = trust
        .network()
        .founders()
        .members()
        .iter()
        .chain(successors);
    let member = members.rfind(|member| member.identity == *identity)?;
    Some(member.name.clone())
}
