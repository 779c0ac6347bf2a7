//! A next merge version is rolled out, backed out, and ordered down and up, while liars claim to have it.

use std::time::Duration;

use lanternway_format::Period;
use lanternway_liars::{Lie, NEXT_MERGE_VERSION};
use lanternway_merge::MERGE_VERSION;
use rand::{Rng as _, seq::SliceRandom as _};

use super::draft::Draw;
use crate::{
    Disk, Fault, Hosts, Restart, Trigger,
    plan::{SEATS, cut},
};

/// Enough for nine upgrades, one of them twice, and two orders.
pub(super) const PERIODS: u64 = 20;

impl Draw {
    /// By the seed's remainder of three: all nine are honest; two lie, and one goes down after the
    /// move; or two lie and one is down throughout, so that only an order can make the move.
    pub(super) fn upgrades(&mut self) {
        let mut hosts: Vec<usize> = (0..SEATS).collect();
        hosts.shuffle(&mut self.rng);
        self.plan.old_links = hosts[..self.plan.seed as usize % SEATS]
            .iter()
            .copied()
            .collect();
        let case = self.plan.seed % 3;
        if case > 0 {
            self.plan.liars = hosts.drain(..2).collect();
            let other = self.pick(&[Lie::FalseOpinions, Lie::CensoringProposal, Lie::Replay]);
            self.plan.lies = vec![vec![Lie::FalseSupport, other]; PERIODS as usize + 1];
        }
        if case == 2 {
            self.plan.down = hosts.drain(..1).collect();
        }
        let (first, half) = (hosts[0], hosts.len() / 2);
        let steps = (hosts[..half].iter().map(|host| (*host, false)))
            .chain([(first, true), (first, false)])
            .chain(hosts[half..].iter().map(|host| (*host, false)));
        for (period, (host, back)) in (1..).zip(steps) {
            self.after_round(period, Fault::Upgrade { host, back });
        }
        if case == 1 {
            let restart = Restart {
                reboots: false,
                disk: Disk::Kept,
            };
            let (trigger, downtime) = (Trigger::AtOnce, Duration::from_secs(300));
            self.after_round(
                13,
                Fault::Crash {
                    host: first,
                    trigger,
                    downtime,
                    restart,
                },
            );
        }
        let orders = [(14, MERGE_VERSION), (17, NEXT_MERGE_VERSION)];
        let up = (case == 2).then_some((11, NEXT_MERGE_VERSION));
        for (period, version) in up.into_iter().chain(orders) {
            let installers: Hosts = hosts[1..]
                .iter()
                .copied()
                .take(self.pick(&[1, 3]))
                .collect();
            self.after_round(
                period,
                Fault::MergeOrder {
                    version,
                    installers,
                },
            );
        }
    }

    /// At a moment when a careful operator would act: the round is over, and the next is far off.
    fn after_round(&mut self, period: u64, fault: Fault) {
        let at = cut(Period(period)) + Duration::from_millis(self.rng.random_range(16_000..45_000));
        self.plan.faults.push((at..at, fault));
    }
}
