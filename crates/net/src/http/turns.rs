//! Lets Hyper read the replies of a [`Pipeline`](super::Pipeline).
//!
//! Hyper's client sends a request only after the last reply has ended. So the requests are written here, and for each
//! reply Hyper is lent the connection, with a request of its own that goes nowhere.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use bytes::{Buf as _, Bytes, BytesMut};
use http::Request;
use http::header::{CONNECTION, CONTENT_LENGTH};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connection::send_first;
use super::{Body, Reply};
use crate::{Endpoint, Stream};

#[derive(Clone)]
pub(super) struct Turns(Arc<Mutex<Wire>>);

struct Wire {
    stream: Box<dyn Stream>,
    host: String,
    unsent: BytesMut,
    is_flushed: bool,
    /// What came after the end of the last reply.
    unread: Bytes,
}

/// The connection as Hyper sees it for one reply.
struct Turn {
    turns: Turns,
    /// Hyper refuses a reply that comes before its request.
    has_asked: bool,
}

impl Turns {
    pub fn new(stream: Box<dyn Stream>, server: &Endpoint) -> Self {
        Self(Arc::new(Mutex::new(Wire {
            stream,
            host: server.to_string(),
            unsent: BytesMut::new(),
            is_flushed: true,
            unread: Bytes::new(),
        })))
    }

    pub fn send(&self, request: &Request<Bytes>) -> Reply {
        self.wire().add(request);
        let turn = Turn {
            turns: self.clone(),
            has_asked: false,
        };
        let stand_in = Request::get("/").header(CONNECTION, "close");
        let stand_in = stand_in.body(Bytes::new()).expect("a valid request");
        Box::pin(send_first(Box::new(turn), stand_in))
    }

    pub fn end_turn(&self, body: Body) {
        let unread = body.0.into_unread();
        let mut wire = self.wire();
        wire.unread = [&unread[..], &wire.unread].concat().into();
    }

    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wire {
    /// The headers are in the order that Hyper gives a lone request's, so that the path can't tell the two apart.
    fn add(&mut self, request: &Request<Bytes>) {
        let (body, mut headers) = (request.body(), request.headers().clone());
        let connection = headers.remove(CONNECTION).map(|it| (CONNECTION, it));
        let length = (!body.is_empty()).then(|| (CONTENT_LENGTH, body.len().into()));
        let mut add = |parts: &[&[u8]]| parts.iter().for_each(|it| self.unsent.extend(*it));
        add(&[format!("{} {} HTTP/1.1\r\n", request.method(), request.uri()).as_bytes()]);
        for (name, value) in &headers {
            add(&[name.as_ref(), b": ", value.as_ref(), b"\r\n"]);
        }
        add(&[b"host: ", self.host.as_bytes(), b"\r\n"]);
        for (name, value) in connection.into_iter().chain(length) {
            add(&[name.as_ref(), b": ", value.as_ref(), b"\r\n"]);
        }
        add(&[b"\r\n", body]);
        self.is_flushed = false;
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.unsent.advance(length),
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl AsyncRead for Turn {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.has_asked {
            return Poll::Pending;
        }
        let wire = &mut *self.turns.wire();
        // Earlier replies may still be read after a write has failed, and then reading fails too.
        wire.is_flushed = wire.is_flushed || wire.poll_send(context).is_ready();
        if wire.unread.is_empty() {
            return Pin::new(&mut wire.stream).poll_read(context, buffer);
        }
        let length = wire.unread.len().min(buffer.remaining());
        buffer.put_slice(&wire.unread.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Turn {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.has_asked = true;
        context.waker().wake_by_ref();
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
