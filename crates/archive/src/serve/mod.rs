//! The archive's port, and the limits on what askers can make it do.

mod again;
mod page;
mod parts;
#[cfg(test)]
mod plain_reading;
mod plot;
mod queries;
mod routes;
mod summary;
mod tables;
#[cfg(test)]
mod tests;
mod turns;
mod votes;

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt as _;
use http::{Method, Request, Response, StatusCode, Uri, header};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt as _, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lanternway_net::accept::{self, PeerWait, Room};
use lanternway_net::wire::BUSY;
use lanternway_server::{MAX_HEAD_BYTES, text_reply};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::follow::Shared;
use crate::store::Stalls;
use parts::{LongReplies, Made};
use routes::{Cost, Route};
use turns::Turns;

const ROOM: Room = Room {
    max_connections: 512,
    // Enough for 15 MB at 1 Mbit/s.
    patience: Duration::from_secs(120),
};
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// While the disk hangs, a request has this long to be answered from memory.
const HANG_CHECK: Duration = Duration::from_secs(1);

type Body = UnsyncBoxBody<Bytes, io::Error>;

#[derive(Default)]
struct Service {
    /// For each [`Cost`].
    turns: [Turns; 3],
    long_replies: Arc<LongReplies>,
    stalls: Arc<Stalls>,
}

pub async fn run(shared: Arc<Shared>, listener: TcpListener) -> Infallible {
    let service = Arc::new(Service {
        stalls: shared.store.stalls.clone(),
        ..Service::default()
    });
    let mut http = http1::Builder::new();
    http.header_read_timeout(None)
        .max_buf_size(MAX_HEAD_BYTES)
        .half_close(true);
    let serve = |stream, asker: SocketAddr, waiting: Arc<PeerWait>| {
        let (service, shared) = (service.clone(), shared.clone());
        let answer = service_fn(move |request| {
            let (service, shared, waiting) = (service.clone(), shared.clone(), waiting.clone());
            async move {
                waiting.stop();
                let reply = service.reply(shared, request, asker.ip()).await;
                waiting.restart();
                Ok::<_, Infallible>(open_to_pages(reply))
            }
        });
        let connection = http.serve_connection(TokioIo::new(stream), answer);
        async { drop(connection.await) }
    };
    accept::run(ROOM, || listener.accept(), serve, |_| {}).await
}

/// Lets a web page of any origin read a reply and its headers. A refusal would otherwise look like a broken network.
fn open_to_pages(mut reply: Response<Body>) -> Response<Body> {
    for name in [
        header::ACCESS_CONTROL_ALLOW_ORIGIN,
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
    ] {
        (reply.headers_mut()).insert(name, header::HeaderValue::from_static("*"));
    }
    reply
}

impl Service {
    async fn reply(
        self: Arc<Self>,
        shared: Arc<Shared>,
        request: Request<Incoming>,
        asker: IpAddr,
    ) -> Response<Body> {
        if !matches!(*request.method(), Method::GET | Method::HEAD) {
            let mut reply = refusal(StatusCode::METHOD_NOT_ALLOWED, "an archive is only read");
            let allowed = header::HeaderValue::from_static("GET, HEAD");
            reply.headers_mut().insert(header::ALLOW, allowed);
            return reply;
        }
        self.get(shared, request.uri(), asker).await
    }

    async fn get(self: Arc<Self>, shared: Arc<Shared>, uri: &Uri, asker: IpAddr) -> Response<Body> {
        match Route::of(uri) {
            Some(route) => {
                let cost = route.cost();
                let work = again::repeatable(shared, move |it| route.answer(it));
                self.answer(asker, cost, work).await
            }
            None => refusal(StatusCode::NOT_FOUND, "an archive has no such path"),
        }
    }

    async fn answer(
        self: Arc<Self>,
        asker: IpAddr,
        cost: Cost,
        work: impl FnOnce() -> Response<Bytes> + Clone + Send + 'static,
    ) -> Response<Body> {
        let work = move || work().map(Made::new);
        let first_work = work.clone();
        let making = async {
            let turn = timeout(LONGEST_WAIT, self.turns[cost as usize].wait(asker)).await;
            turn.ok()?.run(first_work).await
        };
        let made = tokio::select! {
            made = making => made.ok_or(BUSY),
            () = self.until_hung(), if cost != Cost::Memory => Err("this archive's disk doesn't answer; ask again"),
        };
        let mut reply = match made {
            Ok(reply) if reply.body().is_long() => reply,
            Ok(reply) => return reply.map(|it| at_once(it.bytes)),
            Err(cause) => return refusal(StatusCode::SERVICE_UNAVAILABLE, cause),
        };
        let (length, long_replies) = (reply.body().bytes.len(), self.long_replies.clone());
        (reply.headers_mut()).insert(header::CONTENT_LENGTH, length.into());
        // It is too late to refuse, so only the connection's own time limits this wait.
        let make_again = move || {
            let (service, work) = (self.clone(), work.clone());
            async move {
                let turn = service.turns[cost as usize].wait(asker).await;
                turn.run(work).await.map(Response::into_body)
            }
        };
        let parts = |made| {
            long_replies
                .parts(asker, made, make_again)
                .map_ok(Frame::data)
        };
        reply.map(|made| StreamBody::new(parts(made)).boxed_unsync())
    }

    async fn until_hung(&self) {
        sleep(HANG_CHECK).await;
        while !self.stalls.is_hung() {
            sleep(HANG_CHECK).await;
        }
    }
}

fn refusal(status: StatusCode, cause: &str) -> Response<Body> {
    text_reply(status, cause).map(at_once)
}

fn at_once(bytes: Bytes) -> Body {
    let body = Full::new(bytes).map_err(|never| match never {});
    body.boxed_unsync()
}
