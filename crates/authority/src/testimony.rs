//! `GET /v1/testimony/`: tells an agent the time, or which lists this authority holds, or asks another member for it.
//!
//! A receipt waits for these answers, so they don't queue with downloads. Each costs one signature, which is
//! less than anyone can cause with a forged upload.

use std::{collections::HashMap, net::IpAddr, sync::Arc, sync::Mutex, time::Duration};

use bytes::Bytes;
use http::{Response, StatusCode};
use lanternway_format::{Digest, Member, Period, PublicKey, Testimony, ToldTime, revision};
use lanternway_net::{Tcp, http::exchange, wire};
use lanternway_server::{Allowance, Archive, Gate, text_reply};
use tokio_util::sync::CancellationToken;

use crate::{driver::since_boot, public::binary_reply, state::State};

/// How long another member has to answer. With the allowance, this bounds the connections that are open to it.
const TIMEOUT: Duration = Duration::from_secs(3);

pub struct Testimonies {
    state: Arc<State>,
    archive: Archive,
    gate: Gate,
    /// The gate may open sooner, while the authority has yet to hear again of revocations.
    caught_up: CancellationToken,
    /// For each member that is asked, so that none gets more than this from us, whoever asks.
    allowances: Mutex<HashMap<PublicKey, Allowance>>,
}

impl Testimonies {
    pub fn new(
        state: Arc<State>,
        archive: Archive,
        gate: Gate,
        caught_up: CancellationToken,
    ) -> Self {
        Self {
            state,
            archive,
            gate,
            caught_up,
            allowances: Mutex::default(),
        }
    }

    /// `question` is what follows the prefix of the path.
    pub async fn reply(&self, question: &str, asker: IpAddr) -> Response<Bytes> {
        let mut words = question.splitn(2, '/');
        let nonce = words.next().and_then(|it| it.parse().ok());
        match (nonce, words.next().map(str::parse)) {
            (Some(nonce), None) => self.own(&nonce),
            (Some(nonce), Some(Ok(Digest(identity)))) => {
                self.pass_on(&nonce, PublicKey(identity), asker).await
            }
            _ => text_reply(
                StatusCode::BAD_REQUEST,
                "the path must end in a nonce, or a nonce and an identity, each of 64 hexadecimal digits",
            ),
        }
    }

    fn own(&self, nonce: &Digest) -> Response<Bytes> {
        // One that lost its disk may have held a later list.
        if !(self.gate.is_open() && self.caught_up.is_cancelled())
            || self.archive.lacks_document_in_use()
        {
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, "catching up");
        }
        if ToldTime::is_asked_by(nonce) {
            return self.time(nonce);
        }
        let testimony = Testimony {
            now_s: self.archive.now().as_secs(),
            in_use: self.archive.document_in_use().map(|it| it.id()),
            newest: self.archive.newest().map(|it| it.id()),
        };
        binary_reply(testimony.sign(&self.state.network, &self.state.signer.borrow(), nonce))
    }

    fn time(&self, nonce: &Digest) -> Response<Bytes> {
        let Some(then) = *self.state.told_time.borrow() else {
            let cause =
                "it tells no time, since the authorities' clocks disagree or have been ahead";
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, cause);
        };
        let (network, in_use) = (&self.state.network, self.archive.document_in_use());
        let told = ToldTime {
            time: then.wall + since_boot().saturating_sub(then.monotonic),
            lead_s: revision::lead(network).as_secs() as u32,
            in_use: in_use.map_or(Period(0), |it| it.period()),
        };
        binary_reply(told.sign(network, &self.state.signer.borrow(), nonce))
    }

    /// The asker names only a member, whose address comes from the committee. What is sent on names none, so
    /// it goes no further.
    async fn pass_on(&self, nonce: &Digest, identity: PublicKey, asker: IpAddr) -> Response<Bytes> {
        let Some(member) = self.state.observed.member(identity) else {
            return text_reply(StatusCode::NOT_FOUND, "no member has that identity");
        };
        if !self.admit(identity, asker) {
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, wire::BUSY);
        }
        match ask(&member, nonce).await {
            Some(answer) => binary_reply(answer),
            None => text_reply(
                StatusCode::BAD_GATEWAY,
                format!("{} gave no testimony", member.name),
            ),
        }
    }

    fn admit(&self, member: PublicKey, asker: IpAddr) -> bool {
        let mut allowances = self.allowances.lock().expect("no holder panics");
        allowances.entry(member).or_default().admit(asker)
    }
}

async fn ask(member: &Member, nonce: &Digest) -> Option<Bytes> {
    let server = member.url.parse().ok()?;
    let request = lanternway_net::http::get(&wire::testimony_path(nonce, None));
    let reply = exchange(&Tcp, &server, request, Testimony::MAX_BYTES, TIMEOUT).await;
    let reply = reply.ok().filter(|it| it.status() == StatusCode::OK)?;
    Some(reply.into_body())
}
