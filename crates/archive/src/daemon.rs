//! Puts an archive's parts together.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use lanternway_format::Network;
use lanternway_net::{Endpoint, accept, system_time};
use tokio::net::TcpListener;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use crate::follow::Shared;
use crate::{follow, locked, recheck, serve};

/// An archive that has its folder and its port.
pub struct Archive {
    shared: Arc<Shared>,
    listener: TcpListener,
    named: Vec<Endpoint>,
}

impl Archive {
    /// Opens or makes the folder, and listens. It will ask the `named` servers besides the network's own.
    pub async fn open(
        network: Arc<Network>,
        folder: &Path,
        listen: &str,
        named: Vec<Endpoint>,
    ) -> anyhow::Result<Self> {
        let shared = Shared::open(folder, network, named.clone())?;
        let listener = accept::listen(listen);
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
        tasks.spawn(recheck::run(shared.clone()));
        tasks.spawn(retry_reads(shared.clone()));
        tasks.spawn(keep_index(shared));
        Ok(tasks.join_next().await.expect("there are tasks")?)
    }
}

async fn keep_files(shared: Arc<Shared>) -> Infallible {
    let (store, mut scrubbed) = (&shared.store, None);
    let lot = rand::random::<u32>() as usize;
    shared.note(
        "check its files",
        block_in_place(|| store.scrub_by_lot(lot)),
    );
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

async fn retry_reads(shared: Arc<Shared>) -> Infallible {
    loop {
        sleep(shared.tick()).await;
        block_in_place(|| shared.store.retry_reads());
    }
}

async fn keep_index(shared: Arc<Shared>) -> Infallible {
    loop {
        let has_more = block_in_place(|| shared.index.advance());
        shared.pause(shared.note("keep its index", has_more)).await;
    }
}
