//! Getting the documents that clients start from, before the wave and outside its counts.
//!
//! They come as a cache gets its own history: the newest, then each parent as a delta from its child.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, ensure};
use lanternway_format::{Form, Period};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::wire::{BEFORE_PREFIX, NOW_QUERY};
use lanternway_net::{Tcp, wire};
use rand::seq::IndexedRandom;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::library::{Held, Library};

/// How many caches are asked for one document.
const TRIES: u32 = 20;
/// How many of them must lack it before it is taken not to exist.
const DENIALS: u32 = 3;
const PAUSE: Duration = Duration::from_millis(250);
const HEAD_TIMEOUT: Duration = Duration::from_millis(1500);
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Deltas over up to this many periods are verified before the wave. Others are verified when they first come.
const MAX_REHEARSED_LAG: u64 = 48;

pub(crate) struct Preloader {
    library: Arc<Library>,
    caches: Vec<SocketAddr>,
    /// The cache that gave the last document. It is asked until it fails, since others may be bad.
    helpful: Mutex<Option<SocketAddr>>,
}

impl Preloader {
    pub fn new(library: Arc<Library>, caches: Vec<SocketAddr>) -> Self {
        Self {
            library,
            caches,
            helpful: Mutex::default(),
        }
    }

    /// Fetches the documents that were in use in the `held` periods, and the last before `period`.
    pub async fn fill(&self, held: &BTreeSet<Period>, period: Period) -> anyhow::Result<()> {
        let newest = self.library.newest();
        if newest.as_deref().map(Held::period) < Some(period.previous()) {
            self.insist(&next_path(newest.as_deref()), newest).await;
        }
        let is_lacking = |period: &&Period| {
            self.library
                .at_or_before(**period)
                .is_none_or(|held| held.period() != **period)
        };
        let oldest = held.iter().find(is_lacking).unwrap_or(&Period(u64::MAX));
        let mut child = self.library.newest();
        while let Some(held) = child.filter(|held| held.period() > *oldest) {
            let Some(parent) = held.document.body().parent else {
                break;
            };
            child = self.library.at_or_before(parent.period);
            if child.as_deref().map(Held::period) != Some(parent.period) {
                child = self.insist(&before_path(held.period()), Some(held)).await;
                child = child.filter(|child| child.period() == parent.period);
            }
        }
        ensure!(
            period.0 <= 1 || self.library.at_or_before(period.previous()).is_some(),
            "no cache gave a document from before period {period}, so no client can be warm"
        );
        Ok(())
    }

    /// Verifies the likely replies of `period` once it is published, so that doing so in the wave
    /// doesn't make the generator late. They are encoded here: fetching them would warm caches up.
    pub async fn rehearse(
        self: Arc<Self>,
        library: Arc<Library>,
        held: BTreeSet<Period>,
        period: Period,
    ) -> anyhow::Result<()> {
        let target = loop {
            match self.library.newest() {
                Some(newest) if newest.period() >= period => break newest,
                newest => drop(self.fetch(&next_path(newest.as_deref()), newest).await),
            }
            tokio::time::sleep(self.library.network.schedule().length / 120).await;
        };
        let verify_each = move || {
            if library.form == Form::Map {
                library.add_maps_of(&self.library)?;
            }
            let target = library
                .at_or_before(target.period())
                .context("the list has no map")?;
            let bases = held
                .range(Period(period.0.saturating_sub(MAX_REHEARSED_LAG))..)
                .rev();
            let bases = bases.filter_map(|old| library.at_or_before(*old));
            for base in [None].into_iter().chain(bases.map(Some)) {
                let held = base.as_ref().map(|base| &*base.document);
                let bytes = lanternway_codec::encode_lean(held, &target.document);
                let update = library.verify(base.as_deref(), bytes.into());
                update.map_err(anyhow::Error::msg)?;
            }
            Ok(())
        };
        spawn_blocking(verify_each).await?
    }

    async fn insist(&self, path: &str, base: Option<Arc<Held>>) -> Option<Arc<Held>> {
        let mut denials = 0;
        for _ in 0..TRIES {
            match self.fetch(path, base.clone()).await {
                Ok(Some(held)) => return Some(held),
                Ok(None) if denials + 1 == DENIALS => break,
                Ok(None) => denials += 1,
                Err(error) => {
                    tracing::debug!("{path}: {error:#}");
                    tokio::time::sleep(PAUSE).await;
                }
            }
        }
        None
    }

    /// Asks a cache, over a path that isn't shaped, and keeps what it sends.
    async fn fetch(
        &self,
        path: &str,
        base: Option<Arc<Held>>,
    ) -> anyhow::Result<Option<Arc<Held>>> {
        let helpful = self.helpful().take();
        let any = || self.caches.choose(&mut rand::rng()).copied();
        let cache = helpful.or_else(any).context("no caches")?;
        let reply = timeout(
            HEAD_TIMEOUT,
            http::send(&Tcp, &cache.into(), http::get(path)),
        )
        .await??;
        if matches!(
            reply.status(),
            StatusCode::NO_CONTENT | StatusCode::NOT_FOUND
        ) {
            return Ok(None);
        }
        ensure!(
            reply.status() == StatusCode::OK,
            "{cache} answered {}",
            reply.status()
        );
        let update = timeout(
            BODY_TIMEOUT,
            reply.into_body().collect(wire::MAX_UPDATE_BYTES),
        )
        .await??;
        let library = self.library.clone();
        // Servers ask by these paths, so the reply has an annex, which no client needs.
        let add = move || {
            library.add(Held::apply(
                base.as_deref(),
                lanternway_codec::lean_part(&update)?,
            )?)
        };
        let held = spawn_blocking(add).await??;
        *self.helpful() = Some(cache);
        Ok(Some(held))
    }

    fn helpful(&self) -> MutexGuard<'_, Option<SocketAddr>> {
        self.helpful.lock().expect("no holder panics")
    }
}

fn next_path(held: Option<&Held>) -> String {
    let held = held.map_or(0, |held| held.period().0);
    format!("{}?{NOW_QUERY}", wire::next_path(held))
}

pub(crate) fn before_path(child: Period) -> String {
    format!("{BEFORE_PREFIX}{child}")
}
