//! Sends an authority's [reports](crate::reports) to its peers.

use std::sync::Arc;

use lanternway_protocol::{Timing, message::Report};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

use crate::{Monitor, Observed};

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
pub(crate) async fn keep_telling(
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
