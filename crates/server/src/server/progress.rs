//! How far one connection has got, shared by its socket, its handler and the listener.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_net::accept::PeerWait;
use lanternway_net::pull::LEASE;
use tokio::time::Instant;

use super::scheduler::{Class, Party};
use super::uplink::Transfer;
use crate::archive::Finished;

pub(super) struct Progress {
    /// Whom the latest request is for. A proxy may ask for many on one connection.
    party: Mutex<Party>,
    waiting: Arc<PeerWait>,
    replying: AtomicBool,
    last_exchange: AtomicBool,
    /// From a request's head until the end of its reply.
    exchanging: AtomicBool,
    input_ended: AtomicBool,
    is_end_a_hang_up: AtomicBool,
    was_served: AtomicBool,
    is_lucky: AtomicBool,
    snapshot: Mutex<Option<Arc<Finished>>>,
    /// The place in line that its last large reply had, and when it last wrote.
    place: Mutex<Option<(Transfer, Instant)>>,
}

impl Progress {
    pub(super) fn new(party: Party, waiting: Arc<PeerWait>) -> Arc<Self> {
        waiting.join_pool(match party {
            Party::Unproved | Party::Client(_) => 0,
            Party::Cache(_) => 1,
            Party::Fallback(..) => 2,
        });
        Arc::new(Self {
            party: party.into(),
            waiting,
            replying: AtomicBool::new(false),
            last_exchange: AtomicBool::new(false),
            exchanging: AtomicBool::new(false),
            input_ended: AtomicBool::new(false),
            is_end_a_hang_up: AtomicBool::new(false),
            was_served: AtomicBool::new(false),
            is_lucky: AtomicBool::new(false),
            snapshot: Mutex::default(),
            place: Mutex::default(),
        })
    }

    pub(super) fn party(&self) -> Party {
        *self.party.lock().expect("no panic under the lock")
    }

    pub(super) fn set_party(&self, party: Party) {
        *self.party.lock().expect("no panic under the lock") = party;
    }

    pub(super) fn is_first_try(&self) -> bool {
        self.waiting.is_first_try()
    }

    /// A request's head has been read.
    pub(super) fn begin_exchange(&self) {
        self.exchanging.store(true, Relaxed);
        self.is_end_a_hang_up.store(false, Relaxed);
    }

    pub(super) fn is_exchanging(&self) -> bool {
        self.exchanging.load(Relaxed)
    }

    /// The peer has closed its side in mid-exchange. It may have hung up, or may still be reading.
    pub(super) fn end_input(&self) {
        self.input_ended.store(true, Relaxed);
    }

    pub(super) fn has_input_ended(&self) -> bool {
        self.input_ended.load(Relaxed)
    }

    /// Until the next request, a peer that closes its side is taken to have hung up.
    pub(super) fn take_end_for_hang_up(&self) {
        self.is_end_a_hang_up.store(true, Relaxed);
    }

    pub(super) fn is_end_a_hang_up(&self) -> bool {
        self.is_end_a_hang_up.load(Relaxed)
    }

    /// A whole request has been read. With `last`, the peer has said that no other follows.
    pub(super) fn begin_reply(&self, last: bool) {
        self.replying.store(true, Relaxed);
        self.last_exchange.store(last, Relaxed);
        self.waiting.stop();
    }

    /// The host has the request, and may be storing an upload.
    pub(super) fn begin_work(&self) {
        self.waiting.stop_for_work();
    }

    /// Names the snapshot that the reply's body is a slice of, if any.
    pub(super) fn set_snapshot(&self, snapshot: Option<Arc<Finished>>) {
        *self.snapshot.lock().expect("no panic under the lock") = snapshot;
    }

    pub(super) fn snapshot(&self) -> Option<Arc<Finished>> {
        self.snapshot
            .lock()
            .expect("no panic under the lock")
            .clone()
    }

    /// Keeps the place of a reply that has gone whole. Like a pull, a connection then waits only once for all the
    /// ranges that it asks for.
    pub(super) fn keep_place(&self, mut place: Transfer) {
        place.ticket.expected_wait = Duration::ZERO;
        *self.place() = Some((place, Instant::now()));
    }

    /// A place for a short reply that goes with that one, if there is one.
    pub(super) fn beside_place(&self, class: Class) -> Option<Transfer> {
        Some(self.place().as_ref()?.0.companion(class))
    }

    /// That place, if it is good for a range of a body of this class and length.
    pub(super) fn take_place(&self, class: Class, body_bytes: usize) -> Option<Transfer> {
        let (place, _) = self.place().take()?;
        let fits = (place.ticket.party, place.ticket.class) == (self.party(), class);
        (fits && !place.is_spent(body_bytes)).then_some(place)
    }

    fn place(&self) -> MutexGuard<'_, Option<(Transfer, Instant)>> {
        let mut place = self.place.lock().expect("no panic under the lock");
        place.take_if(|(_, since)| since.elapsed() > LEASE);
        place
    }

    /// Says whether it got in while most handshakes were dropped.
    pub(super) fn set_lucky(&self, is_lucky: bool) {
        self.is_lucky.store(is_lucky, Relaxed);
    }

    pub(super) fn is_lucky(&self) -> bool {
        self.is_lucky.load(Relaxed)
    }

    /// A download's body has gone whole.
    pub(super) fn note_served(&self) {
        self.was_served.store(true, Relaxed);
    }

    pub(super) fn was_served(&self) -> bool {
        self.was_served.load(Relaxed)
    }

    /// The reply's last bytes have been handed over for writing.
    pub(super) fn end_reply(&self) {
        self.replying.store(false, Relaxed);
        self.exchanging.store(false, Relaxed);
        self.blocked();
    }

    /// Whether all that remains is to write what has been handed over, and close.
    pub(super) fn is_closing(&self) -> bool {
        self.last_exchange.load(Relaxed) && !self.replying.load(Relaxed)
    }

    pub(super) fn wrote(&self) {
        if self.replying.load(Relaxed) {
            self.waiting.stop();
        } else {
            self.waiting.restart();
            // On a slow line a reply's end leaves long after it was handed over.
            let mut place = self.place.lock().expect("no panic under the lock");
            (place.iter_mut()).for_each(|(_, since)| *since = Instant::now());
        }
    }

    /// A socket takes more only once tens of kilobytes have drained, which on a slow line takes long.
    /// Only the kernel sees meanwhile whether the peer reads, and its timeout cuts one that doesn't.
    pub(super) fn set_full(&self, is_full: bool) {
        self.waiting.set_draining(is_full);
    }

    pub(super) fn blocked(&self) {
        self.waiting.start();
    }
}
