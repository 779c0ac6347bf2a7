//! Flipped bits in the files of running and stopped nodes.

use std::fs;
use std::path::{Path, PathBuf};

use lanternway_files::Draft;
use lanternway_format::Period;
use lanternway_testnet::Node;
use rand::{Rng as _, SeedableRng as _, rngs::StdRng};

use crate::net::{Net, await_some};

/// How often every file of three authorities and a cache is damaged. `LANTERNWAY_FLIPS` asks for more.
const TURNS: usize = 3;

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|file| file.unwrap().path());
    let below = |path: PathBuf| {
        if path.is_dir() {
            files(&path)
        } else {
            vec![path]
        }
    };
    paths.flat_map(below).collect()
}

fn stored_files(node: &Node) -> Vec<PathBuf> {
    // An authority's keys can't be had from peers. A cache makes new ones.
    let folders = [
        node.runtime_dir().unwrap_or(node.keys_dir()),
        node.data_dir(),
    ]
    .into_iter();
    let mut all: Vec<_> = folders.flat_map(|folder| files(&folder)).collect();
    all.retain(|path| path.extension().is_none_or(|end| end != "damaged"));
    all
}

/// Flips one bit: in the header, or in a byte that is in use.
fn flip(path: &Path, rng: &mut StdRng) {
    let mut bytes = fs::read(path).unwrap();
    let end = if rng.random() { 128 } else { usize::MAX };
    let used: Vec<_> = (0..bytes.len().min(end))
        .filter(|at| bytes[*at] != 0)
        .collect();
    if !used.is_empty() {
        bytes[used[rng.random_range(0..used.len())]] ^= 1 << rng.random_range(0..8);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn nodes_with_a_flipped_bit_in_every_file_come_back_and_agree() {
    let mut net = Net::start(1);
    let all = net.testnet.nodes().to_vec();
    let (relay, _) = net.upload_once("relay", "");
    let turns = std::env::var("LANTERNWAY_FLIPS").map_or(TURNS, |turns| turns.parse().unwrap());
    let (mut rng, mut flips) = (StdRng::seed_from_u64(1), 0);
    for turn in 0..turns {
        let hit = [&all[turn % 3 * 3..][..3], &all[9..]].concat();
        net.cluster.kill(&hit);
        for path in hit.iter().flat_map(stored_files) {
            flip(&path, &mut rng);
            flips += 1;
        }
        net.cluster.start(&hit).unwrap();
        let last = net.await_everyone(&all[9]);
        // The relay doesn't run, so on a slow machine it is dropped before the last turn.
        let may_be_dropped = last.body().height.0 > lanternway_format::Entry::IDLE_DOCUMENTS;
        assert!(last.body().entry(&relay).is_some() || may_be_dropped);

        // Each of them gets back the documents that it set aside.
        let spared = &all[(turn + 1) % 3 * 3];
        let periods = (1..=last.period().0).map(Period);
        let history: Vec<_> = periods
            .filter_map(|period| net.document(spared, period))
            .collect();
        for node in &hit {
            await_some(&format!("the whole history at {}", node.name), || {
                let copies = history.iter().map(|original| {
                    let copy = net.document(node, original.period());
                    copy.inspect(|copy| assert_eq!(copy.digest(), original.digest()))
                });
                (copies.flatten().count() == history.len()).then_some(())
            });
        }
        assert!(net.cluster.newly_ended().is_empty());
    }
    for node in &all {
        let log = fs::read_to_string(node.log_file()).unwrap();
        assert!(log.contains("damaged"), "{} noticed nothing", node.name);
        assert!(
            !log.contains("conflicting") && !log.contains("panicked"),
            "{log}"
        );
    }
    println!("{flips} bits flipped");
}

#[test]
#[ignore = "long"]
fn when_every_authority_loses_its_disk_the_chain_goes_on_from_a_cache() {
    let mut net = Net::start(1);
    let all = net.testnet.nodes().to_vec();
    let (relay, from) = net.upload_once("heron", "");
    let before = net.await_document(&all[9], "the relay", |document| document.period() >= from);
    net.cluster.kill(&all[..9]);
    for node in &all[..9] {
        fs::remove_dir_all(node.data_dir()).unwrap();
        node.clear_runtime_dir();
    }
    net.cluster.start(&all[..9]).unwrap();
    let after = net.await_everyone(&all[0]);
    assert!(after.body().height > before.body().height);
    assert_eq!(
        after
            .body()
            .entry(&relay)
            .unwrap()
            .profile
            .nickname
            .as_str(),
        "heron"
    );
}

#[test]
#[ignore = "long"]
fn an_authority_exits_when_its_runtime_folder_is_emptied_and_its_next_start_clears_drafts_away() {
    let mut net = Net::start(0);
    let node = net.authorities[0].clone();
    for path in files(&node.runtime_dir().unwrap()) {
        fs::remove_file(path).unwrap();
    }
    let status = await_some("its exit", || net.cluster.process(&node)?.exit_status());
    assert_eq!(status.code(), Some(1));
    net.cluster.kill(std::slice::from_ref(&node));

    let left = Draft::write(&node.data_dir().join("uptime"), b"half").unwrap();
    net.cluster.start(std::slice::from_ref(&node)).unwrap();
    net.await_everyone(&node);
    assert!(left.is_cancelled());
}
