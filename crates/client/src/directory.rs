//! The list in use.

use std::fmt;
use std::sync::Arc;

use lanternway_format::{Advice, AgeError, Fingerprint, LeanDocument, LeanEntry, Network, Period};

use crate::Reach;
use crate::clock::Clock;
use crate::path_guards::PathGuards;

/// A verified list. Every use checks its age, so one that is kept too long refuses to serve.
///
/// Cloning is cheap. It doesn't change: ask the [`Client`](crate::Client) again for the next.
#[derive(Clone)]
pub struct Directory {
    pub(crate) document: LeanDocument,
    pub(crate) network: Arc<Network>,
    pub(crate) clock: Clock,
    pub(crate) guards: PathGuards,
    pub(crate) reach: Reach,
}

impl Directory {
    /// The period that the list is for.
    pub fn period(&self) -> Period {
        self.document.period()
    }

    /// Whether its period has ended. A stale list is used for three more periods.
    pub fn is_stale(&self) -> bool {
        self.clock.now() >= self.document.body().valid_until
    }

    /// What the authorities say of this release, unless they recommend it. Its text is fit for a user.
    pub fn upgrade_advice(&self) -> Option<Advice> {
        let advice = self.document.body().release_advice();
        (advice != Advice::Recommended).then_some(advice)
    }

    /// The whole signed document.
    pub fn document(&self) -> Result<&LeanDocument, AgeError> {
        self.network
            .schedule()
            .check_usable(self.period(), self.clock.now())?;
        Ok(&self.document)
    }

    /// The relays that paths may use: those that are `Running` and `Valid`.
    pub fn relays(&self) -> Result<impl Iterator<Item = &LeanEntry>, AgeError> {
        Ok(self
            .document()?
            .body()
            .relays()
            .filter(|relay| relay.is_usable()))
    }

    /// The relay with this id, if paths may use it. An identity key's is `key.id()`.
    pub fn relay(&self, id: Fingerprint) -> Result<Option<&LeanEntry>, AgeError> {
        Ok(self.relays()?.find(|relay| relay.id == id))
    }
}

impl fmt::Debug for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Directory").field(&self.document).finish()
    }
}
