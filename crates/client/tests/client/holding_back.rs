//! Caches that try to hold a client on an old list, or to recognise it. On real sockets.

use std::net::SocketAddr;
use std::time::Duration;

use lanternway_client::{Client, Connecting, Endpoint, Refresh, Tcp, Transport, Via};
use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Document, Entry, Period, PublicKey, Role};
use lanternway_net::seal::SealingKey;
use tokio::net::{TcpListener, UdpSocket};

use crate::mock::Conduct::{self, *};
use crate::mock::{Cache, Links};
use crate::world::World;

/// A network with this many fallbacks, which don't serve yet.
async fn world_with(count: usize) -> (World, Vec<TcpListener>) {
    let mut listeners = Vec::new();
    for _ in 0..count {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    (
        World::new(
            listeners
                .iter()
                .map(|listener| listener.local_addr().unwrap()),
        ),
        listeners,
    )
}

fn listed(number: u32, address: SocketAddr, key: PublicKey) -> Entry {
    let mut cache = entry(1000 + number);
    (cache.profile.role, cache.profile.onion_key) = (Role::Cache, key);
    cache.profile.ipv4 = Some(address.to_string().parse().unwrap());
    cache
}

fn list_of_99(test: &TestNetwork, caches: Vec<Entry>) -> Document {
    test.sign(test.body(Period(99), None, caches))
}

async fn refresh_in_seconds(client: Client) -> Refresh {
    tokio::time::timeout(Duration::from_secs(20), client.refresh())
        .await
        .unwrap()
        .unwrap()
}

/// Twenty listed caches all do this, beside one honest fallback.
async fn assert_warm_client_gets_past(conduct: Conduct) {
    let (world, mut fallbacks) = world_with(1).await;
    let current = world.only(&world.document(100));
    Cache::new(&current, Honest).serve_on(fallbacks.remove(0));
    let mut caches = Vec::new();
    for number in 0..20 {
        let address = Cache::new(&current, conduct).listen("127.0.0.1:0").await;
        caches.push(listed(number, address, PublicKey([0; 32])));
    }
    let client = world.client().holding(list_of_99(&world.test, caches));
    assert_eq!(
        refresh_in_seconds(client.build().unwrap())
            .await
            .directory
            .period(),
        Period(100)
    );
}

#[tokio::test]
async fn a_long_reply_that_is_kept_alive_holds_no_warm_client() {
    assert_warm_client_gets_past(Dawdling).await;
}

#[tokio::test]
async fn caches_that_only_refuse_hold_no_warm_client() {
    assert_warm_client_gets_past(Busy).await;
}

#[tokio::test]
async fn a_long_reply_that_is_kept_alive_holds_no_cold_client() {
    let (world, mut fallbacks) = world_with(2).await;
    let current = world.only(&world.document(100));
    let first = fallbacks[0].local_addr().unwrap();
    Cache::new(&current, Dawdling).serve_on(fallbacks.remove(0));
    Cache::new(&current, Honest).serve_on(fallbacks.remove(0));
    let client = world.client().first_choice(first.into()).build().unwrap();
    assert_eq!(
        refresh_in_seconds(client).await.directory.period(),
        Period(100)
    );
}

#[tokio::test]
async fn accomplices_with_old_snapshots_hold_no_client_and_tag_none() {
    let (world, mut fallbacks) = world_with(2).await;
    let (mut servers, mut hints) = (Vec::new(), Vec::new());
    for period in [97, 98, 99, 97, 98, 99] {
        servers.push(Cache::new(&world.up_to(period), Honest));
        hints.push(servers.last().unwrap().listen("127.0.0.1:0").await);
    }
    let first = fallbacks[0].local_addr().unwrap();
    servers.push(
        Cache::new(&world.up_to(97), Honest)
            .hinting(hints)
            .serve_on(fallbacks.remove(0)),
    );
    servers.push(Cache::new(&world.up_to(100), Honest).serve_on(fallbacks.remove(0)));
    let client = world.client().first_choice(first.into()).build().unwrap();
    assert_eq!(
        refresh_in_seconds(client).await.directory.period(),
        Period(100)
    );
    assert_eq!(servers.iter().flat_map(Cache::periods_named).max(), Some(0));
}

#[tokio::test]
#[ignore = "long"]
async fn a_stale_list_on_one_servers_word_is_used_but_never_named_even_after_a_restart() {
    let ((world, mut fallbacks), state) = (world_with(2).await, tempfile::tempdir().unwrap());
    std::fs::write(state.path().join("document-95"), world.document(95).text()).unwrap();
    let client = || world.client().state_dir(state.path()).build().unwrap();
    let liar = Cache::new(&world.up_to(98), Honest).serve_on(fallbacks.remove(0));
    assert_eq!(
        refresh_in_seconds(client()).await.directory.period(),
        Period(98)
    );

    let honest = Cache::new(&world.up_to(100), Honest).serve_on(fallbacks.remove(0));
    let restarted = client();
    let refresh = refresh_in_seconds(restarted.clone()).await;
    assert_eq!(
        (refresh.directory.period(), refresh.via),
        (Period(100), Via::Delta)
    );
    // A refresh doesn't wait for a stalled disk.
    restarted.flush().await.unwrap();
    let mut named = [liar, honest]
        .into_iter()
        .flat_map(|cache| cache.periods_named());
    assert!(named.all(|period| period == 95));
    assert!(!state.path().join("document-95").exists());
}

#[tokio::test]
async fn guards_outlast_restarts() {
    let ((world, _fallbacks), state) = (world_with(1).await, tempfile::tempdir().unwrap());
    let (mut servers, mut caches) = (Vec::new(), Vec::new());
    for number in 0..30 {
        servers.push(Cache::new(&world.up_to(99), Honest));
        let address = servers[number].listen("127.0.0.1:0").await;
        caches.push(listed(number as u32, address, PublicKey([0; 32])));
    }
    let (held, time) = (list_of_99(&world.test, caches), world.top_of(99));
    for _ in 0..20 {
        let client = world.client().clock(move || time).state_dir(state.path());
        refresh_in_seconds(client.holding(held.clone()).build().unwrap()).await;
    }
    assert!(
        servers
            .iter()
            .filter(|cache| cache.request_count() > 0)
            .count()
            <= 4
    );
}

/// Opens streams as [`Tcp`] does, and says nothing of datagrams.
struct Tunnel;

impl Transport for Tunnel {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Tcp.connect(server)
    }
}

#[tokio::test]
#[ignore = "long"]
async fn no_datagram_leaves_beside_a_callers_transport() {
    let (world, mut fallbacks) = world_with(1).await;
    Cache::new(&world.only(&world.document(100)), Honest).serve_on(fallbacks.remove(0));
    let guard = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let entry = listed(
        0,
        guard.local_addr().unwrap(),
        SealingKey::generate().public(),
    );
    let client = || {
        world
            .client()
            .holding(list_of_99(&world.test, vec![entry.clone()]))
    };
    refresh_in_seconds(client().transport(Tunnel).build().unwrap()).await;
    assert!(guard.try_recv(&mut [0; 2000]).is_err());
    refresh_in_seconds(client().build().unwrap()).await;
    assert!(guard.try_recv(&mut [0; 2000]).is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_client_without_ipv4_uses_a_caches_ipv6_address() {
    let (world, links) = (World::new([]), Links::default());
    let mut entry = listed(0, crate::mock::address(0), PublicKey([0; 32]));
    let second: SocketAddr = "[::1]:1000".parse().unwrap();
    (entry.profile.ipv6, entry.second_confirmed) =
        (Some(second.to_string().parse().unwrap()), true);
    let cache = Cache::new(&world.only(&world.document(100)), Honest);
    links.caches.lock().unwrap().insert(second.into(), cache);
    let client = world
        .client()
        .transport(links)
        .holding(list_of_99(&world.test, vec![entry]));
    assert_eq!(
        refresh_in_seconds(client.build().unwrap())
            .await
            .directory
            .period(),
        Period(100)
    );
}
