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
            succeed(folder.path(), &format!("audit chain {source} --to 3"));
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
