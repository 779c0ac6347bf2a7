//! The rules of a monthly cap, with no clock or disk.
//!
//! A cache that spent freely until its cap would be gone at each month's end, and so would all like it. So it
//! gets a share of the cap for each *shift*, and its shifts begin at a random time of its own. Only time that
//! it has run counts, so no clock or calendar can give it more.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest month.
pub(super) const DAYS: usize = 31;
const DAY: Duration = Duration::from_secs(86_400);
/// A day of hourly lists. Each coming and going costs every client a few bytes.
const SHIFT_PERIODS: u32 = 24;

/// What follows from a cap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Terms {
    pub cap_bytes: i64,
    pub period: Duration,
}

/// What a cache does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Serving,
    /// It leaves the list, and still serves whoever comes.
    Resting,
    /// Clients or a flood came regardless, and it serves nobody.
    Closed,
}

/// What a cache has spent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ledger {
    pub terms: Terms,
    /// How long it has run with a cap. The next two are by that time.
    pub age: Duration,
    next_shift: Duration,
    /// Until then, lists may lack it because it has rested.
    away_until: Duration,
    pub balance_bytes: i64,
    /// Today's, and those of each day before.
    days: [i64; DAYS],
}

impl Terms {
    pub fn shift(self) -> Duration {
        self.period * SHIFT_PERIODS
    }

    /// In any month it can spend its savings, its overdraft, the share that it holds and each that comes.
    pub fn share_bytes(self) -> i64 {
        let shares = 1
            + (DAY * DAYS as u32)
                .as_millis()
                .div_ceil(self.shift().as_millis());
        // For what passes between two counts, and for packets that it can't see.
        let slack = self.cap_bytes / 50;
        let shared = self.cap_bytes - slack - self.savings_bytes() - self.overdraft_bytes();
        (shared / shares as i64).max(1)
    }

    /// Unused shares are kept up to this, so that a rush after an outage doesn't send all caches to rest.
    fn savings_bytes(self) -> i64 {
        self.cap_bytes / 20
    }

    /// For the clients that come until a list without it is in use.
    fn overdraft_bytes(self) -> i64 {
        self.cap_bytes / 10
    }

    /// A period until the next probe, one until the next cut, and half of one until that list is in use.
    fn notice(self) -> Duration {
        self.period * 5 / 2
    }

    /// At this pace even a flood can't use up the overdraft while the cache is still listed.
    pub fn most_capacity_kb_s(self) -> u32 {
        let kb_s = self.overdraft_bytes() / self.notice().as_millis() as i64;
        kb_s.max(1).try_into().unwrap_or(u32::MAX)
    }
}

impl Ledger {
    /// `phase` is the part of its first shift that is left, and must be drawn at random.
    pub fn new(terms: Terms, phase: f64) -> Self {
        Self {
            terms,
            age: Duration::ZERO,
            next_shift: terms.shift().mul_f64(phase),
            away_until: Duration::ZERO,
            balance_bytes: terms.share_bytes(),
            days: [0; DAYS],
        }
    }

    /// A changed cap counts from the start of this shift.
    pub fn adopt(&mut self, terms: Terms) {
        let before = std::mem::replace(&mut self.terms, terms);
        self.next_shift = self.next_shift.min(self.age + terms.shift());
        self.credit(terms.share_bytes() - before.share_bytes());
    }

    pub fn advance(&mut self, time: Duration, spent_bytes: i64) {
        let day = |age: Duration| age.as_secs() / DAY.as_secs();
        for _ in day(self.age)..day(self.age + time) {
            self.days.rotate_right(1);
            self.days[0] = 0;
        }
        self.age += time;
        self.days[0] += spent_bytes;
        self.credit(-spent_bytes);
        while self.next_shift <= self.age {
            self.next_shift += self.terms.shift();
            self.credit(self.terms.share_bytes());
        }
        if self.mode() != Mode::Serving {
            self.away_until = self.age + self.terms.notice();
        }
    }

    /// A debt from a far higher cap must not keep it away for years.
    fn credit(&mut self, bytes: i64) {
        let most = self.terms.share_bytes() + self.terms.savings_bytes();
        self.balance_bytes = (self.balance_bytes + bytes).clamp(-self.terms.cap_bytes, most);
    }

    pub fn mode(&self) -> Mode {
        match self.balance_bytes {
            1.. => Mode::Serving,
            _ if self.room_bytes() > 0 => Mode::Resting,
            _ => Mode::Closed,
        }
    }

    /// What it may spend before it closes.
    fn room_bytes(&self) -> i64 {
        self.balance_bytes + self.terms.overdraft_bytes()
    }

    pub fn is_away(&self) -> bool {
        self.age < self.away_until
    }

    /// For one that isn't serving, how long until it is, if it spends no more.
    pub fn rest_left(&self) -> Duration {
        let more_shifts = (-self.balance_bytes).max(0) / self.terms.share_bytes();
        self.next_shift - self.age + self.terms.shift() * more_shifts as u32
    }

    pub fn month_bytes(&self) -> i64 {
        self.days.iter().sum()
    }

    /// Whether going back to the `stored` one would gain it anything. That forgets time too, which earns shares.
    pub fn has_outspent(&self, stored: &Self) -> bool {
        let shifts = (self.age - stored.age).div_duration_f64(self.terms.shift());
        let earned = self.terms.share_bytes() as f64 * shifts;
        self.next_shift != stored.next_shift
            || (stored.balance_bytes - self.balance_bytes) as f64 > earned
    }
}

#[cfg(test)]
mod tests;
