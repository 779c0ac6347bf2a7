//! What really happened, which no authority knows in full.

use std::{ops::Range, time::Duration};

use lanternway_format::{Handover, Period, Trust};

use crate::{
    ALL_HOSTS, Hosts, Plan,
    host::Host,
    plan::{HOSTS, QUORUM, SEATS},
    relays::Relays,
};

/// The truth about a run so far.
pub(crate) struct Facts<'a> {
    pub plan: &'a Plan,
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub relays: Relays,
    /// Knows every hand-over that was approved and not replaced, and no revocation.
    pub trust: Trust,
    /// By epoch, the host in each seat.
    pub committees: Vec<[usize; SEATS]>,
}

impl Facts<'_> {
    /// Takes this as the last hand-over, in place of any other for its epoch.
    pub fn expect(&mut self, handover: &Handover) {
        let epoch = handover.epoch.index();
        let chain = [
            &self.trust.handovers()[..epoch - 1],
            std::slice::from_ref(handover),
        ]
        .concat();
        self.trust = Trust::new(self.trust.network().clone())
            .extended(&chain)
            .expect("a quorum approved it");
        let mut committee = self.committees[epoch - 1];
        let is_successor = |host: &Host| host.machine.signer.identity == handover.member.identity;
        committee[handover.seat.index()] = self
            .hosts
            .iter()
            .position(is_successor)
            .expect("it is one of the hosts");
        self.committees.truncate(epoch);
        self.committees.push(committee);
    }

    pub fn is_honest(&self, host: usize) -> bool {
        !self.plan.liars.contains(host)
    }

    /// Whose seat a host was given, unless it is a founder.
    pub(super) fn predecessor(&self, host: usize) -> Option<usize> {
        let seats = self
            .committees
            .windows(2)
            .flat_map(|pair| pair[0].into_iter().zip(pair[1]));
        seats
            .filter(|(old, new)| *new == host && old != new)
            .map(|(old, _)| old)
            .next()
    }

    /// Whether these honest authorities and the liars make a quorum.
    pub(super) fn is_quorum_with_liars(&self, honest: Hosts) -> bool {
        honest.count() + self.plan.liars.count() >= QUORUM
    }

    /// Whether a host may have voted in a round, for all that it can know: it started without its journal
    /// when some honest clock could open that round.
    pub(super) fn may_have_forgotten(&self, host: usize, period: Period) -> bool {
        let (plan, booted) = (self.plan, self.hosts[host].booted);
        let honest = ALL_HOSTS.filter(|it| self.is_honest(it)).iter();
        let fastest = honest.map(|it| plan.skews[it]).max().unwrap_or(0).max(0);
        // It goes by the fastest clock at worst, which it reads to within a trip.
        let error = Duration::from_millis(fastest as u64) + plan.latency;
        booted + error + plan.schedule().skew() + plan.grace() >= plan.cut(period)
    }

    /// The candidates that, throughout a span, were among six honest ones, all well and connected.
    pub fn connected(&self, candidates: Hosts, during: &Range<Duration>) -> Hosts {
        let reach = self.reach(during);
        let is_clique = |six: &Hosts| six.iter().all(|a| reach[a].includes(*six));
        (candidates.subsets(QUORUM))
            .filter(is_clique)
            .flat_map(Hosts::iter)
            .collect()
    }

    /// For each honest host that was well throughout a span, those like it that it could reach, itself included.
    pub(super) fn reach(&self, during: &Range<Duration>) -> [Hosts; HOSTS] {
        let well = ALL_HOSTS.filter(|it| self.is_honest(it) && self.hosts[it].is_well(during));
        std::array::from_fn(|a| {
            well.filter(|b| well.contains(a) && (a == b || self.plan.is_sound((a, b), during)))
        })
    }
}
