//! Files of votes that are as they were written, and yet of no use.
//!
//! Parity outlives them, here or in a backup, and can't tell them from the votes that took their place. So whatever it
//! brings back is checked again, and gives way to other parity's if it fails.

use std::collections::BTreeSet;

use lanternway_format::DocumentId;

use super::parity::Content;
use super::{Record, Store};
use crate::locked;

#[derive(Default)]
pub(super) struct Unfit {
    /// The lists whose present files are such.
    pub lists: BTreeSet<DocumentId>,
    /// All that have been rejected in this run.
    contents: BTreeSet<Content>,
    /// The lists whose votes parity has brought back, until those are checked.
    unchecked: BTreeSet<DocumentId>,
}

impl Store {
    /// Counts a list's votes as lacking until others come. Their file stays meanwhile, since it may have some.
    pub(crate) fn reject_votes(&self, list: DocumentId) {
        let record = Record::Votes(list);
        if let Ok(Some((_, payload))) = self.read_record(&record.path(&self.shelves)) {
            let content = Content::of(&payload);
            locked(&self.unfit).contents.insert(content);
        }
        locked(&self.unfit).lists.insert(list);
        locked(&self.bare).insert(record.shelf());
        self.edit(|_| {});
    }

    /// A list whose votes parity has brought back. Each is given once.
    pub(crate) fn take_unchecked(&self) -> Option<DocumentId> {
        let catalog = self.catalog();
        let unchecked = &mut locked(&self.unfit).unchecked;
        (unchecked.extract_if(.., |list| catalog.has_votes(*list))).next()
    }

    pub(super) fn was_rejected(&self, content: &Content) -> bool {
        locked(&self.unfit).contents.contains(content)
    }
}

impl Unfit {
    pub fn note_restored(&mut self, list: DocumentId) {
        self.lists.remove(&list);
        self.unchecked.insert(list);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;
    use lanternway_format::{Period, Timestamp};

    use super::*;

    #[test]
    fn the_parity_of_rejected_votes_does_not_shut_out_that_of_the_true_ones() {
        let net = TestNetwork::new(Timestamp::from_secs(1_700_000_000), Duration::from_hours(1));
        let folder = tempfile::tempdir().unwrap();
        let open = || Store::open(folder.path(), net.network.clone()).unwrap();
        let (store, list) = (open(), net.sign(net.body(Period(1), None, Vec::new())));
        let (id, record) = (list.id(), Record::Votes(list.id()));
        // The network has ended by then, so each file gets its parity at once.
        let scrub = |store: &Store| store.scrub(100).unwrap();
        let files = || store.paths_in(&record.shelf().path(&store.shelves));
        store.add(&list).unwrap();
        store.add_votes(id, b"gutted").unwrap();
        scrub(&store);
        let old = files().unwrap();
        store.reject_votes(id);
        store.add_votes(id, b"whole votes").unwrap();
        scrub(&store);

        // Sums are tried first, so without the new one the old is sure to be.
        let is_new_sum =
            |it: &std::path::PathBuf| !old.contains(it) && it.extension().unwrap() == "parity";
        fs::remove_file(files().unwrap().into_iter().find(is_new_sum).unwrap()).unwrap();
        fs::write(record.path(&store.shelves), "").unwrap();
        drop(store);
        let store = open();
        scrub(&store);
        assert_eq!(store.votes(id).unwrap(), b"gutted");
        assert_eq!(store.take_unchecked(), Some(id));
        store.reject_votes(id);
        for _ in 0..2 {
            scrub(&store);
            assert_eq!(store.votes(id).as_deref(), Some(&b"whole votes"[..]));
        }
        assert_eq!(store.take_unchecked(), Some(id));
        assert_eq!(store.take_unchecked(), None);
    }
}
