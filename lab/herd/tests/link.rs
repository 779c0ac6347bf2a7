//! The shaped link, under real TCP and UDP. The test starts its program again, so it is alone in this file.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanternway_herd::link::{self, Link, Trunk};
use lanternway_herd::{Caches, Clients, SharedAddresses};
use lanternway_net::{Datagrams, Tcp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UdpSocket};

const ROUND_TRIP: Duration = Duration::from_millis(100);

#[tokio::test]
#[ignore = "needs unshare, ip and /dev/net/tun"]
async fn a_shaped_link_delays_limits_loses_blocks_and_silences() {
    link::enter_namespace().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let cache = listener.local_addr().unwrap();
    let sent: Vec<u8> = (0..200_000).map(|index: u32| (index % 251) as u8).collect();
    let reply = sent.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            stream.write_all(&reply).await.unwrap();
        }
    });
    let link = Link::start(1, 1).unwrap();
    let trunk = Arc::<Trunk>::default();
    tokio::spawn(trunk.clone().run(0));
    let clients = Clients {
        round_trip_ms: Some([100, 100]),
        ..Clients::default()
    };
    let caches = Caches {
        uplinks: vec![100],
        ..Caches::default()
    };
    link.paths().configure(&clients, &caches, &[cache]);
    let connect = || Tcp::connect_from(Some(link::client_address(7).into()), cache);

    let start = Instant::now();
    let mut stream = connect().await.unwrap();
    assert!(start.elapsed() >= ROUND_TRIP);
    let mut received = Vec::new();
    stream.read_to_end(&mut received).await.unwrap();
    assert!(received == sent && start.elapsed() >= Duration::from_secs(2));

    let echo = UdpSocket::bind(cache).await.unwrap();
    let senders = Arc::new(Mutex::new(HashSet::new()));
    let seen = senders.clone();
    tokio::spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok((length, client)) = echo.recv_from(&mut buffer).await {
            seen.lock().unwrap().insert(client.ip());
            echo.send_to(&buffer[..length], client).await.unwrap();
        }
    });
    let shape = |packet_loss, datagrams_blocked| {
        let clients = Clients {
            packet_loss,
            datagrams_blocked,
            ..clients.clone()
        };
        link.paths()
            .configure(&clients, &Caches::default(), &[cache]);
    };
    shape(0.0, 0.0);
    assert_eq!(echoes(cache, &trunk).await, 200);
    shape(0.0, 0.5);
    assert!((60..140).contains(&echoes(cache, &trunk).await));
    // A round trip survives with a chance of 0.25.
    shape(0.5, 0.0);
    assert!((15..90).contains(&echoes(cache, &trunk).await));
    // Bursts are split where they lose a segment, and TCP must still make sense of the rest.
    shape(0.05, 1.0);
    let mut received = Vec::new();
    connect()
        .await
        .unwrap()
        .read_to_end(&mut received)
        .await
        .unwrap();
    assert!(received == sent);

    // Behind one address, bursts and their split segments must still reach each client.
    let sharing = Clients {
        shared_addresses: Some(SharedAddresses {
            count: 1.try_into().unwrap(),
            share: 1.0,
        }),
        ..clients.clone()
    };
    link.paths()
        .configure(&sharing, &Caches::default(), &[cache]);
    senders.lock().unwrap().clear();
    assert_eq!(echoes(cache, &trunk).await, 200);
    assert_eq!(senders.lock().unwrap().len(), 1);
    let lossy = Clients {
        packet_loss: 0.05,
        ..sharing
    };
    link.paths().configure(&lossy, &Caches::default(), &[cache]);
    let (mut stream, mut received) = (connect().await.unwrap(), Vec::new());
    stream.read_to_end(&mut received).await.unwrap();
    assert!(received == sent);

    link.paths().silence(cache, true);
    assert!(
        tokio::time::timeout(ROUND_TRIP * 5, connect())
            .await
            .is_err()
    );
    let sent_bytes = link.finish().unwrap().traffic.sent_bytes;
    assert!(
        sent_bytes > 209_000,
        "{sent_bytes} leaves no room for headers"
    );
}

/// How many of 200 clients get their one datagram back. Every other one uses the trunk.
async fn echoes(cache: SocketAddr, trunk: &Arc<Trunk>) -> usize {
    let ask = |number| async move {
        let from = link::client_address(number);
        let socket: Box<dyn Datagrams> = match cache {
            SocketAddr::V4(cache) if number % 2 == 0 => Box::new(trunk.open(from, cache)),
            _ => Box::new(
                Tcp::datagram_socket_from(Some(from.into()), cache)
                    .await
                    .unwrap(),
            ),
        };
        let start = Instant::now();
        socket.send(b"hello").await.unwrap();
        let mut buffer = [0; 16];
        let reply = tokio::time::timeout(ROUND_TRIP * 20, socket.recv(&mut buffer)).await;
        assert!(start.elapsed() >= ROUND_TRIP);
        reply.is_ok() && buffer.starts_with(b"hello")
    };
    let answered = futures_util::future::join_all((0..200).map(ask)).await;
    answered.into_iter().filter(|answered| *answered).count()
}
