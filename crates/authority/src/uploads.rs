//! `POST /v1/upload`: from the public port to the protocol, and the receipt back.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use lanternway_cache::text_reply;
use lanternway_client::wire;
use lanternway_format::{MAX_BATCH_DESCRIPTORS, Receipt, SignedDescriptor};
use lanternway_protocol::{Input, Timing, UploadError};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, timeout, timeout_at},
};

use crate::{inbox::Source, state::State};

/// The most uploads that wait for the protocol to look at them.
const MAX_QUEUED_UPLOADS: usize = 16_384;

/// How many batches of them are in its inbox.
const MAX_QUEUED_BATCHES: usize = 4;

/// A batch costs every authority some twenty signature checks whatever its size, so one that
/// isn't full starts no sooner than this after the last.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

type Outcome = Result<Receipt, UploadError>;

pub struct Uploads {
    state: Arc<State>,
    queue: mpsc::Sender<Input>,
    next_ticket: AtomicU64,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Outcome>>>,
}

impl Uploads {
    /// The uploads' desk, and the task that hands them to the protocol in batches.
    pub fn new(state: Arc<State>) -> (Arc<Self>, impl Future<Output = ()>) {
        let (queue, queued) = mpsc::channel(MAX_QUEUED_UPLOADS);
        let uploads = Self {
            state: state.clone(),
            queue,
            next_ticket: AtomicU64::new(0),
            waiting: Mutex::default(),
        };
        (Arc::new(uploads), gather(queued, state))
    }

    /// The reply to a request with this body.
    pub async fn reply(&self, body: &[u8]) -> Response<Bytes> {
        match self.submit(body).await {
            Ok(receipt) => {
                let mut reply = Response::new(receipt.to_bytes().into());
                let binary = HeaderValue::from_static("application/octet-stream");
                reply.headers_mut().insert(header::CONTENT_TYPE, binary);
                reply
            }
            Err(error) => {
                let status = StatusCode::from_u16(error.status()).expect("a real status");
                let mut reply = text_reply(status, &error);
                if let UploadError::Revision { known } = error {
                    reply.headers_mut().insert(wire::REVISION, known.into());
                }
                reply
            }
        }
    }

    pub fn answer(&self, ticket: u64, outcome: Outcome) {
        if let Some(waiter) = self.waiting().remove(&ticket) {
            // The relay may have hung up.
            let _ = waiter.send(outcome);
        }
    }

    async fn submit(&self, body: &[u8]) -> Outcome {
        // A copy, since the body may be a slice that keeps a connection's whole buffer alive.
        let bytes = Bytes::copy_from_slice(body);
        // Junk is turned away here, on the public port's threads, and takes no place in the queue.
        SignedDescriptor::parse(bytes.clone())?.verify(&self.state.network)?;

        let place = self.queue.try_reserve().map_err(|_| UploadError::Full)?;
        let ticket = self.next_ticket.fetch_add(1, Relaxed);
        let (waiter, outcome) = oneshot::channel();
        self.waiting().insert(ticket, waiter);
        place.send(Input::Upload { ticket, bytes });

        // The protocol answers every ticket in time, unless the disk holds it up.
        let limit = Timing::new(self.state.network.schedule()).upload + Duration::from_secs(1);
        match timeout(limit, outcome).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(UploadError::NoQuorum),
        }
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<u64, oneshot::Sender<Outcome>>> {
        self.waiting.lock().expect("no holder panics")
    }
}

async fn gather(mut queued: mpsc::Receiver<Input>, state: Arc<State>) {
    let room = Arc::new(Semaphore::new(MAX_QUEUED_BATCHES));
    let mut due = Instant::now();
    loop {
        let room = room.clone().acquire_owned().await.ok();
        let mut batch = Vec::new();
        if queued.recv_many(&mut batch, MAX_BATCH_DESCRIPTORS).await == 0 {
            return;
        }
        while let space @ 1.. = MAX_BATCH_DESCRIPTORS - batch.len()
            && let Ok(1..) = timeout_at(due, queued.recv_many(&mut batch, space)).await
        {}
        due = Instant::now() + BATCH_INTERVAL;
        state.inbox.push(Source::Uploads, batch, room);
    }
}
