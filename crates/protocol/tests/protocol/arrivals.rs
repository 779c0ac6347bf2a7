//! A newcomer that has given the old committee its number before it has its seat.

use lanternway_format::testing;
use lanternway_protocol::StoragePlace::{Disk, Journal};

use crate::{
    memory::{mark_as_copy, newcomers::with_confirmed_newcomer, publish},
    relays::ALL,
    rig::*,
};

const LEAVER: usize = 8;

fn first_round(nine: &Nine, host: usize) -> Option<bytes::Bytes> {
    nine.hosts[host]
        .stored
        .get(&(Journal, "floor".into()))
        .cloned()
}

#[test]
#[ignore = "long"]
fn a_newcomer_believes_its_journal_after_a_restart_unless_another_host_has_had_its_seat() {
    for has_standby in [false, true] {
        let (mut nine, newcomer) = with_confirmed_newcomer();
        let before = first_round(&nine, newcomer);
        nine.stop(newcomer);
        let standby = nine.add(
            testing::signer(&testing::key("newcomer", 0), 2, 0),
            Some(nine.newest(0)),
        );
        let members = Vec::from_iter((0..9).chain(has_standby.then_some(standby)));
        nine.split(&[&members]);
        nine.wait(PERIOD + millis(25_000));
        nine.stop(standby);
        nine.split(&[&[ALL, &[newcomer]].concat()]);
        nine.restart(newcomer);
        nine.wait(millis(5000));
        assert_eq!(first_round(&nine, newcomer) != before, has_standby);
    }
}

/// Seats 5 to 7 are down.
#[test]
#[ignore = "long"]
fn one_that_is_moved_or_wiped_before_it_has_its_seat_still_counts_its_leaver() {
    let mishaps: [fn(&mut lanternway_protocol::Stored); 3] = [
        |stored| stored.retain(|(place, _), _| *place != Disk),
        |stored| {
            stored.retain(|(place, key), _| ![Disk, Journal].contains(place) && key != "marker")
        },
        mark_as_copy,
    ];
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let (mut nine, newcomer) = with_confirmed_newcomer();
        let six = [newcomer, 0, 1, 2, 3, 4];
        nine.split(&[&six, &[newcomer, LEAVER]]);
        mishap(&mut nine.hosts[newcomer].stored);
        nine.hosts[newcomer].documents.clear();
        nine.restart(newcomer);
        nine.wait(millis(30_000));
        assert!(publish(&mut nine, &six), "mishap {number}");
    }
}
