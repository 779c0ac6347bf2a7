//! Which revisions of each key are taken, by an acceptance of ours or by a certificate.
//!
//! Two quorums of acceptances share an honest authority. That one alone keeps a descriptor from getting a
//! receipt when the merge would prefer another, so it must know all that it has accepted and all that it
//! holds, also after a restart. After a lost disk or a hand-over it [inherits](super::inheritance) that.

use std::{collections::BTreeMap, ops::RangeInclusive};

use lanternway_format::{Body, Digest, Fingerprint, Height, SignedDescriptor, revision};
use lanternway_merge::{CERTIFICATE_DOCUMENTS, is_expired};

use crate::{
    Stored, UploadError,
    context::Context,
    effects::Effects,
    records::{self, ACCEPTED, StartError},
};

/// A relay, a revision, and a descriptor of it.
pub(crate) type Key = (Fingerprint, u32, Digest);

#[derive(Default)]
pub(super) struct Revisions(BTreeMap<Key, Taken>);

#[derive(Clone, Copy, Default)]
struct Taken {
    /// No batch of it that we know of has a greater height.
    height: Height,
    is_certified: bool,
    /// The height in our record of its acceptance.
    stored: Option<Height>,
}

pub(super) fn key(descriptor: &SignedDescriptor) -> Key {
    let profile = descriptor.profile();
    (profile.identity.id(), profile.revision, descriptor.digest())
}

pub(super) fn is_timed(revision: u32) -> bool {
    revision::time_of(revision).is_some()
}

/// Refuses an unlisted key's revision that is so old that it may have been listed, replaced and dropped since.
pub(super) fn check_age(cx: &Context, revision: u32) -> Result<(), UploadError> {
    let life = cx.network().schedule().length * CERTIFICATE_DOCUMENTS as u32;
    match revision::time_of(revision).is_some_and(|it| cx.now.wall.since(it) > life) {
        // An agent that counts signs just above this, which must not be too old in turn.
        true => Err(UploadError::Revision {
            known: revision::at(cx.now.wall) - 1,
        }),
        false => Ok(()),
    }
}

/// Whether the newest document shows its relay with this very revision.
pub(super) fn is_listed(cx: &Context, &(id, revision, _): &Key) -> bool {
    (cx.newest_body().and_then(|it| it.find(id))).is_some_and(|it| it.profile.revision == revision)
}

/// The keys of a relay's descriptors from one revision to another.
pub(super) fn span(id: Fingerprint, lowest: u32, highest: u32) -> RangeInclusive<Key> {
    (id, lowest, Digest::default())..=(id, highest, Digest([u8::MAX; 32]))
}

impl Revisions {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let mut revisions = Self::default();
        for (_, (key, height)) in records::read_all(stored, ACCEPTED)? {
            revisions.take(key, height).stored = Some(height);
        }
        Ok(revisions)
    }

    /// Notes an acceptance in a batch of this height. It is on disk before the acceptance leaves.
    pub fn accept(&mut self, effects: &mut Effects, key: Key, height: Height) {
        let taken = self.take(key, height);
        if taken.stored < Some(height) {
            taken.stored = Some(height);
            effects.store(ACCEPTED.of(key.2), &(key, height));
        }
    }

    /// Notes an acceptance that another record has.
    pub fn recall(&mut self, key: Key, height: Height) {
        self.take(key, height);
    }

    pub fn handle_certified(&mut self, key: Key, height: Height) {
        self.take(key, height).is_certified = true;
    }

    fn take(&mut self, key: Key, height: Height) -> &mut Taken {
        let taken = self.0.entry(key).or_default();
        taken.height = taken.height.max(height);
        taken
    }

    pub fn is_taken(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    /// Whether we will know this descriptor for as long as a batch of this height lasts.
    pub fn lasts_as(&self, key: &Key, height: Height) -> bool {
        self.0.get(key).is_some_and(|taken| taken.height >= height)
    }

    /// The greatest height of a batch in which we have accepted it, unless it is certified.
    pub fn uncertified_height(&self, key: &Key) -> Option<Height> {
        Some(self.0.get(key).filter(|taken| !taken.is_certified)?.height)
    }

    pub fn is_certified(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|taken| taken.is_certified)
    }

    /// If we know this descriptor and it has no certificate, the revision of one that has, and is no lower.
    /// Peers that have seen that one refuse it, and say so only by their silence.
    pub fn overtaken_by(&self, key: &Key) -> Option<u32> {
        self.0.get(key).filter(|taken| !taken.is_certified)?;
        let mut rivals = self.of(key.0, key.1, u32::MAX);
        let (rival, _) = rivals.rfind(|(_, taken)| taken.is_certified)?;
        Some(rival.1)
    }

    /// Each of a relay's descriptors that is [overtaken](Self::overtaken_by), and by which revision.
    pub fn overtaken(&self, id: Fingerprint) -> impl Iterator<Item = (Digest, u32)> {
        (self.of(id, 0, u32::MAX)).filter_map(|(key, _)| Some((key.2, self.overtaken_by(key)?)))
    }

    /// Each descriptor whose relay is listed with a higher revision, and that revision. Peers refuse even a
    /// repeat of it from then on.
    pub fn overtaken_in(&self, body: &Body) -> impl Iterator<Item = (Digest, u32)> {
        self.0.keys().filter_map(|&(id, revision, digest)| {
            let listed = body.find(id)?.profile.revision;
            (listed > revision).then_some((digest, listed))
        })
    }

    pub fn highest(&self, id: Fingerprint, ceiling: u32) -> Option<u32> {
        let (key, _) = self.of(id, 0, ceiling).next_back()?;
        Some(key.1)
    }

    /// The relay's descriptors of higher revisions than this one's.
    pub fn later_than(&self, (id, revision, _): Key) -> impl Iterator<Item = &Digest> {
        let from_it = self.of(id, revision, u32::MAX);
        from_it.filter_map(move |(key, _)| (key.1 > revision).then_some(&key.2))
    }

    pub fn has_twin(&self, id: Fingerprint, digest: &Digest) -> bool {
        let own = self.of(id, 0, u32::MAX).find(|(key, _)| key.2 == *digest);
        own.is_some_and(|(key, _)| !is_timed(key.1) && self.of(id, key.1, key.1).count() > 1)
    }

    /// The one descriptor of this revision that we may accept again. A certified one goes before the one
    /// that we accepted, and of several the merge lists the smallest digest.
    pub fn holder(&self, id: Fingerprint, revision: u32) -> Option<Digest> {
        let all = self.of(id, revision, revision);
        let (key, _) = all.min_by_key(|(_, taken)| !taken.is_certified)?;
        Some(key.2)
    }

    fn of(
        &self,
        id: Fingerprint,
        lowest: u32,
        highest: u32,
    ) -> impl DoubleEndedIterator<Item = (&Key, &Taken)> {
        self.0.range(span(id, lowest, highest))
    }

    /// Forgets what no document after one of this height can list. What that one lists is kept as
    /// long, since it may be passed over.
    pub fn expire(&mut self, effects: &mut Effects, height: Height) {
        let is_old = |_: &Key, taken: &mut Taken| is_expired(taken.height, height);
        for (key, taken) in self.0.extract_if(.., is_old) {
            if taken.stored.is_some() {
                effects.forget(ACCEPTED.of(key.2));
            }
        }
    }
}
