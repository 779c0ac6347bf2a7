//! The uploads that an authority has accepted or seen certified, and that no document lists yet.
//!
//! An acceptance can't be taken back, and a liar may complete its certificate at any time while it
//! lives. So each counts against its budget for that long, also after a restart. A crash can forget the last few.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use lanternway_format::{Body, Digest, Fingerprint, Height, Profile, Seat, admission::Prefix};
use lanternway_merge::{
    budget::{Budgets, Charge},
    is_expired,
};
use serde::{Deserialize, Serialize};

use super::revisions;
use crate::{
    Stored,
    effects::Effects,
    records::{self, CHARGE, StartError},
};

#[derive(Default)]
pub(super) struct WaitingList {
    /// Two of one revision each hold their room, since either may be listed.
    uploads: BTreeMap<revisions::Key, WaitingUpload>,
    /// The bytes of each prefix's budget that each origin's uncertified uploads take.
    uncertified: HashMap<(Seat, Prefix), u32>,
    /// Certified since the newest document. Our own probe of one may end after that.
    certified: BTreeSet<Digest>,
    /// The charges on disk, each with its upload's `height`.
    stored: BTreeMap<Digest, Height>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WaitingUpload {
    pub digest: Digest,
    /// No batch in which we accepted it has a greater height.
    pub height: Height,
    pub profile: Profile,
    pub charge: Charge,
    /// The origin that had its prefixes charged, until we see a certificate.
    pub origin: Option<Seat>,
    /// Whether its prefixes have their bytes back. It still takes room in the list until the next document.
    #[serde(skip)]
    pub is_refunded: bool,
    /// Whether a later revision holds as much room in the same prefixes. A document lists only one of them.
    #[serde(skip)]
    pub is_covered: bool,
}

/// An upload, and what its prefixes had spent once they paid for it.
#[derive(Serialize, Deserialize)]
struct StoredCharge {
    upload: WaitingUpload,
    /// [`Rules::height`](lanternway_format::admission::params::Rules::height) at that time.
    paid_at: Height,
    spent_bytes: Vec<u32>,
}

impl WaitingUpload {
    /// What it holds of its prefixes' bursts.
    pub fn held(&self) -> Charge {
        let prefix_bytes = if self.is_covered {
            0
        } else {
            self.charge.prefix_bytes
        };
        Charge {
            prefix_bytes,
            ..self.charge
        }
    }

    fn covers(&self, earlier: &Self) -> bool {
        self.charge.prefix_bytes >= earlier.charge.prefix_bytes
            && self.profile.prefixes().eq(earlier.profile.prefixes())
    }

    pub fn revision(&self) -> revisions::Key {
        let profile = &self.profile;
        (profile.identity.id(), profile.revision, self.digest)
    }
}

impl WaitingList {
    /// Reads the stored charges back, and takes them out of `budgets`, which must be current.
    pub fn restore(stored: &Stored, budgets: &mut Budgets) -> Result<Self, StartError> {
        let mut list = Self::default();
        for (_, charge) in records::read_all::<StoredCharge>(stored, CHARGE)? {
            let documents = budgets.rules().height().since(charge.paid_at);
            for (prefix, spent) in charge.upload.profile.prefixes().zip(charge.spent_bytes) {
                budgets.recall(prefix, spent, documents);
            }
            (list.stored).insert(charge.upload.digest, charge.upload.height);
            list.add(charge.upload);
        }
        Ok(list)
    }

    pub fn all(&self) -> impl Iterator<Item = &WaitingUpload> {
        self.uploads.values()
    }

    pub fn of(&self, id: Fingerprint) -> impl Iterator<Item = &WaitingUpload> {
        let all = self.uploads.range(revisions::span(id, 0, u32::MAX));
        all.map(|(_, each)| each)
    }

    pub fn get(&self, digest: Digest, profile: &Profile) -> Option<&WaitingUpload> {
        self.uploads
            .get(&(profile.identity.id(), profile.revision, digest))
    }

    pub fn uncertified_bytes(&self, origin: Seat, prefix: Prefix) -> u32 {
        *self.uncertified.get(&(origin, prefix)).unwrap_or(&0)
    }

    /// Adds an upload, or replaces what we have noted of it.
    pub fn add(&mut self, mut upload: WaitingUpload) {
        (upload.origin).take_if(|_| self.certified.contains(&upload.digest));
        self.count(&upload, u32::saturating_add);
        if let Some(replaced) = self.uploads.insert(upload.revision(), upload) {
            self.count(&replaced, u32::saturating_sub);
        }
    }

    /// Adds an upload for which `budgets` has just paid.
    pub fn add_paid(&mut self, effects: &mut Effects, budgets: &Budgets, upload: WaitingUpload) {
        let charge = StoredCharge {
            paid_at: budgets.rules().height(),
            spent_bytes: upload
                .profile
                .prefixes()
                .map(|each| budgets.spent(each))
                .collect(),
            upload,
        };
        let upload = &charge.upload;
        effects.store(CHARGE.of(upload.digest), &charge);
        self.stored.insert(upload.digest, upload.height);
        self.add(charge.upload);
    }

    /// Takes back an upload's charge. Returns whether it was still waiting.
    pub fn refund(&mut self, effects: &mut Effects, digest: Digest, profile: &Profile) -> bool {
        let Some(upload) = self.get(digest, profile) else {
            return false;
        };
        self.add(WaitingUpload {
            origin: None,
            is_refunded: true,
            ..upload.clone()
        });
        self.stored.remove(&digest);
        effects.forget(CHARGE.of(digest));
        true
    }

    pub fn handle_certified(&mut self, digest: Digest, profile: &Profile) {
        self.certified.insert(digest);
        if let Some(upload) = self.get(digest, profile).filter(|it| it.origin.is_some()) {
            self.add(upload.clone());
        }
    }

    /// Drops what this document lists, and what can no longer be listed.
    pub fn handle_document(&mut self, effects: &mut Effects, body: &Body) {
        self.certified.clear();
        self.uncertified.clear();
        for mut upload in std::mem::take(&mut self.uploads).into_values().rev() {
            let is_over = upload.is_refunded || is_expired(upload.height, body.height);
            if !is_over && !body.supersedes(&upload.profile) {
                // Or the revisions that a relay signs in an outage would block its range until they expired.
                upload.is_covered = self
                    .of(upload.revision().0)
                    .any(|later| later.covers(&upload));
                self.add(upload);
            }
        }
        // A charge stays after its upload is listed, since it also says what its prefixes owe.
        let is_old = |_: &Digest, height: &mut Height| is_expired(*height, body.height);
        for (digest, _) in self.stored.extract_if(.., is_old) {
            effects.forget(CHARGE.of(digest));
        }
    }

    fn count(&mut self, upload: &WaitingUpload, change: fn(u32, u32) -> u32) {
        let Some(origin) = upload.origin else { return };
        for prefix in upload.profile.prefixes() {
            let bytes = self.uncertified.entry((origin, prefix)).or_default();
            *bytes = change(*bytes, upload.held().prefix_bytes);
        }
    }
}
