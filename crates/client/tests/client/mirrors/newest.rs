//! A mirror's client ends with the list that everyone else has.

use std::collections::HashMap;

use lanternway_client::WrongClock;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_slow_clock_gets_the_current_list_and_a_warning_though_old_files_are_served() {
    let scene = Scene::new(&[]);
    (90..=100).for_each(|period| scene.publish(period));
    scene.tell_time(0);
    for (periods, held) in [(1, None), (2, Some(97)), (4, None), (9, Some(90))] {
        let world = scene.world.clone();
        let client = (scene.from(&[A])).clock(move || world.now() - PERIOD * periods);
        let client = (held.into_iter()).fold(client, |it, held| it.holding(scene.list(held)));
        let client = client.build().unwrap();
        let warning = match client.refresh().await {
            Ok(got) => got.clock.as_ref().map(WrongClock::to_string),
            Err(error) => Some(error.to_string()),
        };
        assert_eq!(client.newest_period(), Some(Period(100)), "{periods}");
        assert!(warning.unwrap().contains("clock is behind"), "{periods}");
    }
}

/// Nginx renews the `Date` of a reply that Varnish has kept, and passes its `Age` on.
#[tokio::test(start_paused = true)]
async fn an_age_beside_a_renewed_date_blames_no_right_clock() {
    let scene = Scene::new(&[]);
    (100..=101).for_each(|period| scene.publish(period));
    scene.tell_time(15);
    tokio::time::sleep(Duration::from_secs(55)).await;
    let got = refresh(scene.from(&[A]).holding(scene.list(100))).await;
    assert_eq!((got.via, got.clock), (Via::Delta, None));
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_is_named_though_the_mirror_has_the_next_list() {
    let scene = Scene::new(&[]);
    (100..=101).for_each(|period| scene.publish(period));
    scene.tell_time(0);
    tokio::time::sleep(Duration::from_secs(50)).await;
    let world = scene.world.clone();
    let client = scene.from(&[A]).clock(move || world.now() + PERIOD * 6);
    let error = client.build().unwrap().refresh().await.unwrap_err();
    assert!(error.to_string().contains("clock is ahead"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_the_latest_list_of_any_mirror_is_taken_and_none_twice() {
    for (sources, held) in [([A, B], None), ([B, A], None), ([A, B], Some(85))] {
        let scene = Scene::new(&[]);
        scene.net.a.publish(&scene.history[10..], 98, 98);
        scene.net.b.publish(&scene.history[10..], 99, 99);
        let client = scene.from(&sources);
        let client = (held.into_iter()).fold(client, |it, held| it.holding(scene.list(held)));
        let client = client.build().unwrap();
        for _ in 0..3 {
            assert_eq!(outcome(&client.refresh().await.unwrap()).0, 99);
        }
        for site in [&scene.net.a, &scene.net.b] {
            let paths = site.take_paths();
            let snapshots = paths.iter().filter(|it| it.starts_with("v1/base"));
            assert_eq!(snapshots.count(), 1, "{held:?}: {paths:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_passed_over_does_not_block_a_later_stale_one() {
    let scene = Scene::new(&[]);
    scene.publish(99);
    let got = refresh(scene.from(&[A]).holding(scene.world.document(98))).await;
    assert_eq!(outcome(&got), (99, Via::Snapshot));
}

#[tokio::test(start_paused = true)]
async fn a_stranger_who_asks_a_proxy_early_hides_no_list() {
    let scene = Scene::new(&[]);
    scene.publish(99);
    scene.tell_time(0);
    let index = scene.net.a.state().files["v1/newest.txt"].clone();
    let seconds = (scene.world.now().as_secs()..).take(60);
    let early = seconds.map(|it| (format!("v1/newest.txt?t={it}"), Some(index.clone())));
    let early = early.chain([("v1/list/100/list-1.bin".into(), None)]);
    scene.net.a.state().remembered = Some(HashMap::from_iter(early));
    scene.publish(100);
    let got = refresh(scene.from(&[A]).holding(scene.list(99))).await;
    assert_eq!(outcome(&got), (100, Via::Delta));
}
