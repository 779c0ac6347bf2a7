//! New keys and hand-overs.

use std::time::Duration;

use lanternway_format::Period;
use rand::{Rng as _, seq::IteratorRandom as _};

use super::draft::{Draw, WIPE};
use crate::{
    ALL_HOSTS, Class, Fault, Hosts, Replaces, Trigger,
    plan::{HOSTS, SEATS, cut},
    schedule,
};

impl Draw {
    pub(super) fn new_key(&mut self, period: Period) {
        let at = self.moment(period);
        let fault = Fault::NewKey {
            host: self.honest(),
            revokes: self.rng.random(),
        };
        self.plan.faults.push((at..at, fault));
    }

    pub(super) fn handovers(&mut self) {
        let (mut period, mut from, mut at) = (2, 0, Duration::ZERO);
        let mut founders = (0..SEATS)
            .collect::<Hosts>()
            .filter(|host| !self.plan.liars.contains(host));
        for newcomer in SEATS..self.rng.random_range(SEATS + 1..=HOSTS) {
            period += self.rng.random_range(0..3);
            // Some are installed too late for the period that they state.
            let (notice, spacing) = (self.pick(&[0, 1, 2, 3, 3]), self.pick(&[1, 2, 3]));
            from = (period + notice).max(from + spacing);
            let Some(seat) = founders.iter().choose(&mut self.rng) else {
                return;
            };
            founders.set(seat, false);
            let successor = if self.rng.random_ratio(1, 5) {
                seat
            } else {
                newcomer
            };
            let count = self.rng.random_range(1..=3);
            let installers = self.some(
                founders.filter(|host| !self.plan.down.contains(host)),
                count,
            );
            for before in [9000, 3000, 1500, 800] {
                self.upload(cut(Period(from)) - Duration::from_millis(before));
            }
            at = at.max(self.moment(Period(period)));
            self.plan.faults.push((
                at..at,
                Fault::Handover {
                    seat,
                    successor,
                    from: Period(from),
                    installers,
                    replaces: Replaces::Nothing,
                },
            ));
            if newcomer == SEATS && self.plan.seed % 3 == 2 {
                self.leave_uploads_with_slow_clocks(seat, Period(from));
            }
            if newcomer == SEATS && self.plan.seed.is_multiple_of(6) {
                self.keep_half_in_the_dark(seat, Period(from));
            }
            if self.rng.random_ratio(1, 3) {
                self.forget_handover(Period(from));
            }
            period += 1;
        }
    }

    /// Two hand-overs for one epoch. By the seed, the second replaces one that is years off, or puts off
    /// one that is near, or comes just as the first is being named.
    pub(super) fn rival_handovers(&mut self) {
        let (first_from, second_from, second_in, replaces) = match self.plan.seed % 4 {
            0 => (1_500_000, self.rng.random_range(3..8), 4, Replaces::InTime),
            1 => (8, self.pick(&[9, 1_500_000]), 4, Replaces::InTime),
            _ => (
                6,
                self.rng.random_range(5..8),
                self.rng.random_range(4..7),
                Replaces::Racing,
            ),
        };
        let honest = (0..SEATS)
            .filter(|host| !self.plan.liars.contains(*host))
            .collect();
        for (successor, from, period, replaces) in [
            (SEATS, first_from, 2, Replaces::Nothing),
            (SEATS + 1, second_from, second_in, replaces),
        ] {
            let fault = Fault::Handover {
                seat: self.honest(),
                successor,
                from: Period(from),
                installers: self.some(honest, 1),
                replaces,
            };
            let at = self.moment(Period(period));
            self.plan.faults.push((at..at, fault));
        }
    }

    /// The last uploads before a hand-over reach only the member that leaves and three whose clocks
    /// are slow, so the newcomer can catch up, and a quorum can vote, without any of them.
    fn leave_uploads_with_slow_clocks(&mut self, leaver: usize, from: Period) {
        let (liars, half) = (self.plan.liars, schedule().skew().as_millis() as i64 / 2);
        let slow = self.some(
            (0..SEATS)
                .filter(|host| *host != leaver && !liars.contains(*host))
                .collect(),
            3,
        );
        self.plan.skews =
            std::array::from_fn(|host| if slow.contains(host) { -half } else { half });
        let left_out = ALL_HOSTS
            .filter(|host| host != leaver && !slow.contains(host) && !liars.contains(host));
        self.lose(
            cut(from) - Duration::from_secs(10)..cut(from),
            [left_out; HOSTS],
            &[Class::Hold],
        );
        // Slow clocks alone keep no holder out of the round, and a leaver answers at once. So here the four go unheard.
        if self.plan.seed % 12 == 8 {
            let is_holder = |host| host == leaver || slow.contains(host);
            self.lose(
                cut(from) - Duration::from_secs(10)..cut(from) + schedule().length / 4,
                std::array::from_fn(|host| ALL_HOSTS.filter(|_| is_holder(host))),
                &[Class::CatchUp, Class::Fetch, Class::Vote, Class::Propose],
            );
        }
    }

    /// The member that leaves and three others help to make the document that settles a hand-over, but
    /// never see it, nor any confirmation. With the liars they are a quorum of the old committee, and
    /// the rest are one of the new.
    fn keep_half_in_the_dark(&mut self, leaver: usize, from: Period) {
        let others = (0..SEATS).filter(|host| *host != leaver && !self.plan.liars.contains(*host));
        let mut unaware = self.some(others.collect(), 3);
        unaware.set(leaver, true);
        self.lose(
            cut(from.previous()) - schedule().skew()..cut(from) + schedule().length / 4,
            [unaware; HOSTS],
            &[Class::Sign, Class::Published, Class::Handover, Class::Fetch],
        );
    }

    /// A member that may have pledged loses its disk, and hears no more of the hand-over for a while.
    fn forget_handover(&mut self, from: Period) {
        let (host, start) = (self.honest(), cut(from) - Duration::from_secs(10));
        self.restart(host, start..start, Trigger::AtOnce, WIPE);
        self.lose(
            start..start + schedule().length / 2,
            [Hosts::from_iter([host]); HOSTS],
            &[Class::Handover],
        );
    }
}
