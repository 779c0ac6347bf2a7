//! The operator's lists of relays.

use std::{
    collections::{BTreeSet, HashSet},
    fmt,
    net::IpAddr,
    str::FromStr,
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{FieldError, Fingerprint, Profile, PublicKey, Selectors};

/// A list of patterns. It is indexed, since every vote holds every relay against it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Pattern>", into = "Vec<Pattern>")]
pub struct Patterns {
    /// `None` if the configuration lacks the key.
    given: Option<Vec<Pattern>>,
    ids: HashSet<Fingerprint>,
    ranges: HashSet<IpNet>,
    prefix_lengths: BTreeSet<u8>,
}

impl Patterns {
    /// Whether any of them picks out this relay.
    pub fn name(&self, profile: &Profile) -> bool {
        self.have_id(profile.identity.id())
            || self.matching(Selectors::of(profile)).next().is_some()
    }

    /// Whether one of them is this id, or a key that has it.
    pub fn have_id(&self, id: Fingerprint) -> bool {
        self.ids.contains(&id)
    }

    /// Those that pick out this family or one of these addresses.
    pub fn matching(&self, selectors: Selectors) -> impl Iterator<Item = Pattern> {
        let around = selectors.addresses().flat_map(|ip| {
            let lengths = self.prefix_lengths.iter();
            lengths.filter_map(move |length| Some(IpNet::new(ip, *length).ok()?.trunc()))
        });
        let ranges = around.filter(|range| self.ranges.contains(range));
        let family = selectors.family.filter(|id| self.have_id(*id));
        (family.map(Pattern::Id).into_iter()).chain(ranges.map(Pattern::Range))
    }

    /// One of their addresses or ranges, if they have any.
    pub fn any_range(&self) -> Option<&IpNet> {
        self.ranges.iter().min()
    }

    /// Whether the list has this relay's onion key, and doesn't name the relay. Anyone can state another's
    /// onion key, so a sanction by it could be turned on an honest relay.
    pub fn miss_by_onion_key(&self, profile: &Profile) -> bool {
        self.ids.contains(&profile.onion_key.id()) && !self.name(profile)
    }

    /// Whether the operator has written no list, not even an empty one.
    pub fn is_unset(&self) -> bool {
        self.given.is_none()
    }
}

impl From<Vec<Pattern>> for Patterns {
    fn from(given: Vec<Pattern>) -> Self {
        let mut patterns = Self::default();
        for pattern in &given {
            match *pattern {
                Pattern::Id(id) => patterns.ids.extend([id]),
                // Two keys with one id are one relay, so the second must not escape the first's sanction.
                Pattern::Key(key) => patterns.ids.extend([key.id()]),
                Pattern::Range(range) => {
                    let range = unmapped(range);
                    patterns.ranges.insert(range.trunc());
                    patterns.prefix_lengths.insert(range.prefix_len());
                }
            }
        }
        Self {
            given: Some(given),
            ..patterns
        }
    }
}

/// Logs of servers that listen on IPv6 spell an IPv4 address as `::ffff:192.0.2.1`, and no entry does.
fn unmapped(range: IpNet) -> IpNet {
    let ip = range.addr().to_canonical();
    let length = range.prefix_len().checked_sub(96).filter(|_| ip.is_ipv4());
    length.map_or(range, |length| IpNet::new_assert(ip, length))
}

impl From<Patterns> for Vec<Pattern> {
    fn from(patterns: Patterns) -> Self {
        patterns.given.unwrap_or_default()
    }
}

/// Picks out relays: by id, by key, or by an address or CIDR range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Pattern {
    /// The same as a key, by its id, which is all that the document shows of a relay's.
    Id(Fingerprint),
    /// The relay with this identity key, or the relays of this family key.
    Key(PublicKey),
    /// Every relay with an address in this range.
    Range(IpNet),
}

impl FromStr for Pattern {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let range = text
            .parse()
            .or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        (range
            .map(Self::Range)
            .or_else(|_| text.parse().map(Self::Id))
            .or_else(|_| text.parse().map(Self::Key)))
        .map_err(|_| {
            FieldError::new(
                "a relay's id, an identity or family key, an address or a range such as 192.0.2.0/24",
                text,
            )
        })
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => id.fmt(f),
            Self::Key(key) => key.fmt(f),
            Self::Range(range) => range.fmt(f),
        }
    }
}

impl TryFrom<String> for Pattern {
    type Error = FieldError;

    fn try_from(text: String) -> Result<Self, FieldError> {
        text.parse()
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        pattern.to_string()
    }
}
