//! One shard of the load: sets its clients up with old documents, then lets each wave go.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::{Form, Period, UnverifiedLean};

use crate::bodies::Body;
use crate::guards::{Dealer, Kept};
use crate::library::Library;
use crate::preload::Preloader;
use crate::questions::Questions;
use crate::visit::Kind;
use crate::wave::Wave;
use crate::{Caches, Clients, Setup, WaveRecord, bodies, visit};

const NAP: Duration = Duration::from_millis(1);

/// An open-loop load generator. Clones share their documents.
#[derive(Clone)]
pub struct Generator {
    setup: Arc<Setup>,
    lists: Arc<Library>,
    /// Those lists' maps, once a wave has needed them.
    maps: Arc<Library>,
    preloader: Arc<Preloader>,
    guards: Kept,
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
        let [lists, maps] =
            [Form::List, Form::Map].map(|form| Arc::new(Library::new(setup.network.clone(), form)));
        Self {
            preloader: Arc::new(Preloader::new(lists.clone(), setup.honest_caches.clone())),
            lists,
            maps,
            guards: Kept::default(),
            setup: Arc::new(setup),
        }
    }

    /// Gives it a document that it would otherwise fetch from a cache.
    pub fn add(&self, document: UnverifiedLean) -> anyhow::Result<()> {
        self.lists.add(document).map(drop)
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
        let mut visits = visit::draw(clients, &popularity, setup.shard, setup.seed, period.0)?;
        let is_simulated = setup.medium.is_simulated();
        // The real client's randomness takes no seed, and only stopping needs its state folder.
        if is_simulated && clients.stopped_every.is_none() {
            let real = visits
                .iter_mut()
                .filter(|visit| visit.kind == Kind::Real && !visit.uses_mirror);
            real.for_each(|visit| visit.kind = Kind::Light);
        }

        let schedule = setup.network.schedule();
        tokio::time::sleep_until(setup.instant(schedule.deadline(period.previous()))).await;
        let held = clients.held_periods(period);
        let oldest = held.first().copied().unwrap_or(period);
        for library in [&self.lists, &self.maps] {
            library.forget(oldest.previous(), period.previous());
        }
        let preloader = self.preloader.clone();
        preloader.fill(&held, period).await?;
        let (library, lists) = (self.library(clients.holds).await?, self.lists.clone());

        let mut lags = clients.lags();
        lags.insert(1);
        let wave = Wave {
            questions: Questions::new(),
            dealer: Dealer::new(self.guards.clone(), setup, popularity),
            setup: setup.clone(),
            library: library.clone(),
            clients: clients.clone(),
            period,
            tally: Default::default(),
        };
        let cut = setup.instant(schedule.cut(period));
        let rehearsed = library.clone();
        let rehearsal = tokio::spawn(async move {
            // Work takes no virtual time, so there is nothing to spare the wave.
            if is_simulated {
                return Ok(());
            }
            tokio::time::sleep_until(cut).await;
            preloader.rehearse(rehearsed, held, period).await
        });
        let record = wave.run(visits).await;
        rehearsal.abort();
        let measure = move || {
            let (record, finished) = record?;
            let body_bytes = bodies::measure(&library, period, lags);
            let bodies = bodies::by_lag(&body_bytes);
            let sum = |bytes: fn(&Body) -> u64| {
                let of_lag = |(lag, count): (_, &u64)| Some(bytes(bodies.get(lag)?) * count);
                finished.iter().filter_map(of_lag).sum()
            };
            anyhow::Ok(WaveRecord {
                needed_bytes: sum(|body| body.bytes),
                padding_bytes: sum(|body| body.padded_bytes - body.bytes),
                entries: library
                    .newest()
                    .map_or(0, |held| held.document.entries().len()),
                body_bytes,
                key_proof_bytes: (library.form == Form::Map)
                    .then(|| lists.key_proof_bytes())
                    .flatten(),
                ..record
            })
        };
        tokio::task::spawn_blocking(measure).await?
    }

    /// The lists fetched so far, in this form.
    async fn library(&self, form: Form) -> anyhow::Result<Arc<Library>> {
        let (lists, maps) = (self.lists.clone(), self.maps.clone());
        match form {
            Form::List => Ok(lists),
            Form::Map => {
                tokio::task::spawn_blocking(move || maps.add_maps_of(&lists).map(|()| maps)).await?
            }
        }
    }
}
