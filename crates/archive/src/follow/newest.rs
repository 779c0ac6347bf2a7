//! Asks a source for each new list. One copy would do, but a twin, or a list that will be passed over, may reach
//! only one of them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Mutex;

use anyhow::ensure;
use lanternway_format::{Document, DocumentId, Period, Trust, UnverifiedDocument};
use lanternway_net::wire::{self, MAX_UPDATE_BYTES, NOW_QUERY};
use lanternway_net::{Backoff, Endpoint};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{download, keep, twins};
use crate::{daemon::Shared, locked};

pub async fn watch(shared: &Shared, server: &Endpoint, is_named: bool) -> Infallible {
    let known = Mutex::default();
    tokio::select! {
        never = follow(shared, server, &known) => never,
        // Another archive has no `etag`, and would send every list whole.
        never = twins::search(shared, server, &known), if !is_named => never,
    }
}

async fn follow(shared: &Shared, server: &Endpoint, known: &Mutex<BTreeSet<Period>>) -> Infallible {
    let retry = Backoff::new(shared.tick(), shared.store.network().schedule().length);
    // Not the newest, so that the server's first reply shows whether it has a twin of that.
    let mut seen = shared.store.catalog().chain().iter().copied().nth_back(1);
    let mut failures = 0_u32;
    loop {
        seen = seen.filter(|list| shared.store.catalog().holds(*list));
        let is_done = match fetch_after(shared, server, seen).await {
            Ok(None) => true,
            Ok(Some(list)) => {
                let is_kept = block_in_place(|| keep(shared, &list));
                seen = is_kept.then_some(list.id()).or(seen);
                locked(known).extend(is_kept.then_some(list.period()));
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
) -> anyhow::Result<Option<Document>> {
    loop {
        let path = wire::next_path(base.map_or(0, |base| base.period.0));
        let path = format!("{path}?{NOW_QUERY}");
        let Some(delta) = download(shared, server, &path, MAX_UPDATE_BYTES, |_| true).await? else {
            return Ok(None);
        };
        let decoded = block_in_place(|| {
            let base = base.and_then(|base| shared.store.list(base));
            lanternway_codec::decode_within(base.as_deref(), &delta, usize::MAX)
        });
        match decoded {
            // It may hold a twin of the base.
            Err(_) if base.take().is_some() => {}
            list => return verify(shared, server, list?).map(Some),
        }
    }
}

/// The list of the latest period decides what the chain is. So one that would be that must pass as it would with a
/// client. An earlier one needs only its signatures, since it may be evidence.
fn verify(
    shared: &Shared,
    server: &Endpoint,
    list: UnverifiedDocument,
) -> anyhow::Result<Document> {
    let (period, trust) = (list.period(), shared.progress().trust.clone());
    let list = if period > trust.newest_period() {
        trust.verify(list)?
    } else {
        Trust::new(trust.network().clone()).verify(list)?
    };
    let mut progress = shared.progress();
    progress.note_offer(server, period);
    ensure!(
        period <= progress.present(),
        "its list of period {period} is ahead of this machine's clock"
    );
    Ok(list)
}
