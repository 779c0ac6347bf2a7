//! Lists that have expired or are void, though the clock or the network file doesn't say so.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use lanternway_client::{Builder, Client};
use lanternway_format::testing::entry;
use lanternway_format::{Document, Height, Network, Period, Timestamp, VoidPeriods};
use tokio::time::sleep;

use crate::scripted::*;

const GUARD: std::ops::Range<u16> = 0..1;
const FALLBACKS: std::ops::Range<u16> = 10..13;
const AUTHORITIES: std::ops::Range<u16> = AUTHORITY..AUTHORITY + 9;

/// A machine whose folder has the list of period 100.
struct Machine {
    stage: Stage,
    folder: tempfile::TempDir,
    hours_ahead: Arc<AtomicI64>,
}

impl Machine {
    fn new() -> Self {
        let machine = Self {
            stage: Stage::new(HOUR, FALLBACKS),
            folder: tempfile::tempdir().unwrap(),
            hours_ahead: Arc::default(),
        };
        machine
            .builder()
            .holding(machine.list(100))
            .build()
            .unwrap();
        machine
    }

    /// The same, switched on in period 107 with the time of its last run.
    async fn with_an_old_clock() -> Self {
        let machine = Self::new();
        sleep(7 * HOUR).await;
        machine.set_clock(-7);
        machine
    }

    fn list(&self, period: u64) -> Document {
        self.stage.list(period, &[cache(0, true)], 0..9)
    }

    fn serve(&self, servers: std::ops::Range<u16>, period: u64) {
        (self.stage).serve(servers, &holding(&[&self.list(period)]), NO_QUEUE);
    }

    fn set_clock(&self, hours_ahead: i64) {
        self.hours_ahead.store(hours_ahead, Relaxed);
    }

    fn builder(&self) -> Builder {
        let (stage, hours) = (self.stage.clone(), self.hours_ahead.clone());
        let clock = move || {
            Timestamp((stage.now().0).saturating_add_signed(hours.load(Relaxed) * 3_600_000))
        };
        let builder = self.stage.client().clock(clock).blocking_on_saves();
        builder.state_dir(self.folder.path())
    }

    fn start(&self) -> Client {
        self.builder().build().unwrap()
    }

    fn asked(&self) -> Vec<u16> {
        Vec::from_iter(self.stage.requests.lock().unwrap().drain(..).map(|it| it.0))
    }
}

fn in_use(client: &Client) -> Option<u64> {
    client.directory().ok().map(|it| it.period().0)
}

#[tokio::test(start_paused = true)]
async fn a_running_client_learns_at_its_start_that_its_list_has_expired() {
    for link_comes_after in [Duration::ZERO, 20 * SECOND] {
        let machine = Machine::with_an_old_clock().await;
        let client = machine.start();
        let following = tokio::spawn(client.clone().follow());
        sleep(link_comes_after).await;
        for servers in [GUARD, FALLBACKS, AUTHORITIES] {
            machine.serve(servers, 107);
        }
        // The pauses double, and are drawn at random.
        sleep(4 * link_comes_after + 2 * SECOND).await;
        assert_ne!(in_use(&client), Some(100));
        assert_eq!(client.newest_period(), Some(Period(107)));
        following.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_right_clock_that_costs_one_question_to_one_guard() {
    let machine = Machine::new();
    for servers in [GUARD, FALLBACKS, AUTHORITIES] {
        machine.serve(servers, 100);
    }
    let _ = tokio::time::timeout(HOUR / 2, machine.start().follow()).await;
    assert_eq!(machine.asked(), [0]);
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_is_cut_off_does_not_keep_a_slow_clock_on_an_expired_list() {
    for authorities in [AUTHORITIES, 0..0] {
        let machine = Machine::with_an_old_clock().await;
        machine.serve(GUARD, 100);
        machine.serve(FALLBACKS, 107);
        machine.serve(authorities, 107);
        let client = machine.start();
        refresh(&client).await;
        assert_ne!(in_use(&client), Some(100));
        assert_eq!(client.newest_period(), Some(Period(107)));
    }
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_a_slow_clock_has_no_list_and_none_after_a_restart() {
    for (authorities, asks_one_server) in [(5, false), (0, false), (5, true)] {
        let machine = Machine::with_an_old_clock().await;
        for servers in [GUARD, FALLBACKS, AUTHORITY..AUTHORITY + authorities] {
            machine.serve(servers, 100);
        }
        let client = match asks_one_server {
            true => machine.builder().only(url(10).parse().unwrap()),
            false => machine.builder(),
        };
        let error = client.build().unwrap().refresh().await.unwrap_err();
        assert!(error.to_string().contains("clock is behind"), "{error}");
        assert_eq!(in_use(&machine.start()), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_expires_on_time_under_a_clock_that_is_an_hour_slow() {
    let machine = Machine::new();
    for servers in [GUARD, FALLBACKS, AUTHORITIES] {
        machine.serve(servers, 100);
    }
    sleep(HOUR).await;
    machine.set_clock(-1);
    let client = machine.start();
    tokio::spawn(client.clone().follow());
    (machine
        .stage
        .sleep_until(machine.stage.top_of(104) - SECOND))
    .await;
    assert_eq!(in_use(&client), Some(100));
    sleep(3 * SECOND).await;
    assert_eq!(in_use(&client), None);
}

#[tokio::test(start_paused = true)]
async fn neither_liars_nor_the_path_take_a_list_away_or_move_the_time() {
    for (authorities, is_forged) in [(AUTHORITIES, false), (0..0, false), (0..0, true)] {
        let stage = Stage::with(HOUR, FALLBACKS, |file| {
            file.sealing_keys.retain(|_, _| !is_forged);
        });
        let list = stage.list(100, &[cache(0, !is_forged)], 0..9);
        let (content, late) = (holding(&[&list]), stage.top_of(110));
        stage.serve(authorities, &content, NO_QUEUE);
        stage.serve(FALLBACKS, &content, NO_QUEUE);
        for number in [0, 10, AUTHORITY] {
            let content = content.clone();
            stage.put(number, move |call| {
                answer(call, number, late, content.clone(), NO_QUEUE)
            });
        }
        if is_forged {
            stage.forge_date(0..13, late);
            stage.forge_date(AUTHORITIES, late);
        }
        let client = stage.client().holding(list).build().unwrap();
        assert_eq!(refresh(&client).await.0, Some(100));
        assert_eq!(client.now(), stage.now());
        // A liar sends the client to the others once a period.
        stage.requests.lock().unwrap().clear();
        refresh(&client).await;
        assert_eq!(stage.requests.lock().unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_set_back_brings_no_expired_list_back_on_one_guards_word() {
    let machine = Machine::new();
    let running = machine.start();
    let kept = running.directory().unwrap();
    sleep(7 * HOUR).await;
    assert_eq!(in_use(&running), None);
    machine.set_clock(-7);
    assert!(kept.document().is_err());
    let content = holding(&[&machine.list(100)]);
    (machine.stage).serve_behind(GUARD, &content, NO_QUEUE, 7 * HOUR);
    running.refresh().await.unwrap_err();
    let error = machine.start().refresh().await.unwrap_err().to_string();
    assert!(error.contains("was seen to have passed"), "{error}");
    machine.serve(FALLBACKS, 107);
    machine.serve(AUTHORITIES, 107);
    let client = machine.start();
    machine.set_clock(0);
    assert_eq!(refresh(&client).await.0, Some(107));
    client.flush().await.unwrap();
    assert!(!machine.folder.path().join("expired").exists());
}

#[tokio::test(start_paused = true)]
async fn a_running_client_has_its_list_again_one_download_after_a_fast_clock_is_set_right() {
    let machine = Machine::new();
    machine.serve(GUARD, 100);
    machine.serve(FALLBACKS, 100);
    let client = machine.start();
    tokio::spawn(client.clone().follow());
    for _ in 0..2 {
        machine.set_clock(24);
        assert_eq!(in_use(&client), None);
        sleep(100 * SECOND).await;
        machine.set_clock(0);
        assert_eq!(in_use(&client), None);
        sleep(2 * SECOND).await;
        assert_eq!(
            (in_use(&client), in_use(&machine.start())),
            (Some(100), Some(100))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_corrected_before_the_first_call_costs_no_list() {
    for hours in [1, 3, 24] {
        let machine = Machine::new();
        sleep(HOUR * 9 / 10).await;
        machine
            .builder()
            .holding(machine.list(101))
            .build()
            .unwrap();
        machine.set_clock(hours);
        let client = machine.start();
        machine.set_clock(0);
        assert_eq!(
            (in_use(&client), in_use(&machine.start())),
            (Some(100), Some(100))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_the_clients_own_calls_void_is_refused_whatever_the_network_file_says() {
    let machine = Machine::new();
    let test = &machine.stage.test;
    let mut body = test.body(Period(101), None, (0..9).map(entry).collect());
    let (first, last) = (Period(110), Period(111));
    body.voidings
        .0
        .insert(VoidPeriods { first, last }, Height(1));
    sleep(HOUR).await;
    let voiding = test.sign(body);
    let running = machine.builder().holding(voiding.clone()).build().unwrap();
    let (restarted, informed) = (machine.start(), machine.start());
    sleep(HOUR).await;
    machine.serve(FALLBACKS, 102);
    assert_eq!(refresh(&informed).await.0, Some(102));
    sleep(8 * HOUR).await;
    machine.serve(FALLBACKS, 110);
    for client in [&running, &restarted] {
        let error = client.refresh().await.unwrap_err().to_string();
        assert!(error.contains("declares period 110 void"), "{error}");
        assert!(client.import(machine.list(110).text()).await.is_err());
    }
    // The operators have undone it, as a later list without the line shows, or one that builds on the list with it.
    assert_eq!(refresh(&informed).await.0, Some(110));
    let child = test.sign(test.body(Period(110), Some(&voiding), (0..9).map(entry).collect()));
    assert!(restarted.import(child.text()).await.unwrap().is_new);
    assert_eq!(in_use(&restarted), Some(110));
    sleep(2 * HOUR).await;
    machine.serve(FALLBACKS, 112);
    assert_eq!(refresh(&running).await.0, Some(112));
}

/// The client holds the list of period 100, which voids the periods from `first` to 9,000, and sleeps until period 120.
/// Gives the period in use once the servers have offered a list of that, which is so much higher.
async fn after_sleeping_into_a_voiding(first: u64, lists_since: u64) -> Option<u64> {
    let stage = Stage::new(HOUR, FALLBACKS);
    let body = |period| (stage.test).body(Period(period), None, (0..9).map(entry).collect());
    let (mut voiding, mut later) = (body(100), body(120));
    let (first, last) = (Period(first), Period(9000));
    (voiding.voidings.0).insert(VoidPeriods { first, last }, voiding.height);
    let mut parent = body(119);
    parent.height = voiding.height.after(lists_since - 1);
    let parent = stage.test.sign(parent);
    (later.parent, later.height) = (Some(parent.id()), voiding.height.after(lists_since));
    let client = stage.client().holding(stage.test.sign(voiding));
    let client = client.build().unwrap();
    stage.sleep_until(stage.top_of(120)).await;
    stage.serve(FALLBACKS, &holding(&[&stage.test.sign(later)]), NO_QUEUE);
    refresh(&client).await.0
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_too_high_for_a_void_one_of_its_period_shows_the_voiding_undone() {
    assert_eq!(after_sleeping_into_a_voiding(115, 20).await, Some(120));
    // One list for each of the six void periods so far.
    assert_eq!(after_sleeping_into_a_voiding(115, 6).await, None);
}

/// Those lists are as high as void ones could be. See `docs/proven-limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the true list is refused")]
async fn a_voiding_of_the_very_next_periods_is_seen_to_be_undone() {
    let in_use = after_sleeping_into_a_voiding(101, 20).await;
    assert_eq!(in_use, Some(120), "the true list is refused");
}

#[tokio::test(start_paused = true)]
async fn a_corrected_clock_has_its_list_though_the_next_is_out_or_a_named_server_is_down() {
    for is_confined in [false, true] {
        let machine = Machine::new();
        machine.set_clock(24);
        assert_eq!(in_use(&machine.start()), None);
        machine.set_clock(0);
        sleep(HOUR * 9 / 10).await;
        machine.serve(GUARD, 101);
        machine.serve(FALLBACKS, 101);
        machine.serve(if is_confined { AUTHORITIES } else { 0..0 }, 101);
        let client = match is_confined {
            true => machine
                .builder()
                .only_from([10, 99].map(|it| url(it).parse().unwrap())),
            false => machine.builder(),
        };
        assert_eq!(refresh(&client.build().unwrap()).await.0, Some(100));
    }
}

#[tokio::test(start_paused = true)]
async fn without_the_authorities_a_running_client_asks_again_when_its_list_is_said_to_expire() {
    let machine = Machine::new();
    machine.serve(GUARD, 100);
    machine.serve(FALLBACKS, 100);
    sleep(4 * HOUR - 300 * SECOND).await;
    let stage = machine.stage.clone();
    let client = machine
        .builder()
        .clock(move || stage.now() - (4 * HOUR - 300 * SECOND));
    let client = client.build().unwrap();
    tokio::spawn(client.clone().follow());
    sleep(290 * SECOND).await;
    assert_eq!(in_use(&client), Some(100));
    sleep(120 * SECOND).await;
    assert_eq!(in_use(&client), None);
}

#[tokio::test(start_paused = true)]
async fn where_witnesses_are_blocked_a_guards_late_time_sends_the_client_to_its_other_guards() {
    let machine = Machine::with_an_old_clock().await;
    machine.serve(GUARD, 107);
    machine.serve(1..2, 101);
    machine.set_clock(-6);
    let list = (machine.stage).list(101, &[cache(0, true), cache(1, true)], 0..9);
    let client = machine.builder().first_choice(url(1).parse().unwrap());
    let client = client.holding(list).build().unwrap();
    refresh(&client).await;
    assert_eq!(client.newest_period(), Some(Period(107)));
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_clock_is_known_to_be_slow_asks_after_a_sleep() {
    let machine = Machine::new();
    machine.serve(GUARD, 100);
    machine.serve(FALLBACKS, 100);
    machine.set_clock(-24);
    let client = machine.start();
    tokio::spawn(client.clone().follow());
    sleep(60 * SECOND).await;
    machine.asked();
    machine.set_clock(-18);
    client.now();
    sleep(2 * SECOND).await;
    assert_eq!(machine.asked(), [0]);
}

#[tokio::test(start_paused = true)]
async fn one_fast_server_of_two_does_not_keep_the_list_from_a_corrected_clock() {
    let machine = Machine::new();
    machine.set_clock(24);
    assert_eq!(in_use(&machine.start()), None);
    machine.set_clock(0);
    machine.serve(10..11, 100);
    machine.serve(AUTHORITIES, 100);
    let (late, content) = (machine.stage.top_of(124), holding(&[&machine.list(100)]));
    (machine.stage).put(11, move |call| {
        answer(call, 11, late, content.clone(), NO_QUEUE)
    });
    let client = machine
        .builder()
        .only_from([10, 11].map(|it| url(it).parse().unwrap()));
    assert_eq!(refresh(&client.build().unwrap()).await.0, Some(100));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_no_use_for_a_map_leaves_the_note_of_its_expiry() {
    let machine = Machine::new();
    let test = &machine.stage.test;
    let mut body = test.body(Period(101), None, (0..9).map(entry).collect());
    lanternway_format::testing::prove_keys(&mut body);
    sleep(HOUR).await;
    machine.builder().holding(test.sign(body)).build().unwrap();
    sleep(7 * HOUR).await;
    assert_eq!(in_use(&machine.start()), None);
    refresh(&machine.builder().whole_lists().build().unwrap()).await;
    machine.set_clock(-7);
    assert_eq!(in_use(&machine.start()), None);
}

#[tokio::test(start_paused = true)]
async fn a_named_server_that_echoes_a_clock_which_was_set_back_revives_no_list() {
    for authorities in [AUTHORITIES, 0..0] {
        let machine = Machine::new();
        sleep(7 * HOUR).await;
        assert_eq!(in_use(&machine.start()), None);
        machine.set_clock(-7);
        machine.serve(authorities, 107);
        let content = holding(&[&machine.list(100)]);
        (machine.stage).serve_behind(10..11, &content, NO_QUEUE, 7 * HOUR);
        let client = machine.builder().only(url(10).parse().unwrap());
        assert_eq!(refresh(&client.build().unwrap()).await.0, None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_expiry_of_a_void_list_bars_no_true_one() {
    let machine = Machine::new();
    let misled = machine.builder().holding(machine.list(300));
    let misled = misled.build().unwrap();
    sleep(6 * HOUR).await;
    assert_eq!(in_use(&misled), None);
    drop(misled);
    let (first, last) = (Period(300), Period(300));
    let mut file = machine.stage.test.network.file().clone();
    file.void.push(VoidPeriods { first, last });
    let time = machine.stage.clone();
    let client = Client::builder(Network::new(file).unwrap()).state_dir(machine.folder.path());
    let client = client.clock(move || time.now()).build().unwrap();
    client.import(machine.list(106).text()).await.unwrap();
    assert_eq!(in_use(&client), Some(106));
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_given_up_counts_as_expired() {
    let machine = Machine::new();
    let client = machine.builder().holding(machine.list(300));
    let client = client.build().unwrap();
    assert!(client.expiry_of(Period(300)) > client.now());
    machine.serve(FALLBACKS, 100);
    machine.serve(AUTHORITIES, 100);
    assert_eq!(refresh(&client).await.0, Some(100));
    assert!(client.expiry_of(Period(300)) < client.now());
    assert!(client.expiry_of(Period(101)) > client.now());
}

#[tokio::test(start_paused = true)]
async fn a_refresh_waits_out_the_seconds_for_which_the_next_list_leaves_it_a_stale_one() {
    let machine = Machine::new();
    (machine
        .stage
        .sleep_until(machine.stage.top_of(103) - 3 * SECOND))
    .await;
    machine.serve(GUARD, 103);
    machine.serve(FALLBACKS, 102);
    let refreshed = machine.start().refresh().await.unwrap();
    assert!(!refreshed.directory.is_stale(), "{refreshed:?}");
}
