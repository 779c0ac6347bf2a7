//! A relay whose key the liars hold, at an address where nothing answers for it, is pressed on the
//! honest authorities as a batch to admit, as a counterfeit certificate to hold, and in a vote.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
};

use lanternway_format::{Digest, Flags, PublicKey, Seat, testing};
use lanternway_merge::{Newcomer, Opinion, Vote};
use lanternway_protocol::{
    Message,
    message::{Acceptance, Batch, Certificate},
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
                for old in cabal.certificates.clone().into_values() {
                    name(cabal, vote, old);
                }
                let Some((certificate, newcomer)) = invent(cabal) else {
                    return;
                };
                vote.newcomers.push(newcomer);
                if cabal.agreed("counterfeit").random() {
                    name(cabal, vote, certificate);
                }
            }),
        )
    }
}

/// Names a certificate's uploads in a vote, and serves it to whoever asks for one of them.
fn name(cabal: &mut Cabal, vote: &mut Vote, certificate: Certificate) {
    let Batch {
        header,
        descriptors,
    } = &certificate.batch;
    for (digest, _) in
        (header.descriptors.iter().zip(descriptors)).filter(|(_, slot)| !slot.is_empty())
    {
        vote.uploads.push(*digest);
        let forgeries = &mut cabal.round(cabal.period).forgeries;
        forgeries.insert(
            any_certificate(*digest),
            Message::Certificate(certificate.clone()),
        );
    }
}

fn invent(cabal: &mut Cabal) -> Option<(Certificate, Newcomer)> {
    let key = testing::key("invented", cabal.period.0);
    let mut descriptor = testing::descriptor(0, cabal.schedule().cut(cabal.period));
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
