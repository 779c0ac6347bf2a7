//! Several requests on one connection, each sent without waiting for the replies before it.

use std::collections::VecDeque;

use bytes::Bytes;
use http::header::CONNECTION;
use http::response::Parts;
use http::{HeaderValue, Request, Version};

#[cfg(target_family = "wasm")]
use super::fetch::Turns;
#[cfg(not(target_family = "wasm"))]
use super::turns::Turns;
use super::{Body, HttpError, Reply};
use crate::{Endpoint, Stream};

/// A connection that is kept. Dropping it closes it.
///
/// For each request that was [sent](Self::send), read the [`head`](Self::head), and then each [`chunk`](Self::chunk).
/// Requests leave while those are awaited, and cancelling them loses nothing.
pub struct Pipeline {
    turns: Turns,
    replies: VecDeque<Reply>,
    body: Option<Body>,
    is_kept: bool,
}

impl Pipeline {
    /// Takes over a stream to `server` on which nothing has been sent.
    pub fn new(stream: Box<dyn Stream>, server: &Endpoint) -> Self {
        Self {
            turns: Turns::new(stream, server),
            replies: VecDeque::new(),
            body: None,
            is_kept: false,
        }
    }

    /// Whether the last head has shown that the server reads further requests. Send no second one before that:
    /// a server that closes with a request unread resets the connection, and the end of its reply is lost.
    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    /// Puts a request behind the others. It mustn't be a `HEAD`.
    pub fn send(&mut self, request: &Request<Bytes>) {
        self.replies.push_back(self.turns.send(request));
    }

    /// The same, and tells the server that none will follow. Its close then rides on the reply's last packet.
    pub fn send_last(&mut self, mut request: Request<Bytes>) {
        if !cfg!(target_family = "wasm") {
            (request.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
        }
        self.send(&request);
    }

    /// The head of the next reply. It fails if none is owed, or the last body hasn't been read to its end.
    pub async fn head(&mut self) -> Result<Parts, HttpError> {
        let next = self.replies.front_mut().filter(|_| self.body.is_none());
        let out_of_turn = || HttpError::Broken("it was read out of turn".into());
        let reply = next.ok_or_else(out_of_turn)?.await;
        self.replies.pop_front();
        let (head, body) = reply?.into_parts();
        let mut options = head.headers.get_all(CONNECTION).into_iter();
        let closes = options.any(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
        (self.body, self.is_kept) = (Some(body), head.version == Version::HTTP_11 && !closes);
        Ok(head)
    }

    /// The next bytes of that reply, or `None` at its end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        let chunk = match &mut self.body {
            Some(body) => body.chunk().await?,
            None => None,
        };
        if let Some(body) = self.body.take_if(|_| chunk.is_none()) {
            self.turns.end_turn(body);
        }
        Ok(chunk)
    }

    /// Gives up the connection for the rest of the reply whose head was read last.
    pub fn into_body(self) -> Option<Body> {
        self.body
    }
}
