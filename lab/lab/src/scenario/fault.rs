//! A scenario's `[[fault]]` tables.

use anyhow::{bail, ensure};
use lanternway_herd::{BadCache, flood};
use lanternway_liars::Lie;
use serde::{Deserialize, Serialize};

use super::{Length, Moment, Rounds, Run};

/// Something that goes wrong on some nodes, in each of some periods.
#[derive(Debug, Deserialize)]
pub struct Fault {
    pub period: Rounds,
    pub at: Option<Moment>,
    pub until: Option<Moment>,
    #[serde(rename = "for")]
    pub length: Option<Length>,
    pub authorities: Option<Pick>,
    pub caches: Option<Pick>,
    /// Someone else causes it, on real hosts, and the lab only records it.
    #[serde(default)]
    pub by_hand: bool,
    #[serde(flatten)]
    pub kind: Kind,
}

/// Every variant has braces, because serde lets unknown keys pass on one without.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Kind {
    Kill {},
    Restart {},
    Reboot {},
    OldDisk {
        /// The backup is taken just before the cut this many periods earlier.
        #[serde(default)]
        age: u32,
        #[serde(default)]
        reboot: bool,
    },
    EmptyDisk {
        #[serde(default)]
        reboot: bool,
    },
    FullDisk {},
    SlowDisk {
        by: Length,
    },
    Pause {},
    Silence {},
    Clock {
        by: Length,
    },
    Delay {
        by: Length,
        peers: Option<Pick>,
        #[serde(default)]
        direction: Direction,
    },
    Throttle {
        bits_per_second: u64,
        queue_bytes: Option<u32>,
    },
    Partition {
        peers: Option<Pick>,
        #[serde(default)]
        direction: Direction,
    },
    Lie {
        how: Lie,
    },
    BadCache {
        how: BadCache,
    },
    Flood(flood::Load),
    RenewKey {
        #[serde(default)]
        revoke: bool,
    },
    ExpiredKey {},
    /// A restart into a program that also has the next merge version, or `back` into one without.
    Upgrade {
        #[serde(default)]
        back: bool,
    },
    MergeOrder {
        version: u32,
    },
    /// The operator installs a hand-over of `seat` to a new identity key, from the period `starts`.
    HandOver {
        seat: usize,
        starts: u32,
        #[serde(default = "first_epoch")]
        epoch: u32,
        /// The seat goes to nobody.
        #[serde(default)]
        vacant: bool,
    },
    /// The authority stops for good, and the newcomer to its seat starts on its host.
    TakeOver {},
}

fn first_epoch() -> u32 {
    1
}

impl Kind {
    /// Whether the process is dead while it lasts.
    pub fn kills(&self) -> bool {
        matches!(
            self,
            Self::Kill {}
                | Self::Restart {}
                | Self::Upgrade { .. }
                | Self::Reboot {}
                | Self::OldDisk { .. }
                | Self::EmptyDisk { .. }
                | Self::TakeOver {}
        )
    }

    pub fn loses_journal(&self) -> bool {
        matches!(
            self,
            Self::Reboot {}
                | Self::OldDisk { reboot: true, .. }
                | Self::EmptyDisk { reboot: true }
                | Self::TakeOver {}
        )
    }

    /// Whether it is over at once, unless the scenario gives it a length.
    pub fn is_instant(&self) -> bool {
        (self.kills() && *self != Self::Kill {})
            || matches!(
                self,
                Self::RenewKey { .. } | Self::MergeOrder { .. } | Self::HandOver { .. }
            )
    }

    pub fn peers(&self) -> Option<&Pick> {
        match self {
            Self::Delay { peers, .. } | Self::Partition { peers, .. } => peers.as_ref(),
            _ => None,
        }
    }

    fn suits_caches(&self) -> bool {
        (self.kills() && !matches!(self, Self::Upgrade { .. } | Self::TakeOver {}))
            || matches!(
                self,
                Self::FullDisk {}
                    | Self::Pause {}
                    | Self::Silence {}
                    | Self::BadCache { .. }
                    | Self::Flood { .. }
            )
    }
}

/// Seen from the node that has the fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

/// Some authorities or caches.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pick {
    All,
    /// Drawn once, from those that no earlier fault of the same periods has picked.
    Lot(Amount),
    Busiest(Amount),
    /// Those that lead each period's first views.
    Leaders(usize),
    /// Those that would lead last.
    Followers(usize),
    /// By the number in their names.
    #[serde(untagged)]
    Numbers(Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(untagged)]
pub enum Amount {
    Count(usize),
    Share(f64),
}

impl Amount {
    pub fn of(self, all: usize) -> usize {
        match self {
            Self::Count(count) => count,
            Self::Share(share) => (share * all as f64 - 1e-9).ceil() as usize,
        }
    }
}

impl Fault {
    pub(super) fn check(&self, run: &Run) -> anyhow::Result<()> {
        ensure!(
            self.period.first() <= run.periods,
            "the run has only {} periods",
            run.periods
        );
        ensure!(
            self.until.is_none() || self.length.is_none(),
            "give `until` or `for`, not both"
        );
        ensure!(
            self.until.and_then(Moment::step).is_none(),
            "`until` can't be a step, which a node with a fault may never reach"
        );
        let step = self.at.filter(|at| at.step().is_some());
        let delay = match self.kind {
            Kind::Delay { by, .. } | Kind::SlowDisk { by } => Some(by),
            _ => None,
        };
        for length in [self.length, step.map(|at| at.offset), delay]
            .into_iter()
            .flatten()
        {
            ensure!(
                length.millis(run.period) >= 0,
                "`for`, a delay, and the time after a step can't be negative"
            );
        }
        if matches!(self.kind, Kind::Lie { .. } | Kind::ExpiredKey {}) {
            ensure!(
                self.at.is_none(),
                "this fault starts with its period, so it takes no `at`"
            );
        }
        if matches!(self.kind, Kind::Lie { .. }) {
            ensure!(
                self.until.is_none() && self.length.is_none(),
                "a lie lasts for its period's whole round"
            );
        }
        if let Kind::OldDisk { age, .. } = self.kind {
            ensure!(
                age < self.period.first(),
                "a backup of age {age} would be from before the run"
            );
        }
        if let Kind::HandOver { seat, .. } = self.kind {
            Pick::Numbers(vec![seat]).check("seats", run.authorities)?;
        }
        match (&self.authorities, &self.caches) {
            (Some(pick), None) => {
                ensure!(
                    !matches!(self.kind, Kind::BadCache { .. }),
                    "only caches can have this fault"
                );
                for pick in self.kind.peers().into_iter().chain([pick]) {
                    ensure!(
                        !matches!(pick, Pick::Busiest(_)),
                        "only caches are picked by popularity"
                    );
                    pick.check("authorities", run.authorities)?;
                }
                Ok(())
            }
            (None, Some(pick)) => {
                ensure!(
                    self.kind.suits_caches(),
                    "only authorities can have this fault"
                );
                ensure!(
                    step.is_none() && !matches!(pick, Pick::Leaders(_) | Pick::Followers(_)),
                    "caches take no part in a round"
                );
                pick.check("caches", run.caches)
            }
            _ => bail!("give either `authorities` or `caches`"),
        }
    }
}

impl Pick {
    fn check(&self, what: &str, all: usize) -> anyhow::Result<()> {
        let count = match self {
            Self::All => all,
            Self::Lot(amount) | Self::Busiest(amount) => amount.of(all),
            Self::Leaders(count) | Self::Followers(count) => *count,
            Self::Numbers(numbers) => {
                ensure!(
                    numbers.iter().all(|number| (1..=all).contains(number)),
                    "{what} are numbered from 1 to {all}"
                );
                numbers.len()
            }
        };
        ensure!(
            (1..=all).contains(&count),
            "it picks {count} of {all} {what}"
        );
        Ok(())
    }
}
