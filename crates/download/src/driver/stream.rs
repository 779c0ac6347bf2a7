//! A question on a stream.

use std::future::ready;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use http::header::CONTENT_TYPE;
use lanternway_format::{Introduction, Period};
use lanternway_net::datagram::MAX_LINE_WAIT;
use lanternway_net::http::{self as client, HttpError, Pipeline};
use lanternway_net::seal::{self, AnswerKind, Extent, Question, RECORD_BYTES, SealError};
use lanternway_net::time::Instant;
use lanternway_net::{Stream, race, wire};
use tokio::io::AsyncReadExt;

use super::carrier::{Carrier, Flow, Route};
use super::{Order, Orders, plain, portal};
use crate::Offence;
use crate::machine::{Answer, Event, Head, Request, Subject};

/// If the reply describes a long body, the link goes on to carry it.
pub(super) async fn exchange(mut route: Route<'_>, mut orders: Orders) -> Result<(), Offence> {
    let mut stream = open(&route).await?;
    let request = tokio::select! {
        biased;
        Some(Order::Ask(request)) = orders.recv() => request,
        // A server closes a spare connection that waits too long.
        _ = stream.read_u8() => return Err(HttpError::Connect(io::ErrorKind::ConnectionAborted.into()).into()),
    };
    // Boxed, as most spare connections never come this far.
    let mut asked = Box::pin(ask(stream, &route, request.clone())).await;
    // There only a request shows whether an address can be reached.
    if cfg!(target_family = "wasm")
        && matches!(asked, Err(Offence::Http(HttpError::Connect(_))))
        && let Some(second) = route.server.second.take()
    {
        route.server.endpoint = second.into();
        asked = Box::pin(ask(open(&route).await?, &route, request)).await;
    }
    match asked? {
        Some(carrier) => Box::pin(carrier.run(orders)).await,
        None => Ok(()),
    }
}

async fn ask<'a>(
    stream: Box<dyn Stream>,
    route: &Route<'a>,
    request: Request,
) -> Result<Option<Carrier<'a>>, Offence> {
    let (server, outbox) = (&route.server.endpoint, route.outbox);
    let (held, key, period, range) = match request {
        Request::Sealed(held, key) => (held, key, None, Extent::ALL),
        Request::SealedRange {
            held,
            period,
            key,
            range,
        } => (held, key, Some(period), super::narrow(range)),
        request => {
            let subject = plain::exchange(stream, open(route), server, request, outbox).await?;
            return Ok(subject.map(|subject| Carrier::new(route.clone(), subject)));
        }
    };
    let question = (route.transport.agree(&key)?).seal(&outbox.mailbox.ask(held, 0, range));
    sealed(Pipeline::new(stream, server), route, question, period).await
}

/// Connects, and tells the machine.
async fn open(route: &Route<'_>) -> Result<Box<dyn Stream>, Offence> {
    let stream = connect(route).await?;
    // There a stream is a stand-in, which opens at once. Any path would seem short, and its guards dead.
    if !cfg!(target_family = "wasm") {
        route.outbox.tell(Event::Connected);
    }
    Ok(stream)
}

pub(super) async fn connect(route: &Route<'_>) -> Result<Box<dyn Stream>, Offence> {
    let endpoints: Vec<_> = super::endpoints(&route.server).collect();
    let connect = |index| route.transport.connect(&endpoints[index]);
    let attempts = (0..endpoints.len()).map(connect);
    let connected = race::first(attempts, route.policy.patience).await;
    Ok(connected.map_err(HttpError::Connect)?)
}

/// The request for a sealed question. If it `waits`, it joins a line instead of being refused.
pub(super) fn post(question: &Question, waits: bool) -> http::Request<Bytes> {
    let mut request = client::post(wire::SEALED_PATH, Bytes::copy_from_slice(question.bytes()));
    if waits {
        let longest_ms = MAX_LINE_WAIT.as_millis() as u64;
        request.headers_mut().insert(wire::WAIT, longest_ms.into());
    }
    request
}

/// `range_of` is the period that the delta leads to, if only a range of it is asked for.
async fn sealed<'a>(
    mut sealed: Pipeline,
    route: &Route<'a>,
    question: Question,
    range_of: Option<u64>,
) -> Result<Option<Carrier<'a>>, Offence> {
    let (outbox, sent) = (route.outbox, Instant::now());
    // One busy server may merely be popular. After that, a place in a line beats another handshake.
    let was_refused = &outbox.mailbox.stream_was_refused;
    let request = post(&question, was_refused.load(Relaxed));
    // Even if ranges may follow. The path would otherwise see that a question names no period.
    sealed.send_last(request);
    let reply = sealed.head().await?;
    let round_trip = sent.elapsed();
    portal::check_head(reply.status, &reply.headers)?;
    // Anyone on the path can write a status, so none is taken for "nothing newer".
    match reply.status {
        StatusCode::OK => {}
        StatusCode::SERVICE_UNAVAILABLE => {
            was_refused.store(true, Relaxed);
            if let Some(wait_ms) = wire::number(&reply.headers, &wire::WAIT) {
                outbox.tell(Event::Queue(
                    Duration::from_millis(wait_ms).min(MAX_LINE_WAIT),
                ));
            }
            outbox.tell(Event::Answer(Answer::Busy(Vec::new())));
            return Ok(None);
        }
        StatusCode::BAD_REQUEST => {
            let media_type = reply.headers.get(CONTENT_TYPE);
            if media_type.is_some_and(|it| it == wire::INTRODUCTION_TYPE)
                && let Some(body) = sealed.into_body()
            {
                let bytes = body.collect(Introduction::MAX_BYTES).await?;
                outbox.tell(Event::Introduced(bytes));
            }
            return Err(SealError::Unreadable.into());
        }
        status => return Err(Offence::Status(status.as_u16())),
    }
    let (mut reader, mut untold_bytes) = (question.reader(), 0);
    while !reader.is_complete() {
        let chunk = sealed.chunk().await?.ok_or(SealError::Forged)?;
        let had_answer = reader.answer().is_some();
        if !had_answer {
            portal::check_start(&chunk)?;
            untold_bytes += chunk.len();
        }
        reader.push(&chunk)?;
        let Some(answer) = reader.answer() else {
            continue;
        };
        let is_short = range_of.is_none() && is_one_record(answer);
        let body_bytes = answer.body_bytes();
        match (&answer.kind, range_of) {
            _ if had_answer => {}
            (AnswerKind::Blocks(blocks), Some(period)) => {
                outbox.tell_time(answer);
                if blocks.outline.period != period {
                    outbox.tell(Event::Answer(Answer::Unchanged(None)));
                    return Ok(None);
                }
                let head = Head {
                    period: Some(Period(period)),
                    length: Some(blocks.outline.length.into()),
                    wait: Duration::from_millis(blocks.wait_ms.into()),
                };
                let range = blocks.range.start.into()..blocks.range.end.into();
                outbox.tell(Event::Answer(Answer::Range(head, range)));
            }
            (AnswerKind::Blocks(blocks), None) if !blocks.is_whole() => {
                return Err(Offence::WrongRange);
            }
            _ if is_short => outbox.tell_sealed(super::as_body(answer)),
            _ => outbox.tell_sealed(answer.clone()),
        }
        let body = match is_short {
            true => reader.take_delta().unwrap_or_default(),
            false => reader.take_body(),
        };
        if had_answer || !body.is_empty() {
            let first_bytes = if is_short { body_bytes } else { body.len() };
            let wire_bytes = if had_answer { chunk.len() } else { first_bytes };
            outbox.tell(Event::Bytes { body, wire_bytes });
            untold_bytes = untold_bytes.saturating_sub(wire_bytes);
        }
        if let Some(answer) = reader.answer() {
            outbox.count_answer(answer, std::mem::take(&mut untold_bytes));
        }
    }
    outbox.tell(Event::End);
    let Some(AnswerKind::Outline(outline)) = reader.answer().map(|it| &it.kind) else {
        return Ok(None);
    };
    let (period, form) = (outline.period, outline.form);
    let carrier = Carrier::new(route.clone(), Subject::Snapshot { period, form });
    let is_kept = sealed.is_kept() && matches!(sealed.chunk().await, Ok(None));
    Ok(Some(match is_kept {
        true => carrier.with(Box::pin(ready(Ok(Flow::new(sealed, round_trip))))),
        false => carrier,
    }))
}

/// Blocks are of no use for a delta that is read all at once.
fn is_one_record(answer: &seal::Answer) -> bool {
    matches!(&answer.kind, AnswerKind::Blocks(blocks) if blocks.range.len() <= RECORD_BYTES)
}
