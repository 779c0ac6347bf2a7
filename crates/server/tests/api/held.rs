//! Watches that come on streams.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::FutureExt as _;
use lanternway_net::datagram::WATCH_TERM;
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{http, wire};
use lanternway_server::Limits;
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWriteExt as _, DuplexStream};
use tokio::time::{Instant, sleep};

use crate::carried::{NOW, Wire, client};
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const CALL: &str = "HTTP/1.1 202";

pub fn request(held: u64, headers: &str) -> Vec<u8> {
    let question = Question::new(&server_key().public(), &Ask::update(held)).unwrap();
    let (path, length) = (wire::WATCH_PATH, question.bytes().len());
    let head = format!("POST {path} HTTP/1.1\r\n{headers}content-length: {length}\r\n\r\n");
    [head.as_bytes(), question.bytes()].concat()
}

async fn send(wire: &Wire, from: SocketAddr, request: &[u8]) -> DuplexStream {
    let mut stream = wire.connect(from);
    stream.write_all(request).await.unwrap();
    stream
}

async fn reply(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut bytes = [0; 1000];
    let length = stream.read(&mut bytes).await.unwrap();
    String::from_utf8_lossy(&bytes[..length]).into()
}

fn replies(streams: &mut [DuplexStream]) -> Vec<String> {
    let ready = |it| tokio::task::unconstrained(reply(it)).now_or_never();
    streams.iter_mut().filter_map(ready).collect()
}

/// Each comes from a range of its own.
async fn crowd(wire: &Wire, count: u8) -> Vec<DuplexStream> {
    let (request, mut streams) = (request(NOW, ""), Vec::new());
    for range in 2..2 + count {
        streams.push(send(wire, client(range, 2), &request).await);
        sleep(SECOND / 20).await;
    }
    streams
}

fn publish(wire: &Wire) {
    wire.publish.lock().unwrap().as_mut().unwrap()();
}

#[tokio::test(start_paused = true)]
async fn a_request_is_held_until_the_list_comes_and_a_page_may_read_its_reply() {
    let wire = Wire::with_server();
    let from_page = request(NOW, "origin: http://page.example\r\n");
    let mut stream = [send(&wire, client(2, 2), &from_page).await];
    sleep(WATCH_TERM - SECOND).await;
    assert!(replies(&mut stream).is_empty());
    publish(&wire);
    let call = reply(&mut stream[0]).await;
    assert!(call.starts_with(CALL) && call.contains("access-control-allow-origin: *\r\n"));
    // The list came between this one's denial and its request.
    let mut later = send(&wire, client(2, 3), &request(NOW, "")).await;
    assert!(reply(&mut later).await.starts_with(CALL));
}

#[tokio::test(start_paused = true)]
async fn a_request_is_held_for_one_term() {
    let (wire, began) = (Wire::with_server(), Instant::now());
    let mut stream = send(&wire, client(2, 2), &request(NOW, "")).await;
    assert!(reply(&mut stream).await.starts_with("HTTP/1.1 204"));
    assert!((WATCH_TERM..WATCH_TERM + 3 * SECOND).contains(&began.elapsed()));
    assert_eq!(reply(&mut stream).await, "");
}

#[tokio::test(start_paused = true)]
async fn no_request_is_held_with_bytes_behind_it() {
    let (wire, began) = (Wire::with_server(), Instant::now());
    let loaded = [request(NOW, ""), vec![b'x'; 60_000]].concat();
    assert_eq!(
        reply(&mut send(&wire, client(2, 2), &loaded).await).await,
        ""
    );
    assert!(began.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn no_request_is_held_for_a_proxy() {
    let wire = Wire::with_server();
    for header in ["x-forwarded-for: 192.0.2.1\r\n", "via: 1.1 squid\r\n"] {
        let mut stream = send(&wire, client(2, 2), &request(NOW, header)).await;
        assert!(reply(&mut stream).await.starts_with("HTTP/1.1 403"));
    }
}

#[tokio::test(start_paused = true)]
async fn held_requests_take_no_place_of_a_download() {
    let (wire, gate) = Wire::with_closed_server(Limits {
        max_connections: 8,
        ..Limits::default()
    });
    gate.open();
    let mut slow = send(&wire, client(200, 2), b"GET /v1/update/1 HTTP/1.1\r\n").await;
    let mut streams = crowd(&wire, 100).await;
    slow.write_all(b"\r\n").await.unwrap();
    assert!(reply(&mut slow).await.starts_with("HTTP/1.1 200"));
    publish(&wire);
    sleep(SECOND).await;
    let calls = replies(&mut streams);
    assert!(calls.len() == 100 && calls.iter().all(|it| it.starts_with(CALL)));
}

#[tokio::test(start_paused = true)]
async fn calls_keep_pace_with_the_link_and_those_who_have_left_take_no_turn() {
    for (staying, called) in [(100, 10..40), (10, 10..11)] {
        let (wire, gate) = Wire::with_closed_server(Limits {
            capacity_kb_s: 100,
            ..Limits::default()
        });
        gate.open();
        let mut streams = crowd(&wire, 100).await;
        streams.truncate(staying);
        publish(&wire);
        // The link carries about 20 connections and their deltas in that time.
        sleep(SECOND / 3).await;
        let at_first = replies(&mut streams).len();
        assert!(called.contains(&at_first), "{at_first} of {staying}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn one_range_has_half_of_the_held_requests_at_most() {
    let (wire, request, mut streams) = (Wire::with_server(), request(NOW, ""), Vec::new());
    for port in 1..=16_500 {
        streams.push(send(&wire, client(222, port), &request).await);
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(replies(&mut streams).len(), 16_500 - 16_384);
    let mut other = crowd(&wire, 1).await;
    publish(&wire);
    assert!(reply(&mut other[0]).await.starts_with(CALL));
}

#[tokio::test]
async fn the_kernels_connection_is_held_and_called_too() {
    let test = network_at(3, |_| {});
    let mut documents = chain(&test, 1..=4, relays(20));
    let next = documents.pop().unwrap();
    let host = Host::open(&test, &documents, Limits::default());
    let question = Question::new(&server_key().public(), &Ask::update(3)).unwrap();
    let request = http::post(wire::WATCH_PATH, question.bytes().to_vec().into());
    let publish = async {
        // The call comes whichever is first.
        fetch(host.address, "/v1/update/3").await;
        host.archive.insert(next).unwrap();
    };
    let (call, ()) = tokio::join!(ask(host.address, request), publish);
    assert_eq!(call.status(), wire::CALL);
}
