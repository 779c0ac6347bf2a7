//! The shaped link, under real TCP. The test starts its program again, so it is alone in this file.

use std::time::{Duration, Instant};

use lanternway_herd::link::{self, Link};
use lanternway_herd::{Caches, Clients};
use lanternway_net::Tcp;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const ROUND_TRIP: Duration = Duration::from_millis(100);

#[tokio::test]
#[ignore = "needs unshare, ip and /dev/net/tun"]
async fn a_shaped_link_delays_limits_and_silences() {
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
    let link = Link::start(1).unwrap();
    let clients = Clients {
        round_trip_ms: Some([100, 100]),
        ..Clients::default()
    };
    let caches = Caches {
        uplinks: vec![100],
        ..Caches::default()
    };
    link.configure(&clients, &caches, &[cache]);
    let connect = || Tcp::connect_from(Some(link::client_address(7).into()), cache);

    let start = Instant::now();
    let mut stream = connect().await.unwrap();
    assert!(start.elapsed() >= ROUND_TRIP);
    let mut received = Vec::new();
    stream.read_to_end(&mut received).await.unwrap();
    assert!(received == sent && start.elapsed() >= Duration::from_secs(2));

    link.silence(cache, true);
    assert!(
        tokio::time::timeout(ROUND_TRIP * 5, connect())
            .await
            .is_err()
    );
    let sent_bytes = link.finish().unwrap().uplinks[0].sent_bytes;
    assert!(
        sent_bytes > 209_000,
        "{sent_bytes} leaves no room for headers"
    );
}
