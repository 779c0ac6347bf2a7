//! The store and the index, on lists that no network had to run for.

mod queries;
mod store;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lanternway_archive::Store;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Entry, Flags, Period, Timestamp};
use tempfile::TempDir;

struct Scene {
    net: TestNetwork,
    folder: TempDir,
}

impl Scene {
    fn new() -> Self {
        Self {
            net: TestNetwork::new(Timestamp::from_secs(1_700_000_000), Duration::from_hours(1)),
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn open(&self) -> Arc<Store> {
        Arc::new(Store::open(self.folder.path(), self.net.network.clone()).unwrap())
    }

    fn sign(&self, period: u64, parent: Option<&Document>, entries: Vec<Entry>) -> Document {
        self.net
            .sign(self.net.body(Period(period), parent, entries))
    }

    /// Relay `n` changes every `n` periods, and is unlisted for each fifth such stretch.
    fn chain(&self, periods: impl IntoIterator<Item = u64>) -> Vec<Document> {
        let mut chain = Vec::new();
        for period in periods {
            let entry = |number: u32| {
                let (mut entry, stretch) = (testing::entry(number), period as u32 / number);
                entry.weight = 100 + stretch;
                entry.flags.set(Flags::GUARD, stretch.is_multiple_of(2));
                (stretch % 5 != 4).then_some(entry)
            };
            chain.push(self.sign(period, chain.last(), (1..=12).filter_map(entry).collect()));
        }
        chain
    }

    fn files(&self) -> Vec<PathBuf> {
        let within = |folder| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        within(self.folder.path().join("lists"))
            .flat_map(within)
            .collect()
    }
}

fn add_all<'a>(store: &Store, lists: impl IntoIterator<Item = &'a Document>) {
    lists.into_iter().for_each(|list| store.add(list).unwrap());
    while store.reinforce().unwrap() {}
}
