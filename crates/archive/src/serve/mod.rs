//! The archive's port, and the limits on what askers can make it do.

mod page;
#[cfg(test)]
mod plain_reading;
mod plot;
mod queries;
mod routes;
mod summary;
mod tables;
mod votes;

use std::convert::Infallible;
use std::hash::{BuildHasher as _, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lanternway_format::admission::{Prefix, Width};
use lanternway_net::accept::{self, PeerWait, Room};
use lanternway_net::wire::BUSY;
use lanternway_server::{MAX_HEAD_BYTES, text_reply};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::follow::Shared;
use routes::Route;

const ROOM: Room = Room {
    max_connections: 512,
    // Enough for 15 MB at 1 Mbit/s.
    patience: Duration::from_secs(120),
};
const LANES: usize = 16;
const REPLIES_PER_LANE: usize = 2;
const WORKERS: usize = 2;
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// Twice a page of the default size. Every connection may have such a reply unsent.
const SHORT_REPLY_BYTES: usize = 768 << 10;

struct Service {
    shared: Arc<Shared>,
    /// Apart, since rebuilding an old list takes as long as many queries.
    downloads: Downloads,
    queries: Turns,
}

/// Short ones never wait for a long one to be read.
struct Downloads {
    being_made: Turns,
    long: Turns,
}

/// Bounds the cores and the memory that requests take. Each range of addresses is in one lane, so a flood waits
/// behind itself.
struct Turns {
    lanes: [Arc<Semaphore>; LANES],
    hasher: RandomState,
    workers: Arc<Semaphore>,
}

/// A reply's body, which keeps its place in the lane until it has been sent.
struct Unsent {
    body: Bytes,
    _place: OwnedSemaphorePermit,
}

pub async fn run(shared: Arc<Shared>, listener: TcpListener) -> Infallible {
    let service = Arc::new(Service {
        shared,
        downloads: Downloads::new(),
        queries: Turns::new(),
    });
    let mut http = http1::Builder::new();
    http.header_read_timeout(None)
        .max_buf_size(MAX_HEAD_BYTES)
        .half_close(true);
    let serve = |stream, asker: SocketAddr, waiting: Arc<PeerWait>| {
        let service = service.clone();
        let answer = service_fn(move |request| {
            let (service, waiting) = (service.clone(), waiting.clone());
            async move {
                waiting.stop();
                let reply = open_to_pages(service.reply(request, asker.ip()).await);
                waiting.restart();
                Ok::<_, Infallible>(reply.map(Full::new))
            }
        });
        let connection = http.serve_connection(TokioIo::new(stream), answer);
        async { drop(connection.await) }
    };
    accept::run(ROOM, || listener.accept(), serve, |_| {}).await
}

/// Lets a web page of any origin read a reply and its headers. A refusal would otherwise look like a broken network.
fn open_to_pages(mut reply: Response<Bytes>) -> Response<Bytes> {
    for name in [
        header::ACCESS_CONTROL_ALLOW_ORIGIN,
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
    ] {
        (reply.headers_mut()).insert(name, header::HeaderValue::from_static("*"));
    }
    reply
}

impl Service {
    async fn reply(&self, request: Request<Incoming>, asker: IpAddr) -> Response<Bytes> {
        if !matches!(*request.method(), Method::GET | Method::HEAD) {
            let mut reply = text_reply(StatusCode::METHOD_NOT_ALLOWED, "an archive is only read");
            let allowed = header::HeaderValue::from_static("GET, HEAD");
            reply.headers_mut().insert(header::ALLOW, allowed);
            return reply;
        }
        let Some(route) = Route::of(request.uri()) else {
            return text_reply(StatusCode::NOT_FOUND, "an archive has no such path");
        };
        let (shared, is_download) = (self.shared.clone(), route.is_download());
        let work = move || route.answer(&shared);
        let reply = if is_download {
            self.downloads.take(asker, work).await
        } else {
            (self.queries.take(asker, work).await)
                .and_then(|it| self.downloads.long.take_over(asker, it))
        };
        reply.unwrap_or_else(|| text_reply(StatusCode::SERVICE_UNAVAILABLE, BUSY))
    }
}

impl Downloads {
    fn new() -> Self {
        let long = Turns::new();
        let being_made = Turns {
            workers: long.workers.clone(),
            ..Turns::new()
        };
        Self { being_made, long }
    }

    /// A long reply that finds no place is dropped, so that it waits without its memory, and is then made again.
    async fn take(
        &self,
        asker: IpAddr,
        work: impl FnOnce() -> Response<Bytes> + Clone + Send + 'static,
    ) -> Option<Response<Bytes>> {
        let reply = self.being_made.take(asker, work.clone()).await?;
        match self.long.take_over(asker, reply) {
            None => self.long.take(asker, work).await,
            sent => sent,
        }
    }
}

impl Turns {
    fn new() -> Self {
        Self {
            lanes: std::array::from_fn(|_| Arc::new(Semaphore::new(REPLIES_PER_LANE))),
            hasher: RandomState::new(),
            workers: Arc::new(Semaphore::new(WORKERS)),
        }
    }

    /// `None` if the asker's turn doesn't come in time.
    async fn take(
        &self,
        asker: IpAddr,
        work: impl FnOnce() -> Response<Bytes> + Send + 'static,
    ) -> Option<Response<Bytes>> {
        let turn = async {
            let place = self.lane(asker).acquire_owned().await.ok()?;
            Some((place, self.workers.clone().acquire_owned().await.ok()?))
        };
        let (_place, worker) = timeout(LONGEST_WAIT, turn).await.ok()??;
        // The work goes on if the asker hangs up, so it holds the permits.
        let work = move || {
            let _worker = worker;
            work().map(|body| Bytes::from_owner(Unsent { body, _place }))
        };
        tokio::task::spawn_blocking(work).await.ok()
    }

    /// Frees the place that a reply has, or those who read nothing could stop all queries. A long reply needs a place
    /// here instead, and gives `None` if there is none at once.
    fn take_over(&self, asker: IpAddr, reply: Response<Bytes>) -> Option<Response<Bytes>> {
        let reply = reply.map(|body| Bytes::copy_from_slice(&body));
        if reply.body().len() <= SHORT_REPLY_BYTES {
            return Some(reply);
        }
        let _place = self.lane(asker).try_acquire_owned().ok()?;
        Some(reply.map(|body| Bytes::from_owner(Unsent { body, _place })))
    }

    fn lane(&self, asker: IpAddr) -> Arc<Semaphore> {
        let range = Prefix::of(asker.to_canonical(), Width::Narrow);
        self.lanes[self.hasher.hash_one(range) as usize % LANES].clone()
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "all lanes are held")]
    async fn many_ranges_that_read_no_replies_keep_nobody_waiting() {
        let (turns, mut unread) = (Turns::new(), Vec::new());
        let ask = |range: u16| {
            let [high, low] = range.to_be_bytes();
            turns.take([127, high, low, 1].into(), || Response::new("list".into()))
        };
        for range in 1..=1000 {
            unread.push(ask(range).await);
        }
        assert!(ask(0).await.is_some(), "all lanes are held");
    }

    #[tokio::test(start_paused = true)]
    async fn many_ranges_that_read_no_replies_hold_up_no_short_download() {
        let (downloads, mut unread) = (Downloads::new(), Vec::new());
        let ask = |range, bytes| {
            downloads.take([127, 0, range, 1].into(), move || {
                Response::new(vec![0; bytes].into())
            })
        };
        for range in [0, 0].into_iter().chain(0..100) {
            unread.push(ask(range, SHORT_REPLY_BYTES + 1).await);
        }
        assert!(unread[1].is_some() && unread[2].is_none());
        assert!(ask(0, SHORT_REPLY_BYTES).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn unread_replies_to_queries_hold_up_no_short_one_and_only_two_may_be_long() {
        let (queries, downloads, asker) = (Turns::new(), Turns::new(), [127, 0, 0, 1].into());
        let mut unread = Vec::new();
        for extra in [1, 1, 1, 0, 0, 0] {
            let work = move || Response::new(vec![0; SHORT_REPLY_BYTES + extra].into());
            unread.push(downloads.take_over(asker, queries.take(asker, work).await.unwrap()));
        }
        let sent = Vec::from_iter(unread.iter().map(Option::is_some));
        assert_eq!(sent, [true, true, false, true, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_range_that_reads_no_replies_gets_two_and_keeps_few_others_waiting() {
        let turns = Turns::new();
        let ask = |range, host| {
            turns.take([127, 0, range, host].into(), || {
                Response::new("list".into())
            })
        };
        let mut unread = vec![ask(0, 1).await.unwrap(), ask(0, 2).await.unwrap()];
        assert!(ask(0, 3).await.is_none());
        let mut served = 0;
        for range in 1..=200 {
            served += usize::from(ask(range, 1).await.is_some());
        }
        assert!(served > 150, "{served}");
        unread.pop();
        assert!(ask(0, 3).await.is_some());
    }
}
