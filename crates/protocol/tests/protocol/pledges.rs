//! What a hand-over leaves in the key folder, through restarts, void periods and rehearsals.

use lanternway_format::{
    Epoch, Handover, Period, RankedHandover, Seat, VoidPeriods,
    testing::{self, TestNetwork},
};
use lanternway_protocol::{
    Action, Event, Input, Message, Offence,
    StoragePlace::{Disk, Journal, Keys},
    Topic::{Confirmation, Release},
};

use crate::{handovers::*, rig::*, rounds::ROUND};

fn voted_in(rig: &Rig) -> Option<Epoch> {
    rig.own_vote().map(|vote| vote.signed.claim.epoch)
}

/// How many confirmations and releases it last passed on.
fn passed_on(rig: &Rig) -> Option<(usize, usize)> {
    find!(rig.sent(1).into_iter().rev(), Message::Handover { confirmations, releases, .. } => (confirmations.len(), releases.len()))
}

#[test]
fn the_six_confirmations_and_the_six_releases_outlast_its_disk() {
    let (mut rig, handover) = pledged(PERIOD / 2);
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(passed_on(&rig), Some((6, 1)));
    hear_releases(&mut rig, &handover, 1..=5, ROUND);
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(passed_on(&rig), Some((6, 6)));
    rig.wait_for_cut();
    assert_eq!(voted_in(&rig), Some(Epoch(1)));
}

#[test]
fn a_liars_ever_earlier_releases_cost_no_writes() {
    let (mut rig, handover) = pledged(PERIOD / 2);
    hear_releases(&mut rig, &handover, 1..=5, ROUND);
    rig.forget();
    for period in (1..ROUND).rev() {
        hear_releases(&mut rig, &handover, 4..=5, period);
    }
    assert_eq!(count!(&rig.actions, Action::Store { place: Keys, .. }), 0);
}

const NEWCOMER: usize = 9;
const LAST_SIX: &[usize] = &[0, 1, 2, 3, 4, NEWCOMER];

/// Seat 8 is dead, and is handed over. Once that is released three more go down, which leaves five members
/// and the newcomer. These seats then restart, before the new committee's first round.
fn last_six(seats: &[usize], keeps_journal: bool) -> twins::Nine {
    let mut nine = twins::Nine::with(|_| {});
    let (rig, identity) = (Rig::new(), testing::key("newcomer", 0));
    let handover = Handover {
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(ROUND + 2, 0).handover
    };
    let first = nine.hosts[0].documents[0].clone();
    nine.add(testing::signer(&identity, 1, 0), Some(first));
    nine.split(&[&[0, 1, 2, 3, 4, 5, 6, 7, NEWCOMER]]);
    for host in [0, NEWCOMER] {
        nine.give(host, Input::Handover(rig.approved(handover.clone(), 0)));
    }
    nine.wait(2 * PERIOD - PERIOD / 4);
    assert_eq!(nine.hosts[0].documents.len(), 3);

    nine.split(&[LAST_SIX]);
    for seat in seats {
        (nine.hosts[*seat].stored).retain(|(place, _), _| keeps_journal || *place != Journal);
        nine.restart(*seat);
    }
    nine
}

/// Seat 5 lets the newcomer catch up. It passes on nothing else, such as releases that the six had forgotten.
fn add_sixth_peer(nine: &mut twins::Nine) {
    nine.is_lost = |from, _, message| from == 5 && !matches!(message, Message::Holdings { .. });
    nine.split(&[LAST_SIX, &[5, NEWCOMER]]);
}

/// The period and epoch of the newest document of each of the six.
fn newest_of_six(nine: &twins::Nine) -> Vec<(u64, Epoch)> {
    let newest = LAST_SIX.iter().map(|host| nine.newest(*host));
    Vec::from_iter(newest.map(|it| (it.period().0, it.body().epoch())))
}

/// With five peers the newcomer waits. With a sixth, at once or after such a wait, the next round is published.
fn restarts_among_the_last_six(seats: &[usize], keeps_journal: bool) {
    for waited in [0, 2] {
        let mut nine = last_six(seats, keeps_journal);
        for _ in 0..waited {
            nine.pass(1);
            assert_eq!(nine.hosts[NEWCOMER].awaited, Some(1));
            assert_eq!(newest_of_six(&nine), [(ROUND + 1, Epoch(0)); 6]);
        }
        add_sixth_peer(&mut nine);
        nine.pass(1);
        assert_eq!(nine.hosts[NEWCOMER].awaited, None);
        assert_eq!(newest_of_six(&nine), [(ROUND + 2 + waited, Epoch(1)); 6]);
    }
}

/// A known issue: the newcomer holds none of its dead leaver's stamps, so it needs six peers, as after a lost disk.
#[test]
#[should_panic(expected = "nothing is published, and the newcomer awaits Some(1)")]
fn a_newcomer_whose_leaver_is_dead_publishes_while_three_others_are_down() {
    let mut nine = last_six(&[], true);
    nine.pass(3);
    assert!(
        nine.newest(0).period().0 > ROUND + 1,
        "nothing is published, and the newcomer awaits {:?}",
        nine.hosts[NEWCOMER].awaited
    );
}

#[test]
fn control_it_publishes_once_a_sixth_peer_has_answered_it() {
    restarts_among_the_last_six(&[], true);
}

#[test]
fn a_restart_before_a_handovers_first_document_does_not_stop_the_last_six() {
    restarts_among_the_last_six(&[0], true);
}

#[test]
fn five_reboots_before_a_handovers_first_document_do_not_stop_the_last_six() {
    restarts_among_the_last_six(&[0, 1, 2, 3, 4], false);
}

#[test]
fn without_a_document_it_knows_each_committee_that_a_document_once_showed() {
    let mut rig = Rig::new();
    (0..3).for_each(|_| rig.publish_handover());
    rig.newest = None;
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(linked(&rig), Some(Epoch(3)));
}

#[test]
fn without_a_document_it_asks_the_newest_committee_that_it_knows_for_one() {
    let mut rig = Rig::new();
    let identity = testing::key("newcomer", 0);
    let handover = Handover {
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(ROUND, 0).handover
    };
    let handover = rig.approved(handover, 0).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    rig.newest = None;
    rig.restart_without(&[Disk, Journal]);
    let is_ping = |bytes| matches!(Message::decode(bytes), Ok(Message::Ping { .. }));
    let pings = count!(&rig.actions, Action::Send { to, bytes, .. } if *to == identity.public() && is_ping(bytes));
    assert_eq!(pings, 1);
}

/// It has pledged to a hand-over from this period, on a clock that was at period 600. It then restarts on
/// the true time, with a network file that voids the periods around that one.
fn voided(from: u64) -> (Rig, Handover) {
    let mut rig = Rig::new();
    rig.set_all_clocks(580 * PERIOD.as_millis() as i64);
    rig.restart_without(&[Journal]);
    let handover = rig.handover(from, 1);
    install(&mut rig, &handover).unwrap();
    hear_confirmations(&mut rig, &handover.handover, 1..=5);
    assert_eq!(released(&rig), Some(601));

    let (first, last) = (Period(590), Period(600));
    rig.net = TestNetwork::with(GENESIS, PERIOD, |file| {
        file.void = vec![VoidPeriods { first, last }]
    });
    rig.set_all_clocks(0);
    rig.restart();
    rig.wait(PING);
    (rig, handover.handover)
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
fn a_pledge_to_a_handover_that_a_true_document_may_have_named_outlasts_the_voiding() {
    let (mut rig, handover) = voided(ROUND + 2);
    assert_eq!(released(&rig), Some(ROUND + 2));
    assert_ne!(own(&rig, Release).unwrap().subject, handover.digest());
    let (later, epoch) = (rig.handover(ROUND + 9, 2), Epoch(1));
    assert_eq!(
        install(&mut rig, &later),
        Err(Offence::HandoverSuperseded { epoch })
    );
}

#[test]
fn a_pledge_that_was_made_after_the_voiding_outlasts_clocks_that_are_behind() {
    let (mut rig, handover) = voided(ROUND + 2);
    rig.set_all_clocks(-10 * PERIOD.as_millis() as i64);
    rig.newest = None;
    rig.restart_without(&[Disk, Journal]);
    rig.wait(PING);
    assert_eq!(released(&rig), Some(handover.from.0));
}

#[test]
pub fn a_pledge_from_another_network_binds_nothing_and_is_named() {
    let (rehearsal, _) = pledged(PERIOD / 2);
    let net = TestNetwork::with(GENESIS, PERIOD, |file| file.name = "real".parse().unwrap());
    let mut rig = Rig::stopped_in(net, START, |_| {});
    rig.stored = rehearsal.stored;
    rig.stored.retain(|(place, _), _| *place == Keys);
    rig.restart();
    let causes = find!(rig.events(), Event::Refused { cause, .. } => cause.clone());
    assert_eq!(causes, Some(Offence::ForeignPledge { epoch: Epoch(1) }));
    rig.wait_for_cut();
    assert_eq!(voted_in(&rig), Some(Epoch(0)));

    // Nor does it stand in the way of a true hand-over, whose confirmation outlasts a restart.
    let RankedHandover { handover, .. } = rig.handover(ROUND + 3, 1);
    publish_naming(&mut rig, &handover);
    hear_confirmations(&mut rig, &handover, 1..=3);
    rig.restart();
    assert_eq!(own(&rig, Confirmation).unwrap().subject, handover.digest());
}
