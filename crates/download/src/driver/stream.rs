//! One connection, and its one request.

use std::io;
use std::pin::pin;

use bytes::Bytes;
use http::StatusCode;
use lanternway_net::http::{self as client, HttpError};
use lanternway_net::seal::{Ask, Question, SealError};
use lanternway_net::{Endpoint, Stream, Transport, wire};
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;

use super::{Outbox, plain, portal};
use crate::machine::{Answer, Event, Request};
use crate::{Offence, Policy, Server};

pub(super) async fn exchange(
    transport: &dyn Transport,
    server: &Server,
    policy: &Policy,
    request: oneshot::Receiver<Request>,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let mut stream = connect(transport, server, policy)
        .await
        .map_err(HttpError::Connect)?;
    outbox.tell(Event::Connected);
    let request = tokio::select! {
        biased;
        Ok(request) = request => request,
        // A server closes a spare connection that waits too long.
        _ = stream.read_u8() => return Err(HttpError::Connect(io::ErrorKind::ConnectionAborted.into()).into()),
    };
    // Boxed, as most spare connections never come this far.
    match request {
        Request::Sealed(held, key) => {
            let question = transport.agree(&key)?.seal(&Ask::update(held));
            Box::pin(sealed(stream, &server.endpoint, question, outbox)).await
        }
        request => Box::pin(plain::exchange(stream, &server.endpoint, request, outbox)).await,
    }
}

/// Tries the second address when the first fails, or is silent for long.
async fn connect(
    transport: &dyn Transport,
    server: &Server,
    policy: &Policy,
) -> io::Result<Box<dyn Stream>> {
    let mut first = pin!(transport.connect(&server.endpoint));
    let Some(second) = server.second.map(Endpoint::from) else {
        return first.await;
    };
    match tokio::time::timeout(policy.patience, &mut first).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(error)) => transport.connect(&second).await.map_err(|_| error),
        Err(_) => tokio::select! {
            Ok(stream) = first => Ok(stream),
            Ok(stream) = transport.connect(&second) => Ok(stream),
            else => Err(io::ErrorKind::HostUnreachable.into()),
        },
    }
}

async fn sealed(
    stream: Box<dyn Stream>,
    server: &Endpoint,
    question: Question,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let request = client::post(wire::SEALED_PATH, Bytes::copy_from_slice(question.bytes()));
    let reply = client::send_on(stream, server, request).await?;
    portal::check_head(reply.status(), reply.headers())?;
    // Anyone on the path can write a status, so none is taken for "nothing newer".
    match reply.status() {
        StatusCode::OK => {}
        StatusCode::SERVICE_UNAVAILABLE => {
            outbox.tell(Event::Answer(Answer::Busy(Vec::new())));
            return Ok(());
        }
        StatusCode::BAD_REQUEST => return Err(SealError::Unreadable.into()),
        status => return Err(Offence::Status(status.as_u16())),
    }
    let (mut sealed, mut reader) = (reply.into_body(), question.reader());
    while !reader.is_complete() {
        let chunk = sealed.chunk().await?.ok_or(SealError::Forged)?;
        let had_answer = reader.answer().is_some();
        if !had_answer {
            portal::check_start(&chunk)?;
        }
        reader.push(&chunk)?;
        if let Some(answer) = reader.answer().filter(|_| !had_answer) {
            outbox.tell_sealed(answer.clone());
        }
        let body = reader.take_body();
        if had_answer || !body.is_empty() {
            let wire_bytes = if had_answer { chunk.len() } else { body.len() };
            outbox.tell(Event::Bytes { body, wire_bytes });
        }
    }
    outbox.tell(Event::End);
    Ok(())
}
