//! One request to one cache, and the clocks that say when it is overdue and when it is lost.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use http::Request;
use http::response::Parts;
use tokio::time::Instant;

use super::Policy;
use lanternway_net::http::{self as client, Body, HttpError};
use lanternway_net::{Endpoint, Stream, Transport};

/// Added to two round trips, for the time that a busy cache takes to answer.
const ANSWER_TIME: Duration = Duration::from_millis(150);
/// A body slower than this counts as silence.
const MIN_LIVE_BYTES_PER_SECOND: u32 = 512;

pub(super) struct Attempt<'a, P> {
    pub cache: Endpoint,
    events: BoxStream<'a, Event>,
    pub started: Instant,
    pub connected: bool,
    /// When the last bytes of its body came.
    pub heard: Instant,
    /// How long this cache may be silent.
    pub patience: Duration,
    /// When, without more progress, another cache should be asked.
    pub due: Instant,
    /// When, without more progress, the connection is closed.
    pub lost: Instant,
    /// Whether it has ever been overdue. From then on it can only win by finishing.
    pub late: bool,
    /// Whether its body is suspiciously long. It is then read only as a last resort.
    pub outsized: bool,
    pub reply: Option<Reply<P>>,
}

/// A reply whose head was accepted.
pub(super) struct Reply<P> {
    pub part: P,
    /// When the cache expects to start on the body.
    pub promised: Instant,
    pub received_bytes: u64,
    pub expected_bytes: Option<u64>,
    /// Whether this body is the whole update, whatever was asked for.
    pub whole: bool,
}

pub(super) enum Event {
    Connected,
    Head(Box<Parts>, Option<u64>),
    Bytes(Bytes),
    End,
    Failed(HttpError),
}

enum Stage {
    Connect(Instant, Box<Request<Bytes>>),
    Ask(Box<dyn Stream>, Box<Request<Bytes>>),
    Read(Body),
}

impl<'a, P> Attempt<'a, P> {
    /// Sends `request` at the time `start`.
    pub fn new(
        transport: &'a dyn Transport,
        cache: Endpoint,
        request: Request<Bytes>,
        start: Instant,
        patience: Duration,
        policy: &Policy,
    ) -> Self {
        let state = Some((Stage::Connect(start, Box::new(request)), cache.clone()));
        let events = stream::unfold(state, move |state| async move {
            let (stage, cache) = state?;
            Some(match stage.advance(transport, &cache).await {
                Ok((event, next)) => (event, next.map(|next| (next, cache))),
                Err(error) => (Event::Failed(error), None),
            })
        });
        Self {
            cache,
            events: events.boxed(),
            started: start,
            connected: false,
            heard: start,
            patience,
            due: start + patience,
            lost: start + policy.silence_limit,
            late: false,
            outsized: false,
            reply: None,
        }
    }

    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        // The caller drops an attempt at its last event, so the stream never runs out.
        self.events
            .poll_next_unpin(cx)
            .map(|event| event.unwrap_or(Event::End))
    }

    pub fn received_bytes(&self) -> u64 {
        self.reply.as_ref().map_or(0, |reply| reply.received_bytes)
    }

    /// Opening the connection took a round trip, which tells how long an answer should take.
    pub fn handle_connected(&mut self, now: Instant, policy: &Policy) {
        self.connected = true;
        self.patience = self.patience.max(2 * (now - self.started) + ANSWER_TIME);
        self.expect_bytes_at(now, policy);
    }

    pub fn expect_bytes_at(&mut self, time: Instant, policy: &Policy) {
        self.due = time + self.patience;
        self.lost = time + policy.silence_limit;
    }

    /// Each byte buys time, up to a ceiling, so a trickle runs out of it as surely as silence.
    pub fn handle_bytes(&mut self, length: usize, now: Instant, policy: &Policy) {
        self.heard = now;
        let earned = time_for(length, policy.min_bytes_per_second);
        self.due = (self.due + earned).min(now + self.patience);
        let earned = time_for(length, MIN_LIVE_BYTES_PER_SECOND);
        self.lost = (self.lost + earned).min(now + policy.silence_limit);
    }
}

impl Stage {
    async fn advance(
        self,
        transport: &dyn Transport,
        cache: &Endpoint,
    ) -> Result<(Event, Option<Self>), HttpError> {
        Ok(match self {
            Self::Connect(start, request) => {
                if start > Instant::now() {
                    tokio::time::sleep_until(start).await;
                }
                let stream = transport.connect(cache).await.map_err(HttpError::Connect)?;
                (Event::Connected, Some(Self::Ask(stream, request)))
            }
            Self::Ask(stream, request) => {
                let (head, body) = client::send_on(stream, cache, *request).await?.into_parts();
                (
                    Event::Head(Box::new(head), body.remaining_bytes()),
                    Some(Self::Read(body)),
                )
            }
            Self::Read(mut body) => match body.chunk().await? {
                Some(bytes) => (Event::Bytes(bytes), Some(Self::Read(body))),
                None => (Event::End, None),
            },
        })
    }
}

pub(super) fn time_for(length: usize, bytes_per_second: u32) -> Duration {
    Duration::from_secs(length as u64) / bytes_per_second.max(1)
}
