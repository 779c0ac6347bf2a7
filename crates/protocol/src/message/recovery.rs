//! What peers hand to an authority that catches up, or has lost its disk.

use lanternway_format::{Digest, Handover};
use serde::{Deserialize, Serialize};

use super::{Number, Tenure};
use crate::Signed;

/// What an answer to a catch-up says of its sender, and of the asker's own past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Whether the sender has all that it has stamped.
    pub recall: Recall,
    /// Whether it lacks at most what another holder of its seat has stamped.
    pub has_own_stamps: bool,
    /// The sender's number. A host that began under an earlier release may have none.
    pub number: Option<Number>,
    /// The highest number that it knows of each seat.
    pub tenures: Vec<Tenure>,
    /// The asker's last vote that it has seen.
    pub vote: Option<Signed>,
    /// The seats that a voiding has given back.
    pub voided: Voided,
}

/// The hand-overs that the sender knows a voiding to have undone, or that one could undo.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voided {
    /// The digest of the void periods in its network file.
    pub periods: Digest,
    /// Each after those that it follows.
    pub undone: Vec<Handover>,
    /// The one that it has confirmed under that file.
    pub pending: Option<Box<Handover>>,
}

/// Whether an authority holds all that its seat has promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recall {
    /// It does, as far as it knows.
    #[default]
    Kept,
    /// It knows of no document and of no earlier run. It is a founder, unless a document turns up.
    Blank,
    /// It has lost some.
    Lost,
    /// It is a newcomer, which has promised nothing itself and lacks what its leaver has.
    New,
}

impl Recall {
    /// Whether it needs one peer more to catch up, and counts for no other's.
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::New)
    }
}
