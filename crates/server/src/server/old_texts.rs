//! Bounds the old documents that are in memory as text. Each is megabytes, takes the core for a
//! while to rebuild, and stays for as long as its reader takes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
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

/// The right to have one old text in memory.
pub(super) struct Slot {
    text: Bytes,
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
                text: Bytes::new(),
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

impl Slot {
    /// The same bytes, which free the slot when the last copy of them is dropped.
    pub(super) fn hold(self, text: Bytes) -> Bytes {
        Bytes::from_owner(Self { text, ..self })
    }
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}
