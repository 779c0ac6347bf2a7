//! Links to and from an end that offers only release 0.4's version.

use lanternway_protocol::{Message, message::Report};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;

const OLD_ALPN: &[u8] = b"lanternway-peer/4";

/// Queues a message that release 0.4 can't read and then one that it can, before there is a connection.
fn send_new_and_old(from: &End, to: &End) -> [Bytes; 2] {
    let report = Report {
        reaches: Vec::new(),
        answered_by: Vec::new(),
        can_vote: true,
        newest: Period(1),
    };
    [Message::Report(report), Message::Ping { nonce: 1 }].map(|message| {
        from.links.send(to.identity, Lane::Round, message.encode());
        message.encode()
    })
}

#[tokio::test]
async fn two_ends_of_this_release_agree_on_its_version() {
    let (a, b) = pair(&network());
    a.dial(1, b.address);
    for sent in send_new_and_old(&a, &b) {
        assert_eq!(b.receive().await.1, sent);
    }
}

#[tokio::test]
async fn a_listener_of_release_0_4_is_sent_only_what_it_can_read() {
    let (a, b) = pair(&network());
    let mut config = (**b.links.shared.acceptor.config()).clone();
    config.alpn_protocols = vec![OLD_ALPN.into()];
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.dial(1, listener.local_addr().unwrap());
    let [_, old] = send_new_and_old(&a, &b);
    let mut of_round = loop {
        let socket = listener.accept().await.unwrap().0;
        let mut connection = acceptor.accept(socket).await.unwrap();
        if connection.read_u8().await.unwrap() == 0 {
            break connection;
        }
    };
    let _number = of_round.read_u128().await.unwrap();
    let mut first = vec![0; of_round.read_u32().await.unwrap() as usize];
    of_round.read_exact(&mut first).await.unwrap();
    assert_eq!(first, old);
}

#[tokio::test]
async fn a_dialler_of_release_0_4_is_let_in() {
    let (a, b) = pair(&network());
    let mut config = (**a.links.shared.connector.config()).clone();
    config.alpn_protocols = vec![OLD_ALPN.into()];
    let socket = TcpStream::connect(b.address).await.unwrap();
    let connecting = TlsConnector::from(Arc::new(config)).connect(b.address.ip().into(), socket);
    let connection = connecting.await.unwrap();
    assert_eq!(connection.get_ref().1.alpn_protocol(), Some(OLD_ALPN));
}

#[tokio::test]
async fn ends_with_no_version_in_common_refuse_each_other_by_name() {
    let (a, b) = pair(&network());
    let mut config = (**a.links.shared.connector.config()).clone();
    config.alpn_protocols = vec![b"lanternway-peer/3".into()];
    let socket = TcpStream::connect(b.address).await.unwrap();
    let connecting = TlsConnector::from(Arc::new(config)).connect(b.address.ip().into(), socket);
    let cause = crate::link::dial::explain(&connecting.await.unwrap_err());
    assert!(cause.contains("another version of the peer"), "{cause}");
}

#[tokio::test]
async fn a_handshake_uses_the_cheapest_curve_and_needs_no_second_hello() {
    let (a, b) = pair(&network());
    let socket = TcpStream::connect(b.address).await.unwrap();
    let connecting = (a.links.shared.connector).connect(b.address.ip().into(), socket);
    let (_, session) = connecting.await.unwrap().into_inner();
    let curve = session.negotiated_key_exchange_group().unwrap().name();
    assert_eq!(curve, rustls::NamedGroup::X25519);
    assert_eq!(session.handshake_kind(), Some(rustls::HandshakeKind::Full));
}
