use std::collections::HashMap;

use http::{Method, StatusCode};
use lanternway_format::{Document, Flags, Role};
use lanternway_net::http::{get, post};
use lanternway_net::wire;
use lanternway_server::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

/// Period 30 is in use and 31 is published ahead. `documents[n]` is period `n + 1`'s.
fn host() -> (Host, Vec<Document>) {
    let test = network_at(30, |_| {});
    let documents = chain(&test, 1..=31, relays(50));
    (
        Host::open(&test, &documents[2..], Limits::default()),
        documents,
    )
}

#[tokio::test]
async fn every_held_document_is_a_base_for_the_one_in_use() {
    let (host, documents) = host();
    for base in &documents[2..29] {
        let reply = fetch(host.address, &wire::update_path(base.period().0)).await;
        assert_rebuilds(&reply, Some(base), &documents[29]);
        assert_eq!(reply.headers()[wire::PERIOD], "30");
    }
}

#[tokio::test]
async fn a_cold_or_forgotten_client_gets_the_snapshot() {
    let (host, documents) = host();
    for path in ["/v1/update/0", "/v1/update/2"] {
        assert_rebuilds(&fetch(host.address, path).await, None, &documents[29]);
    }
}

#[tokio::test]
async fn a_current_client_gets_the_next_document_and_then_nothing() {
    let (host, documents) = host();
    assert_rebuilds(
        &fetch(host.address, "/v1/update/30").await,
        Some(&documents[29]),
        &documents[30],
    );
    for held in [31, u64::MAX] {
        let reply = fetch(host.address, &wire::update_path(held)).await;
        assert_eq!(reply.status(), StatusCode::NO_CONTENT);
        assert_eq!(reply.headers()[wire::PERIOD], "31");
    }
}

#[tokio::test]
async fn text_is_served_for_the_document_in_use_and_every_one_held() {
    let (host, documents) = host();
    assert_eq!(
        fetch(host.address, "/v1/document").await.body(),
        documents[29].text()
    );
    for document in &documents[2..] {
        let path = wire::document_path(document.period().0);
        assert_eq!(fetch(host.address, &path).await.body(), document.text());
    }
    for path in ["/v1/document/2", "/v1/document/32", "/v1/before/3"] {
        assert_eq!(
            fetch(host.address, path).await.status(),
            StatusCode::NOT_FOUND
        );
    }
}

#[tokio::test]
async fn a_proxy_may_keep_a_reply_only_while_its_document_is_in_use() {
    let (host, _) = host();
    let reply = fetch(host.address, "/v1/update/29").await;
    let seconds = crate::lifetimes::seconds_kept(&reply);
    assert!((2900..3000).contains(&seconds), "{seconds}");

    let test = network_at(3, |_| {});
    let stale = Host::open(&test, &chain(&test, 1..=2, relays(3)), Limits::default());
    assert_eq!(
        fetch(stale.address, "/v1/update/1").await.headers()["cache-control"],
        "no-store"
    );
}

#[tokio::test]
async fn ranges_from_two_servers_make_one_snapshot() {
    let test = network_at(1, |_| {});
    let documents = chain(&test, [1], relays(1500));
    let hosts = [(); 2].map(|()| Host::open(&test, &documents, Limits::default()));
    let whole = fetch(hosts[0].address, "/v1/update/0").await;
    let total = whole.body().len() as u64;
    let first = fetch_range(hosts[0].address, "/v1/update/0", "bytes=0-12287").await;
    let rest = fetch_range(hosts[1].address, "/v1/update/0", "bytes=12288-9999999").await;
    assert_eq!(
        wire::content_range(rest.headers()),
        Some((12288..total, total))
    );
    assert_eq!(first.headers()["etag"], rest.headers()["etag"]);
    assert!(rest.headers().contains_key(wire::WAIT) && !first.headers().contains_key(wire::WAIT));
    assert_eq!(
        [first.into_body(), rest.into_body()].concat(),
        whole.body()[..]
    );

    let status = async |range: String| {
        fetch_range(hosts[0].address, "/v1/update/0", &range)
            .await
            .status()
    };
    assert_eq!(
        status(format!("bytes={}-", total - 1)).await,
        StatusCode::PARTIAL_CONTENT
    );
    assert_eq!(
        status(format!("bytes={total}-")).await,
        StatusCode::RANGE_NOT_SATISFIABLE
    );
    assert_eq!(
        status("bytes=9-3".into()).await,
        StatusCode::RANGE_NOT_SATISFIABLE
    );
    assert_eq!(status("bytes=0-1,5-6".into()).await, StatusCode::OK);
    assert_eq!(status("furlongs=0-1".into()).await, StatusCode::OK);
}

#[tokio::test]
async fn cold_clients_are_pointed_to_running_caches_by_capacity() {
    let test = network_at(2, |_| {});
    let mut entries = relays(210);
    for (number, cache) in entries[10..].iter_mut().enumerate() {
        cache.profile.role = Role::Cache;
        cache.weight = if number < 100 { 1000 } else { 3000 };
    }
    entries[10].flags = Flags::VALID;
    let host = Host::open(
        &test,
        &chain(&test, 1..=2, entries.clone()),
        Limits::default(),
    );
    let mut counts = HashMap::new();
    for _ in 0..300 {
        for hint in wire::hints(
            fetch_range(host.address, "/v1/update/0", "bytes=0-0")
                .await
                .headers(),
        ) {
            *counts.entry(hint).or_insert(0) += 1;
        }
    }
    let hinted = |range: std::ops::Range<usize>| -> u32 {
        entries[range]
            .iter()
            .filter_map(|entry| counts.get(&entry.profile.address()?))
            .sum()
    };
    assert_eq!(hinted(0..11), 0);
    let ratio = f64::from(hinted(110..210)) / f64::from(hinted(11..110));
    assert!((2.3..3.9).contains(&ratio), "{ratio}");
    assert!(
        !fetch(host.address, "/v1/update/1")
            .await
            .headers()
            .contains_key(wire::CACHES)
    );
}

#[tokio::test]
async fn a_follower_waits_and_is_sent_the_new_document() {
    let test = network_at(1, |_| {});
    let documents = chain(&test, 1..=2, relays(5));
    let host = Host::open(&test, &documents[..1], Limits::default());
    assert_eq!(
        fetch(host.address, "/v1/next/1?now").await.status(),
        StatusCode::NO_CONTENT
    );
    let publish = async {
        eventually("the follower waits", async || host.metric("followers") == 1).await;
        host.archive.insert(documents[1].clone()).unwrap();
    };
    let (reply, ()) = tokio::join!(fetch(host.address, "/v1/next/1"), publish);
    assert_rebuilds(&reply, Some(&documents[0]), &documents[1]);
    assert_rebuilds(
        &fetch(host.address, "/v1/before/2").await,
        Some(&documents[1]),
        &documents[0],
    );
}

#[tokio::test]
async fn a_closed_gate_stops_clients_but_not_uploads_or_followers() {
    let test = network_at(1, |_| {});
    let documents = chain(&test, [1], relays(5));
    let host = Host::closed(free_address(), &test, &documents, Limits::default());
    for path in [
        "/v1/update/0",
        "/v1/document",
        "/v1/document/1",
        "/v1/next/1?now",
    ] {
        assert_eq!(
            fetch(host.address, path).await.status(),
            StatusCode::SERVICE_UNAVAILABLE
        );
    }
    assert_rebuilds(
        &fetch(host.address, "/v1/next/0").await,
        None,
        &documents[0],
    );
    assert_eq!(
        ask(host.address, post("/echo", "hello".into()))
            .await
            .body(),
        "hello"
    );
    host.gate.open_to_followers();
    let status = async |path| fetch(host.address, path).await.status();
    assert_eq!(status("/v1/next/1?now").await, StatusCode::NO_CONTENT);
    for path in ["/v1/update/0", "/v1/document"] {
        assert_eq!(status(path).await, StatusCode::SERVICE_UNAVAILABLE);
    }
    host.gate.open();
    assert_rebuilds(
        &fetch(host.address, "/v1/update/0").await,
        None,
        &documents[0],
    );
}

#[tokio::test]
async fn a_bad_request_is_told_why() {
    let (host, _) = host();
    for path in [
        "/v1/update/",
        "/v1/update/-1",
        "/v1/next/x",
        "/v1/document/99999999999999999999",
    ] {
        let reply = fetch(host.address, path).await;
        assert_eq!(reply.status(), StatusCode::BAD_REQUEST);
        assert_eq!(reply.body(), "the path must end in a period's number\n");
    }
    let reply = ask(host.address, post("/v1/update/0", "x".into())).await;
    assert_eq!(reply.status(), StatusCode::METHOD_NOT_ALLOWED);
}

#[tokio::test]
async fn head_gives_the_length_and_no_body() {
    let (host, documents) = host();
    let mut request = get("/v1/document");
    *request.method_mut() = Method::HEAD;
    let reply = ask(host.address, request).await;
    assert_eq!(
        reply.headers()["content-length"],
        documents[29].text().len().to_string()
    );
    assert_eq!(host.metric("download_bytes_total"), 0);
}

#[tokio::test]
async fn one_connection_carries_several_requests() {
    let (host, _) = host();
    let mut stream = TcpStream::connect(host.address).await.unwrap();
    let mut replies = vec![0; 4096];
    stream
        .write_all(b"GET /v1/update/31 HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    let length = stream.read(&mut replies).await.unwrap();
    replies.truncate(length);
    let more =
        "GET /v1/update/31 HTTP/1.1\r\n\r\nGET /v1/update/31 HTTP/1.1\r\nconnection: close\r\n\r\n";
    stream.write_all(more.as_bytes()).await.unwrap();
    stream.read_to_end(&mut replies).await.unwrap();
    assert_eq!(
        String::from_utf8(replies)
            .unwrap()
            .matches("HTTP/1.1 204")
            .count(),
        3
    );
}

#[tokio::test]
async fn no_refusal_while_catching_up_counts_as_overload() {
    let host = Host::closed(
        free_address(),
        &network_at(30, |_| {}),
        &[],
        Limits::default(),
    );
    for path in [
        "/v1/update/3",
        "/v1/before/3",
        &format!("/v1/next/3?{}", wire::NOW_QUERY),
    ] {
        assert_eq!(fetch(host.address, path).await.body(), "catching up");
    }
    let count = |result| host.metric(&format!("downloads_total{{result=\"{result}\"}}"));
    assert_eq!([count("early"), count("shed")], [3, 0]);
}
