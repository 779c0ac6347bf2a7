//! A mirror's clock and the client's disagree, and either may be the wrong one.

use super::*;

async fn late_in_period_100() -> Scene {
    let scene = Scene::new(&[]);
    (90..=101).for_each(|period| scene.publish(period));
    let top = scene.world.top_of(101);
    scene.world.sleep_until(top - PERIOD / 4).await;
    scene
}

fn slow_by(periods: u32, scene: &Scene, sources: &[&str]) -> Builder {
    let world = scene.world.clone();
    (scene.from(sources)).clock(move || world.now() - PERIOD * periods)
}

#[tokio::test(start_paused = true)]
async fn a_web_servers_fast_clock_costs_no_list() {
    for (periods, held) in [(1, None), (1, Some(99)), (3, None)] {
        let scene = late_in_period_100().await;
        let world = scene.world.clone();
        (scene.net.a).tell_time(move || world.now() + PERIOD * periods, 0);
        let client = (held.into_iter()).fold(scene.from(&[A]), |it, n| it.holding(scene.list(n)));
        assert_eq!(outcome(&refresh(client).await).0, 100);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_slow_clock_uses_the_current_list_once_the_next_is_out_though_the_date_is_hidden() {
    for (periods, is_hidden) in [(1, false), (4, false), (1, true), (4, true), (9, true)] {
        let scene = late_in_period_100().await;
        scene.net.a.state().headers.take_if(|_| is_hidden);
        let got = refresh(slow_by(periods, &scene, &[A])).await;
        assert_eq!(outcome(&got).0, 100, "{periods} {is_hidden}");
        assert!(got.clock.unwrap().to_string().contains("clock is behind"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_has_a_usable_list_before_the_next_is_out() {
    let scene = Scene::new(&[]);
    (90..=100).for_each(|period| scene.publish(period));
    for periods in [1, 2, 4] {
        let client = slow_by(periods, &scene, &[A]).build().unwrap();
        assert!(outcome(&client.refresh().await.unwrap()).0 >= 99);
        assert_eq!(client.newest_period(), Some(Period(100)));
    }
}

/// The second mirror has no delta from the first one's list, and its snapshot takes most of a minute.
#[tokio::test(start_paused = true)]
async fn the_search_for_a_later_list_cuts_off_no_slow_mirror() {
    let scene = Scene::new(&[]);
    scene.net.b.publish(&scene.history, 92, 92);
    scene.net.a.publish(&[scene.list(100)], 100, 100);
    let kb = refresh(scene.from(&[A])).await.report.wire_bytes / 1000;
    scene.net.a.state().time_per_kb = Duration::from_secs(45) / kb as u32;
    let client = slow_by(8, &scene, &[B, A]).build().unwrap();
    client.refresh().await.unwrap();
    assert_eq!(client.newest_period(), Some(Period(100)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_goes_past_a_mirror_that_is_no_longer_kept() {
    let scene = late_in_period_100().await;
    scene.net.b.publish(&scene.history, 92, 92);
    for held in [None, Some(92)] {
        let client = slow_by(8, &scene, &[B, A]);
        let client = (held.into_iter()).fold(client, |it, n| it.holding(scene.list(n)));
        assert_eq!(outcome(&refresh(client).await).0, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn each_new_process_on_a_slow_clock_gets_the_current_list_and_blames_no_mirror() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    for period in [100, 100, 101, 105] {
        (90..=period).for_each(|period| scene.publish(period));
        let top = scene.world.top_of(period);
        scene.world.sleep_until(top + PERIOD / 5).await;
        let got = refresh(slow_by(4, &scene, &[A]).state_dir(state.path())).await;
        assert_eq!(outcome(&got).0, period);
        assert!(got.report.faults.is_empty(), "{:?}", got.report.faults);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_on_a_slow_clock_switches_with_everyone_else() {
    let scene = Scene::new(&[]);
    (90..=100).for_each(|period| scene.publish(period));
    tokio::time::sleep(PERIOD / 2).await;
    let client = slow_by(4, &scene, &[A]).build().unwrap();
    tokio::spawn(client.clone().follow());
    for period in 101..=104 {
        let cut = scene.world.test.network.schedule().cut(Period(period));
        scene.world.sleep_until(cut).await;
        scene.publish(period);
        // A `Date` has whole seconds.
        let (top, margin) = (scene.world.top_of(period), Duration::from_secs(2));
        for (time, in_use) in [(top - margin, period - 1), (top + margin, period)] {
            scene.world.sleep_until(time).await;
            assert_eq!(client.directory().unwrap().period(), Period(in_use));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_gives_old_lists_one_by_one_keeps_no_slow_clock_from_the_next_mirror() {
    let scene = late_in_period_100().await;
    (90..=99).for_each(|period| scene.net.b.publish(&scene.history, 90, period));
    scene.net.b.state().files.remove("v1/newest.txt");
    assert_eq!(outcome(&refresh(slow_by(10, &scene, &[B, A])).await).0, 100);
}

/// The requests of a cold start and of two refreshes at a mirror that sends no `Date`.
async fn requests_without_a_date() -> Vec<String> {
    let scene = Scene::new(&[]);
    scene.net.a.state().headers = None;
    scene.publish(100);
    let client = scene.from(&[A, B]).build().unwrap();
    tokio::spawn(client.clone().follow());
    scene.check_following(&client, 101..=102).await;
    let connections = [&scene.net.a, &scene.net.b].map(|it| it.state().connections);
    assert_eq!(connections, [3, 0]);
    scene.net.a.take_paths()
}

#[tokio::test(start_paused = true)]
async fn a_mirror_without_a_date_costs_only_a_request_for_its_index() {
    let (index, rest): (Vec<_>, Vec<_>) =
        (requests_without_a_date().await.into_iter()).partition(|it| it == "v1/newest.txt");
    assert_eq!((index.len(), rest.len()), (3, 4));
}

/// `docs/proven-limits.md`, "Two clocks at a mirror", shows why this and the next two can't be had.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the index was read")]
async fn a_mirror_without_a_date_costs_no_request_more() {
    assert_eq!(
        requests_without_a_date().await.len(),
        4,
        "the index was read"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it went by its own clock")]
async fn a_clock_that_no_list_proves_slow_switches_on_time() {
    let scene = Scene::new(&[]);
    (99..=100).for_each(|period| scene.publish(period));
    let world = scene.world.clone();
    let got = refresh(scene.from(&[A]).clock(move || world.now() - PERIOD / 4)).await;
    assert!(got.clock.is_some());
    assert_eq!(outcome(&got).0, 100, "it went by its own clock");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the second was asked")]
async fn a_date_that_calls_the_list_over_sends_no_right_clock_to_another_source() {
    let scene = late_in_period_100().await;
    let world = scene.world.clone();
    (scene.net.a).tell_time(move || world.now() + PERIOD * 8, 0);
    assert_eq!(outcome(&refresh(scene.from(&[A, B])).await).0, 100);
    assert_eq!(scene.net.b.take_paths().len(), 0, "the second was asked");
}

#[tokio::test(start_paused = true)]
async fn mirrors_that_echo_a_clock_which_was_set_back_revive_no_list() {
    // The path can write the dates of any number of them.
    for (sources, is_confined) in [(&[A][..], true), (&[A, B], true), (&[A], false)] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        let client = |behind| {
            let builder = match is_confined {
                true => scene.from(sources),
                false => scene.client().mirrors(mirror(A)),
            };
            let world = scene.world.clone();
            let builder = builder.clock(move || world.now() - behind);
            let builder = builder.blocking_on_saves().state_dir(state.path());
            builder.build().unwrap()
        };
        for site in [&scene.net.a, &scene.net.b] {
            site.publish(&scene.history, 90, 100);
        }
        client(Duration::ZERO).refresh().await.unwrap();
        tokio::time::sleep(PERIOD * 7).await;
        assert!(client(Duration::ZERO).directory().is_err());
        for site in [&scene.net.a, &scene.net.b] {
            let world = scene.world.clone();
            site.tell_time(move || world.now() - PERIOD * 7, 0);
        }
        let error = client(PERIOD * 7).refresh().await.unwrap_err().to_string();
        assert!(error.contains("was seen to have passed"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_that_is_set_right_has_a_list_from_a_mirror_at_the_next_top() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    let builder = || scene.from(&[A]).blocking_on_saves().state_dir(state.path());
    scene.publish(100);
    refresh(builder()).await;
    let world = scene.world.clone();
    let fast = builder().clock(move || world.now() + PERIOD * 24);
    assert!(fast.build().unwrap().directory().is_err());
    let client = builder().build().unwrap();
    tokio::spawn(client.clone().follow());
    scene.check_following(&client, 101..=102).await;
}
