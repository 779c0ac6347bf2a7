//! The servers that one download has shown itself to, what each said, and whom it asks next.
//!
//! Only the word of a server that the client chose counts as evidence. Whoever gave a hint chose the hinted cache,
//! and the path may have chosen one that has introduced its key.

mod crowd;
mod hints;
mod order;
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
use crate::{Caches, Guards, Job, Server, Watches, Witnesses, pace};

/// How many servers may see a cold client while nothing fails.
pub const MAX_SEEN_BY: usize = 12;
/// How many of an outline's hints are followed. The rest of `MAX_SEEN_BY` is for witnesses.
pub(super) const HINTS_FOLLOWED: usize = 8;
/// With only some witnesses to ask, this many guards are heard first, in case one merely lags.
const GUARDS_BEFORE_WITNESSES: usize = 2;
/// After a call this many guards are heard, or two liars could take all the turns.
const DENIALS_AFTER_A_CALL: usize = 3;
/// Of this many authorities one is honest, so no more need say it.
pub(super) const AUTHORITY_WITNESSES: usize = 3;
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
    /// Those whose turn it is.
    witnesses: Witnesses,
    /// Whether something has happened that calls for all of them.
    wants_all_witnesses: bool,
    /// Whether they can't answer a crowd that asks more than those, and the client's turns at them have begun.
    takes_turns: bool,
    /// Whether it is one of a running client's polls, which began with only a few witnesses.
    is_poll: bool,
    /// How many guards' denials end the asking of guards.
    denials_needed: usize,
    /// Whether the last poll heard that the list is late.
    pub was_denied: bool,
    /// Whether a crowded witness may yet serve the client, so that no further authority is asked.
    pub awaits_witness: bool,
    last_was_hint_or_retry: bool,
    retries: u32,
    /// When the search last went on to another source. Polls and calls keep their own time.
    last_sought: Duration,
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
        let is_poll = job.witnesses != Witnesses::ALL;
        let was_denied = job.watches.is_some_and(Watches::was_denied);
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
            wants_all_witnesses: false,
            takes_turns: is_poll
                && (job.witnesses.count > 0 || was_denied)
                && pace::scarce_witnesses(job.caches, job.time_to_top).is_some(),
            is_poll,
            denials_needed: match job.witnesses {
                Witnesses::ALL => Guards::ACTIVE,
                _ if caller.is_some() => DENIALS_AFTER_A_CALL,
                Witnesses {
                    skip: 0,
                    count: 1..,
                } => GUARDS_BEFORE_WITNESSES,
                _ => 1,
            },
            was_denied,
            awaits_witness: false,
            last_was_hint_or_retry: false,
            retries: 0,
            last_sought: Duration::ZERO,
        }
    }

    pub fn ask_all_witnesses(&mut self) {
        (self.wants_all_witnesses, self.denials_needed) = (true, Guards::ACTIVE);
    }

    fn witnesses(&self) -> Witnesses {
        match self.wants_all_witnesses {
            true => self.most_witnesses(),
            false => self.witnesses,
        }
    }

    /// In an outage every client meets the same lines and silences. If that sent each to more witnesses, scarce ones
    /// would answer nobody. But a client whose guards mostly fail, lie or are swamped needs them for more than a check.
    fn most_witnesses(&self) -> Witnesses {
        let has_room = |it: &Source| it.is_guard && it.denies() && !it.had_line;
        // A guard is late whenever datagrams don't pass.
        let is_bad = |it: &Source| {
            it.is_guard && it.has_upset() && (it.had_line || it.state != SourceState::Late)
        };
        match self.takes_turns && self.count(has_room) > self.count(is_bad) {
            // No later poll would know who failed, so this one must find out whether most have.
            true => Witnesses {
                count: (self.witnesses.count + self.failed_witnesses()).min(Witnesses::ALL.count),
                ..self.witnesses
            },
            false => Witnesses::ALL,
        }
    }

    pub fn asks_all_witnesses(&self) -> bool {
        self.witnesses() == Witnesses::ALL
    }

    /// Whether a running client has heard that the list is late. All others then poll for it too.
    pub fn is_outage(&self) -> bool {
        self.was_denied || self.is_poll && self.denials() > 0
    }

    /// How many sources of the client's own choice lack the wanted list.
    pub fn denials(&self) -> usize {
        self.count(Source::denies)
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

    /// Whether one more server would exceed the bound, though none of those has failed.
    pub fn is_full(&self) -> bool {
        self.sources.iter().filter(|it| !it.has_failed()).count() >= MAX_SEEN_BY
    }

    /// The sources that the client chose by itself.
    pub fn independent(&self) -> impl Iterator<Item = &Source> {
        self.sources.iter().filter(|source| source.is_independent())
    }

    fn asked(&self, is_such: impl Fn(&Source) -> bool) -> usize {
        (self
            .sources
            .iter()
            .filter(|it| it.was_asked() && is_such(it)))
        .count()
    }

    pub fn mark_asked(&mut self, id: SourceId, now: Duration) -> SourceId {
        (self[id].state, self[id].asked_at) = (SourceState::Asked, Some(now));
        self[id].is_outdated = false;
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
            puts_off: false,
            has_offered_place: false,
            told_long_line: false,
            streamed_at: Duration::ZERO,
            has_erred: false,
            sealed_a_lie: false,
            uses_other_key: false,
            gives_no_delta: false,
            broke_delta_off: false,
            was_refused_by_datagram: false,
            was_streamed: false,
            is_polled_again: false,
            is_outdated: false,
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
