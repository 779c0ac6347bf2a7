//! The ranges of addresses that limits go by. Keys are free, and addresses aren't.

use std::{
    fmt,
    hash::{Hash, Hasher},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

/// How much of the address space counts as one party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Width {
    /// One IPv4 address, or an IPv6 /64.
    Host,
    /// An IPv4 /24 or IPv6 /48.
    Narrow,
    /// An IPv4 /16 or IPv6 /32.
    Wide,
}

/// A range of addresses. Spelled `192.0.2.0/24`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix {
    first: IpAddr,
    width: Width,
}

impl Prefix {
    /// The range of this width that holds an address.
    pub fn of(address: IpAddr, width: Width) -> Self {
        let spare = spare_bits(address, width);
        let first = match address {
            IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() >> spare << spare).into(),
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> spare << spare).into(),
        };
        Self { first, width }
    }

    /// The narrow and the wide range that hold an address.
    pub fn budgeted(address: IpAddr) -> [Self; 2] {
        [Width::Narrow, Width::Wide].map(|width| Self::of(address, width))
    }

    /// Its width.
    pub fn width(self) -> Width {
        self.width
    }

    /// Its first address, and how many leading bits all of its addresses share.
    pub fn span(self) -> (IpAddr, u32) {
        let bits = if self.first.is_ipv4() { 32 } else { 128 };
        (self.first, bits - spare_bits(self.first, self.width))
    }
}

impl Hash for Prefix {
    /// One word holds any prefix's address. A round hashes a few prefixes for each entry.
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(match self.first {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        });
    }
}

fn spare_bits(address: IpAddr, width: Width) -> u32 {
    let (ipv4, ipv6) = match width {
        Width::Host => (0, 64),
        Width::Narrow => (8, 80),
        Width::Wide => (16, 96),
    };
    if address.is_ipv4() { ipv4 } else { ipv6 }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, length) = self.span();
        write!(f, "{first}/{length}")
    }
}
