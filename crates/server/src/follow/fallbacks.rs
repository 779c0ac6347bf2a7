//! An authority asks the fallback caches at its start, in case every peer has lost its disk too.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt as _;
use lanternway_fetch::Search;
use lanternway_format::{Document, Network, Period};
use lanternway_net::Endpoint;
use tokio::time::Instant;

use super::{Follower, Patience, period_of};
use crate::{Archive, Gate};

/// What the fallback caches have told an authority.
#[derive(Debug)]
pub enum FallbackNews {
    /// It is newer than the archive's.
    Document(Document),
    /// There is none newer than the archive's: every fallback has said so, or the network is publishing.
    Nothing,
}

/// Asks the fallback caches for a newer document than the archive's, and stores nothing.
///
/// Silence and "busy" don't mean "I have nothing". So it goes on until it has a document and every
/// fallback has answered, or the archive has a document that was made after the start.
pub async fn ask_fallbacks(network: Arc<Network>, archive: Archive, tell: impl Fn(FallbackNews)) {
    let (schedule, started) = (*network.schedule(), Instant::now());
    // The clock may be corrected, so it is read anew each time. A document that is ahead of it shows only that it is slow.
    let against_start = |period: Period| {
        let now = archive.now();
        let first_round = schedule.round_at(now - started.elapsed());
        (period <= schedule.round_at(now).next()).then(|| period.cmp(&first_round))
    };
    let follower = Follower::new(network, archive.clone(), Gate::default(), None);
    let mut unheard = BTreeSet::from_iter(follower.fallbacks());
    if unheard.is_empty() {
        tell(FallbackNews::Nothing);
    }
    let (mut newest, mut found) = (archive.subscribe(), None::<Document>);
    while newest.borrow_and_update().and_then(against_start) != Some(Ordering::Greater) {
        let stored = follower.learn_newest();
        let newer = (found.clone()).filter(|it| it.period() > period_of(stored.as_ref()));
        // Any document lets an authority vote. So one that has none isn't given an old one while
        // a fallback that may have a newer is silent.
        let may_be_used = |it: &&Document| {
            stored.is_some()
                || unheard.is_empty()
                || against_start(it.period()) >= Some(Ordering::Equal)
        };
        if let Some(document) = newer.as_ref().filter(may_be_used) {
            tell(FallbackNews::Document(document.clone()));
        }
        let is_stored = newer.is_none();
        let held = newer.or(stored);
        if held.is_some() && unheard.is_empty() {
            // The authority may yet refuse what was found.
            if is_stored || newest.changed().await.is_err() {
                break;
            }
            continue;
        }
        tokio::select! {
            newer = follower.ask_unheard(held.as_ref(), &mut unheard, &tell) => found = newer.or(found),
            _ = newest.changed() => {}
        }
    }
    tell(FallbackNews::Nothing);
}

impl Follower {
    /// `None` once a document is held, and no fallback is left that may have a newer one.
    async fn ask_unheard(
        &self,
        held: Option<&Document>,
        unheard: &mut BTreeSet<Endpoint>,
        tell: &impl Fn(FallbackNews),
    ) -> Option<Document> {
        let link = &self.link();
        let mut search = Search::new(move |cache| {
            async move { (self.ask_after(link, &cache, held, Patience::None)).await }.boxed()
        });
        let mut told = None;
        loop {
            // One that had nothing may have found the list at another cache since.
            let order = match period_of(held) {
                Period(0) => self.fallbacks(),
                _ => unheard.iter().cloned().collect(),
            };
            let mut found = search.pass(order, Duration::ZERO, true).await;
            if found.is_none() {
                unheard.retain(|cache| !search.denials.contains(cache));
                match (held, unheard.is_empty()) {
                    (Some(_), true) => return None,
                    _ if told.replace(unheard.len()) != Some(unheard.len()) => {
                        report(unheard, tell);
                    }
                    _ => {}
                }
                found = search.rest(self.longest_retry()).await;
            }
            if let Some((cache, document)) = found {
                unheard.remove(&cache);
                return Some(document);
            }
        }
    }
}

fn report(unheard: &BTreeSet<Endpoint>, tell: &impl Fn(FallbackNews)) {
    if unheard.is_empty() {
        return tell(FallbackNews::Nothing);
    }
    let names = Vec::from_iter(unheard.iter().map(Endpoint::to_string)).join(", ");
    tracing::info!("these fallbacks haven't said what they have: {names}");
}
