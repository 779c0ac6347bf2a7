use lanternway_format::testing::TestNetwork;

use super::*;
use crate::Store;

const PERIOD: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_secs(8);

/// An archive with the lists of periods 1 to 60 and no votes, and its sources.
fn without_votes() -> (Progress, Vec<Endpoint>) {
    let net = TestNetwork::with(system_time() - PERIOD * 60, PERIOD, |file| {
        for (member, port) in file.authorities.iter_mut().zip(1..) {
            member.url = format!("http://127.0.0.1:{port}");
        }
    });
    let folder = tempfile::tempdir().unwrap();
    let (store, mut parent) = (
        Store::open(folder.path(), net.network.clone()).unwrap(),
        None,
    );
    for period in 1..=60 {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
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
    let ((mut progress, sources), now) = (without_votes(), Instant::now());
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
    assert!(due(&sources[0], now).eq((13..=60).chain((1..=12).rev())));
    assert_eq!(due(&sources[1], now).count(), 0);
    assert!(due(&sources[1], now + PERIOD).eq(13..=60));
}

#[test]
fn slow_sources_hold_up_others_once_and_briefly() {
    let ((mut progress, sources), now) = (without_votes(), Instant::now());
    let gap = progress.gaps[0];
    let begun =
        [0, 0, 1, 1].map(|quarters| progress.begin(gap, &sources[0], now + TICK / 4 * quarters));
    assert_eq!(begun, [true, false, true, true]);
}

#[test]
fn votes_are_overdue_until_a_quorum_has_denied_having_them() {
    let ((mut progress, sources), now) = (without_votes(), Instant::now());
    for source in &sources {
        miss_all(&mut progress, source, false, now);
    }
    for source in &sources[..6] {
        assert_eq!(progress.overdue().count(), 47);
        miss_all(&mut progress, source, true, now);
    }
    assert_eq!(progress.overdue().count(), 0);
}

#[test]
fn a_head_start_lasts_while_bytes_come_and_for_a_quarter_of_the_time_left_at_most() {
    let ((mut progress, sources), start) = (without_votes(), Instant::now());
    let gap = progress.gaps[8];
    assert!(gap.lists_left == Some(8) && progress.begin(gap, &sources[0], start));
    let joined = (0..999).map(Duration::from_secs).find(|after| {
        progress.note_bytes(gap.want, &sources[0], start + *after);
        progress.begin(gap, &sources[1], start + *after)
    });
    assert_eq!(joined, Some(2 * PERIOD));
}
