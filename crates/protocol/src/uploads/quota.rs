//! How many descriptors an origin may pass on between two documents, and whose.
//!
//! A descriptor counts once however often it is passed on. Otherwise an upload that finds no quorum
//! could be repeated until the quota was gone.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    Digest, Fingerprint, Height, Seat, SignedDescriptor, Standing,
    admission::{Prefix, params::Rules},
};

use super::{
    senders::{Held, Scarce, Sender},
    share::most_newcomers,
};
use crate::{UploadError, context::Context};

/// An origin's quota is this many descriptors, or twice the reserve if that is more.
const LEAST_QUOTA: usize = 32_768;

/// Each listed relay has one new key or address in the reserve, and its retirement.
const RESERVED_FOR_AN_ENTRY: usize = 2;

/// Retirements of unlisted keys that an origin takes. No budget pays for them, and each is remembered.
const UNLISTED_RETIREMENTS: usize = 16;

/// So many more are kept for ranges that have sent none for [`RETIREMENT_MEMORY`] documents. A flood uses
/// up its ranges' turns, so it needs this many new ones for each document.
const SPARE_RETIREMENTS: usize = 8;
const RETIREMENT_MEMORY: u64 = 168;

/// All that an origin takes between two documents.
pub(super) const RETIREMENTS_WITH_SPARES: usize = UNLISTED_RETIREMENTS + SPARE_RETIREMENTS;

/// The start of a digest. Whoever finds two that start alike gets one upload for nothing.
type Mark = [u8; 8];

fn mark(digest: &Digest) -> Mark {
    *digest.0.first_chunk().expect("a digest is longer")
}

fn reserve(cx: &Context) -> usize {
    RESERVED_FOR_AN_ENTRY * cx.newest_body().map_or(0, |body| body.entries.len())
}

pub(super) fn quota(cx: &Context) -> usize {
    LEAST_QUOTA.max(2 * reserve(cx))
}

/// What each peer has passed on to us since the newest document.
#[derive(Default)]
pub(super) struct PeerQuotas(BTreeMap<Seat, BTreeSet<Mark>>);

impl PeerQuotas {
    /// Counts a batch, unless that would take its origin past its quota.
    pub fn charge(&mut self, cx: &Context, origin: Seat, descriptors: &[Digest]) -> bool {
        let charged = self.0.entry(origin).or_default();
        let new = descriptors.iter().map(mark);
        let new: Vec<_> = new.filter(|mark| !charged.contains(mark)).collect();
        let fits = charged.len() + new.len() <= quota(cx);
        if fits {
            charged.extend(new);
        }
        fits
    }
}

/// What we have taken from relays since the newest document. It keeps us within our quota.
#[derive(Default)]
pub(super) struct OwnQuota {
    charged: BTreeSet<Mark>,
    /// The relays that have used their reserve, and whether that was to retire.
    reserved: BTreeSet<(Fingerprint, bool)>,
    /// All but the reserve.
    common: Held<64>,
    newcomers: Scarce<8>,
    unlisted_retirements: Held<4>,
    /// The ranges that have lately sent one of those, and at which height.
    retiring_ranges: BTreeMap<Prefix, Height>,
}

/// The part of the quota that an upload comes out of.
#[derive(Clone, Copy)]
pub(super) enum Purse {
    Paid,
    Reserve,
    Common,
    /// With the most that there may be.
    Newcomer(usize),
    UnlistedRetirement,
}

impl OwnQuota {
    pub fn handle_document(&mut self, height: Height) {
        let old = std::mem::take(self);
        (self.retiring_ranges, self.newcomers) = (old.retiring_ranges, old.newcomers);
        (self.retiring_ranges).retain(|_, then| height.since(*then) < RETIREMENT_MEMORY);
        self.newcomers.held = Held::default();
        self.newcomers.handle_document();
    }

    /// Finds room for an upload, without taking it.
    pub fn find(
        &self,
        cx: &Context,
        rules: &Rules,
        sender: Sender,
        descriptor: &SignedDescriptor,
    ) -> Result<Purse, UploadError> {
        let profile = descriptor.profile();
        let listed = cx.newest_body().and_then(|it| it.entry(&profile.identity));
        let retires = profile.standing == Standing::Retired;
        let is_urgent = listed.is_some_and(|entry| {
            let old = &entry.profile;
            retires || old.onion_key != profile.onion_key || old.address() != profile.address()
        });
        if self.charged.contains(&mark(&descriptor.digest())) {
            Ok(Purse::Paid)
        } else if is_urgent && !self.reserved.contains(&(profile.identity.id(), retires)) {
            Ok(Purse::Reserve)
        } else if !self.common.has_room(sender, quota(cx) - reserve(cx)) {
            Err(UploadError::Share("uploads for this period"))
        } else if listed.is_some() {
            Ok(Purse::Common)
        } else if retires {
            let is_new = (sender.range()).is_some_and(|it| !self.retiring_ranges.contains_key(&it));
            let has_room = (self.unlisted_retirements).has_room(sender, UNLISTED_RETIREMENTS)
                || is_new
                    && self
                        .unlisted_retirements
                        .has_room(sender, RETIREMENTS_WITH_SPARES);
            let refusal = UploadError::Share("retirements of unlisted keys");
            has_room.then_some(Purse::UnlistedRetirement).ok_or(refusal)
        } else {
            let most = most_newcomers(cx, rules);
            let has_room = self.newcomers.has_room(sender, most);
            let refusal = UploadError::Share("new relays in this period");
            has_room.then_some(Purse::Newcomer(most)).ok_or(refusal)
        }
    }

    pub fn charge(
        &mut self,
        cx: &Context,
        sender: Sender,
        descriptor: &SignedDescriptor,
        purse: Purse,
    ) {
        let profile = descriptor.profile();
        self.charged.insert(mark(&descriptor.digest()));
        match purse {
            Purse::Paid => {}
            Purse::Reserve => {
                let retires = profile.standing == Standing::Retired;
                self.reserved.insert((profile.identity.id(), retires));
            }
            Purse::Common => self.common.take(sender),
            Purse::Newcomer(most) => {
                self.common.take(sender);
                self.newcomers.take(sender, most);
            }
            Purse::UnlistedRetirement => {
                self.common.take(sender);
                self.unlisted_retirements.take(sender);
                self.retiring_ranges
                    .extend(sender.range().map(|it| (it, cx.height())));
            }
        }
    }
}
