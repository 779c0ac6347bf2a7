//! One shard of the load: sets its clients up with old documents, then lets each wave go.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use futures_util::future::join_all;
use lanternway_client::http::{self, StatusCode};
use lanternway_client::{Tcp, wire};
use lanternway_format::{MAX_DOCUMENT_BYTES, Network, Period, UnverifiedDocument};
use rand::seq::IndexedRandom;
use tokio::task::spawn_blocking;

use crate::library::Library;
use crate::wave::{Wave, instant};
use crate::{Caches, Clients, Shard, WaveRecord, visit};

/// How many servers are asked for a document that clients are to start from.
const SETUP_TRIES: usize = 10;
const SETUP_PAUSE: Duration = Duration::from_millis(500);
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
const NAP: Duration = Duration::from_millis(1);
/// How far back clients' last document is looked for, when their periods have none.
const MAX_OUTAGE_PERIODS: usize = 16;
/// The most deltas that are verified before the wave. Others are verified when they first come.
const MAX_REHEARSED: usize = 24;

/// What a shard needs to know of a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The network file.
    pub network: Arc<Network>,
    /// Every cache, in the same order for every shard.
    pub caches: Vec<SocketAddr>,
    /// The authorities' public addresses.
    pub authorities: Vec<SocketAddr>,
    /// The run's seed.
    pub seed: u64,
    /// Which of the clients are this process's.
    pub shard: Shard,
    /// Whether clients go through a [`Link`](crate::link::Link) on this machine.
    pub shaped: bool,
}

/// An open-loop load generator. Clones share their documents.
#[derive(Clone)]
pub struct Generator {
    setup: Arc<Setup>,
    library: Arc<Library>,
}

impl Generator {
    /// A runtime for a shard's process. It naps before it waits for sockets, so that it handles
    /// their events in batches: being woken for each costs more than the client's own work.
    pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .on_thread_park(|| std::thread::sleep(NAP))
            .enable_all()
            .build()
    }

    /// Makes a generator. It connects to nothing yet.
    pub fn new(setup: Setup) -> Self {
        Self {
            library: Arc::new(Library::new(setup.network.clone())),
            setup: Arc::new(setup),
        }
    }

    /// Runs this shard's clients of `period`, and returns when the last has finished or given up.
    ///
    /// Call it about a period before the top: it first fetches the documents that the clients
    /// start from. Waves may overlap.
    pub async fn wave(
        &self,
        period: Period,
        clients: &Clients,
        caches: &Caches,
    ) -> anyhow::Result<WaveRecord> {
        clients.check()?;
        caches.check()?;
        if clients.count == 0 {
            return Ok(WaveRecord::default());
        }
        let setup = &self.setup;
        ensure!(!setup.caches.is_empty(), "clients need a cache to ask");
        lanternway_testnet::raise_open_files_limit();
        let popularity = caches.popularity(setup.caches.len(), setup.seed);
        let visits = visit::draw(clients, &popularity, setup.shard, setup.seed, period.0)?;

        let schedule = setup.network.schedule();
        tokio::time::sleep_until(instant(schedule.deadline(period.previous()))).await;
        let oldest = Period(period.0.saturating_sub(clients.most_behind()).max(1));
        self.library.forget(oldest.previous(), period.previous());
        join_all((oldest.0..period.0).map(|old| self.stock(Period(old)))).await;
        for older in (1..oldest.0).rev().take(MAX_OUTAGE_PERIODS) {
            if self.library.at_or_before(oldest).is_none() {
                self.stock(Period(older)).await;
            }
        }
        ensure!(
            period.0 <= 1 || self.library.at_or_before(period.previous()).is_some(),
            "no cache gave a document from before period {period}, so no client can be warm"
        );

        let wave = Wave {
            setup: setup.clone(),
            library: self.library.clone(),
            clients: clients.clone(),
            period,
            tally: Default::default(),
        };
        let rehearsal = tokio::spawn(self.clone().rehearse(oldest, period));
        let record = wave.run(visits).await;
        rehearsal.abort();
        record
    }

    /// Fetches the document of `period`, unless it is held or there is none.
    async fn stock(&self, period: Period) {
        if (self.library.at_or_before(period)).is_some_and(|held| held.period() == period) {
            return;
        }
        let mut missing = 0;
        for _ in 0..SETUP_TRIES {
            match self.get(&wire::document_path(period.0)).await {
                Ok(text) => {
                    let library = self.library.clone();
                    let add = move || library.add(UnverifiedDocument::parse(&text)?);
                    if let Ok(Ok(_)) = spawn_blocking(add).await {
                        return;
                    }
                }
                Err(Some(StatusCode::NOT_FOUND)) if missing == 2 => return,
                Err(Some(StatusCode::NOT_FOUND)) => missing += 1,
                Err(_) => tokio::time::sleep(SETUP_PAUSE).await,
            }
        }
        tracing::warn!("no cache gave the document of period {period}, so no client holds it");
    }

    /// Verifies the likely replies of `period` before the wave, so that doing so doesn't make the
    /// generator late. They are encoded here: fetching each would warm the caches up.
    async fn rehearse(self, oldest: Period, period: Period) -> anyhow::Result<()> {
        let schedule = self.setup.network.schedule();
        tokio::time::sleep_until(instant(schedule.cut(period))).await;
        let text = loop {
            match self.get(&wire::document_path(period.0)).await {
                Ok(text) => break text,
                Err(_) => tokio::time::sleep(schedule.length / 60).await,
            }
        };
        let library = self.library;
        let verify_each = move || {
            let target = library.add(UnverifiedDocument::parse(&text)?)?;
            let bases = (oldest.0..period.0).rev().take(MAX_REHEARSED);
            let bases = bases.filter_map(|old| library.at_or_before(Period(old)));
            for base in bases.map(Some).chain([None]) {
                let body = base.as_ref().map(|base| &**base.document.body());
                let bytes = lanternway_codec::encode(body, &target.document);
                library
                    .verify(base.as_deref(), bytes.into())
                    .map_err(anyhow::Error::msg)?;
            }
            Ok(())
        };
        spawn_blocking(verify_each).await?
    }

    /// Asks any cache, over a path that isn't shaped. Fails with the status, if one came.
    async fn get(&self, path: &str) -> Result<Bytes, Option<StatusCode>> {
        let cache = *self.setup.caches.choose(&mut rand::rng()).ok_or(None)?;
        let request = http::get(path);
        match http::exchange(
            &Tcp,
            &cache.into(),
            request,
            MAX_DOCUMENT_BYTES,
            SETUP_TIMEOUT,
        )
        .await
        {
            Ok(reply) if reply.status() == StatusCode::OK => Ok(reply.into_body()),
            reply => Err(reply.ok().map(|reply| reply.status())),
        }
    }
}
