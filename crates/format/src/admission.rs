//! The rules on a descriptor's date and addresses.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use crate::{Body, Descriptor, Network, Profile, Timestamp};

/// How far a descriptor's date may be from an authority's clock, either way.
pub const MAX_DATE_ERROR: Duration = Duration::from_secs(2 * 3600);

/// The network parameter that limits entries on an IPv4 address, and its default.
pub const PER_IPV4: (&str, u32) = ("max-per-ipv4", 8);

/// The network parameter that limits entries on an IPv6 /64, and its default.
pub const PER_IPV6_64: (&str, u32) = ("max-per-ipv6-64", 512);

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
    match descriptor
        .profile
        .addresses()
        .find(|address| !may_dial(*address, network))
    {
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

pub(crate) fn is_public(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let special = matches!(
                ip.octets(),
                [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]
            );
            !(special
                || ip.is_private()
                || ip.is_loopback()
                || ip.is_link_local()
                || ip.is_documentation())
        }
        // Global unicast, less protocol assignments, documentation and 6to4.
        IpAddr::V6(ip) => match ip.segments() {
            [0x2001, ..0x200 | 0xdb8, ..] | [0x2002, ..] | [0x3fff, ..0x1000, ..] => false,
            [first, ..] => (0x2000..0x4000).contains(&first),
        },
    }
}

/// Counts entries on each IPv4 address and IPv6 /64 against the limits.
#[derive(Clone, Debug)]
pub struct Crowding {
    per_ipv4: u32,
    per_ipv6_64: u32,
    counts: HashMap<IpAddr, u32>,
}

impl Crowding {
    /// No entries yet, and the limits of this document. A test network has none unless it sets them.
    pub fn new(network: &Network, limits: Option<&Body>) -> Self {
        let limit = |(name, default): (&str, u32)| {
            let default = if network.is_test() { u32::MAX } else { default };
            limits.and_then(|body| body.param(name)).unwrap_or(default)
        };
        Self {
            per_ipv4: limit(PER_IPV4),
            per_ipv6_64: limit(PER_IPV6_64),
            counts: HashMap::new(),
        }
    }

    /// Counts one more entry, unless one of its addresses is full.
    pub fn add(&mut self, profile: &Profile) -> Result<(), AdmissionError> {
        self.check_move(None, profile).map(|()| self.count(profile))
    }

    /// Counts one more entry, whatever the limits.
    pub fn count(&mut self, profile: &Profile) {
        for address in profile.addresses() {
            if self.limit(address) != u32::MAX {
                *self.counts.entry(Self::place(address)).or_default() += 1;
            }
        }
    }

    /// Whether there is room on each address of `new` that `old` didn't already have.
    pub fn check_move(&self, old: Option<&Profile>, new: &Profile) -> Result<(), AdmissionError> {
        for address in new.addresses() {
            let (place, limit) = (Self::place(address), self.limit(address));
            let stays = old.is_some_and(|old| old.addresses().any(|had| Self::place(had) == place));
            if !stays && self.counts.get(&place).is_some_and(|count| *count >= limit) {
                return Err(AdmissionError::Crowded {
                    address: address.ip(),
                    limit,
                });
            }
        }
        Ok(())
    }

    /// Whether two profiles count against the same limits.
    pub fn same_places(a: &Profile, b: &Profile) -> bool {
        a.addresses()
            .map(Self::place)
            .eq(b.addresses().map(Self::place))
    }

    fn limit(&self, address: SocketAddr) -> u32 {
        if address.is_ipv4() {
            self.per_ipv4
        } else {
            self.per_ipv6_64
        }
    }

    /// What an address counts as: itself, or its IPv6 /64.
    pub fn place(address: SocketAddr) -> IpAddr {
        match address.ip() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        }
    }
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
