//! What a hand-over leaves in the key folder, through restarts and rehearsals.

use lanternway_format::{
    Epoch, Handover, Period, RankedHandover,
    testing::{self, TestNetwork},
};
use lanternway_protocol::{
    Action, Event, Input, Message, Offence,
    StoragePlace::{Disk, Journal, Keys},
    Topic::Confirmation,
};

use crate::{handovers::*, rig::*, rounds::ROUND};

pub fn voted_in(rig: &Rig) -> Option<Epoch> {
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
fn last_six(seats: &[usize], keeps_journal: bool) -> Nine {
    let mut nine = Nine::with(|_| {});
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
fn add_sixth_peer(nine: &mut Nine) {
    nine.lose(|from, _, message| {
        from == 5
            && !matches!(
                message,
                Message::Holdings { .. } | Message::HoldingsAndAccepted { .. }
            )
    });
    nine.split(&[LAST_SIX, &[5, NEWCOMER]]);
}

/// The period and epoch of the newest document of each of the six.
fn newest_of_six(nine: &Nine) -> Vec<(u64, Epoch)> {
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

/// A limit: the newcomer holds none of its dead leaver's stamps, so it needs six peers, as after a lost disk.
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

/// This host restarts, with its journal, just as the new committee's first round opens.
fn restarts_at_the_first_cut(host: usize) {
    let mut nine = last_six(&[], true);
    add_sixth_peer(&mut nine);
    nine.wait_until(nine.net.network.schedule().cut(Period(ROUND + 2)));
    nine.restart(host);
    nine.wait(PERIOD / 2);
    assert_eq!(nine.newest(0).period().0, ROUND + 2, "the period is missed");
}

#[test]
fn a_newcomer_that_restarts_at_its_first_cut_costs_no_period() {
    restarts_at_the_first_cut(NEWCOMER);
}

#[test]
fn control_a_member_that_restarts_at_that_cut_costs_no_period() {
    restarts_at_the_first_cut(0);
}

#[test]
fn control_it_publishes_once_a_sixth_peer_has_answered_it() {
    restarts_among_the_last_six(&[], true);
}

#[test]
#[ignore = "long"]
fn a_restart_before_a_handovers_first_document_does_not_stop_the_last_six() {
    restarts_among_the_last_six(&[0], true);
}

#[test]
#[ignore = "long"]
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

/// An authority of another network, with the key folder that the rehearsal left.
fn after(rehearsal: Rig) -> Rig {
    let net = TestNetwork::with(GENESIS, PERIOD, |file| file.name = "real".parse().unwrap());
    let mut rig = Rig::stopped_in(net, START, |_| {});
    rig.stored = rehearsal.stored.clone();
    rig.stored.retain(|(place, _), _| *place == Keys);
    rig.restart();
    rig
}

#[test]
fn a_rehearsals_second_pledge_does_not_keep_it_out_of_the_next_committee() {
    for restarts in [false, true] {
        let mut rehearsal = Rig::new();
        rehearsal.publish_handover();
        let second = rehearsal.handover(ROUND + 2, 0).handover;
        hear_confirmations(&mut rehearsal, &second, 1..=5);
        assert_eq!(rehearsal.records(Keys, "pledge-2"), 1);

        let mut rig = after(rehearsal);
        rig.pass(4);
        let handover = rig.handover(ROUND + 4, 1).handover;
        let message = Message::Handover {
            confirmations: claims(&rig, Confirmation, &handover, 1..=5, ROUND),
            releases: Vec::new(),
            handover: handover.clone(),
        };
        rig.give_all([rig.message(1, &message)]);
        let cause = find!(rig.events().rev(), Event::Refused { cause, .. } => cause.clone());
        assert_eq!(cause, Some(Offence::ForeignPledge { epoch: Epoch(2) }));
        hear_releases(&mut rig, &handover, 1..=5, ROUND + 4);
        if restarts {
            rig.restart();
        }
        rig.wait_for_cut();
        assert_eq!(voted_in(&rig), Some(Epoch(1)));
    }
}

#[test]
fn a_rehearsals_revocation_says_nothing_of_the_real_networks_keys() {
    let mut rehearsal = Rig::new();
    rehearsal.publish_revocation(5);
    let mut rig = after(rehearsal);
    let handover = rig.handover(ROUND + 3, 1).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    assert_eq!(released(&rig), Some(ROUND + 3));
}

#[test]
pub fn a_pledge_from_another_network_binds_nothing_and_is_named() {
    let mut rig = after(pledged(PERIOD / 2).0);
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
