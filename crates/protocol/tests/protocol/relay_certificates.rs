//! What a relay's signing key may upload, and so what its thief may.

use std::time::Duration;

use lanternway_format::RelayCertificateError::{self, *};
use lanternway_format::{
    Descriptor, DescriptorError, RelayCertificate, Role, SignedDescriptor, Standing, Timestamp,
    revision, testing,
};
use lanternway_protocol::UploadError;

use crate::rig::*;

const DAY: Duration = Duration::from_secs(86_400);

fn rig(merge_version: u32) -> Rig {
    Rig::with(|body| {
        list_counted(body, [1]);
        body.merge_version = merge_version;
    })
}

/// The key that was made on this day of the last month, by a machine that remembers nothing.
fn certificate(rig: &Rig, issuer: u64, day: u32, expires: Timestamp) -> RelayCertificate {
    let made = rig.time() - (30 - day) * DAY;
    let last = *RelayCertificate::revisions_after(made, 0).end();
    let key = testing::key("signing", last.into()).public();
    let sign = |statement: &_| testing::key("relay", issuer).sign(statement);
    RelayCertificate::issue(&rig.net.network, key, last, expires, sign)
}

/// Relay 1's descriptor of the present time, under a certificate.
fn under(
    rig: &Rig,
    certificate: RelayCertificate,
    edit: impl FnOnce(&mut Descriptor),
) -> SignedDescriptor {
    let mut descriptor = testing::descriptor(1, rig.time());
    descriptor.profile.revision = revision::at(rig.time());
    edit(&mut descriptor);
    let sign =
        |statement: &_| testing::key("signing", certificate.last_revision.into()).sign(statement);
    descriptor.sign_under(&rig.net.network, Some(certificate), sign)
}

fn refused(cause: RelayCertificateError) -> Option<UploadError> {
    Some(DescriptorError::from(cause).into())
}

/// What an origin says of it. A peer must come to the same verdict.
#[track_caller]
fn refusal(descriptor: &SignedDescriptor) -> Option<UploadError> {
    let refusal = rig(7).upload(descriptor).err();
    assert_eq!(rig(7).accepts(descriptor), refusal.is_none());
    refusal
}

#[test]
fn a_signing_key_may_leave_but_neither_retire_nor_become_a_cache() {
    let rig = rig(7);
    let own = certificate(&rig, 1, 7, rig.time() + DAY);
    for (standing, role, expected) in [
        (Standing::Active, Role::Relay, None),
        (Standing::Leaving, Role::Relay, None),
        (Standing::Retired, Role::Relay, refused(NeedsIdentity)),
        (Standing::Active, Role::Cache, refused(NeedsIdentity)),
    ] {
        let said = under(&rig, own, |it| {
            (it.profile.standing, it.profile.role) = (standing, role)
        });
        assert_eq!(refusal(&said), expected);
    }
}

#[test]
fn a_signing_key_cannot_take_the_revisions_of_a_later_one() {
    let rig = rig(7);
    let own = certificate(&rig, 1, 7, rig.time() + DAY);
    let at = |revision| refusal(&under(&rig, own, |it| it.profile.revision = revision));
    let last = own.last_revision;
    assert_eq!([last, last + 1].map(at), [None, refused(Superseded)]);
    // Nobody can take it for the relay's word, by whatever path it comes.
    let beyond = under(&rig, own, |it| it.profile.revision = last + 1);
    assert_eq!(
        SignedDescriptor::parse(beyond.bytes().clone()),
        Err(Superseded.into())
    );
}

#[test]
fn a_certificate_counts_for_400_days_at_most_by_both_the_clock_and_the_descriptors_date() {
    let (rig, minute) = (rig(7), Duration::from_secs(60));
    let now = rig.time();
    let far = now + 400 * DAY + minute;
    for (expires, published, expected) in [
        (now + minute, now, None),
        (now, now - minute, refused(Expired(now))),
        (now + minute, now + minute, refused(Expired(now + minute))),
        (now + 400 * DAY, now, None),
        (far, now, refused(TooLong(far))),
    ] {
        let said = under(&rig, certificate(&rig, 1, 7, expires), |it| {
            it.published = published
        });
        assert_eq!(refusal(&said), expected);
    }
}

#[test]
fn only_the_identity_key_makes_or_changes_a_certificate() {
    let rig = rig(7);
    let [own, strangers] = [1, 2].map(|issuer| certificate(&rig, issuer, 7, rig.time() + DAY));
    let longer = RelayCertificate {
        expires: own.expires + DAY,
        ..own
    };
    let later = RelayCertificate {
        signature: own.signature,
        ..certificate(&rig, 1, 8, own.expires)
    };
    for forged in [strangers, longer, later] {
        let said = under(&rig, forged, |_| {});
        assert_eq!(refusal(&said), Some(DescriptorError::Signature.into()));
    }
}

#[test]
fn a_signing_key_brings_no_relay_into_a_list_that_forgets_revocations() {
    let mut rig = Rig::with(|body| body.merge_version = 6);
    let said = under(&rig, certificate(&rig, 1, 7, rig.time() + DAY), |_| {});
    assert!(!rig.accepts(&said));
    assert_eq!(rig.upload(&said).err(), refused(NotTaken(6)));
}

/// A known limit, and the price of the rule above.
#[test]
#[should_panic(expected = "it needs its identity key")]
fn after_an_order_back_a_dropped_relay_returns_by_its_signing_key() {
    let returns = |version| {
        let mut rig = Rig::with(|body| body.merge_version = version);
        let said = under(&rig, certificate(&rig, 1, 7, rig.time() + DAY), |_| {});
        rig.upload(&said).is_ok()
    };
    assert!(returns(7), "the control failed");
    assert!(returns(6), "it needs its identity key");
}

#[test]
fn after_an_order_back_a_listed_relay_changes_and_leaves_by_a_signing_key_that_counts() {
    let now = rig(6).time();
    for standing in [Standing::Active, Standing::Leaving] {
        for (expires, expected) in [(now + DAY, None), (now, refused(Expired(now)))] {
            let said = under(&rig(6), certificate(&rig(6), 1, 7, expires), |it| {
                (it.profile.standing, it.published) = (standing, now - millis(1000))
            });
            assert_eq!(rig(6).accepts(&said), expected.is_none());
            assert_eq!(rig(6).upload(&said).err(), expected);
        }
    }
}

/// A known limit. A consent names no time, and a family's key has no other way to speak.
#[test]
#[should_panic(expected = "it is still in the family")]
fn a_relay_that_its_family_has_stopped_certifying_is_out_of_it() {
    let mut rig = rig(7);
    let (family, identity) = (
        testing::key("family", 0),
        testing::entry(1).profile.identity,
    );
    let consent = family.sign(&Descriptor::family_statement(&rig.net.network, identity));
    rig.pass(200);
    let said = rig.descriptor(1, |it| {
        (it.profile.family, it.family_proof) = (Some(family.public()), Some(consent));
        it.profile.revision = revision::at(rig.time());
    });
    assert!(rig.upload(&said).is_err(), "it is still in the family");
}

#[test]
fn a_later_key_shuts_out_a_thief_who_has_used_up_the_relays_revisions_for_this_document() {
    let mut rig = rig(7);
    let first = |day| certificate(&rig, 1, day, rig.time()).last_revision - u32::from(u16::MAX);
    let firsts = Vec::from_iter((0..=24).map(first));
    let mut upload = |day: u32, count| {
        let own = certificate(&rig, 1, day, rig.time() + DAY);
        rig.upload(&under(&rig, own, |it| {
            it.profile.revision = firsts[day as usize] + count
        }))
        .err()
    };
    assert!((0..16).all(|count| upload(7, count).is_none()));
    assert_eq!(upload(7, 16), Some(UploadError::TooOften));
    assert_eq!(upload(8, 0), None);
    assert_eq!(
        upload(7, u16::MAX.into()),
        Some(UploadError::Revision { known: firsts[8] })
    );
    // Certificates are free to the identity key, so their room has a limit too.
    assert!((9..24).all(|day| upload(day, 0).is_none()));
    assert_eq!(upload(24, 0), Some(UploadError::TooOften));
}

#[test]
fn a_new_key_can_sign_the_time_for_its_whole_life_and_outranks_one_of_the_same_second() {
    let rig = rig(7);
    let after = |last| RelayCertificate::revisions_after(rig.time(), last);
    assert!(*after(0).end() >= revision::at(rig.time() + RelayCertificate::MAX_LIFE));
    assert!(after(*after(0).end()).start() > after(0).end());
}
