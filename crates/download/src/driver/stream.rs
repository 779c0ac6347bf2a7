//! A question on a stream.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use http::header::CONTENT_TYPE;
use lanternway_format::{Introduction, PublicKey};
use lanternway_net::datagram::MAX_LINE_WAIT;
use lanternway_net::http::{HttpError, Pipeline};
use lanternway_net::seal::{self, AnswerKind, Extent, ReplyReader, SealError};
use lanternway_net::time::Instant;
use lanternway_net::{Stream, wire};
use tokio::io::AsyncReadExt;

use super::carrier::{Carrier, Flow, Route, connect, post};
use super::{Order, Orders, Outbox, plain, portal};
use crate::machine::{Answer, Event, Request, Subject};
use crate::{Offence, Watches};

/// If the reply describes a long body, the link goes on to carry it.
pub(super) async fn exchange(
    mut route: Route<'_>,
    watches: Option<&Watches>,
    mut orders: Orders,
) -> Result<(), Offence> {
    let mut stream = open(&route).await?;
    let request = tokio::select! {
        biased;
        Some(Order::Ask(request)) = orders.recv() => request,
        // A server closes a spare connection that waits too long.
        _ = stream.read_u8() => return Err(HttpError::Connect(io::ErrorKind::ConnectionAborted.into()).into()),
    };
    // Boxed, as most spare connections never come this far.
    let mut asked = Box::pin(ask(stream, &route, watches, request.clone())).await;
    // There only a request shows whether an address can be reached.
    if cfg!(target_family = "wasm")
        && matches!(asked, Err(Offence::Http(HttpError::Connect(_))))
        && let Some(second) = route.server.second.take()
    {
        route.server.endpoint = second.into();
        asked = Box::pin(ask(open(&route).await?, &route, watches, request)).await;
    }
    match asked? {
        Some(carrier) => Box::pin(carrier.run(orders)).await,
        None => Ok(()),
    }
}

async fn ask<'a>(
    stream: Box<dyn Stream>,
    route: &Route<'a>,
    watches: Option<&Watches>,
    request: Request,
) -> Result<Option<Carrier<'a>>, Offence> {
    let (server, outbox) = (&route.server.endpoint, route.outbox);
    let held = match request {
        Request::Sealed(held, key) => {
            return sealed(stream, route, watches, held, key, Extent::ALL).await;
        }
        Request::SealedOutline(held, key) => {
            return sealed(stream, route, watches, held, key, 0..0).await;
        }
        Request::Plain(held) => Some(held),
        Request::Outline => None,
    };
    let subject = plain::exchange(stream, open(route), server, held, outbox).await?;
    Ok(subject.map(|subject| Carrier::new(route.clone(), subject, None)))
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

async fn sealed<'a>(
    stream: Box<dyn Stream>,
    route: &Route<'a>,
    watches: Option<&Watches>,
    held: u64,
    key: PublicKey,
    range: Range<u32>,
) -> Result<Option<Carrier<'a>>, Offence> {
    let (outbox, mut sealed) = (route.outbox, Pipeline::new(stream, &route.server.endpoint));
    let ask = outbox.mailbox.ask(held, 0, range.clone());
    let (question, sent) = (route.transport.agree(&key)?.seal(&ask), Instant::now());
    // One busy server may merely be popular. After that, a place in a line beats another handshake.
    let was_refused = &outbox.mailbox.stream_was_refused;
    // So it does at a server that has called, since that calls no more than it can soon serve.
    let is_called = (watches.and_then(|it| it.take_call(&route.server.endpoint))).is_some();
    // And a handshake that has come late may have won a crowded server's lot, which is seldom won twice.
    let is_late = outbox.mailbox.now() > route.policy.patience;
    let request = post(&question, is_called || is_late || was_refused.load(Relaxed));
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
    let (mut reader, mut wire_bytes) = (question.reader(), 0);
    let answer = loop {
        let chunk = sealed.chunk().await?.ok_or(SealError::Forged)?;
        portal::check_start(&chunk)?;
        reader.push(&chunk)?;
        wire_bytes += chunk.len();
        if let Some(answer) = reader.answer() {
            break answer.clone();
        }
    };
    if let (Some(watches), AnswerKind::Unchanged { .. }) = (watches, &answer.kind) {
        watches.add_held(&route.server, ask);
    }
    let subject = match &answer.kind {
        AnswerKind::Outline(outline) => Subject::Snapshot {
            period: outline.period,
            form: outline.form,
        },
        AnswerKind::Blocks(blocks) if blocks.range != (0..range.end.min(blocks.outline.length)) => {
            return Err(Offence::WrongRange);
        }
        AnswerKind::Blocks(_) if range.is_empty() => {
            outbox.count_answer(&answer, wire_bytes);
            outbox.tell_sealed(answer);
            return Ok(None);
        }
        AnswerKind::Blocks(blocks) if blocks.range.len() > wire::WHOLE_BYTES => Subject::Delta {
            held,
            period: blocks.outline.period,
        },
        _ => {
            return read_whole(sealed, reader, &answer, wire_bytes, outbox)
                .await
                .map(|()| None);
        }
    };
    outbox.count_answer(&answer, wire_bytes);
    let flow = Flow::after_question(sealed, reader, wire_bytes, round_trip);
    outbox.tell_sealed(answer);
    Ok(Some(
        Carrier::new(route.clone(), subject, None).with_flow(flow),
    ))
}

/// Reads a body that has no blocks, or that is too short to need them.
/// `wire_bytes` have come with the answer.
async fn read_whole(
    mut sealed: Pipeline,
    mut reader: ReplyReader,
    answer: &seal::Answer,
    mut wire_bytes: usize,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let is_padded = matches!(answer.kind, AnswerKind::Blocks(_));
    let head_bytes =
        wire_bytes.saturating_sub(answer.body_bytes() * usize::from(reader.is_complete()));
    outbox.count_answer(answer, head_bytes);
    outbox.tell_as_body(answer);
    wire_bytes -= head_bytes;
    loop {
        let body = match is_padded {
            true if !reader.is_complete() => Bytes::new(),
            true => reader.take_delta().unwrap_or_default(),
            false => reader.take_body(),
        };
        if wire_bytes > 0 || !body.is_empty() {
            outbox.tell(Event::Bytes { body, wire_bytes });
        }
        if reader.is_complete() {
            outbox.tell(Event::End);
            return Ok(());
        }
        let chunk = sealed.chunk().await?.ok_or(SealError::Forged)?;
        reader.push(&chunk)?;
        wire_bytes = chunk.len();
    }
}
