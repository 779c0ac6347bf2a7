//! The servers that a download may choose from.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{LeanBody, Network, PublicKey, admission};
use lanternway_net::Endpoint;
use lanternway_net::seal::Hint;
use rand::RngExt;

/// Draws that may hit an unwanted server before the table is searched instead.
const MAX_DRAWS: usize = 16;

/// How to reach one server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Server {
    /// Where it listens.
    pub endpoint: Endpoint,
    /// Its IPv6 address, for a client that can't reach the first.
    pub second: Option<SocketAddr>,
    /// The key that requests to it are sealed to.
    pub key: Option<PublicKey>,
}

/// Listed caches with their capacities, fallbacks and authorities. Any number of downloads can
/// share one, and choosing from it takes logarithmic time.
#[derive(Clone, Debug, Default)]
pub struct Caches {
    pub(super) listed: Table,
    pub(super) fallbacks: Table,
    pub(super) authorities: Table,
    /// Decides which hinted addresses may be dialled. Without it, none.
    network: Option<Arc<Network>>,
}

impl Caches {
    /// What a client knows from the network file and, unless it is cold, its newest document.
    pub fn new(network: &Arc<Network>, newest: Option<&LeanBody>) -> Self {
        let entries = newest.iter().flat_map(|body| body.caches());
        let listed = entries
            .filter(|entry| entry.is_usable())
            .filter_map(|entry| {
                let mut addresses = entry.addresses();
                let hint = Hint {
                    address: addresses.next()?,
                    second: addresses.next(),
                    key: Some(entry.onion_key).filter(|key| key.0 != [0; 32]),
                };
                Some((hint, entry.weight))
            });
        let mut authorities: Vec<_> = network.founders().members().iter().collect();
        for handover in newest.iter().flat_map(|body| &body.handovers) {
            if let Some(member) = authorities.get_mut(handover.seat.index()) {
                *member = &handover.member;
            }
        }
        Self {
            listed: Table::default(),
            fallbacks: Table::of_urls(network, network.fallbacks()),
            authorities: Table::of_urls(network, authorities.iter().map(|member| &member.url)),
            network: Some(network.clone()),
        }
        .with_listed(listed)
    }

    /// The same, with these caches and capacities in place of a document's.
    #[must_use]
    pub fn with_listed(mut self, listed: impl IntoIterator<Item = (Hint, u32)>) -> Self {
        let listed = listed.into_iter();
        let allowed = listed.filter_map(|(hint, capacity)| Some((self.admit(&hint)?, capacity)));
        self.listed = Table::new(allowed);
        self
    }

    /// One server and no other: its hints are ignored. Its key is used if it is known here.
    #[must_use]
    pub fn only(&self, endpoint: &Endpoint) -> Self {
        Self {
            fallbacks: Table::new([(self.describe(endpoint), 1)]),
            ..Self::default()
        }
    }

    /// The network file's key for a server comes first: a listed cache can't change it. Without one
    /// the list's will do, since a cache is listed as running only if it answers at its address.
    pub(super) fn describe(&self, endpoint: &Endpoint) -> Server {
        let tables = [&self.fallbacks, &self.authorities, &self.listed];
        let known = || tables.iter().filter_map(|table| table.get(endpoint));
        Server {
            endpoint: endpoint.clone(),
            second: known().find_map(|server| server.second),
            key: known().find_map(|server| server.key),
        }
    }

    /// Whether the network file names this server.
    pub(super) fn is_witness(&self, server: &Endpoint) -> bool {
        self.fallbacks.get(server).is_some() || self.authorities.get(server).is_some()
    }

    pub(super) fn is_one_server(&self) -> bool {
        self.network.is_none()
    }

    /// The server that a document or another server names, if a client may dial it.
    pub(super) fn admit(&self, hint: &Hint) -> Option<Server> {
        let network = self.network.as_ref()?;
        let may_dial = |address: &SocketAddr| admission::may_dial(*address, network);
        Some(Server {
            endpoint: Some(hint.address).filter(may_dial)?.into(),
            second: hint.second.filter(may_dial),
            key: hint.key,
        })
    }
}

/// Servers, each with the sum of the weights up to and including its own.
#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    rows: Vec<(Server, u64)>,
    by_endpoint: HashMap<Endpoint, usize>,
}

impl Table {
    fn new(servers: impl IntoIterator<Item = (Server, u32)>) -> Self {
        let rows = servers.into_iter().scan(0, |sum, (server, weight)| {
            *sum += u64::from(weight.max(1));
            Some((server, *sum))
        });
        let rows: Vec<_> = rows.collect();
        let endpoints = rows.iter().map(|(server, _)| server.endpoint.clone());
        Self {
            by_endpoint: endpoints.zip(0..).collect(),
            rows,
        }
    }

    fn of_urls<'a>(network: &Network, urls: impl IntoIterator<Item = &'a String>) -> Self {
        Self::new(urls.into_iter().filter_map(|url| {
            let endpoint = url
                .parse()
                .inspect_err(|error| tracing::warn!("skipping a server: {error}"));
            let server = Server {
                endpoint: endpoint.ok()?,
                second: None,
                key: network.sealing_key(url),
            };
            Some((server, 1))
        }))
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&self, endpoint: &Endpoint) -> Option<&Server> {
        Some(&self.rows[*self.by_endpoint.get(endpoint)?].0)
    }

    /// A server that `allowed` accepts, by weight.
    pub fn draw(
        &self,
        rng: &mut impl RngExt,
        allowed: impl Fn(&Endpoint) -> bool,
    ) -> Option<Endpoint> {
        let total = self.rows.last()?.1;
        let start = rng.random_range(..self.rows.len());
        let draws = (0..MAX_DRAWS).map(|_| {
            let point = rng.random_range(..total);
            self.rows.partition_point(|(_, sum)| *sum <= point)
        });
        let rows = draws.chain(start..self.rows.len()).chain(0..start);
        let mut endpoints = rows.map(|row| &self.rows[row].0.endpoint);
        endpoints.find(|endpoint| allowed(endpoint)).cloned()
    }
}
