//! What RFC 9110 and RFC 9112 ask of a server, and what proxies may keep.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use headers::{Date, HeaderMapExt as _};
use http::{Method, Response, StatusCode};
use lanternway_format::{Document, Role, Timestamp};
use lanternway_net::http::get;
use lanternway_net::seal::AnswerKind;
use lanternway_net::{Clock, wire};
use lanternway_server::{Archive, Limits, Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::sealed::over_a_stream;
use crate::support::*;

fn host(capacity_kb_s: u32) -> (Host, Vec<Document>) {
    let test = network_at(2, |_| {});
    let mut entries = relays(1500);
    entries[0].profile.role = Role::Cache;
    let documents = chain(&test, 1..=2, entries);
    let limits = Limits {
        capacity_kb_s,
        patience: 2 * PATIENCE,
        ..Limits::default()
    };
    (Host::open(&test, &documents, limits), documents)
}

async fn with_headers(host: &Host, headers: &[(&'static str, &str)]) -> Response<Bytes> {
    let mut request = get("/v1/update/1");
    for (name, value) in headers {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    ask(host.address, request).await
}

#[tokio::test]
async fn preconditions_are_judged_before_the_range() {
    let (host, _) = host(12_500);
    let whole = with_headers(&host, &[]).await;
    let tag = whole.headers()["etag"].to_str().unwrap();
    let (weak, list) = (format!("W/{tag}"), format!("\"other\", {tag}"));
    for (name, value, status) in [
        ("if-none-match", tag, 304),
        ("if-none-match", &weak, 304),
        ("if-none-match", &list, 304),
        ("if-none-match", "*", 304),
        ("if-none-match", "\"other\"", 206),
        ("if-none-match", "\"a b\"", 206),
        ("if-none-match", "\", \"a\"", 206),
        ("if-match", "\"a\tb\"", 412),
        ("if-match", &list, 206),
        ("if-match", "*", 206),
        ("if-match", &weak, 412),
        ("if-match", "\"other\"", 412),
        ("if-range", tag, 206),
        ("if-range", &weak, 200),
    ] {
        let reply = with_headers(&host, &[(name, value), ("range", "bytes=1-2")]).await;
        assert_eq!(reply.status(), status, "{name}: {value}");
        if status == 304 {
            assert!(reply.headers()["etag"] == tag && reply.body().is_empty());
        }
    }
}

#[tokio::test]
async fn a_suffix_longer_than_the_body_is_the_body() {
    let (host, _) = host(12_500);
    let whole = with_headers(&host, &[]).await.into_body();
    let length = whole.len();
    for suffix in [length - 1, length, length + 1, 99_999_999_999] {
        let reply = with_headers(&host, &[("range", &format!("Bytes=-{suffix}"))]).await;
        assert_eq!(reply.status(), StatusCode::PARTIAL_CONTENT);
        assert_eq!(reply.body(), &whole[length.saturating_sub(suffix)..]);
    }
    let mut head = get("/v1/update/1");
    *head.method_mut() = Method::HEAD;
    head.headers_mut()
        .insert("range", "bytes=1-2".parse().unwrap());
    assert_eq!(ask(host.address, head).await.status(), StatusCode::OK);
}

#[tokio::test]
#[ignore = "long"]
async fn a_peer_that_closes_its_side_gets_the_whole_reply() {
    let (host, documents) = host(2000);
    let text = documents[1].text();
    for (request, ending) in [
        ("GET /v1/document HTTP/1.1\r\n\r\n", &text[..]),
        ("GET /v1/document/1 HTTP/1.0\r\n\r\n", documents[0].text()),
        ("GET /v1/next/2 HTTP/1.1\r\n\r\n", b"\r\n\r\n"),
        (
            "POST /slow HTTP/1.1\r\ncontent-length: 4\r\n\r\nkept",
            b"kept",
        ),
    ] {
        let mut stream = TcpStream::connect(host.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut reply = Vec::new();
        timeout(PATIENCE, stream.read_to_end(&mut reply))
            .await
            .unwrap()
            .unwrap();
        assert!(
            reply.starts_with(b"HTTP/1.") && reply.ends_with(ending),
            "{request}"
        );
    }
}

#[tokio::test]
async fn advice_and_absence_are_never_stored_by_a_proxy() {
    let (host, _) = host(12_500);
    let mut replies = Vec::new();
    for path in [
        "/v1/update/0",
        "/v1/update/2",
        "/v1/document/3",
        "/v1/before/1",
        "/echo",
        "/",
    ] {
        replies.push(fetch(host.address, path).await);
    }
    for range in ["bytes=0-0", "bytes=0-", "bytes=50000-", "bytes=9999999-"] {
        replies.push(fetch_range(host.address, "/v1/update/0", range).await);
    }
    let (snapshot, others) = replies.split_first().unwrap();
    assert_ne!(snapshot.headers()["cache-control"], "no-store");
    assert!(!snapshot.headers().contains_key(wire::CACHES));
    assert!(!snapshot.headers().contains_key(wire::WAIT));
    for reply in others {
        assert_eq!(reply.headers()["cache-control"], "no-store", "{reply:?}");
    }
}

#[tokio::test]
async fn an_expired_document_is_not_the_one_in_use() {
    // Period 2 ends as period 3 starts, and its document may be used for three more.
    for (current, is_usable) in [(5, true), (6, false)] {
        let test = network_at(current, |_| {});
        let host = Host::open(&test, &chain(&test, 1..=2, relays(3)), Limits::default());
        let status = async |path| fetch(host.address, path).await.status();
        let (text, update) = if is_usable { (200, 200) } else { (404, 204) };
        assert_eq!(status("/v1/document").await, text);
        assert_eq!(status("/v1/update/0").await, update);
        assert_eq!(status("/v1/update/1").await, update);
        let (kind, _) = over_a_stream(host.address, 1).await;
        assert_eq!(kind == AnswerKind::Unchanged { newest: 2 }, !is_usable);
        // Authorities rebuild on it, and anyone may audit it.
        assert_eq!(status("/v1/next/0").await, 200);
        assert_eq!(status("/v1/document/2").await, 200);
    }
}

#[tokio::test]
async fn a_peer_that_closes_its_side_and_reads_slowly_gets_the_end_of_the_reply() {
    let (host, documents) = host(12_500);
    let text = documents[1].text();
    for length in (60_000..100_000).step_by(5000) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(host.address).await.unwrap();
        let request = format!("GET /v1/document HTTP/1.1\r\nrange: bytes=1-{length}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut reply = Vec::new();
        while (&mut stream).take(4096).read_buf(&mut reply).await.unwrap() > 0 {
            sleep(Duration::from_millis(2)).await;
        }
        assert!(
            reply.ends_with(&text[1..=length]),
            "{} of {length}",
            reply.len()
        );
    }
}

#[tokio::test]
async fn the_date_follows_the_servers_clock_back() {
    let (test, clock, folder) = (
        network_at(2, |_| {}),
        Clock::system(),
        tempfile::tempdir().unwrap(),
    );
    let archive = Archive::open(folder.path(), &test.network, clock.clone()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let address = server.local_addr();
    let serving = tokio::spawn(async { match server.serve(async |_| unreachable!()).await {} });
    for time in [clock.now() + HOUR, clock.now() - HOUR] {
        clock.run_from(time);
        let reply = fetch(address, "/v1/document").await;
        let date = SystemTime::from(reply.headers().typed_get::<Date>().unwrap());
        let error = Timestamp::from(date).as_secs().abs_diff(time.as_secs());
        assert!(error <= PATIENCE.as_secs(), "{error} s");
    }
    serving.abort();
}

#[tokio::test]
async fn the_outline_obeys_preconditions() {
    let (host, _) = host(2000);
    for (name, value, status) in [
        ("if-match", "\"0123\"", 412),
        ("if-match", "*", 200),
        ("if-none-match", "*", 304),
        ("if-none-match", "\"0123\"", 200),
    ] {
        let mut request = get(wire::OUTLINE_PATH);
        request.headers_mut().insert(name, value.parse().unwrap());
        assert_eq!(
            ask(host.address, request).await.status(),
            status,
            "{name}: {value}"
        );
    }
}

#[tokio::test]
async fn a_download_with_too_long_a_body_is_refused() {
    let (host, _) = host(2000);
    for (length, status) in [(16_384, 200), (16_385, 413)] {
        let request = get(wire::OUTLINE_PATH).map(|_| vec![0; length].into());
        assert_eq!(ask(host.address, request).await.status(), status);
    }
}

#[tokio::test]
async fn a_refusal_without_hints_is_not_stored() {
    let host = Host::closed(
        free_address(),
        &network_at(2, |_| {}),
        &[],
        Limits::default(),
    );
    let reply = fetch(host.address, "/v1/document").await;
    assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(reply.headers()["cache-control"], "no-store");
}

#[tokio::test]
async fn a_stray_line_end_after_the_last_request_does_not_cut_the_reply_short() {
    let (host, documents) = host(12_500);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(host.address).await.unwrap();
    // More than this side has room for, and so little that the server's kernel takes all the rest.
    let request = b"GET /v1/document HTTP/1.1\r\nconnection: close\r\nrange: bytes=0-11999\r\n\r\n";
    stream.write_all(request).await.unwrap();
    stream.peek(&mut [0]).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    stream.write_all(b"\r\n").await.unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.unwrap();
    assert!(reply.ends_with(&documents[1].text()[..12_000]));
}
