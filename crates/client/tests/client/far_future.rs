//! Lists that are ahead of the clock, and the witnesses' word on the time.

use lanternway_format::{Period, Seat};
use tokio::time::{Instant, sleep, timeout};

use crate::mock::address;
use crate::scripted::*;
use crate::world::PERIOD;

/// Two guards keep the download of list 101 alive, while the authorities miss some periods.
#[tokio::test(start_paused = true)]
async fn the_list_that_ends_an_outage_is_not_taken_for_one_of_the_far_future() {
    for resumed in [103, 104] {
        let stage = Stage::new(PERIOD, 10..18);
        let caches = [0, 1, 2, 3].map(|number| cache(number, true));
        let [old, new] = [100, resumed].map(|period| stage.list(period, &caches, 0..9));
        let publish = |content| {
            stage.serve(2..4, &content, NO_QUEUE);
            stage.serve(10..18, &content, NO_QUEUE);
        };
        publish(holding(&[&old]));
        (0..2).for_each(|number| tell_endless_story(&stage, number, 101, 0));
        let client = stage.client().first_choice(address(0).into());
        let client = client.holding(old.clone()).build().unwrap();
        let following = tokio::spawn(client.clone().follow());
        stage.sleep_until(stage.top_of(resumed)).await;
        publish(holding(&[&old, &new]));
        let start = Instant::now();
        let came = timeout(20 * PERIOD, async {
            while client.newest_period() < Some(Period(resumed)) {
                sleep(SECOND).await;
            }
        });
        let (came, took) = (came.await.is_ok(), start.elapsed());
        assert!(
            came && took < PERIOD / 2,
            "list {resumed} came after {took:?}"
        );
        following.abort();
    }
}

/// No server lies. The machine sleeps for some periods just after it has begun a download.
#[tokio::test(start_paused = true)]
async fn a_download_that_spans_a_sleep_takes_the_current_list() {
    for slept in [2, 3] {
        let stage = Stage::new(HOUR, 10..18);
        let woken = stage.clone();
        stage.sleep_until(stage.top_of(100 + slept)).await;
        let list = stage.list(100 + slept, &[], 0..9);
        stage.serve(10..18, &holding(&[&list]), NO_QUEUE);
        let wakes = Instant::now() + SECOND / 100;
        let clock = move || woken.now() - HOUR * slept as u32 * u32::from(Instant::now() < wakes);
        let client = stage.client().clock(clock).build().unwrap();
        let refresh = client.refresh().await.map(|it| it.directory.period().0);
        assert_eq!(refresh.map_err(|it| it.to_string()), Ok(100 + slept));
    }
}

/// Makes these authorities the first that the client asks, as they are once they have delivered.
async fn prefer(stage: &Stage, state: &std::path::Path, authorities: &[u16], from: u64) {
    let mut lists = Vec::new();
    for (period, &number) in (from..).zip(authorities.iter().rev()) {
        lists.push(stage.list(period, &[], 0..9));
        stage.sleep_until(stage.top_of(period)).await;
        for number in AUTHORITY..AUTHORITY + 9 {
            stage.put(number, |_| async { Ok(()) });
        }
        let content = holding(&Vec::from_iter(&lists));
        stage.serve(number..number + 1, &content, NO_QUEUE);
        let client = stage.client().state_dir(state).build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(period));
    }
}

/// The network has no fallbacks. The client holds list 101, and its clock is then set back by a day.
#[tokio::test(start_paused = true)]
async fn two_lying_authorities_do_not_set_a_client_with_a_slow_clock_back() {
    for liars in [1, 2] {
        let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
        prefer(&stage, state.path(), &[AUTHORITY, AUTHORITY + 1], 100).await;
        let [old, new] = [77, 101].map(|period| holding(&[&stage.list(period, &[], 0..9)]));
        stage.serve(AUTHORITY..AUTHORITY + 9, &new, NO_QUEUE);
        stage.serve_behind(AUTHORITY..AUTHORITY + liars, &old, NO_QUEUE, 24 * HOUR);
        let true_time = stage.clone();
        let client = stage.client().clock(move || true_time.now() - 24 * HOUR);
        let client = client.state_dir(state.path()).build().unwrap();
        let (in_use, _) = refresh(&client).await;
        assert_eq!(
            (client.newest_period(), in_use),
            (Some(Period(101)), None),
            "{liars} liars"
        );
    }
}

/// The network has no fallbacks. Six authorities publish; two lie, and one is cut off from the rest.
#[tokio::test(start_paused = true)]
async fn two_lying_authorities_and_one_that_is_cut_off_do_not_keep_fetch_from_the_list() {
    for lacking in [2, 3] {
        let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
        let first = [AUTHORITY, AUTHORITY + 1, AUTHORITY + 2];
        prefer(&stage, state.path(), &first, 100).await;
        stage.sleep_until(stage.top_of(110)).await;
        let [old, new] = [102, 110].map(|period| holding(&[&stage.list(period, &[], 0..9)]));
        stage.serve(AUTHORITY..AUTHORITY + 9, &new, NO_QUEUE);
        stage.serve(AUTHORITY..AUTHORITY + lacking, &old, NO_QUEUE);
        let mut results = Vec::new();
        for _ in 0..10 {
            let client = stage.client().state_dir(state.path()).build().unwrap();
            results.push(refresh(&client).await.0);
        }
        assert!(results.contains(&Some(110)), "{lacking}: {results:?}");
    }
}

/// The client holds list 100, and its clock is a day slow. Two of the three fallbacks echo that clock.
#[tokio::test(start_paused = true)]
async fn two_lying_fallbacks_of_three_do_not_set_a_client_with_a_slow_clock_back() {
    for is_held in [true, false] {
        let stage = Stage::new(HOUR, 10..13);
        let (old, new) = (stage.list(76, &[], 0..9), stage.list(100, &[], 0..9));
        for servers in [10..13, AUTHORITY..AUTHORITY + 9] {
            stage.serve(servers, &holding(&[&new]), NO_QUEUE);
        }
        let echoed = if is_held { &old } else { &new };
        stage.serve_behind(10..12, &holding(&[echoed]), NO_QUEUE, 24 * HOUR);
        let true_time = stage.clone();
        let client = stage.client().clock(move || true_time.now() - 24 * HOUR);
        let client = if is_held { client.holding(new) } else { client };
        let client = client.build().unwrap();
        assert_eq!(refresh(&client).await.0, None);
        assert_eq!(client.newest_period(), Some(Period(100)), "{is_held}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_liars_do_not_keep_a_client_with_a_right_clock_on_a_list_of_the_far_future() {
    for (fallbacks, liars) in [(10..13, 10..11), (0..0, AUTHORITY..AUTHORITY + 2)] {
        let (stage, state) = (Stage::new(HOUR, fallbacks), tempfile::tempdir().unwrap());
        prefer(&stage, state.path(), &[AUTHORITY, AUTHORITY + 1], 100).await;
        let content = holding(&[&stage.list(101, &[], 0..9)]);
        for servers in [10..13, AUTHORITY..AUTHORITY + 9] {
            stage.serve(servers, &content, NO_QUEUE);
        }
        stage.serve_behind(liars, &content, NO_QUEUE, 24 * HOUR);
        let client = stage.client().holding(stage.list(200, &[], 0..9));
        let client = client.state_dir(state.path()).build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(101));
    }
}

/// Periods are so short that the slack for a server's word on the time would cover three of them.
#[tokio::test(start_paused = true)]
async fn honest_witnesses_do_not_agree_with_a_clock_that_is_periods_slow() {
    let stage = Stage::new(2 * SECOND, 10..18);
    let list = stage.list(100, &[], 0..9);
    stage.serve(10..18, &holding(&[&list]), NO_QUEUE);
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - 6 * SECOND);
    let client = client.holding(list).build().unwrap();
    stage.serve(10..18, &holding(&[&stage.list(97, &[], 0..9)]), NO_QUEUE);
    refresh(&client).await;
    assert_eq!(client.newest_period(), Some(Period(100)));
}

/// The fallbacks have no keys, and the path answers for them with the client's own time. The keys of the
/// authorities are in the network file, or only in the list.
#[tokio::test(start_paused = true)]
async fn the_path_can_not_make_a_client_drop_its_list_if_the_authorities_have_keys() {
    for (file_has_keys, behind) in [(true, 24), (false, 24), (true, 0), (false, 0)] {
        let stage = Stage::with(HOUR, 10..18, |file| {
            let is_kept = |name: &String| file_has_keys && (10..18).all(|it| *name != url(it));
            file.sealing_keys.retain(|name, _| is_kept(name));
        });
        // With a right clock, the list is truly of the far future.
        let held = Period(124 - u64::from(behind));
        let mut body = stage.test.body(held, None, Vec::new());
        let keys = (0..9).map(|seat| (Seat(seat), key(AUTHORITY + u16::from(seat)).public()));
        body.sealing_keys = keys.collect();
        let content = holding(&[&stage.list(100, &[], 0..9)]);
        stage.serve(AUTHORITY..AUTHORITY + 9, &content, NO_QUEUE);
        let true_time = stage.clone();
        let clock = move || true_time.now() - behind * HOUR;
        stage.forge_date(10..18, clock());
        let client = stage.client().clock(clock).holding(stage.test.sign(body));
        let client = client.build().unwrap();
        refresh(&client).await;
        let is_kept = client.newest_period() == Some(held);
        assert_eq!(is_kept, behind > 0, "{file_has_keys}, {behind}");
    }
}

/// The one server that answers had three lists to choose from by then.
#[tokio::test(start_paused = true)]
async fn the_list_that_was_asked_for_before_a_sleep_is_not_named_on_one_servers_word() {
    let stage = Stage::new(HOUR, 10..18);
    stage.sleep_until(stage.top_of(102)).await;
    stage.serve(10..11, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    let (woken, wakes) = (stage.clone(), Instant::now() + SECOND / 100);
    let clock = move || woken.now() - 2 * HOUR * u32::from(Instant::now() < wakes);
    let client = stage.client().clock(clock).build().unwrap();
    let directory = client.refresh().await.unwrap().directory;
    let error = client.with_annex(&directory, None).await.unwrap_err();
    assert!(error.to_string().contains("none was asked"), "{error}");
}

#[test]
fn a_list_of_next_year_costs_a_client_with_a_right_clock_no_guard() {
    use lanternway_format::{Entry, Flags, testing::entry};

    let (stage, folder) = (
        crate::scripted::Stage::new(crate::scripted::HOUR, 0..0),
        tempfile::tempdir().unwrap(),
    );
    let guard = |number| Entry {
        flags: Flags::all() - Flags::BAD_EXIT,
        ..entry(number)
    };
    let stored_after = |period: u64, clock_in: u64| {
        let body = (stage.test).body(Period(period), None, (0..200).map(guard).collect());
        let time = stage.top_of(clock_in);
        let client = stage.client().clock(move || time).state_dir(folder.path());
        client.holding(stage.test.sign(body)).build().unwrap();
        // As a voiding does.
        std::fs::remove_file(folder.path().join(format!("document-{period}"))).unwrap();
        std::fs::read(folder.path().join("guard-addresses")).unwrap()
    };
    let before = stored_after(10_000, 10_000);
    assert_eq!(stored_after(19_000, 10_000), before);
    assert_eq!(stored_after(10_004, 10_004), before);
    // A clock that is earlier than their drawing says nothing of their age.
    assert_ne!(stored_after(19_000, 1), before);
}

/// Every server is down, so each refresh asks all of the guards.
#[tokio::test(start_paused = true)]
async fn a_list_of_next_year_costs_a_client_with_a_right_clock_no_directory_guard() {
    let (stage, state) = (Stage::new(HOUR, 200..203), tempfile::tempdir().unwrap());
    let caches = Vec::from_iter((0..100).map(|number| cache(number, true)));
    let [before, far, after] = [99, 9100, 100].map(|period| stage.list(period, &caches, 0..9));
    let guards_asked = async |held: &lanternway_format::Document| {
        let client = stage.client().state_dir(state.path()).holding(held.clone());
        refresh(&client.build().unwrap()).await;
        // As a voiding does.
        std::fs::remove_file(state.path().join(format!("document-{}", held.period()))).unwrap();
        let dialled = std::mem::take(&mut *stage.dialled.lock().unwrap());
        std::collections::BTreeSet::from_iter(dialled.into_iter().filter(|it| *it < 100))
    };
    let guards = guards_asked(&before).await;
    assert_eq!(guards.len(), 4);
    assert_eq!(guards_asked(&far).await, guards);
    assert_eq!(guards_asked(&after).await, guards);
}
