//! Rotates and revokes at any instant, and gives each peer its signatures under another of its keys,
//! revoked or not. With a hidden document, peers then differ on which of those keys count.

use lanternway_format::{Endorsement, Stamp, Statement};
use lanternway_protocol::{
    Message,
    message::{Proposal, Request, SignedVote, ViewChange},
};
use rand::{Rng as _, seq::IndexedRandom as _};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct ShiftingKeys;

impl Behaviour for ShiftingKeys {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        if cabal.rng.random_ratio(1, 20) {
            let revokes = cabal.rng.random_ratio(3, 4);
            cabal.renew_key(revokes);
        }
        Vec::new()
    }

    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        let mut agreed = cabal.agreed(("key", letter.to));
        let signer = match agreed.random_range(0..5) {
            0 => None,
            1 => cabal.briefest_key(),
            2 => cabal.old_keys.first().cloned(),
            _ => cabal.old_keys.choose(&mut agreed).cloned(),
        };
        let sign_again = |endorsement: &mut Endorsement, statement: Statement| {
            if let Some(signer) = &signer {
                *endorsement = signer.endorse(endorsement.seat, &statement);
            }
        };
        match &mut letter.message {
            Message::Claim(signed)
            | Message::Vote(SignedVote { signed, .. })
            | Message::Propose(Proposal { signed, .. })
            | Message::ViewChange(ViewChange {
                request: Request { signed, .. },
                ..
            }) if cabal.is_own(signed) => {
                sign_again(
                    &mut signed.endorsement,
                    signed.claim.statement(cabal.network()),
                );
            }
            Message::Stamp { selection, stamp } => {
                let statement = Stamp::statement(cabal.network(), *selection, stamp.from);
                sign_again(&mut stamp.endorsement, statement);
            }
            _ => {}
        }
        Some(letter)
    }
}
