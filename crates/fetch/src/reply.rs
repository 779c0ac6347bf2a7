//! One request to one source, and its limits of time and memory.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lanternway_net::http::{self, Body, HeaderMap, HttpError, Request, StatusCode};
use lanternway_net::{Endpoint, Tcp, Transport, wire};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::SourceError;

/// For a question that is answered at once.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// For one whose answer may have to be read from a disk, or wait for room.
const PATIENT_TIMEOUT: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(100);
/// The unit in which a body must make progress.
pub(crate) const PART_BYTES: usize = 64 * 1024;
/// For each part. A busy source may queue a reply for so long, and the least rate is 1 kB/s.
const PART_TIMEOUT: Duration = wire::MAX_PROMISE.saturating_add(ANSWER_TIMEOUT);
/// For a whole body, where no other source is asked meanwhile.
pub(crate) const LONE_TIMEOUT: Duration = Duration::from_secs(120);

/// A reply whose body has yet to be read. Dropping it closes the connection.
pub struct Reply {
    /// Who sends it.
    pub source: Endpoint,
    /// Nothing vouches for them.
    pub headers: HeaderMap,
    body: Body,
}

/// Sends a request, and waits for the reply's head for as long as `patience`. `None` if the source has nothing to send.
pub async fn open(
    transport: &dyn Transport,
    source: &Endpoint,
    request: Request<Bytes>,
    patience: Duration,
) -> Result<Option<Reply>, SourceError> {
    let reply = http::send(transport, source, request);
    let (head, body) = (http::within(transport, source, patience, reply).await??).into_parts();
    let (source, headers) = (source.clone(), head.headers);
    match head.status {
        StatusCode::OK | StatusCode::PARTIAL_CONTENT => Ok(Some(Reply {
            source,
            headers,
            body,
        })),
        StatusCode::NO_CONTENT => Ok(None),
        status => Err(
            match timeout(ANSWER_TIMEOUT, body.collect(wire::BUSY.len())).await {
                Ok(Ok(cause)) if cause == wire::BUSY => SourceError::Busy(headers.into()),
                _ => SourceError::Status(status),
            },
        ),
    }
}

/// The same for something that a source may not hold, which gives `None`. One that is unavailable is asked again.
pub async fn open_patiently(
    source: &Endpoint,
    request: Request<Bytes>,
) -> Result<Option<Reply>, SourceError> {
    let end = Instant::now() + PATIENT_TIMEOUT;
    loop {
        match open(&Tcp, source, request.clone(), end - Instant::now()).await {
            Err(SourceError::Status(StatusCode::NOT_FOUND)) => return Ok(None),
            Err(SourceError::Busy(_) | SourceError::Status(StatusCode::SERVICE_UNAVAILABLE))
                if Instant::now() + 2 * BUSY_PAUSE < end =>
            {
                sleep(BUSY_PAUSE).await;
            }
            answer => return answer,
        }
    }
}

/// The body at one source's path, or `None` if it doesn't have it.
pub async fn get(
    source: &Endpoint,
    path: &str,
    limit_bytes: usize,
) -> Result<Option<Bytes>, SourceError> {
    let Some(mut reply) = open_patiently(source, http::get(path)).await? else {
        return Ok(None);
    };
    let body = timeout(LONE_TIMEOUT, reply.read(limit_bytes, |_| true)).await;
    body.map_err(|_| HttpError::Timeout(LONE_TIMEOUT))?
        .map(Some)
}

impl Reply {
    /// The length of what is left of the body, if the source has stated it.
    pub fn length(&self) -> Option<usize> {
        self.body.remaining_bytes()?.try_into().ok()
    }

    /// Reads the body. As more comes, `goes_on` is shown all that has.
    ///
    /// The link's speed is unknown, so only a body that makes too little progress is timed out.
    pub async fn read(
        &mut self,
        limit_bytes: usize,
        mut goes_on: impl FnMut(&[u8]) -> bool,
    ) -> Result<Bytes, SourceError> {
        let (mut whole, mut deadline) = (BytesMut::new(), Instant::now() + PART_TIMEOUT);
        loop {
            let parts = whole.len() / PART_BYTES;
            let more = timeout_at(deadline, self.body.read_into(&mut whole, limit_bytes)).await;
            if !more.map_err(|_| HttpError::Timeout(PART_TIMEOUT))?? {
                return Ok(whole.freeze());
            }
            if whole.len() / PART_BYTES > parts {
                deadline = Instant::now() + PART_TIMEOUT;
            }
            if !goes_on(&whole) {
                return Err(SourceError::Forestalled);
            }
        }
    }
}
