//! What a cache answers beside downloads.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use lanternway_announce::probe::Responder;
use lanternway_format::{Member, Network, PublicKey, Trust};
use lanternway_net::{probe, wire};
use lanternway_server::{Courier, Metrics, text_reply};

use crate::cap::Mode;
use crate::status::Status;

pub(crate) struct Routes {
    pub(crate) network: Arc<Network>,
    pub(crate) status: Arc<Status>,
    pub(crate) probes: Responder,
    pub(crate) courier: Courier,
    pub(crate) metrics: Arc<Metrics>,
}

impl Routes {
    pub(crate) async fn reply(self: Arc<Self>, request: Request<Bytes>) -> Response<Bytes> {
        match request.uri().path() {
            path if let Some(reply) = self.monitoring(path) => reply,
            path if let Some(question) = path.strip_prefix(wire::TESTIMONY_PREFIX) => {
                let peer: SocketAddr = *(request.extensions().get()).expect("the server adds it");
                let (member, own) = (|identity| self.member(identity), |_: &_| not_found());
                self.courier.reply(question, peer.ip(), member, own).await
            }
            path => match self.probes.reply(&request) {
                Some(answer) => answer,
                // An authority that hears nothing at all doubts its own network, and would keep it listed.
                None if probe::parse_path(path).is_some() && self.is_resting() => {
                    text_reply(StatusCode::GONE, "this cache is resting")
                }
                None => not_found(),
            },
        }
    }

    pub(crate) fn monitoring(&self, path: &str) -> Option<Response<Bytes>> {
        Some(match path {
            "/" => typed("text/html; charset=utf-8", self.status.page()),
            wire::HEALTH_PATH => match self.status.health() {
                (true, text) => text_reply(StatusCode::OK, text),
                (false, text) => text_reply(StatusCode::SERVICE_UNAVAILABLE, text),
            },
            wire::METRICS_PATH => {
                let of_cap = self.status.cap.as_ref().map(|cap| cap.metrics());
                typed(
                    Metrics::CONTENT_TYPE,
                    self.metrics.render() + &of_cap.unwrap_or_default(),
                )
            }
            _ => return None,
        })
    }

    fn is_resting(&self) -> bool {
        (self.status.cap.as_ref()).is_some_and(|cap| cap.mode() != Mode::Serving)
    }

    /// The member of the newest list's committee that has this identity.
    fn member(&self, identity: PublicKey) -> Option<Member> {
        let mut trust = Trust::new(self.network.clone());
        (self.status.archive.newest()).inspect(|newest| trust.learn(newest));
        let mut members = trust.committee().members().iter();
        members.find(|it| it.identity == identity).cloned()
    }
}

fn not_found() -> Response<Bytes> {
    text_reply(StatusCode::NOT_FOUND, "no such path on a directory cache")
}

fn typed(media_type: &'static str, body: String) -> Response<Bytes> {
    let mut reply = Response::new(body.into());
    let media_type = HeaderValue::from_static(media_type);
    reply.headers_mut().insert(CONTENT_TYPE, media_type);
    reply
}
