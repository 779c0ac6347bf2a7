//! Looks for twins among the lists that a source published while the archive wasn't watching it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use lanternway_fetch::{SourceError, open_patiently, rebuild};
use lanternway_format::{DocumentId, Period, Trust};
use lanternway_net::http::{
    self, HttpError,
    header::{HeaderValue, RANGE},
};
use lanternway_net::{Endpoint, wire};
use lanternway_server::LONG_HISTORY_DOCUMENTS;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{download, gaps::fetch_list, keep, shared::Shared};
use crate::locked;

/// The end of a list's text that is asked for. It has every signature of fifteen seats.
const TAIL_BYTES: usize = 4096;

/// `known` has the periods whose lists the source has shown. Nothing of it is stored, so each start asks again.
pub async fn search(
    shared: &Shared,
    server: &Endpoint,
    known: &Mutex<BTreeSet<Period>>,
) -> Infallible {
    loop {
        let catalog = shared.store.catalog();
        let kept = catalog.lists().rev().take(LONG_HISTORY_DOCUMENTS);
        for list in Vec::from_iter(kept.skip(1).rev()) {
            if locked(known).contains(&list.period) {
                continue;
            }
            let compared = compare(shared, server, list).await;
            match &compared {
                Ok(None | Some(true)) => drop(locked(known).insert(list.period)),
                Ok(Some(false)) => {}
                Err(error) => tracing::debug!("{server}, asked for a twin: {error:#}"),
            }
            // The source must rebuild an old list for each answer, unless it has none.
            if !matches!(compared, Ok(None)) {
                sleep(shared.tick()).await;
            }
        }
        let oldest = catalog.lists().nth_back(LONG_HISTORY_DOCUMENTS);
        locked(known).retain(|it| oldest.is_none_or(|oldest| *it > oldest.period));
        sleep(shared.tick()).await;
    }
}

/// Fetches the twin that a source served and has since replaced, whenever it has a new one.
pub async fn fetch_replaced(shared: &Shared, server: &Endpoint) -> Infallible {
    let mut taken = None;
    loop {
        let pause = match take_replaced(shared, server, &mut taken).await {
            Ok(true) => shared.store.network().schedule().length,
            Ok(false) => shared.tick(),
            Err(error) => {
                tracing::debug!("{server}, asked for a twin that it has replaced: {error:#}");
                shared.store.network().schedule().length
            }
        };
        sleep(pause).await;
    }
}

/// Returns whether nothing is left to do. `taken` is what the source called the last that was stored.
async fn take_replaced(
    shared: &Shared,
    server: &Endpoint,
    taken: &mut Option<HeaderValue>,
) -> anyhow::Result<bool> {
    let Some(newest) = shared.store.catalog().newest() else {
        return Ok(false);
    };
    let head = open_patiently(server, http::get(wire::SPLIT_PATH)).await?;
    let named = head.and_then(|it| it.headers.get(wire::PERIOD).cloned());
    if named.is_none() || named == *taken {
        return Ok(true);
    }
    let snapshot = download(
        shared,
        server,
        wire::SPLIT_PATH,
        wire::MAX_UPDATE_BYTES,
        |_| true,
    );
    let snapshot = snapshot.await?.context("it no longer has it")?;
    let _turn = shared.decoding.lock().await;
    block_in_place(|| {
        let trust = Trust::new(shared.store.network().clone());
        let twin = trust.verify(rebuild(None, &snapshot, usize::MAX)?)?;
        // A later list would become the newest, without the checks that a client makes of that.
        ensure!(
            twin.period() <= newest.period,
            "it is later than the newest list"
        );
        if keep(shared, &twin) {
            *taken = named;
        }
        Ok(true)
    })
}

/// Returns whether the store now has the source's list of that period, if there is one.
async fn compare(
    shared: &Shared,
    server: &Endpoint,
    list: DocumentId,
) -> anyhow::Result<Option<bool>> {
    match has_same(shared, server, list).await? {
        Some(false) => fetch_list(shared, server, list.period, "", |_| true).await,
        same_or_none => Ok(same_or_none),
    }
}

/// Whether the source's list of that period is shown to be this one. `None` if it has none.
///
/// Sources differ in whose signatures they have, but any two quorums share some, and a server keeps none that isn't
/// for its list. So the end of its text tells as much as the whole.
pub async fn has_same(
    shared: &Shared,
    server: &Endpoint,
    list: DocumentId,
) -> anyhow::Result<Option<bool>> {
    let mut request = http::get(&wire::document_path(list.period.0));
    (request.headers_mut()).insert(RANGE, format!("bytes=-{TAIL_BYTES}").parse()?);
    let Some(mut reply) = open_patiently(server, request).await? else {
        return Ok(None);
    };
    let theirs = match reply.read(TAIL_BYTES, |_| true).await {
        // It has ignored the range.
        Err(SourceError::Http(HttpError::TooLarge { .. })) => return Ok(Some(false)),
        tail => signature_lines(&tail?),
    };
    let mut known = shared.signatures.0.lock().await;
    if !known.contains_key(&list) {
        let text = block_in_place(|| Some(shared.store.list(list)?.to_text()));
        let text = text.context("the archive has lost a list")?;
        if known.len() == LONG_HISTORY_DOCUMENTS {
            known.pop_first();
        }
        known.insert(
            list,
            signature_lines(&text[text.len().saturating_sub(TAIL_BYTES)..]),
        );
    }
    Ok(Some(!known[&list].is_disjoint(&theirs)))
}

/// The first line may be only the end of one, which could say anything.
fn signature_lines(tail: &[u8]) -> BTreeSet<Vec<u8>> {
    let lines = tail.split(|byte| *byte == b'\n').skip(1);
    (lines
        .filter(|line| line.starts_with(b"signature "))
        .map(Vec::from))
    .collect()
}
