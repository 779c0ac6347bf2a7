//! The wait that ranks an upload without a receipt below all that is signed after its command has ended.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Until when another command could sign a revision as low as this agent's last. Clones share it.
///
/// A liar may keep an upload that got no receipt, and post it later. Authorities need not have seen it, so only
/// the time ranks it below the next command's, from whichever machine that comes.
#[derive(Clone, Debug, Default)]
pub struct Margin(Arc<Mutex<Option<Instant>>>);

impl Margin {
    /// Waits until then: for at most the authorities' skew and a second, and not at all after a receipt.
    ///
    /// [`Agent::run`](crate::Agent::run) does so before it returns. Whoever drops that future must do so too.
    pub async fn wait(&self) {
        let end = *self.end();
        if let Some(end) = end {
            sleep_until(end).await;
        }
    }

    pub(crate) fn begin(&self, length: Duration) {
        *self.end() = Some(Instant::now() + length);
    }

    /// Authorities that have stamped the last revision refuse any that isn't higher.
    pub(crate) fn end_by_receipt(&self) {
        *self.end() = None;
    }

    fn end(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("no holder panics")
    }
}
