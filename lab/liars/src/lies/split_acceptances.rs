//! Each authority counts budgets for itself, so the liars show each upload to only some of them.
//!
//! As `split-acceptances`, each goes to the next four honest authorities in turn, which with the
//! liars make a certificate. As `hoarded-acceptances`, the certificates are kept, and brought all at
//! once. As `stalled-uploads`, each goes to one of the same three and is never certified, so that it takes
//! up that one's budget, and with the liars' silence no other upload from its range finds a quorum.

use lanternway_format::{Period, PublicKey, SignedDescriptor};
use lanternway_protocol::{Input, Message};

use super::misdated_batches::{deliver, note_acceptance};
use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    withheld::Withheld,
};

/// Hoarded certificates are brought this often, well before they expire.
const HOARDING_PERIODS: u64 = 8;

pub(super) struct SplitAcceptances {
    lie: Lie,
    turn: usize,
}

impl SplitAcceptances {
    pub fn new(lie: Lie) -> Self {
        Self { lie, turn: 0 }
    }
}

impl Behaviour for SplitAcceptances {
    fn upload(&mut self, cabal: &mut Cabal, bytes: &bytes::Bytes) -> Vec<Letter> {
        let descriptor = SignedDescriptor::parse(bytes.clone()).ok();
        let Some(batch) = descriptor.and_then(|descriptor| cabal.batch(&[descriptor])) else {
            return Vec::new();
        };
        let (honest, liars) = (cabal.victims(), cabal.seated(cabal.epoch()).len());
        let needed = cabal.quorum().saturating_sub(liars);
        let victims: Vec<_> = if self.lie == Lie::StalledUploads {
            self.turn += 1;
            let stalled = honest.len().saturating_sub(cabal.quorum()) + 2;
            honest
                .into_iter()
                .skip(self.turn % stalled)
                .take(1)
                .collect()
        } else {
            self.turn += needed;
            let in_turn = honest.into_iter().cycle().skip(self.turn);
            in_turn.take(needed).collect()
        };
        let admit = |victim: &PublicKey| Letter::new(*victim, Message::Admit(batch.clone()));
        let letters = victims.iter().map(admit).collect();
        let due = match self.lie {
            Lie::HoardedAcceptances => Period(cabal.period.0.next_multiple_of(HOARDING_PERIODS)),
            _ => cabal.period,
        };
        let mut withheld = Withheld::new(batch, victims, due);
        withheld.accept_by_liars(cabal);
        withheld.keep(cabal);
        letters
    }

    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        note_acceptance(cabal, message);
        deliver(cabal, |_, _| true)
    }

    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(letter).filter(|letter| !matches!(letter.message, Message::Accept { .. }))
    }

    fn ignores(&self, input: &Input) -> bool {
        matches!(input, Input::Upload { .. })
    }
}
