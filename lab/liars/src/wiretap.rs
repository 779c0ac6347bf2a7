//! Reading whole votes off the wire.

use std::collections::BTreeMap;

use lanternway_format::{MAX_ENTRIES, PublicKey};
use lanternway_protocol::{Message, message::Roll};

/// Follows what each authority has told, so as to read the votes that it sends in brief.
#[derive(Default)]
pub struct Wiretap(BTreeMap<PublicKey, Roll>);

impl Wiretap {
    /// The same message, or the whole vote in place of its brief.
    pub fn read(&mut self, from: PublicKey, message: Message) -> Message {
        let roll = self.0.entry(from).or_default();
        match &message {
            Message::Told(told) => _ = roll.note(told, MAX_ENTRIES),
            Message::VoteInBrief(brief) => {
                return roll.expand(brief).map_or(message, Message::Vote);
            }
            _ => {}
        }
        message
    }
}
