//! Lists that keys which have expired may have forged.

use lanternway_format::Period;

use crate::scripted::*;

#[tokio::test(start_paused = true)]
async fn expired_keys_cannot_shut_a_new_client_out_with_a_withdrawn_handover() {
    let (stage, state) = (Stage::new(HOUR, 10..13), tempfile::tempdir().unwrap());
    let start = || stage.client().state_dir(state.path()).build().unwrap();
    let forged = stage.test.lapsing_with_handover(Period(5));
    stage.serve(10..13, &holding(&[&forged]), NO_QUEUE);
    let error = start().refresh().await.unwrap_err().to_string();
    stage.serve(10..13, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    assert_eq!(refresh(&start()).await.0, Some(100));
    assert!(error.contains("expired"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_client_keeps_a_handover_that_it_learned_before_the_keys_expired() {
    let (stage, state) = (Stage::new(HOUR, 10..13), tempfile::tempdir().unwrap());
    let start = || stage.client().state_dir(state.path()).build().unwrap();
    let seating = stage.test.lapsing_with_handover(Period(100));
    stage.serve(10..13, &holding(&[&seating]), NO_QUEUE);
    assert_eq!(refresh(&start()).await.0, Some(100));
    stage.sleep_until(stage.top_of(110)).await;
    stage.serve(10..13, &holding(&[&stage.list(110, &[], 0..9)]), NO_QUEUE);
    assert_eq!(refresh(&start()).await.0, None);
}
