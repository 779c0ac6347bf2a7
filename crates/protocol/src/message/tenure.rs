//! A host's [number](crate::tenure), and the signed form in which it travels.

use std::cmp::Reverse;

use lanternway_format::{KeyCertificate, PublicKey, Signature, Timestamp};
use serde::{Deserialize, Serialize};

/// Of two hosts of one seat, the one with the higher number has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Number {
    /// When it was taken, or just after the one that it had to beat. So a host that knows of no other
    /// usually wins at its first try. It is zero for a host that began under an earlier release.
    pub taken: Timestamp,
    /// Random, so that no two hosts take the same.
    pub draw: u64,
    /// How often it has started without a journal since.
    pub boots: u32,
    /// When it last did. Of two that boot from one state of a disk, the second lacks what the first has promised.
    /// So it ranks lower, and finds out.
    pub booted: Reverse<Timestamp>,
}

impl Number {
    /// When its host took it or last booted.
    pub(crate) fn since(self) -> Timestamp {
        self.taken.max(self.booted.0)
    }

    /// Whether it is another, and none that the holder of `first` can have taken since.
    pub(crate) fn precedes(self, first: Self) -> bool {
        let booted = first.booted;
        self != first && Self { booted, ..self } <= first
    }

    /// Whether both come from one disk.
    pub(crate) fn has_origin_of(self, other: Self) -> bool {
        (self.taken, self.draw) == (other.taken, other.draw)
    }
}

/// A host's number, signed so that peers can pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The authority.
    pub identity: PublicKey,
    /// The host's number.
    pub number: Number,
    /// For the key that signed.
    pub certificate: KeyCertificate,
    /// On the identity and the number, for no period.
    pub signature: Signature,
}
