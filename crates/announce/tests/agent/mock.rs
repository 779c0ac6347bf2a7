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
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    BatchHeader, Digest, Document, Epoch, Height, NetworkFile, Period, Receipt, Seat, Signer,
    Stamp, Timestamp,
};
use lanternway_net::seal::{Answer, AnswerKind, SealingKey};
use lanternway_net::{Connecting, Endpoint, Stream, Transport, wire};

pub const PERIOD: Duration = Duration::from_secs(60);

pub type Reply = Response<Full<Bytes>>;

/// Among a reply's extensions, this holds it back.
#[derive(Clone)]
pub struct Late(pub Duration);

/// A network whose authority `n` is at port `n + 1`.
pub fn network(genesis: Timestamp) -> TestNetwork {
    network_with(genesis, |_| {})
}

/// The same, with each authority's [`sealing_key`] in the file.
pub fn sealed_network(genesis: Timestamp) -> TestNetwork {
    network_with(genesis, |file| {
        let urls = file.authorities.iter().map(|it| it.url.clone());
        file.sealing_keys = urls.zip((0..).map(|it| sealing_key(it).public())).collect();
    })
}

pub fn sealing_key(seat: u16) -> SealingKey {
    SealingKey::from_secret([seat as u8 + 1; 32])
}

fn network_with(genesis: Timestamp, edit: impl FnOnce(&mut NetworkFile)) -> TestNetwork {
    TestNetwork::with(genesis, PERIOD, |file| {
        for (port, member) in (1..).zip(&mut file.authorities) {
            member.url = format!("http://127.0.0.1:{port}");
        }
        edit(file);
    })
}

pub fn stamp(
    net: &TestNetwork,
    batch: &BatchHeader,
    seat: u8,
    signer: &Signer,
    from: Period,
) -> Stamp {
    let selection = BatchHeader::selection(batch.digest(), 1);
    let endorsement = signer.endorse(Seat(seat), &Stamp::statement(&net.network, selection, from));
    Stamp { from, endorsement }
}

/// A receipt from authorities that have published no list yet.
pub fn first_receipt(
    net: &TestNetwork,
    epoch: Epoch,
    upload: Digest,
    from: Period,
    stamps: u8,
) -> Receipt {
    let mut receipt = net.receipt_in(epoch, upload, from, 0);
    receipt.batch.height = Height::ZERO;
    let by = |seat| {
        stamp(
            net,
            &receipt.batch,
            seat,
            &net.signers[usize::from(seat)],
            from,
        )
    };
    receipt.stamps = (0..stamps).map(by).collect();
    receipt
}

/// What an authority says when it is asked for its newest list.
pub fn newest_is(period: Period) -> Reply {
    let reply = Response::builder()
        .status(204)
        .header(wire::PERIOD, period.0);
    reply.body(Full::default()).unwrap()
}

/// As [`bare_agent`], where every authority says that it has no list.
pub fn agent(
    net: &TestNetwork,
    description: Description,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    bare_agent(net, description, move |seat, path, body| {
        let Ok(opened) = sealing_key(seat).open(&body) else {
            return about_list(None, path).or_else(|| reply(seat, path, body));
        };
        let kind = AnswerKind::Unchanged { newest: 0 };
        Some(Response::new(
            opened.reply(&Answer { now_s: 0, kind }, &[]).into(),
        ))
    })
}

/// As [`bare_agent`], where every authority names and serves the list that `published` gives at that moment.
pub fn agent_beside(
    net: &TestNetwork,
    description: Description,
    published: impl Fn() -> Option<Document> + Send + Sync + 'static,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    bare_agent(net, description, move |seat, path, body| {
        about_list(published().as_ref(), path).or_else(|| reply(seat, path, body))
    })
}

/// The reply of an authority whose newest list is this, if the request is about that.
pub fn about_list(list: Option<&Document>, path: &str) -> Option<Reply> {
    if path.starts_with(wire::NEXT_PREFIX) {
        return Some(newest_is(list.map_or(Period(0), |it| it.period())));
    }
    let asked = list.filter(|it| path == wire::document_path(it.period().0))?;
    Some(Response::new(asked.text().to_vec().into()))
}

/// As [`agent_of`], among authorities of release 0.4, which know of no testimony.
pub fn bare_agent(
    net: &TestNetwork,
    description: Description,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    agent_of(net, description, move |seat, path, body| {
        match path.starts_with(wire::TESTIMONY_PREFIX) {
            true => Some(refusal(404)),
            false => reply(seat, path, body),
        }
    })
}

pub fn refusal(status: u16) -> Reply {
    let reply = Response::builder().status(status);
    reply.body(Full::default()).unwrap()
}

/// Relay 0's agent, which tries seat 0 first. `reply` gets the seat, the path and the body of each
/// request, and gives `None` for silence.
pub fn agent_of(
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
                    Some(reply) => {
                        if let Some(Late(time)) = reply.extensions().get() {
                            tokio::time::sleep(*time).await;
                        }
                        Ok::<_, Infallible>(reply)
                    }
                    None => std::future::pending().await,
                }
            }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service));
        Box::pin(async { Ok(Box::new(near) as Box<dyn Stream>) })
    }
}
