//! The key that an agent signs with, which may be renewed while it runs.

use std::sync::Arc;

use tokio::sync::watch;

use crate::Identity;

/// What an [`Agent`](crate::Agent) and its [`Responder`](crate::probe::Responder) sign with. Clones share it.
#[derive(Clone)]
pub struct Key(watch::Sender<Arc<dyn Identity>>);

impl Key {
    pub(crate) fn new(key: Arc<dyn Identity>) -> Self {
        Self(watch::Sender::new(key))
    }

    /// Signs with `key` from now on. That uploads nothing, since a listing doesn't depend on the key that signed it.
    ///
    /// # Panics
    ///
    /// If it stands for another identity.
    pub fn replace(&self, key: Arc<dyn Identity>) {
        assert_eq!(key.public(), self.get().public(), "another identity");
        self.0.send_replace(key);
    }

    /// A signature and its certificate must come from one call of this.
    pub(crate) fn get(&self) -> Arc<dyn Identity> {
        self.0.borrow().clone()
    }

    pub(crate) fn changes(&self) -> watch::Receiver<Arc<dyn Identity>> {
        self.0.subscribe()
    }
}
