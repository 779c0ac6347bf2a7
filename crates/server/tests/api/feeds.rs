//! What a server gives an empty cache, and what that passes on.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use lanternway_format::{Flags, Period, Role};
use lanternway_net::http::{get, send};
use lanternway_net::{SentFrom, Tcp, wire};
use lanternway_server::Limits;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::time::timeout;

use crate::following::{authorities_at, follow, listener};
use crate::limits::stall;
use crate::support::*;

fn as_starter(claim: &str) -> Request<Bytes> {
    let mut request = get("/v1/next/0?now");
    (request.headers_mut()).insert(wire::STARTER, claim.parse().unwrap());
    request
}

#[tokio::test]
async fn a_full_server_refers_starters_but_never_to_a_host_that_did_not_ask() {
    let test = network_at(3, |_| {});
    let documents = chain(&test, 1..=3, relays(10));
    let host = Host::open(&test, &documents, Limits::default());
    let own = |port| SocketAddr::from(([127, 0, 0, 1], port));
    // Twelve can't be referred to, so nobody is referred yet, and the last seven of them keep a place.
    let claims = (1..=12).map(|port| format!("127.0.0.2:{port}"));
    for claim in claims.chain([own(1).to_string()]) {
        let reply = ask(host.address, as_starter(&claim)).await;
        assert_eq!(
            reply.headers()[wire::PARTS]
                .to_str()
                .unwrap()
                .split(',')
                .count(),
            3
        );
        assert_eq!(reply.status(), StatusCode::OK);
    }
    let referral = ask(host.address, as_starter("127.0.0.1:9")).await;
    assert_eq!(referral.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert!(wire::hints(referral.headers()).eq([own(1)]));
    // A cache of an earlier release doesn't say that it is one.
    assert_rebuilds(
        &fetch(host.address, "/v1/next/0").await,
        None,
        &documents[2],
    );
}

#[tokio::test]
async fn unchecked_bytes_go_to_starters_as_they_come_and_to_nobody_else() {
    let (liar, address) = listener().await;
    let test = network_at(1, |file| authorities_at(address, file));
    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let following = follow(&test, &cache);
    let (mut stream, _) = liar.accept().await.unwrap();
    let _request = stream.read(&mut [0; 1024]).await.unwrap();
    let head = b"HTTP/1.1 200 OK\r\ncontent-length: 200000\r\n\r\n";
    let half = [7; 100_000];
    stream
        .write_all(&[&head[..], &half].concat())
        .await
        .unwrap();

    let server = cache.address.into();
    let start = async || send(&Tcp, &server, as_starter("none")).await.unwrap();
    eventually("it is on offer", async || start().await.status() == 200).await;
    let first = start().await.into_body().chunk().await.unwrap().unwrap();
    assert!(half.starts_with(&first));
    for path in [
        "next/0?now",
        "update/0",
        "snapshot/1",
        "outline",
        "document",
    ] {
        let reply = fetch(cache.address, &format!("/v1/{path}")).await;
        assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE, "{path}");
    }

    stream.write_all(&half).await.unwrap();
    eventually("it is withdrawn", async || start().await.status() == 503).await;
    assert_eq!(cache.archive.periods(), [Period(0); 0]);
    following.abort();
}

/// Answers every request with these bytes, and then keeps the connection open.
async fn answering(reply: Vec<u8>) -> SocketAddr {
    let (listener, address) = listener().await;
    tokio::spawn(async move {
        let mut open = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            let _request = stream.read(&mut [0; 1024]).await;
            let _may_have_hung_up = stream.write_all(&reply).await;
            open.push(stream);
        }
    });
    address
}

#[tokio::test]
#[ignore = "long"]
async fn a_stranger_with_every_place_neither_keeps_a_cache_closed_nor_gives_it_an_old_list() {
    for stalls in [true, false] {
        let upstream = free_address();
        let test = network_at(3, |file| authorities_at(upstream, file));
        let documents = chain(&test, 1..=3, relays(10));
        let authority = Host::closed(upstream, &test, &documents, Limits::default());
        authority.gate.open();
        let old = lanternway_codec::encode(None, &documents[0]);
        let length = old.len() + usize::from(stalls);
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {length}\r\n\r\n");
        let stranger = answering([head.as_bytes(), &old].concat()).await;
        for claim in std::iter::repeat_n("none".into(), 7).chain([stranger.to_string()]) {
            assert_eq!(ask(upstream, as_starter(&claim)).await.status(), 200);
        }

        let cache = Host::closed(free_address(), &test, &[], Limits::default());
        let (mut newest, following) = (cache.archive.subscribe(), follow(&test, &cache));
        let first = timeout(
            wire::REFERRAL_TIME * 2 / 3,
            newest.wait_for(Option::is_some),
        )
        .await;
        assert_eq!(*first.unwrap().unwrap(), Some(Period(3)));
        following.abort();
    }
}

#[tokio::test]
async fn a_listed_cache_is_asked_before_a_stranger_with_every_place() {
    let [upstream, listed] = [(); 2].map(|()| free_address());
    let test = network_at(3, |file| authorities_at(upstream, file));
    let mut entries = relays(10);
    (entries[0].profile.role, entries[0].flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
    entries[0].profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, listed.port()));
    let documents = chain(&test, 1..=3, entries);
    let servers =
        [upstream, listed].map(|it| Host::closed(it, &test, &documents, Limits::default()));
    servers[1].archive.build_ahead();
    servers.iter().for_each(|it| it.gate.open());
    let (_stranger, address) = listener().await;
    for claim in std::iter::repeat_n("none".into(), 7).chain([address.to_string()]) {
        assert_eq!(ask(upstream, as_starter(&claim)).await.status(), 200);
    }
    let referral = ask(upstream, as_starter("none")).await;
    assert!(wire::hints(referral.headers()).eq([listed, address]));

    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let following = follow(&test, &cache);
    eventually("it serves", async || cache.gate.is_open()).await;
    assert_ne!(servers[1].metric("download_bytes_total"), 0);
    following.abort();
}

/// Asks for a feed from the range 127.`range`.0.0/16. Returns whom it is referred to, unless it is fed.
async fn referred(server: SocketAddr, range: u8, port: u16) -> Option<Vec<SocketAddr>> {
    let own = SocketAddr::from(([127, range, 0, 1], port));
    let (transport, request) = (SentFrom(Some(own.ip()), &Tcp), as_starter(&own.to_string()));
    let reply = send(&transport, &server.into(), request).await.unwrap();
    (reply.status() != StatusCode::OK).then(|| wire::hints(reply.headers()).collect())
}

#[tokio::test]
async fn a_range_with_every_place_keeps_out_only_its_own_hosts() {
    let test = network_at(1, |_| {});
    let host = Host::open(&test, &chain(&test, [1], relays(10)), Limits::default());
    for port in 1..=9 {
        assert_eq!(referred(host.address, 1, port).await.is_some(), port == 9);
    }
    for range in 2..=9 {
        assert_eq!(referred(host.address, range, 1).await.is_some(), range == 9);
        assert!(referred(host.address, range, 2).await.is_some());
    }
}

#[tokio::test]
async fn strangers_in_many_ranges_take_no_place_of_a_listed_cache_which_is_never_referred_to_them()
{
    let (test, mut entries) = (network_at(1, |_| {}), relays(10));
    for (entry, range) in entries[..9].iter_mut().zip(101..) {
        (entry.profile.role, entry.flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
        entry.profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::new(127, range, 0, 1), 1));
        entry.weight = 1000;
    }
    let host = Host::open(&test, &chain(&test, [1], entries), Limits::default());
    for range in 1..=9 {
        assert_eq!(referred(host.address, range, 2).await.is_some(), range == 9);
    }
    for range in 101..=108 {
        assert_eq!(referred(host.address, range, 1).await, None);
    }
    let others = referred(host.address, 109, 1).await.unwrap();
    assert!(others.len() >= 8 && others.iter().all(|it| it.port() == 1));
}

#[tokio::test]
async fn feeds_that_nobody_reads_do_not_fill_a_cache_that_serves() {
    let test = network_at(1, |_| {});
    let cache = Host::open(&test, &chain(&test, [1], relays(8000)), Limits::default());
    cache.archive.build_ahead();
    let mut unread = Vec::new();
    for port in 1..=9 {
        let request = format!(
            "GET /v1/next/0?now HTTP/1.1\r\n{}: 127.0.0.1:{port}\r\n\r\n",
            wire::STARTER
        );
        let (mut stream, mut status) = (stall(cache.address, request.as_bytes()).await, [0; 12]);
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200", "{port}");
        unread.push(stream);
    }
}

/// The unspecified address stands for the private ones, which a test network allows. It too leads to this host.
#[tokio::test]
async fn a_cache_follows_no_referral_to_an_address_that_no_cache_may_have() {
    for (host, is_followed) in [("127.0.0.1", true), ("0.0.0.0", false)] {
        let (referred, address) = listener().await;
        let (name, port, busy) = (wire::CACHES, address.port(), wire::BUSY);
        let reply = format!(
            "HTTP/1.1 503 -\r\n{name}: {host}:{port}\r\ncontent-length: {}\r\n\r\n{busy}",
            busy.len()
        );
        let upstream = answering(reply.into()).await;
        let test = network_at(1, |file| authorities_at(upstream, file));
        let cache = Host::closed(free_address(), &test, &[], Limits::default());
        let following = follow(&test, &cache);
        let patience = Duration::from_secs(if is_followed { 20 } else { 2 });
        let knock = timeout(patience, referred.accept()).await;
        assert_eq!(knock.is_ok(), is_followed, "{host}");
        following.abort();
    }
}

#[tokio::test]
async fn the_bound_that_a_feed_states_has_room_for_an_annex_that_is_far_longer_than_its_list() {
    let (test, mut entries) = (network_at(1, |_| {}), relays(1000));
    for entry in &mut entries {
        let contact = format!("{:x<256}", entry.id().to_string());
        entry.profile.contact = Some(contact.parse().unwrap());
    }
    let documents = chain(&test, 1..=1, entries);
    let host = Host::open(&test, &documents, Limits::default());
    let reply = ask(host.address, as_starter("none")).await;
    let stated = wire::number(reply.headers(), &wire::LIST_BYTES).unwrap() as usize;
    assert!(stated >= documents[0].annex_text().len() * 9 / 10);
}
