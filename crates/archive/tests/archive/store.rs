use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanternway_archive::Store;
use lanternway_files::checked;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Digest, Document, Network, Period, Timestamp, VoidPeriods};

use crate::{Scene, add_all};

/// How many of the lists it can't give. What it gives is exact.
fn lost(store: &Store, lists: &[Document]) -> usize {
    let texts = |list: &Document| (list.to_text(), list.annex_text());
    let read =
        |list: &Document| (store.list(list.id())).inspect(|it| assert_eq!(texts(it), texts(list)));
    lists.iter().filter(|list| read(list).is_none()).count()
}

#[test]
fn lists_that_came_in_any_order_are_rebuilt_exactly_after_a_restart() {
    let scene = Scene::new();
    let chain = scene.chain((490..510).chain(515..540));
    add_all(
        &scene.open(),
        chain[20..].iter().chain(chain[..20].iter().rev()),
    );
    let store = scene.open();
    assert_eq!(lost(&store, &chain), 0);
    assert_eq!(
        store.catalog().chain(),
        Vec::from_iter(chain.iter().map(|it| it.id()))
    );
    let files = scene.files();
    assert!(
        files
            .iter()
            .filter(|it| it.extension().unwrap() == "snapshot")
            .count()
            <= 5
    );
}

#[test]
fn lists_that_come_backwards_are_few_deltas_from_a_snapshot_before_any_spare_is_written() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(56..=140));
    chain.iter().rev().for_each(|it| store.add(it).unwrap());
    let period = |name: &str| name.split('-').next().unwrap().parse::<u64>().unwrap();
    let bases = BTreeMap::from_iter(scene.files().iter().filter_map(|file| {
        let (list, base) = file.file_name()?.to_str()?.split_once(".from-")?;
        Some((period(list), period(base)))
    }));
    let deltas = |list| std::iter::successors(bases.get(list), |it| bases.get(it)).count();
    assert_eq!(bases.len(), chain.len() - 1);
    assert_eq!(bases.keys().map(deltas).max(), Some(1 + 7 + 7));
    drop(store);
    assert_eq!(lost(&scene.open(), &chain), 0);
}

#[test]
fn any_damaged_file_costs_seven_lists_at_most_and_one_list_brings_them_back() {
    let scene = Scene::new();
    let chain = scene.chain(499..530);
    add_all(&scene.open(), &chain);
    let files = scene.files();
    for file in &files {
        let sound = fs::read(file).unwrap();
        let mut bytes = sound.clone();
        bytes[sound.len() / 2] ^= 1;
        fs::write(file, bytes).unwrap();
        let store = scene.open();
        assert!(lost(&store, &chain) <= 7, "{}", file.display());
        let name = file.file_name().unwrap().to_str().unwrap();
        add_all(
            &store,
            chain
                .iter()
                .find(|it| name.starts_with(&format!("{}-", it.period()))),
        );
        assert_eq!(store.catalog().chain().len(), chain.len());
        assert_eq!(fs::read(file).unwrap(), sound, "{}", file.display());
        let added = scene.files().into_iter().filter(|it| !files.contains(it));
        added.for_each(|it| fs::remove_file(it).unwrap());
    }
}

#[test]
fn a_scrub_finds_votes_that_are_damaged_and_those_that_are_put_back() {
    let scene = Scene::new();
    let (store, id) = (scene.open(), scene.chain([1])[0].id());
    store.add_votes(id, b"votes").unwrap();
    let file = &scene.files()[0];
    let sound = fs::read(file).unwrap();
    fs::write(file, &sound[..sound.len() - 1]).unwrap();
    store.scrub(0).unwrap();
    assert!(!store.catalog().has_votes(id) && file.with_added_extension("damaged").exists());
    fs::write(file, sound).unwrap();
    store.scrub(1).unwrap();
    assert_eq!(store.votes(id).unwrap(), b"votes");
}

#[test]
fn parity_makes_any_one_file_again_with_no_servers_help() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(508..552));
    add_all(&store, &chain);
    for list in &chain {
        store.add_votes(list.id(), list.text()).unwrap();
    }
    let scrub = |store: &Store| [0, 2].map(|round| store.scrub(round).unwrap());
    scrub(&store);
    let files = scene.files();
    let is_named = |file: &Path, part: &str| file.to_str().unwrap().contains(part);
    assert_eq!(files.iter().filter(|it| is_named(it, ".parity")).count(), 2);
    // The authorities still have the latest.
    let is_old = |file: &&PathBuf| !(540..552).any(|it| is_named(file, &format!("/{it}-")));
    for file in files.iter().filter(is_old) {
        let sound = fs::read(file).unwrap();
        fs::remove_file(file).unwrap();
        scrub(&store);
        assert_eq!(fs::read(file).unwrap(), sound, "{}", file.display());
    }
    assert_eq!(scene.files().len(), files.len());

    // Damage that a start or a read comes upon doesn't wait for a scrub.
    drop(store);
    let harm = |list: &Document, kind: &str| {
        let name = format!("{}.{kind}", list.digest());
        fs::write(files.iter().find(|it| is_named(it, &name)).unwrap(), "").unwrap();
    };
    harm(&chain[5], "from");
    let store = scene.open();
    assert_eq!(lost(&store, &chain), 7);
    add_all(&store, []);
    assert_eq!(lost(&store, &chain), 0);
    let is_mended = |list: &Document| {
        harm(list, "votes");
        assert_eq!(store.votes(list.id()), None);
        add_all(&store, []);
        store.votes(list.id()).as_deref() == Some(list.text())
    };
    assert!(is_mended(&chain[6]));

    // Three at once are lost, and the rest get new parity. So they do when one has come back with other bytes.
    harm(&chain[7], "votes");
    assert!(is_mended(&chain[8]) && is_mended(&chain[7]));
    harm(&chain[6], "votes");
    harm(&chain[7], "votes");
    assert!(!is_mended(&chain[8]) && is_mended(&chain[9]));
    store.add_votes(chain[10].id(), b"other bytes").unwrap();
    scrub(&store);
    assert!(is_mended(&chain[11]));
    assert_eq!(store.votes(chain[10].id()).unwrap(), b"other bytes");
}

#[test]
fn a_sound_file_that_this_release_cannot_decode_stays_as_it_is() {
    let scene = Scene::new();
    let list = &scene.chain([1])[0];
    add_all(&scene.open(), [list]);
    let file = &scene.files()[0];
    let mut content = checked::read(file, 1 << 20).unwrap();
    content.truncate(40);
    checked::write(file, &content).unwrap();
    let store = scene.open();
    assert!(store.list(list.id()).is_none());
    add_all(&store, []);
    assert_eq!(checked::read(file, 1 << 20).unwrap(), content);
}

#[test]
fn passed_over_lists_and_twins_are_kept_beside_the_chain_and_void_ones_are_not_given() {
    let scene = Scene::new();
    let chain = scene.chain([1, 2, 4, 5]);
    let others = [3, 4].map(|period| scene.sign(period, Some(&chain[1]), Vec::new()));
    let store = scene.open();
    add_all(&store, others.iter().chain(&chain));
    assert_eq!(lost(&store, &others), 0);
    assert!(
        others
            .iter()
            .all(|it| store.catalog().is_on_chain(it.id()) == Some(false))
    );
    assert_eq!(store.catalog().splits(), [Period(4)].into());
    assert_eq!(store.list_of(Period(3)).unwrap(), others[0]);
    assert_eq!(store.list_of(Period(4)).unwrap(), chain[2]);

    let mut file = scene.net.network.file().clone();
    let (first, last) = (Period(4), Period(5));
    file.void.push(VoidPeriods { first, last });
    let voided = Store::read(scene.folder.path(), Network::new(file).unwrap().into()).unwrap();
    assert_eq!(voided.catalog().newest(), Some(others[0].id()));
    assert_eq!(lost(&voided, &chain), 2);
}

#[test]
#[ignore = "long"]
fn a_second_writer_another_network_and_a_later_format_are_refused() {
    let scene = Scene::new();
    let refusal = |net: &TestNetwork| {
        Store::open(scene.folder.path(), net.network.clone())
            .err()
            .unwrap()
            .cause
    };
    let first = scene.open();
    assert!(refusal(&scene.net).contains("another archive is using it"));
    drop(first);
    assert!(
        refusal(&TestNetwork::new(
            Timestamp::from_secs(1_800_000_000),
            Duration::from_hours(1)
        ))
        .contains("another network")
    );
    fs::write(scene.folder.path().join("archive.toml"), "format = 2").unwrap();
    assert!(refusal(&scene.net).contains("has format 2"));
}

#[test]
fn a_folder_of_format_1_opens() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/archive-v1");
    let store = Store::read(&folder, Scene::new().net.network).unwrap();
    for period in 6..=9 {
        let list = store.list_of(Period(period)).unwrap();
        assert!(
            list.body()
                .relays()
                .any(|it| it.profile.nickname.as_str() == "relay12")
        );
    }
    assert_eq!(
        store.votes(store.catalog().newest().unwrap()).unwrap(),
        b"votes"
    );
}

#[test]
fn any_two_files_of_a_group_come_back_together() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(510..=512));
    add_all(&store, &chain);
    let noise = (0..5000).flat_map(|it| Digest::of_value(&it).0);
    store
        .add_votes(chain[0].id(), &Vec::from_iter(noise))
        .unwrap();
    store.scrub(2).unwrap();
    let mut files = scene.files();
    files.retain(|file| file.parent().unwrap().ends_with("0"));
    for (place, one) in files.iter().enumerate() {
        for other in &files[..place] {
            let read = || [one, other].map(|file| fs::read(file).ok());
            let sound = read();
            fs::remove_file(one).unwrap();
            fs::remove_file(other).unwrap();
            store.scrub(2).unwrap();
            assert!(read() == sound, "{one:?} and {other:?}");
        }
    }
}

#[test]
fn old_votes_that_come_late_get_parity_at_the_next_scrub() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(511..560));
    add_all(&store, &chain);
    let old = chain[1].id();
    store.add_votes(old, b"votes").unwrap();
    // It is the other shelf's turn.
    store.scrub(2).unwrap();
    let is_votes = |file: &PathBuf| file.extension().unwrap() == "votes";
    fs::remove_file(scene.files().into_iter().find(is_votes).unwrap()).unwrap();
    store.scrub(0).unwrap();
    assert_eq!(store.votes(old).unwrap(), b"votes");
}

#[test]
fn a_start_makes_again_a_list_that_was_deleted_from_an_old_shelf() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(505..=512));
    add_all(&store, &chain);
    store.scrub(2).unwrap();
    drop(store);
    let is_it = |file: &PathBuf| file.to_str().unwrap().contains("/509-");
    fs::remove_file(scene.files().into_iter().find(is_it).unwrap()).unwrap();
    let store = scene.open();
    add_all(&store, []);
    assert_eq!(lost(&store, &chain), 0);
}

#[test]
fn a_passed_over_list_just_before_a_hole_is_not_on_the_chain() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain([1, 3, 4]));
    let passed_over = scene.sign(2, Some(&chain[0]), Vec::new());
    add_all(&store, [&chain[0], &passed_over, &chain[2]]);
    assert_eq!(store.catalog().is_on_chain(passed_over.id()), None);
    add_all(&store, [&chain[1]]);
    assert_eq!(store.catalog().is_on_chain(passed_over.id()), Some(false));
}

#[test]
fn a_final_list_before_a_hole_is_on_the_chain() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(1..=4));
    add_all(&store, [&chain[0], &chain[1], &chain[3]]);
    let places = [0, 1, 3].map(|it| store.catalog().is_on_chain(chain[it].id()));
    assert_eq!(places, [Some(true), None, Some(true)]);
}

#[test]
fn a_reader_makes_up_for_lost_files_from_parity_and_writes_nothing() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(505..=512));
    add_all(&store, &chain);
    store.add_votes(chain[1].id(), b"votes").unwrap();
    store.scrub(2).unwrap();
    let read = || Store::read(scene.folder.path(), scene.net.network.clone()).unwrap();
    let file = |part| (scene.files().into_iter()).find(|it| it.to_str().unwrap().contains(part));
    let votes = file(".votes").unwrap();
    fs::write(&votes, "").unwrap();
    assert_eq!(read().votes(chain[1].id()).unwrap(), b"votes");
    fs::remove_file(file("/509-").unwrap()).unwrap();
    fs::write(file(".parity").unwrap(), "").unwrap();
    let files = scene.files();
    assert_eq!(lost(&read(), &chain), 0);
    assert!(scene.files() == files && fs::read(votes).unwrap().is_empty());
}

#[test]
#[ignore = "long"]
fn a_folder_that_is_removed_under_its_writer_becomes_a_whole_archive_again() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(1..=3));
    add_all(&store, &chain[..2]);
    let (folder, network) = (scene.folder.path(), || scene.net.network.clone());
    fs::remove_dir_all(folder).unwrap();
    store.add(&chain[2]).unwrap();
    assert_eq!(lost(&Store::read(folder, network()).unwrap(), &chain), 2);
    assert_eq!(store.catalog().chain(), [chain[2].id()]);
    assert!(Store::open(folder, network()).is_err());
}

#[test]
fn votes_that_are_gone_are_read_through_parity_and_count_as_losses() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(509..=512));
    add_all(&store, &chain);
    (chain[..3].iter()).for_each(|list| store.add_votes(list.id(), b"votes").unwrap());
    store.scrub(2).unwrap();
    let read = || Store::read(scene.folder.path(), scene.net.network.clone()).unwrap();
    assert!(read().losses().unwrap().is_empty());
    let mut files = scene.files();
    files.retain(|it| it.extension().unwrap() == "votes");
    files.sort();
    fs::remove_file(&files[0]).unwrap();
    assert_eq!(read().votes(chain[0].id()).unwrap(), b"votes");
    (files[1..].iter()).for_each(|it| fs::remove_file(it).unwrap());
    assert_eq!(read().losses().unwrap(), [509, 510, 511].map(Period).into());
}

#[test]
fn the_last_files_get_parity_once_the_newest_list_has_expired_or_is_on_a_later_shelf() {
    for is_ended in [true, false] {
        let scene = Scene::new();
        let (store, chain) = (scene.open(), scene.chain([1, 2, 3, 600, 1200]));
        add_all(&store, &chain[..3]);
        store.add_votes(chain[1].id(), b"votes").unwrap();
        let file =
            |kind: &str| (scene.files().into_iter()).find(|it| it.extension().unwrap() == kind);
        store.scrub(6).unwrap();
        assert_eq!(file("parity"), None);
        add_all(&store, chain[3..].iter().filter(|_| !is_ended));
        // With three shelves, it is another's turn.
        store.scrub(7).unwrap();
        fs::remove_file(file("votes").unwrap()).unwrap();
        assert_eq!(store.votes(chain[1].id()), None);
        add_all(&store, []);
        assert_eq!(store.votes(chain[1].id()).unwrap(), b"votes");
    }
}

#[test]
fn the_lot_of_a_start_reaches_a_shelf_that_the_rounds_of_one_hour_a_day_miss() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain([1, 600, 1200]));
    add_all(&store, &chain);
    store.add_votes(chain[0].id(), b"votes").unwrap();
    store.scrub(1200).unwrap();
    let is_votes = |file: &PathBuf| file.extension().unwrap() == "votes";
    let file = scene.files().into_iter().find(is_votes).unwrap();
    let sound = fs::read(&file).unwrap();
    fs::write(&file, "").unwrap();
    (1..=7).for_each(|day| store.scrub(1200 + 24 * day).unwrap());
    assert!(fs::read(&file).unwrap().is_empty());
    store.scrub_by_lot(3).unwrap();
    assert_eq!(fs::read(&file).unwrap(), sound);
}
