//! Whom a download asks next: its guards, and then *witnesses*. Those are the network file's fallbacks and, when too
//! few of those are alive, its authorities.

use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::Endpoint;

use super::crowd::MAX_PAUSE;
use super::{AUTHORITY_WITNESSES, DENIALS_AFTER_A_CALL, Roster, Source, SourceId, SourceState};
use crate::Witnesses;
use crate::caches::FALLBACKS_ENOUGH;

/// A list is published while three authorities lie or are cut off, so a fourth must deny it.
const AUTHORITY_DENIALS: usize = 4;
/// From this many witnesses on, every second request goes to a busy server that was asked before.
const WITNESSES_BEFORE_RETRIES: usize = 3;
/// How often a download asks busy servers again.
const MAX_RETRIES: u32 = 12;
const RETRIES_IN_AN_OUTAGE: u32 = 2;

impl Roster<'_> {
    /// The next source to ask for the update, unless enough have said that there is none.
    pub fn next(&mut self, now: Duration) -> Option<SourceId> {
        // Only denials let witnesses wait for their turns. No later poll would know who failed in this one.
        let is_upset = match self.witnesses().count {
            0 => |it: &Source| it.is_witness() && !it.is_guard && it.has_failed(),
            _ => Source::has_upset,
        };
        if self.count(is_upset) > 0 {
            self.ask_all_witnesses();
        }
        let id = match self.has_unasked_guard() {
            true => self.next_guard()?,
            false if self.witnesses().count == 0 && self.denials() > 0 => return None,
            false => self.next_other()?,
        };
        self.last_sought = now;
        Some(self.mark_asked(id, now))
    }

    /// The next source to ask while a long update is slow to come.
    ///
    /// Those that had nothing are asked again, or a cache that offered a list before there was one
    /// could keep the client reading while the true one came out.
    pub fn next_opinion(
        &mut self,
        held: Option<Period>,
        is_believed: bool,
        now: Duration,
    ) -> Option<SourceId> {
        let had_nothing =
            |source: &Source| matches!(source.state, SourceState::Absent(newest) if newest <= held);
        let id = (self
            .next_guard()
            .or_else(|| self.next_witness(Witnesses::ALL, is_believed)))
        .or_else(|| self.least_recent(|source| had_nothing(source) || source.is_busy()))?;
        self.last_sought = now;
        Some(self.mark_asked(id, now))
    }

    /// The next guard or witness that hasn't been asked, as far as a client ever goes for one list.
    /// That is no authority unless the fallbacks have failed.
    pub fn next_unasked(&mut self, now: Duration) -> Option<SourceId> {
        let id = self.next_guard().or_else(|| {
            // Authorities that were asked in turn with dead fallbacks don't use up the places of the rest.
            let most = Witnesses::ALL.count;
            let has_more = self.asked(Source::is_witness) < most
                || self.asked(Source::is_fallback) < most.min(self.caches.fallbacks.len());
            has_more.then(|| self.next_witness(self.most_witnesses(), true))?
        })?;
        Some(self.mark_asked(id, now))
    }

    /// The guard that [`next`](Self::next) will give.
    pub fn next_guard(&mut self) -> Option<SourceId> {
        self.find(|source| source.is_guard && source.state == SourceState::Unasked)
            .or_else(|| {
                let guard = self.unseen_guards.pop()?;
                Some(self.add_known(&guard, true))
            })
    }

    /// When the last poll began, if some source lacks the list.
    pub fn last_poll(&self) -> Option<Duration> {
        let polled = (self.sources.iter()).filter(|it| it.is_guard || it.is_polled_again);
        let last = polled.filter_map(|it| it.asked_at).max();
        (self.denials() > 0).then(|| last.unwrap_or_default())
    }

    /// Whom to poll when a download has lasted until its next poll: a guard, unless none can be asked anew.
    pub fn next_poll(&mut self, now: Duration) -> Option<SourceId> {
        let id = (self.next_guard())
            .or_else(|| self.least_recent(|it| it.is_guard && it.is_absent()))
            .or_else(|| self.least_recent(|it| it.is_witness() && it.is_absent()))?;
        (self[id].is_polled_again, self.was_denied) = (self[id].is_absent(), true);
        Some(self.mark_asked(id, now))
    }

    /// The guard that has called, unless it is being asked already.
    pub fn handle_call(&mut self, guard: &Endpoint, now: Duration) -> Option<SourceId> {
        self.denials_needed = self.denials_needed.max(DENIALS_AFTER_A_CALL);
        self.unseen_guards.retain(|it| it != guard);
        for source in self.sources.iter_mut().filter(|it| it.is_guard) {
            source.is_outdated = true;
        }
        let id = self.add_known(guard, true);
        self[id].is_polled_again |= self[id].is_absent();
        (self[id].is_absent() || !self[id].was_asked()).then(|| self.mark_asked(id, now))
    }

    /// The next guard whose denial is of a question from before the last call.
    pub fn next_outdated(&mut self, now: Duration) -> Option<SourceId> {
        let id = self.least_recent(|it| it.is_outdated && it.is_absent())?;
        self[id].is_polled_again = true;
        Some(self.mark_asked(id, now))
    }

    /// Whether a call has come since some guard that lacked the list was asked.
    pub fn has_outdated(&self) -> bool {
        self.find(|it| it.is_outdated && it.is_absent()).is_some()
    }

    /// Whether a guard is yet to be asked. A few denials spare the rest, but not beside a guard that did anything else.
    pub fn has_unasked_guard(&self) -> bool {
        let guards = || self.sources.iter().filter(|it| it.is_guard);
        (self.denials() < self.denials_needed || guards().any(Source::has_upset))
            && (!self.unseen_guards.is_empty() || guards().any(|it| !it.was_asked()))
    }

    /// Whether there is another source to ask of the same kind: a guard, or for a fallback a fallback.
    pub fn has_unasked_peer(&self, id: SourceId) -> bool {
        let fallbacks = self.asked(Source::is_fallback);
        self.has_unasked_guard() || !self[id].is_guard && fallbacks < self.caches.fallbacks.len()
    }

    /// Whether the fallbacks would be too few, if those that are late were dead.
    pub fn may_need_authorities(&self) -> bool {
        self.asked(|it| it.is_fallback() && it.state == SourceState::Late) > 0
            && self.may_lack_fallbacks()
    }

    /// Whether the authorities may be left to ask, once the witnesses so far have had their time.
    pub fn defers_authorities(&self) -> bool {
        self.spares_authorities() && self.may_lack_fallbacks()
    }

    fn may_lack_fallbacks(&self) -> bool {
        let may_be_dead = |it: &Source| it.has_failed() || it.state == SourceState::Late;
        !self.has_fallbacks_enough(self.asked(|it| it.is_fallback() && may_be_dead(it)))
    }

    /// A network with hardly any fallbacks is small, and means its authorities to serve clients.
    fn spares_authorities(&self) -> bool {
        self.awaits_witness && self.has_fallbacks_enough(0)
    }

    fn next_other(&mut self) -> Option<SourceId> {
        // Turns are taken, so that neither hints nor a wish to spare the fallbacks hold up the witnesses.
        if !std::mem::take(&mut self.last_was_hint_or_retry) {
            let spares_witnesses = self.asked(Source::is_witness) >= WITNESSES_BEFORE_RETRIES;
            let id = self
                .next_hinted()
                .or_else(|| spares_witnesses.then(|| self.next_retry())?);
            if id.is_some() {
                self.last_was_hint_or_retry = true;
                return id;
            }
        }
        (self
            .next_witness(self.witnesses(), false)
            .or_else(|| self.next_hinted()))
        .or_else(|| self.next_retry())
    }

    /// The next of `witnesses` that hasn't been asked. While the client `is_served`, however slowly,
    /// that is no authority unless the fallbacks have failed.
    fn next_witness(&mut self, witnesses: Witnesses, is_served: bool) -> Option<SourceId> {
        // A crowd's polls silence the fallbacks for seconds, and would do the same to the authorities.
        let may_be_swamped = self.is_poll && self.is_outage();
        let is_dead =
            |it: &Source| it.has_failed() || it.state == SourceState::Late && !may_be_swamped;
        // An outage mustn't send every client to every witness. Only a denial can mean one.
        let is_denied = self.denials() > 0;
        let live = self.asked(|it| it.is_witness() && !it.is_guard && !is_dead(it));
        if is_denied && live >= witnesses.count {
            return None;
        }
        let dead = self.asked(|it| it.is_fallback() && is_dead(it));
        let has_fallbacks_enough = self.has_fallbacks_enough(dead);
        // Each fallback's line draws the retries out, and may be false.
        let is_overloaded = self.retries < MAX_RETRIES
            && (self.last_sought < MAX_PAUSE
                || self.count(|it| it.told_long_line && !it.is_guard) == 0)
            && self.asked(|it| it.is_fallback() && it.has_refused()) > 0;
        let has_authorities_enough = match is_denied {
            true => self.asked(|it| it.is_authority() && !is_dead(it)) >= AUTHORITY_DENIALS,
            false => self.asked(|it| it.is_authority() && it.is_busy()) >= AUTHORITY_WITNESSES,
        };
        let (fallbacks, authorities) = (&self.caches.fallbacks, &self.caches.authorities);
        let tables: &[_] = if has_authorities_enough
            || self.spares_authorities()
            || has_fallbacks_enough && (is_denied || may_be_swamped || is_overloaded || is_served)
        {
            &[fallbacks]
        } else if !has_fallbacks_enough
            && dead > FALLBACKS_ENOUGH + self.asked(Source::is_authority)
        {
            // The two kinds now take turns, as any number more may be dead.
            &[authorities, fallbacks]
        } else {
            &[fallbacks, authorities]
        };
        // Until someone denies the list any witness will do, once those whose turn it is have been asked.
        let unasked = fallbacks.len().saturating_sub(witnesses.skip + live + dead);
        let skip = witnesses.skip * usize::from(is_denied || unasked > 0);
        let mut passed = Vec::new();
        let witness = loop {
            let is_new = |server: &Endpoint| !passed.contains(server);
            let mut draws = tables.iter();
            let witness = draws.find_map(|it| self.guards.witness(it, &mut self.rng, is_new))?;
            let asked = self.find(|it| it.server.endpoint == witness && it.was_asked());
            if asked.is_none() && passed.len() >= skip {
                break witness;
            }
            passed.push(witness);
        };
        Some(self.add_known(&witness, false))
    }

    /// A few fallbacks among many `dead` ones may all be liars, and mustn't have the last word.
    fn has_fallbacks_enough(&self, dead: usize) -> bool {
        self.caches.fallbacks.len() >= dead + FALLBACKS_ENOUGH
            && 2 * dead <= self.asked(Source::is_fallback)
    }

    fn next_retry(&mut self) -> Option<SourceId> {
        // Once a witness has said that there is no list, busy servers aren't worth waiting for.
        let is_witnessed = self.asked(|it| it.is_witness() && it.is_absent()) > 0;
        let most = match is_witnessed {
            true if self.asks_all_witnesses() => RETRIES_IN_AN_OUTAGE,
            true => 0,
            false => MAX_RETRIES,
        };
        // Or the retries could all go to true refusals, and a forger of the rest would keep the list away.
        let is_owed = |it: &Source| it.is_owed_stream() && it.was_refused_by_datagram;
        let is_allowed = |it: &Source| self.retries < most || !is_witnessed && is_owed(it);
        let id = self.least_recent(|it| it.has_refused() && is_allowed(it))?;
        self.retries += 1;
        Some(id)
    }

    /// The next source that has come to nothing, and has spoken only by datagram.
    pub fn next_to_stream(&mut self, now: Duration) -> Option<SourceId> {
        let is_spent = |it: &Source| it.may_be_swamped() || it.state == SourceState::Late;
        let id = self.least_recent(|it| it.is_owed_stream() && is_spent(it))?;
        Some(self.mark_asked(id, now))
    }

    /// The next cache that may have room by now, unless it `is_known` to have none.
    pub fn next_to_go_back_to(
        &mut self,
        is_known: impl Fn(SourceId) -> bool,
        now: Duration,
    ) -> Option<SourceId> {
        let may_have_room = |id: &SourceId| {
            let it = &self[*id];
            // Refusals have their retries first.
            (it.may_be_swamped()
                && (!it.has_refused() || self.retries >= MAX_RETRIES && self.long_lines() > 0))
                && (it.was_asked() && !it.is_authority() && !is_known(*id))
        };
        let id = (self.ids().filter(may_have_room)).min_by_key(|it| self[*it].asked_at)?;
        Some(self.mark_asked(id, now))
    }

    fn least_recent(&self, allowed: impl Fn(&Source) -> bool) -> Option<SourceId> {
        let allowed = (0..self.sources.len()).filter(|&index| allowed(&self.sources[index]));
        allowed
            .min_by_key(|&index| self.sources[index].asked_at)
            .map(SourceId)
    }
}
