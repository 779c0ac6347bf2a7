//! A request on a stream, by Hyper.

use std::io;

use bytes::Bytes;
use http::header::{CONNECTION, HOST};
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body as _, Incoming};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::sync::watch;

use super::{Body, HttpError, MAX_BUFFER_BYTES};
use crate::{Endpoint, Stream};

/// A CDN may send one or two. Hyper would read them for ever, while the task's other requests starved.
const MAX_INTERIM_REPLIES: u64 = 8;

/// Like [`send`](super::send), on a stream that is already open.
pub async fn send_on(
    stream: Box<dyn Stream>,
    server: &Endpoint,
    mut request: Request<Bytes>,
) -> Result<Response<Body>, HttpError> {
    let host = HeaderValue::try_from(server.to_string())
        .map_err(|error| HttpError::Connect(io::Error::new(io::ErrorKind::InvalidInput, error)))?;
    request.headers_mut().insert(HOST, host);
    request
        .headers_mut()
        .insert(CONNECTION, HeaderValue::from_static("close"));
    send_first(stream, request).await
}

/// Sends `request` with no more headers than it has.
pub(super) async fn send_first(
    stream: Box<dyn Stream>,
    request: Request<Bytes>,
) -> Result<Response<Body>, HttpError> {
    let (sender, connection) = http1::Builder::new()
        .max_buf_size(MAX_BUFFER_BYTES)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(broken)?;
    send_by(sender, Connection::Running(Box::new(connection)), request).await
}

async fn send_by(
    mut sender: Sender,
    mut connection: Connection,
    mut request: Request<Bytes>,
) -> Result<Response<Body>, HttpError> {
    let (count, mut interim) = watch::channel(0);
    hyper::ext::on_informational(&mut request, move |_| count.send_modify(|it| *it += 1));
    let response = tokio::select! {
        biased;
        true = async { interim.wait_for(|it| *it > MAX_INTERIM_REPLIES).await.is_ok() } => {
            return Err(HttpError::Broken("too many interim replies (1xx)".into()));
        }
        response = connection.drive(sender.send_request(request.map(Full::new))) => response,
    };
    Ok(response.map_err(broken)?.map(|incoming| {
        Body(Source {
            incoming,
            sender,
            connection,
        })
    }))
}

pub(super) struct Source {
    incoming: Incoming,
    sender: Sender,
    connection: Connection,
}

impl Source {
    /// Sends another request on this reply's connection. It skips a short rest, such as an error's page.
    pub async fn send_next(mut self, request: Request<Bytes>) -> Result<Response<Body>, HttpError> {
        let (limit_bytes, mut skipped_bytes) = (MAX_BUFFER_BYTES, 0);
        while let Some(chunk) = self.chunk().await? {
            skipped_bytes += chunk.len();
            if skipped_bytes > limit_bytes {
                return Err(HttpError::TooLarge { limit_bytes });
            }
        }
        self.connection
            .drive(self.sender.ready())
            .await
            .map_err(broken)?;
        send_by(self.sender, self.connection, request).await
    }

    /// What was read past the end of this reply.
    pub fn into_unread(mut self) -> Bytes {
        self.connection.end()
    }

    pub fn remaining_bytes(&self) -> Option<u64> {
        self.incoming.size_hint().exact()
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        while let Some(frame) = self.connection.drive(self.incoming.frame()).await {
            if let Ok(bytes) = frame.map_err(broken)?.into_data() {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }
}

type Sender = http1::SendRequest<Full<Bytes>>;
type HyperConnection = http1::Connection<TokioIo<Box<dyn Stream>>, Full<Bytes>>;

/// Hyper's half of a connection, which moves bytes only while it is polled.
enum Connection {
    Running(Box<HyperConnection>),
    /// With what it had read past the reply.
    Ended(Bytes),
}

impl Connection {
    async fn drive<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::pin!(work);
        if let Self::Running(connection) = self {
            tokio::select! {
                biased;
                output = &mut work => return output,
                // Hyper hands the connection's failure to whoever waits on it, so `work` reports it.
                _ = connection => *self = Self::Ended(self.end()),
            }
        }
        work.await
    }

    fn end(&mut self) -> Bytes {
        match std::mem::replace(self, Self::Ended(Bytes::new())) {
            Self::Running(connection) => connection.into_parts().read_buf,
            Self::Ended(unread) => unread,
        }
    }
}

fn broken(error: hyper::Error) -> HttpError {
    HttpError::Broken(error.into())
}
