//! What choosing paths derives from a list. Each takes milliseconds to make, so it is made once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use lanternway_format::{DocumentId, LeanDocument};

use crate::lottery::Lottery;

/// The list in use, and the next.
const LISTS_KEPT: usize = 2;

#[derive(Clone)]
pub(crate) struct Derived {
    /// That of a whole list whose relays prove their keys.
    pub map: Option<LeanDocument>,
    pub lottery: Arc<OnceLock<Lottery>>,
}

#[derive(Default)]
pub(crate) struct Derivations(Mutex<VecDeque<(DocumentId, Derived)>>);

impl Derivations {
    pub fn of(&self, list: &LeanDocument) -> Derived {
        let kept = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, derived)) = kept().iter().find(|(id, _)| *id == list.id()) {
            return derived.clone();
        }
        let derived = Derived {
            map: (list.map().is_none() && list.body().proves_keys())
                .then(|| list.to_map())
                .flatten(),
            lottery: Arc::default(),
        };
        let mut kept = kept();
        kept.push_front((list.id(), derived.clone()));
        kept.truncate(LISTS_KEPT);
        derived
    }
}
