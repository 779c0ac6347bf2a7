//! Caches that start empty spread the list among themselves. Times are virtual.

mod net;
mod world;

use std::time::Duration;

use net::Conduct;
use world::Crowd;

const SECOND: Duration = Duration::from_secs(1);
const CROWD: Crowd = Crowd {
    caches: 150,
    lists: 3,
    bad: (0.0, &[]),
    silent_authorities: 0,
    spread: Duration::ZERO,
    seed: 1,
};
/// Nine authorities have at most eight places each.
const PLACES: f64 = 72.0;

#[test]
fn one_empty_cache_is_fed_once_and_needs_no_round_trip_for_its_history() {
    let (caches, lists) = (1, 13);
    let outcome = Crowd {
        caches,
        lists,
        ..CROWD
    }
    .start();
    // Thirteen lists take 4.5 s of work, and the authority 2 s. Twelve more requests would take over 3 s.
    assert!(
        outcome.percentile(100) < 10 * SECOND,
        "{:?}",
        outcome.opened
    );
    assert!(outcome.snapshots_sent < 1.2 && outcome.scale > 1);
}

#[test]
#[ignore = "long"]
fn authorities_feed_only_a_few_of_a_crowd_whether_it_starts_at_once_or_over_seconds() {
    for spread in [Duration::ZERO, 20 * SECOND] {
        let outcome = Crowd { spread, ..CROWD }.start();
        assert!(
            outcome.snapshots_sent <= PLACES,
            "{}",
            outcome.snapshots_sent
        );
        assert!(
            outcome.percentile(100) < 15 * SECOND,
            "{:?}",
            outcome.opened
        );
    }
}

#[test]
#[ignore = "long"]
fn the_older_history_of_a_crowd_comes_from_caches_too() {
    let outcome = Crowd { lists: 30, ..CROWD }.start();
    assert!(
        outcome.snapshots_sent <= 1.2 * PLACES,
        "{}",
        outcome.snapshots_sent
    );
}

/// Every run checks that each honest cache ends with the true lists.
#[test]
#[ignore = "long"]
fn bad_caches_cost_their_neighbours_only_time() {
    const ALL: [Conduct; 3] = [Conduct::Lying, Conduct::Silent, Conduct::Trickling];
    for bad in [
        (0.3, &ALL[..]),
        (0.95, &ALL[..1]),
        (0.95, &ALL[1..2]),
        (0.95, &ALL[2..]),
    ] {
        let silent_authorities = 3;
        let outcome = Crowd {
            bad,
            silent_authorities,
            ..CROWD
        }
        .start();
        assert!(
            outcome.percentile(100) < 75 * SECOND,
            "{bad:?}: {:?}",
            outcome.opened
        );
    }
}
