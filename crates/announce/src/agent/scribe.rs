//! Calls the owner's notes away from the agent's task, since they write to a disk that may stall.

use std::ops::ControlFlow;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use lanternway_format::Document;
use tokio::{sync::watch, time::Instant};

use crate::{Agent, Event};

/// A relay matters more than its notes, so after this the agent goes on as if the write had failed.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Scribe {
    /// Closes once the last note is written. The lock only lets an agent be shared.
    last: Option<Mutex<mpsc::Receiver<()>>>,
    has_stalled: bool,
    /// How long the agent has waited for notes. A wait that is under way counts in full.
    waited: watch::Sender<Duration>,
}

impl Scribe {
    pub async fn write(&mut self, note: impl FnOnce() + Send + 'static) {
        let (is_writing, done) = mpsc::channel::<()>();
        let earlier = self.last.replace(Mutex::new(done));
        let writing = tokio::task::spawn_blocking(move || {
            let _is_writing = is_writing;
            if let Some(Ok(earlier)) = earlier.map(Mutex::into_inner) {
                let _ = earlier.recv();
            }
            note();
        });
        let (before, start) = (*self.waited.borrow(), Instant::now());
        self.waited.send_replace(before + PATIENCE);
        let written = tokio::time::timeout(PATIENCE, writing).await;
        self.waited.send_replace(before + start.elapsed());
        self.has_stalled = written.is_err();
        if let Ok(Err(error)) = written
            && error.is_panic()
        {
            std::panic::resume_unwind(error.into_panic());
        }
        if self.has_stalled {
            tracing::warn!(
                "the disk has not saved a revision or a receipt in {PATIENCE:?}; the agent goes on"
            );
        }
    }
}

/// An agent that is stopped just after a receipt still saves it.
impl Drop for Scribe {
    fn drop(&mut self) {
        if let Some(Ok(last)) = self.last.take().map(Mutex::into_inner)
            && !self.has_stalled
        {
            let _ = last.recv_timeout(PATIENCE);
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
        let margin = self.margin.clone();
        let outcome = tokio::select! {
            biased;
            outcome = self.keep_listed(newest, report) => Some(outcome),
            () = time_is_up => None,
        };
        margin.wait().await;
        outcome
    }
}

#[cfg(test)]
#[tokio::test]
async fn notes_under_way_are_finished_in_order_before_a_stop() {
    let (mut scribe, (disk, written)) = (Scribe::default(), mpsc::channel());
    for ms in [100, 0] {
        let disk = disk.clone();
        let note = scribe.write(move || {
            std::thread::sleep(Duration::from_millis(ms));
            disk.send(ms).unwrap();
        });
        let _ = tokio::time::timeout(Duration::ZERO, note).await;
    }
    drop(scribe);
    assert_eq!(Vec::from_iter(written.try_iter()), [100, 0]);
}

#[cfg(test)]
#[tokio::test]
async fn a_notes_panic_reaches_the_agents_owner() {
    let agent = tokio::spawn(async { Scribe::default().write(|| panic!("the owner's")).await });
    assert!(agent.await.is_err_and(|it| it.is_panic()));
}
