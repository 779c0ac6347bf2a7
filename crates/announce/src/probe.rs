//! Answers to the challenges by which authorities learn that a key is at an address.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::HeaderName;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use lanternway_format::{Network, PublicKey};
use lanternway_net::accept::{self, PeerWait, Room};
use lanternway_net::{probe, wire};
use tokio::net::{TcpListener, TcpStream};

use crate::{Description, Identity, Key, ProbeLog};

/// The most connections open on one listener. Past it, the oldest from the busiest address are closed.
pub const MAX_CONNECTIONS: usize = 4096;
/// The longest request.
pub const MAX_REQUEST_BYTES: usize = 8192;
/// How long a connection may take to send a request.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers the probes of one [`Agent`](crate::Agent)'s relay or cache.
///
/// It disowns any onion key but the description's, so that no client is sent to a key that has been replaced.
/// That needs no document, upload or memory, and so no restart or refusal can delay it.
#[derive(Clone)]
pub struct Responder {
    pub(crate) network: Arc<Network>,
    pub(crate) key: Key,
    pub(crate) description: Description,
    pub(crate) log: Arc<ProbeLog>,
}

impl Responder {
    /// The reply to a request, if that is a probe of this key and is to be answered.
    pub fn reply<B>(&self, request: &Request<B>) -> Option<Response<Bytes>> {
        let (identity, nonce) = probe::parse_path(request.uri().path())?;
        let own = self.description.get().profile;
        let address = own.address()?;
        if identity != own.identity || self.log.withheld().is_some() {
            return None;
        }
        self.log.record(header(request, &wire::PROBER));
        let named = header(request, &wire::ONION_KEY).and_then(|key| key.parse().ok());
        let (status, statement) = match named.filter(|named| *named != own.onion_key) {
            Some(other) => (
                StatusCode::CONFLICT,
                probe::disowning(&self.network, address, &nonce, &other),
            ),
            None => (
                StatusCode::OK,
                probe::statement(&self.network, address, &nonce),
            ),
        };
        let key = self.key.get();
        let mut reply = Response::new(Bytes::copy_from_slice(&key.sign(&statement).0));
        *reply.status_mut() = status;
        if let Some(certificate) = key.certificate() {
            let value = certificate.to_hex().try_into().expect("hexadecimal digits");
            reply.headers_mut().insert(probe::CERTIFICATE, value);
        }
        Some(reply)
    }

    /// Answers probes for ever. Dropping the future closes the listener and its connections.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        listen(|| listener.accept(), move |request| self.reply(request)).await
    }

    /// The same for many relays, on any number of listeners. They share one limit on connections.
    pub async fn serve_all<A: Future<Output = Accepted>>(
        accept: impl Fn() -> A,
        lookup: impl Fn(&PublicKey) -> Option<Arc<Self>> + Send + Sync + 'static,
    ) -> Infallible {
        let reply = move |request: &Request<Incoming>| {
            let (identity, _) = probe::parse_path(request.uri().path())?;
            lookup(&identity)?.reply(request)
        };
        listen(accept, reply).await
    }
}

type Accepted = io::Result<(TcpStream, SocketAddr)>;

/// The body of the reply to a request for `path`, if that is a probe of this key.
///
/// `address` is the descriptor's [`Profile::address`](lanternway_format::Profile::address).
pub fn answer(
    network: &Network,
    key: &impl Identity,
    address: SocketAddr,
    path: &str,
) -> Option<[u8; 64]> {
    let (identity, nonce) = probe::parse_path(path)?;
    (identity == key.public()).then(|| key.sign(&probe::statement(network, address, &nonce)).0)
}

/// As [`Responder::serve`], for any number of keys. It disowns no onion key.
///
/// `lookup` gets the identity probed and the name that the prober gives, and returns that
/// identity's key and announced address, or `None` for a 404.
pub async fn serve<L, K: Identity>(
    listener: TcpListener,
    network: Arc<Network>,
    lookup: L,
) -> Infallible
where
    L: Fn(&PublicKey, Option<&str>) -> Option<(K, SocketAddr)> + Send + Sync + 'static,
{
    let reply = move |request: &Request<Incoming>| {
        let path = request.uri().path();
        let (identity, _) = probe::parse_path(path)?;
        let (key, address) = lookup(&identity, header(request, &wire::PROBER))?;
        let signature = answer(&network, &key, address, path)?;
        Some(Response::new(Bytes::copy_from_slice(&signature)))
    };
    listen(|| listener.accept(), reply).await
}

async fn listen<A, R>(accept: impl Fn() -> A, reply: R) -> Infallible
where
    A: Future<Output = Accepted>,
    R: Fn(&Request<Incoming>) -> Option<Response<Bytes>> + Send + Sync + 'static,
{
    let reply = Arc::new(reply);
    let mut http = http1::Builder::new();
    http.header_read_timeout(None)
        .max_buf_size(MAX_REQUEST_BYTES);
    // Idle connections must not keep an authority out, or they would unlist the relay.
    let room = Room {
        max_connections: MAX_CONNECTIONS,
        patience: REQUEST_TIMEOUT,
    };
    let serve = |stream, _, waiting: Arc<PeerWait>| {
        let reply = reply.clone();
        let service = service_fn(move |request| {
            waiting.restart();
            let reply = reply(&request).unwrap_or_else(not_found);
            std::future::ready(Ok::<_, Infallible>(reply.map(Full::new)))
        });
        let connection = http.serve_connection(TokioIo::new(stream), service);
        async { drop(connection.await) }
    };
    accept::run(room, accept, serve, |_| {}).await
}

fn header<'a, B>(request: &'a Request<B>, name: &HeaderName) -> Option<&'a str> {
    request.headers().get(name)?.to_str().ok()
}

fn not_found() -> Response<Bytes> {
    let mut reply = Response::new("not a probe of a relay at this address\n".into());
    *reply.status_mut() = StatusCode::NOT_FOUND;
    reply
}
