//! Pairs an honest signature with another of the same authority, with that one relabelled to look
//! like an answer to the same question, with itself, or with the liar's own.

use lanternway_format::Endorsement;
use lanternway_protocol::{Claim, Equivocation, Message, Signed};
use rand::seq::{IndexedRandom as _, IteratorRandom as _};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct Framing;

impl Behaviour for Framing {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let heard = cabal.rounds.values().flat_map(|round| &round.claims);
        let honest: Vec<Signed> = heard
            .filter(|signed| !cabal.is_by_liar(signed))
            .copied()
            .collect();
        let Some(&first) = honest.choose(&mut cabal.rng) else {
            return Vec::new();
        };
        let others = honest.iter().filter(|other| {
            other.seat() == first.seat() && other.claim.subject != first.claim.subject
        });
        let other = others.choose(&mut cabal.rng).copied().unwrap_or(first);
        let relabelled = Signed {
            claim: Claim {
                subject: other.claim.subject,
                ..first.claim
            },
            ..other
        };
        let subject = cabal.random_digest();
        let own = cabal
            .sign(Claim {
                subject,
                ..first.claim
            })
            .unwrap_or(first);
        let disguised = Signed {
            endorsement: Endorsement {
                seat: first.seat(),
                ..own.endorsement
            },
            ..own
        };
        let accuse = |second| Message::Equivocation(Box::new(Equivocation { first, second }));
        cabal.to_victims([other, relabelled, own, disguised].map(accuse))
    }
}
