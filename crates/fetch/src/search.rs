//! Asks one source after another, and never waits on one alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{Join, Ready, join, ready};
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lanternway_net::Endpoint;
use tokio::time::{Instant, sleep_until};

use crate::reply::{ANSWER_TIMEOUT, LONE_TIMEOUT};

/// Whatever one source can give, with staggered starts. A reply that is still coming when one call ends is read on
/// in the next. Each call that finds something gives it with its source.
pub struct Search<A, F: Future, E> {
    ask: A,
    asking: FuturesUnordered<Join<Ready<Endpoint>, F>>,
    /// The sources that have yet to answer. After a pass, they are those that are still sending.
    pub open: BTreeSet<Endpoint>,
    /// The sources whose last answer was that they have nothing. Silence and "busy" don't say so.
    pub denials: BTreeSet<Endpoint>,
    /// Those whose last answer was an error.
    pub failures: BTreeMap<Endpoint, E>,
    /// When it was made.
    pub began: Instant,
}

impl<A, F, T, E> Search<A, F, E>
where
    A: Fn(Endpoint) -> F,
    F: Future<Output = Result<Option<T>, E>>,
{
    /// `ask` fetches from one source and checks what comes. It gives `None` if the source has nothing.
    pub fn new(ask: A) -> Self {
        Self {
            ask,
            asking: FuturesUnordered::new(),
            open: BTreeSet::new(),
            denials: BTreeSet::new(),
            failures: BTreeMap::new(),
            began: Instant::now(),
        }
    }

    /// Asks each source once, and waits for all. Once most have answered the rest have two minutes, so that a
    /// few that trickle can't hold it for ever.
    pub async fn exhaust(&mut self, order: Vec<Endpoint>, step: Duration) -> Option<(Endpoint, T)> {
        let count = order.len();
        let mut found = self.pass(order, step, true).await;
        let have_most_answered = |search: &Self| 2 * search.open.len() < count.max(1);
        while found.is_none() && !have_most_answered(self) {
            found = self.listen(LONE_TIMEOUT, have_most_answered).await;
        }
        match found {
            None => self.listen(LONE_TIMEOUT, |it| it.open.is_empty()).await,
            found => found,
        }
    }

    /// [Asks](Self::ask) each source in turn, and waits until each has begun its reply, or has been given up.
    pub async fn pass(
        &mut self,
        order: Vec<Endpoint>,
        step: Duration,
        is_hurried: bool,
    ) -> Option<(Endpoint, T)> {
        for source in order {
            if let Some(found) = self.ask(source, step, is_hurried).await {
                return Some(found);
            }
        }
        self.listen(ANSWER_TIMEOUT, |it| it.open.is_empty()).await
    }

    /// Asks one more source, and waits for a `step`. In a hurry, it waits no longer than that source takes to fail.
    pub async fn ask(
        &mut self,
        source: Endpoint,
        step: Duration,
        is_hurried: bool,
    ) -> Option<(Endpoint, T)> {
        if !self.open.insert(source.clone()) {
            return None;
        }
        let answer = (self.ask)(source.clone());
        self.asking.push(join(ready(source.clone()), answer));
        let has_failed = |search: &Self| is_hurried && !search.open.contains(&source);
        self.listen(step, has_failed).await
    }

    /// Asks nobody new for this long.
    pub async fn rest(&mut self, time: Duration) -> Option<(Endpoint, T)> {
        self.listen(time, |_| false).await
    }

    async fn listen(
        &mut self,
        time: Duration,
        is_over: impl Fn(&Self) -> bool,
    ) -> Option<(Endpoint, T)> {
        let end = Instant::now() + time;
        while !is_over(self) {
            let (source, answer) = tokio::select! {
                biased;
                Some(answered) = self.asking.next() => answered,
                () = sleep_until(end) => break,
            };
            self.open.remove(&source);
            self.denials.remove(&source);
            self.failures.remove(&source);
            match answer {
                Ok(Some(found)) => return Some((source, found)),
                Ok(None) => drop(self.denials.insert(source)),
                Err(error) => drop(self.failures.insert(source, error)),
            }
        }
        None
    }
}
