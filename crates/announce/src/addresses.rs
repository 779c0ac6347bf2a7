//! From the names that an operator gives to the addresses that are announced.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use dns_lookup::{AddrFamily, AddrInfoHints, LookupErrorKind};
use lanternway_format::{Network, admission};
use lanternway_net::{Endpoint, Host};

use crate::Description;
use crate::description::set_addresses;

const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(60);

/// At most one IPv4 and one IPv6 address, and the names that they come from.
#[derive(Clone, Debug)]
pub struct Addresses {
    network: Arc<Network>,
    /// Each with what it last gave.
    names: Vec<(Endpoint, Vec<SocketAddr>)>,
    current: Vec<SocketAddr>,
}

/// Why there is nothing to announce.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum AddressError {
    #[error("cannot resolve {endpoint}: {cause}")]
    Resolve {
        endpoint: Endpoint,
        cause: io::Error,
    },
    #[error("an entry has one address of each IP version, and {0} and {1} are of the same")]
    SameVersion(SocketAddr, SocketAddr),
    #[error(transparent)]
    Refused(#[from] admission::AdmissionError),
}

impl Addresses {
    /// Looks the names up. One name may give an address of each IP version.
    pub async fn resolve(
        network: Arc<Network>,
        endpoints: Vec<Endpoint>,
    ) -> Result<Self, AddressError> {
        let mut addresses = Self {
            network,
            names: endpoints.into_iter().map(|it| (it, Vec::new())).collect(),
            current: Vec::new(),
        };
        addresses.look_up(&system_lookup).await?;
        addresses.current = addresses.joined()?;
        Ok(addresses)
    }

    /// Looks names up again that have just failed, until they give addresses that may be announced.
    pub async fn await_usable(network: Arc<Network>, endpoints: Vec<Endpoint>) -> Self {
        loop {
            await_next_lookup(&network).await;
            if let Ok(found) = Self::resolve(network.clone(), endpoints.clone()).await {
                return found;
            }
        }
    }

    /// The addresses, IPv4 first.
    pub fn current(&self) -> &[SocketAddr] {
        &self.current
    }

    /// Moves the description whenever a name moves. While a name fails, its last address stays.
    pub async fn follow(self, description: &Description) -> Infallible {
        self.follow_with(description, system_lookup).await
    }

    async fn follow_with<F: Future<Output = Found>>(
        mut self,
        description: &Description,
        lookup: impl Fn((Endpoint, Vec<SocketAddr>)) -> F,
    ) -> Infallible {
        let mut is_failing = false;
        loop {
            await_next_lookup(&self.network).await;
            let looked_up = self.look_up(&lookup).await;
            let found = self.joined();
            if let Some(found) = found.as_ref().ok().filter(|found| **found != self.current) {
                tracing::info!("the address has moved from {:?} to {found:?}", self.current);
                description.edit(|descriptor| set_addresses(&mut descriptor.profile, found));
                self.current.clone_from(found);
            }
            let error = looked_up.and(found).err();
            if let Some(error) = error.as_ref().filter(|_| !is_failing) {
                tracing::warn!("{error}; still announcing {:?}", self.current);
            }
            is_failing = error.is_some();
        }
    }

    /// Looks each name up, and gives the first failure. A name that fails keeps what it gave last.
    async fn look_up<F: Future<Output = Found>>(
        &mut self,
        lookup: &impl Fn((Endpoint, Vec<SocketAddr>)) -> F,
    ) -> Result<(), AddressError> {
        let mut outcome = Ok(());
        for (endpoint, last) in &mut self.names {
            let found = lookup((endpoint.clone(), last.clone()))
                .await
                .map_err(|cause| {
                    let endpoint = endpoint.clone();
                    AddressError::Resolve { endpoint, cause }
                });
            let chosen = found.and_then(|found| choose(found, &self.current, &self.network));
            outcome = outcome.and(chosen.map(|chosen| *last = chosen));
        }
        outcome
    }

    /// What all the names have given.
    fn joined(&self) -> Result<Vec<SocketAddr>, AddressError> {
        let mut chosen = Vec::from_iter(self.names.iter().flat_map(|(_, last)| last).copied());
        chosen.sort();
        chosen.dedup();
        match chosen
            .windows(2)
            .find(|pair| pair[0].is_ipv4() == pair[1].is_ipv4())
        {
            Some(pair) => Err(AddressError::SameVersion(pair[0], pair[1])),
            None if chosen.is_empty() => Err(admission::AdmissionError::NoAddress.into()),
            None => Ok(chosen),
        }
    }
}

async fn await_next_lookup(network: &Network) {
    tokio::time::sleep((network.schedule().length / 4).min(MAX_LOOKUP_INTERVAL)).await;
}

/// One address of each IP version, of those that a name has.
fn choose(
    mut found: Vec<SocketAddr>,
    current: &[SocketAddr],
    network: &Network,
) -> Result<Vec<SocketAddr>, AddressError> {
    let may_dial = |address: &SocketAddr| admission::may_dial(*address, network);
    if let Some(&first) = found.first()
        && !found.iter().any(may_dial)
    {
        return Err(admission::AdmissionError::Address(first).into());
    }
    found.retain(may_dial);
    // Prefer the address already in use, so that a name's records can come in any order.
    found.sort_by_key(|each| (each.is_ipv6(), !current.contains(each), *each));
    found.dedup_by_key(|each| each.is_ipv6());
    Ok(found)
}

type Found = io::Result<Vec<SocketAddr>>;

/// A name's addresses, given what it gave last.
async fn system_lookup((endpoint, last): (Endpoint, Vec<SocketAddr>)) -> Found {
    let found = endpoint.look_up().await?;
    let Host::Name(name) = endpoint.host else {
        return Ok(found);
    };
    let complete = move || with_unanswered(found, &last, |old| is_denied(&name, old));
    Ok(tokio::task::spawn_blocking(complete).await?)
}

/// A lookup asks for each IP version, and succeeds if either gets an answer. So a version that it lacks
/// keeps its `last` address, until the name server denies that there is one.
fn with_unanswered(
    mut found: Vec<SocketAddr>,
    last: &[SocketAddr],
    is_denied: impl Fn(SocketAddr) -> bool,
) -> Vec<SocketAddr> {
    for &old in last {
        if found.iter().all(|new| new.is_ipv4() != old.is_ipv4()) && !is_denied(old) {
            found.push(old);
        }
    }
    found
}

/// Whether the name is said to have no address of this one's version.
fn is_denied(name: &str, like: SocketAddr) -> bool {
    let family = if like.is_ipv4() {
        AddrFamily::Inet
    } else {
        AddrFamily::Inet6
    };
    let hints = AddrInfoHints {
        address: family.into(),
        ..AddrInfoHints::default()
    };
    dns_lookup::getaddrinfo(Some(name), None, Some(hints))
        .is_err_and(|it| matches!(it.kind(), LookupErrorKind::NoName | LookupErrorKind::NoData))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use lanternway_format::testing;

    use super::*;

    #[test]
    fn an_ip_version_is_dropped_only_when_the_name_server_denies_it() {
        let [four, six, moved] =
            ["127.0.0.1:1", "[::1]:1", "[::2]:1"].map(|it| it.parse().unwrap());
        assert_eq!(
            with_unanswered(vec![moved], &[four, six], |_| false),
            [moved, four]
        );
        assert_eq!(
            with_unanswered(vec![moved], &[four, six], |_| true),
            [moved]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_is_followed_when_it_moves_and_only_then() {
        let period = Duration::from_secs(60);
        let network = testing::TestNetwork::new(lanternway_net::system_time(), period).network;
        let first = vec!["127.0.0.5:9".parse().unwrap()];
        let addresses = Addresses::resolve(network, first).await.unwrap();
        let description = Description::from(testing::descriptor(0, lanternway_net::system_time()));
        description.edit(|descriptor| set_addresses(&mut descriptor.profile, addresses.current()));
        let records = Cell::new("");
        let lookup = |_| {
            let found = records
                .get()
                .split(' ')
                .map(|each| each.parse().map_err(io::Error::other));
            ready(found.collect())
        };
        let steps = async {
            for (answer, announced) in [
                ("127.0.0.2:9 127.0.0.5:9", "[127.0.0.5:9]"),
                ("no answer", "[127.0.0.5:9]"),
                ("0.0.0.0:9", "[127.0.0.5:9]"),
                ("[::1]:9 127.0.0.2:9", "[127.0.0.2:9, [::1]:9]"),
                ("[::1]:9", "[[::1]:9]"),
            ] {
                records.set(answer);
                tokio::time::sleep(period).await;
                let now: Vec<_> = description.get().profile.addresses().collect();
                assert_eq!(format!("{now:?}"), announced, "{answer}");
            }
        };
        tokio::select! {
            never = addresses.follow_with(&description, lookup) => match never {},
            () = steps => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_that_fails_keeps_its_address_and_hides_no_move_of_the_other() {
        let (period, now) = (Duration::from_secs(60), lanternway_net::system_time());
        let network = testing::TestNetwork::new(now, period).network;
        let names = ["[::1]:6", "127.0.0.5:4"].map(|it| it.parse().unwrap());
        let addresses = Addresses::resolve(network, names.into()).await.unwrap();
        let description = Description::from(testing::descriptor(0, now));
        let lookup = |(name, _): (Endpoint, _)| {
            ready(match name.port {
                4 => Ok(vec!["127.0.0.2:4".parse().unwrap()]),
                _ => Err(io::Error::other("no record")),
            })
        };
        let _ = tokio::time::timeout(period, addresses.follow_with(&description, lookup)).await;
        let announced: Vec<_> = description.get().profile.addresses().collect();
        assert_eq!(format!("{announced:?}"), "[127.0.0.2:4, [::1]:6]");
    }
}
