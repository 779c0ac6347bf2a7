//! Requests to a mirror. Those of one visit share a connection, since TLS makes a new one costly.

use bytes::Bytes;
use http::header::RANGE;
use http::{Request, Response, response::Parts};
use lanternway_format::{MirrorUrl, Timestamp};

use super::{Body, HttpError};
use crate::{Roots, Transport};

/// One visit to a mirror. Dropping it closes its connection.
#[cfg_attr(
    target_family = "wasm",
    expect(dead_code, reason = "the host connects")
)]
pub struct MirrorLink<'a> {
    mirror: &'a MirrorUrl,
    transport: &'a dyn Transport,
    roots: &'a Roots,
    now: Timestamp,
    /// That of the last reply.
    body: Option<Body>,
    has_heard: bool,
}

impl<'a> MirrorLink<'a> {
    /// It connects with the first request. Certificates must be valid `now`.
    pub fn new(
        mirror: &'a MirrorUrl,
        transport: &'a dyn Transport,
        roots: &'a Roots,
        now: Timestamp,
    ) -> Self {
        Self {
            mirror,
            transport,
            roots,
            now,
            body: None,
            has_heard: false,
        }
    }

    /// Asks for the file at `path` under the mirror's prefix, from this byte on and up to any last, and returns the
    /// reply's head.
    pub async fn get(
        &mut self,
        path: &str,
        from_byte: usize,
        last_byte: Option<usize>,
    ) -> Result<Parts, HttpError> {
        let mut request = super::get(&[self.mirror.prefix(), path].concat());
        if from_byte > 0 || last_byte.is_some() {
            let last = last_byte.map_or(String::new(), |it| it.to_string());
            let range = format!("bytes={from_byte}-{last}").try_into();
            request
                .headers_mut()
                .insert(RANGE, range.expect("plain ASCII"));
        }
        let (head, body) = self.send(request).await?.into_parts();
        (self.body, self.has_heard) = (Some(body), true);
        Ok(head)
    }

    /// Whether the mirror has sent anything, if only its handshake of TLS.
    pub fn has_heard(&self) -> bool {
        self.has_heard
    }

    /// The next bytes of that reply, or `None` at its end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        match &mut self.body {
            Some(body) => body.chunk().await,
            None => Ok(None),
        }
    }

    /// Closes the connection. A later request opens another.
    pub fn hang_up(&mut self) {
        self.body = None;
    }

    #[cfg(target_family = "wasm")]
    async fn send(&mut self, request: Request<Bytes>) -> Result<Response<Body>, HttpError> {
        let url = self.mirror.to_string();
        let origin = url.strip_suffix(self.mirror.prefix()).unwrap_or(&url);
        super::fetch::send_to(origin, request).await
    }

    #[cfg(not(target_family = "wasm"))]
    async fn send(&mut self, mut request: Request<Bytes>) -> Result<Response<Body>, HttpError> {
        use http::header::{ACCEPT_ENCODING, HOST, HeaderValue, USER_AGENT};

        let headers = request.headers_mut();
        headers.insert(
            HOST,
            self.mirror.authority().try_into().expect("part of a URL"),
        );
        // Some CDNs refuse a request that has none.
        headers.insert(USER_AGENT, HeaderValue::from_static("lanternway"));
        // Without it a server may choose any coding.
        headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        // A server may close a connection between any two requests.
        if let Some(last) = self.body.take()
            && let Ok(reply) = last.0.send_next(request.clone()).await
        {
            return Ok(reply);
        }
        let connect = async {
            let stream = self.transport.connect(&self.mirror.into()).await?;
            match self.mirror.is_https() {
                true => {
                    self.roots
                        .secure(stream, self.mirror.host(), self.now)
                        .await
                }
                false => Ok(stream),
            }
        };
        let stream = connect.await.map_err(HttpError::Connect)?;
        self.has_heard |= self.mirror.is_https();
        super::connection::send_first(stream, request).await
    }
}
