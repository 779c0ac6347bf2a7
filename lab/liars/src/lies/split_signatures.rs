//! Tries to make sources serve different files: a peer gets the true signature, a broken one, one
//! on another document or none, and its own selection of the published ones.

use lanternway_format::Purpose;
use lanternway_protocol::{Claim, Message};
use rand::{Rng as _, seq::SliceRandom as _};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct SplitSignatures;

impl Behaviour for SplitSignatures {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        let mut agreed = cabal.agreed(("signature", letter.to));
        match &mut letter.message {
            Message::Claim(signed) if signed.claim.purpose() == Purpose::Document => {
                match agreed.random_range(0..4) {
                    0 => signed.endorsement.signature.0[0] ^= 1,
                    1 => {
                        *signed = cabal.sign(Claim {
                            subject: lanternway_format::Digest(agreed.random()),
                            ..signed.claim
                        })?
                    }
                    2 => return None,
                    _ => {}
                }
            }
            Message::Published { signatures, .. } => {
                signatures.shuffle(&mut agreed);
                signatures.truncate(cabal.quorum() - usize::from(agreed.random_ratio(1, 4)));
                signatures.sort_by_key(|signature| signature.seat);
            }
            _ => {}
        }
        Some(letter)
    }
}
