//! Asks a source for each new list. One copy would do, but a twin, or a list that will be passed over, may reach
//! only one of them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Mutex;

use anyhow::ensure;
use lanternway_fetch::{Rank, SourceError, open_patiently, rebuild};
use lanternway_format::{Digest, Document, DocumentId, Period, Trust, UnverifiedDocument};
use lanternway_net::http::{self, HttpError};
use lanternway_net::wire::{self, MAX_UPDATE_BYTES, NOW_QUERY};
use lanternway_net::{Backoff, Endpoint, system_time};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{beside, download, keep, twins};
use super::{requests::USUAL_REPLY_BYTES, shared::Shared};
use crate::locked;

/// Sources are seldom more than a few lists apart.
const REMEMBERED_REPLIES: usize = 16;

pub async fn watch(shared: &Shared, server: &Endpoint, is_named: bool) -> Infallible {
    let known = Mutex::default();
    let twins = async {
        // Another archive ignores ranges, and would send every list whole.
        if is_named {
            beside::copy(shared, server).await;
        }
        twins::search(shared, server, &known).await
    };
    tokio::select! {
        never = follow(shared, server, &known) => never,
        never = twins => never,
        never = twins::fetch_replaced(shared, server) => never,
    }
}

async fn follow(shared: &Shared, server: &Endpoint, known: &Mutex<BTreeSet<Period>>) -> Infallible {
    let retry = Backoff::new(shared.tick(), shared.store.network().schedule().length);
    // Not the newest, so that the server's first reply shows whether it has a twin of that.
    let mut seen = shared.store.catalog().chain().iter().copied().nth_back(1);
    let mut failures = 0_u32;
    loop {
        seen = seen.filter(|list| shared.store.catalog().holds(*list));
        let asked = system_time();
        let fetched = match seen {
            Some(_) => fetch_after(shared, server, seen).await,
            None => fetch_first(shared, server).await,
        };
        let is_done = match fetched {
            Ok(None) => true,
            Ok(Some(list)) => {
                let is_kept = shared.store.catalog().holds(list);
                seen = is_kept.then_some(list).or(seen);
                locked(known).extend(is_kept.then_some(list.period));
                is_kept
            }
            Err(error) => {
                if failures == 0 {
                    tracing::warn!("no list from {server}: {error:#}");
                }
                false
            }
        };
        (shared.progress().news).note(server, is_done.then_some(asked));
        failures = if is_done {
            0
        } else {
            failures.saturating_add(1)
        };
        sleep(retry.after(failures).current()).await;
    }
}

/// A list of the archive's latest period if the server shows that it has that too, and otherwise the server's newest.
async fn fetch_first(shared: &Shared, server: &Endpoint) -> anyhow::Result<Option<DocumentId>> {
    let (link, same) = (&shared.replies.snapshots, &Mutex::new(None));
    let rank = match shared.progress().is_chosen(server) {
        true => Rank::Chosen,
        false => Rank::Anyone,
    };
    let open = || async move {
        link.room(rank).await;
        // After a split it may have either.
        let catalog = shared.store.catalog();
        let held = (catalog.newest()).map_or_else(Vec::new, |it| catalog.of_period(it.period));
        for list in held {
            if let Ok(Some(true)) = twins::has_same(shared, server, list).await {
                shared.progress().note_offer(server, list.period);
                *locked(same) = Some(list);
                return Ok(None);
            }
        }
        open_patiently(server, http::get(&path_after(None))).await
    };
    let Some(mut transfer) = link.begin(rank, open).await? else {
        return Ok(*locked(same));
    };
    match transfer.read(USUAL_REPLY_BYTES, |_| {}).await {
        Err(SourceError::Http(HttpError::TooLarge { .. })) => {
            fetch_after(shared, server, None).await
        }
        snapshot => take(shared, server, None, &snapshot?).await.map(Some),
    }
}

/// The server's newest list, if that is after `base`. It is stored, unless the disk has failed.
async fn fetch_after(
    shared: &Shared,
    server: &Endpoint,
    mut base: Option<DocumentId>,
) -> anyhow::Result<Option<DocumentId>> {
    loop {
        let path = path_after(base);
        let Some(delta) = download(shared, server, &path, MAX_UPDATE_BYTES, |_| true).await? else {
            return Ok(None);
        };
        match take(shared, server, base, &delta).await {
            // It may hold a twin of the base.
            Err(error) if error.is::<SourceError>() && base.take().is_some() => {}
            list => return list.map(Some),
        }
    }
}

fn path_after(base: Option<DocumentId>) -> String {
    format!(
        "{}?{NOW_QUERY}",
        wire::next_path(base.map_or(0, |base| base.period.0))
    )
}

/// Rebuilds, checks and stores a list, unless another source has sent the same but for the signatures.
async fn take(
    shared: &Shared,
    server: &Endpoint,
    base: Option<DocumentId>,
    reply: &[u8],
) -> anyhow::Result<DocumentId> {
    let common_bytes = lanternway_codec::signatures_offset(reply).unwrap_or(reply.len());
    let (name, decoded) = (
        (base, Digest::of(&reply[..common_bytes])),
        &shared.replies.decoded,
    );
    let _turn = shared.decoding.lock().await;
    let known = (locked(decoded).iter()).find_map(|(it, list)| (*it == name).then_some(*list));
    if let Some(list) = known.filter(|list| shared.store.catalog().holds(*list)) {
        shared.progress().note_offer(server, list.period);
        return Ok(list);
    }
    block_in_place(|| {
        let base = base.and_then(|base| shared.store.list(base));
        let list = verify(shared, server, rebuild(base.as_deref(), reply, usize::MAX)?)?;
        keep(shared, &list);
        let mut decoded = locked(decoded);
        decoded.push_front((name, list.id()));
        decoded.truncate(REMEMBERED_REPLIES);
        Ok(list.id())
    })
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
