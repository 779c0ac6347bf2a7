use std::net::SocketAddr;
use std::time::{Duration, Instant};

use http::StatusCode;
use lanternway_format::{Document, Role};
use lanternway_net::http::{get, post, send};
use lanternway_net::seal::{Ask, Extent, Question};
use lanternway_net::{Tcp, wire};
use lanternway_server::{Limits, MAX_HEAD_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::support::*;

const TEXT_REQUEST: &[u8] = b"GET /v1/document HTTP/1.1\r\n\r\n";

fn host(limits: Limits) -> (Host, Vec<Document>) {
    let test = network_at(2, |_| {});
    let mut entries = relays(2000);
    entries[0].profile.role = Role::Cache;
    let documents = chain(&test, 1..=2, entries);
    (Host::open(&test, &documents, limits), documents)
}

/// Sends `bytes` and reads nothing, with as little room for a reply as the kernel allows.
pub async fn stall(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    stall_from([127, 0, 0, 1], address, bytes).await
}

async fn stall_from(source: [u8; 4], address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((source, 0).into()).unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let _maybe_evicted = stream.write_all(bytes).await;
    stream
}

async fn raw(address: SocketAddr, request: &[u8]) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn a_body_at_the_limit_is_taken_and_a_longer_one_refused() {
    let (host, _) = host(Limits::default());
    let limit = Limits::default().max_body_bytes;
    let upload = async |bytes| ask(host.address, post("/echo", vec![7; bytes].into())).await;
    assert_eq!(upload(limit).await.body().len(), limit);
    for bytes in [limit + 1, 2_000_000] {
        let reply = upload(bytes).await;
        assert_eq!(reply.status(), StatusCode::PAYLOAD_TOO_LARGE);
        assert_eq!(
            reply.body(),
            "the request's body is longer than the limit of 16384 bytes\n"
        );
    }
    let chunk = "x".repeat(limit + 1);
    let chunked = format!(
        "POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{:x}\r\n{chunk}\r\n",
        chunk.len()
    );
    assert!(
        raw(host.address, chunked.as_bytes())
            .await
            .starts_with("HTTP/1.1 413")
    );
}

#[tokio::test]
async fn a_head_at_the_limit_is_taken_and_a_longer_one_refused() {
    let (host, _) = host(Limits::default());
    let head = |bytes: usize| {
        let start = "GET /v1/update/2 HTTP/1.1\r\nconnection: close\r\npadding: ";
        format!("{start}{}\r\n\r\n", "x".repeat(bytes - start.len() - 4))
    };
    assert!(
        raw(host.address, head(MAX_HEAD_BYTES).as_bytes())
            .await
            .starts_with("HTTP/1.1 204")
    );
    assert!(
        raw(host.address, head(MAX_HEAD_BYTES + 1).as_bytes())
            .await
            .starts_with("HTTP/1.1 431")
    );
    assert!(
        raw(host.address, b"\x16\x03\x01 not HTTP\r\n\r\n")
            .await
            .starts_with("HTTP/1.1 400")
    );
}

#[tokio::test]
async fn peers_that_stall_are_dropped_and_a_slow_handler_is_not() {
    let (host, _) = host(Limits {
        patience: Duration::from_millis(400),
        ..Limits::default()
    });
    let stalls: [&[u8]; 5] = [
        b"",
        b"GET /v1/upd",
        b"POST /echo HTTP/1.1\r\ncontent-length: 9\r\n\r\nhalf",
        b"GET /v1/update/2 HTTP/1.1\r\n\r\n",
        TEXT_REQUEST,
    ];
    let mut streams = Vec::new();
    for bytes in stalls {
        streams.push(stall(host.address, bytes).await);
    }
    assert_eq!(
        ask(host.address, post("/slow", "kept".into())).await.body(),
        "kept"
    );
    eventually("all are dropped", async || host.metric("connections") == 0).await;
    assert!(host.metric("connections_dropped_total{cause=\"timeout\"}") >= 4);
}

#[tokio::test]
async fn a_request_sent_a_byte_at_a_time_gets_no_longer() {
    let (host, _) = host(Limits {
        patience: Duration::from_millis(300),
        ..Limits::default()
    });
    let mut stream = stall(host.address, b"GET /").await;
    eventually("it is dropped", async || {
        stream.write_all(b"x").await.is_err()
    })
    .await;
    assert_eq!(
        host.metric("connections_dropped_total{cause=\"timeout\"}"),
        1
    );
}

#[tokio::test]
async fn replies_go_no_faster_than_the_capacity() {
    let (host, documents) = host(Limits {
        capacity_kb_s: 1000,
        ..Limits::default()
    });
    let start = Instant::now();
    assert_eq!(
        fetch(host.address, "/v1/document").await.body(),
        documents[1].text()
    );
    let paced_bytes = documents[1].text().len() as u64 - 30_000;
    assert!(start.elapsed() > Duration::from_micros(paced_bytes));
}

#[tokio::test]
async fn a_swamped_server_passes_cold_clients_on_and_still_serves_warm_ones() {
    let (host, documents) = host(Limits {
        capacity_kb_s: 50,
        ..Limits::default()
    });
    let mut queued = Vec::new();
    let refusal = loop {
        let mut request = get("/v1/update/0");
        let all = "bytes=0-".parse().unwrap();
        request.headers_mut().insert("range", all);
        let reply = send(&Tcp, &host.address.into(), request).await.unwrap();
        if reply.status() != StatusCode::PARTIAL_CONTENT {
            break reply;
        }
        queued.push(reply);
        assert!(queued.len() < 100, "nothing was shed");
    };
    assert_eq!(refusal.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(wire::hints(refusal.headers()).count(), 1);
    assert!(wire::number(queued.last().unwrap().headers(), &wire::WAIT).unwrap() > 1000);
    assert_rebuilds(
        &fetch(host.address, "/v1/update/1").await,
        Some(&documents[0]),
        &documents[1],
    );

    drop(queued);
    eventually("hanging up frees the queue", async || {
        host.metric("backlog_bytes") == 0
    })
    .await;
}

#[tokio::test]
#[ignore = "long"]
async fn slow_readers_take_no_turns_from_others() {
    let (host, documents) = host(Limits {
        capacity_kb_s: 2000,
        patience: PATIENCE,
        ..Limits::default()
    });
    let mut readers = Vec::new();
    for _ in 0..60 {
        let mut reader = stall(host.address, TEXT_REQUEST).await;
        let mut status = [0; 12];
        reader.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        readers.push(reader);
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    eventually("what they haven't read is no backlog", async || {
        host.metric("connections") == 60 && host.metric("backlog_bytes") == 0
    })
    .await;
    assert_eq!(
        fetch(host.address, "/v1/document").await.body(),
        documents[1].text()
    );
}

#[tokio::test]
async fn uploads_get_through_a_port_that_is_saturated() {
    let limits = Limits {
        capacity_kb_s: 2000,
        max_connections: 128,
        patience: PATIENCE,
        ..Limits::default()
    };
    let (host, _) = host(limits);
    let address = host.address;
    let mut crowd = JoinSet::new();
    for _ in 0..64 {
        crowd.spawn(async move {
            for _ in 0..2000 {
                try_ask(address, get("/v1/document")).await;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        });
    }
    let stalls: [&[u8]; 5] = [
        b"",
        b"junk\r\n\r\n",
        b"POST /echo HTTP/1.1\r\ncontent-length: 9\r\n\r\n",
        b"GET /v1/next/2 HTTP/1.1\r\n\r\n",
        TEXT_REQUEST,
    ];
    let (mut stalled, mut uploads) = (Vec::new(), JoinSet::new());
    for round in 0..20 {
        for bytes in stalls.repeat(8) {
            stalled.push(stall(address, bytes).await);
        }
        uploads.spawn(async move {
            let descriptor = format!("descriptor {round}");
            assert_eq!(
                ask(address, post("/slow", descriptor.clone().into()))
                    .await
                    .body(),
                &descriptor
            );
        });
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(uploads.join_all().await.len(), 20);
    assert!(host.metric("connections_dropped_total{cause=\"room\"}") > 400);
    assert!(host.metric("backlog_bytes") > 2_000_000);
    assert!(host.metric("connections") <= 128);
}

#[tokio::test]
async fn one_address_cannot_close_the_port_with_requests_that_wait_on_the_server() {
    let test = network_at(4, |_| {});
    let documents = chain(&test, 1..=4, relays(2000));
    let limits = Limits {
        max_connections: 64,
        patience: PATIENCE,
        ..Limits::default()
    };
    for path in ["/v1/document/1", "/v1/next/4", "/slow"] {
        let host = Host::open(&test, &documents, limits);
        let request = format!("GET {path} HTTP/1.1\r\n\r\n").repeat(100);
        let mut early = TcpStream::connect(host.address).await.unwrap();
        let mut flood = Vec::new();
        for _ in 0..200 {
            flood.push(stall_from([127, 66, 0, 1], host.address, request.as_bytes()).await);
        }
        eventually("the flood makes way", async || {
            host.metric("connections_dropped_total{cause=\"room\"}") >= 200 - 64
        })
        .await;
        let upload = b"POST /echo HTTP/1.1\r\nconnection: close\r\ncontent-length: 4\r\n\r\nkept";
        early.write_all(upload).await.unwrap();
        let mut reply = String::new();
        early.read_to_string(&mut reply).await.unwrap();
        assert!(reply.ends_with("kept"), "{path}: {reply}");
        let old = fetch(host.address, "/v1/document/2").await;
        assert_eq!(old.body(), documents[1].text(), "{path}");
    }
}

#[tokio::test]
#[ignore = "long"]
async fn followers_are_served_when_clients_are_refused() {
    let (host, _) = host(Limits {
        capacity_kb_s: 20,
        ..Limits::default()
    });
    let (address, mut crowd) = (host.address, JoinSet::new());
    for _ in 0..100 {
        crowd.spawn(async move {
            while try_ask(address, get("/v1/update/1")).await.is_some() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    eventually("clients are refused", async || {
        host.metric("downloads_total{result=\"shed\"}") > 100
    })
    .await;
    for _ in 0..5 {
        assert_eq!(fetch(address, "/v1/next/1").await.status(), StatusCode::OK);
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_peer_that_keeps_asking_as_a_follower_does_not_shut_clients_out() {
    let (host, _) = host(Limits {
        capacity_kb_s: 20,
        ..Limits::default()
    });
    let (address, mut crowd) = (host.address, JoinSet::new());
    for _ in 0..8 {
        crowd.spawn(async move {
            while try_ask(address, get("/v1/next/1")).await.is_some() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    eventually("the link is full", async || {
        host.metric("downloads_total{result=\"delta\"}") > 50
    })
    .await;
    for _ in 0..5 {
        eventually("a client is served", async || {
            fetch(address, "/v1/update/1").await.status() == StatusCode::OK
        })
        .await;
    }
}

#[tokio::test]
async fn texts_are_sent_from_the_disk_and_take_no_memory() {
    let (host, documents) = host(Limits::default());
    let text = documents[1].to_text();
    let part = fetch_range(host.address, "/v1/document", "bytes=1000-99999").await;
    assert_eq!(part.body(), &text[1000..100_000]);
    // Gauges are brought up to date together, so this one shows that they have been.
    let _idle = stall(host.address, b"GET /v1/next/2 HTTP/1.1\r\n\r\n").await;
    eventually("fresh gauges", async || host.metric("connections") == 1).await;
    assert!(host.metric("archive_reply_bytes") < text.len() as u64 / 2);
}

#[tokio::test]
#[ignore = "long"]
async fn four_ranges_that_read_slowly_cannot_keep_all_the_slots_for_old_texts() {
    let test = network_at(4, |_| {});
    let documents = chain(&test, 1..=4, relays(2000));
    let limits = Limits {
        patience: PATIENCE,
        ..Limits::default()
    };
    let (host, mut readers) = (Host::open(&test, &documents, limits), Vec::new());
    for range in 66..70 {
        let request = b"GET /v1/document/1 HTTP/1.1\r\n\r\n";
        let mut reader = stall_from([127, range, 0, 1], host.address, request).await;
        let mut status = [0; 12];
        reader.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        readers.push(reader);
    }
    let old = fetch(host.address, "/v1/document/2").await;
    assert_eq!(old.status(), StatusCode::OK);
    assert_eq!(old.body(), documents[1].text());
}

#[tokio::test]
#[ignore = "long"]
async fn sealed_replies_to_peers_that_close_their_side_go_no_faster_than_the_capacity() {
    const CAPACITY_KB_S: u32 = 400;
    let (host, _) = host(Limits {
        capacity_kb_s: CAPACITY_KB_S,
        ..Limits::default()
    });
    let mut ask = Ask::annex(2, 0);
    ask.extent = Some(Extent {
        lag: 1,
        parts: 0,
        range: 0..16_384,
    });
    let question = Question::new(&server_key().public(), &ask).unwrap();
    let (path, length) = (wire::SEALED_PATH, question.bytes().len());
    let head = format!("POST {path} HTTP/1.1\r\ncontent-length: {length}\r\n\r\n");
    let request = [head.as_bytes(), question.bytes()].concat();
    let (began, mut readers) = (Instant::now(), JoinSet::new());
    for range in 1..=60 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, range, 0, 1], 0).into()).unwrap();
        let mut stream = socket.connect(host.address).await.unwrap();
        stream.write_all(&request).await.unwrap();
        stream.shutdown().await.unwrap();
        readers.spawn(async move { stream.read_to_end(&mut Vec::new()).await.unwrap() });
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let bytes: usize = readers.join_all().await.into_iter().sum();
    let allowed = began.elapsed().as_secs_f64() * f64::from(CAPACITY_KB_S) * 1000.0 + 50_000.0;
    assert!(
        (500_000.0..allowed).contains(&(bytes as f64)),
        "{bytes} of {allowed}"
    );
}

#[tokio::test]
async fn a_request_that_is_not_http_is_refused_with_a_date() {
    let (host, _) = host(Limits::default());
    let reply = raw(host.address, b"not HTTP\r\n\r\n").await;
    assert!(reply.contains("\r\ndate: "), "{reply}");
}

#[tokio::test]
#[ignore = "long"]
async fn a_slow_reader_is_not_cut_off_while_the_kernel_still_has_bytes_for_it() {
    read_slowly(40, Duration::from_millis(50)).await;
}

#[tokio::test]
#[should_panic(expected = "it was cut off")]
#[ignore = "long"]
async fn a_reader_whose_window_stays_shut_is_not_cut_off() {
    read_slowly(1, Duration::from_secs(10)).await;
}

async fn read_slowly(pauses: usize, pause: Duration) {
    let (host, documents) = host(Limits {
        capacity_kb_s: 125_000,
        patience: Duration::from_secs(1),
        ..Limits::default()
    });
    let request = b"GET /v1/document HTTP/1.1\r\nconnection: close\r\n\r\n";
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(2048).unwrap();
    let mut stream = socket.connect(host.address).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut reply = Vec::new();
    for _ in 0..pauses {
        (&mut stream).take(2048).read_buf(&mut reply).await.unwrap();
        tokio::time::sleep(pause).await;
    }
    stream
        .read_to_end(&mut reply)
        .await
        .expect("it was cut off");
    assert!(reply.ends_with(documents[1].text()), "{}", reply.len());
}
