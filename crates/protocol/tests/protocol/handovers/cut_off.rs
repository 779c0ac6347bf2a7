//! A hand-over that is cut off from some members, as in `lanternway-sim handovers --first 7008`.

use std::time::Duration;

use lanternway_format::{Epoch, Period, Seat};
use lanternway_protocol::{Claim, Input, Message, Topic};

use crate::{rig::*, rounds::*};

const SEVEN: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

/// Nobody lies. Only the first `pledgers` seats hear of the confirmations until 6 s into the hand-over's
/// first round, and these seats go down before it.
fn handover_cut_off(pledgers: usize, down: &[usize]) {
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(move |_, to, it| to < pledgers || !matches!(it, Message::Handover { .. }));
    nine.give_now(0, Input::Handover(Rig::new().handover(ROUND + 2, 0)));
    nine.wait_until(nine.cut(ROUND + 2) - secs(20));
    down.iter().for_each(|seat| nine.stop(*seat));
    nine.wait(secs(26));
    nine.heal();
    nine.wait_until(nine.cut(ROUND + 3) - SKEW);
    let running = Vec::from_iter((0..9).filter(|seat| !down.contains(seat)));
    assert!(
        nine.served_after(&running, ROUND + 2).is_some(),
        "52 s after the heal the newest documents are {:?}",
        nine.newest_periods(),
    );
}

#[test]
#[ignore = "long"]
fn a_handover_that_four_or_five_have_released_loses_no_period() {
    handover_cut_off(5, &[]);
    handover_cut_off(4, &[]);
}

#[test]
fn a_handover_that_three_of_eight_have_released_loses_no_period() {
    handover_cut_off(3, &[7]);
}

#[test]
#[ignore = "long"]
fn a_handover_that_one_or_two_of_the_last_six_have_released_loses_no_period() {
    handover_cut_off(1, &[6, 7, 8]);
    handover_cut_off(2, &[6, 7, 8]);
    handover_cut_off(2, &[7, 8]);
}

#[test]
#[ignore = "long"]
fn control_one_that_three_or_six_of_nine_have_released_loses_none() {
    handover_cut_off(3, &[]);
    handover_cut_off(6, &[]);
}

/// Only the first `pledgers` seats hear of the confirmations until 6 s into the hand-over's first round.
fn handover_cut_off_beside_liars(pledgers: usize, says: fn(&Message) -> bool) -> Option<Duration> {
    healed_after(secs(6), pledgers, says)
}

/// The same until this long after its cut. Seats 7 and 8 lie: until 6 s into that round they say only what `says`
/// allows, and then nothing. Returns how long after its cut the seven have published.
fn healed_after(delay: Duration, pledgers: usize, says: fn(&Message) -> bool) -> Option<Duration> {
    let mut nine = Nine::without(&[], |_| 0);
    let hears = move |to, it: &Message| to < pledgers || !matches!(it, Message::Handover { .. });
    nine.connect(move |_, to, it| hears(to, it));
    nine.give_now(0, Input::Handover(Rig::new().handover(ROUND + 2, 0)));
    nine.wait_until(nine.cut(ROUND + 2) - secs(20));
    assert_eq!(nine.newest_periods(), [ROUND + 1; 9]);
    nine.connect(move |from, to, it| hears(to, it) && (from < 7 || says(it)));
    nine.wait(secs(20) + delay);
    if delay < secs(6) {
        nine.heal();
        nine.connect(move |from, _, it| from < 7 || says(it));
        nine.wait(secs(6) - delay);
    }
    [7, 8].into_iter().for_each(|liar| nine.stop(liar));
    nine.heal();
    nine.wait_until(nine.cut(ROUND + 3) + DEADLINE);
    assert!(nine.served_after(SEVEN, ROUND + 3).is_some());
    nine.served_after(SEVEN, ROUND + 2)
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Vote(_) | Message::VoteInBrief(_))
}

#[test]
fn a_handover_that_two_have_released_beside_silent_liars_is_on_time() {
    let time = handover_cut_off_beside_liars(2, |_| false).unwrap();
    assert!(time <= DEADLINE, "it is late, after {time:?}");
}

#[test]
fn a_handover_that_two_have_released_loses_no_period_to_liars_that_vote_and_stall() {
    let time = handover_cut_off_beside_liars(2, is_vote);
    assert!(time.is_some(), "the period is lost");
}

#[test]
fn a_handover_that_two_have_released_is_on_time_beside_liars_that_vote_and_stall() {
    let time = handover_cut_off_beside_liars(2, is_vote).unwrap();
    assert!(time <= DEADLINE, "it is late, after {time:?}");
}

fn is_vote_or_prepare(message: &Message) -> bool {
    match message {
        Message::Claim(it) => matches!(it.claim.topic, Topic::Prepare(_)),
        _ => is_vote(message) || matches!(message, Message::Ready(_)),
    }
}

#[test]
#[ignore = "long"]
fn a_handover_that_some_have_released_is_on_time_beside_liars_if_all_connect_by_the_cut() {
    for pledgers in 1..=3 {
        let time = healed_after(Duration::ZERO, pledgers, is_vote_or_prepare);
        assert!(
            time.is_some_and(|it| it <= DEADLINE),
            "{pledgers}: {time:?}"
        );
    }
}

/// The five have committed and the two have left before they hear each other, so neither committee has six.
#[test]
#[ignore = "long"]
fn a_handover_that_two_have_released_loses_no_period_to_liars_that_help_the_rest_to_commit() {
    let time = handover_cut_off_beside_liars(2, is_vote_or_prepare);
    assert!(time.is_some(), "the period is lost");
}

fn is_step_up_to_commit(message: &Message) -> bool {
    is_vote_or_prepare(message)
        || matches!(message, Message::Claim(it) if matches!(it.claim.topic, Topic::Commit(_)))
}

#[test]
#[ignore = "long"]
fn six_that_meet_in_a_hand_overs_round_need_no_longer_than_a_round_wherever_liars_stop() {
    for says in [is_vote, is_vote_or_prepare, is_step_up_to_commit] {
        for (pledgers, heal) in (1..=3).flat_map(|it| [3, 6].map(|heal| (it, secs(heal)))) {
            let time = healed_after(heal, pledgers, says);
            println!("{pledgers} have left, and meet the rest after {heal:?}: {time:?}");
            assert!(time.is_some_and(|it| it <= heal + DEADLINE));
        }
    }
}

/// Six honest members are connected, and three of their clocks are nearly a skew slow. They hear of the
/// confirmations a second before the cut. The liars help in the old committee up to the commits, and show their
/// releases to one member at the worst moment.
#[test]
#[ignore = "long"]
fn liars_that_time_their_releases_do_not_divide_six_that_are_connected() {
    const SIX: [usize; 6] = [0, 1, 2, 3, 4, 5];
    let ranked = Rig::new().handover(ROUND + 2, 0);
    // The count begins about 0.2 s after the cut, so two releases are in time until 1.2 s, and all vote at 2.2 s.
    let aimed = [(4, 1150), (0, 1150), (4, 1250), (4, 2150)];
    // Those times miss if the limits move.
    let sweep = (200..4000).step_by(300).flat_map(|ms| [(0, ms), (5, ms)]);
    for (target, ms) in aimed.into_iter().chain(sweep) {
        let mut nine = Nine::without(&[6], |seat| if seat < 3 { -1900 } else { 0 });
        nine.let_lie(&[7, 8]);
        nine.connect(|_, _, it| !matches!(it, Message::Handover { .. }));
        nine.give_now(0, Input::Handover(ranked.clone()));
        nine.wait_until(nine.cut(ROUND + 2) - secs(1));
        nine.heal();
        nine.connect(|from, _, it| from < 7 || is_vote_or_prepare(it));
        nine.wait(secs(1) + millis(ms));
        let release = Claim {
            topic: Topic::Release,
            epoch: Epoch(0),
            period: Period(ROUND + 2),
            subject: ranked.handover.digest(),
        };
        let net = &nine.net;
        let sign = |seat: usize| release.sign(&net.network, &net.signers[seat], Seat(seat as u8));
        let message = Message::Handover {
            handover: ranked.handover.clone(),
            confirmations: Vec::new(),
            releases: [7, 8].map(sign).into(),
        };
        let (from, bytes) = (net.signers[8].identity, message.encode());
        nine.give_now(target, Input::Message { from, bytes });
        nine.wait_until(nine.cut(ROUND + 2) + DEADLINE);
        let time = nine.served_after(&SIX, ROUND + 2);
        assert!(time.is_some(), "shown to seat {target} after {ms} ms");
    }
}

#[test]
#[ignore = "long"]
fn control_one_that_four_have_released_is_on_time_beside_either_kind_of_liar() {
    for says in [|_: &Message| false, is_vote] {
        let time = handover_cut_off_beside_liars(4, says).unwrap();
        assert!(time <= DEADLINE, "{time:?}");
    }
}
