//! Puts an archive's parts together.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt::Display;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Context;
use lanternway_format::{Network, Trust};
use lanternway_net::{Endpoint, accept, system_time};
use tokio::net::TcpListener;
use tokio::task::{JoinSet, block_in_place, yield_now};
use tokio::time::{Instant, sleep};

use crate::follow::{Progress, Replies, Signatures};
use crate::{Index, Store, follow, locked, serve};

const TICKS_PER_PERIOD: u32 = 8;
const LONGEST_TICK: Duration = Duration::from_secs(30);
/// How often the store is looked at for lists that are still to be fetched, reinforced or indexed.
pub(crate) const UPKEEP_PAUSE: Duration = Duration::from_millis(500);

/// An archive that has its folder and its port.
pub struct Archive {
    shared: Arc<Shared>,
    listener: TcpListener,
    named: Vec<Endpoint>,
}

pub(crate) struct Shared {
    pub store: Arc<Store>,
    pub index: Index,
    /// The kinds of work that failed when they were last tried.
    pub failing: Mutex<BTreeSet<&'static str>>,
    progress: Mutex<Progress>,
    /// When it last got a list from behind its newest.
    pub filled_at: Mutex<Option<Instant>>,
    /// Held while a reply is decoded.
    pub decoding: tokio::sync::Mutex<()>,
    pub signatures: Signatures,
    pub replies: Replies,
    /// Held with any reply of unusual length.
    pub long_reply: Arc<tokio::sync::Mutex<()>>,
}

impl Archive {
    /// Opens or makes the folder, and listens. It will ask the `named` servers besides the network's own.
    pub async fn open(
        network: Arc<Network>,
        folder: &Path,
        listen: &str,
        named: Vec<Endpoint>,
    ) -> anyhow::Result<Self> {
        let progress = Progress::new(Trust::new(network.clone()), named.clone(), tick(&network));
        let replies = Replies::new(tick(&network));
        let store = Arc::new(Store::open(folder, network)?);
        let listener = accept::listen(listen);
        let shared = Shared {
            index: Index::new(folder, store.clone()),
            store,
            failing: Mutex::default(),
            progress: Mutex::new(progress),
            filled_at: Mutex::default(),
            decoding: tokio::sync::Mutex::default(),
            signatures: Signatures::default(),
            replies,
            long_reply: Arc::default(),
        };
        Ok(Self {
            shared: Arc::new(shared),
            listener: (listener.await).with_context(|| format!("can't listen on {listen}"))?,
            named,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Follows the network and serves until it is dropped. It needs a runtime with several threads.
    pub async fn run(self) -> anyhow::Result<Infallible> {
        let (shared, mut tasks) = (self.shared, JoinSet::new());
        tasks.spawn(serve::run(shared.clone(), self.listener));
        tasks.spawn(follow::run(shared.clone(), self.named));
        tasks.spawn(keep_files(shared.clone()));
        tasks.spawn(keep_index(shared));
        Ok(tasks.join_next().await.expect("there are tasks")?)
    }
}

impl Shared {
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

async fn keep_files(shared: Arc<Shared>) -> Infallible {
    let (store, mut scrubbed) = (&shared.store, None);
    loop {
        // By the clock, so that an archive which is often restarted still gets round to its oldest shelves.
        let round = store.network().schedule().period_at(system_time()).0 as usize;
        if scrubbed.replace(round) != Some(round) {
            shared.note("check its files", block_in_place(|| store.scrub(round)));
        }
        let period = store.network().schedule().length;
        let is_filling = || locked(&shared.filled_at).is_some_and(|it| it.elapsed() < period);
        let wrote = block_in_place(|| store.reinforce_while(is_filling));
        shared.pause(shared.note("store spare deltas", wrote)).await;
    }
}

async fn keep_index(shared: Arc<Shared>) -> Infallible {
    loop {
        let has_more = block_in_place(|| shared.index.advance());
        shared.pause(shared.note("keep its index", has_more)).await;
    }
}
