//! An upload is cut short at one of its steps, its acceptors forget, and another machine of its relay uploads too.

use std::{ops::Range, time::Duration};

use lanternway_format::{Period, Standing};
use rand::Rng as _;

use super::draft::Draw;
use crate::{
    ALL_HOSTS, Class, Content, Disk, Fault, Hosts, LinkFault, Restart, Trigger, Upload,
    plan::{QUORUM, SEATS, cut},
    relays::shared_key,
    schedule,
};

pub(super) const PERIODS: u64 = 22;

/// A lost authority needs 11 s to catch up.
const TURN: Duration = Duration::from_secs(13);

/// After so many documents, nobody knows of an upload that was only accepted.
const PERIODS_TO_EXPIRE: u32 = 14;

impl Draw {
    pub(super) fn rivals(&mut self) {
        if self.plan.seed % 8 >= 6 {
            return self.rival(Period(3), PERIODS_TO_EXPIRE);
        }
        for period in (3..PERIODS - 3).step_by(2).map(Period) {
            self.rival(period, 0);
        }
        if self.plan.seed % 8 >= 4 {
            self.handovers();
        }
    }

    /// The second upload comes so many whole periods after the first.
    fn rival(&mut self, period: Period, periods: u32) {
        let (relay, start) = (
            shared_key(period.0 as u32),
            cut(period) + Duration::from_secs(5),
        );
        let liar = self.plan.liars.iter().next().filter(|_| self.rng.random());
        let origin = liar.unwrap_or(self.honest());
        let peers = Hosts::from_iter(0..SEATS).filter(|it| it != origin);
        let acceptors = self.some(peers, QUORUM - 1);
        let reached = self.rng.random_range(0..QUORUM - 1);
        let (step, reached) =
            match self.pick(&[Class::Admit, Class::Accept, Class::Hold, Class::Stamp]) {
                _ if self.rng.random() => (Class::Hold, Hosts::default()),
                step => (step, self.some(acceptors, reached)),
            };
        let cut_off = start + Duration::from_secs(2);
        self.narrow(start..cut_off, origin, Class::Admit, acceptors);
        self.narrow(start..cut_off, origin, step, reached);
        self.narrow(start..cut_off, origin, Class::Fetch, reached);

        let mut at = cut_off;
        let (honest, count) = (
            acceptors.filter(|it| !self.plan.liars.contains(it)),
            self.pick(&[1, 2, 3, 3]),
        );
        for host in self.some(honest, count).iter() {
            let restart = Restart {
                reboots: self.rng.random(),
                disk: self.pick(&[Disk::Old, Disk::Empty]),
            };
            let (trigger, downtime) = (Trigger::AtOnce, self.up_to(100));
            (self.plan.faults).push((
                at..at,
                Fault::Crash {
                    host,
                    trigger,
                    downtime,
                    restart,
                },
            ));
            at += TURN;
        }
        at += schedule().length * periods;
        let away = LinkFault::around(Hosts::from_iter([origin]));
        (self.plan.link_faults).push((cut_off..at + Duration::from_secs(4), away));
        let second = self.pick(&Vec::from_iter(peers.iter()));
        for (at, origin) in [(start, origin), (at, second)] {
            let content = Content::Elsewhere(Standing::Active);
            self.plan.uploads.push(Upload {
                at,
                relay,
                origin,
                content,
            });
        }
    }

    /// Messages of this class pass between an origin and only these of its peers.
    pub(super) fn narrow(
        &mut self,
        span: Range<Duration>,
        origin: usize,
        class: Class,
        peers: Hosts,
    ) {
        let is_lost = |from, to| from == origin && !peers.contains(to);
        let fault = LinkFault {
            links: std::array::from_fn(|a| {
                ALL_HOSTS.filter(|b| a != b && (is_lost(a, b) || is_lost(b, a)))
            }),
            only: vec![class],
            loss: 1.0,
            ..LinkFault::default()
        };
        self.plan.link_faults.push((span, fault));
    }
}
