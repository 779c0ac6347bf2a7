//! Bounds the old documents that are being sent as text. Each takes the core for a while to
//! rebuild, and megabytes of disk for as long as its reader takes.
//!
//! Ranges of addresses take turns at a few slots. While one waits, the reader that has had its slot
//! longest loses it after a few seconds, and can come back for the rest of its text as a range.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::scheduler::{Party, Range};
use crate::archive::{Content, Text};

const SLOTS: usize = 4;
/// How long a slot is safe, and how long a request waits for another from its own range.
const TURN: Duration = Duration::from_secs(5);

pub(super) struct OldTexts {
    slots: Arc<Semaphore>,
    /// A range's requests wait here, so that it holds or waits for only one slot at a time.
    turnstiles: Mutex<HashMap<Range, Weak<Semaphore>>>,
    /// Only the request that has waited longest may take a slot from a reader.
    front: tokio::sync::Mutex<()>,
    /// Oldest first.
    readers: Mutex<VecDeque<Reader>>,
}

/// When a reply began, its slot, and the text that it is sent from.
type Reader = (Instant, Weak<Slot>, Weak<Text>);

/// The right to send one old text.
pub(super) struct Slot {
    _turn: OwnedSemaphorePermit,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
}

impl OldTexts {
    pub(super) fn new() -> Self {
        Self {
            slots: Arc::new(Semaphore::new(SLOTS)),
            turnstiles: Mutex::default(),
            front: tokio::sync::Mutex::default(),
            readers: Mutex::default(),
        }
    }

    /// `None` if the party's own range keeps it waiting.
    pub(super) async fn slot(&self, party: Party) -> Option<Arc<Slot>> {
        let turnstile = self.turnstile(party.ranges().last()?);
        let _turn = timeout(TURN, turnstile.acquire_owned()).await.ok()?.ok()?;
        let _front = self.front.lock().await;
        loop {
            let oldest = self.readers().front().map(|(since, ..)| *since);
            let deadline = oldest.unwrap_or_else(Instant::now) + TURN;
            if let Ok(permit) = timeout_at(deadline, self.slots.clone().acquire_owned()).await {
                let permit = Mutex::new(permit.ok());
                return Some(Arc::new(Slot { _turn, permit }));
            }
            if let Some((_, slot, text)) = self.readers().pop_front_if(|it| Some(it.0) == oldest)
                && let (Some(slot), Some(text)) = (slot.upgrade(), text.upgrade())
            {
                text.discard();
                slot.permit.lock().expect("no panic under the lock").take();
            }
        }
    }

    /// Notes that the text of `slot` is about to be sent.
    pub(super) fn begin(&self, slot: &Arc<Slot>, text: &Content) {
        if let Content::Text(text, _) = text {
            let reader = (Instant::now(), Arc::downgrade(slot), Arc::downgrade(text));
            self.readers().push_back(reader);
        }
    }

    fn readers(&self) -> MutexGuard<'_, VecDeque<Reader>> {
        let mut readers = self.readers.lock().expect("no panic under the lock");
        readers.retain(|(_, slot, _)| slot.strong_count() > 0);
        readers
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_readers_of_texts_that_a_full_disk_left_in_memory_lose_their_slots_too() {
        let (old_texts, mut readers) = (OldTexts::new(), Vec::new());
        for range in 0..=SLOTS as u8 {
            let slot = old_texts.slot(Party::Client([10, range, 0, 1].into()));
            let slot = timeout(TURN * 2, slot).await.unwrap().unwrap();
            let text = Text::new("text".into(), None, Arc::default());
            let content = Content::Text(text.into(), 0..4);
            old_texts.begin(&slot, &content);
            readers.push((slot, content));
        }
        assert!(readers[0].1.take(4).await.is_err());
        assert_eq!(readers[1].1.take(4).await.unwrap(), "text");
    }
}
