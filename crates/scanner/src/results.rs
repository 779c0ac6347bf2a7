//! What has been measured, and the bandwidth that follows from it.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

use lanternway_format::{PublicKey, Timestamp};
use serde::Serialize;

/// How many of a relay's results count.
pub const KEPT_RESULTS: usize = 5;
/// How long results count without a newer one. It is as long as authorities use a file.
const LIFETIME: Duration = Duration::from_secs(3 * 24 * 3600);
/// How long a relay keeps its results while it is out of use, or the line is too slow for it. The fastest relays may
/// as well have slowed down together, so that must end.
const MEMORY: Duration = Duration::from_secs(28 * 24 * 3600);

#[derive(Default)]
pub struct Results {
    pub relays: HashMap<PublicKey, Record>,
    /// Whether the first pass is over. A file from before would cut each relay that it lacks to the least weight.
    /// Only [`is_outdated`](Self::is_outdated) unsets it, or a crowd of newcomers could put every relay back on its own word.
    pub is_complete: bool,
}

impl Results {
    pub fn add(&mut self, relay: PublicKey, rate: u32, time: Timestamp) {
        // Held results give way to a new rate, but a failure shows nothing of the line.
        let stay = |it: &Record| it.is_recent(time) || rate == 0 && it.counts(time);
        let earlier = self.relays.remove(&relay).filter(stay);
        let mut rates = earlier.map_or(Vec::new(), |it| it.rates);
        rates.insert(0, rate);
        rates.truncate(KEPT_RESULTS);
        let held = None;
        self.relays.insert(relay, Record { time, rates, held });
    }

    /// Lets a relay's results count for longer, since the line is too slow for a new one.
    pub fn hold(&mut self, relay: &PublicKey, now: Timestamp) {
        (self.relays.entry(*relay)).and_modify(|it| it.held = Some(now));
    }

    /// Forgets one relay's results if they no longer count, unless the whole file is too old for use.
    pub fn forget_if_old(&mut self, relay: &PublicKey, now: Timestamp) {
        if self.relays.get(relay).is_some_and(|it| !it.counts(now)) && !self.is_outdated(now) {
            self.relays.remove(relay);
        }
    }

    /// Forgets what no longer counts of the relays that `need_recent` results, and what is very old of the others.
    pub fn tidy(&mut self, need_recent: impl Fn(&PublicKey) -> bool, now: Timestamp) {
        self.relays.retain(|relay, record| {
            // One result from a clock that was ahead would date the file so that no authority uses it.
            record.time = record.time.min(now);
            record.counts(now) || !need_recent(relay) && now.since(record.time) <= MEMORY
        });
    }

    /// Whether none is recent. The first new one would date the whole file, so it must begin a new first pass.
    pub fn is_outdated(&self, now: Timestamp) -> bool {
        !self.relays.values().any(|it| it.is_recent(now))
    }

    /// The relay's results, if they count.
    pub fn of(&self, relay: &PublicKey, now: Timestamp) -> Option<&Record> {
        self.relays.get(relay).filter(|it| it.counts(now))
    }

    /// Whether the relay's last measurement succeeded, if it has had one.
    pub fn passed(&self, relay: &PublicKey) -> Option<bool> {
        self.relays.get(relay).map(|it| it.rates[0] > 0)
    }
}

pub struct Record {
    /// Of the newest result.
    pub time: Timestamp,
    /// In kB/s, the newest first, and never none. A failure is a 0, so failing is never better than being slow.
    pub rates: Vec<u32>,
    /// When the line was last found too slow for a newer one.
    pub held: Option<Timestamp>,
}

impl Record {
    fn is_recent(&self, now: Timestamp) -> bool {
        now.since(self.time) <= LIFETIME
    }

    fn counts(&self, now: Timestamp) -> bool {
        let is_held = self.held.is_some_and(|it| now.since(it) <= LIFETIME);
        self.is_recent(now) || is_held && now.since(self.time) <= MEMORY
    }

    /// The second best result, or the only one. The best may have been luck.
    pub fn figure(&self) -> u32 {
        self.ranked(usize::from(self.rates.len() > 1))
    }

    /// The second best of five results, or the best of fewer.
    ///
    /// Whatever else is slow on the way can only lower a result, so the high ones are nearest the truth.
    pub fn bandwidth(&self) -> u32 {
        // The file's format has no use for 0.
        self.ranked(self.rates.len() / KEPT_RESULTS).max(1)
    }

    /// The result that so many others are at least as good as.
    fn ranked(&self, better: usize) -> u32 {
        let mut rates = self.rates.clone();
        rates.sort_unstable_by(|one, other| other.cmp(one));
        rates[better]
    }
}

/// How far the measurements cover the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// The usable relays.
    pub relays: usize,
    /// Those of them that have a result.
    pub measured: usize,
    /// Those whose last result is a failure.
    pub failed: usize,
    /// Whether authorities use the file.
    pub complete: bool,
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Measured {} of {} relays, of which {} failed the last time",
            self.measured, self.relays, self.failed
        )?;
        if !self.complete {
            write!(f, ". Authorities use the file after the first pass")?;
        }
        Ok(())
    }
}
