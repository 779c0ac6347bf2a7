//! The keys that we have heard to be [revoked](crate::revocations).

use std::collections::BTreeMap;

use lanternway_format::{KeyCertificate, PublicKey};

use super::Context;
use crate::Signed;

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
