//! A small HTTP/1.1 client: bounded heads and bodies, and no spawned task. A connection has one request, unless it is a [`Pipeline`].
//!
//! Dropping a future or a [`Body`] closes its connection. Only [`exchange`] and [`within`] have a time limit.

#[cfg(not(target_family = "wasm"))]
mod connection;
#[cfg(target_family = "wasm")]
pub mod fetch;
mod mirror;
mod pipeline;
#[cfg(not(target_family = "wasm"))]
mod turns;

use std::time::Duration;
use std::{io, pin::Pin};

use bytes::{Bytes, BytesMut};
pub use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, header};

pub use self::carrier::send_on;
#[cfg(not(target_family = "wasm"))]
use self::connection as carrier;
#[cfg(target_family = "wasm")]
use self::fetch as carrier;
pub use self::mirror::MirrorLink;
pub use self::pipeline::Pipeline;
use crate::{Endpoint, Transport};

/// The most that is buffered of a reply's head, or of its body between two reads.
pub const MAX_BUFFER_BYTES: usize = 64 * 1024;

/// Why a request got no complete reply.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    /// The transport opened no connection.
    #[error("can't connect: {0}")]
    Connect(io::Error),
    /// The reply was cut short, or wasn't HTTP.
    #[error("broken reply: {0}")]
    Broken(Box<dyn std::error::Error + Send + Sync>),
    /// The body is longer than the caller allows.
    #[error("the reply is longer than the limit of {limit_bytes} bytes")]
    TooLarge {
        /// The caller's limit.
        limit_bytes: usize,
    },
    /// The time limit passed.
    #[error("no complete reply within {0:?}")]
    Timeout(Duration),
}

/// A `GET` request.
///
/// # Panics
/// If `path` is not a valid URL path; those from [`wire`](crate::wire) always are.
pub fn get(path: &str) -> Request<Bytes> {
    Request::get(path).body(Bytes::new()).expect("a valid path")
}

/// A `POST` request.
///
/// # Panics
/// If `path` is not a valid URL path; those from [`wire`](crate::wire) always are.
pub fn post(path: &str, body: Bytes) -> Request<Bytes> {
    Request::post(path).body(body).expect("a valid path")
}

/// Connects, sends `request` and reads the whole reply, whatever its status, within both limits.
pub async fn exchange(
    transport: &dyn Transport,
    server: &Endpoint,
    request: Request<Bytes>,
    limit_bytes: usize,
    timeout: Duration,
) -> Result<Response<Bytes>, HttpError> {
    let whole = async {
        let (head, body) = send(transport, server, request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect(limit_bytes).await?))
    };
    within(transport, server, timeout, whole).await?
}

/// Runs `work`, which asks `server`, for at most `limit`.
///
/// The time starts once the transport is [prepared](Transport::prepare). One dead name server costs a
/// lookup five seconds, which is more than most limits.
pub async fn within<T>(
    transport: &dyn Transport,
    server: &Endpoint,
    limit: Duration,
    work: impl Future<Output = T>,
) -> Result<T, HttpError> {
    (transport.prepare(server).await).map_err(HttpError::Connect)?;
    (crate::time::timeout(limit, work).await).map_err(|_| HttpError::Timeout(limit))
}

/// Connects, sends `request` and returns as soon as the reply's head has come.
pub async fn send(
    transport: &dyn Transport,
    server: &Endpoint,
    request: Request<Bytes>,
) -> Result<Response<Body>, HttpError> {
    let stream = transport
        .connect(server)
        .await
        .map_err(HttpError::Connect)?;
    send_on(stream, server, request).await
}

/// The body of a reply, read from the network as it is asked for.
pub struct Body(carrier::Source);

impl Body {
    /// How many bytes are still to come, if the server has said.
    pub fn remaining_bytes(&self) -> Option<u64> {
        self.0.remaining_bytes()
    }

    /// The next bytes, or `None` at the end. Cancelling this future loses nothing.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        self.0.chunk().await
    }

    /// Adds the next bytes to `whole`, and says whether there were any. The body is refused as soon
    /// as `whole` is known to grow past `limit_bytes`. Cancelling this future loses nothing.
    pub async fn read_into(
        &mut self,
        whole: &mut BytesMut,
        limit_bytes: usize,
    ) -> Result<bool, HttpError> {
        let room_bytes = limit_bytes.saturating_sub(whole.len()) as u64;
        if self.remaining_bytes().unwrap_or(0) <= room_bytes {
            let Some(chunk) = self.chunk().await? else {
                return Ok(false);
            };
            if chunk.len() as u64 <= room_bytes {
                whole.extend_from_slice(&chunk);
                return Ok(true);
            }
        }
        Err(HttpError::TooLarge { limit_bytes })
    }

    /// All the rest, refused as soon as it is known to be longer than `limit_bytes`.
    pub async fn collect(mut self, limit_bytes: usize) -> Result<Bytes, HttpError> {
        let mut whole = BytesMut::new();
        while self.read_into(&mut whole, limit_bytes).await? {}
        Ok(whole.freeze())
    }
}

pub(crate) type Reply = Pin<Box<dyn Future<Output = Result<Response<Body>, HttpError>> + Send>>;
