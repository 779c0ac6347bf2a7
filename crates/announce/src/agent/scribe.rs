//! Calls the owner's notes away from the agent's task, since they write to a disk that may stall.

use std::time::Duration;

use tokio::task::JoinHandle;

/// A relay matters more than its notes, so after this the agent goes on as if the write had failed.
const PATIENCE: Duration = Duration::from_secs(10);

/// The last note, if it was left unfinished. Later ones queue behind it.
#[derive(Default)]
pub(super) struct Scribe(Option<JoinHandle<()>>);

impl Scribe {
    pub async fn write(&mut self, note: impl FnOnce() + Send + 'static) {
        let earlier = self.0.take();
        let writing = self.0.insert(tokio::spawn(async move {
            if let Some(earlier) = earlier {
                let _ = earlier.await;
            }
            let _ = tokio::task::spawn_blocking(note).await;
        }));
        match tokio::time::timeout(PATIENCE, writing).await {
            Ok(_) => self.0 = None,
            Err(_) => tracing::warn!(
                "the disk has not saved a revision or a receipt in {PATIENCE:?}; the agent goes on"
            ),
        }
    }
}
