//! Authorities that a test plays, behind a transport without sockets.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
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
    BatchHeader, Digest, Document, DocumentId, Entry, Epoch, Height, Period, PublicKey, Receipt,
    Seat, SignedDescriptor, Signer, Stamp, Testimony, Timestamp, ToldTime, revision,
};
use lanternway_net::{Connecting, Endpoint, Stream, Transport, system_time, wire};

pub const PERIOD: Duration = Duration::from_secs(60);

pub type Reply = Response<Full<Bytes>>;

/// Among a reply's extensions, this holds it back.
#[derive(Clone)]
pub struct Late(pub Duration);

/// The revision that [`agent_of`] is told at any time. So its agent signs that, and then counts on.
static TOLD: LazyLock<u32> = LazyLock::new(|| revision::at(system_time()) + 86_400);

/// The `nth` revision that an [`agent_of`] signs, from 1.
pub fn revision(nth: u32) -> u32 {
    (*TOLD - 1).saturating_add(nth)
}

/// The inverse of [`revision`].
pub fn nth(upload: &SignedDescriptor) -> u32 {
    upload.profile().revision - (*TOLD - 1)
}

/// Relay 0's entry, as its agent first signs it.
pub fn entry() -> Entry {
    let mut entry = testing::entry(0);
    entry.profile.revision = revision(1);
    entry
}

/// A network whose authority `n` is at port `n + 1`.
pub fn network(genesis: Timestamp) -> TestNetwork {
    TestNetwork::with(genesis, PERIOD, |file| {
        for (port, member) in (1..).zip(&mut file.authorities) {
            member.url = format!("http://127.0.0.1:{port}");
        }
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

/// As [`agent_of`], where every authority says that it has no list.
pub fn agent(
    net: &TestNetwork,
    description: Description,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    agent_beside(net, description, || None, reply)
}

/// As [`agent_of`], where every authority names and serves the list that `published` gives at that moment.
pub fn agent_beside(
    net: &TestNetwork,
    description: Description,
    published: impl Fn() -> Option<Document> + Send + Sync + 'static,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    let signing = net.clone();
    agent_of(net, description, move |seat, path, body| {
        let list = published();
        testimony(&signing, seat, path, list.as_ref().map(|it| it.id()))
            .or_else(|| about_list(list.as_ref(), path))
            .or_else(|| reply(seat, path, body))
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

/// The reply of an authority whose list is this, if the request is for a testimony. It passes no question on.
pub fn testimony(
    net: &TestNetwork,
    seat: u16,
    path: &str,
    list: Option<DocumentId>,
) -> Option<Reply> {
    let Ok(nonce) = path.strip_prefix(wire::TESTIMONY_PREFIX)?.parse() else {
        return Some(refusal(502));
    };
    let testimony = Testimony {
        now_s: system_time().as_secs(),
        newest: list,
        in_use: list,
    };
    let signer = net.signers.get(usize::from(seat))?;
    Some(Response::new(
        testimony.sign(&net.network, signer, &nonce).into(),
    ))
}

/// The nonce of a question for the time, and the member that it is to be passed on to.
pub fn time_question(path: &str) -> Option<(Digest, Option<PublicKey>)> {
    let mut words = path.strip_prefix(wire::TESTIMONY_PREFIX)?.split('/');
    let nonce = words.next()?.parse().ok().filter(ToldTime::is_asked_by)?;
    Some((
        nonce,
        words
            .next()
            .map(|it| PublicKey(it.parse::<Digest>().unwrap().0)),
    ))
}

pub fn refusal(status: u16) -> Reply {
    let reply = Response::builder().status(status);
    reply.body(Full::default()).unwrap()
}

/// As [`bare_agent`], where every authority tells the time.
pub fn agent_of(
    net: &TestNetwork,
    description: Description,
    reply: impl Fn(u16, &str, Bytes) -> Option<Reply> + Send + Sync + 'static,
) -> Agent {
    let signing = net.clone();
    bare_agent(net, description, move |seat, path, body| {
        let Some((nonce, _)) = time_question(path) else {
            return reply(seat, path, body);
        };
        // Real time stands almost still in a test, and the lead makes up for what passes.
        let time = system_time();
        let (lead_s, in_use) = (*TOLD - revision::at(time), Period(0));
        let (told, signer) = (
            ToldTime {
                time,
                lead_s,
                in_use,
            },
            signing.signers.get(usize::from(seat))?,
        );
        Some(Response::new(
            told.sign(&signing.network, signer, &nonce).into(),
        ))
    })
}

/// Relay 0's agent, which tries seat 0 first. `reply` gets the seat, the path and the body of each
/// request, and gives `None` for silence.
pub fn bare_agent(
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
