//! How far one cache had got.

use std::fmt;

use lanternway_format::{Period, Schedule, Timestamp};
use serde::{Deserialize, Serialize};

/// What a cache said when asked for its newest period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CacheReading {
    /// Where it was asked.
    pub address: String,
    /// Its nickname, if it is listed.
    pub nickname: Option<String>,
    /// How many periods it was behind the reporter, or nothing if it didn't say.
    pub periods_behind: Option<u64>,
    /// What its newest list was worth to clients.
    pub list: Option<Freshness>,
}

/// What a list is worth to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Freshness {
    /// Its period hasn't ended.
    Current,
    /// Its period has ended, and clients still use it.
    Stale,
    /// Clients refuse it.
    Expired,
}

impl Freshness {
    pub(crate) fn of(schedule: &Schedule, period: Period, now: Timestamp) -> Self {
        if period == Period(0) || now > schedule.usable_until(period) {
            Self::Expired
        } else if now >= schedule.valid_until(period) {
            Self::Stale
        } else {
            Self::Current
        }
    }
}

impl CacheReading {
    /// Whether it had all that the reporter had. During an outage that isn't a current list.
    pub fn keeps_up(&self) -> bool {
        self.periods_behind == Some(0)
    }
}

impl fmt::Display for CacheReading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.periods_behind {
            None => f.pad("no answer"),
            Some(0) => f.pad("keeps up"),
            Some(1) => f.pad("1 period behind"),
            Some(periods) => f.pad(&format!("{periods} periods behind")),
        }
    }
}
