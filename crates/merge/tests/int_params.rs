//! Parameters that may be zero or negative, in votes and in the merge.

mod world;

use lanternway_format::{Period, UnverifiedDocument, VoidPeriods, binary};
use lanternway_merge::{Version, Vote, VoteError, VoteParts};
use world::World;

fn world() -> World {
    let mut world = World::new([]);
    world.only = Some(Version::V5);
    world
}

/// The value of `x` once each of these has been voted, and the others of nine have abstained.
fn after(world: &mut World, values: &[Option<i32>]) -> Option<i32> {
    let mut votes = vec![world.vote(Vec::new()); 9];
    for (vote, value) in votes.iter_mut().zip(values) {
        vote.settings.int_params = [("x".parse().unwrap(), *value)].into();
        *vote = Vote::decode(&vote.encode(&[]), &[]).unwrap();
    }
    world.advance(&votes);
    let read = UnverifiedDocument::parse(world.parent.text(), &world.parent.annex_text());
    read.unwrap().unverified_body().int_param("x")
}

#[test]
fn it_takes_five_who_name_it_alike_to_set_change_or_unset_one() {
    let (mut world, mut held) = (world(), None);
    for value in [Some(0), Some(i32::MIN), Some(i32::MAX), None] {
        let split = [[value; 4], [Some(-7); 4]];
        assert_eq!(after(&mut world, split.as_flattened()), held);
        held = after(&mut world, &[value; 5]);
        assert_eq!(held, value);
    }
}

#[test]
fn version_4_neither_sets_nor_keeps_one() {
    let mut world = world();
    assert_eq!(after(&mut world, &[Some(-1); 9]), Some(-1));
    world.only = Some(Version::V4);
    assert_eq!(after(&mut world, &[Some(-1); 9]), None);
}

fn with_names(world: &World, names: std::ops::Range<u32>) -> Vote {
    let mut vote = world.vote(Vec::new());
    let param = |number| (format!("p{number}").parse().unwrap(), Some(0));
    vote.settings.int_params = names.map(param).collect();
    vote
}

#[test]
fn a_vote_has_at_most_64_and_a_document_512() {
    let mut world = world();
    let fault = |count| Vote::decode(&with_names(&world, 0..count).encode(&[]), &[]).err();
    assert_eq!([fault(64), fault(65)], [None, Some(VoteError::TooMany)]);
    for round in 0..9 {
        world.advance(&vec![with_names(&world, 64 * round..64 * (round + 1)); 9]);
    }
    assert_eq!(world.parent.unverified_body().int_params.len(), 512);
}

#[test]
fn a_vote_without_any_has_only_the_bytes_that_release_0_4_reads() {
    let (world, first, last) = (world(), Period(5), Period(6));
    for void in [vec![], vec![VoidPeriods { first, last }]] {
        let [mut without, mut with] = [0, 1].map(|count| with_names(&world, 0..count));
        for vote in [&mut without, &mut with] {
            vote.settings.void.extend(&void);
            assert_eq!(Vote::decode(&vote.encode(&[]), &[]).as_ref(), Ok(&*vote));
        }
        // A liar spells out the empty parts, which that release would refuse.
        for zeros in 1..8 {
            let mut parts: VoteParts = binary::open(&without.encode(&[])).unwrap();
            parts.head = [&parts.head[..], &vec![0; zeros]].concat().into();
            assert!(Vote::decode(&binary::seal(&parts), &[]).is_err());
        }
    }
}
