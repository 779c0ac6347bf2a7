//! The bytes that a peer writes inside TLS, sent over loopback to the authority's own listener.

#![no_main]
#![allow(
    dead_code,
    clippy::duplicate_mod,
    reason = "the authority's private modules are compiled in whole"
)]

#[path = "../../crates/authority/src/link/credential.rs"]
mod credential;
#[path = "../../crates/authority/src/inbox.rs"]
mod inbox;
#[path = "../../crates/authority/src/link/mod.rs"]
mod link;
#[path = "../../crates/authority/src/link/roster.rs"]
mod roster;
#[path = "../../crates/authority/src/link/tls.rs"]
mod tls;

use std::{
    net::{SocketAddr, TcpListener},
    pin::pin,
    sync::{Arc, LazyLock},
    time::Duration,
};

use lanternway_fuzz::{OPEN, RUNTIME, exchange};
use lanternway_net::Clock;
use lanternway_protocol::Input;
use roster::Roster;
use tokio::{net::TcpStream, sync::watch, time::timeout};

struct Rig {
    address: SocketAddr,
    connector: tokio_rustls::TlsConnector,
    inbox: Arc<inbox::Inbox>,
    links: link::Links,
}

static RIG: LazyLock<Rig> = LazyLock::new(|| {
    let key = |seat: usize| watch::channel(OPEN.signers[seat].clone()).1;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, inbox) = (
        listener.local_addr().unwrap(),
        Arc::<inbox::Inbox>::default(),
    );
    let links = link::Links::start(
        RUNTIME.handle().clone(),
        listener,
        OPEN.network.clone(),
        key(0),
        inbox.clone(),
        Clock::system(),
    )
    .unwrap();
    // Its own calls go to a port that is ours, and never answers.
    let silent = Box::leak(Box::new(TcpListener::bind("127.0.0.1:0").unwrap()))
        .local_addr()
        .unwrap();
    let members = OPEN.network.founders().members().iter();
    links.set_addresses(
        members
            .map(|member| (member.name.clone(), silent.into()))
            .collect(),
    );
    links.set_members(OPEN.trust(), lanternway_format::Epoch(0));
    let roster = watch::channel(Roster::new(OPEN.trust(), OPEN.signers[1].identity)).1;
    let (connector, _) = tls::endpoints(OPEN.network.clone(), key(1), roster, Clock::system());
    Rig {
        address,
        connector,
        inbox,
        links,
    }
});

fn run(input: &[u8]) {
    let rig = &*RIG;
    let mut expected = frames(input).into_iter();
    let mut take_messages = || {
        while let Some(item) = rig.inbox.pop(Duration::ZERO).unwrap() {
            let [Input::Message { bytes, .. }] = &item.inputs[..] else {
                panic!("not one message")
            };
            assert_eq!(Some(&bytes[..]), expected.next());
        }
    };
    // The host's number stays the same, or the last input's connection might outrank this one's.
    let (lane, rest) = input.split_at(input.len().min(1));
    let written = [lane, &0u128.to_be_bytes(), rest].concat();
    RUNTIME.block_on(async {
        let socket = TcpStream::connect(rig.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_zero_linger().unwrap();
        let connecting = rig.connector.connect(rig.address.ip().into(), socket);
        let mut sending = pin!(exchange(connecting.await.unwrap(), &written));
        // The listener stops reading while earlier messages wait.
        while timeout(Duration::from_millis(1), &mut sending)
            .await
            .is_err()
        {
            take_messages();
        }
    });
    take_messages();
    assert_eq!(expected.next(), None, "a whole frame was lost");
}

/// The messages in a stream, read independently.
fn frames(stream: &[u8]) -> Vec<&[u8]> {
    let mut messages = Vec::new();
    if let [0..3, rest @ ..] = stream {
        let mut rest = rest;
        while let Some((length, tail)) = rest.split_first_chunk()
            && let Some((message, tail)) =
                tail.split_at_checked(u32::from_be_bytes(*length) as usize)
        {
            messages.extend((!message.is_empty()).then_some(message));
            rest = tail;
        }
    }
    messages
}

fn seeds() -> [&'static [u8]; 2] {
    [
        b"\0\0\0\0\x04vote\0\0\0\0\0\0\0\x01!",
        b"\x02\0\0\0\x04body",
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("link", seeds()), |input: &[u8]| run(input));
