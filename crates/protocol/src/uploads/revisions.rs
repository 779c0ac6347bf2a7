//! The order of a key's uploads: **one is admitted only above all that the list or this authority knows of its key.**
//!
//! A [revision](lanternway_format::revision) is the authorities' time, so a later command signs a higher one, and the
//! merge needs no help to prefer it. But two tellings of the time may differ by a skew. The next command after a receipt
//! may then sign too low, and must learn of that. Four honest authorities have stamped the acknowledged upload, and keep it
//! through any loss until a final document lists it. They refuse what isn't above it, which leaves no quorum.
//!
//! What is merely accepted bars lower revisions too, since a budget prices each upload as the successor of those that
//! wait. No promise rests on that, so nothing is done to get it back after a loss.

use std::{collections::BTreeMap, ops::RangeInclusive};

use lanternway_format::{
    Body, DescriptorError, Digest, Fingerprint, Height, SignedDescriptor, Standing, admission::Bar,
    revision,
};
use lanternway_merge::{is_expired, outlasts_a_certificate, revision_lead};

use crate::{UploadError, context::Context};

/// A relay, a revision, and a descriptor of it.
pub(crate) type Key = (Fingerprint, u32, Digest);

/// Those that we have accepted or seen certified, and that may yet be listed.
#[derive(Default)]
pub(super) struct Revisions(BTreeMap<Key, Taken>);

#[derive(Clone, Copy, Default)]
struct Taken {
    /// No batch of it that we know of has a greater height.
    height: Height,
    is_certified: bool,
}

/// Where an admitted descriptor stands in its key's order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// It says what the list shows.
    Listed,
    AboveTheList,
}

pub(super) fn key(descriptor: &SignedDescriptor) -> Key {
    let profile = descriptor.profile();
    (profile.identity.id(), profile.revision, descriptor.digest())
}

/// What a refusal names when only the present time will do.
fn just_now(cx: &Context) -> u32 {
    revision::at(cx.now.wall + revision_lead(cx.network(), cx.newest_body())) - 1
}

/// Refuses what may bring back an entry that has been dropped, or has no place in time at all.
fn check_new(cx: &Context, descriptor: &SignedDescriptor) -> Result<(), UploadError> {
    let edition = cx.edition(descriptor);
    // Two folders with one key would count in any order. This is no conflict, from which such an agent would count on.
    revision::time_of(edition.revision).ok_or(DescriptorError::Counter)?;
    let known = match cx.bar(edition) {
        Some(Bar::Left(known)) => known,
        Some(Bar::Floor) => just_now(cx),
        Some(Bar::Listed(_)) | None => return Ok(()),
    };
    Err(UploadError::Revision { known })
}

/// The keys of a relay's descriptors from one revision to another.
pub(super) fn span(id: Fingerprint, lowest: u32, highest: u32) -> RangeInclusive<Key> {
    (id, lowest, Digest::default())..=(id, highest, Digest([u8::MAX; 32]))
}

impl Revisions {
    /// Refuses a descriptor that the merge may pass over for an earlier one, or that may bring a dropped entry back.
    ///
    /// One that `is_late` is barred only by the list here. Liars could show a rival to three of us again and again,
    /// and never have it listed, so that counts only once we have [stamped](super::Ledger::is_replaced) it.
    pub fn place(
        &self,
        cx: &Context,
        descriptor: &SignedDescriptor,
        is_late: bool,
    ) -> Result<Place, UploadError> {
        let (id, revision, digest) = key(descriptor);
        let entry = cx.listed(descriptor.profile());
        // A late upload has been held against those already.
        if !is_late {
            check_new(cx, descriptor)?;
        }
        let waiting = self.of(id, 0, u32::MAX).next_back().filter(|_| !is_late);
        let known = (waiting.map(|(key, _)| key.1)).max(entry.map(|it| it.profile.revision));
        let Some(known) = known.filter(|known| *known >= revision) else {
            return Ok(Place::AboveTheList);
        };
        let is_repeat = self.holder(id, revision) == Some(digest);
        match entry.filter(|it| it.profile.revision >= revision) {
            None if is_repeat => Ok(Place::AboveTheList),
            // If the entry could be dropped while a new certificate for it still lived, a liar could
            // keep that certificate and list the relay again.
            Some(entry)
                if descriptor.is_shown_by(entry)
                    && outlasts_a_certificate(entry, cx.height())
                    && (known == revision || is_repeat) =>
            {
                // A farewell could be restated though its relay has since sent a higher revision. Only
                // those who accepted that could tell, and they may have forgotten.
                match entry.profile.standing == Standing::Leaving && !is_repeat {
                    true => Err(UploadError::Revision {
                        known: known.max(just_now(cx)),
                    }),
                    false => Ok(Place::Listed),
                }
            }
            _ => Err(UploadError::Revision { known }),
        }
    }

    /// Notes an acceptance in a batch of this height.
    pub fn accept(&mut self, key: Key, height: Height) {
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

    /// The relay's other descriptors of this revision or a higher one.
    pub fn rivals(&self, (id, revision, digest): Key) -> impl Iterator<Item = &Digest> {
        let from_it = self.of(id, revision, u32::MAX).map(|(key, _)| &key.2);
        from_it.filter(move |it| **it != digest)
    }

    /// The one descriptor of this revision that we may accept again. A certified one goes before the one
    /// that we accepted, and of several the merge lists the smallest digest.
    fn holder(&self, id: Fingerprint, revision: u32) -> Option<Digest> {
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
    pub fn expire(&mut self, height: Height) {
        self.0.retain(|_, taken| !is_expired(taken.height, height));
    }
}
