//! What a server counts towards a cache's cap.

use std::time::Duration;

use lanternway_net::Clock;
use lanternway_server::{Archive, Limits, Meter, Server};
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::TcpStream;

use crate::support::*;

#[tokio::test]
async fn a_reply_that_the_kernel_sends_again_is_counted_again() {
    const REPLY_BYTES: u64 = 10_000;
    let (test, folder) = (network_at(1, |_| {}), tempfile::tempdir().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let (address, meter) = (server.local_addr(), Meter::default());
    let (has_replied, reply) = tokio::sync::watch::channel(false);
    let routes = move |_| {
        has_replied.send_replace(true);
        async { http::Response::new(vec![0; REPLY_BYTES as usize].into()) }
    };
    tokio::spawn(server.with_meter(meter.clone()).serve(routes));

    let mut client = TcpStream::connect(address).await.unwrap();
    let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(&client).attach_filter(&[drop_all]).unwrap();
    let request = b"GET /own HTTP/1.1\r\nconnection: close\r\n\r\n";
    client.write_all(request).await.unwrap();
    reply.clone().wait_for(|it| *it).await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    SockRef::from(&client).detach_filter().unwrap();
    client.read_to_end(&mut Vec::new()).await.unwrap();
    drop(client);
    let mut counted = 0;
    eventually("both copies are counted", async || {
        counted += meter.take_bytes();
        counted > 2 * REPLY_BYTES
    })
    .await;
}

#[tokio::test]
async fn bytes_behind_a_request_to_be_held_are_counted() {
    const JUNK_BYTES: usize = 25_000;
    let (test, folder) = (network_at(1, |_| {}), tempfile::tempdir().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let mut client = TcpStream::connect(server.local_addr()).await.unwrap();
    let loaded = [crate::held::request(1, ""), vec![0; JUNK_BYTES]].concat();
    client.write_all(&loaded).await.unwrap();
    let (server, meter) = (server.with_key(server_key()), Meter::default());
    tokio::spawn((server.with_meter(meter.clone())).serve(|_| std::future::pending()));
    let mut counted = 0;
    eventually("the junk is counted", async || {
        counted += meter.take_bytes();
        counted > JUNK_BYTES as u64
    })
    .await;
}

#[tokio::test]
async fn bytes_that_are_unread_at_a_reset_are_counted() {
    const JUNK_BYTES: usize = 10_000;
    let (server, meter, _folder) = metered_server();
    let mut client = TcpStream::connect(server.local_addr()).await.unwrap();
    let request = b"GET /own HTTP/1.1\r\nconnection: close\r\n\r\n";
    let loaded = [&request[..], &[0; JUNK_BYTES]].concat();
    client.write_all(&loaded).await.unwrap();
    let reset_at_the_close = Some(Duration::ZERO);
    (SockRef::from(&client).set_linger(reset_at_the_close)).unwrap();
    drop(client);
    counts_over(server, &meter, JUNK_BYTES).await;
}

#[tokio::test]
async fn datagrams_that_a_full_socket_drops_are_counted_and_as_no_more_than_they_were() {
    const HEADER_BYTES: usize = 48;
    let lengths = [vec![1000; 3000], vec![1; 60_000]].concat();
    let (server, meter, _folder) = metered_server();
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in &lengths {
        let datagram = &[0xff; 1000][..*length];
        sender.send_to(datagram, server.local_addr()).unwrap();
    }
    let headers = lengths.len() * HEADER_BYTES;
    let counted = counts_over(server, &meter, headers / 2).await;
    let sent = headers + lengths.iter().sum::<usize>();
    assert!(counted <= sent as u64, "{counted} for {sent}");
}

fn metered_server() -> (Server, Meter, tempfile::TempDir) {
    let (test, folder) = (network_at(1, |_| {}), tempfile::tempdir().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let meter = Meter::default();
    (server.with_meter(meter.clone()), meter, folder)
}

/// Only now does the server begin to read.
async fn counts_over(server: Server, meter: &Meter, bytes: usize) -> u64 {
    tokio::spawn(server.serve(|_| async { http::Response::default() }));
    let mut counted = 0;
    eventually("the junk is counted", async || {
        counted += meter.take_bytes();
        counted > bytes as u64
    })
    .await;
    counted
}

/// A known limit. The kernel answers for a port that is closed, as that of a cache is once it has spent its cap.
#[tokio::test]
#[should_panic(expected = "the packets go uncounted")]
async fn packets_that_never_reach_the_program_are_counted() {
    let (test, folder) = (network_at(1, |_| {}), tempfile::tempdir().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let (address, meter) = (server.local_addr(), Meter::default());
    drop(server.with_meter(meter.clone()));
    for _ in 0..100 {
        let _ = TcpStream::connect(address).await;
    }
    assert_ne!(meter.take_bytes(), 0, "the packets go uncounted");
}
