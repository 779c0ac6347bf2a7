mod world;

use std::collections::BTreeMap;

use lanternway_format::{Entry, Flags, Height, Position, RequiredVersion, Timestamp, testing};
use lanternway_merge::{
    Newcomer, Opinion, Version, Vote, VoteError, position_weights, round_weight,
};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use world::{DOWN, UP, World, ballots, newcomer};

const RELAYS: usize = 6;

fn opinion() -> impl Strategy<Value = Opinion> {
    (
        any::<u8>(),
        any::<u8>(),
        proptest::option::of(prop_oneof![0..3000_u32, any::<u32>()]),
        any::<Option<bool>>(),
    )
        .prop_map(|(known, set, weight, second_answers)| Opinion {
            known: Flags::from_bits_truncate(known),
            set: Flags::from_bits_truncate(known & set),
            weight: weight.map(round_weight),
            measured: None,
            second_answers,
            is_unheard: false,
            is_hit: false,
        })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn the_order_of_votes_and_uploads_does_not_matter(
        opinions in vec(vec(opinion(), RELAYS), 6..=9),
        uploads in vec((0..12_u32, 1..4_u32, 0..3_u8), 0..20),
        order in Just((0..20_usize).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let mut world = World::new((0..RELAYS as u32).map(testing::entry));
        let votes: Vec<_> = opinions.into_iter().map(|listed| world.vote(listed)).collect();
        let uploads: Vec<_> = uploads.iter().map(|(relay, revision, twin)| world.upload(*relay, |profile| {
            profile.revision = *revision;
            profile.onion_key.0[0] = *twin;
        })).collect();
        let (ballots, uploads) = (ballots(&votes), uploads.iter().collect::<Vec<_>>());
        let shuffled_ballots: Vec<_> = order.iter().filter_map(|index| ballots.get(*index).copied()).collect();
        let shuffled_uploads: Vec<_> = order.iter().filter_map(|index| uploads.get(*index).copied()).collect();
        for version in [Version::V3, Version::V4] {
            world.only = Some(version);
            prop_assert_eq!(world.merge_ballots(&ballots, &uploads), world.merge_ballots(&shuffled_ballots, &shuffled_uploads));
        }
    }

    #[test]
    fn two_liars_cannot_add_or_drop_a_relay_or_leave_the_honest_range(
        honest in vec(vec(opinion(), RELAYS), 4..=7),
        lies in vec(vec(opinion(), RELAYS), 2),
        lied_param in any::<u32>(),
    ) {
        let world = World::new((0..RELAYS as u32).map(testing::entry));
        let mut votes: Vec<_> = honest.iter().chain(&lies).map(|listed| world.vote(listed.clone())).collect();
        for lie in &mut votes[honest.len()..] {
            lie.newcomers.push(newcomer(&world.upload(99, |_| {})));
            lie.settings.params.insert("invented".parse().unwrap(), lied_param);
            lie.settings.recommended_versions = Some(["6.6.6".parse().unwrap()].into());
        }
        let body = world.merge(&votes, &[]);
        prop_assert!(body.params.is_empty() && body.recommended_versions.is_empty());
        prop_assert_eq!(body.entries.len(), RELAYS);
        for (index, (before, after)) in world.entries().iter().zip(&body.entries).enumerate() {
            prop_assert_eq!(&before.profile, &after.profile);
            let weights = || honest.iter().map(|vote| vote[index].weight.unwrap_or(before.weight));
            prop_assert!((weights().min().unwrap()..=weights().max().unwrap()).contains(&after.weight));
            for flag in Flags::all().iter() {
                let for_change = honest.iter().filter(|vote| vote[index].on(flag) == Some(!before.flags.contains(flag))).count();
                let changed = before.flags.contains(flag) != after.flags.contains(flag);
                prop_assert!(!changed || for_change >= 2, "liars and one dissenter changed {flag}");
                prop_assert!(changed || for_change < honest.len(), "liars blocked {flag}");
            }
        }
    }

    #[test]
    fn a_vote_survives_its_encoding(listed in vec(opinion(), RELAYS), extra in opinion()) {
        let world = World::new((0..RELAYS as u32).map(testing::entry));
        let mut vote = world.vote(listed);
        let upload = world.upload(99, |_| {}).digest();
        vote.uploads.push(upload);
        vote.newcomers.extend((extra != Opinion::default()).then_some(Newcomer { upload, opinion: extra }));
        let bytes = vote.encode(world.entries());
        prop_assert_eq!(Vote::decode(&bytes, world.entries()), Ok(vote));
        prop_assert_eq!(Vote::decode(&bytes, &world.entries()[1..]), Err(VoteError::Column));
    }

    #[test]
    fn weights_keep_three_digits(weight in 0..999_000_000_u32) {
        let (text, rounded) = (weight.to_string(), round_weight(weight).to_string());
        prop_assert_eq!(format!("{:0<width$}", &text[..text.len().min(3)], width = text.len()), rounded);
    }

    #[test]
    fn every_position_that_some_relay_can_fill_gets_weight(weights in [0..4_u32, 0..4, 0..4, 0..4]) {
        let kinds = [Flags::empty(), Flags::GUARD, Flags::EXIT, Flags::GUARD | Flags::EXIT];
        let entry = |(kind, size): (Flags, u32)| Entry { flags: UP.set | kind, weight: size * size * 1000, ..testing::entry(0) };
        let entries: Vec<_> = kinds.into_iter().zip(weights).map(entry).collect();
        let shares = position_weights(&entries);
        let total = |position| entries.iter().map(|entry| u64::from(entry.weight) * u64::from(shares.share(entry.flags, position))).sum::<u64>();
        prop_assert_eq!(total(Position::Guard) > 0, weights[1] + weights[3] > 0);
        prop_assert_eq!(total(Position::Exit) > 0, weights[2] + weights[3] > 0);
        prop_assert_eq!(total(Position::Middle) > 0, weights.iter().sum::<u32>() > 0);
    }
}

#[test]
fn a_stopped_relay_is_listed_for_24_documents_and_no_more() {
    let mut world = World::new([testing::entry(0)]);
    for _ in 0..24 {
        world.advance(&vec![world.vote(vec![DOWN]); 6]);
        assert_eq!(world.entries()[0].idle_since, Some(Height(2)));
    }
    world.advance(&vec![world.vote(vec![DOWN]); 6]);
    assert_eq!(world.entries(), []);
}

#[test]
fn running_does_not_follow_a_key_to_another_address() {
    let world = World::new([testing::entry(0)]);
    let moved = world.upload(0, |profile| {
        profile.revision = 2;
        profile.ipv4 = Some("127.9.9.9:1".parse().unwrap());
    });
    let mut votes = vec![world.vote(vec![UP]); 6];
    let entry = &world.merge(&votes, &[&moved]).entries[0];
    assert_eq!(
        (&entry.profile, entry.flags, entry.weight),
        (moved.profile(), Flags::VALID, 1000)
    );
    votes[..4]
        .iter_mut()
        .for_each(|vote| vote.newcomers.push(newcomer(&moved)));
    assert!(world.merge(&votes, &[&moved]).entries[0].is_usable());
}

#[test]
fn the_seventeenth_relay_on_an_address_loses_valid_and_the_incumbents_keep_it() {
    let shared = Some("127.9.9.9:1".parse().unwrap());
    let at_shared = |relay| {
        let mut entry = testing::entry(relay);
        entry.profile.ipv4 = shared;
        entry
    };
    for (incumbents, admitted) in [(15, true), (16, false)] {
        let world = World::new((0..incumbents).map(at_shared));
        let upload = world.upload(50, |profile| profile.ipv4 = shared);
        let vote = Vote {
            newcomers: vec![newcomer(&upload)],
            ..world.vote(vec![UP; incumbents as usize])
        };
        let body = world.merge(&vec![vote; 6], &[&upload]);
        assert_eq!(
            body.entry(&upload.profile().identity).unwrap().is_usable(),
            admitted
        );
        assert_eq!(
            body.entries
                .iter()
                .filter(|entry| entry.is_usable())
                .count(),
            16
        );
    }
}

#[test]
fn a_majority_sets_and_unsets_a_parameter() {
    let mut world = World::new([]);
    let votes = |world: &World, count: usize, value: u32| {
        let mut votes = vec![world.vote(Vec::new()); 9];
        votes[..count].iter_mut().for_each(|vote| {
            vote.settings.params = BTreeMap::from([("x".parse().unwrap(), value)])
        });
        votes
    };
    for (count, value, expected) in [(4, 7, None), (5, 7, Some(7)), (4, 0, Some(7)), (5, 0, None)] {
        world.advance(&votes(&world, count, value));
        assert_eq!(world.parent.unverified_body().param("x"), expected);
    }
}

/// Six merged votes, of which `count` are changed by `edit` and the rest abstain.
fn six_votes(world: &World, count: usize, edit: impl Fn(&mut Vote)) -> Vec<Vote> {
    let mut votes = vec![world.vote(vec![Opinion::default(); world.entries().len()]); 6];
    votes[..count].iter_mut().for_each(edit);
    votes
}

#[test]
fn four_of_six_votes_do_not_lift_a_sanction_and_five_do() {
    let flags = Flags::RUNNING | Flags::BAD_EXIT;
    let world = World::new([Entry {
        flags,
        ..testing::entry(0)
    }]);
    for (count, expected) in [(4, flags), (5, UP.set)] {
        let votes = six_votes(&world, count, |vote| vote.listed[0] = UP);
        assert_eq!(world.merge(&votes, &[]).entries[0].flags, expected);
    }
}

#[test]
fn four_of_six_votes_impose_a_sanction_and_move_a_measured_flag() {
    let world = World::new([Entry {
        flags: UP.set,
        ..testing::entry(0)
    }]);
    let set = Flags::BAD_EXIT | Flags::FAST;
    let votes = six_votes(&world, 4, |vote| vote.listed[0] = Opinion { set, ..UP });
    assert_eq!(world.merge(&votes, &[]).entries[0].flags, set);
}

#[test]
fn a_relay_does_not_shed_a_sanction_by_becoming_a_cache() {
    let world = World::new([Entry {
        flags: Flags::BAD_EXIT,
        ..testing::entry(0)
    }]);
    let cache = world.upload(0, |profile| {
        profile.revision = 2;
        profile.role = lanternway_format::Role::Cache;
    });
    let votes = six_votes(&world, 4, |vote| vote.newcomers.push(newcomer(&cache)));
    let merged = world.merge(&votes, &[&cache]);
    assert_eq!(merged.entries[0].flags, Flags::RUNNING | Flags::BAD_EXIT);
}

#[test]
fn four_of_six_votes_do_not_change_a_setting_and_five_do() {
    let mut world = World::new([]);
    for (count, value, expected) in [
        (4, 7, None),
        (5, 7, Some(7)),
        (4, 3, Some(7)),
        (5, 3, Some(3)),
    ] {
        let version = |value: u32| value.to_string().parse().unwrap();
        let required = |value| RequiredVersion {
            version: version(value),
            from: Timestamp::from_secs(1 << 31),
        };
        world.advance(&six_votes(&world, count, |vote| {
            vote.settings.params = BTreeMap::from([("x".parse().unwrap(), value)]);
            vote.settings.recommended_versions = Some([version(value)].into());
            vote.settings.recommended_relay_versions = Some([version(value)].into());
            vote.settings.required_version = Some(required(value));
        }));
        let body = world.parent.unverified_body();
        assert_eq!(body.param("x"), expected);
        assert_eq!(body.required_version, expected.map(required));
        assert_eq!(
            body.recommended_versions,
            expected.map(version).into_iter().collect()
        );
        assert_eq!(
            body.recommended_relay_versions,
            expected.map(version).into_iter().collect()
        );
    }
}

#[test]
fn twins_and_unknown_parts_of_a_parent_do_not_reach_the_next_document() {
    let (mut first, mut twin) = (testing::entry(1), testing::entry(1));
    twin.profile.identity.0[31] ^= 0x80;
    first.profile.revision = 2;
    first.extension = "Running,Shiny,Valid later".parse().unwrap();
    let world = World::new([first.clone(), twin]);
    let merged = world.merge(&vec![world.vote(vec![Opinion::default(); 2]); 6], &[]);
    first.extension = Default::default();
    let mut expected = merged.with_entries(vec![first]);
    expected.commit_to_parts();
    assert_eq!(merged.entries, expected.entries);
}

#[test]
fn opinions_on_two_revisions_of_a_newcomer_count_together_unless_it_has_moved() {
    for has_moved in [false, true] {
        let world = World::new([]);
        let first = world.upload(99, |_| {});
        let second = world.upload(99, |profile| {
            profile.revision += 1;
            (profile.ipv4.iter_mut().filter(|_| has_moved)).for_each(|it| it.set_port(77));
        });
        let mut votes = vec![world.vote(Vec::new()); 6];
        for (vote, upload) in votes.iter_mut().zip([&first, &second].into_iter().cycle()) {
            vote.newcomers.push(newcomer(upload));
        }
        for merged in world.merge_by_both(&votes, &[&first, &second]) {
            assert_eq!(merged.entries[0].is_usable(), !has_moved);
        }
    }
}
