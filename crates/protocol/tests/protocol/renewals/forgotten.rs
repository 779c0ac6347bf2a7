//! An upload that was listed and dropped stays out once the annex has forgotten it, whenever it claims to be from.

use lanternway_format::{VoidPeriods, revision};
use lanternway_protocol::Input;

use super::*;
use crate::restarts::declare_void;

/// Lists it for as long as an idle entry lasts, and forgets its drop as soon as a flood can bring that about.
fn list_and_forget(rig: &mut Rig, old: &Old) {
    let profile = old.descriptor.profile();
    rig.publish(|body| body.entries = vec![Entry::new(profile.clone())]);
    rig.pass(IDLE - 1);
    rig.publish(|body| {
        (body.entries, body.unknown_annex_lines) = Default::default();
        let (period, entries) = (body.period, vec![(profile.identity.id(), profile.revision)]);
        body.add_left(Period(0), &[Left { period, entries }]);
    });
    let dropped = rig.newest().period();
    rig.pass(167);
    rig.restart();
    rig.publish(|body| {
        body.unknown_annex_lines.clear();
        body.add_left(dropped, &[]);
    });
}

#[test]
#[ignore = "long"]
fn so_it_does_with_the_highest_revision_or_a_date_that_is_ahead() {
    for (revision, ahead) in [(u32::MAX, 0), (1, 100)] {
        let mut rig = Rig::new();
        move_to_version_7(&mut rig);
        let descriptor = rig.descriptor(1, |it| {
            (it.profile.revision, it.published) = (revision, it.published + ahead * PERIOD);
        });
        let old = certified(&rig, descriptor);
        stamp(&mut rig, &old);
        list_and_forget(&mut rig, &old);
        assert!(!posts(&mut rig, &old) && !renews(&mut rig, &old));
    }
}

/// It stamps an upload beside a document 500 periods ahead. That is voided, and the list may say when.
fn from_a_void_period(is_recorded: bool) -> (Rig, Old) {
    let mut rig = Rig::new();
    move_to_version_7(&mut rig);
    let (last_true, future) = (rig.newest().clone(), Period(START + 500));
    let time = rig.schedule().valid_after(future);
    let descriptor = rig.descriptor(1, |it| {
        (it.profile.revision, it.published) = (revision::at(time), time);
    });
    let mut batch = rig.batch(std::slice::from_ref(&descriptor));
    batch.header.period = future;
    if !is_recorded {
        batch.header.height = batch.header.height.after(100);
    }
    let certificate = rig.certify_signed(batch);
    let reserved = lanternway_format::binary::seal(&(future, rig.height(), &certificate));
    (rig.stored).insert((Disk, "reserve-void".into()), reserved.into());
    let void = rig.net.sign_by(rig.child(future), 1..=6);
    rig.give(Input::Document(void)).unwrap();
    declare_void(&mut rig, future);
    rig.newest = Some(last_true);
    rig.restart();
    rig.publish(|body| {
        let (first, last) = (future, future);
        (body.voidings.0).extend(is_recorded.then_some((VoidPeriods { first, last }, body.height)));
    });
    let old = Old {
        descriptor,
        certificate,
    };
    assert_eq!(rig.records(Disk, "certificate-"), 1);
    list_and_forget(&mut rig, &old);
    (rig, old)
}

#[test]
fn a_peer_dates_one_from_void_periods_by_the_lists_record_of_the_voiding() {
    let (mut rig, old) = from_a_void_period(true);
    assert!(!renews(&mut rig, &old));
}

#[test]
fn its_holder_needs_no_such_record() {
    let (mut rig, old) = from_a_void_period(false);
    assert!(!posts(&mut rig, &old));
    assert_eq!(rig.records(Disk, "reserve-"), 0);
}
