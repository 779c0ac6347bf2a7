//! Which uploads the authority takes from relays, and what it tells the others.

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    Body, DescriptorError, Flags, Height, SignedDescriptor, Standing, admission::AdmissionError,
    testing,
};
use lanternway_merge::budget::OverBudget;
use lanternway_protocol::{Input, StoragePlace, UploadError};

use crate::rig::*;

fn refusal(rig: &mut Rig, descriptor: SignedDescriptor) -> Option<UploadError> {
    rig.upload(&descriptor).err()
}

/// Uploads what the expression gives, and returns the refusal if there is one.
macro_rules! upload {
    ($rig:ident . $($descriptor:tt)*) => {{
        let descriptor = $rig.$($descriptor)*;
        refusal(&mut $rig, descriptor)
    }};
}

pub fn set(body: &mut Body, param: &str, value: u32) {
    body.params.insert(param.parse().unwrap(), value);
}

fn retirement(rig: &Rig, relay: u32) -> SignedDescriptor {
    rig.profile(relay, |profile| profile.standing = Standing::Retired)
}

/// A descriptor at the address of another relay.
fn beside(rig: &Rig, relay: u32, revision: u32, host: u32) -> SignedDescriptor {
    let address = testing::entry(host).profile.ipv4;
    rig.profile(relay, |profile| {
        (profile.revision, profile.ipv4) = (revision, address)
    })
}

#[test]
fn an_upload_is_a_descriptor_that_its_relay_signed() {
    let mut rig = Rig::new();
    let bytes = Bytes::new();
    rig.give(Input::Upload {
        sender: None,
        ticket: 0,
        bytes,
    })
    .unwrap();
    assert_eq!(
        rig.world.replies[&0],
        Err(DescriptorError::TooShort(0).into())
    );
    let forged =
        (rig.relay(1).descriptor().clone()).sign(&rig.net.network, &testing::key("thief", 0));
    assert_eq!(
        refusal(&mut rig, forged),
        Some(DescriptorError::Signature.into())
    );
    assert_eq!(upload!(rig.relay(1)), None);
}

#[test]
fn a_descriptor_is_dated_within_two_hours_of_the_authoritys_time() {
    let hours = Duration::from_secs(2 * 3600);
    for (error, is_taken) in [(hours, true), (hours + INSTANT, false)] {
        let now = Rig::new().time();
        for published in [now - error, now + error] {
            let mut rig = Rig::new();
            let expected = (!is_taken).then_some(AdmissionError::Date { published, now }.into());
            assert_eq!(
                upload!(rig.descriptor(1, |it| it.published = published)),
                expected
            );
        }
    }
}

#[test]
fn a_key_is_probed_at_each_address_where_it_is_not_listed_as_running() {
    let mut rig = Rig::with(|body| list(body, [1]));
    assert_eq!(upload!(rig.relay(2)), None);
    rig.world.are_relays_up = Some(false);
    assert_eq!(upload!(rig.revision(1, 2)), None);
    assert_eq!(rig.probes(), 1);
    // One that answered once, and waits to be listed, may since have gone.
    for new in [
        beside(&rig, 1, 3, 9),
        rig.revision(2, 2),
        beside(&rig, 2, 3, 9),
        rig.relay(3),
    ] {
        let address = new.profile().address().unwrap();
        assert_eq!(
            refusal(&mut rig, new),
            Some(UploadError::Unreachable(address))
        );
    }
    rig.world.are_relays_up = Some(true);
    assert_eq!(
        upload!(rig.relay(3)),
        None,
        "a failed probe is not remembered"
    );
}

#[test]
fn a_former_tenant_spends_nothing_of_its_range_but_may_say_that_it_has_left() {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        (body.entries[0].flags, body.entries[0].idle_since) = (Flags::VALID, Some(body.height));
    });
    rig.world.are_relays_up = Some(false);
    let unreachable = Some(UploadError::Unreachable(
        rig.relay(1).profile().address().unwrap(),
    ));
    assert_eq!(upload!(rig.revision(1, 2)), unreachable);
    assert!(!rig.accepts(&rig.revision(1, 2)));
    let leaving = |revision| {
        move |it: &mut lanternway_format::Profile| {
            (it.revision, it.standing) = (revision, Standing::Leaving)
        }
    };
    assert_eq!(upload!(rig.profile(1, leaving(3))), None);
    let with_a_price = |it: &mut lanternway_format::Profile| {
        leaving(4)(it);
        it.version = "9".parse().unwrap();
    };
    assert_eq!(upload!(rig.profile(1, with_a_price)), unreachable);
    assert_eq!(upload!(rig.revision(1, 5)), unreachable);
    rig.world.are_relays_up = Some(true);
    assert_eq!(upload!(rig.revision(1, 5)), None);
}

#[test]
fn a_descriptor_of_version_1_is_taken_neither_from_a_relay_nor_from_a_peer() {
    let (mut rig, old) = (Rig::new(), version_1());
    assert!(!rig.accepts(&old));
    assert_eq!(
        refusal(&mut rig, old),
        Some(DescriptorError::Outdated.into())
    );
}

#[test]
fn capabilities_are_taken_only_once_every_authority_that_counts_can_read_them() {
    for (version, expected) in [(4, Some(DescriptorError::NoExtras(4).into())), (5, None)] {
        let new = || Rig::with(|body| body.merge_version = version);
        let extras = lanternway_format::Extras::new(&"udp".parse().unwrap(), None);
        let descriptor = new().profile(1, |it| it.extras = extras);
        assert_eq!(new().accepts(&descriptor), expected.is_none());
        assert_eq!(refusal(&mut new(), descriptor), expected);
    }
}

#[test]
fn a_listed_revision_can_be_repeated_but_not_changed_or_gone_back_on() {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        body.entries[0].profile.revision = nth(5);
    });
    let taken = Some(UploadError::Revision { known: nth(5) });
    assert_eq!(upload!(rig.revision(1, 4)), taken);
    let changed = beside(&rig, 1, 5, 9);
    assert_eq!(refusal(&mut rig, changed), taken);
    assert_eq!(
        [upload!(rig.revision(1, 5)), upload!(rig.revision(1, 6))],
        [None, None]
    );
    assert_eq!(
        upload!(rig.revision(1, 4)),
        Some(UploadError::Revision { known: nth(6) })
    );
}

#[test]
fn a_listed_revision_with_another_bandwidth_gets_no_receipt_since_it_would_never_be_listed() {
    let taken = Some(UploadError::Revision { known: nth(1) });
    // The last is an entry of format 1, which showed no bandwidth.
    for (listed_since, bandwidth, expected) in [
        (1, 1000, None),
        (1, 0, taken.clone()),
        (0, 999, taken),
        (0, 0, None),
    ] {
        let mut rig = Rig::with(|body| {
            list(body, [1]);
            (body.entries[0].listed_since, body.entries[0].bandwidth) =
                (Height(listed_since), bandwidth);
        });
        assert_eq!(upload!(rig.relay(1)), expected);
    }
}

#[test]
fn a_revision_that_waits_is_taken_until_its_last_certificate_expires() {
    let mut rig = Rig::new();
    let (first, other) = (rig.relay(1), beside(&rig, 1, 1, 9));
    for _ in 0..2 {
        assert!(rig.accepts(&first));
        rig.pass(12);
        assert_eq!(
            rig.upload(&other).err(),
            Some(UploadError::Revision { known: nth(1) })
        );
    }
    rig.pass(1);
    assert_eq!(refusal(&mut rig, other), None);
}

#[test]
fn a_certified_revision_is_still_taken_after_a_restart() {
    let mut rig = Rig::new();
    rig.hold(&rig.certificate(rig.relay(1))).unwrap();
    rig.restart();
    let other = beside(&rig, 1, 1, 9);
    assert_eq!(
        refusal(&mut rig, other),
        Some(UploadError::Revision { known: nth(1) })
    );
}

#[test]
fn a_repeat_gets_a_receipt_only_if_its_entry_will_outlive_the_certificate() {
    for (idle, expected) in [
        (7, None),
        (8, Some(UploadError::Revision { known: nth(1) })),
    ] {
        let mut rig = Rig::with(|body| {
            list(body, [1]);
            (body.entries[0].flags, body.entries[0].idle_since) =
                (Flags::VALID, Some(Height(START - idle)));
        });
        assert_eq!(upload!(rig.relay(1)), expected);
    }
}

#[test]
fn sixteen_revisions_of_a_relay_may_wait_to_be_listed() {
    let mut rig = Rig::new();
    for revision in 1..=16 {
        assert_eq!(upload!(rig.revision(1, revision)), None);
    }
    assert_eq!(upload!(rig.revision(1, 17)), Some(UploadError::TooOften));
    rig.publish(|body| list(body, [1]));
    assert_eq!(upload!(rig.revision(1, 17)), None);
}

#[test]
fn a_relay_that_used_its_revisions_elsewhere_meanwhile_is_told_so() {
    let cases = [(15, UploadError::NoQuorum), (16, UploadError::TooOften)];
    let in_any_order = |it: (u32, UploadError)| [(it.clone(), false), (it, true)];
    for ((elsewhere, cause), are_reversed) in cases.into_iter().flat_map(in_any_order) {
        let mut rig = crate::senders::unanswered(2);
        let ticket = rig.post([&rig.revision(1, 2)])[0];
        for revision in 0..elsewhere {
            let revision = if are_reversed {
                30 - revision
            } else {
                3 + revision
            };
            rig.accepts(&rig.revision(1, revision));
        }
        rig.wait(millis(11_000));
        assert_eq!(rig.world.replies.remove(&ticket), Some(Err(cause)));
    }
}

#[test]
fn a_retirement_needs_no_probe_or_new_revision_and_passes_the_reject_list() {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        body.entries[0].profile.revision = u32::MAX;
    });
    let (listed, unlisted) = (retirement(&rig, 1), retirement(&rig, 2));
    rig.operator.desk().rejected = vec![listed.profile().identity, unlisted.profile().identity];
    assert_eq!(upload!(rig.relay(2)), Some(UploadError::Rejected));
    assert_eq!(
        [listed, unlisted].map(|each| refusal(&mut rig, each)),
        [None, None]
    );
    assert_eq!(rig.probes(), 0);
}

#[test]
fn a_retired_key_uploads_nothing_but_its_retirement() {
    let mut rig = Rig::with(|body| body.retired = [(testing::entry(1).id(), 0)].into());
    for relay in [1, 2] {
        assert!(rig.upload(&retirement(&rig, relay)).is_ok());
        assert_eq!(upload!(rig.revision(relay, 9)), Some(UploadError::Retired));
    }
}

#[test]
fn running_relays_and_accepted_newcomers_fill_an_address() {
    for documents in [0, 1] {
        let mut rig = Rig::with(|body| {
            list(body, 1..=3);
            set(body, "max-per-ipv4", 3);
            let stopped = body.index_of(&testing::entry(2).profile.identity).unwrap();
            body.entries[stopped].flags = Flags::VALID;
            body.entries[stopped].profile.ipv4 = testing::entry(1).profile.ipv4;
        });
        for (relay, revision) in [(1, 2), (4, 1), (4, 2)] {
            assert!(rig.accepts(&beside(&rig, relay, revision, 1)));
        }
        rig.pass(documents);
        assert!(rig.accepts(&beside(&rig, 5, 1, 1)));
        let (address, limit) = (Ipv4Addr::new(127, 1, 0, 1).into(), 3);
        let crowded = Some(AdmissionError::Crowded { address, limit }.into());
        let uploads = [(6, 1), (3, 2), (1, 3), (4, 3)]
            .map(|(relay, revision)| beside(&rig, relay, revision, 1));
        assert_eq!(
            uploads.map(|each| refusal(&mut rig, each)),
            [crowded.clone(), crowded, None, None]
        );
    }
}

/// What a relay like the listed ones costs in a delta.
pub const NEWCOMER_BYTES: u32 = 62;

/// An authority whose /24 of relays may add this many newcomers to a delta.
fn with_burst(newcomers: u32) -> Rig {
    Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", newcomers * NEWCOMER_BYTES);
    })
}

#[test]
fn an_origin_stops_a_quarter_short_of_the_budget_that_it_grants_its_peers() {
    let mut rig = with_burst(4);
    assert!((1..=3).all(|relay| upload!(rig.relay(relay)).is_none()));
    let refusal = upload!(rig.relay(4));
    assert!(matches!(
        refusal,
        Some(UploadError::Budget {
            budget: OverBudget::Delta { left: 0, .. },
            ..
        })
    ));
    assert_eq!(
        [4, 5].map(|relay| rig.accepts(&rig.relay(relay))),
        [true, false]
    );
}

#[test]
fn a_relay_that_fails_its_probe_spends_no_budget() {
    let mut rig = with_burst(1);
    rig.world.are_relays_up = Some(false);
    assert!(!rig.accepts(&rig.relay(1)));
    rig.world.are_relays_up = Some(true);
    assert!(rig.accepts(&rig.relay(2)));
}

#[test]
fn a_refused_relay_is_told_to_return_after_the_next_document_at_a_moment_of_its_own() {
    let wait = |rig: &mut Rig| {
        let (relay, now) = (rig.relay(1), rig.time());
        let own = PERIOD / 512 * u32::from(relay.profile().identity.id().0[0]);
        let wait = find!(refusal(rig, relay), UploadError::Budget { wait, .. } => wait).unwrap();
        (now + (wait - own)).since(
            rig.schedule()
                .deadline(lanternway_format::Period(START + 1)),
        )
    };
    let full = |param| {
        Rig::with(|body| {
            list(body, [0]);
            set(body, param, 1);
        })
    };
    assert_eq!(wait(&mut full("narrow-snapshot-bytes")), 3 * PERIOD);
    for (after_cut, documents, periods) in [
        (PERIOD / 4 - INSTANT, 0, 0),
        (PERIOD / 4, 0, 1),
        (INSTANT, 1, 1),
    ] {
        let mut rig = full("narrow-burst-bytes");
        rig.wait_for_cut();
        rig.pass(documents);
        rig.wait(after_cut);
        assert_eq!(wait(&mut rig), periods * PERIOD);
    }
}

#[test]
fn an_origin_has_a_ninth_of_what_a_prefix_has_left_under_way_at_once() {
    for (burst, under_way) in [(8, 1), (26, 2), (27, 3)] {
        let mut rig = with_burst(burst);
        rig.script(1..=8, |peer| peer.accepts = false);
        let mut relays = rig.relays(1..=4);
        let elsewhere = Some(SocketAddrV4::new(Ipv4Addr::new(127, 1, 1, 1), 9001));
        relays.extend([rig.profile(5, |profile| profile.ipv4 = elsewhere)]);
        rig.post(&relays);
        assert_eq!(rig.batches()[0].descriptors.len(), under_way + 1);
    }
}

#[test]
fn an_upload_waits_four_seconds_for_its_neighbours() {
    let mut rig = with_burst(8);
    let tickets = rig.post(&rig.relays(1..=3));
    rig.wait(millis(100));
    assert!(
        tickets
            .iter()
            .all(|ticket| rig.world.replies[ticket].is_ok())
    );
    rig.script(1..=8, |peer| peer.accepts = false);
    let waiting = rig.post(&rig.relays(4..=5))[1];
    rig.assert_after(millis(4000), |rig| rig.world.replies.contains_key(&waiting));
    assert_eq!(rig.world.replies[&waiting], Err(UploadError::Full));
}

#[test]
fn each_refusal_has_a_status_that_says_whether_to_try_again() {
    let budget = UploadError::Budget {
        budget: OverBudget::List,
        wait: millis(1500),
    };
    assert!(budget.to_string().ends_with("come back in 2 s"));
    for (error, status) in [
        (DescriptorError::Signature.into(), 400),
        (AdmissionError::NoAddress.into(), 400),
        (UploadError::Rejected, 403),
        (UploadError::Revision { known: nth(1) }, 409),
        (UploadError::Retired, 410),
        (DescriptorError::TooLarge(2049).into(), 413),
        (
            UploadError::Unreachable((Ipv4Addr::LOCALHOST, 1).into()),
            422,
        ),
        (UploadError::TooOften, 429),
        (budget, 429),
        (UploadError::Full, 503),
        (UploadError::NotReady, 503),
        (UploadError::NoQuorum, 503),
    ] {
        assert_eq!(error.status(), status);
    }
}

/// Seat 1 offers these relays one by one. Returns how many are accepted.
fn accepted(rig: &mut Rig, relays: std::ops::RangeInclusive<u32>, are_certified: bool) -> usize {
    let offer = |relay: &u32| {
        let relay = rig.relay(*relay);
        let is_accepted = rig.accepts(&relay);
        if is_accepted && are_certified {
            rig.hold(&rig.certificate(relay)).unwrap();
        }
        is_accepted
    };
    relays.filter(offer).count()
}

#[test]
fn an_origins_uncertified_uploads_take_a_sixth_of_a_burst_even_after_a_restart() {
    let mut rig = with_burst(18);
    assert_eq!(accepted(&mut rig, 1..=5, true), 5);
    assert_eq!(accepted(&mut rig, 6..=9, false), 3);
    rig.restart();
    assert_eq!(accepted(&mut rig, 9..=9, false), 0);
    assert_eq!(upload!(rig.relay(9)), None, "other origins are unaffected");
}

#[test]
fn a_certificate_that_comes_before_our_own_acceptance_counts_all_the_same() {
    let mut rig = with_burst(6);
    let first = rig.relay(1);
    rig.hold(&rig.certificate(first.clone())).unwrap();
    assert!(rig.accepts(&first));
    assert_eq!(accepted(&mut rig, 2..=3, false), 1);
}

#[test]
fn a_restart_refills_no_budget_and_charges_are_forgotten_with_their_certificates() {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", 6 * NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", NEWCOMER_BYTES);
    });
    assert_eq!(accepted(&mut rig, 1..=7, true), 6);
    rig.publish(|body| list(body, 1..=6));
    rig.pass(1);
    rig.restart();
    assert_eq!(accepted(&mut rig, 7..=12, true), 2);
    rig.publish(|body| list(body, 7..=8));
    for (documents, charges) in [(12, 8), (1, 2), (2, 0)] {
        rig.pass(documents);
        assert_eq!(rig.records(StoragePlace::Disk, "charge-"), charges);
    }
}

#[test]
fn a_repeat_is_free_for_three_documents_and_later_needs_room_again() {
    for (documents, is_free) in [(3, true), (4, false)] {
        let mut rig = with_burst(1);
        let relay = rig.relay(1);
        assert!(rig.accepts(&relay));
        rig.pass(documents);
        assert_eq!(rig.accepts(&relay), is_free);
    }
}
