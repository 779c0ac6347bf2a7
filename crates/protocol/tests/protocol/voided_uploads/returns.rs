//! A relay is dropped, and returns with its revisions begun again. A voiding then brings its former entry back.

use super::*;

fn nickname(nine: &Nine) -> Option<String> {
    let (newest, relay) = (nine.newest(0), testing::entry(2).id());
    Some(newest.body().find(relay)?.profile.nickname.to_string())
}

fn upload(nine: &mut Nine, name: &str, revision: u32) {
    let upload = descriptor(nine, 2, |it| {
        (it.nickname, it.revision) = (name.parse().unwrap(), revision)
    });
    nine.receipt(0, &upload).unwrap();
    nine.pass(2);
    assert_eq!(nickname(nine).as_deref(), Some(name));
}

/// The former entry has this revision, and is dropped some 16 documents into the void ones.
fn after_a_voided_return(former: u32, periods_ahead: u32) -> Nine {
    let mut nine = after_a_document();
    upload(&mut nine, "former", former);
    nine.pass(7);
    let first = go_ahead(&mut nine, periods_ahead);
    nine.pass(13);
    assert_eq!(nickname(&nine), None);
    upload(&mut nine, "returned", 1);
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

const LISTED_ONCE: [&str; 4] = ["former", "", "returned", ""];

#[test]
fn the_return_is_listed_once_after_the_former_entry_is_dropped_again() {
    for (former, periods_ahead) in [(1, 0), (3, 200)] {
        let nine = after_a_voided_return(former, periods_ahead);
        assert_eq!(names_after_losses(nine, 0), LISTED_ONCE);
    }
}

/// Those three say that it was dropped, and the first renewal gets no answers.
#[test]
fn so_it_is_if_three_have_no_note_of_the_voided_drop() {
    let mut nine = after_a_voided_return(1, 0);
    for host in 6..9 {
        nine.wipe(host);
        nine.pass(1);
    }
    nine.is_lost = |_, _, it| matches!(it, Message::Accept { .. });
    nine.pass(15);
    assert_eq!(nickname(&nine), None);
    nine.is_lost = |_, _, _| false;
    let names = names_after_losses(nine, 0);
    assert_eq!(names.join(" ").trim_start(), "returned ");
}

/// A known issue: no peer hands such a note on, and a renewal needs six.
#[test]
#[should_panic(expected = "it is lost")]
fn a_return_is_listed_though_four_have_no_note_of_the_voided_drop() {
    let names = names_after_losses(after_a_voided_return(1, 0), 4);
    assert_eq!(names, LISTED_ONCE, "it is lost");
}

/// A proven limit of the merge: no vote can replace an entry by a revision that isn't higher.
#[test]
#[should_panic(expected = "it is late")]
fn a_return_whose_drop_was_voided_is_in_the_next_document() {
    let nine = after_a_voided_return(1, 0);
    assert_eq!(nickname(&nine).unwrap(), "returned", "it is late");
}
