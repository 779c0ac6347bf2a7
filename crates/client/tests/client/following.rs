//! The long-running client, in virtual time.

use std::time::Duration;

use lanternway_client::{Client, Via};
use lanternway_download::Policy;
use lanternway_format::testing::entry;
use lanternway_format::{Document, Period};
use lanternway_net::{Connecting, Endpoint, Transport};
use tokio::time::Instant;

use crate::mock::Conduct::{Busy, Dawdling, Honest, Silent, Stalling, Trickling};
use crate::mock::{Cache, Links, address};
use crate::scripted::{HOUR, NO_QUEUE, Stage, holding};
use crate::world::{World, listing};

fn followers(world: &World, links: &Links, count: usize) -> Vec<Client> {
    followers_of(world.document(100), world, links, count)
}

fn followers_of(held: Document, world: &World, links: &Links, count: usize) -> Vec<Client> {
    let start = |_| {
        let client = world
            .client()
            .holding(held.clone())
            .transport(links.clone())
            .build()
            .unwrap();
        tokio::spawn(client.clone().follow());
        client
    };
    (0..count).map(start).collect()
}

fn all_use(clients: &[Client], period: u64) -> bool {
    clients.iter().all(|client| {
        client
            .directory()
            .is_ok_and(|directory| directory.period() == Period(period))
    })
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn clients_fetch_ahead_over_the_window_and_all_switch_at_the_top() {
    let (world, links, start) = (World::new([address(0)]), Links::default(), Instant::now());
    let cache = links.put(0, Cache::new(&world.up_to(u64::MAX), Honest));
    world.await_window().await;
    let clients = followers(&world, &links, 60);
    for period in 101..=103 {
        world
            .sleep_until(world.top_of(period) - Duration::from_millis(1))
            .await;
        assert!(all_use(&clients, period - 1));
        let switched = clients[0].directory_after(Some(Period(period - 1))).await;
        assert_eq!(
            (switched.period(), world.now()),
            (Period(period), world.top_of(period))
        );
        assert!(all_use(&clients, period));
    }
    let seconds: Vec<_> = cache
        .requests
        .lock()
        .unwrap()
        .iter()
        .map(|(_, at)| (*at - start).as_secs() % 60)
        .collect();
    assert_eq!(seconds.len(), 3 * 60, "one request a client and period");
    assert!(seconds.iter().all(|second| (40..=56).contains(second)));
    assert!(seconds.iter().any(|second| *second < 43) && seconds.iter().any(|second| *second > 52));
}

#[tokio::test(start_paused = true)]
async fn a_document_that_comes_at_its_deadline_is_still_in_use_at_the_top() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(100), Honest));
    world.await_window().await;
    let clients = followers(&world, &links, 30);
    world
        .sleep_until(world.test.network.schedule().deadline(Period(101)))
        .await;
    links.put(0, Cache::new(&world.up_to(101), Honest));
    world.sleep_until(world.top_of(101)).await;
    assert!(all_use(&clients, 101));
    assert!(links.dialled.lock().unwrap().len() <= 2 * 30);
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn an_outage_brings_polls_and_one_check_a_period_and_ends_within_five_seconds() {
    let (world, links) = (World::new((0..10).map(address)), Links::default());
    let publish = |last| {
        (0..10).for_each(|number| drop(links.put(number, Cache::new(&world.up_to(last), Honest))))
    };
    publish(100);
    let clients = followers(&world, &links, 20);
    world.sleep_until(world.top_of(104)).await;
    assert!(all_use(&clients, 100));
    links.dialled.lock().unwrap().clear();

    world.sleep_until(world.top_of(114)).await;
    assert!(clients.iter().all(|client| client.directory().is_err()));
    assert!(
        links.dialled.lock().unwrap().len() <= 20 * 10 * 23,
        "a poll every three seconds, and eight witnesses a period"
    );
    publish(114);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(all_use(&clients, 114));
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn clients_that_were_turned_away_do_not_pause_as_if_they_were_offline() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(101), Busy));
    let clients = followers(&world, &links, 50);
    world.sleep_until(world.top_of(103)).await;
    links.put(0, Cache::new(&world.up_to(103), Honest));
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(all_use(&clients, 103));
}

#[tokio::test(start_paused = true)]
async fn a_single_refresh_leaves_the_next_document_for_later() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(101), Honest));
    let client = world
        .client()
        .holding(world.document(100))
        .transport(links)
        .build()
        .unwrap();
    world
        .sleep_until(world.top_of(101) - Duration::from_secs(5))
        .await;
    assert_eq!(client.refresh().await.unwrap().via, Via::Unchanged);
    world.sleep_until(world.top_of(101)).await;
    assert_eq!(client.refresh().await.unwrap().via, Via::Delta);
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn one_honest_fallback_of_eight_brings_the_list_by_its_top_whatever_the_others_do() {
    for conduct in [Trickling, Dawdling, Stalling, Silent, Busy] {
        for first_guard_denies in [false, true] {
            let (world, links) = (World::new((10..18).map(address)), Links::default());
            // Too long to be read at once, and too short to be left unread.
            let next = world.only(&listing(&world.test, 101, 1000..3000));
            for number in (0..4).chain(10..17) {
                links.put(number, Cache::new(&next, conduct));
            }
            if first_guard_denies {
                links.put(0, Cache::new(&world.up_to(100), Honest));
            }
            let short = world.only(&world.document(101));
            links.put(17, Cache::new(&short, Honest));
            let clients = followers_of(listing(&world.test, 100, 0..4), &world, &links, 100);
            world.sleep_until(world.top_of(101)).await;
            let is_late = |client: &&Client| client.newest_period() < Some(Period(101));
            let late = clients.iter().filter(is_late).count();
            assert_eq!(late, 0, "{conduct:?}, {first_guard_denies}");
            clients.iter().for_each(|client| client.set_dormant(true));
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_try_that_begins_just_before_the_deadline_leaves_the_witnesses_time_before_the_top() {
    let (world, links) = (World::new((10..18).map(address)), Links::default());
    let next = world.only(&world.document(101));
    for number in (1..4).chain(10..17) {
        links.put(number, Cache::new(&next, Silent));
    }
    links.put(0, Cache::new(&world.up_to(100), Honest));
    links.put(17, Cache::new(&next, Honest));
    // Most clients draw an earlier moment than this, and so ask as soon as they start.
    let deadline = world.test.network.schedule().deadline(Period(101));
    world.sleep_until(deadline - Duration::from_millis(2)).await;
    let clients = followers_of(listing(&world.test, 100, 0..4), &world, &links, 400);
    world.sleep_until(world.top_of(101)).await;
    let is_late = |client: &&Client| client.newest_period() < Some(Period(101));
    assert_eq!(clients.iter().filter(is_late).count(), 0);
}

/// A proxy whose packets to the first four caches are dropped.
struct WithoutGuards(Links);

impl Transport for WithoutGuards {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match server.port < address(4).port() {
            true => Box::pin(std::future::pending()),
            false => self.0.connect(server),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn silent_guards_behind_a_proxy_do_not_keep_the_list_past_its_top() {
    let (world, links) = (World::new((10..13).map(address)), Links::default());
    let next = world.only(&world.document(101));
    (10..13).for_each(|number| drop(links.put(number, Cache::new(&next, Honest))));
    let start = |_| {
        let client = world.client().holding(listing(&world.test, 100, 0..4));
        let client = client
            .transport(WithoutGuards(links.clone()))
            .policy(Policy::TUNNELLED);
        let client = client.build().unwrap();
        tokio::spawn(client.clone().follow());
        client
    };
    world.await_window().await;
    let clients = Vec::from_iter((0..100).map(start));
    // Until two patiences before the top, a slow tunnel may be the cause, and shows no witness the client.
    let last_call = world.top_of(101) - Policy::TUNNELLED.patience * 2;
    world
        .sleep_until(last_call - Duration::from_millis(10))
        .await;
    assert!(links.dialled.lock().unwrap().is_empty());
    world.sleep_until(world.top_of(101)).await;
    let is_late = |client: &&Client| client.newest_period() < Some(Period(101));
    assert_eq!(clients.iter().filter(is_late).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_huge_update_that_two_guards_offer_is_fetched_ahead_without_hearing_the_witnesses() {
    let (world, links) = (World::new((10..18).map(address)), Links::default());
    let relays = (0..25_000).map(entry).collect();
    let next = world.only(&world.test.sign(world.test.body(Period(101), None, relays)));
    assert!(next(0).1.unwrap().len() > 1 << 20);
    for number in (0..4).chain(10..18) {
        links.put(number, Cache::new(&next, Honest));
    }
    let clients = followers_of(listing(&world.test, 100, 0..4), &world, &links, 1);
    world.sleep_until(world.top_of(101)).await;
    assert!(all_use(&clients, 101));
    let dialled = links.dialled.lock().unwrap();
    assert!(dialled.iter().all(|server| server.port < address(4).port()));
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_list_expires_in_a_long_pause_tries_again_within_a_minute() {
    let stage = Stage::new(HOUR, 10..11);
    let start = |_| {
        let client = stage.client().holding(stage.list(100, &[], 0..9));
        let client = client.build().unwrap();
        tokio::spawn(client.clone().follow());
        client
    };
    let clients = Vec::from_iter((0..10).map(start));
    stage.sleep_until(stage.top_of(104)).await;
    stage.serve(10..11, &holding(&[&stage.list(104, &[], 0..9)]), NO_QUEUE);
    tokio::time::sleep(Duration::from_secs(62)).await;
    assert!(all_use(&clients, 104));
}

#[tokio::test(start_paused = true)]
async fn a_silent_fallback_does_not_keep_a_cold_client_from_a_stale_list() {
    let (world, links) = (World::new((0..2).map(address)), Links::default());
    links.put(0, Cache::new(&world.up_to(99), Honest));
    links.put(1, Cache::new(&world.up_to(99), Silent));
    let (client, start) = (
        world.client().transport(links).build().unwrap(),
        Instant::now(),
    );
    tokio::spawn(client.clone().follow());
    assert_eq!(client.directory_after(None).await.period(), Period(99));
    assert!(
        start.elapsed() < Duration::from_secs(5),
        "{:?}",
        start.elapsed()
    );
}
