//! The scanner in virtual time, as the authorities' reader sees its file.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use lanternway_files::config::FileError;
use lanternway_format::{Period, PublicKey, Timestamp};
use lanternway_judge::BandwidthFile;
use lanternway_net::Clock;
use lanternway_scanner::{HookError, Pace, Relay, Scanner};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
/// Enough for five more results of each relay.
const FIVE_TURNS: Duration = Duration::from_secs(61 * 3600);
const PACE: Pace = Pace {
    length: Duration::from_secs(10),
    every: Duration::from_secs(8 * 3600),
    parallel: 4,
};

struct Scene {
    folder: tempfile::TempDir,
    clock: Clock,
    lists: watch::Sender<Vec<Relay>>,
    /// The relay of each run of the hook.
    runs: RefCell<Vec<u32>>,
    has_ipv6: Cell<bool>,
    pace: Pace,
}

impl Scene {
    fn new(relays: u32) -> Self {
        let scene = Self {
            folder: tempfile::tempdir().unwrap(),
            clock: Clock::system(),
            lists: watch::Sender::default(),
            runs: RefCell::default(),
            has_ipv6: Cell::new(true),
            pace: PACE,
        };
        scene.clock.run_from(Timestamp::from_secs(1_800_000_000));
        scene.list(1..=relays);
        scene
    }

    fn list(&self, numbers: impl IntoIterator<Item = u32>) {
        let relay = |number| Relay {
            identity: key(number),
            onion_key: key(number),
            addresses: addresses(number),
            period: Period(1),
        };
        self.lists
            .send_replace(numbers.into_iter().map(relay).collect());
    }

    /// Starts a scanner, and kills it after `time`.
    async fn scan(&self, time: Duration, rate: impl Fn(u32) -> Option<u32>) {
        let running = RefCell::new(HashSet::new());
        let measure = async |relay: &Relay, length| {
            let number = u32::from_be_bytes(*relay.identity.0.first_chunk().unwrap());
            self.runs.borrow_mut().push(number);
            assert!(running.borrow_mut().insert(number), "two share its line");
            assert!(running.borrow().len() <= PACE.parallel);
            let has_route = self.has_ipv6.get() || relay.addresses[0].is_ipv4();
            let rate = rate(number).filter(|_| has_route);
            sleep(rate.map_or(Duration::from_millis(10), |_| length)).await;
            running.borrow_mut().remove(&number);
            rate.ok_or(HookError::Hung {
                remarks: String::new(),
            })
        };
        let mut scanner = self.open().unwrap();
        let Err(_) = timeout(time, scanner.run(self.lists.subscribe(), measure, drop)).await;
    }

    fn open(&self) -> Result<Scanner, FileError> {
        Scanner::open(&self.path(), self.pace, self.clock.clone())
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("bandwidth.txt")
    }

    fn file(&self) -> BandwidthFile {
        let file = BandwidthFile::load(&self.path()).unwrap();
        assert_eq!(file.skipped(), None);
        file
    }

    fn weight(&self, number: u32) -> Option<u32> {
        self.file().get(&key(number))
    }

    fn runs_of(&self, number: u32) -> usize {
        self.runs
            .borrow()
            .iter()
            .filter(|it| **it == number)
            .count()
    }
}

fn key(number: u32) -> PublicKey {
    PublicKey(std::array::from_fn(|index| number.to_be_bytes()[index % 4]))
}

const ONLY_IPV6: u32 = 6000;

/// A relay above [`ONLY_IPV6`] has only such an address, and the others have both.
fn addresses(number: u32) -> Vec<SocketAddr> {
    let both = ["192.0.2.1:1", "[2001:db8::1]:1"].map(|it| it.parse().unwrap());
    both[usize::from(number > ONLY_IPV6)..].into()
}

fn honest(number: u32) -> Option<u32> {
    Some(100 * number)
}

#[tokio::test(start_paused = true)]
async fn no_authority_uses_half_a_first_pass_and_a_restart_goes_on_with_it() {
    let scene = Scene::new(2000);
    scene.scan(45 * MINUTE, honest).await;
    assert!(scene.file().is_empty());
    scene.scan(45 * MINUTE, honest).await;
    let file = scene.file();
    assert!((1..=2000).all(|number| file.get(&key(number)) == honest(number)));
    assert!(scene.runs.borrow().len() <= 2020);
}

#[tokio::test(start_paused = true)]
async fn newcomers_neither_take_the_file_out_of_use_nor_push_ahead() {
    let scene = Scene::new(3);
    scene.scan(MINUTE, honest).await;
    sleep(13 * HOUR).await;
    scene.list(1..=1000);
    scene.scan(MINUTE, |_| Some(900)).await;
    assert_eq!([1, 2, 3].map(|it| scene.weight(it)), [Some(900); 3]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_fails_gets_the_least_weight_and_no_second_trial() {
    let scene = Scene::new(3);
    scene.scan(MINUTE, honest).await;
    scene.list(1..=4);
    let rate = |number| honest(number).filter(|_| number < 3);
    scene.scan(3 * HOUR, rate).await;
    assert_eq!((scene.weight(4), scene.runs_of(4)), (Some(1), 2));
    scene.scan(FIVE_TURNS, rate).await;
    assert_eq!(
        [1, 2, 3].map(|it| scene.weight(it)),
        [100, 200, 1].map(Some)
    );
}

#[tokio::test(start_paused = true)]
async fn three_bad_results_in_five_cost_nothing_and_one_good_one_earns_nothing() {
    let scene = Scene::new(2);
    let rates = [[500, 20, 500, 30, 10], [20, 20, 500, 20, 20]];
    let rate = |number| Some(rates[number as usize - 1][scene.runs_of(number) % 5]);
    scene.scan(FIVE_TURNS, rate).await;
    assert_eq!([1, 2].map(|it| scene.weight(it)), [500, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_broken_hook_costs_no_relay_its_weight_and_lets_the_file_grow_old() {
    let scene = Scene::new(5);
    scene.scan(MINUTE, |_| None).await;
    assert!(!scene.path().exists());
    assert!(scene.runs.borrow().len() <= 6 * PACE.parallel);

    scene.scan(MINUTE, honest).await;
    let before = scene.file();
    sleep(72 * HOUR).await;
    scene.scan(HOUR, |_| None).await;
    assert!(scene.file() == before && !before.is_fresh(scene.clock.now()));
    scene.scan(MINUTE, honest).await;
    assert!(scene.file().is_fresh(scene.clock.now()));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_fails_from_the_start_does_not_hold_up_the_first_pass() {
    let scene = Scene::new(40);
    scene
        .scan(HOUR, |number| honest(number).filter(|_| number == 7))
        .await;
    assert_eq!([6, 7].map(|it| scene.weight(it)), [1, 700].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_leaves_keeps_its_results_for_four_weeks() {
    let scene = Scene::new(2);
    scene.scan(MINUTE, honest).await;
    scene.list([1]);
    scene.scan(27 * 24 * HOUR, honest).await;
    assert_eq!((scene.weight(2), scene.runs_of(2)), (Some(200), 1));
    scene.scan(2 * 24 * HOUR, honest).await;
    assert_eq!(scene.weight(2), None);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_a_year_ahead_does_not_date_the_file() {
    let scene = Scene::new(2);
    scene.scan(MINUTE, honest).await;
    scene.clock.run_from(scene.clock.now() - 365 * 24 * HOUR);
    scene.list([1]);
    scene.scan(13 * HOUR, honest).await;
    assert!(scene.file().is_fresh(scene.clock.now()));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_line_costs_one_measurement_and_another_programs_file_is_left_alone() {
    let scene = Scene::new(2);
    scene.scan(MINUTE, honest).await;
    let text = fs::read_to_string(scene.path()).unwrap();
    let edited = text
        .replace("results=200", "results=")
        .replace('\n', " \r\n");
    fs::write(scene.path(), format!("\u{feff}{edited}")).unwrap();
    scene.scan(MINUTE, honest).await;
    assert_eq!([1, 2].map(|it| scene.runs_of(it)), [1, 2]);

    fs::write(scene.path(), text.replace("=lanternway", "=other")).unwrap();
    assert!(
        scene
            .open()
            .err()
            .unwrap()
            .cause
            .contains("didn't write it")
    );
}

#[test]
fn two_scanners_cannot_keep_one_file() {
    let scene = Scene::new(1);
    let _first = scene.open().unwrap();
    assert!(
        scene
            .open()
            .err()
            .unwrap()
            .cause
            .contains("another scanner")
    );
}

#[tokio::test(start_paused = true)]
async fn after_a_long_stop_no_old_result_counts_and_a_new_first_pass_begins() {
    let scene = Scene::new(40);
    scene.scan(FIVE_TURNS, |_| Some(9000)).await;
    sleep(73 * HOUR).await;
    scene.list(1..=41);
    // Every other relay shows that the line is as it was.
    let rate = |it: u32| Some(if it.is_multiple_of(2) { 8000 } else { 5000 });
    scene.scan(MINUTE, rate).await;
    assert!(scene.file().is_empty());
    scene.scan(2 * MINUTE, rate).await;
    assert!((1..=41).all(|it| scene.weight(it) == rate(it)));
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_up_to_four_weeks_makes_no_slow_line_believed() {
    for (days, weight) in [(4, 5000), (26, 5000), (29, 300)] {
        let scene = after_a_slow_line(0, 5).await;
        sleep(days * 24 * HOUR).await;
        for _ in 0..2 {
            (scene.scan(3 * HOUR, |it| Some(if it == 5 { 100 } else { 300 }))).await;
        }
        let weights = [1, 4, 5].map(|it| scene.weight(it));
        assert_eq!(weights, [weight, weight, 100].map(Some), "{days} days");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_slowed_down_during_a_stop_loses_its_weight_at_once() {
    let scene = after_a_slow_line(0, 5).await;
    sleep(73 * HOUR).await;
    (scene.scan(HOUR, |it| Some(if it == 1 { 300 } else { 5000 }))).await;
    assert_eq!([1, 2].map(|it| scene.weight(it)), [300, 5000].map(Some));
}

#[tokio::test(start_paused = true)]
async fn what_was_held_while_the_hook_was_broken_counts_in_no_new_first_pass() {
    let scene = Scene::new(40);
    scene.scan(HOUR, |_| Some(9000)).await;
    scene.scan(73 * HOUR, |_| None).await;
    scene.scan(MINUTE, |_| Some(6000)).await;
    assert!(scene.file().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_pass_of_over_three_days_completes_the_file_and_keeps_it_whole() {
    let mut scene = Scene::new(10);
    (scene.pace.length, scene.pace.parallel) = (12 * HOUR, 1);
    for _ in 0..2 {
        scene.scan(121 * HOUR, |_| Some(1000)).await;
        assert!((1..=10).all(|it| scene.weight(it) == Some(1000)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_family_of_addresses_costs_no_weight_for_four_weeks() {
    for (lost, kept) in [(1, ONLY_IPV6 + 1), (ONLY_IPV6 + 1, 1)] {
        let mut scene = Scene::new(0);
        scene.pace.length = 10 * MINUTE;
        scene.list([lost, kept]);
        scene.scan(HOUR, honest).await;
        scene.has_ipv6.set(kept != 1);
        let rate = |it| honest(it).filter(|_| it == kept);
        for (days, weight) in [(4, honest(lost)), (23, honest(lost)), (2, None)] {
            scene.scan(days * 24 * HOUR, rate).await;
            assert_eq!(scene.weight(lost), weight);
            assert!(scene.file().is_fresh(scene.clock.now()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_was_lost_during_a_stop() {
    let (scene, relay) = (Scene::new(0), ONLY_IPV6 + 1);
    scene.list([1, 2, relay]);
    scene.scan(HOUR, honest).await;
    sleep(73 * HOUR).await;
    scene.has_ipv6.set(false);
    scene.scan(MINUTE, honest).await;
    assert_eq!(scene.weight(relay), honest(relay));
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_only_ipv6_fails_only_where_ipv6_works() {
    let (scene, relay) = (Scene::new(0), ONLY_IPV6 + 1);
    scene.list([1, 2, relay]);
    scene.has_ipv6.set(false);
    scene.scan(8 * HOUR, honest).await;
    assert_eq!([1, relay].map(|it| scene.weight(it)), [Some(100), None]);
    assert!(scene.runs_of(relay) <= 9);
    scene.has_ipv6.set(true);
    scene
        .scan(MINUTE, |it| honest(it).filter(|_| it != relay))
        .await;
    assert_eq!(scene.weight(relay), Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_slow_line_costs_no_weight_and_a_slow_relay_loses_its_own() {
    let scene = Scene::new(4);
    scene.scan(FIVE_TURNS, |_| Some(5000)).await;
    scene.scan(55 * HOUR, |_| Some(300)).await;
    assert_eq!([1, 2, 3, 4].map(|it| scene.weight(it)), [Some(5000); 4]);
    scene
        .scan(FIVE_TURNS, |it| Some(if it == 1 { 300 } else { 5000 }))
        .await;
    assert_eq!([1, 2].map(|it| scene.weight(it)), [300, 5000].map(Some));
}

#[tokio::test(start_paused = true)]
async fn the_last_failure_of_an_outage_is_no_relays_own() {
    let scene = Scene::new(1);
    scene.scan(MINUTE, honest).await;
    scene.list(1..=2);
    // The line comes back between the newcomer's third run and its witness's.
    let rate = |it| honest(it).filter(|_| scene.runs_of(2) >= 3 + usize::from(it == 2));
    scene.scan(5 * MINUTE, rate).await;
    assert_eq!(scene.weight(2), Some(200));
}

#[tokio::test(start_paused = true)]
async fn a_failure_by_a_list_that_has_been_withdrawn_does_not_count() {
    let scene = Scene::new(1);
    scene.scan(MINUTE, honest).await;
    scene.list(1..=2);
    let rate = |it| {
        honest(it).filter(|_| it == 1).or_else(|| {
            scene.list([1]);
            None
        })
    };
    scene.scan(MINUTE, rate).await;
    assert_eq!((scene.runs_of(2), scene.weight(2)), (2, None));
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_begins_and_ends_within_one_trial_is_no_relays_own() {
    for in_the_fault in [None, Some(10)] {
        let scene = Scene::new(2);
        scene.scan(FIVE_TURNS, |_| Some(5000)).await;
        // Each of its trials begins with such a fault.
        let before = scene.runs_of(1);
        let is_hit = |it| it == 1 && (scene.runs_of(1) - before) % 2 == 1;
        let rate = |it| if is_hit(it) { in_the_fault } else { Some(5000) };
        scene.scan(FIVE_TURNS, rate).await;
        let text = fs::read_to_string(scene.path()).unwrap();
        assert_eq!(text.matches("=5000,5000,5000,5000,5000").count(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_gains_no_weight_by_failing_until_it_is_warned() {
    let scene = Scene::new(2);
    scene.scan(FIVE_TURNS, |_| Some(300)).await;
    let before = scene.runs_of(1);
    let rate = |it| match it {
        1 => Some(9000).filter(|_| (scene.runs_of(1) - before).is_multiple_of(2)),
        _ => Some(300),
    };
    scene.scan(FIVE_TURNS, rate).await;
    assert_eq!(scene.weight(1), Some(300));
}

/// Relays 1 to 4 carry 5,000 and relay 5 carries 100. For so many days, with a restart on each, the line carries 300.
async fn after_a_slow_line(days: u32, relays: u32) -> Scene {
    let scene = Scene::new(relays);
    let capacity = |it| if it == 5 { 100 } else { 5000 };
    scene.scan(FIVE_TURNS, |it| Some(capacity(it))).await;
    for _ in 0..days {
        (scene.scan(24 * HOUR, |it| Some(capacity(it).min(300)))).await;
    }
    scene
}

#[tokio::test(start_paused = true)]
async fn a_line_that_stays_slow_for_weeks_costs_no_weight() {
    for relays in [4, 5] {
        let scene = after_a_slow_line(27, relays).await;
        assert_eq!([1, 2, 3, 4].map(|it| scene.weight(it)), [Some(5000); 4]);
        assert_eq!(scene.file().is_fresh(scene.clock.now()), relays == 5);
        // No old result counts beside a new one.
        scene.scan(2 * HOUR, |_| Some(4000)).await;
        assert_eq!([1, 2, 3, 4].map(|it| scene.weight(it)), [Some(4000); 4]);
    }
}

/// The fastest relays may as well have slowed down together.
#[tokio::test(start_paused = true)]
async fn after_four_weeks_a_slow_line_is_believed() {
    let scene = after_a_slow_line(29, 5).await;
    assert_eq!([1, 2, 3, 4].map(|it| scene.weight(it)), [Some(300); 4]);
}

#[tokio::test(start_paused = true)]
async fn one_failed_trial_costs_no_relay_the_figure_that_is_held_for_it() {
    let scene = after_a_slow_line(4, 5).await;
    let has_failed = Cell::new(false);
    let rate = |it| match it {
        1 => {
            let text = std::fs::read_to_string(scene.path()).unwrap();
            has_failed.set(has_failed.get() || text.contains("results=0"));
            has_failed.get().then_some(300)
        }
        5 => Some(100),
        _ => Some(300),
    };
    scene.scan(FIVE_TURNS, rate).await;
    assert_eq!((has_failed.get(), scene.weight(1)), (true, Some(5000)));
}
