//! Nothing displaces an acknowledged upload that was signed before it, since a revision is the authorities' time.

use lanternway_format::{
    Body, DescriptorError, Entry, Period, Profile, Seat, SignedDescriptor, Standing, Timestamp,
    VoidPeriods, revision, testing,
};
use lanternway_protocol::{Input, Message, StoragePlace, UploadError, message::Batch};

use crate::{
    founders::start_on_a_new_host,
    memory::{back_up, restore},
    relays::*,
    rig::*,
    rounds::secs,
};

mod losses;
mod previous_release;
mod twins;

/// Seats 7 and 8 lie. With seat 0, they make a quorum beside seats 1 to 3, and another beside seats 4 to 6.
const NEAR: &[usize] = &[0, 1, 2, 3, 7, 8];

/// These tests sign the present time, so their first list has counters.
fn in_production(body: &mut Body) {
    crate::relays::in_production(body);
    (body.entries.iter_mut()).for_each(|it| it.profile.revision = 1);
}

fn after_a_document() -> Nine {
    let mut nine = Nine::with(in_production);
    nine.wait_for_document();
    nine
}

/// What relay 1 signs now, on a machine with this clock.
fn signed_on(rig: &Rig, clock: impl FnOnce(Timestamp) -> Timestamp) -> SignedDescriptor {
    rig.descriptor(1, |it| {
        (it.profile.revision, it.published) = (revision::at(it.published), clock(it.published))
    })
}

fn timed(nine: &Nine, relay: u32, edit: impl FnOnce(&mut Profile)) -> SignedDescriptor {
    descriptor(nine, relay, |it| {
        it.revision = revision::at(nine.time());
        edit(it)
    })
}

fn named(nine: &Nine, relay: u32, name: &str) -> SignedDescriptor {
    timed(nine, relay, |it| it.nickname = name.parse().unwrap())
}

fn farewell(nine: &Nine, relay: u32) -> SignedDescriptor {
    timed(nine, relay, |it| it.standing = Standing::Leaving)
}

/// Empty if it isn't listed.
fn nickname(nine: &Nine, relay: u32) -> String {
    let newest = nine.newest(1);
    let entry = newest.body().find(testing::entry(relay).id());
    entry.map_or_else(String::new, |it| it.profile.nickname.to_string())
}

fn is_shown(nine: &Nine, upload: &SignedDescriptor) -> bool {
    let newest = nine.newest(1);
    (newest.body().entry(&upload.profile().identity)).is_some_and(|it| upload.is_shown_by(it))
}

/// A batch of seat 7, as it would make it now.
pub fn batch_of_a_liar(nine: &Nine, uploads: &[SignedDescriptor]) -> Batch {
    let (mut batch, newest) = (Rig::new().batch(uploads), nine.newest(4));
    (batch.header.period, batch.header.height) = (newest.period().next(), newest.body().height);
    batch.header.origin = Seat(7);
    batch
}

fn send_as_liar(nine: &mut Nine, hosts: &[usize], message: &Message) {
    for host in hosts {
        let (from, bytes) = (nine.hosts[7].signer.identity, message.encode());
        nine.give(*host, Input::Message { from, bytes });
    }
    nine.wait(RESEND);
}

/// Seat 7 asks these to stamp a certificate of the batch.
pub fn have_stamped(nine: &mut Nine, hosts: &[usize], batch: Batch) {
    send_as_liar(
        nine,
        hosts,
        &Message::Hold(Rig::new().certify_signed(batch)),
    );
}

/// Only seat 0 gets its certificate, and is then cut off until that has expired.
fn strand(nine: &mut Nine, upload: &SignedDescriptor) {
    nine.lose(|from, _, it| from == 0 && !matches!(it, Message::Admit(_)));
    assert_eq!(nine.receipt(0, upload), None);
    nine.split(&[&ALL[1..]]);
    nine.lose(|_, _, _| false);
    nine.pass(14);
}

#[test]
fn a_refused_upload_that_is_posted_again_displaces_no_later_one_whatever_the_two_clocks_say() {
    for [first, then] in [[2, 0], [3600, 3600], [3600, 0]].map(|it| it.map(secs)) {
        let mut rig = Rig::with(|body| list_counted(body, [1]));
        let refused = signed_on(&rig, |it| it + first);
        rig.wait(secs(1));
        rig.upload(&signed_on(&rig, |it| it + then)).unwrap();
        rig.wait(secs(1));
        assert!(!rig.accepts(&refused), "it is displaced");
    }
}

#[test]
fn a_counter_gets_no_receipt_and_no_acceptance_and_its_agent_is_told_to_upgrade() {
    // Relay 1 is listed by a counter, and relay 2 is new.
    let mut rig = Rig::with(|body| list_counted(body, [1]));
    for (relay, revision) in [(1, 1), (1, 2), (2, 1), (2, revision::FIRST_TIMED - 1)] {
        let counted = counted(&rig.world, relay, |it| it.revision = revision);
        let refusal = rig.upload(&counted).unwrap_err();
        assert_eq!(refusal, DescriptorError::Counter.into());
        assert_eq!(refusal.status(), 400);
        assert!(!rig.accepts(&counted), "a liar has it certified");
    }
    assert!(rig.upload(&signed_on(&rig, |it| it)).is_ok());
    // A retirement outranks all else, so its revision orders nothing.
    let retirement = counted(&rig.world, 1, |it| it.standing = Standing::Retired);
    assert!(rig.upload(&retirement).is_ok());
}

#[test]
fn a_slow_relay_gets_a_receipt_from_the_last_six_just_after_a_recovery() {
    let mut rig = Rig::with(|body| list_counted(body, [1]));
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    rig.wait(RESEND);
    rig.script(6..=8, |peer| (peer.accepts, peer.stamps) = (false, false));
    assert!(rig.upload(&signed_on(&rig, |it| it - secs(600))).is_ok());
}

#[test]
fn an_unlisted_keys_revision_is_taken_down_to_the_floor_and_its_refusal_names_the_present() {
    for (age, is_taken) in [(12 * PERIOD, true), (12 * PERIOD + secs(1), false)] {
        let mut rig = Rig::with(|body| list_counted(body, [1]));
        let (old, known) = (
            revision::at(rig.newest().body().valid_after - age),
            revision::at(rig.time()) - 1,
        );
        let refusal = (!is_taken).then_some(UploadError::Revision { known });
        assert_eq!(rig.accepts(&rig.revision(2, old)), is_taken);
        assert_eq!(rig.upload(&rig.revision(3, old)).err(), refusal);
        assert!(rig.accepts(&rig.revision(1, old)), "its entry judges it");
    }
}

/// The list remembers the voiding, and no network file has it any more.
#[test]
fn the_floor_and_the_present_keep_the_lead_of_a_voiding_that_was_undone() {
    let lead = revision::lead_of(1);
    for (age, is_taken) in [(12 * PERIOD, true), (12 * PERIOD + secs(1), false)] {
        let mut rig = Rig::with(|body| {
            list_counted(body, [1]);
            body.merge_version = 8;
            let (first, last) = (Period(900), Period(900));
            body.add_past_voidings(&[VoidPeriods { first, last }].into());
        });
        let signed = rig.newest().body().valid_after - age;
        let old = rig.descriptor(2, |it| {
            (it.published, it.profile.revision) = (signed, revision::at(signed + lead));
        });
        let known = revision::at(rig.time() + lead) - 1;
        let refusal = (!is_taken).then_some(UploadError::Revision { known });
        assert_eq!(rig.upload(&old).err(), refusal);
    }
}

#[test]
fn a_descriptor_from_before_a_farewell_brings_no_dropped_relay_back() {
    let mut nine = after_a_document();
    let former = named(&nine, 2, "former");
    nine.receipt(0, &former).unwrap();
    nine.split(&[&[0, 1, 2, 3, 7, 8]]);
    nine.pass(1);
    nine.receipt(0, &farewell(&nine, 2)).unwrap();
    nine.pass(Entry::IDLE_DOCUMENTS as u32 + 2);
    assert_eq!(nickname(&nine, 2), "");
    assert!(nine.receipt(0, &former).is_none(), "the relay is back");
    nine.receipt(0, &named(&nine, 2, "returned")).unwrap();
}

/// Nobody lies, every clock is right, and the descriptor's date has long expired.
#[test]
#[ignore = "long"]
fn a_refused_upload_whose_origin_returns_undoes_no_later_farewell() {
    let mut nine = after_a_document();
    let refused = named(&nine, 0, "refused");
    strand(&mut nine, &refused);
    nine.receipt(1, &farewell(&nine, 0)).unwrap();
    nine.pass(Entry::IDLE_DOCUMENTS as u32 + 110);
    assert_eq!(nickname(&nine, 0), "");
    nine.split(&[ALL]);
    nine.pass(3);
    assert_eq!(nickname(&nine, 0), "", "the relay is back");
}

/// A change and then a farewell get receipts, with a snapshot beside two liars between them.
#[test]
fn a_late_upload_undoes_no_later_receipt() {
    let mut nine = after_a_document();
    let (old, backup) = (nine.newest(0), back_up(&nine, 0));
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.receipt(4, &named(&nine, 0, "late")).unwrap();
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &old));
    nine.split(&[&[0, 1, 2, 3, seven, eight]]);
    restore(&mut nine, 0, backup, false);
    nine.excuse(Check::AFTER_A_THIRD_FAULT);
    nine.pass(2);
    let farewell = farewell(&nine, 0);
    nine.receipt(1, &farewell).unwrap();
    nine.pass(2);
    nine.split(&[&[0, 1, 2, 3, 4, 5, 6, seven, eight]]);
    nine.pass(3);
    assert!(is_shown(&nine, &farewell), "the farewell is undone");
}

#[test]
#[ignore = "long"]
fn a_return_whose_drop_was_voided_is_in_the_next_document_and_is_listed_once() {
    for (periods_ahead, losses) in [(0, 0), (0, 4), (200, 0), (200, 4)] {
        let mut nine = after_a_document();
        nine.receipt(0, &named(&nine, 2, "former")).unwrap();
        nine.pass(9);
        nine.restart_ahead(periods_ahead);
        nine.wait_for_document();
        let first = nine.newest(0).period();
        nine.pass(17);
        assert_eq!(nickname(&nine, 2), "");
        nine.receipt(0, &named(&nine, 2, "returned")).unwrap();
        nine.pass(2);
        nine.void(first, nine.net.network.schedule().round_at(nine.time()));
        assert_eq!(nickname(&nine, 2), "former");
        nine.wait_for_document();
        let mut names = Vec::from_iter((0..55).map(|step| {
            let name = nickname(&nine, 2);
            if step < losses {
                nine.wipe(8 - step);
            }
            nine.pass(1);
            name
        }));
        names.dedup();
        assert_eq!(
            names,
            ["returned", ""],
            "{periods_ahead} ahead, {losses} lost"
        );
    }
}

#[test]
fn twins_cost_no_other_relay_its_receipt_in_the_founding() {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[ALL]);
    nine.wait(secs(5));
    let [one, other] = ["one", "other"].map(|it| named(&nine, 2, it));
    nine.split(&[&[0, 1, 2]]);
    nine.post(0, &one);
    nine.wait(secs(1));
    nine.lose(|from, _, it| from == 0 && matches!(it, Message::Admit { .. }));
    nine.split(&[ALL]);
    let others = [5, 6].map(|relay| descriptor(&nine, relay, |_| {}));
    // The first begins a batch, and the next two wait for the one after it.
    nine.post(4, &others[0]);
    nine.post(4, &other);
    assert!(nine.receipt(4, &others[1]).is_some());
}
