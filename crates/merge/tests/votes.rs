//! The form of a vote, and what the merge records of the votes.

mod world;

use lanternway_format::{
    Digest, Flags, MAX_ENTRIES, Seat,
    binary::{self, BinaryError},
    testing,
};
use lanternway_merge::{MERGE_VERSION, Merges, Opinion, Settings, Vote, VoteError, VoteParts};
use world::{World, ballots};

fn fault(edit: impl FnOnce(&mut Vote)) -> Option<VoteError> {
    let mut vote = World::new([]).vote(Vec::new());
    edit(&mut vote);
    Vote::decode(&vote.encode(&[]), &[]).err()
}

#[test]
fn a_votes_uploads_and_revocations_each_ascend() {
    for (pair, expected) in [
        ([1, 2], None),
        ([1, 1], Some(VoteError::Order)),
        ([2, 1], Some(VoteError::Order)),
    ] {
        assert_eq!(
            fault(|vote| vote.uploads = pair.map(|byte| Digest([byte; 32])).into()),
            expected
        );
        assert_eq!(
            fault(|vote| vote.revocations = pair.map(|seat| (Seat(seat), vote.certificate)).into()),
            expected
        );
    }
}

#[test]
fn a_vote_has_at_most_24_mib_250_000_uploads_and_16_merge_versions() {
    let sized = |bytes| Vote::decode(&vec![0; bytes], &[]).unwrap_err();
    let most = 24 << 20;
    assert_eq!(
        [most, most + 1].map(sized),
        [
            BinaryError::Version(0).into(),
            VoteError::TooLarge(most + 1)
        ]
    );
    let uploads = |count| fault(|vote| vote.uploads = vec![Digest::default(); count]);
    assert_eq!(
        [MAX_ENTRIES, MAX_ENTRIES + 1].map(uploads),
        [Some(VoteError::Order), Some(VoteError::TooMany)]
    );
    let versions = |count| fault(|vote| vote.settings.merge.versions = (0..count).collect());
    assert_eq!([16, 17].map(versions), [None, Some(VoteError::TooMany)]);
}

#[test]
fn a_column_may_be_no_longer_than_compression_can_make_it() {
    let vote = World::new([]).vote(Vec::new());
    for (excess, expected) in [(0, None), (1, Some(VoteError::Column))] {
        let mut parts: VoteParts = binary::open(&vote.encode(&[])).unwrap();
        let room = Vote::most_column_bytes(0) + excess - parts.columns[0].len() - 8;
        let skipped = [0x184D_2A50, room as u32].map(u32::to_le_bytes);
        let padded = [&parts.columns[0], skipped.as_flattened(), &vec![0; room]];
        parts.columns[0] = padded.concat().into();
        assert_eq!(Vote::decode(&binary::seal(&parts), &[]).err(), expected);
    }
}

#[test]
fn random_opinions_on_25_000_relays_take_under_four_bytes_each() {
    let parent = vec![testing::entry(0); 25_000];
    let opinion = |number: usize| {
        let [known, set, low, high, size, second, ..] = Digest::of_value(&number).0;
        let weight = u32::from(u16::from_le_bytes([low, high])) << (size % 14);
        Opinion {
            known: Flags::from_bits_truncate(known),
            set: Flags::from_bits_truncate(set),
            weight: Some(weight),
            measured: [None, Some(false), Some(true)][usize::from(second / 3 % 3)],
            second_answers: [None, Some(false), Some(true)][usize::from(second % 3)],
            is_unheard: false,
            is_hit: false,
        }
    };
    let vote = World::new([]).vote((0..parent.len()).map(opinion).collect());
    assert!(vote.encode(&parent).len() < 4 * parent.len());
}

#[test]
fn settings_fit_just_when_a_vote_with_them_can_be_read() {
    for count in [64, 65] {
        let params = (0..count)
            .map(|number| (format!("p{number}").parse().unwrap(), 1))
            .collect();
        let settings = Settings {
            params,
            ..Settings::default()
        };
        assert_eq!(
            [
                settings.fit(),
                fault(|vote| vote.settings = settings).is_none()
            ],
            [count == 64; 2]
        );
    }
}

#[test]
fn opinions_that_contradict_the_parent_in_everything_survive_their_encoding() {
    let mut entry = testing::entry(0);
    (entry.profile.ipv6, entry.second_confirmed) = ("[2001:db8::1]:1".parse().ok(), true);
    let parent = vec![entry; 100];
    for second_answers in [None, Some(false), Some(true)] {
        let opinion = Opinion {
            known: Flags::all(),
            set: !parent[0].flags,
            weight: Some(999_000_000),
            measured: None,
            second_answers,
            is_unheard: false,
            is_hit: false,
        };
        let vote = World::new([]).vote(vec![opinion; 100]);
        assert_eq!(Vote::decode(&vote.encode(&parent), &parent), Ok(vote));
    }
}

#[test]
fn a_document_names_its_merge_its_voters_and_their_votes() {
    let world = World::new([]);
    let votes = vec![world.vote(Vec::new()); 7];
    let merged = &ballots(&votes)[1..];
    let body = world.merge_ballots(merged, &[]);
    assert_eq!(
        (body.merge_version, body.voters),
        (MERGE_VERSION, (1..7).map(Seat).collect())
    );
    assert_eq!(
        body.votes,
        Digest::of_value(&Vec::from_iter(merged.iter().map(|ballot| ballot.digest)))
    );
}

#[test]
fn a_measured_flag_takes_a_majority_of_the_votes_and_lifting_a_sanction_one_of_the_seats() {
    let network = World::new([]).test.network;
    let needed = |flag| Opinion::needed_to_change(&network, Some(Flags::BAD_EXIT), flag, 6);
    assert_eq!(
        [Flags::RUNNING, Flags::BAD_EXIT, Flags::VALID].map(needed),
        [4, 5, 5]
    );
}

#[test]
fn this_release_runs_its_own_merge_and_the_one_before() {
    let merges = Merges::default();
    assert_eq!(merges.versions(), [3, 4, 5, 6, 7, MERGE_VERSION]);
    assert_eq!(
        [MERGE_VERSION, MERGE_VERSION + 1].map(|version| merges.can_run(version)),
        [true, false]
    );
}
