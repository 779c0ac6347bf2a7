//! A relay is dropped, and returns with revisions that begin again. A voiding then brings its former entry back.

use lanternway_format::Profile;
use lanternway_protocol::UploadError;

use super::*;
use crate::{
    order::{batch_of_a_liar, have_stamped},
    reposts::nine_on_version_6,
};

fn nickname(nine: &Nine) -> Option<String> {
    let (newest, relay) = (nine.newest(0), testing::entry(2).id());
    Some(newest.body().find(relay)?.profile.nickname.to_string())
}

/// Only on version 6 can revisions begin again, and only counters do. So there it has the acceptances of release 0.6.
fn upload(nine: &mut Nine, name: &str, revision: u32) {
    let edit = |it: &mut Profile| (it.nickname, it.revision) = (name.parse().unwrap(), revision);
    if nine.newest(0).body().merge_version == 6 {
        let upload = counted(nine.world(), 2, edit);
        let batch = batch_of_a_liar(nine, &[upload]);
        have_stamped(nine, ALL, batch);
    } else {
        nine.receipt(0, &descriptor(nine, 2, edit)).unwrap();
    }
    nine.pass(2);
    assert_eq!(nickname(nine).as_deref(), Some(name));
}

/// The former entry has this revision, and is dropped some 16 documents into the void ones.
fn drop_among_void_periods(nine: &mut Nine, former: u32, periods_ahead: u32) -> Period {
    upload(nine, "former", former);
    nine.pass(7);
    let first = go_ahead(nine, periods_ahead);
    nine.pass(13);
    assert_eq!(nickname(nine), None);
    first
}

fn after_a_voided_return(former: u32, periods_ahead: u32) -> Nine {
    let mut nine = after_a_document();
    let first = drop_among_void_periods(&mut nine, former, periods_ahead);
    for revision in [1, former] {
        let ticket = nine.post(0, &descriptor(&nine, 2, |it| it.revision = revision));
        nine.wait(RESEND);
        let refusal = UploadError::Revision { known: nth(former) };
        assert_eq!(nine.replies[&ticket].clone().err(), Some(refusal));
    }
    upload(&mut nine, "returned", former + 1);
    void_from(&mut nine, first);
    nine.restart_ahead(0);
    next_document(&mut nine, 2);
    nine
}

/// The relay's names in the coming documents, once so many have lost their disks in turn.
fn names_after_losses(mut nine: Nine, losses: usize) -> Vec<String> {
    let mut names = Vec::from_iter((0..55).map(|step| {
        if step < losses {
            nine.wipe(8 - step);
        }
        nine.pass(1);
        nickname(&nine).unwrap_or_default()
    }));
    names.dedup();
    names
}

#[test]
#[ignore = "long"]
fn a_return_whose_drop_was_voided_is_in_the_next_document() {
    for (former, periods_ahead) in [(1, 0), (3, 200)] {
        let nine = after_a_voided_return(former, periods_ahead);
        assert_eq!(nickname(&nine).unwrap(), "returned", "it is late");
        assert_eq!(names_after_losses(nine, 0), ["returned", ""]);
    }
}

#[test]
#[ignore = "long"]
fn it_is_listed_once_though_four_lose_their_disks() {
    let names = names_after_losses(after_a_voided_return(1, 0), 4);
    assert_eq!(names, ["returned", ""]);
}

/// A list of version 6 names nobody who left, so the counter begins again.
fn after_a_voided_return_on_version_6(former: u32, periods_ahead: u32) -> Nine {
    let mut nine = voided_on_version_6(former, periods_ahead);
    next_document(&mut nine, 2);
    nine
}

fn voided_on_version_6(former: u32, periods_ahead: u32) -> Nine {
    let mut nine = nine_on_version_6();
    let first = drop_among_void_periods(&mut nine, former, periods_ahead);
    upload(&mut nine, "returned", 1);
    void_from(&mut nine, first);
    nine.restart_ahead(0);
    nine
}

const LISTED_ONCE: [&str; 4] = ["former", "", "returned", ""];

#[test]
#[ignore = "long"]
fn on_version_6_it_is_listed_once_after_the_former_entry_is_dropped_again() {
    for (former, periods_ahead) in [(1, 0), (3, 200)] {
        let nine = after_a_voided_return_on_version_6(former, periods_ahead);
        assert_eq!(names_after_losses(nine, 0), LISTED_ONCE);
    }
}

#[test]
#[ignore = "long"]
fn on_version_6_it_is_listed_once_though_three_lose_their_disks() {
    let nine = after_a_voided_return_on_version_6(1, 0);
    assert_eq!(names_after_losses(nine, 3), LISTED_ONCE);
}

#[test]
#[ignore = "long"]
fn so_it_is_if_the_list_moves_to_version_7_before_that_drop() {
    let mut nine = voided_on_version_6(3, 200);
    let mut base = (**nine.newest(0).body()).clone();
    base.merge_plan.as_mut().unwrap().next = 7;
    let base = nine.net.sign(base);
    // The test has signed a second document of that period, with everybody's keys.
    nine.excuse(&[Check::OneDocument, Check::NoContradiction]);
    (nine.hosts.iter_mut()).for_each(|it| *it.documents.last_mut().unwrap() = base.clone());
    nine.restart_ahead(0);
    next_document(&mut nine, 2);
    assert!(nine.newest(0).body().left_since().is_some());
    assert_eq!(names_after_losses(nine, 0), LISTED_ONCE);
}

/// A known issue: no peer hands on its note of a voided drop, and a renewal needs six.
#[test]
#[should_panic(expected = "it is lost")]
fn on_version_6_it_is_listed_once_though_four_lose_their_disks() {
    let names = names_after_losses(after_a_voided_return_on_version_6(1, 0), 4);
    assert_eq!(names, LISTED_ONCE, "it is lost");
}
