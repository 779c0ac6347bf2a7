//! The servers that a download may choose from.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{
    FallbackKeys, Handover, Introduction, LeanBody, LeanEntry, Network, Period, PublicKey,
    Schedule, Sealing, Seat, admission,
};
use lanternway_net::Endpoint;
use lanternway_net::seal::Hint;
use rand::RngExt;

/// Draws that may hit an unwanted server before the table is searched instead.
const MAX_DRAWS: usize = 16;
/// A network with this many fallbacks has witnesses enough, and an outage spares its authorities.
pub(crate) const FALLBACKS_ENOUGH: usize = 3;
/// What one question from each client of one cache takes of a core: 4,000 of them at 125 µs.
const WORK_FOR_A_CACHES_CLIENTS: Duration = Duration::from_millis(500);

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
    /// The witness that a listed address belongs to, where the network file spells it otherwise.
    aliases: HashMap<Endpoint, Endpoint>,
    /// The network file's key for each witness, which the list may have replaced.
    file_keys: HashMap<Endpoint, PublicKey>,
    /// What introductions are checked against: the network file, and the newest document's hand-overs.
    founding: Option<(Arc<Network>, Vec<Handover>)>,
    /// The period with whose list the guards drawn from these leave, in place of a guard's lifetime.
    pub(super) guards_until: Option<Period>,
    /// The period by the machine's own clock, if the client has said it.
    pub(super) machine_period: Option<Period>,
    /// Decides which hinted addresses may be dialled. Without it, none.
    network: Option<Arc<Network>>,
}

impl Caches {
    /// What a client knows from the network file and, unless it is cold, its newest document.
    pub fn new(network: &Arc<Network>, newest: Option<&LeanBody>) -> Self {
        let entries = Vec::from_iter(newest.iter().flat_map(|body| body.caches()));
        let named = network.fallbacks_with(newest);
        let fallbacks = (named.iter()).map(|(url, keys)| (url, fallback_key(newest, keys)));
        let witnesses = || fallbacks.clone().chain(authorities(network, newest));
        let handovers = newest.map_or_else(Vec::new, |body| body.handovers.clone());
        let mut caches = Self {
            fallbacks: Table::of_urls(fallbacks.clone()),
            authorities: Table::of_urls(authorities(network, newest)),
            founding: Some((network.clone(), handovers)),
            network: Some(network.clone()),
            ..Self::default()
        };
        for (url, key) in witnesses() {
            let Ok(witness) = url.parse::<Endpoint>() else {
                continue;
            };
            let id =
                (named.iter().find(|it| it.0 == *url)).and_then(|it| Some(it.1.identity?.id()));
            let is_its_own = |entry: &&&LeanEntry| {
                Some(entry.id) == id
                    || key.is_some() && key_of(entry) == key
                    || entry.addresses().any(|it| witness == it.into())
            };
            let addresses = entries
                .iter()
                .filter(is_its_own)
                .filter_map(|it| it.address());
            (caches.aliases).extend(addresses.map(|it| (it.into(), witness.clone())));
            (caches.file_keys).extend(network.sealing_key(url).map(|key| (witness, key)));
        }
        caches.with_listed(unambiguous(&entries))
    }

    /// The same, with these caches and capacities in place of a document's.
    #[must_use]
    pub fn with_listed(mut self, listed: impl IntoIterator<Item = (Hint, u32)>) -> Self {
        let listed = listed.into_iter();
        let allowed = listed.filter_map(|(hint, capacity)| Some((self.admit(&hint)?, capacity)));
        self.listed = Table::new(allowed);
        self
    }

    /// The same, but a guard that is drawn from these is kept only until a list of `period` is held.
    #[must_use]
    pub fn trusted_until(mut self, period: Period) -> Self {
        self.guards_until = Some(period);
        self
    }

    /// The same, for a machine whose clock is in this period. A list that is far ahead of it then ends no guard's time.
    #[must_use]
    pub fn by_clock_in(mut self, period: Period) -> Self {
        self.machine_period = Some(period);
        self
    }

    /// Whether some authority's key is known, so that the path can't speak for it.
    pub fn has_sealed_authority(&self) -> bool {
        (self.authorities.rows.iter()).any(|(server, _)| server.key.is_some())
    }

    /// How long the witnesses need to answer one question from every client. The listed caches tell how many those are.
    pub fn witnesses_turn(&self) -> Duration {
        let fallbacks = self.fallbacks.len();
        let witnesses =
            fallbacks + self.authorities.len() * usize::from(fallbacks < FALLBACKS_ENOUGH);
        WORK_FOR_A_CACHES_CLIENTS * self.listed.len() as u32 / witnesses.max(1) as u32
    }

    /// Whether both know the authorities by the same addresses and keys.
    pub fn has_same_authorities(&self, other: &Self) -> bool {
        self.authorities.rows == other.authorities.rows
    }

    /// One server and no other: its hints are ignored. Its key is used if it is known here.
    #[must_use]
    pub fn only(&self, endpoint: &Endpoint) -> Self {
        self.only_these(std::slice::from_ref(endpoint))
    }

    /// The same for any number of servers, each of which the user chose.
    #[must_use]
    pub fn only_these(&self, endpoints: &[Endpoint]) -> Self {
        Self {
            fallbacks: Table::new(endpoints.iter().map(|it| (self.describe(it), 1))),
            file_keys: self.file_keys.clone(),
            founding: self.founding.clone(),
            ..Self::default()
        }
    }

    /// The authorities and no other, each asked as readily as a fallback. None may introduce a key.
    #[must_use]
    pub fn authorities_only(&self) -> Self {
        Self {
            fallbacks: self.authorities.clone(),
            ..Self::default()
        }
    }

    /// A fallback's or an authority's key comes first: a cache listed at its address can't change it.
    /// Without one the list's will do, since a cache is listed as running only if it answers at its address.
    pub fn describe(&self, endpoint: &Endpoint) -> Server {
        let tables = [&self.fallbacks, &self.authorities, &self.listed];
        let known = || tables.iter().filter_map(|table| table.get(endpoint));
        Server {
            endpoint: endpoint.clone(),
            second: known().find_map(|server| server.second),
            key: known().find_map(|server| server.key),
        }
    }

    /// One name for all of a server's addresses, so that it is never its own second source.
    pub(super) fn name_of<'a>(&'a self, server: &'a Endpoint) -> &'a Endpoint {
        let alias = self.aliases.get(server);
        alias.filter(|_| !self.is_witness(server)).unwrap_or(server)
    }

    /// Whether the path would learn something of a client that names `held` to this server.
    ///
    /// It can steer a client to a server without a key, by blocking the others. The period then marks
    /// any client but one that is as up to date as all the rest. Where the network has no keys, or
    /// the user chose the server, plain text is what was asked for.
    pub fn would_expose(&self, server: &Server, held: Period, wanted: Period) -> bool {
        let expects_keys = !self.file_keys.is_empty() && !self.is_one_server();
        expects_keys && server.key.is_none() && held.next() < wanted
    }

    pub(super) fn file_key(&self, server: &Endpoint) -> Option<PublicKey> {
        self.file_keys.get(server).copied()
    }

    /// Whether a client without a list would ask this server, and in plain text.
    pub(super) fn is_keyless_without_list(&self, server: &Endpoint) -> bool {
        self.founding.as_ref().is_some_and(|(network, _)| {
            let founders = network.founders().members().iter().map(|it| &it.url);
            let mut urls = network.fallbacks().iter().chain(founders);
            let url = urls.find(|url| url.parse::<Endpoint>().is_ok_and(|it| it == *server));
            url.map_or(self.is_one_server(), |url| {
                network.sealing_key(url).is_none()
            })
        })
    }

    /// The key in an introduction, if that is good and from the authority at this very address.
    pub(super) fn introduced_key(
        &self,
        server: &Endpoint,
        introduction: &Introduction,
    ) -> Option<PublicKey> {
        let (network, recorded) = self.founding.as_ref()?;
        let (member, key) = introduction.verify(network, recorded)?;
        (member.url.parse::<Endpoint>().ok()? == *server).then_some(key)
    }

    /// Whether this is a fallback or an authority.
    pub(super) fn is_witness(&self, server: &Endpoint) -> bool {
        self.fallbacks.get(server).is_some() || self.authorities.get(server).is_some()
    }

    pub(super) fn is_authority(&self, server: &Endpoint) -> bool {
        self.authorities.get(server).is_some()
    }

    /// How many authorities may lie.
    pub(super) fn liars(&self) -> Option<usize> {
        Some(self.network.as_ref()?.founders().liars())
    }

    pub(super) fn schedule(&self) -> Option<&Schedule> {
        Some(self.network.as_ref()?.schedule())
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

fn key_of(entry: &LeanEntry) -> Option<PublicKey> {
    Some(entry.onion_key).filter(|key| *key != PublicKey::default())
}

/// The usable caches and their capacities. Whoever shares a cache's host can list a second entry at
/// its address, and must not unseal its requests or have them sealed to another key. So an entry
/// without a key yields to any that has one, and an address that runs under two keys isn't used.
fn unambiguous(entries: &[&LeanEntry]) -> Vec<(Hint, u32)> {
    let mut sharers = HashMap::<_, Vec<&LeanEntry>>::new();
    for entry in entries.iter().filter(|it| key_of(it).is_some()) {
        sharers.entry(entry.address()).or_default().push(entry);
    }
    let is_contested = |entry: &LeanEntry| {
        let mut others = sharers.get(&entry.address()).into_iter().flatten();
        others.any(|it| key_of(entry).is_none_or(|key| it.is_usable() && it.onion_key != key))
    };
    let usable = (entries.iter()).filter(|it| it.is_usable() && !is_contested(it));
    let listed = usable.filter_map(|entry| {
        let mut addresses = entry.addresses();
        let hint = Hint {
            address: addresses.next()?,
            second: addresses.next(),
            key: key_of(entry),
        };
        Some((hint, entry.weight))
    });
    listed.collect()
}

/// A listed cache's key replaces a fallback's only if the fallback is named with its identity. An address is
/// no such proof: whoever shares the host, or is on the path to it, could list an entry there.
fn fallback_key(newest: Option<&LeanBody>, keys: &FallbackKeys) -> Option<PublicKey> {
    let listed = || {
        let id = keys.identity?.id();
        key_of(newest?.caches().find(|entry| entry.id == id)?)
    };
    listed().or(keys.sealing)
}

/// Each authority's URL and key, which the list has from its own vote. In a network that seals, one
/// that was handed its seat is left out until its key is known, rather than asked in plain text.
fn authorities<'a>(
    network: &'a Network,
    newest: Option<&'a LeanBody>,
) -> impl Iterator<Item = (&'a String, Option<PublicKey>)> {
    (network.founders().members().iter().zip(0..)).filter_map(move |(founder, seat)| {
        let mut handovers = newest.iter().flat_map(|body| &body.handovers);
        let handover = handovers.rfind(|handover| handover.seat == Seat(seat));
        let member = handover.map_or(founder, |handover| &handover.member);
        let listed = newest.and_then(|body| body.sealing_keys.get(&Seat(seat)).copied());
        match network.sealing(Seat(seat), member, listed) {
            Sealing::To(key) => Some((&member.url, Some(key))),
            Sealing::Plain => Some((&member.url, None)),
            Sealing::Unknown => None,
        }
    })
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

    fn of_urls<'a>(urls: impl Iterator<Item = (&'a String, Option<PublicKey>)>) -> Self {
        Self::new(urls.filter_map(|(url, key)| {
            let endpoint = url
                .parse()
                .inspect_err(|error| tracing::warn!("skipping a server: {error}"));
            let server = Server {
                endpoint: endpoint.ok()?,
                second: None,
                key,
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

#[cfg(test)]
mod tests {
    use lanternway_format::testing::{self, TestNetwork};
    use lanternway_format::{Epoch, NetworkFile, Role, Timestamp};

    use super::*;

    const OLD: PublicKey = PublicKey([1; 32]);
    const NEW: PublicKey = PublicKey([2; 32]);

    fn network(edit: impl FnOnce(&mut NetworkFile)) -> TestNetwork {
        let hour = std::time::Duration::from_secs(3600);
        TestNetwork::with(Timestamp::from_secs(1_800_000_000), hour, edit)
    }

    #[test]
    fn only_the_entry_that_the_file_names_changes_a_fallbacks_key() {
        let mut cache = testing::entry(1);
        (cache.profile.role, cache.profile.onion_key) = (Role::Cache, NEW);
        let address = cache.profile.address().unwrap();
        let (own, other) = (cache.profile.identity, testing::entry(2).profile.identity);
        for (named, expected) in [(None, OLD), (Some(other), OLD), (Some(own), NEW)] {
            let test = network(|file| {
                let url = format!("http://{address}");
                let identity = named.map(|key| (NetworkFile::identity_name(&url), key));
                file.sealing_keys = identity.into_iter().chain([(url.clone(), OLD)]).collect();
                file.fallbacks = vec![url];
            });
            let list = test.sign(test.body(Period(1), None, vec![cache.clone()]));
            let caches = Caches::new(&test.network, Some(list.lean().body()));
            assert_eq!(caches.describe(&address.into()).key, Some(expected));
        }
    }

    #[test]
    fn a_newcomer_is_not_asked_until_the_list_has_its_key() {
        let test =
            network(|file| file.sealing_keys = [(file.authorities[0].url.clone(), OLD)].into());
        let list = test.sign(test.body(Period(1), None, Vec::new()));
        let mut body = LeanBody::clone(list.lean().body());
        let mut member = testing::member(9, &testing::key("newcomer", 0));
        member.url = "http://newcomer.test:80".into();
        body.handovers = vec![Handover {
            epoch: Epoch(1),
            from: Period(1),
            seat: Seat(0),
            member: member.clone(),
            approvals: Vec::new(),
        }];
        let newcomer = |body: &LeanBody| {
            let found = authorities(&test.network, Some(body)).find(|(url, _)| **url == member.url);
            found.map(|(_, key)| key)
        };
        assert_eq!(newcomer(&body), None);
        body.sealing_keys.insert(Seat(0), NEW);
        assert_eq!(newcomer(&body), Some(Some(NEW)));
    }
}
