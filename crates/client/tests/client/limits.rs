//! What `docs/proven-limits.md` shows that no client can do. Each test is expected to fail at its last line.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use lanternway_format::Period;

use crate::scripted::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the former committee was believed")]
async fn a_new_client_refuses_a_list_of_a_committee_that_has_handed_over() {
    let stage = Stage::new(HOUR, 10..13);
    let informed = stage.client();
    let informed = informed.holding(stage.test.lapsing_with_handover(Period(100)));
    let (informed, new) = (informed.build().unwrap(), stage.client().build().unwrap());
    stage.sleep_until(stage.top_of(110)).await;
    stage.serve(10..13, &holding(&[&stage.list(110, &[], 0..9)]), NO_QUEUE);
    assert_eq!(refresh(&informed).await.0, None);
    let (taken, _) = refresh(&new).await;
    assert_eq!(taken, None, "the former committee was believed");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an expired list is in use")]
async fn a_slow_clock_refuses_an_expired_list_though_every_server_echoes_it() {
    let stage = Stage::new(HOUR, 10..13);
    let old = holding(&[&stage.list(90, &[], 0..9)]);
    stage.serve_behind(10..13, &old, NO_QUEUE, 10 * HOUR);
    assert_eq!(refresh(&stage.client().build().unwrap()).await.0, None);
    let time = stage.clone();
    let slow = stage.client().clock(move || time.now() - 10 * HOUR);
    let (taken, _) = refresh(&slow.build().unwrap()).await;
    assert_eq!(taken, None, "an expired list is in use");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the pace differs")]
async fn the_pace_of_tries_does_not_show_whether_a_list_is_held() {
    let mut tries = Vec::new();
    for held in [99, 90] {
        let (stage, count) = (Stage::new(HOUR, 10..11), Arc::new(AtomicU32::new(0)));
        let seen = count.clone();
        stage.put(10, move |_| {
            seen.fetch_add(1, Relaxed);
            async { Ok(()) }
        });
        let client = stage
            .client()
            .holding(stage.list(held, &[], 0..9))
            .build()
            .unwrap();
        let _ = tokio::time::timeout(HOUR, client.follow()).await;
        tries.push(count.load(Relaxed));
    }
    assert!(tries[1] < 2 * tries[0], "the pace differs: {tries:?}");
}
