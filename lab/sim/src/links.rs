//! The fate of each message.

use std::{ops::Range, time::Duration};

use lanternway_protocol::Lane;
use rand::Rng;

use crate::{Class, Plan};

impl Plan {
    /// How long each copy of a message takes: none if it is lost, two if it is repeated.
    pub(crate) fn transit(
        &self,
        (from, to): (usize, usize),
        class: Class,
        now: Duration,
        rng: &mut impl Rng,
    ) -> [Option<Duration>; 2] {
        let (mut longest, mut repeats) = (self.latency, false);
        for (span, fault) in &self.link_faults {
            if span.contains(&now)
                && fault.links[from].contains(to)
                && (fault.only.is_empty() || fault.only.contains(&class))
            {
                if rng.random_bool(fault.loss) {
                    return [None; 2];
                }
                longest += fault.delay;
                repeats |= rng.random_bool(fault.repeats);
            }
        }
        // Even a sound link reorders: the protocol has three lanes, and promises to need no order.
        let range = self.latency.as_micros() as u64 / 2..=longest.as_micros() as u64;
        [true, repeats]
            .map(|arrives| arrives.then(|| Duration::from_micros(rng.random_range(range.clone()))))
    }

    /// Whether no fault touched a message between two hosts, either way, in this span.
    pub(crate) fn is_sound(&self, (a, b): (usize, usize), during: &Range<Duration>) -> bool {
        !self.link_faults.iter().any(|(span, fault)| {
            span.start < during.end
                && during.start < span.end
                && (fault.links[a].contains(b) || fault.links[b].contains(a))
        })
    }
}

/// Sender, receiver and lane.
pub(crate) type Channel = (usize, usize, Lane);
