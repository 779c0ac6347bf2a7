//! Bounds the cores that requests take.

use std::hash::{BuildHasher as _, RandomState};
use std::net::IpAddr;
use std::sync::Arc;

use lanternway_format::admission::{Prefix, Width};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LANES: usize = 16;
const PLACES_PER_LANE: usize = 2;
const WORKERS: usize = 2;

/// Each range of addresses is in one lane, so a flood waits behind itself.
pub struct Turns {
    lanes: [Arc<Semaphore>; LANES],
    hasher: RandomState,
    workers: Arc<Semaphore>,
}

/// A place in a lane, and a worker.
pub struct Turn([OwnedSemaphorePermit; 2]);

impl Default for Turns {
    fn default() -> Self {
        Self {
            lanes: std::array::from_fn(|_| Arc::new(Semaphore::new(PLACES_PER_LANE))),
            hasher: RandomState::new(),
            workers: Arc::new(Semaphore::new(WORKERS)),
        }
    }
}

impl Turns {
    pub async fn wait(&self, asker: IpAddr) -> Turn {
        let range = Prefix::of(asker.to_canonical(), Width::Narrow);
        let lane = &self.lanes[self.hasher.hash_one(range) as usize % LANES];
        let take = async |it: &Arc<Semaphore>| {
            let permit = it.clone().acquire_owned().await;
            permit.expect("it is never closed")
        };
        Turn([take(lane).await, take(&self.workers).await])
    }
}

impl Turn {
    /// The work goes on if the asker hangs up, and keeps the turn meanwhile. `None` if it panics.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let Self(permits) = self;
        let work = move || {
            let _permits = permits;
            work()
        };
        tokio::task::spawn_blocking(work).await.ok()
    }
}
