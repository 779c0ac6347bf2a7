//! What operators do together: voidings, and orders for a merge version.

use lanternway_format::{MergeOrder, Period, Seat, VoidPeriods, testing::TestNetwork};
use lanternway_protocol::Input;

use super::{GENESIS, PERIOD, World};
use crate::script::*;

impl World {
    fn round(&self) -> Period {
        (self.network().schedule()).round_at(self.time + PERIOD * self.periods_ahead)
    }

    pub(super) fn go_astray(&mut self, periods_ahead: u32) {
        if self.first_void.is_none() {
            self.periods_ahead = periods_ahead;
            self.first_void = Some(Period(self.round().0 + u64::from(periods_ahead == 0)));
            if periods_ahead > 0 {
                self.restart_all();
            }
        }
    }

    pub(super) fn void(&mut self) {
        let Some(first) = self.first_void.take() else {
            return;
        };
        // A clock may be a skew fast.
        let skew = self.network().schedule().skew();
        let last =
            (self.network().schedule()).round_at(self.time + skew + PERIOD * self.periods_ahead);
        let last = last.max(first);
        let mut void = self.network().file().void.clone();
        void.push(VoidPeriods { first, last });
        void.sort();
        self.net = TestNetwork::with(GENESIS, PERIOD, |file| file.void = void);
        let was_ahead = std::mem::take(&mut self.periods_ahead) > 0;
        let next = if was_ahead { self.round() } else { last }.next();
        self.record.void(first..=last, next);
        for host in &mut self.hosts {
            (host.published).retain(|period, _| !(first..=last).contains(period));
        }
        self.restart_all();
    }

    /// Takes a host back to the newest document of its archive that isn't void.
    pub(super) fn heed_voidings(&mut self, host: usize) {
        let (own, network) = (&mut self.hosts[host], &self.net.network);
        // At its first start after a voiding, it may forget its journal.
        let voidings = network.file().void.len();
        if std::mem::replace(&mut own.voidings, voidings) < voidings {
            self.rebooted = self.time;
        }
        if let Some(void) = own.newest.take_if(|it| network.is_void(it.period())) {
            let mut chain = self.record.chain(&void);
            own.newest = chain.find(|it| !network.is_void(it.period())).cloned();
        }
    }

    fn restart_all(&mut self) {
        self.inputs.clear();
        let running = Hosts::from_iter((0..HOSTS).filter(|it| self.hosts[*it].node.is_some()));
        (running.iter()).for_each(|host| self.hosts[host].node = None);
        (running.iter()).for_each(|host| self.start(host));
    }

    /// The founders' order, which counts until their first hand-over.
    pub(super) fn order(&mut self, installer: usize, version: u32) {
        let mut order = MergeOrder {
            version,
            from: self.round().next(),
            until: Period(u64::MAX),
            approvals: Vec::new(),
        };
        for (seat, host) in (0..9).map(Seat).zip(&self.hosts) {
            order.approve(self.network().id(), seat, &host.identity);
        }
        self.give(installer, Input::MergeOrder(Some(order)));
    }
}
