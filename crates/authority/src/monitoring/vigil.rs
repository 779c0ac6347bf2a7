//! Looks at the status while nobody else does, for the log and for `/health`.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tracing::{info, warn};

use super::{Monitor, alerts};

const MAX_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn keep(monitor: Arc<Monitor>) {
    let interval = (monitor.state.network.schedule().length / 8).min(MAX_INTERVAL);
    let mut told = Vec::new();
    loop {
        let status = monitor.status();
        let can_be_spared = status.outlook.spare() > 0;
        monitor.can_be_spared.store(can_be_spared, Relaxed);

        let now = status.now;
        let faults = [
            alerts::seat(&monitor.state, now).err(),
            alerts::peer_port(&monitor.state, &status).err(),
        ];
        let faults: Vec<_> = faults.into_iter().flatten().collect();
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
