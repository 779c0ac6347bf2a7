//! Which relays a program can connect to.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::LeanEntry;

/// The addresses that a program can connect to, and so start a path at. By default, all of them.
///
/// ```
/// use lanternway_client::{Family, Reach};
///
/// let reach = Reach::default().family(Family::Ipv6).ports([80, 443]);
/// assert!(reach.allows("[2001:db8::1]:443".parse().unwrap()));
/// assert!(!reach.allows("192.0.2.1:443".parse().unwrap()));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct Reach {
    family: Option<Family>,
    ports: Option<Arc<[u16]>>,
}

/// A kind of address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Family {
    Ipv4,
    Ipv6,
}

impl Reach {
    /// Only addresses of this family.
    pub fn family(self, family: Family) -> Self {
        let family = Some(family);
        Self { family, ..self }
    }

    /// Only these ports.
    pub fn ports(self, ports: impl IntoIterator<Item = u16>) -> Self {
        let ports = Some(ports.into_iter().collect());
        Self { ports, ..self }
    }

    /// Whether the program can connect to this address.
    pub fn allows(&self, address: SocketAddr) -> bool {
        let is_ipv4 = |family| family == Family::Ipv4;
        (self.family).is_none_or(|family| is_ipv4(family) == address.is_ipv4())
            && (self.ports.as_ref()).is_none_or(|ports| ports.contains(&address.port()))
    }

    pub(crate) fn includes(&self, relay: &LeanEntry) -> bool {
        relay.addresses().any(|address| self.allows(address))
    }
}

impl Family {
    pub(crate) fn is_of(self, relay: &LeanEntry) -> bool {
        match self {
            Self::Ipv4 => relay.ipv4.is_some(),
            Self::Ipv6 => relay.ipv6.is_some(),
        }
    }
}
