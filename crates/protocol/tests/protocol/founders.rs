//! Receipts from before the first document, when a founder can't know that it has run before.

use lanternway_format::testing;

use crate::{
    relays::*,
    rig::{twins::Nine, *},
};

fn start_on_a_new_host(nine: &mut Nine, host: usize) {
    nine.hosts[host].stored.clear();
    nine.wipe(host);
}

/// So many founders are up, and no round is about to open. Returns whether they give a receipt.
fn upload_to_founders(up: usize) -> (Nine, bool) {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[&ALL[..up]]);
    nine.wait(millis(5000));
    let has_receipt = nine.receipt(3, &retirement(&nine, 1)).is_some();
    assert!(nine.hosts[3].documents.is_empty());
    (nine, has_receipt)
}

fn is_in_first_document(nine: &Nine, host: usize) -> bool {
    let retired = &nine.hosts[host].documents[0].body().retired;
    retired.contains_key(&testing::entry(1).id())
}

#[test]
fn three_founders_on_new_hosts_break_no_receipt() {
    for up in [6, 7] {
        let (mut nine, has_receipt) = upload_to_founders(up);
        nine.split(&[&[0, 1, 2, 6, 7, 8]]);
        (0..3).for_each(|host| start_on_a_new_host(&mut nine, host));
        nine.pass(2);
        assert!(
            !has_receipt || is_in_first_document(&nine, 8),
            "the first document lacks the upload"
        );
        assert_eq!(has_receipt, up == 7);
    }
}

#[test]
fn six_founders_list_an_early_upload_and_give_receipts_from_their_first_document() {
    let (mut nine, _) = upload_to_founders(6);
    nine.wait_for_document();
    assert!(is_in_first_document(&nine, 0));
    assert!(nine.receipt(3, &retirement(&nine, 2)).is_some());
}

/// A known issue: these six see just what they would if the other three had never started.
#[test]
#[should_panic(expected = "they found the network again without the upload")]
fn three_founders_on_new_hosts_beside_three_that_never_started_break_no_receipt() {
    let (mut nine, _) = upload_to_founders(6);
    nine.wait_for_document();
    let first = nine.hosts[3].documents[0].body().period;
    assert!(nine.receipt(3, &retirement(&nine, 2)).is_some());
    nine.split(&[&[0, 1, 2, 6, 7, 8]]);
    (0..3).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.pass(2);
    let mut bodies = nine.hosts[8].documents.iter().map(|it| it.body());
    assert!(
        bodies.all(|it| it.period <= first || it.retired.contains_key(&testing::entry(2).id())),
        "they found the network again without the upload"
    );
}
