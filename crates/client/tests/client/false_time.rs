//! The time that a list proves, when wrong clocks signed that list early.

use std::time::Duration;

use lanternway_client::{Builder, Client};
use lanternway_format::Period;
use tokio::time::sleep;

use crate::scripted::*;

/// Every fallback and authority has the list of `period`, and a right clock.
fn publish(stage: &Stage, period: u64) {
    let content = holding(&[&stage.list(period, &[], 0..9)]);
    for servers in [10..13, AUTHORITY..AUTHORITY + 9] {
        stage.serve(servers, &content, NO_QUEUE);
    }
}

fn slow_client(stage: &Stage, behind: Duration, held: u64) -> Client {
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - behind);
    client.holding(stage.list(held, &[], 0..9)).build().unwrap()
}

/// No witness can be reached until the network has recovered.
#[tokio::test(start_paused = true)]
async fn a_running_client_switches_at_the_top_again_after_a_list_that_was_signed_early() {
    for early in [101, 102] {
        let stage = Stage::new(HOUR, 10..13);
        let client = slow_client(&stage, Duration::ZERO, early);
        let following = tokio::spawn(client.clone().follow());
        for period in 103..107 {
            stage.sleep_until(stage.top_of(period) - HOUR / 3).await;
            publish(&stage, period);
        }
        stage.sleep_until(stage.top_of(106) - SECOND).await;
        let in_use = client.directory().unwrap();
        assert_eq!((in_use.period(), in_use.is_stale()), (Period(105), false));
        assert_eq!(client.now(), stage.now());
        following.abort();
    }
}

/// How far ahead of the true time a client is that took the list of period 102 in period 100, six periods later.
async fn lead_after_an_early_list(stage: &Stage, client: Builder) -> Duration {
    let client = client.holding(stage.list(102, &[], 0..9)).build().unwrap();
    let following = tokio::spawn(client.clone().follow());
    for period in 103..107 {
        stage.sleep_until(stage.top_of(period) - HOUR / 3).await;
        publish(stage, period);
    }
    stage.sleep_until(stage.top_of(106) + HOUR / 2).await;
    following.abort();
    assert!(client.now() >= stage.top_of(105), "it got no later list");
    client.now().since(stage.now())
}

// A known issue: its one server could be echoing a slow clock.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the false time has lasted")]
async fn a_client_with_one_server_gives_up_the_time_of_a_list_that_was_signed_early() {
    let stage = Stage::new(HOUR, 10..13);
    let client = stage.client().only(url(10).parse().unwrap());
    let lead = lead_after_an_early_list(&stage, client).await;
    assert_eq!(lead, Duration::ZERO, "the false time has lasted");
}

async fn lead_with_a_slow_clock(behind: Duration) -> Duration {
    let stage = Stage::new(HOUR, 10..13);
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - behind);
    lead_after_an_early_list(&stage, client).await
}

// A known issue: the witnesses are asked only about the machine's clock, and rightly deny it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the false time has lasted")]
async fn a_client_whose_clock_is_three_periods_slow_gives_up_the_time_of_a_list_that_was_signed_early()
 {
    let lead = lead_with_a_slow_clock(HOUR * 3).await;
    assert_eq!(lead, Duration::ZERO, "the false time has lasted");
}

#[tokio::test(start_paused = true)]
async fn control_one_whose_clock_is_a_period_slow_gives_it_up() {
    assert_eq!(lead_with_a_slow_clock(HOUR).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_away_until_a_list_of_the_far_future_was_past_gets_the_true_one() {
    let stage = Stage::new(HOUR, 10..13);
    let client = slow_client(&stage, Duration::ZERO, 108);
    stage.sleep_until(stage.top_of(110)).await;
    publish(&stage, 110);
    let refresh = client.refresh().await.unwrap();
    assert_eq!(refresh.directory.period(), Period(110));
    assert_eq!((refresh.directory.is_stale(), refresh.clock), (false, None));
}

/// The liars echo the client's clock. Honest servers are within a period of it, or further off.
#[tokio::test(start_paused = true)]
async fn two_liars_do_not_take_the_proven_time_from_a_client_with_a_slow_clock() {
    for (fallbacks, liars) in [(10..13, 10..12), (0..0, AUTHORITY..AUTHORITY + 2)] {
        for behind in [HOUR * 3 / 4, HOUR * 2] {
            let stage = Stage::new(HOUR, fallbacks.clone());
            publish(&stage, 100);
            let old = holding(&[&stage.list(98, &[], 0..9)]);
            stage.serve_behind(liars.clone(), &old, NO_QUEUE, behind);
            let client = slow_client(&stage, behind, 100);
            let lag = stage.now().since(client.now());
            refresh(&client).await;
            assert_eq!(stage.now().since(client.now()), lag, "{behind:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_proven_time_that_is_true_costs_each_fallback_one_question_a_period_and_no_early_poll() {
    let stage = Stage::new(HOUR, 10..13);
    publish(&stage, 100);
    let following = tokio::spawn(slow_client(&stage, HOUR, 100).follow());
    sleep(HOUR * 9 / 10).await;
    following.abort();
    let mut asked = Vec::from_iter(stage.requests.lock().unwrap().iter().map(|it| it.0));
    asked.sort_unstable();
    assert_eq!(asked, [10, 11, 12]);
}
