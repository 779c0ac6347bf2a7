//! Asks one source after another for a document, and never waits on one alone.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt as _};
use futures_util::{FutureExt as _, future::BoxFuture};
use lanternway_format::Document;
use lanternway_net::Endpoint;
use tokio::time::{Instant, sleep_until};

use super::SourceError;
use super::transfer::ANSWER_TIMEOUT;

pub(super) type Answer = Result<Option<Document>, SourceError>;

/// A search in passes. A reply that is still coming at the end of one pass is read on in the next.
pub(super) struct Search<'a> {
    ask: Box<dyn Fn(Endpoint) -> BoxFuture<'a, Answer> + Send + Sync + 'a>,
    asking: FuturesUnordered<BoxFuture<'a, (Endpoint, Answer)>>,
    /// The sources in `asking`. After a pass, they are those that are still sending a document.
    pub(super) open: BTreeSet<Endpoint>,
    /// The sources whose last answer was that they have a document, and are too busy to send it.
    pub(super) busy: BTreeSet<Endpoint>,
    pub(super) began: Instant,
    /// The sources whose last answer was that they have nothing. Silence and "busy" don't say so.
    pub(super) denials: Vec<Endpoint>,
}

/// A document, and who sent it.
pub(super) type Found = (Endpoint, Document);

impl<'a> Search<'a> {
    pub(super) fn new(ask: impl Fn(Endpoint) -> BoxFuture<'a, Answer> + Send + Sync + 'a) -> Self {
        Self {
            ask: Box::new(ask),
            asking: FuturesUnordered::new(),
            open: BTreeSet::new(),
            busy: BTreeSet::new(),
            began: Instant::now(),
            denials: Vec::new(),
        }
    }

    /// Asks each source in turn, a `step` apart. In a hurry, the next is asked as soon as one fails.
    pub(super) async fn pass(
        &mut self,
        order: Vec<Endpoint>,
        step: Duration,
        is_hurried: bool,
    ) -> Option<Found> {
        for source in order {
            if !self.open.insert(source.clone()) {
                continue;
            }
            let asked = Instant::now();
            let (answer, named) = ((self.ask)(source.clone()), source.clone());
            self.asking.push(answer.map(|it| (named, it)).boxed());
            let has_failed = |search: &Self| is_hurried && !search.open.contains(&source);
            if let Some(found) = self.listen(asked + step, has_failed).await {
                return Some(found);
            }
        }
        // By then every source has begun its reply, or has been given up.
        let end = Instant::now() + ANSWER_TIMEOUT;
        self.listen(end, |search| search.open.is_empty()).await
    }

    /// Asks nobody new for this long.
    pub(super) async fn rest(&mut self, time: Duration) -> Option<Found> {
        self.listen(Instant::now() + time, |_| false).await
    }

    async fn listen(&mut self, end: Instant, is_over: impl Fn(&Self) -> bool) -> Option<Found> {
        while !is_over(self) {
            let (source, answer) = tokio::select! {
                biased;
                Some(answered) = self.asking.next() => answered,
                () = sleep_until(end) => break,
            };
            self.open.remove(&source);
            self.busy.remove(&source);
            self.denials.retain(|denier| *denier != source);
            match answer {
                Ok(Some(document)) => return Some((source, document)),
                Ok(None) => self.denials.push(source),
                Err(SourceError::Busy) => drop(self.busy.insert(source)),
                Err(_) => {}
            }
        }
        None
    }
}
