//! Reads texts from a node's public port, and tells which one it serves when it is too busy to send it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Digest, MAX_DOCUMENT_BYTES, Period, Timestamp};
use lanternway_net::http::{self, Body, Method, Response, StatusCode, header};
use lanternway_net::{Endpoint, Tcp, system_time};
use tokio::task::block_in_place;
use tokio::time::timeout;

/// For a step that a node with room on its port takes at once.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// An `etag` is the start of its body's digest.
const TAG_DIGITS: usize = 16;

pub struct Port {
    pub server: Endpoint,
    /// The period and digest of each file that the node is known to hold.
    files: Mutex<Vec<(Period, Digest)>>,
    /// Whether the node has begun a text, and been too slow to finish it.
    is_slow: AtomicBool,
}

/// What a node serves at a path.
pub enum Answer {
    /// When the reply began, and its text.
    Text(Timestamp, Bytes),
    /// It is too busy to send the text, and its `etag` names this one of the files that it is known to hold.
    Known(Period, Digest),
    NotFound,
}

impl Port {
    pub fn new(server: Endpoint) -> Self {
        Self {
            server,
            files: Mutex::default(),
            is_slow: AtomicBool::default(),
        }
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Ordering::Relaxed)
    }

    pub fn note_file(&self, period: Period, text: &[u8]) {
        let file = block_in_place(|| Digest::of(text));
        (self.files.lock().expect("no holder panics")).push((period, file));
    }

    /// A text takes minutes at the observer's share of a saturated port, where a head is never refused.
    pub async fn look(&self, path: &str) -> anyhow::Result<Answer> {
        let answer = |reply: Option<_>| {
            reply.map_or(Answer::NotFound, |(time, text)| Answer::Text(time, text))
        };
        if let Some(reply) = self.get_if_quick(path).await {
            return Ok(answer(reply));
        }
        let mut request = http::get(path);
        *request.method_mut() = Method::HEAD;
        let head = http::send(&Tcp, &self.server, request).await?;
        let has_tag = |(_, file): &(Period, Digest)| {
            let tag = format!("\"{}\"", &file.to_string()[..TAG_DIGITS]);
            head.headers()
                .get(header::ETAG)
                .is_some_and(|it| *it == tag)
        };
        let files = self.files.lock().expect("no holder panics").clone();
        match files.into_iter().find(has_tag) {
            Some((period, file)) => Ok(Answer::Known(period, file)),
            None => self.get(path).await.map(answer),
        }
    }

    /// As [`Self::get`], if the text takes under a second. A text that is given up still uses the share that the next
    /// delta needs, so a node that was too slow once isn't asked again.
    pub async fn get_if_quick(&self, path: &str) -> Option<Option<(Timestamp, Bytes)>> {
        if self.is_slow() {
            return None;
        }
        let head = http::send(&Tcp, &self.server, http::get(path));
        let reply = timeout(LONGEST_WAIT, head).await.ok()?.ok()?;
        let text = timeout(LONGEST_WAIT, text_of(reply)).await;
        self.is_slow.fetch_or(text.is_err(), Ordering::Relaxed);
        text.ok()?.ok()
    }

    /// When the reply began, and its text; `None` for a 404.
    pub async fn get(&self, path: &str) -> anyhow::Result<Option<(Timestamp, Bytes)>> {
        text_of(http::send(&Tcp, &self.server, http::get(path)).await?).await
    }
}

async fn text_of(reply: Response<Body>) -> anyhow::Result<Option<(Timestamp, Bytes)>> {
    let time = system_time();
    match reply.status() {
        StatusCode::OK => Ok(Some((
            time,
            reply.into_body().collect(MAX_DOCUMENT_BYTES).await?,
        ))),
        StatusCode::NOT_FOUND => Ok(None),
        status => anyhow::bail!("status {status}"),
    }
}
