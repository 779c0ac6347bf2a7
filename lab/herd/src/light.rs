//! The light client: the real client's guards, sealing, hedging and retrying, without its decoding.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::pace::{Miss, Retries};
use lanternway_download::{self as download, Guards, Job, Receiver, Rejection, Watches};
use lanternway_format::Period;
use lanternway_net::{http, wire};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::Via;
use crate::assignment::Assignment;
use crate::library::{Held, Library, Update};
use crate::meter::Metered;
use crate::tally::{Effort, Ending};

/// As curl's `--retry` waits at first.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Downloads, and waits between misses, until the assignment's period or a later one is held.
pub(crate) async fn run(
    assignment: &Assignment,
    library: &Library,
    guards: &mut Guards,
    effort: &mut Effort,
) -> Ending {
    let (schedule, policy) = (library.network.schedule(), assignment.policy());
    let path = Arc::new(Metered(assignment.path.clone(), effort.meter.clone()));
    let mut rng = SmallRng::seed_from_u64(assignment.visit.seed);
    // It never sleeps.
    let watches = Watches::new(path.clone(), Default::default);
    let mut retries = Retries::default();
    let mut comparer = Comparer {
        library,
        base: assignment.held.clone(),
        newest: assignment.held.clone(),
        update: None,
    };
    loop {
        let newest = comparer.newest.clone();
        let (now, newest_period) = (assignment.now(), newest.as_deref().map(Held::period));
        let caches = (newest.as_ref()).map_or(&library.fallbacks, |held| &held.caches);
        let attempt = retries.next_try(schedule, caches, newest_period, now);
        let job = Job {
            base_digest: None,
            hinted: &[],
            starts_with_map: false,
            caches,
            base: comparer.base.as_deref().map(Held::period),
            newest: newest.as_deref().map(Held::period),
            form: library.form,
            held_bytes: 0,
            prefix: None,
            wanted: attempt.wanted,
            eventually: None,
            present: attempt.wanted,
            witnesses: attempt.witnesses,
            time_to_top: attempt.time_to_top,
            watches: Some(&watches),
            policy: &policy,
            seed: rng.random(),
        };
        let start = Instant::now();
        // Boxed, so that a client which waits for its next poll takes little memory.
        let report = Box::pin(download::run(job, guards, &*path, &mut comparer)).await;
        effort.add(&report);
        if let Some(update) = comparer
            .update
            .take_if(|update| update.target.period() >= assignment.period)
        {
            // A snapshot comes in ranges from several caches, so it has no one source.
            let source = report.source.filter(|_| update.via() == Via::Delta);
            return Ending {
                source: source.and_then(|cache| cache.socket_addr()),
                period: update.target.period(),
                held: update.held.clone(),
                via: update.via(),
                skipped_work: update.work,
                parts: report
                    .arrivals
                    .iter()
                    .map(|(time, bytes)| (start + *time, *bytes))
                    .collect(),
            };
        }
        if report.corroborated {
            comparer.base = comparer.newest.clone();
        }

        let now = assignment.now();
        let usable = report
            .held
            .is_some_and(|newest| schedule.check_usable(newest, now).is_ok());
        let retry = retries.handle_miss(
            schedule,
            attempt,
            Miss::of(&report),
            now,
            usable,
            rng.random(),
        );
        let _ = tokio::time::timeout(retry.since(now), watches.call()).await;
    }
}

/// Fetches the update as curl would: one plain request to one fallback, for as long as it takes.
pub(crate) async fn one_request(
    assignment: &Assignment,
    library: &Library,
    effort: &mut Effort,
) -> Ending {
    let fallbacks = library.network.fallbacks();
    let path = Metered(assignment.path.clone(), effort.meter.clone());
    let base = assignment.held.as_deref();
    let update_path = wire::update_path(base.map_or(0, |held| held.period().0));
    for url in fallbacks
        .iter()
        .cycle()
        .skip(assignment.visit.number as usize % fallbacks.len())
    {
        let fetch = async {
            let request = http::get(&wire::in_form(&update_path, library.form));
            let reply = http::send(&path, &url.parse()?, request).await?;
            let bytes = reply.into_body().collect(wire::MAX_UPDATE_BYTES).await?;
            library.verify(base, bytes).map_err(anyhow::Error::msg)
        };
        let update = fetch
            .await
            .ok()
            .filter(|update| update.target.period() >= assignment.period);
        effort.add_metered();
        if let Some(update) = update {
            return Ending {
                source: None,
                period: update.target.period(),
                held: update.held.clone(),
                via: update.via(),
                skipped_work: update.work,
                parts: vec![(Instant::now(), update.bytes.len() as u64)],
            };
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    std::future::pending().await
}

/// Compares an update with those that were verified. Only a new one is decoded.
struct Comparer<'a> {
    library: &'a Library,
    base: Option<Arc<Held>>,
    newest: Option<Arc<Held>>,
    /// What brought the newest.
    update: Option<Arc<Update>>,
}

impl Receiver for Comparer<'_> {
    fn check(&mut self, bytes: &Bytes, _: usize) -> Result<Period, Rejection> {
        let base = self.base.as_deref();
        let update = match self
            .library
            .find(base.map(Held::period), |update| update.bytes == bytes)
        {
            Some(update) => update,
            None => self.library.verify(base, bytes.clone())?,
        };
        let period = update.target.period();
        if Some(period) > self.newest.as_deref().map(Held::period) {
            (self.newest, self.update) = (Some(update.target.clone()), Some(update));
        }
        Ok(period)
    }
}
