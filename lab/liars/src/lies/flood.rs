//! Everything that a peer might remember or answer, in a new variant each time.

use lanternway_format::{Period, testing};
use lanternway_protocol::{Claim, Message, Topic, View, message::Item};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter, any_certificate},
};

pub(super) struct Flood;

impl Behaviour for Flood {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let (subject, nonce) = (cabal.random_digest(), cabal.rng.random::<u64>());
        let mut items: Vec<Item> = cabal
            .certificates
            .values()
            .take(8)
            .map(|certificate| any_certificate(certificate.batch.header.descriptors[0]))
            .collect();
        items.extend(cabal.newest().map(|newest| Item::Body(newest.digest())));
        items.push(Item::Vote(subject));
        let mut messages = vec![
            Message::Fetch { items, base: None },
            Message::CatchUp {
                nonce,
                tenure: None,
                is_lost: false,
            },
            Message::Ping { nonce },
        ];
        let (parent, view) = (Period(nonce >> 8), View(nonce >> 8));
        for topic in [
            Topic::Vote { parent },
            Topic::Prepare(view),
            Topic::Commit(view),
        ] {
            let claim = cabal.claim(topic, subject);
            let ahead = Claim {
                period: Period(cabal.period.0 + nonce % 1000),
                ..claim
            };
            messages.extend(
                [claim, ahead]
                    .into_iter()
                    .filter_map(|claim| cabal.sign(claim))
                    .map(Message::Claim),
            );
        }
        // Signed by a key that is not the one it names, so that nobody has cause to probe it.
        let descriptor = testing::descriptor(nonce as u16 as u32, cabal.now.wall)
            .sign(cabal.network(), &cabal.signer.key);
        messages.extend(cabal.batch(&[descriptor]).map(Message::Admit));
        let mut letters = cabal.to_victims(messages);
        for letter in &mut letters {
            if cabal.rng.random_ratio(1, 4) {
                let mut bytes = letter.message.encode().to_vec();
                let index = cabal.rng.random_range(0..bytes.len());
                bytes[index] = cabal.rng.random();
                letter.garbled = Some(bytes.into());
            }
        }
        letters
    }
}
