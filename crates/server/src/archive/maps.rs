//! Which documents are served as maps, and the building of those replies.
//!
//! The signed header decides, so every server answers alike. A network that proves no keys builds nothing here.

use std::collections::BTreeMap;

use lanternway_format::{Document, Period, STALE_PERIODS, UnverifiedLean, parts::FalseParts};

use super::DOCUMENTS_IN_MEMORY;
use super::{Archive, Form, Item};

/// No list is usable that is more periods behind the newest.
const MAX_AGE: u64 = DOCUMENTS_IN_MEMORY as u64 + STALE_PERIODS as u64;

/// The periods whose maps are served, each with its map while that is in memory.
#[derive(Default)]
pub(super) struct Maps(pub BTreeMap<Period, Option<UnverifiedLean>>);

impl Maps {
    /// Notes a new document. An older one's snapshot is served for as long as its list is usable.
    pub(super) fn add(&mut self, document: &Document) {
        if document.body().proves_keys() {
            self.0.entry(document.period()).or_default();
        }
        self.0.retain(|period, map| {
            let age = document.period().since(*period);
            map.take_if(|_| age >= DOCUMENTS_IN_MEMORY as u64);
            age <= MAX_AGE
        });
    }

    pub(super) fn remove(&mut self, period: Period) {
        self.0.remove(&period);
    }

    pub(super) fn has(&self, period: Period) -> bool {
        self.0.contains_key(&period)
    }
}

impl Form {
    /// The map's counterpart of a client's delta or snapshot.
    pub(super) fn of_map(self) -> Self {
        match self {
            Self::Steps(base, _) => Self::Steps(base, lanternway_format::Form::Map),
            _ => (self.clients_base()).map_or(Self::MapSnapshot, Self::MapDeltaFrom),
        }
    }
}

impl Archive {
    /// A start keeps only the newest documents in memory, though downloads of older maps may be under way.
    pub(super) fn note_older_maps(&self) {
        let newest = self.newest().map_or(Period(0), |it| it.period());
        let is_usable = |it: &Period| newest.since(*it) <= MAX_AGE && !self.is_in_memory(*it);
        for period in self.periods().into_iter().filter(is_usable) {
            let stored = self.shared.disk.read(period);
            if let Ok(Ok(document)) = stored.map(|it| self.trust().verify(it)) {
                self.shared.index().maps.add(&document);
            }
        }
    }

    /// Checks the `parts` line of a document that it holds. Blocks, unless making its map has shown that line to be true.
    pub fn check_parts(&self, document: &Document) -> Result<(), FalseParts> {
        match self.shared.built_map(document.period()) {
            Some(map) if map.digest() == document.digest() => Ok(()),
            _ => document.lean_body().check_parts(),
        }
    }

    /// An older document is taken to be like the newest, until it is read.
    pub(crate) fn has_map(&self, period: Period) -> bool {
        let newest = self.newest_period().unwrap_or_default();
        let is_noted = newest.since(period) <= MAX_AGE;
        (self.shared.index().maps).has(if is_noted { period } else { newest })
    }

    /// What is sent in place of a list's delta or snapshot to a client that asked for this form.
    pub(crate) fn in_form(&self, item: Item, asked: lanternway_format::Form) -> Item {
        let form = match asked {
            lanternway_format::Form::List => item.form,
            _ if self.has_map(item.target) => item.form.of_map(),
            // The client lacks the keys that a list's delta builds on.
            _ => Form::Snapshot,
        };
        Item { form, ..item }
    }
}
