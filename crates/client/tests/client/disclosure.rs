//! What a client's requests say, and where they go.

use std::collections::HashSet;

use lanternway_client::Client;
use lanternway_format::Body;
use lanternway_format::testing::TestNetwork;
use lanternway_net::seal::{Outline, SealingKey};
use lanternway_net::system_time;

use crate::mock::Conduct::*;
use crate::mock::{Cache, Links, address};
use crate::world::{PERIOD, World, listing};

#[tokio::test(start_paused = true)]
async fn only_a_test_network_dials_private_addresses_on_a_caches_word() {
    for (is_test, is_warm) in [(true, true), (true, false), (false, true), (false, false)] {
        let test = TestNetwork::with(system_time() - PERIOD * 99, PERIOD, |file| {
            file.test_network = is_test;
            file.fallbacks = vec![format!("http://{}", address(0))];
        });
        let (links, nothing) = (Links::default(), World::new([]).up_to(0));
        links.put(0, Cache::new(&nothing, Busy).hinting([address(1)]));
        let client = Client::builder(test.network.clone())
            .in_memory()
            .transport(links.clone());
        let client = match is_warm {
            true => client.holding(listing(&test, 99, 1..2)),
            false => client,
        };
        let _ = client.build().unwrap().refresh().await;
        let dialled = links.dialled.lock().unwrap();
        assert_eq!(dialled.contains(&address(1).into()), is_test, "{is_warm}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_plain_request_says_only_what_is_held_or_a_range_of_the_outline() {
    let (world, links) = (World::new([address(0)]), Links::default());
    let cache = links.put(0, Cache::new(&world.up_to(100), Honest));
    for client in [world.client().holding(world.document(99)), world.client()] {
        let client = client.transport(links.clone()).build().unwrap();
        client.refresh().await.unwrap();
    }
    let requests = cache.requests.lock().unwrap();
    let tail = format!("host: {}\r\nconnection: close\r\n\r\n", address(0));
    let last = Outline::of(100, &world.up_to(100)(0).1.unwrap()).length - 1;
    let expected = [
        format!("GET /v1/update/99 HTTP/1.1\r\n{tail}"),
        format!("GET /v1/map/outline HTTP/1.1\r\n{tail}"),
        format!(
            "GET /v1/snapshot/100 HTTP/1.1\r\nrange: bytes=0-{last}\r\nhost: {}\r\n\r\n",
            address(0)
        ),
    ];
    assert_eq!(
        Vec::from_iter(requests.iter().map(|(head, _)| head.clone())),
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn no_annex_is_asked_for_by_the_period_of_a_stale_list_that_one_server_chose() {
    for (agreeing, is_named) in [(1, false), (2, true)] {
        let (world, links) = (World::new((0..2).map(address)), Links::default());
        for number in 0..agreeing {
            links.put(number, Cache::new(&world.up_to(98), Honest));
        }
        let client = world.client().transport(links.clone()).build().unwrap();
        let directory = client.refresh().await.unwrap().directory;
        links.dialled.lock().unwrap().clear();
        client.with_annex(&directory, None).await.unwrap_err();
        assert_eq!(!links.dialled.lock().unwrap().is_empty(), is_named);
    }
}

#[tokio::test(start_paused = true)]
async fn guards_that_are_first_asked_for_an_annex_outlast_a_restart() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let (links, list) = (Links::default(), listing(&world.test, 100, 0..200));
    let mut seen = Vec::new();
    for _ in 0..2 {
        let client = world.client().transport(links.clone());
        let client = client.state_dir(state.path()).holding(list.clone());
        let client = client.build().unwrap();
        let directory = client.directory().unwrap();
        client.with_annex(&directory, None).await.unwrap_err();
        seen.push(HashSet::<_>::from_iter(
            links.dialled.lock().unwrap().drain(..),
        ));
    }
    assert_eq!(seen[0], seen[1]);
}

#[tokio::test(start_paused = true)]
async fn a_fallback_that_the_network_file_has_no_key_for_is_asked_under_the_lists() {
    let (world, links) = (World::new([address(0)]), Links::default());
    // It answers only plain requests.
    let cache = links.put(0, Cache::new(&world.up_to(100), Honest));
    let mut body = Body::clone(listing(&world.test, 99, 0..1).body());
    body.entries[0].profile.onion_key = SealingKey::generate().public();
    let client = world.client().holding(world.test.sign(body));
    let client = client.transport(links.clone()).build().unwrap();
    client.refresh().await.unwrap();
    assert!(links.dialled.lock().unwrap().contains(&address(0).into()));
    assert_eq!(cache.request_count(), 0);
}
