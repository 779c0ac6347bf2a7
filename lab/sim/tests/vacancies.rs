//! Other families' faults in a network with a vacant seat. The checks excuse nothing more for it than for one that is down.

use lanternway_sim::*;

#[track_caller]
fn play(plan: &Plan) -> Counts {
    let report = plan.run(false);
    (report.unwrap_or_else(|failure| panic!("seed {}: {failure}", plan.seed))).counts
}

/// One that is down becomes vacant, or else an honest one that the seed picks.
fn with_vacant_founder(mut plan: Plan) -> Plan {
    let honest = (0..9).filter(|host| !plan.liars.contains(*host));
    let by_lot = honest.cycle().nth(plan.seed as usize);
    let seat = plan.down.iter().next().or(by_lot).unwrap();
    plan.vacant.set(seat, true);
    plan.down.set(seat, true);
    plan
}

/// More seeds are for a search by hand.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(1, |it| it.parse().unwrap())
}

#[test]
#[ignore = "long"]
fn the_promises_hold_beside_a_vacant_seat() {
    let mut counts = Counts::default();
    for family in [Family::TwoLiarsOneDown, Family::Restarts, Family::Receipts] {
        seeds().for_each(|seed| counts.absorb(&play(&with_vacant_founder(family.plan(seed)))));
    }
    for counter in [
        Counter::PeriodsOnTime,
        Counter::Receipts,
        Counter::StartsWithLostDisk,
    ] {
        assert!(counts.get(counter) > 0, "no {counter}");
    }
}

#[test]
#[ignore = "long"]
fn seats_are_vacated_and_filled_under_faults() {
    let mut counts = [Counts::default(), Counts::default()];
    for seed in seeds() {
        let plan = Family::Handovers.plan(seed);
        let first = plan.faults.iter().find_map(|(_, fault)| match *fault {
            Fault::Handover {
                seat, successor, ..
            } if seat != successor => Some([seat, successor]),
            _ => None,
        });
        for (host, counts) in first.into_iter().flatten().zip(&mut counts) {
            let mut plan = plan.clone();
            plan.liars.set(host, false);
            plan.vacant.set(host, true);
            plan.down.set(host, true);
            counts.absorb(&play(&plan));
        }
    }
    assert!((counts.iter()).all(|it| it.get(Counter::HandoversCompleted) > 0));
}

/// Two liars offer the next version, and every honest member gets it.
#[test]
#[ignore = "long"]
fn the_merge_version_moves_past_a_vacant_seat_and_not_past_one_that_is_down() {
    let mut plan = Family::Upgrades.plan(2);
    (plan.faults).retain(|(_, fault)| !matches!(fault, Fault::MergeOrder { .. }));
    assert_eq!(play(&plan).get(Counter::MergeMovesUp), 0);
    assert_eq!(
        play(&with_vacant_founder(plan)).get(Counter::MergeMovesUp),
        1
    );
}
