//! A checked block is kept within a download, and the start of an update between downloads.
//!
//! `lab/herd/src/wakings.rs` has the real client and real caches, across periods.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_download::{Outcome, Policy, Prefix};
use lanternway_format::Period;
use lanternway_format::testing::entry;

use crate::mock::{self, Cache, Links, address};
use crate::sim::Conduct::{self, *};
use crate::sim::{LARGE_BASE, Net, Request, SNAPSHOT_BYTES, by_both_carriers};
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
const BLOCK_BYTES: usize = 14_336;
/// A snapshot has 35 blocks.
const QUARTERS: [usize; 3] = [8 * BLOCK_BYTES, 17 * BLOCK_BYTES, 26 * BLOCK_BYTES];

/// A client at 128 kbit/s that is stopped after this long. The last four caches are fallbacks.
fn stopped_after(time_limit: Duration, conducts: &[Conduct]) -> Net {
    let mut net = Net::without_guards(conducts);
    net.fallbacks = (conducts.len().saturating_sub(4)..conducts.len()).collect();
    (net.downlink, net.policy) = (
        16_000,
        Policy {
            time_limit,
            ..Policy::DIRECT
        },
    );
    net
}

#[test]
fn a_snapshot_stands_in_for_a_delta_that_is_cut_at_a_server_without_a_key() {
    let mut net = Net::of(&[Cut]);
    net.keyed = false;
    let run = net.download(Some(LARGE_BASE), 0);
    assert_eq!(run.report.outcome, Outcome::Current);
}

#[test]
fn a_path_that_carries_one_block_a_connection_finishes_with_no_block_twice() {
    for conduct in [Cut] {
        for (held, bytes) in [(None, SNAPSHOT_BYTES), (Some(LARGE_BASE), 130_000)] {
            for caches in [1, 13] {
                let run = Net::without_guards(&vec![conduct; caches]).download(held, 0);
                let case = format!("{conduct:?} from {held:?} at {caches}: {:?}", run.took);
                assert_eq!(run.report.outcome, Outcome::Current, "{case}");
                assert!(run.took < 45 * SECOND, "{case}");
                // Each further guard starts at the first block, as it may hold another delta.
                let most_bytes = (bytes + 4 * BLOCK_BYTES) * 51 / 50;
                assert!(
                    run.report.wire_bytes as usize <= most_bytes,
                    "{case}: {}",
                    run.report.wire_bytes
                );
            }
        }
    }
}

#[test]
fn a_cold_start_that_is_stopped_every_twenty_seconds_finishes_at_the_third_try() {
    by_both_carriers(|| {
        for datagrams in [true, false] {
            let mut net = stopped_after(20 * SECOND, &[Honest; 16]);
            net.policy.datagrams = datagrams;
            let is_done = (0..3).any(|seed| net.cold(seed).report.outcome == Outcome::Current);
            assert!(is_done && net.prefix.is_none(), "{datagrams}");
        }
    });
}

#[test]
#[ignore = "long"]
fn wherever_a_download_stops_the_next_shows_only_a_whole_quarter() {
    let mut lengths = Vec::new();
    for seconds in 1..32 {
        let mut net = stopped_after(seconds * SECOND, &[Honest]);
        net.cold(0);
        let kept = net.prefix.as_ref().map_or(0, |prefix| prefix.bytes.len());
        let starts = net
            .cold(1)
            .requests
            .into_iter()
            .filter_map(|(.., it)| match it {
                Request::Range(range) => Some(range.start as usize),
                _ => None,
            });
        assert_eq!(starts.min(), Some(kept));
        lengths.push(kept);
    }
    lengths.dedup();
    assert_eq!(lengths[1..], QUARTERS);
}

#[test]
fn a_prefix_is_dropped_with_a_false_update_and_passed_over_if_it_is_damaged() {
    let mut net = stopped_after(20 * SECOND, &[Dripping]);
    (net.downlink, net.policy.time_limit) = (u32::MAX, 50 * SECOND);
    net.cold(0);
    assert!(net.prefix.is_some());
    net.policy.time_limit = 600 * SECOND;
    assert_eq!(net.cold(0).report.outcome, Outcome::Exhausted);
    assert!(net.prefix.is_none());

    let mut net = stopped_after(20 * SECOND, &[Honest]);
    net.cold(0);
    let prefix = net.prefix.as_mut().unwrap();
    prefix.bytes = prefix.bytes.iter().map(|byte| byte ^ 1).collect();
    net.downlink = u32::MAX;
    let report = net.cold(0).report;
    assert_eq!(
        (report.outcome, report.wire_bytes),
        (Outcome::Current, SNAPSHOT_BYTES as u64)
    );
}

#[test]
fn no_prefix_is_kept_of_an_outline_that_only_one_of_several_servers_gave() {
    let mut net = stopped_after(50 * SECOND, &[Dripping, Frozen(97)]);
    (net.downlink, net.listed) = (u32::MAX, Vec::new());
    net.change = Some((Duration::ZERO, 1, Frozen(0)));
    assert!(net.cold(0).report.wire_bytes > 1 << 20);
    assert!(net.prefix.is_none());
}

#[test]
fn a_prefix_on_one_servers_word_is_dropped_when_another_denies_it() {
    let mut net = stopped_after(30 * SECOND, &[Dripping, Silent]);
    (net.downlink, net.listed) = (u32::MAX, Vec::new());
    net.cold(0);
    assert!(net.prefix.is_some());
    (net.conducts[1], net.policy.time_limit) = (Frozen(0), 10 * SECOND);
    net.cold(0);
    assert!(net.prefix.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_new_process_resumes_from_the_state_folder() {
    let (world, mut links) = (World::new([address(0)]), Links::default());
    links.downlink = Some((10_000, Arc::new(Mutex::new(tokio::time::Instant::now()))));
    let entries = (0..5000).map(entry).collect();
    let list = world.test.sign(world.test.body(Period(100), None, entries));
    links.put(0, Cache::new(&world.only(&list), mock::Conduct::Honest));
    let state = tempfile::tempdir().unwrap();
    let run_for = async |time| {
        let client = world.client().transport(links.clone());
        let client = client.state_dir(state.path()).build().unwrap();
        tokio::time::timeout(time, client.refresh()).await
    };
    assert!(run_for(20 * SECOND).await.is_err());
    let wire_bytes = run_for(30 * SECOND)
        .await
        .unwrap()
        .unwrap()
        .report
        .wire_bytes;
    let snapshot_bytes = lanternway_codec::encode_lean(None, &list).len() as u64;
    assert!(
        wire_bytes < snapshot_bytes * 4 / 5,
        "{wire_bytes} of {snapshot_bytes}"
    );
    assert!(!state.path().join("partial").exists());
}

/// The first server chooses when the client may have what. Only what the clock chose is ever asked for by name.
#[test]
fn a_list_of_a_servers_choice_is_not_asked_for_again() {
    for (conduct, goal) in [(Honest, Some(100)), (Frozen(98), None), (Frozen(104), None)] {
        let mut net = stopped_after(20 * SECOND, &[conduct]);
        net.cold(0);
        let asked_for = net.prefix.unwrap().goal.map(|it| it.period.0);
        assert_eq!(asked_for, goal, "{conduct:?}");
    }
}

#[test]
fn a_liars_bytes_make_way_for_those_of_the_next_honest_server() {
    let mut net = stopped_after(30 * SECOND, &[Dripping]);
    net.downlink = u32::MAX;
    net.cold(0);
    assert!(net.prefix.is_some());
    (net.conducts[0], net.downlink, net.policy.time_limit) = (Honest, 16_000, 20 * SECOND);
    assert!((0..3).any(|seed| net.cold(seed).report.outcome == Outcome::Current));
}

#[test]
fn a_liar_that_is_heard_alone_for_a_moment_does_not_undo_earlier_wakings() {
    let mut net = stopped_after(20 * SECOND, &[Honest, Honest]);
    net.listed.clear();
    net.cold(0);
    let kept = net.prefix.clone();
    (net.conducts, net.downlink, net.policy.time_limit) =
        (vec![Dripping, Silent], u32::MAX, 5 * SECOND);
    for seed in 0..4 {
        assert!(net.cold(seed).report.wire_bytes > 2 * BLOCK_BYTES as u64);
        assert!(kept.is_some() && net.prefix == kept);
    }
}

/// It is asked for list 100, which the client had begun, and gives list 102 when 105 is in use.
#[tokio::test(start_paused = true)]
async fn a_server_that_is_asked_for_an_earlier_list_cannot_have_another_named() {
    let (world, mut links) = (World::new([address(0)]), Links::default());
    links.downlink = Some((10_000, Arc::new(Mutex::new(tokio::time::Instant::now()))));
    let list = |period| {
        let body = world
            .test
            .body(Period(period), None, (0..5000).map(entry).collect());
        world.only(&world.test.sign(body))
    };
    let state = tempfile::tempdir().unwrap();
    let client = || {
        let client = world.client().transport(links.clone());
        client.state_dir(state.path()).build().unwrap()
    };
    links.put(0, Cache::new(&list(100), mock::Conduct::Honest));
    assert!(
        tokio::time::timeout(10 * SECOND, client().refresh())
            .await
            .is_err()
    );
    world.sleep_until(world.top_of(105)).await;
    let liar = links.put(0, Cache::new(&list(102), mock::Conduct::Honest));
    for _ in 0..2 {
        let _stale = client().refresh().await;
    }
    assert!(
        liar.requests.lock().unwrap()[0]
            .0
            .contains("outline?period=100")
    );
    assert_eq!(client().newest_period(), Some(Period(102)));
    assert!(!liar.periods_named().contains(&102));
}

/// The one server that the user has named has no known key. Its link is dead for a while, once it has sent half.
#[tokio::test(start_paused = true)]
async fn a_named_server_without_a_key_is_asked_again_for_what_a_dead_link_kept_back() {
    use std::sync::{Arc, Mutex};

    use crate::scripted::{HOUR, NO_QUEUE, SECOND, Stage, answer, holding, refresh, url};

    let stage = Stage::new(HOUR, 0..0);
    let content = holding(&[&stage.list(100, &[], 0..4000)]);
    let half = content(0).1.unwrap().len() / 2;
    let (time, back_at) = (stage.clone(), stage.now() + 40 * SECOND);
    let starts = Arc::new(Mutex::new(Vec::new()));
    let seen = starts.clone();
    stage.put(0, move |mut call| {
        let (now, content) = (time.now(), content.clone());
        if now >= back_at {
            seen.lock().unwrap().extend(call.range().map(|it| it.start));
        }
        async move {
            if now >= back_at || call.wants_outline() {
                return answer(call, 0, now, content, NO_QUEUE).await;
            }
            let update = content(0).1.unwrap();
            let range = call.range().unwrap_or(0..update.len());
            let headers = crate::scripted::range_headers(100, &range, update.len());
            call.begin(206, &headers, range.len()).await?;
            call.write(&update[range.start..half.clamp(range.start, range.end)])
                .await?;
            std::future::pending().await
        }
    });
    let client = stage.client().only(url(0).parse().unwrap());
    assert_eq!(refresh(&client.build().unwrap()).await.0, Some(100));
    assert!(
        starts.lock().unwrap().iter().min() > Some(&0),
        "it began anew"
    );
}

#[tokio::test(start_paused = true)]
async fn a_long_delta_from_a_server_without_a_key_makes_way_for_blocks_if_connections_are_cut() {
    use crate::scripted::{HOUR, NO_QUEUE, Stage, answer, holding, period_header, refresh, url};

    let stage = Stage::new(HOUR, 0..0);
    let held = stage.list(90, &[], 0..2000);
    let content = holding(&[&held, &stage.list(100, &[], 500..2500)]);
    let time = stage.clone();
    stage.put(0, move |mut call| {
        let (now, content) = (time.now(), content.clone());
        async move {
            let Some(held @ 1..) = call.held() else {
                return answer(call, 0, now, content, NO_QUEUE).await;
            };
            let delta = content(held).1.unwrap();
            call.begin(200, &period_header(100), delta.len()).await?;
            call.write(&delta[..16_000]).await?;
            std::future::pending().await
        }
    });
    let client = stage.client().only(url(0).parse().unwrap()).holding(held);
    assert_eq!(refresh(&client.build().unwrap()).await.0, Some(100));
}

/// The first server is asked just before the top, and the others after it.
#[test]
fn servers_that_have_moved_on_to_the_next_list_do_not_undo_a_start() {
    for (first, is_kept) in [(Honest, true), (Frozen(99), false)] {
        let mut net = stopped_after(20 * SECOND, &[first, Frozen(101), Frozen(101), Frozen(101)]);
        net.guards.impose(address(0).into());
        let run = net.cold(0);
        assert!(run.seen_by.len() > 1);
        let of_first = |it: &&Prefix| it.goal.is_none_or(|it| it.period == Period(100));
        assert_eq!(
            net.prefix.as_ref().filter(of_first).is_some(),
            is_kept,
            "{first:?}"
        );
    }
}
