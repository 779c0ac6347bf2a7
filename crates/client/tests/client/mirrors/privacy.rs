//! What a mirror learns of a client.

use std::sync::Arc;

use lanternway_format::{Digest, binary};

use super::*;
use crate::mock::{Cache, Conduct, Content};

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn all_of_a_bucket_ask_alike_whatever_the_mirror_has() {
    for (newest, oldest) in [(100, 85), (100, 95), (97, 85), (98, 96), (101, 85)] {
        let scene = Scene::new(&[]);
        (scene.net.a).publish(&scene.history[oldest - 85..], newest, newest);
        for bucket in [88..=93, 94..=96, 97..=98] {
            let mut seen = Vec::new();
            for held in bucket {
                let client = scene.from(&[A]).holding(scene.list(held)).build().unwrap();
                let _ = client.refresh().await;
                assert_eq!(client.newest_period(), Some(Period(newest.max(held))));
                seen.push(scene.net.a.take_paths());
            }
            seen.dedup();
            assert_eq!(seen.len(), 1, "{seen:?}");
            let takes_snapshot = seen[0].iter().any(|it| it.starts_with("v1/base"));
            assert!(oldest > 85 || !takes_snapshot, "{seen:?}");
        }
    }
}

/// Each delta takes time, so a later close would tell how many the client needed.
#[tokio::test(start_paused = true)]
async fn a_client_hangs_up_before_it_applies_deltas() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let client = scene.from(&[A]).holding(scene.list(90)).build().unwrap();
    let (watched, (tell, held_at_close)) = (client.clone(), std::sync::mpsc::channel());
    let on_close = move || tell.send(watched.newest_period()).unwrap();
    scene.net.a.state().on_close = Some(Box::new(on_close));
    assert_eq!(outcome(&client.refresh().await.unwrap()), (100, Via::Delta));
    assert_eq!(Vec::from_iter(held_at_close.try_iter()), [Some(Period(90))]);
}

/// A pause that began once the deltas were applied would tell their number. Slow replies stand in for that work.
#[tokio::test(start_paused = true)]
async fn the_time_of_a_further_poll_does_not_show_how_long_the_last_took() {
    let scene = Scene::new(&[]);
    scene.publish(99);
    scene.net.a.state().delay = Duration::from_millis(500);
    let client = scene.client().mirrors(mirror(A)).holding(scene.list(99));
    tokio::spawn(client.build().unwrap().follow());
    tokio::time::sleep(Duration::from_millis(300)).await;
    for polls in 1..=4 {
        assert_eq!(scene.net.a.state().connections, polls);
        tokio::time::sleep(PERIOD / 15).await;
    }
}

/// The time until that request would tell how many deltas came before the false one.
#[tokio::test(start_paused = true)]
async fn a_false_delta_after_a_true_one_draws_no_further_request() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let path = "v1/list/100/list-12.bin";
    let mut file = scene.net.a.state().files.remove(path).unwrap();
    file.truncate(file.len() - size_of::<Digest>());
    *file.last_mut().unwrap() ^= 1;
    file.extend(Digest::of(&file).0);
    scene.net.a.state().files.insert(path.into(), file);
    let client = scene.from(&[A]).holding(scene.list(90)).build().unwrap();
    let error = client.refresh().await.unwrap_err().to_string();
    assert!(error.contains("does not verify"), "{error}");
    assert_eq!(scene.net.a.take_paths(), [path]);
    assert_eq!(
        outcome(&client.refresh().await.unwrap()),
        (100, Via::Snapshot)
    );
}

#[tokio::test(start_paused = true)]
async fn a_stale_list_from_a_mirror_does_not_move_the_base() {
    let scene = Scene::new(&[]);
    scene.publish(99);
    let client = scene.from(&[A]).holding(scene.list(95)).build().unwrap();
    for _ in 0..2 {
        assert_eq!(
            client.refresh().await.unwrap().directory.period(),
            Period(99)
        );
        assert_eq!(scene.net.a.take_paths()[0], "v1/list/100/list-6.bin");
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_whose_deltas_did_not_fit_is_not_asked_from_that_base_again() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let new = "v1/list/100/map-new.bin";
    scene.net.a.state().files.insert(new.into(), Vec::new());
    let twin = scene.world.document(98);
    let client = scene.from(&[A]).holding(twin).build().unwrap();
    scene
        .net
        .a
        .state()
        .files
        .insert(new.replace("map", "list"), Vec::new());
    assert_eq!(
        outcome(&client.refresh().await.unwrap()),
        (98, Via::Unchanged)
    );
    scene.net.a.take_paths();
    scene.publish(100);
    assert_eq!(
        outcome(&client.refresh().await.unwrap()),
        (100, Via::Snapshot)
    );
    assert_eq!(scene.net.a.take_paths()[0], new);
}

#[tokio::test(start_paused = true)]
async fn the_network_files_mirror_never_sees_a_client_that_gets_through() {
    let scene = Scene::new(&[A]);
    scene.publish(100);
    let honest = scene.world.up_to(102);
    let content: Content = Arc::new(move |held| honest(if held == 99 { 0 } else { held }));
    for number in 0..6 {
        (scene.net.links).put(number, Cache::new(&content, Conduct::Honest));
    }
    // Its guards are all silent, and from period 103 on there is an outage.
    let guards = crate::world::listing(&scene.world.test, 99, 20..30);
    let client = scene.client().holding(guards).build().unwrap();
    tokio::spawn(client.clone().follow());
    scene.world.sleep_until(scene.world.top_of(108)).await;
    assert_eq!(client.newest_period(), Some(Period(102)));
    assert_eq!(scene.net.a.state().connections, 0);
}

#[tokio::test(start_paused = true)]
async fn what_one_mirror_began_is_not_resumed_at_another() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.b.publish(&scene.history, 90, 100);
    scene.net.a.state().breaks_at = Some(15_000);
    assert_eq!(
        outcome(&refresh(scene.from(&[A, B])).await),
        (100, Via::Snapshot)
    );
    assert!(
        scene
            .net
            .b
            .state()
            .requests
            .iter()
            .all(|(_, from)| *from == 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_bucket_stays_together_while_lists_are_withheld() {
    let scene = Scene::new(&[]);
    let clients = [97, 98].map(|it| scene.from(&[A]).holding(scene.list(it)).build().unwrap());
    for (period, reach) in [(100, 3), (101, 6), (104, 12)] {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        for client in &clients {
            let _ = client.refresh().await;
            let asked = &scene.net.a.take_paths()[0];
            assert_eq!(*asked, format!("v1/list/{period}/list-{reach}.bin"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_stays_together_across_processes_while_lists_are_withheld() {
    let scene = Scene::new(&[]);
    let states = [97, 98].map(|held| (held, tempfile::tempdir().unwrap()));
    for (period, reach) in [(100, 3), (101, 6), (103, 6), (104, 12), (105, 12)] {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        if period == 105 {
            scene.publish(period);
        }
        for (held, state) in &states {
            let client = scene.from(&[A]).holding(scene.list(*held));
            let _ = client
                .state_dir(state.path())
                .build()
                .unwrap()
                .refresh()
                .await;
            let asked = &scene.net.a.take_paths()[0];
            assert_eq!(*asked, format!("v1/list/{period}/list-{reach}.bin"));
        }
    }
    assert!(!states[0].1.path().join("bucket").exists());
}

#[tokio::test(start_paused = true)]
async fn an_annex_request_names_no_period_that_the_bucket_hides() {
    let scene = Scene::new(&[]);
    scene.publish(98);
    for (held, is_asked) in [
        (Some(97), false),
        (Some(98), false),
        (Some(99), true),
        (None, true),
    ] {
        let client = held
            .into_iter()
            .fold(scene.from(&[A]), |it, held| it.holding(scene.list(held)));
        let client = client.build().unwrap();
        let directory = client.refresh().await.unwrap().directory;
        let _ = client.with_annex(&directory, None).await;
        let paths = scene.net.a.take_paths();
        assert_eq!(
            paths.iter().any(|it| it.contains("annex")),
            is_asked,
            "{held:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_list_that_is_new_to_the_whole_bucket_has_its_annex_fetched_by_all_alike() {
    for (bucket, newest) in [([97, 98], 99), ([94, 96], 97)] {
        let scene = Scene::new(&[]);
        scene.publish(newest);
        for held in bucket.map(|it| scene.list(it)) {
            let client = scene.from(&[A]).holding(held.clone()).build().unwrap();
            let directory = client.refresh().await.unwrap().directory;
            scene.net.a.take_paths();
            client.with_annex(&directory, Some(&held)).await.unwrap();
            let annex = format!("v1/list/{newest}/annex-new.bin");
            assert_eq!(scene.net.a.take_paths(), [annex]);
        }
    }
}

/// A known issue: see journal/bugs/an-annex-told-the-period.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it would learn how old the list is")]
async fn a_mirror_gives_the_annex_of_a_stale_list() {
    let scene = Scene::new(&[]);
    scene.publish(98);
    let client = scene.from(&[A]).holding(scene.list(98)).build().unwrap();
    let directory = client.refresh().await.unwrap().directory;
    client.with_annex(&directory, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the bucket fell apart")]
async fn a_false_delta_draws_the_same_requests_from_the_whole_bucket() {
    let (scene, path) = (Scene::new(&[]), "v1/list/100/list-3.bin");
    scene.publish(100);
    let file = scene.net.a.state().files.remove(path).unwrap();
    let mut recipe: (Digest, Option<()>, Vec<Vec<u8>>) =
        binary::decode(&file[1..file.len() - size_of::<Digest>()]).unwrap();
    *recipe.2[0].last_mut().unwrap() ^= 1;
    let mut file = binary::seal(&recipe);
    file.extend(Digest::of(&file).0);
    scene.net.a.state().files.insert(path.into(), file);
    let mut seen = Vec::new();
    for held in [97, 98] {
        refresh(scene.from(&[A]).holding(scene.list(held))).await;
        seen.push(scene.net.a.take_paths());
    }
    assert_eq!(seen[0], seen[1], "the bucket fell apart");
}

#[tokio::test(start_paused = true)]
async fn a_removed_mirror_sees_nothing_and_the_only_source_stays() {
    let scene = Scene::new(&[]);
    let client = scene.from(&[A]).mirrors(mirror(B)).build().unwrap();
    let remove = async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        client.set_mirrors([]);
    };
    tokio::join!(client.refresh(), remove).0.unwrap_err();
    assert_eq!(scene.net.b.state().connections, 0);
    scene.publish(100);
    assert_eq!(outcome(&client.refresh().await.unwrap()).0, 100);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_always_lags_moves_the_base_of_a_whole_bucket_together() {
    // One that is the only source may skip the list that was first asked for.
    for (is_only, periods) in [(true, [100, 102, 103]), (false, [100, 101, 102])] {
        let mut scene = Scene::new(&[]);
        scene.net.refuses = true;
        let states = [94, 96].map(|held| (held, tempfile::tempdir().unwrap()));
        for (period, reach) in periods.into_iter().zip([6, 12, 3]) {
            scene.world.sleep_until(scene.world.top_of(period)).await;
            scene.publish(period - 1);
            for (held, state) in &states {
                let client = match is_only {
                    true => scene.from(&[A]),
                    false => scene.client().mirrors(mirror(A)),
                };
                let got = refresh(client.holding(scene.list(*held)).state_dir(state.path())).await;
                assert_eq!(outcome(&got), (period - 1, Via::Delta));
                let asked = &scene.net.a.take_paths()[0];
                assert_eq!(*asked, format!("v1/list/{period}/list-{reach}.bin"));
            }
        }
    }
}

/// A known issue: see journal/bugs/a-lagging-mirror-never-moved-the-base.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the deltas grow")]
async fn a_sleeper_that_reaches_only_a_lagging_mirror_moves_its_base() {
    let mut scene = Scene::new(&[]);
    scene.net.refuses = true;
    let client = scene.client().mirrors(mirror(A)).holding(scene.list(97));
    let (client, mut asked) = (client.build().unwrap(), Vec::new());
    for period in [100, 102, 104, 106] {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        scene.publish(period - 1);
        client.refresh().await.unwrap();
        asked.push(scene.net.a.take_paths().swap_remove(0));
    }
    assert!(!asked[3].contains("list-12"), "the deltas grow: {asked:?}");
}
