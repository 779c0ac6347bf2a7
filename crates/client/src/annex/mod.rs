//! Fetching the annex, for a program that wants nicknames, revisions or whole identity keys.

mod request;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use lanternway_download::{Caches, Guards, Server, SizeLimit};
use lanternway_format::{AgeError, AnyDocument as _, Document, LeanDocument, Period};
use lanternway_net::Endpoint;
use lanternway_net::http::HttpError;
use lanternway_net::time::{Instant, timeout, timeout_at};
use tokio::sync::Notify;

use self::request::{AnnexRequest, Fault};
use crate::{Client, Directory, Mirror};

/// After a silence of this many patiences the next server is asked too: 2 s, or 18 s with a proxy.
pub(crate) const SILENT_PATIENCES: u32 = 6;
/// So it is after this long, whatever comes, and then after each doubling. A link of 100 kbit/s
/// carries the annex of 8,000 relays in that time.
pub(crate) const SLOW: Duration = Duration::from_secs(30);

/// No server gave the annex that the document names.
#[derive(Debug, thiserror::Error)]
#[error("no server gave the annex: {}", .faults.join("; "))]
pub struct AnnexError {
    /// What went wrong with each.
    pub faults: Vec<String>,
}

impl Client {
    /// The list joined with its annex, which has what no path needs. An expired list is refused.
    ///
    /// The annex comes whole, so that no server learns which relay is of interest. With the result of
    /// an earlier call as `base`, only what has changed is fetched. The request is sealed as a
    /// refresh's is. It names the list's period, so none is made for a stale list on one cache's word.
    pub async fn with_annex(
        &self,
        directory: &Directory,
        base: Option<&Document>,
    ) -> Result<Document, AnnexError> {
        self.driven(self.join_annex(directory, base)).await
    }

    async fn join_annex(
        &self,
        directory: &Directory,
        base: Option<&Document>,
    ) -> Result<Document, AnnexError> {
        let document = directory.document().map_err(AnnexError::of_age)?;
        if document.map().is_some() {
            let fault =
                "none was asked, as only the map is held; build the client with `whole_lists`";
            return Err(AnnexError::of(fault));
        }
        if let Some(base) = base.filter(|base| base.id() == document.id()) {
            return Ok(base.clone());
        }
        if directory.is_stale() {
            // A download under way may bring a later list, or a second word on this one.
            drop(self.0.downloading.lock().await);
            let may_name = self.held().memory.base.may_name(document.period());
            if !may_name && !self.is_stale_news(document) {
                let fault = "none was asked, as one cache may have chosen this stale list";
                return Err(AnnexError::of(fault));
            }
        }
        if (self.newest_period()).is_some_and(|newest| self.outdates(newest, document.period())) {
            let fault = "none was asked, as later lists have taken this one's place";
            return Err(AnnexError::of(fault));
        }
        let whole = self.annex_from_any(document, base).await?;
        directory.document().map_err(AnnexError::of_age)?;
        Ok(whole)
    }

    /// Asks mirrors and the servers in turn. As among servers, a slow one is joined by the next.
    async fn annex_from_any(
        &self,
        list: &LeanDocument,
        base: Option<&Document>,
    ) -> Result<Document, AnnexError> {
        self.forget_sealed_guesses();
        let [first, last] = self.held().mirrors.for_annex();
        // `None` stands for the servers.
        let sources = (first.iter().cloned().map(Some)).chain([None]);
        let mut waiting = VecDeque::from_iter(sources.chain(last.into_iter().map(Some)));
        let (mut open, mut faults) = (Vec::new(), Vec::new());
        loop {
            let next = waiting.pop_front();
            // Three servers have had their try by then. The time doubles, since the slow link may be the client's.
            let doublings = open.len().min(8) + 2 * usize::from(next == Some(None));
            let patience = SLOW * (1 << doublings);
            open.extend(next.map(|it| Box::pin(self.annex_from(it, list, base))));
            let (error, mut guessed) = match timeout(patience, next_to_end(&mut open)).await {
                Err(_) => continue,
                Ok(None) => return Err(AnnexError { faults }),
                Ok(Some(Ok(whole))) => return Ok(whole),
                Ok(Some(Err(failure))) => failure,
            };
            faults.extend(error.faults);
            guessed.retain(|it| !first.contains(it));
            waiting = guessed.into_iter().map(Some).chain(waiting).collect();
        }
    }

    /// A failure comes with the servers that may be mirrors.
    async fn annex_from(
        &self,
        mirror: Option<Mirror>,
        list: &LeanDocument,
        base: Option<&Document>,
    ) -> Result<Document, (AnnexError, Vec<Mirror>)> {
        if let Some(mirror) = mirror {
            let whole = self.annex_from_mirror(&mirror, list, base).await;
            return whole.map_err(|it| (AnnexError::of(format!("{mirror}: {it}")), Vec::new()));
        }
        let (caches, mut pathless) = (Arc::new(self.caches(Some(list))), Vec::new());
        let servers = self.annex_servers(&caches, list.period()).await;
        let whole = (self.ask_in_turn(servers, &caches, list, base, &mut pathless)).await;
        whole.map_err(|error| (error, self.guess_mirrors(|it| pathless.contains(it))))
    }

    /// As in a download, guards are stored before they are used.
    async fn annex_servers(&self, caches: &Arc<Caches>, period: Period) -> Vec<Server> {
        let caches = caches.clone();
        let choose =
            move |guards: &mut Guards| guards.servers(&caches, period, &mut crate::random::rng());
        let draw = choose.clone();
        let _ = self.save_with(move |guards| drop(draw(guards))).await;
        choose(&mut self.held().memory.directory_guards)
    }

    /// A slow server is joined by the next and not cut off, since the slow link may be the client's.
    ///
    /// Those that answer as a plain web server would are added to `pathless`.
    async fn ask_in_turn(
        &self,
        servers: Vec<Server>,
        caches: &Caches,
        document: &LeanDocument,
        base: Option<&Document>,
        pathless: &mut Vec<Endpoint>,
    ) -> Result<Document, AnnexError> {
        let (mut servers, mut open, mut faults) = (servers.into_iter(), Vec::new(), Vec::new());
        let (mut limit, heard) = (
            SizeLimit::new(caches, document.text_bytes()),
            Arc::new(Notify::new()),
        );
        let base_for = |server: &Server| {
            let is_exposed = |base: &Document| {
                self.0.settings.policy.sealed
                    && caches.would_expose(server, base.period(), document.period())
            };
            base.filter(|base| !is_exposed(base)).cloned()
        };
        let request = |server, limit: &SizeLimit| AnnexRequest {
            client: self.clone(),
            base: base_for(&server),
            server,
            document: document.clone(),
            wire_bytes: limit.wire_bytes(),
            text_bytes: limit.text_bytes(),
            heard: heard.clone(),
        };
        let silence = self.0.settings.policy.patience * SILENT_PATIENCES;
        let (began, mut slow) = (Instant::now(), SLOW);
        let (mut moved_on, mut asks_next) = (0, true);
        let mut answered = Vec::<Server>::new();
        loop {
            if std::mem::take(&mut asks_next)
                && let Some(server) = servers.next()
            {
                open.push(Box::pin(request(server, &limit).run()));
            }
            let patience_ends = (Instant::now() + silence).min(began + slow);
            let ended = tokio::select! {
                biased;
                ended = next_to_end(&mut open) => ended,
                heard = timeout_at(patience_ends, heard.notified()) => {
                    let is_slow = began.elapsed() >= slow;
                    slow *= 1 + u32::from(is_slow);
                    asks_next = heard.is_err() || is_slow;
                    continue;
                }
            };
            let (asked, fault) = match ended {
                None => {
                    let lone = limit.believe_lone_witness(answered.iter().map(|it| &it.endpoint));
                    let Some(server) = answered.iter().find(|it| Some(&it.endpoint) == lone) else {
                        return Err(AnnexError { faults });
                    };
                    open.push(Box::pin(request(server.clone(), &limit).run()));
                    continue;
                }
                Some((_, Ok(whole))) => return Ok(whole),
                Some((asked, Err(fault))) => (asked, fault),
            };
            if !matches!(
                fault,
                Fault::Http(HttpError::Connect(_) | HttpError::Timeout(_))
            ) {
                answered.push(asked.server.clone());
            }
            if fault.is_outsized() {
                limit.handle_claim(caches, &asked.server.endpoint, u64::MAX);
                if limit.text_bytes() > asked.text_bytes {
                    open.push(Box::pin(request(asked.server, &limit).run()));
                    continue;
                }
            }
            // The base may be a twin of the server's. A liar gains nothing by this, since it could have
            // sent the whole at once, and no other server is asked for it.
            if matches!(fault, Fault::Misfit(_)) {
                let base = None;
                open.push(Box::pin(AnnexRequest { base, ..asked }.run()));
                continue;
            }
            if matches!(fault, Fault::Status(status) if matches!(status.as_u16(), 403 | 404)) {
                pathless.push(asked.server.endpoint.clone());
            }
            faults.push(format!("{}: {fault}", asked.server.endpoint));
            // If the network has moved on, all would decline, and each would have seen the client for
            // nothing. No one server is believed about that, nor any that the clock contradicts.
            let possible = self.schedule().round_at(self.now());
            moved_on += u32::from(matches!(fault,
                Fault::Lacking { newest } if self.outdates(newest.min(possible), document.period())));
            if moved_on >= 2 {
                return Err(AnnexError { faults });
            }
            asks_next = true;
        }
    }

    /// Whether a server with the list of period `newest` may have ceased to give the annex of `period`.
    ///
    /// Servers give those of their newest two lists. A period is taken to have had one, unless the newest list held shows otherwise.
    fn outdates(&self, newest: Period, period: Period) -> bool {
        let held = self.held();
        let successor = (held.shown.newest())
            .filter(|list| list.body().parent.is_some_and(|it| it.period == period));
        newest > successor.map_or(period.next(), |list| list.period())
    }
}

/// Polls them all, and takes out the first that ends. Cancelling this loses nothing.
pub(crate) async fn next_to_end<F: Future>(open: &mut Vec<Pin<Box<F>>>) -> Option<F::Output> {
    poll_fn(|context| {
        for index in 0..open.len() {
            if let Poll::Ready(output) = open[index].as_mut().poll(context) {
                open.remove(index);
                return Poll::Ready(Some(output));
            }
        }
        match open.is_empty() {
            true => Poll::Ready(None),
            false => Poll::Pending,
        }
    })
    .await
}

impl AnnexError {
    fn of(fault: impl Into<String>) -> Self {
        let faults = vec![fault.into()];
        Self { faults }
    }

    fn of_age(error: AgeError) -> Self {
        Self::of(error.to_string())
    }
}
