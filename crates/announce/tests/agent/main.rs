//! The agent against scripted authorities, in virtual time.

mod confirmed;
mod farewells;
mod lapsed;
mod leaving;
mod lied_to;
mod listing;
mod mock;
mod new_keys;
mod revoked;
mod timing;
mod uploading;
mod voiding;
mod world;

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::{Request, Response};
use lanternway_announce::{Agent, Description, Event, Unusable, upload_order};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Digest, Document, Entry, Epoch, Flags, Period, Profile, PublicKey, SignedDescriptor, Standing,
    Trust,
};
use lanternway_net::{system_time, wire};

const LISTED_FROM: Period = Period(5);

#[derive(Clone, Copy)]
enum Answer {
    Receipt { stamps: u8 },
    ReceiptForAnother,
    Conflict(u32),
    Status(u16, &'static str),
    Silence,
    Overloaded,
    Wait { seconds: u32 },
}

const GOOD: Answer = Answer::Receipt { stamps: 6 };

/// Each authority answers as the script says for its seat and the revision. Revisions are [counted](mock::nth) here.
#[derive(Clone)]
struct Authorities {
    network: TestNetwork,
    script: fn(u16, u32) -> Answer,
    uploads: Arc<Mutex<Vec<Profile>>>,
}

impl Authorities {
    fn new(script: fn(u16, u32) -> Answer) -> Self {
        Self {
            network: mock::network(system_time()),
            script,
            uploads: Arc::default(),
        }
    }

    /// Relay 0's agent, which tries seat 0 first.
    fn agent(&self) -> Agent {
        self.agent_for(testing::descriptor(0, system_time()).into())
    }

    fn agent_for(&self, description: Description) -> Agent {
        let authorities = self.clone();
        mock::agent(&self.network, description, move |seat, _, body| {
            authorities.reply(seat, body)
        })
    }

    /// Who gave the first receipt and for which revision, or the first failure.
    async fn first_outcome(&self) -> Result<(String, u32), (String, bool)> {
        let report = |event: Event<'_>| {
            ControlFlow::Break(match event {
                Event::Acknowledged(signed, receipt) => {
                    Ok((receipt.authority.to_string(), mock::nth(signed)))
                }
                Event::Failed {
                    error, is_refusal, ..
                } => Err((error.to_string(), is_refusal)),
                other => panic!("{other:?}"),
            })
        };
        self.agent().run(|| None, report).await
    }

    fn reply(&self, seat: u16, body: Bytes) -> Option<mock::Reply> {
        let upload = SignedDescriptor::parse(body).unwrap();
        let revision = mock::nth(&upload);
        (self.uploads.lock().unwrap()).push(Profile {
            revision,
            ..upload.profile().clone()
        });
        let reply = Response::builder();
        let reply = match (self.script)(seat, revision) {
            Answer::Receipt { stamps } => reply.body(self.receipt(upload.digest(), stamps)),
            Answer::ReceiptForAnother => reply.body(self.receipt(Digest::default(), 6)),
            Answer::Conflict(revision) => reply
                .status(409)
                .header(wire::REVISION, mock::revision(revision))
                .body(Full::default()),
            Answer::Status(status, cause) => reply.status(status).body(cause.into()),
            Answer::Wait { seconds } => reply
                .status(429)
                .header("retry-after", seconds)
                .body("over budget".into()),
            Answer::Overloaded => (reply.status(503))
                .extension(mock::Late(Duration::from_secs(5)))
                .body("no quorum in time".into()),
            Answer::Silence => return None,
        };
        Some(reply.unwrap())
    }

    fn receipt(&self, descriptor: Digest, stamps: u8) -> Full<Bytes> {
        let receipt = mock::first_receipt(&self.network, Epoch(0), descriptor, LISTED_FROM, stamps);
        receipt.to_bytes().into()
    }
}
