//! Keeps an archive current, from sources that aren't trusted.

pub(crate) mod damaged;
pub(crate) mod fallbacks;
pub(crate) mod history;
pub(crate) mod sources;
mod start;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt as _, StreamExt as _};
use lanternway_fetch::{ANSWER_TIMEOUT, Link, Rank, Search, SourceError};
use lanternway_format::{Document, Network, Period, STALE_PERIODS, Timestamp, Trust};
use lanternway_net::wire::NOW_QUERY;
use lanternway_net::{Backoff, Endpoint, Tcp, Transport, http, wire};
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::archive::longer_text_bytes;
use crate::{Archive, Gate};
use sources::{Kind, Sources, glances, search_step};
use start::Start;

/// How long one source's word that it has a document counts against those that say there is none.
const CLAIM_LIFETIME: Duration = Duration::from_secs(30);
/// A whole snapshot gets this many steps of a search before another source is asked for it.
const SNAPSHOT_STEPS: u32 = 8;
/// How long an empty cache reads one body alone. A feed in a crowd needs about half of this, however short the period.
const FEED_PATIENCE: Duration = Duration::from_secs(8);
const SPARE_BYTES: usize = 1 << 20;
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_secs(30);

/// Keeps an archive current by asking other servers.
pub struct Follower {
    archive: Archive,
    gate: Gate,
    own_address: Option<Endpoint>,
    transport: Arc<dyn Transport>,
    rng: Mutex<StdRng>,
    trust: Mutex<Trust>,
    start: Mutex<Start>,
    /// Held while a body is checked. Several sources send the same one at once, and the first good copy ends the rest.
    checking: tokio::sync::Mutex<()>,
    /// Set once a whole search has found nothing newer, and a source has said so, or the clock did
    /// when the search began or ended.
    confirmed: watch::Sender<bool>,
    /// Set once another server has sent a document, or an authority has said that it has no newer.
    /// Until then only the clock says that the disk is current, and it may have stood still with it.
    has_heard: watch::Sender<bool>,
    /// Set once a whole search has ended with no document on its way, whether or not anyone answered.
    has_searched: watch::Sender<bool>,
    /// Set once it has asked for all the history that it lacked, whether or not that came.
    has_asked_for_history: watch::Sender<bool>,
}

type Answer = Result<Option<Document>, SourceError>;

/// Whether a source that has nothing newer should wait until it has.
#[derive(Clone, Copy)]
enum Patience {
    LongPoll,
    None,
}

impl Patience {
    /// The path that asks for what follows `held`, and how long the reply's head may take.
    fn for_next(self, held: Period) -> (String, Duration) {
        let path = wire::next_path(held.0);
        match self {
            Self::LongPoll => (path, wire::LONG_POLL + ANSWER_TIMEOUT),
            Self::None => (format!("{path}?{NOW_QUERY}"), ANSWER_TIMEOUT),
        }
    }
}

impl Follower {
    /// A follower that opens `gate` once it has caught up, and never asks `own_address`.
    pub fn new(
        network: Arc<Network>,
        archive: Archive,
        gate: Gate,
        own_address: Option<SocketAddr>,
    ) -> Self {
        Self {
            archive,
            gate,
            own_address: own_address.map(Endpoint::from),
            transport: Arc::new(Tcp),
            rng: StdRng::from_rng(&mut rand::rng()).into(),
            trust: Mutex::new(Trust::of_server(network)),
            start: Mutex::default(),
            checking: tokio::sync::Mutex::default(),
            confirmed: watch::Sender::new(false),
            has_heard: watch::Sender::new(false),
            has_searched: watch::Sender::new(false),
            has_asked_for_history: watch::Sender::new(false),
        }
    }

    /// Reaches other servers by `transport`, as a simulation must.
    #[must_use]
    pub fn over(self, transport: Arc<dyn Transport>) -> Self {
        Self { transport, ..self }
    }

    /// Draws its lots by `seed`, so that a test follows from that.
    #[cfg(feature = "testing")]
    #[must_use]
    pub fn seeded(self, seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed).into();
        Self { rng, ..self }
    }

    /// Follows new documents, and fetches the history behind them.
    pub async fn run(&self) -> Infallible {
        self.archive.doubt_clock();
        self.allow_feed();
        tokio::select! {
            biased;
            never = self.follow() => never,
            never = self.keep_history() => never,
        }
    }

    /// Waits until the archive has a document, or none is to be had soon. It must be [running](Self::run).
    pub async fn first_document(&self) {
        let (mut newest, mut has_searched) =
            (self.archive.subscribe(), self.has_searched.subscribe());
        if self.archive.now() >= self.archive.schedule().cut(Period(1)) {
            tokio::select! {
                biased;
                _ = newest.wait_for(Option::is_some) => {}
                _ = has_searched.wait_for(|it| *it) => {}
                () = sleep(2 * wire::REFERRAL_TIME) => {}
            }
        }
    }

    async fn follow(&self) -> Infallible {
        loop {
            let held = self.learn_newest();
            let link = held
                .as_ref()
                .map_or_else(|| Link::new(FEED_PATIENCE), |_| self.link());
            let sources = self.sources();
            let kinds = sources.waits(held.is_some(), &mut self.rng());
            let waits_on_authority = kinds.contains(&Kind::Authority);
            let waits = kinds
                .into_iter()
                .map(|kind| Box::pin(self.wait_on(&link, kind, &sources, held.as_ref())));
            let document = tokio::select! {
                biased;
                (document, ..) = select_all(waits) => document,
                Some(document) = self.glance(&link, &sources, held.as_ref()) => document,
                document = self.wait_when_overdue(&link, &sources, held.as_ref()), if !waits_on_authority => document,
                document = self.search_when_overdue(&link, &sources, held.as_ref()) => document,
                document = self.bypass_strangers(&link), if held.is_none() => document,
            };
            tracing::info!(period = document.period().0, digest = %document.digest(), "serving a new document");
            self.store_newest(document).await;
        }
    }

    async fn store_newest(&self, document: Document) {
        let before_doubt = self.archive.trust_before_doubt();
        let sure = before_doubt.clone().unwrap_or_else(|| self.trust().clone());
        if sure.doubts(&document, self.archive.now()) {
            (self.archive).note_doubt(document.period(), sure.committee().epoch());
        }
        self.archive.insert_copy(document).await;
        if before_doubt.is_some() {
            *self.trust() = sure;
        }
    }

    /// Long-polls one source of this kind after another, until one has something newer.
    async fn wait_on(
        &self,
        link: &Link,
        kind: Kind,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Document {
        let mut retry = Backoff::new(FIRST_RETRY, self.longest_retry());
        loop {
            let Some(source) = sources.pick(kind, &mut self.rng()) else {
                return pending().await;
            };
            let asked = Instant::now();
            let answer = self.ask_next(link, source, held, Patience::LongPoll);
            if let Ok(Some(document)) = answer.await {
                return document;
            }
            // Counted from the request, so a poll that ran its course is renewed at once.
            let pause = retry.pause(self.rng().random());
            sleep_until(asked + pause).await;
            if asked.elapsed() > wire::LONG_POLL / 2 + pause {
                retry.reset();
            }
        }
    }

    /// Searches are half a period apart, and the caches that it waits on may all be silent.
    async fn wait_when_overdue(
        &self,
        link: &Link,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Document {
        self.sleep_until_due(held).await;
        self.wait_on(link, Kind::Authority, sources, held).await
    }

    /// Until it has caught up, the next document is due at once.
    async fn sleep_until_due(&self, held: Option<&Document>) {
        let due = self.archive.schedule().deadline(period_of(held).next());
        // In parts, since a clock that is behind may be set right meanwhile.
        while self.is_caught_up() && self.archive.now() < due {
            sleep(due.since(self.archive.now()).min(self.longest_retry())).await;
        }
    }

    /// Asks other caches between the next document's cut and its deadline.
    async fn glance(
        &self,
        link: &Link,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Option<Document> {
        let (schedule, period) = (self.archive.schedule(), held?.period().next());
        let (cut, now) = (schedule.cut(period), self.archive.now());
        let times = glances(self.step(), schedule.deadline(period).since(cut));
        let ask = |time: Timestamp| async move {
            sleep(time.since(now)).await;
            let source = sources.pick(Kind::Cache, &mut self.rng())?;
            (self.ask_next(link, source, held, Patience::None).await).ok()?
        };
        let coming = times.map(|time| cut + time).filter(|time| *time > now);
        let mut asking = FuturesUnordered::from_iter(coming.map(ask));
        loop {
            if let Some(document) = asking.next().await? {
                return Some(document);
            }
        }
    }

    async fn search_when_overdue(
        &self,
        link: &Link,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Document {
        let schedule = self.archive.schedule();
        let step = self.step() * if held.is_some() { 1 } else { SNAPSHOT_STEPS };
        self.sleep_until_due(held).await;
        let began_current = self.holds_current();
        // The long polls have a step to bring what is due. If nothing is, only a search hears that.
        if !began_current {
            sleep(step).await;
        }
        let mut search = Search::new(move |source| {
            async move { (self.ask_next(link, &source, held, Patience::None)).await }.boxed()
        });
        loop {
            let order = sources.search(&mut self.rng());
            if let Some((_, document)) = search.pass(order, step, !self.is_caught_up()).await {
                return document;
            }
            let is_busy = |(_, error): &(_, &_)| matches!(error, SourceError::Busy(_));
            let mut claimants = search.open.clone();
            claimants.extend(
                search
                    .failures
                    .iter()
                    .filter(is_busy)
                    .map(|it| it.0.clone()),
            );
            if !self.expects_document(&claimants, search.began) {
                self.has_searched.send_replace(true);
                let is_denied = !search.denials.is_empty();
                if !is_denied {
                    tracing::warn!("no authority or cache has answered");
                }
                // A search among silent sources is long, and may outlast the period that it began in.
                let is_usable = self.archive.now() <= schedule.usable_until(period_of(held));
                if is_denied || self.holds_current() || began_current && is_usable {
                    self.confirmed.send_replace(true);
                }
            }
            let pause = match self.is_caught_up() {
                true => schedule.length / 2,
                false => step,
            };
            if let Some((_, document)) = search.rest(pause).await {
                return document;
            }
        }
    }

    /// Whether a document is on its way. Liars can send for ever, so their word counts only briefly.
    fn expects_document(&self, claimants: &BTreeSet<Endpoint>, since: Instant) -> bool {
        let senders = self
            .authorities()
            .into_iter()
            .filter(|it| claimants.contains(it));
        let is_fresh = since.elapsed() < CLAIM_LIFETIME;
        senders.count() > self.trust().committee().liars() || is_fresh && !claimants.is_empty()
    }

    async fn ask_next(
        &self,
        link: &Link,
        source: &Endpoint,
        held: Option<&Document>,
        patience: Patience,
    ) -> Answer {
        let document = match held.is_none() && self.wants_feed() {
            true => self.ask_for_feed(link, source, patience).await?,
            false => self.ask_after(link, source, held, patience).await?,
        };
        self.accept_newest(source, document)
    }

    /// A document from the far future would outrank every true one, here and with each client that
    /// was given it. Refusing it costs less: at worst, this one cache falls behind.
    fn accept_newest(&self, source: &Endpoint, document: Option<Document>) -> Answer {
        let period = period_of(document.as_ref());
        if document.is_some() || self.authorities().contains(source) {
            self.archive.note_published(period);
            self.has_heard.send_replace(true);
        }
        if period.0 > self.current().0 + u64::from(STALE_PERIODS) {
            let error = SourceError::FarAhead(period);
            tracing::warn!(%source, "{error}");
            return Err(error);
        }
        Ok(document)
    }

    async fn ask_after(
        &self,
        link: &Link,
        source: &Endpoint,
        held: Option<&Document>,
        patience: Patience,
    ) -> Answer {
        let ask_from = async |base: Option<&Document>| {
            let (path, patience) = patience.for_next(period_of(base));
            let is_newer = |document: &Document| document.period() > period_of(held);
            (self.ask(link, source, &path, patience, base, is_newer)).await
        };
        match ask_from(held).await {
            // The source may hold another document of that period. A liar gains nothing by this, since it
            // could have sent a snapshot at once, and no other source is asked for one.
            Err(SourceError::Misfit(_)) => ask_from(None).await,
            answer => answer,
        }
    }

    /// `None` if the source has nothing to send. `patience` is for the reply's head.
    async fn ask(
        &self,
        link: &Link,
        source: &Endpoint,
        path: &str,
        patience: Duration,
        base: Option<&Document>,
        is_wanted: impl Fn(&Document) -> bool,
    ) -> Answer {
        let rank = match self.authorities().contains(source) {
            true => Rank::Chosen,
            false => Rank::Anyone,
        };
        let open = || lanternway_fetch::open(&*self.transport, source, http::get(path), patience);
        let answer = async {
            let Some(mut transfer) = link.begin(rank, open).await? else {
                return Ok(None);
            };
            let limit_bytes = self.limit_bytes(source, base);
            let bytes = transfer.read(limit_bytes.min(wire::MAX_UPDATE_BYTES), |_| {});
            (self.check(bytes.await?, base, limit_bytes, is_wanted).await).map(Some)
        };
        answer.await.inspect_err(|error| match error.is_ordinary() {
            true => tracing::debug!(%source, "{error}"),
            false => tracing::warn!(%source, "{error}"),
        })
    }

    async fn check(
        &self,
        bytes: Bytes,
        base: Option<&Document>,
        limit_bytes: usize,
        is_wanted: impl Fn(&Document) -> bool,
    ) -> Result<Document, SourceError> {
        let _turn = self.checking.lock().await;
        let (base, trust) = (base.cloned(), self.trust().clone());
        let check = move |archive: &Archive| {
            let document = lanternway_fetch::rebuild(base.as_deref(), &bytes, limit_bytes)?;
            let is_newer = Some(document.period()) > archive.newest_period();
            let before_doubt = archive.trust_before_doubt().filter(|_| is_newer);
            Ok::<_, SourceError>(before_doubt.unwrap_or(trust).verify(document)?)
        };
        let document = self.archive.work(check).await?;
        match is_wanted(&document) {
            true => Ok(document),
            false => Err(SourceError::Unwanted(document.period())),
        }
    }

    fn learn_newest(&self) -> Option<Document> {
        let newest = self.archive.newest()?;
        self.trust().learn(&newest);
        Some(newest)
    }

    fn sources(&self) -> Sources<Endpoint> {
        let newest = self.archive.newest();
        let listed = newest
            .iter()
            .flat_map(|newest| newest.body().caches())
            .filter(|cache| cache.is_usable());
        let mut caches: Vec<Endpoint> = listed
            .filter_map(|cache| Some(cache.profile.address()?.into()))
            .collect();
        caches.extend(self.fallbacks());
        caches.sort();
        caches.dedup();
        caches.retain(|cache| Some(cache) != self.own_address.as_ref());
        Sources {
            authorities: self.authorities(),
            caches,
        }
    }

    fn fallbacks(&self) -> Vec<Endpoint> {
        let trust = self.trust();
        let urls = trust.network().fallbacks().iter();
        urls.filter_map(|url| url.parse().ok()).collect()
    }

    fn authorities(&self) -> Vec<Endpoint> {
        let trust = self.trust();
        let members = trust.committee().holders();
        members
            .filter_map(|member| member.url.parse().ok())
            .collect()
    }

    /// A generator for one choice. It holds no lock, so it may outlast a wait.
    fn rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.lock().expect("no panic under the lock"))
    }

    fn trust(&self) -> MutexGuard<'_, Trust> {
        self.trust.lock().expect("no panic under the lock")
    }

    /// Whether the network's operators chose this source.
    fn is_known(&self, source: &Endpoint) -> bool {
        self.authorities().contains(source) || self.fallbacks().contains(source)
    }

    fn limit_bytes(&self, source: &Endpoint, base: Option<&Document>) -> usize {
        let newest = self.archive.newest();
        match base.or(newest.as_ref()) {
            Some(base) if !self.is_known(source) => limit_beside(longer_text_bytes(base)),
            _ => usize::MAX,
        }
    }

    fn step(&self) -> Duration {
        search_step(self.archive.schedule().length)
    }

    fn link(&self) -> Link {
        Link::new(self.step() * SNAPSHOT_STEPS)
    }

    fn current(&self) -> Period {
        self.archive.schedule().period_at(self.archive.now())
    }

    fn is_caught_up(&self) -> bool {
        *self.confirmed.borrow() || *self.has_heard.borrow() && self.holds_current()
    }

    fn holds_current(&self) -> bool {
        self.archive.newest_period() >= Some(self.current())
    }

    fn longest_retry(&self) -> Duration {
        (self.archive.schedule().length / 12).clamp(FIRST_RETRY, LAST_RETRY)
    }
}

/// Anyone can run a cache, so what it sends, and what is rebuilt from that, may be only about twice as long as the list.
fn limit_beside(list_bytes: usize) -> usize {
    list_bytes.saturating_mul(2).saturating_add(SPARE_BYTES)
}

fn period_of(held: Option<&Document>) -> Period {
    held.map_or(Period(0), |held| held.period())
}
