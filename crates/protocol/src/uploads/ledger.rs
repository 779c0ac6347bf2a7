//! The rules of admission that need memory: revisions, quotas, crowding and probes.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use lanternway_format::{
    Digest, Entry, Flags, MAX_ENTRIES, Profile, PublicKey, Seat, SignedDescriptor,
    admission::{self, AdmissionError, Crowding},
};
use lanternway_merge::{CERTIFICATE_DOCUMENTS, continues, is_expired};

use super::Target;
use crate::{Action, UploadError, context::Context};

/// Revisions of one relay that may wait to be listed.
const MAX_WAITING_REVISIONS: usize = 16;

/// Descriptors that one origin may pass on between two documents: this many, or
/// [`QUOTA_PER_ENTRY`] for each entry if that is more.
const LEAST_QUOTA: usize = 32_768;
const QUOTA_PER_ENTRY: usize = 2;

/// How long an entry may have been idle for its listed descriptor to get another receipt. It must
/// outlast that receipt's certificate, whose height may be a few documents off ours.
const MAX_IDLE_FOR_REPEAT: u64 = Entry::IDLE_DOCUMENTS - CERTIFICATE_DOCUMENTS - 4;

pub(crate) struct Ledger {
    /// Accepted and not yet listed, by relay and revision.
    waiting: BTreeMap<(PublicKey, u32), Waiting>,
    /// How many of those bring a new identity.
    new_identities: usize,
    charged: BTreeMap<Seat, usize>,
    /// Running entries and accepted newcomers.
    crowding: Crowding,
    probing: BTreeSet<Target>,
}

struct Waiting {
    digest: Digest,
    height: u64,
    profile: Profile,
}

/// What becomes of a descriptor that is not refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admitted {
    Now,
    AfterProbe(Target),
}

impl Ledger {
    pub fn new(cx: &Context) -> Self {
        let crowding = Crowding::new(cx.network(), None);
        Self {
            waiting: BTreeMap::new(),
            new_identities: 0,
            charged: BTreeMap::new(),
            crowding,
            probing: BTreeSet::new(),
        }
    }

    /// Accepts a descriptor whose signature is good, or asks for the probe that it needs first.
    /// `probed` says that it has just answered one.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        descriptor: &SignedDescriptor,
        probed: bool,
    ) -> Result<Admitted, UploadError> {
        let profile = descriptor.profile();
        admission::check(descriptor.descriptor(), cx.network(), cx.now.wall)?;
        if cx.judge.rejects(profile) {
            return Err(UploadError::Rejected);
        }
        let listed = cx
            .newest_body()
            .and_then(|body| body.entry(&profile.identity));
        let earlier: Vec<_> = self
            .waiting
            .range((profile.identity, 0)..=(profile.identity, u32::MAX))
            .map(|(_, each)| each)
            .collect();
        if is_repeat(descriptor, listed, &earlier, cx.height())? {
            return Ok(Admitted::Now);
        }
        if earlier.len() >= MAX_WAITING_REVISIONS {
            return Err(UploadError::TooOften);
        }
        let known = || {
            listed
                .map(|entry| &entry.profile)
                .into_iter()
                .chain(earlier.iter().map(|each| &each.profile))
        };
        let is_new_identity = known().next().is_none();
        if is_new_identity
            && cx.newest_body().map_or(0, |body| body.entries.len()) + self.new_identities
                >= MAX_ENTRIES
        {
            return Err(UploadError::Full);
        }
        let moves_in = !known().any(|other| Crowding::same_places(other, profile));
        if moves_in {
            self.crowding.check_move(known().last(), profile)?;
        }
        if !probed && !known().any(|other| continues(other, profile)) {
            let address = profile.address().ok_or(AdmissionError::NoAddress)?;
            return Ok(self.probe(cx, profile.identity, address));
        }
        if moves_in {
            self.crowding.count(profile);
        }
        self.new_identities += usize::from(is_new_identity);
        let waiting = Waiting {
            digest: descriptor.digest(),
            height: cx.height(),
            profile: profile.clone(),
        };
        self.waiting
            .insert((profile.identity, profile.revision), waiting);
        Ok(Admitted::Now)
    }

    fn probe(&mut self, cx: &mut Context, identity: PublicKey, address: SocketAddr) -> Admitted {
        if self.probing.insert((identity, address)) {
            cx.actions.push_back(Action::Probe { identity, address });
        }
        Admitted::AfterProbe((identity, address))
    }

    pub fn handle_probed(&mut self, target: &Target) {
        self.probing.remove(target);
    }

    /// How many more descriptors this origin may pass on before the next document.
    pub fn room(&self, cx: &Context, origin: Seat) -> usize {
        let quota = LEAST_QUOTA
            .max(QUOTA_PER_ENTRY * cx.newest_body().map_or(0, |body| body.entries.len()));
        quota.saturating_sub(self.charged.get(&origin).copied().unwrap_or(0))
    }

    pub fn charge(&mut self, origin: Seat, descriptors: usize) {
        *self.charged.entry(origin).or_default() += descriptors;
    }

    pub fn handle_document(&mut self, cx: &Context) {
        let Some(body) = cx.newest_body() else { return };
        self.charged.clear();
        self.waiting.retain(|(identity, revision), waiting| {
            !is_expired(waiting.height, body.height)
                && body
                    .entry(identity)
                    .is_none_or(|entry| entry.profile.revision < *revision)
        });
        self.crowding = Crowding::new(cx.network(), Some(body));
        for entry in body
            .entries
            .iter()
            .filter(|entry| entry.flags.contains(Flags::RUNNING))
        {
            self.crowding.count(&entry.profile);
        }
        let unlisted = self
            .waiting
            .values()
            .filter(|waiting| body.entry(&waiting.profile.identity).is_none());
        let newcomers: BTreeMap<_, _> = unlisted
            .map(|waiting| (waiting.profile.identity, &waiting.profile))
            .collect();
        newcomers
            .values()
            .for_each(|profile| self.crowding.count(profile));
        self.new_identities = newcomers.len();
    }
}

/// Whether this very descriptor was accepted before. Refuses a revision that is taken or passed.
fn is_repeat(
    descriptor: &SignedDescriptor,
    listed: Option<&Entry>,
    earlier: &[&Waiting],
    height: u64,
) -> Result<bool, UploadError> {
    let profile = descriptor.profile();
    let is_same = match listed.filter(|entry| entry.profile.revision >= profile.revision) {
        Some(entry) => {
            entry.profile == *profile
                && entry
                    .idle_since
                    .is_none_or(|since| height.saturating_sub(since) < MAX_IDLE_FOR_REPEAT)
        }
        None => match earlier
            .iter()
            .find(|waiting| waiting.profile.revision == profile.revision)
        {
            Some(waiting) => waiting.digest == descriptor.digest(),
            None => return Ok(false),
        },
    };
    let revisions = earlier
        .iter()
        .map(|waiting| &waiting.profile)
        .chain(listed.map(|entry| &entry.profile));
    let known = revisions.map(|other| other.revision).max().unwrap_or(0);
    is_same
        .then_some(true)
        .ok_or(UploadError::Revision { known })
}
