//! Which weight an authority votes, and how weights are shared between the hops of a path.

use lanternway_format::{Entry, Flags, Period, PositionWeights, PublicKey, Role, testing};
use lanternway_merge::{QuietVotes, position_totals, position_weights};

/// The votes on one relay, given each one's period, listed weight and measurement.
fn votes<const N: usize>(steps: [(u64, u32, u32); N]) -> [u32; N] {
    let mut quiet = QuietVotes::default();
    steps.map(|(period, listed, measured)| {
        quiet.vote(PublicKey::default(), Period(period), listed, measured)
    })
}

#[test]
fn an_old_measurement_is_voted_only_against_a_weight_that_is_over_a_quarter_off() {
    for (listed, measured, voted) in [
        (400, 500, 400),
        (400, 501, 501),
        (500, 400, 500),
        (501, 400, 400),
    ] {
        assert_eq!(votes([(1, listed, measured)]), [voted]);
    }
}

#[test]
fn a_new_measurement_is_voted_until_the_listed_weight_moves() {
    let steps = [
        (1, 400, 410),
        (2, 400, 420),
        (3, 400, 420),
        (4, 405, 420),
        (5, 415, 430),
    ];
    assert_eq!(votes(steps), [400, 420, 420, 405, 430]);
}

#[test]
fn a_measurement_that_changed_while_it_was_away_is_news_though_the_weight_has_moved() {
    assert_eq!(votes([(1, 400, 410), (3, 405, 420)]), [400, 420]);
    assert_eq!(votes([(1, 400, 410), (3, 405, 410)]), [400, 405]);
}

#[test]
fn a_relay_that_was_not_voted_on_is_forgotten() {
    for (kept, voted) in [(1, 420), (2, 400)] {
        let (mut quiet, relay) = (QuietVotes::default(), PublicKey::default());
        quiet.vote(relay, Period(1), 400, 410);
        quiet.keep_only(Period(kept));
        assert_eq!(quiet.vote(relay, Period(3), 400, 420), voted);
    }
}

/// Guards, exits, relays that are both, and middles.
fn kinds(weights: [u32; 4]) -> impl Iterator<Item = (Flags, u32)> {
    [
        Flags::GUARD,
        Flags::EXIT,
        Flags::GUARD | Flags::EXIT,
        Flags::empty(),
    ]
    .into_iter()
    .zip(weights)
}

#[test]
fn hops_get_equal_weight_and_a_scarce_end_all_that_it_can() {
    for (weights, totals) in [
        ([400, 400, 100, 0], [300, 300, 300]),
        ([700, 50, 50, 100], [400, 400, 100]),
        ([50, 700, 50, 100], [100, 400, 400]),
        ([50, 50, 100, 700], [100, 700, 100]),
        ([2, 1, 0, 2], [1, 3, 1]),
        ([1, 2, 0, 2], [1, 3, 1]),
    ] {
        assert_eq!(position_totals(kinds(weights)), totals);
    }
}

fn shares(weights: [u32; 4]) -> [u16; 4] {
    let relay = |(flags, weight): (Flags, u32)| Entry {
        flags: flags | Flags::RUNNING | Flags::VALID,
        weight,
        ..testing::entry(0)
    };
    let mut entries = Vec::from_iter(kinds(weights).map(relay));
    let (mut cache, mut stopped) = (relay((Flags::empty(), 9000)), relay((Flags::GUARD, 9000)));
    (cache.profile.role, stopped.flags) = (Role::Cache, Flags::GUARD);
    entries.extend([cache, stopped]);
    let PositionWeights {
        guard_as_guard,
        exit_as_exit,
        both_as_guard,
        both_as_exit,
    } = position_weights(&entries);
    [guard_as_guard, exit_as_exit, both_as_guard, both_as_exit]
}

#[test]
fn shares_follow_from_the_usable_relays_alone() {
    assert_eq!(shares([600, 200, 100, 0]), [5000, 10_000, 0, 10_000]);
    assert_eq!(shares([100, 200, 400, 200]), [10_000, 10_000, 5000, 2500]);
    assert_eq!(shares([0; 4]), [6666, 6666, 3333, 3333]);
}
