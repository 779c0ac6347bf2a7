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
/// How long a relay keeps its results while it is out of use, or the scanner can't measure it. The fastest relays may
/// as well have slowed down together, or all those of one kind of address have failed, so that must end.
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
        let record = Record {
            time,
            rates,
            held: None,
            is_shelved: false,
        };
        self.relays.insert(relay, record);
    }

    /// Lets a relay's results count for longer, since a fault on the scanner's side allows no new one. Returns whether
    /// that is news, so that a hook which fails without pause doesn't have the file written as often.
    pub fn hold(&mut self, relay: &PublicKey, now: Timestamp) -> bool {
        let is_news = |it: &&mut Record| it.held.is_none_or(|at| now.since(at) > LIFETIME / 3);
        let hold = |it: &mut Record| (it.held, it.is_shelved) = (Some(now), false);
        self.relays
            .get_mut(relay)
            .filter(is_news)
            .map(hold)
            .is_some()
    }

    /// Begins a new first pass, in which each of the `listed` relays needs a new trial.
    pub fn shelve(&mut self, listed: impl Fn(&PublicKey) -> bool) {
        for (_, record) in self.relays.iter_mut().filter(|(relay, _)| listed(relay)) {
            (record.held, record.is_shelved) = (None, true);
        }
        self.is_complete = false;
    }

    /// Forgets what is very old.
    pub fn tidy(&mut self, now: Timestamp) {
        self.relays.retain(|_, record| {
            // One result from a clock that was ahead would date the file so that no authority uses it.
            record.time = record.time.min(now);
            record.is_remembered(now)
        });
    }

    /// Whether none is recent. The first new one would date the whole file, so it must begin a new first pass.
    pub fn is_outdated(&self, now: Timestamp) -> bool {
        !self.relays.values().any(|it| it.is_recent(now))
    }

    /// What a new result is compared with. After a stop, nothing but old results can show that the line is slow.
    pub fn of(&self, relay: &PublicKey, now: Timestamp) -> Option<&Record> {
        self.relays.get(relay).filter(|it| it.is_remembered(now))
    }

    /// Whether the file gives the relay a weight.
    pub fn has_weight(&self, relay: &PublicKey) -> bool {
        self.relays.get(relay).is_some_and(|it| !it.is_shelved)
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
    /// When a fault on the scanner's side last allowed no newer one.
    pub held: Option<Timestamp>,
    /// Whether it is from before this first pass, and so only to be compared with.
    pub is_shelved: bool,
}

impl Record {
    fn is_recent(&self, now: Timestamp) -> bool {
        now.since(self.time) <= LIFETIME
    }

    fn is_remembered(&self, now: Timestamp) -> bool {
        now.since(self.time) <= MEMORY
    }

    fn counts(&self, now: Timestamp) -> bool {
        let is_held = self.held.is_some_and(|it| now.since(it) <= LIFETIME);
        self.is_recent(now) || is_held && self.is_remembered(now)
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
