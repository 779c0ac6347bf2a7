//! The rules on a descriptor's date, addresses and rank.

mod departures;
pub mod params;
mod prefix;

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

pub use crate::address::is_public;
use crate::{Body, Descriptor, Network, Profile, Standing, Timestamp};
pub use departures::{Bar, Departures, Edition, Left};
use params::{PER_IPV4, PER_IPV6_64, Rules, UNLIMITED};
pub use prefix::{Prefix, Width};

/// How far a descriptor's date may be from an authority's clock, either way.
pub const MAX_DATE_ERROR: Duration = Duration::from_secs(2 * 3600);

/// Checks what needs no list: the date and the class of each address.
pub fn check(
    descriptor: &Descriptor,
    network: &Network,
    now: Timestamp,
) -> Result<(), AdmissionError> {
    let published = descriptor.published;
    if now.since(published).max(published.since(now)) > MAX_DATE_ERROR {
        return Err(AdmissionError::Date { published, now });
    }
    descriptor
        .profile
        .address()
        .ok_or(AdmissionError::NoAddress)?;
    // Real relays have tunnels as their second address. One is never dialled, so never listed,
    // and that is no reason to refuse the first. Any other unfit address is the operator's slip.
    let tunnel = descriptor
        .profile
        .second_address()
        .filter(|second| matches!(second.ip().segments(), [0x2001, 0, ..] | [0x2002, ..]));
    let is_unfit = |address: &SocketAddr| {
        !may_dial(*address, network) && Some(*address) != tunnel.map(SocketAddr::V6)
    };
    match descriptor.profile.addresses().find(is_unfit) {
        Some(address) => Err(AdmissionError::Address(address)),
        None => Ok(()),
    }
}

/// Whether anyone may connect to this address on a stranger's word: it is public, or this is a
/// test network.
pub fn may_dial(address: SocketAddr, network: &Network) -> bool {
    let ip = address.ip();
    address.port() != 0
        && !ip.is_unspecified()
        && !ip.is_multicast()
        && (network.is_test() || is_public(ip))
}

impl Profile {
    /// The ranges that pay for it: those of the address on which it is admitted.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> + use<> {
        let address = self.address().into_iter();
        address.flat_map(|address| Prefix::budgeted(address.ip()))
    }

    /// A retirement outranks every revision, or a thief could take the last one first.
    pub const RETIRED_RANK: u64 = u64::MAX;

    /// Of one key's descriptors, the one of the highest rank wins.
    pub fn rank(&self) -> u64 {
        match self.standing {
            Standing::Retired => Self::RETIRED_RANK,
            Standing::Active | Standing::Leaving => self.revision.into(),
        }
    }
}

impl Body {
    /// Whether it already shows this profile's rank or a higher one, so that an upload of the
    /// profile changes nothing.
    pub fn supersedes(&self, profile: &Profile) -> bool {
        self.shows_rank(profile.identity.id(), profile.rank())
    }

    /// [`supersedes`](Self::supersedes), for a profile of this key and [rank](Profile::rank).
    pub fn shows_rank(&self, id: crate::Fingerprint, rank: u64) -> bool {
        (self.find(id)).is_some_and(|entry| entry.profile.rank() >= rank)
            || self.retired.contains_key(&id)
    }
}

/// Counts entries on each IPv4 address and IPv6 /64 against the limits.
#[derive(Clone, Debug)]
pub struct Crowding {
    per_ipv4: u32,
    per_ipv6_64: u32,
    counts: HashMap<Prefix, u32>,
}

impl Crowding {
    /// No entries yet.
    pub fn new(rules: &Rules) -> Self {
        Self {
            per_ipv4: rules.get(PER_IPV4),
            per_ipv6_64: rules.get(PER_IPV6_64),
            counts: HashMap::new(),
        }
    }

    /// Counts one more entry at an address, unless that is full.
    pub fn add(&mut self, address: Option<SocketAddr>) -> Result<(), AdmissionError> {
        self.check(address).map(|()| self.count(address))
    }

    /// Counts one more entry at an address, whatever the limits.
    pub fn count(&mut self, address: Option<SocketAddr>) {
        if let Some(address) = address.filter(|address| self.limit(*address) != UNLIMITED) {
            *self.counts.entry(host(address)).or_default() += 1;
        }
    }

    /// Whether there is room at an address.
    pub fn check(&self, address: Option<SocketAddr>) -> Result<(), AdmissionError> {
        let address = address.ok_or(AdmissionError::NoAddress)?;
        let limit = self.limit(address);
        match self.counts.get(&host(address)) {
            Some(count) if *count >= limit => Err(AdmissionError::Crowded {
                address: address.ip(),
                limit,
            }),
            _ => Ok(()),
        }
    }

    /// Whether more have been counted at an address than it has room for.
    pub fn is_exceeded(&self, address: SocketAddr) -> bool {
        (self.counts.get(&host(address))).is_some_and(|count| *count > self.limit(address))
    }

    /// Whether two profiles' first addresses count against the same limit.
    pub fn same_host(a: &Profile, b: &Profile) -> bool {
        a.address().map(host) == b.address().map(host)
    }

    fn limit(&self, address: SocketAddr) -> u32 {
        if address.is_ipv4() {
            self.per_ipv4
        } else {
            self.per_ipv6_64
        }
    }
}

fn host(address: SocketAddr) -> Prefix {
    Prefix::of(address.ip(), Width::Host)
}

/// Why a well-signed descriptor is not admitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum AdmissionError {
    #[error(
        "the descriptor is dated {published}, more than 2 hours from the authority's clock, {now}"
    )]
    Date {
        published: Timestamp,
        now: Timestamp,
    },
    #[error("the descriptor has no address")]
    NoAddress,
    #[error("{0} is not a public address and port")]
    Address(SocketAddr),
    #[error("{address} already has its limit of {limit} relays")]
    Crowded { address: IpAddr, limit: u32 },
}
