use lanternway_format::{VoidPeriods, testing::TestNetwork};

use super::*;
use crate::Store;

mod link;

const PERIOD: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_secs(8);

fn network() -> TestNetwork {
    TestNetwork::with(system_time() - PERIOD * 60, PERIOD, |file| {
        for (member, port) in file.authorities.iter_mut().zip(1..) {
            member.url = format!("http://127.0.0.1:{port}");
        }
    })
}

/// An archive with the lists of periods 1 to 48 and no votes, so that the first's are just due, and its sources.
fn without_votes() -> (Progress, Vec<Endpoint>) {
    with_votes_of(48, None)
}

/// The same for so many lists, and perhaps the votes of one.
fn with_votes_of(lists: u64, held: Option<u64>) -> (Progress, Vec<Endpoint>) {
    let net = network();
    let folder = tempfile::tempdir().unwrap();
    let (store, mut parent) = (
        Store::open(folder.path(), net.network.clone()).unwrap(),
        None,
    );
    for period in 1..=lists {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
        if held == Some(period) {
            store.add_votes(list.id(), b"votes").unwrap();
        }
        store.add(parent.insert(list)).unwrap();
    }
    let mut progress = Progress::new(net.trust(), Vec::new(), TICK);
    progress.follow(store.catalog());
    let sources = Vec::from_iter(progress.sources());
    (progress, sources)
}

fn miss_all(progress: &mut Progress, source: &Endpoint, is_denial: bool, now: Instant) {
    for gap in progress.gaps.clone() {
        progress.begin(gap, source, now);
        progress.note_miss(gap.want, source, is_denial, now);
    }
}

#[test]
fn votes_that_expire_first_are_asked_for_first_however_often_that_has_failed() {
    let ((mut progress, sources), now) = (with_votes_of(180, None), Instant::now());
    for _ in 0..20 {
        miss_all(&mut progress, &sources[0], false, now);
        miss_all(&mut progress, &sources[1], true, now);
    }
    let due = |source, at| {
        progress
            .due(source, at)
            .into_iter()
            .map(|gap| gap.want.period().0)
    };
    assert!(due(&sources[0], now).eq((13..=180).chain((1..=12).rev())));
    assert_eq!(due(&sources[1], now).count(), 0);
    assert!(due(&sources[1], now + PERIOD).eq(13..=180));
}

#[test]
fn after_a_long_stop_all_votes_that_are_still_kept_come_first_and_the_oldest_before_the_rest() {
    let (progress, _) = with_votes_of(180, Some(5));
    let periods = progress.gaps.iter().map(|gap| gap.want.period().0);
    assert!(periods.eq((13..=180).chain((6..=12).rev()).chain((1..=4).rev())));
    assert_eq!(progress.overdue().count(), 167);
}

#[test]
fn slow_sources_hold_up_others_once_and_briefly() {
    let ((mut progress, sources), now) = (without_votes(), Instant::now());
    let gap = progress.gaps[0];
    let begun = [(0, 0), (1, 0), (1, 1), (2, 1)]
        .map(|(source, quarters)| progress.begin(gap, &sources[source], now + TICK / 4 * quarters));
    assert_eq!(begun, [true, false, true, true]);
}

#[test]
fn votes_are_overdue_until_a_quorum_has_denied_having_them() {
    let ((mut progress, sources), now) = (with_votes_of(60, None), Instant::now());
    for source in &sources {
        miss_all(&mut progress, source, false, now);
    }
    for source in &sources[..6] {
        assert_eq!(progress.overdue().count(), 59);
        miss_all(&mut progress, source, true, now);
    }
    assert_eq!(progress.overdue().count(), 0);
}

#[test]
fn sources_join_a_sender_one_at_a_time_and_the_sixth_before_the_votes_expire() {
    let ((mut progress, sources), start) = (without_votes(), Instant::now());
    let gap = progress.gaps[8];
    assert_eq!(gap.lists_left, Some(8));
    let joined = sources[..6].iter().enumerate().map(|(place, source)| {
        (0..8 * PERIOD.as_secs()).find(|after| {
            let now = start + Duration::from_secs(*after);
            assert!((sources[..place].iter()).all(|it| progress.note_bytes(gap.want, it, 1, now)));
            progress.begin(gap, source, now) && progress.note_bytes(gap.want, source, 1, now)
        })
    });
    assert_eq!(Vec::from_iter(joined), [0, 15, 45, 105, 225, 465].map(Some));
}

#[test]
fn a_fallback_that_sends_holds_up_only_fallbacks() {
    let ((mut progress, sources), now) = (without_votes(), Instant::now());
    let [one, other] = [21, 22].map(|port| format!("http://127.0.0.1:{port}").parse().unwrap());
    let gap = progress.gaps[8];
    let sends = [&one, &other, &sources[0]]
        .map(|it| progress.begin(gap, it, now) && progress.note_bytes(gap.want, it, 1, now));
    assert_eq!(sends, [true, false, true]);
}

#[test]
fn of_all_that_were_asked_only_the_first_to_answer_goes_on() {
    let ((mut progress, sources), start) = (without_votes(), Instant::now());
    progress.begin(progress.gaps[0], &sources[0], start);
    let (gap, asked) = (progress.gaps[40], start + PERIOD);
    progress.note_met(&sources[0], true, asked);
    assert!(progress.begin(gap, &sources[0], asked));
    assert!((sources[1..].iter()).all(|it| progress.begin(gap, it, asked + TICK)));
    let going_on = (sources.iter()).filter(|it| progress.note_bytes(gap.want, it, 1, asked + TICK));
    assert!(going_on.eq(&sources[..1]));
}

#[test]
fn a_liar_that_sends_as_fast_as_anyone_keeps_nobody_out_for_half_the_time_left() {
    let ((mut progress, sources), start) = (without_votes(), Instant::now());
    let (gap, liar, honest) = (progress.gaps[32], &sources[0], &sources[1]);
    assert!(gap.lists_left == Some(32) && progress.begin(gap, liar, start));
    let mut joined = None;
    for second in 0..32 * 60 {
        let now = start + Duration::from_secs(second as u64);
        assert!(progress.note_bytes(gap.want, liar, second, now));
        joined = joined.or_else(|| progress.begin(gap, honest, now).then_some(second));
        if joined.is_some_and(|it| !progress.note_bytes(gap.want, honest, second - it, now)) {
            progress.note_miss(gap.want, honest, false, now);
            joined = None;
        }
    }
    assert!(joined.is_some_and(|it| it <= 15 * 60), "{joined:?}");
}

#[test]
fn two_liars_and_three_cut_off_leave_half_the_time_however_long_downloads_took() {
    let ((mut progress, sources), before) = (without_votes(), Instant::now());
    let (gap, start, honest) = (progress.gaps[47], before + PERIOD * 100, &sources[5]);
    progress.begin(progress.gaps[0], honest, before);
    progress.note_met(honest, true, start);
    let mut sending = 0;
    let joined = (0..=24 * 60).find(|second| {
        let now = start + Duration::from_secs(*second);
        for liar in &sources[..sending.min(2)] {
            assert!(progress.note_bytes(gap.want, liar, 1, now));
        }
        let next = &sources[sending];
        sending += usize::from(
            progress.begin(gap, next, now) && progress.note_bytes(gap.want, next, 1, now),
        );
        sending == 6
    });
    assert!(joined.is_some(), "only {sending} have joined");
}

#[test]
fn a_stall_is_no_sign_of_a_slow_link() {
    let ((mut progress, sources), start) = (without_votes(), Instant::now());
    let (gap, source) = (progress.gaps[0], &sources[0]);
    assert!(
        progress.begin(gap, source, start)
            && progress.note_bytes(gap.want, source, 1, start + TICK)
    );
    progress.note_miss(gap.want, source, false, start + 3 * PERIOD);
    assert_eq!(progress.turns.usual_time(source), 2 * TICK);
}

#[test]
fn a_source_that_is_down_keeps_no_search_open_until_it_answers_again() {
    let ((mut progress, sources), now) = (with_votes_of(60, None), Instant::now());
    for source in &sources[1..] {
        miss_all(&mut progress, source, true, now);
    }
    let overdue = [false, false, false, true]
        .into_iter()
        .zip(progress.gaps.clone());
    let overdue = overdue.map(|(is_denial, gap)| {
        progress.note_miss(gap.want, &sources[0], is_denial, now);
        progress.overdue().count()
    });
    assert_eq!(Vec::from_iter(overdue), [58, 57, 0, 55]);
}

#[test]
fn each_source_is_asked_for_a_passed_over_list_before_any_votes_until_it_denies_having_one() {
    let (net, folder) = (network(), tempfile::tempdir().unwrap());
    let store = Store::open(folder.path(), net.network.clone()).unwrap();
    let mut parent = None;
    for period in (1..=160).filter(|it| *it != 30) {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
        store.add(parent.insert(list)).unwrap();
    }
    let mut progress = Progress::new(net.trust(), Vec::new(), TICK);
    progress.follow(store.catalog());
    let (source, now) = (progress.sources().pop_first().unwrap(), Instant::now());
    let is_first = [false, true, true].map(|is_denial| {
        let first = progress.due(&source, now + 10 * PERIOD)[0].want;
        miss_all(&mut progress, &source, is_denial, now);
        first == Want::Skipped(Period(30))
    });
    assert_eq!(is_first, [true, true, false]);
}

#[test]
fn an_archive_that_has_missed_the_undoing_of_a_voiding_takes_the_true_lists() {
    let net = network();
    let mut voiding = net.body(Period(57), None, Vec::new());
    let (first, last) = (Period(58), Period(9000));
    (voiding.voidings.0).insert(VoidPeriods { first, last }, voiding.height);
    let held = net.sign(voiding);
    let missed = net.sign(net.body(Period(59), Some(&held), Vec::new()));
    let mut progress = Progress::new(net.trust(), Vec::new(), TICK);
    progress.learn(Some(&held));
    let later = net.body(Period(60), Some(&missed), Vec::new());
    assert!(!progress.trust.voids(&later));
}
