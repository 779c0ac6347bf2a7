//! Old messages as they were, the same signatures under another period, view or purpose, and the
//! liars' own claims signed for another network.

use lanternway_format::{Digest, PublicKey, Statement};
use lanternway_protocol::{Claim, Message, Quorum, Signed, Topic};
use rand::{Rng as _, seq::IndexedRandom as _};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct Replay {
    heard: Vec<Message>,
}

impl Behaviour for Replay {
    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        if self.heard.len() < 200
            && cabal.rng.random_ratio(1, 4)
            && message.lane() != lanternway_protocol::Lane::Bulk
        {
            self.heard.push(message.clone());
        }
        Vec::new()
    }

    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let claims: Vec<Signed> = cabal
            .rounds
            .values()
            .flat_map(|round| &round.claims)
            .copied()
            .collect();
        let votes: Vec<_> = cabal
            .rounds
            .values()
            .flat_map(|round| round.votes.values())
            .collect();
        let certificates: Vec<_> = cabal.certificates.values().collect();
        let mut replays: Vec<Message> = self
            .heard
            .choose_multiple(&mut cabal.rng, 2)
            .cloned()
            .collect();
        replays.extend(
            votes
                .choose(&mut cabal.rng)
                .map(|vote| Message::Vote((*vote).clone())),
        );
        replays.extend(
            certificates
                .choose(&mut cabal.rng)
                .map(|held| Message::Hold((*held).clone())),
        );
        if let Some(old) = claims.choose(&mut cabal.rng) {
            let claim = match cabal.rng.random_range(0..4) {
                0 => Claim {
                    period: cabal.period,
                    ..old.claim
                },
                1 => Claim {
                    topic: Topic::decode(old.claim.purpose(), old.claim.view().next().0)
                        .unwrap_or(old.claim.topic),
                    ..old.claim
                },
                2 => Claim {
                    topic: Topic::Commit(old.claim.view()),
                    ..old.claim
                },
                _ => old.claim,
            };
            replays.push(Message::Claim(Signed { claim, ..*old }));
            replays.extend(
                cabal
                    .complete(old.claim)
                    .map(|quorum| Message::Decided(Quorum { claim, ..quorum })),
            );
            let foreign = Statement {
                network: Digest::of(b"another"),
                ..old.claim.statement(cabal.network())
            };
            let endorse = |seat| Signed {
                endorsement: cabal.signer.endorse(seat, &foreign),
                ..*old
            };
            replays.extend(cabal.seat(old.claim.epoch).map(endorse).map(Message::Claim));
        }
        cabal.to_victims(replays)
    }
}
