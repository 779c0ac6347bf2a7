//! Checks the stored votes again after each start, and any that parity brings back. The release that stored them may not
//! have been able to open them, and then can't have noticed that a liar had left out their uploads.

use std::convert::Infallible;
use std::sync::Arc;

use lanternway_format::{Document, DocumentId};
use lanternway_protocol::check_votes;
use lanternway_server::HISTORY_DOCUMENTS;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::Store;
use crate::follow::Shared;

/// After checking votes that only another archive could replace, it rests for so many times as long.
const REST: u32 = 19;

/// Those that the authorities can still replace come first, in the order in which they expire.
pub async fn run(shared: Arc<Shared>) -> Infallible {
    let (store, mut previous) = (&shared.store, None);
    let lists = Vec::from_iter(store.catalog().lists());
    let (older, recent) = lists.split_at(lists.len().saturating_sub(HISTORY_DOCUMENTS));
    for (lists, rest) in [(recent, 0), (older, REST)] {
        for &list in lists {
            check_restored(&shared).await;
            let turn = shared.decoding.lock().await;
            let start = Instant::now();
            previous = block_in_place(|| check(store, list, previous.as_ref()));
            drop(turn);
            sleep(start.elapsed() * rest).await;
        }
    }
    drop(previous);
    loop {
        check_restored(&shared).await;
        sleep(shared.tick()).await;
    }
}

async fn check_restored(shared: &Shared) {
    while let Some(list) = shared.store.take_unchecked() {
        let _turn = shared.decoding.lock().await;
        block_in_place(|| check(&shared.store, list, None));
    }
}

/// Returns the list, since the next is soonest rebuilt from it.
fn check(store: &Store, id: DocumentId, previous: Option<&Document>) -> Option<Document> {
    let votes = store.votes(id)?;
    let parent = match store.catalog().parent(id) {
        Some(parent) => Some(store.list_near(parent, previous)?),
        None => None,
    };
    let list = store.list_near(id, parent.as_ref())?;
    if let Err(error) = check_votes(store.network(), &votes, &list, parent.as_ref()) {
        tracing::error!(
            "the stored votes of period {} are asked for again: {error}",
            id.period
        );
        store.reject_votes(id);
    }
    Some(list)
}
