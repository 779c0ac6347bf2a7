//! Bounds what one kind of request can cost, in replies and in processor time together.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::Instant;

/// What any request counts for: 20 a second.
const LEAST_COST: Duration = Duration::from_millis(50);

/// Work counts this many times its length: a twentieth of a core.
const WORK_FACTOR: u32 = 20;

/// How far ahead of the clock requests may spend.
const BURST: Duration = Duration::from_secs(3);

/// The instant up to which the past requests have spent.
pub struct Allowance(Mutex<Instant>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Allowance {
    /// Whether there is room for another request. A refusal costs nothing.
    pub fn admit(&self) -> bool {
        let (mut spent, now) = (self.spent(), Instant::now());
        let has_room = *spent < now + BURST;
        if has_room {
            *spent = now.max(*spent) + LEAST_COST;
        }
        has_room
    }

    /// Does an admitted request's work, and counts it.
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let started = processor_time();
        let result = work();
        let cost = (processor_time() - started) * WORK_FACTOR;
        *self.spent() += cost.saturating_sub(LEAST_COST);
        result
    }

    fn spent(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().expect("no holder panics")
    }
}

/// By the wall clock, a host that stalled would lock its operator out for twenty times as long.
fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("a time that isn't negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(allowance: &Allowance) -> usize {
        (0..1000).filter(|_| allowance.admit()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_admitted_and_then_twenty_requests_a_second() {
        let allowance = Allowance::default();
        assert_eq!(admitted(&allowance), 60);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(admitted(&allowance), 20);
    }

    #[tokio::test(start_paused = true)]
    async fn work_is_counted_and_waiting_is_not() {
        let allowance = Allowance::default();
        let length = BURST / WORK_FACTOR + LEAST_COST;
        allowance.charge(|| std::thread::sleep(length));
        assert!(allowance.admit());
        let until = processor_time() + length;
        allowance.charge(|| while processor_time() < until {});
        assert!(!allowance.admit());
    }
}
