//! What every part of an authority may read: who it is, whose signatures count, its newest
//! documents, and the time.
//!
//! Only the [`Authority`](crate::Authority) changes this, between its parts' turns. So a part never
//! sees the committee or the newest document change in the middle of a rule.

mod answers;
mod distrusted;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use lanternway_format::{
    Body, Committee, Digest, Document, Entry, Epoch, Height, KeyCertificate, Network, Period,
    Profile, PublicKey, Revoked, Seat, SignedDescriptor, Signer, Trust,
    admission::{Bar, Departures, Edition},
};
use lanternway_merge::{Contribution, Draw};

use crate::{Now, Timing, merge_versions::MergeVersions, message::Date};
use answers::Answers;
pub(crate) use distrusted::Distrusted;

/// Documents kept in memory: the newest, and those that a peer is likely still on.
const RECENT_DOCUMENTS: usize = 2;

pub(crate) struct Context {
    pub identity: PublicKey,
    /// Includes hand-overs that are confirmed and not yet in a document.
    pub trust: Trust,
    /// The committee in force.
    pub committee: Arc<Committee>,
    pub distrusted: Distrusted,
    pub answers: Answers,
    pub merge_versions: MergeVersions,
    pub timing: Timing,
    /// The latest [`Pace::wait`](crate::Pace::wait).
    pub link_wait: Duration,
    /// The latest [`Pace::is_thin`](crate::Pace::is_thin).
    pub needs_thin_link: bool,
    /// The time that the authority goes by, which leaves out unconfirmed jumps of the system clock.
    pub now: Now,
    /// In order of serial. An older key signs until a newer one's certificate begins.
    signers: Vec<Signer>,
    /// Newest first.
    documents: VecDeque<Document>,
    /// Those of the newest.
    pub departures: Departures,
}

impl Context {
    pub fn new(trust: Trust, signer: Signer, now: Now) -> Self {
        Self {
            identity: signer.identity,
            committee: trust.committee().clone(),
            timing: Timing::new(trust.network().schedule()),
            trust,
            link_wait: Duration::ZERO,
            needs_thin_link: false,
            distrusted: Distrusted::default(),
            answers: Answers::default(),
            merge_versions: MergeVersions::default(),
            now,
            signers: vec![signer],
            documents: VecDeque::new(),
            departures: Departures::default(),
        }
    }

    /// The monotonic time after a wait.
    pub fn after(&self, wait: Duration) -> Duration {
        self.now.monotonic + wait
    }

    pub fn network(&self) -> &Network {
        self.trust.network()
    }

    pub fn seat(&self) -> Option<Seat> {
        self.committee.seat_of(&self.identity)
    }

    /// Since which epoch it has had its seat, and who had it before.
    pub fn seated(&self) -> Option<(Epoch, Option<PublicKey>)> {
        let seat = self.seat()?;
        let other_holder = |epoch| {
            let holder = self.trust.committee_at(epoch)?.member(seat)?.identity;
            (holder != self.identity).then_some((epoch.next(), Some(holder)))
        };
        let mut earlier = (0..self.committee.epoch().0).rev().map(Epoch);
        Some((earlier.find_map(other_holder)).unwrap_or((Epoch::FOUNDING, None)))
    }

    /// The other members of the committee in force. A vacant seat is none, so nothing waits for it.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.committee
            .holders()
            .map(|member| member.identity)
            .filter(|peer| *peer != self.identity)
            .collect()
    }

    /// Those whom we ask for the time and their newest document: the peers, and the members of the
    /// newest committee that we have confirmed. Too few of the old committee may be left to open the new
    /// one's first round, or to tell an authority without a document of any.
    pub fn clock_peers(&self) -> Vec<PublicKey> {
        let members = self.trust.committee().holders();
        let is_new = |it: &PublicKey| *it != self.identity && self.committee.seat_of(it).is_none();
        let newcomers = members.map(|member| member.identity).filter(is_new);
        self.peers().into_iter().chain(newcomers).collect()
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

    /// Of its keys that aren't revoked, the one that expires last, whether or not that is good yet.
    pub fn most_lasting_key(&self) -> &Signer {
        let life = |signer: &&Signer| {
            let key = &signer.certificate;
            (!self.distrusted.has(&self.identity, key), key.until)
        };
        (self.signers.iter().max_by_key(life)).expect("it starts with one")
    }

    /// This authority's seat, and its newest key that is good for the period.
    pub fn signer(&self, period: Period) -> Option<(&Signer, Seat)> {
        self.key_for(period).zip(self.seat())
    }

    /// Its part in the period's random value, on its newest document.
    pub fn contribution(&self, period: Period) -> Option<Contribution> {
        let (signer, seat) = self.signer(period)?;
        let draw = Draw::new(self.network(), period, self.newest().map(|it| &**it));
        Some(draw.contribute(seat, &signer.key, self.signers.iter().map(|it| &it.key)))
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

    /// The newest document's entry for this profile's key.
    pub fn listed(&self, profile: &Profile) -> Option<&Entry> {
        self.newest_body()?.entry(&profile.identity)
    }

    pub fn newest_period(&self) -> Period {
        self.newest()
            .map_or(Period(0), |document| document.period())
    }

    /// The latest round that our clock or our newest document shows to have opened.
    pub fn open_round(&self) -> Period {
        (self.network().schedule().round_at(self.now.wall)).max(self.newest_period())
    }

    pub fn height(&self) -> Height {
        self.newest_body().map_or(Height::ZERO, |body| body.height)
    }

    pub fn edition(&self, descriptor: &SignedDescriptor) -> Edition {
        (self.departures).edition(self.network(), descriptor.descriptor())
    }

    /// What keeps an upload, other than a retirement, out of the next document.
    pub fn bar(&self, edition: Edition) -> Option<Bar> {
        (self.departures).bar(self.network(), self.newest_body()?, edition)
    }

    /// Whether a round is working towards its deadline.
    pub fn is_round_running(&self) -> bool {
        let schedule = self.network().schedule();
        let round = schedule.round_at(self.now.wall);
        self.newest_period() < round && self.now.wall < schedule.deadline(round)
    }

    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.documents.iter()
    }

    pub fn document(&self, digest: Digest) -> Option<&Document> {
        self.documents()
            .find(|document| document.digest() == digest)
    }

    pub fn push_document(&mut self, document: Document) {
        self.departures = Departures::of(document.body());
        self.documents.push_front(document);
        self.documents.truncate(RECENT_DOCUMENTS);
    }

    /// Whether a key has neither expired nor been revoked. Any other may be in anybody's hands.
    pub fn key_counts(&self, identity: &PublicKey, key: &KeyCertificate) -> bool {
        key.until > self.now.wall.as_secs() && !self.is_key_revoked(identity, key)
    }

    pub fn is_key_revoked(&self, identity: &PublicKey, key: &KeyCertificate) -> bool {
        self.distrusted.has(identity, key) || self.trust.is_revoked(identity, key, Revoked::ByNow)
    }

    /// The height that counts for a batch, on our newest document.
    pub fn counted_height(&self, batch: Date) -> Height {
        let count = |body: &Body| body.voidings.counted_height(batch.period, batch.height);
        self.newest_body().map_or(batch.height, count)
    }

    /// A height that the list had reached by this period.
    pub fn least_height_in(&self, period: Period) -> Height {
        (self.height()).before(self.newest_period().0.saturating_sub(period.0))
    }

    /// Whether the next document would have an upload of this date, had it been listed at once and never run.
    pub fn would_still_list(&self, batch: Date) -> bool {
        self.height().since(self.counted_height(batch)) < Entry::IDLE_DOCUMENTS
    }
}
