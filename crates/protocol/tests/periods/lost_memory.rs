//! Final documents outlast a lost disk and a hand-over.

use crate::{
    check::{Fault, play},
    play::*,
};

// A newcomer knows nothing of what its leaver voted on.

/// No disk is lost. Seats 4 to 6 are cut off while five documents name a hand-over of seat 3, and four show a
/// retirement. The liars then let it be released. Seats 0 to 2 are cut off, and the newcomer comes up.
fn newcomer_among_three(more: &str) -> String {
    format!(
        "0 0 second 0123456; {more}
        1 -20000 second -; 1 -20000 cut 456; 1 -20000 first 0123; 1 -20000 hide 0123ab 128
        1 -20000 handover 01 3; 2 -10000 retire 0 1; 6 -20000 cut 456
        6 -10000 cut 012; 6 -10000 second 456xy; 6 -10000 leak 456xy; 8 -20000 heal -"
    )
}

#[test]
#[ignore = "long"]
fn a_handover_undoes_no_final_document_though_the_leaver_is_cut_off() {
    let script = newcomer_among_three("0 0 brisk -");
    assert_free_of(&[Fault::FinalUndone, Fault::Receipt], &script);
}

#[test]
fn control_it_undoes_none_if_the_newcomer_has_followed_the_old_committee() {
    assert_free_of(
        &[Fault::FinalUndone, Fault::Receipt],
        &newcomer_among_three(""),
    );
}

/// Its peers answer within its first 10 s, and the liars then fall silent.
#[test]
fn a_lost_authority_says_that_it_waits_for_peers_that_answered_too_early() {
    let script = "1 0 down 6; 1 0 wipe 1; 1 5000 heal 6";
    let faults = play(&script.parse().unwrap());
    assert!(faults.contains_key(&Fault::AwaitsPeers), "{faults:?}");
}

// A voter that never saw the document which made its parent final.

fn voter_loses(what: &str) -> String {
    format!(
        "1 -20000 cut 456; 1 -20000 first 0123; 2 -20000 hide 0123 64
        3 0 cut 012; 3 0 first 3456; 3 0 forget ab; 3 0 {what} 3; 5 -20000 heal -"
    )
}

#[test]
fn a_final_document_outlasts_the_disk_of_a_voter_that_never_saw_its_child() {
    assert_free_of(&[Fault::FinalUndone], &voter_loses("wipe"));
}

#[test]
fn control_it_outlasts_that_voters_reboot() {
    assert_free_of(&[Fault::FinalUndone], &voter_loses("reboot"));
}

/// Only seat 3 is shown a document, and it votes on that and loses its disk.
///
/// With a sixth peer it must vote again. It would not if the period of each vote's parent were kept in the key folder.
#[test]
fn a_voter_that_has_lost_the_only_copy_of_its_parent_waits_for_a_sixth_peer_and_votes_again() {
    let faults = |ending| {
        let script = format!(
            "1 -20000 cut 456; 1 -20000 first 0123; 1 -20000 hide 0123 64
            2 0 alone 346; 2 0 first -; 2 0 show 3; 2 20000 wipe 3; {ending}"
        );
        Vec::from_iter(play(&script.parse().unwrap()).into_keys())
    };
    assert_eq!(faults("3 -20000 heal 0"), [Fault::AwaitsPeers]);
    assert_eq!(
        faults("3 -20000 down 0; 6 -20000 down -; 7 -20000 heal 0"),
        []
    );
}
