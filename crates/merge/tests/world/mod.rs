//! A real network's chain of merged documents.

#![allow(dead_code, reason = "each test file uses a part")]

use std::time::Duration;

use lanternway_format::{
    Body, Digest, Entry, Flags, Period, Seat, SignedDescriptor, Timestamp, UnverifiedDocument,
    testing::{self, TestNetwork},
};
use lanternway_merge::{Ballot, Merges, Newcomer, Opinion, Settings, Version, Vote, merge_by};

pub const UP: Opinion = Opinion {
    known: Flags::all(),
    set: Flags::RUNNING.union(Flags::VALID),
    weight: Some(1000),
    measured: None,
    second_answers: None,
    is_unheard: false,
    is_hit: false,
};
pub const DOWN: Opinion = Opinion {
    known: Flags::RUNNING,
    set: Flags::empty(),
    weight: None,
    measured: None,
    second_answers: None,
    is_unheard: false,
    is_hit: false,
};

pub struct World {
    pub test: TestNetwork,
    pub parent: UnverifiedDocument,
    /// The version that merges. With none, all do, and they must agree.
    pub only: Option<Version>,
}

impl World {
    pub fn new(entries: impl IntoIterator<Item = Entry>) -> Self {
        let test = TestNetwork::with(
            Timestamp::from_secs(1_800_000_000),
            Duration::from_secs(60),
            |file| file.test_network = false,
        );
        let parent = UnverifiedDocument::new(
            test.body(Period(1), None, entries.into_iter().collect()),
            Vec::new(),
        );
        Self {
            test,
            parent,
            only: None,
        }
    }

    pub fn vote(&self, listed: Vec<Opinion>) -> Vote {
        let certificate = self.test.signers[0].certificate;
        Vote {
            certificate,
            handover: None,
            next_handover: None,
            revocations: Vec::new(),
            uploads: Vec::new(),
            listed,
            newcomers: Vec::new(),
            settings: Settings::default(),
        }
    }

    pub fn upload(
        &self,
        relay: u32,
        edit: impl FnOnce(&mut lanternway_format::Profile),
    ) -> SignedDescriptor {
        let mut descriptor = testing::descriptor(relay, Timestamp(0));
        edit(&mut descriptor.profile);
        descriptor.sign(&self.test.network, &testing::key("relay", relay.into()))
    }

    pub fn merge(&self, votes: &[Vote], uploads: &[&SignedDescriptor]) -> Body {
        self.merge_ballots(&ballots(votes), uploads)
    }

    pub fn merge_ballots(&self, ballots: &[Ballot<'_>], uploads: &[&SignedDescriptor]) -> Body {
        let by = |version| self.merge_in(version, ballots, uploads);
        if let Some(version) = self.only {
            return by(version);
        }
        let [oldest, fourth, fifth, sixth, seventh, newest] = Version::ALL.map(by);
        let but_for_stable = |body: &Body| {
            let mut body = body.clone();
            for entry in &mut body.entries {
                let before = self.parent.unverified_body().entry(&entry.profile.identity);
                if before.is_some_and(|it| !it.is_usable()) {
                    entry.flags -= Flags::STABLE;
                }
            }
            body.merge_version = 5;
            body.commit_to_parts();
            body
        };
        assert!(
            sixth == as_version_6(seventh.clone()),
            "versions 6 and 7 disagree"
        );
        assert!(
            seventh == as_version_7(newest.clone()),
            "versions 7 and 8 disagree"
        );
        assert!(
            but_for_stable(&fifth) == but_for_stable(&sixth),
            "versions 5 and 6 disagree"
        );
        let mut committed = fourth.clone();
        committed.commit_to_parts();
        assert!(
            committed == as_version_4(fifth, &fourth),
            "versions 4 and 5 disagree"
        );
        assert!(oldest == as_version_3(fourth), "versions 3 and 4 disagree");
        newest
    }

    fn merge_in(
        &self,
        version: Version,
        ballots: &[Ballot<'_>],
        uploads: &[&SignedDescriptor],
    ) -> Body {
        let (network, period) = (&self.test.network, self.parent.period().next());
        merge_by(
            version,
            network,
            period,
            Some(&self.parent),
            ballots,
            uploads.iter().copied(),
        )
    }

    /// By versions 3 and 4, which may differ in `Valid` where votes have missed a new relay, and in nothing else.
    pub fn merge_by_both(&self, votes: &[Vote], uploads: &[&SignedDescriptor]) -> [Body; 2] {
        let bodies =
            [Version::V3, Version::V4].map(|it| self.merge_in(it, &ballots(votes), uploads));
        let [old, new] = bodies.clone().map(|mut body| {
            (body.entries.iter_mut())
                .for_each(|entry| entry.flags -= lanternway_format::Flags::VALID);
            body
        });
        assert!(old == as_version_3(new), "versions 3 and 4 disagree");
        bodies
    }

    /// By the version that the parent calls for, which is 3 after a parent that [`new`](Self::new) made.
    pub fn merge_as_planned(&self, votes: &[Vote], uploads: &[&SignedDescriptor]) -> Body {
        let (network, period) = (&self.test.network, self.parent.period().next());
        (Merges::default().merge(
            network,
            period,
            Some(&self.parent),
            &ballots(votes),
            uploads,
        ))
        .unwrap()
    }

    pub fn advance(&mut self, votes: &[Vote]) {
        self.parent = UnverifiedDocument::new(self.merge(votes, &[]), Vec::new());
    }

    pub fn entries(&self) -> &[Entry] {
        &self.parent.unverified_body().entries
    }
}

/// Without what version 5 does otherwise, but with a `parts` line.
fn as_version_4(mut body: Body, fourth: &Body) -> Body {
    (body.merge_version, body.founding_height) = (4, fourth.founding_height);
    (body.founding_waits_since, body.random) = (None, None);
    let nodes = body.log.take().unwrap().size.count_ones();
    body.unknown_annex_lines.drain(..nodes as usize);
    body.commit_to_parts();
    body
}

/// Without what only version 4 records.
fn as_version_3(mut body: Body) -> Body {
    (
        body.merge_version,
        body.final_before_gap,
        body.founding_height,
    ) = (3, None, None);
    body.former_keys.clear();
    (body.entries.iter_mut()).for_each(|entry| entry.set_measured(false));
    body
}

pub fn ballots(votes: &[Vote]) -> Vec<Ballot<'_>> {
    (0..)
        .zip(votes)
        .map(|(seat, vote)| Ballot {
            seat: Seat(seat),
            digest: Digest::of(&[seat]),
            vote,
        })
        .collect()
}

pub fn newcomer(upload: &SignedDescriptor) -> Newcomer {
    Newcomer {
        upload: upload.digest(),
        opinion: UP,
    }
}

/// Leaves only the limit on the whole list's size, by lifting those on ranges.
pub fn lift_range_sizes(body: &mut Body) {
    for size in ["narrow-snapshot-bytes", "wide-snapshot-bytes"] {
        body.params.insert(size.parse().unwrap(), u32::MAX);
    }
}

/// A body without what version 7 adds.
fn as_version_6(mut body: Body) -> Body {
    body.merge_version = 6;
    (body.unknown_annex_lines).retain(|line| !line.starts_with("left"));
    body.commit_to_parts();
    body
}

/// A body without what version 8 adds.
fn as_version_7(mut body: Body) -> Body {
    body.merge_version = 7;
    (body.unknown_annex_lines).retain(|line| !line.starts_with("voiding "));
    for entry in &mut body.entries {
        let words = entry.annex_extension.as_str().replace(" reserved", "");
        entry.annex_extension = words.parse().unwrap();
    }
    body.commit_to_parts();
    body
}
