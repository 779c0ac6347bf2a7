//! Listed fallbacks and mirrors, in votes and in the merge.

mod world;

use lanternway_format::{Fallback, FallbackKeys, Fallbacks, PublicKey, UnverifiedDocument};
use lanternway_merge::{Settings, Version, Vote, VoteError};
use world::World;

fn world() -> World {
    let mut world = World::new([]);
    world.only = Some(Version::V7);
    world
}

fn set(numbers: impl IntoIterator<Item = u32>, key: u8) -> Fallbacks {
    let keys = FallbackKeys {
        sealing: Some(PublicKey([key; 32])),
        identity: None,
    };
    let url = |number| format!("http://f{number}.test:80").parse().unwrap();
    numbers.into_iter().map(|it| (url(it), keys)).collect()
}

/// What is listed once each set has had so many votes, and the others of nine have abstained.
fn after(world: &mut World, opinions: &[(usize, &Fallbacks)]) -> Fallbacks {
    let mut votes = vec![world.vote(Vec::new()); 9];
    let opinions = (opinions.iter()).flat_map(|(count, it)| std::iter::repeat_n(*it, *count));
    for (vote, wanted) in votes.iter_mut().zip(opinions) {
        vote.settings.fallbacks = Some(wanted.clone());
        *vote = Vote::decode(&vote.encode(&[]), &[]).unwrap();
    }
    world.advance(&votes);
    let read = UnverifiedDocument::parse(world.parent.text(), &world.parent.annex_text());
    read.unwrap().unverified_body().fallbacks.clone()
}

#[test]
fn it_takes_five_who_name_it_alike_to_add_change_or_remove_one() {
    let (mut world, mut listed) = (world(), Fallbacks::new());
    for wanted in [set([1, 2], 1), set([1, 2], 2), set([2], 2), set([], 0)] {
        assert_eq!(after(&mut world, &[(4, &wanted)]), listed);
        listed = after(&mut world, &[(5, &wanted)]);
        assert_eq!(listed, wanted);
    }
}

#[test]
fn liars_can_neither_overrule_five_nor_choose_among_those_who_differ() {
    let (mut world, honest, lie) = (world(), set([1], 1), set([1, 9], 9));
    assert_eq!(after(&mut world, &[(4, &lie), (5, &honest)]), honest);
    let votes = [(4, &lie), (4, &set([1], 2)), (1, &set([], 0))];
    assert_eq!(after(&mut world, &votes), honest);
}

#[test]
fn a_vote_and_a_document_have_at_most_64_and_those_listed_keep_their_places() {
    let mut world = world();
    let fault = |count| {
        let mut vote = world.vote(Vec::new());
        vote.settings.fallbacks = Some(set(0..count, 1));
        (
            vote.settings.fit(),
            Vote::decode(&vote.encode(&[]), &[]).err(),
        )
    };
    assert_eq!(
        [fault(64), fault(65)],
        [(true, None), (false, Some(VoteError::TooMany))]
    );
    let full = after(&mut world, &[(5, &set(100..164, 1))]);
    // Five want the new one, and no five leave out the same old one.
    let without = [100, 101, 102, 103, 104]
        .map(|left| set((100..164).filter(|it| *it != left).chain([1]), 1));
    assert_eq!(
        after(&mut world, &without.each_ref().map(|it| (1, it))),
        full
    );
}

#[test]
fn version_6_neither_lists_them_nor_takes_votes_on_them() {
    let (mut world, wanted) = (world(), set([1], 1));
    let settings = Settings {
        fallbacks: Some(wanted.clone()),
        ..Settings::default()
    };
    for (version, count) in [(Version::V7, 1), (Version::V6, 0)] {
        world.only = Some(version);
        assert_eq!(after(&mut world, &[(9, &wanted)]).len(), count);
        let allowed = settings
            .clone()
            .allowed_on(Some(world.parent.unverified_body()));
        assert_eq!(allowed.fallbacks.iter().count(), count);
    }
}

#[test]
fn operators_who_spell_one_server_differently_vote_alike() {
    let key = PublicKey([0xff; 32]);
    for (text, spelled) in [
        (
            "http://Cache.Example/".into(),
            "http://cache.example:80".into(),
        ),
        (
            format!("http://[2001:0DB8::0:1]:9={key},{key}"),
            format!("http://[2001:db8::1]:9={key},{key}"),
        ),
        (
            "HTTPS://Example.org:443/a=b".into(),
            "https://example.org/a=b/".into(),
        ),
    ] {
        let (text, spelled): (String, String) = (text, spelled);
        assert_eq!(String::from(text.parse::<Fallback>().unwrap()), spelled);
    }
    let mirror =
        |bytes: usize| format!("https://a.test/{}/", "x".repeat(bytes - 16)).parse::<Fallback>();
    assert!(mirror(255).is_ok() && mirror(256).is_err());
    for text in [
        "",
        "a.test:80",
        "ftp://a.test",
        "http://a.test=nonsense",
        "https://a.test/a b",
    ] {
        assert!(text.parse::<Fallback>().is_err(), "{text}");
    }
}
