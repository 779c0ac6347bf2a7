//! The servers that one download has shown itself to, what each said, and whom it asks next.
//!
//! In order: the guards; then *witnesses*, which are the network file's fallbacks and, when none
//! of those is merely busy, its authorities. A client that has no list to draw guards from may
//! also follow hints. What a hinted cache says counts for nothing as evidence, since whoever gave
//! the hint chose it. Nor does the word of a server that has introduced its key, since the path may have.

mod source;

use std::collections::HashSet;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use lanternway_format::{Introduction, Period};
use lanternway_net::Endpoint;
use lanternway_net::seal::Hint;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::source::Role;
pub(super) use self::source::{Source, SourceState};
use crate::{Caches, Guards, Job, Server, Watches, Witnesses};

/// How many servers may see a cold client while nothing fails.
pub const MAX_SEEN_BY: usize = 12;
/// How many of an outline's hints are followed. The rest of `MAX_SEEN_BY` is for witnesses.
pub(super) const HINTS_FOLLOWED: usize = 8;
/// A network with this many fallbacks has witnesses enough, and an outage spares its authorities.
const FALLBACKS_ENOUGH: usize = 3;
/// With only some witnesses to ask, this many guards are heard first, in case one merely lags.
const GUARDS_BEFORE_WITNESSES: usize = 2;
/// After a call this many guards are heard, or two liars could take all the turns.
const DENIALS_AFTER_A_CALL: usize = 3;
/// Of this many authorities one is honest, so no more need say it.
pub(super) const AUTHORITY_WITNESSES: usize = 3;
/// A list is published while three authorities lie or are cut off, so a fourth must deny it.
const AUTHORITY_DENIALS: usize = 4;
/// How many hinted caches are asked for an outline, in place of a server that is busy or stale.
const MAX_HINTS_ASKED: usize = 3;
/// From this many witnesses on, every second request goes to a busy server that was asked before.
const WITNESSES_BEFORE_RETRIES: usize = 3;
/// How often a download asks busy servers again.
const MAX_RETRIES: u32 = 12;
const RETRIES_IN_AN_OUTAGE: u32 = 2;
/// Caches keep deltas from this far back. A client that is further behind starts as a cold one does.
const MAX_WARM_PERIODS: u64 = 168;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SourceId(usize);

pub(super) struct Roster<'a> {
    pub guards: &'a mut Guards,
    pub rng: SmallRng,
    caches: &'a Caches,
    sources: Vec<Source>,
    /// The guards that haven't seen the client yet, the next one last.
    unseen_guards: Vec<Endpoint>,
    hints: Vec<(Hint, SourceId)>,
    follows_hints: bool,
    witnesses: Witnesses,
    /// Whether it is one of a running client's polls, which began with only a few witnesses.
    is_poll: bool,
    /// How many guards' denials end the asking of guards.
    denials_needed: usize,
    /// Whether the last poll heard that the list is late.
    pub was_denied: bool,
    last_was_hint_or_retry: bool,
    retries: u32,
}

impl<'a> Roster<'a> {
    pub fn new(job: &Job<'a>, guards: &'a mut Guards) -> Self {
        let mut rng = SmallRng::seed_from_u64(job.seed);
        if let Some(newest) = job.newest.filter(|_| !job.caches.is_one_server()) {
            guards.limit_lifetimes(newest, job.present);
        }
        let mut unseen_guards = guards.active(job.caches, job.newest, &mut rng);
        unseen_guards.reverse();
        let caller = job.watches.and_then(Watches::caller);
        unseen_guards.sort_by_key(|guard| Some(guard) == caller.as_ref());
        Self {
            guards,
            rng,
            caches: job.caches,
            sources: Vec::new(),
            unseen_guards,
            hints: Vec::new(),
            // Otherwise a guard could show a running client to other caches whenever it liked.
            follows_hints: job
                .base
                .is_none_or(|base| job.wanted.0.saturating_sub(base.0) > MAX_WARM_PERIODS),
            witnesses: job.witnesses,
            is_poll: job.witnesses != Witnesses::ALL,
            denials_needed: match job.witnesses {
                Witnesses::ALL => Guards::ACTIVE,
                _ if caller.is_some() => DENIALS_AFTER_A_CALL,
                Witnesses {
                    skip: 0,
                    count: 1..,
                } => GUARDS_BEFORE_WITNESSES,
                _ => 1,
            },
            was_denied: job.watches.is_some_and(Watches::was_denied),
            last_was_hint_or_retry: false,
            retries: 0,
        }
    }

    /// The next source to ask for the update, unless enough have said that there is none.
    pub fn next(&mut self, now: Duration) -> Option<SourceId> {
        // Only denials let witnesses wait for their turns. No later poll would know who failed in this one.
        let is_upset = match self.witnesses.count {
            0 => |it: &Source| it.is_witness() && !it.is_guard && it.has_failed(),
            _ => Source::has_upset,
        };
        if self.count(is_upset) > 0 {
            self.ask_all_witnesses();
        }
        let id = match self.has_unasked_guard() {
            true => self.next_guard()?,
            false if self.witnesses.count == 0 && self.denials() > 0 => return None,
            false => self.next_other()?,
        };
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
            has_more.then(|| self.next_witness(Witnesses::ALL, true))?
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
        let id = self.add_known(guard, true);
        self[id].is_polled_again |= self[id].is_absent();
        (self[id].is_absent() || !self[id].was_asked()).then(|| self.mark_asked(id, now))
    }

    pub fn ask_all_witnesses(&mut self) {
        (self.witnesses, self.denials_needed) = (Witnesses::ALL, Guards::ACTIVE);
    }

    pub fn asks_all_witnesses(&self) -> bool {
        self.witnesses == Witnesses::ALL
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

    /// Keeps the hints of a server that was busy or stale, to ask those caches in its place.
    pub fn keep_hints(&mut self, from: SourceId, hints: &[Hint]) {
        if self.follows_hints && self.guide(from).is_none() {
            self.hints
                .extend(hints.iter().take(2).map(|hint| (*hint, from)));
        }
    }

    /// The cache that `from` hints at, if it has seen the client already or may yet.
    pub fn follow_hint(&mut self, from: SourceId, hint: &Hint) -> Option<SourceId> {
        let server = self.caches.admit(hint).filter(|_| self.follows_hints)?;
        if let Some(known) = self.find(|source| source.server.endpoint == server.endpoint) {
            return Some(known);
        }
        // No hint replaces a key or a second address that the client knows by itself.
        let server = match self.is_own_choice(&server.endpoint) {
            true => self.caches.describe(&server.endpoint),
            false => server,
        };
        let role = Role::HintedBy(self.guide(from).unwrap_or(from));
        // Witnesses that failed don't use up the places of hinted caches, or the snapshot would have to
        // come from the authorities.
        let hinted = self.ids().filter_map(|it| self.guide(it)).count();
        let places = MAX_SEEN_BY.saturating_sub(self.count(|it| it.had_line));
        (hinted < HINTS_FOLLOWED.min(places) || self.sources.len() < MAX_SEEN_BY)
            .then(|| self.add(server, role, false))
    }

    /// Whether the client would ask this server without any hint.
    pub fn is_own_choice(&self, server: &Endpoint) -> bool {
        let is_guard = |source: &Source| source.is_guard && source.server.endpoint == *server;
        self.caches.is_witness(server)
            || self.unseen_guards.contains(server)
            || self.sources.iter().any(is_guard)
    }

    /// Who began the chain of hints that led to this source, if one did.
    pub fn guide(&self, id: SourceId) -> Option<SourceId> {
        match self[id].role {
            Role::HintedBy(guide) => Some(guide),
            _ => None,
        }
    }

    /// Whether a running client has heard that the list is late. All others then poll for it too.
    pub fn is_outage(&self) -> bool {
        self.was_denied || self.is_poll && self.denials() > 0
    }

    /// How many sources of the client's own choice lack the wanted list.
    pub fn denials(&self) -> usize {
        self.count(|it| it.is_absent() || it.is_polled_again && it.state != SourceState::Offered)
    }

    /// Whether independent sources agree that `held` is the newest. A server that the user has named is taken at its word.
    pub fn corroborates(&self, held: Option<Period>) -> bool {
        let needed = if self.caches.is_one_server() { 1 } else { 2 };
        self.count(|it| it.is_witness() && it.is_absent()) > 0
            && self.count(|it| it.state == SourceState::Absent(held)) >= needed
    }

    /// How many servers of the client's own choice are such, each once whatever its addresses.
    pub fn count(&self, is_such: impl Fn(&Source) -> bool) -> usize {
        let such = self.independent().filter(|it| is_such(it));
        let names = such.map(|it| self.caches.name_of(&it.server.endpoint));
        HashSet::<_>::from_iter(names).len()
    }

    /// The same, of these sources.
    pub fn count_among(&self, sources: impl Iterator<Item = SourceId>) -> usize {
        let own = sources.filter(|it| self[*it].is_independent());
        let names = own.map(|it| self.caches.name_of(&self[it].server.endpoint));
        HashSet::<_>::from_iter(names).len()
    }

    pub fn ids(&self) -> impl Iterator<Item = SourceId> + use<> {
        (0..self.sources.len()).map(SourceId)
    }

    /// Notes the key of a witness's introduction, if that is good. Returns its period if only that is wrong.
    pub fn handle_introduction(
        &mut self,
        id: SourceId,
        bytes: &[u8],
        now: Period,
    ) -> Option<Period> {
        let (caches, source) = (self.caches, &mut self[id]);
        source.is_witness().then_some(())?;
        let introduction = Introduction::parse(bytes)?;
        let key = caches.introduced_key(&source.server.endpoint, &introduction)?;
        if !introduction.is_recent(now) {
            return Some(introduction.period());
        }
        source.role = Role::Introduced(key);
        None
    }

    /// Moves a source that can't read its key to the one that it has introduced, or else to the network
    /// file's. That is none only if a new client would ask it in plain text. Returns whether it has moved.
    pub fn take_other_key(&mut self, id: SourceId) -> bool {
        let key = match self[id].role {
            Role::Introduced(key) => Some(key),
            _ => self.caches.file_key(&self[id].server.endpoint),
        };
        let is_keyless = || (self.caches).is_keyless_without_list(&self[id].server.endpoint);
        let is_other = (key.is_some() || is_keyless()) && key != self[id].server.key;
        if is_other {
            (self[id].server.key, self[id].uses_other_key) = (key, true);
        }
        is_other
    }

    /// After a download that ran out of time, the next must not begin with the same dead witnesses.
    pub fn forget_failed_witnesses(&mut self) {
        for source in self.sources.iter().filter(|it| it.has_failed()) {
            self.guards.forget_witness(&source.server.endpoint);
        }
    }

    /// How many witnesses have failed, or had another answer in their place.
    pub fn failed_witnesses(&self) -> usize {
        let replaced = self.sources.iter().filter(|it| it.is_introduced());
        self.count(|it| it.is_witness() && it.has_failed()) + replaced.count()
    }

    /// How many sources of the client's own choice have let their time pass, or have failed.
    pub fn silent(&self) -> usize {
        let is_silent = |it: &&Source| matches!(it.state, SourceState::Late | SourceState::Failed);
        self.independent().filter(is_silent).count()
    }

    /// Whether no more witnesses are asked about an update that keeps its times. When the queues are
    /// long they are for every client, and all would end up at the authorities.
    pub fn has_heard_enough(&self, vouchers: impl Iterator<Item = SourceId>) -> bool {
        let witnesses = vouchers.filter(|source| self[*source].is_witness());
        // Otherwise liars could use up the places, and the last of them keep the client.
        let blameless = self.sources.iter().filter(|it| !it.has_erred);
        witnesses.count() > AUTHORITY_WITNESSES || blameless.count() >= MAX_SEEN_BY
    }

    /// The sources that the client chose by itself.
    pub fn independent(&self) -> impl Iterator<Item = &Source> {
        self.sources.iter().filter(|source| source.is_independent())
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
            .next_witness(self.witnesses, false)
            .or_else(|| self.next_hinted()))
        .or_else(|| self.next_retry())
    }

    /// Whether the fallbacks would be too few, if those that are late were dead.
    pub fn may_need_authorities(&self) -> bool {
        let late = self.asked(|it| it.is_fallback() && it.state == SourceState::Late);
        let failed = self.asked(|it| it.is_fallback() && it.has_failed());
        late > 0 && !self.has_fallbacks_enough(failed + late)
    }

    /// A few fallbacks among many `dead` ones may all be liars, and mustn't have the last word.
    fn has_fallbacks_enough(&self, dead: usize) -> bool {
        self.caches.fallbacks.len() >= dead + FALLBACKS_ENOUGH
            && 2 * dead <= self.asked(Source::is_fallback)
    }

    fn asked(&self, is_such: impl Fn(&Source) -> bool) -> usize {
        (self
            .sources
            .iter()
            .filter(|it| it.was_asked() && is_such(it)))
        .count()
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
        let is_overloaded =
            self.retries < MAX_RETRIES && self.asked(|it| it.is_fallback() && it.has_refused()) > 0;
        let has_authorities_enough = match is_denied {
            true => self.asked(|it| it.is_authority() && !is_dead(it)) >= AUTHORITY_DENIALS,
            false => self.asked(|it| it.is_authority() && it.is_busy()) >= AUTHORITY_WITNESSES,
        };
        let (fallbacks, authorities) = (&self.caches.fallbacks, &self.caches.authorities);
        let tables: &[_] = if has_authorities_enough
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

    fn next_hinted(&mut self) -> Option<SourceId> {
        while self.asked(|it| matches!(it.role, Role::HintedBy(_))) < MAX_HINTS_ASKED {
            let (hint, from) = self.hints.pop()?;
            // A guard or a witness is asked in its own turn, when its word counts.
            if self.is_own_choice(&hint.address.into()) {
                continue;
            }
            let hinted = self.follow_hint(from, &hint);
            if hinted.is_some_and(|id| self[id].state == SourceState::Unasked) {
                return hinted;
            }
        }
        None
    }

    fn next_retry(&mut self) -> Option<SourceId> {
        // Once a witness has said that there is no list, busy servers aren't worth waiting for.
        let is_witnessed = self.asked(|it| it.is_witness() && it.is_absent()) > 0;
        let most = match is_witnessed {
            true if self.witnesses == Witnesses::ALL => RETRIES_IN_AN_OUTAGE,
            true => 0,
            false => MAX_RETRIES,
        };
        let id = self
            .least_recent(Source::has_refused)
            .filter(|_| self.retries < most)?;
        self.retries += 1;
        Some(id)
    }

    fn least_recent(&self, allowed: impl Fn(&Source) -> bool) -> Option<SourceId> {
        let allowed = (0..self.sources.len()).filter(|&index| allowed(&self.sources[index]));
        allowed
            .min_by_key(|&index| self.sources[index].asked_at)
            .map(SourceId)
    }

    pub fn mark_asked(&mut self, id: SourceId, now: Duration) -> SourceId {
        (self[id].state, self[id].asked_at) = (SourceState::Asked, Some(now));
        id
    }

    fn find(&self, wanted: impl Fn(&Source) -> bool) -> Option<SourceId> {
        self.sources.iter().position(wanted).map(SourceId)
    }

    /// Adds a server of the list or the network file. If it was hinted at, it is now known better.
    fn add_known(&mut self, endpoint: &Endpoint, is_guard: bool) -> SourceId {
        let role = match (
            self.caches.fallbacks.get(endpoint),
            self.caches.authorities.get(endpoint),
        ) {
            (Some(_), _) => Role::Fallback,
            (_, Some(_)) => Role::Authority,
            _ => Role::Listed,
        };
        let server = self.caches.describe(endpoint);
        let Some(id) = self.find(|source| source.server.endpoint == *endpoint) else {
            return self.add(server, role, is_guard);
        };
        (self[id].server, self[id].role, self[id].is_guard) = (server, role, is_guard);
        id
    }

    fn add(&mut self, server: Server, role: Role, is_guard: bool) -> SourceId {
        let (state, asked_at) = (SourceState::Unasked, None);
        self.sources.push(Source {
            server,
            state,
            is_guard,
            had_line: false,
            has_erred: false,
            sealed_a_lie: false,
            uses_other_key: false,
            lacks_maps: false,
            was_streamed: false,
            is_polled_again: false,
            role,
            asked_at,
        });
        SourceId(self.sources.len() - 1)
    }
}

impl Index<SourceId> for Roster<'_> {
    type Output = Source;

    fn index(&self, id: SourceId) -> &Source {
        &self.sources[id.0]
    }
}

impl IndexMut<SourceId> for Roster<'_> {
    fn index_mut(&mut self, id: SourceId) -> &mut Source {
        &mut self.sources[id.0]
    }
}
