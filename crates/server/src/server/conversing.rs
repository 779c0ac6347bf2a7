//! Reads one connection's requests, and has each answered by the downloads or by the host.

use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use headers::{Date, HeaderMapExt as _};
use http::header::{CACHE_CONTROL, CONNECTION};
use http::request::Parts;
use http::{HeaderValue, Method, Request, Response, StatusCode, Version};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper::service::service_fn;
use lanternway_net::wire;

use super::body::Paced;
use super::downloads::Downloads;
use super::held::{self, Hold};
use super::progress::Progress;
use super::routes::Download;
use super::scheduler::Class;
use super::socket::Socket;
use super::{NO_STORE, Service, origins, precedence, sealed, text_reply};
use crate::archive::Text;

/// A longer reply of the host's queues as a large one.
const MAX_UNQUEUED_BYTES: usize = 48 * 1024;
/// The status line, and the date and length that hyper adds.
const FIXED_HEAD_BYTES: usize = 100;

impl<R, F> Service<R>
where
    R: Fn(Request<Bytes>) -> F + Send + Sync + 'static,
    F: Future<Output = Response<Bytes>> + Send + 'static,
{
    pub(super) async fn converse(
        self: Arc<Self>,
        mut socket: Socket,
        peer: SocketAddr,
        progress: Arc<Progress>,
    ) {
        if !matches!(poll_fn(|context| socket.poll_fill(context)).await, Ok(true)) {
            return;
        }
        // A connection may have waited for seconds to be accepted.
        if (self.downloads.is_crowded() || self.leavers.are_coming())
            && poll_fn(|it| Poll::Ready(socket.has_ended(it))).await
        {
            if self.leavers.note(socket.unread()) {
                return;
            }
            progress.end_input();
        }
        let hold = OnceLock::new();
        let answer = async |request: Request<Incoming>| {
            let asker = self.proxies.asker(peer.ip(), request.headers());
            progress.set_party(self.downloads.roll.party(asker));
            if request.headers().contains_key(wire::PROBER) {
                let pass = request.headers().get(wire::PASS);
                self.note_prober(pass, peer.ip(), &progress).await;
            }
            let class = precedence::of_head(request.uri(), progress.party());
            let asker = SocketAddr::new(asker, peer.port());
            let mut reply = self.reply(request, asker, &progress).await;
            if let Some(wish) = reply.extensions_mut().remove::<Hold>() {
                // Hyper then ends, and leaves the socket as it is.
                hold.get_or_init(|| wish);
                return Err(io::Error::from(io::ErrorKind::Interrupted));
            }
            let headers = reply
                .headers()
                .iter()
                .map(|(name, value)| name.as_str().len() + value.len() + 4);
            let bytes = FIXED_HEAD_BYTES + headers.sum::<usize>() + reply.body().unpaced_bytes();
            // Even this takes a turn, or a flood of requests for nothing much would fill the link.
            let mut notice = match reply.body().place() {
                Some(place) if place.ticket.party == progress.party() => place.companion(class),
                _ => self.downloads.uplink.join(progress.party(), class),
            };
            notice.turn(bytes).await;
            // Hyper's own date never follows a clock back, and isn't by the clock that an authority believes.
            let now = Duration::from_secs(self.downloads.archive.now().as_secs());
            (reply.headers_mut()).typed_insert(Date::from(UNIX_EPOCH + now));
            progress.set_snapshot(reply.extensions_mut().remove());
            reply.body_mut().report_to(progress.clone());
            Ok(reply)
        };
        let service = service_fn(|request| {
            progress.begin_exchange();
            answer(request)
        });
        // Boxed apart, so that a connection that has sent nothing stays small.
        let ended = Box::pin(self.http.serve_connection(&mut socket, service)).await;
        if progress.was_served() || hold.get().is_some() {
            self.downloads.metrics.useful_streams.inc();
        }
        if let Some(hold) = hold.get() {
            return self.held.add(hold.clone(), socket);
        }
        let cause = (ended.as_ref().err()).and_then(|error| error.source()?.downcast_ref());
        if cause.map(io::Error::kind) == Some(io::ErrorKind::TimedOut) {
            self.downloads.metrics.timed_out.inc();
        }
    }

    /// An authority of release 0.6 shows no pass, so a bare claim still counts for something.
    async fn note_prober(&self, pass: Option<&HeaderValue>, from: IpAddr, progress: &Progress) {
        let Downloads { archive, roll, .. } = &self.downloads;
        if let Some(doorkeeper) = &self.doorkeeper {
            doorkeeper.note_prober(from);
        }
        if let (Some(probers), Some(pass), Some(trust)) = (&self.probers, pass, roll.trust()) {
            make_way(progress).await;
            if let Some(party) = probers.admit(pass.as_bytes(), from, &trust, archive.now()) {
                progress.set_party(party);
            }
        }
    }

    async fn reply(
        &self,
        request: Request<Incoming>,
        asker: SocketAddr,
        progress: &Progress,
    ) -> Response<Paced> {
        let (mut head, body) = request.into_parts();
        let is_last = match head.headers.get(CONNECTION) {
            Some(value) => value.as_bytes().eq_ignore_ascii_case(b"close"),
            None => head.version == Version::HTTP_10,
        };
        let body = match self.read(body).await {
            Ok(body) => body,
            Err(refusal) => return refusal,
        };
        progress.begin_reply(is_last);
        if head.uri.path() == wire::SEALED_PATH {
            self.downloads.metrics.stream_callers.note(asker.ip());
        }
        let download = Download::parse(&head.uri);
        if download.is_some() || [wire::SEALED_PATH, wire::WATCH_PATH].contains(&head.uri.path()) {
            return origins::allow(&head, self.download(download, &head, &body, progress).await);
        }
        progress.begin_work();
        make_way(progress).await;
        head.extensions.insert(asker);
        let mut reply = match head.uri.path() {
            wire::SPLIT_PATH => self.replaced_twin(),
            _ => (self.routes)(Request::from_parts(head, body)).await,
        };
        // Some proxies keep a reply that doesn't say otherwise, such as a page of health, for minutes.
        reply.headers_mut().entry(CACHE_CONTROL).or_insert(NO_STORE);
        let content = match reply.extensions_mut().remove() {
            Some(text) => Text::into_content(text),
            None if reply.body().len() <= MAX_UNQUEUED_BYTES => return reply.map(Paced::at_once),
            None => reply.body().clone().into(),
        };
        let sent_bytes = self.downloads.metrics.sent_bytes.clone();
        match self.downloads.uplink.admit(progress.party(), Class::Large) {
            Ok(transfer) => reply.map(|_| Paced::new(content, Some(transfer), sent_bytes)),
            Err(_) => self.downloads.shed(wire::BUSY, false),
        }
    }

    fn replaced_twin(&self) -> Response<Bytes> {
        let Some((period, snapshot)) = self.downloads.archive.replaced_twin() else {
            return text_reply(StatusCode::NOT_FOUND, "no twin has been replaced here");
        };
        let mut reply = Response::new(snapshot);
        reply.headers_mut().insert(wire::PERIOD, period.0.into());
        reply
    }

    /// The reply to a `plain` request for a download, or else to a sealed one.
    async fn download(
        &self,
        plain: Option<Download>,
        head: &Parts,
        body: &Bytes,
        progress: &Progress,
    ) -> Response<Paced> {
        match plain {
            _ if head.method == Method::OPTIONS => origins::preflight(),
            Some(download) => self.downloads.reply(download, head, progress).await,
            None if head.uri.path() == wire::WATCH_PATH => {
                held::reply(&self.downloads, &self.key, progress.party(), head, body).await
            }
            None => {
                self.downloads.metrics.sealed_streams.inc();
                let (key, introduce) = (&self.key, &*self.introduce);
                sealed::reply(&self.downloads, key, introduce, progress, head, body).await
            }
        }
    }

    async fn read(&self, body: Incoming) -> Result<Bytes, Response<Paced>> {
        let limit = self.limits.max_body_bytes;
        let too_large = || {
            let cause = format!("the request's body is longer than the limit of {limit} bytes");
            self.downloads.refuse(StatusCode::PAYLOAD_TOO_LARGE, &cause)
        };
        if body.size_hint().lower() > limit as u64 {
            return Err(too_large());
        }
        match Limited::new(body, limit).collect().await {
            Ok(body) => Ok(body.to_bytes()),
            Err(error) if error.is::<LengthLimitError>() => Err(too_large()),
            Err(_) => Err(self.downloads.refuse(
                StatusCode::BAD_REQUEST,
                "the request's body is cut short or malformed",
            )),
        }
    }
}

/// Work such as checking a signature must not hold up accepting.
async fn make_way(progress: &Progress) {
    if progress.is_first_try() {
        tokio::task::yield_now().await;
    }
}
