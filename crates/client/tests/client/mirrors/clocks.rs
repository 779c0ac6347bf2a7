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
