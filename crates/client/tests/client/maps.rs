//! Which form of each list a client asks for and holds.

use std::sync::Arc;
use std::time::Duration;

use lanternway_client::{Builder, Client, Via};
use lanternway_codec::encode_lean;
use lanternway_format::testing::{self, entry};
use lanternway_format::{Form, LeanDocument, Period};

use crate::mock::{Cache, Conduct::Honest, Content, Links, address};
use crate::world::World;

/// One cache, and a network whose relays prove their keys in some periods.
struct Stage {
    world: World,
    links: Links,
    cache: Cache,
}

type Periods = fn(u64) -> bool;

fn list(world: &World, period: u64, proving: Periods) -> LeanDocument {
    let entries = (0..30).map(|n| entry(period as u32 + n)).collect();
    let mut body = world.test.body(Period(period), None, entries);
    match (proving(period), period) {
        (true, _) => testing::prove_keys(&mut body),
        // After an order back to merge version 4.
        (false, 105..) => {}
        (false, _) => body.commit_to_parts(),
    }
    world.test.sign(body).lean()
}

fn content(world: &World, proving: Periods, asked: Form) -> Content {
    let world = world.clone();
    Arc::new(move |held| {
        let period = world.test.network.schedule().period_at(world.now()).0;
        let target = list(&world, period, proving);
        let base = (held > 0).then(|| list(&world, held, proving));
        let update = (held < period).then(|| match asked {
            Form::List => encode_lean(base.as_deref(), &target),
            Form::Map if proving(period) => encode_lean(base.as_deref(), &target.to_map().unwrap()),
            Form::Map => encode_lean(None, &target),
        });
        (period, update.map(Into::into))
    })
}

fn always(list: &LeanDocument) -> Content {
    let (period, snapshot) = (list.period().0, encode_lean(None, list));
    Arc::new(move |_| (period, Some(snapshot.clone().into())))
}

impl Stage {
    fn new(proving: Periods) -> Self {
        let (world, links) = (World::new([address(0)]), Links::default());
        let cache = Cache {
            maps: Some(content(&world, proving, Form::Map)),
            ..Cache::new(&content(&world, proving, Form::List), Honest)
        };
        let cache = links.put(0, cache);
        Self {
            world,
            links,
            cache,
        }
    }

    fn client(&self) -> Builder {
        (self.world.client().transport(self.links.clone())).only(address(0).into())
    }

    /// What was asked for, how the list came, and what is held of it.
    async fn refresh(&self, client: &Client, period: u64) -> (Vec<Form>, Via, Form) {
        self.world.sleep_until(self.world.top_of(period)).await;
        self.cache.requests.lock().unwrap().clear();
        let refresh = client.refresh().await.unwrap();
        assert!(refresh.report.faults.is_empty() && refresh.unsaved.is_none());
        let held = refresh.directory.document().unwrap();
        assert_eq!(held.period(), Period(period));
        let requests = self.cache.requests.lock().unwrap();
        let mut asked = Vec::from_iter(requests.iter().map(|(head, _)| crate::mock::form(head)));
        asked.dedup();
        (asked, refresh.via, held.form())
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_client_asks_only_for_the_map() {
    let stage = Stage::new(|_| true);
    let client = stage.client().build().unwrap();
    assert_eq!(
        stage.refresh(&client, 100).await,
        (vec![Form::Map], Via::Snapshot, Form::Map)
    );
    let refusal = client.with_annex(&client.directory().unwrap(), None).await;
    assert!(refusal.unwrap_err().to_string().contains("`whole_lists`"));
}

#[tokio::test(start_paused = true)]
async fn a_client_follows_the_parameter_on_and_off_with_or_without_restarts() {
    use {Form::*, Via::*};
    for restarts in [false, true] {
        let (stage, folder) = (
            Stage::new(|it| matches!(it, 101 | 102 | 104)),
            tempfile::tempdir().unwrap(),
        );
        let start = || stage.client().state_dir(folder.path()).build().unwrap();
        let mut client = start();
        for (period, asked, via, held) in [
            (100, Map, Snapshot, List),
            (101, List, Delta, Map),
            (102, Map, Delta, Map),
            (103, Map, Snapshot, List),
            (104, List, Delta, Map),
            (105, Map, Snapshot, List),
            (106, List, Delta, List),
        ] {
            client = if restarts { start() } else { client };
            let outcome = stage.refresh(&client, period).await;
            assert_eq!(
                (outcome.0[0], outcome.1, outcome.2),
                (asked, via, held),
                "{period}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_of_whole_lists_asks_like_any_other_until_relays_prove_their_keys() {
    let stage = Stage::new(|period| period > 100);
    let start = || stage.client().whole_lists().build().unwrap();
    let usual = stage.refresh(&stage.client().build().unwrap(), 100).await;
    assert_eq!(stage.refresh(&start(), 100).await, usual);
    let client = start();
    assert_eq!(
        stage.refresh(&client, 101).await,
        (vec![Form::Map, Form::List], Via::Snapshot, Form::List)
    );
    assert_eq!(
        stage.refresh(&client, 102).await,
        (vec![Form::List], Via::Delta, Form::List)
    );
}

/// It needs other bytes, so only sending every client the whole list could hide it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the cache told them apart")]
async fn a_client_of_whole_lists_asks_like_any_other_once_relays_prove_their_keys() {
    let stage = Stage::new(|_| true);
    let [usual, whole] =
        [stage.client(), stage.client().whole_lists()].map(|it| it.build().unwrap());
    let asked = [
        stage.refresh(&usual, 100).await.0,
        stage.refresh(&whole, 100).await.0,
    ];
    assert_eq!(asked[0], asked[1], "the cache told them apart");
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sends_the_whole_list_leaves_no_mark() {
    let stage = Stage::new(|_| true);
    let (client, whole) = (
        stage.client().build().unwrap(),
        list(&stage.world, 100, |_| true),
    );
    stage.links.put(0, Cache::new(&always(&whole), Honest));
    let directory = client.refresh().await.unwrap().directory;
    assert_eq!(
        directory.document().unwrap().text(),
        whole.to_map().unwrap().text()
    );
    stage.links.put(0, stage.cache.clone());
    assert_eq!(
        stage.refresh(&client, 101).await,
        (vec![Form::Map], Via::Delta, Form::Map)
    );
}

#[tokio::test(start_paused = true)]
async fn a_signed_map_is_refused_where_keys_are_needed() {
    let stage = Stage::new(|_| false);
    let cases: [(Periods, _); 2] = [
        (|_| false, stage.client()),
        (|_| true, stage.client().whole_lists()),
    ];
    for (proving, builder) in cases {
        let map = list(&stage.world, 100, proving).to_map().unwrap();
        stage.links.put(0, Cache::new(&always(&map), Honest));
        let refusal = builder.build().unwrap().refresh().await.unwrap_err();
        assert!(refusal.to_string().contains("only a map"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_map_that_is_unsigned_or_of_no_use_is_refused_before_its_entries_are_read() {
    let stage = Stage::new(|_| false);
    let unsigned = list(&stage.world, 100, |_| true).with_signatures(Vec::new());
    let useless = list(&stage.world, 100, |_| false);
    for (list, cause) in [(&unsigned, "signatures"), (&*useless, "only a map")] {
        // The client's base has other entries, so reading these would end in another error.
        let mut other = stage.world.test.body(Period(99), None, vec![entry(0)]);
        other.commit_to_parts();
        let other = stage.world.test.sign(other).lean();
        let delta = encode_lean(Some(&other), &list.to_map().unwrap());
        let content: Content = Arc::new(move |_| (100, Some(delta.clone().into())));
        stage.links.put(0, Cache::new(&content, Honest));
        let base = self::list(&stage.world, 99, |_| false);
        let client = stage.client().holding(base).build().unwrap();
        let fault = client.refresh().await.unwrap().report.faults[0].to_string();
        assert!(fault.contains(cause), "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_of_whole_lists_takes_over_a_map_clients_folder_and_never_steps_back() {
    let (stage, folder) = (Stage::new(|_| true), tempfile::tempdir().unwrap());
    let builder = || stage.client().state_dir(folder.path());
    let whole = || builder().whole_lists().build().unwrap();
    stage.refresh(&builder().build().unwrap(), 100).await;

    stage.links.put(
        0,
        Cache::new(&always(&list(&stage.world, 99, |_| true)), Honest),
    );
    assert!(whole().refresh().await.is_err());

    stage.links.put(0, stage.cache.clone());
    assert_eq!(
        stage.refresh(&whole(), 100).await,
        (vec![Form::List], Via::Snapshot, Form::List)
    );
    assert_eq!(
        stage.refresh(&whole(), 101).await,
        (vec![Form::List], Via::Delta, Form::List)
    );
    let client = builder().build().unwrap();
    assert_eq!(
        stage.refresh(&client, 102).await,
        (vec![Form::Map], Via::Delta, Form::Map)
    );
}

#[tokio::test(start_paused = true)]
async fn a_map_that_was_one_of_two_is_kept_as_evidence_across_restarts() {
    let (stage, folder) = (Stage::new(|_| true), tempfile::tempdir().unwrap());
    let mut twin = (stage.world.test).body(Period(99), None, vec![entry(0)]);
    testing::prove_keys(&mut twin);
    let twin = stage.world.test.sign(twin).lean();
    let builder = || stage.client().state_dir(folder.path());
    let victim = builder().holding(twin.clone()).build().unwrap();
    assert_eq!(
        stage.refresh(&victim, 100).await,
        (vec![Form::Map], Via::Snapshot, Form::Map)
    );
    let kept = builder().build().unwrap().splits();
    assert_eq!(kept[0].document.text(), twin.to_map().unwrap().text());
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn relays_fetch_before_most_clients_only_where_they_prove_their_keys() {
    let cases: [(Periods, _); 2] = [(|_| true, true), (|_| false, false)];
    for (proving, is_hasty) in cases {
        let (stage, second) = (Stage::new(proving), std::time::Duration::from_secs(1));
        let (world, publish) = (&stage.world, |period| {
            let content = always(&list(&stage.world, period, proving));
            let newer: Content =
                Arc::new(move |held| (period, content(held).1.filter(|_| held < period)));
            stage.links.put(0, Cache::new(&newer, Honest))
        });
        let start = |_| {
            let builder = stage
                .client()
                .for_relay()
                .holding(list(world, 100, proving));
            let relay = builder.build().unwrap();
            tokio::spawn(relay.clone().follow());
            relay
        };
        let relays = Vec::from_iter((0..80).map(start));
        let all_hold = |period| {
            (relays.iter()).all(|it| it.lists().iter().any(|list| list.period().0 == period))
        };
        publish(101);
        world.sleep_until(world.top_of(101) - 15 * second).await;
        assert_eq!(all_hold(101), is_hasty);
        // A late list, for which clients poll every two to four seconds.
        world.sleep_until(world.top_of(102) + 20 * second).await;
        publish(102);
        tokio::time::sleep(2 * second).await;
        assert_eq!(all_hold(102), is_hasty);
    }
}

/// A cache of one list that takes many blocks in either form.
fn cache_of_a_long_list(world: &World) -> Cache {
    let mut body = (world.test).body(Period(100), None, (0..4000).map(entry).collect());
    for it in &mut body.entries {
        it.weight = u32::from_be_bytes(*it.id().0.first_chunk().unwrap());
    }
    testing::prove_keys(&mut body);
    let list = world.test.sign(body).lean();
    Cache {
        maps: Some(always(&list.to_map().unwrap())),
        ..Cache::new(&always(&list), Honest)
    }
}

#[tokio::test(start_paused = true)]
async fn the_list_comes_from_the_caches_that_gave_its_map() {
    let (world, links) = (World::new([address(0)]), Links::default());
    let cache = cache_of_a_long_list(&world);
    let put = |number, hints: std::ops::Range<u16>| {
        let (requests, hints) = (Arc::default(), hints.map(address).collect());
        links.put(
            number,
            Cache {
                requests,
                hints,
                ..cache.clone()
            },
        )
    };
    let hinted = Vec::from_iter((1..17).map(|number| put(number, 0..0)));
    let seen_by = || hinted.iter().filter(|it| it.request_count() > 0).count();
    put(0, 1..9);
    let hint_at_others = async {
        while seen_by() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        put(0, 9..17);
    };
    let client = world.client().transport(links.clone()).whole_lists();
    let client = client.build().unwrap();
    let changed = tokio::time::timeout(Duration::from_secs(9), hint_at_others);
    let (got, changed) = tokio::join!(client.refresh(), changed);
    assert!(got.is_ok() && changed.is_ok());
    assert!(hinted[8..].iter().all(|it| it.request_count() == 0));
}

#[tokio::test(start_paused = true)]
async fn the_start_of_a_list_outlasts_the_map_that_comes_first() {
    let (world, links) = (World::new([address(0)]), Links::default());
    let cache = links.put(0, cache_of_a_long_list(&world));
    let snapshot = (cache.content)(0).1.unwrap();
    let outline = lanternway_net::seal::Outline::of(100, &snapshot);
    let half = outline.blocks.len() / 2 * outline.block_bytes as usize;
    let bare = lanternway_net::seal::Outline {
        tail: Default::default(),
        ..outline
    };
    let name = lanternway_format::Digest::of(&bare.to_bytes());
    let bytes_read = async |kept: usize| {
        let folder = tempfile::tempdir().unwrap();
        let partial = folder.path().join("partial");
        std::fs::write(&partial, [&name.0, &snapshot[..kept]].concat()).unwrap();
        let client = world.client().transport(links.clone()).whole_lists();
        let client = client.state_dir(folder.path()).build().unwrap();
        let got = client.refresh().await.unwrap();
        assert!(!partial.exists());
        got.report.wire_bytes as usize
    };
    assert!(bytes_read(half).await + half / 2 < bytes_read(0).await);
}

/// A known issue: see journal/bugs/what-servers-learn-of-a-clients-kind.md. The next test is what a fix must keep.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the kinds differ")]
async fn an_expired_map_draws_the_same_requests_from_both_kinds_of_client() {
    let stage = Stage::new(|_| false);
    let map = list(&stage.world, 50, |_| true).to_map().unwrap();
    let mut seen = Vec::new();
    for builder in [stage.client(), stage.client().whole_lists()] {
        let liar = stage.links.put(0, Cache::new(&always(&map), Honest));
        let client = builder.build().unwrap();
        for _ in 0..2 {
            client.refresh().await.unwrap_err();
        }
        let requests = liar.requests.lock().unwrap();
        seen.push(Vec::from_iter(
            requests.iter().map(|it| crate::mock::form(&it.0)),
        ));
    }
    assert_eq!(seen[0], seen[1], "the kinds differ");
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_is_named_where_there_are_maps_and_the_list_is_there_once_it_is_set_right() {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    let stage = Stage::new(|_| true);
    let world = stage.world.clone();
    let dated = Cache {
        dated: Some((0, 0)),
        testimony: Some(Arc::new(move |head| {
            let seat = crate::mock::named_seat(&world.test, head)?;
            crate::mock::signed_time(&world.test, seat, head, world.now())
        })),
        ..stage.cache.clone()
    };
    for builder in [stage.client(), stage.client().whole_lists()] {
        stage.links.put(0, stage.cache.clone());
        let (world, ahead) = (stage.world.clone(), Arc::new(AtomicU32::new(10)));
        let periods = ahead.clone();
        let clock = move || world.now() + periods.load(Relaxed) * crate::world::PERIOD;
        let client = builder.clock(clock).build().unwrap();
        let refusal = client.refresh().await.unwrap_err().to_string();
        assert!(refusal.contains("ahead"), "{refusal}");
        ahead.store(0, Relaxed);
        stage.links.put(0, dated.clone());
        assert_eq!(client.refresh().await.unwrap().via, Via::Unchanged);
        assert_eq!(client.directory().unwrap().period(), Period(100));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_of_maps_in_the_folder_costs_one_of_whole_lists_no_snapshot() {
    let (stage, folder) = (Stage::new(|_| true), tempfile::tempdir().unwrap());
    let open = |client: Builder| client.state_dir(folder.path()).build().unwrap();
    let of_maps = open(stage.client());
    for period in 100..104 {
        stage.refresh(&of_maps, period).await;
        let whole = open(stage.client().whole_lists());
        assert!(whole.directory().is_err(), "an earlier list came back");
        let (_, via, _) = stage.refresh(&whole, period).await;
        assert_eq!(via == Via::Snapshot, period == 100, "{period}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_of_whole_lists_asks_the_guard_that_another_drew_from_a_map() {
    use crate::scripted::{self, HOUR, NO_QUEUE, holding};
    let (stage, folder) = (
        scripted::Stage::new(HOUR, 10..11),
        tempfile::tempdir().unwrap(),
    );
    let mut body = (stage.test).body(Period(100), None, vec![scripted::cache(0, true), entry(1)]);
    testing::prove_keys(&mut body);
    let list = stage.test.sign(body);
    stage.serve(0..1, &holding(&[&list]), NO_QUEUE);
    let client = || stage.client().state_dir(folder.path());
    client().holding(list).build().unwrap();
    client()
        .whole_lists()
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap();
    assert_eq!(stage.dialled.lock().unwrap()[0], 0);
}
