//! What the tests of a round among nine authorities share.

use std::time::Duration;

use lanternway_format::Purpose;
use lanternway_protocol::Message;

use crate::rig::*;

pub const ROUND: u64 = START + 1;
pub const DEADLINE: Duration = Duration::from_secs(15);

pub fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn is_signature(message: &Message) -> bool {
    matches!(message, Message::Claim(signed) if signed.claim.purpose() == Purpose::Document)
}

/// Whether a message would show its receiver that the sender has this period's document.
pub fn shows_document(period: u64, message: &Message) -> bool {
    match message {
        Message::Pong { newest, .. }
        | Message::UnreadyPong { newest, .. }
        | Message::Holdings { newest, .. }
        | Message::HoldingsAndAccepted { newest, .. } => {
            newest.is_some_and(|id| id.period.0 >= period)
        }
        Message::Published { id, .. } => id.period.0 >= period,
        message => is_signature(message),
    }
}
