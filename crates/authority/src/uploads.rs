//! `POST /v1/upload`: from the public port to the protocol, and the receipt back.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use lanternway_format::{Receipt, SignedDescriptor};
use lanternway_net::wire;
use lanternway_protocol::{Input, Timing, UploadError};
use lanternway_server::text_reply;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout},
};

use crate::{inbox::Source, replies::binary_reply, state::State};

/// The most uploads in the protocol's inbox. The protocol at once refuses those that their senders have
/// no room for, so the rest wait only briefly, each on its own connection and in order.
const MAX_QUEUED_UPLOADS: usize = 256;

/// The protocol checks signatures in batches, which is cheap until one is bad. For this long after
/// a forgery each is first checked on the public port's thread, so that junk takes no place in the
/// queue and none of the protocol's time.
const WARY_TIME: Duration = Duration::from_secs(10);

type Outcome = Result<Receipt, UploadError>;

pub struct Uploads {
    state: Arc<State>,
    room: Arc<Semaphore>,
    next_ticket: AtomicU64,
    wary_until: Mutex<Instant>,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Outcome>>>,
}

impl Uploads {
    pub fn new(state: Arc<State>) -> Arc<Self> {
        Arc::new(Self {
            state,
            room: Arc::new(Semaphore::new(MAX_QUEUED_UPLOADS)),
            next_ticket: AtomicU64::new(0),
            wary_until: Mutex::new(Instant::now()),
            waiting: Mutex::default(),
        })
    }

    /// The reply to an upload.
    pub async fn reply(&self, sender: IpAddr, descriptor: Bytes) -> Response<Bytes> {
        let sender = Some(sender).filter(|_| !self.state.network.is_test());
        match self.submit(sender, descriptor).await {
            Ok(receipt) => binary_reply(receipt.to_bytes()),
            Err(error) => {
                let status = StatusCode::from_u16(error.status()).expect("a real status");
                let mut reply = text_reply(status, &error);
                let retry_after = |wait: Duration| (header::RETRY_AFTER, wait.as_secs() + 1);
                let advice = match error {
                    UploadError::Revision { known } => Some((wire::REVISION, known.into())),
                    UploadError::Budget { wait, .. } => Some(retry_after(wait)),
                    UploadError::TooOften => {
                        Some(retry_after(self.state.network.schedule().length))
                    }
                    _ => None,
                };
                (reply.headers_mut())
                    .extend(advice.map(|(name, value)| (name, HeaderValue::from(value))));
                reply
            }
        }
    }

    pub fn answer(&self, ticket: u64, outcome: Outcome) {
        if matches!(outcome, Err(UploadError::Descriptor(_))) {
            self.beware();
        }
        if let Some(waiter) = self.waiting().remove(&ticket) {
            // The relay may have hung up.
            let _ = waiter.send(outcome);
        }
    }

    async fn submit(&self, sender: Option<IpAddr>, bytes: Bytes) -> Outcome {
        if Instant::now() < *self.wary_until() {
            let descriptor = SignedDescriptor::parse(bytes.clone());
            let checked = descriptor.and_then(|it| it.verify(&self.state.network));
            checked.inspect_err(|_| self.beware())?;
        }
        let answered = async {
            let room = self.room.clone().acquire_owned().await.ok();
            let ticket = self.next_ticket.fetch_add(1, Relaxed);
            let (waiter, outcome) = oneshot::channel();
            self.waiting().insert(ticket, waiter);
            let upload = Input::Upload {
                ticket,
                sender,
                bytes,
            };
            self.state.inbox.push(Source::Uploads, vec![upload], room);
            let _posted = Posted(self, ticket);
            outcome.await
        };
        // The protocol answers every ticket in time, unless the disk holds it up.
        let limit = Timing::new(self.state.network.schedule()).upload + Duration::from_secs(1);
        match timeout(limit, answered).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(UploadError::NoQuorum),
        }
    }

    fn beware(&self) {
        *self.wary_until() = Instant::now() + WARY_TIME;
    }

    fn wary_until(&self) -> MutexGuard<'_, Instant> {
        self.wary_until.lock().expect("no holder panics")
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<u64, oneshot::Sender<Outcome>>> {
        self.waiting.lock().expect("no holder panics")
    }
}

/// A ticket that the protocol has been given. If its request ends unanswered, the protocol is told.
struct Posted<'a>(&'a Uploads, u64);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        let Self(uploads, ticket) = *self;
        if uploads.waiting().remove(&ticket).is_some() {
            (uploads.state.inbox).push(Source::Uploads, vec![Input::HungUp { ticket }], None);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt as _;
    use lanternway_format::{Timestamp, testing::TestNetwork};
    use lanternway_net::Clock;

    use super::*;
    use crate::Config;

    #[tokio::test]
    async fn the_protocol_is_told_of_a_request_that_ends_unanswered() {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(60));
        let port = "127.0.0.1:1".parse().unwrap();
        let config = Config::new("n".into(), "k".into(), "d".into(), port, port);
        let state = State::new(net.network, net.signers[0].clone(), config, Clock::system());
        let uploads = Uploads::new(state.clone());
        assert!(uploads.submit(None, Bytes::new()).now_or_never().is_none());
        let items = std::iter::from_fn(|| state.inbox.pop(Duration::ZERO).unwrap());
        let inputs = Vec::from_iter(items.flat_map(|it| it.inputs));
        assert!(matches!(
            inputs[..],
            [Input::Upload { ticket: 0, .. }, Input::HungUp { ticket: 0 }]
        ));
    }
}
