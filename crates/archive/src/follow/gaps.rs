//! Fetches all that the store lacks behind its newest list.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, ensure};
use lanternway_format::limits::MAX_ANNEX_BYTES;
use lanternway_format::{
    DocumentId, MAX_DOCUMENT_BYTES, Network, Period, Trust, UnverifiedDocument,
};
use lanternway_net::wire::{self, BEFORE_PREFIX, EVIDENCE_PREFIX, MAX_UPDATE_BYTES};
use lanternway_net::{Backoff, Endpoint, system_time};
use lanternway_server::HISTORY_DOCUMENTS;
use rand::seq::SliceRandom;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{check_votes, get, keep, newest_trust, sources};
use crate::daemon::Shared;
use crate::{Catalog, MAX_VOTES_BYTES, PERIOD_PREFIX};

/// What nobody has is asked for less and less often, but never given up: another archive may come.
const LONGEST_RETRY_PERIODS: u32 = HISTORY_DOCUMENTS as u32;
/// A source that fails rests for this many times as long as its failure took, so silent ones cost little.
const REST_FACTOR: u32 = 20;
/// Of what an archive says of one period.
const MAX_ACCOUNT_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Want {
    VotesOf(DocumentId),
    ParentOf(DocumentId),
    /// The chain has no list of this period, but one may have been passed over.
    Skipped(Period),
}

impl Want {
    fn period(self) -> Period {
        match self {
            Self::VotesOf(list) | Self::ParentOf(list) => list.period,
            Self::Skipped(period) => period,
        }
    }
}

pub async fn fill_gaps(shared: Arc<Shared>, named: Vec<Endpoint>) -> Infallible {
    let (store, network) = (&shared.store, shared.store.network());
    let longest = network.schedule().length * LONGEST_RETRY_PERIODS;
    let retry = Backoff::new(shared.tick(), longest);
    let mut trust = Trust::new(network.clone());
    let mut tried: HashMap<Want, (Backoff, Instant)> = HashMap::new();
    let mut resting: HashMap<Endpoint, Instant> = HashMap::new();
    loop {
        let (catalog, now) = (store.catalog(), Instant::now());
        if trust.newest() != catalog.newest() {
            trust = block_in_place(|| newest_trust(store));
        }
        resting.retain(|_, until| *until > now);
        let mut servers = Vec::from_iter(sources(&trust, &named));
        servers.retain(|server| !resting.contains_key(server));
        servers.shuffle(&mut rand::rng());
        let is_due = |want: &Want| tried.get(want).is_none_or(|(_, due)| *due <= now);
        let Some(want) = wants(&catalog, network).find(is_due) else {
            shared.pause(Some(false)).await;
            continue;
        };

        let (mut is_stored, mut denials) = (None, 0);
        for server in servers {
            let asked = Instant::now();
            let mut fetched = fetch(&shared, &server, want).await;
            if matches!((&fetched, want), (Ok(None), Want::ParentOf(_))) && named.contains(&server)
            {
                fetched = fetch_across_hole(&shared, &server, want.period()).await;
            }
            match fetched {
                Ok(None) => denials += 1,
                Ok(found) => {
                    is_stored = found;
                    break;
                }
                Err(error) => {
                    tracing::debug!("{server}, asked for {want:?}: {error:#}");
                    resting.insert(server, asked + asked.elapsed() * REST_FACTOR);
                }
            }
        }
        match is_stored {
            Some(true) => drop(tried.remove(&want)),
            // The disk is full, so nothing else is worth fetching either.
            Some(false) => sleep(shared.tick()).await,
            None => {
                let (backoff, due) = tried.entry(want).or_insert((retry, now));
                let mut pause = backoff.pause(rand::random());
                if denials >= trust.committee().quorum() {
                    // Authorities soon have what is new, and never again what is old.
                    let age = system_time().since(network.schedule().cut(want.period()));
                    pause = pause.max(longest.min(age / 4));
                }
                *due = Instant::now() + pause;
            }
        }
    }
}

/// The newest first.
fn wants(catalog: &Catalog, network: &Network) -> impl Iterator<Item = Want> {
    let of_list = |list| match catalog.parent(list) {
        // Votes are differences from the parent, so nothing can be made of them without it.
        Some(parent) if !catalog.holds(parent) => Some(Want::ParentOf(list)),
        _ => (!catalog.has_votes(list)).then_some(Want::VotesOf(list)),
    };
    let skipped_by = |list: &DocumentId| {
        let after_parent = catalog.parent(*list).map_or(1, |it| it.period.next().0);
        let periods = after_parent..list.period.0;
        // An outage may be very long. Lists are signed around its ends, and in between there is no quorum.
        let ends =
            (periods.clone().rev().take(HISTORY_DOCUMENTS)).chain(periods.take(HISTORY_DOCUMENTS));
        ends.map(Period)
    };
    let is_open =
        |period: &Period| catalog.of_period(*period).is_empty() && !network.is_void(*period);
    let skipped = catalog.chain().iter().rev().flat_map(skipped_by);
    let lists = catalog.lists().rev().filter_map(of_list);
    lists.chain(skipped.filter(is_open).map(Want::Skipped))
}

/// Another archive may lack the same lists, and still have all that came before them.
async fn fetch_across_hole(
    shared: &Shared,
    server: &Endpoint,
    after_hole: Period,
) -> anyhow::Result<Option<bool>> {
    let path = format!("{PERIOD_PREFIX}{after_hole}");
    let Some(account) = get(server, &path, MAX_ACCOUNT_BYTES).await? else {
        return Ok(None);
    };
    let account: serde_json::Value = serde_json::from_slice(&account)?;
    let is_lacking =
        |it: &Period| *it < after_hole && shared.store.catalog().of_period(*it).is_empty();
    match account["earlier"].as_u64().map(Period).filter(is_lacking) {
        Some(period) => fetch(shared, server, Want::Skipped(period)).await,
        None => Ok(None),
    }
}

/// Returns whether it could be stored, if the server has it.
async fn fetch(shared: &Shared, server: &Endpoint, want: Want) -> anyhow::Result<Option<bool>> {
    let (store, network) = (&shared.store, shared.store.network());
    let held = |list| store.list(list).context("the archive has lost a list");
    let keep = |list| anyhow::Ok(keep(shared, &Trust::new(network.clone()).verify(list)?));
    match want {
        Want::VotesOf(id) => {
            let path = format!("{EVIDENCE_PREFIX}{}", id.period);
            let take = |votes: &[u8]| {
                let parent = store.catalog().parent(id).map(held).transpose()?;
                let votes = check_votes(network, votes, &held(id)?, parent.as_ref())?;
                Ok(shared
                    .note("store votes", store.add_votes(id, &votes))
                    .is_some())
            };
            let votes = get(server, &path, MAX_VOTES_BYTES).await?;
            block_in_place(|| votes.as_deref().map(take).transpose())
        }
        Want::ParentOf(child) => {
            let path = format!("{BEFORE_PREFIX}{}", child.period);
            let take = |delta: &[u8]| {
                let child = held(child)?;
                let parent = lanternway_codec::apply(&child, delta)?;
                let is_named = Some(parent.id()) == child.body().parent;
                // If it is signed and not the parent, it is worth all the more.
                let is_stored = keep(parent)?;
                ensure!(is_named, "it sent another list");
                Ok(is_stored)
            };
            let delta = get(server, &path, MAX_UPDATE_BYTES).await?;
            block_in_place(|| delta.as_deref().map(take).transpose())
        }
        Want::Skipped(period) => {
            let path = wire::document_path(period.0);
            let Some(text) = get(server, &path, MAX_DOCUMENT_BYTES).await? else {
                return Ok(None);
            };
            let annex = get(server, &wire::annex_path(period.0), MAX_ANNEX_BYTES).await?;
            block_in_place(|| {
                let list = UnverifiedDocument::parse(&text, &annex.unwrap_or_default())?;
                ensure!(list.period() == period, "it sent another list");
                keep(list).map(Some)
            })
        }
    }
}
