//! The retirements that no document shows yet.
//!
//! One counts here only once we have stamped it. An acceptance promises nothing, and whoever holds the key
//! can arrange that it finds no quorum. A receipt needs four honest stamps, and those four then leave no
//! quorum for any other upload of the key.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{Fingerprint, Period, Seat, SignedDescriptor, Standing};

use super::{Holdings, quota::RETIREMENTS_WITH_SPARES};
use crate::{
    context::Context,
    message::{Date, Dated},
};

/// Retirements of unlisted keys that a peer may pass on between two documents. It is more than an
/// honest one takes, as its documents don't come at the same moment as ours.
const MAX_UNLISTED_RETIREMENTS: usize = 2 * RETIREMENTS_WITH_SPARES;

/// The most keys in one question on which are retired.
pub(super) const MAX_ASKED_KEYS: usize = 128;

#[derive(Default)]
pub(super) struct Retirements {
    stamped: BTreeSet<Fingerprint>,
    /// Certified ones that may be about to get our stamp, each with when the stamper gives it up.
    certified: Vec<(Fingerprint, Dated, Duration)>,
    /// The unlisted keys that each origin has had us accept since the newest document.
    unlisted: BTreeMap<Seat, BTreeSet<Fingerprint>>,
}

impl Retirements {
    pub fn is_stamped(&self, id: Fingerprint) -> bool {
        self.stamped.contains(&id)
    }

    /// Counts the retirement of an unlisted key, unless this origin has passed on too many.
    pub fn count_unlisted(&mut self, origin: Seat, id: Fingerprint) -> bool {
        let taken = self.unlisted.entry(origin).or_default();
        taken.contains(&id) || taken.len() < MAX_UNLISTED_RETIREMENTS && taken.insert(id)
    }

    pub fn handle_certified(&mut self, cx: &Context, retirement: &SignedDescriptor, date: Date) {
        let (id, descriptor) = (retirement.profile().identity.id(), retirement.digest());
        let until = cx.after(cx.timing.upload);
        (self.certified).push((id, Dated { descriptor, date }, until));
    }

    pub fn handle_stamps(&mut self, cx: &Context, held: &Holdings) {
        self.certified.retain(|(id, upload, until)| {
            let is_stamped = held.has_stamped(*upload);
            // One that is listed is the document's to show, for as long as that isn't passed over.
            if is_stamped && held.is_unlisted(&upload.descriptor) {
                self.stamped.insert(*id);
            }
            !is_stamped && cx.now.monotonic < *until
        });
    }

    pub fn handle_document(&mut self, cx: &Context, held: &Holdings) {
        self.unlisted.clear();
        let named = held.for_vote(cx, Period(u64::MAX));
        self.stamped = (named.iter().map(SignedDescriptor::profile))
            .filter(|profile| profile.standing == Standing::Retired)
            .map(|profile| profile.identity.id())
            .collect();
    }
}
