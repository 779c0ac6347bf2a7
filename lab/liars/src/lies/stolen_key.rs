//! The seat's owner revokes its key after each round. In the next, a thief who has that key announces
//! a vote first, so that peers turn the owner's away, and the revocation with it.

use lanternway_format::Period;
use lanternway_protocol::{Message, Topic};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct StolenKey {
    has_revoked: bool,
}

impl Behaviour for StolenKey {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let newest = cabal.newest().map_or(Period(0), |newest| newest.period());
        if newest >= cabal.period {
            if !std::mem::replace(&mut self.has_revoked, true) {
                cabal.renew_key(true);
            }
            return Vec::new();
        }
        let parent = if cabal.agreed("parent").random() {
            Period(u64::MAX)
        } else {
            newest
        };
        let claim = cabal.claim(Topic::Vote { parent }, Default::default());
        let stolen = cabal.old_keys.first().zip(cabal.seat(claim.epoch));
        let announced = stolen.map(|(key, seat)| claim.sign(cabal.network(), key, seat));
        cabal.to_victims(announced.map(Message::Claim))
    }
}
