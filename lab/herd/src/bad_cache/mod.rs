//! Caches that misbehave: a proxy in front of a real cache, which spoils its downloads.
//!
//! The proxy holds the cache's sealing key, as its operator would, so its lies are authenticated.
//! Authorities' probes pass untouched, so a bad cache stays listed and keeps getting clients.

mod body;
mod datagrams;
mod kind;
mod plain;
mod sealed;
mod upstream;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use lanternway_net::seal::SealingKey;
use lanternway_net::wire;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;

pub use self::kind::{BadCache, Misconduct};
use self::upstream::Upstream;

const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

/// Answers clients at `listener`'s port, over TCP and UDP, from the real `cache`, whose key is `key`.
/// It does so as badly as `conduct` says when each asks.
pub async fn serve(
    listener: TcpListener,
    cache: SocketAddr,
    key: SealingKey,
    conduct: watch::Receiver<Option<Arc<Misconduct>>>,
) -> io::Result<Infallible> {
    let own = listener.local_addr()?;
    let upstream = Arc::new(Upstream::new(cache, key, own.ip()).await?);
    let datagrams = datagrams::serve(
        UdpSocket::bind(own).await?,
        upstream.clone(),
        conduct.clone(),
    );
    let streams = async {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(answer(
                    stream,
                    upstream.clone(),
                    conduct.borrow().clone(),
                ))),
                // Out of files, with so many clients left hanging. Some will give up.
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        }
    };
    tokio::select! {
        ended = datagrams => ended,
        ended = streams => ended,
    }
}

async fn answer(
    mut client: TcpStream,
    upstream: Arc<Upstream>,
    conduct: Option<Arc<Misconduct>>,
) -> anyhow::Result<()> {
    client.set_nodelay(true)?;
    match conduct.filter(|conduct| conduct.how != BadCache::InflatedCapacity) {
        None => {
            let mut cache = TcpStream::connect(upstream.cache).await?;
            cache.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut client, &mut cache).await?;
        }
        Some(conduct) if conduct.how == BadCache::Silent => {
            tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        }
        Some(conduct) => {
            let peer = client.peer_addr()?.ip();
            let service = hyper::service::service_fn(|request: hyper::Request<_>| async {
                match request.uri().path() {
                    wire::SEALED_PATH => {
                        sealed::reply_on_stream(&upstream, &conduct, request).await
                    }
                    _ => plain::reply(&upstream, &conduct, request, peer).await,
                }
            });
            http1::Builder::new()
                .serve_connection(TokioIo::new(client), service)
                .await?;
        }
    }
    Ok(())
}
