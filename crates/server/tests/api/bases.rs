//! A list that is long enough is stored as deltas, and still no file's loss costs another's document.

use std::fs;
use std::path::{Path, PathBuf};

use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Document, Period, Timestamp, VoidPeriods};
use lanternway_net::Clock;
use lanternway_server::{Archive, HISTORY_DOCUMENTS};
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _, seq::IndexedRandom as _};
use tempfile::TempDir;

use crate::support::{HOUR, chain, relays};

const GENESIS: Timestamp = Timestamp(1_800_000_000_000);
const RELAYS: u32 = 400;

/// A folder that holds the first of `documents`.
struct Stored {
    folder: TempDir,
    documents: Vec<Document>,
}

impl Stored {
    fn new(documents: Vec<Document>, count: usize) -> Self {
        let folder = TempDir::new().unwrap();
        insert(&open(folder.path()), &documents[..count]);
        Self { folder, documents }
    }

    /// Holds `count` documents, of a chain that has `more`.
    fn chain(count: usize, more: usize) -> Self {
        let periods = 1..=(count + more) as u64;
        Self::new(chain(&network(), periods, relays(RELAYS)), count)
    }

    fn open(&self) -> Archive {
        open(self.folder.path())
    }

    fn path(&self, period: u64) -> PathBuf {
        self.folder.path().join(format!("{period}.snapshot"))
    }

    fn files(&self, part: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.folder.path())
            .unwrap()
            .map(Result::unwrap);
        let named = entries.filter(|it| it.file_name().to_str().unwrap().contains(part));
        named.map(|it| it.path()).collect()
    }

    fn copy(&self) -> Self {
        let folder = TempDir::new().unwrap();
        for file in self.files("") {
            fs::copy(&file, folder.path().join(file.file_name().unwrap())).unwrap();
        }
        let documents = self.documents.clone();
        Self { folder, documents }
    }

    /// The periods whose documents come back exactly after a restart.
    fn whole(&self) -> Vec<u64> {
        let archive = self.open();
        let is_whole =
            |it: &&Document| archive.load(it.period()).ok().flatten().as_ref() == Some(it);
        let whole = self.documents.iter().filter(is_whole);
        whole.map(|it| it.period().0).collect()
    }
}

fn network() -> TestNetwork {
    TestNetwork::new(GENESIS, HOUR)
}

fn open(folder: &Path) -> Archive {
    Archive::open(folder, &network().network, Clock::system()).unwrap()
}

fn insert(archive: &Archive, documents: &[Document]) {
    for document in documents {
        archive.insert(document.clone()).unwrap();
    }
}

fn flip(path: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn damage(path: &Path) {
    flip(path, |length| length / 2);
}

/// All relays are replaced after every `run` documents, which so need a new base.
fn upheavals(count: usize, run: usize) -> Vec<Document> {
    let (test, mut documents) = (network(), Vec::new());
    for index in 0..count {
        let first = (index / run) as u32 * RELAYS;
        let entries = (first..first + RELAYS).map(entry).collect();
        let body = test.body(Period(index as u64 + 1), documents.last(), entries);
        documents.push(test.sign(body));
    }
    documents
}

#[test]
fn forty_documents_take_less_room_than_six_snapshots_in_either_order() {
    let documents = chain(&network(), 1..=40, relays(RELAYS));
    let snapshot_bytes = lanternway_codec::encode(None, &documents[0]).len() as u64;
    for order in [documents.clone(), documents.into_iter().rev().collect()] {
        let stored = Stored::new(order, 40);
        let lengths = stored
            .files("")
            .into_iter()
            .map(|it| it.metadata().unwrap().len());
        assert!(lengths.sum::<u64>() < 6 * snapshot_bytes);
        assert_eq!(stored.whole().len(), 40);
    }
}

#[test]
fn harm_to_any_one_file_costs_no_document_but_its_own() {
    let harms: [fn(&Path); 5] = [
        damage,
        |path| flip(path, |_| 0),
        // In a delta's file, this is in the name of its base.
        |path| flip(path, |_| 130),
        |path| fs::write(path, b"").unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    let sound = Stored::chain(5, 0);
    assert_eq!(sound.files(".base").len(), 1);
    for file in sound.files("") {
        for harm in harms {
            let stored = sound.copy();
            harm(&stored.folder.path().join(file.file_name().unwrap()));
            let others = (1..=5).filter(|period| sound.path(*period) != file);
            assert_eq!(stored.whole(), Vec::from_iter(others), "{file:?}");
        }
    }
}

#[test]
fn a_base_that_lost_its_documents_file_can_lose_another() {
    let once = Stored::chain(5, 0);
    damage(&once.path(1));
    assert_eq!(once.whole(), [2, 3, 4, 5]);
    for copy in [".base-1", ".base-2"] {
        let twice = once.copy();
        damage(&twice.files(copy)[0]);
        assert_eq!(twice.whole(), [2, 3, 4, 5]);
    }
}

#[test]
fn a_damaged_copy_of_an_old_base_is_mended_though_nobody_reads_it() {
    let stored = Stored::new(upheavals(8, 4), 6);
    damage(&stored.files("1-").iter().min().unwrap().clone());
    insert(&stored.open(), &stored.documents[6..]);
    damage(&stored.path(1));
    assert_eq!(stored.whole(), Vec::from_iter(2..=8));
}

#[test]
fn documents_whose_base_is_lost_twice_are_left_out_until_they_are_stored_again() {
    let stored = Stored::chain(5, 0);
    damage(&stored.path(1));
    damage(&stored.files(".base")[0]);
    assert_eq!(stored.open().periods(), []);
    assert_eq!(stored.files(".damaged").len(), 1);
    insert(&stored.open(), &stored.documents);
    assert_eq!(stored.whole(), [1, 2, 3, 4, 5]);
}

#[test]
#[ignore = "long"]
fn a_base_outlives_its_document_in_two_files_until_nothing_needs_it() {
    let week = HISTORY_DOCUMENTS;
    let stored = Stored::new(upheavals(week + 4, 4), week + 2);
    let of_first = |stored: &Stored| {
        let mut copies = stored.files(".base");
        copies.retain(|it| it.file_name().unwrap().to_str().unwrap().starts_with("1-"));
        copies
    };
    assert!(!stored.path(1).exists());
    assert_eq!(of_first(&stored).len(), 2);
    for index in 0..2 {
        let harmed = stored.copy();
        damage(&of_first(&harmed)[index]);
        assert_eq!(harmed.whole().len(), week);
    }
    insert(&stored.open(), &stored.documents[week + 2..]);
    assert_eq!(of_first(&stored).len(), 0);
    assert_eq!(stored.whole().len(), week);
}

#[test]
#[ignore = "long"]
fn a_file_that_cannot_be_read_for_a_while_keeps_its_base() {
    let week = HISTORY_DOCUMENTS;
    let stored = Stored::new(upheavals(week + 2, 2), week);
    let (path, away) = (stored.path(6), stored.folder.path().join("away"));
    fs::rename(&path, &away).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    insert(&stored.open(), &stored.documents[week..]);
    assert!(!stored.path(1).exists());
    fs::rename(away, path).unwrap();
    damage(&stored.path(5));
    assert!(stored.whole().contains(&6));
}

#[test]
fn a_void_document_stays_the_base_of_later_ones() {
    let stored = Stored::chain(5, 0);
    let (first, last) = (Period(1), Period(2));
    let voided = TestNetwork::with(GENESIS, HOUR, |file| {
        file.void.push(VoidPeriods { first, last });
    });
    Archive::open(stored.folder.path(), &voided.network, Clock::system()).unwrap();
    damage(&stored.files(".base-1")[0]);
    assert_eq!(stored.whole(), [3, 4, 5]);
}

/// A folder in its place makes a file's write fail, as a full disk does. A kill leaves the same files.
#[test]
fn a_write_that_fails_at_any_file_loses_nothing_and_leaves_no_base_alone() {
    let (before, after) = (Stored::chain(1, 2), Stored::chain(2, 1));
    for new_file in [after.path(2), after.files(".base").remove(0)] {
        let stored = before.copy();
        let obstacle = stored.folder.path().join(new_file.file_name().unwrap());
        fs::create_dir(&obstacle).unwrap();
        let is_stored = stored.open().insert(stored.documents[1].clone()).is_ok();
        fs::remove_dir(obstacle).unwrap();
        assert_eq!(stored.whole(), [1, 2][..1 + usize::from(is_stored)]);
        insert(&stored.open(), &stored.documents);
        damage(&stored.path(1));
        assert_eq!(stored.whole(), [2, 3]);
    }
}

/// Releases up to 0.4 wrote each document as this one writes the first in a folder.
#[test]
fn a_folder_of_snapshots_opens_whole_and_goes_on_with_deltas() {
    let stored = Stored::chain(0, 5);
    for (document, period) in stored.documents.iter().zip(1..=3) {
        let alone = Stored::new(vec![document.clone()], 1);
        fs::copy(alone.path(period), stored.path(period)).unwrap();
    }
    let read = |period| fs::read(stored.path(period)).unwrap();
    let before = [1, 2, 3].map(read);
    insert(&stored.open(), &stored.documents);
    assert_eq!(stored.whole(), [1, 2, 3, 4, 5]);
    assert_eq!([1, 2, 3].map(read), before);
    // Release 0.4 reads format 2, and stops at any later one.
    let format = |period| read(period)[b"lanternway archive\n".len()];
    assert_eq!([3, 4, 5].map(format), [2, 3, 3]);
}

/// Some periods have no document, and some documents are passed over by the next. A period whose file is lost gets
/// another document, while the first may still be a base.
#[test]
#[ignore = "long"]
fn gaps_twins_and_losses_in_any_order_leave_every_other_document_whole() {
    let (test, random) = (network(), &mut StdRng::seed_from_u64(1));
    let mut stored = Stored::new(Vec::new(), 0);
    let (mut archive, mut period) = (stored.open(), 0);
    for step in 1..=HISTORY_DOCUMENTS as u32 + 72 {
        let sign = |period, parent: Option<&Document>| {
            let entries = (step..step + RELAYS).map(entry).collect();
            test.sign(test.body(Period(period), parent, entries))
        };
        period += random.random_range(1..=2);
        let parent = stored.documents.iter().nth_back(random.random_range(0..2));
        let document = sign(period, parent);
        archive.insert(document.clone()).unwrap();
        stored.documents.push(document);
        let expired = stored.documents.len().saturating_sub(HISTORY_DOCUMENTS);
        stored.documents.drain(..expired);
        if step % 4 == 0 {
            let periods = Vec::from_iter(stored.documents.iter().map(|it| it.period().0));
            let bytes = |period: &u64| stored.path(*period).metadata().unwrap().len();
            let lost = *periods.choose_weighted(random, bytes).unwrap();
            match random.random() {
                true => flip(&stored.path(lost), |_| 0),
                false => fs::remove_file(stored.path(lost)).unwrap(),
            }
            let twin = sign(lost, None);
            archive = stored.open();
            assert!(archive.insert(twin.clone()).unwrap());
            stored.documents[periods.binary_search(&lost).unwrap()] = twin;
            assert!(step % 40 > 0 || stored.whole() == periods, "{step}");
        }
    }
    stored.files(".base-1").iter().for_each(|it| damage(it));
    assert_eq!(stored.whole().len(), HISTORY_DOCUMENTS);
}
