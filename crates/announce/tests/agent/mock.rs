//! Authorities that a test plays, behind a transport without sockets.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, body::Incoming};
use hyper_util::rt::TokioIo;
use lanternway_announce::{Agent, Description};
use lanternway_format::Timestamp;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_net::{Connecting, Endpoint, Stream, Transport};

pub const PERIOD: Duration = Duration::from_secs(60);

pub type Reply = Response<Full<Bytes>>;

/// A network whose authority `n` is at port `n + 1`.
pub fn network(genesis: Timestamp) -> TestNetwork {
    TestNetwork::with(genesis, PERIOD, |file| {
        for (port, member) in (1..).zip(&mut file.authorities) {
            member.url = format!("http://127.0.0.1:{port}");
        }
    })
}

/// Relay 0's agent, which tries seat 0 first. `reply` gets the seat, the path and the body of each
/// request, and gives `None` for silence.
pub fn agent(
    net: &TestNetwork,
    description: Description,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    Agent::new(net.network.clone(), testing::key("relay", 0), description)
        .prefer("authority0".parse().ok())
        .through(Arc::new(Mock(Arc::new(reply))))
}

struct Mock<F>(Arc<F>);

impl<F: Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static> Transport for Mock<F> {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (reply, seat) = (self.0.clone(), server.port - 1);
        let service = service_fn(move |request: Request<Incoming>| {
            let (reply, (head, body)) = (reply.clone(), request.into_parts());
            async move {
                let body = body.collect().await.unwrap().to_bytes();
                match reply(seat, head.uri.path(), body) {
                    Some(reply) => Ok::<_, Infallible>(reply),
                    None => std::future::pending().await,
                }
            }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service));
        Box::pin(async { Ok(Box::new(near) as Box<dyn Stream>) })
    }
}
