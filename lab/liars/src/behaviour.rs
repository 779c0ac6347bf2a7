//! How a lie hooks into a liar.

use lanternway_format::{PublicKey, Receipt};
use lanternway_protocol::{Input, Message, UploadError};

use crate::cabal::{Cabal, Letter};

/// The points at which a lie can interfere. One is made anew each period.
pub(crate) trait Behaviour: Send {
    /// Answers a message from an honest authority.
    fn hear(&mut self, _: &mut Cabal, _from: PublicKey, _: &Message) -> Vec<Letter> {
        Vec::new()
    }

    /// Acts on a relay's upload.
    fn upload(&mut self, _: &mut Cabal, _: &bytes::Bytes) -> Vec<Letter> {
        Vec::new()
    }

    /// Acts unprompted, many times a period.
    fn beat(&mut self, _: &mut Cabal) -> Vec<Letter> {
        Vec::new()
    }

    /// Edits or withholds a message on its way out.
    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(letter)
    }

    /// Edits the answer to an upload.
    fn reply(&mut self, _: &mut Cabal, _upload: &bytes::Bytes, answer: Answer) -> Answer {
        answer
    }

    /// Whether to keep an input from the honest node inside.
    fn ignores(&self, _: &Input) -> bool {
        false
    }
}

pub(crate) type Answer = Result<Receipt, UploadError>;
