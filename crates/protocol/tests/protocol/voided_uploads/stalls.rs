//! Uploads get receipts while two chains stop publication, on top of documents that are then voided.

use lanternway_format::VoidPeriods;
use lanternway_protocol::stamped_after_void;

use super::*;

/// Six documents are followed by six periods without one, and operators void the first so many of those twelve.
/// Returns whether one that then loses its disk recovers an upload from the last. Seats 7 and 8 lie.
fn recovers_an_upload_from_the_stall(voided: u64) -> bool {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    nine.pass(6);
    nine.lose(|_, _, message| matches!(message, Message::Propose(_)));
    nine.pass(6);
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    let upload = descriptor(&nine, 2, |_| {});
    assert!(nine.upload_to(&[0], &upload)[0].is_ok());
    nine.split(&[ALL]);
    let (first, last) = (
        last_true.period().next(),
        Period(last_true.period().0 + voided),
    );
    for holder in [0, 4, 5, 6] {
        let (stored, void) = (&nine.hosts[holder].stored, VoidPeriods { first, last });
        let late = stamped_after_void(stored, &nine.net.network, void).unwrap();
        assert_eq!(
            late.is_some(),
            voided < 12,
            "whether its driver refuses to start"
        );
    }
    nine.void(first, last);
    if voided < 12 {
        nine.excuse(&[Check::ReceiptHonoured]);
    }
    nine.wipe(0);
    nine.lose(|_, _, _| false);
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &last_true));
    nine.split(&[&[0, 1, 2, 3, seven, eight], &[0, 4]]);
    nine.pass(3);
    assert!(nine.newest(0).period() > last_true.period());
    nine.newest(0).body().supersedes(upload.profile())
}

/// `network void --rival-chain` refuses the shorter span, and so does each holder's start.
#[test]
#[ignore = "long"]
fn an_upload_from_a_stall_outlasts_a_lost_disk_only_if_the_stall_is_voided_too() {
    assert_eq!(
        [6, 12].map(recovers_an_upload_from_the_stall),
        [false, true]
    );
}
