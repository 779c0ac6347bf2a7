//! Fetching the annex.

use std::sync::Arc;

use bytes::Bytes;
use lanternway_format::testing::entry;
use lanternway_format::{Body, Document, Period};
use lanternway_net::seal::{Answer, AnswerKind};
use tokio::time::{Instant, sleep};

use crate::mock::{Cache, Conduct, Links, address};
use crate::scripted::{HOUR, SECOND, Stage, cache, key};
use crate::world::World;

/// `docs/constants.md` gives 100 kbit/s as enough for a first download.
#[tokio::test(start_paused = true)]
async fn a_link_that_carries_the_list_carries_its_annex() {
    for bytes_per_s in [50_000, 12_500] {
        let world = World::new((0..3).map(address));
        let mut relays = Vec::from_iter((0..8000).map(entry));
        for relay in &mut relays {
            relay.profile.contact = Some(relay.id().to_string()[..16].parse().unwrap());
        }
        let list = world.test.sign(world.test.body(Period(100), None, relays));
        let annex = Bytes::from(lanternway_codec::encode_annex(None, &list));
        assert!(annex.len() < 330_000, "{}", annex.len());
        let links = Links {
            downlink: Some((bytes_per_s, Arc::new(Instant::now().into()))),
            ..Links::default()
        };
        for number in 0..3 {
            let (cache, annex) = (
                Cache::new(&world.only(&list), Conduct::Honest),
                annex.clone(),
            );
            let annex = Some(annex);
            links.put(number, Cache { annex, ..cache });
        }
        let client = world.client().transport(links).build().unwrap();
        let directory = client.refresh().await.unwrap().directory;
        let whole = client.with_annex(&directory, None).await;
        assert_eq!(whole.map(drop).map_err(|it| it.to_string()), Ok(()));
    }
}

/// Caches 0 to 2 are the fallbacks, and give the list of period 100 with its annex.
fn serve(world: &World, links: &Links) -> Document {
    let list = world.document(100);
    for number in 0..3 {
        let annex = Some(lanternway_codec::encode_annex(None, &list).into());
        let cache = Cache::new(&world.only(&list), Conduct::Honest);
        links.put(number, Cache { annex, ..cache });
    }
    list
}

#[tokio::test(start_paused = true)]
async fn an_expired_list_is_not_given_with_its_annex() {
    let (world, links) = (World::new((0..3).map(address)), Links::default());
    let client = world.client().holding(serve(&world, &links));
    let client = client.transport(links).build().unwrap();
    let directory = client.directory().unwrap();
    let whole = client.with_annex(&directory, None).await.unwrap();
    // It expires while the annex is on its way.
    world.sleep_until(world.top_of(104)).await;
    for base in [None, None, Some(&whole)] {
        let refusal = client.with_annex(&directory, base).await.unwrap_err();
        assert!(refusal.to_string().contains("has expired"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_or_trickling_guard_holds_the_annex_up_only_briefly() {
    for (trickles, limit) in [(false, 3 * SECOND), (true, 31 * SECOND)] {
        let stage = Stage::new(HOUR, 0..0);
        let list = stage.list(100, &[0, 1].map(|it| cache(it, false)), 0..9);
        let annex = Bytes::from(lanternway_codec::encode_annex(None, &list));
        stage.put(0, move |mut call| async move {
            call.begin(200, "", 100_000).await?;
            loop {
                sleep(if trickles { SECOND } else { HOUR }).await;
                call.write(&[0]).await?;
            }
        });
        stage.put(1, move |mut call| {
            let annex = annex.clone();
            async move { call.reply(200, "", &annex).await }
        });
        let client = stage.client().first_choice(address(0).into());
        let (client, start) = (client.holding(list).build().unwrap(), Instant::now());
        let directory = client.directory().unwrap();
        client.with_annex(&directory, None).await.unwrap();
        assert!(start.elapsed() < limit, "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_search_for_an_annex_ends_when_two_servers_have_moved_on() {
    // By the clock there can be no list 102 at first, so then that is a lie, and all are asked.
    for (period, asked) in [(100, 4 + 3 + 3), (102, 2)] {
        let stage = Stage::new(HOUR, 10..18);
        for number in (0..4).chain(10..18) {
            stage.put(number, move |mut call| async move {
                let (opened, kind) = (
                    key(number).open(&call.body),
                    AnswerKind::Unchanged { newest: 102 },
                );
                let reply = opened.unwrap().reply(&Answer { now_s: 0, kind }, &[]);
                call.reply(200, "", &reply).await
            });
        }
        stage.sleep_until(stage.top_of(period)).await;
        let list = stage.list(100, &[0, 1, 2, 3].map(|it| cache(it, true)), 0..9);
        let client = stage.client().holding(list).build().unwrap();
        let directory = client.directory().unwrap();
        client.with_annex(&directory, None).await.unwrap_err();
        assert_eq!(stage.dialled.lock().unwrap().len(), asked);
    }
}

#[tokio::test(start_paused = true)]
async fn the_annex_comes_from_a_caches_second_address_when_the_first_fails() {
    let (world, links) = (World::new([]), Links::default());
    let mut listed = cache(0, false);
    (listed.profile.ipv6, listed.second_confirmed) = ("[::1]:9030".parse().ok(), true);
    let list = (world.test).sign(world.test.body(Period(100), None, vec![listed]));
    let annex = Some(lanternway_codec::encode_annex(None, &list).into());
    let cache = Cache::new(&world.only(&list), Conduct::Honest);
    let second = "[::1]:9030".parse().unwrap();
    (links.caches.lock().unwrap()).insert(second, Cache { annex, ..cache });
    let client = world
        .client()
        .holding(list)
        .transport(links)
        .build()
        .unwrap();
    let directory = client.directory().unwrap();
    client.with_annex(&directory, None).await.unwrap();
}

/// The client has fetched list 103 ahead of its period. Every server says that it lacks the annex.
#[tokio::test(start_paused = true)]
async fn an_annex_is_sought_until_two_lists_have_followed_however_many_periods_were_missed() {
    for (parent, asked) in [(101, 3 + 3), (102, 0)] {
        let (stage, state) = (Stage::new(HOUR, 10..13), tempfile::tempdir().unwrap());
        for number in 10..13 {
            stage.put(number, move |mut call| async move {
                let kind = AnswerKind::Unchanged { newest: 103 };
                let opened = key(number).open(&call.body).unwrap();
                let reply = opened.reply(&Answer { now_s: 0, kind }, &[]);
                call.reply(200, "", &reply).await
            });
        }
        stage.sleep_until(stage.top_of(103) - 6 * SECOND).await;
        let mut next = Body::clone(stage.list(103, &[], 0..9).body());
        next.parent = Some(stage.list(parent, &[], 0..9).id());
        next.height.0 += 1;
        let start = |list| stage.client().state_dir(state.path()).holding(list).build();
        start(stage.list(101, &[], 0..9)).unwrap();
        let client = start(stage.test.sign(next)).unwrap();
        let directory = client.directory().unwrap();
        assert_eq!(directory.period(), Period(101));
        client.with_annex(&directory, None).await.unwrap_err();
        assert_eq!(stage.dialled.lock().unwrap().len(), asked);
    }
}
