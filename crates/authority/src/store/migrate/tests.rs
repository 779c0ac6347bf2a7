//! Folders that the real releases made. `checker/outside/record_release.py` packed them.

use std::{collections::BTreeMap, process::Command};

use bytes::Bytes;
use lanternway_files::{checked, keyring::Keyring};
use lanternway_net::Clock;
use lanternway_protocol::{COPIED_KEY, MARKER_KEY, StoragePlace, Stored};
use redb::{ReadableDatabase as _, ReadableTable as _, TableDefinition};

use super::*;
use crate::store::{DISK_FILE, Store, VERSION_KEY, tests::Folders};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const RELEASES: [&str; 5] = ["0.1", "0.2", "0.3", "0.4", "0.5"];
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

/// The key folder and the data folder of its first authority.
fn unpack(release: &str) -> Folders {
    let folders = Folders::in_memory();
    let mut tar = Command::new("tar");
    tar.current_dir(folders.config.keys.parent().unwrap());
    tar.args(["-xf", &format!("{FIXTURES}/network-{release}.tar.xz")]);
    let status = tar
        .args(["--strip-components=2", "net/authority1"])
        .status();
    assert!(status.unwrap().success());
    folders
}

fn open(folders: &Folders) -> Stored {
    let network = Table::open(&folders.disk())
        .unwrap()
        .label()
        .unwrap()
        .network;
    let identity = Keyring::new(&folders.config.keys)
        .signer()
        .unwrap()
        .identity;
    let (store, stored) =
        Store::open(&folders.config, network, identity, Clock::system().now()).unwrap();
    assert!(store.set_aside().is_empty());
    stored
}

/// As the database itself gives them.
fn raw_records(folders: &Folders) -> BTreeMap<String, Bytes> {
    let database = redb::Database::open(folders.disk()).unwrap();
    let table = database.begin_read().unwrap().open_table(RECORDS).unwrap();
    let records = table.iter().unwrap().map(Result::unwrap);
    (records.map(|(key, value)| (key.value().into(), value.value().to_vec().into()))).collect()
}

fn at(place: StoragePlace, stored: &Stored) -> BTreeMap<String, Bytes> {
    let records = stored
        .clone()
        .into_iter()
        .filter(|(name, _)| name.0 == place);
    records.map(|((_, key), value)| (key, value)).collect()
}

/// Unpacking makes a copy of those of 0.4 and 0.5 too.
#[test]
fn every_record_of_every_release_opens_and_stays() {
    for release in RELEASES {
        let folders = unpack(release);
        let mut expected = raw_records(&folders);
        assert!(expected.keys().any(|it| it.starts_with("certificate-")));
        // The store keeps its own version to itself.
        expected.remove(VERSION_KEY);
        expected.insert(COPIED_KEY.into(), Bytes::new());
        let first = open(&folders);
        assert_eq!(at(StoragePlace::Disk, &first), expected, "{release}");
        let keys = at(StoragePlace::Keys, &first);
        assert!(keys.contains_key("pledge-1"), "{release}");
        assert_eq!(keys.contains_key(MARKER_KEY), release >= "0.4");
        assert_eq!(open(&folders), first, "{release}");
        for name in [LAST_RUN_FILE, TRIPWIRE_FILE] {
            assert!(!folders.config.keys.join(name).exists());
        }
    }
}

#[test]
fn a_pledge_without_a_checksum_is_read_and_given_one() {
    let folders = unpack("0.1");
    let path = folders.config.keys.join("pledge-1.pledge");
    let bare = fs::read(&path).unwrap();
    Store::check_pledges(&folders.config.keys).unwrap();
    assert_eq!(at(StoragePlace::Keys, &open(&folders))["pledge-1"], bare);
    assert_eq!(fs::read(&path).unwrap(), checked::wrap(&bare).repeat(2));
}

#[test]
fn the_first_format_of_the_disk_opens() {
    let folders = Folders::new();
    let file = zstd::decode_all(fs::File::open(format!("{FIXTURES}/records-v1.redb.zst")).unwrap());
    fs::create_dir(&folders.config.data_dir).unwrap();
    fs::write(folders.config.data_dir.join(DISK_FILE), file.unwrap()).unwrap();
    let records = [("key", "value"), (COPIED_KEY, "")];
    let expected = records.map(|(key, value)| ((StoragePlace::Disk, key.into()), value.into()));
    assert_eq!(folders.open().unwrap().1, Stored::from(expected));
}

#[test]
fn what_release_0_1_wrote_after_0_4_is_no_damage_but_a_later_releases_wrong_checksum_is() {
    for (keeps_summary_up, expected) in [(false, Some("changed".into())), (true, None)] {
        let folders = unpack("0.4");
        let mut label = Table::open(&folders.disk())
            .unwrap()
            .label()
            .unwrap()
            .clone();
        label.run.0 += 1000;
        folders.note("label", &label);
        if keeps_summary_up {
            folders.note("summary", &(1_000_000u64, [0u8; 32]));
        }
        let database = redb::Database::open(folders.disk()).unwrap();
        let transaction = database.begin_write().unwrap();
        (transaction
            .open_table(RECORDS)
            .unwrap()
            .insert("key", &b"changed"[..]))
        .unwrap();
        transaction.commit().unwrap();
        drop(database);
        let table = Table::open(&folders.disk()).unwrap();
        assert_eq!(table.records().get("key").cloned(), expected);
    }
}
