//! Pauses, crashes and lost disks.

use std::{ops::Range, time::Duration};

use lanternway_format::Period;
use rand::Rng as _;

use super::draft::{Draw, WIPE};
use crate::{
    ALL_HOSTS, Class, Disk, Fault, Hosts, LinkFault, Restart, Trigger,
    plan::{HOSTS, SEATS, cut},
    schedule,
};

impl Draw {
    /// Only one authority and the caches get the first document. Another restarts just before the next cut. It isn't
    /// lost, so nothing but the wait for the caches keeps it from voting on no parent.
    pub(super) fn leave_the_first_document_to_slow_caches(&mut self) {
        (self.plan.has_caches, self.plan.has_slow_caches) = (true, true);
        let (restarted, holder) = (self.honest(), self.honest());
        let (first, second) = (cut(Period(1)), cut(Period(2)));
        let (end, others) = (
            second + Duration::from_secs(5),
            ALL_HOSTS.without(Hosts::one(holder)),
        );
        let signatures = [Class::Sign, Class::Published];
        self.lose(Duration::ZERO..end, [others; HOSTS], &signatures);
        let away = first + Duration::from_secs(1)..end;
        (self.plan.link_faults).push((away, LinkFault::around(Hosts::one(holder))));
        self.restart_at_once(restarted, second - Duration::from_secs(5), Restart::PROCESS);
    }

    pub(super) fn pause(&mut self, period: Period) {
        let fault = (
            self.span(period),
            Fault::Pause {
                host: self.honest(),
            },
        );
        self.plan.faults.push(fault);
    }

    pub(super) fn full_disk(&mut self, period: Period) {
        let fault = (
            self.span(period),
            Fault::FullDisk {
                host: self.honest(),
            },
        );
        self.plan.faults.push(fault);
    }

    pub(super) fn crash(&mut self, period: Period) {
        use Class::*;
        let steps = [
            Accept, Hold, Stamp, Reply, Vote, Vote, Propose, Prepare, Prepare, Commit, Commit,
            ViewChange, Sign, Publish, Published, Store, Handover,
        ];
        let (trigger, start) = match self.rng.random_ratio(1, 4) {
            true => (Trigger::AtOnce, self.moment(period)),
            false => {
                let step = self.pick(&steps);
                let is_broadcast = !matches!(step, Accept | Stamp | Reply | Publish);
                let skipped = self.rng.random_range(0..if is_broadcast { 10 } else { 2 });
                (
                    Trigger::After(skipped, step),
                    cut(period).saturating_sub(Duration::from_secs(2)),
                )
            }
        };
        let restart = Restart {
            reboots: self.rng.random(),
            disk: self.pick(&[Disk::Kept, Disk::Kept, Disk::Old, Disk::Empty]),
        };
        let host = self.honest();
        self.restart(host, start..start + schedule().length, trigger, restart);
    }

    /// Many authorities go down at once, and come back with their disks.
    pub(super) fn outage(&mut self, period: Period) {
        let (start, count, reboots) = (
            self.moment(period),
            self.rng.random_range(4..=SEATS),
            self.rng.random(),
        );
        for host in self.some((0..SEATS).collect(), count).iter() {
            self.restart(
                host,
                start..start,
                Trigger::AtOnce,
                Restart {
                    reboots,
                    disk: Disk::Kept,
                },
            );
        }
    }

    pub(super) fn lose_every_disk(&mut self, period: Period) {
        let start = self.moment(period);
        for host in 0..SEATS {
            self.restart(host, start..start, Trigger::AtOnce, WIPE);
        }
    }

    pub(super) fn lose_a_holder(&mut self, period: Period) {
        let start = cut(period).saturating_sub(self.up_to(10_000));
        for before in [1500, 2500] {
            self.upload(start.saturating_sub(Duration::from_millis(before)));
        }
        let (host, restart) = (
            self.honest(),
            Restart {
                reboots: self.rng.random(),
                disk: self.pick(&[Disk::Old, Disk::Empty]),
            },
        );
        self.restart(host, start..start, Trigger::AtOnce, restart);
        if self.rng.random() {
            // It dies again while it catches up.
            let trigger = Trigger::After(self.rng.random_range(0..3), Class::Fetch);
            self.restart(
                host,
                start..cut(period),
                trigger,
                Restart {
                    reboots: false,
                    disk: Disk::Kept,
                },
            );
        }
    }

    pub(super) fn restart(
        &mut self,
        host: usize,
        span: Range<Duration>,
        trigger: Trigger,
        restart: Restart,
    ) {
        let longest = self.pick(&[20, 300, 3000, 70_000]);
        let downtime = self.up_to(longest);
        self.plan.faults.push((
            span,
            Fault::Crash {
                host,
                trigger,
                downtime,
                restart,
            },
        ));
    }
}
