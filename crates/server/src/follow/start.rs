//! How an empty cache gets its first list, and the history that it needs in order to open.
//!
//! It asks for a [feed](crate::archive::Feed), follows referrals to a server that has room, and offers the bytes to
//! other empty caches as they come. Only they are ever sent unchecked bytes, and they blame nobody for false ones.
//! Whoever it is referred to may be a stranger, who sends nothing true. So after [`STRANGERS_TIME`]
//! a cache also asks the authorities for a bare snapshot, and after [`REFERRAL_TIME`] it is referred no more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt as _;
use lanternway_fetch::{Link, Rank, Reply, Search, SourceError};
use lanternway_format::admission::may_dial;
use lanternway_format::{Document, Period};
use lanternway_net::http::{self, HeaderMap};
use lanternway_net::wire::{self, REFERRAL_TIME};
use lanternway_net::{Endpoint, SentFrom};
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, sleep};

use super::{Answer, FEED_PATIENCE, Follower, Patience, limit_beside};
use crate::archive::{Head, Offer};

/// The last of 2,000 honest caches has its first list by then, so the authorities are still spared that crowd.
const STRANGERS_TIME: Duration = Duration::from_secs(10);
/// More than two of the longest round trips, which a prompt answer takes.
const REFERRAL_STEP: Duration = Duration::from_millis(750);
/// Several times the depth of a tree of honest caches.
const MAX_REFERRALS: usize = 32;
/// For so long a cache that was referred takes its older history from caches alone. Each has as much of it as a
/// snapshot or more, so the authorities would otherwise be spared nothing.
const HISTORY_TIME: Duration = Duration::from_hours(1);

/// How far the start has come.
#[derive(Default)]
pub(super) struct Start {
    /// An authority takes no feed, since it serves nothing that it hasn't stored.
    is_allowed: bool,
    /// When it first had to rely on a feed that isn't an authority's, or got a false one.
    began: Option<Instant>,
    /// Those whose feeds were no good.
    failed: BTreeSet<Endpoint>,
    /// The cache that it was referred to, and took its list from.
    feeder: Option<(Endpoint, Instant)>,
    /// The deltas that came with the list, by the period of their base.
    parents: BTreeMap<Period, Bytes>,
    /// It lasts until the archive has all that is in it.
    offer: Option<Offer>,
}

impl Follower {
    /// Whether a cache that is empty should ask for a feed.
    pub(super) fn wants_feed(&self) -> bool {
        let start = self.start();
        start.is_allowed && (start.began).is_none_or(|began| began.elapsed() < REFERRAL_TIME)
    }

    pub(super) fn allow_feed(&self) {
        self.start().is_allowed = true;
    }

    /// Asks the authorities for a bare snapshot once strangers have had their time. It runs beside the requests for
    /// feeds, since a stranger who trickles can hold all of those.
    pub(super) async fn bypass_strangers(&self, link: &Link) -> Document {
        let spent = || self.start().began.map_or(Duration::ZERO, |it| it.elapsed());
        while spent() < STRANGERS_TIME {
            sleep(STRANGERS_TIME.saturating_sub(spent())).await;
        }
        let mut search = Search::new(|source| {
            async move {
                let document = self.ask_after(link, &source, None, Patience::None).await?;
                self.accept_newest(&source, document)
            }
            .boxed()
        });
        loop {
            let mut order = self.authorities();
            order.shuffle(&mut self.rng());
            let found = match search.pass(order, FEED_PATIENCE, true).await {
                None => search.rest(FEED_PATIENCE).await,
                found => found,
            };
            if let Some((_, document)) = found {
                return document;
            }
        }
    }

    /// Asks an authority or a fallback for a feed, and then whomever that refers it to.
    pub(super) async fn ask_for_feed(
        &self,
        link: &Link,
        root: &Endpoint,
        patience: Patience,
    ) -> Answer {
        link.room(Rank::Anyone).await;
        let Some(mut transfer) = link
            .begin(Rank::Anyone, || self.find_feed(root, patience))
            .await?
        else {
            return Ok(None);
        };
        let (source, headers) = (
            transfer.reply.source.clone(),
            transfer.reply.headers.clone(),
        );
        // A slow link would only be given a second copy.
        if !self.authorities().contains(&source) {
            self.start().began.get_or_insert_with(Instant::now);
        }
        let list_bytes = wire::number(&headers, &wire::LIST_BYTES);
        let oldest = Period(wire::number(&headers, &wire::PERIOD).unwrap_or(0));
        let limit_bytes = list_bytes.map_or(usize::MAX, |it| limit_beside(it as usize));
        let offer =
            (transfer.reply.length()).map(|it| self.archive.offer(Head::read(&headers, it)));
        let checked = async {
            let pass_on = |so_far: &[u8]| offer.iter().for_each(|it| it.grow_to(so_far));
            let mut rest = transfer
                .read(limit_bytes.min(2 * wire::MAX_UPDATE_BYTES), pass_on)
                .await?;
            let lengths = Head::read(&headers, rest.len()).parts;
            let mut parts = lengths.into_iter().map(|length| rest.split_to(length));
            let snapshot = parts.next().expect("there is a part");
            let base_of = |delta: &Bytes| lanternway_codec::peek(delta).ok()?.base;
            let parents = parts.filter_map(|it| Some((base_of(&it)?, it))).collect();
            let is_recent = |it: &Document| it.period() >= oldest;
            Ok((
                self.check(snapshot, None, limit_bytes, is_recent).await?,
                parents,
            ))
        };
        let (document, parents) = checked.await.inspect_err(|error: &SourceError| {
            tracing::info!(
                "no first list from {source}, which may have been passing on another's: {error}"
            );
            let start = &mut *self.start();
            start.failed.insert(source.clone());
            start.began.get_or_insert_with(Instant::now);
        })?;
        let start = &mut *self.start();
        (start.parents, start.offer) = (parents, offer);
        start.feeder = (source != *root).then(|| (source, Instant::now()));
        Ok(Some(document))
    }

    /// Goes down the tree of referrals. The reply gets the root's word on the list, in place of a stranger's.
    async fn find_feed(
        &self,
        root: &Endpoint,
        patience: Patience,
    ) -> Result<Option<Reply>, SourceError> {
        let referral = match self.open_feed(root, patience).await {
            Err(SourceError::Busy(referral)) => referral,
            answer => return answer,
        };
        self.start().began.get_or_insert_with(Instant::now);
        let mut search = Search::new(|source: Endpoint| {
            async move { self.open_feed(&source, Patience::None).await }.boxed()
        });
        let (mut untried, mut tried) = (self.referred_by(&referral), BTreeSet::new());
        while tried.len() < MAX_REFERRALS && !(untried.is_empty() && search.open.is_empty()) {
            let found = match untried.pop() {
                Some(next) if !tried.insert(next.clone()) => continue,
                Some(next) => search.ask(next, REFERRAL_STEP, true).await,
                None => search.rest(REFERRAL_STEP).await,
            };
            if let Some((_, mut reply)) = found {
                for name in [wire::PERIOD, wire::LIST_BYTES] {
                    reply.headers.remove(&name);
                    (reply.headers)
                        .extend(referral.get(&name).map(|it| (name.clone(), it.clone())));
                }
                return Ok(Some(reply));
            }
            for failure in std::mem::take(&mut search.failures).into_values() {
                if let SourceError::Busy(further) = failure {
                    untried.extend(self.referred_by(&further));
                }
            }
        }
        Err(SourceError::Busy(referral))
    }

    async fn open_feed(
        &self,
        source: &Endpoint,
        patience: Patience,
    ) -> Result<Option<Reply>, SourceError> {
        let (path, patience) = patience.for_next(Period(0));
        let own = self.own_address.as_ref().and_then(Endpoint::socket_addr);
        let claim = own.map_or_else(|| "none".into(), |it| it.to_string());
        let mut request = http::get(&path);
        (request.headers_mut()).insert(wire::STARTER, claim.try_into().expect("printable ASCII"));
        let transport = SentFrom(own.map(|it| it.ip()), &*self.transport);
        lanternway_fetch::open(&transport, source, request, patience).await
    }

    /// The one to ask first comes last.
    fn referred_by(&self, referral: &HeaderMap) -> Vec<Endpoint> {
        let network = self.trust().network().clone();
        let admitted = wire::hints(referral).filter(|it| may_dial(*it, &network));
        let mut caches = Vec::from_iter(admitted.map(Endpoint::from));
        caches.retain(|it| {
            Some(it) != self.own_address.as_ref() && !self.start().failed.contains(it)
        });
        caches.reverse();
        caches
    }

    /// The parent of `child`, if it came with the first list.
    pub(super) async fn fed_parent(&self, child: &Document) -> Option<Document> {
        let delta = self.start().parents.remove(&child.period())?;
        let is_parent = |it: &Document| Some(it.id()) == child.body().parent;
        let parent = self.check(
            delta,
            Some(child),
            limit_beside(crate::archive::longer_text_bytes(child)),
            is_parent,
        );
        parent.await.inspect_err(|_| self.end_feed()).ok()
    }

    pub(super) fn end_feed(&self) {
        let start = &mut *self.start();
        (start.parents, start.offer) = Default::default();
    }

    /// Whom to ask for older documents. `are_urgent` says that clients are waiting for them.
    pub(super) fn history_sources(&self, are_urgent: bool) -> Vec<Endpoint> {
        let mut order = self.sources().search(&mut self.rng());
        let feeder = self.start().feeder.clone();
        if let Some((feeder, _)) = feeder.filter(|it| !are_urgent && it.1.elapsed() < HISTORY_TIME)
        {
            let authorities = self.authorities();
            order.retain(|it| *it != feeder && !authorities.contains(it));
            order.insert(0, feeder);
        }
        order
    }

    fn start(&self) -> MutexGuard<'_, Start> {
        self.start.lock().expect("no panic under the lock")
    }
}
