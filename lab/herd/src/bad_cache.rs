//! Caches that misbehave: a proxy in front of a real cache, which spoils its downloads.
//!
//! Probes pass untouched, so a bad cache stays listed and keeps getting clients.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use lanternway_format::{MAX_DOCUMENT_BYTES, UnverifiedLean};
use lanternway_net::http::header::{CONTENT_LENGTH, RANGE};
use lanternway_net::http::{self, Request, Response, StatusCode};
use lanternway_net::{Tcp, wire};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};

const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(30);
const TRICKLE_BYTES: usize = 16;
const TRICKLE_INTERVAL: Duration = Duration::from_millis(200);
const INFLATION: u32 = 1000;

/// A way for a cache to fail its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BadCache {
    /// Serves the document that was in use when it turned bad, for ever.
    Stale,
    /// Flips a bit in each body.
    Corrupt,
    /// Hangs up in the middle of each body.
    Truncated,
    /// Sends 80 bytes a second.
    Trickling,
    /// Serves the document in use with only five of its signatures.
    FiveSignatures,
    /// Follows a true update with bytes that never end.
    Expanding,
    /// Serves well, but advertises a thousand times its capacity: see [`BadCache::advertised`].
    InflatedCapacity,
    /// Says that it is busy, and points to addresses that never answer.
    FalseHints,
    /// Takes connections and never answers, not even a probe.
    Silent,
}

impl BadCache {
    /// The capacity to configure a cache with that will be bad in this way.
    pub fn advertised(self, capacity: u32) -> u32 {
        match self {
            Self::InflatedCapacity => capacity.saturating_mul(INFLATION),
            _ => capacity,
        }
    }
}

type Reply = Response<StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>>;

struct Proxy {
    cache: SocketAddr,
    /// Ports of this host that take connections and never answer.
    decoys: Vec<TcpListener>,
    forged: Mutex<Option<Forged>>,
}

/// A snapshot that the proxy made itself.
#[derive(Clone)]
struct Forged {
    how: BadCache,
    period: u64,
    snapshot: Bytes,
}

/// Answers `listener`'s clients from the real `cache`, as badly as `how` says when each connects.
pub async fn serve(
    listener: TcpListener,
    cache: SocketAddr,
    how: watch::Receiver<Option<BadCache>>,
) -> io::Result<Infallible> {
    let mut decoys = Vec::new();
    for _ in 0..wire::MAX_HINTS {
        decoys.push(TcpListener::bind((listener.local_addr()?.ip(), 0)).await?);
    }
    let proxy = Arc::new(Proxy {
        cache,
        decoys,
        forged: Mutex::default(),
    });
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(proxy.clone().answer(stream, *how.borrow()))),
            // Out of files, with so many clients left hanging. Some will give up.
            Err(_) => tokio::time::sleep(TRICKLE_INTERVAL).await,
        }
    }
}

impl Proxy {
    async fn answer(
        self: Arc<Self>,
        mut client: TcpStream,
        how: Option<BadCache>,
    ) -> anyhow::Result<()> {
        client.set_nodelay(true)?;
        match how {
            None | Some(BadCache::InflatedCapacity) => {
                let mut cache = TcpStream::connect(self.cache).await?;
                cache.set_nodelay(true)?;
                tokio::io::copy_bidirectional(&mut client, &mut cache).await?;
            }
            Some(BadCache::Silent) => {
                tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
            }
            Some(how) => {
                let own = client.local_addr()?.ip();
                let service = hyper::service::service_fn(|request| self.reply(request, how, own));
                let connection =
                    http1::Builder::new().serve_connection(TokioIo::new(client), service);
                connection.await?;
            }
        }
        Ok(())
    }

    async fn reply(
        &self,
        request: Request<Incoming>,
        how: BadCache,
        own: IpAddr,
    ) -> anyhow::Result<Reply> {
        let path = request.uri().path();
        let mut forward = http::get(&request.uri().to_string());
        let held = [wire::UPDATE_PREFIX, wire::NEXT_PREFIX]
            .iter()
            .find_map(|prefix| path.strip_prefix(prefix)?.parse::<u64>().ok());
        match (how, held) {
            (BadCache::Stale | BadCache::FiveSignatures, Some(held)) => {
                return self.forged_reply(how, held).await;
            }
            (BadCache::FalseHints, Some(_)) => return self.false_hints(own),
            _ => {}
        }
        if let Some(range) = request
            .headers()
            .get(RANGE)
            .filter(|_| how != BadCache::Expanding)
        {
            forward.headers_mut().insert(RANGE, range.clone());
        }

        let (mut head, body) = self.ask(forward).await?.into_parts();
        let is_download = held.is_some() || path.starts_with(wire::DOCUMENT_PATH);
        if !is_download || !head.status.is_success() || body.is_empty() {
            return Ok(Response::from_parts(head, pieces(stream::iter([body]))));
        }
        if how == BadCache::Expanding {
            head.headers.remove(CONTENT_LENGTH);
        }
        Ok(Response::from_parts(head, pieces(spoil(body, how))))
    }

    async fn forged_reply(&self, how: BadCache, held: u64) -> anyhow::Result<Reply> {
        let mut forged = self.forged.lock().await;
        let serves = |old: &Forged| old.how == how && (how == BadCache::Stale || old.period > held);
        if !forged.as_ref().is_some_and(serves) {
            *forged = Some(self.forge(how, held).await?);
        }
        let Forged {
            period, snapshot, ..
        } = forged.clone().context("forged above")?;
        let reply = Response::builder().header(wire::PERIOD, period);
        Ok(if period > held {
            let reply = reply.header(CONTENT_LENGTH, snapshot.len());
            reply.body(pieces(stream::iter([snapshot])))?
        } else {
            reply
                .status(StatusCode::NO_CONTENT)
                .body(pieces(stream::empty()))?
        })
    }

    async fn forge(&self, how: BadCache, held: u64) -> anyhow::Result<Forged> {
        let mut text = self.ask(http::get(wire::DOCUMENT_PATH)).await?.into_body();
        let mut document = UnverifiedLean::parse(&text)?;
        if how == BadCache::FiveSignatures {
            if document.period().0 == held {
                text = self
                    .ask(http::get(&wire::document_path(held + 1)))
                    .await?
                    .into_body();
                document = UnverifiedLean::parse(&text)?;
            }
            let five = document.signatures().iter().take(5).cloned().collect();
            document = document.with_signatures(five);
        }
        Ok(Forged {
            how,
            period: document.period().0,
            snapshot: lanternway_codec::encode_lean(None, &document).into(),
        })
    }

    fn false_hints(&self, own: IpAddr) -> anyhow::Result<Reply> {
        let ports = self.decoys.iter().flat_map(TcpListener::local_addr);
        let hints = wire::format_hints(ports.map(|decoy| SocketAddr::new(own, decoy.port())));
        let reply = Response::builder().status(StatusCode::SERVICE_UNAVAILABLE);
        Ok(reply
            .header(wire::CACHES, hints)
            .body(pieces(stream::empty()))?)
    }

    async fn ask(&self, request: Request<Bytes>) -> anyhow::Result<Response<Bytes>> {
        let cache = self.cache.into();
        Ok(http::exchange(&Tcp, &cache, request, MAX_DOCUMENT_BYTES, UPSTREAM_TIMEOUT).await?)
    }
}

fn spoil(body: Bytes, how: BadCache) -> BoxStream<'static, Bytes> {
    let middle = body.len() / 2;
    match how {
        BadCache::Corrupt => {
            let mut body = body.to_vec();
            body[middle] ^= 1;
            stream::iter([body.into()]).boxed()
        }
        // Hyper closes a connection whose body ends short of its stated length.
        BadCache::Truncated => trickle(body.slice(..middle), middle.max(1)),
        BadCache::Trickling => trickle(body, TRICKLE_BYTES),
        BadCache::Expanding => stream::repeat(body).boxed(),
        _ => stream::iter([body]).boxed(),
    }
}

/// Sends `bytes_at_a_time`, with a pause after each piece.
fn trickle(body: Bytes, bytes_at_a_time: usize) -> BoxStream<'static, Bytes> {
    let next = move |(mut rest, pause): (Bytes, Duration)| async move {
        tokio::time::sleep(pause).await;
        let piece = rest.split_to(bytes_at_a_time.min(rest.len()));
        (!piece.is_empty()).then_some((piece, (rest, TRICKLE_INTERVAL)))
    };
    stream::unfold((body, Duration::ZERO), next).boxed()
}

fn pieces(
    pieces: impl stream::Stream<Item = Bytes> + Send + 'static,
) -> StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>> {
    StreamBody::new(pieces.map(|piece| Ok(Frame::data(piece))).boxed())
}
