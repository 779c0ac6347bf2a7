//! Whether this authority can vote, and whether it serves a list that clients would take.

use std::time::Duration;

use lanternway_format::{Epoch, KeyCertificate, Period, PublicKey, Span, Timestamp};
use lanternway_protocol::Waiting;

use super::{Level, SittingOut, participation::last_owed};
use lanternway_server::Finding;

use crate::record::{BAD_EXITS_FILES, BANDWIDTH_FILE, EVIDENCE, REJECT_FILES};
use crate::{
    Observed,
    record::{ROOM, Record, STORAGE},
};

/// A busy disk can take a second or two, and that should not fail a health check.
const HUNG_WRITE: Duration = Duration::from_secs(5);

/// Whether the authority serves the current list and can take part. Cheap enough for any rate.
///
/// `linked` names the peers to which it has a link.
pub fn health(state: &Observed, linked: &[PublicKey], now: Timestamp) -> Result<String, String> {
    can_vote(state, now)?;
    let (newest, schedule) = (state.newest_period(), state.network.schedule());
    let current = schedule.period_at(now);
    let owed = last_owed(&state.network, current);
    let sitting_out = SittingOut::of(&state.record(), now);
    // Clients are let in a moment after the protocol has caught up, once its documents are stored.
    let serves = state.record().caught_up;
    if !serves {
        Err("catching up".into())
    } else if newest < owed && now >= schedule.deadline(owed) {
        Err(format!("no document for period {owed}"))
    } else if let Some(isolation) = isolation(state, linked) {
        Err(isolation)
    } else if let Some(lack) = lack_of_a_list(state, now) {
        Err(match owed < current {
            true => format!("period {current} is void, and {lack}"),
            false => lack,
        })
    } else if owed < current {
        Ok(format!("serving period {newest}; period {current} is void"))
    } else if let Some(out) = sitting_out {
        Ok(format!("serving period {newest}; {out}"))
    } else if newest == Period(0) {
        Ok(format!(
            "waiting for the first period, at {}",
            schedule.genesis
        ))
    } else {
        Ok(format!("serving period {newest}"))
    }
}

/// Why its vote would be missing from the next document, if the cause is its own.
///
/// The protocol says whether it would vote. The rest is what it can't see: that the vote wouldn't get out, or
/// would be for a period far ahead.
pub fn can_vote(state: &Observed, now: Timestamp) -> Result<(), String> {
    seat(state, now).map_err(|(_, cause)| cause)?;
    let (newest, schedule) = (state.newest_period(), state.network.schedule());
    let round = schedule.round_at(now);
    let key = state.signer.borrow().certificate;
    let record = state.record();
    let used = newest.max(record.entered_before_start);
    if record.is_refused_as_revoked {
        Err("its peers refuse its signing key as revoked; restore newer `keys`, or run `keys rotate`".into())
    } else if record.problems.contains_key(STORAGE) {
        Err("its disk refuses writes".into())
    } else if record.problems.contains_key(ROOM) {
        Err("its disk may have no room for the next list".into())
    } else if record.write_lasts() > HUNG_WRITE {
        Err("its disk has not finished a write, and it is silent until then".into())
    } else if record.is_outranked {
        Err(
            "another host has taken its seat, so its peers refuse this one; stop one of the two"
                .into(),
        )
    } else if let Some(ms) = record
        .wrong_clock_ms
        .filter(|ms| *ms < 0 || used > round.next())
    {
        // Peers hold a fast clock back, but nothing hurries a slow one, whose vote comes too late.
        Err(wrong_clock(ms))
    } else if used > round.next().next() {
        let start = schedule.valid_after(used);
        Err(format!(
            "period {used}, which starts at {start}, was used ahead of time; see \"Periods signed ahead of time\" in the manual"
        ))
    } else {
        (record.obstacle).map_or(Ok(()), |it| Err(describe(it, &record, &key, now)))
    }
}

/// The protocol's reason, with whatever detail the record has.
fn describe(obstacle: Waiting, record: &Record, key: &KeyCertificate, now: Timestamp) -> String {
    let detail = match obstacle {
        Waiting::Lost | Waiting::Displaced => (record.recovery.as_ref()).map(|it| it.describe(&record.trust)),
        Waiting::CatchingUp => Some("catching up".into()),
        Waiting::Clock => Some(record.wrong_clock_ms.map_or(
            "it doesn't vote until its peers answer, and it has checked its clock against theirs".into(),
            wrong_clock,
        )),
        Waiting::SittingOut => SittingOut::of(record, now).map(|out| out.to_string()),
        Waiting::Key if is_revoked(record, &record.identity, key) => Some(
            "every signing key that it has is revoked; give it the new one, or run `keys rotate`".into(),
        ),
        _ => None,
    };
    detail.unwrap_or_else(|| obstacle.to_string())
}

/// Whether a document has revoked this key, or the protocol has heard that one will.
pub fn is_revoked(record: &Record, identity: &PublicKey, key: &KeyCertificate) -> bool {
    let heard = record.revoked_below.get(identity).copied().unwrap_or(0);
    key.serial < record.trust.revoked_below(identity).max(heard)
}

/// Why clients can't use the list of the present period. A newer one that is signed is of no use until it starts.
fn lack_of_a_list(state: &Observed, now: Timestamp) -> Option<String> {
    let (schedule, newest) = (state.network.schedule(), state.list.borrow().clone()?);
    let mut held = [newest.period]
        .into_iter()
        .chain(newest.parent.map(|it| it.period));
    let in_use = held.find(|it| *it <= schedule.period_at(now))?;
    Some(schedule.check_usable(in_use, now).err()?.to_string())
}

/// One link is enough to copy each document, and it takes a quorum's to help make one.
fn isolation(state: &Observed, linked: &[PublicKey]) -> Option<String> {
    let list = state.list.borrow().clone()?;
    let record = state.record();
    let committee = record.trust.committee_at(list.epoch())?;
    let own = committee.seat_of(&record.identity)?;
    let seats = linked.iter().filter_map(|peer| committee.seat_of(peer));
    let (peers, needed) = (
        seats.filter(|seat| *seat != own).count(),
        committee.quorum() - 1,
    );
    (peers < needed && !list.voters.contains(&own)).then(|| {
        format!("it reaches {peers} of its peers and needs {needed}, so the newest document lacks its vote; check its network and firewall")
    })
}

/// Whether the network has this authority as a member, and how much it matters if not.
pub fn seat(state: &Observed, now: Timestamp) -> Result<(), (Level, String)> {
    let epoch = state.list.borrow().as_ref().map(|list| list.epoch());
    let record = state.record();
    let (trust, identity) = (&record.trust, &record.identity);
    let is_in = |epoch| {
        trust
            .committee_at(epoch)
            .is_some_and(|it| it.seat_of(identity).is_some())
    };
    let (epoch, newest) = (epoch.unwrap_or(Epoch(0)), trust.committee());
    let has_been_seated = (0..epoch.0).map(Epoch).any(is_in);
    // We hold a new document a moment before we record its hand-over, so go by the earlier epoch.
    if is_in(epoch.min(newest.epoch())) {
        Ok(())
    } else if is_in(newest.epoch()) {
        match newest.from() {
            from if from > state.network.schedule().round_at(now) => Err((
                Level::Notice,
                format!("it waits for its seat, which it gets from period {from}"),
            )),
            _ => Ok(()),
        }
    } else if has_been_seated {
        Err((
            Level::Warning,
            "its seat has been handed over; stop it, and destroy its keys".into(),
        ))
    } else {
        Err((
            Level::Critical,
            format!(
                "its identity key, {identity}, has no seat in this network; check `keys` and `network`, or install its hand-over"
            ),
        ))
    }
}

pub fn wrong_clock(ahead_ms: i64) -> String {
    format!("its clock is {} its peers'", offset(ahead_ms))
}

pub fn offset(ahead_ms: i64) -> String {
    let direction = if ahead_ms > 0 { "ahead of" } else { "behind" };
    format!("{} {direction}", Span(ahead_ms.saturating_abs()))
}

/// Those of its files that it goes on without. The causes name paths on the operator's machine, so they stay in the log.
pub(crate) fn troubled_files(record: &Record) -> Vec<Finding> {
    let files = [REJECT_FILES, BAD_EXITS_FILES, BANDWIDTH_FILE, EVIDENCE];
    let troubled = files
        .into_iter()
        .filter(|it| record.problems.contains_key(it));
    let finding = |file| Finding::bad(format!("trouble with its {file}; its log has the cause"));
    troubled.map(finding).collect()
}
