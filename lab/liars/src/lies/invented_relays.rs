//! A relay whose key the liars hold, at an address where nothing answers for it, is pressed on the
//! honest authorities as a batch to admit, as a counterfeit certificate to hold, and in a vote.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
};

use lanternway_format::{Digest, Flags, PublicKey, Seat, SignedDescriptor, testing};
use lanternway_merge::{Newcomer, Opinion, Vote};
use lanternway_protocol::{
    Message,
    message::{Acceptance, Certificate},
};
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter, any_certificate},
};

#[derive(Default)]
pub(super) struct InventedRelays {
    /// Any that honest authorities were careless enough to give, by batch and seat.
    acceptances: BTreeMap<Digest, BTreeMap<Seat, Acceptance>>,
}

impl Behaviour for InventedRelays {
    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        let Message::Accept {
            batch: digest,
            acceptance,
        } = message
        else {
            return Vec::new();
        };
        let Some((Certificate { batch, .. }, _)) =
            invent(cabal).filter(|(invented, _)| invented.batch.header.digest() == *digest)
        else {
            return Vec::new();
        };
        let given = self.acceptances.entry(*digest).or_default();
        given.insert(acceptance.endorsement.seat, *acceptance);
        cabal.to_victims([Message::Hold(Certificate {
            batch,
            acceptances: given.values().copied().collect(),
        })])
    }

    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let Some((certificate, _)) = invent(cabal).filter(|_| cabal.rng.random_ratio(1, 8)) else {
            return Vec::new();
        };
        cabal.to_victims([
            Message::Admit(certificate.batch.clone()),
            Message::Hold(certificate),
        ])
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(
            cabal.rewrite_vote(letter, (Lie::InventedRelays, 0), |cabal, vote| {
                // A vote that names the counterfeit can't be merged, so every other one names only true certificates.
                vote.uploads.clear();
                for (upload, old) in one_for_each_relay(cabal) {
                    name(cabal, vote, upload, old);
                }
                let Some((certificate, newcomer)) = invent(cabal) else {
                    return;
                };
                vote.newcomers.push(newcomer);
                if cabal.agreed("counterfeit").random() {
                    name(cabal, vote, newcomer.upload, certificate);
                }
            }),
        )
    }
}

/// True certificates of any age. A vote that names a relay twice is refused before anything else in it matters.
fn one_for_each_relay(cabal: &Cabal) -> Vec<(Digest, Certificate)> {
    let mut by_relay = BTreeMap::new();
    for old in cabal.certificates.values() {
        let slots = (old.batch.descriptors.iter()).zip(&old.batch.header.descriptors);
        for upload in slots.flat_map(|(slot, it)| SignedDescriptor::from_certificate(slot, *it)) {
            by_relay.insert(upload.profile().identity, (upload.digest(), old.clone()));
        }
    }
    by_relay.into_values().collect()
}

/// Names an upload in a vote, and serves this certificate to whoever asks for it.
fn name(cabal: &mut Cabal, vote: &mut Vote, upload: Digest, certificate: Certificate) {
    vote.uploads.push(upload);
    let forgeries = &mut cabal.round(cabal.period).forgeries;
    forgeries.insert(any_certificate(upload), Message::Certificate(certificate));
}

fn invent(cabal: &mut Cabal) -> Option<(Certificate, Newcomer)> {
    let key = testing::key("invented", cabal.period.0);
    let mut descriptor = testing::upload(0, cabal.schedule().cut(cabal.period));
    descriptor.profile.identity = key.public();
    descriptor.profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
    let opinion = Opinion {
        known: Flags::all(),
        set: !Flags::BAD_EXIT,
        weight: Some(1_000_000),
        measured: None,
        second_answers: Some(true),
        is_unheard: false,
        is_hit: false,
    };
    let batch = cabal.batch(&[descriptor.sign(cabal.network(), &key)])?;
    let upload = batch.header.descriptors[0];
    let newcomer = Newcomer { upload, opinion };
    let statement = Acceptance::statement(
        cabal.network(),
        batch.header.period,
        batch.header.digest(),
        1,
    );
    let accept = |endorsement| Acceptance {
        mask: 1,
        endorsement,
    };
    let acceptances = cabal
        .counterfeit(&statement)
        .into_iter()
        .map(accept)
        .collect();
    Some((Certificate { batch, acceptances }, newcomer))
}
