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
    /// Several if a hand-over moves it, or has.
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
            // The network file may have been edited since a hand-over gave a founder its address, and
            // nothing says which is the newer.
            let mut founders = self.trust.network().founders().members().iter();
            let founder = founders.find(|founder| founder.identity == member.identity);
            let stated = [member].into_iter().chain(founder);
            let addresses = match self.addresses.get(&member.name) {
                Some(chosen) => vec![chosen.clone()],
                None => stated.filter_map(|it| it.peer.parse().ok()).collect(),
            };
            for address in addresses {
                if !peer.addresses.contains(&address) {
                    peer.addresses.push(address);
                }
            }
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
        (self.trust.members_to_link(self.epoch))
            .filter(|member| member.identity != self.own_identity && !self.is_closed)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{
        Handover, Period, Seat, Timestamp,
        testing::{self, TestNetwork},
    };

    use super::*;

    fn network() -> TestNetwork {
        TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
    }

    /// The roster of seat 0, once seat 8 is to go to each of these in turn.
    fn roster(net: &TestNetwork, heirs: &[Member]) -> Roster {
        let handover = |(number, member): (u32, &Member)| {
            let mut handover = Handover {
                epoch: Epoch(number),
                from: Period(number.into()),
                seat: Seat(8),
                member: member.clone(),
                approvals: Vec::new(),
            };
            for (seat, identity) in (0..6).zip(&net.identities) {
                handover.approve(net.network.id(), Seat(seat), identity);
            }
            handover
        };
        let chain = Vec::from_iter((1..).zip(heirs).map(handover));
        let trust = net.trust().extended(&chain).unwrap();
        Roster::new(trust, net.signers[0].identity)
    }

    #[test]
    fn a_founder_is_dialled_at_the_network_files_address_too_after_a_handover_moved_it() {
        let net = network();
        let founder = net.network.founders().members()[8].clone();
        let moved = Member {
            peer: "127.0.0.1:999".into(),
            ..founder.clone()
        };
        let mut roster = roster(&net, std::slice::from_ref(&moved));
        roster.epoch = Epoch(1);
        let both = [&moved, &founder].map(|it| it.peer.parse::<Endpoint>().unwrap());
        assert_eq!(roster.peers()[&founder.identity].addresses, both);
    }

    #[test]
    fn the_first_of_two_newcomers_to_one_seat_is_a_peer() {
        let heirs = [9, 10].map(|number| testing::member(number, &testing::key("heir", number)));
        let peers = roster(&network(), &heirs).peers();
        assert!(heirs.iter().all(|it| peers.contains_key(&it.identity)));
    }
}
