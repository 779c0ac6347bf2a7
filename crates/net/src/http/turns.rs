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
use http::header::CONNECTION;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Body;
use super::connection::send_first;
use super::pipeline::Reply;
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
    fn add(&mut self, request: &Request<Bytes>) {
        let (method, path, body) = (request.method(), request.uri(), request.body());
        let mut start = format!("{method} {path} HTTP/1.1\r\nhost: {}\r\n", self.host);
        if !body.is_empty() {
            start += &format!("content-length: {}\r\n", body.len());
        }
        let headers = request.headers().iter();
        let headers = headers
            .flat_map(|(name, value)| [name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"]);
        for part in [start.as_bytes()]
            .into_iter()
            .chain(headers)
            .chain([&b"\r\n"[..], body])
        {
            self.unsent.extend_from_slice(part);
        }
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
