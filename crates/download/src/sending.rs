//! Sending one datagram, and what its failure says of the server.

use std::{
    io,
    task::{Context, Waker},
};

use lanternway_net::{Datagrams, http::HttpError};

use crate::Offence;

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
