//! The facts of a run that every wave of a shard shares.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::Network;

use crate::Shard;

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
    /// Whether clients go through a [`Link`](crate::link::Link) on this machine.
    pub shaped: bool,
}
