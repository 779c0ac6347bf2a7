//! Which cache one download asks next.
//!
//! In order: the imposed first choice; hints; caches not yet asked, drawn by capacity; caches that
//! were asked and did no wrong; and, only when every cache has failed, the authorities.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Caches, Job, Offence};
use lanternway_net::{Endpoint, wire};

/// After this many failures among listed caches the list may be out of date, so every second
/// choice is a fallback.
const FAILURES_BEFORE_FALLBACKS: usize = 4;
/// How many more of a cache's hints may fail or be busy than have delivered, before the rest are dropped.
const HINT_CREDIT: i32 = 3;
const MAX_KEPT_HINTS: usize = 2 * wire::MAX_HINTS;
/// Refusals that are followed at once. Later ones mean general overload, which haste would worsen.
const FREE_REFUSALS: u32 = 3;
/// The first and the longest pause after that.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// The same for a long range, which a cache refuses only when it has many seconds of them queued.
const LONG_PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(6)];

pub(super) struct Chooser<'a> {
    caches: &'a Caches,
    avoid: &'a [Endpoint],
    first: Option<Endpoint>,
    rng: SmallRng,
    asked: Vec<Asked>,
    /// The caches that have given hints and were not hinted at themselves, newest last.
    guides: Vec<Guide>,
}

struct Asked {
    cache: Endpoint,
    standing: Standing,
    requests: u32,
    /// The index of the guide that named it.
    guide: Option<usize>,
    /// Whether it came from the signed list, whose other members are better than any hint.
    listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Good,
    Busy,
    Late,
    Failed,
}

struct Guide {
    cache: Endpoint,
    hints: Vec<SocketAddr>,
    credit: i32,
    /// Whether any cache that it named has answered. Until then, one failure voids its hints.
    answered: bool,
}

impl<'a> Chooser<'a> {
    pub fn new(job: &Job<'a>) -> Self {
        Self {
            caches: job.caches,
            avoid: job.avoid,
            first: job.first.clone(),
            rng: SmallRng::seed_from_u64(job.seed),
            asked: Vec::new(),
            guides: Vec::new(),
        }
    }

    /// A cache that hasn't been asked yet.
    pub fn fresh(&mut self) -> Option<Endpoint> {
        let has_list = !self.caches.listed.is_empty();
        if let Some(first) = self.first.take() {
            return Some(self.record(first, None, has_list));
        }
        if let Some((hint, guide)) = self.take_hint() {
            return Some(self.record(hint, Some(guide), false));
        }
        let failures = self
            .asked
            .iter()
            .filter(|asked| asked.standing >= Standing::Late)
            .count();
        let mut tables = [(&self.caches.listed, true), (&self.caches.fallbacks, false)];
        if failures >= FAILURES_BEFORE_FALLBACKS && self.asked.len().is_multiple_of(2) {
            tables.reverse();
        }
        let (cache, listed) = tables.into_iter().find_map(|(table, listed)| {
            let allowed =
                |cache: &Endpoint| is_new(&self.asked, cache) && !self.avoid.contains(cache);
            Some((table.draw(&mut self.rng, allowed)?, listed))
        })?;
        Some(self.record(cache, None, listed))
    }

    /// Any cache worth asking that `usable` allows, and whether it has already said that it is busy.
    pub fn any(&mut self, usable: impl Fn(&Endpoint) -> bool) -> Option<(Endpoint, bool)> {
        if let Some(cache) = self.fresh() {
            return Some((cache, false));
        }
        let again = (self.asked.iter_mut())
            .filter(|asked| asked.standing <= Standing::Busy && usable(&asked.cache))
            .min_by_key(|asked| (asked.standing, asked.requests));
        if let Some(asked) = again {
            asked.requests += 1;
            return Some((asked.cache.clone(), asked.standing == Standing::Busy));
        }
        let tables = [
            &self.caches.listed,
            &self.caches.fallbacks,
            &self.caches.authorities,
        ];
        let cache = (tables.into_iter())
            .find_map(|table| table.draw(&mut self.rng, |cache| is_new(&self.asked, cache)))?;
        Some((self.record(cache, None, false), false))
    }

    /// How long to wait before the next request for bytes that `refusals` caches were too busy for.
    pub fn pause(&mut self, refusals: u32, same_cache: bool, is_long: bool) -> Duration {
        let doublings = match refusals.checked_sub(FREE_REFUSALS + 1) {
            Some(doublings) => doublings.min(8),
            None if same_cache => 0,
            None => return Duration::ZERO,
        };
        let [first, most] = if is_long { LONG_PAUSES } else { PAUSES };
        (first * (1 << doublings))
            .min(most)
            .mul_f64(self.rng.random_range(0.5..1.5))
    }

    /// Hints from a hinted cache go to the account of its own guide, or a ring of liars would have
    /// fresh credit at every step.
    pub fn note_answer(&mut self, from: &Endpoint, hints: impl Iterator<Item = SocketAddr>) {
        let Some(asked) = self.find(from).filter(|asked| !asked.listed) else {
            return;
        };
        let named_by = asked.guide;
        let known = named_by.or_else(|| self.guides.iter().position(|guide| guide.cache == *from));
        let index = known.unwrap_or_else(|| {
            self.guides.push(Guide {
                cache: from.clone(),
                hints: Vec::new(),
                credit: HINT_CREDIT,
                answered: false,
            });
            self.guides.len() - 1
        });
        self.guides[index].answered |= named_by.is_some();
        let kept = &mut self.guides[index].hints;
        let room = MAX_KEPT_HINTS - kept.len();
        kept.extend(hints.filter(|hint| self.caches.may_dial(*hint)).take(room));
    }

    pub fn note(&mut self, cache: &Endpoint, offence: &Offence) {
        match offence {
            Offence::Busy => self.demote(cache, Standing::Busy),
            _ => self.demote(cache, Standing::Failed),
        }
        if matches!(offence, Offence::Wrong(_) | Offence::WrongRange) {
            self.distrust(cache);
        }
    }

    /// The cache is overdue, but may yet deliver.
    pub fn note_late(&mut self, cache: &Endpoint) {
        self.demote(cache, Standing::Late);
    }

    pub fn note_delivery(&mut self, cache: &Endpoint) {
        let Some(asked) = self.find(cache) else {
            return;
        };
        if asked.standing != Standing::Failed {
            asked.standing = Standing::Good;
        }
        if let Some(guide) = asked.guide {
            self.guides[guide].credit += 1;
        }
    }

    /// What hinted caches delivered was wrong somewhere, so it no longer speaks for their guides.
    pub fn doubt_hints(&mut self) {
        for guide in &mut self.guides {
            guide.credit = guide.credit.min(HINT_CREDIT);
        }
    }

    fn demote(&mut self, cache: &Endpoint, standing: Standing) {
        let Some(asked) = self.find(cache) else {
            return;
        };
        let first_failure = asked.standing == Standing::Good;
        asked.standing = asked.standing.max(standing);
        if let Some(guide) = asked.guide.filter(|_| first_failure) {
            self.guides[guide].credit -= 1;
        }
    }

    /// A liar's own hints are void. Its guide loses what the delivery earned, and as much again.
    fn distrust(&mut self, cache: &Endpoint) {
        if let Some(guide) = self.find(cache).and_then(|asked| asked.guide) {
            self.guides[guide].credit -= 2;
        }
        for guide in self.guides.iter_mut().filter(|guide| guide.cache == *cache) {
            guide.hints.clear();
        }
    }

    fn take_hint(&mut self) -> Option<(Endpoint, usize)> {
        for (index, guide) in self.guides.iter_mut().enumerate().rev() {
            let least_credit = if guide.answered { 1 } else { HINT_CREDIT };
            while guide.credit >= least_credit && !guide.hints.is_empty() {
                // Drawn at random, so that one hint list served to many clients still spreads them.
                let hint = guide
                    .hints
                    .swap_remove(self.rng.random_range(..guide.hints.len()))
                    .into();
                if is_new(&self.asked, &hint) && !self.avoid.contains(&hint) {
                    return Some((hint, index));
                }
            }
        }
        None
    }

    fn record(&mut self, cache: Endpoint, guide: Option<usize>, listed: bool) -> Endpoint {
        let standing = Standing::Good;
        self.asked.push(Asked {
            cache: cache.clone(),
            standing,
            requests: 1,
            guide,
            listed,
        });
        cache
    }

    fn find(&mut self, cache: &Endpoint) -> Option<&mut Asked> {
        self.asked.iter_mut().find(|asked| asked.cache == *cache)
    }
}

fn is_new(asked: &[Asked], cache: &Endpoint) -> bool {
    asked.iter().all(|asked| asked.cache != *cache)
}
