//! Fills the store from other servers. None of them is trusted.

mod gaps;
mod newest;
mod progress;
mod requests;
mod shared;
mod turns;
mod twins;
mod wants;

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, ensure};
use lanternway_format::{Digest, Document, Network, Trust, binary};
use lanternway_merge::{MERGE_VERSION, Merges};
use lanternway_net::{Endpoint, system_time};
use lanternway_protocol::{Evidence, message::Certificate};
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

/// Checks that `bytes` are worth keeping as the votes behind `list`: they are signed, the list names them, and no
/// upload is missing. Votes that merge to another list are kept too, since they are the proof of that.
///
/// Returns them without whatever their source has padded them with.
pub fn check_votes(
    network: &Arc<Network>,
    bytes: &[u8],
    list: &Document,
    parent: Option<&Document>,
) -> anyhow::Result<Vec<u8>> {
    let mut evidence = Evidence::decode(bytes).context("the evidence can't be read")?;
    let body = list.body();
    ensure!(
        evidence.votes_digest() == body.votes,
        "they are other votes"
    );
    let (trust, parent) = (
        Trust::behind(network.clone(), list, parent)?,
        parent.map(|it| &**it),
    );
    // Only what an authority has signed is worth the memory that opening it takes.
    evidence.check_votes(&trust, parent)?;
    // Votes have the format of their parent's version, which is the later one after an order back.
    let is_known = Merges::default().can_run(body.merge_version)
        && parent.is_none_or(|it| it.unverified_body().merge_version <= MERGE_VERSION);
    let mut named = BTreeSet::new();
    for vote in &evidence.votes {
        match vote.open(&trust, parent) {
            Ok(vote) => named.extend(vote.uploads),
            Err(error) if is_known => return Err(error.into()),
            Err(_) => {}
        }
    }
    // The merge isn't repeated, since they are kept whatever it gives.
    if is_known {
        let mut unmet = named.clone();
        keep_uploads(&mut evidence, |upload| unmet.remove(&upload));
        evidence.check_uploads(&trust, parent, named)?;
    } else {
        let mut seen = BTreeSet::new();
        keep_uploads(&mut evidence, |upload| seen.insert(upload));
        evidence.check_uploads(&trust, parent, BTreeSet::new())?;
        ensure!(
            named.is_subset(&seen),
            "an upload that they name is missing"
        );
    }
    Ok(binary::seal(&evidence))
}

/// Drops the other uploads, and the certificates that are left with none.
fn keep_uploads(evidence: &mut Evidence, mut is_needed: impl FnMut(Digest) -> bool) {
    evidence
        .certificates
        .retain_mut(|Certificate { batch, .. }| {
            let mut has_any = false;
            for (slot, upload) in batch.descriptors.iter_mut().zip(&batch.header.descriptors) {
                if !slot.is_empty() && is_needed(*upload) {
                    has_any = true;
                } else {
                    slot.clear();
                }
            }
            has_any
        });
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
