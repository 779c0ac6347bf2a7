//! Reaching a witness that has the list past those that are dead or lag, and counting each once.

use lanternway_download::{Caches, Outcome, Policy, SizeLimit, Witnesses};
use lanternway_format::NetworkFile;
use lanternway_net::seal::{Answer, AnswerKind, Hint, Outline};

use crate::mock::address;
use crate::scripted::*;
use crate::sim::Conduct::{Frozen, Honest, Silent};
use crate::sim::Net;
use crate::world::PERIOD;

fn behind_a_proxy_with_dead_fallbacks(count: usize) -> Net {
    let mut net = Net::without_guards(&vec![Silent; count]);
    (net.listed, net.fallbacks) = (Vec::new(), (0..count).collect());
    net.policy = Policy::TUNNELLED;
    net
}

#[test]
fn any_number_of_silent_fallbacks_puts_the_authorities_off_no_longer_than_four_do() {
    let took = |count| {
        let mut net = behind_a_proxy_with_dead_fallbacks(count);
        net.authorities = Some(Honest);
        let run = net.cold(0);
        assert_eq!(run.report.outcome, Outcome::Current, "{count} fallbacks");
        run.took
    };
    assert!(took(100) <= took(4) + 5 * Policy::TUNNELLED.patience);
}

#[test]
fn a_download_that_ran_out_of_time_does_not_leave_the_next_the_same_dead_fallbacks() {
    for seed in 0..10 {
        let mut net = behind_a_proxy_with_dead_fallbacks(160);
        net.conducts[0] = Honest;
        let mut outcomes = (0..10).map(|again| net.cold(10 * seed + again).report.outcome);
        assert!(outcomes.any(|it| it == Outcome::Current), "seed {seed}");
    }
}

#[test]
fn the_last_call_before_the_top_reaches_the_eighth_fallback_past_dead_authorities() {
    for (seed, top_s) in (0..200).zip((4..=20).cycle()) {
        let mut net = Net::of(&[[Silent; 11].as_slice(), &[Honest]].concat());
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..12).collect());
        (net.silent_authorities, net.time_to_top) = (9, Some(top_s * SECOND));
        let took = net.warm(seed).took;
        assert!(took < top_s * SECOND, "seed {seed}, {top_s} s: {took:?}");
    }
}

#[test]
fn the_polls_of_a_client_without_guards_reach_every_fallback() {
    for seed in 0..20 {
        let mut net = Net::without_guards(&[Frozen(99), Frozen(99), Frozen(99), Honest]);
        (net.listed, net.fallbacks) = (Vec::new(), (0..4).collect());
        let mut polls = [0, 2].into_iter().map(|skip| {
            net.witnesses = Witnesses { skip, count: 2 };
            net.warm(seed).report.outcome
        });
        assert!(polls.any(|it| it == Outcome::Current), "seed {seed}");
    }
}

/// Fallbacks 10 and 11 lag, 12 and 13 are down, and the authorities have the list.
#[tokio::test(start_paused = true)]
async fn a_running_client_gets_past_two_fallbacks_that_lag_and_two_that_are_down() {
    // One that has no list can't wait for the next period's check.
    for (lagging, holds_it, patience) in [(90, false, PERIOD / 4), (99, true, PERIOD * 5 / 4)] {
        let stage = Stage::new(PERIOD, 10..14);
        let [old, new] = [lagging, 100].map(|period| stage.list(period, &[], 0..9));
        stage.serve(10..12, &holding(&[&old]), NO_QUEUE);
        stage.serve(AUTHORITY..AUTHORITY + 9, &holding(&[&old, &new]), NO_QUEUE);
        let clients = Vec::from_iter((0..30).map(|_| match holds_it {
            true => stage.client().holding(old.clone()).build().unwrap(),
            false => stage.client().build().unwrap(),
        }));
        let tasks = Vec::from_iter(clients.iter().map(|it| tokio::spawn(it.clone().follow())));
        tokio::time::sleep(patience).await;
        tasks.iter().for_each(|task| task.abort());
        let periods = Vec::from_iter(clients.iter().map(|it| it.newest_period().map(|it| it.0)));
        assert_eq!(periods, [Some(100); 30]);
    }
}

const NAMED: &str = "http://cache.test:1000";

/// The one fallback is cache 0, which the file gives by name, and knows by its identity or its key.
fn with_a_named_fallback(by_identity: bool) -> Stage {
    Stage::with(HOUR, 0..0, |file| {
        file.fallbacks = vec![NAMED.into()];
        let (name, known) = match by_identity {
            true => (
                NetworkFile::identity_name(NAMED),
                cache(0, true).profile.identity,
            ),
            false => (NAMED.into(), key(0).public()),
        };
        file.sealing_keys.insert(name, known);
    })
}

#[tokio::test(start_paused = true)]
async fn a_named_fallback_does_not_confirm_its_own_stale_list() {
    for by_identity in [true, false] {
        let stage = with_a_named_fallback(by_identity);
        let [old, stale] = [97, 99].map(|period| stage.list(period, &[cache(0, true)], 0..9));
        stage.serve(0..1, &holding(&[&old, &stale]), NO_QUEUE);
        stage.name(0, NAMED);
        let client = stage.client().holding(old).build().unwrap();
        let refresh = client.refresh().await.unwrap();
        assert_eq!(refresh.report.stale_answers(), 2);
        assert!(!refresh.report.corroborated);
    }
}

#[tokio::test(start_paused = true)]
async fn a_named_fallback_does_not_lift_the_size_limit_by_itself() {
    let stage = with_a_named_fallback(true);
    let list = stage.list(99, &[cache(0, true), cache(1, true)], 0..9);
    let caches = Caches::new(&stage.test.network, Some(list.lean().body()));
    let mut limit = SizeLimit::new(&caches, 0);
    let usual = limit.text_bytes();
    limit.handle_claim(&caches, &address(0).into(), 9_000_000);
    limit.handle_claim(&caches, &NAMED.parse().unwrap(), 9_000_000);
    assert_eq!(limit.text_bytes(), usual);
    limit.handle_claim(&caches, &address(1).into(), 9_000_000);
    assert!(limit.text_bytes() > usual);
}

/// As nginx does with a snapshot that it may not store, the hinted cache ignores ranges.
#[tokio::test(start_paused = true)]
async fn a_hinted_cache_that_sends_the_whole_snapshot_for_a_range_is_not_blamed() {
    let stage = Stage::new(HOUR, 10..11);
    let snapshot = holding(&[&stage.list(100, &[], 0..6000)])(0).1.unwrap();
    let mut outline = Outline::of(100, &snapshot);
    outline.hints = vec![Hint {
        address: address(0),
        second: None,
        key: None,
    }];
    for number in [0, 10] {
        let (snapshot, outline) = (snapshot.clone(), outline.clone());
        stage.put(number, move |mut call| {
            let (snapshot, kind) = (snapshot.clone(), AnswerKind::Outline(outline.clone()));
            async move {
                if let Ok(opened) = key(number).open(&call.body) {
                    let reply = opened.reply(&Answer { now_s: 0, kind }, &[]);
                    return call.reply(200, "", &reply).await;
                }
                let Some(range) = call.range().filter(|_| number == 10) else {
                    return call.reply(200, &period_header(100), &snapshot).await;
                };
                let headers = range_headers(100, &range, snapshot.len());
                call.reply(206, &headers, &snapshot[range]).await
            }
        });
    }
    let refresh = stage.client().build().unwrap().refresh().await.unwrap();
    assert!(stage.requests.lock().unwrap().iter().any(|it| it.0 == 0));
    assert!(refresh.report.faults.is_empty(), "{:?}", refresh.report);
}

/// Its answer comes, and its blocks never do, as on a link that is too slow.
#[tokio::test(start_paused = true)]
async fn the_network_file_is_not_blamed_for_a_server_that_answers_and_is_too_slow() {
    let stage = Stage::new(HOUR, 10..11);
    stage.put(10, |mut call| async move {
        let Ok(opened) = key(10).open(&call.body) else {
            return std::future::pending().await;
        };
        let kind = AnswerKind::Outline(Outline::of_parts(100, &[0; 99_000], 0, &[]));
        let reply = opened.reply(&Answer { now_s: 0, kind }, &[]);
        call.reply(200, "", &reply).await
    });
    let refresh = stage.client().build().unwrap().refresh().await;
    let error = refresh.unwrap_err().to_string();
    assert!(!error.contains("no server of this network"), "{error}");
}

/// Such a proxy looks like one that is still building its circuits.
#[test]
#[should_panic(expected = "it failed late")]
fn a_first_fetch_through_a_proxy_that_stalls_fails_within_a_minute() {
    let mut net = behind_a_proxy_with_dead_fallbacks(8);
    net.silent_authorities = 9;
    let took = net.cold(0).took;
    assert!(took < 60 * SECOND, "it failed late: {took:?}");
}

/// There are 50 caches for each fallback, so witnesses take turns. The guards and three of the four fallbacks lag.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "some kept the stale list")]
async fn clients_that_wake_after_the_top_get_past_lagging_witnesses_in_half_a_minute() {
    let stage = Stage::new(HOUR, 300..304);
    let caches = Vec::from_iter((0..200).map(|number| cache(number, true)));
    let [old, new] = [99, 100].map(|period| stage.list(period, &caches, 0..9));
    for lagging in [0..200, 300..303] {
        stage.serve(lagging, &holding(&[&old]), NO_QUEUE);
    }
    stage.serve(303..304, &holding(&[&old, &new]), NO_QUEUE);
    let client = || stage.client().holding(old.clone()).build().unwrap();
    // Each draws its own order of witnesses, and one in two has the good one among its first two.
    let clients = Vec::from_iter((0..60).map(|_| client()));
    let tasks = Vec::from_iter(clients.iter().map(|it| tokio::spawn(it.clone().follow())));
    tokio::time::sleep(30 * SECOND).await;
    tasks.iter().for_each(|task| task.abort());
    let is_stale = |it: &&lanternway_client::Client| it.newest_period() < Some(new.period());
    let stale = clients.iter().filter(is_stale).count();
    assert!(stale == 0, "some kept the stale list: {stale}");
}
