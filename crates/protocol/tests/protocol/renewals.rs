//! The rules for renewing a certificate: what a peer accepts, and for how long a holder asks.

use lanternway_format::{
    Body, Entry, Flags, Period, PublicKey, Seat, SignedDescriptor, Standing, admission::Left,
    limits::MAX_RETIRED, testing,
};
use lanternway_protocol::{
    Message, Offence,
    StoragePlace::{Disk, Journal},
    message::{Certificate, Renewal},
};

use crate::{
    admission::{NEWCOMER_BYTES, set},
    rig::*,
};

mod forgotten;
mod losses;
mod previous_release;
mod refill;
mod signatures;

const IDLE: u64 = Entry::IDLE_DOCUMENTS;

pub struct Old {
    descriptor: SignedDescriptor,
    certificate: Certificate,
}

pub fn certified(rig: &Rig, descriptor: SignedDescriptor) -> Old {
    Old {
        certificate: rig.certify_signed(rig.batch(std::slice::from_ref(&descriptor))),
        descriptor,
    }
}

fn unsigned(mut old: Old) -> Old {
    let slot = &mut old.certificate.batch.descriptors[0];
    slot.truncate(slot.len() - 64);
    old
}

/// From the next document on, the annex has a whole memory of who left, which is nobody.
fn move_to_version_7(rig: &mut Rig) {
    rig.publish(|body| body.add_left(Period(0), &[]));
}

/// A certificate whose first so many acceptances are by keys that expire in three periods.
fn expiring(rig: &mut Rig, keys: usize, descriptor: SignedDescriptor) -> Old {
    let (signers, until) = (rig.net.signers.clone(), rig.time() + 3 * PERIOD);
    for seat in 1..=keys {
        rig.net.signers[seat] = testing::expiring_signer(&rig.net.identities[seat], until);
    }
    let old = certified(rig, descriptor);
    rig.net.signers = signers;
    old
}

fn expiring_retirement(rig: &mut Rig, keys: usize) -> Old {
    let retirement = with_standing(rig, 1, Standing::Retired).descriptor;
    expiring(rig, keys, retirement)
}

/// Whether it accepts each of these seats' requests.
fn asked_by<const N: usize>(rig: &mut Rig, seats: [u8; N], old: &Old) -> [bool; N] {
    seats.map(|seat| ask_as(rig, seat, old).unwrap())
}

fn with_standing(rig: &Rig, relay: u32, standing: Standing) -> Old {
    certified(
        rig,
        rig.profile(relay, |it| (it.revision, it.standing) = (2, standing)),
    )
}

fn ask_as(rig: &mut Rig, seat: u8, old: &Old) -> Result<bool, Offence> {
    ask_as_holder_since(rig, seat, old, old.certificate.batch.header.period)
}

fn ask_as_holder_since(
    rig: &mut Rig,
    seat: u8,
    old: &Old,
    held_since: Period,
) -> Result<bool, Offence> {
    let mut batch = rig.batch(std::slice::from_ref(&old.descriptor));
    batch.header.origin = Seat(seat);
    let (header, old) = (batch.header.clone(), old.certificate.clone());
    let statement = Renewal::statement(&rig.net.network, &header, &old, held_since);
    let word = rig.net.signers[usize::from(seat)].endorse(Seat(seat), &statement);
    rig.forget();
    rig.hear(
        seat,
        Message::Renew(Box::new(Renewal {
            header,
            old,
            held_since,
            word,
        })),
    )?;
    Ok(rig.accepted(&batch) == 1)
}

fn ask(rig: &mut Rig, old: &Old) -> Result<bool, Offence> {
    ask_as(rig, 1, old)
}

pub fn renews(rig: &mut Rig, old: &Old) -> bool {
    ask(rig, old).unwrap()
}

/// Lists relay 1 in this revision for the last time, and then drops it.
pub fn drop_relay(rig: &mut Rig, revision: u32) {
    rig.pass(IDLE);
    rig.publish(|body| {
        let mut entry = testing::entry(1);
        (entry.flags, entry.profile.revision) = (Flags::VALID, nth(revision));
        entry.idle_since = Some(body.height.before(IDLE - 1));
        body.entries = vec![entry];
    });
    rig.publish(|body| body.entries.clear());
}

/// Whether it asks to renew this upload after the next document.
fn posts(rig: &mut Rig, old: &Old) -> bool {
    rig.wait_for_cut();
    rig.forget();
    rig.pass(1);
    rig.wait(RESEND);
    let digest = old.descriptor.digest();
    count!(rig.sent(1), Message::Renew(it) if it.header.descriptors.contains(&digest)) > 0
}

fn stamp(rig: &mut Rig, old: &Old) {
    rig.hold(&old.certificate).unwrap().unwrap();
}

#[test]
fn a_renewal_pays_like_any_upload_and_waits_for_its_budget() {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", NEWCOMER_BYTES);
    });
    let [first, second] = [1, 2].map(|it| certified(&rig, rig.relay(it)));
    rig.pass(13);
    assert!(renews(&mut rig, &first));
    rig.hold(&rig.certificate(first.descriptor)).unwrap();
    assert!(!renews(&mut rig, &second));
    rig.publish(|body| list(body, [1]));
    rig.pass(1);
    assert!(renews(&mut rig, &second));
}

#[test]
fn a_renewal_needs_a_probe_once_its_entry_would_have_been_dropped_without_one() {
    let mut rig = Rig::new();
    let [first, second] = [1, 2].map(|it| certified(&rig, rig.relay(it)));
    rig.world.are_relays_up = Some(false);
    rig.pass(IDLE - 1);
    assert!(renews(&mut rig, &first));
    rig.pass(1);
    assert!(!renews(&mut rig, &second));
    // Its date is by now too old for an upload.
    rig.pass(120);
    rig.world.are_relays_up = Some(true);
    assert!(renews(&mut rig, &second));
}

/// For how many documents a liar can have the upload of a relay that has left its address renewed, and charged to
/// that range. It asks so often, and may take each renewal's certificate as the proof of the next.
fn documents_without_a_probe(every: u64, takes_new_certificates: bool) -> u64 {
    let mut rig = Rig::with(|body| list(body, [0]));
    rig.pass(IDLE);
    let mut old = certified(&rig, rig.relay(1));
    rig.world.are_relays_up = Some(false);
    let mut documents = 0;
    while renews(&mut rig, &old) {
        if takes_new_certificates {
            old = certified(&rig, old.descriptor);
        }
        rig.pass(every);
        documents += every;
        assert!(documents < 200, "it is never probed again");
    }
    rig.world.are_relays_up = Some(true);
    assert!(renews(&mut rig, &old));
    documents
}

#[test]
fn asking_in_every_period_puts_off_no_probe() {
    assert_eq!(documents_without_a_probe(1, false), IDLE);
}

/// A date is good for 120 of these periods, so the certificate of the 120th could have been the first.
#[test]
fn renewing_a_renewal_puts_off_no_probe_once_the_descriptors_date_has_passed() {
    assert_eq!(documents_without_a_probe(20, true), 160);
}

#[test]
fn what_is_listed_replaced_or_rejected_is_not_renewed() {
    let mut rig = Rig::new();
    let all = [1, 2, 3].map(|it| certified(&rig, rig.relay(it)));
    rig.publish(|body| list(body, [1]));
    let later = certified(&rig, rig.revision(2, 2));
    stamp(&mut rig, &later);
    (rig.operator.desk().rejected).push(all[2].descriptor.profile().identity);
    assert!(!all.iter().any(|old| renews(&mut rig, old)));
}

#[test]
fn a_later_revision_or_a_twin_that_liars_renew_for_ever_bars_no_renewal_until_it_is_stamped() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let [earlier, later] = [2, 3].map(|it| certified(&rig, rig.revision(1, it)));
    let twin = with_standing(&rig, 1, Standing::Leaving);
    for _ in 0..3 {
        rig.pass(10);
        assert!(
            [&later, &twin]
                .iter()
                .all(|it| ask_as(&mut rig, 8, it).unwrap())
        );
    }
    assert!(!rig.accepts(&rig.revision(1, 2)));
    assert!(renews(&mut rig, &earlier));
    rig.hold(&rig.certificate(twin.descriptor))
        .unwrap()
        .unwrap();
    assert!(!renews(&mut rig, &earlier));
}

#[test]
fn no_revision_replaces_a_retirement() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let retirement = with_standing(&rig, 1, Standing::Retired);
    let later = certified(&rig, rig.revision(1, 3));
    stamp(&mut rig, &later);
    assert!(renews(&mut rig, &retirement));
}

#[test]
fn only_a_higher_revision_or_a_later_descriptor_than_a_dropped_entrys_is_renewed() {
    let mut rig = Rig::new();
    let [lower, same, higher] = [1, 2, 3].map(|it| certified(&rig, rig.revision(1, it)));
    drop_relay(&mut rig, 2);
    rig.restart();
    for old in [lower, same] {
        assert!(!renews(&mut rig, &old));
    }
    let afresh = certified(&rig, rig.revision(1, 1));
    assert!(renews(&mut rig, &higher) && renews(&mut rig, &afresh));
}

#[test]
fn one_that_may_have_lost_its_note_renews_only_what_cannot_have_been_dropped() {
    for (documents, can_judge) in [(12, true), (13, false)] {
        let mut rig = Rig::with(|body| list(body, [0]));
        let newcomer = certified(&rig, counted(&rig.world, 1, |_| {}));
        let farewell = with_standing(&rig, 0, Standing::Leaving);
        let retirement = with_standing(&rig, 2, Standing::Retired);
        let mut backup = rig.stored.clone();
        backup.retain(|(place, _), _| *place == Disk);
        rig.pass(documents);
        (rig.stored).retain(|(place, _), _| *place != Disk);
        rig.stored.append(&mut backup);
        rig.restart_without(&[Journal]);
        rig.wait(3 * PING);
        assert_eq!(renews(&mut rig, &newcomer), can_judge);
        assert!(renews(&mut rig, &farewell) && renews(&mut rig, &retirement));
    }
}

#[test]
fn a_renewal_needs_six_acceptances_of_which_without_a_signature_three_are_by_keys_that_are_not_revoked()
 {
    let mut rig = Rig::new();
    let [mut short, first, second] = [1, 2, 3].map(|it| unsigned(certified(&rig, rig.relay(it))));
    short.certificate.acceptances[5].endorsement.seat = Seat(7);
    assert!(matches!(
        ask(&mut rig, &short),
        Err(Offence::Certificate(_))
    ));
    let revoke = |rig: &mut Rig, seat| {
        let (identity, certificate) = (rig.identity(seat), rig.revoking_key(seat, 2).certificate);
        rig.hear(
            seat,
            Message::Revocation {
                identity,
                certificate,
            },
        )
        .unwrap();
    };
    (1..=3).for_each(|seat| revoke(&mut rig, seat));
    assert!(renews(&mut rig, &first));
    revoke(&mut rig, 4);
    assert!(!renews(&mut rig, &second));
}

#[test]
#[ignore = "long"]
fn a_holder_asks_for_longer_than_its_reserve_lasts_and_until_the_upload_is_listed() {
    let mut rig = Rig::new();
    let old = certified(&rig, rig.relay(1));
    stamp(&mut rig, &old);
    rig.pass(200);
    rig.restart();
    assert!(posts(&mut rig, &old));
    rig.publish(|body: &mut Body| list(body, [1]));
    assert!(!posts(&mut rig, &old));
    rig.restart();
    rig.pass(166);
    assert_eq!(rig.records(Disk, "reserve-"), 1);
}

#[test]
fn a_listed_upload_is_kept_for_as_long_as_the_annex_knows_its_key_and_without_its_batch() {
    let mut rig = Rig::new();
    // These documents say that the relays have left, and none lists them first.
    rig.world.excuse(&[Check::StampsAreKept]);
    move_to_version_7(&mut rig);
    let relays = Vec::from_iter((1..=64).map(|it| counted(&rig.world, it, |_| {})));
    rig.hold(&rig.certify_signed(rig.batch(&relays))).unwrap();
    let remember = |rig: &mut Rig, since: Period, relays: std::ops::RangeInclusive<u32>| {
        let entries = Vec::from_iter(relays.map(|it| (testing::entry(it).id(), 1)));
        rig.publish(|body| {
            body.unknown_annex_lines.clear();
            let period = body.period;
            body.add_left(since, &[Left { period, entries }]);
        });
    };
    let bytes = |rig: &Rig| {
        let lots = (rig.stored.iter()).filter(|((_, key), _)| key.starts_with("reserve-"));
        lots.map(|(_, value)| value.len()).sum::<usize>()
    };
    remember(&mut rig, Period(0), 1..=64);
    rig.pass(200);
    let (whole, now) = (bytes(&rig), rig.newest().period());
    assert!(whole > 64 * relays[0].bytes().len());
    remember(&mut rig, now, 1..=1);
    assert!((1..whole / 3).contains(&bytes(&rig)));
    rig.restart();
    rig.pass(2);
    assert_eq!(rig.records(Disk, "reserve-"), 1);
    remember(&mut rig, now, 99..=99);
    assert_eq!(rig.records(Disk, "reserve-"), 0);
}

#[test]
fn a_holder_stops_once_the_annex_has_its_revision() {
    let mut rig = Rig::new();
    let old = certified(&rig, rig.relay(1));
    stamp(&mut rig, &old);
    rig.pass(13);
    for (revision, goes_on) in [(0, true), (1, false)] {
        rig.publish(|body| {
            let (period, entries) = (body.period, vec![(testing::entry(1).id(), nth(revision))]);
            body.unknown_annex_lines.clear();
            body.add_left(Period(0), &[Left { period, entries }]);
        });
        assert_eq!(posts(&mut rig, &old), goes_on);
        assert_eq!(renews(&mut rig, &old), goes_on);
    }
}

#[test]
fn a_holder_never_posts_what_a_farewell_replaced_nor_that_once_it_would_have_been_dropped() {
    let mut rig = Rig::new();
    let active = certified(&rig, rig.relay(1));
    let mut farewell = with_standing(&rig, 1, Standing::Leaving);
    // It doesn't last as long, so both are kept.
    farewell.certificate = rig.certificate_at(rig.height().before(1), farewell.descriptor.clone());
    stamp(&mut rig, &active);
    stamp(&mut rig, &farewell);
    rig.pass(13);
    assert!(posts(&mut rig, &farewell) && !posts(&mut rig, &active));
    rig.pass(IDLE - 15);
    assert!(!posts(&mut rig, &farewell) && !posts(&mut rig, &active));
}

#[test]
fn posts_begin_at_the_second_miss_and_take_a_quarter_of_an_origins_share() {
    let mut rig = Rig::new();
    let all = rig.certify_all(&rig.relays(0..1280));
    for certificate in &all {
        rig.hold(certificate).unwrap().unwrap();
    }
    rig.forget();
    rig.pass(1);
    rig.wait_for_cut();
    assert_eq!(count!(rig.sent(2), Message::Hold(_)), 0);
    rig.pass(1);
    rig.wait(2 * PING);
    let posted = rig
        .sent(2)
        .into_iter()
        .filter_map(|it| find!([it], Message::Hold(it) => it));
    let bytes = bytes_of(&Vec::from_iter(posted));
    assert!(
        (60_000..60_000 + bytes_of(&all[..1])).contains(&bytes),
        "{bytes}"
    );
}

#[test]
fn a_retirement_that_a_full_annex_may_have_forgotten_is_posted_only_if_its_key_was_listed() {
    let mut rig = Rig::new();
    let [served, throwaway] = [1, 2].map(|it| with_standing(&rig, it, Standing::Retired));
    stamp(&mut rig, &served);
    stamp(&mut rig, &throwaway);
    drop_relay(&mut rig, 1);
    for (retired, is_posted) in [(MAX_RETIRED - 1, true), (MAX_RETIRED, false)] {
        let keys = (0..retired).map(|it| (PublicKey(digest(it).0).id(), 0));
        rig.publish(|body| body.retired = keys.collect());
        assert_eq!(posts(&mut rig, &throwaway), is_posted);
    }
    assert!(posts(&mut rig, &served));
}

#[test]
fn a_late_upload_is_renewed_though_the_one_before_it_has_the_same_date() {
    let mut rig = Rig::with(|body| list(body, [1]));
    assert!(rig.accepts(&rig.relay(1)));
    let late = certified(&rig, rig.revision(1, 2));
    rig.pass(13);
    assert!(renews(&mut rig, &late));
}

/// A known limit. The last holder of an acknowledged upload sends the very same request. It comes to this only if
/// those that accepted the retirement couldn't [finish it](crate::kept_retirements).
#[test]
#[should_panic(expected = "the liar has it listed")]
fn a_liar_can_not_have_a_retirement_renewed_that_nobody_has_stamped() {
    let mut rig = Rig::with(|body| list(body, [0, 1]));
    move_to_version_7(&mut rig);
    let kept = with_standing(&rig, 1, Standing::Retired);
    rig.pass(2 * IDLE);
    assert!(!renews(&mut rig, &kept), "the liar has it listed");
}
