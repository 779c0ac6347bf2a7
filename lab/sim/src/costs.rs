//! What work costs in virtual time.
//!
//! Timing the code would make runs differ, so the simulator counts what the code does and multiplies
//! by fixed prices. `lanternway-sim replay --calibrate` fits those prices to the real processor time.

use std::{
    fmt,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};

use lanternway_format::work::Work;
use rustix::time::{ClockId, clock_gettime};

/// What is counted, and the price of one in nanoseconds, as fitted on one core of a busy AMD EPYC. A
/// hashed byte also pays for being encoded first, and an allocated one for what is then done with it.
const PRICES: [(&str, f64); KINDS] = [
    ("signature made", 30_000.0),
    ("signature checked alone", 45_000.0),
    ("signature checked in a batch", 13_000.0),
    ("byte hashed", 11.0),
    ("byte allocated", 1.3),
    ("input", 3000.0),
];
const KINDS: usize = 6;
/// The first of [`PRICES`] are for signatures.
const SIGNATURE_KINDS: usize = 3;

/// An honest authority's link, each way: 10 Mbit/s.
pub(crate) const LINK_BYTES_A_SECOND: f64 = 1.25e6;

/// Its disk, which is a slow one.
pub(crate) const SYNC: Duration = Duration::from_millis(10);
pub(crate) const DISK_BYTES_A_SECOND: f64 = 50e6;

/// What a piece of work came to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bill {
    counts: [u64; KINDS],
    /// The memory that it took and kept, less what it gave back.
    pub kept_bytes: i64,
    /// The most that it had taken at once.
    pub peak_bytes: u64,
}

impl Bill {
    /// Does the work, and counts it.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let done = || {
            [
                Work::Signing,
                Work::Check,
                Work::BatchedCheck,
                Work::HashedByte,
            ]
            .map(Work::done)
        };
        let (before, mut result) = (done(), None);
        // The counter would stay on if a panic passed through it.
        let heap =
            allocation_counter::measure(|| result = Some(catch_unwind(AssertUnwindSafe(work))));
        let result = (result.expect("it has run")).unwrap_or_else(|panic| resume_unwind(panic));
        let after = done();
        let [signed, checked, batched, hashed] =
            std::array::from_fn(|kind| after[kind] - before[kind]);
        let bill = Self {
            counts: [signed, checked, batched, hashed, heap.bytes_total, 1],
            kept_bytes: heap.bytes_current,
            peak_bytes: heap.bytes_max,
        };
        (result, bill)
    }

    /// Takes in the work that came next.
    pub fn add(&mut self, next: &Self) {
        (self.counts.iter_mut().zip(next.counts)).for_each(|(sum, count)| *sum += count);
        self.peak_bytes =
            (self.peak_bytes).max(next.peak_bytes.saturating_add_signed(self.kept_bytes));
        self.kept_bytes += next.kept_bytes;
    }

    /// How long one core takes over it.
    pub fn time(&self) -> Duration {
        self.time_from(0)
    }

    /// The same where signatures are free, as they nearly are in a build with fast signatures.
    pub fn effort(&self) -> Duration {
        self.time_from(SIGNATURE_KINDS)
    }

    fn time_from(&self, first: usize) -> Duration {
        let priced = (self.counts.iter().zip(PRICES)).skip(first);
        let nanos: f64 = priced
            .map(|(count, (_, price))| *count as f64 * price)
            .sum();
        Duration::from_nanos(nanos as u64)
    }
}

/// The processor time that this thread has used.
pub(crate) fn thread_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("a time that isn't negative")
}

/// Compares bills with the processor time that they really took.
#[derive(Clone, Debug, Default)]
pub struct Calibration {
    /// The normal equations of a least-squares fit. The last column is for the real time.
    sums: [[f64; KINDS + 1]; KINDS],
    priced: Duration,
    real: Duration,
    /// The real and the priced time of the turn that its price understates most.
    worst: (Duration, Duration),
}

impl Calibration {
    pub(crate) fn add(&mut self, bill: &Bill, real: Duration) {
        // Weighted, or a few long turns would decide every price.
        let weight = 1.0 / (bill.time().as_nanos() as f64).max(1.0);
        let counts = bill.counts.map(|count| count as f64);
        for (row, count) in self.sums.iter_mut().zip(counts) {
            let others = counts.into_iter().chain([real.as_nanos() as f64]);
            (row.iter_mut().zip(others)).for_each(|(sum, other)| *sum += weight * count * other);
        }
        self.priced += bill.time();
        self.real += real;
        if real.saturating_sub(bill.time()) > self.worst.0.saturating_sub(self.worst.1) {
            self.worst = (real, bill.time());
        }
    }

    /// The prices that fit best, none of them negative.
    fn fit(&self) -> [f64; KINDS] {
        let mut prices = PRICES.map(|(_, price)| price);
        for kind in (0..KINDS).cycle().take(10_000) {
            let row = self.sums[kind];
            let fitted: f64 = row.iter().zip(prices).map(|(sum, price)| sum * price).sum();
            if row[kind] > 0.0 {
                prices[kind] = (prices[kind] + (row[KINDS] - fitted) / row[kind]).max(0.0);
            }
        }
        prices
    }
}

impl fmt::Display for Calibration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((name, price), fitted) in PRICES.iter().zip(self.fit()) {
            writeln!(
                f,
                "{price:>10.2} ns charged {fitted:>10.2} ns fitted  {name}"
            )?;
        }
        let Self {
            priced,
            real,
            worst,
            ..
        } = self;
        writeln!(f, "in all {priced:.2?} were charged for {real:.2?}")?;
        write!(
            f,
            "at worst {:.2?} were charged for {:.2?}",
            worst.1, worst.0
        )
    }
}
