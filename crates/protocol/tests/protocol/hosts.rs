//! One seat on several hosts: a standby, a move, and a way back.

use lanternway_format::{
    Committee, Digest, KeyCertificate, Period, Purpose, SecretKey, Signer, Timestamp, testing,
};
use lanternway_protocol::{
    Event, Input, Loss, Message, Offence, StoragePlace, Waiting,
    message::{Number, Past, Tenure},
};

use crate::{
    memory::{mark_as_copy, nine, publish},
    relays::*,
    rig::*,
};

/// Starts a host with empty folders and a key of its own.
fn add_host(nine: &mut Nine, seat: usize) -> usize {
    nine.add(testing::signer(&nine.net.identities[seat], 2, 0), None)
}

/// Seats 0 to 2 move to new hosts, and publish with seats 3 to 5. In the same round they go back to the
/// old ones, which are with seats 6 to 8. Returns whether each side has a document of that period.
fn three_fail_over(do_the_last_hear: bool) -> [bool; 2] {
    let mut nine = nine();
    let new = [0, 1, 2].map(|seat| add_host(&mut nine, seat));
    let first = [&new[..], &[3, 4, 5]].concat();
    (0..3).for_each(|host| nine.stop(host));
    if do_the_last_hear {
        nine.split(&[&[&first[..], &[6, 7, 8]].concat()]);
        nine.pass(1);
    }
    nine.split(&[&first]);
    nine.pass(1);
    nine.receipt(3, &retirement(&nine, 1));
    let schedule = *nine.net.network.schedule();
    let period = schedule.round_at(nine.time()).next();
    nine.wait_until(schedule.cut(period) + millis(15_000));
    nine.split(&[&[0, 1, 2, 6, 7, 8]]);
    (0..3).for_each(|host| nine.restart(host));
    nine.wait_until(schedule.cut(period.next()));
    [3, 6].map(|host| nine.newest(host).period() == period)
}

#[test]
fn three_that_go_back_to_their_old_hosts_in_a_round_sign_no_second_document() {
    assert_eq!(three_fail_over(true), [true, false]);
}

#[test]
fn new_hosts_that_only_five_peers_hear_sign_nothing() {
    assert_eq!(three_fail_over(false), [false, true]);
}

/// The new host never votes, so only its number shows that it may have stamped.
#[test]
fn a_host_that_returns_is_lost_though_the_other_never_voted() {
    let mut nine = nine();
    nine.stop(0);
    let new = add_host(&mut nine, 0);
    nine.split(&[&[new, 1, 2, 3, 4, 5, 6]]);
    nine.wait(millis(12_000));
    nine.stop(new);
    nine.restart(0);
    assert!(!publish(&mut nine, &[0, 4, 5, 6, 7, 8]));
    assert!(publish(&mut nine, &ALL[..7]));
    assert!(publish(&mut nine, &[0, 4, 5, 6, 7, 8]));
}

#[test]
fn a_peer_that_lost_its_disk_learns_the_numbers_again() {
    let mut nine = nine();
    nine.stop(0);
    let new = add_host(&mut nine, 0);
    nine.split(&[&[new, 1, 2, 3, 4, 5, 6]]);
    nine.wait(millis(12_000));
    nine.stop(new);
    nine.split(&[&ALL[1..]]);
    nine.wipe(1);
    nine.wait(millis(12_000));
    nine.split(&[&[0, 1]]);
    nine.restart(0);
    nine.wait(RESEND);
    let is_sat_out = !(nine.hosts[0].stored).contains_key(&(StoragePlace::Journal, "floor".into()));
    assert!(is_sat_out, "it still believes its journal");
}

/// A second host starts on both folders of seat 0, while the peers still reach the first.
fn second_host_takes_the_seat(is_known_for_a_copy: bool) {
    let mut nine = nine();
    let new = nine.add(nine.net.signers[0].clone(), Some(nine.newest(0)));
    nine.hosts[new].stored = nine.hosts[0].stored.clone();
    (nine.hosts[new].stored).retain(|(place, _), _| *place != StoragePlace::Journal);
    if is_known_for_a_copy {
        mark_as_copy(&mut nine.hosts[new].stored);
    }
    nine.split(&[&[ALL, &[new]].concat()]);
    nine.restart(new);
    nine.pass(2);
    let has_stopped = nine.newest(0).period() < nine.newest(1).period();
    assert!(has_stopped, "the first host goes on");
    assert!(publish(&mut nine, &[new, 1, 2, 3, 4, 5, 6]));
    assert!(publish(&mut nine, &[new, 1, 2, 3, 4, 5]));
}

#[test]
fn a_host_that_starts_on_a_copy_of_both_folders_takes_the_seat() {
    second_host_takes_the_seat(true);
}

#[test]
fn a_host_that_starts_on_a_clone_of_the_disk_takes_the_seat() {
    second_host_takes_the_seat(false);
}

/// Seat 0 moves to a new host, and changes that host's key while it is stopped. The first host then returns.
#[test]
fn a_key_that_is_changed_while_the_host_is_stopped_registers_its_number_again() {
    let mut nine = nine();
    nine.stop(0);
    let new = add_host(&mut nine, 0);
    nine.split(&[&[new, 1, 2, 3, 4, 5, 6]]);
    nine.wait(millis(12_000));
    let key = testing::signer(&nine.net.identities[0], 3, 3);
    nine.hosts[new].signer = key.clone();
    nine.restart(new);
    nine.wait(millis(3000));
    nine.stop(new);
    nine.hosts[0].signer = key;
    nine.restart(0);
    assert!(!publish(&mut nine, &[0, 4, 5, 6, 7, 8]));
    assert!(publish(&mut nine, &ALL[..7]));
}

/// Its key with the highest serial has run out, and it signs with an older one that lasts.
#[test]
fn a_lost_authority_catches_up_beside_a_newer_key_that_has_expired() {
    let mut nine = nine();
    let (lasting, identity) = (nine.net.signers[0].clone(), &nine.net.identities[0]);
    let until = nine.time() - 3 * PERIOD;
    nine.hosts[0].signer = short_key(identity, until);
    nine.wipe(0);
    nine.give(0, Input::NewKey(lasting));
    nine.wait(millis(3000));
    assert!(publish(&mut nine, &ALL[..6]));
}

#[test]
fn a_number_outlasts_a_newer_key_that_expires_first() {
    let mut nine = nine();
    nine.stop(0);
    let new = nine.add(nine.net.signers[0].clone(), None);
    let until = nine.time() + PERIOD;
    nine.give(
        new,
        Input::NewKey(short_key(&nine.net.identities[0], until)),
    );
    nine.split(&[&[new, 1, 2, 3, 4, 5, 6]]);
    nine.wait(millis(12_000));
    nine.stop(new);
    nine.split(&[&ALL[1..]]);
    nine.pass(4);
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.restart(0);
    nine.wait(millis(3000));
    assert_eq!(nine.hosts[0].awaited, Some(1));
}

fn short_key(identity: &SecretKey, until: Timestamp) -> Signer {
    let mut signer = testing::signer(identity, 2, 0);
    signer.certificate =
        KeyCertificate::issue(identity, signer.key.public(), 2, 0, Timestamp(0)..until);
    signer
}

pub fn tenure(rig: &Rig, signer: &Signer, taken: Timestamp) -> Tenure {
    let (identity, number) = (
        signer.identity,
        Number {
            taken,
            ..Number::default()
        },
    );
    let subject = Digest::of_value(&(identity, number));
    let statement = (rig.net.network).statement(Purpose::Tenure, Period(0), subject);
    Tenure {
        identity,
        number,
        certificate: signer.certificate,
        signature: signer.key.sign(&statement),
    }
}

/// Tells it of a host of its own seat that has just started.
pub fn displace(rig: &mut Rig) {
    rig.wait(RESEND);
    let rival = tenure(rig, &rig.net.signers[0], rig.time());
    rig.hear(1, Message::Tenure(rival)).unwrap();
}

#[test]
fn a_running_host_gives_way_to_one_that_started_later_until_it_is_restarted() {
    let mut rig = Rig::new();
    displace(&mut rig);
    assert_eq!(count!(rig.events(), Event::Displaced), 1);
    rig.wait_for_cut();
    rig.hear(1, Message::Ping { nonce: 1 }).unwrap();
    assert!(rig.upload(&rig.relay(1)).is_err());
    rig.wait(PING);
    assert_eq!(
        (rig.sent(1), rig.waiting()),
        (vec![], vec![Waiting::Displaced])
    );
    rig.restart();
    rig.wait(PING);
    assert!(!rig.has_voted(), "the other host may have voted");
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

#[test]
fn a_host_that_its_peers_have_turned_from_does_not_vote() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.wait_for_cut();
    assert!(!rig.has_voted());
    rig.script([5], |peer| peer.tells_time = true);
    rig.wait(RESEND);
    assert!(rig.has_voted());
}

#[test]
fn it_takes_its_seat_back_from_a_thief_with_a_key_that_revokes_the_stolen_one() {
    let mut rig = Rig::new();
    displace(&mut rig);
    rig.give(Input::NewKey(testing::signer(&rig.net.identities[0], 2, 2)))
        .unwrap();
    displace(&mut rig);
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

#[test]
fn a_number_that_could_not_be_beaten_is_ignored() {
    let mut rig = Rig::new();
    let highest = tenure(&rig, &rig.net.signers[0], Timestamp(u64::MAX));
    rig.hear(1, Message::Tenure(highest)).unwrap();
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

#[test]
fn a_host_that_started_earlier_only_makes_it_catch_up_again() {
    let mut rig = Rig::new();
    rig.forget();
    let earlier = tenure(&rig, &rig.net.signers[0], rig.time() - PERIOD);
    rig.hear(1, Message::Tenure(earlier)).unwrap();
    assert_eq!(count!(rig.events(), Event::Lost(Loss::OtherHost)), 1);
    let own = find!(rig.sent(1), Message::CatchUp { tenure, .. } => tenure).flatten();
    assert!(own.unwrap().number > earlier.number);
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

/// Its system clock steps to the true time, and its peers confirm that. Returns whether it then gives way to a
/// host that started a period ago.
fn gives_way_after_a_step(mut rig: Rig) -> bool {
    rig.clock_ahead_ms = rig.peers[1].clock_ahead_ms;
    rig.wait(2 * PING);
    let steps = count!(rig.events(), Event::JumpEnded { is_confirmed: true });
    assert_eq!(steps, 1);
    let now = rig.time() + millis(rig.clock_ahead_ms as u64);
    let rival = tenure(&rig, &rig.net.signers[0], now - PERIOD);
    rig.hear(1, Message::Tenure(rival)).unwrap();
    count!(rig.events(), Event::Displaced) == 1
}

#[test]
fn a_paused_host_gives_way_to_one_that_started_during_the_pause() {
    let mut rig = Rig::new();
    // Its monotonic clock has stood still for ten periods.
    rig.script(1..=8, |peer| peer.clock_ahead_ms = 600_000);
    assert!(gives_way_after_a_step(rig));
}

#[test]
fn a_host_that_started_on_a_slow_clock_gives_way_to_no_earlier_one() {
    let mut rig = Rig::new();
    rig.clock_ahead_ms = -600_000;
    rig.restart();
    assert!(!gives_way_after_a_step(rig));
}

fn answer(rig: &Rig, seat: u8, past: Past) -> Message {
    Message::Holdings {
        nonce: find!(rig.sent(seat), Message::CatchUp { nonce, .. } => nonce).unwrap(),
        newest: None,
        uploads: Vec::new(),
        past,
    }
}

/// An authority that has just started, and whose catch-up seats 1 to 4 have answered.
fn answered_by_four() -> Rig {
    let mut rig = Rig::stopped(START, |_| {});
    rig.script(5..=8, |peer| peer.helps_catch_up = false);
    rig.started()
}

#[test]
fn a_peer_whose_seat_another_host_has_taken_does_not_count_and_is_told() {
    let mut rig = answered_by_four();
    let tenures = vec![tenure(&rig, &rig.net.signers[1], rig.time())];
    let proof = Message::Tenure(tenures[0]);
    rig.hear(
        5,
        answer(
            &rig,
            5,
            Past {
                tenures,
                ..Past::default()
            },
        ),
    )
    .unwrap();
    rig.wait(PING);
    assert_eq!(count!(rig.events(), Event::CaughtUp), 0);
    assert!(rig.sent(1).contains(&proof));
    rig.hear(6, answer(&rig, 6, Past::default())).unwrap();
    rig.wait(GRACE);
    assert_eq!(count!(rig.events(), Event::CaughtUp), 1);
}

#[test]
pub fn a_number_that_its_authority_has_not_signed_is_refused() {
    let mut rig = Rig::new();
    let identity = rig.identity(0);
    let forged = Tenure {
        identity,
        ..tenure(&rig, &rig.net.signers[1], rig.time())
    };
    assert_eq!(
        rig.hear(1, Message::Tenure(forged)),
        Err(Offence::Tenure(identity))
    );
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

/// The answer may reach the old host, which gives way only if it sees the new number.
#[test]
fn an_answer_shows_the_askers_highest_number_and_then_its_first() {
    let mut rig = Rig::voting();
    let [old, new] = [0, 1].map(|it| tenure(&rig, &rig.net.signers[1], rig.time() + millis(it)));
    for tenure in [old, new] {
        let (nonce, tenure, is_lost) = (7, Some(tenure), false);
        rig.hear(
            1,
            Message::CatchUp {
                nonce,
                tenure,
                is_lost,
            },
        )
        .unwrap();
        rig.wait(RESEND);
    }
    let answers = rig.sent(1).into_iter().rev();
    let mut shown = find!(answers, Message::Holdings { past, .. } => past.tenures.clone()).unwrap();
    shown.retain(|it| it.identity == old.identity);
    assert_eq!(shown, [new, old]);
}

#[test]
pub fn an_answer_has_at_most_one_number_for_each_member() {
    let (mut rig, most) = (answered_by_four(), Committee::MAX_MEMBERS + 1);
    for (count, outcome) in [
        (most, Ok(())),
        (most + 1, Err(Offence::TooManyTenures(most + 1))),
    ] {
        let tenures = vec![tenure(&rig, &rig.net.signers[1], rig.time()); count];
        assert_eq!(
            rig.hear(
                5,
                answer(
                    &rig,
                    5,
                    Past {
                        tenures,
                        ..Past::default()
                    }
                )
            ),
            outcome
        );
    }
}
