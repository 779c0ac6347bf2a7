//! Keeps a split in the status after its round has left it.

use std::{sync::Arc, time::Duration};

use lanternway_server::Archive;

use crate::Observed;

const INTERVAL: Duration = Duration::from_secs(5);

/// Raises an alert for as long as the archive has the twin that it replaced.
pub async fn watch(state: Arc<Observed>, archive: Archive) {
    loop {
        let outcome = match archive.has_seen_split() {
            true => Err(
                "give documents/split in its data folder to `lanternway audit split`, and then move it away",
            ),
            false => Ok(()),
        };
        (state.record()).note(
            "history, in which two lists were signed for one period",
            outcome,
        );
        tokio::time::sleep(INTERVAL).await;
    }
}
