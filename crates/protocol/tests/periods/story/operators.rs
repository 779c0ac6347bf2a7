//! What operators do together: voidings, and orders for a merge version.

use lanternway_format::{MergeOrder, Period, Seat};
use lanternway_protocol::Input;

use super::{PERIOD, Story};
use crate::script::*;

impl Story {
    fn round(&self) -> Period {
        (self.network().schedule()).round_at(self.time() + PERIOD * self.periods_ahead)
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
            (self.network().schedule()).round_at(self.time() + skew + PERIOD * self.periods_ahead);
        self.declare_void(first, last.max(first));
        self.periods_ahead = 0;
        self.restart_all();
    }

    /// Takes a host back to the newest document of its archive that isn't void.
    pub(super) fn heed_voidings(&mut self, host: usize) {
        let (network, documents) = (&self.world.net.network, &self.world.checker.documents);
        if let Some(newest) = (self.hosts[host].newest()).filter(|it| network.is_void(it.period()))
        {
            let kept = (documents.chain(newest)).find(|it| !network.is_void(it.period()));
            self.world.hosts[host].documents = Vec::from_iter(kept.cloned());
        }
    }

    fn restart_all(&mut self) {
        self.drop_inputs();
        let running = Hosts::from_iter((0..HOSTS).filter(|it| self.hosts[*it].node.is_some()));
        (running.iter()).for_each(|host| self.stop(host));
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
        for (seat, part) in (0..9).map(Seat).zip(&self.cast) {
            order.approve(self.network().id(), seat, &part.identity);
        }
        self.give(installer, Input::MergeOrder(Some(order)));
    }
}
