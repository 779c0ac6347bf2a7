//! Reaches IPv4 addresses from a network that has only IPv6, through its translator (NAT64).
//!
//! Such a network's name servers give each IPv4 host an address under the translator's prefix. Most servers are listed
//! by address and not by name, so the prefix is learnt from a name whose addresses are known (RFC 7050).

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use crate::time::{Instant, timeout};
use crate::{Endpoint, Host};

const KNOWN_NAME: &str = "ipv4only.arpa";
const KNOWN_ADDRESSES: [Ipv4Addr; 2] =
    [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
/// Where an IPv4 address's bytes stand, under a prefix of each length (RFC 6052).
const PLACES: [[usize; 4]; 6] = [
    [12, 13, 14, 15],
    [9, 10, 11, 12],
    [7, 9, 10, 11],
    [6, 7, 9, 10],
    [5, 6, 7, 9],
    [4, 5, 6, 7],
];
/// How long a lookup's result is used. That covers most downloads, and a phone may then be on another network.
const MEMORY: Duration = Duration::from_secs(10);
/// A resolver repeats a lost question after 5 s. On a host with no network at all it fails at once.
const PATIENCE: Duration = Duration::from_secs(7);
/// A host may have an IPv4 address and a route that lead nowhere. Few working paths take this long to connect.
const HEAD_START: Duration = Duration::from_secs(1);

/// What a host knows of its network's translator.
#[derive(Debug, Default)]
pub struct Nat64(Mutex<Option<(Instant, Option<Prefix>)>>);

#[derive(Clone, Copy, Debug)]
struct Prefix {
    sample: Ipv6Addr,
    places: [usize; 4],
}

impl Nat64 {
    /// One that knows nothing yet.
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Makes `attempt` at `address`. If that finds no route, or is silent, it is also made through the translator.
    /// `look_up` gives a name's addresses, and is called only then.
    pub async fn reach<T, A, L>(
        &self,
        address: SocketAddr,
        look_up: impl FnOnce(Endpoint) -> L,
        attempt: impl Fn(SocketAddr) -> A,
    ) -> io::Result<T>
    where
        A: Future<Output = io::Result<T>>,
        L: Future<Output = io::Result<Vec<SocketAddr>>>,
    {
        if address.is_ipv6() {
            return attempt(address).await;
        }
        let mut direct = pin!(attempt(address));
        let mut translated = pin!(async {
            let address = self.translate(address, look_up).await?;
            Some(attempt(address).await)
        });
        let is_unrouted = |it: &io::Error| is_local(it) || it.kind() == ErrorKind::HostUnreachable;
        let result = match timeout(HEAD_START, &mut direct).await {
            Ok(result) => result,
            Err(_) => tokio::select! {
                biased;
                result = &mut direct => result,
                second = &mut translated => return match second {
                    Some(Ok(opened)) => Ok(opened),
                    _ => direct.await,
                },
            },
        };
        match result {
            Err(error) if is_unrouted(&error) => translated.await.unwrap_or(Err(error)),
            result => result,
        }
    }

    /// Where the translator has an IPv4 address, if there is a translator.
    pub(crate) async fn translate<L>(
        &self,
        address: SocketAddr,
        look_up: impl FnOnce(Endpoint) -> L,
    ) -> Option<SocketAddr>
    where
        L: Future<Output = io::Result<Vec<SocketAddr>>>,
    {
        let IpAddr::V4(ip) = address.ip() else {
            return None;
        };
        Some((self.prefix(look_up).await?.address_of(ip), address.port()).into())
    }

    async fn prefix<L>(&self, look_up: impl FnOnce(Endpoint) -> L) -> Option<Prefix>
    where
        L: Future<Output = io::Result<Vec<SocketAddr>>>,
    {
        let known = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, prefix)) = known().filter(|(at, _)| at.elapsed() < MEMORY) {
            return prefix;
        }
        let host = Host::Name(KNOWN_NAME.into());
        let found = timeout(PATIENCE, look_up(Endpoint { host, port: 0 })).await;
        let mut found = found.into_iter().flatten().flatten();
        let prefix = found.find_map(|it| Prefix::of(it.ip()));
        *known() = Some((Instant::now(), prefix));
        prefix
    }
}

/// Whether this host lacks a route or an address of that version, which says nothing of the server.
pub(crate) fn is_local(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NetworkUnreachable | ErrorKind::AddrNotAvailable
    )
}

impl Prefix {
    fn of(known: IpAddr) -> Option<Self> {
        let IpAddr::V6(sample) = known.to_canonical() else {
            return None;
        };
        let holds_known =
            |it: &[usize; 4]| KNOWN_ADDRESSES.contains(&it.map(|at| sample.octets()[at]).into());
        let places = PLACES.into_iter().find(holds_known)?;
        Some(Self { sample, places })
    }

    fn address_of(self, ip: Ipv4Addr) -> Ipv6Addr {
        let mut bytes = self.sample.octets();
        for (place, byte) in self.places.into_iter().zip(ip.octets()) {
            bytes[place] = byte;
        }
        bytes.into()
    }
}
