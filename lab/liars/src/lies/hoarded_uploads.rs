//! A true receipt that rests on both liars' stamps, which they won't honour. Best told with a
//! censoring proposal.

use lanternway_format::PublicKey;
use lanternway_protocol::Message;
use rand::seq::SliceRandom as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct HoardedUploads {
    kept_out: Option<Vec<PublicKey>>,
}

impl Behaviour for HoardedUploads {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        if self.kept_out.is_none() {
            let mut victims = cabal.victims();
            victims.shuffle(&mut cabal.agreed("holders"));
            let holders = cabal.quorum().saturating_sub(1 + cabal.accomplices.len());
            self.kept_out = Some(victims.split_off(holders.min(victims.len())));
        }
        let is_kept_out = self
            .kept_out
            .as_ref()
            .is_some_and(|kept_out| kept_out.contains(&letter.to));
        match letter.message {
            Message::Hold(_)
            | Message::Certificate(_)
            | Message::Holdings { .. }
            | Message::HoldingsAndAccepted { .. }
                if is_kept_out =>
            {
                None
            }
            _ => Some(
                cabal.rewrite_vote(letter, (Lie::HoardedUploads, 0), |_, vote| {
                    vote.uploads.clear()
                }),
            ),
        }
    }
}
