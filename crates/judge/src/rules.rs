//! The rules for `Fast`, `Stable`, `Guard` and `Exit`, and for weights. They follow Tor's, with a
//! period for each of its hours.

use std::fmt;

use lanternway_format::{
    Flags,
    admission::params::{GUARD_AGE, Rules},
};
use serde::Serialize;

use super::{Measurement, history::Uptime};

/// The default cap on a relay's own figure for its bandwidth, in kB/s.
pub const MAX_UNMEASURED_WEIGHT: u32 = 10_000;

/// The default cap on a cache's capacity, in kB/s.
pub const MAX_CACHE_CAPACITY: u32 = 25_000;

/// What the rules know of a running, valid relay.
#[derive(Clone, Copy, Debug)]
pub struct Merits {
    /// The weight that this authority votes for it.
    pub weight: u32,
    /// Its uptime, as this authority saw it.
    pub uptime: Uptime,
    /// Whether it has been listed for as long as `Guard` needs.
    pub is_of_age: bool,
    /// Whether it has run for longer than this authority has watched it, without being seen down.
    pub has_unwatched_past: bool,
    /// Whether this authority's scanner has yet to measure it.
    pub is_unmeasured: bool,
}

impl Merits {
    /// What a relay is judged by.
    pub fn new(
        weight: u32,
        uptime: Uptime,
        age: u32,
        measurement: Measurement,
        rules: &Rules,
    ) -> Self {
        // Time counts from the founding's end. Otherwise the medians would rank founders by their arrival.
        let uptime =
            (rules.documents_since_founding()).map_or(uptime, |since| uptime.within(since));
        Self {
            weight,
            uptime,
            is_of_age: age >= rules.get(GUARD_AGE),
            has_unwatched_past: uptime.was_never_down() && uptime.known_periods() <= age,
            is_unmeasured: rules.are_strict() && measurement == Measurement::Missing,
        }
    }
}

/// What a relay must reach for each flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Thresholds {
    /// The weight for `Fast`.
    pub fast_weight: u32,
    /// The mean run, in periods, for `Stable`.
    pub stable_run_periods: u32,
    /// The weight for `Guard`.
    pub guard_weight: u32,
    /// For how many periods a `Guard` must have been known.
    pub guard_known_periods: u32,
    /// The share of time, in thousandths, that a `Guard` must have been up.
    pub guard_up_permille: u32,
}

impl Thresholds {
    /// Figures that are always enough, however good the other relays are.
    pub const ENOUGH: Self = Self {
        fast_weight: 100,
        stable_run_periods: 7 * 24,
        guard_weight: 2000,
        guard_known_periods: 8 * 24,
        guard_up_permille: 980,
    };

    /// The thresholds among these running, valid relays. Only those of age count, and no unmeasured
    /// ones, or a crowd of newcomers would lower the bar for itself.
    pub fn among(relays: impl IntoIterator<Item = Merits>) -> Self {
        let counts = |relay: &Merits| relay.is_of_age && !relay.is_unmeasured;
        let relays: Vec<_> = relays.into_iter().filter(counts).collect();
        // The figure that all but this many eighths of the relays reach.
        let octile = |eighths: usize, enough: u32, figure: fn(&Merits) -> u32| {
            let mut figures: Vec<_> = relays.iter().map(figure).collect();
            match figures.len() {
                0 => enough,
                count => enough.min(*figures.select_nth_unstable(count * eighths / 8).1),
            }
        };
        let enough = Self::ENOUGH;
        Self {
            fast_weight: octile(1, enough.fast_weight, |relay| relay.weight).max(1),
            stable_run_periods: octile(4, enough.stable_run_periods, |relay| {
                relay.uptime.mean_run_periods()
            }),
            guard_weight: octile(6, enough.guard_weight, |relay| relay.weight),
            guard_known_periods: octile(1, enough.guard_known_periods, |relay| {
                relay.uptime.known_periods()
            }),
            guard_up_permille: octile(4, enough.guard_up_permille, |relay| {
                relay.uptime.up_permille()
            }),
        }
    }

    /// Which of `Fast`, `Stable` and `Guard` a running, valid relay earns.
    pub fn flags(&self, relay: &Merits) -> Flags {
        let unmet = self.demands(relay).into_iter().filter(|it| !it.is_met());
        unmet.fold(Flags::FAST | Flags::STABLE | Flags::GUARD, |flags, it| {
            flags - it.flags
        })
    }

    /// Those that it misses only because this authority hasn't watched it for long enough. The medians
    /// leave no slack, so one period without a probe would otherwise cost it them for a week.
    pub fn undecided(&self, relay: &Merits) -> Flags {
        let (mut unwatched, mut missed) = (Flags::empty(), Flags::empty());
        for demand in self.demands(relay).iter().filter(|it| !it.is_met()) {
            match demand.measure {
                Measure::MeanRun | Measure::Known if relay.has_unwatched_past => {
                    unwatched |= demand.flags
                }
                _ => missed |= demand.flags,
            }
        }
        unwatched - missed
    }

    /// All that those flags ask of it.
    pub fn demands(&self, relay: &Merits) -> [Demand; 7] {
        use Measure::{Age, Known, MeanRun, Measured, Up, Weight};
        let (fast, stable) = (Flags::FAST | Flags::GUARD, Flags::STABLE | Flags::GUARD);
        let (guard, uptime) = (Flags::GUARD, &relay.uptime);
        [
            (fast, Measured, u32::from(!relay.is_unmeasured), 1),
            (Flags::FAST, Weight, relay.weight, self.fast_weight),
            (
                stable,
                MeanRun,
                uptime.mean_run_periods(),
                self.stable_run_periods,
            ),
            (guard, Age, relay.is_of_age.into(), 1),
            (
                guard,
                Weight,
                relay.weight,
                self.guard_weight.max(self.fast_weight),
            ),
            (
                guard,
                Known,
                uptime.known_periods(),
                self.guard_known_periods,
            ),
            (guard, Up, uptime.up_permille(), self.guard_up_permille),
        ]
        .map(|(flags, measure, has, needs)| Demand {
            flags,
            measure,
            has,
            needs,
        })
    }
}

/// One thing that some flags ask of a relay. Its text says how the relay falls short.
pub struct Demand {
    pub flags: Flags,
    measure: Measure,
    has: u32,
    needs: u32,
}

enum Measure {
    Measured,
    Weight,
    MeanRun,
    Age,
    Known,
    Up,
}

impl Demand {
    pub fn is_met(&self) -> bool {
        self.has >= self.needs
    }
}

impl fmt::Display for Demand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { has, needs, .. } = *self;
        let percent = |permille| f64::from(permille) / 10.0;
        let periods = if has == 1 { "period" } else { "periods" };
        match self.measure {
            Measure::Measured => write!(f, "the scanner hasn't measured it"),
            Measure::Weight => write!(f, "weight {has} kB/s, needs {needs}"),
            Measure::MeanRun => write!(f, "mean run of {has} {periods}, needs {needs}"),
            Measure::Age => write!(f, "not yet listed for long enough"),
            Measure::Known => write!(f, "known for {has} {periods}, needs {needs}"),
            Measure::Up => write!(f, "up {}%, needs {}%", percent(has), percent(needs)),
        }
    }
}
