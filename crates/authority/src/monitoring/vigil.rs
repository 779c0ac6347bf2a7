//! Looks at the status while nobody else does, for the log and for `/health`.

use std::{sync::Arc, time::Duration};

use tracing::{info, warn};

use super::{Monitor, alerts};

const MAX_INTERVAL: Duration = Duration::from_secs(5);

/// What the status said a moment ago. `/health` has no limit on its rate, so it can't work that out itself.
#[derive(Clone, Default)]
pub(crate) struct Glance {
    pub can_be_spared: bool,
    /// Why peers can't reach this authority, if they can't.
    pub peer_port: Option<String>,
}

pub(crate) async fn keep(monitor: Arc<Monitor>) {
    let interval = (monitor.state.network.schedule().length / 8).min(MAX_INTERVAL);
    let mut told = Vec::new();
    loop {
        let status = monitor.status();
        let peer_port = alerts::peer_port(&monitor.state, &status).err();
        let seat = alerts::seat(&monitor.state, status.now).err();
        let faults: Vec<_> = seat.into_iter().chain(peer_port.clone()).collect();
        monitor.glance.send_replace(Glance {
            can_be_spared: status.outlook.spare() > 0,
            peer_port,
        });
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
