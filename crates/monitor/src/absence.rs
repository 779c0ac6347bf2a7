//! Since which document each seat has been missing. One that is missing may lack a revocation.

use lanternway_format::Document;
use lanternway_server::Archive;

use crate::{Observed, record::MAX_PERIODS};

/// Reads back from the newest stored document, so that a restart hides no absence. Blocks while it reads.
pub fn recall(state: &Observed, archive: &Archive, newest: &Document) {
    let mut parent = newest.body().parent;
    for _ in 1..MAX_PERIODS {
        let earlier = parent.and_then(|it| archive.load(it.period).ok()?);
        match earlier.filter(|it| state.record().absences.add_earlier(it)) {
            Some(earlier) => parent = earlier.body().parent,
            None => return,
        }
    }
}
