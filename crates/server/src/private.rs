//! A port for the operator's health checks and metrics.
//!
//! It has a thread and a listener of its own, and no limit on the public port counts it. So it answers while that
//! port is flooded, which is when it is needed.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use http::{Response, StatusCode, Uri};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lanternway_files::take_over;
use lanternway_net::accept::{self, PeerWait, Room};
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::server::{MAX_HEAD_BYTES, text_reply};

const ROOM: Room = Room {
    max_connections: 64,
    patience: Duration::from_secs(10),
};

/// Dropping it closes the port.
pub struct PrivatePort(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl PrivatePort {
    /// Answers each request with what `routes` gives, or else with 404.
    pub fn open<R>(address: SocketAddr, routes: R) -> io::Result<Self>
    where
        R: Fn(&Uri) -> Option<Response<Bytes>> + Send + Sync + 'static,
    {
        let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let listener = take_over(|| accept::bind(address), is_taken)?;
        let (stop, stopped) = oneshot::channel();
        let work = async {
            let listener = TcpListener::from_std(listener)?;
            tokio::select! {
                never = serve(listener, Arc::new(routes)) => match never {},
                _ = stopped => io::Result::Ok(()),
            }
        };
        let run = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            if let Err(cause) = builder
                .enable_all()
                .build()
                .and_then(|it| it.block_on(work))
            {
                tracing::error!("the private port can't be served: {cause}");
            }
        };
        let thread = std::thread::Builder::new().name("private".into());
        Ok(Self(Some((stop, thread.spawn(run)?))))
    }
}

impl Drop for PrivatePort {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _panic_was_printed = thread.join();
        }
    }
}

async fn serve<R>(listener: TcpListener, routes: Arc<R>) -> Infallible
where
    R: Fn(&Uri) -> Option<Response<Bytes>> + Send + Sync + 'static,
{
    let mut http = http1::Builder::new();
    http.header_read_timeout(None).max_buf_size(MAX_HEAD_BYTES);
    http.half_close(true);
    let converse = |stream, _, waiting: Arc<PeerWait>| {
        let routes = routes.clone();
        let answer = service_fn(move |request| {
            let not_found = || text_reply(StatusCode::NOT_FOUND, "this port is for monitoring");
            let reply = routes(request.uri()).unwrap_or_else(not_found);
            waiting.restart();
            std::future::ready(Ok::<_, Infallible>(reply.map(Full::new)))
        });
        let connection = http.serve_connection(TokioIo::new(stream), answer);
        async { drop(connection.await) }
    };
    accept::run(ROOM, || listener.accept(), converse, |_| {}).await
}
