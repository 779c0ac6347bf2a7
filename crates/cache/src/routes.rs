//! What a cache answers besides downloads.

use std::convert::Infallible;
use std::future::ready;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::Full;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use lanternway_announce::probe::Responder;
use lanternway_net::accept::{self, Room};
use lanternway_net::{Meter, wire};
use lanternway_server::{MAX_HEAD_BYTES, Metrics, text_reply};
use tokio::{net::TcpListener, time::Instant};

use crate::cap::Cap;
use crate::status::{CLOSED, Status};

const CLOSED_ROOM: Room = Room {
    max_connections: 64,
    patience: Duration::from_secs(10),
};
/// What a request and the longest of these replies come to.
const CLOSED_EXCHANGE_BYTES: usize = 5000;

pub(crate) struct Routes {
    pub status: Arc<Status>,
    pub probes: Responder,
    pub metrics: Arc<Metrics>,
}

impl Routes {
    pub(crate) fn reply<B>(&self, request: &Request<B>) -> Response<Bytes> {
        match request.uri().path() {
            "/" => typed("text/html; charset=utf-8", self.status.page()),
            wire::HEALTH_PATH => match self.status.health() {
                (true, text) => text_reply(StatusCode::OK, text),
                (false, text) => text_reply(StatusCode::SERVICE_UNAVAILABLE, text),
            },
            wire::METRICS_PATH => {
                let of_cap = self.status.cap.as_ref().map(|cap| cap.metrics());
                typed(
                    Metrics::CONTENT_TYPE,
                    self.metrics.render() + &of_cap.unwrap_or_default(),
                )
            }
            _ if self.status.is_closed() => text_reply(StatusCode::SERVICE_UNAVAILABLE, CLOSED),
            _ => self.probes.reply(request).unwrap_or_else(|| {
                text_reply(StatusCode::NOT_FOUND, "no such path on a directory cache")
            }),
        }
    }

    /// Stands in for the server while the cap keeps that closed. Anyone could spend the cap on pages, so
    /// other hosts are answered only now and then.
    pub(crate) async fn serve_closed(
        self: &Arc<Self>,
        listener: TcpListener,
        cap: &Cap,
        meter: &Meter,
    ) -> Infallible {
        let mut http = http1::Builder::new();
        http.keep_alive(false)
            .max_buf_size(MAX_HEAD_BYTES)
            .header_read_timeout(None);
        let next_turn = Mutex::new(Instant::now());
        let takes_turn = || {
            let mut next_turn = next_turn.lock().expect("no panic under the lock");
            let is_due = *next_turn <= Instant::now();
            if is_due {
                *next_turn = Instant::now() + cap.pause_after(CLOSED_EXCHANGE_BYTES);
                meter.count_stream(CLOSED_EXCHANGE_BYTES);
            }
            is_due
        };
        let serve = |stream, peer: SocketAddr, _| {
            let routes = self.clone();
            let service = service_fn(move |request| {
                ready(Ok::<_, Infallible>(routes.reply(&request).map(Full::new)))
            });
            let is_answered = peer.ip().to_canonical().is_loopback() || takes_turn();
            let connection =
                is_answered.then(|| http.serve_connection(TokioIo::new(stream), service));
            async {
                if let Some(connection) = connection {
                    drop(connection.await);
                }
            }
        };
        accept::run(CLOSED_ROOM, || listener.accept(), serve, |_| {}).await
    }
}

fn typed(media_type: &'static str, body: String) -> Response<Bytes> {
    let mut reply = Response::new(body.into());
    let media_type = HeaderValue::from_static(media_type);
    reply.headers_mut().insert(CONTENT_TYPE, media_type);
    reply
}
