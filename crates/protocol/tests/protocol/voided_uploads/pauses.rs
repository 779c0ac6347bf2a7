//! What an earlier voiding adds to the pause in receipts that a later one causes.

use lanternway_format::{Height, Period, VoidPeriods, Voidings};

/// The highest batch of period 500 that passes for a void one. That period was voided at height 100, and thirty
/// from `first` on at the height `since`.
fn highest_doubted(first: u64, since: u64) -> u64 {
    let run = |first, last| VoidPeriods {
        first: Period(first),
        last: Period(last),
    };
    let runs = [(run(500, 500), 100), (run(first, first + 29), since)];
    let voidings = Voidings(runs.map(|(run, since)| (run, Height(since))).into());
    let is_doubted = |it: &u64| voidings.counted_height(Period(500), Height(*it)) < Height(*it);
    (0..1000).rfind(is_doubted).unwrap()
}

#[test]
fn an_earlier_voiding_adds_only_the_documents_that_a_batch_can_rest_on() {
    assert_eq!(highest_doubted(9000, 97), 107, "its periods are later");
    assert_eq!(highest_doubted(400, 70), 107, "the true chain is past it");
    assert_eq!(highest_doubted(400, 97), 134);
    assert_eq!(highest_doubted(400, 100), 137);
}
