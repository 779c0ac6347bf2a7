//! Reaching a server at either of its addresses, and what a failure says of it.

use std::{
    io,
    task::{Context, Waker},
    time::Duration,
};

use lanternway_net::{Datagrams, Endpoint, Stream, Transport, http::HttpError, race};

use crate::{Offence, Policy, Server};

/// How a stream is left whose server has said nothing.
#[derive(Clone, Copy)]
pub(crate) enum Leaving {
    /// The server is sure to learn of it, and would otherwise hold a watch for its whole term.
    Close,
    /// Its request isn't sent again.
    Reset,
}

/// The second address is tried once the first has had its `patience`.
pub(crate) async fn connect(
    transport: &dyn Transport,
    leaving: Leaving,
    server: &Server,
    patience: Duration,
) -> Result<Box<dyn Stream>, Offence> {
    let endpoints: Vec<_> = endpoints(server).collect();
    let attempts = (0..endpoints.len()).map(|index| match leaving {
        Leaving::Close => transport.connect_to_wait(&endpoints[index]),
        Leaving::Reset => transport.connect_tentatively(&endpoints[index]),
    });
    race::first(attempts, patience).await.map_err(unreachable)
}

pub(crate) async fn open(
    transport: &dyn Transport,
    server: &Server,
) -> Result<Box<dyn Datagrams>, Offence> {
    let mut sockets = Vec::new();
    for endpoint in endpoints(server) {
        sockets.push(transport.datagrams(&endpoint).await);
    }
    // The next address is tried only after the full patience, which is longer than the delay between one
    // name's addresses. Otherwise a distant client would ask at both, and be sent every reply twice.
    race::datagrams(sockets, Policy::DIRECT.patience).map_err(unreachable)
}

fn endpoints(server: &Server) -> impl Iterator<Item = Endpoint> {
    std::iter::once(server.endpoint.clone()).chain(server.second.map(Endpoint::from))
}

pub(crate) async fn send(socket: &dyn Datagrams, datagram: &[u8]) -> Result<(), Offence> {
    socket.send(datagram).await.map(drop).map_err(unreachable)
}

/// For a last word as a link is dropped.
pub(crate) fn send_unless_full(socket: &dyn Datagrams, datagram: &[u8]) {
    let context = &mut Context::from_waker(Waker::noop());
    let _may_be_lost = socket.send(datagram).as_mut().poll(context);
}

pub(crate) fn unreachable(error: io::Error) -> Offence {
    HttpError::Connect(error).into()
}
