//! What the following of the network keeps, and every task of an archive reads.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt::Display,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_fetch::Link;
use lanternway_files::config::FileError;
use lanternway_format::{Digest, DocumentId, Network, Trust};
use lanternway_net::Endpoint;
use tokio::{
    task::yield_now,
    time::{Instant, sleep},
};

use super::Progress;
use crate::{Index, Store, locked};

/// How often the store is looked at for lists that are still to be fetched, reinforced or indexed.
pub(crate) const UPKEEP_PAUSE: Duration = Duration::from_millis(500);

const TICKS_PER_PERIOD: u32 = 8;

const LONGEST_TICK: Duration = Duration::from_secs(30);

pub(crate) struct Shared {
    pub store: Arc<Store>,
    pub index: Index,
    /// The kinds of work that failed when they were last tried.
    pub failing: Mutex<BTreeSet<&'static str>>,
    pub progress: Mutex<Progress>,
    /// When it last got a list from behind its newest.
    pub filled_at: Mutex<Option<Instant>>,
    /// Held while a reply is decoded.
    pub decoding: tokio::sync::Mutex<()>,
    pub signatures: Signatures,
    pub replies: Replies,
    /// Held with any reply of unusual length.
    pub long_reply: Arc<tokio::sync::Mutex<()>>,
}

impl Shared {
    /// Opens or makes the folder. The `named` servers are sources besides the network's own.
    pub fn open(
        folder: &Path,
        network: Arc<Network>,
        named: Vec<Endpoint>,
    ) -> Result<Self, FileError> {
        let progress = Progress::new(Trust::of_server(network.clone()), named, tick(&network));
        let replies = Replies::new(tick(&network));
        let store = Arc::new(Store::open(folder, network)?);
        Ok(Self {
            index: Index::new(folder, store.clone()),
            store,
            failing: Mutex::default(),
            progress: Mutex::new(progress),
            filled_at: Mutex::default(),
            decoding: tokio::sync::Mutex::default(),
            signatures: Signatures::default(),
            replies,
            long_reply: Arc::default(),
        })
    }

    /// How often servers are asked.
    pub fn tick(&self) -> Duration {
        tick(self.store.network())
    }

    /// How far the search has come for what the store lacks now.
    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        let mut progress = locked(&self.progress);
        progress.follow(self.store.catalog());
        progress
    }

    /// Records how some `work` went, for `/health`. The cause names the operator's files, so only the log has it.
    pub fn note<T>(&self, work: &'static str, result: Result<T, impl Display>) -> Option<T> {
        let mut failing = locked(&self.failing);
        match &result {
            Ok(_) if failing.remove(work) => tracing::info!("it can {work} again"),
            Err(error) if failing.insert(work) => tracing::error!("can't {work}: {error:#}"),
            _ => {}
        }
        result.ok()
    }

    /// Waits before the next step of some work, which had more to do, or none, or failed.
    pub async fn pause(&self, has_more: Option<bool>) {
        match has_more {
            Some(true) => yield_now().await,
            Some(false) => sleep(UPKEEP_PAUSE).await,
            None => sleep(self.tick()).await,
        }
    }
}

fn tick(network: &Network) -> Duration {
    LONGEST_TICK.min(network.schedule().length / TICKS_PER_PERIOD)
}

/// What spares an archive the work of getting one list from every source.
pub struct Replies {
    /// For the sources that share no list with it yet, and so would each send a snapshot.
    pub(crate) snapshots: Link,
    /// The stored lists that recent replies gave.
    pub(crate) decoded: Mutex<VecDeque<(ReplyName, DocumentId)>>,
}

/// A reply's base, and the digest of all before its signatures.
type ReplyName = (Option<DocumentId>, Digest);

impl Replies {
    pub fn new(tick: Duration) -> Self {
        Self {
            snapshots: Link::new(tick).sparing(8 * tick),
            decoded: Mutex::default(),
        }
    }
}

/// The signature lines of recent lists, so that each is rebuilt once for all sources.
#[derive(Default)]
pub struct Signatures(pub(crate) tokio::sync::Mutex<BTreeMap<DocumentId, BTreeSet<Vec<u8>>>>);
