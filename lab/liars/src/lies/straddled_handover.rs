//! Helps the new committee start as early as it can, while the node inside never hears of the hand-
//! over. Told with signs-everything, the liar takes part in both committees at once.

use lanternway_format::PublicKey;
use lanternway_protocol::{Input, Message};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct StraddledHandover;

impl Behaviour for StraddledHandover {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let Message::Handover { handover, .. } = message else {
            return Vec::new();
        };
        let mut letter = Letter::new(from, cabal.release(handover));
        // Two authorities that each answer the other at once would never stop.
        letter.delay = cabal.timing().grace;
        vec![letter]
    }

    fn ignores(&self, input: &Input) -> bool {
        match input {
            Input::Message { bytes, .. } => {
                matches!(
                    Message::decode(bytes),
                    Ok(Message::Handover { .. } | Message::Approved(_))
                )
            }
            input => matches!(input, Input::Handover(_)),
        }
    }
}
