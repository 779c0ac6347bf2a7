//! What a document keeps of its parent when an upload, a key or a hand-over changes the rest.

mod world;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, SocketAddrV6};

use lanternway_format::{
    Allowance, Body, Entry, Epoch, Flags, Handover, Height, Period, Profile, Role, Seat, Standing,
    UnverifiedDocument, testing,
};
use lanternway_merge::{Opinion, Vote};
use world::{UP, World, newcomer};

/// A founded network, whose parent has height 100.
fn founded(entries: impl IntoIterator<Item = Entry>, edit: impl FnOnce(&mut Body)) -> World {
    let mut world = World::new(entries);
    let mut body = Body {
        height: Height(100),
        ..Body::clone(world.parent.unverified_body())
    };
    edit(&mut body);
    world.parent = UnverifiedDocument::new(body, Vec::new());
    world
}

fn six(world: &World, opinion: Opinion, edit: impl FnOnce(&mut Vote)) -> Vec<Vote> {
    let mut vote = world.vote(vec![opinion; world.entries().len()]);
    edit(&mut vote);
    vec![vote; 6]
}

fn second(number: u32) -> Option<SocketAddrV6> {
    Some(SocketAddrV6::new(
        Ipv6Addr::new(0x2001, 0xdb8, number as u16, 0, 0, 0, 0, 1),
        1,
        0,
        0,
    ))
}

/// What one upload of revision 2 makes of an entry.
fn revised(entry: Entry, edit: impl FnOnce(&mut Profile)) -> Body {
    let world = founded([entry], |_| {});
    let upload = world.upload(0, |profile| {
        profile.revision = 2;
        edit(profile);
    });
    world.merge(&six(&world, UP, |_| {}), &[&upload])
}

#[test]
fn of_a_relays_uploads_the_highest_revision_wins_and_then_the_smaller_digest() {
    let world = founded([], |_| {});
    let upload = |revision, port| {
        world.upload(0, |it| {
            (it.revision, it.probe_port) = (revision, Some(port))
        })
    };
    let mut twins = [upload(2, 1), upload(2, 2)];
    twins.sort_by_key(|twin| twin.digest());
    let older = upload(1, 3);
    for body in world.merge_by_both(&six(&world, UP, |_| {}), &[&twins[1], &twins[0], &older]) {
        assert_eq!(
            (&body.entries[0].profile, body.entries[0].bandwidth),
            (twins[0].profile(), 1000)
        );
    }
}

#[test]
fn a_retired_key_is_remembered_with_its_age() {
    let entry = Entry {
        listed_since: Height(91),
        ..testing::entry(0)
    };
    let body = revised(entry, |profile| profile.standing = Standing::Retired);
    assert_eq!(Vec::from_iter(body.retired.into_values()), [10]);
}

#[test]
fn a_change_of_role_does_not_refill_an_allowance() {
    let allowance = Allowance {
        spent_bytes: 60,
        since: Height(99),
    };
    let body = revised(
        Entry {
            allowance,
            ..testing::entry(0)
        },
        |profile| profile.role = Role::Cache,
    );
    assert_eq!(body.entries[0].allowance, allowance);
}

#[test]
fn a_second_address_stays_confirmed_through_an_upload_only_if_it_is_the_same() {
    for (uploaded, stays) in [(1, true), (2, false)] {
        let entry = Entry::new(Profile {
            ipv6: second(1),
            ..testing::entry(0).profile
        });
        let body = revised(entry, |profile| profile.ipv6 = second(uploaded));
        assert_eq!(body.entries[0].second_confirmed, stays);
    }
}

#[test]
fn a_listed_relay_that_moves_to_a_full_address_is_the_newcomer_there() {
    for (mover, owner) in [(0, 1), (1, 0)] {
        let limit = [("max-per-ipv4".parse().unwrap(), 1)];
        let world = founded([0, 1].map(testing::entry), |body| {
            body.params = limit.into()
        });
        let upload = world.upload(mover, |it| {
            (it.revision, it.ipv4) = (2, testing::entry(owner).profile.ipv4)
        });
        let body = world.merge(
            &six(&world, UP, |vote| vote.newcomers = vec![newcomer(&upload)]),
            &[&upload],
        );
        let is_valid = |relay| {
            body.find(testing::entry(relay).id())
                .unwrap()
                .flags
                .contains(Flags::VALID)
        };
        assert_eq!([mover, owner].map(is_valid), [false, true]);
    }
}

/// How many of these relays, each in a /24 of its own, have their second address confirmed at once.
fn confirmed(relays: u32, second_of: fn(u32) -> u32, edit: impl FnOnce(&mut Body)) -> usize {
    let claimant = |number: u32| {
        let mut entry = testing::entry(number);
        entry.profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::new(127, 1, number as u8, 1), 1));
        entry.profile.ipv6 = second(second_of(number));
        entry
    };
    let world = founded((0..relays).map(claimant), edit);
    let body = world.merge(
        &six(
            &world,
            Opinion {
                second_answers: Some(true),
                ..UP
            },
            |_| {},
        ),
        &[],
    );
    body.entries
        .iter()
        .filter(|entry| entry.second_confirmed)
        .count()
}

#[test]
fn a_document_adds_64_second_addresses_for_a_wide_prefix() {
    assert_eq!(confirmed(65, |number| number, |_| {}), 64);
}

#[test]
fn second_addresses_stop_at_their_own_prefixs_room_in_the_list() {
    for (limit, expected) in [(35, 1), (36, 2)] {
        let limit = [("narrow-snapshot-bytes".parse().unwrap(), limit)];
        assert_eq!(
            confirmed(3, |_| 0, |body| body.params = limit.into()),
            expected
        );
    }
}

#[test]
fn a_seats_key_is_the_first_shown_with_the_highest_serial_and_a_revocation_keeps_its_height() {
    let mut world = founded([], |_| {});
    let key =
        |serial, revokes| testing::signer(&world.test.identities[0], serial, revokes).certificate;
    let (first, twin, older) = (key(3, 2), key(3, 1), key(2, 2));
    for shown in [first, twin, older] {
        world.advance(&six(&world, UP, |vote| vote.certificate = shown));
        let record = world.parent.unverified_body().keys[0];
        assert_eq!(
            (
                record.certificate,
                record.revoked_below,
                record.revoked_since.0
            ),
            (first, 2, 101)
        );
    }
}

#[test]
fn a_seats_keys_go_when_it_changes_hands_and_stay_when_it_changes_address() {
    let handover = |seat, identity| Handover {
        epoch: Epoch(1),
        from: Period(2),
        seat: Seat(seat),
        member: testing::member(identity, &testing::key("authority", identity)),
        approvals: Vec::new(),
    };
    for (earlier, identity, stay) in [
        (None, 8, true),
        (None, 9, false),
        (Some(9), 9, true),
        (Some(9), 8, false),
    ] {
        let world = founded([], |body| {
            body.handovers
                .extend(earlier.map(|identity| handover(8, identity)));
            body.handovers.push(handover(7, 10));
        });
        let body = world.merge(
            &six(&world, UP, |vote| {
                vote.handover = Some(handover(8, identity))
            }),
            &[],
        );
        let seats = Vec::from_iter(body.keys.iter().map(|record| record.seat.0));
        assert_eq!(seats, Vec::from_iter(0..8 + u8::from(stay)));
    }
}
