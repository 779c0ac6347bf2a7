//! Refreshing through the network itself, also once the list has expired.
//!
//! An expired list gives no path. So the client sends a stored guard on an *errand*: one connection from that guard
//! to a directory server. The guard is trusted with no more than the path of a direct client is, since questions are
//! sealed and lists are signed. `journal/design/errands.md` says what each party can learn.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use lanternway_download::Guards;
use lanternway_format::{LeanBody, LeanEntry, Network, Period, PublicKey, Seat};
use lanternway_net::{Connecting, Endpoint, Transport};

use super::{Shared, turns::Turns};
use crate::{Client, Directory, path_guards::MAX_TRIED, store::Store};

/// Opens the client's connections through the network. Give each a circuit that carries nothing else.
pub trait Router: Send + Sync {
    /// Connects to `server` over a path from [`client.directory()`](Client::directory), which is usable.
    fn by_path<'a>(&'a self, client: &'a Client, server: &'a Endpoint) -> Connecting<'a>;

    /// Has the first of the errand's [guards](Errand::guards) that it reaches connect to the errand's server.
    fn by_guard(&self, errand: Errand) -> Connecting<'_>;
}

/// A connection that the client is opening to a directory server, while it has no usable list, or its paths fail
/// before any server has told it the time.
///
/// Only the client makes one, and it is void once that connection is open or given up.
#[derive(Clone)]
pub struct Errand(Weak<Order>);

struct Order {
    client: Client,
    server: Endpoint,
    /// Whether it may be an errand though a list seems usable.
    doubts_list: bool,
    /// Whether the router was told that there is no guard.
    lacks_guard: AtomicBool,
}

/// A connection that counts as failed, unless it is [forgotten](std::mem::forget).
struct Pending<'a>(&'a AtomicUsize);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Relaxed);
    }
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
        "the client has no stored guard within its reach, and draws none without a usable list; import a list, or fetch one directly"
    )]
    NoGuard,
    /// Treat it as a failed connection to that guard.
    #[error("whoever answers at {0} isn't one of this client's guards with its listed key")]
    OtherGuard(SocketAddr),
}

impl Errand {
    /// The stored guards, in the order in which to try them. Go on to the next only if one isn't reached or accepted.
    ///
    /// The client gives a connection 30 s, so a router should remember those that were silent, and try them last.
    pub fn guards(&self) -> Result<Vec<ErrandGuard>, ErrandError> {
        let order = self.0.upgrade().ok_or(ErrandError::NotAsked)?;
        match order.doubts_list || order.client.directory().is_err() {
            true => (order.client.guards_towards(&order.server)).inspect_err(|it| {
                order
                    .lacks_guard
                    .store(*it == ErrandError::NoGuard, Relaxed)
            }),
            false => Err(ErrandError::HasList),
        }
    }

    /// The server to name to the guard at this address, which has authenticated with this onion key.
    pub fn accept(&self, guard: SocketAddr, key: &PublicKey) -> Result<Endpoint, ErrandError> {
        let order = self.0.upgrade().ok_or(ErrandError::NotAsked)?;
        let mut there = self.guards()?;
        there.retain(|it| it.addresses.contains(&guard));
        let found = there
            .iter()
            .find(|it| it.onion_key.is_none_or(|it| it == *key));
        let turns = order.client.turns();
        let found = found.or_else(|| {
            there
                .first()
                .filter(|it| turns.handle_other_key(it.addresses[0]))
        });
        turns.handle_reached(found.ok_or(ErrandError::OtherGuard(guard))?.addresses[0]);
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

    /// Its key. Where relays prove their keys, or no list is held, there is none, and whoever answers is taken for the guard.
    /// The same holds once the listed keys have failed, since relays change theirs.
    pub fn onion_key(&self) -> Option<PublicKey> {
        self.onion_key
    }
}

#[derive(Default)]
pub(crate) struct Errands {
    client: OnceLock<Weak<Shared>>,
    open: Mutex<Vec<Weak<Order>>>,
    turns: Turns,
    /// How many connections have failed since one was made.
    failures: AtomicUsize,
    /// Whether a proxy has ever asked for an errand, and so is a router, and whether the state folder says so.
    has_proxy_asked: AtomicBool,
    is_asking_stored: AtomicBool,
}

/// What opens the client's connections.
#[derive(Clone, Copy, Default)]
pub(crate) enum Routing {
    #[default]
    Transport,
    Proxy,
    Router,
}

impl Errands {
    pub fn recall(&self, has_proxy_asked: bool) {
        self.has_proxy_asked.store(has_proxy_asked, Relaxed);
        self.is_asking_stored.store(has_proxy_asked, Relaxed);
    }

    /// If it fails, the next save tries again.
    pub fn save(&self, store: &Store) {
        if self.has_proxy_asked.load(Relaxed) && !self.is_asking_stored.load(Relaxed) {
            (self.is_asking_stored).store(store.save_routed().is_ok(), Relaxed);
        }
    }

    pub fn serve(&self, client: &Client) {
        let _ = self.client.set(Arc::downgrade(&client.0));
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
        (self.errands().has_proxy_asked).fetch_or(!open.is_empty(), Relaxed);
        // The newest will be given up last.
        let mut orders = open.into_iter().rev();
        let found = orders.find(|it| it.upgrade().is_some_and(|it| it.server == *server));
        found.map(Errand).ok_or(ErrandError::NotAsked)
    }

    pub(crate) fn errands(&self) -> &Errands {
        &self.0.settings.errands
    }

    pub(crate) fn turns(&self) -> &Turns {
        &self.errands().turns
    }

    /// The directory guards and witnesses for one download, if its connections may be errands. No server sees the client
    /// then, and the stored few would tell the first hop, or an impostor there, which client it is.
    pub(crate) fn passing_guards(&self) -> Option<Guards> {
        let has_errands = match self.0.settings.routing {
            Routing::Transport => false,
            Routing::Proxy => self.errands().has_proxy_asked.load(Relaxed),
            Routing::Router => true,
        };
        let is_sure = || {
            let was_answered = self.held().doubts.was_answered == Some(true);
            was_answered && self.in_use().is_ok()
        };
        (has_errands && !is_sure()).then(|| {
            let mut guards = Guards::default();
            (self.0.settings.first.iter()).for_each(|it| guards.impose(it.clone()));
            guards
        })
    }

    fn guards_towards(&self, server: &Endpoint) -> Result<Vec<ErrandGuard>, ErrandError> {
        let held = self.held();
        let (stored, reach) = (held.memory.path_guards.clone(), held.reach.clone());
        let lists = held.shown.current.iter().chain(&held.shown.next);
        let lists = Vec::from_iter(lists.map(|it| self.directory_of(it, &stored, &reach)));
        let guide = held.guide().cloned();
        drop(held);
        let documents = lists.iter().map(|it| &it.document).chain(&guide);
        let mut bodies = documents.map(|it| Some(&**it.body()));
        let is_named = |body| names_server(self.network(), body, server);
        if !is_named(None) && !bodies.any(is_named) {
            return Err(ErrandError::UnknownServer(server.clone()));
        }
        let mut places = Vec::from_iter(stored.addresses().into_iter().map(|it| it.1.to_vec()));
        places.retain(|it| it.iter().any(|it| reach.allows(*it)));
        // The next list, if it has expired unused, was a cache's choice.
        let look_up = || match lists.first() {
            Some(last_used) => {
                let key_of = |it: &LeanEntry| (!last_used.proves_keys()).then_some(it.onion_key);
                let usable = stored.usable(last_used);
                Vec::from_iter(usable.map(|it| (it.addresses().collect(), key_of(it))))
            }
            // It was lost, or is a map and the program now wants whole lists.
            None => Vec::from_iter(places.iter().take(MAX_TRIED).map(|it| (it.clone(), None))),
        };
        let period = self.schedule().period_at(self.now());
        let runners = self.turns().runners(places.concat(), look_up).into_iter();
        let guards = Vec::from_iter(runners.map(|(addresses, onion_key)| ErrandGuard {
            addresses,
            period,
            onion_key,
        }));
        (Some(guards).filter(|it| !it.is_empty())).ok_or(ErrandError::NoGuard)
    }
}

impl Directory {
    /// Whether this is a cache, a fallback or an authority. A guard's router must run errands to no other place.
    pub fn is_server(&self, server: &Endpoint) -> bool {
        self.document().is_ok() && names_server(&self.network, Some(self.document.body()), server)
    }
}

fn names_server(network: &Network, list: Option<&LeanBody>, server: &Endpoint) -> bool {
    // The address of one that has been replaced may be anyone's by now.
    let members = (network.founders().members().iter().zip(0..)).map(|(founder, seat)| {
        let mut handovers = list.iter().flat_map(|it| &it.handovers);
        (handovers.rfind(|it| it.seat == Seat(seat))).map_or(founder, |it| &it.member)
    });
    let fallbacks = network.fallbacks_with(list);
    let mut urls = (members.map(|it| &it.url)).chain(fallbacks.iter().map(|it| &it.0));
    let caches = list.iter().flat_map(|it| it.caches());
    let mut listed = (caches.filter(|it| it.is_usable())).flat_map(|it| it.addresses());
    urls.any(|url| url.parse::<Endpoint>().is_ok_and(|it| it == *server))
        || listed.any(|it| Some(it) == server.socket_addr())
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
            let client = Client(shared.expect("only a client uses its transport"));
            // Under a slow clock an expired list seems usable, though no relay may still have its keys. Only a server
            // can show that. So until one has answered, errands take turns with paths that keep failing.
            let failures = &self.errands.failures;
            let doubts_list = client.held().doubts.was_answered != Some(true)
                && (failures.load(Relaxed).checked_sub(Guards::ACTIVE))
                    .is_some_and(|it| it % 2 == 0);
            let order = Arc::new(Order {
                client,
                server: server.clone(),
                doubts_list,
                lacks_guard: AtomicBool::default(),
            });
            self.errands.open().push(Arc::downgrade(&order));
            let pending = Pending(failures);
            let stream = match &self.carrier {
                Carrier::Proxy(proxy) => proxy.connect(server).await,
                Carrier::Router(router) if !doubts_list && order.client.directory().is_ok() => {
                    router.by_path(&order.client, server).await
                }
                Carrier::Router(router) => router.by_guard(Errand(Arc::downgrade(&order))).await,
            };
            // No server was tried, so neither they nor the network file are to blame.
            let stream = stream.map_err(|cause| match order.lacks_guard.load(Relaxed) {
                true => io::Error::new(io::ErrorKind::NotConnected, ErrandError::NoGuard),
                false => cause,
            })?;
            std::mem::forget(pending);
            if !doubts_list {
                failures.store(0, Relaxed);
            }
            Ok(stream)
        })
    }
}
