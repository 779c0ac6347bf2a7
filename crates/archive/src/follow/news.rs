//! Whether there may be lists after the store's newest. Its age doesn't tell, since the network may have made none.

use std::collections::HashMap;

use lanternway_format::Timestamp;
use lanternway_net::Endpoint;

/// How each source last answered when it was asked for a newer list.
#[derive(Default)]
pub struct News(HashMap<Endpoint, Option<Timestamp>>);

impl News {
    /// Notes the time as of which the store has a source's newest list, or `None` if it has failed.
    pub fn note(&mut self, source: &Endpoint, as_of: Option<Timestamp>) {
        self.0.insert(source.clone(), as_of);
    }

    pub fn has_answered(&self, source: &Endpoint, since: Timestamp) -> bool {
        self.0.get(source).is_some_and(|it| *it >= Some(since))
    }

    pub fn has_failed(&self, source: &Endpoint) -> bool {
        self.0.get(source) == Some(&None)
    }
}
