//! Asks every source for each new list. One copy would do, but a twin, or a list that will be passed over, may
//! reach only one of them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::ensure;
use lanternway_format::{Document, DocumentId, Trust, UnverifiedDocument};
use lanternway_net::wire::{self, MAX_UPDATE_BYTES, NOW_QUERY};
use lanternway_net::{Backoff, Endpoint, system_time};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use super::{get, keep, newest_trust, sources};
use crate::daemon::Shared;

/// Each source has a task, so that a slow one holds up no other.
pub async fn watch_all(shared: Arc<Shared>, named: Vec<Endpoint>) -> Infallible {
    let trust = watch::Sender::new(Trust::new(shared.store.network().clone()));
    let (mut tasks, mut watched) = (JoinSet::new(), HashMap::new());
    loop {
        if trust.borrow().newest() != shared.store.catalog().newest() {
            trust.send_replace(block_in_place(|| newest_trust(&shared.store)));
        }
        let wanted = sources(&trust.borrow(), &named);
        for server in &wanted {
            let watch = || tasks.spawn(watch(shared.clone(), server.clone(), trust.subscribe()));
            watched.entry(server.clone()).or_insert_with(watch);
        }
        let former = watched.extract_if(|server, _| !wanted.contains(server));
        former.for_each(|(_, task)| task.abort());
        if let Some(Err(ended)) = tasks.try_join_next() {
            assert!(ended.is_cancelled(), "{ended}");
        }
        sleep(shared.tick()).await;
    }
}

async fn watch(shared: Arc<Shared>, server: Endpoint, trust: watch::Receiver<Trust>) -> Infallible {
    let retry = Backoff::new(shared.tick(), shared.store.network().schedule().length);
    // Not the newest, so that the server's first reply shows whether it has a twin of that.
    let mut seen = shared.store.catalog().chain().iter().copied().nth_back(1);
    let mut failures = 0_u32;
    loop {
        let trust = trust.borrow().clone();
        seen = seen.filter(|list| shared.store.catalog().holds(*list));
        let is_done = match fetch_after(&shared, &server, seen, &trust).await {
            Ok(None) => true,
            Ok(Some(list)) => {
                let is_kept = block_in_place(|| keep(&shared, &list));
                seen = is_kept.then_some(list.id()).or(seen);
                is_kept
            }
            Err(error) => {
                if failures == 0 {
                    tracing::warn!("no list from {server}: {error:#}");
                }
                false
            }
        };
        failures = if is_done {
            0
        } else {
            failures.saturating_add(1)
        };
        sleep(retry.after(failures).current()).await;
    }
}

/// The server's newest list, if that is after `base`.
async fn fetch_after(
    shared: &Shared,
    server: &Endpoint,
    mut base: Option<DocumentId>,
    trust: &Trust,
) -> anyhow::Result<Option<Document>> {
    loop {
        let path = wire::next_path(base.map_or(0, |base| base.period.0));
        let Some(delta) = get(server, &format!("{path}?{NOW_QUERY}"), MAX_UPDATE_BYTES).await?
        else {
            return Ok(None);
        };
        let decoded = block_in_place(|| {
            let base = base.and_then(|base| shared.store.list(base));
            lanternway_codec::decode_within(base.as_deref(), &delta, usize::MAX)
        });
        match decoded {
            // It may hold a twin of the base.
            Err(_) if base.take().is_some() => {}
            list => return verify(list?, trust).map(Some),
        }
    }
}

/// The list of the latest period decides what the chain is. So one that would be that must pass as it would with a
/// client. An earlier one needs only its signatures, since it may be evidence.
fn verify(list: UnverifiedDocument, trust: &Trust) -> anyhow::Result<Document> {
    let (period, network) = (list.period(), trust.network());
    ensure!(
        period <= network.schedule().round_at(system_time()).next(),
        "its list of period {period} is ahead of this machine's clock"
    );
    if period > trust.newest_period() {
        return Ok(trust.verify(list)?);
    }
    Ok(Trust::new(network.clone()).verify(list)?)
}
