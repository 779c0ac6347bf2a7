//! The keys that an authority has heard to be revoked.

use std::collections::BTreeMap;

use lanternway_format::{Digest, KeyCertificate, Network, PublicKey};

use super::Context;
use crate::{
    Signed, StartError, Stored,
    records::{self, REVOKED},
};

/// For each authority, the lowest serial that we have never heard to be revoked, whether from a
/// certificate or from any document, even one that was passed over or lost with the disk.
///
/// Peers may know less, so this must never make us refuse a document or what a peer gathered. It only
/// keeps such a key out of the counts by which we ourselves commit, or take up a hand-over. Six honest
/// authorities need no such key.
#[derive(Default)]
pub(crate) struct Distrusted {
    pub heard: BTreeMap<PublicKey, u32>,
    /// What documents have said. Only this is stored, since a liar can issue certificates without end.
    pub recorded: BTreeMap<PublicKey, u32>,
}

impl Distrusted {
    /// A key folder may have served in a rehearsal, whose serials say nothing of this network's keys.
    pub fn restore(network: &Network, stored: &Stored) -> Result<Self, StartError> {
        let record: Option<(Digest, _)> = records::read(stored, REVOKED)?;
        let ours = record.filter(|(id, _)| *id == network.id());
        Ok(Self {
            heard: BTreeMap::new(),
            recorded: ours.map(|(_, recorded)| recorded).unwrap_or_default(),
        })
    }

    pub fn heard(&self) -> &BTreeMap<PublicKey, u32> {
        &self.heard
    }

    pub fn has(&self, identity: &PublicKey, key: &KeyCertificate) -> bool {
        let below = self.heard.get(identity).max(self.recorded.get(identity));
        below.is_some_and(|below| key.serial < *below)
    }
}

impl Context {
    /// Whether we have heard that the key of this signature is revoked.
    pub fn distrusts(&self, signed: &Signed) -> bool {
        let committee = self.trust.committee_at(signed.claim.epoch);
        let member = committee.and_then(|committee| committee.member(signed.seat()));
        let key = &signed.endorsement.certificate;
        member.is_some_and(|member| self.distrusted.has(&member.identity, key))
    }
}
