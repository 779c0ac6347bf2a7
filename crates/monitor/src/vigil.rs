//! Looks at the status while nobody else does, for the log and for `/health`.

use std::{sync::Arc, time::Duration};

use tracing::{info, warn};

use super::{Monitor, Outlook, alerts, health};

const MAX_INTERVAL: Duration = Duration::from_secs(5);

/// What the status said a moment ago. `/health` has no limit on its rate, so it can't work that out itself.
#[derive(Clone)]
pub(crate) struct Glance {
    pub outlook: Outlook,
    /// What is wrong with its peer port, and with the links between all authorities.
    pub link_faults: Vec<String>,
}

/// Runs until it is dropped.
pub async fn keep(monitor: Arc<Monitor>) {
    let interval = (monitor.state.network.schedule().length / 8).min(MAX_INTERVAL);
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
