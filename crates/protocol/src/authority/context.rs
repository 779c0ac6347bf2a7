//! What every part of an authority shares: what it knows, the time, and the way out.
//!
//! A part that is given `&mut Context` can send, store, report and set timers. It can read the
//! [`Knowledge`] but not change it: only the authority itself does, between the parts' turns.

use std::{collections::VecDeque, ops::Deref, sync::Arc, time::Duration};

use bytes::Bytes;
use lanternway_format::{
    Body, Committee, Digest, Document, Height, Network, Period, PublicKey, Revoked, Seat, Signer,
    Trust, binary,
};
use serde::Serialize;

use crate::{
    Action, Event, Judge, Message, Now, Offence, StoragePlace, Timing,
    merge_versions::MergeVersions,
};

/// Documents kept in memory: the newest, and those that a peer is likely still on.
const RECENT_DOCUMENTS: usize = 2;

/// Who this authority is, whose signatures count, and its newest documents.
pub(crate) struct Knowledge {
    pub identity: PublicKey,
    /// Includes hand-overs that are confirmed and not yet in a document.
    pub trust: Trust,
    /// The committee in force.
    pub committee: Arc<Committee>,
    /// In order of serial. An older key signs until a newer one's certificate begins.
    signers: Vec<Signer>,
    /// Newest first.
    documents: VecDeque<Document>,
}

pub(crate) struct Context {
    known: Knowledge,
    pub judge: Box<dyn Judge>,
    pub merge_versions: MergeVersions,
    pub timing: Timing,
    pub now: Now,
    pub wakeup: Duration,
    pub actions: VecDeque<Action>,
    /// This authority's messages to itself, so that it needs no special case among its peers.
    pub loopback: VecDeque<Message>,
    seed: [u8; 32],
    nonces: u64,
}

impl Knowledge {
    pub fn network(&self) -> &Network {
        self.trust.network()
    }

    pub fn seat(&self) -> Option<Seat> {
        self.committee.seat_of(&self.identity)
    }

    /// The other members of the committee in force.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.committee
            .members()
            .iter()
            .map(|member| member.identity)
            .filter(|peer| *peer != self.identity)
            .collect()
    }

    /// The identity in a seat that a checked signature named.
    pub fn identity_of(&self, seat: Seat) -> PublicKey {
        self.committee.members()[seat.index()].identity
    }

    /// How many peers make a quorum with this authority.
    pub fn enough_peers(&self) -> usize {
        self.committee.quorum() - 1
    }

    pub fn add_signer(&mut self, signer: Signer) {
        self.signers
            .retain(|older| older.certificate != signer.certificate);
        self.signers.push(signer);
        self.signers.sort_by_key(|signer| signer.certificate.serial);
    }

    /// This authority's seat, and its newest key that is good for the period.
    pub fn signer(&self, period: Period) -> Option<(&Signer, Seat)> {
        self.key_for(period).zip(self.seat())
    }

    /// Its key with the highest serial among those that are good for the period.
    pub fn key_for(&self, period: Period) -> Option<&Signer> {
        let good = |signer: &&Signer| {
            signer.certificate.covers(self.network().schedule(), period)
                && !self
                    .trust
                    .is_revoked(&self.identity, &signer.certificate, Revoked::ByNow)
        };
        self.signers.iter().rfind(good)
    }

    pub fn newest(&self) -> Option<&Document> {
        self.documents.front()
    }

    pub fn newest_body(&self) -> Option<&Body> {
        self.newest().map(|document| &**document.body())
    }

    pub fn newest_period(&self) -> Period {
        self.newest()
            .map_or(Period(0), |document| document.period())
    }

    pub fn height(&self) -> Height {
        Height(self.newest_body().map_or(0, |body| body.height))
    }

    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.documents.iter()
    }

    pub fn document(&self, digest: Digest) -> Option<&Document> {
        self.documents()
            .find(|document| document.digest() == digest)
    }

    pub fn push_document(&mut self, document: Document) {
        self.documents.push_front(document);
        self.documents.truncate(RECENT_DOCUMENTS);
    }
}

impl Deref for Context {
    type Target = Knowledge;

    fn deref(&self) -> &Knowledge {
        &self.known
    }
}

impl Context {
    pub fn new(
        trust: Trust,
        signer: Signer,
        judge: Box<dyn Judge>,
        seed: [u8; 32],
        now: Now,
    ) -> Self {
        Self {
            timing: Timing::new(trust.network().schedule()),
            known: Knowledge {
                identity: signer.identity,
                committee: trust.committee().clone(),
                trust,
                signers: vec![signer],
                documents: VecDeque::new(),
            },
            judge,
            merge_versions: MergeVersions::default(),
            now,
            wakeup: now.monotonic,
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            seed,
            nonces: 0,
        }
    }

    pub(super) fn known_mut(&mut self) -> &mut Knowledge {
        &mut self.known
    }

    /// A number that no peer can predict and no earlier run has used.
    pub fn nonce(&mut self) -> u64 {
        self.nonces += 1;
        let digest = Digest::of_value(&(self.seed, self.nonces));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"))
    }

    /// The monotonic time after a wait.
    pub fn after(&self, wait: Duration) -> Duration {
        self.now.monotonic + wait
    }

    /// Asks for a tick by this time, unless it has come.
    pub fn wake_at(&mut self, at: Duration) {
        if at > self.now.monotonic {
            self.wakeup = self.wakeup.min(at);
        }
    }

    /// Waits for a time without blocking: asks for a tick then, and returns whether it has come.
    #[must_use]
    pub fn wait_until(&mut self, at: Duration) -> bool {
        self.wake_at(at);
        at <= self.now.monotonic
    }

    /// Whether a repeating timer has run out. If so, restarts it.
    pub fn repeats(&mut self, timer: &mut Duration, interval: Duration) -> bool {
        let due = self.wait_until(*timer);
        if due {
            *timer = self.after(interval);
            self.wakeup = self.wakeup.min(*timer);
        }
        due
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        self.send_to(&[to], message);
    }

    /// Sends to every member of the committee in force, this one included.
    pub fn broadcast(&mut self, message: Message) {
        let members: Vec<_> = self
            .committee
            .members()
            .iter()
            .map(|member| member.identity)
            .collect();
        self.send_to(&members, message);
    }

    pub fn send_to(&mut self, receivers: &[PublicKey], message: Message) {
        let (lane, mut bytes) = (message.lane(), None);
        for to in receivers.iter().filter(|to| **to != self.known.identity) {
            let bytes = bytes.get_or_insert_with(|| message.encode()).clone();
            self.actions.push_back(Action::Send {
                to: *to,
                lane,
                bytes,
            });
        }
        if receivers.contains(&self.identity) {
            self.loopback.push_back(message);
        }
    }

    pub fn store(&mut self, place: StoragePlace, key: impl Into<String>, value: &impl Serialize) {
        self.store_bytes(place, key, Some(binary::seal(value).into()));
    }

    pub fn store_bytes(
        &mut self,
        place: StoragePlace,
        key: impl Into<String>,
        value: Option<Bytes>,
    ) {
        self.actions.push_back(Action::Store {
            place,
            key: key.into(),
            value,
        });
    }

    pub fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    pub fn refuse(&mut self, from: Option<PublicKey>, cause: impl Into<Offence>) {
        self.emit(Event::Refused {
            from,
            cause: cause.into(),
        });
    }
}
