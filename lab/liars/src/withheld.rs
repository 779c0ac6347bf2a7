//! Certificates that the liars keep back.

use std::collections::BTreeMap;

use lanternway_format::{Period, PublicKey, Seat};
use lanternway_protocol::message::{Acceptance, Batch};

/// A batch whose certificate waits for its round.
pub(crate) struct Withheld {
    pub batch: Batch,
    pub acceptances: BTreeMap<Seat, Acceptance>,
    pub due: Period,
    /// Those who are yet to get it.
    pub victims: Vec<PublicKey>,
    pub is_after_vote: bool,
    /// Whether the liar has yet to revoke the key that accepted it.
    pub revokes: bool,
}

impl Withheld {
    pub fn new(batch: Batch, victims: Vec<PublicKey>, due: Period) -> Self {
        Self {
            batch,
            acceptances: BTreeMap::new(),
            due,
            victims,
            is_after_vote: false,
            revokes: false,
        }
    }
}
