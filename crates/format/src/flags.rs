//! The flags of an entry.

use std::{fmt, str::FromStr};

use crate::FieldError;

bitflags::bitflags! {
    /// What a majority of authorities holds true of an entry. Spelled `Fast,Running,Valid`, or `-`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Flags: u8 {
        /// Not to be used as an exit.
        const BAD_EXIT = 1;
        /// Connects to the web's ports.
        const EXIT = 1 << 1;
        /// Not among the slowest.
        const FAST = 1 << 2;
        /// Fit to be a first hop.
        const GUARD = 1 << 3;
        /// Answers probes.
        const RUNNING = 1 << 4;
        /// Stays up for long.
        const STABLE = 1 << 5;
        /// Not rejected, and within the limit on its address.
        const VALID = 1 << 6;
    }
}

impl Flags {
    /// Each flag's name, lowest bit first.
    pub const NAMES: [&'static str; 7] = [
        "BadExit", "Exit", "Fast", "Guard", "Running", "Stable", "Valid",
    ];

    pub(crate) fn named(name: &str) -> Option<Self> {
        let bit = Self::NAMES.iter().position(|known| *known == name)?;
        Some(Self::from_bits_retain(1 << bit))
    }

    /// The names of the flags that are set.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        let set =
            move |(bit, name): (usize, &'static str)| (self.bits() >> bit & 1 == 1).then_some(name);
        Self::NAMES.into_iter().enumerate().filter_map(set)
    }
}

impl fmt::Display for Flags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.names().collect();
        f.pad(&if names.is_empty() {
            "-".into()
        } else {
            names.join(",")
        })
    }
}

impl FromStr for Flags {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        if text == "-" {
            return Ok(Self::empty());
        }
        text.split(',').try_fold(Self::empty(), |flags, name| {
            Ok(flags | Self::named(name).ok_or_else(|| FieldError::new("a flag", name))?)
        })
    }
}
