//! The certified uploads that an authority keeps on disk, so that its votes can honour its stamps
//! (promise 3).
//!
//! An upload is kept until its certificate expires, even once it is listed. The document that lists
//! it may be passed over, and our next vote must then name it again.
//!
//! It goes sooner only when another certificate *covers* it, by holding the same descriptor, or one that
//! the merge prefers, for at least as long. Even then it stays until the next document, because the vote
//! that we have already sent may name it, and peers may fetch it from us.

use std::{collections::BTreeMap, mem, sync::Arc};

use lanternway_format::{
    Body, Digest, Fingerprint, SignedDescriptor, Standing, binary::BinaryError,
};
use lanternway_merge::is_expired;

use crate::{
    Certified, Stored,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, CERTIFICATE, StartError},
};

/// A peer that catches up is also given listed uploads this recent.
const RECENT_DOCUMENTS: u64 = 3;

#[derive(Default)]
pub(crate) struct Holdings {
    /// Each with the number of its uploads that no other covers.
    certificates: BTreeMap<Digest, (Arc<Certified>, usize)>,
    /// Those that others have come to cover since the newest document.
    covered: BTreeMap<Digest, Arc<Certified>>,
    /// For each relay, the uploads that no other covers. Nearly always one.
    relays: BTreeMap<Fingerprint, Vec<HeldUpload>>,
}

/// One descriptor of a certificate.
struct HeldUpload {
    certified: Arc<Certified>,
    index: usize,
}

impl HeldUpload {
    fn descriptor(&self) -> &SignedDescriptor {
        &self.certified.descriptors[self.index]
    }

    /// Whether holding this makes it needless to hold the other. It must expire no sooner, or a
    /// liar could push out a stamped upload with a later revision whose certificate is about to
    /// lapse. Equal ranks are settled too, or a relay could have us hold one revision under any
    /// number of dates.
    fn covers(&self, other: &Self) -> bool {
        (self.descriptor().precedence() >= other.descriptor().precedence()
            || self.descriptor().profile().standing == Standing::Retired)
            && self.certified.height >= other.certified.height
            && self.certified.epoch >= other.certified.epoch
    }
}

impl Holdings {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let mut holdings = Self::default();
        for (record, certificate) in records::read_all::<Certificate>(stored, CERTIFICATE)? {
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            let certified = Arc::new(certified);
            if !holdings.index(cx, effects, &certified) {
                holdings.covered.insert(certified.id, certified);
            }
        }
        Ok(holdings)
    }

    /// Makes sure that the disk has these uploads, or ones that cover them.
    pub fn hold(&mut self, cx: &Context, effects: &mut Effects, certified: &Arc<Certified>) {
        if self.get(&certified.id).is_none() && self.index(cx, effects, certified) {
            effects.store_sealed(CERTIFICATE.of(certified.id), certified.sealed.clone());
        }
    }

    /// Returns whether the certificate adds anything.
    fn index(&mut self, cx: &Context, effects: &mut Effects, certified: &Arc<Certified>) -> bool {
        if !is_alive(cx, certified) {
            return false;
        }
        let (mut added, mut released) = (0, Vec::new());
        for (index, descriptor) in certified.descriptors.iter().enumerate() {
            let upload = HeldUpload {
                certified: certified.clone(),
                index,
            };
            let uploads = self
                .relays
                .entry(descriptor.profile().identity.id())
                .or_insert_with(|| Vec::with_capacity(1));
            if !uploads.iter().any(|held| held.covers(&upload)) {
                released.extend(
                    uploads
                        .extract_if(.., |held| upload.covers(held))
                        .map(|held| held.certified.id),
                );
                uploads.push(upload);
                added += 1;
                effects.judge.certified(descriptor.descriptor());
            }
        }
        if added > 0 {
            self.certificates
                .insert(certified.id, (certified.clone(), added));
        }
        for id in released {
            let (_, uploads) = self
                .certificates
                .get_mut(&id)
                .expect("an upload pointed to it");
            *uploads -= 1;
            if *uploads == 0 {
                self.covered.extend(
                    self.certificates
                        .remove(&id)
                        .map(|(certified, _)| (id, certified)),
                );
            }
        }
        added > 0
    }

    /// Drops what is covered, and what a new document has made expire.
    pub fn prune(&mut self, cx: &Context, effects: &mut Effects) {
        mem::take(&mut self.covered)
            .keys()
            .for_each(|id| effects.forget(CERTIFICATE.of(id)));
        let dead: Vec<_> = self
            .certificates
            .extract_if(.., |_, (certified, _)| !is_alive(cx, certified))
            .collect();
        for (id, (certified, _)) in dead {
            for identity in certified
                .descriptors
                .iter()
                .map(|descriptor| descriptor.profile().identity.id())
            {
                if let Some(uploads) = self.relays.get_mut(&identity) {
                    uploads.retain(|upload| upload.certified.id != id);
                    if uploads.is_empty() {
                        self.relays.remove(&identity);
                    }
                }
            }
            effects.forget(CERTIFICATE.of(id));
        }
    }

    pub fn get(&self, id: &Digest) -> Option<&Arc<Certified>> {
        let needed = self.certificates.get(id).map(|(certified, _)| certified);
        needed.or_else(|| self.covered.get(id))
    }

    /// Each relay's newest upload that the document doesn't show or supersede, in order of identity.
    pub fn unlisted<'a>(
        &'a self,
        parent: Option<&'a Body>,
    ) -> impl Iterator<Item = (&'a Arc<Certified>, &'a SignedDescriptor)> {
        self.relays.values().filter_map(move |uploads| {
            let best = uploads
                .iter()
                .max_by_key(|upload| upload.descriptor().precedence())?;
            parent
                .is_none_or(|parent| !parent.supersedes(best.descriptor().profile()))
                .then(|| (&best.certified, best.descriptor()))
        })
    }

    /// What a peer must hold to have caught up with us: all that is unlisted, and what was listed
    /// so lately that its document may yet be passed over.
    pub fn for_catch_up(&self, cx: &Context) -> Vec<Digest> {
        let all = self.certificates.values().map(|(certified, _)| certified);
        let recent =
            all.filter(|certified| certified.height.after(RECENT_DOCUMENTS) >= cx.height());
        let unlisted = self
            .unlisted(cx.newest_body())
            .map(|(certified, _)| certified);
        let mut ids: Vec<_> = recent
            .chain(unlisted)
            .map(|certified| certified.id)
            .collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}

/// Whether our votes may still name it. They must name nothing that another authority on the same
/// parent would refuse. A later revocation spares what we hold, but a document that passes over
/// ours may bring an earlier one.
fn is_alive(cx: &Context, certified: &Certified) -> bool {
    !is_expired(certified.height, cx.height())
        && certified.is_honoured_in(cx.committee.epoch())
        && !certified.has_revoked_key(&cx.trust)
}
