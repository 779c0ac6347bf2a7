//! Fetches the documents behind the newest, and decides when a server may answer clients.

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::FutureExt as _;
use http::StatusCode;
use lanternway_fetch::{ANSWER_TIMEOUT, Search, SourceError};
use lanternway_format::{Document, Network};
use lanternway_net::wire::BEFORE_PREFIX;
use lanternway_net::{Backoff, Endpoint};
use rand::Rng as _;
use tokio::time::{Instant, sleep, timeout};

use super::{FIRST_RETRY, Follower};
use crate::archive::COMMON_LAG;
use crate::{Archive, Gate, LONG_HISTORY_DOCUMENTS};

/// Fetches the older documents that `archive` lacks, for a host that gets new ones by itself and
/// has caught up. Opens `gate` once the archive has the document in use.
pub async fn fill_history(network: Arc<Network>, archive: Archive, gate: Gate) -> Infallible {
    let follower = Follower::new(network, archive, gate, None);
    follower.fetch_document_in_use().await;
    follower.gate.open();
    follower.fill_gaps().await
}

/// How an attempt to fill the history ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Filled {
    Whole,
    /// Nobody sent a parent, and an authority or a fallback said that it lacks it, or it can't be stored.
    Denied,
    Failed,
}

impl Follower {
    /// Waits until the archive has its whole history, or the rest is not to be had soon. It must be [running](Self::run).
    pub async fn history(&self) {
        let mut has_asked = self.has_asked_for_history.subscribe();
        let _never_closed = has_asked.wait_for(|it| *it).await;
    }

    /// Opens the gate once caught up, and from then on fills any gap in the history.
    pub(super) async fn keep_history(&self) -> Infallible {
        let (mut newest, mut confirmed) = (self.archive.subscribe(), self.confirmed.subscribe());
        let mut has_heard = self.has_heard.subscribe();
        while !self.is_caught_up() {
            tokio::select! {
                biased;
                _ = newest.changed() => {}
                _ = confirmed.changed() => {}
                _ = has_heard.changed() => {}
            }
        }
        // A cache that reaches nobody for a whole period is of more use without its history than shut.
        let give_up = Instant::now() + self.archive.schedule().length;
        let mut retry = Backoff::new(FIRST_RETRY, self.longest_retry());
        while self.fill(COMMON_LAG).await == Filled::Failed && Instant::now() < give_up {
            sleep(retry.pause(self.rng().random())).await;
        }
        self.fetch_document_in_use().await;
        self.gate.open();
        self.end_feed();
        tracing::info!(documents = self.archive.periods().len(), "caught up");
        self.fill_gaps().await
    }

    /// Without its parent, a document that was published ahead is of no use yet. Sources can send
    /// the parent only once they have the child too, and we may be the first, so we keep asking.
    async fn fetch_document_in_use(&self) {
        self.learn_newest();
        while self.archive.lacks_document_in_use() && self.fill(1).await != Filled::Whole {
            sleep(self.step()).await;
        }
    }

    async fn fill_gaps(&self) -> Infallible {
        // A gap that nobody can fill is tried less and less often.
        let longest = self.archive.schedule().length * COMMON_LAG as u32;
        let mut retry = Backoff::new(FIRST_RETRY, longest);
        let (mut newest, mut tried, mut due) = (self.archive.subscribe(), None, Instant::now());
        loop {
            self.fetch_document_in_use().await;
            if self.archive.orphan(LONG_HISTORY_DOCUMENTS) != tried || Instant::now() >= due {
                // A slow source of old documents must not keep us from the one in use.
                let lacks_it = async {
                    while newest.changed().await.is_ok() && !self.archive.lacks_document_in_use() {}
                };
                tokio::select! {
                    biased;
                    _ = self.fill(LONG_HISTORY_DOCUMENTS) => {}
                    () = lacks_it => continue,
                }
                self.has_asked_for_history.send_replace(true);
                let left = self.archive.orphan(LONG_HISTORY_DOCUMENTS);
                if std::mem::replace(&mut tried, left) != left {
                    retry.reset();
                }
                due = Instant::now() + tried.map_or(longest, |_| retry.pause(self.rng().random()));
            }
            let _either = timeout(due - Instant::now(), newest.changed()).await;
        }
    }

    /// Fetches missing parents of the newest `depth` documents.
    async fn fill(&self, depth: usize) -> Filled {
        let mut order = self.history_sources(self.archive.orphan(depth.min(COMMON_LAG)).is_some());
        while let Some(child) = self.archive.orphan(depth) {
            let Some(child) = self
                .archive
                .work(move |it| it.load_unless_stalled(child))
                .await
            else {
                return Filled::Failed;
            };
            let parent = match self.fed_parent(&child).await {
                Some(parent) => parent,
                None => match self.fetch_parent(&child, &order).await {
                    Ok((source, parent)) => {
                        // Whoever was quickest is asked first for the next.
                        order.sort_by_key(|each| *each != source);
                        parent
                    }
                    Err(failure) => return failure,
                },
            };
            if !self.archive.insert_copy(parent).await {
                // Waiting for a disk that takes nothing would keep clients from what is in memory.
                return Filled::Denied;
            }
        }
        Filled::Whole
    }

    pub(super) async fn fetch_parent(
        &self,
        child: &Document,
        order: &[Endpoint],
    ) -> Result<(Endpoint, Document), Filled> {
        let (path, link) = (format!("{BEFORE_PREFIX}{}", child.period()), self.link());
        let (path, link) = (&path, &link);
        let mut search = Search::new(move |source| {
            let is_parent = |document: &Document| Some(document.id()) == child.body().parent;
            let ask = async move {
                let base = Some(child);
                match (self.ask(link, &source, path, ANSWER_TIMEOUT, base, is_parent)).await {
                    Err(SourceError::Status(StatusCode::NOT_FOUND)) => Ok(None),
                    answer => answer,
                }
            };
            ask.boxed()
        });
        loop {
            if let Some(found) = search.pass(order.to_vec(), self.step(), true).await {
                return Ok(found);
            }
            if !self.expects_document(&search.open, search.began) {
                let is_denied = search.denials.iter().any(|source| self.is_known(source));
                return Err(if is_denied {
                    Filled::Denied
                } else {
                    Filled::Failed
                });
            }
        }
    }
}
