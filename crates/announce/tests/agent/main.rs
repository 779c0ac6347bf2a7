//! The agent against scripted authorities, in virtual time.

mod leaving;
mod listing;
mod new_keys;
mod uploading;

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, body::Incoming};
use hyper_util::rt::TokioIo;
use lanternway_announce::{Agent, Description, Event, Unusable, upload_order};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Digest, Document, Entry, Flags, Period, Profile, PublicKey, SignedDescriptor, Standing, Trust,
};
use lanternway_net::{Connecting, Endpoint, Stream, Transport, system_time, wire};

const LISTED_FROM: Period = Period(5);

#[derive(Clone, Copy)]
enum Answer {
    Receipt { stamps: u8 },
    ReceiptForAnother,
    Conflict(u32),
    Status(u16, &'static str),
    Silence,
    Wait { seconds: u32 },
}

const GOOD: Answer = Answer::Receipt { stamps: 6 };

/// Authority `n` is at port `n + 1`, and answers as the script says for its seat and the revision.
#[derive(Clone)]
struct Authorities {
    network: TestNetwork,
    script: fn(u16, u32) -> Answer,
    uploads: Arc<Mutex<Vec<Profile>>>,
}

impl Authorities {
    fn new(script: fn(u16, u32) -> Answer) -> Self {
        let network = TestNetwork::with(system_time(), Duration::from_secs(60), |file| {
            for (port, member) in (1..).zip(&mut file.authorities) {
                member.url = format!("http://127.0.0.1:{port}");
            }
        });
        Self {
            network,
            script,
            uploads: Arc::default(),
        }
    }

    /// Relay 0's agent, which tries seat 0 first.
    fn agent(&self) -> Agent {
        self.agent_for(testing::descriptor(0, system_time()).into())
    }

    fn agent_for(&self, description: Description) -> Agent {
        Agent::new(
            self.network.network.clone(),
            testing::key("relay", 0),
            description,
        )
        .prefer("authority0".parse().ok())
        .through(Arc::new(self.clone()))
    }

    /// Who gave the first receipt and for which revision, or the first failure.
    async fn first_outcome(&self) -> Result<(String, u32), (String, bool)> {
        let report = |event: Event<'_>| {
            ControlFlow::Break(match event {
                Event::Acknowledged(signed, receipt) => {
                    Ok((receipt.authority.to_string(), signed.profile().revision))
                }
                Event::Failed {
                    error, is_refusal, ..
                } => Err((error.to_string(), is_refusal)),
                other => panic!("{other:?}"),
            })
        };
        self.agent().run(|| None, report).await
    }

    async fn reply(
        self,
        seat: u16,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let upload = SignedDescriptor::parse(request.collect().await.unwrap().to_bytes()).unwrap();
        self.uploads.lock().unwrap().push(upload.profile().clone());
        let reply = Response::builder();
        let reply = match (self.script)(seat, upload.profile().revision) {
            Answer::Receipt { stamps } => reply.body(self.receipt(upload.digest(), stamps)),
            Answer::ReceiptForAnother => reply.body(self.receipt(Digest::default(), 6)),
            Answer::Conflict(revision) => reply
                .status(409)
                .header(wire::REVISION, revision)
                .body(Full::default()),
            Answer::Status(status, cause) => reply.status(status).body(cause.into()),
            Answer::Wait { seconds } => reply
                .status(429)
                .header("retry-after", seconds)
                .body("over budget".into()),
            Answer::Silence => std::future::pending().await,
        };
        Ok(reply.unwrap())
    }

    fn receipt(&self, descriptor: Digest, stamps: u8) -> Full<Bytes> {
        let receipt = (self.network).receipt(descriptor, LISTED_FROM, stamps.into());
        receipt.to_bytes().into()
    }
}

impl Transport for Authorities {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (authorities, seat) = (self.clone(), server.port - 1);
        let service = service_fn(move |request| authorities.clone().reply(seat, request));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service));
        Box::pin(async { Ok(Box::new(near) as Box<dyn Stream>) })
    }
}
