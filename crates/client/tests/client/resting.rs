//! A client in a phone: short wakings, long sleeps and dead links.

use std::fs::{self, File};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::Client;
use lanternway_format::Period;
use lanternway_format::testing::entry;
use tokio::time::{Instant, advance, sleep, timeout};

use crate::mock::{Cache, Conduct::Honest, Links, address};
use crate::scripted::{HOUR, NO_QUEUE, SECOND, Stage, holding};
use crate::stalls::stall;
use crate::world::World;

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn refreshes_that_are_too_short_end_in_time_and_add_up_to_a_list() {
    let (world, mut links) = (World::new([address(0)]), Links::default());
    links.downlink = Some((10_000, Arc::new(Mutex::new(Instant::now()))));
    let body = (world.test).body(Period(100), None, (0..5000).map(entry).collect());
    links.put(0, Cache::new(&world.only(&world.test.sign(body)), Honest));
    let (state, mut cut_short) = (tempfile::tempdir().unwrap(), 0);
    loop {
        let client = world.client().transport(links.clone());
        let client = client.state_dir(state.path()).build().unwrap();
        let (following, began) = (tokio::spawn(client.clone().follow()), Instant::now());
        let rested = client.refresh_within(20 * SECOND).await;
        assert!(began.elapsed() <= 20 * SECOND && client.is_dormant());
        rested.saved.unwrap();
        (File::open(state.path().join("lock")).unwrap().try_lock()).unwrap();
        following.abort();
        match rested.refresh {
            Some(refresh) => break assert_eq!(refresh.unwrap().directory.period(), Period(100)),
            None => cut_short += 1,
        }
        assert!(cut_short < 5, "no progress is kept");
    }
    assert!(cut_short > 0);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_stalls_does_not_stretch_the_limit_and_is_reported() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let client = stage.client().state_dir(state.path()).build().unwrap();
    let (guards, began) = (stall(state.path()), Instant::now());
    let refresh = tokio::spawn(async move { client.refresh_within(3 * SECOND).await });
    // Virtual time doesn't pass by itself while a save is under way.
    while !refresh.is_finished() {
        advance(SECOND / 100).await;
    }
    let took = began.elapsed();
    // Without a reader too, this lets each save end.
    let pipe = File::options()
        .read(true)
        .write(true)
        .open(&guards)
        .unwrap();
    fs::remove_file(guards).unwrap();
    drop(pipe);
    let error = refresh.await.unwrap().saved.unwrap_err();
    assert!(
        took < 4 * SECOND && error.cause.contains("its disk"),
        "{took:?}: {error}"
    );
}

/// It follows with the list of period 100. Also gives the count of its clock's readings, and the hours that the clock gains.
async fn idle(stage: &Stage) -> (Client, Arc<[AtomicU32; 2]>) {
    let (clock, shared) = (stage.clone(), Arc::<[AtomicU32; 2]>::default());
    let state = shared.clone();
    let client = stage.client().clock(move || {
        state[0].fetch_add(1, Relaxed);
        clock.now() + HOUR * state[1].load(Relaxed)
    });
    let client = client.holding(stage.list(100, &[], 0..9)).build().unwrap();
    tokio::spawn(client.clone().follow());
    sleep(SECOND).await;
    (client, shared)
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_wakes_a_few_times_in_half_an_hour() {
    let stage = Stage::new(HOUR, 10..11);
    stage.serve(10..11, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    let (client, clock) = idle(&stage).await;
    tokio::spawn(async move { client.directory_after(Some(Period(100))).await });
    let mut wakings = 0;
    for _ in 0..1800 {
        sleep(SECOND).await;
        wakings += u32::from(clock[0].swap(0, Relaxed) > 0);
    }
    assert!(wakings < 15, "{wakings}");
}

#[tokio::test(start_paused = true)]
async fn after_a_sleep_any_use_wakes_the_client_at_once_and_without_one_it_wakes_by_itself() {
    for (is_used, limit) in [(true, 10 * SECOND), (false, 6 * MINUTE)] {
        let stage = Stage::new(HOUR, 10..11);
        let (client, clock) = idle(&stage).await;
        stage.serve(10..11, &holding(&[&stage.list(101, &[], 0..9)]), NO_QUEUE);
        clock[1].store(1, Relaxed);
        if is_used {
            assert!(client.directory().unwrap().is_stale());
        }
        sleep(limit).await;
        assert_eq!(client.newest_period(), Some(Period(101)), "{is_used}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_list_grows_quiet_on_a_dead_link_until_it_is_asked_for_one() {
    let stage = Stage::new(HOUR, 10..11);
    let client = stage.client().build().unwrap();
    tokio::spawn(client.clone().follow());
    let waiter = client.clone();
    let waiter = tokio::spawn(async move { waiter.directory_after(None).await });
    sleep(6 * HOUR).await;
    let has_tried = || !std::mem::take(&mut *stage.dialled.lock().unwrap()).is_empty();
    let mut minutes_with_tries = 0;
    has_tried();
    for _ in 0..120 {
        sleep(MINUTE).await;
        minutes_with_tries += u32::from(has_tried());
    }
    assert!(
        (3..20).contains(&minutes_with_tries),
        "{minutes_with_tries}"
    );

    // Just after a try, the next is a quarter of an hour away.
    while !has_tried() {
        sleep(MINUTE).await;
    }
    sleep(2 * MINUTE).await;
    stage.serve(10..11, &holding(&[&stage.list(108, &[], 0..9)]), NO_QUEUE);
    client.directory().unwrap_err();
    let found = timeout(MINUTE, waiter).await.unwrap().unwrap();
    assert_eq!(found.period(), Period(108));
}

/// Only a try shows that the link is back. See `docs/proven-limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is late")]
async fn a_client_that_nobody_asks_notices_the_end_of_a_long_outage_at_once() {
    let stage = Stage::new(HOUR, 10..11);
    let client = stage.client().build().unwrap();
    tokio::spawn(client.clone().follow());
    sleep(6 * HOUR).await;
    stage.dialled.lock().unwrap().clear();
    while stage.dialled.lock().unwrap().is_empty() {
        sleep(MINUTE).await;
    }
    sleep(2 * MINUTE).await;
    stage.serve(10..11, &holding(&[&stage.list(106, &[], 0..9)]), NO_QUEUE);
    sleep(2 * MINUTE).await;
    assert!(client.newest_period().is_some(), "it is late");
}

#[tokio::test(start_paused = true)]
async fn saying_that_the_network_is_back_ends_the_pause_of_a_client_that_is_awake() {
    let stage = Stage::new(HOUR, 10..11);
    let client = stage
        .client()
        .holding(stage.list(98, &[], 0..9))
        .build()
        .unwrap();
    tokio::spawn(client.clone().follow());
    sleep(40 * MINUTE).await;
    stage.serve(10..11, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    client.set_dormant(false);
    sleep(2 * SECOND).await;
    assert_eq!(client.newest_period(), Some(Period(100)));
}
