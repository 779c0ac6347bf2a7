//! Looks for twins among the lists that a source published while the archive wasn't watching it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Mutex;

use anyhow::Context;
use lanternway_format::{DocumentId, Period};
use lanternway_net::{Endpoint, wire};
use lanternway_server::{HISTORY_DOCUMENTS, etag};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{gaps::fetch_list, requests::has_other};
use crate::{daemon::Shared, locked};

/// `known` has the periods whose lists the source has shown. Nothing of it is stored, so each start asks again.
pub async fn search(
    shared: &Shared,
    server: &Endpoint,
    known: &Mutex<BTreeSet<Period>>,
) -> Infallible {
    loop {
        let catalog = shared.store.catalog();
        let kept = catalog.lists().rev().take(HISTORY_DOCUMENTS);
        for list in Vec::from_iter(kept.skip(1).rev()) {
            if locked(known).contains(&list.period) {
                continue;
            }
            match compare(shared, server, list).await {
                Ok(true) => drop(locked(known).insert(list.period)),
                Ok(false) => {}
                Err(error) => tracing::debug!("{server}, asked for a twin: {error:#}"),
            }
            // The source must rebuild an old list for each answer.
            sleep(shared.tick()).await;
        }
        let oldest = catalog.lists().nth_back(HISTORY_DOCUMENTS);
        locked(known).retain(|it| oldest.is_none_or(|oldest| *it > oldest.period));
        sleep(shared.tick()).await;
    }
}

/// Returns whether the store now has the source's list of that period, if there is one.
async fn compare(shared: &Shared, server: &Endpoint, list: DocumentId) -> anyhow::Result<bool> {
    let path = wire::document_path(list.period.0);
    if !has_other(server, &path, &etag_of(shared, list).await?).await? {
        return Ok(true);
    }
    Ok(fetch_list(shared, server, list.period, |_| true).await? != Some(false))
}

async fn etag_of(shared: &Shared, list: DocumentId) -> anyhow::Result<String> {
    let mut etags = shared.etags.lock().await;
    if let Some(known) = etags.get(&list) {
        return Ok(known.clone());
    }
    let made = block_in_place(|| Some(etag(&shared.store.list(list)?.to_text())));
    let made = made.context("the archive has lost a list")?;
    etags.insert(list, made.clone());
    if etags.len() > HISTORY_DOCUMENTS {
        etags.pop_first();
    }
    Ok(made)
}
