//! Caches that misbehave: a proxy in front of a real cache, which spoils its downloads.
//!
//! The proxy holds the cache's sealing key, as its operator would, so its lies are authenticated.
//! Authorities' probes pass untouched, so a bad cache stays listed and keeps getting clients.

mod body;
mod datagrams;
mod front;
mod kind;
mod plain;
mod sealed;
mod upstream;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use lanternway_net::seal::SealingKey;
use lanternway_net::{Clock, Stream, Transport as _, wire};
use lanternway_server::Carrier;
use tokio::net::TcpListener;
use tokio::sync::watch;

pub(crate) use self::front::Front;
pub use self::kind::{BadCache, Misconduct};
use self::upstream::Upstream;

use crate::{Medium, sim};

type Conduct = watch::Receiver<Option<Arc<Misconduct>>>;

/// Answers clients at `listener`'s port, over TCP and UDP, from the real `cache`, whose key is `key`.
/// It does so as badly as `conduct` says when each asks.
pub async fn serve(
    listener: TcpListener,
    cache: SocketAddr,
    key: SealingKey,
    conduct: Conduct,
) -> io::Result<Infallible> {
    let mut decoys = Vec::new();
    for _ in 0..wire::MAX_HINTS {
        decoys.push(TcpListener::bind((listener.local_addr()?.ip(), 0)).await?);
    }
    let addresses = decoys
        .iter()
        .map(TcpListener::local_addr)
        .collect::<io::Result<_>>()?;
    let upstream = Upstream::new(cache, key, addresses, &Medium::Direct, Clock::system());
    run(Arc::new(Front::new(listener).await?), upstream, conduct).await
}

/// The same on a simulated network, at the address `public`.
pub async fn simulate(
    network: Arc<sim::Network>,
    clock: Clock,
    [public, cache]: [SocketAddrV4; 2],
    key: SealingKey,
    conduct: Conduct,
) -> io::Result<Infallible> {
    let decoy = |_| network.bind(SocketAddrV4::new(*public.ip(), 0));
    let decoys: Vec<_> = (0..wire::MAX_HINTS).map(decoy).collect();
    let addresses = decoys.iter().map(|decoy| decoy.address()).collect();
    let medium = Medium::Simulated(network.clone());
    let upstream = Upstream::new(cache.into(), key, addresses, &medium, clock);
    run(network.bind(public), upstream, conduct).await
}

async fn run(
    public: Arc<dyn Carrier>,
    upstream: Upstream,
    conduct: Conduct,
) -> io::Result<Infallible> {
    let upstream = Arc::new(upstream);
    let datagrams = datagrams::serve(public.clone(), upstream.clone(), conduct.clone());
    let streams = async {
        loop {
            let (stream, peer) = poll_fn(|context| public.poll_accept(context)).await;
            tokio::spawn(answer(
                stream,
                peer,
                upstream.clone(),
                conduct.borrow().clone(),
            ));
        }
    };
    tokio::select! {
        biased;
        never = datagrams => Ok(never),
        ended = streams => ended,
    }
}

async fn answer(
    mut client: Box<dyn Stream>,
    peer: SocketAddr,
    upstream: Arc<Upstream>,
    conduct: Option<Arc<Misconduct>>,
) -> anyhow::Result<()> {
    match conduct.filter(|conduct| conduct.how != BadCache::InflatedCapacity) {
        None => {
            let path = upstream.medium.from(Some(datagrams::stand_in(peer.ip())));
            let mut cache = path.connect(&upstream.cache.into()).await?;
            tokio::io::copy_bidirectional(&mut client, &mut cache).await?;
        }
        Some(conduct) if conduct.how == BadCache::Silent => {
            tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        }
        Some(conduct) => {
            let service = hyper::service::service_fn(|request: hyper::Request<_>| async {
                match request.uri().path() {
                    wire::SEALED_PATH => {
                        sealed::reply_on_stream(&upstream, &conduct, request).await
                    }
                    _ => plain::reply(&upstream, &conduct, request, peer.ip()).await,
                }
            });
            http1::Builder::new()
                .serve_connection(TokioIo::new(client), service)
                .await?;
        }
    }
    Ok(())
}
