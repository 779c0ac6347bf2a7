//! No one source keeps a client from another that has the list.

use std::sync::Arc;

use lanternway_codec::encode_lean;

use super::*;
use crate::mock::{Cache, Conduct::Honest, Content};

/// The network file names mirror A, and servers refuse connections unless they are put in.
fn blocked() -> Scene {
    let mut scene = Scene::new(&[A]);
    scene.net.refuses = true;
    scene
}

fn add_liar(scene: &Scene, more_ports: &[u16]) {
    let liar = Cache::new(&scene.world.only(&scene.list(98)), Honest);
    for &number in [0].iter().chain(more_ports) {
        (scene.net.links).put(
            number,
            liar.clone()
                .hinting(more_ports.iter().copied().map(address)),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_liars_hints_at_itself_hide_no_mirror() {
    let scene = blocked();
    scene.publish(100);
    add_liar(&scene, &[50, 51]);
    assert_eq!(outcome(&refresh(scene.client()).await).0, 100);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_fails_does_not_make_a_liar_its_own_second_source() {
    let scene = blocked();
    add_liar(&scene, &[50]);
    let got = refresh(scene.client()).await;
    assert_eq!((outcome(&got).0, got.report.corroborated), (98, false));
    scene.publish(98);
    assert!(refresh(scene.client()).await.report.corroborated);
}

#[tokio::test(start_paused = true)]
async fn a_liars_delta_from_another_list_hides_no_mirror() {
    let scene = blocked();
    scene.publish(100);
    let delta = encode_lean(Some(&scene.list(95)), &scene.list(100));
    let content: Content = Arc::new(move |held| match held {
        95 => (100, Some(delta.clone().into())),
        _ => (0, None),
    });
    scene.net.links.put(0, Cache::new(&content, Honest));
    let client = scene.client().holding(scene.world.document(95));
    assert_eq!(outcome(&refresh(client).await).0, 100);
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_gives_only_the_next_list_hides_no_mirror() {
    for is_mirror_late in [false, true] {
        let scene = blocked();
        tokio::time::sleep(PERIOD * 2 / 3).await;
        let liar = Cache::new(&scene.world.only(&scene.list(101)), Honest);
        scene.net.links.put(0, liar);
        let client = scene.client().build().unwrap();
        if is_mirror_late {
            client.refresh().await.unwrap_err();
        }
        scene.publish(100);
        assert_eq!(outcome(&client.refresh().await.unwrap()).0, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outdated_mirror_cuts_off_no_slow_one() {
    let scene = Scene::new(&[]);
    scene.net.a.state().delay = Duration::from_millis(2500);
    scene.net.b.publish(&scene.history, 100, 100);
    let client = scene
        .from(&[A, B])
        .holding(scene.list(100))
        .build()
        .unwrap();
    tokio::spawn(client.clone().follow());
    for period in 101..=104 {
        let cut = scene.world.test.network.schedule().cut(Period(period));
        scene.world.sleep_until(cut).await;
        scene.publish(period);
        scene
            .world
            .sleep_until(scene.world.top_of(period) + PERIOD / 10)
            .await;
        assert_eq!(client.directory().unwrap().period(), Period(period));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_list_is_polled_for_though_a_second_mirror_stays_silent() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.b.state().delay = PERIOD * 9;
    let client = scene
        .from(&[A, B])
        .holding(scene.list(100))
        .build()
        .unwrap();
    tokio::spawn(client.clone().follow());
    scene
        .world
        .sleep_until(scene.world.top_of(101) + PERIOD / 6)
        .await;
    scene.publish(101);
    tokio::time::sleep(PERIOD / 2).await;
    assert_eq!(client.directory().unwrap().period(), Period(101));
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_late_list_comes_from_a_mirror_while_silent_servers_are_waited_for() {
    for late_s in (1..40).step_by(3) {
        let scene = Scene::new(&[]);
        scene.publish(100);
        scene.world.sleep_until(scene.world.top_of(101)).await;
        let client = scene.client().mirrors(mirror(A)).holding(scene.list(100));
        let client = client.build().unwrap();
        tokio::spawn(client.clone().follow_with(|result| {
            let report = result.unwrap().report;
            assert_eq!(report.times.len(), 1, "a mirror has one word on the time");
        }));
        tokio::time::sleep(Duration::from_secs(late_s)).await;
        let polls = scene.net.a.take_paths().len() as u64 / 2;
        assert!(polls <= 1 + late_s / 3, "{polls} in {late_s} s");
        scene.publish(101);
        tokio::time::sleep(Duration::from_secs(9)).await;
        assert_eq!(client.newest_period(), Some(Period(101)), "{late_s}");
        scene.check_following(&client, 102..=102).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn silent_servers_do_not_hold_up_a_mirror_that_is_back_after_two_missed_lists() {
    let mut waits_s = Vec::new();
    for back_s in (1..60).step_by(5) {
        let scene = Scene::new(&[A]);
        scene.publish(100);
        // Each draws its own times to poll.
        let clients = [(); 8].map(|()| scene.client().holding(scene.list(100)).build().unwrap());
        for client in &clients {
            tokio::spawn(client.clone().follow());
        }
        let oldest = || clients.iter().filter_map(|it| it.newest_period()).min();
        let back = scene.world.top_of(102) + Duration::from_secs(back_s);
        scene.world.sleep_until(back).await;
        (101..=103).for_each(|period| scene.publish(period));
        while oldest() < Some(Period(102)) && scene.world.now() < back + PERIOD {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        waits_s.push(scene.world.now().since(back).as_secs());
    }
    assert!(waits_s.iter().all(|it| *it <= 9), "held up: {waits_s:?}");
}

/// The servers are silent until the client has turned to the mirror, which then gets no more lists.
#[tokio::test(start_paused = true)]
async fn a_lagging_mirror_cuts_off_no_far_servers_that_are_back() {
    let mut scene = Scene::new(&[A]);
    scene.net.cache_delay = Duration::from_secs(2);
    scene.publish(100);
    let client = scene.client().build().unwrap();
    client.refresh().await.unwrap();
    let content = scene.world.only(&scene.list(101));
    for number in 0..6 {
        scene.net.links.put(number, Cache::new(&content, Honest));
    }
    tokio::spawn(client.clone().follow());
    scene
        .world
        .sleep_until(scene.world.top_of(101) + PERIOD / 3)
        .await;
    assert_eq!(
        client.newest_period(),
        Some(Period(101)),
        "they were cut off"
    );
}

#[tokio::test(start_paused = true)]
async fn a_fast_date_makes_nobody_wait_out_every_blocked_server() {
    let scene = Scene::new(&[A]);
    scene.publish(100);
    let (world, began) = (scene.world.clone(), scene.world.now());
    scene.net.a.tell_time(move || world.now() + PERIOD, 0);
    assert_eq!(outcome(&refresh(scene.client()).await).0, 100);
    let took = scene.world.now().since(began);
    assert!(took < Duration::from_secs(16), "{took:?}");
}

/// The mirror gives a true list under a fast `Date`, and then trickles one that doesn't exist.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_fast_date_and_a_trickle_keep_nobody_from_a_sound_source() {
    for (other, has_date) in [(B, true), (B, false), ("127.0.0.1:1000", false)] {
        let scene = Scene::new(&[]);
        scene.publish(100);
        scene.net.b.publish(&scene.history, 90, 100);
        scene.net.b.state().headers.take_if(|_| !has_date);
        (scene.net.links).put(0, Cache::new(&scene.world.up_to(100), Honest));
        let (world, began) = (scene.world.clone(), scene.world.now());
        scene.net.a.tell_time(move || world.now() + PERIOD * 2, 0);
        scene.net.a.state().for_missing = Some((200, "", "x".repeat(1 << 20).leak()));
        scene.net.a.state().time_per_kb = Duration::from_secs(1);
        let client = scene.from(&[A, other]).holding(scene.list(99));
        let result = client.build().unwrap().refresh().await;
        let took = scene.world.now().since(began);
        assert!(took < Duration::from_secs(16), "{other}: {took:?}");
        assert_eq!(outcome(&result.unwrap()).0, 100);
    }
}

/// The other source is down for a moment, just as the mirror begins to trickle a list.
#[tokio::test(start_paused = true)]
async fn a_trickle_keeps_nobody_from_a_source_that_is_back() {
    for other in [B, "127.0.0.1:1000"] {
        let scene = blocked();
        scene.net.a.state().for_missing = Some((200, "", "x".repeat(1 << 20).leak()));
        scene.net.a.state().time_per_kb = Duration::from_secs(1);
        let client = scene.from(&[A, other]).holding(scene.list(99));
        let client = client.build().unwrap();
        tokio::spawn(client.clone().follow());
        tokio::time::sleep(PERIOD / 3).await;
        scene.net.b.publish(&scene.history, 90, 100);
        (scene.net.links).put(0, Cache::new(&scene.world.only(&scene.list(100)), Honest));
        tokio::time::sleep(PERIOD).await;
        assert_eq!(client.newest_period(), Some(Period(100)), "{other}");
    }
}

/// Deltas aren't resumed, so a client that cut them off in each poll would never catch up.
#[tokio::test(start_paused = true)]
async fn a_mirror_that_stopped_at_the_list_held_cuts_off_no_slow_deltas() {
    let scene = Scene::new(&[]);
    scene.publish(98);
    scene.net.b.publish(&scene.history, 90, 100);
    scene.net.b.state().time_per_kb = Duration::from_secs(8);
    let client = scene.from(&[A, B]).holding(scene.list(98)).build().unwrap();
    tokio::spawn(client.clone().follow());
    tokio::time::sleep(PERIOD * 3).await;
    assert!(client.newest_period() >= Some(Period(100)));
}
