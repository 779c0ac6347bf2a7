//! What two ends agree on in their handshake.

use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::link::dial::explain;

/// Shakes hands between an end that offers only this version and one of this release. Returns what each is told.
async fn shake_hands(version: u8, is_dialler: bool) -> [Result<(), String>; 2] {
    let (a, b) = pair(&network());
    let mut client = (**a.links.shared.connector.config()).clone();
    let mut server = (**b.links.shared.acceptor.config()).clone();
    let only = vec![format!("lanternway-peer/{version}").into()];
    match is_dialler {
        true => client.alpn_protocols = only,
        false => server.alpn_protocols = only,
    }
    let (near, far) = tokio::io::duplex(1 << 16);
    let (dialled, accepted) = tokio::join!(
        TlsConnector::from(Arc::new(client)).connect(b.address.ip().into(), near),
        TlsAcceptor::from(Arc::new(server)).accept(far),
    );
    [dialled.map(drop), accepted.map(drop)].map(|it| it.map_err(|error| explain(&error)))
}

#[tokio::test]
async fn an_end_that_knows_only_version_7_is_linked_both_ways() {
    for is_dialler in [false, true] {
        assert_eq!(shake_hands(7, is_dialler).await, [Ok(()), Ok(())]);
    }
}

#[tokio::test]
async fn an_older_end_is_refused_with_what_to_do() {
    for (version, is_dialler) in [(5, false), (5, true), (6, false), (6, true)] {
        for told in shake_hands(version, is_dialler).await {
            let cause = told.unwrap_err();
            assert!(cause.contains("its operator must upgrade it"), "{cause}");
        }
    }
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
