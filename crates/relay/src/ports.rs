//! The ports on which a process answers probes. A probe names its relay, so any number of relays may share one.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};

use lanternway_announce::probe::Responder;
use lanternway_format::PublicKey;
use lanternway_net::accept;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

/// Clones share them.
#[derive(Clone)]
pub(crate) struct Ports {
    table: Arc<Mutex<Table>>,
    /// Where they are served. A port may outlive the runtime of the relay that opened it.
    runtime: Handle,
}

#[derive(Default)]
struct Table {
    listeners: VecDeque<Weak<TcpListener>>,
    responders: HashMap<PublicKey, Weak<Responder>>,
    acceptor: Option<Waker>,
}

impl Ports {
    /// For the runtime that calls it.
    pub fn new() -> Self {
        Self {
            table: Arc::default(),
            runtime: Handle::current(),
        }
    }

    /// Listens at `address` until all who asked for that have dropped the result.
    pub fn open(&self, address: SocketAddr) -> io::Result<Arc<TcpListener>> {
        let mut table = self.table();
        let mut all = table.listeners.iter().filter_map(Weak::upgrade);
        if let Some(open) = all.find(|it| it.local_addr().is_ok_and(|it| it == address)) {
            return Ok(open);
        }
        let _entered = self.runtime.enter();
        let listener = Arc::new(TcpListener::from_std(accept::bind(address)?)?);
        table.listeners.push_back(Arc::downgrade(&listener));
        table.acceptor.iter().for_each(Waker::wake_by_ref);
        Ok(listener)
    }

    /// Answers this identity's probes until the result is dropped.
    #[must_use]
    pub fn answer(&self, identity: PublicKey, responder: Responder) -> Arc<Responder> {
        let (responder, responders) = (Arc::new(responder), &mut self.table().responders);
        if responders.len() == responders.capacity() {
            responders.retain(|_, it| it.strong_count() > 0);
        }
        responders.insert(identity, Arc::downgrade(&responder));
        responder
    }

    pub async fn serve(&self) -> Infallible {
        let ports = self.clone();
        let lookup = move |identity: &_| ports.table().responders.get(identity)?.upgrade();
        Responder::serve_all(|| std::future::poll_fn(|cx| self.poll_accept(cx)), lookup).await
    }

    /// The listeners take turns, so that a flood on one keeps no other waiting.
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<(TcpStream, SocketAddr)>> {
        let mut table = self.table();
        table.acceptor = Some(cx.waker().clone());
        table.listeners.retain(|it| it.strong_count() > 0);
        for _ in 0..table.listeners.len() {
            table.listeners.rotate_left(1);
            let polled = table.listeners[0].upgrade().map(|it| it.poll_accept(cx));
            if let Some(ready @ Poll::Ready(_)) = polled {
                return ready;
            }
        }
        Poll::Pending
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no holder panics")
    }
}
