//! Answers requests for documents, deltas and snapshots.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{
    ACCEPT_RANGES, ALLOW, CACHE_CONTROL, CONTENT_RANGE, CONTENT_TYPE, ETAG, IF_RANGE, RANGE,
};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, Response, StatusCode, Uri};
use lanternway_format::{Period, Timestamp};
use lanternway_net::wire::{self, BEFORE_PREFIX, NOW_QUERY};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::body::Paced;
use super::uplink::Uplink;
use super::{Gate, PLAIN_TEXT, text_reply};
use crate::archive::{Finished, Form, Item};
use crate::{Archive, Metrics};

/// Each is megabytes, and stays in memory for as long as its reader takes.
const MAX_OLD_TEXTS: usize = 4;
const OLD_TEXT_WAIT: Duration = Duration::from_secs(5);
const FOR_EVER: HeaderValue = HeaderValue::from_static("max-age=31536000, immutable");
const NO_STORE: HeaderValue = HeaderValue::from_static("no-store");

pub(super) struct Downloads {
    pub(super) archive: Archive,
    pub(super) uplink: Arc<Uplink>,
    pub(super) gate: Gate,
    pub(super) metrics: Arc<Metrics>,
    pub(super) followers: Semaphore,
    old_texts: Arc<Semaphore>,
}

#[derive(Clone, Copy)]
pub(super) enum Download {
    TextInUse,
    Text(Period),
    Update(Period),
    Next { held: Period, wait: bool },
    Before(Period),
    NoPeriod,
}

impl Download {
    /// `None` for a path that belongs to the host.
    pub(super) fn parse(uri: &Uri) -> Option<Self> {
        let path = uri.path();
        if path == wire::DOCUMENT_PATH {
            return Some(Self::TextInUse);
        }
        let (prefix, number) = path.split_at(path.rfind('/')? + 1);
        let period = number.parse().ok().map(Period);
        let download = match prefix {
            wire::UPDATE_PREFIX => period.map(Self::Update),
            wire::NEXT_PREFIX => period.map(|held| Self::Next {
                held,
                wait: uri.query() != Some(NOW_QUERY),
            }),
            BEFORE_PREFIX => period.map(Self::Before),
            _ if prefix.strip_suffix('/') == Some(wire::DOCUMENT_PATH) => period.map(Self::Text),
            _ => return None,
        };
        Some(download.unwrap_or(Self::NoPeriod))
    }
}

impl Downloads {
    pub(super) fn new(archive: Archive, uplink: Arc<Uplink>, max_followers: usize) -> Self {
        Self {
            archive,
            uplink,
            gate: Gate::default(),
            metrics: Arc::new(Metrics::new()),
            followers: Semaphore::new(max_followers),
            old_texts: Arc::new(Semaphore::new(MAX_OLD_TEXTS)),
        }
    }

    pub(super) async fn reply(&self, download: Download, request: &Parts) -> Response<Paced> {
        if request.method != Method::GET && request.method != Method::HEAD {
            let mut reply = self.refuse(StatusCode::METHOD_NOT_ALLOWED, "downloads use GET");
            reply
                .headers_mut()
                .insert(ALLOW, HeaderValue::from_static("GET, HEAD"));
            return reply;
        }
        let current = self.archive.schedule().period_at(Timestamp::now());
        match download {
            Download::NoPeriod => self.refuse(
                StatusCode::BAD_REQUEST,
                "the path must end in a period's number",
            ),
            // Caches ask each other while they are all catching up.
            Download::Next { held, wait } => self.next(held, wait, request).await,
            Download::Before(child) => match self.archive.before(child) {
                Some(item) => self.send(item, FOR_EVER, request).await,
                None => self.refuse(
                    StatusCode::NOT_FOUND,
                    "that document or its parent is not held",
                ),
            },
            _ if !self.gate.is_open() => self.shed("catching up", true),
            Download::Update(held) => match self.archive.update(held, current) {
                Some(item) => {
                    self.send(item, self.while_in_use(item.target), request)
                        .await
                }
                None => self.unchanged(),
            },
            Download::TextInUse => match self.archive.in_use(current) {
                Some(period) => self.text(period, self.while_in_use(period), request).await,
                None => self.refuse(StatusCode::NOT_FOUND, "no document is in use yet"),
            },
            Download::Text(period) => self.text(period, FOR_EVER, request).await,
        }
    }

    async fn next(&self, held: Period, wait: bool, request: &Parts) -> Response<Paced> {
        if wait && self.archive.after(held).is_none() {
            let Ok(_place) = self.followers.try_acquire() else {
                return self.shed("too many followers", false);
            };
            // Uneven, so that one follower's polls aren't all between requests at the same time.
            let patience = wire::LONG_POLL.mul_f64(rand::random_range(0.7..1.0));
            let mut newest = self.archive.subscribe();
            let _timed_out =
                timeout(patience, newest.wait_for(|newest| *newest > Some(held))).await;
        }
        match self.archive.after(held) {
            Some(item) => self.send(item, NO_STORE, request).await,
            None if self.gate.is_open() => self.unchanged(),
            None => self.shed("catching up", false),
        }
    }

    async fn text(
        &self,
        period: Period,
        lifetime: HeaderValue,
        request: &Parts,
    ) -> Response<Paced> {
        let item = Item {
            target: period,
            form: Form::Text,
        };
        if self.archive.is_in_memory(period) {
            return self.send(item, lifetime, request).await;
        }
        let missing = || self.refuse(StatusCode::NOT_FOUND, "no document of that period is held");
        if !self.archive.holds(period) {
            return missing();
        }
        let Ok(Ok(permit)) = timeout(OLD_TEXT_WAIT, self.old_texts.clone().acquire_owned()).await
        else {
            return self.shed("busy", false);
        };
        let load = move |archive: &Archive| {
            let text = archive.load(period).ok()??.text().clone();
            Some(Finished::new(
                period,
                Bytes::from_owner(OldText {
                    text,
                    _permit: permit,
                }),
            ))
        };
        match self.archive.work(load).await {
            Some(finished) => self.send_finished(item, &finished, lifetime, request).await,
            None => missing(),
        }
    }

    async fn send(&self, item: Item, lifetime: HeaderValue, request: &Parts) -> Response<Paced> {
        match self.archive.finished(item).await {
            Some(finished) => self.send_finished(item, &finished, lifetime, request).await,
            None => self.shed("a stored document was lost; ask again", false),
        }
    }

    async fn send_finished(
        &self,
        item: Item,
        finished: &Arc<Finished>,
        lifetime: HeaderValue,
        request: &Parts,
    ) -> Response<Paced> {
        let total = finished.bytes.len();
        let Ok(range) = requested_range(&request.headers, finished) else {
            let mut reply = self.refuse(
                StatusCode::RANGE_NOT_SATISFIABLE,
                "the range is past the end",
            );
            reply
                .headers_mut()
                .insert(CONTENT_RANGE, value(format!("bytes */{total}")));
            return reply;
        };
        let bytes = finished.bytes.slice(range.clone().unwrap_or(0..total));
        // A client that is sent a delta holds a list, and with it every cache's address.
        let is_cold = item.form == Form::Snapshot;
        let sent_bytes = if request.method == Method::HEAD {
            0
        } else {
            bytes.len()
        };
        let Some(mut transfer) = self.uplink.admit(sent_bytes) else {
            return self.shed("busy", is_cold);
        };
        if transfer.is_small() {
            // The head waits too, so that the whole reply is one write.
            poll_fn(|context| transfer.poll_turn(context, sent_bytes)).await;
        }

        let mut headers = HeaderMap::with_capacity(8);
        headers.insert(wire::PERIOD, finished.period.clone());
        headers.insert(ETAG, finished.etag.clone());
        headers.insert(CACHE_CONTROL, lifetime);
        if !transfer.is_small() {
            headers.insert(
                wire::WAIT,
                (transfer.expected_wait.as_millis() as u64).into(),
            );
        }
        match &range {
            Some(Range { start, end }) => {
                headers.insert(
                    CONTENT_RANGE,
                    value(format!("bytes {start}-{}/{total}", end - 1)),
                );
            }
            None if is_cold || !transfer.is_small() => {
                headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
            }
            None => {}
        }
        if is_cold && range.as_ref().is_none_or(|range| range.start == 0) {
            self.add_hints(&mut headers);
        }
        match item.form {
            Form::Snapshot => self.metrics.snapshots.inc(),
            Form::DeltaFrom(_) => self.metrics.deltas.inc(),
            Form::Text => {
                self.metrics.texts.inc();
                headers.insert(CONTENT_TYPE, PLAIN_TEXT);
            }
        }
        let is_large = !transfer.is_small();
        let transfer = is_large.then_some(transfer);
        let mut reply = Response::new(Paced::new(bytes, transfer, self.metrics.sent_bytes.clone()));
        *reply.headers_mut() = headers;
        if is_cold && is_large {
            reply.extensions_mut().insert(finished.clone());
        }
        if range.is_some() {
            *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        reply
    }

    /// Lets a proxy keep a reply until its document's period ends. A stale one may go at any time.
    fn while_in_use(&self, period: Period) -> HeaderValue {
        let left = self
            .archive
            .schedule()
            .valid_until(period)
            .since(Timestamp::now());
        // A proxy counts in whole seconds, and may round up.
        match left.as_secs() {
            0 | 1 => NO_STORE,
            seconds => value(format!("max-age={}", seconds - 1)),
        }
    }

    fn unchanged(&self) -> Response<Paced> {
        self.metrics.unchanged.inc();
        let mut reply = Response::new(Paced::at_once(Bytes::new()));
        *reply.status_mut() = StatusCode::NO_CONTENT;
        let newest = self.archive.newest_period().unwrap_or_default();
        reply.headers_mut().insert(wire::PERIOD, newest.0.into());
        reply.headers_mut().insert(CACHE_CONTROL, NO_STORE);
        reply
    }

    /// A swamped server sends thousands of these a second, so they have no needless header.
    pub(super) fn shed(&self, cause: &'static str, with_hints: bool) -> Response<Paced> {
        self.metrics.shed.inc();
        let mut reply = Response::new(Paced::at_once(Bytes::from_static(cause.as_bytes())));
        *reply.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
        if with_hints {
            self.add_hints(reply.headers_mut());
        }
        reply
    }

    pub(super) fn refuse(&self, status: StatusCode, cause: &str) -> Response<Paced> {
        self.metrics.refused.inc();
        text_reply(status, cause).map(Paced::at_once)
    }

    fn add_hints(&self, headers: &mut HeaderMap) {
        if let Some(hints) = self.archive.hints() {
            headers.insert(wire::CACHES, hints.draw());
        }
    }
}

struct PastTheEnd;

/// The one range asked for. HTTP lets a server ignore several, or ones that it can't read.
fn requested_range(
    headers: &HeaderMap,
    finished: &Finished,
) -> Result<Option<Range<usize>>, PastTheEnd> {
    let parse =
        |range: &HeaderValue| http_range_header::parse_range_header(range.to_str().ok()?).ok();
    let Some(parsed) = headers.get(RANGE).and_then(parse) else {
        return Ok(None);
    };
    if parsed.ranges.len() != 1
        || headers
            .get(IF_RANGE)
            .is_some_and(|etag| *etag != finished.etag)
    {
        return Ok(None);
    }
    match parsed.validate(finished.bytes.len() as u64).as_deref() {
        Ok([range]) if !range.is_empty() => {
            Ok(Some(*range.start() as usize..*range.end() as usize + 1))
        }
        _ => Err(PastTheEnd),
    }
}

fn value(text: String) -> HeaderValue {
    text.try_into().expect("printable ASCII")
}

struct OldText {
    text: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for OldText {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}
