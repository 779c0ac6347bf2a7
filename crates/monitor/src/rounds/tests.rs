use std::{ops::Range, time::Duration};

use lanternway_format::testing::TestNetwork;
use lanternway_protocol::View;

use super::*;

const PERIOD: Period = Period(7);

/// One authority's record of a round of a 60 s period. Times are milliseconds after the cut.
struct Seen(TestNetwork, Record);

impl Seen {
    fn new() -> Self {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(60));
        let record = Record::new(net.network.clone(), net.signers[0].identity);
        Self(net, record)
    }

    fn at(&self, ms: u64) -> Timestamp {
        self.0.network.schedule().cut(PERIOD) + Duration::from_millis(ms)
    }

    fn step(&mut self, step: Step, seats: Range<u8>, ms: u64) -> &mut Self {
        for seat in seats.map(Seat) {
            let period = PERIOD;
            self.1
                .add_event(Event::Step { period, seat, step }, self.at(ms));
        }
        self
    }

    fn view(&mut self, view: u64, leader: u8, ms: u64) -> &mut Self {
        let (period, leader) = (PERIOD, Seat(leader));
        self.1.add_event(
            Event::View {
                period,
                view: View(view),
                leader,
            },
            self.at(ms),
        );
        self
    }

    fn publish(&mut self, voters: Range<u8>, signers: Range<u8>, ms: u64) -> &mut Self {
        let mut body = self.0.body(PERIOD, None, Vec::new());
        body.voters = voters.map(Seat).collect();
        let document = self
            .0
            .trust()
            .verify(self.0.sign_by(body, signers))
            .unwrap();
        self.1.add_publication(&document, self.at(ms));
        self
    }

    fn hear(&mut self, seats: Range<usize>, ms: u64) {
        for peer in self.0.signers[seats].iter().map(|it| it.identity) {
            let (offset_ms, round_trip) = (0, Duration::ZERO);
            let event = Event::Clock {
                peer,
                offset_ms,
                round_trip,
            };
            self.1.add_event(event, self.at(ms));
        }
    }

    fn verdict(&self, ms: u64) -> (Outcome, String) {
        let round = round(&self.1, PERIOD, self.at(ms));
        let lapses: Vec<_> = round
            .lapses()
            .map(|(name, lapse)| format!("{name}: {lapse}"))
            .collect();
        (round.outcome, lapses.join("; ").replace("authority", ""))
    }
}

#[test]
fn nobody_is_missing_until_the_deadline_and_then_only_at_the_step_that_stalled() {
    let mut seen = Seen::new();
    seen.step(Step::Vote, 0..9, 10)
        .view(0, 7, 10)
        .step(Step::Propose, 7..8, 20);
    seen.step(Step::Prepare, 0..9, 30)
        .step(Step::Commit, 0..5, 1000);
    assert_eq!(seen.verdict(14_999), (Outcome::Open, String::new()));
    let (outcome, lapses) = seen.verdict(15_000);
    assert_eq!(outcome, Outcome::Overdue);
    assert_eq!(
        lapses,
        [5, 6, 7, 8]
            .map(|seat| format!("{seat}: no commit in 14 s"))
            .join("; ")
    );
    seen.hear(1..5, 59_000);
    let (outcome, lapses) = seen.verdict(999_000);
    assert_eq!(outcome, Outcome::Missed);
    assert!(lapses.starts_with("5: no commit in 59 s"), "{lapses}");
}

#[test]
fn a_period_is_missed_only_if_three_peers_lacked_its_document_at_the_end_or_the_next_skips_it() {
    for (seats, ms, outcome) in [
        (1..4, 59_000, Outcome::Missed),
        (1..3, 59_000, Outcome::Unseen),
        (1..9, 100, Outcome::Unseen),
    ] {
        let mut seen = Seen::new();
        seen.step(Step::Vote, 0..9, 10).hear(seats, ms);
        assert_eq!(seen.verdict(61_000).0, outcome);
        let next = seen.0.sign(seen.0.body(PERIOD.next(), None, Vec::new()));
        seen.1.add_publication(&next, seen.at(61_000));
        assert_eq!(seen.verdict(61_000).0, Outcome::Missed);
    }
}

#[test]
fn a_silent_leader_is_missing_at_its_proposal() {
    let mut seen = Seen::new();
    seen.step(Step::Vote, 0..9, 10)
        .view(0, 7, 1000)
        .view(1, 8, 3500);
    seen.step(Step::Propose, 8..9, 3510)
        .step(Step::Sign, 0..9, 3600)
        .publish(0..9, 0..9, 3700);
    assert_eq!(
        seen.verdict(11_000),
        (Outcome::OnTime, "7: no proposal in 10 s".into())
    );
}

#[test]
fn a_step_is_late_if_it_is_left_out_or_past_the_tolerance() {
    let mut seen = Seen::new();
    seen.step(Step::Vote, 0..6, 0)
        .step(Step::Vote, 6..7, 2500)
        .step(Step::Vote, 7..8, 2501);
    seen.step(Step::Vote, 8..9, 900)
        .step(Step::Sign, 1..9, 3000)
        .step(Step::Sign, 0..1, 3600);
    seen.publish(0..8, 1..9, 3500);
    assert_eq!(
        seen.verdict(9000).1,
        "0: signature 600 ms late; 7: vote 2.5 s late; 8: vote 900 ms late"
    );
}

#[test]
fn those_who_held_up_a_late_round_are_named_and_those_who_waited_are_not() {
    let mut seen = Seen::new();
    seen.step(Step::Vote, 0..5, 0)
        .step(Step::Vote, 5..6, 20_000);
    seen.step(Step::Sign, 0..6, 20_100)
        .publish(0..6, 0..6, 20_600);
    let (outcome, lapses) = seen.verdict(30_000);
    assert_eq!(outcome, Outcome::Late);
    assert!(
        lapses.starts_with("5: vote 20 s late; 6: no vote in 30 s"),
        "{lapses}"
    );
}

#[test]
fn an_authority_that_was_paused_blames_only_itself() {
    let mut seen = Seen::new();
    assert_eq!(
        seen.verdict(20_000),
        (Outcome::Overdue, "0: no vote in 20 s".into())
    );
    seen.step(Step::Vote, 0..9, 21_000)
        .step(Step::Sign, 0..9, 21_100)
        .publish(0..9, 0..9, 21_200);
    assert_eq!(
        seen.verdict(30_000),
        (Outcome::Late, "0: vote 21 s late".into())
    );
}

#[test]
fn an_authority_that_was_away_blames_nobody() {
    let mut seen = Seen::new();
    seen.publish(0..6, 0..6, 40_000);
    assert_eq!(seen.verdict(50_000), (Outcome::Unseen, String::new()));

    let mut seen = Seen::new();
    let unseen = seen.0.sign(seen.0.body(PERIOD, None, Vec::new()));
    let next = seen
        .0
        .sign(seen.0.body(PERIOD.next(), Some(&unseen), Vec::new()));
    seen.1.add_publication(&next, seen.at(61_000));
    assert_eq!(seen.verdict(62_000), (Outcome::Unseen, String::new()));
}

#[test]
fn an_authority_that_restarts_during_an_outage_names_the_peers_that_are_away() {
    let mut seen = Seen::new();
    let (period, reason) = (PERIOD, Waiting::Clock);
    seen.1
        .add_event(Event::Waiting { period, reason }, seen.at(100));
    seen.hear(1..3, 200);
    assert_eq!(seen.verdict(20_000).1, "0: no vote in 20 s");
    seen.hear(3..5, 200);
    let hindrance = round(&seen.1, PERIOD, seen.at(20_000)).hindrance();
    assert!(
        hindrance
            .replace("authority", "")
            .ends_with("missing: 0, 5, 6, 7, 8"),
        "{hindrance}"
    );
}

#[test]
fn a_round_in_which_nobody_is_missing_gives_no_empty_list_of_names() {
    let mut seen = Seen::new();
    seen.step(Step::Vote, 0..9, 10);
    let hindrance = round(&seen.1, PERIOD, seen.at(20_000)).hindrance();
    assert_eq!(hindrance, ", for lack of a quorum of prepares");
}

#[test]
fn when_nobody_votes_the_reporter_is_not_singled_out() {
    let mut seen = Seen::new();
    seen.hear(1..9, 1000);
    let (period, reason) = (PERIOD, lanternway_protocol::Waiting::Key);
    seen.1
        .add_event(Event::Waiting { period, reason }, seen.at(0));
    assert_eq!(seen.verdict(20_000), (Outcome::Overdue, String::new()));
}
