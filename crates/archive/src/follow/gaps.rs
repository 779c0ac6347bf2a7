//! Fetches from one source all that the store lacks behind its newest list.

use std::convert::Infallible;

use anyhow::{Context, ensure};
use lanternway_format::limits::MAX_ANNEX_BYTES;
use lanternway_format::{MAX_DOCUMENT_BYTES, Period, Trust, UnverifiedDocument};
use lanternway_net::Endpoint;
use lanternway_net::wire::{self, BEFORE_PREFIX, EVIDENCE_PREFIX, MAX_UPDATE_BYTES};
use lanternway_protocol::check_votes;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{
    Want, download, keep,
    reports::Account,
    shared::{Shared, UPKEEP_PAUSE},
};
use crate::MAX_VOTES_BYTES;

pub async fn fill(shared: &Shared, server: &Endpoint, is_named: bool) -> Infallible {
    loop {
        if !ask_for_all(shared, server, is_named).await {
            // At random, so that it isn't always the same source that is asked first.
            sleep(shared.tick().min(2 * UPKEEP_PAUSE).mul_f64(rand::random())).await;
        }
    }
}

/// Returns whether it stopped early, because there may be something more urgent by now.
async fn ask_for_all(shared: &Shared, server: &Endpoint, is_named: bool) -> bool {
    let start = Instant::now();
    let due = shared.progress().due(server, start);
    for gap in due {
        let want = gap.want;
        if !shared.progress().begin(gap, server, Instant::now()) {
            continue;
        }
        let met = |is_whole| shared.progress().note_met(server, is_whole, Instant::now());
        let overtaken = async {
            until_met(shared, want).await;
            met(false);
            Ok(Some(true))
        };
        let mut fetched = tokio::select! {
            fetched = fetch_of_either_twin(shared, server, want, is_named) => fetched,
            fetched = overtaken => fetched,
        };
        if matches!((&fetched, want), (Ok(None), Want::ParentOf(_))) && is_named {
            fetched = fetch_across_hole(shared, server, want.period()).await;
        }
        if matches!(fetched, Ok(Some(_))) {
            met(true);
        }
        let miss =
            |is_denial| (shared.progress()).note_miss(want, server, is_denial, Instant::now());
        match fetched {
            Ok(Some(true))
                if matches!(want, Want::VotesOf(_)) && start.elapsed() < shared.tick() => {}
            Ok(Some(true)) => return true,
            // The disk is full, so nothing else is worth fetching either.
            Ok(Some(false)) => sleep(shared.store.network().schedule().length / 2).await,
            Ok(None) => miss(true),
            Err(_) if shared.progress().take_call(server, Instant::now()) => return true,
            Err(error) => {
                tracing::debug!("{server}, asked for {want}: {error:#}");
                miss(false);
                sleep(shared.tick()).await;
            }
        }
        if gap.lists_left.is_none() && start.elapsed() >= shared.tick() {
            return true;
        }
    }
    false
}

/// Ends a download that another source has won, which would only fill the link.
async fn until_met(shared: &Shared, want: Want) {
    while !want.is_met(&shared.store.catalog()) {
        sleep(UPKEEP_PAUSE).await;
    }
}

/// Another archive may lack the same lists, and still have all that came before them.
async fn fetch_across_hole(
    shared: &Shared,
    server: &Endpoint,
    after_hole: Period,
) -> anyhow::Result<Option<bool>> {
    let Some(account) = Account::ask(server, after_hole).await? else {
        return Ok(None);
    };
    let is_lacking =
        |it: &Period| *it < after_hole && shared.store.catalog().of_period(*it).is_empty();
    match account.earlier.filter(is_lacking) {
        Some(period) => fetch(shared, server, Want::Skipped(period), "").await,
        None => Ok(None),
    }
}

/// Another archive gives what belongs to the second list of a period only by that list's digest.
async fn fetch_of_either_twin(
    shared: &Shared,
    server: &Endpoint,
    want: Want,
    is_named: bool,
) -> anyhow::Result<Option<bool>> {
    if let Want::VotesOf(list) | Want::ParentOf(list) = want
        && is_named
        && shared.store.catalog().of_period(list.period).len() > 1
        && let Ok(Some(is_stored)) = fetch(shared, server, want, &format!("/{}", list.digest)).await
    {
        return Ok(Some(is_stored));
    }
    fetch(shared, server, want, "").await
}

/// Returns whether it could be stored, if the server has it. The path ends in `suffix`.
async fn fetch(
    shared: &Shared,
    server: &Endpoint,
    want: Want,
    suffix: &str,
) -> anyhow::Result<Option<bool>> {
    let (store, network) = (&shared.store, shared.store.network());
    let held = |list| store.list(list).context("the archive has lost a list");
    let keep = |list| anyhow::Ok(keep(shared, &Trust::new(network.clone()).verify(list)?));
    let bytes_came = |bytes| {
        shared
            .progress()
            .note_bytes(want, server, bytes, Instant::now())
    };
    match want {
        Want::VotesOf(id) => {
            let path = format!("{EVIDENCE_PREFIX}{}{suffix}", id.period);
            let take = |votes: &[u8]| {
                let parent = store.catalog().parent(id).map(held).transpose()?;
                let votes = check_votes(network, votes, &held(id)?, parent.as_ref())?;
                Ok(shared
                    .note("store votes", store.add_votes(id, &votes))
                    .is_some())
            };
            let votes = download(shared, server, &path, MAX_VOTES_BYTES, bytes_came).await?;
            take_in_turn(shared, want, votes.as_deref(), take).await
        }
        Want::ParentOf(child) => {
            let path = format!("{BEFORE_PREFIX}{}{suffix}", child.period);
            let take = |delta: &[u8]| {
                let child = held(child)?;
                let parent = lanternway_codec::apply(&child, delta)?;
                let is_named = Some(parent.id()) == child.body().parent;
                // If it is signed and not the parent, it is worth all the more.
                let is_stored = keep(parent)?;
                ensure!(is_named, "it sent another list");
                Ok(is_stored)
            };
            let delta = download(shared, server, &path, MAX_UPDATE_BYTES, bytes_came).await?;
            take_in_turn(shared, want, delta.as_deref(), take).await
        }
        Want::Skipped(period) => fetch_list(shared, server, period, suffix, bytes_came).await,
    }
}

/// The same for whichever list the server has of a period.
pub async fn fetch_list(
    shared: &Shared,
    server: &Endpoint,
    period: Period,
    suffix: &str,
    bytes_came: impl Fn(usize) -> bool + Copy,
) -> anyhow::Result<Option<bool>> {
    let path = wire::document_path(period.0) + suffix;
    let text = download(shared, server, &path, MAX_DOCUMENT_BYTES, bytes_came).await?;
    // A copy, or a long annex would wait for the turn that its own list has.
    let Some(text) = text.map(|it| it.to_vec()) else {
        return Ok(None);
    };
    let path = wire::annex_path(period.0) + suffix;
    let annex = download(shared, server, &path, MAX_ANNEX_BYTES, bytes_came).await?;
    let _turn = shared.decoding.lock().await;
    block_in_place(|| {
        let list = UnverifiedDocument::parse(&text, &annex.unwrap_or_default())?;
        ensure!(list.period() == period, "it sent another list");
        let list = Trust::new(shared.store.network().clone()).verify(list)?;
        Ok(Some(keep(shared, &list)))
    })
}

/// Decodes one reply at a time, and none that another source has forestalled.
async fn take_in_turn(
    shared: &Shared,
    want: Want,
    reply: Option<&[u8]>,
    take: impl FnOnce(&[u8]) -> anyhow::Result<bool>,
) -> anyhow::Result<Option<bool>> {
    let Some(reply) = reply else {
        return Ok(None);
    };
    let _turn = shared.decoding.lock().await;
    if want.is_met(&shared.store.catalog()) {
        return Ok(Some(true));
    }
    block_in_place(|| take(reply).map(Some))
}
