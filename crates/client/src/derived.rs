//! What choosing paths derives from a list. Each takes milliseconds to make, so it is made once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use lanternway_format::parts::Map;
use lanternway_format::{DocumentId, Hash256, LeanDocument};

use crate::lottery::Lottery;

/// The list in use, and the next.
const LISTS_KEPT: usize = 2;

pub(crate) struct Derived {
    /// That of a whole list whose relays prove their keys.
    pub map: Option<Map>,
    /// Made for the first path.
    pub lottery: OnceLock<Lottery>,
    keys_root: OnceLock<Option<Hash256>>,
}

impl Derived {
    /// What the key proofs of this list are checked against. `None` if its `parts` line is false.
    pub fn keys_root(&self, list: &LeanDocument) -> Option<Hash256> {
        *self.keys_root.get_or_init(|| match list.map() {
            Some(held) => Some(held.keys_root()),
            None => list.body().committed_keys_root(self.map.as_ref()?),
        })
    }
}

#[derive(Default)]
pub(crate) struct Derivations(Mutex<VecDeque<(DocumentId, Arc<Derived>)>>);

impl Derivations {
    pub fn of(&self, list: &LeanDocument) -> Arc<Derived> {
        let kept = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, derived)) = kept().iter().find(|(id, _)| *id == list.id()) {
            return derived.clone();
        }
        let needs_map = list.map().is_none() && list.body().proves_keys();
        let derived = Arc::new(Derived {
            map: needs_map.then(|| Map::of(list.body())),
            lottery: OnceLock::new(),
            keys_root: OnceLock::new(),
        });
        let mut kept = kept();
        kept.push_front((list.id(), derived.clone()));
        kept.truncate(LISTS_KEPT);
        derived
    }
}
