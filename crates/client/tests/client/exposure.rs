//! Who sees a client, and what a server can learn of it or plant in it. In virtual time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::Client;
use lanternway_client::download::Policy;
use lanternway_net::seal::{Answer, AnswerKind, Blocks, Hint, Opened, Outline};
use tokio::time::sleep;

use crate::mock::address;
use crate::scripted::*;
use crate::sim::{self, Net};
use crate::world::PERIOD;

#[test]
fn a_far_client_is_seen_by_two_guards_at_most_once_it_has_been_answered() {
    for round_trip_ms in [600, 700] {
        let mut net = Net::of(&[sim::Conduct::Honest; 5]);
        net.round_trip = Duration::from_millis(round_trip_ms);
        let seen = Vec::from_iter((0..5).map(|seed| net.warm(seed).seen_by.len()));
        assert!(
            seen[1..].iter().all(|it| *it <= 2),
            "{round_trip_ms} ms: {seen:?}"
        );
    }
}

#[test]
fn no_path_that_can_bring_an_answer_is_so_long_that_a_witness_sees_the_client() {
    use sim::Conduct::{Honest, StreamsOnly};
    // A server has 10 s to answer, and a stream needs two round trips.
    for (conduct, longest_ms) in [(Honest, 9900), (StreamsOnly, 4900)] {
        for round_trip_ms in (100..=longest_ms).step_by(200) {
            let mut net = Net::of(&[conduct; 5]);
            net.round_trip = Duration::from_millis(round_trip_ms);
            let run = net.warm(0);
            assert_eq!(run.report.held.map(|it| it.0), Some(100));
            assert!(!run.seen_by.contains(&4), "{conduct:?}, {round_trip_ms} ms");
        }
    }
}

#[test]
fn a_round_trip_of_eleven_seconds_gives_a_list() {
    for conduct in [sim::Conduct::Honest, sim::Conduct::StreamsOnly] {
        let mut net = Net::of(&[conduct; 5]);
        net.round_trip = 11 * SECOND;
        assert_eq!(
            net.warm(0).report.held.map(|it| it.0),
            Some(100),
            "{conduct:?}"
        );
    }
}

/// Four guards and eight fallbacks are alike, and none fails.
fn assert_only_guards_see(conduct: sim::Conduct, held: u64, set_up: impl Fn(&mut Net)) {
    let mut net = Net::of(&[conduct; 12]);
    (net.listed, net.fallbacks) = ((0..4).collect(), (4..12).collect());
    set_up(&mut net);
    let run = net.download(Some(held), 0);
    assert_eq!(run.report.held.map(|it| it.0), Some(100));
    assert!(run.seen_by.iter().all(|it| *it < 4), "witnesses saw it");
}

#[test]
fn no_witness_sees_a_far_client_shortly_before_the_top() {
    assert_only_guards_see(sim::Conduct::Honest, 99, |net| {
        net.round_trip = Duration::from_millis(2500);
        net.time_to_top = Some(Duration::from_secs(4));
    });
}

#[test]
fn no_witness_sees_a_slow_client_whose_guards_have_short_lines() {
    let lined = sim::Conduct::Lined(Duration::from_secs(2));
    assert_only_guards_see(lined, sim::LARGE_BASE, |net| net.downlink = 12_500);
}

/// The only fallback that answers gives a list that expired long ago, and names only its friends.
#[tokio::test(start_paused = true)]
async fn guards_from_an_expired_list_of_one_caches_choice_are_not_kept() {
    let stage = Stage::new(HOUR, 10..11);
    let mut caches = Vec::from_iter((0..8).map(|number| cache(number, true)));
    let chosen = stage.list(20, &caches[..4], 0..9);
    for (number, cache) in caches.iter_mut().enumerate() {
        cache.weight = if number < 4 { 1 } else { 1 << 30 };
    }
    stage.serve(10..11, &holding(&[&chosen]), NO_QUEUE);
    let client = stage.client().build().unwrap();
    assert_eq!(refresh(&client).await.0, None);
    stage.serve(0..8, &holding(&[&stage.list(100, &caches, 0..9)]), NO_QUEUE);
    assert_eq!(refresh(&client).await.0, Some(100));
    stage.dialled.lock().unwrap().clear();
    assert_eq!(refresh(&client).await.0, Some(100));
    let dialled = stage.dialled.lock().unwrap();
    assert!(dialled.iter().all(|it| (4..8).contains(it)), "{dialled:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_list_does_not_tell_its_clock() {
    let (stage, lags) = (Stage::new(HOUR, 10..11), Arc::new(Mutex::new(Vec::new())));
    let told = lags.clone();
    stage.put(10, move |call| {
        let extent = key(10).open(&call.body).unwrap().ask.extent;
        told.lock().unwrap().push(extent.unwrap().lag);
        async { Ok(()) }
    });
    refresh(&stage.client().build().unwrap()).await;
    assert_eq!(*lags.lock().unwrap(), [0]);
}

/// With periods of a minute, a client may fetch ahead as late as 4 s before the top.
#[tokio::test(start_paused = true)]
async fn a_far_client_that_fetches_ahead_is_seen_by_no_witness_while_nothing_fails() {
    for round_trip_ms in [300, 800] {
        let mut stage = Stage::new(PERIOD, 10..14);
        stage.round_trip = Duration::from_millis(round_trip_ms);
        let caches = [0, 1, 2, 3].map(|number| cache(number, true));
        let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
        for servers in [0..4, 10..14, AUTHORITY..AUTHORITY + 9] {
            stage.serve(servers, &holding(&[&old, &new]), NO_QUEUE);
        }
        let follow = |_| {
            tokio::spawn(
                stage
                    .client()
                    .holding(old.clone())
                    .build()
                    .unwrap()
                    .follow(),
            )
        };
        let clients = Vec::from_iter((0..100).map(follow));
        stage.sleep_until(stage.top_of(101)).await;
        clients.iter().for_each(|task| task.abort());
        let dialled = stage.dialled.lock().unwrap();
        let count = |from| dialled.iter().filter(|to| **to >= from).count();
        assert_eq!(
            (count(10), count(AUTHORITY)),
            (0, 0),
            "connections to witnesses, and to authorities, at {round_trip_ms} ms"
        );
    }
}

/// Someone on a cache's host lists a second cache at its address, and answers probes at another port.
#[tokio::test(start_paused = true)]
async fn a_keyless_entry_at_a_guards_address_does_not_unseal_its_requests() {
    for is_shadowed in [false, true] {
        let stage = Stage::new(HOUR, 0..0);
        let mut caches = vec![cache(0, true)];
        let later = (1..)
            .map(|it| cache(it, false))
            .find(|it| it.id() > caches[0].id());
        let mut shadow = later.unwrap();
        (shadow.profile.ipv4, shadow.profile.probe_port) = (caches[0].profile.ipv4, Some(7));
        caches.extend(is_shadowed.then_some(shadow));
        let [old, new] = [98, 100].map(|period| stage.list(period, &caches, 0..9));
        stage.serve(0..1, &holding(&[&old, &new]), NO_QUEUE);
        let client = stage.client().holding(old).build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(100));
        let (_, head) = stage.requests.lock().unwrap().remove(0);
        assert!(head.starts_with("POST /v1/sealed "), "{head}");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_to_a_second_key_at_a_caches_address() {
    let stage = Stage::new(HOUR, 10..11);
    let mut shadow = cache(1, true);
    (shadow.profile.ipv4, shadow.profile.probe_port) = (cache(0, true).profile.ipv4, Some(7));
    let caches = [cache(0, true), shadow];
    let [old, new] = [98, 100].map(|period| stage.list(period, &caches, 0..9));
    for servers in [0..1, 10..11] {
        stage.serve(servers, &holding(&[&old, &new]), NO_QUEUE);
    }
    let client = stage.client().holding(old).build().unwrap();
    assert_eq!(refresh(&client).await.0, Some(100));
    assert!(!stage.dialled.lock().unwrap().contains(&0));
}

/// The path blocks every server but fallback 11, for which the file has no key.
#[tokio::test(start_paused = true)]
async fn a_client_that_is_steered_to_a_server_without_a_key_names_no_period_of_its_own() {
    for (held, named) in [(99, "/99"), (57, "/0")] {
        let stage = Stage::with(HOUR, 10..12, |file| _ = file.sealing_keys.remove(&url(11)));
        let [old, new] = [held, 100].map(|period| stage.list(period, &[], 0..9));
        stage.serve(11..12, &holding(&[&old, &new]), NO_QUEUE);
        let client = stage.client().holding(old.clone()).build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(100));
        let _none_is_served = client
            .with_annex(&client.directory().unwrap(), Some(&old))
            .await;
        let requests = stage.requests.lock().unwrap();
        let paths = requests
            .iter()
            .filter_map(|(_, head)| head.split(' ').nth(1));
        // A range names the list in use, as it does for every client.
        let paths = paths.map(|path| path.replace("snapshot/100", "update/0"));
        let names_a_period = |path: &String| path.contains("update/") || path.contains("snapshot/");
        let paths = Vec::from_iter(paths.filter(names_a_period));
        assert!(
            paths.len() > 1 && paths.iter().all(|path| path.ends_with(named)),
            "{paths:?}"
        );
    }
}

/// The path answers in the mirror's place, with a head of its choice. Returns whether the client hung up.
async fn hangs_up_on_head(stage: &Stage, client: &Client, period: u64, length: usize) -> bool {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let noted = seen.clone();
    stage.put(11, move |mut call| {
        let noted = noted.clone();
        async move {
            if !call.head.starts_with("GET /v1/update/0 ") {
                return call.reply(404, "", &[]).await;
            }
            call.begin(200, &period_header(period), length).await?;
            sleep(Duration::from_millis(100)).await;
            let has_hung_up = call.write(&[0]).await.is_err();
            noted.lock().unwrap().push(has_hung_up);
            Ok(())
        }
    });
    refresh(client).await;
    sleep(SECOND).await;
    seen.lock().unwrap().pop().expect("the mirror is asked")
}

fn with_a_mirror() -> Stage {
    Stage::with(HOUR, 10..12, |file| _ = file.sealing_keys.remove(&url(11)))
}

#[tokio::test(start_paused = true)]
async fn a_forged_head_from_a_mirror_does_not_show_which_list_is_held() {
    for held in [57, 58, 96, 97, 98] {
        for period in [57, 58, 59, 96, 97, 98, 99, 100] {
            let stage = with_a_mirror();
            let client = stage.client().holding(stage.list(held, &[], 0..9));
            let client = client.build().unwrap();
            let has_hung_up = hangs_up_on_head(&stage, &client, period, 400_000).await;
            let has_expired = period < 97;
            assert_eq!(has_hung_up, has_expired, "{period}, holding {held}");
        }
    }
}

/// One server gives a new client a stale list of its choice, and looks for that mark later.
#[tokio::test(start_paused = true)]
async fn a_forged_head_does_not_show_a_stale_list_that_one_server_chose() {
    for planted in [97, 98] {
        let stage = with_a_mirror();
        let content = holding(&[&stage.list(planted, &[], 0..9)]);
        stage.serve(11..12, &content, NO_QUEUE);
        let client = stage.client().build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(planted));
        assert!(!hangs_up_on_head(&stage, &client, 98, 400_000).await);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_forged_length_does_not_show_how_long_the_list_held_is() {
    let stage = with_a_mirror();
    let lists = [(97, 0..15_000), (98, 0..15_010)].map(|(n, relays)| stage.list(n, &[], relays));
    let between = lists[0].text().len() + 1;
    assert!(between > 3 << 19, "shorter lists all have one limit");
    for list in lists {
        let client = stage.client().holding(list).build().unwrap();
        assert!(!hangs_up_on_head(&stage, &client, 100, between).await);
        assert!(hangs_up_on_head(&stage, &client, 100, between * 3 / 2).await);
    }
}

/// If the client remembered that datagrams are dropped, any server that it asked later could see that.
#[test]
fn two_guards_together_leave_no_mark_for_a_third_to_read() {
    use sim::Conduct::{Honest, StreamsOnly};
    let requests_after = |conduct| {
        let mut net = Net::of(&[conduct, conduct, Honest, Honest]);
        assert_eq!(net.warm(0).report.held.map(|it| it.0), Some(100));
        net.conducts.fill(Honest);
        net.warm(1).report.requests
    };
    let (plain, marked) = (requests_after(Honest), requests_after(StreamsOnly));
    assert!(plain == marked, "two guards marked the client");
}

/// The client's list is too old for deltas. Its fallback is busy, and hints at a cache that lies.
#[tokio::test(start_paused = true)]
async fn a_hinted_cache_that_offers_a_delta_is_not_told_the_period_held() {
    for offers_delta in [false, true] {
        let stage = Stage::new(HOUR, 10..11);
        stage.sleep_until(stage.top_of(300)).await;
        let hint = Hint {
            address: address(0),
            second: None,
            key: Some(key(0).public()),
        };
        stage.put(10, move |mut call| async move {
            let (opened, hints) = (key(10).open(&call.body).unwrap(), vec![hint]);
            let kind = AnswerKind::Busy { hints };
            let reply = opened.reply(&Answer { now_s: 0, kind }, &[]);
            call.reply(200, "", &reply).await
        });
        let named = Arc::new(Mutex::new(Vec::new()));
        let told = named.clone();
        stage.put(0, move |mut call| {
            let told = told.clone();
            async move {
                let opened = key(0).open(&call.body).unwrap();
                told.lock().unwrap().push(opened.ask.held);
                let reply = match offers_delta {
                    true => false_blocks(&opened, 300),
                    false => return call.reply(503, "", &[]).await,
                };
                call.begin(200, "", reply.len()).await?;
                call.write(&reply[..reply.len() / 2]).await
            }
        });
        let client = stage.client().holding(stage.list(57, &[], 0..9));
        refresh(&client.build().unwrap()).await;
        let named = named.lock().unwrap();
        assert!(named.contains(&0) && !named.contains(&57), "{named:?}");
    }
}

/// A sealed reply with the range that was asked for, of a delta of eight blocks of zeros.
fn false_blocks(opened: &Opened, period: u64) -> Vec<u8> {
    let outline = Outline::of_parts(period, &[0; 8 * 14_336], 0, &[]);
    let asked = opened.ask.extent.clone().unwrap().range;
    let range = asked.start..asked.end.min(outline.length);
    let body = vec![0; range.len()];
    let kind = AnswerKind::Blocks(Blocks {
        outline,
        wait_ms: 0,
        token: [0; 8],
        range,
        base: None,
    });
    opened.reply(&Answer { now_s: 0, kind }, &body)
}

/// Through a proxy, the first guard of a client that is up to date sends half of an update of its own
/// making. It then hangs up, or goes silent. The second guard says that there is nothing new.
#[tokio::test(start_paused = true)]
async fn a_guard_that_hangs_up_leaves_no_prefix_of_its_own_to_read_back() {
    for pause in [Duration::ZERO, 5 * SECOND / 2] {
        let (stage, state) = (Stage::new(HOUR, 10..18), tempfile::tempdir().unwrap());
        let list = stage.list(100, &[0, 1, 2, 3].map(|it| cache(it, true)), 0..9);
        stage.serve(1..4, &holding(&[&list]), NO_QUEUE);
        let starts = Arc::new(Mutex::new(Vec::new()));
        let seen = starts.clone();
        stage.put(0, move |mut call| {
            let seen = seen.clone();
            async move {
                let opened = key(0).open(&call.body).unwrap();
                let asked = opened.ask.extent.clone().unwrap().range;
                if asked.end < u32::MAX {
                    seen.lock().unwrap().push(asked.start);
                    return Ok(());
                }
                sleep(pause).await;
                let reply = false_blocks(&opened, 102);
                call.begin(200, "", reply.len()).await?;
                call.write(&reply[..reply.len() * 5 / 8]).await
            }
        });
        let client = stage.client().policy(Policy::TUNNELLED).holding(list);
        let client = client
            .first_choice(address(0).into())
            .state_dir(state.path());
        assert_eq!(refresh(&client.build().unwrap()).await.0, Some(100));
        assert!(!state.path().join("partial").exists(), "{starts:?}");
    }
}
