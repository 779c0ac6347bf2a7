//! A few listeners that answer the probes of any number of relays.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, RwLock};

use lanternway_announce::probe;
use lanternway_format::{Network, PublicKey, SecretKey};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

use super::scanner::is_out_of_reach;
use super::{Addressing, Relay};

const BACKLOG: u32 = 4096;

/// Answers probes for the relays that it was last told are up. Dropping it closes the listeners.
pub struct Responder {
    state: Arc<RwLock<State>>,
    _listeners: JoinSet<std::convert::Infallible>,
}

#[derive(Default)]
struct State {
    running: HashMap<PublicKey, (Arc<SecretKey>, SocketAddr)>,
    out_of_reach: f64,
}

impl Responder {
    /// Listens on each of the ports. Must be called within a Tokio runtime.
    pub fn bind(network: &Arc<Network>, addressing: &Addressing) -> io::Result<Self> {
        let state = Arc::<RwLock<State>>::default();
        let mut listeners = JoinSet::new();
        for port in &addressing.ports {
            let listener = listen(*port, addressing.hosts.is_empty()).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("simulated relays can't listen on port {port}: {error}"),
                )
            })?;
            let state = state.clone();
            listeners.spawn(probe::serve(
                listener,
                network.clone(),
                move |identity, prober| {
                    let state = state.read().expect("no holder panics");
                    let (key, address) = state.running.get(identity)?;
                    let missed = prober
                        .is_some_and(|name| is_out_of_reach(name, identity, state.out_of_reach));
                    (!missed).then(|| (SecretKey::clone(key), *address))
                },
            ));
        }
        Ok(Self {
            state,
            _listeners: listeners,
        })
    }

    /// From now on answers for those of `relays` that are up, and no others. Each authority goes
    /// unanswered by its own share, `out_of_reach`, of them.
    pub fn update<'a>(&self, relays: impl IntoIterator<Item = &'a Relay>, out_of_reach: f64) {
        let running = relays.into_iter().filter(|relay| relay.is_up());
        let entry = |relay: &Relay| {
            Some((
                relay.profile.identity,
                (relay.key.clone(), relay.profile.address()?),
            ))
        };
        let running = running.filter_map(entry).collect();
        *self.state.write().expect("no holder panics") = State {
            running,
            out_of_reach,
        };
    }
}

/// Only the wildcard address takes connections to all of 127.0.0.0/8. Tying it to the loopback
/// device keeps other hosts out.
fn listen(port: u16, loopback_only: bool) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    if loopback_only {
        socket.bind_device(Some(b"lo"))?;
    }
    socket.bind((Ipv4Addr::UNSPECIFIED, port).into())?;
    socket.listen(BACKLOG)
}
