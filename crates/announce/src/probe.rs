//! Answers to the challenges by which authorities learn that a key is at an address.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use lanternway_format::{Network, PublicKey};
use lanternway_net::accept::{self, PeerWait, Room};
use lanternway_net::probe;
use tokio::net::TcpListener;

use crate::Identity;

/// The most connections open on one listener. Past it, the oldest from the busiest address are closed.
pub const MAX_CONNECTIONS: usize = 4096;
/// The longest request.
pub const MAX_REQUEST_BYTES: usize = 8192;
/// How long a connection may take to send a request.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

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

/// Answers probes for ever. Dropping the future closes the listener and its connections.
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
    let lookup = Arc::new(lookup);
    let mut http = http1::Builder::new();
    http.header_read_timeout(None)
        .max_buf_size(MAX_REQUEST_BYTES);
    // Idle connections must not keep an authority out, or they would unlist the relay.
    let room = Room {
        max_connections: MAX_CONNECTIONS,
        patience: REQUEST_TIMEOUT,
    };
    let serve = |stream, _, waiting: Arc<PeerWait>| {
        let (network, lookup) = (network.clone(), lookup.clone());
        let service = service_fn(move |request| {
            waiting.restart();
            std::future::ready(Ok::<_, Infallible>(reply(&network, &*lookup, &request)))
        });
        let connection = http.serve_connection(TokioIo::new(stream), service);
        async { drop(connection.await) }
    };
    accept::run(room, || listener.accept(), serve, |_| {}).await
}

fn reply<K: Identity>(
    network: &Network,
    lookup: impl Fn(&PublicKey, Option<&str>) -> Option<(K, SocketAddr)>,
    request: &Request<Incoming>,
) -> Response<Full<Bytes>> {
    let path = request.uri().path();
    let prober = request
        .headers()
        .get(lanternway_net::wire::PROBER)
        .and_then(|name| name.to_str().ok());
    let signature = probe::parse_path(path)
        .and_then(|(identity, _)| lookup(&identity, prober))
        .and_then(|(key, address)| answer(network, &key, address, path));
    match signature {
        Some(signature) => Response::new(Bytes::copy_from_slice(&signature).into()),
        None => {
            let mut response = Response::new("not a probe of a relay at this address\n".into());
            *response.status_mut() = StatusCode::NOT_FOUND;
            response
        }
    }
}
