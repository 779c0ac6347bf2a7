//! What the relays of one process have in common. A lone relay has all of it to itself.

use std::convert::Infallible;
use std::sync::Arc;

use crate::documents::Documents;
use crate::ports::Ports;

pub(crate) struct Shared {
    pub documents: Arc<Documents>,
    pub ports: Ports,
}

impl Shared {
    /// It needs a Tokio runtime.
    pub fn new(documents: Arc<Documents>) -> Self {
        let ports = Ports::new();
        Self { documents, ports }
    }

    /// Follows the list, and answers probes.
    pub async fn run(&self, annex_is_wanted: impl Future<Output = ()>) -> Infallible {
        tokio::select! {
            never = self.documents.follow(annex_is_wanted) => never,
            never = self.ports.serve() => never,
        }
    }
}
