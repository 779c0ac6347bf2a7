//! A vote, merged as if every authority had cast it. The result must be a readable document.

#![no_main]

use std::sync::LazyLock;

use lanternway_format::{Digest, Flags, Period, Seat, SignedDescriptor, UnverifiedDocument};
use lanternway_fuzz::{DOCUMENTS, OPEN, SEATS, check_document, descriptor, handover};
use lanternway_merge::{Ballot, Newcomer, Opinion, Settings, Vote, merge};

static UPLOAD: LazyLock<SignedDescriptor> = LazyLock::new(|| descriptor(&OPEN, 3));

fn run(input: &[u8]) {
    let parent = &DOCUMENTS[0];
    let entries = &parent.body().entries;
    let Ok(vote) = Vote::decode(input, entries) else {
        return;
    };
    assert_eq!(
        Vote::decode(&vote.encode(entries), entries).as_ref(),
        Ok(&vote)
    );
    // An authority checks a vote's hand-over before it merges.
    if OPEN.trust().extended(vote.handover.as_slice()).is_ok() {
        let ballot = |seat| Ballot {
            seat: Seat(seat),
            digest: Digest::default(),
            vote: &vote,
        };
        let ballots: Vec<_> = (0..SEATS).map(ballot).collect();
        let body = merge(&OPEN.network, Period(3), Some(parent), &ballots, [&*UPLOAD]);
        check_document(&UnverifiedDocument::new(body, Vec::new()));
    }
}

fn seeds() -> [Vec<u8>; 2] {
    let entries = &DOCUMENTS[0].body().entries;
    let opinion = Opinion {
        known: Flags::all(),
        set: Flags::RUNNING | Flags::VALID,
        weight: Some(700),
        measured: None,
        second_answers: Some(true),
        is_unheard: false,
        is_hit: false,
    };
    [None, Some(handover(&OPEN))].map(|handover| {
        let vote = Vote {
            certificate: OPEN.signers[0].certificate,
            next_handover: None,
            revocations: Vec::new(),
            handover,
            uploads: vec![UPLOAD.digest()],
            listed: vec![opinion; entries.len()],
            newcomers: vec![Newcomer {
                upload: UPLOAD.digest(),
                opinion,
            }],
            settings: Settings {
                params: [("max-per-ipv4".parse().unwrap(), 4)].into(),
                recommended_versions: Some(["0.1.0".parse().unwrap()].into()),
                ..Settings::default()
            },
        };
        vote.encode(entries)
    })
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("vote", seeds()), |input: &[u8]| run(input));
