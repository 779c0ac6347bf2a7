//! Looks at the status while nobody else does, for the log and for `/health`.

use std::{sync::Arc, time::Duration};

use lanternway_format::{Body, Period};
use lanternway_server::Archive;
use tracing::{info, warn};

use super::{Monitor, Survey, alerts, health};
use crate::{Census, Glance, Observed, census::USUAL_LISTS};

const MAX_INTERVAL: Duration = Duration::from_secs(5);

/// Runs until it is dropped.
pub async fn keep(monitor: Arc<Monitor>) {
    let interval = (monitor.state.network.schedule().length / 8).min(MAX_INTERVAL);
    let (state, archive) = (monitor.state.clone(), monitor.archive.clone());
    tokio::task::spawn_blocking(move || recall(&state, &archive));
    tokio::join!(keep_surveyed(&monitor, interval), look(&monitor, interval));
}

/// The votes may have to be read, and the status must not wait for their disk.
async fn keep_surveyed(monitor: &Arc<Monitor>, interval: Duration) {
    let mut surveyed: Option<Arc<Body>> = None;
    loop {
        let newest = monitor.state.newest_period();
        if surveyed.as_ref().map_or(Period(0), |it| it.period) != newest {
            let own = monitor.clone();
            let survey = move || {
                survey_newest(&own, &mut surveyed);
                surveyed
            };
            surveyed = monitor.with_disk(survey).await.flatten();
        }
        tokio::time::sleep(interval).await;
    }
}

async fn look(monitor: &Monitor, interval: Duration) {
    let mut told = Vec::new();
    loop {
        let status = monitor.status();
        let peer_port = alerts::peer_port(&monitor.state, &status).err();
        let seat = health::seat(&monitor.state, status.now).err();
        let seat = seat.map(|(_, cause)| cause);
        let faults: Vec<_> = seat.into_iter().chain(peer_port.clone()).collect();
        monitor.glance.send_replace(Some(Glance {
            link_faults: peer_port.into_iter().chain(status.links.lines()).collect(),
            outlook: status.outlook,
        }));
        for fault in faults.iter().filter(|fault| !told.contains(*fault)) {
            warn!("{fault}");
        }
        for fault in told.iter().filter(|fault| !faults.contains(*fault)) {
            info!("no longer so: {fault}");
        }
        told = faults;
        tokio::time::sleep(interval).await;
    }
}

/// Surveys the votes behind the newest list once they are here. The `last` list that it did so for is kept, since that
/// is usually the next one's parent.
fn survey_newest(monitor: &Monitor, last: &mut Option<Arc<Body>>) -> Option<()> {
    let (state, list) = (&monitor.state, monitor.state.list.borrow().clone()?);
    let parent_period = list.parent.map(|it| it.period);
    last.take_if(|it| Some(it.period) != parent_period);
    let evidence = monitor.evidence_folder.opened(state, list.period)?;
    let parent = match (last.replace(list.clone()), parent_period) {
        (None, Some(period)) => Some(monitor.archive.load(period).ok()??.body().clone()),
        (held, _) => held,
    };
    let trust = state.record().trust.clone();
    let committee = trust.committee_at(list.epoch())?;
    let survey = Survey::of(&list, parent.as_deref(), &evidence, committee)?;
    state.record().add_survey(survey);
    Some(())
}

/// Counts the stored lists before the newest, so that a restart hides no fall. Blocks while it reads.
pub(crate) fn recall(state: &Observed, archive: &Archive) {
    let parent = |list: &Body| archive.load(list.parent?.period).ok()?;
    let newest = state.list.borrow().clone();
    let earlier = std::iter::successors(newest.and_then(|it| parent(&it)), |it| parent(it.body()));
    for list in earlier.take(USUAL_LISTS) {
        let census = Census::of(&state.network, list.body());
        state.record().add_census(list.period(), census);
    }
}
