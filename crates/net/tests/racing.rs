//! A server with several addresses, of which some are dead.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::time::Duration;

use lanternway_net::{Datagrams, Tcp, race};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};

const HEAD_START: Duration = Duration::from_millis(200);

/// Ends after so many milliseconds, or never.
async fn attempt(outcome: Option<(u64, Result<u8, ErrorKind>)>) -> io::Result<u8> {
    let Some((after_ms, result)) = outcome else {
        return pending().await;
    };
    sleep(Duration::from_millis(after_ms)).await;
    Ok(result?)
}

#[tokio::test(start_paused = true)]
async fn a_dead_address_costs_only_its_head_start() {
    let (refused, no_route) = (
        Err(ErrorKind::ConnectionRefused),
        Err(ErrorKind::NetworkUnreachable),
    );
    for (first, second, expected) in [
        (None, Some((30, Ok(2))), (230, Ok(2))),
        (Some((10, refused)), Some((30, Ok(2))), (40, Ok(2))),
        (Some((250, Ok(1))), Some((250, Ok(2))), (250, Ok(1))),
        (Some((900, Ok(1))), Some((0, no_route)), (900, Ok(1))),
        (Some((0, no_route)), Some((30, refused)), (30, refused)),
        (Some((30, refused)), Some((0, no_route)), (30, refused)),
    ] {
        let start = Instant::now();
        let result = race::first([first, second].map(attempt), HEAD_START).await;
        let outcome = (
            start.elapsed().as_millis(),
            result.map_err(|error| error.kind()),
        );
        assert_eq!(outcome, expected);
    }
}

async fn socket_to(server: &UdpSocket) -> io::Result<Box<dyn Datagrams>> {
    Ok(Box::new(
        Tcp::datagram_socket_from(None, server.local_addr()?).await?,
    ))
}

#[tokio::test]
async fn datagrams_find_the_address_that_answers_and_stay_there() {
    let bind = || UdpSocket::bind("127.0.0.1:0");
    let (silent, closed, alive) = tokio::try_join!(bind(), bind(), bind()).unwrap();
    let sockets = [
        Err(ErrorKind::NetworkUnreachable.into()),
        socket_to(&silent).await,
        socket_to(&closed).await,
        socket_to(&alive).await,
    ];
    drop(closed);
    let (race, mut buffer) = (race::datagrams(sockets, HEAD_START).unwrap(), [0; 8]);
    tokio::spawn(async move {
        let mut buffer = [0; 8];
        while let Ok((length, from)) = alive.recv_from(&mut buffer).await {
            alive.send_to(&buffer[..length], from).await.unwrap();
        }
    });
    for words in [&["one", "two"][..], &["three"]] {
        for word in words {
            race.send(word.as_bytes()).await.unwrap();
        }
        for word in words {
            let length = race.recv(&mut buffer).await.unwrap();
            assert_eq!(&buffer[..length], word.as_bytes());
        }
    }
    silent.readable().await.unwrap();
    let heard = std::iter::from_fn(|| silent.try_recv(&mut buffer).ok());
    assert!(heard.eq([3, 3]));
}
