//! The few relays that a client's paths start at.
//!
//! Each new first hop is another chance for an attacker to be the one who sees the client's
//! address. So a guard that stops running keeps its place, and is used again when it is back.
//!
//! All of a client's guards are drawn and stored before any is needed. A guard learns nothing until
//! a path starts there, and a client that is cut off from the first few can't be made to draw others,
//! however often it restarts.
//!
//! A map has no ids, so there a guard is the relay at its address, and its key proof must show its id. Until
//! that is known, the relay must have held the address since the guard was drawn. A guard is never
//! followed by its place in a delta: a cache chooses which old entry becomes which new one.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{Fingerprint, LeanBody, LeanDocument, Period};
use serde::{Deserialize, Serialize};

/// How many guards are in ordinary use. The rest are spares.
pub(crate) const FIRST_GUARDS: usize = 3;
/// However many fail, no more than this are tried within a guard's lifetime.
pub(crate) const MAX_TRIED: usize = 16;

/// How an alias starts. The rest is random.
pub(crate) const ALIAS: &[u8; 10] = b"by address";

/// In the order in which they were drawn, which is the order in which they are used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathGuards(pub Vec<Guard>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Guard {
    /// Its own, or an alias if it was drawn from a map.
    pub id: Fingerprint,
    /// The period of the list that it leaves with.
    pub until: u64,
    /// Where it was last listed, if that is known. It is stored in a file of its own.
    #[serde(skip)]
    pub addresses: Arc<[SocketAddr]>,
    /// For an alias, the period of the list that it was drawn from. That has a file of its own too.
    #[serde(skip)]
    pub drawn_in: Option<Period>,
}

/// Whether this only names a guard within one client.
pub(crate) fn is_alias(name: Fingerprint) -> bool {
    name.0.starts_with(ALIAS)
}

/// Where guards were last listed.
pub(crate) type Addresses = Vec<(Fingerprint, Arc<[SocketAddr]>)>;

/// When aliases were drawn.
pub(crate) type Periods = Vec<(Fingerprint, Period)>;

impl PathGuards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each guard's id or alias.
    pub fn names(&self) -> impl Iterator<Item = Fingerprint> {
        self.0.iter().map(|guard| guard.id)
    }

    pub fn addresses(&self) -> Addresses {
        let known = self.0.iter().filter(|guard| !guard.addresses.is_empty());
        (known.map(|guard| (guard.id, guard.addresses.clone()))).collect()
    }

    /// Takes back what [`addresses`](Self::addresses) gave, for the guards that have none.
    pub fn recall(&mut self, known: Addresses) {
        for (id, addresses) in known {
            let lacks_them = |guard: &&mut Guard| guard.id == id && guard.addresses.is_empty();
            if let Some(guard) = self.0.iter_mut().find(lacks_them) {
                guard.addresses = addresses;
            }
        }
    }

    pub fn periods(&self) -> Periods {
        Vec::from_iter(self.0.iter().filter_map(|it| Some((it.id, it.drawn_in?))))
    }

    /// Takes back what [`periods`](Self::periods) gave. Of two periods, the earlier lets fewer relays pass.
    pub fn recall_periods(&mut self, known: Periods) {
        for (id, period) in known {
            if let Some(guard) = self.0.iter_mut().find(|guard| guard.id == id) {
                guard.drawn_in = Some(guard.drawn_in.map_or(period, |own| own.min(period)));
            }
        }
    }

    /// Counts the aliases that have no period as drawn from this list. Release 0.5 stored none, and could draw a
    /// relay that had only just come, so such a one gets the period on its word.
    pub fn date(&mut self, list: &LeanDocument) {
        let is_undated = |guard: &&mut Guard| is_alias(guard.id) && guard.drawn_in.is_none();
        for guard in self.0.iter_mut().filter(is_undated) {
            let held = |address: &SocketAddr| list.entries().first_held(*address, list.period());
            guard.drawn_in = guard
                .addresses
                .first()
                .and_then(held)
                .or(Some(list.period()));
        }
    }

    /// Takes the addresses that another client has changed, since it may have seen a later list.
    pub fn take_moves(&mut self, before: &Self, after: &Self) {
        let known = before.addresses();
        let moves = after.addresses().into_iter();
        for (id, addresses) in moves.filter(|it| !known.contains(it)) {
            if let Some(guard) = self.0.iter_mut().find(|guard| guard.id == id) {
                guard.addresses = addresses;
            }
        }
    }

    /// Notes where a whole list has the guards whose addresses aren't stored, as those of release 0.3 aren't.
    pub fn locate(&mut self, list: &LeanBody) {
        for guard in self.0.iter_mut().filter(|it| it.addresses.is_empty()) {
            guard.addresses = (list.find(guard.id).iter().flat_map(|it| it.addresses())).collect();
        }
    }
}
