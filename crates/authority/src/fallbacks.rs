//! Asks the fallback caches for the newest document, in case every peer has lost its disk too.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{StreamExt as _, stream};
use lanternway_format::{Document, Period, Timestamp, Trust};
use lanternway_net::{
    Endpoint, Tcp,
    http::{self, StatusCode},
    wire,
};
use lanternway_protocol::Input;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use crate::{inbox::Source, state::State};

const CACHES_AT_ONCE: usize = 8;
const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long an authority with no document waits for silent caches, or half a period if less.
const MAX_WAIT: Duration = Duration::from_secs(120);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Gives the protocol what the caches have beyond `held`, then tells it that they were asked.
pub async fn check(state: Arc<State>, held: Option<Document>) {
    let schedule = state.network.schedule();
    let give_up = Instant::now() + (schedule.length / 2).min(MAX_WAIT);
    // Before the second round, no document can list anything that the first wouldn't.
    let is_new = schedule.round_at(Timestamp::now()) <= Period(1);
    let search = Search {
        state: state.clone(),
        newest: Mutex::new(held),
    };
    let mut silent: Vec<Endpoint> = state
        .network
        .fallbacks()
        .iter()
        .filter_map(|url| url.parse().ok())
        .collect();
    loop {
        let asked = stream::iter(silent).map(|cache| search.ask(cache));
        let asked: Vec<_> = asked.buffer_unordered(CACHES_AT_ONCE).collect().await;
        silent = asked.into_iter().filter_map(Result::err).collect();
        let has_document = search.newest().is_some() || state.list.borrow().is_some();
        if silent.is_empty() || has_document || is_new || Instant::now() >= give_up {
            break;
        }
        sleep(RETRY_INTERVAL).await;
    }
    state
        .inbox
        .push(Source::Local, vec![Input::FallbacksChecked], None);
}

struct Search {
    state: Arc<State>,
    newest: Mutex<Option<Document>>,
}

impl Search {
    /// Gives the cache back if it didn't answer.
    async fn ask(&self, cache: Endpoint) -> Result<(), Endpoint> {
        // The first answer is the document in use, and the second the next, if it is out.
        for _ in 0..2 {
            match self.fetch(&cache).await {
                Ok(Some(document)) => self.offer(document),
                Ok(None) => break,
                Err(error) => {
                    debug!(%cache, "no answer from a fallback cache: {error}");
                    return Err(cache);
                }
            }
        }
        Ok(())
    }

    async fn fetch(&self, cache: &Endpoint) -> Result<Option<Document>, Failure> {
        let held = self.newest();
        let path = wire::next_path(held.as_ref().map_or(0, |held| held.period().0));
        let request = http::get(&format!("{path}?{}", wire::NOW_QUERY));
        let reply = timeout(HEAD_TIMEOUT, http::send(&Tcp, cache, request)).await??;
        match reply.status() {
            StatusCode::OK => {}
            StatusCode::NO_CONTENT | StatusCode::NOT_FOUND => return Ok(None),
            status => return Err(format!("status {status}").into()),
        }
        let bytes = timeout(
            BODY_TIMEOUT,
            reply.into_body().collect(wire::MAX_UPDATE_BYTES),
        )
        .await??;
        let mut trust = Trust::new(self.state.network.clone());
        held.iter().for_each(|held| trust.learn(held));
        let document = lanternway_codec::decode(held.as_ref().map(|held| &**held.body()), &bytes)?;
        Ok(Some(trust.verify(document)?))
    }

    fn offer(&self, document: Document) {
        let mut newest = self.newest.lock().expect("no holder panics");
        if newest
            .as_ref()
            .is_none_or(|newest| newest.period() < document.period())
        {
            let input = Input::Document((*document).clone());
            self.state.inbox.push(Source::Local, vec![input], None);
            *newest = Some(document);
        }
    }

    fn newest(&self) -> Option<Document> {
        self.newest.lock().expect("no holder panics").clone()
    }
}
