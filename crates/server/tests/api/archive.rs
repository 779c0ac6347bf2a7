use std::fs;

use lanternway_format::testing::TestNetwork;
use lanternway_format::{Digest, Document, Period, Timestamp, VoidPeriods};
use lanternway_net::Clock;
use lanternway_server::{Archive, ArchiveError, HISTORY_DOCUMENTS};
use tempfile::TempDir;

use crate::support::{HOUR, chain, relays};

/// A file's header, without its checksum.
const FIELDS_BYTES: usize = 92;

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), HOUR)
}

fn stored(periods: impl IntoIterator<Item = u64>) -> (TempDir, Vec<Document>) {
    let folder = TempDir::new().unwrap();
    let documents = chain(&network(), periods, relays(3));
    let archive = open(&folder).unwrap();
    for document in &documents {
        assert!(archive.insert(document.clone()).unwrap());
    }
    (folder, documents)
}

fn open(folder: &TempDir) -> Result<Archive, ArchiveError> {
    Archive::open(folder.path(), &network().network, Clock::system())
}

#[test]
fn documents_survive_a_restart() {
    let (folder, documents) = stored([1, 2, 5, 6]);
    let archive = open(&folder).unwrap();
    assert_eq!(archive.periods(), [1, 2, 5, 6].map(Period));
    assert_eq!(archive.newest().as_ref(), documents.last());
    assert_eq!(*archive.subscribe().borrow(), Some(Period(6)));
    assert_eq!(
        archive.load(Period(1)).unwrap().unwrap().text(),
        documents[0].text()
    );
    assert_eq!(archive.load(Period(3)).unwrap(), None);
}

#[test]
fn a_week_is_kept_and_no_more() {
    let (folder, documents) = stored(1..=HISTORY_DOCUMENTS as u64 + 2);
    assert_eq!(
        fs::read_dir(folder.path()).unwrap().count(),
        HISTORY_DOCUMENTS
    );
    let archive = open(&folder).unwrap();
    assert_eq!(archive.periods()[0], Period(3));
    assert!(!archive.insert(documents[1].clone()).unwrap());
}

#[test]
fn the_first_copy_of_a_period_stays() {
    let (folder, documents) = stored([1]);
    let test = network();
    let fewer = test.sign_by((**documents[0].body()).clone(), 0..6);
    let archive = open(&folder).unwrap();
    assert!(!archive.insert(test.trust().verify(fewer).unwrap()).unwrap());
    assert_eq!(archive.newest().unwrap().signatures().len(), 9);
}

#[test]
fn a_damaged_file_is_left_out_until_it_is_stored_again() {
    let (folder, documents) = stored(1..=5);
    let path = |period: u64| folder.path().join(format!("{period}.snapshot"));
    for period in [1, 5] {
        let mut bytes = fs::read(path(period)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path(period), bytes).unwrap();
    }
    fs::write(path(2), b"").unwrap();

    let archive = open(&folder).unwrap();
    assert_eq!(archive.newest().unwrap().period(), Period(4));
    assert!(matches!(
        archive.load(Period(1)),
        Err(ArchiveError::Damaged { .. })
    ));
    assert_eq!(archive.periods(), [3, 4].map(Period));
    for document in &documents {
        archive.insert(document.clone()).unwrap();
    }
    let archive = open(&folder).unwrap();
    for document in &documents {
        assert_eq!(
            archive.load(document.period()).unwrap().as_ref(),
            Some(document)
        );
    }
}

#[test]
fn what_others_keep_in_the_folder_is_left_alone() {
    let (folder, _) = stored([1]);
    let folders = [".snapshots", ".snapshot", "2.snapshot"].map(|name| folder.path().join(name));
    let files = [".snapshot-notes", ".1.snapshot.swp", ".my.snapshot.config"]
        .map(|name| folder.path().join(name));
    folders.iter().for_each(|it| fs::create_dir(it).unwrap());
    files.iter().for_each(|it| fs::write(it, b"mine").unwrap());
    assert_eq!(open(&folder).unwrap().periods(), [Period(1)]);
    assert!(folders.iter().chain(&files).all(|it| it.exists()));
}

#[test]
fn a_file_that_cannot_be_read_costs_only_its_document() {
    let (folder, documents) = stored(1..=3);
    let path = folder.path().join("1.snapshot");
    fs::remove_file(&path).unwrap();
    // Not even root can read a link to itself.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let archive = open(&folder).unwrap();
    assert_eq!(archive.periods(), [Period(2), Period(3)]);
    assert!(archive.insert(documents[0].clone()).unwrap());
    assert_eq!(open(&folder).unwrap().periods().len(), 3);
}

#[test]
fn the_draft_that_a_kill_leaves_today_is_cleared_away() {
    let (folder, _) = stored([1]);
    let draft = lanternway_files::Draft::write(&folder.path().join("2.snapshot"), b"half");
    std::mem::forget(draft.unwrap());
    open(&folder).unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_write_that_was_cut_short_is_cleared_away() {
    let (folder, _) = stored([1]);
    let (partial, other) = (
        folder.path().join(".2.snapshot.aB3xYz"),
        folder.path().join("notes"),
    );
    fs::write(&partial, b"lanternway arch").unwrap();
    fs::write(&other, b"the operator's").unwrap();
    assert_eq!(open(&folder).unwrap().periods(), [Period(1)]);
    assert!(!partial.exists() && other.exists());
}

#[test]
fn a_document_that_cannot_be_written_is_served_and_written_on_a_later_try() {
    let (folder, _) = stored([]);
    let archive = open(&folder).unwrap();
    fs::remove_dir(folder.path()).unwrap();
    let document = chain(&network(), [1], relays(3)).remove(0);
    assert!(matches!(
        archive.insert(document.clone()),
        Err(ArchiveError::File(_))
    ));
    assert_eq!(archive.newest().as_ref(), Some(&document));
    assert!(archive.insert(document.clone()).is_err());
    fs::create_dir(folder.path()).unwrap();
    archive.insert(document.clone()).unwrap();
    assert_eq!(open(&folder).unwrap().newest(), Some(document));
}

#[test]
fn another_networks_folder_is_refused() {
    let (folder, _) = stored([1]);
    let other = TestNetwork::new(Timestamp::from_secs(1_700_000_000), HOUR);
    let refused = Archive::open(folder.path(), &other.network, Clock::system());
    assert!(matches!(refused, Err(ArchiveError::OtherNetwork { .. })));
}

#[test]
fn a_later_format_is_refused() {
    let (folder, _) = stored([1]);
    let path = folder.path().join("1.snapshot");
    let mut bytes = fs::read(&path).unwrap();
    bytes[b"lanternway archive\n".len()] = 4;
    let checksum = Digest::of(&bytes[..FIELDS_BYTES]);
    bytes[FIELDS_BYTES..][..32].copy_from_slice(&checksum.0);
    fs::write(&path, bytes).unwrap();
    assert!(matches!(
        open(&folder),
        Err(ArchiveError::Format { format: 4, .. })
    ));
}

/// Flips each bit of period 1's header in turn, and one in each later byte.
fn assert_every_flip_is_set_aside(folder: &TempDir) {
    let path = folder.path().join("1.snapshot");
    let whole = fs::read(&path).unwrap();
    let in_header = 0..(FIELDS_BYTES + 32) * 8;
    for bit in in_header
        .clone()
        .chain((in_header.end..whole.len() * 8).step_by(9))
    {
        let mut flipped = whole.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, &flipped).unwrap();
        let archive = open(folder).unwrap_or_else(|error| panic!("bit {bit}: {error}"));
        assert_eq!(archive.periods(), [Period(2)], "bit {bit}");
        let aside = fs::read(folder.path().join("1.snapshot.damaged")).unwrap();
        assert_eq!(aside, flipped, "bit {bit}");
    }
}

#[test]
#[ignore = "long"]
fn a_flipped_bit_anywhere_costs_only_its_file() {
    assert_every_flip_is_set_aside(&stored([1, 2]).0);
}

#[test]
#[ignore = "long"]
fn a_flipped_bit_in_a_file_of_format_1_costs_only_that_file() {
    let folder = TempDir::new().unwrap();
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/archive-1");
    for file in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    assert_every_flip_is_set_aside(&folder);
}

#[test]
fn a_folder_of_format_1_opens() {
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/archive-1");
    let archive = Archive::open(fixture.as_ref(), &network().network, Clock::system()).unwrap();
    assert_eq!(archive.periods(), [1, 2].map(Period));
    let (stored, same) = (
        archive.newest().unwrap(),
        &chain(&network(), 1..=2, relays(3))[1],
    );
    assert!(stored.digest().to_string().starts_with("8c6b8f5eb276ffa3"));
    assert_eq!(stored.body().entries, same.body().entries);
}

fn open_with_void(folder: &TempDir, first: u64, last: u64) -> Archive {
    let (first, last) = (Period(first), Period(last));
    let voided = TestNetwork::with(Timestamp::from_secs(1_800_000_000), HOUR, |file| {
        file.void.push(VoidPeriods { first, last });
    });
    Archive::open(folder.path(), &voided.network, Clock::system()).unwrap()
}

#[test]
fn a_voiding_of_more_than_a_week_goes_back_to_the_document_before_its_gap() {
    let (folder, documents) = stored((1..=3).chain(400..600));
    assert_eq!(open(&folder).unwrap().periods()[0], Period(432));
    for _ in 0..2 {
        let archive = open_with_void(&folder, 400, 600);
        assert_eq!(archive.periods(), [Period(3)]);
        assert_eq!(archive.newest().as_ref(), Some(&documents[2]));
    }
}

#[test]
fn it_goes_back_past_no_true_document() {
    let (folder, _) = stored((1..=3).chain(400..600));
    assert_eq!(open_with_void(&folder, 401, 600).periods(), []);
}

#[test]
fn only_the_four_longest_gaps_of_over_twelve_periods_keep_a_document() {
    let kept = |periods: &[u64]| {
        let week = (1..=HISTORY_DOCUMENTS as u64).map(|it| periods[periods.len() - 1] + it);
        let (folder, _) = stored(periods.iter().copied().chain(week));
        let names = fs::read_dir(folder.path()).unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        let mut names = Vec::from_iter(names.filter(|it| it.contains("before")));
        names.sort();
        names.join(" ")
    };
    assert_eq!(kept(&[1, 13, 26]), "13.before-26");
    assert_eq!(
        kept(&[1, 100, 113, 130, 150, 170]),
        "1.before-100 113.before-130 130.before-150 150.before-170"
    );
}

#[test]
fn void_documents_are_set_aside_at_the_start_and_removed_a_week_later() {
    let (folder, documents) = stored(1..=5);
    let (first, last) = (Period(2), Period(3));
    let voided = TestNetwork::with(Timestamp::from_secs(1_800_000_000), HOUR, |file| {
        file.void.push(VoidPeriods { first, last });
    });
    let archive = Archive::open(folder.path(), &voided.network, Clock::system()).unwrap();
    assert_eq!(archive.periods(), [1, 4, 5].map(Period));
    assert_eq!(archive.newest().as_ref(), documents.last());
    assert!(folder.path().join("2.snapshot.damaged").exists());
    for document in chain(&voided, 6..6 + HISTORY_DOCUMENTS as u64, relays(3)) {
        archive.insert(document).unwrap();
    }
    assert_eq!(
        fs::read_dir(folder.path()).unwrap().count(),
        HISTORY_DOCUMENTS
    );
}
