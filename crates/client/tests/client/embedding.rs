//! What an app meets: progress, sleep, a bad disk, a captive portal, and a network without IPv4.

use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use lanternway_client::{Connecting, Endpoint, Transport, Via};
use lanternway_format::testing::entry;
use lanternway_format::{Entry, Period, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::mock::{Cache, Conduct::Honest, Links, address};
use crate::world::World;

#[tokio::test(start_paused = true)]
async fn a_cold_start_reports_its_progress() {
    let (world, mut links) = (World::new([address(0)]), Links::default());
    links.downlink = Some((100_000, Arc::new(Mutex::new(tokio::time::Instant::now()))));
    let large = world.test.sign(
        world
            .test
            .body(Period(100), None, (0..3000).map(entry).collect()),
    );
    links.put(0, Cache::new(&world.only(&large), Honest));
    let (sender, seen) = std::sync::mpsc::channel();
    let client = world
        .client()
        .transport(links)
        .on_progress(move |progress| sender.send(progress).unwrap());
    client.build().unwrap().refresh().await.unwrap();
    let seen: Vec<_> = seen.try_iter().collect();
    let total = seen.last().unwrap().received_bytes;
    let snapshot = lanternway_codec::encode_lean(None, &large).len() as u64;
    assert!((snapshot * 99 / 100..=snapshot).contains(&total));
    assert!(
        seen.is_sorted_by_key(|progress| progress.received_bytes),
        "{seen:?}"
    );
    assert!(
        seen.iter()
            .any(|progress| (1..total).contains(&progress.received_bytes)),
        "{seen:?}"
    );
    assert_eq!(seen.last().unwrap().total_bytes, Some(total));
}

#[tokio::test(start_paused = true)]
async fn a_dormant_client_sends_nothing_and_catches_up_on_waking() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(u64::MAX), Honest));
    let client = world
        .client()
        .holding(world.document(100))
        .transport(links.clone())
        .build()
        .unwrap();
    tokio::spawn(client.clone().follow());
    world.sleep_until(world.top_of(101)).await;
    client.set_dormant(true);
    links.dialled.lock().unwrap().clear();
    world.sleep_until(world.top_of(120)).await;
    assert!(links.dialled.lock().unwrap().is_empty() && client.directory().is_err());
    client.set_dormant(false);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(client.directory().unwrap().period(), Period(120));
}

#[tokio::test]
async fn a_folder_that_takes_no_write_costs_a_warning_and_not_the_list() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let cache = Cache::new(&world.up_to(100), Honest)
        .listen("127.0.0.1:0")
        .await;
    let client = world
        .client()
        .state_dir(state.path())
        .only(cache.into())
        .build()
        .unwrap();
    // Permissions don't stop root, but a folder in the file's place does.
    let obstacle = state.path().join("document-100");
    fs::create_dir(&obstacle).unwrap();
    let refresh = client.refresh().await.unwrap();
    assert_eq!(
        (refresh.directory.period(), refresh.unsaved.unwrap().path),
        (Period(100), obstacle.clone())
    );
    fs::remove_dir_all(&state).unwrap();
    assert!(client.refresh().await.unwrap().unsaved.is_none() && obstacle.is_file());
}

#[tokio::test]
async fn a_captive_portal_is_named() {
    let page = "\n<!DOCTYPE html><html>Sign in</html>";
    for head in [
        "200 OK\r\ncontent-type: text/HTML; charset=utf-8",
        "200 OK",
        "302 Found\r\nlocation: /in",
        "511 Sign in",
        "401 Sign in",
        "405 Not Allowed\r\ncontent-type: text/html",
    ] {
        let portal = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = portal.local_addr().unwrap();
        let reply = format!(
            "HTTP/1.1 {head}\r\ncontent-length: {}\r\n\r\n{page}",
            page.len()
        );
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = portal.accept().await {
                let reply = reply.clone();
                tokio::spawn(async move {
                    let _ = stream.read(&mut [0; 4096]).await;
                    stream.write_all(reply.as_bytes()).await
                });
            }
        });
        let world = World::new([]);
        for client in [world.client(), world.client().holding(world.document(90))] {
            let error = client
                .only(server.into())
                .build()
                .unwrap()
                .refresh()
                .await
                .unwrap_err()
                .to_string();
            assert!(
                error.contains("captive portal") && !error.contains("format"),
                "{head}: {error}"
            );
        }
    }
}

struct Ipv6Only(Links);

impl Transport for Ipv6Only {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match server.socket_addr() {
            Some(address) if address.is_ipv6() => self.0.connect(server),
            _ => Box::pin(async { Err(io::ErrorKind::NetworkUnreachable.into()) }),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_without_ipv4_uses_a_caches_second_address() {
    let (world, links) = (World::new([]), Links::default());
    let mut listed = Entry {
        second_confirmed: true,
        ..entry(0)
    };
    listed.profile.role = Role::Cache;
    // The mock reads no sealed request.
    listed.profile.onion_key = Default::default();
    listed.profile.ipv6 = "[::1]:9030".parse().ok();
    let held = world
        .test
        .sign(world.test.body(Period(99), None, vec![listed]));
    let cache = Cache::new(&world.only(&world.document(100)), Honest);
    links
        .caches
        .lock()
        .unwrap()
        .insert("[::1]:9030".parse().unwrap(), cache);
    let client = world.client().holding(held).transport(Ipv6Only(links));
    assert_ne!(
        client.build().unwrap().refresh().await.unwrap().via,
        Via::Unchanged
    );
}

#[test]
fn a_client_is_given_a_folder_or_told_to_do_without() {
    let builder = || lanternway_client::Client::builder(World::new([]).test.network);
    let refusal = builder().build().err().unwrap().to_string();
    assert!(
        refusal.contains("state_dir") && refusal.contains("`in_memory`"),
        "{refusal}"
    );
    assert!(builder().in_memory().build().is_ok());
}
