//! `GET /v1/testimony/NONCE/IDENTITY`: passes a question on to an authority, for an asker that can't or won't reach it.
//!
//! The asker names only a member, whose address comes from the committee. What is sent on is the nonce alone, so it
//! goes no further, and tells the authority nothing of who asked.

use std::{collections::HashMap, net::IpAddr, sync::Mutex, time::Duration};

use bytes::Bytes;
use http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONTENT_TYPE};
use http::{HeaderValue, Response, StatusCode};
use lanternway_format::{Digest, Member, PublicKey, Testimony};
use lanternway_net::{http::exchange, wire};

use crate::{Allowance, Meter, text_reply};

/// How long a member has to answer. With the allowance, this bounds the connections that are open to it.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Carries questions to the authorities, and their signed answers back.
pub struct Courier {
    /// How many requests of an [`Allowance`] each question counts for.
    weight: u32,
    /// For each member that is asked, so that none gets more than this from us, whoever asks.
    allowances: Mutex<HashMap<PublicKey, Allowance>>,
    meter: Meter,
}

impl Courier {
    /// An authority's, which asks each member 20 times a second at most.
    pub fn of_an_authority() -> Self {
        Self::weighing(1)
    }

    /// A cache's, which asks each once a second at most. So 400 caches can send no more than 20 authorities could.
    pub fn of_a_cache() -> Self {
        Self::weighing(20)
    }

    /// Counts its traffic with `meter`.
    #[must_use]
    pub fn with_meter(self, meter: Meter) -> Self {
        Self { meter, ..self }
    }

    /// Answers `question`, which is what follows the prefix of the path. One that names no member is the host's `own`.
    pub async fn reply(
        &self,
        question: &str,
        asker: IpAddr,
        member: impl FnOnce(PublicKey) -> Option<Member>,
        own: impl FnOnce(&Digest) -> Response<Bytes>,
    ) -> Response<Bytes> {
        let mut words = question.splitn(2, '/');
        let nonce = words.next().and_then(|it| it.parse().ok());
        let mut reply = match (nonce, words.next().map(str::parse)) {
            (Some(nonce), None) => own(&nonce),
            (Some(nonce), Some(Ok(Digest(identity)))) => match member(PublicKey(identity)) {
                Some(member) => self.pass_on(&nonce, &member, asker).await,
                None => text_reply(StatusCode::NOT_FOUND, "no member has that identity"),
            },
            _ => text_reply(
                StatusCode::BAD_REQUEST,
                "the path must end in a nonce, or a nonce and an identity, each of 64 hexadecimal digits",
            ),
        };
        // A client in a browser asks the time too.
        (reply.headers_mut()).insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        reply
    }

    fn weighing(weight: u32) -> Self {
        let allowances = Mutex::default();
        let meter = Meter::default();
        Self {
            weight,
            allowances,
            meter,
        }
    }

    async fn pass_on(&self, nonce: &Digest, member: &Member, asker: IpAddr) -> Response<Bytes> {
        if !self.admit(member.identity, asker) {
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, wire::BUSY);
        }
        let Some(answer) = ask(&self.meter, member, nonce).await else {
            let cause = format!("{} gave no testimony", member.name);
            return text_reply(StatusCode::BAD_GATEWAY, cause);
        };
        let mut reply = Response::new(answer);
        let binary = HeaderValue::from_static("application/octet-stream");
        reply.headers_mut().insert(CONTENT_TYPE, binary);
        reply
    }

    fn admit(&self, member: PublicKey, asker: IpAddr) -> bool {
        let mut allowances = self.allowances.lock().expect("no holder panics");
        (allowances.entry(member).or_default()).admit_as(self.weight, asker)
    }
}

async fn ask(meter: &Meter, member: &Member, nonce: &Digest) -> Option<Bytes> {
    let server = member.url.parse().ok()?;
    let request = lanternway_net::http::get(&wire::testimony_path(nonce, None));
    let reply = exchange(meter, &server, request, Testimony::MAX_BYTES, TIMEOUT).await;
    let reply = reply.ok().filter(|it| it.status() == StatusCode::OK)?;
    Some(reply.into_body())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_through_a_cache_reaches_each_member_once_a_second_and_leaves_others_a_turn() {
        let (member, other) = (PublicKey([1; 32]), [10, 99, 0, 1].into());
        for ranges in [1, 200] {
            let (courier, mut passed) = (Courier::of_a_cache(), 0);
            for _ in 0..1000 {
                tokio::time::advance(Duration::from_millis(100)).await;
                let askers = (0..ranges).map(|range| [11, range, 0, 1].into());
                passed += askers.filter(|it| courier.admit(member, *it)).count();
            }
            assert!((95..=106).contains(&passed), "{passed} in 100 s");
            assert!(courier.admit(PublicKey([2; 32]), other));
            assert!(ranges > 1 || courier.admit(member, other));
        }
    }
}
