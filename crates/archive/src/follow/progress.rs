//! What the tasks of all sources know together: what is wanted, who has been asked for it, and what they said.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{Document, Period, Timestamp, Trust};
use lanternway_net::{Backoff, Endpoint, system_time};
use lanternway_server::HISTORY_DOCUMENTS;
use tokio::time::Instant;

use super::news::News;
use super::turns::{Turns, Waits};
use super::wants::{Gap, Want, gaps};
use crate::Catalog;

/// After so many failures in a row, a source counts as asked for everything. Each failure costs it a tick, so one that
/// is down would otherwise keep `/health` and the tables waiting for hours after a start.
const FAILURES_OF_THE_DOWN: u32 = 3;

/// For so long a source's word on its newest list holds. It is asked at every tick, and may be slow to answer.
const TICKS_OF_NEWS: u32 = 4;

pub struct Progress {
    pub news: News,
    /// What a client knows that holds the store's newest list.
    pub trust: Trust,
    /// Those of the network file and of that list. They keep lists for longer than the authorities do.
    fallbacks: Vec<Endpoint>,
    /// The servers that the operator has named.
    named: Vec<Endpoint>,
    tick: Duration,
    catalog: Arc<Catalog>,
    /// Those of `catalog`.
    gaps: Vec<Gap>,
    /// The votes among them that are about to expire, the oldest first.
    last_chances: Vec<Want>,
    /// The sources whose downloads are being ended for their sake.
    called_away: BTreeSet<Endpoint>,
    searches: HashMap<Want, Search>,
    turns: Turns,
    /// How many of each source's requests have failed since it last answered one.
    failures: HashMap<Endpoint, u32>,
    /// The period of each source's newest list, whose signatures are good.
    offered: HashMap<Endpoint, Period>,
}

struct Search {
    waits: Waits,
    misses: HashMap<Endpoint, Miss>,
}

/// A source's last answer, which brought nothing.
struct Miss {
    at: Instant,
    /// How often in a row it has said that it doesn't have it. After a failure this is 0.
    denials: u32,
}

impl Progress {
    pub fn new(trust: Trust, named: Vec<Endpoint>, tick: Duration) -> Self {
        Self {
            news: News::default(),
            fallbacks: fallbacks(&trust, None),
            trust,
            named,
            tick,
            catalog: Arc::default(),
            gaps: Vec::new(),
            last_chances: Vec::new(),
            called_away: BTreeSet::new(),
            searches: HashMap::new(),
            turns: Turns::default(),
            failures: HashMap::new(),
            offered: HashMap::new(),
        }
    }

    /// Goes by this list, which is the store's newest.
    pub fn learn(&mut self, newest: Option<&Document>) {
        self.trust = Trust::of_server(self.trust.network().clone());
        newest
            .into_iter()
            .for_each(|list| self.trust.learn_at(list, system_time()));
        self.fallbacks = fallbacks(&self.trust, newest);
    }

    /// Takes note of what the store has now.
    pub fn follow(&mut self, catalog: Arc<Catalog>) {
        if !Arc::ptr_eq(&self.catalog, &catalog) {
            self.gaps = gaps(&catalog, self.trust.network());
            self.last_chances = (self.gaps.iter().map(|gap| gap.want))
                .filter(|it| matches!(it, Want::VotesOf(_)) && it.is_about_to_expire(&catalog))
                .collect();
            self.searches.retain(|want, _| !want.is_met(&catalog));
            self.catalog = catalog;
        }
    }

    /// The sitting authorities, the fallbacks, and the named servers.
    pub fn sources(&self) -> BTreeSet<Endpoint> {
        (self.authorities())
            .chain(self.fallbacks.iter().cloned())
            .chain(self.named.iter().cloned())
            .collect()
    }

    /// What to ask a source for now, in order.
    pub fn due(&self, source: &Endpoint, now: Instant) -> Vec<Gap> {
        let is_due = |gap: &Gap| {
            let miss = self.miss(gap.want, source);
            miss.is_none_or(|miss| miss.at + self.pause(*gap, source, miss.denials) <= now)
        };
        let mut due = Vec::from_iter(self.gaps.iter().copied().filter(is_due));
        let expiring = due.partition_point(|gap| gap.lists_left.is_some());
        // A list is worth more than any votes, which may fill the link until it has expired. Nearly all skipped
        // periods have none, so once the source has denied it, it waits for its time.
        due[..expiring].sort_by_key(|gap| match gap.want {
            Want::ParentOf(_) => false,
            Want::Skipped(_) => (self.miss(gap.want, source)).is_some_and(|it| it.denials > 0),
            Want::VotesOf(_) => true,
        });
        // Expired ones take turns, so that one at which the source always fails hides no other.
        // Lists come before votes, since tables wait for the end of their search.
        due[expiring..].sort_by_cached_key(|gap| {
            let missed = self.miss(gap.want, source).map(|it| it.at);
            (missed, !matches!(gap.want, Want::ParentOf(_)))
        });
        due
    }

    /// Whether a source may be asked now. If so, it counts as asked until a miss is noted, or the want is met.
    pub fn begin(&mut self, gap: Gap, source: &Endpoint, now: Instant) -> bool {
        let want = gap.want;
        if want.is_met(&self.catalog) {
            return false;
        }
        let period = self.trust.network().schedule().length;
        let lists_left = gap.lists_left.unwrap_or(0) as u32;
        let counts = self.holds_up(source);
        let search = self.searches.entry(want).or_insert_with(|| Search {
            waits: Waits::new(want, now, self.tick, period, lists_left),
            misses: HashMap::new(),
        });
        let has_waited = self.turns.has_waited(search.waits, source, now, counts);
        if has_waited {
            self.turns.begin(want, source, now);
        }
        has_waited
    }

    /// Returns whether the reply may go on. On a full link all may have been asked before the first bytes of any come.
    pub fn note_bytes(
        &mut self,
        want: Want,
        source: &Endpoint,
        bytes: usize,
        now: Instant,
    ) -> bool {
        let counts = self.holds_up(source);
        (self.searches.get_mut(&want)).is_none_or(|it| {
            self.turns
                .note_bytes(&mut it.waits, source, bytes, now, counts)
        }) && !self.call_away(source, now)
    }

    /// Whether a source's download has ended because other votes need it. Then that is no miss, and it starts again
    /// with what is [due](Self::due).
    pub fn take_call(&mut self, source: &Endpoint, now: Instant) -> bool {
        let is_called = self.called_away.remove(source);
        if is_called {
            self.turns.end(source, false, now);
        }
        is_called
    }

    /// Whether a source should leave its votes for earlier ones that nobody sends at speed, and that it hasn't missed.
    ///
    /// What it has got is wasted, and a link may have little to spare. So it leaves only a download that has just shown
    /// its speed, unless the earlier votes are about to expire and its own are not.
    fn call_away(&mut self, source: &Endpoint, now: Instant) -> bool {
        let is_kept = |it: &Want| matches!(it, Want::VotesOf(_)) && it.is_kept(&self.catalog);
        let mut wants = Vec::from_iter(self.turns.asked().filter(is_kept));
        if wants.is_empty() || !self.is_chosen(source) {
            return false;
        }
        wants.extend(&self.last_chances);
        wants.sort_by_key(|it| it.period());
        let counts = self.holds_up(source);
        let is_called = wants.into_iter().any(|want| {
            self.searches.get_mut(&want).is_some_and(|search| {
                let may_help = |helper: &Endpoint, has: Want, age: Duration| {
                    let is_last_chance = |it| self.last_chances.contains(it);
                    matches!(has, Want::VotesOf(it) if it.period > want.period())
                        && (age < 2 * self.tick || is_last_chance(&want))
                        && !is_last_chance(&has)
                        && !search.misses.contains_key(helper)
                };
                (self.turns).call_away(&mut search.waits, source, now, &counts, may_help)
            })
        });
        self.called_away.extend(is_called.then(|| source.clone()));
        is_called
    }

    /// Whether it is an authority, or a server that the operator has named.
    pub fn is_chosen(&self, source: &Endpoint) -> bool {
        self.named.contains(source) || self.authorities().any(|it| it == *source)
    }

    /// Tells whether this source waits for another. Any number of fallbacks may lie, so they hold up only each other.
    fn holds_up(&self, source: &Endpoint) -> impl Fn(&Endpoint) -> bool + use<> {
        let chosen = BTreeSet::from_iter(self.authorities().chain(self.named.iter().cloned()));
        let is_fallback = !chosen.contains(source);
        move |other| is_fallback || chosen.contains(other)
    }

    /// Notes that a source has sent the whole of what it was asked for, or else that another was quicker.
    pub fn note_met(&mut self, source: &Endpoint, is_whole: bool, now: Instant) {
        self.turns.end(source, is_whole, now);
        self.failures.remove(source);
    }

    /// Notes that a source has denied having it, or else has failed.
    pub fn note_miss(&mut self, want: Want, source: &Endpoint, is_denial: bool, at: Instant) {
        self.turns.end(source, false, at);
        let failures = self.failures.entry(source.clone()).or_default();
        *failures = if is_denial {
            0
        } else {
            failures.saturating_add(1)
        };
        let before = self.miss(want, source).map_or(0, |miss| miss.denials);
        let denials = if is_denial { before + 1 } else { 0 };
        if let Some(search) = self.searches.get_mut(&want) {
            search.misses.insert(source.clone(), Miss { at, denials });
        }
    }

    /// Whether the search has ended without it: every source was asked, and a quorum of the authorities and all named
    /// servers have denied having it. The others may be down for good.
    fn is_out_of_reach(&self, want: Want) -> bool {
        let denies = |source: &Endpoint| self.miss(want, source).is_some_and(|it| it.denials > 0);
        self.has_asked_all(want)
            && self.named.iter().all(denies)
            && self.authorities().filter(denies).count() >= self.trust.committee().quorum()
    }

    /// Whether it may yet come. A network that has ended denies nothing, so then it is enough to have asked.
    pub fn is_searching(&self, want: Want) -> bool {
        match self.is_current() {
            true => !self.is_out_of_reach(want),
            false => !self.has_asked_all(want),
        }
    }

    /// One of these periods that the chain skips, and of which the authorities are still to be asked for a list.
    /// A quorum will do, or one that is down would hold up tables after every outage.
    pub fn unasked(&self, periods: RangeInclusive<Period>) -> Option<Period> {
        let is_unasked = |want: &Want| {
            let asked = self.authorities().filter(|it| self.was_asked(*want, it));
            asked.count() < self.trust.committee().quorum()
        };
        let kept = self.gaps.iter().take_while(|gap| gap.lists_left.is_some());
        let mut skipped = (kept.map(|gap| gap.want))
            .filter(|want| matches!(want, Want::Skipped(it) if periods.contains(it)));
        skipped
            .find(is_unasked)
            .filter(|_| self.is_current())
            .map(Want::period)
    }

    /// How many of these periods have begun since the newest list's, and may have had one. That is none once a quorum of
    /// the authorities has had no later list. `None` until then, while any source has neither answered nor failed.
    pub fn unheard(&self, periods: RangeInclusive<Period>, now: Timestamp) -> Option<u64> {
        let schedule = self.trust.network().schedule();
        let newest = self.catalog.newest().map_or(Period(0), |it| it.period);
        let first = newest.next().max(*periods.start());
        let last = schedule.period_at(now).min(*periods.end());
        let since = (schedule.valid_after(last.next())).min(now - self.tick * TICKS_OF_NEWS);
        let has_answered = |it: &Endpoint| self.news.has_answered(it, since);
        if first > last
            || self.authorities().filter(has_answered).count() >= self.trust.committee().quorum()
        {
            return Some(0);
        }
        let was_asked = |it| has_answered(it) || self.news.has_failed(it);
        (self.sources().iter().all(was_asked)).then_some(last.0 - first.0 + 1)
    }

    fn is_current(&self) -> bool {
        let schedule = self.trust.network().schedule();
        (self.catalog.newest()).is_some_and(|it| system_time() <= schedule.usable_until(it.period))
    }

    fn has_asked_all(&self, want: Want) -> bool {
        self.sources().iter().all(|it| self.was_asked(want, it))
    }

    fn was_asked(&self, want: Want, source: &Endpoint) -> bool {
        self.miss(want, source).is_some()
            || self.failures.get(source) >= Some(&FAILURES_OF_THE_DOWN)
    }

    /// The lists, and the votes that authorities should still have, for which it is searching. The most urgent come
    /// first. The newest list's votes have until the next list.
    pub fn overdue(&self) -> impl Iterator<Item = Want> {
        let counts = |gap: &&Gap| match gap.want {
            Want::VotesOf(list) => {
                gap.want.is_kept(&self.catalog) && Some(list) != self.catalog.newest()
            }
            Want::ParentOf(_) => true,
            Want::Skipped(_) => false,
        };
        (self.gaps.iter().filter(counts).map(|gap| gap.want))
            .filter(|it| !self.is_out_of_reach(*it))
    }

    pub fn note_offer(&mut self, source: &Endpoint, period: Period) {
        self.offered.insert(source.clone(), period);
    }

    /// The latest period whose list may exist. If more authorities than can be liars offer a later one than the clock
    /// allows, it is the clock that is wrong.
    pub fn present(&self) -> Period {
        let mut offers = Vec::from_iter(self.authorities().filter_map(|it| self.offered.get(&it)));
        offers.sort();
        let witnessed = offers.into_iter().nth_back(self.trust.committee().liars());
        (self.latest_by_clock()).max(witnessed.copied().unwrap_or_default())
    }

    /// The period of a signed list that can't exist yet, if the clock is right.
    pub fn ahead_of_clock(&self) -> Option<Period> {
        let held = self.catalog.newest().map(|list| list.period);
        let latest = self.offered.values().copied().chain(held).max();
        latest.filter(|period| *period > self.latest_by_clock())
    }

    fn latest_by_clock(&self) -> Period {
        let schedule = self.trust.network().schedule();
        schedule.round_at(system_time()).next()
    }

    /// A failure says nothing about what a source has, so only denials lengthen the pause. Nothing is ever given up,
    /// since a backup may be put back.
    fn pause(&self, gap: Gap, source: &Endpoint, denials: u32) -> Duration {
        let period = self.trust.network().schedule().length;
        let longest = period * HISTORY_DOCUMENTS as u32;
        let backoff = match gap.lists_left {
            Some(_) => Backoff::new(self.tick, period),
            // Another archive may still be fetching it.
            None if self.named.contains(source) => Backoff::new(self.tick, longest),
            // The network's own servers never fetch what has expired.
            None => Backoff::new(longest, longest),
        };
        (denials.checked_sub(1)).map_or(Duration::ZERO, |more| backoff.after(more).current())
    }

    fn miss(&self, want: Want, source: &Endpoint) -> Option<&Miss> {
        self.searches.get(&want)?.misses.get(source)
    }

    fn authorities(&self) -> impl Iterator<Item = Endpoint> {
        let members = self.trust.committee().holders();
        members.filter_map(|member| member.url.parse().ok())
    }
}

fn fallbacks(trust: &Trust, list: Option<&Document>) -> Vec<Endpoint> {
    let all = trust.network().fallbacks_with(list.map(|it| &**it.body()));
    Vec::from_iter(all.iter().filter_map(|(url, _)| url.parse().ok()))
}

#[cfg(test)]
mod tests;
