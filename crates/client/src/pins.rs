//! The ids that guards drawn from a map proved at first contact.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternway_format::Fingerprint;

use crate::path_guards::is_alias;

/// Each id, by its guard's alias.
pub(crate) type Pinned = BTreeMap<Fingerprint, Fingerprint>;

/// Clones share one table, so a pin also holds for paths that were chosen before it.
#[derive(Clone, Default)]
pub(crate) struct Pins(Arc<Mutex<Pinned>>);

impl Pins {
    pub fn lock(&self) -> MutexGuard<'_, Pinned> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The id of the guard with this id or alias, if that is known.
    pub fn id_of(&self, name: Fingerprint) -> Option<Fingerprint> {
        match is_alias(name) {
            true => self.lock().get(&name).copied(),
            false => Some(name),
        }
    }
}
