//! The facts of a run that every wave of a shard shares.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{Network, Timestamp};
use lanternway_net::Clock;
use tokio::time::Instant;

use crate::{Medium, Shard};

/// What a shard needs to know of a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The network file.
    pub network: Arc<Network>,
    /// Every cache, in the same order for every shard.
    pub caches: Vec<SocketAddr>,
    /// The caches that the generator gets its own documents from: those that are never bad.
    pub honest_caches: Vec<SocketAddr>,
    /// The authorities' public addresses.
    pub authorities: Vec<SocketAddr>,
    /// The run's seed.
    pub seed: u64,
    /// Which of the clients are this process's.
    pub shard: Shard,
    /// What carries the clients' packets.
    pub medium: Medium,
    /// The true time.
    pub clock: Clock,
}

impl Setup {
    /// The instant at which the true time is `time`.
    pub(crate) fn instant(&self, time: Timestamp) -> Instant {
        let now = self.clock.now();
        Instant::now() + time.since(now) - now.since(time)
    }
}
