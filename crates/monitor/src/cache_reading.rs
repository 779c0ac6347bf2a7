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
    /// Whether its newest list was of a round that is yet to open, and later than the reporter's.
    pub is_in_the_future: bool,
    /// Whether it told clients that it had no list, though it held one that is in use.
    pub withholds: bool,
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
    fn of(schedule: &Schedule, period: Period, now: Timestamp) -> Self {
        if period == Period(0)
            || is_in_the_future(schedule, period, now)
            || now > schedule.usable_until(period)
        {
            Self::Expired
        } else if now >= schedule.valid_until(period) {
            Self::Stale
        } else {
            Self::Current
        }
    }
}

/// A round's slack allows for the two clocks.
fn is_in_the_future(schedule: &Schedule, period: Period, now: Timestamp) -> bool {
    period > schedule.round_at(now).next()
}

impl CacheReading {
    /// `own` is the reporter's newest period, and `newest` the cache's.
    pub(crate) fn new(
        (address, nickname): (String, Option<String>),
        (own, newest): (Period, Option<Period>),
        schedule: &Schedule,
        now: Timestamp,
    ) -> Self {
        Self {
            address,
            nickname,
            periods_behind: newest.map(|it| own.0.saturating_sub(it.0)),
            is_in_the_future: newest
                .is_some_and(|it| it > own && is_in_the_future(schedule, it, now)),
            withholds: false,
            list: newest.map(|it| Freshness::of(schedule, it, now)),
        }
    }

    /// The same, for a cache that has no list for clients. One that has expired is rightly kept from them.
    pub(crate) fn serving_nothing(self) -> Self {
        Self {
            withholds: self.list.is_some_and(|it| it != Freshness::Expired),
            list: self.list.map(|_| Freshness::Expired),
            ..self
        }
    }

    /// Whether it had all that the reporter had. During an outage that isn't a current list.
    pub fn keeps_up(&self) -> bool {
        self.periods_behind == Some(0) && !self.is_in_the_future && !self.withholds
    }
}

impl fmt::Display for CacheReading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.periods_behind {
            None => f.pad("no answer"),
            _ if self.is_in_the_future => {
                f.pad("holds a list of the future, and needs the network file that voids it")
            }
            _ if self.withholds => f.pad("gives clients no list; check its clock"),
            Some(0) => f.pad("keeps up"),
            Some(1) => f.pad("1 period behind"),
            Some(periods) => f.pad(&format!("{periods} periods behind")),
        }
    }
}
