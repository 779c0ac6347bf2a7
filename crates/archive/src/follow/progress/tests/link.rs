//! Nine sources behind one simulated link, which their replies share.

use super::*;

const STEP: Duration = Duration::from_secs(1);
const STEPS_PER_PERIOD: u32 = 60;
/// A full link's queue and its lost packets put off a reply's first bytes.
const FIRST_BYTES: Duration = Duration::from_secs(3);

struct Download {
    want: Want,
    since: Instant,
    /// For how many periods it still needs the whole link.
    left: f64,
    bytes: usize,
}

/// An archive starts with `backlog` lists and no votes, and runs until period `end`. `size` gives for how many periods
/// a list's votes fill the link. The `liars` are always asked first, answer at once, and trickle for ever.
///
/// Authorities keep votes for `kept` lists. Returns how many periods after their list, or after the start, the votes
/// came, for all but the last ten lists.
fn delays_if_kept(
    kept: u32,
    end: u32,
    backlog: u32,
    liars: usize,
    size: impl Fn(u64) -> f64,
) -> Vec<Option<u32>> {
    delays_with(Lie::Trickle, 1.0, kept, end, backlog, liars, size)
}

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    Trickle,
    /// Worthless bytes come as fast as anyone's, and yet are taken to leave the link free.
    KeepPace,
}

/// The nearest source gets `skew` times as much of the link as the farthest.
fn delays_with(
    lie: Lie,
    skew: f64,
    kept: u32,
    end: u32,
    backlog: u32,
    liars: usize,
    size: impl Fn(u64) -> f64,
) -> Vec<Option<u32>> {
    let weight = |place: usize| skew.powf((place * 4 % 9) as f64 / 8.0);
    let net = network();
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), net.network.clone()).unwrap();
    let mut progress = Progress::new(net.trust(), Vec::new(), TICK);
    let sources = Vec::from_iter(progress.sources());
    let mut downloads = Vec::from_iter(sources.iter().map(|_| None::<Download>));
    let (start, mut parent, mut delays) = (Instant::now(), None, vec![None; end as usize]);
    for period in 1..=end {
        let list = net.sign(net.body(Period(period.into()), parent.as_ref(), Vec::new()));
        store.add(parent.insert(list)).unwrap();
        for step in (0..STEPS_PER_PERIOD).filter(|_| period >= backlog) {
            let now = start + PERIOD * period + STEP * step;
            let is_flowing = |it: &Download| now - it.since >= FIRST_BYTES;
            let flowing =
                (liars..sources.len()).filter(|it| downloads[*it].as_ref().is_some_and(is_flowing));
            let weights = flowing.map(weight).sum::<f64>().max(1.0);
            for (place, (source, slot)) in sources.iter().zip(&mut downloads).enumerate() {
                progress.follow(store.catalog());
                let Some(download) = slot else {
                    let mut due = progress.due(source, now).into_iter();
                    let gap = due.find(|it| {
                        let has_begun = progress.begin(*it, source, now);
                        let is_gone = it.want.period().0 + u64::from(kept) <= period.into();
                        if has_begun && is_gone && place >= liars {
                            progress.note_miss(it.want, source, true, now);
                            return false;
                        }
                        has_begun
                    });
                    *slot = gap.map(|Gap { want, .. }| Download {
                        want,
                        since: now,
                        left: size(want.period().0),
                        bytes: 1,
                    });
                    continue;
                };
                let want @ Want::VotesOf(list) = download.want else {
                    panic!("no list is lacking");
                };
                if want.is_met(&store.catalog()) {
                    progress.note_met(source, false, now);
                } else if place >= liars && !is_flowing(download) {
                    continue;
                } else if !progress.note_bytes(want, source, download.bytes, now) {
                    if !progress.take_call(source, now) {
                        progress.note_miss(want, source, false, now);
                    }
                } else {
                    if place >= liars {
                        download.left -= weight(place) / (weights * f64::from(STEPS_PER_PERIOD));
                    }
                    if place >= liars || lie == Lie::KeepPace {
                        download.bytes += (250_000.0 * weight(place) / weights) as usize;
                    }
                    if download.left > 0.0 {
                        continue;
                    }
                    store.add_votes(list, b"votes").unwrap();
                    progress.note_met(source, true, now);
                    let made = list.period.0 as u32;
                    delays[made as usize - 1] = Some(period - made.max(backlog));
                }
                *slot = None;
            }
        }
    }
    delays[..end as usize - 10].to_vec()
}

fn delays(backlog: u32, liars: usize, size: impl Fn(u64) -> f64) -> Vec<Option<u32>> {
    delays_if_kept(HISTORY_DOCUMENTS as u32, 100, backlog, liars, size)
}

#[track_caller]
fn assert_within(periods: u32, delays: &[Option<u32>]) {
    let is_in_time = |delay: &Option<u32>| delay.is_some_and(|it| it <= periods);
    assert!(delays.iter().all(is_in_time), "{delays:?}");
}

#[test]
fn a_link_with_a_tenth_to_spare_keeps_up() {
    assert_within(1, &delays(1, 0, |_| 0.9));
}

#[test]
fn votes_that_fill_the_link_for_five_periods_come_and_cost_no_others() {
    let delays = delays(1, 0, |period| if period == 1 { 5.0 } else { 0.2 });
    assert_within(12, &delays);
    assert_within(1, &delays[1..]);
    assert_within(0, &delays[20..]);
}

#[test]
fn votes_that_fill_a_busy_link_for_twelve_periods_make_none_expire() {
    let delays = delays(1, 0, |period| if period == 1 { 12.0 } else { 0.5 });
    assert_within(47, &delays[1..]);
    assert!(delays[0].is_some());
}

#[test]
fn a_slow_link_catches_up_on_votes_that_are_about_to_expire() {
    // The oldest are asked for at once, and a reply that has begun outlasts their end.
    let delays = delays(46, 0, |_| 0.4);
    assert_within(24, &delays);
    assert_within(0, &delays[85..]);
}

#[test]
fn two_liars_who_are_asked_first_delay_votes_by_under_five_periods() {
    assert_within(4, &delays(1, 2, |_| 0.01));
    assert_within(4, &delays(48, 2, |_| 0.01));
}

#[test]
fn two_liars_make_no_votes_expire_on_a_link_with_a_tenth_to_spare() {
    assert_within(24, &delays(1, 2, |_| 0.9)[..75]);
}

#[test]
fn a_liar_makes_no_votes_expire_while_a_slow_link_catches_up() {
    assert!(
        !delays(46, 1, |_| 0.4).contains(&None),
        "votes have expired"
    );
    assert!(!delays_if_kept(48, 100, 46, 1, |_| 0.4).contains(&None));
}

/// Which of the first 330 lists' votes an archive never gets, if it starts a week behind.
fn lost_by_a_new_archive(liars: usize, load: f64) -> Vec<usize> {
    let delays = delays_if_kept(HISTORY_DOCUMENTS as u32, 500, 168, liars, |_| load);
    Vec::from_iter((1..=330).filter(|period| delays[period - 1].is_none()))
}

#[test]
#[ignore = "long"]
fn a_new_archive_on_a_slow_link_gets_all_votes_that_were_still_kept_when_it_began() {
    for load in [0.4, 0.9] {
        assert_eq!(lost_by_a_new_archive(0, load), [0; 0]);
    }
}

#[track_caller]
fn assert_none_expire_on_an_uneven_link(skew: f64, load: f64) {
    // It runs on until the slowest of those downloads have ended.
    let kept = HISTORY_DOCUMENTS as u32;
    let delays = delays_with(Lie::Trickle, skew, kept, 600, 168, 0, |_| load);
    let lost = Vec::from_iter((1..=250).filter(|period| delays[period - 1].is_none()));
    assert!(lost.is_empty(), "votes have expired: {lost:?}");
}

#[test]
#[ignore = "long"]
fn sources_that_are_always_slow_cost_a_new_archive_no_votes() {
    assert_none_expire_on_an_uneven_link(10.0, 0.98);
    assert_none_expire_on_an_uneven_link(20.0, 0.95);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "votes have expired")]
fn a_very_slow_source_costs_a_new_archive_no_votes_with_a_fiftieth_to_spare() {
    assert_none_expire_on_an_uneven_link(20.0, 0.98);
}

#[test]
#[ignore = "long"]
fn two_liars_hardly_delay_it_on_a_link_with_a_tenth_to_spare() {
    let delays = delays_if_kept(HISTORY_DOCUMENTS as u32, 500, 168, 2, |_| 0.9);
    // Each list's votes wait for what the link needs for all up to them, and at most ten periods more.
    for period in 1..=330_u32 {
        let needed = period * 9 / 10 - period.saturating_sub(168);
        assert_within(needed + 10, &delays[period as usize - 1..][..1]);
    }
}

#[test]
#[ignore = "long"]
fn a_liar_costs_a_new_archive_on_a_slow_link_not_even_the_oldest_votes() {
    for (liars, load) in [(1, 0.4), (2, 0.9), (1, 0.98)] {
        assert_eq!(lost_by_a_new_archive(liars, load), [0; 0]);
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "votes have expired")]
fn a_liar_that_keeps_pace_costs_a_new_archive_not_even_the_oldest_votes() {
    let delays = delays_with(
        Lie::KeepPace,
        1.0,
        HISTORY_DOCUMENTS as u32,
        190,
        168,
        1,
        |_| 0.4,
    );
    assert!(delays[0].is_some(), "votes have expired");
}
