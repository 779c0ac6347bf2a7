//! One line of the list: a relay or a cache.

use std::{
    fmt,
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use crate::{ExitPolicy, FieldError, Nickname, PublicKey, Word};

/// What a relay says of itself, and what the authorities say of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// From its newest certified descriptor.
    pub profile: Profile,
    /// As voted.
    pub flags: Flags,
    /// A relay's share of paths, or a cache's capacity, in kB/s with three significant digits.
    pub weight: u32,
    /// For an entry that isn't `Running`: the height at which it stopped, or later uploaded.
    pub idle_since: Option<u64>,
}

impl Entry {
    /// How many documents list an entry after it last ran or uploaded.
    pub const IDLE_DOCUMENTS: u64 = 24;

    /// Whether clients use it: it is `Running` and `Valid`.
    pub fn is_usable(&self) -> bool {
        self.flags.contains(Flags::RUNNING | Flags::VALID)
    }
}

/// The part of a descriptor that the document shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Relay or cache.
    pub role: Role,
    /// The key that signs its descriptors and answers probes.
    pub identity: PublicKey,
    /// Counts its uploads; the highest wins.
    pub revision: u32,
    /// For people.
    pub nickname: Nickname,
    /// The X25519 key that clients build circuits with. All zeros for a cache.
    pub onion_key: PublicKey,
    /// It has this address, the next, or both.
    pub ipv4: Option<SocketAddrV4>,
    /// See `ipv4`.
    pub ipv6: Option<SocketAddrV6>,
    /// The version of its software.
    pub version: Word,
    /// Where it connects to as an exit.
    pub policy: ExitPolicy,
    /// Relays with one family key have one operator, so a path has at most one of them.
    pub family: Option<PublicKey>,
}

impl Profile {
    /// The address that authorities probe: the IPv4 one if there is one.
    pub fn address(&self) -> Option<SocketAddr> {
        self.addresses().next()
    }

    /// Its addresses, IPv4 first.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.ipv4
            .map(SocketAddr::V4)
            .into_iter()
            .chain(self.ipv6.map(SocketAddr::V6))
    }
}

/// What an entry does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Carries clients' traffic.
    Relay,
    /// Serves documents over HTTP at its address.
    Cache,
}

impl Role {
    /// The word that starts its line.
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::Cache => "cache",
        }
    }
}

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
            let bit = Self::NAMES.iter().position(|known| *known == name);
            let bit = bit.ok_or_else(|| FieldError::new("a flag", name))?;
            Ok(flags | Self::from_bits_retain(1 << bit))
        })
    }
}
