//! Faults on the links.

use std::{ops::Range, time::Duration};

use lanternway_format::Period;
use rand::Rng as _;

use super::draft::{Draw, EVERY_LINK};
use crate::{
    ALL_HOSTS, Class, Hosts, LinkFault,
    plan::{HOSTS, SEATS, cut},
    schedule,
};

impl Draw {
    pub(super) fn partition(&mut self, period: Period) {
        let (span, links) = (self.span(period), self.links());
        self.lose(span, links, &[]);
    }

    pub(super) fn shifting_partition(&mut self, period: Period) {
        let mut start = self.moment(period);
        for _ in 0..self.rng.random_range(2..10) {
            let (end, links) = (start + self.up_to(4000), self.links());
            self.lose(start..end, links, &[]);
            start = end;
        }
    }

    pub(super) fn noise(&mut self, period: Period) {
        let fault = LinkFault {
            links: if self.rng.random() {
                self.links()
            } else {
                EVERY_LINK
            },
            only: Vec::new(),
            loss: self.pick(&[0.0, 0.05, 0.3, 0.6]),
            delay: Duration::from_millis(self.pick(&[0, 500, 3000, 20_000])),
            repeats: self.pick(&[0.0, 0.3]),
        };
        let span = self.span(period);
        self.plan.link_faults.push((span, fault));
    }

    pub(super) fn lose_steps(&mut self, period: Period) {
        use Class::*;
        let steps = [
            &[Vote][..],
            &[Vote, Fetch],
            &[Propose],
            &[Prepare],
            &[Commit, Decided],
            &[Sign, Published],
            &[ViewChange],
            &[Hold],
            &[Stamp],
            &[CatchUp],
            &[Handover],
        ];
        let (only, span) = (self.pick(&steps), self.round_span(period));
        let links = if self.rng.random() {
            self.links()
        } else {
            self.deafen()
        };
        self.lose(span, links, only);
    }

    /// Some authorities lock on a value, or even decide it, and the rest move on without knowing.
    pub(super) fn lose_decision(&mut self, period: Period) {
        let span = self.round_span(period);
        let only = [Class::Commit, Class::Decided, Class::Sign, Class::Published];
        self.lose(span.clone(), EVERY_LINK, &only);
        let (links, end) = (self.deafen(), span.start + self.up_to(12_000));
        let (loss, delay) = self.pick(&[(1.0, 0), (0.0, 6000)]);
        let fault = LinkFault {
            links,
            only: vec![Class::Prepare],
            loss,
            delay: Duration::from_millis(delay),
            repeats: 0.0,
        };
        self.plan.link_faults.push((span.start..end, fault));
    }

    /// Only a few get the signatures, and they are then cut off for the start of the next round.
    pub(super) fn hide_document(&mut self, period: Period) {
        let (all, count) = (ALL_HOSTS, self.rng.random_range(0..3));
        let few: Hosts = self
            .some(all, count)
            .iter()
            .chain(self.plan.liars.iter())
            .collect();
        let rest = all.filter(|host| !few.contains(host));
        let span = cut(period) - schedule().skew()..cut(period.next()) + self.up_to(6000);
        let only = [Class::Sign, Class::Published];
        self.lose(span.clone(), [rest; HOSTS], &only);
        let links = std::array::from_fn(|from| rest.filter(|_| few.contains(from)));
        self.lose(span, links, &[Class::Fetch]);
    }

    /// Loses every message of these classes, or of all if none is named.
    pub(super) fn lose(&mut self, span: Range<Duration>, links: [Hosts; HOSTS], only: &[Class]) {
        self.plan.link_faults.push((
            span,
            LinkFault {
                links,
                only: only.to_vec(),
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
    }

    /// The links that a partition cuts: between two sides, one way between them, round one host, or
    /// a few single ones.
    fn links(&mut self) -> [Hosts; HOSTS] {
        let all = ALL_HOSTS;
        let (kind, count) = (self.rng.random_range(0..4), self.rng.random_range(1..HOSTS));
        let side = self.some(all, if kind == 2 { 1 } else { count });
        std::array::from_fn(|from| match kind {
            0 | 2 => all.filter(|to| side.contains(from) != side.contains(to)),
            1 => all.filter(|to| side.contains(from) && !side.contains(to)),
            _ => self.some(all, usize::from(side.contains(from))),
        })
    }

    /// Every link to some hosts.
    fn deafen(&mut self) -> [Hosts; HOSTS] {
        let count = self.rng.random_range(1..=SEATS);
        [self.some((0..SEATS).collect(), count); HOSTS]
    }
}
