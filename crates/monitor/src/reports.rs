//! What each authority tells its peers of its own links and health, and how long that is believed.

use std::{sync::Arc, time::Duration};

use lanternway_format::{PublicKey, Schedule, Timestamp};
use lanternway_protocol::{Timing, message::Report};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

use super::{Monitor, health};
use crate::Observed;
use crate::record::Record;

/// A link whose answer to a ping is later than this is broken, or may be too slow for votes.
const SLOWEST_ANSWER: Duration = Duration::from_secs(3);

/// How long whatever comes with each ping stands for the present. Three in a row may be lost or late.
pub(super) fn lifetime(schedule: &Schedule) -> Duration {
    Timing::new(schedule).ping * 4
}

/// How long a peer's answer shows that the link to it works.
pub(super) fn answer_lifetime(schedule: &Schedule) -> Duration {
    lifetime(schedule).min(Timing::new(schedule).ping + SLOWEST_ANSWER)
}

/// How long a link can be broken before every report shows it.
pub(super) fn blind_time(schedule: &Schedule) -> Duration {
    answer_lifetime(schedule) + Timing::new(schedule).resend
}

/// `linked` names the peers to which this authority has a link.
pub(super) fn own(state: &Observed, linked: &[PublicKey], now: Timestamp) -> Report {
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

/// Keeps telling the peers, until it is dropped.
pub async fn send(monitor: Arc<Monitor>) {
    let straight = |report: &Report| monitor.links.tell_straight(report);
    let in_turn = |report, place| monitor.links.tell(report, place);
    let own = || monitor.report(monitor.state.clock.now());
    keep_telling(&monitor.state, own, in_turn, straight).await;
}

/// Reports each change soon, and otherwise as often as it pings.
///
/// A report waits behind the protocol's writes, as a vote would, so good news proves that a vote would get out.
/// Bad news also goes `straight` to the links, since a failed write may be its cause.
pub(super) async fn keep_telling(
    state: &Observed,
    own: impl Fn() -> Report,
    in_turn: impl Fn(Report, OwnedSemaphorePermit),
    straight: impl Fn(&Report),
) {
    let timing = Timing::new(state.network.schedule());
    let (mut told, mut due, mut could_vote) = (None, Instant::now(), true);
    // While a hung disk holds the protocol up, reports must not pile up before it.
    let room = Arc::new(Semaphore::new(1));
    loop {
        let report = own();
        if could_vote && !report.can_vote {
            straight(&report);
            // An older report may still be queued, and must be followed by a new one.
            told = None;
        }
        could_vote = report.can_vote;
        if (told.as_ref() != Some(&report) || due <= Instant::now())
            && let Ok(place) = room.clone().try_acquire_owned()
        {
            (told, due) = (Some(report.clone()), Instant::now() + timing.ping);
            in_turn(report, place);
        }
        sleep(timing.resend).await;
    }
}
