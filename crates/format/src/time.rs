//! Periods, and when each step of one is due.

use std::{
    fmt,
    ops::{Add, Sub},
    str::FromStr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::FieldError;

/// How many periods past `valid-until` a document may still be used.
pub const STALE_PERIODS: u32 = 3;

/// Clocks are no worse for a period being long, and an authority that reboots within about a skew of
/// a cut must sit that round out.
const MAX_SKEW: Duration = Duration::from_secs(10);

/// The last instant that RFC 3339 can spell.
const LAST_MILLISECOND: u64 = 253_402_300_799_999;

/// When periods start, and the times within each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// The start of period 1.
    pub genesis: Timestamp,
    /// The length of a period, in whole seconds.
    pub length: Duration,
}

impl Schedule {
    /// When the period starts and its document comes into use.
    pub fn valid_after(&self, period: Period) -> Timestamp {
        self.valid_until(period) - self.length
    }

    /// When the period ends.
    pub fn valid_until(&self, period: Period) -> Timestamp {
        let length_ms = self.length.as_millis() as u64;
        self.genesis + Duration::from_millis(length_ms.saturating_mul(period.0))
    }

    /// The last instant at which a client uses the period's document.
    pub fn usable_until(&self, period: Period) -> Timestamp {
        self.valid_until(period) + self.length * STALE_PERIODS
    }

    /// When authorities vote. The first period has nothing to be fetched ahead of, so its cut is
    /// its start and a new network has a list at once.
    pub fn cut(&self, period: Period) -> Timestamp {
        match period.0 {
            0 => Timestamp(0),
            1 => self.genesis,
            _ => self.valid_after(period) - self.length * 5 / 12,
        }
    }

    /// When the period's document is late.
    pub fn deadline(&self, period: Period) -> Timestamp {
        self.cut(period) + self.length / 4
    }

    /// How far apart authorities' clocks may be.
    pub fn skew(&self) -> Duration {
        (self.length / 30).min(MAX_SKEW)
    }

    /// The period that contains this instant; zero before genesis.
    pub fn period_at(&self, now: Timestamp) -> Period {
        if now < self.genesis {
            return Period(0);
        }
        Period((now.since(self.genesis).as_millis() / self.length.as_millis()) as u64 + 1)
    }

    /// The latest period whose cut has passed; zero before genesis.
    pub fn round_at(&self, now: Timestamp) -> Period {
        let period = self.period_at(now);
        if now >= self.cut(period.next()) {
            period.next()
        } else {
            period
        }
    }

    /// Whether a client may use the period's document at this instant.
    pub fn check_usable(&self, period: Period, now: Timestamp) -> Result<(), AgeError> {
        let (from, until) = (self.valid_after(period), self.usable_until(period));
        if now < from {
            Err(AgeError::NotYetValid { period, from, now })
        } else if now > until {
            Err(AgeError::Expired { period, until, now })
        } else {
            Ok(())
        }
    }
}

/// Why a properly signed document may not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum AgeError {
    #[error(
        "the document of period {period} is not valid yet: it is valid from {from}, and the time is {now}"
    )]
    NotYetValid {
        period: Period,
        from: Timestamp,
        now: Timestamp,
    },
    #[error(
        "the document of period {period} has expired: it was usable until {until}, {STALE_PERIODS} periods past its validity, and {} {now}",
        if now > until { "the time is" } else { "that time was seen to have passed, though the clock says" }
    )]
    Expired {
        period: Period,
        until: Timestamp,
        now: Timestamp,
    },
}

/// A period's number. The first is 1; zero stands for none.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Period(pub u64);

impl Period {
    /// The period after this one.
    #[must_use]
    pub fn next(self) -> Self {
        self.after(1)
    }

    /// The period before this one, or zero.
    #[must_use]
    pub fn previous(self) -> Self {
        self.before(1)
    }

    /// The period this many later, or the last. A peer may name any period, so no sum on one may overflow.
    #[must_use]
    pub fn after(self, periods: u64) -> Self {
        Self(self.0.saturating_add(periods))
    }

    /// The period this many earlier, or zero.
    #[must_use]
    pub fn before(self, periods: u64) -> Self {
        Self(self.0.saturating_sub(periods))
    }

    /// How many periods it comes after `earlier`, or zero if that is later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Milliseconds since 1970, spelled in RFC 3339. Arithmetic on it saturates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The instant this many seconds after 1970 began.
    pub fn from_secs(seconds: u64) -> Self {
        Self(seconds.saturating_mul(1000))
    }

    /// Whole seconds since 1970.
    pub fn as_secs(self) -> u64 {
        self.0 / 1000
    }

    /// The time from `earlier` to this instant, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis() as u64))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = UNIX_EPOCH + Duration::from_millis(self.0.min(LAST_MILLISECOND));
        if self.0.is_multiple_of(1000) {
            humantime::format_rfc3339_seconds(time).fmt(f)
        } else {
            humantime::format_rfc3339_millis(time).fmt(f)
        }
    }
}

impl FromStr for Timestamp {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let time = jiff::Timestamp::from_str(text)
            .map_err(|_| FieldError::new("an RFC 3339 time such as 2027-01-04T12:00:00Z", text))?;
        Ok(SystemTime::from(time).into())
    }
}

/// For `#[serde(with)]`: a [`Timestamp`](crate::Timestamp) in TOML, with or without quotes.
pub mod rfc3339 {
    use serde::{Deserialize, Deserializer, Serializer, de::Error as _};

    use crate::Timestamp;

    /// Writes it as a string.
    pub fn serialize<S: Serializer>(time: &Timestamp, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(time)
    }

    /// Reads a string or TOML's own date-time.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => text.parse(),
            toml::Value::Datetime(time) => time.to_string().parse(),
            other => other.type_str().parse(),
        }
        .map_err(D::Error::custom)
    }
}
