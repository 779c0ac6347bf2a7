//! What each authority tells its peers of its own links and health, and how long that is believed.

use std::{sync::Arc, time::Duration};

use lanternway_format::{PublicKey, Schedule, Timestamp};
use lanternway_protocol::{Input, Timing, message::Report};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::{Monitor, health};
use crate::{inbox::Source, state::State};

/// How long whatever comes with each ping stands for the present. Three in a row may be lost or late.
pub(super) fn lifetime(schedule: &Schedule) -> Duration {
    Timing::new(schedule).ping * 4
}

/// `linked` names the peers to which this authority has a link.
pub(super) fn own(state: &State, linked: &[PublicKey], now: Timestamp) -> Report {
    let lifetime = lifetime(state.network.schedule());
    let clocks = state.record().clocks.clone();
    let answers = (clocks.iter()).filter(|(_, it)| now.since(it.at) < lifetime);
    let mut reaches = linked.to_vec();
    reaches.sort();
    Report {
        reaches,
        answered_by: answers.map(|(peer, _)| *peer).collect(),
        can_vote: health::can_vote(state, now).is_ok(),
        newest: state.newest_period(),
    }
}

/// Reports each change soon, and otherwise as often as it pings.
pub(crate) async fn send(monitor: Arc<Monitor>) {
    let state = &monitor.state;
    let timing = Timing::new(state.network.schedule());
    let (mut told, mut due) = (None, Instant::now());
    // While a hung disk holds the protocol up, reports must not pile up before it.
    let room = Arc::new(Semaphore::new(1));
    loop {
        let place = room.clone().acquire_owned().await.expect("never closed");
        let report = monitor.report(state.clock.now());
        if told.as_ref() != Some(&report) || due <= Instant::now() {
            (told, due) = (Some(report.clone()), Instant::now() + timing.ping);
            (state.inbox).push(Source::Local, vec![Input::Report(report)], Some(place));
        }
        sleep(timing.resend).await;
    }
}
