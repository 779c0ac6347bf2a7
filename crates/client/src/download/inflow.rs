//! What arrives over all of a transfer's connections together.
//!
//! A slow cache and a slow link of the client's own look alike on one connection, and hedging a
//! slow link only makes it slower. So while anything flows, hedges are experiments: spaced ever
//! further apart, until one shows that the link has room.

use tokio::time::Instant;

use super::Policy;
use super::attempt::time_for;

/// Less than this, over all connections, is no sign of a full link.
const MIN_FLOW_BYTES_PER_SECOND: u32 = 1024;

pub(super) struct Inflow {
    /// Until then, bytes come at the policy's least rate or more, so nothing needs a hedge.
    fast_until: Instant,
    /// Until then, bytes come at all.
    flowing_until: Instant,
    next_experiment: Instant,
    experiments: u32,
    /// Whether bytes have come since the last experiment. If not, it didn't fail on a full link.
    heard: bool,
}

impl Inflow {
    pub fn new(now: Instant) -> Self {
        Self {
            fast_until: now,
            flowing_until: now,
            next_experiment: now,
            experiments: 0,
            heard: false,
        }
    }

    /// The earliest time for a hedge.
    pub fn hedges_from(&self) -> Instant {
        self.fast_until
            .max(self.flowing_until.min(self.next_experiment))
    }

    /// Until then, one connection's silence may be the others' doing.
    pub fn flowing_until(&self) -> Instant {
        self.flowing_until
    }

    pub fn handle_bytes(&mut self, length: usize, now: Instant, policy: &Policy) {
        self.heard = true;
        let extend = |until: Instant, rate, ceiling| {
            (until.max(now) + time_for(length, rate)).min(now + ceiling)
        };
        self.fast_until = extend(
            self.fast_until,
            policy.min_bytes_per_second,
            policy.patience,
        );
        self.flowing_until = extend(
            self.flowing_until,
            MIN_FLOW_BYTES_PER_SECOND,
            policy.silence_limit,
        );
    }

    pub fn handle_hedge(&mut self, now: Instant, policy: &Policy) {
        if now <= self.flowing_until {
            self.experiments += u32::from(std::mem::take(&mut self.heard));
            self.next_experiment = now + policy.patience * (1 << self.experiments.min(8));
        }
    }

    /// A long piece, or a hedge, came in good time, so the link has room.
    pub fn handle_prompt_delivery(&mut self, now: Instant) {
        (self.experiments, self.next_experiment, self.fast_until) = (0, now, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gaps between five hedges, in milliseconds, after a first range has come.
    fn gaps_ms(bytes_between_hedges: bool) -> Vec<u128> {
        let (policy, mut now) = (Policy::DIRECT, Instant::now());
        let mut inflow = Inflow::new(now);
        inflow.handle_bytes(12 * 1024, now, &policy);
        let gap = |_| {
            inflow.handle_hedge(now, &policy);
            let before = std::mem::replace(&mut now, inflow.hedges_from());
            if bytes_between_hedges {
                inflow.handle_bytes(4096, now, &policy);
            }
            (now - before).as_millis()
        };
        (0..4).map(gap).collect()
    }

    #[test]
    fn hedges_slow_down_only_while_bytes_keep_coming() {
        assert_eq!(gaps_ms(true), [800, 1600, 3200, 6400]);
        assert_eq!(gaps_ms(false), [800; 4]);
    }
}
