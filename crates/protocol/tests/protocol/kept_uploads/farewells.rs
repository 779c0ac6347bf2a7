//! When a relay that has stopped may say that it is leaving.

use lanternway_format::{Flags, PublicKey, SignedDescriptor, Standing, testing};
use lanternway_protocol::UploadError;

use super::ledger::with_standing;
use crate::{admission::set, rig::*};

/// A listed relay that has stopped.
fn stopped() -> Rig {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        (body.entries[0].flags, body.entries[0].idle_since) = (Flags::VALID, Some(body.height));
    });
    rig.world.are_relays_up = Some(false);
    rig
}

#[test]
fn a_relay_that_has_come_back_may_leave_again_without_a_probe() {
    let mut rig = stopped();
    rig.upload(&with_standing(&rig, 2, Standing::Leaving))
        .unwrap();
    rig.world.are_relays_up = Some(true);
    rig.upload(&rig.revision(1, 3)).unwrap();
    rig.world.are_relays_up = Some(false);
    assert_eq!(
        rig.upload(&with_standing(&rig, 4, Standing::Leaving)).err(),
        None
    );
}

#[test]
fn one_who_does_not_know_of_a_move_may_leave_from_the_listed_address() {
    let mut rig = stopped();
    let moved = rig.profile(1, |it| {
        (it.revision, it.ipv4) = (2, testing::entry(9).profile.ipv4)
    });
    rig.world.are_relays_up = Some(true);
    rig.upload(&moved).unwrap();
    rig.world.are_relays_up = Some(false);
    let farewell = with_standing(&rig, 3, Standing::Leaving);
    assert_eq!(rig.upload(&farewell).err(), None);
}

#[test]
fn a_farewell_that_found_no_quorum_can_be_said_again() {
    let mut rig = stopped();
    assert!(rig.accepts(&with_standing(&rig, 2, Standing::Leaving)));
    assert_eq!(
        rig.upload(&with_standing(&rig, 3, Standing::Leaving)).err(),
        None
    );
}

#[test]
fn a_farewell_that_names_no_family_is_free_too() {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        body.entries[0].profile.family = Some(testing::key("family", 1).public());
        set(body, "narrow-burst-bytes", 1);
    });
    assert_eq!(
        rig.upload(&with_standing(&rig, 2, Standing::Leaving)).err(),
        None
    );
}

/// A relay that has been listed as leaving for so many documents, in a range that can pay for one newcomer.
fn left(documents: u64) -> Rig {
    let mut rig = Rig::with(|body| {
        list(body, [1]);
        set(body, "narrow-burst-bytes", 100);
        let entry = &mut body.entries[0];
        (entry.profile.standing, entry.flags) = (Standing::Leaving, Flags::VALID);
        entry.idle_since = Some(body.height.before(documents));
    });
    rig.world.are_relays_up = Some(false);
    rig
}

#[test]
fn a_farewell_may_be_repeated_for_nothing_before_a_document_shows_it() {
    let mut rig = stopped();
    for revision in 2..6 {
        // The first has a price, and the others change nothing more.
        let farewell = rig.profile(1, |it| {
            (it.revision, it.standing) = (revision, Standing::Leaving);
            it.onion_key = PublicKey([9; 32]);
        });
        assert_eq!(rig.upload(&farewell).err(), None);
    }
    assert_eq!(rig.probes(), 0);
}

#[test]
fn one_that_has_left_may_leave_again_whether_or_not_we_have_heard_of_its_return() {
    for has_heard in [false, true] {
        let mut rig = left(7);
        rig.world.are_relays_up = Some(true);
        assert!(!has_heard || rig.accepts(&rig.revision(1, 2)));
        rig.world.are_relays_up = Some(false);
        let farewell = with_standing(&rig, 3, Standing::Leaving);
        assert_eq!(rig.upload(&farewell).err(), None);
    }
}

#[test]
fn farewells_keep_no_entry_listed_once_it_has_been_idle_for_eight_documents() {
    for is_one_waiting in [false, true] {
        let mut rig = left(8);
        let [first, second] = [2, 3].map(|it| with_standing(&rig, it, Standing::Leaving));
        if is_one_waiting {
            rig.hold(&rig.certificate(first)).unwrap();
            rig.pass(1);
        }
        assert!(matches!(
            rig.upload(&second),
            Err(UploadError::Unreachable(_))
        ));
    }
}

/// Relay 1 in another range.
fn elsewhere(rig: &Rig, revision: u32, standing: Standing) -> SignedDescriptor {
    rig.profile(1, |it| {
        (it.revision, it.standing) = (revision, standing);
        it.ipv4 = testing::entry(9).profile.ipv4;
    })
}

#[test]
fn a_probe_elsewhere_buys_no_farewell_at_an_address_that_it_has_left() {
    for (is_listed_as_leaving, is_certified) in [(true, true), (true, false), (false, true)] {
        let mut rig = Rig::with(|body| {
            list(body, [1]);
            let entry = &mut body.entries[0];
            (entry.flags, entry.idle_since) = (Flags::VALID, Some(body.height));
            if is_listed_as_leaving {
                entry.profile.standing = Standing::Leaving;
            }
        });
        if !is_listed_as_leaving {
            rig.upload(&with_standing(&rig, 2, Standing::Leaving))
                .unwrap();
        }
        rig.world.are_relays_up = Some(true);
        let moved = elsewhere(&rig, 3, Standing::Active);
        match is_certified {
            true => assert!(rig.upload(&moved).is_ok()),
            false => assert!(rig.accepts(&moved)),
        }
        rig.world.are_relays_up = Some(false);
        assert!(matches!(
            rig.upload(&with_standing(&rig, 4, Standing::Leaving)),
            Err(UploadError::Unreachable(_))
        ));
    }
}

#[test]
fn after_a_move_it_may_leave_once_from_each_address_in_either_order() {
    for (old, new) in [(3, 4), (4, 3)] {
        let mut rig = stopped();
        rig.world.are_relays_up = Some(true);
        rig.upload(&elsewhere(&rig, 2, Standing::Active)).unwrap();
        rig.world.are_relays_up = Some(false);
        let mut farewells = [
            with_standing(&rig, old, Standing::Leaving),
            elsewhere(&rig, new, Standing::Leaving),
        ];
        farewells.sort_by_key(|it| it.profile().revision);
        for farewell in &farewells {
            assert_eq!(rig.upload(farewell).err(), None);
        }
    }
}
