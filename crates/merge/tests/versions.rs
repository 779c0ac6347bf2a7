//! Which version of the rules makes each document.

use std::time::Duration;

use lanternway_format::{
    Digest, MergeOrder, Period, Seat, Timestamp, UnverifiedDocument, testing::TestNetwork,
};
use lanternway_merge::{Ballot, MergeOffer, Merges, UnknownVersion, Vote, merge};

struct Chain {
    test: TestNetwork,
    merges: Merges,
    newest: Option<UnverifiedDocument>,
}

impl Chain {
    /// Merged by a program that has versions 2 to `highest`.
    fn new(highest: u32) -> Self {
        let add = |merges: Merges, version| {
            merges.with(version, |network, period, parent, ballots, _| {
                merge(network, period, parent, ballots, [])
            })
        };
        Self {
            test: TestNetwork::with(
                Timestamp::from_secs(1_800_000_000),
                Duration::from_secs(60),
                |_| {},
            ),
            merges: (3..=highest).fold(Merges::default(), add),
            newest: None,
        }
    }

    /// The version of the next document, when each voter offers versions 2 to its element of `highest`
    /// and the first ones carry `orders`.
    fn next(&mut self, highest: &[u32], orders: &[&MergeOrder]) -> Result<u32, UnknownVersion> {
        let vote = |(seat, highest): (usize, &u32)| {
            let mut vote = Vote::new(self.test.signers[seat].certificate);
            vote.settings.merge = MergeOffer {
                versions: (2..=*highest).collect(),
                order: orders.get(seat).copied().cloned(),
            };
            vote
        };
        let votes: Vec<_> = highest.iter().enumerate().map(vote).collect();
        let ballots: Vec<_> = (0..)
            .zip(&votes)
            .map(|(seat, vote)| Ballot {
                seat: Seat(seat),
                digest: Digest::of(&[seat]),
                vote,
            })
            .collect();
        let parent = self.newest.as_ref();
        let period = parent.map_or(Period(1), |parent| parent.period().next());
        let body = self
            .merges
            .merge(&self.test.network, period, parent, &ballots, &[])?;
        let version = body.merge_version;
        let written = UnverifiedDocument::new(body, Vec::new());
        self.newest =
            Some(UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap());
        Ok(version)
    }
}

fn order(version: u32, from: u64) -> MergeOrder {
    MergeOrder {
        version,
        from: Period(from),
        until: Period(100),
        approvals: Vec::new(),
    }
}

#[test]
fn eight_offers_do_not_move_the_version() {
    let mut chain = Chain::new(3);
    for offers in [&[3, 3, 3, 3, 3, 3, 3, 3, 2][..], &[3; 8], &[2; 9]] {
        assert_eq!(chain.next(offers, &[]), Ok(2));
    }
    assert_eq!(chain.newest.unwrap().unverified_body().merge_plan, None);
}

#[test]
fn nine_offers_move_the_next_document_to_the_highest_that_all_have() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.next(&[4, 4, 4, 4, 3, 4, 4, 4, 4], &[]), Ok(2));
    assert_eq!(chain.next(&[2; 6], &[]), Ok(3));
    assert_eq!(chain.next(&[2; 9], &[]), Ok(3));
}

#[test]
fn one_vote_with_an_order_sets_the_version_of_its_own_round() {
    let mut chain = Chain::new(3);
    assert_eq!(chain.next(&[3; 6], &[&order(3, 1)]), Ok(3));
    assert_eq!(chain.next(&[3; 6], &[]), Ok(3));
}

#[test]
fn an_order_down_holds_until_all_offer_a_version_never_used() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.next(&[3; 9], &[]), Ok(2));
    assert_eq!(chain.next(&[3; 9], &[&order(2, 2)]), Ok(2));
    assert_eq!(chain.next(&[3; 9], &[]), Ok(2));
    assert_eq!(chain.next(&[4; 9], &[]), Ok(2));
    assert_eq!(chain.next(&[4; 9], &[]), Ok(4));
}

#[test]
fn an_order_cannot_be_replayed_and_the_later_of_two_counts() {
    let (mut chain, up, down) = (Chain::new(3), order(3, 1), order(2, 2));
    assert_eq!(chain.next(&[3; 6], &[&up]), Ok(3));
    assert_eq!(chain.next(&[3; 6], &[&up, &down]), Ok(2));
    assert_eq!(chain.next(&[3; 6], &[&up]), Ok(2));
    assert_eq!(chain.next(&[3; 6], &[&order(2, 3), &order(3, 4)]), Ok(3));
}

#[test]
fn a_program_without_the_version_merges_nothing_until_it_is_ordered_back() {
    let mut chain = Chain::new(2);
    assert_eq!(chain.next(&[3; 9], &[]), Ok(2));
    assert_eq!(chain.next(&[3; 9], &[]), Err(UnknownVersion(3)));
    assert_eq!(chain.next(&[3; 9], &[&order(2, 2)]), Ok(2));
}
