//! What becomes of a hand-over's confirmations and pledges when periods are voided.

use lanternway_format::{
    Digest, Epoch, Handover, NextHandover, Period, Seat, VoidPeriods, testing::TestNetwork,
};
use lanternway_protocol::{
    Claim, Input, Message, Offence,
    StoragePlace::{Disk, Journal, Keys},
    Topic::{self, Confirmation, Reconfirmation, Release, Vote},
};

use crate::{handovers::*, pledges::voted_in, rig::*, rounds::ROUND};

/// It pledges to a hand-over from this period, on a clock that is this many periods ahead.
fn pledged_ahead(periods: i64, from: u64) -> (Rig, Handover) {
    let mut rig = Rig::new();
    if periods > 0 {
        rig.set_all_clocks(periods * PERIOD.as_millis() as i64);
        rig.restart_without(&[Journal]);
    }
    let handover = rig.handover(from, 1);
    install(&mut rig, &handover).unwrap();
    hear_confirmations(&mut rig, &handover.handover, 1..=5);
    assert_eq!(released(&rig), Some(from.max(ROUND + periods as u64)));
    (rig, handover.handover)
}

/// So many periods later it restarts on the true time, with a network file that voids periods 590 to 600.
fn void_after(rig: &mut Rig, periods: u32) {
    let (first, last) = (Period(590), Period(600));
    rig.net = TestNetwork::with(GENESIS, PERIOD, |file| {
        file.void = vec![VoidPeriods { first, last }]
    });
    rig.set_all_clocks(0);
    rig.stop_for(periods * PERIOD);
    rig.restart();
    rig.wait(PING);
}

fn voided(from: u64) -> (Rig, Handover) {
    let (mut rig, handover) = pledged_ahead(580, from);
    void_after(&mut rig, 0);
    (rig, handover)
}

/// It pledged on the true time, and has seen no document of the five periods before its restart.
fn in_doubt() -> (Rig, Handover) {
    let (mut rig, handover) = pledged_ahead(0, ROUND + 2);
    void_after(&mut rig, 5);
    (rig, handover)
}

fn has_signed(rig: &Rig) -> bool {
    [Confirmation, Reconfirmation, Release]
        .iter()
        .any(|it| own(rig, *it).is_some())
}

#[test]
fn a_reboot_in_a_void_period_does_not_cost_the_journal_at_a_later_restart() {
    let (first, last) = (Period(START), Period(START));
    let net = TestNetwork::with(GENESIS, PERIOD, |it| {
        it.void.push(VoidPeriods { first, last })
    });
    let mut rig = Rig::stopped_in(net, START - 1, |_| {});
    rig.stop_for(PERIOD);
    rig.restart();
    rig.wait_for_cut();
    assert_eq!(voted_in(&rig), Some(Epoch(0)));
    rig.restart();
    rig.wait(RESEND);
    assert!(
        rig.said(Vote {
            parent: first.previous()
        })
        .is_some(),
        "it sits out"
    );
}

#[test]
fn a_handover_that_only_void_documents_named_can_be_replaced() {
    let (mut rig, _) = voided(500);
    assert_eq!(rig.records(Keys, "pledge-"), 0);
    let urgent = rig.handover(ROUND + 2, 2);
    assert_eq!(install(&mut rig, &urgent), Ok(()));
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().next_handover, Some(urgent.handover));
}

#[test]
fn what_was_signed_for_it_before_the_voiding_counts_for_nothing() {
    let (mut rig, handover) = voided(500);
    let [confirmations, releases] =
        [Confirmation, Release].map(|topic| claims(&rig, topic, &handover, 1..=6, 601));
    let refusal = Err(Offence::ReleaseOfOtherHandover(Seat(1)));
    assert_eq!(hear(&mut rig, &handover, confirmations, releases), refusal);
    assert_eq!(rig.records(Keys, "confirmed-"), 0);
}

#[test]
fn before_or_after_the_handovers_date_it_stays_in_the_old_committee_and_signs_nothing() {
    for late in [0, 3, 5, 6, 7, 12] {
        let (mut rig, _) = pledged_ahead(580, ROUND + 5);
        void_after(&mut rig, late);
        let withdrawal = rig.handover(100_000, 2);
        assert_eq!(install(&mut rig, &withdrawal), Ok(()));
        rig.wait_for_cut();
        assert_eq!(voted_in(&rig), Some(Epoch(0)), "{late} periods late");
        assert_eq!(rig.opened_vote().next_handover, None);
        rig.pass(1);
        assert!(!has_signed(&rig));
        assert_eq!(rig.records(Keys, "confirmed-"), 0);
    }
}

#[test]
fn a_pledge_to_a_handover_that_a_true_document_may_have_named_outlasts_the_voiding() {
    let (mut rig, handover) = in_doubt();
    for _ in 0..2 {
        rig.wait_for_cut();
        rig.wait(PERIOD / 4);
        assert_eq!((voted_in(&rig), has_signed(&rig)), (None, false));
        rig.restart();
    }
    publish_naming(&mut rig, &handover);
    assert_eq!(released(&rig), Some(ROUND + 2));
    assert_ne!(own(&rig, Release).unwrap().subject, handover.digest());
    let (later, epoch) = (rig.handover(ROUND + 19, 2), Epoch(1));
    assert_eq!(
        install(&mut rig, &later),
        Err(Offence::HandoverSuperseded { epoch })
    );
}

#[test]
fn such_a_pledge_keeps_it_from_following_five_to_a_rival() {
    let (mut rig, _) = in_doubt();
    // Its date is beyond the void periods, so they are not in what is signed for it.
    let rival = rig.handover(700, 2).handover;
    hear_confirmations(&mut rig, &rival, 1..=5);
    assert!(!has_signed(&rig));
    assert_eq!(rig.records(Keys, "pledge-"), 1);
}

#[test]
fn such_a_pledge_ends_with_a_recent_document_that_does_not_name_the_handover() {
    let (mut rig, _) = in_doubt();
    rig.pass(1);
    assert_eq!(rig.records(Keys, "pledge-"), 0);
    rig.wait_for_cut();
    rig.wait(PERIOD / 4);
    assert_eq!((voted_in(&rig), has_signed(&rig)), (Some(Epoch(0)), false));
}

/// What a peer with its network file would sign for the hand-over.
fn subject(handover: &Handover) -> Digest {
    Digest::of_value(&(handover.digest(), vec![(Period(590), Period(600))]))
}

/// Whether it votes in the old committee's next round, after these peers have denied a naming of this subject.
fn votes_after_denials(
    rig: &mut Rig,
    seats: impl IntoIterator<Item = u8>,
    subject: Digest,
) -> bool {
    for seat in seats {
        rig.hear(seat, Message::Denial(subject)).unwrap();
    }
    rig.wait_for_cut();
    rig.wait(PERIOD / 4);
    voted_in(rig) == Some(Epoch(0))
}

#[test]
fn a_pledge_on_the_true_time_that_only_void_documents_led_to_costs_no_vote() {
    let (mut rig, handover) = in_doubt();
    assert!(rig.sent(1).contains(&Message::Doubt(handover.clone())));
    assert!(
        votes_after_denials(&mut rig, 1..=5, subject(&handover)),
        "it sits out"
    );
    assert_eq!(rig.records(Keys, "pledge-"), 0);
}

#[test]
fn such_a_pledge_outlasts_four_denials_and_those_under_other_void_periods() {
    let (mut rig, handover) = in_doubt();
    assert!(!votes_after_denials(
        &mut rig,
        [1, 2, 3, 4, 4],
        subject(&handover)
    ));
    assert!(!votes_after_denials(&mut rig, 1..=8, handover.digest()));
}

/// Five periods later it restarts with one more void period. Returns whether eight denials then let it vote.
fn votes_after_voiding_again(rig: &mut Rig, handover: &Handover, period: Period) -> bool {
    let (mut void, (first, last)) = (rig.net.network.file().void.clone(), (period, period));
    void.push(VoidPeriods { first, last });
    let mut periods = Vec::from_iter(void.iter().map(|it| (it.first, it.last)));
    periods.sort_unstable();
    rig.net = TestNetwork::with(GENESIS, PERIOD, |file| file.void = void);
    rig.newest = Rig::new().newest;
    rig.stop_for(5 * PERIOD);
    rig.restart();
    votes_after_denials(rig, 1..=8, Digest::of_value(&(handover.digest(), periods)))
}

#[test]
fn denials_end_no_pledge_that_was_signed_for_after_an_earlier_voiding() {
    let (mut rig, handover) = in_doubt();
    publish_naming(&mut rig, &handover);
    let named = rig.newest().period();
    assert!(!votes_after_voiding_again(&mut rig, &handover, named));
    assert_eq!(rig.records(Keys, "pledge-"), 1);
}

/// After a voiding it follows five to a pledge. So many of them knew of a final naming.
fn pledged_after_a_voiding(firm: u8) -> (Rig, Handover) {
    let mut rig = Rig::new();
    void_after(&mut rig, 0);
    let handover = rig.handover(ROUND + 2, 1).handover;
    let confirm = |seat: u8| {
        let claim = Claim {
            topic: confirmation(seat <= firm),
            epoch: Epoch(0),
            period: Period(ROUND),
            subject: subject(&handover),
        };
        claim.sign(
            &rig.net.network,
            &rig.net.signers[usize::from(seat)],
            Seat(seat),
        )
    };
    let confirmations = (1..=5).map(confirm).collect();
    hear(&mut rig, &handover, confirmations, Vec::new()).unwrap();
    assert_eq!(released(&rig), Some(ROUND + 2));
    (rig, handover)
}

fn confirmation(is_final: bool) -> Topic {
    if is_final {
        Confirmation
    } else {
        Reconfirmation
    }
}

#[test]
fn a_pledge_between_two_voidings_that_only_void_documents_led_to_costs_no_vote() {
    let (mut rig, handover) = pledged_after_a_voiding(5);
    assert!(
        votes_after_voiding_again(&mut rig, &handover, Period(700)),
        "it sits out"
    );
}

#[test]
fn denials_end_such_a_pledge_only_if_three_who_confirmed_knew_of_a_final_naming() {
    for (firm, is_final) in [(2, false), (3, true)] {
        let (mut rig, handover) = pledged_after_a_voiding(firm);
        assert!(own(&rig, confirmation(is_final)).is_some());
        let votes = votes_after_voiding_again(&mut rig, &handover, Period(700));
        assert_eq!(votes, is_final);
    }
}

#[test]
fn after_a_voiding_its_confirmation_says_whether_the_naming_is_final() {
    for is_final in [false, true] {
        let (mut rig, handover) = in_doubt();
        let mut body = rig.child(rig.round());
        body.next_handover = Some(NextHandover {
            named_in: body.period.previous(),
            handover,
        });
        if is_final {
            body.parent.as_mut().unwrap().period = body.period.previous();
        }
        rig.give(Input::Document(rig.net.sign_by(body, 1..=6)))
            .unwrap();
        assert!(own(&rig, confirmation(is_final)).is_some());
    }
}

#[test]
fn it_denies_no_naming_that_it_has_held_after_it_confirmed() {
    let (mut rig, handover) = pledged_ahead(0, ROUND + 2);
    publish_naming(&mut rig, &handover);
    rig.newest = None;
    void_after(&mut rig, 0);
    rig.hear(1, Message::Doubt(handover.clone())).unwrap();
    assert!(!rig.sent(1).contains(&Message::Denial(subject(&handover))));
}

/// A known issue: with no final naming, three honest members and the liars can have led six to release.
#[test]
#[should_panic(expected = "it sits out")]
fn a_pledge_that_was_signed_anew_between_two_voidings_costs_no_vote() {
    let (mut rig, handover) = pledged_after_a_voiding(0);
    assert!(
        votes_after_voiding_again(&mut rig, &handover, Period(700)),
        "it sits out"
    );
}

/// It has held a document that named a hand-over, so many periods ahead of the time, and then lost its disk.
fn wiped_after_a_naming(periods: u64) -> (Rig, Handover) {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 2, 1).handover;
    rig.set_all_clocks((periods * PERIOD.as_millis() as u64) as i64);
    rig.restart_without(&[Journal]);
    let mut body = rig.child(Period(ROUND + periods));
    body.next_handover = Some(NextHandover {
        named_in: body.period,
        handover: handover.clone(),
    });
    rig.give(Input::Document(rig.net.sign_by(body, 1..=6)))
        .unwrap();
    rig.set_all_clocks(0);
    rig.newest = None;
    rig.restart_without(&[Disk, Journal]);
    (rig, handover)
}

#[test]
fn it_denies_a_naming_only_if_each_that_it_has_held_is_void() {
    for (periods, is_void) in [(0, false), (570, true)] {
        let (mut rig, handover) = wiped_after_a_naming(periods);
        void_after(&mut rig, 0);
        rig.hear(1, Message::Doubt(handover.clone())).unwrap();
        assert_eq!(
            rig.sent(1).contains(&Message::Denial(subject(&handover))),
            is_void
        );
    }
}

/// Release 0.3 noted no namings, and a key folder may come back from before one.
#[test]
fn it_denies_no_naming_until_it_has_caught_up_with_the_documents() {
    let (mut rig, handover) = wiped_after_a_naming(0);
    rig.stored.retain(|(_, key), _| !key.starts_with("named-"));
    (rig.peers.iter_mut()).for_each(|peer| peer.helps_catch_up = false);
    void_after(&mut rig, 0);
    rig.hear(1, Message::Doubt(handover.clone())).unwrap();
    assert!(!rig.sent(1).contains(&Message::Denial(subject(&handover))));
}

#[test]
fn its_own_denial_does_not_count_until_then() {
    let (mut rig, handover) = in_doubt();
    (rig.peers.iter_mut()).for_each(|peer| peer.helps_catch_up = false);
    rig.restart();
    for seat in 1..=5 {
        rig.hear(seat, Message::Denial(subject(&handover))).unwrap();
    }
    rig.wait(PING);
    assert_eq!(rig.records(Keys, "pledge-"), 1);
}

#[test]
fn it_releases_no_period_before_a_naming_that_it_has_held_even_after_a_lost_disk() {
    let (mut rig, handover) = wiped_after_a_naming(570);
    hear_confirmations(&mut rig, &handover, 1..=6);
    assert_eq!(released(&rig), Some(ROUND + 571));
}

#[test]
fn a_pledge_that_was_made_after_the_voiding_outlasts_clocks_that_are_behind() {
    let (mut rig, handover) = in_doubt();
    publish_naming(&mut rig, &handover);
    rig.set_all_clocks(-10 * PERIOD.as_millis() as i64);
    rig.newest = None;
    rig.restart_without(&[Disk, Journal]);
    rig.wait(PING);
    assert_eq!(released(&rig), Some(handover.from.0));
}

#[test]
fn an_authority_that_has_missed_the_undoing_of_a_voiding_takes_the_true_documents() {
    let mut rig = Rig::with(|body| {
        let (first, last) = (body.period.next(), Period(9000));
        (body.voidings.0).insert(VoidPeriods { first, last }, body.height);
    });
    let mut missed = rig.child(rig.newest().period().next());
    missed.voidings.0.clear();
    let missed = rig.net.sign(missed);
    let later = (rig.net).body(missed.period().next(), Some(&missed), Vec::new());
    let later = rig.net.sign_by(later, 0..9);
    rig.stop_for(3 * PERIOD);
    rig.restart();
    rig.give(Input::Document(later.clone())).unwrap();
    assert_eq!(rig.newest().id(), later.id());
}
