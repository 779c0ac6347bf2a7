//! Caches that a server recommends. Only a client that has no list to draw guards from may show itself to them.

use lanternway_net::Endpoint;
use lanternway_net::seal::Hint;

use super::source::Role;
use super::{HINTS_FOLLOWED, MAX_SEEN_BY, Roster, Source, SourceId, SourceState};

/// How many hinted caches are asked for an outline, in place of a server that is busy or stale.
const MAX_HINTS_ASKED: usize = 3;

impl Roster<'_> {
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
        // Witnesses that failed or lack the list don't use up the places of hinted caches, or the snapshot would have to
        // come from the authorities. The others do, also a hinted one that has since been asked as a witness.
        let hinted = self.ids().filter_map(|it| self.guide(it)).count();
        let is_sound = |it: &Source| {
            it.had_line || matches!(it.state, SourceState::Asked | SourceState::Offered)
        };
        let places = MAX_SEEN_BY.saturating_sub(self.count(is_sound));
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

    pub(super) fn next_hinted(&mut self) -> Option<SourceId> {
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
}
