//! Who the peers are, and where.

use std::collections::BTreeMap;

use lanternway_format::{Epoch, Member, PublicKey, Revoked, Trust, Word};
use lanternway_net::Endpoint;

use super::credential::{Credential, Refusal};

#[derive(Debug)]
pub struct Roster {
    pub trust: Trust,
    /// The epoch that signs now. It is behind `trust`'s newest while a hand-over is pending.
    pub epoch: Epoch,
    /// The operator's choice of address, by name.
    pub addresses: BTreeMap<Word, Endpoint>,
    /// Whether another host has the seat, so that peers should reach that one.
    pub is_closed: bool,
    own_identity: PublicKey,
}

pub struct Peer {
    pub name: Word,
    /// Two while a hand-over moves it.
    pub addresses: Vec<Endpoint>,
}

impl Roster {
    pub fn new(trust: Trust, own_identity: PublicKey) -> Self {
        Self {
            trust,
            epoch: Epoch(0),
            addresses: BTreeMap::new(),
            is_closed: false,
            own_identity,
        }
    }

    pub fn peers(&self) -> BTreeMap<PublicKey, Peer> {
        let mut peers = BTreeMap::new();
        for member in self.others() {
            let peer = peers.entry(member.identity).or_insert_with(|| Peer {
                name: member.name.clone(),
                addresses: Vec::new(),
            });
            let chosen = self.addresses.get(&member.name).cloned();
            peer.addresses
                .extend(chosen.or_else(|| member.peer.parse().ok()));
            peer.addresses.dedup();
        }
        peers
    }

    /// Whether the credential names a peer, and a key that isn't revoked.
    pub fn check(&self, credential: &Credential) -> Result<(), Refusal> {
        let Credential {
            identity,
            certificate,
        } = credential;
        if !self.others().any(|member| member.identity == *identity) {
            return Err(Refusal::Stranger(*identity));
        }
        if self.trust.is_revoked(identity, certificate, Revoked::ByNow) {
            return Err(Refusal::Revoked(certificate.serial));
        }
        Ok(())
    }

    fn others(&self) -> impl Iterator<Item = &Member> {
        let committees = [self.trust.committee()]
            .into_iter()
            .chain(self.trust.committee_at(self.epoch));
        committees
            .flat_map(|committee| committee.members())
            .filter(|member| member.identity != self.own_identity && !self.is_closed)
    }
}
