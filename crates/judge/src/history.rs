//! How long each relay has been up, as this authority saw it. Time is counted in periods.

use std::{collections::BTreeMap, path::Path};

use lanternway_files::{checked, config::FileError};
use lanternway_format::{Descriptor, Entry, Period, Profile, PublicKey, binary};
use lanternway_merge::QuietVotes;
use serde::{Deserialize, Serialize};

/// What an observation still counts for one period later: 0.95 after twelve, as in Tor.
const DECAY: f32 = 0.995_73;

/// A relay that has not been listed for this many periods is forgotten.
const FORGET_PERIODS: u64 = 30 * 24;

/// A last recorded period further ahead than this came from a wrong clock.
const MAX_PERIODS_AHEAD: u64 = 3;

/// Beyond this many relays, the unlisted are forgotten at once.
const MAX_RELAYS: usize = 2 * lanternway_format::MAX_ENTRIES;

const MAX_FILE_BYTES: u64 = 192 * MAX_RELAYS as u64;

/// Every known relay's uptime.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    last: Period,
    periods: u32,
    relays: BTreeMap<PublicKey, Uptime>,
    /// What each relay says of its bandwidth. No entry shows that for an upload that has yet to be
    /// listed, nor for a relay that format 1 listed.
    own_figures: BTreeMap<PublicKey, OwnFigure>,
    /// Which measurements the listed weights have taken in.
    pub quiet: QuietVotes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OwnFigure {
    revision: u32,
    kilobytes_per_second: u32,
    periods_unlisted: u32,
}

/// One relay's uptime. Periods in which the authority could not tell count for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uptime {
    last: Period,
    known_periods: u32,
    /// The periods since it was last down.
    run: u32,
    weighted_up: f32,
    weighted_known: f32,
    weighted_run_periods: f32,
    weighted_runs: f32,
}

impl History {
    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let bytes = checked::read(path, MAX_FILE_BYTES)?;
        binary::open(&bytes)
            // Release 0.1's file lacks the last field, and an empty map is one zero byte.
            .or_else(|_| binary::open(&[&bytes[..], &[0]].concat()))
            .map_err(|error| FileError::new(path, error))
    }

    /// Replaces the file durably.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        checked::write(path, &binary::seal(self))
    }

    /// Records which relays were up in a period. A period is recorded at most once.
    pub fn record(&mut self, period: Period, seen: impl IntoIterator<Item = (PublicKey, bool)>) {
        // A period stored under a wrong clock must not hold up all those before it.
        if (period.0..=period.0 + MAX_PERIODS_AHEAD).contains(&self.last.0) {
            return;
        }
        for (identity, up) in seen {
            self.relays.entry(identity).or_default().record(period, up);
            self.last = period;
        }
        if self.last == period {
            self.periods = self.periods.saturating_add(1);
            let memory = if self.relays.len() > MAX_RELAYS {
                0
            } else {
                FORGET_PERIODS
            };
            self.relays
                .retain(|_, uptime| period.0.abs_diff(uptime.last.0) <= memory);
        }
    }

    /// Remembers the relay's own figure for its bandwidth, unless a newer one is known.
    pub fn record_descriptor(&mut self, descriptor: &Descriptor) {
        let known = self
            .own_figures
            .entry(descriptor.profile.identity)
            .or_default();
        // A relay that was dropped from the list may count its revisions afresh.
        if descriptor.profile.revision >= known.revision || known.periods_unlisted > 0 {
            *known = OwnFigure {
                revision: descriptor.profile.revision,
                kilobytes_per_second: descriptor.bandwidth,
                periods_unlisted: 0,
            };
        }
    }

    /// Call once for each document: forgets the figures of relays that have long been absent.
    pub fn age_figures(&mut self, is_listed: impl Fn(&PublicKey) -> bool) {
        self.own_figures.retain(|identity, figure| {
            figure.periods_unlisted = if is_listed(identity) {
                0
            } else {
                figure.periods_unlisted.saturating_add(1)
            };
            u64::from(figure.periods_unlisted) <= Entry::IDLE_DOCUMENTS
        });
    }

    /// What the relay last said of its bandwidth, in kB/s.
    pub fn own_figure(&self, identity: &PublicKey) -> Option<u32> {
        self.own_figures
            .get(identity)
            .map(|figure| figure.kilobytes_per_second)
    }

    /// The figure of this revision. An authority may have missed uploads, so the entry's comes before
    /// one that it remembers of another revision.
    pub fn own_figure_of(&self, profile: &Profile, listed: Option<&Entry>) -> Option<u32> {
        let remembered = self.own_figures.get(&profile.identity);
        let of_it = remembered.filter(|figure| figure.revision == profile.revision);
        let shown = listed.map(|entry| entry.bandwidth).filter(|it| *it > 0);
        let figure = |it: &OwnFigure| it.kilobytes_per_second;
        of_it.map(figure).or(shown).or(remembered.map(figure))
    }

    /// How many periods were recorded.
    pub fn periods(&self) -> u32 {
        self.periods
    }

    /// A relay's uptime; all zero for a stranger.
    pub fn of(&self, identity: &PublicKey) -> Uptime {
        self.relays.get(identity).copied().unwrap_or_default()
    }
}

impl Uptime {
    fn record(&mut self, period: Period, up: bool) {
        self.last = period;
        self.known_periods = self.known_periods.saturating_add(1);
        self.weighted_known = self.weighted_known * DECAY + 1.0;
        self.weighted_up = self.weighted_up * DECAY + f32::from(up);
        self.weighted_run_periods *= DECAY;
        self.weighted_runs *= DECAY;
        if up {
            self.run = self.run.saturating_add(1);
        } else if self.run > 0 {
            self.weighted_run_periods += std::mem::take(&mut self.run) as f32;
            self.weighted_runs += 1.0;
        }
    }

    /// Only its last so many periods, if it was up in all of them. One that wasn't is known for no longer, and
    /// its past runs count for no more, than those.
    pub(super) fn within(self, periods: u64) -> Self {
        let periods = u32::try_from(periods).unwrap_or(u32::MAX);
        if self.run >= periods {
            return Self {
                last: self.last,
                known_periods: periods,
                run: periods,
                weighted_up: 1.0,
                weighted_known: 1.0,
                ..Self::default()
            };
        }
        Self {
            known_periods: self.known_periods.min(periods),
            weighted_run_periods: (self.weighted_run_periods)
                .min(self.weighted_runs * (periods - self.run - 1) as f32),
            ..self
        }
    }

    /// In how many periods it was seen, up or down.
    pub fn known_periods(&self) -> u32 {
        self.known_periods
    }

    /// Whether it answered whenever this authority could tell.
    pub fn was_never_down(&self) -> bool {
        self.run == self.known_periods
    }

    /// The weighted mean length of its runs, the present one included, in whole periods.
    pub fn mean_run_periods(&self) -> u32 {
        let runs = self.weighted_runs + f32::from(self.run > 0);
        // The cast turns the NaN of a relay that never ran into zero.
        ((self.weighted_run_periods + self.run as f32) / runs) as u32
    }

    /// The weighted share of periods in which it was up, in thousandths.
    pub fn up_permille(&self) -> u32 {
        (1000.0 * self.weighted_up / self.weighted_known) as u32
    }
}
