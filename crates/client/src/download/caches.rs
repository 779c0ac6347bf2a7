//! The servers that a download may choose from.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{LeanBody, Network, admission};
use rand::Rng;

use lanternway_net::Endpoint;

/// Draws that may hit an unwanted server before the table is searched instead.
const MAX_DRAWS: usize = 16;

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
        let entries = newest
            .iter()
            .flat_map(|body| body.caches())
            .filter(|entry| entry.is_usable());
        let listed = entries.filter_map(|entry| Some((entry.address()?, entry.weight)));
        let mut authorities: Vec<_> = network.founders().members().iter().collect();
        for handover in newest.iter().flat_map(|body| &body.handovers) {
            if let Some(member) = authorities.get_mut(handover.seat.index()) {
                *member = &handover.member;
            }
        }
        Self {
            listed: Table::default(),
            fallbacks: Table::of_urls(network.fallbacks()),
            authorities: Table::of_urls(authorities.iter().map(|member| &member.url)),
            network: Some(network.clone()),
        }
        .with_listed(listed)
    }

    /// The same, with these addresses and capacities in place of a document's caches.
    #[must_use]
    pub fn with_listed(mut self, listed: impl IntoIterator<Item = (SocketAddr, u32)>) -> Self {
        let allowed = listed
            .into_iter()
            .filter(|(address, _)| self.may_dial(*address));
        self.listed = Table::new(allowed.map(|(address, capacity)| (address.into(), capacity)));
        self
    }

    /// One server and no other: its hints are ignored.
    pub fn only(server: Endpoint) -> Self {
        Self {
            fallbacks: Table::new([(server, 1)]),
            ..Self::default()
        }
    }

    /// A few listed caches by capacity, then a few fallbacks, then a few authorities.
    pub(crate) fn some_of_each(&self) -> Vec<Endpoint> {
        let mut servers = Vec::new();
        for table in [&self.listed, &self.fallbacks, &self.authorities] {
            for _ in 0..3 {
                servers.extend(table.draw(&mut rand::rng(), |server| !servers.contains(server)));
            }
        }
        servers
    }

    pub(super) fn allows_hints(&self) -> bool {
        self.network.is_some()
    }

    pub(super) fn may_dial(&self, address: SocketAddr) -> bool {
        self.network
            .as_ref()
            .is_some_and(|network| admission::may_dial(address, network))
    }
}

/// Servers, each with the sum of the weights up to and including its own.
#[derive(Clone, Debug, Default)]
pub(super) struct Table(Vec<(Endpoint, u64)>);

impl Table {
    fn new(servers: impl IntoIterator<Item = (Endpoint, u32)>) -> Self {
        let rows = servers.into_iter().scan(0, |sum, (server, weight)| {
            *sum += u64::from(weight.max(1));
            Some((server, *sum))
        });
        Self(rows.collect())
    }

    fn of_urls<'a>(urls: impl IntoIterator<Item = &'a String>) -> Self {
        Self::new(urls.into_iter().filter_map(|url| {
            let server = url
                .parse()
                .inspect_err(|error| tracing::warn!("skipping a server: {error}"));
            Some((server.ok()?, 1))
        }))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A server that `allowed` accepts, by weight.
    pub fn draw(
        &self,
        rng: &mut impl Rng,
        allowed: impl Fn(&Endpoint) -> bool,
    ) -> Option<Endpoint> {
        let total = self.0.last()?.1;
        let start = rng.random_range(..self.0.len());
        let draws = (0..MAX_DRAWS).map(|_| {
            let point = rng.random_range(..total);
            self.0.partition_point(|(_, sum)| *sum <= point)
        });
        let mut servers = draws
            .chain(start..self.0.len())
            .chain(0..start)
            .map(|row| &self.0[row].0);
        servers.find(|server| allowed(server)).cloned()
    }
}
