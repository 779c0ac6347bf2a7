//! Wrong clocks, and the reboots that they make dangerous.

use std::time::Duration;

use lanternway_format::Period;
use rand::{Rng as _, seq::IteratorRandom as _};

use super::draft::{Draw, EVERY_LINK, WIPE};
use crate::{
    Class, Disk, Fault, Hosts, Restart, Trigger,
    plan::{HOSTS, SEATS, cut},
    schedule,
};

impl Draw {
    pub(super) fn clock_step(&mut self, period: Period) {
        let size = self.pick(&[3000, 10_000, 70_000, 86_400_000]);
        let error_ms = self.rng.random_range(-size..=size);
        if let Some(host) = self.wrong_clock() {
            let span = self.span(period);
            self.plan
                .faults
                .push((span, Fault::ClockStep { host, error_ms }));
        }
    }

    /// Six clocks or more go wrong by the same amount, at about the same time or in small steps.
    /// The liars and one honest authority may restart, and so know of no jump.
    pub(super) fn clocks_jump_together(&mut self) {
        let error_ms = self.pick(&[60_000, -60_000, 86_400_000, -86_400_000, 32_000_000_000]);
        let start = cut(Period(2)) + self.up_to(60_000);
        let end = start + Duration::from_secs(60) + self.up_to(300_000);
        let (count, restarted) = (self.pick(&[6, 6, 7, 9]), self.honest());
        let steps: u32 = self.pick(&[1, 1, 1, 50]);
        // Only a step that is within the skew, and that pings show before the next, could pass for the peers' time.
        let (error_ms, steps, pause) = match self.plan.seed % 16 {
            15 => (15_000, 10, Duration::from_secs(6)),
            _ => (error_ms, steps, Duration::from_secs(1)),
        };
        for host in self.some((0..SEATS).collect(), count).iter() {
            let start = start + self.up_to(3000);
            let restarts = self.plan.liars.contains(host) || host == restarted && self.rng.random();
            if restarts {
                let kept = Restart {
                    reboots: self.rng.random(),
                    disk: Disk::Kept,
                };
                self.restart(
                    host,
                    start + Duration::from_millis(1)..end,
                    Trigger::AtOnce,
                    kept,
                );
                self.plan
                    .faults
                    .push((start..end, Fault::ClockStep { host, error_ms }));
                continue;
            }
            for step in 0..steps {
                let (start, error_ms) = (start + pause * step, error_ms / i64::from(steps));
                self.plan
                    .faults
                    .push((start..end, Fault::ClockJump { host, error_ms }));
            }
        }
    }

    /// An authority starts on a clock that is ahead, and so sees no jump until that is set right.
    pub(super) fn reboot_into_the_future(&mut self, period: Period) {
        let Some(host) = self.wrong_clock() else {
            return;
        };
        let (span, error_ms) = (self.span(period), self.pick(&[10_000, 70_000, 86_400_000]));
        let kept = Restart {
            reboots: self.rng.random(),
            disk: Disk::Kept,
        };
        self.restart(host, span.start..span.start, Trigger::AtOnce, kept);
        self.plan
            .faults
            .push((span, Fault::ClockStep { host, error_ms }));
    }

    /// An authority votes, and comes back with nothing, on a clock that says the cut is yet to come.
    pub(super) fn reboot_into_the_past(&mut self, period: Period) {
        let Some(host) = self.wrong_clock() else {
            return;
        };
        let start = cut(period) + self.up_to(2000);
        let (error_ms, end) = (
            -self.rng.random_range(3000..20_000),
            start + self.up_to(20_000),
        );
        self.restart(host, start..start, Trigger::AtOnce, WIPE);
        self.plan
            .faults
            .push((start..end, Fault::ClockStep { host, error_ms }));
    }

    /// An authority votes, comes back with nothing, and hears first from the clocks that are behind.
    pub(super) fn reboot_among_wrong_clocks(&mut self, period: Period) {
        let (start, host) = (cut(period) + self.up_to(2000), self.honest());
        let (span, mut prompt) = (start..start + self.up_to(20_000), self.plan.liars);
        for host in (0..3)
            .filter_map(|_| self.wrong_clock())
            .collect::<Hosts>()
            .iter()
        {
            self.plan.faults.push((
                span.clone(),
                Fault::ClockStep {
                    host,
                    error_ms: -20_000,
                },
            ));
            self.confirm_clock(host, start);
            prompt.set(host, true);
        }
        let late = self.some(
            (0..SEATS)
                .filter(|peer| *peer != host && !prompt.contains(*peer))
                .collect(),
            3,
        );
        let links =
            std::array::from_fn(|from| Hosts::from_iter([host]).filter(|_| late.contains(from)));
        self.lose(span, links, &[Class::Clock]);
        self.restart(host, start..start, Trigger::AtOnce, WIPE);
    }

    /// The same at its worst: three of the first five to answer are behind, and the round is still open once it has
    /// caught up. So only its own clock shows that it may have voted. Nobody lies.
    pub(super) fn reboot_behind_a_slow_median(&mut self, period: Period) {
        let start = cut(period) + schedule().skew();
        let span = start..start + Duration::from_secs(4);
        let [host, a, b, c, late @ ..] = [0, 1, 2, 3, 4, 5, 6];
        for host in [a, b, c] {
            let error_ms = -20_000;
            (self.plan.faults).push((span.clone(), Fault::ClockStep { host, error_ms }));
            self.confirm_clock(host, start);
        }
        let links = std::array::from_fn(|from| Hosts::one(host).filter(|_| late.contains(&from)));
        self.lose(span.clone(), links, &[Class::Clock]);
        let open = cut(period) - schedule().skew()..span.end + Duration::from_secs(15);
        self.lose(open, EVERY_LINK, &[Class::Propose]);
        self.restart_at_once(host, start, WIPE);
    }

    /// An authority misses a decision, votes in the next round, and reboots on a clock that is back in the first. A peer
    /// with the same clock is still there, and shows it the decision. Nobody lies.
    pub(super) fn reboot_into_the_last_round(&mut self, period: Period) {
        if period == Period(1) {
            return;
        }
        let (host, peer, skew) = (0, 1, schedule().skew());
        let (last_cut, reboot) = (cut(period.previous()) - skew, cut(period) + skew);
        let (end, error_ms) = (reboot + Duration::from_secs(5), -20_000);
        for (host, start) in [(peer, cut(period) - 2 * skew), (host, reboot)] {
            (self.plan.faults).push((start..end, Fault::ClockStep { host, error_ms }));
        }
        self.confirm_clock(peer, cut(period) - 2 * skew);
        self.restart_at_once(host, reboot, Restart::reboot(Disk::Kept));
        let decisions = [Class::Commit, Class::Decided];
        self.lose(last_cut..reboot, [Hosts::one(host); HOSTS], &decisions);
        self.lose(last_cut..end, EVERY_LINK, &[Class::Sign]);
        self.lose(cut(period) - skew..end, EVERY_LINK, &[Class::Propose]);
    }

    /// The fastest clock votes, and is back with nothing before the others reach the cut.
    pub(super) fn reboot_just_before_the_cut(&mut self, period: Period) {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        let fastest = honest.max_by_key(|host| self.plan.skews[*host]);
        let wrong = self.wrong_clock().filter(|_| self.rng.random());
        let Some(host) = wrong.or(fastest) else {
            return;
        };
        let (start, trigger) = (
            cut(period) - schedule().skew(),
            Trigger::After(7, Class::Vote),
        );
        self.restart(host, start..cut(period), trigger, WIPE);
        if period > Period(1) && self.rng.random() {
            // It missed the decision of the round before, which the others are still signing.
            let missed = cut(period.previous()) - schedule().skew()
                ..cut(period) - Duration::from_millis(1400);
            self.lose(
                missed,
                [Hosts::from_iter([host]); HOSTS],
                &[Class::Commit, Class::Decided],
            );
            self.lose(
                cut(period.previous())..cut(period),
                EVERY_LINK,
                &[Class::Sign],
            );
        }
        if wrong.is_some() {
            // Its clock is set right as it boots.
            let end = cut(period) - self.up_to(1500);
            self.plan.faults.push((
                start..end,
                Fault::ClockStep {
                    host,
                    error_ms: 1500,
                },
            ));
            self.confirm_clock(host, start);
        }
    }

    /// No clock can be believed, so only the disk knows of the round.
    pub(super) fn reboot_when_all_clocks_go_back(&mut self, period: Period) {
        let start = cut(period) + self.up_to(1000);
        for host in 0..SEATS {
            self.plan.faults.push((
                start..start + schedule().length / 2,
                Fault::ClockStep {
                    host,
                    error_ms: -10_000,
                },
            ));
            if self.rng.random() {
                self.restart(
                    host,
                    start..start,
                    Trigger::AtOnce,
                    Restart {
                        reboots: true,
                        disk: Disk::Kept,
                    },
                );
            }
        }
    }

    /// Its operator restarts it, so that it goes by whatever its system clock says then.
    fn confirm_clock(&mut self, host: usize, at: Duration) {
        self.restart_at_once(host, at, Restart::PROCESS);
    }

    pub(super) fn restart_at_once(&mut self, host: usize, at: Duration, restart: Restart) {
        let (trigger, downtime) = (Trigger::AtOnce, Duration::ZERO);
        self.plan.faults.push((
            at..at,
            Fault::Crash {
                host,
                trigger,
                downtime,
                restart,
            },
        ));
    }

    /// One of the hosts whose clocks go wrong in this run. With the liars they are three at most:
    /// the median of five peers, which guards a wrong clock, outvotes only two.
    fn wrong_clock(&mut self) -> Option<usize> {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        honest
            .cycle()
            .skip(self.plan.seed as usize % SEATS)
            .take(3 - self.plan.liars.count())
            .choose(&mut self.rng)
    }
}
