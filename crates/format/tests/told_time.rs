//! The authorities' time, from their signed answers.

use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    AuthoritiesTime, Digest, Period, Seat, Testimony, Times, Timestamp, ToldTime, VoidPeriods,
    revision,
};

const NOW_S: u64 = 1_800_000_000;
const NOW: Timestamp = Timestamp(1000 * NOW_S + 250);
const TOLD: ToldTime = ToldTime {
    time: NOW,
    lead_s: 0,
    in_use: Period(1),
};

fn network() -> TestNetwork {
    TestNetwork::with(
        Timestamp::from_secs(NOW_S),
        Duration::from_secs(60),
        |file| {
            let (first, last) = (Period(900), Period(901));
            file.void.push(VoidPeriods { first, last })
        },
    )
}

fn read(answer: &[u8], seat: u8, nonce: &Digest) -> Option<ToldTime> {
    ToldTime::verify(answer, &network().trust(), Seat(seat), nonce, Period(1))
}

#[test]
fn an_answer_counts_only_for_its_seat_and_its_question() {
    let (net, nonce) = (network(), ToldTime::nonce([1; 32]));
    assert!(ToldTime::is_asked_by(&nonce) && !ToldTime::is_asked_by(&Digest([1; 32])));
    let answer = TOLD.sign(&net.network, &net.signers[3], &nonce);
    assert_eq!(read(&answer, 3, &nonce), Some(TOLD));
    assert_eq!(read(&answer, 4, &nonce), None);
    assert_eq!(read(&answer, 3, &ToldTime::nonce([2; 32])), None);
    let in_use = ToldTime::unverified_in_use(&answer);
    assert_eq!(in_use, Some(Period(1)));
}

#[test]
fn a_testimony_tells_no_time() {
    let (net, nonce) = (network(), ToldTime::nonce([1; 32]));
    let list = net.sign(net.body(Period(1), None, Vec::new())).id();
    let testimony = Testimony {
        now_s: NOW_S,
        newest: Some(list),
        in_use: Some(list),
    };
    let answer = testimony.sign(&net.network, &net.signers[0], &nonce);
    assert_eq!(read(&answer, 0, &nonce), None);
}

#[test]
fn a_key_tells_no_time_past_its_own_end() {
    let (net, nonce) = (network(), ToldTime::nonce([1; 32]));
    let end = net.network.schedule().valid_until(Period(5));
    let signer = testing::expiring_signer(&net.identities[0], end);
    for (time, counts) in [(end - Duration::from_secs(30), true), (end, false)] {
        let answer = ToldTime { time, ..TOLD }.sign(&net.network, &signer, &nonce);
        assert_eq!(read(&answer, 0, &nonce).is_some(), counts);
    }
}

#[test]
fn a_lead_that_no_network_has_is_refused() {
    let (net, nonce) = (network(), ToldTime::nonce([1; 32]));
    let most = revision::MAX_LEAD.as_secs() as u32;
    for (lead_s, counts) in [(most, true), (most + 1, false)] {
        let answer = ToldTime { lead_s, ..TOLD }.sign(&net.network, &net.signers[0], &nonce);
        assert_eq!(read(&answer, 0, &nonce).is_some(), counts);
    }
}

/// Answers that are so many seconds ahead, with these leads.
fn times(answers: &[(i64, u32)]) -> Times {
    let mut times = Times::new(network().network.founders());
    for (seat, &(ahead_s, lead_s)) in (0..).map(Seat).zip(answers) {
        let time = Timestamp(NOW.0.strict_add_signed(1000 * ahead_s));
        let told = ToldTime {
            time,
            lead_s,
            ..TOLD
        };
        (0..2).for_each(|_| times.add(seat, told));
    }
    times
}

#[test]
fn five_answers_make_a_time_and_four_do_not() {
    assert_eq!(times(&[(0, 0); 4]).median(), None);
    assert_eq!(times(&[(0, 0); 5]).median().map(|it| it.time), Some(NOW));
}

#[test]
fn two_liars_move_neither_the_time_nor_the_lead() {
    for lie in [
        (-9000, 50),
        (9000, 50),
        (-9000, 0),
        (9000, 0),
        (0, 0),
        (0, 9000),
    ] {
        // Three beside two others may be the first to have taken up a voiding.
        for honest in if lie.1 == 50 { 3 } else { 5 }..=7 {
            let median = times(&[vec![lie; 2], vec![(0, 50); honest]].concat()).median();
            let (time, revision) = (NOW, NOW_S as u32 + 50);
            assert_eq!(median, Some(AuthoritiesTime { time, revision }));
        }
    }
}

#[test]
fn a_wrong_clock_beside_two_liars_is_outwaited() {
    let answers = [[(600, 0); 3].as_slice(), &[(0, 0); 5]].concat();
    let agreed = |count| times(&answers[..count]).agreed(Duration::from_secs(3));
    assert_eq!((agreed(7), agreed(8).map(|it| it.time)), (None, Some(NOW)));
}

#[test]
fn a_revision_comes_at_the_start_of_its_second() {
    let now = times(&[(0, 0); 5]).median().unwrap();
    let wait_ms = |ahead| now.until(now.revision + ahead).as_millis();
    assert_eq!([0, 1, 2].map(wait_ms), [0, 750, 1750]);
}

#[test]
fn only_a_lead_that_five_tell_is_taken() {
    for (higher, lower, expected) in [
        (3, 2, None),
        (4, 4, None),
        (5, 4, Some(50)),
        (4, 5, Some(0)),
    ] {
        let median = times(&[vec![(0, 50); higher], vec![(0, 0); lower]].concat()).median();
        assert_eq!(median.map(|it| it.revision - NOW_S as u32), expected);
    }
}
