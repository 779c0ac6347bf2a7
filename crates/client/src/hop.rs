//! The places in a path.

use std::fmt;

use lanternway_format::{EntryView, Flags, Position, PositionWeights};

/// A place in a path that a relay is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// The first hop.
    Guard,
    /// The second hop.
    Middle,
    /// The last hop.
    Exit {
        /// The destination port, which the relay's policy must allow.
        port: u16,
    },
}

impl Hop {
    pub(crate) fn position(self) -> Position {
        match self {
            Self::Guard => Position::Guard,
            Self::Middle => Position::Middle,
            Self::Exit { .. } => Position::Exit,
        }
    }

    #[inline]
    pub(crate) fn weight_of(self, relay: EntryView<'_>, shares: &PositionWeights) -> u64 {
        let share = match self {
            Self::Guard => shares.share(relay.flags, Position::Guard),
            Self::Middle => shares.share(relay.flags, Position::Middle),
            // The flag speaks only of the web's ports. For this port, the relay is an exit.
            Self::Exit { .. } => shares.share(relay.flags | Flags::EXIT, Position::Exit),
        };
        u64::from(relay.weight) * u64::from(share)
    }
}

impl fmt::Display for Hop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Guard => f.write_str("a guard"),
            Self::Middle => f.write_str("a middle relay"),
            Self::Exit { port } => write!(f, "an exit to port {port}"),
        }
    }
}
