//! Which version of the rules makes each document.

use std::time::Duration;

use lanternway_format::{
    Body, Digest, Epoch, Extras, Flags, Handover, Hit, Member, MergeOrder, MergePlan, NextHandover,
    Period, Seat, Selectors, Signature, Timestamp, UnverifiedDocument,
    testing::{self, TestNetwork},
};
use lanternway_merge::{Ballot, MERGE_VERSION, MergeOffer, Merges, UnknownVersion, Vote, merge};

struct Chain {
    test: TestNetwork,
    merges: Merges,
    newest: Option<UnverifiedDocument>,
}

impl Chain {
    /// A network that release 0.3 has founded, merged by a program that has this release's versions,
    /// and any more up to `highest`.
    fn new(highest: u32) -> Self {
        let mut chain = Self::unfounded(highest);
        assert_eq!(chain.next(&[3; 9], &[]), Ok(3));
        chain
    }

    fn unfounded(highest: u32) -> Self {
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
            merges: (MERGE_VERSION + 1..=highest).fold(Merges::default(), add),
            newest: None,
        }
    }

    /// The version of the next document, when each voter offers versions 3 to its element of `highest`
    /// and the first ones carry `orders`.
    fn next(&mut self, highest: &[u32], orders: &[&MergeOrder]) -> Result<u32, UnknownVersion> {
        let vote = |(seat, highest): (usize, &u32)| {
            let mut vote = Vote::new(self.test.signers[seat].certificate);
            let listed = self
                .newest
                .iter()
                .flat_map(|it| &it.unverified_body().entries);
            vote.listed = listed.map(|_| Default::default()).collect();
            vote.settings.merge = MergeOffer {
                versions: (3..=*highest).collect(),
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

/// The merge counts an order's approvals, and leaves checking them to its caller.
fn order(version: u32, from: u64, approvals: u8) -> MergeOrder {
    MergeOrder {
        version,
        from: Period(from),
        until: Period(100),
        approvals: (0..approvals)
            .map(|seat| (Seat(seat), Signature([0; 64])))
            .collect(),
    }
}

#[test]
fn a_network_of_release_0_4_moves_to_version_5_once_all_nine_offer_it_and_can_be_ordered_back() {
    let mut chain = Chain::unfounded(5);
    for offers in [[4; 9], [5, 5, 5, 5, 5, 5, 5, 5, 4], [5; 9]] {
        assert_eq!(chain.next(&offers, &[]), Ok(4));
    }
    assert_eq!(chain.next(&[5; 6], &[]), Ok(5));
    assert_eq!(chain.next(&[5; 9], &[&order(4, 1, 6)]), Ok(4));
    assert_eq!(chain.next(&[5; 9], &[]), Ok(4));
}

#[test]
fn a_network_starts_with_the_newest_version_that_six_votes_offer() {
    for (offers, version) in [
        ([4, 4, 4, 4, 4, 3, 3], 3),
        ([4, 4, 4, 4, 4, 4, 3], 4),
        ([5, 5, 5, 5, 5, 4, 4], 4),
        ([5, 5, 5, 5, 5, 5, 4], 5),
    ] {
        let mut chain = Chain::unfounded(4);
        assert_eq!(chain.next(&offers, &[]), Ok(version));
        assert_eq!(chain.newest.unwrap().unverified_body().merge_plan, None);
    }
}

#[test]
fn eight_offers_do_not_move_the_version() {
    let mut chain = Chain::new(4);
    for offers in [&[4, 4, 4, 4, 4, 4, 4, 4, 3][..], &[4; 8], &[3; 9]] {
        assert_eq!(chain.next(offers, &[]), Ok(3));
    }
    assert_eq!(chain.newest.unwrap().unverified_body().merge_plan, None);
}

#[test]
fn nine_offers_move_the_next_document_to_the_highest_that_all_have() {
    let mut chain = Chain::new(5);
    assert_eq!(chain.next(&[5, 5, 5, 5, 4, 5, 5, 5, 5], &[]), Ok(3));
    assert_eq!(chain.next(&[3; 6], &[]), Ok(4));
    assert_eq!(chain.next(&[3; 9], &[]), Ok(4));
}

#[test]
fn an_order_up_needs_eight_approvals_and_sets_the_version_of_its_own_round() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.next(&[4; 6], &[&order(4, 1, 7)]), Ok(3));
    assert_eq!(chain.next(&[4; 6], &[&order(4, 1, 8)]), Ok(4));
    assert_eq!(chain.next(&[4; 6], &[]), Ok(4));
}

#[test]
fn six_can_order_the_version_down_only_to_the_one_used_before() {
    let mut chain = Chain::new(7);
    assert_eq!(chain.next(&[4; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[6; 9], &[]), Ok(4));
    for other in [3, 5] {
        assert_eq!(chain.next(&[6; 9], &[&order(other, 1, 9)]), Ok(6));
    }
    assert_eq!(chain.next(&[6; 9], &[&order(4, 1, 6)]), Ok(4));
    // The version that it has left is above it now, and no other is sure to have been kept.
    assert_eq!(chain.next(&[6; 9], &[&order(6, 2, 7)]), Ok(4));
    assert_eq!(chain.next(&[6; 9], &[&order(3, 2, 9)]), Ok(4));
}

#[test]
fn a_version_that_was_planned_and_never_used_is_not_the_one_used_before() {
    let mut chain = Chain::new(5);
    assert_eq!(chain.next(&[4; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[5; 8], &[&order(5, 1, 8)]), Ok(5));
    assert_eq!(chain.next(&[5; 8], &[&order(4, 2, 6)]), Ok(5));
    assert_eq!(chain.next(&[5; 8], &[&order(3, 2, 6)]), Ok(3));
}

#[test]
fn an_order_down_holds_until_all_offer_a_version_never_used() {
    let mut chain = Chain::new(5);
    assert_eq!(chain.next(&[4; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[4; 9], &[&order(3, 2, 6)]), Ok(3));
    assert_eq!(chain.next(&[4; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[5; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[5; 9], &[]), Ok(5));
}

#[test]
fn an_order_cannot_be_replayed_and_the_later_of_two_counts() {
    let (mut chain, up, down) = (Chain::new(4), order(4, 1, 8), order(3, 2, 6));
    assert_eq!(chain.next(&[4; 6], &[&up]), Ok(4));
    assert_eq!(chain.next(&[4; 6], &[&up, &down]), Ok(3));
    assert_eq!(chain.next(&[4; 6], &[&up]), Ok(3));
    assert_eq!(
        chain.next(&[4; 6], &[&order(3, 3, 6), &order(4, 4, 8)]),
        Ok(4)
    );
}

#[test]
fn a_program_without_the_version_merges_nothing_until_it_is_ordered_back() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.next(&[9; 9], &[]), Ok(3));
    assert_eq!(chain.next(&[9; 9], &[]), Err(UnknownVersion(9)));
    assert_eq!(chain.next(&[9; 9], &[&order(3, 2, 6)]), Ok(3));
}

#[test]
fn the_child_of_an_earlier_release_is_of_version_3_whatever_its_parent_planned() {
    let planned = |next| MergePlan {
        next,
        highest: next,
        ordered_from: Period(7),
        before: None,
    };
    for (used, plan) in [
        (1, None),
        (2, None),
        (2, Some(planned(2))),
        (2, Some(planned(9))),
    ] {
        let mut chain = Chain::new(4);
        let mut body = chain.test.body(Period(10), None, Vec::new());
        (body.merge_version, body.merge_plan) = (used, plan);
        chain.newest = Some(UnverifiedDocument::new(body, Vec::new()));
        assert_eq!(chain.next(&[3; 9], &[&order(2, 8, 9)]), Ok(3));
        // An order that the earlier release carried out can't be brought back.
        let replayed = chain.next(&[3; 9], &[&order(4, 7, 9)]);
        assert_eq!(replayed, Ok(if plan.is_some() { 3 } else { 4 }));
    }
}

#[test]
fn version_5_has_true_parts_and_a_log_which_begins_anew_after_an_order_back() {
    let mut chain = Chain::unfounded(5);
    let (back, up) = (order(4, 1, 6), order(5, 2, 9));
    let mut log_after = |offer, orders: &[&MergeOrder]| {
        let parent = chain.newest.clone();
        let version = chain.next(&[offer; 9], orders).unwrap();
        let document = chain.newest.as_ref().unwrap();
        let (body, text) = (document.unverified_body(), document.text());
        let has_parts = str::from_utf8(text).unwrap().contains("\nparts ");
        assert_eq!(has_parts, version == 5);
        assert_eq!(body.check_parts(), Ok(()));
        assert_eq!(body.check_log(parent.as_ref()), Ok(()));
        assert!(version == 5 || body.unknown_annex_lines.is_empty());
        body.log.map(|log| log.size)
    };
    assert_eq!([log_after(4, &[]), log_after(5, &[])], [None; 2]);
    assert_eq!([log_after(5, &[]), log_after(5, &[])], [Some(1), Some(2)]);
    assert_eq!([log_after(5, &[&back]), log_after(5, &[])], [None; 2]);
    assert_eq!(
        [log_after(5, &[&up]), log_after(5, &[])],
        [Some(1), Some(2)]
    );
}

#[test]
fn the_log_goes_on_through_a_move_to_version_6_and_back() {
    let mut chain = Chain::unfounded(6);
    assert_eq!(chain.next(&[5; 9], &[]), Ok(5));
    assert_eq!(chain.next(&[6; 9], &[]), Ok(5));
    assert_eq!(chain.next(&[6; 9], &[]), Ok(6));
    assert_eq!(chain.next(&[6; 9], &[&order(5, 4, 6)]), Ok(5));
    let newest = chain.newest.unwrap();
    assert_eq!(newest.unverified_body().log.unwrap().size, 3);
}

#[test]
fn a_network_that_skipped_to_version_7_can_go_back_only_to_one_that_lists_capabilities() {
    for (from, back) in [(3, 6), (4, 6), (5, 5), (6, 6)] {
        for is_ordered_up in [false, true] {
            let mut chain = Chain::unfounded(7);
            assert_eq!(chain.next(&[from; 9], &[]), Ok(from));
            if is_ordered_up {
                assert_eq!(chain.next(&[7; 8], &[&order(7, 1, 8)]), Ok(7));
            } else {
                assert_eq!(chain.next(&[7; 9], &[]), Ok(from));
                assert_eq!(chain.next(&[7; 9], &[]), Ok(7));
            }
            for other in (3..7).filter(|it| *it != back) {
                assert_eq!(chain.next(&[7; 9], &[&order(other, 2, 9)]), Ok(7));
            }
            assert_eq!(chain.next(&[7; 9], &[&order(back, 2, 6)]), Ok(back));
            assert_eq!(chain.next(&[7; 9], &[&order(4, 3, 9)]), Ok(back));
        }
    }
}

#[test]
fn no_order_back_that_is_offered_loses_anything_of_a_relay() {
    for (first, highest, back) in [(4, 7, 6), (5, 7, 5), (6, 7, 6), (5, 6, 5)] {
        let mut chain = Chain::unfounded(7);
        for offer in [first, highest, highest] {
            chain.next(&[offer; 9], &[]).unwrap();
        }
        let mut body = Body::clone(chain.newest.as_ref().unwrap().unverified_body());
        let mut relay = testing::entry(1);
        let second_key = Some(relay.profile.onion_key);
        relay.profile.extras = Extras::new(&"rare.1".parse().unwrap(), second_key);
        relay.profile.revision = u32::MAX - 1;
        relay.flags |= Flags::BAD_EXIT | Flags::STABLE;
        relay.set_measured(true);
        let selectors = Selectors::of(&relay.profile);
        relay.add_hits(&[Hit::new(selectors, 1)]);
        body.entries.push(relay.clone());
        body.retired.insert(testing::entry(2).id(), 5);
        let retired = body.retired.clone();
        chain.newest = Some(UnverifiedDocument::new(body, Vec::new()));
        for order in [order(back, 1, 6), order(highest, 2, 8)] {
            assert_eq!(chain.next(&[highest; 9], &[&order]), Ok(order.version));
            let body = chain.newest.as_ref().unwrap().unverified_body();
            // That holds the `parts` line.
            relay.extension = body.entries[0].extension.clone();
            assert_eq!((&body.entries[0], &body.retired), (&relay, &retired));
        }
    }
}

/// A network of version 6 whose last seats are vacant.
fn with_vacancies(vacant: u8) -> Chain {
    let mut chain = Chain::unfounded(7);
    let schedule = *chain.test.network.schedule();
    chain.test = TestNetwork::with(schedule.genesis, schedule.length, |file| {
        for seat in (9 - vacant..9).map(Seat) {
            file.authorities[seat.index()] = Member::vacancy(seat);
        }
    });
    assert_eq!(chain.next(&[6; 6], &[]), Ok(6));
    chain
}

/// Has the newest document record, or only name, a hand-over of seat 8.
fn hand_over(chain: &mut Chain, member: Member, is_recorded: bool) {
    let mut body = Body::clone(chain.newest.as_ref().unwrap().unverified_body());
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(100),
        seat: Seat(8),
        member,
        approvals: Vec::new(),
    };
    let named_in = body.period;
    match is_recorded {
        true => body.handovers.push(handover),
        false => body.next_handover = Some(NextHandover { named_in, handover }),
    }
    chain.newest = Some(UnverifiedDocument::new(body, Vec::new()));
}

/// Whether the next document makes a move up or plans one.
fn plans_to_move(mut chain: Chain, offers: &[u32]) -> bool {
    let used = chain
        .newest
        .as_ref()
        .unwrap()
        .unverified_body()
        .merge_version;
    chain.next(offers, &[]).unwrap();
    let body = chain.newest.as_ref().unwrap().unverified_body();
    body.merge_plan.is_some_and(|it| it.next > used)
}

/// An audit by release 0.5.1 repeats each merge of version 6, and waits for nine offers.
#[test]
fn no_list_of_version_6_plans_a_move_past_a_vacant_seat() {
    let mut chain = with_vacancies(1);
    assert_eq!(chain.next(&[7; 8], &[]), Ok(7));
    assert_eq!(chain.next(&[7; 8], &[&order(6, 1, 6)]), Ok(6));
    assert_eq!(chain.next(&[7; 8], &[]), Ok(6));
}

#[test]
fn a_move_waits_for_every_member_and_for_no_vacant_seat() {
    assert!(plans_to_move(with_vacancies(1), &[7; 8]));
    assert!(!plans_to_move(with_vacancies(1), &[7; 7]));
    assert!(!plans_to_move(with_vacancies(1), &[7, 7, 7, 7, 7, 7, 7, 6]));
    assert!(plans_to_move(with_vacancies(2), &[7; 7]));
}

#[test]
fn a_seat_counts_as_held_from_when_its_newcomer_is_named_until_its_leaver_is_gone() {
    let newcomer = testing::member(9, &testing::key("authority", 9));
    for (vacant, member, is_recorded, moves) in [
        (1, newcomer.clone(), false, false),
        (1, newcomer, true, false),
        (0, Member::vacancy(Seat(8)), false, false),
        (0, Member::vacancy(Seat(8)), true, true),
    ] {
        let mut chain = with_vacancies(vacant);
        hand_over(&mut chain, member, is_recorded);
        assert_eq!(
            plans_to_move(chain, &[7; 8]),
            moves,
            "{vacant} {is_recorded}"
        );
    }
}

/// Release 0.5.1 merges the same votes, and waits for nine.
#[test]
fn a_move_to_a_version_of_an_earlier_release_waits_for_vacant_seats_too() {
    let mut chain = with_vacancies(2);
    chain.newest = None;
    assert_eq!(chain.next(&[5; 7], &[]), Ok(5));
    assert_eq!(chain.next(&[5; 7], &[&order(6, 1, 7)]), Ok(5));
    assert!(!plans_to_move(chain, &[6; 7]));
}

#[test]
fn an_order_up_needs_no_more_approvals_than_there_are_members() {
    for (vacant, needed) in [(1, 8), (2, 7)] {
        let mut chain = with_vacancies(vacant);
        assert_eq!(chain.next(&[7; 6], &[&order(7, 1, needed - 1)]), Ok(6));
        assert_eq!(chain.next(&[7; 6], &[&order(7, 1, needed)]), Ok(7));
    }
}
