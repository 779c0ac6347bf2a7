//! Fills the store from other servers. None of them is trusted.

mod beside;
mod gaps;
mod newest;
mod news;
mod progress;
mod reports;
mod requests;
mod shared;
mod turns;
mod twins;
mod wants;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use lanternway_format::Document;
use lanternway_net::Endpoint;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep};

use crate::locked;
pub(crate) use progress::Progress;
use requests::download;
pub(crate) use shared::Shared;
pub(crate) use wants::Want;

/// Each source has a task, so that a slow one holds up no other.
pub(crate) async fn run(shared: Arc<Shared>, named: Vec<Endpoint>) -> Infallible {
    let (mut tasks, mut followed, mut learnt) = (JoinSet::new(), HashMap::new(), None);
    loop {
        let newest = shared.store.catalog().newest();
        if learnt != newest {
            let list = block_in_place(|| shared.store.list(newest?));
            let mut progress = shared.progress();
            progress.learn(list.as_ref());
            learnt = progress.trust.newest();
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
