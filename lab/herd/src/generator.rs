//! One shard of the load: sets its clients up with old documents, then lets each wave go.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::Period;

use crate::library::Library;
use crate::preload::Preloader;
use crate::visit::instant;
use crate::wave::Wave;
use crate::{Caches, Clients, Setup, WaveRecord, floor, visit};

const NAP: Duration = Duration::from_millis(1);

/// An open-loop load generator. Clones share their documents.
#[derive(Clone)]
pub struct Generator {
    setup: Arc<Setup>,
    library: Arc<Library>,
    preloader: Arc<Preloader>,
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
        let library = Arc::new(Library::new(setup.network.clone()));
        Self {
            preloader: Arc::new(Preloader::new(library.clone(), setup.honest_caches.clone())),
            library,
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
        lanternway_server::raise_open_files_limit();
        let popularity = caches.popularity(setup.caches.len(), setup.seed);
        let visits = visit::draw(clients, &popularity, setup.shard, setup.seed, period.0)?;

        let schedule = setup.network.schedule();
        tokio::time::sleep_until(instant(schedule.deadline(period.previous()))).await;
        let oldest = Period(period.0.saturating_sub(clients.most_behind()).max(1));
        self.library.forget(oldest.previous(), period.previous());
        let preloader = self.preloader.clone();
        preloader.fill(oldest, period).await?;

        let lags: BTreeSet<_> = visits.iter().map(|visit| visit.behind).collect();
        let wave = Wave {
            setup: setup.clone(),
            library: self.library.clone(),
            clients: clients.clone(),
            period,
            tally: Default::default(),
        };
        let cut = instant(schedule.cut(period));
        let rehearsal = tokio::spawn(async move {
            tokio::time::sleep_until(cut).await;
            preloader.rehearse(oldest, period).await
        });
        let record = wave.run(visits).await;
        rehearsal.abort();
        let library = self.library.clone();
        let measure = move || floor::body_bytes(&library, period, lags);
        Ok(WaveRecord {
            body_bytes: tokio::task::spawn_blocking(measure).await?,
            ..record?
        })
    }
}
