//! `GET /v1/testimony/`: tells an agent the time, or which lists this authority holds, or asks another member for it.
//!
//! A receipt waits for these answers, so they don't queue with downloads. Each costs one signature, which is
//! less than anyone can cause with a forged upload.

use std::{net::IpAddr, sync::Arc};

use bytes::Bytes;
use http::{Response, StatusCode};
use lanternway_format::{Digest, Period, Testimony, ToldTime};
use lanternway_merge::revision_lead;
use lanternway_server::{Archive, Courier, Gate, text_reply};
use tokio_util::sync::CancellationToken;

use crate::{driver::since_boot, replies::binary_reply, state::State};

pub struct Testimonies {
    state: Arc<State>,
    archive: Archive,
    gate: Gate,
    /// The gate may open sooner, while the authority has yet to hear again of revocations.
    caught_up: CancellationToken,
    courier: Courier,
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
            courier: Courier::of_an_authority(),
        }
    }

    /// `question` is what follows the prefix of the path.
    pub async fn reply(&self, question: &str, asker: IpAddr) -> Response<Bytes> {
        let member = |identity| self.state.observed.member(identity);
        (self
            .courier
            .reply(question, asker, member, |it| self.own(it)))
        .await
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
        let lead = revision_lead(
            network,
            self.archive.newest().as_ref().map(|it| &**it.body()),
        );
        let told = ToldTime {
            time: then.wall + since_boot().saturating_sub(then.monotonic),
            lead_s: lead.as_secs() as u32,
            in_use: in_use.map_or(Period(0), |it| it.period()),
        };
        binary_reply(told.sign(network, &self.state.signer.borrow(), nonce))
    }
}
