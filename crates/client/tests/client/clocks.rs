//! Wrong clocks, and the limit on a document's age.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanternway_client::{ChoiceError, Hop, Unusable, WrongClock};
use lanternway_format::{AgeError, Period, Timestamp};
use lanternway_net::system_time;

use crate::mock::{Cache, Conduct::Honest, Content, Links, ROUND_TRIP, address};
use crate::world::{PERIOD, World};

/// What a cold client says when its clock is `seconds` ahead.
async fn complaint(seconds: i64, dated: bool) -> String {
    let world = World::new([]);
    let cache = Cache {
        dated: dated.then_some((0, 0)),
        ..Cache::new(&world.up_to(100), Honest)
    }
    .listen("127.0.0.1:0")
    .await;
    let clock = move || Timestamp(system_time().0.saturating_add_signed(seconds * 1000));
    match world
        .client()
        .clock(clock)
        .only(cache.into())
        .build()
        .unwrap()
        .refresh()
        .await
    {
        Ok(refresh) => format!(
            "works: {}",
            refresh
                .clock
                .map(|clock| clock.to_string())
                .unwrap_or_default()
        ),
        Err(error) => error.to_string(),
    }
}

#[tokio::test]
async fn a_wrong_clock_is_named_with_its_direction_and_size() {
    for (seconds, size) in [
        (1200, "20 minutes"),
        (5 * 3600, "5 hours"),
        (3 * 31_557_600, "3 years"),
    ] {
        let (fast, slow) = (
            complaint(seconds, true).await,
            complaint(-seconds, true).await,
        );
        assert!(
            fast.starts_with(&format!("this machine's clock is ahead by about {size}")),
            "{fast}"
        );
        assert!(
            slow.starts_with(&format!("this machine's clock is behind by about {size}")),
            "{slow}"
        );
    }
}

#[tokio::test]
async fn without_the_caches_clocks_the_document_alone_tells() {
    let (fast, slow) = (
        complaint(3 * 86_400, false).await,
        complaint(-3 * 86_400, false).await,
    );
    assert!(fast.contains("clock is ahead by at least 3 days"), "{fast}");
    assert!(
        slow.contains("behind by at least 3 days, as a signed document proves"),
        "{slow}"
    );
}

#[tokio::test]
async fn a_small_error_still_works() {
    assert_eq!(complaint(0, true).await, "works: ");
    assert_eq!(complaint(-2, true).await, "works: ");
    assert!(
        complaint(150, true)
            .await
            .starts_with("works: this machine's clock is ahead by about 2.5 minutes")
    );
}

#[tokio::test(start_paused = true)]
async fn a_list_in_memory_is_stale_after_its_period_and_refused_three_later() {
    let world = World::new([]);
    let client = world.client().holding(world.document(100)).build().unwrap();
    let directory = client.directory().unwrap();
    assert!(!directory.is_stale());

    world.sleep_until(world.top_of(104)).await;
    assert!(directory.is_stale() && directory.choose(Hop::Middle, &[]).is_ok());

    tokio::time::sleep(Duration::from_millis(1)).await;
    let choice = directory.choose(Hop::Middle, &[]);
    assert!(matches!(
        choice,
        Err(ChoiceError::Age(AgeError::Expired { .. }))
    ));
    assert!(directory.relays().is_err() && directory.document().is_err());
    assert!(matches!(
        client.directory(),
        Err(Unusable::Age(AgeError::Expired { .. }))
    ));
}

#[tokio::test(start_paused = true)]
async fn a_newer_document_expires_an_older_one_whatever_the_clock_says() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(100), Honest));
    let slow = world.now() - PERIOD * 10;
    let client = world
        .client()
        .clock(move || slow)
        .holding(world.document(90))
        .transport(links)
        .build()
        .unwrap();
    let old = client.directory().unwrap();
    assert!(
        client
            .refresh()
            .await
            .unwrap_err()
            .to_string()
            .contains("behind by at least 9.6 minutes")
    );
    assert!(matches!(old.document(), Err(AgeError::Expired { .. })));
}

#[tokio::test]
async fn a_clock_that_is_set_back_brings_no_earlier_list_back() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    std::fs::write(state.path().join("document-99"), world.document(99).text()).unwrap();
    let time = Arc::new(AtomicU64::new(world.top_of(100).0));
    let clock = {
        let time = time.clone();
        move || Timestamp(time.load(Ordering::Relaxed))
    };
    let cache = Cache::new(&world.up_to(100), Honest)
        .listen("127.0.0.1:0")
        .await;
    let start = || {
        world
            .client()
            .clock(clock.clone())
            .state_dir(state.path())
            .only(cache.into())
            .build()
            .unwrap()
    };
    let client = start();
    assert_eq!(
        client.refresh().await.unwrap().directory.period(),
        Period(100)
    );

    time.fetch_sub(10_000, Ordering::Relaxed);
    for client in [client, start()] {
        assert!(matches!(
            client.directory(),
            Err(Unusable::Age(AgeError::NotYetValid {
                period: Period(100),
                ..
            }))
        ));
    }
}

/// What a client with a right clock says of it, when its fallbacks' dates and ages are these.
async fn verdict_on_a_right_clock(newest: u64, dates: &[(u64, u64)]) -> Option<WrongClock> {
    let (content, mut fallbacks) = (World::new([]).up_to(0), Vec::new());
    let published = Arc::new(OnceLock::<Content>::new());
    for dated in dates {
        let (published, content) = (published.clone(), content.clone());
        let content: Content = Arc::new(move |held| published.get().unwrap_or(&content)(held));
        let cache = Cache {
            dated: Some(*dated),
            ..Cache::new(&content, Honest)
        };
        fallbacks.push(cache.listen("127.0.0.1:0").await);
    }
    let world = World::new(fallbacks);
    published.get_or_init(|| world.up_to(newest));
    world
        .client()
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap()
        .clock
}

#[tokio::test]
async fn a_right_clock_is_not_called_wrong_on_one_servers_word_or_behind_a_caching_proxy() {
    let (right, slow, cached) = ((0, 0), (20, 0), (20, 20));
    assert_eq!(verdict_on_a_right_clock(100, &[slow]).await, None);
    assert_eq!(verdict_on_a_right_clock(100, &[(3600, 0)]).await, None);
    // With a stale list every fallback is asked.
    assert_eq!(verdict_on_a_right_clock(99, &[slow, right]).await, None);
    assert_eq!(verdict_on_a_right_clock(99, &[cached; 3]).await, None);
    let outvoted = verdict_on_a_right_clock(99, &[slow, right, slow]).await;
    assert!(
        matches!(outvoted, Some(WrongClock::Ahead(_))),
        "{outvoted:?}"
    );
}

#[tokio::test]
async fn a_list_from_the_far_future_is_not_held_when_the_server_agrees_on_the_time() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let refresh = async |content| {
        let cache = Cache {
            dated: Some((0, 0)),
            ..Cache::new(&content, Honest)
        };
        let client = world
            .client()
            .state_dir(state.path())
            .holding(world.document(99));
        let client = client
            .only(cache.listen("127.0.0.1:0").await.into())
            .build();
        client.unwrap().refresh().await.unwrap()
    };
    let refused = refresh(world.only(&world.document(1540))).await;
    assert_eq!(
        (refused.directory.period(), refused.clock),
        (Period(99), None)
    );
    assert!(
        refused.report.faults[0]
            .to_string()
            .contains("far in the future")
    );
    assert_eq!(
        refresh(world.up_to(100)).await.directory.period(),
        Period(100)
    );
}

#[tokio::test(start_paused = true)]
async fn a_refresh_that_runs_across_the_top_gets_the_new_list() {
    for held in [99, 100] {
        let (world, links) = (World::new([address(0)]), Links::default());
        links.put(0, Cache::new(&world.up_to(101), Honest));
        let (time, top) = (world.clone(), world.top_of(101));
        // The server answers before the top, and the reply comes after it.
        let clock = move || time.now() + ROUND_TRIP;
        world.sleep_until(top - ROUND_TRIP * 5 / 2).await;
        let client = world.client().clock(clock).holding(world.document(held));
        let refresh = client.transport(links).build().unwrap().refresh().await;
        assert_eq!(refresh.unwrap().directory.period(), Period(101));
    }
}

/// A slow save or a full processor can put the top between any two steps.
#[tokio::test(start_paused = true)]
async fn a_refresh_gets_the_new_list_whichever_look_at_the_clock_first_shows_the_top() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(101), Honest));
    world.sleep_until(world.top_of(101)).await;
    for early_looks in 0.. {
        let looks = std::sync::Arc::new(AtomicUsize::new(0));
        let (top, counted) = (world.top_of(101), looks.clone());
        let clock =
            move || top - ROUND_TRIP * u32::from(counted.fetch_add(1, Relaxed) < early_looks);
        let client = world.client().clock(clock).holding(world.document(100));
        let client = client.transport(links.clone()).build().unwrap();
        let period = client.refresh().await.unwrap().directory.period();
        if looks.load(Relaxed) <= early_looks {
            return assert_eq!(period, Period(100));
        }
        assert_eq!(period, Period(101), "after {early_looks} looks");
    }
}

/// A pause can put so many periods between any two steps that the list which has just come has expired.
#[tokio::test(start_paused = true)]
async fn a_refresh_gets_a_list_whichever_look_at_the_clock_ends_a_long_pause() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let (world, links) = (World::new([address(0)]), Links::default());
    for early_looks in 0.. {
        let looks = Arc::new(AtomicUsize::new(0));
        let [before, after] = [100, 110].map(|it| world.only(&world.document(it)));
        let seen = looks.clone();
        let content: crate::mock::Content = Arc::new(move |held| match seen.load(Relaxed) {
            looks if looks <= early_looks => before(held),
            _ => after(held),
        });
        links.put(0, Cache::new(&content, Honest));
        let (time, counted) = (world.top_of(100) + ROUND_TRIP, looks.clone());
        let clock =
            move || time + PERIOD * 10 * u32::from(counted.fetch_add(1, Relaxed) >= early_looks);
        let client = world.client().clock(clock).transport(links.clone());
        if let Err(error) = client.build().unwrap().refresh().await {
            panic!("after {early_looks} looks: {error}");
        }
        if looks.load(Relaxed) <= early_looks {
            return;
        }
    }
}

/// The machine sleeps from period 97 to 100 just after it has begun a download, and the first server
/// then gives it list 98.
#[tokio::test(start_paused = true)]
async fn a_list_that_a_sleep_has_made_stale_is_not_named_on_one_servers_word() {
    let (world, links) = (World::new([address(1)]), Links::default());
    links.put(0, Cache::new(&world.up_to(98), Honest));
    let witness = links.put(1, Cache::new(&world.up_to(100), Honest));
    let (time, wakes) = (world.clone(), world.now() + ROUND_TRIP);
    let clock = move || time.now() - PERIOD * 3 * u32::from(time.now() < wakes);
    let client = world.client().clock(clock).holding(world.document(96));
    let client = client.transport(links).first_choice(address(0).into());
    let refresh = client.build().unwrap().refresh().await.unwrap();
    assert_eq!(refresh.directory.period(), Period(100));
    assert!(!witness.periods_named().contains(&98));
}

/// In a sleep the system's clock goes on, and the monotonic one doesn't.
#[tokio::test(start_paused = true)]
async fn a_sleep_in_a_download_is_not_blamed_on_the_clock() {
    use crate::scripted::{HOUR, SECOND, Stage, holding};
    let stage = Stage::new(HOUR, 10..14);
    let list = stage.list(100, &[], 0..2000);
    stage.serve(10..14, &holding(&[&list]), 6 * SECOND);
    let (time, sleep_at) = (stage.clone(), stage.now() + 5 * SECOND);
    let clock = move || time.now() + 22 * SECOND * u32::from(time.now() > sleep_at);
    let client = stage.client().clock(clock).build().unwrap();
    let got = client.refresh().await.unwrap();
    assert!(stage.now() > sleep_at && got.report.times.len() > 1);
    assert_eq!(got.clock, None);
}
