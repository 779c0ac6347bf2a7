//! Refreshing through the network itself, also once the list has expired.
//!
//! An expired list gives no path. So the client sends a stored guard on an *errand*: one connection from that guard
//! to a directory server. The guard is trusted with no more than the path of a direct client is, since questions are
//! sealed and lists are signed. `journal/design/errands.md` says what each party can learn.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use lanternway_format::{LeanEntry, Period, PublicKey};
use lanternway_net::{Connecting, Endpoint, Transport};

use crate::client::Shared;
use crate::path_guards::FIRST_GUARDS;
use crate::{Client, Directory, Reach};

/// Opens the client's connections through the network. Give each a circuit that carries nothing else.
pub trait Router: Send + Sync {
    /// Connects to `server` over a path from [`client.directory()`](Client::directory), which is usable.
    fn by_path<'a>(&'a self, client: &'a Client, server: &'a Endpoint) -> Connecting<'a>;

    /// Has the first of the errand's [guards](Errand::guards) that it reaches connect to the errand's server.
    fn by_guard(&self, errand: Errand) -> Connecting<'_>;
}

/// A connection that the client is opening to a directory server, while it has no usable list.
///
/// Only the client makes one, and it is void once that connection is open or given up.
#[derive(Clone)]
pub struct Errand(Weak<Order>);

struct Order {
    client: Client,
    server: Endpoint,
}

/// A guard as an errand needs it. Nothing that chooses or checks a path takes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrandGuard {
    addresses: Vec<SocketAddr>,
    period: Period,
    onion_key: Option<PublicKey>,
}

/// Why there is no errand.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ErrandError {
    /// Only the client's own requests may go by one hop.
    #[error("the client isn't opening a connection to that server, so no guard may be sent there")]
    NotAsked,
    /// Build an ordinary circuit.
    #[error("a list is usable, so the connection needs an ordinary path")]
    HasList,
    /// It is a mirror, or a server that only the app or a hint names.
    #[error("neither the network file nor the list names {0} as a directory server")]
    UnknownServer(Endpoint),
    /// The first list must come by another way, since no guard is drawn from an expired one.
    #[error(
        "the client has no stored guard within its reach, and draws none without a usable list"
    )]
    NoGuard,
    /// Treat it as a failed connection to that guard.
    #[error("whoever answers at {0} isn't one of this client's guards with its listed key")]
    OtherGuard(SocketAddr),
}

impl Errand {
    /// The stored guards, in the order in which to try them. Go on to the next only if one isn't reached or accepted.
    pub fn guards(&self) -> Result<Vec<ErrandGuard>, ErrandError> {
        let order = self.0.upgrade().ok_or(ErrandError::NotAsked)?;
        order.client.guards_towards(&order.server)
    }

    /// The server to name to the guard at this address, which has authenticated with this onion key.
    pub fn accept(&self, guard: SocketAddr, key: &PublicKey) -> Result<Endpoint, ErrandError> {
        let order = self.0.upgrade().ok_or(ErrandError::NotAsked)?;
        let is_it = |it: &ErrandGuard| {
            it.addresses.contains(&guard) && it.onion_key.is_none_or(|it| it == *key)
        };
        let found = self.guards()?.into_iter().find(is_it);
        let name = found.ok_or(ErrandError::OtherGuard(guard))?.addresses[0];
        let reached = &mut order.client.errands().turns().reached;
        if !reached.contains(&name) {
            reached.push(name);
        }
        Ok(order.server.clone())
    }
}

impl ErrandGuard {
    /// Where it listened, IPv4 first.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// The period to name in the handshake. It is the present one, since that of an expired list would mark the client.
    pub fn period(&self) -> Period {
        self.period
    }

    /// Its key. Where relays prove their keys there is none, and whoever answers is taken for the guard.
    pub fn onion_key(&self) -> Option<PublicKey> {
        self.onion_key
    }
}

#[derive(Default)]
pub(crate) struct Errands {
    client: OnceLock<Weak<Shared>>,
    open: Mutex<Vec<Weak<Order>>>,
    turns: Mutex<Turns>,
}

/// Which guard goes next. Guards are named by their first addresses.
#[derive(Default)]
struct Turns {
    /// The last list that guards were drawn from, and the reach, when `guards` were looked up.
    as_of: (Option<Period>, Reach),
    /// They are looked up once, or a cache could steer the errand by sending an expired list without the first few.
    guards: Vec<ErrandGuard>,
    /// In the download under way.
    reached: Vec<SocketAddr>,
    passed_over: Vec<SocketAddr>,
}

impl Errands {
    pub fn serve(&self, client: &Client) {
        let _ = self.client.set(Arc::downgrade(&client.0));
    }

    /// Notes that a download has ended. Unless servers said that there is no list, its guards may have kept it back.
    pub fn handle_end(&self, has_list: bool, was_denied: bool) {
        let turns = &mut *self.turns();
        if has_list {
            *turns = Turns::default();
        }
        let reached = std::mem::take(&mut turns.reached);
        if !was_denied {
            turns.passed_over.extend(reached);
        }
        // An outage of all servers would otherwise show the client to all its spares.
        if turns.passed_over.len() >= FIRST_GUARDS {
            turns.passed_over.clear();
        }
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.turns.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn open(&self) -> MutexGuard<'_, Vec<Weak<Order>>> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        open.retain(|it| it.strong_count() > 0);
        open
    }
}

impl Client {
    /// The errand for a connection that the client has asked its [proxy](crate::Builder::proxy) for, and that the
    /// proxy hasn't answered yet.
    pub fn errand_to(&self, server: &Endpoint) -> Result<Errand, ErrandError> {
        let open = self.errands().open().clone();
        // The newest will be given up last.
        let mut orders = open.into_iter().rev();
        let found = orders.find(|it| it.upgrade().is_some_and(|it| it.server == *server));
        found.map(Errand).ok_or(ErrandError::NotAsked)
    }

    pub(crate) fn errands(&self) -> &Errands {
        &self.0.settings.errands
    }

    fn guards_towards(&self, server: &Endpoint) -> Result<Vec<ErrandGuard>, ErrandError> {
        if self.directory().is_ok() {
            return Err(ErrandError::HasList);
        }
        let held = self.held();
        let (guards, reach) = (&held.memory.path_guards, &held.reach);
        let lists = held.shown.current.iter().chain(&held.shown.next);
        let lists = Vec::from_iter(lists.map(|it| self.directory_of(it, guards, reach)));
        let as_of = (held.guarded, reach.clone());
        drop(held);
        // The next list, if it has expired unused, was a cache's choice.
        let last_used = lists.first().ok_or(ErrandError::NoGuard)?;
        if !lists.iter().any(|it| it.names_server(server)) {
            return Err(ErrandError::UnknownServer(server.clone()));
        }
        let period = self.schedule().period_at(self.now());
        let turns = &mut *self.errands().turns();
        if turns.guards.is_empty() || turns.as_of != as_of {
            let describe = |relay: &LeanEntry| ErrandGuard {
                addresses: relay.addresses().collect(),
                period,
                onion_key: (!last_used.proves_keys()).then_some(relay.onion_key),
            };
            turns.guards = last_used.guards.usable(last_used).map(describe).collect();
            turns.as_of = as_of;
        }
        let mut guards = turns.guards.clone();
        guards.iter_mut().for_each(|it| it.period = period);
        guards.sort_by_key(|it| turns.passed_over.contains(&it.addresses[0]));
        (Some(guards).filter(|it| !it.is_empty())).ok_or(ErrandError::NoGuard)
    }
}

impl Directory {
    /// Whether this is a cache, a fallback or an authority. A guard's router must run errands to no other place.
    pub fn is_server(&self, server: &Endpoint) -> bool {
        self.document().is_ok() && self.names_server(server)
    }

    fn names_server(&self, server: &Endpoint) -> bool {
        let body = self.document.body();
        let successors = body.handovers.iter().map(|it| &it.member);
        let members = self.network.founders().members().iter().chain(successors);
        let fallbacks = self.network.fallbacks_with(Some(body));
        let mut urls = (members.map(|it| &it.url)).chain(fallbacks.iter().map(|it| &it.0));
        let mut listed = (body.caches().filter(|it| it.is_usable())).flat_map(|it| it.addresses());
        urls.any(|url| url.parse::<Endpoint>().is_ok_and(|it| it == *server))
            || listed.any(|it| Some(it) == server.socket_addr())
    }
}

/// The transport of a client whose connections may be errands.
pub(crate) struct Routed {
    pub errands: Arc<Errands>,
    pub carrier: Carrier,
}

pub(crate) enum Carrier {
    Router(Box<dyn Router>),
    /// It asks for the errand by itself, if it has a use for one.
    Proxy(Box<dyn Transport>),
}

impl Transport for Routed {
    fn needs_tokio_io(&self) -> bool {
        true
    }

    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async move {
            let shared = self.errands.client.get().and_then(Weak::upgrade);
            let order = Arc::new(Order {
                client: Client(shared.expect("only a client uses its transport")),
                server: server.clone(),
            });
            self.errands.open().push(Arc::downgrade(&order));
            match &self.carrier {
                Carrier::Proxy(proxy) => proxy.connect(server).await,
                Carrier::Router(router) if order.client.directory().is_ok() => {
                    router.by_path(&order.client, server).await
                }
                Carrier::Router(router) => router.by_guard(Errand(Arc::downgrade(&order))).await,
            }
        })
    }
}
