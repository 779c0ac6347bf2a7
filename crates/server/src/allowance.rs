//! Bounds what one kind of request can cost, in replies and in processor time together.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::admission::{Prefix, Width};
use tokio::time::Instant;

/// What any request counts for: 20 a second.
const LEAST_COST: Duration = Duration::from_millis(50);

/// Work counts this many times its length: a twentieth of a core.
const WORK_FACTOR: u32 = 20;

/// How far ahead of the clock requests may spend. An asker's own count twice, so it gets half.
const BURST: Duration = Duration::from_secs(6);

/// A range's past requests fade over this time. It is under [`BURST`], so that one asker can have
/// all that nobody else wants.
const MEMORY: Duration = Duration::from_secs(4);

const WIDTHS: [Width; 3] = [Width::Host, Width::Narrow, Width::Wide];

/// The more that an asker's ranges have had lately, the sooner it is refused. So those who flood
/// always leave room for those who don't.
pub struct Allowance(Mutex<Spending>);

/// All in seconds.
struct Spending {
    updated: Instant,
    ahead: f64,
    lately: HashMap<Prefix, f64>,
}

impl Default for Allowance {
    fn default() -> Self {
        Self(Mutex::new(Spending {
            updated: Instant::now(),
            ahead: 0.0,
            lately: HashMap::new(),
        }))
    }
}

impl Allowance {
    /// Whether there is room for another request. A refusal costs nothing.
    pub fn admit(&self, asker: IpAddr) -> bool {
        self.admit_as(1, asker)
    }

    /// The same for one that counts as so many `requests`.
    pub(crate) fn admit_as(&self, requests: u32, asker: IpAddr) -> bool {
        let (mut spending, cost) = (self.spending(), LEAST_COST * requests);
        let has_room = spending.load(asker) + cost <= BURST;
        if has_room {
            spending.add(asker, cost);
        }
        has_room
    }

    /// Does an admitted request's work, and counts it. `None` if those that were admitted with it
    /// have proved costly, or a burst of them would shut everyone out for minutes.
    pub fn charge<T>(&self, asker: IpAddr, work: impl FnOnce() -> T) -> Option<T> {
        if self.spending().load(asker) > BURST + 2 * LEAST_COST {
            return None;
        }
        let started = processor_time();
        let result = work();
        let cost = (processor_time() - started) * WORK_FACTOR;
        self.spending().add(asker, cost.saturating_sub(LEAST_COST));
        Some(result)
    }

    fn spending(&self) -> MutexGuard<'_, Spending> {
        let mut spending = self.0.lock().expect("no holder panics");
        spending.fade();
        spending
    }
}

impl Spending {
    fn fade(&mut self) {
        // Not for every request of a flood, as it visits every range.
        let elapsed = self.updated.elapsed();
        if elapsed < LEAST_COST / 10 {
            return;
        }
        self.updated += elapsed;
        self.ahead = (self.ahead - elapsed.as_secs_f64()).max(0.0);
        let left = (-elapsed.div_duration_f64(MEMORY)).exp();
        self.lately.retain(|_, spent| {
            *spent *= left;
            *spent > LEAST_COST.as_secs_f64() / 10.0
        });
    }

    /// What all have spent, and on top of that the mean of what the asker's ranges have.
    fn load(&self, asker: IpAddr) -> Duration {
        let own: f64 = ranges(asker)
            .filter_map(|range| self.lately.get(&range))
            .sum();
        Duration::from_secs_f64(self.ahead + own / WIDTHS.len() as f64)
    }

    fn add(&mut self, asker: IpAddr, cost: Duration) {
        self.ahead += cost.as_secs_f64();
        for range in ranges(asker) {
            *self.lately.entry(range).or_default() += cost.as_secs_f64();
        }
    }
}

fn ranges(asker: IpAddr) -> impl Iterator<Item = Prefix> {
    (WIDTHS.into_iter()).map(move |width| Prefix::of(asker.to_canonical(), width))
}

/// By the wall clock, a host that stalled would lock its operator out for twenty times as long.
fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("a time that isn't negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asker(range: u8, host: u8) -> IpAddr {
        [10, range, 0, host].into()
    }

    fn admitted(allowance: &Allowance, asker: IpAddr) -> usize {
        (0..100).filter(|_| allowance.admit(asker)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_admitted_and_then_twenty_requests_a_second() {
        let allowance = Allowance::default();
        assert_eq!(admitted(&allowance, asker(0, 1)), 60);
        let mut count = 0;
        for _ in 0..100 {
            tokio::time::advance(Duration::from_secs(1)).await;
            count += admitted(&allowance, asker(0, 1));
        }
        assert!((1960..=2000).contains(&count), "{count}");
    }

    #[tokio::test(start_paused = true)]
    async fn twenty_ranges_that_flood_leave_room_for_another_and_for_a_neighbour() {
        for (ranges, other) in [(1, asker(0, 2)), (20, asker(99, 1))] {
            let allowance = Allowance::default();
            for tick in 1..=6000 {
                tokio::time::advance(Duration::from_millis(10)).await;
                (0..ranges).for_each(|range| while allowance.admit(asker(range, 1)) {});
                assert!(tick % 1000 != 0 || allowance.admit(other), "{tick}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn work_is_counted_and_waiting_is_not() {
        let (allowance, own) = (Allowance::default(), asker(0, 1));
        let length = BURST / 2 / WORK_FACTOR + LEAST_COST;
        allowance.charge(own, || std::thread::sleep(length));
        assert!(allowance.admit(own));
        let until = processor_time() + length;
        allowance.charge(own, || while processor_time() < until {});
        assert!(!allowance.admit(own));
        assert_eq!(allowance.charge(own, || ()), None);
        assert!(allowance.admit(asker(1, 1)));
    }
}
