//! One connection, and its one request.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use http::header::CONTENT_TYPE;
use lanternway_format::{Introduction, Period};
use lanternway_net::datagram::MAX_LINE_WAIT;
use lanternway_net::http::{self as client, HttpError};
use lanternway_net::seal::{self, AnswerKind, Extent, Question, RECORD_BYTES, SealError};
use lanternway_net::{Endpoint, Stream, Transport, race, wire};
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;

use super::{Outbox, plain, portal};
use crate::machine::{Answer, Event, Head, Request};
use crate::{Offence, Policy, Server};

pub(super) async fn exchange(
    transport: &dyn Transport,
    server: &Server,
    policy: &Policy,
    request: oneshot::Receiver<Request>,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let mut stream = connect(transport, server, policy, outbox).await?;
    let request = tokio::select! {
        biased;
        Ok(request) = request => request,
        // A server closes a spare connection that waits too long.
        _ = stream.read_u8() => return Err(HttpError::Connect(io::ErrorKind::ConnectionAborted.into()).into()),
    };
    let Some(second) = server.second.filter(|_| cfg!(target_family = "wasm")) else {
        return ask(stream, transport, server, policy, request, outbox).await;
    };
    // There only a request shows whether an address can be reached.
    match ask(stream, transport, server, policy, request.clone(), outbox).await {
        Err(Offence::Http(HttpError::Connect(_))) => {
            let server = &Server {
                endpoint: second.into(),
                second: None,
                key: server.key,
            };
            let stream = connect(transport, server, policy, outbox).await?;
            ask(stream, transport, server, policy, request, outbox).await
        }
        done => done,
    }
}

async fn ask(
    stream: Box<dyn Stream>,
    transport: &dyn Transport,
    server: &Server,
    policy: &Policy,
    request: Request,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    // Boxed, as most spare connections never come this far.
    let (held, key, period, range) = match request {
        Request::Sealed(held, key) => (held, key, None, Extent::ALL),
        Request::SealedRange {
            held,
            period,
            key,
            range,
        } => (held, key, Some(period), super::narrow(range)),
        request => {
            let again = connect(transport, server, policy, outbox);
            let plain = plain::exchange(stream, again, &server.endpoint, request, outbox);
            return Box::pin(plain).await;
        }
    };
    let question = transport
        .agree(&key)?
        .seal(&outbox.mailbox.ask(held, 0, range));
    Box::pin(sealed(stream, &server.endpoint, question, period, outbox)).await
}

async fn connect(
    transport: &dyn Transport,
    server: &Server,
    policy: &Policy,
    outbox: Outbox<'_>,
) -> Result<Box<dyn Stream>, Offence> {
    let endpoints: Vec<_> = super::endpoints(server).collect();
    let connect = |index| transport.connect(&endpoints[index]);
    let attempts = (0..endpoints.len()).map(connect);
    let connected = race::first(attempts, policy.patience).await;
    let stream = connected.map_err(HttpError::Connect)?;
    // There a stream is a stand-in, which opens at once. Any path would seem short, and its guards dead.
    if !cfg!(target_family = "wasm") {
        outbox.tell(Event::Connected);
    }
    Ok(stream)
}

/// `range_of` is the period that the delta leads to, if only a range of it is asked for.
async fn sealed(
    stream: Box<dyn Stream>,
    server: &Endpoint,
    question: Question,
    range_of: Option<u64>,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let mut request = client::post(wire::SEALED_PATH, Bytes::copy_from_slice(question.bytes()));
    // One busy server may merely be popular. After that, a place in a line beats another handshake.
    let was_refused = &outbox.mailbox.stream_was_refused;
    if was_refused.load(Relaxed) {
        let longest_ms = MAX_LINE_WAIT.as_millis() as u64;
        request.headers_mut().insert(wire::WAIT, longest_ms.into());
    }
    let reply = client::send_on(stream, server, request).await?;
    portal::check_head(reply.status(), reply.headers())?;
    // Anyone on the path can write a status, so none is taken for "nothing newer".
    match reply.status() {
        StatusCode::OK => {}
        StatusCode::SERVICE_UNAVAILABLE => {
            was_refused.store(true, Relaxed);
            if let Some(wait_ms) = wire::number(reply.headers(), &wire::WAIT) {
                outbox.tell(Event::Queue(
                    Duration::from_millis(wait_ms).min(MAX_LINE_WAIT),
                ));
            }
            outbox.tell(Event::Answer(Answer::Busy(Vec::new())));
            return Ok(());
        }
        StatusCode::BAD_REQUEST => {
            let media_type = reply.headers().get(CONTENT_TYPE);
            if media_type.is_some_and(|it| it == wire::INTRODUCTION_TYPE) {
                let bytes = reply.into_body().collect(Introduction::MAX_BYTES).await?;
                outbox.tell(Event::Introduced(bytes));
            }
            return Err(SealError::Unreadable.into());
        }
        status => return Err(Offence::Status(status.as_u16())),
    }
    let (mut sealed, mut reader) = (reply.into_body(), question.reader());
    let mut untold_bytes = 0;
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
                    return Ok(());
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
    Ok(())
}

/// Blocks are of no use for a delta that is read all at once.
fn is_one_record(answer: &seal::Answer) -> bool {
    matches!(&answer.kind, AnswerKind::Blocks(blocks) if blocks.range.len() <= RECORD_BYTES)
}
