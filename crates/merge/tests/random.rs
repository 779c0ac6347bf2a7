//! The shared random value, and the keys that the annex lists for each seat.

mod world;

use std::collections::HashSet;

use curve25519_dalek::{RistrettoPoint, ristretto::CompressedRistretto};
use lanternway_format::{
    Body, Entry, Flags, Hash256, Period, PublicKey, Seat, Signer, Timestamp, UnverifiedDocument,
    testing,
};
use lanternway_merge::{Contribution, Draw, Elements, Opinion, Version, Vote, VoteError};
use world::{UP, World, ballots};

fn votes(world: &World, former: &[Signer]) -> Vec<Vote> {
    let draw = Draw::new(
        &world.test.network,
        world.parent.period().next(),
        Some(&world.parent),
    );
    let vote = |(seat, signer): (u8, &Signer)| {
        let mut vote = Vote::new(signer.certificate);
        let holds = former.iter().chain([signer]).map(|it| &it.key);
        vote.settings.random = draw.contribute(Seat(seat), &signer.key, holds);
        Vote::decode(&vote.encode(&[]), &[]).unwrap()
    };
    (0..).zip(&world.test.signers).map(vote).collect()
}

fn advance(world: &mut World, former: &[Signer]) -> Body {
    world.advance(&votes(world, former));
    Body::clone(world.parent.unverified_body())
}

fn after(documents: usize) -> World {
    let mut world = World::new([]);
    world.only = Some(Version::V5);
    (0..documents).for_each(|_| drop(advance(&mut world, &[])));
    world
}

fn seats(body: &Body, keyword: &str) -> Vec<u8> {
    body.seat_lines::<Elements>(keyword)
        .keys()
        .map(|seat| seat.0)
        .collect()
}

fn point(element: &PublicKey) -> RistrettoPoint {
    CompressedRistretto(element.0).decompress().unwrap()
}

#[test]
fn keys_come_first_then_a_pot_and_then_a_drawn_value_and_no_value_is_repeated() {
    let mut world = after(0);
    let mut bodies = Vec::from_iter((0..4).map(|_| advance(&mut world, &[])));
    bodies.push(world.merge(&vec![world.vote(Vec::new()); 6], &[]));
    let drawn = bodies
        .iter()
        .map(|it| (it.is_random_drawn(), it.random.unwrap().period.0));
    assert_eq!(
        Vec::from_iter(drawn),
        [(false, 0), (false, 0), (true, 3), (true, 4), (false, 4)]
    );
    let values: HashSet<_> = bodies.iter().map(|it| it.random.unwrap().value).collect();
    assert_eq!(values.len(), 5);
    let keywords = bodies[3]
        .unknown_annex_lines
        .iter()
        .map(|it| it.split(' ').next());
    assert!(keywords.chain([Some("sanctioned")]).is_sorted());
}

#[test]
fn every_choice_of_six_votes_gives_one_value_though_three_of_them_open_nothing() {
    let world = after(2);
    let votes = votes(&world, &[]);
    let whole = world.merge(&votes, &[]);
    assert!(whole.is_random_drawn());
    let mute = world.vote(Vec::new());
    for chosen in (0..512_usize).filter(|it| it.count_ones() == 6) {
        let mut ballots = ballots(&votes);
        ballots.retain(|it| chosen >> it.seat.0 & 1 == 1);
        (0..3).for_each(|index| ballots[(chosen + index) % 6].vote = &mute);
        assert_eq!(world.merge_ballots(&ballots, &[]).random, whole.random);
    }
}

/// The second round can't tell whether the first had a list. So one that passes over that list has its value too.
#[test]
fn a_round_that_fails_gives_no_second_draw() {
    let world = after(2);
    let [first, second] = [4, 5].map(|period| {
        let draw = Draw::new(&world.test.network, Period(period), Some(&world.parent));
        let said = |(seat, it): (u8, &Signer)| {
            (Seat(seat), draw.contribute(Seat(seat), &it.key, [&it.key]))
        };
        let said = Vec::from_iter((0..).zip(&world.test.signers).map(said));
        draw.value(said.iter().map(|(seat, it)| (*seat, it)))
            .unwrap()
    });
    assert_eq!(first, second);
}

#[test]
fn three_shares_give_the_value_and_two_do_not() {
    let world = after(2);
    let mut votes = votes(&world, &[]);
    let drawn = world.merge(&votes, &[]).random.unwrap().value;
    let [a, b, c] = [0, 1, 2].map(|seat| point(&votes[seat].settings.random.opening.0[0]));
    let (network, parent) = (world.test.network.id(), world.parent.digest());
    let value = |it: RistrettoPoint| {
        Hash256::of_pieces([
            &b"lanternway random v1\n"[..],
            &network.0,
            &parent.0,
            &it.compress().0,
        ])
    };
    assert_eq!(value(a + a + a - b - b - b + c), drawn);
    assert_ne!(value(a + a - b), drawn);
    votes[2..]
        .iter_mut()
        .for_each(|it| it.settings.random.opening.0.clear());
    assert!(!world.merge(&votes, &[]).is_random_drawn());
}

#[test]
fn a_part_that_is_bent_cut_padded_copied_or_negated_counts_as_none() {
    let parts: [fn(&mut Contribution) -> &mut Elements; 3] =
        [|it| &mut it.key, |it| &mut it.dealing, |it| &mut it.opening];
    for (documents, part) in parts.into_iter().enumerate() {
        let world = after(documents);
        let mut votes = votes(&world, &[]);
        votes.truncate(6);
        let [own, other] = [0, 1].map(|seat| part(&mut votes[seat].settings.random).0.clone());
        let mut merge = |elements| {
            *part(&mut votes[0].settings.random) = Elements(elements);
            world.merge(&votes, &[])
        };
        let without = merge(Vec::new());
        assert_ne!(merge(own.clone()), without);
        let mut negated = other.clone();
        negated[0] = PublicKey((-point(&other[0])).compress().0);
        let padded = [&own[..], &[PublicKey::default()]].concat();
        let mut spoilt = vec![
            other.clone(),
            negated,
            own[..own.len() - 1].to_vec(),
            padded,
        ];
        for index in 0..own.len() {
            for element in [other[index], PublicKey([0; 32]), PublicKey([255; 32])] {
                spoilt.push([&own[..index], &[element], &own[index + 1..]].concat());
            }
        }
        spoilt
            .into_iter()
            .for_each(|it| assert_eq!(merge(it), without));
    }
}

#[test]
fn the_dealings_of_two_make_no_pot() {
    let world = after(1);
    let mut votes = votes(&world, &[]);
    for (dealers, shares) in [(3, 9), (2, 0)] {
        votes[dealers..]
            .iter_mut()
            .for_each(|it| it.settings.random.dealing.0.clear());
        assert_eq!(
            seats(&world.merge(&votes, &[]), "random-share").len(),
            shares
        );
    }
}

#[test]
fn all_nine_can_change_their_signing_keys_at_once() {
    let mut world = after(3);
    let (former, keys) = (world.test.signers.clone(), |body: &Body| {
        body.seat_lines::<PublicKey>("random-key")
    });
    let before = keys(world.parent.unverified_body());
    world.test.signers = world
        .test
        .identities
        .iter()
        .map(|it| testing::signer(it, 2, 0))
        .collect();
    for _ in 0..4 {
        let body = advance(&mut world, &former);
        assert!(body.is_random_drawn());
        assert!(before.iter().all(|(seat, key)| keys(&body)[seat] != *key));
    }
}

#[test]
fn a_key_stays_while_its_seat_is_away_and_goes_with_a_revocation_whatever_the_thief_votes() {
    let mut world = after(3);
    let owner = testing::signer(&world.test.identities[0], 3, 3);
    world.test.signers[0] = testing::signer(&world.test.identities[0], 2, 0);
    let mut six = votes(&world, &[])[..6].to_vec();
    six[1].revocations = vec![(Seat(0), owner.certificate)];
    world.advance(&six);
    assert_eq!(
        seats(world.parent.unverified_body(), "random-key"),
        Vec::from_iter(1..9)
    );
    world.test.signers[0] = owner;
    assert_eq!(seats(&advance(&mut world, &[]), "random-key").len(), 9);
}

#[test]
fn a_key_goes_when_its_signing_key_expires() {
    let mut world = after(0);
    let end = world.test.network.schedule().valid_until(Period(3));
    world.test.signers[8] = testing::signer(&world.test.identities[8], 2, 0);
    world.test.signers[8].certificate.until = end.as_secs();
    advance(&mut world, &[]);
    world.test.signers.pop();
    let counts = [(); 2].map(|()| seats(&advance(&mut world, &[]), "random-key").len());
    assert_eq!(counts, [9, 8]);
}

#[test]
fn a_vote_has_its_part_only_on_a_parent_of_version_5_and_within_a_bound() {
    let (old, world) = (after(0), after(3));
    let mut vote = votes(&world, &[]).remove(0);
    vote.settings.checkpoint_key = Some(PublicKey([1; 32]));
    let plain = Vote::new(vote.certificate);
    assert_eq!(vote.encode(&[]).len() - plain.encode(&[]).len(), 551);
    let allowed_on = |world: &World| {
        vote.settings
            .clone()
            .allowed_on(Some(world.parent.unverified_body()))
    };
    assert_eq!(
        [&allowed_on(&old), &allowed_on(&world)],
        [&plain.settings, &vote.settings]
    );
    vote.settings
        .random
        .dealing
        .0
        .resize(1000, PublicKey::default());
    assert_eq!(
        Vote::decode(&vote.encode(&[]), &[]),
        Err(VoteError::TooMany)
    );
}

#[test]
fn a_relay_is_not_stable_in_the_first_list_that_has_it_at_its_address() {
    assert_new_addresses_are_not_stable(Version::V5);
    assert_new_addresses_are_not_stable(Version::V6);
}

fn assert_new_addresses_are_not_stable(version: Version) {
    let stable = Opinion {
        set: UP.set | Flags::STABLE,
        ..UP
    };
    let listed = |relay| Entry::new(testing::descriptor(relay, Timestamp(0)).profile);
    let mut world = World::new([listed(0), listed(1)]);
    world.only = Some(version);
    let [stays, moves] = [0, 1].map(|relay| {
        world.upload(relay, |profile| {
            profile.revision += 1;
            let address = profile.ipv4.as_mut().unwrap();
            address.set_port(address.port() + relay as u16);
        })
    });
    let uploads = [&stays, &moves, &world.upload(2, |_| {})];
    let mut vote = world.vote(vec![stable; 2]);
    vote.newcomers = uploads[1..].iter().map(|it| world::newcomer(it)).collect();
    vote.newcomers.iter_mut().for_each(|it| it.opinion = stable);
    vote.newcomers.sort_by_key(|it| it.upload);
    let flags = |body: &Body| uploads.map(|it| body.entry(&it.profile().identity).unwrap().flags);
    let body = world.merge(&vec![vote; 9], &uploads);
    assert_eq!(flags(&body), [stable.set, UP.set, UP.set]);
    world.parent = UnverifiedDocument::new(body, Vec::new());
    assert_eq!(
        flags(&world.merge(&vec![world.vote(vec![stable; 3]); 9], &[])),
        [stable.set; 3]
    );
}

/// Whoever knows the value early could otherwise choose which of many waiting relays become responsible.
#[test]
fn a_relay_is_not_stable_in_the_list_in_which_it_becomes_usable() {
    let stable = Opinion {
        set: UP.set | Flags::STABLE,
        ..UP
    };
    for (version, lacked, are_stable) in [
        (Version::V6, [Flags::VALID, Flags::EXIT], [false, true]),
        (Version::V6, [Flags::RUNNING, Flags::EXIT], [false, true]),
        (Version::V6, [Flags::RUNNING, Flags::VALID], [true, true]),
        (Version::V5, [Flags::VALID, Flags::EXIT], [true, true]),
    ] {
        let entries = [0, 1].map(|relay| Entry {
            flags: stable.set - lacked[relay as usize],
            ..Entry::new(testing::descriptor(relay, Timestamp(0)).profile)
        });
        let mut world = World::new(entries.clone());
        world.only = Some(version);
        for expected in [are_stable, [true, true]] {
            let body = world.merge(&vec![world.vote(vec![stable; 2]); 9], &[]);
            let is_stable =
                |it: &Entry| body.entry(&it.profile.identity).unwrap().flags == stable.set;
            assert_eq!(entries.each_ref().map(is_stable), expected, "{lacked:?}");
            world.parent = UnverifiedDocument::new(body, Vec::new());
        }
    }
}

/// The Python verifier checks these. `LANTERNWAY_WRITE_VECTORS=1` writes them anew.
#[test]
fn the_committed_vectors_are_what_the_merge_makes() {
    let mut world = after(1);
    // So that one share is locked to a key that has been replaced.
    let former = [world.test.signers[1].clone()];
    world.test.signers[1] = testing::signer(&world.test.identities[1], 2, 0);
    for name in ["random-keys", "random-pot", "random-drawn"] {
        let path = format!(
            "{}/../../verifier/vectors/{name}.txt",
            env!("CARGO_MANIFEST_DIR")
        );
        let files = [
            (path.clone() + ".annex", world.parent.annex_text().to_vec()),
            (path, world.parent.text().to_vec()),
        ];
        for (path, text) in files {
            if std::env::var_os("LANTERNWAY_WRITE_VECTORS").is_some() {
                std::fs::write(&path, &text).unwrap();
            }
            assert!(std::fs::read(&path).unwrap() == text, "{path}");
        }
        advance(&mut world, &former);
    }
}

/// Readers refuse such a value, unless their program has chosen otherwise.
#[test]
fn a_value_that_a_leader_has_steered_says_that_it_was_not_drawn() {
    let votes = votes(&after(0), &[]);
    let [one, other] = [6, 7].map(|count| {
        let mut world = after(0);
        world.advance(&votes[..count]);
        advance(&mut world, &[])
    });
    assert_ne!(one.random, other.random);
    assert!(!one.is_random_drawn() && !other.is_random_drawn());
}
