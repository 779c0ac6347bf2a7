//! `POST /v1/upload`: from the public port to the protocol, and the receipt back.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderValue, Request, Response, StatusCode, header};
use lanternway_format::{
    MAX_BATCH_DESCRIPTORS, Receipt, SignedDescriptor,
    admission::{Prefix, Width},
};
use lanternway_net::wire;
use lanternway_protocol::{Input, Timing, UploadError};
use lanternway_server::text_reply;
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

/// The most uploads open from one IPv4 address or IPv6 /64, outside a test network. Otherwise one
/// host could keep every probe waiting on silent addresses, and new relays out.
const MAX_UPLOADS_PER_SENDER: usize = 64;

/// The same for an IPv4 /16 or IPv6 /32, since one party can have any number of /64s.
const MAX_UPLOADS_PER_RANGE: usize = 256;

/// The protocol checks signatures in batches, which is cheap until one is bad. For this long after
/// a forgery each is first checked on the public port's thread, so that junk takes no place in the
/// queue and none of the protocol's time.
const WARY_TIME: Duration = Duration::from_secs(10);

type Outcome = Result<Receipt, UploadError>;

pub struct Uploads {
    state: Arc<State>,
    queue: mpsc::Sender<Input>,
    next_ticket: AtomicU64,
    senders: Senders,
    wary_until: Mutex<Instant>,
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
            senders: Senders::default(),
            wary_until: Mutex::new(Instant::now()),
            waiting: Mutex::default(),
        };
        (Arc::new(uploads), gather(queued, state))
    }

    /// The reply to an upload.
    pub async fn reply(&self, request: &Request<Bytes>) -> Response<Bytes> {
        let sender = request
            .extensions()
            .get::<SocketAddr>()
            .filter(|_| !self.state.network.is_test());
        let place = sender.map(|sender| self.senders.enter(sender.ip()));
        if matches!(place, Some(None)) {
            let cause = format!(
                "your address already has {MAX_UPLOADS_PER_SENDER} uploads open here, or its /16 or /32 has {MAX_UPLOADS_PER_RANGE}"
            );
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, cause);
        }
        match self.submit(request.body()).await {
            Ok(receipt) => {
                let mut reply = Response::new(receipt.to_bytes().into());
                let binary = HeaderValue::from_static("application/octet-stream");
                reply.headers_mut().insert(header::CONTENT_TYPE, binary);
                reply
            }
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

    async fn submit(&self, body: &[u8]) -> Outcome {
        // A copy, since the body may be a slice that keeps a connection's whole buffer alive.
        let bytes = Bytes::copy_from_slice(body);
        let descriptor = SignedDescriptor::parse(bytes.clone())?;
        if Instant::now() < *self.wary_until() {
            descriptor
                .verify(&self.state.network)
                .inspect_err(|_| self.beware())?;
        }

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

/// How many uploads each sender, and each range of senders, has open.
#[derive(Default)]
struct Senders(Mutex<HashMap<Prefix, usize>>);

/// Counts against its sender and its range, until it is dropped.
struct OpenUpload<'a>(&'a Senders, [Prefix; 2]);

impl Senders {
    fn enter(&self, sender: IpAddr) -> Option<OpenUpload<'_>> {
        let prefixes =
            [Width::Host, Width::Wide].map(|width| Prefix::of(sender.to_canonical(), width));
        let mut open = self.0.lock().expect("no holder panics");
        let [host, range] = prefixes.map(|prefix| open.get(&prefix).copied().unwrap_or(0));
        (host < MAX_UPLOADS_PER_SENDER && range < MAX_UPLOADS_PER_RANGE).then(|| {
            open.extend(prefixes.into_iter().zip([host + 1, range + 1]));
            OpenUpload(self, prefixes)
        })
    }
}

impl Drop for OpenUpload<'_> {
    fn drop(&mut self) {
        let mut open = self.0.0.lock().expect("no holder panics");
        for prefix in self.1 {
            if let Some(count @ 2..) = open.remove(&prefix) {
                open.insert(prefix, count - 1);
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_256_places_however_many_senders_it_holds() {
        let senders = Senders::default();
        let enter = |address: &str| senders.enter(address.parse().unwrap());
        let _places: Vec<_> = (0..256)
            .map(|net| enter(&format!("2001:db8:{net}::1")).unwrap())
            .collect();
        assert!(enter("2001:db8:ffff::1").is_none());
        assert!(enter("3fff::1").is_some());
    }

    #[test]
    fn a_sender_has_64_places_whichever_address_of_its_network_it_uses() {
        let senders = Senders::default();
        let enter = |address: &str| senders.enter(address.parse().unwrap());
        let mut places: Vec<_> = (0..64)
            .map(|host| enter(&format!("2001:db8::{host}")).unwrap())
            .collect();
        assert!(enter("2001:db8::ffff").is_none());
        assert!(enter("2001:db8:0:1::1").is_some());
        places.pop();
        assert!(enter("2001:db8::ffff").is_some());
        places.clear();
        assert!(senders.0.lock().unwrap().is_empty());
    }
}
