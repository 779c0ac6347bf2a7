//! What each authority tells its peers of its own links and health.

use lanternway_format::{PublicKey, Schedule, Timestamp};
use lanternway_protocol::message::Report;

use super::health;
use crate::record::Record;
pub use crate::telling::send;
use crate::{Observed, lifetimes::answer_lifetime};

/// `linked` names the peers to which this authority has a link.
pub(crate) fn own(state: &Observed, linked: &[PublicKey], now: Timestamp) -> Report {
    let answered_by = answering(&state.record(), state.network.schedule(), now);
    let mut reaches = linked.to_vec();
    reaches.sort();
    Report {
        reaches,
        answered_by,
        can_vote: health::can_vote(state, now).is_ok(),
        newest: state.newest_period(),
    }
}

/// A link that is too thin for votes answers in time while it is idle. So one that was slow under them counts again
/// only once it has had the next round's.
fn answering(record: &Record, schedule: &Schedule, now: Timestamp) -> Vec<PublicKey> {
    let round = schedule.round_at(now);
    let judged = match now < schedule.deadline(round) {
        true => round.previous(),
        false => round,
    };
    let was_slow =
        |peer| (record.periods.range(judged..=round)).any(|(_, it)| it.slow.contains(peer));
    let answers = (record.clocks.iter())
        .filter(|(peer, it)| now.since(it.at) < answer_lifetime(schedule) && !was_slow(*peer));
    answers.map(|(peer, _)| *peer).collect()
}
