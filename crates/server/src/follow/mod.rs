//! Keeps an archive current and its history whole, from sources that aren't trusted.

pub(crate) mod fallbacks;
pub(crate) mod sources;

use std::convert::Infallible;
use std::future::pending;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use http::StatusCode;
use lanternway_codec::DecodeError;
use lanternway_format::{Document, Network, Period, STALE_PERIODS, Trust, VerifyError};
use lanternway_net::http::{HttpError, get, send};
use lanternway_net::{Backoff, Endpoint, Tcp, wire};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::archive::COMMON_LAG;
use crate::{Archive, Gate, HISTORY_DOCUMENTS};
use lanternway_net::wire::{BEFORE_PREFIX, NOW_QUERY};
use sources::{Kind, Sources, search_step};

/// For a question that is answered at once.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// For a snapshot, on top of any long poll. A busy source may queue it for seconds.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// A search for a whole snapshot gives each source longer, or it would fetch many at once.
const SNAPSHOT_STEPS: u32 = 8;
const SPARE_BYTES: usize = 1 << 20;
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_secs(30);

/// Keeps an archive current by asking other servers.
pub struct Follower {
    archive: Archive,
    gate: Gate,
    own_address: Option<Endpoint>,
    trust: Mutex<Trust>,
    /// Set once a whole search has found nothing newer, and at least one source has said so.
    confirmed: watch::Sender<bool>,
}

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Http(#[from] HttpError),
    #[error("it answered {0}")]
    Status(StatusCode),
    #[error("its reply can't be decoded: {0}")]
    Decode(#[from] DecodeError),
    #[error("its document is refused: {0}")]
    Verify(#[from] VerifyError),
    #[error("it sent period {0}, which was not asked for")]
    Unwanted(Period),
    #[error(
        "it sent period {0}, which is far ahead of this machine's clock; either that is wrong, or the authorities' clocks were"
    )]
    FarAhead(Period),
}

/// Whether a source that has nothing newer should wait until it has.
#[derive(Clone, Copy)]
enum Patience {
    LongPoll,
    None,
}

/// Fetches the older documents that `archive` lacks, for a host that gets new ones by itself and
/// has caught up. Opens `gate` once the archive has the document in use.
pub async fn fill_history(network: Arc<Network>, archive: Archive, gate: Gate) -> Infallible {
    let follower = Follower::new(network, archive, gate, None);
    follower.fetch_document_in_use().await;
    follower.gate.open();
    follower.fill_gaps().await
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
            trust: Mutex::new(Trust::new(network)),
            confirmed: watch::Sender::new(false),
        }
    }

    /// Follows new documents, and fetches the history behind them.
    pub async fn run(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.follow() => never,
            never = self.keep_history() => never,
        }
    }

    async fn follow(&self) -> Infallible {
        loop {
            let held = self.learn_newest();
            let sources = self.sources();
            let kinds = sources.waits(held.is_some(), &mut rand::rng());
            let waits = kinds
                .into_iter()
                .map(|kind| Box::pin(self.wait_on(kind, &sources, held.as_ref())));
            let document = tokio::select! {
                (document, ..) = select_all(waits) => document,
                document = self.search_when_overdue(&sources, held.as_ref()) => document,
            };
            tracing::info!(period = document.period().0, digest = %document.digest(), "serving a new document");
            self.store(document).await;
        }
    }

    /// Long-polls one source of this kind after another, until one has something newer.
    async fn wait_on(
        &self,
        kind: Kind,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Document {
        let mut retry = Backoff::new(FIRST_RETRY, self.longest_retry());
        loop {
            let Some(source) = sources.pick(kind, &mut rand::rng()) else {
                return pending().await;
            };
            let asked = Instant::now();
            if let Ok(Some(document)) = self.ask_next(source, held, Patience::LongPoll).await {
                return document;
            }
            // Counted from the request, so a poll that ran its course is renewed at once.
            let pause = retry.pause(rand::random());
            sleep_until(asked + pause).await;
            if asked.elapsed() > wire::LONG_POLL / 2 + pause {
                retry.reset();
            }
        }
    }

    async fn search_when_overdue(
        &self,
        sources: &Sources<Endpoint>,
        held: Option<&Document>,
    ) -> Document {
        let schedule = self.archive.schedule();
        let step = search_step(schedule.length) * if held.is_some() { 1 } else { SNAPSHOT_STEPS };
        let due = schedule.deadline(period_of(held).next());
        let is_caught_up = || *self.confirmed.borrow() || self.holds_current();
        // In parts, since a clock that is behind may be set right meanwhile.
        while is_caught_up() && self.archive.now() < due {
            sleep(due.since(self.archive.now()).min(self.longest_retry())).await;
        }
        sleep(step).await;
        loop {
            let order = sources.search(&mut rand::rng());
            let (mut order, mut asking) = (order.iter(), FuturesUnordered::new());
            let mut was_answered = false;
            loop {
                asking.extend(
                    order
                        .next()
                        .map(|source| self.ask_next(source, held, Patience::None)),
                );
                let answer = tokio::select! {
                    answer = asking.next() => answer,
                    () = sleep(step), if order.len() > 0 => continue,
                };
                match answer {
                    Some(Ok(Some(document))) => return document,
                    Some(Ok(None)) => was_answered = true,
                    Some(Err(_)) => {}
                    None => break,
                }
                if order.len() > 0 && is_caught_up() {
                    sleep(step).await;
                }
            }
            if was_answered {
                self.confirmed.send_replace(true);
            } else {
                tracing::warn!("no authority or cache has answered");
            }
            sleep(if is_caught_up() {
                schedule.length / 2
            } else {
                step
            })
            .await;
        }
    }

    /// Opens the gate once caught up, and from then on fills any gap in the history.
    async fn keep_history(&self) -> Infallible {
        let (mut newest, mut confirmed) = (self.archive.subscribe(), self.confirmed.subscribe());
        while !(self.holds_current() || *confirmed.borrow_and_update()) {
            tokio::select! {
                _ = newest.changed() => {}
                _ = confirmed.changed() => {}
            }
        }
        self.fill(COMMON_LAG).await;
        self.fetch_document_in_use().await;
        self.gate.open();
        tracing::info!(documents = self.archive.periods().len(), "caught up");
        self.fill_gaps().await
    }

    /// Without its parent, a document that was published ahead is of no use yet. Sources can send
    /// the parent only once they have the child too, and we may be the first, so we keep asking.
    async fn fetch_document_in_use(&self) {
        self.learn_newest();
        while self.lacks_document_in_use() && !self.fill(1).await {
            sleep(search_step(self.archive.schedule().length)).await;
        }
    }

    async fn fill_gaps(&self) -> Infallible {
        let (mut newest, mut tried) = (self.archive.subscribe(), None);
        loop {
            self.fetch_document_in_use().await;
            let newest_period = self.archive.newest_period().unwrap_or_default();
            let orphan = self.archive.orphan(HISTORY_DOCUMENTS);
            // A gap that nobody could fill is tried again, but only now and then.
            if orphan != tried || newest_period.0.is_multiple_of(COMMON_LAG as u64) {
                self.fill(HISTORY_DOCUMENTS).await;
                tried = self.archive.orphan(HISTORY_DOCUMENTS);
            }
            let _never_closed = newest.changed().await;
        }
    }

    /// Fetches missing parents of the newest `depth` documents; returns whether none is left.
    async fn fill(&self, depth: usize) -> bool {
        let order = self.sources().search(&mut rand::rng());
        let mut order = order.iter().peekable();
        while let Some(child) = self.archive.orphan(depth) {
            let Ok(Some(child)) = self.archive.work(move |archive| archive.load(child)).await
            else {
                return false;
            };
            let parent = loop {
                let Some(source) = order.peek() else {
                    return false;
                };
                let path = format!("{BEFORE_PREFIX}{}", child.period());
                let is_parent = |document: &Document| Some(document.id()) == child.body().parent;
                match self
                    .ask(source, &path, ANSWER_TIMEOUT, Some(&child), is_parent)
                    .await
                {
                    Ok(Some(parent)) => break parent,
                    Ok(None) | Err(_) => order.next(),
                };
            };
            if !self.store(parent).await {
                return false;
            }
        }
        true
    }

    /// A document from the far future would outrank every true one, here and with each client that
    /// was given it. Refusing it costs less: at worst, this one cache falls behind.
    async fn ask_next(
        &self,
        source: &Endpoint,
        held: Option<&Document>,
        patience: Patience,
    ) -> Result<Option<Document>, SourceError> {
        let document = self.ask_after(source, held, patience).await?;
        let period = period_of(document.as_ref());
        if period.0 > self.current().0 + u64::from(STALE_PERIODS) {
            let error = SourceError::FarAhead(period);
            tracing::warn!(%source, "{error}");
            return Err(error);
        }
        Ok(document)
    }

    async fn ask_after(
        &self,
        source: &Endpoint,
        held: Option<&Document>,
        patience: Patience,
    ) -> Result<Option<Document>, SourceError> {
        let path = wire::next_path(period_of(held).0);
        let (path, patience) = match patience {
            Patience::LongPoll => (path, wire::LONG_POLL + ANSWER_TIMEOUT),
            Patience::None => (format!("{path}?{NOW_QUERY}"), ANSWER_TIMEOUT),
        };
        self.ask(source, &path, patience, held, |document| {
            document.period() > period_of(held)
        })
        .await
    }

    /// `None` if the source has nothing to send. `patience` is for the reply's head.
    async fn ask(
        &self,
        source: &Endpoint,
        path: &str,
        patience: Duration,
        base: Option<&Document>,
        is_wanted: impl Fn(&Document) -> bool,
    ) -> Result<Option<Document>, SourceError> {
        let answer = async {
            let Some(bytes) =
                download(source, path, patience, self.limit_bytes(source, base)).await?
            else {
                return Ok(None);
            };

            let (base, trust) = (
                base.cloned(),
                self.trust.lock().expect("no panic under the lock").clone(),
            );
            let check = move |_: &Archive| {
                let document = match &base {
                    Some(base) => lanternway_codec::apply(base, &bytes)?,
                    None => lanternway_codec::decode(None, &bytes)?,
                };
                Ok::<_, SourceError>(trust.verify(document)?)
            };
            let document = self.archive.work(check).await?;
            if is_wanted(&document) {
                Ok(Some(document))
            } else {
                Err(SourceError::Unwanted(document.period()))
            }
        };
        answer.await.inspect_err(|error| match error {
            SourceError::Http(_) | SourceError::Status(_) => tracing::debug!(%source, "{error}"),
            _ => tracing::warn!(%source, "{error}"),
        })
    }

    async fn store(&self, document: Document) -> bool {
        let stored = self.archive.work(|archive| archive.insert(document)).await;
        stored
            .inspect_err(|error| tracing::error!("can't store a document: {error}"))
            .unwrap_or(false)
    }

    fn learn_newest(&self) -> Option<Document> {
        let newest = self.archive.newest()?;
        self.trust
            .lock()
            .expect("no panic under the lock")
            .learn(&newest);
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
        let trust = self.trust.lock().expect("no panic under the lock");
        let urls = trust.network().fallbacks().iter();
        urls.filter_map(|url| url.parse().ok()).collect()
    }

    fn authorities(&self) -> Vec<Endpoint> {
        let trust = self.trust.lock().expect("no panic under the lock");
        let members = trust.committee().members().iter();
        members
            .filter_map(|member| member.url.parse().ok())
            .collect()
    }

    /// Anyone can run a listed cache, so it may send only as much as a list of thrice the size needs.
    fn limit_bytes(&self, source: &Endpoint, base: Option<&Document>) -> usize {
        let is_known = self.authorities().contains(source) || self.fallbacks().contains(source);
        match base {
            Some(base) if !is_known => 2 * base.body_bytes() + SPARE_BYTES,
            _ => wire::MAX_UPDATE_BYTES,
        }
    }

    fn current(&self) -> Period {
        self.archive.schedule().period_at(self.archive.now())
    }

    fn holds_current(&self) -> bool {
        self.archive.newest_period() >= Some(self.current())
    }

    fn lacks_document_in_use(&self) -> bool {
        self.archive
            .orphan(1)
            .is_some_and(|newest| newest > self.current())
    }

    fn longest_retry(&self) -> Duration {
        (self.archive.schedule().length / 12).clamp(FIRST_RETRY, LAST_RETRY)
    }
}

async fn download(
    source: &Endpoint,
    path: &str,
    patience: Duration,
    limit_bytes: usize,
) -> Result<Option<Bytes>, SourceError> {
    let reply = timeout(patience, send(&Tcp, source, get(path)))
        .await
        .map_err(|_| HttpError::Timeout(patience))??;
    match reply.status() {
        StatusCode::OK => {
            let body = timeout(TRANSFER_TIMEOUT, reply.into_body().collect(limit_bytes)).await;
            Ok(Some(
                body.map_err(|_| HttpError::Timeout(TRANSFER_TIMEOUT))??,
            ))
        }
        StatusCode::NO_CONTENT => Ok(None),
        status => Err(SourceError::Status(status)),
    }
}

fn period_of(held: Option<&Document>) -> Period {
    held.map_or(Period(0), |held| held.period())
}
