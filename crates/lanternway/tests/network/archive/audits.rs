//! Audits find the same in an archive's folder and in the running archive.

use std::fs;

use lanternway_archive::Store;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Period};
use lanternway_net::system_time;
use tempfile::TempDir;

use super::Running;
use crate::net::PERIOD;
use crate::support::{fail, succeed};

/// An archive with these lists, each given as its period and its parent's. The first of each period is a file too.
/// Beside them is a receipt that the second honours.
fn archive(lists: &[(u64, u64)], lost: u64) -> (TempDir, Store) {
    let net = TestNetwork::new(system_time() - PERIOD * 20, PERIOD);
    let folder = tempfile::tempdir().unwrap();
    fs::write(
        folder.path().join("network.toml"),
        net.network.file().to_toml(),
    )
    .unwrap();
    let store = Store::open(&folder.path().join("archive"), net.network.clone()).unwrap();
    let mut made: Vec<Document> = Vec::new();
    for (&(period, parent), relay) in lists.iter().zip(1..) {
        let parent = made.iter().find(|it| it.period() == Period(parent));
        made.push(net.sign(net.body(Period(period), parent, vec![testing::entry(relay)])));
    }
    for list in made.iter().rev().filter(|it| it.period() != Period(lost)) {
        fs::write(folder.path().join(list.period().to_string()), list.text()).unwrap();
        store.add(list).unwrap();
    }
    let descriptor = testing::descriptor(2, system_time());
    let descriptor = descriptor.sign(&net.network, &testing::key("relay", 2));
    let receipt = net.receipt(descriptor.digest(), Period(2), 6);
    fs::write(folder.path().join("descriptor"), descriptor.bytes()).unwrap();
    fs::write(folder.path().join("receipt"), receipt.to_bytes()).unwrap();
    (folder, store)
}

fn both_ways(folder: &TempDir, check: impl Fn(&str)) {
    check("--network network.toml --saved archive");
    let running = Running::start(folder.path(), "--dir archive");
    check(&format!("--network network.toml --from {}", running.url));
}

#[test]
fn a_twin_fails_the_chain_and_proves_a_split() {
    let (folder, _) = archive(&[(1, 0), (2, 1), (2, 1), (3, 2)], 0);
    both_ways(&folder, |source| {
        fail(
            folder.path(),
            &format!("audit chain {source}"),
            1,
            "two lists for period 2",
        );
        succeed(folder.path(), &format!("audit split {source} 2"));
    });
}

#[test]
fn a_hole_or_a_forsaken_final_list_fails_the_chain_unless_it_is_older_than_was_asked() {
    let holed = archive(&[(1, 0), (2, 1), (3, 2), (4, 3)], 2).0;
    let begun_anew = archive(&[(1, 0), (2, 1), (3, 0), (4, 3), (5, 3)], 0).0;
    for (folder, cause) in [
        (holed, "periods 2 to 2"),
        (begun_anew, "period 1 was final"),
    ] {
        both_ways(&folder, |source| {
            fail(folder.path(), &format!("audit chain {source}"), 1, cause);
            succeed(
                folder.path(),
                &format!("audit chain {source} --to 3 --votes-from 999"),
            );
        });
    }
}

#[test]
fn an_emptied_file_of_votes_fails_the_chain() {
    let (folder, store) = archive(&[(1, 0)], 0);
    let digest = store.catalog().newest().unwrap().digest;
    fs::write(
        folder
            .path()
            .join(format!("archive/lists/0/1-{digest}.votes")),
        "",
    )
    .unwrap();
    let line = "audit chain --network network.toml --saved archive";
    fail(folder.path(), line, 1, "votes of period 1 are damaged");
}

#[test]
fn a_finding_in_an_archive_is_repeated_from_what_was_saved() {
    for (lists, lost, cause) in [
        (&[(1, 0), (2, 1), (3, 2)], 2, "periods 2 to 2"),
        (&[(1, 0), (2, 1), (3, 0)], 0, "period 1 was final"),
        (&[(1, 0), (2, 1), (2, 1)], 0, "two lists for period 2"),
    ] {
        let (folder, _) = archive(lists, lost);
        both_ways(&folder, |source| {
            let fail = |line: &str| fail(folder.path(), line, 1, cause);
            fail(&format!("audit chain {source} --save kept"));
            fail("audit chain --network network.toml --saved kept");
            fs::remove_dir_all(folder.path().join("kept")).unwrap();
        });
    }
}

#[test]
fn behind_a_hole_only_a_final_list_honours_a_receipt() {
    let lists = [(1, 0), (2, 1), (3, 2), (4, 3), (5, 4)];
    let (folder, _) = archive(&lists, 4);
    both_ways(&folder, |source| {
        let report = succeed(folder.path(), &format!("audit receipt {source} ."));
        assert_eq!(report["verdict"], "honoured");
    });
    let (folder, _) = archive(&lists, 3);
    both_ways(&folder, |source| {
        fail(
            folder.path(),
            &format!("audit receipt {source} ."),
            1,
            "period 3 is no longer",
        );
    });
}

/// These archives have no votes.
const OF_FOLDER: &str = "audit chain --network network.toml --saved archive --votes-from 999";

/// Removes the files of a period's list.
fn remove(folder: &TempDir, period: u64) {
    for file in fs::read_dir(folder.path().join("archive/lists/0"))
        .unwrap()
        .flatten()
    {
        let name = file.file_name().into_string().unwrap();
        if name.starts_with(&format!("{period}-")) && !name.ends_with(".votes") {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

/// An archive of periods 1 to 4 and 512, with parity for the first four.
fn backup() -> TempDir {
    let net = TestNetwork::new(system_time() - PERIOD * 600, PERIOD);
    let folder = tempfile::tempdir().unwrap();
    fs::write(
        folder.path().join("network.toml"),
        net.network.file().to_toml(),
    )
    .unwrap();
    let store = Store::open(&folder.path().join("archive"), net.network.clone()).unwrap();
    let mut parent = None;
    for period in [1, 2, 3, 4, 512] {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
        store.add(parent.insert(list)).unwrap();
    }
    while store.reinforce().unwrap() {}
    store.scrub(2).unwrap();
    succeed(folder.path(), OF_FOLDER);
    folder
}

#[test]
fn a_backup_that_lost_its_oldest_or_newest_lists_fails_the_chain() {
    for (lost, cause) in [
        (1..=1, "period 1;"),
        (4..=4, "period 4;"),
        (2..=4, "period 4;"),
    ] {
        let folder = backup();
        fs::remove_dir_all(folder.path().join("archive/lists/1")).unwrap();
        lost.for_each(|period| remove(&folder, period));
        fail(folder.path(), OF_FOLDER, 1, cause);
    }
    let folder = backup();
    fs::remove_dir_all(folder.path().join("archive/lists/0")).unwrap();
    fail(folder.path(), OF_FOLDER, 1, "period 4;");
    succeed(folder.path(), &format!("{OF_FOLDER} --to 512"));
}

#[test]
fn a_saved_chain_that_lost_its_oldest_list_does_not_pass_again() {
    let folder = backup();
    succeed(folder.path(), &format!("{OF_FOLDER} --save kept"));
    fs::remove_file(folder.path().join("kept/1.txt")).unwrap();
    let again = "audit chain --network network.toml --saved kept";
    fail(folder.path(), again, 1, "back to period 2,");
    succeed(folder.path(), &format!("{again} --to 2"));
}

#[test]
fn a_saved_audit_that_was_cut_short_does_not_pass_when_it_is_repeated() {
    let (folder, store) = archive(&[(1, 0), (2, 1), (3, 2)], 0);
    let (dir, digest) = (folder.path(), store.catalog().chain()[1].digest);
    let votes = dir.join(format!("archive/lists/0/2-{digest}.votes"));
    fs::write(&votes, "").unwrap();
    let first = format!("{OF_FOLDER} --save kept");
    let again = "audit chain --network network.toml --saved kept";
    fail(dir, &first, 1, "votes of period 2 are damaged");
    fail(dir, again, 1, "didn't finish");
    fs::remove_file(votes).unwrap();
    assert_eq!(succeed(dir, &first), succeed(dir, again));
}

#[test]
fn a_failed_audit_spoils_none_that_release_0_5_saved() {
    let (folder, store) = archive(&[(1, 0), (2, 1)], 0);
    let (dir, digest) = (folder.path(), store.catalog().chain()[1].digest);
    let save = format!("{OF_FOLDER} --save kept");
    let first = succeed(dir, &save);
    for later_file in ["kept/chain.period", "kept/chain.archived"] {
        fs::remove_file(dir.join(later_file)).unwrap();
    }
    fs::write(dir.join(format!("archive/lists/0/2-{digest}.votes")), "").unwrap();
    fail(dir, &save, 1, "are damaged");
    assert_eq!(
        succeed(dir, "audit chain --network network.toml --saved kept"),
        first
    );
}

#[test]
fn a_failed_audit_does_not_pass_on_the_lists_that_another_kind_has_saved() {
    let (folder, store) = archive(&[(1, 0), (2, 1)], 0);
    let (dir, digest) = (folder.path(), store.catalog().chain()[1].digest);
    let save = format!("{OF_FOLDER} --save kept");
    succeed(dir, &save);
    fs::remove_file(dir.join("kept/chain.archived")).unwrap();
    fs::rename(dir.join("kept/chain.period"), dir.join("kept/merge.period")).unwrap();
    fs::write(dir.join(format!("archive/lists/0/2-{digest}.votes")), "").unwrap();
    fail(dir, &save, 1, "are damaged");
    let again = "audit chain --network network.toml --saved kept";
    fail(dir, again, 1, "didn't finish");
}
