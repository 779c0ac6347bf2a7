//! What the relays of one process have in common. A lone relay has all of it to itself.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use crate::RelayError;
use crate::documents::Documents;
use crate::ports::Ports;

pub(crate) struct Shared {
    pub documents: Arc<Documents>,
    pub ports: Ports,
    claims: Mutex<BTreeMap<String, Weak<PathBuf>>>,
}

impl Shared {
    pub fn new(documents: Arc<Documents>, ports: Ports) -> Self {
        Self {
            documents,
            ports,
            claims: Mutex::default(),
        }
    }

    /// Follows the list, and answers probes.
    pub async fn run(&self, annex_is_wanted: impl Future<Output = ()>) -> Infallible {
        tokio::select! {
            never = self.documents.follow(annex_is_wanted) => never,
            never = self.ports.serve() => never,
        }
    }

    /// Keeps `what` for the relay in `dir` until the result is dropped. A section or a folder that was copied would
    /// otherwise list one router twice, or set two agents fighting over one entry.
    pub fn claim(&self, what: String, dir: &Path) -> Result<Arc<PathBuf>, RelayError> {
        let mut claims = self.claims.lock().expect("no holder panics");
        claims.retain(|_, it| it.strong_count() > 0);
        if let Some(other) = claims.get(&what).and_then(Weak::upgrade) {
            let other = other.to_path_buf();
            return Err(RelayError::Taken { what, other });
        }
        let claim = Arc::new(dir.to_owned());
        claims.insert(what, Arc::downgrade(&claim));
        Ok(claim)
    }
}
