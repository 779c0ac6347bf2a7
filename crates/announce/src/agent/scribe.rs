//! Calls the owner's notes away from the agent's task, since they write to a disk that may stall.

use std::ops::ControlFlow;
use std::time::Duration;

use lanternway_format::Document;
use tokio::{sync::watch, task::JoinHandle, time::Instant};

use crate::{Agent, Event};

/// A relay matters more than its notes, so after this the agent goes on as if the write had failed.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Scribe {
    /// The last note, if it was left unfinished. Later ones queue behind it.
    unfinished: Option<JoinHandle<()>>,
    /// How long the agent has waited for notes. A wait that is under way counts in full.
    waited: watch::Sender<Duration>,
}

impl Scribe {
    pub async fn write(&mut self, note: impl FnOnce() + Send + 'static) {
        let earlier = self.unfinished.take();
        let writing = self.unfinished.insert(tokio::spawn(async move {
            if let Some(earlier) = earlier {
                let _ = earlier.await;
            }
            let _ = tokio::task::spawn_blocking(note).await;
        }));
        let (before, start) = (*self.waited.borrow(), Instant::now());
        self.waited.send_replace(before + PATIENCE);
        let written = tokio::time::timeout(PATIENCE, writing).await;
        self.waited.send_replace(before + start.elapsed());
        match written {
            Ok(_) => self.unfinished = None,
            Err(_) => tracing::warn!(
                "the disk has not saved a revision or a receipt in {PATIENCE:?}; the agent goes on"
            ),
        }
    }
}

impl Agent {
    /// As [`run`](Self::run), but gives up after `limit`. Waits for notes don't count, so that a slow disk
    /// can't turn a receipt into a failure.
    pub async fn run_within<T>(
        self,
        limit: Duration,
        newest: impl Fn() -> Option<Document>,
        report: impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> Option<T> {
        let (waited, start) = (self.scribe.waited.subscribe(), Instant::now());
        let left = || {
            limit
                .saturating_add(*waited.borrow())
                .saturating_sub(start.elapsed())
        };
        let time_is_up = async {
            while !left().is_zero() {
                tokio::time::sleep(left().min(PATIENCE)).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.run(newest, report) => Some(outcome),
            () = time_is_up => None,
        }
    }
}
