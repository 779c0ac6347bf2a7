//! Judges the pace by how downloads fare. It has no sockets or clock.
//!
//! A client's own slow link also delays and drops, but only once its download has filled that link.
//! A queue on our side is there before: it delays even the nearest client's handshake, and drops
//! from downloads that have added no delay themselves. Only those two signs count.
//!
//! Clients can fake both. So a cut that doesn't help is undone, and the pace climbs back quickly
//! when it holds replies up and the signs are gone.

use std::time::Duration;

use tokio::time::Instant;

/// A rise in the shortest round trip that counts as a queue, if all clients are equally far.
const QUEUE: Duration = Duration::from_millis(20);
/// The more they differ, the more the nearest of a few varies by chance. So this part of the gap
/// from the shortest trip to the median is added.
const CHANCE: f64 = 0.5;
/// A download that has lengthened its own round trips by this much explains its own losses.
const OWN_QUEUE: Duration = Duration::from_millis(60);
/// Well above what a sound path loses.
const HEAVY_LOSS: f64 = 0.06;
/// Each cut takes the rate that was sent down by the loss and by this much.
const CUT: f64 = 0.1;
const MAX_CUTS_IN_A_ROW: u32 = 5;
/// The least share of the stated capacity, whatever clients pretend.
const MIN_SHARE: f64 = 1.0 / 32.0;
/// The step up in a round, until the pace is well past where the signs last showed. Then the link
/// has evidently changed, and each step is [`GROWTH`] times the last.
const FIRST_STEP: f64 = 0.015;
const WELL_PAST: f64 = 1.1;
const GROWTH: f64 = 1.5;
const MAX_STEP: f64 = 0.5;
/// A rate is proven by this many rounds in a row without a sign, since signs come late.
const CLEAN_ROUNDS: usize = 5;
/// A longer round takes as many steps up as would fit in it at this length, but only so many.
const STEP_TIME: Duration = Duration::from_millis(300);
const MAX_STEPS_A_ROUND: u32 = 8;
/// A few clients next door say nothing of the rest. The usual trip with no queue leaves out one in this many.
const NEIGHBOURS_ONE_IN: usize = 8;
/// How long the signs are ignored once they have proved false.
const DISTRUST: Duration = Duration::from_secs(30);

/// What the kernel knows of one download.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub(super) shortest_trip: Duration,
    pub(super) usual_trip: Duration,
    pub(super) sent_segments: u32,
    pub(super) resent_segments: u32,
}

/// What several downloads of about the same time have in common.
pub(super) struct Round {
    /// The rate sent meanwhile, as a share of the stated capacity.
    sent_share: f64,
    length: Duration,
    /// `None` if only older connections were served.
    trips: Option<Trips>,
    /// The share of segments lost that the downloads' own queues don't explain, on average. It is
    /// zero unless many lost some, so that one bad path counts for nothing.
    loss: f64,
}

/// The round trips of new connections.
#[derive(Clone, Copy, Default)]
struct Trips {
    shortest: Duration,
    /// The shortest but for those of neighbours.
    near: Duration,
    median: Duration,
}

impl Round {
    pub(super) fn of(
        mut trips: Vec<Duration>,
        samples: &[Sample],
        sent_share: f64,
        length: Duration,
    ) -> Self {
        trips.sort_unstable();
        let losses: Vec<f64> = samples
            .iter()
            .filter(|sample| sample.usual_trip < sample.shortest_trip + OWN_QUEUE)
            .filter(|sample| sample.resent_segments > 0)
            .map(|sample| {
                f64::from(sample.resent_segments) / f64::from(sample.sent_segments.max(1))
            })
            .collect();
        let is_common = losses.len() * 3 > samples.len();
        Self {
            sent_share,
            length,
            trips: trips.first().map(|&shortest| Trips {
                shortest,
                near: trips[trips.len() / NEIGHBOURS_ONE_IN],
                median: trips[trips.len() / 2],
            }),
            loss: match is_common {
                true => losses.iter().sum::<f64>() / samples.len() as f64,
                false => 0.0,
            },
        }
    }
}

/// The share of the stated capacity that the link is thought to carry.
pub(super) struct Estimate {
    share: f64,
    step: f64,
    /// What the link seemed to carry when the signs last showed.
    ceiling: f64,
    /// The shortest round trip with no queue, and that of the last round.
    empty_trip: Duration,
    last_trip: Duration,
    /// The cuts since the last round without a sign, and the share before them.
    cuts: u32,
    share_before_cuts: Option<f64>,
    distrusted_until: Option<Instant>,
    reported_share: f64,
    finding: Option<f64>,
    /// What was sent in each of the last rounds, or zero if it showed any sign.
    clean_shares: [f64; CLEAN_ROUNDS],
    proven_share: f64,
    last_sent_share: f64,
}

impl Default for Estimate {
    fn default() -> Self {
        Self {
            share: 1.0,
            step: FIRST_STEP,
            ceiling: 1.0,
            empty_trip: Duration::MAX,
            last_trip: Duration::ZERO,
            cuts: 0,
            share_before_cuts: None,
            distrusted_until: None,
            reported_share: 1.0,
            finding: None,
            clean_shares: [0.0; CLEAN_ROUNDS],
            proven_share: 0.0,
            last_sent_share: 0.0,
        }
    }
}

impl Estimate {
    pub(super) fn share(&self) -> f64 {
        self.share
    }

    /// A share that has cleared the signs, if it is well below any given before.
    pub(super) fn take_finding(&mut self) -> Option<f64> {
        self.finding.take()
    }

    pub(super) fn judge(&mut self, round: &Round, now: Instant) {
        if let Some(trips) = round.trips {
            self.empty_trip = self.empty_trip.min(trips.near);
        }
        let trips = round.trips.unwrap_or_default();
        let trip = trips.shortest;
        let last_trip = std::mem::replace(&mut self.last_trip, trip);
        // One round may happen to hold only distant clients, so it takes two.
        let margin = QUEUE + (trips.median - trip).mul_f64(CHANCE);
        let rise = trip.min(last_trip).saturating_sub(self.empty_trip);
        let is_clean = round.trips.is_some() && rise <= QUEUE && round.loss <= HEAVY_LOSS;
        self.clean_shares.rotate_left(1);
        self.clean_shares[0] = if is_clean { round.sent_share } else { 0.0 };
        let carried_cleanly = self.clean_shares.into_iter().fold(1.0, f64::min);
        self.proven_share = self.proven_share.max(carried_cleanly);
        let last_sent_share = std::mem::replace(&mut self.last_sent_share, round.sent_share);
        let is_ebbing = round.sent_share < 0.85 * last_sent_share;
        let is_trusted = self.distrusted_until.is_none_or(|until| until <= now);
        let was_cut = self.share_before_cuts.is_some();
        // As a herd ends, only distant clients are left, which looks like a queue. But there can be
        // none at a rate that is below both the pace and what the link has carried.
        let is_busy = was_cut
            || self.is_tested_by(round)
            || round.sent_share > self.proven_share.max(MIN_SHARE) && !is_ebbing;
        if !(is_trusted && is_busy && (rise > margin || round.loss > HEAVY_LOSS)) {
            return self.adjust(round, rise > QUEUE);
        }
        let is_draining = was_cut && trip + QUEUE / 2 < last_trip;
        if self.cuts == MAX_CUTS_IN_A_ROW || was_cut && self.share == MIN_SHARE {
            self.share = self.share_before_cuts.take().unwrap_or(self.share);
            (self.cuts, self.empty_trip) = (0, self.empty_trip.max(trip));
            // Unless the link has changed, and the cuts stopped short at what it once carried.
            self.proven_share /= 2.0;
            self.distrusted_until = Some(now + DISTRUST);
        } else if !is_draining {
            self.cut(round);
        }
    }

    /// Signs have other causes too, such as a flood of requests, so a rate once carried cleanly stands.
    fn least_share(&self) -> f64 {
        (self.proven_share * (1.0 - CUT))
            .min(self.share)
            .max(MIN_SHARE)
    }

    /// After a quiet spell, the pace starts higher, so that no mistake lasts.
    pub(super) fn rest(&mut self) {
        let kept = self.share_before_cuts.take().unwrap_or(self.share);
        self.share = (kept * (1.0 + 2.0 * CUT)).min(1.0);
        (self.cuts, self.last_trip) = (0, Duration::ZERO);
        self.clean_shares = [0.0; CLEAN_ROUNDS];
        // Nor may one herd with a crowd of neighbours make all later ones look delayed.
        self.empty_trip = self.empty_trip.saturating_add(QUEUE / 4);
    }

    /// Whether the pace is what held replies up.
    fn is_tested_by(&self, round: &Round) -> bool {
        round.sent_share > 0.85 * self.share
    }

    fn cut(&mut self, round: &Round) {
        self.share_before_cuts.get_or_insert(self.share);
        // One quiet round mustn't set the pace.
        let carried = round.sent_share.clamp(self.share / 2.0, self.share);
        // What the kernel has taken already must drain too, so later cuts go deeper.
        let cut = CUT * f64::from(1 + self.cuts.min(2));
        self.share = (carried * (1.0 - cut - round.loss).max(0.5)).max(self.least_share());
        self.step = FIRST_STEP;
        // Later cuts go below the link's rate to drain its queue. Taken for that rate, they would
        // have the pace speeding up just as it got back there.
        self.ceiling = (self.share / (1.0 - cut)).max(self.proven_share);
        // A pace above what was sent changes nothing, so it is no test yet.
        self.cuts += u32::from(self.share < round.sent_share || self.share == self.least_share());
    }

    fn adjust(&mut self, round: &Round, may_be_queued: bool) {
        let was_cut = match self.share_before_cuts.take() {
            // The signs have gone because the load has, so the cuts have proved nothing.
            Some(before) if round.sent_share < 0.6 * self.share => {
                self.share = before;
                false
            }
            before => before.is_some(),
        };
        self.cuts = 0;
        if was_cut && self.share < 0.7 * self.reported_share {
            (self.reported_share, self.finding) = (self.share, Some(self.share));
        }
        if may_be_queued && self.share < 1.0 && self.is_tested_by(round) {
            // Too little for a cut, but this link has been full before.
            let least = (self.ceiling * 0.8).clamp(self.least_share(), self.share);
            self.share = (self.share * (1.0 - 2.0 * FIRST_STEP)).max(least);
            if self.share == least {
                // It hasn't helped, so it is the nearest clients that have gone.
                self.empty_trip += QUEUE / 4;
            }
        } else if self.is_tested_by(round) {
            // A slow link has few downloads and so long rounds, but must recover as soon.
            let steps = round.length.div_duration_f64(STEP_TIME) as u32;
            let rise = self.step * f64::from(steps.clamp(1, MAX_STEPS_A_ROUND));
            self.share = (self.share * (1.0 + rise.min(MAX_STEP))).min(1.0);
            if self.share > self.ceiling * WELL_PAST {
                self.step = (self.step * GROWTH).min(MAX_STEP);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng as _, SeedableRng as _};

    use super::*;

    const ROUND_S: f64 = 0.3;
    const MS: Duration = Duration::from_millis(1);

    fn samples(queue: Duration, own_queue: Duration, loss: f64) -> Vec<Sample> {
        let sample = |number: u32| Sample {
            shortest_trip: MS * (30 + number % 4 * 70) + queue,
            usual_trip: MS * (30 + number % 4 * 70) + queue + own_queue,
            sent_segments: 100,
            resent_segments: (loss * 100.0) as u32,
        };
        (0..16).map(sample).collect()
    }

    fn round(samples: &[Sample], sent_share: f64) -> Round {
        Round::of(
            samples.iter().map(|sample| sample.shortest_trip).collect(),
            samples,
            sent_share,
            STEP_TIME,
        )
    }

    fn handshakes(trips: Vec<Duration>, sent_share: f64) -> Round {
        Round::of(trips, &[], sent_share, STEP_TIME)
    }

    /// A saturated server behind a link with a buffer. Gives each round's share and queue.
    fn run(estimate: &mut Estimate, real_share: f64, buffer_s: f64) -> Vec<(f64, f64)> {
        let mut queue_s = 0.0_f64;
        let step = |_| {
            let sent = estimate.share();
            let grown_s = queue_s + (sent / real_share - 1.0) * ROUND_S;
            queue_s = grown_s.clamp(0.0, buffer_s);
            let loss = (grown_s - buffer_s).max(0.0) / ROUND_S * real_share / sent;
            let samples = samples(Duration::from_secs_f64(queue_s), Duration::ZERO, loss);
            estimate.judge(&round(&samples, sent), Instant::now());
            (sent, queue_s)
        };
        (0..100).map(step).collect()
    }

    #[test]
    fn the_pace_settles_near_the_real_rate_with_a_short_queue() {
        for (real, buffer_s) in [(0.1, 0.1), (0.25, 0.1), (0.5, 0.0), (0.5, 0.4), (0.8, 0.1)] {
            let mut estimate = Estimate::default();
            estimate.judge(&round(&samples(MS, MS, 0.0), 0.01), Instant::now());
            let settled = run(&mut estimate, real, buffer_s).split_off(30);
            let used = settled
                .iter()
                .map(|(sent, _)| sent.min(real) / real)
                .sum::<f64>()
                / 70.0;
            let queue_s = settled.iter().map(|(_, queue_s)| queue_s).sum::<f64>() / 70.0;
            assert!(used > 0.85 && queue_s < 0.04, "{real}: {used} {queue_s}");
            assert!(real > 0.5 || estimate.take_finding().is_some());
        }
    }

    #[test]
    fn slow_clients_and_ordinary_loss_leave_the_pace_alone() {
        for (own_queue, loss) in [(600 * MS, 0.3), (MS, 0.02)] {
            let mut estimate = Estimate::default();
            for _ in 0..10 {
                estimate.judge(&round(&samples(MS, own_queue, loss), 1.0), Instant::now());
                assert_eq!(estimate.share(), 1.0);
            }
        }
    }

    #[test]
    fn cuts_that_do_not_help_are_undone() {
        for (loss, used) in [(0.2, 1.0), (0.6, 0.1)] {
            let mut estimate = Estimate::default();
            for _ in 0..=2 * MAX_CUTS_IN_A_ROW {
                let round = round(&samples(MS, MS, loss), estimate.share() * used);
                estimate.judge(&round, Instant::now());
            }
            assert_eq!((estimate.share(), estimate.take_finding()), (1.0, None));
        }
    }

    #[test]
    fn the_luck_of_who_asks_costs_a_sound_link_almost_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        for (kinds, step_ms) in [(4, 73), (220, 1)] {
            let (mut estimate, mut total) = (Estimate::default(), 0.0);
            for _ in 0..10_000 {
                let trips = [(); 16].map(|()| MS * (30 + random.random_range(0..kinds) * step_ms));
                estimate.judge(&handshakes(trips.into(), estimate.share()), Instant::now());
                total += estimate.share();
            }
            assert!(total > 9980.0, "{kinds} kinds of client: {total}");
        }
    }

    #[test]
    fn passing_trouble_does_not_wear_a_sound_link_down() {
        let mut estimate = Estimate::default();
        for _wave in 0..20 {
            for number in 0..20 {
                let loss = if (8..11).contains(&number) { 0.3 } else { 0.0 };
                let round = round(&samples(MS, MS, loss), estimate.share());
                estimate.judge(&round, Instant::now());
                assert!(estimate.share() >= 0.9);
            }
            estimate.rest();
            assert_eq!(estimate.share(), 1.0);
        }
    }

    #[test]
    fn the_distant_clients_at_the_end_of_a_herd_are_no_queue() {
        let mut estimate = Estimate::default();
        for _wave in 0..3 {
            for (sent, nearest_ms) in [(0.9, 30), (0.9, 30), (0.6, 177), (0.4, 250), (0.2, 250)] {
                estimate.judge(&handshakes(vec![MS * nearest_ms], sent), Instant::now());
                assert_eq!(estimate.share(), 1.0);
            }
            estimate.rest();
        }
    }

    #[test]
    fn a_link_that_holds_streams_back_is_found_although_the_pace_never_binds() {
        let mut estimate = Estimate::default();
        // The kernel's buffers take the first burst.
        for (sent, nearest_ms) in [(0.9, 1), (0.25, 200), (0.25, 200), (0.25, 200)] {
            estimate.judge(&handshakes(vec![MS * nearest_ms], sent), Instant::now());
        }
        assert!(estimate.share() < 0.25);
    }

    #[test]
    fn one_client_next_door_does_not_make_the_others_look_delayed() {
        let mut estimate = Estimate::default();
        let mut trips = vec![MS * 50; 16];
        trips[0] = Duration::ZERO;
        estimate.judge(&handshakes(trips, 1.0), Instant::now());
        for _ in 0..10 {
            estimate.judge(&handshakes(vec![MS * 50; 16], 1.0), Instant::now());
            assert_eq!(estimate.share(), 1.0);
        }
    }

    #[test]
    fn the_pace_returns_within_fifteen_seconds_of_long_rounds_that_have_no_new_connections() {
        let mut estimate = Estimate::default();
        run(&mut estimate, 0.5, 0.1);
        for _ in 0..6 {
            let (samples, length) = (samples(MS, MS, 0.0), MS * 2500);
            let round = Round::of(Vec::new(), &samples, estimate.share(), length);
            estimate.judge(&round, Instant::now());
        }
        assert_eq!(estimate.share(), 1.0);
    }

    #[test]
    fn the_pace_returns_when_the_link_does() {
        let mut estimate = Estimate::default();
        run(&mut estimate, 0.1, 0.1);
        assert_eq!(run(&mut estimate, 1.1, 0.1)[40].0, 1.0);
    }
}
