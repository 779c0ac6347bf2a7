//! An authority asks the fallback caches at its start, in case every peer has lost its disk too.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt as _, stream};
use lanternway_format::{Document, Network, Period};
use lanternway_net::Endpoint;
use tokio::time::{Instant, sleep};

use super::{Follower, Patience, period_of};
use crate::{Archive, Gate};

const CACHES_AT_ONCE: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long a host with no document waits for silent caches, or half a period if less.
const MAX_WAIT: Duration = Duration::from_secs(120);

/// Gives `found` each document of the fallback caches that is newer than the archive's and than
/// the last one found. Stores nothing.
///
/// Silent caches are asked again only while there is no document at all.
pub async fn ask_fallbacks(network: Arc<Network>, archive: Archive, found: impl Fn(&Document)) {
    let schedule = *network.schedule();
    let give_up = Instant::now() + (schedule.length / 2).min(MAX_WAIT);
    // Before the second round, no document can list anything that the first wouldn't.
    let is_new = schedule.round_at(archive.now()) <= Period(1);
    let follower = Follower::new(network, archive, Gate::default(), None);
    let newest = Mutex::new(follower.learn_newest());
    let newest = || newest.lock().expect("no panic under the lock");
    let is_silent = async |cache: &Endpoint| {
        let held = newest().clone();
        let answer = follower
            .ask_after(cache, held.as_ref(), Patience::None)
            .await;
        if let Ok(Some(document)) = &answer {
            let mut newest = newest();
            if period_of(newest.as_ref()) < document.period() {
                found(newest.insert(document.clone()));
            }
        }
        answer.is_err()
    };
    let mut silent = follower.fallbacks();
    loop {
        let asked =
            stream::iter(silent).map(|cache| async { is_silent(&cache).await.then_some(cache) });
        let asked: Vec<_> = asked.buffer_unordered(CACHES_AT_ONCE).collect().await;
        silent = asked.into_iter().flatten().collect();
        let has_document = newest().is_some() || follower.archive.newest_period().is_some();
        if silent.is_empty() || has_document || is_new || Instant::now() >= give_up {
            return;
        }
        sleep(RETRY_INTERVAL).await;
    }
}
