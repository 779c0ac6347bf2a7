//! Bounds the old documents that are being sent as text. Each takes the core for a while to
//! rebuild, and megabytes of disk for as long as its reader takes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::scheduler::{Party, Range};

const SLOTS: usize = 4;
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct OldTexts {
    slots: Arc<Semaphore>,
    /// A range's requests wait here, so that it holds or waits for only one slot at a time.
    turnstiles: Mutex<HashMap<Range, Weak<Semaphore>>>,
}

/// The right to send one old text.
pub(super) struct Slot {
    _permits: [OwnedSemaphorePermit; 2],
}

impl OldTexts {
    pub(super) fn new() -> Self {
        Self {
            slots: Arc::new(Semaphore::new(SLOTS)),
            turnstiles: Mutex::default(),
        }
    }

    /// `None` if none comes free in time.
    pub(super) async fn slot(&self, party: Party) -> Option<Slot> {
        let turnstile = self.turnstile(party.ranges().last()?);
        let wait = async {
            let turn = turnstile.acquire_owned().await.ok()?;
            let slot = self.slots.clone().acquire_owned().await.ok()?;
            Some(Slot {
                _permits: [turn, slot],
            })
        };
        timeout(PATIENCE, wait).await.ok()?
    }

    fn turnstile(&self, range: Range) -> Arc<Semaphore> {
        let mut turnstiles = self.turnstiles.lock().expect("no panic under the lock");
        if let Some(turnstile) = turnstiles.get(&range).and_then(Weak::upgrade) {
            return turnstile;
        }
        turnstiles.retain(|_, turnstile| turnstile.strong_count() > 0);
        let turnstile = Arc::new(Semaphore::new(1));
        turnstiles.insert(range, Arc::downgrade(&turnstile));
        turnstile
    }
}
