//! Fills the store from other servers. None of them is trusted.

mod gaps;
mod newest;
mod progress;
mod requests;
mod shared;
mod turns;
mod twins;
mod wants;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use lanternway_format::{Document, Trust};
use lanternway_net::{Endpoint, system_time};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep};

use crate::{Store, locked};
pub(crate) use progress::Progress;
use requests::download;
pub(crate) use shared::{Replies, Shared, Signatures, tick};
pub(crate) use wants::Want;

/// Each source has a task, so that a slow one holds up no other.
pub(crate) async fn run(shared: Arc<Shared>, named: Vec<Endpoint>) -> Infallible {
    let (mut tasks, mut followed, mut learnt) = (JoinSet::new(), HashMap::new(), None);
    loop {
        let newest = shared.store.catalog().newest();
        if learnt != newest {
            let trust = block_in_place(|| newest_trust(&shared.store));
            learnt = trust.newest();
            shared.progress().trust = trust;
        }
        let wanted = shared.progress().sources();
        for server in &wanted {
            let start = || {
                let (one, other) = (
                    (shared.clone(), server.clone()),
                    (shared.clone(), server.clone()),
                );
                let is_named = named.contains(server);
                [
                    tasks.spawn(async move { newest::watch(&one.0, &one.1, is_named).await }),
                    tasks.spawn(async move { gaps::fill(&other.0, &other.1, is_named).await }),
                ]
            };
            followed.entry(server.clone()).or_insert_with(start);
        }
        let former = followed.extract_if(|server, _| !wanted.contains(server));
        former
            .flat_map(|(_, tasks)| tasks)
            .for_each(|task| task.abort());
        if let Some(Err(ended)) = tasks.try_join_next() {
            assert!(ended.is_cancelled(), "{ended}");
        }
        sleep(shared.tick()).await;
    }
}

/// What a client knows that holds the store's newest list. Blocks.
fn newest_trust(store: &Store) -> Trust {
    let mut trust = Trust::new(store.network().clone());
    if let Some(newest) = store.catalog().newest().and_then(|id| store.list(id)) {
        trust.learn_at(&newest, system_time());
    }
    trust
}

/// Returns whether the list is stored now. Blocks.
fn keep(shared: &Shared, list: &Document) -> bool {
    let (held, period) = (
        shared.store.catalog().of_period(list.period()),
        list.period(),
    );
    if held.contains(&list.id()) {
        return true;
    }
    if !held.is_empty() {
        tracing::error!("two lists were signed for period {period}");
    }
    if shared
        .store
        .catalog()
        .newest()
        .is_some_and(|it| it.period > period)
    {
        *locked(&shared.filled_at) = Some(Instant::now());
    }
    (shared.note("store lists", shared.store.add(list))).is_some()
}
