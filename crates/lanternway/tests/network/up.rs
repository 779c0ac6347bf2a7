use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use lanternway_format::{Document, Network};
use lanternway_testnet::{Process, Testnet};
use serde::Deserialize;

use crate::net::{await_document, await_some};
use crate::support::{PROGRAM, command, fail};

const UP: &str = "up --dir net --period 2s --relays 50 --caches 2 --clients 2";

#[derive(Deserialize)]
struct Listed {
    name: String,
    role: String,
    pid: u32,
    url: String,
    data_dir: String,
    command: Vec<String>,
}

fn start(dir: &Path) -> (Process, Vec<Listed>, Network) {
    let mut up = command(dir, UP);
    up.stdout(File::create(dir.join("out")).unwrap())
        .stderr(File::create(dir.join("log")).unwrap());
    let mut process = Process::spawn(up).unwrap();
    let nodes = await_some("nodes.json", || {
        assert_eq!(
            process.exit_status(),
            None,
            "{}",
            fs::read_to_string(dir.join("log")).unwrap()
        );
        fs::read(dir.join("net/nodes.json")).ok()
    });
    (
        process,
        serde_json::from_slice(&nodes).unwrap(),
        lanternway_files::read_network(&dir.join("net/network.toml")).unwrap(),
    )
}

fn await_text(file: &Path, text: &str) {
    await_some(text, || {
        fs::read_to_string(file)
            .unwrap()
            .contains(text)
            .then_some(())
    });
}

fn is_alive(node: &Listed) -> bool {
    fs::read(format!("/proc/{}/cmdline", node.pid))
        .is_ok_and(|words| words.starts_with(PROGRAM.as_bytes()))
}

fn signal(name: &str, node: &Listed) {
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -{name} {}", node.pid)])
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn up_runs_stops_and_resumes() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let (mut up, nodes, network) = start(dir);
    let count = |role: &str| nodes.iter().filter(|node| node.role == role).count();
    assert_eq!((count("authority"), count("cache")), (9, 2));
    let is_full = |document: &Document| {
        document.body().relays().count() >= 50 && document.signatures().len() == 9
    };
    let before = await_document(&network, &nodes[10].url, "the relays", is_full);
    await_text(&dir.join("out"), "after the cut, 2 of 2 clients current");
    fail(dir, UP, 1, "another `lanternway up` is running");

    let victim = &nodes[0];
    signal("KILL", victim);
    await_text(&dir.join("log"), &format!("{} has ended", victim.name));
    fs::remove_dir_all(&victim.data_dir).unwrap();
    let again = Process::start(&victim.command, &dir.join("again")).unwrap();
    await_document(&network, &victim.url, "the restarted authority", is_full);
    drop(again);

    signal("STOP", &nodes[1]);
    up.terminate();
    assert_eq!(
        await_some("up to stop", || up.exit_status()).code(),
        Some(0)
    );
    assert!(!nodes.iter().any(is_alive));
    fail(
        dir,
        &UP.replace("2s", "3s"),
        1,
        "was founded with --period 2s",
    );

    let (up, nodes, resumed) = start(dir);
    assert_eq!(resumed, network);
    let after = await_document(
        &network,
        &nodes[9].url,
        "a document after the resume",
        is_full,
    );
    assert!(after.body().height > before.body().height);
    let kept = before
        .body()
        .relays()
        .filter(|entry| after.body().entry(&entry.profile.identity).is_some());
    assert!(kept.count() >= 45);

    signal("STOP", &nodes[1]);
    drop(up);
    await_some("the nodes of a killed up to end", || {
        (!nodes.iter().any(is_alive)).then_some(())
    });
    Testnet::open(&dir.join("net"))
        .unwrap()
        .unwrap()
        .nodes()
        .iter()
        .for_each(|node| node.clear_runtime_dir());
}

#[test]
fn up_says_when_it_may_open_too_few_files() {
    let output = Command::new("sh")
        .args(["-c", "ulimit -n 256 && exec \"$0\" up", PROGRAM])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        String::from_utf8(output.stderr)
            .unwrap()
            .contains("the limit on open files is 256")
    );
}

#[test]
fn stopping_a_network_leaves_a_runtime_folder_that_its_copy_is_using() {
    let mut net = crate::net::Net::alone();
    let node = net.authorities[0].clone();
    net.cluster.kill(std::slice::from_ref(&node));
    // As the copy's authority does, whose ports may be in another namespace.
    let in_use = fs::File::open(node.runtime_dir().unwrap()).unwrap();
    in_use.lock().unwrap();
    drop(net);
    assert!(node.runtime_dir().unwrap().exists());
    node.clear_runtime_dir();
}
