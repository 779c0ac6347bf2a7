//! Other programs that want a server's port.

use std::io;
use std::net::SocketAddr;

use http::StatusCode;
use lanternway_server::{Limits, Server};
use socket2::{Domain, Socket, Type};

use crate::support::*;

fn host() -> Host {
    let test = network_at(1, |_| {});
    Host::open(&test, &chain(&test, 1..=1, relays(3)), Limits::default())
}

fn listen(address: SocketAddr, asks_to_share: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(asks_to_share)?;
    socket.bind(&address.into())?;
    socket.listen(128).map(|()| socket)
}

#[tokio::test]
#[ignore = "long"]
async fn a_server_joins_neither_another_server_nor_a_program_that_would_share() {
    let (host, address) = (host(), free_address());
    let _program = listen(address, true).unwrap();
    for taken in [host.address, address] {
        let second = Server::bind(taken, host.archive.clone(), Limits::default());
        assert_eq!(second.err().unwrap().kind(), io::ErrorKind::AddrInUse);
    }
}

#[tokio::test]
async fn a_later_program_at_its_address_gets_none_of_its_connections() {
    let host = host();
    listen(host.address, false).unwrap_err();
    let _program = listen(host.address, true);
    for _ in 0..30 {
        let reply = tokio::time::timeout(PATIENCE, fetch(host.address, "/v1/document"));
        assert_eq!(reply.await.unwrap().status(), StatusCode::OK);
    }
}

#[tokio::test]
#[should_panic(expected = "the port was shared")]
async fn a_later_program_that_asks_to_share_the_port_is_refused() {
    let host = host();
    listen(host.address, true).expect_err("the port was shared");
}
