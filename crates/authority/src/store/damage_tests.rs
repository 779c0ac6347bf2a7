//! One flipped bit, anywhere in any of the store's files.

use std::{fs, fs::File, path::PathBuf};

use rand::{Rng as _, SeedableRng as _, rngs::StdRng};

use super::{
    tests::{Folders, change},
    *,
};

/// For each file. `LANTERNWAY_FLIPS` asks for more, and so reaches rarer damage: a run of 20,000
/// misread nothing. It is unset to keep the tests quick. Set it after changing the store or its
/// database. See journal/design/one-flipped-bit.md.
const FLIPS: usize = 150;

/// The part of a table's file that says which commit is the latest.
const HEADER_BITS: usize = 320 * 8;

impl Folders {
    /// Writes to every place in several transactions, and returns what is then stored.
    fn fill(&self) -> (Store, Stored) {
        let (mut store, mut stored) = self.open().unwrap();
        for turn in 0..12u8 {
            let changes = [
                StoragePlace::Disk,
                StoragePlace::Journal,
                StoragePlace::Keys,
            ]
            .map(|place| Change {
                place,
                key: format!("key-{}", turn % 5),
                value: Some(vec![turn + 1; 90 * usize::from(turn + 1)].into()),
            });
            store.apply(&changes).unwrap();
            stored.extend(changes.map(|new| ((new.place, new.key), new.value.unwrap())));
        }
        (store, stored)
    }

    pub fn files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let Config { keys, data_dir, .. } = &self.config;
        let folders = [keys, data_dir, self.config.runtime_dir.as_ref().unwrap()];
        let files = folders
            .into_iter()
            .flat_map(|folder| fs::read_dir(folder).unwrap());
        let paths = files.map(|file| file.unwrap().path());
        paths
            .filter(|path| path.is_file())
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }
}

fn flips() -> usize {
    std::env::var("LANTERNWAY_FLIPS").map_or(FLIPS, |flips| flips.parse().unwrap())
}

/// Most of a table's file is unused, so bits are drawn from the header and from bytes in use.
fn draw_bit(bytes: &[u8], rng: &mut StdRng) -> usize {
    if rng.random_ratio(1, 4) {
        return rng.random_range(0..HEADER_BITS.min(bytes.len() * 8));
    }
    loop {
        let bit = rng.random_range(0..bytes.len() * 8);
        if !matches!(bytes[bit / 8], 0 | 0xff) || rng.random_ratio(1, 200) {
            return bit;
        }
    }
}

fn flip(path: &Path, bit: usize) {
    use std::os::unix::fs::FileExt as _;
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (mut byte, at) = ([0], bit as u64 / 8);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], at)
        .unwrap();
}

fn of(stored: &Stored, wanted: StoragePlace) -> Stored {
    let mut stored = stored.clone();
    stored.retain(|(place, _), _| *place == wanted);
    stored
}

/// A journal that is old or altered would let the authority sign a second time, so it must be
/// whole or gone.
fn assert_nothing_is_misread(found: &Stored, written: &Stored, damaged: StoragePlace, what: &str) {
    for place in [
        StoragePlace::Disk,
        StoragePlace::Journal,
        StoragePlace::Keys,
    ] {
        let (found, written) = (of(found, place), of(written, place));
        let is_lost = place == damaged && place != StoragePlace::Keys && found.is_empty();
        assert!(found == written || is_lost, "{what}: {place:?} is misread");
    }
}

fn flip_and_open(name: &str, damaged: StoragePlace, is_killed: bool) {
    let folders = Folders::in_memory();
    let (store, written) = folders.fill();
    let while_running = folders.files();
    drop(store);
    let files = if is_killed {
        while_running
    } else {
        folders.files()
    };
    let (path, whole) = files.iter().find(|(path, _)| path.ends_with(name)).unwrap();
    let mut rng = StdRng::seed_from_u64(whole.len() as u64);
    // The tenth byte chooses between the last two commits.
    let chosen = (72..80).chain((0..flips()).map(|_| draw_bit(whole, &mut rng)));
    let mut losses = 0;
    // Each start makes these files anew. Written into the new ones, their bytes would be a restored backup.
    let originals = [folders.disk(), folders.config.keys.join(MARKER_KEY)].map(|path| {
        let original = path.with_file_name("original");
        fs::hard_link(&path, &original).unwrap();
        (original, path)
    });
    for bit in chosen {
        for (original, path) in &originals {
            fs::remove_file(path).unwrap();
            fs::hard_link(original, path).unwrap();
        }
        files
            .iter()
            .for_each(|(path, bytes)| marker::unspend(path, bytes));
        flip(path, bit);
        let what = format!("bit {bit} of {name}");
        let (mut store, found) = folders
            .open()
            .unwrap_or_else(|error| panic!("{what}: {error}"));
        // After a kill, damage to the last write can't be told from a write cut short. For the
        // disk that will do, since the authority catches up from its peers at every start.
        let mut one_write_old = written.clone();
        one_write_old.insert((StoragePlace::Disk, "key-1".into()), vec![7; 630].into());
        if is_killed && damaged == StoragePlace::Disk && found == one_write_old {
            continue;
        }
        assert_nothing_is_misread(&found, &written, damaged, &what);
        if found != written {
            losses += 1;
            assert!(!store.set_aside().is_empty(), "{what} went unreported");
        }
        store
            .apply(&[change(damaged, "new", Some("value"))])
            .unwrap();
        store.apply(&[change(damaged, "new", None)]).unwrap();
    }
    println!(
        "{name}, killed: {is_killed}: {losses} of {} flips cost the file",
        flips() + 8
    );
    assert_eq!(losses > 0, damaged != StoragePlace::Keys);
}

#[test]
fn a_flipped_bit_in_the_records_costs_at_most_the_records() {
    for name in [DISK_FILE, "records.changes"] {
        flip_and_open(name, StoragePlace::Disk, false);
        flip_and_open(name, StoragePlace::Disk, true);
    }
}

#[test]
#[ignore = "long"]
fn a_journal_with_a_flipped_bit_is_whole_or_gone() {
    for name in [JOURNAL_FILE, "journal.changes"] {
        flip_and_open(name, StoragePlace::Journal, false);
        flip_and_open(name, StoragePlace::Journal, true);
    }
    flip_and_open(COUNT_FILE, StoragePlace::Journal, true);
}

#[test]
fn a_pledge_survives_a_flipped_bit() {
    flip_and_open("key-0.pledge", StoragePlace::Keys, false);
}

#[test]
fn a_pledge_is_mended_whatever_is_cut_from_one_copy_or_added() {
    let folders = Folders::in_memory();
    let (keys, value) = (&folders.config.keys, b"a pledge");
    fs::create_dir(keys).unwrap();
    pledges::write(keys, "key", Some(value)).unwrap();
    let path = keys.join("key.pledge");
    let whole = fs::read(&path).unwrap();
    for count in 1..=whole.len() / 2 {
        let (cut, added) = (whole.len() - count, vec![0; count]);
        for damaged in [
            &whole[count..],
            &whole[..cut],
            &[&whole[..], &added].concat(),
            &[&added, &whole[..]].concat(),
        ] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(
                pledges::read_all(keys).unwrap(),
                [("key".into(), Bytes::from_static(value))]
            );
            assert_eq!(fs::read(&path).unwrap(), whole);
        }
    }
}

#[test]
fn a_pledge_with_both_copies_damaged_stops_the_start() {
    let folders = Folders::in_memory();
    drop(folders.fill());
    let path = folders.config.keys.join("key-0.pledge");
    flip(&path, 400);
    flip(&path, fs::read(&path).unwrap().len() * 4 + 400);
    assert_eq!(folders.open().err().unwrap().path, path);
}

#[test]
fn junk_that_begins_like_a_bare_pledge_fails_the_check_as_it_does_the_start() {
    for name in ["pledge-1.pledge", "revoked.pledge"] {
        let folders = Folders::in_memory();
        folders.run();
        let path = folders.config.keys.join(name);
        fs::write(&path, [1, 7, 9]).unwrap();
        assert_eq!(
            Store::check_pledges(&folders.config.keys).unwrap_err().path,
            path
        );
        assert_eq!(folders.open().err().unwrap().path, path);
    }
}

#[test]
fn a_bit_that_flips_under_a_running_authority_stops_no_write_and_is_not_believed_later() {
    let mut rng = StdRng::seed_from_u64(1);
    for turn in 0..flips() {
        let folders = Folders::in_memory();
        let (mut store, mut written) = folders.fill();
        let (place, path) = match turn % 2 {
            0 => (StoragePlace::Disk, folders.config.data_dir.join(DISK_FILE)),
            _ => (StoragePlace::Journal, folders.journal()),
        };
        let path = [tail::path_of(&path), path][turn / 2 % 2].clone();
        let bit = draw_bit(&fs::read(&path).unwrap(), &mut rng);
        flip(&path, bit);
        for key in ["key-0", "key-2", "key-4"] {
            store.apply(&[change(place, key, Some("new"))]).unwrap();
            written.insert((place, key.into()), "new".into());
        }
        drop(store);
        let what = format!("bit {bit} of {place:?}");
        assert_nothing_is_misread(&folders.open().unwrap().1, &written, place, &what);
    }
}
