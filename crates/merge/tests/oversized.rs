//! The limit on a vote's names, which is applied before they are sorted.

use lanternway_format::{binary, testing};
use lanternway_merge::{Settings, Vote, VoteError};

fn vote(params: usize, versions: usize) -> Vote {
    let words = |count| (0..count).map(|number| format!("name{number}").parse().unwrap());
    Vote {
        certificate: testing::signer(&testing::key("authority", 0), 1, 0).certificate,
        handover: None,
        next_handover: None,
        revocations: Vec::new(),
        uploads: Vec::new(),
        listed: Vec::new(),
        newcomers: Vec::new(),
        settings: Settings {
            void: Default::default(),
            sealing_key: None,
            checkpoint_key: None,
            random: Default::default(),
            merge: Default::default(),
            required_version: None,
            fallbacks: None,
            params: words(params).zip(1..).collect(),
            int_params: Default::default(),
            recommended_versions: Some(words(versions).collect()),
            recommended_relay_versions: Some(words(versions).collect()),
        },
    }
}

#[test]
fn a_vote_has_at_most_64_parameters_and_64_versions() {
    let decode = |vote: &Vote| Vote::decode(&vote.encode(&[]), &[]);
    assert_eq!(decode(&vote(64, 64)), Ok(vote(64, 64)));
    assert_eq!(decode(&vote(65, 0)), Err(VoteError::TooMany));
    assert_eq!(decode(&vote(0, 65)), Err(VoteError::TooMany));
}

#[test]
fn names_are_counted_as_they_come_and_not_once_sorted() {
    let (no_handover, empty) = (0_u8, 0_u8);
    let keys = (vote(0, 0).certificate, no_handover);
    let head = binary::encode(&(keys, vec![("same", 1_u32); 65], [empty; 8]));
    let bytes = binary::seal(&(empty, head, [empty; 4]));
    assert_eq!(Vote::decode(&bytes, &[]), Err(VoteError::TooMany));
}
