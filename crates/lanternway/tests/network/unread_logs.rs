//! Servers and agents go on when nobody reads what they print. A command that ends by itself waits.

use std::fs::File;
use std::io::{Write as _, read_to_string};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use lanternway_testnet::{Plan, Ports, Process};
use serde_json::Value;

use crate::net::{Net, PERIOD, await_some, relay_command};
use crate::support::{PROGRAM, command};

/// The end that takes no more, and the end to read.
fn full_pipe() -> (UnixStream, UnixStream) {
    let (mut full, unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
    (full, unread)
}

#[test]
#[ignore = "long"]
fn an_authority_a_cache_and_a_relay_work_and_can_be_stopped_when_nobody_reads_their_logs() {
    let (full, _unread) = full_pipe();
    let spawn = |mut command: Command| {
        let full = || OwnedFd::from(full.try_clone().unwrap());
        command.stdout(full()).stderr(full());
        Process::spawn(command).unwrap()
    };
    let mut ports = Ports::default();
    let plan = Plan::loopback(PERIOD, 1, &mut ports).unwrap();
    let mut net = Net::found(&plan, ports);
    let nodes = net.testnet.nodes().to_vec();
    let [authority, others @ .., cache] = &nodes[..] else {
        unreachable!()
    };
    net.cluster.claim_ports(&nodes).unwrap();
    net.cluster.start(others).unwrap();
    let mut unread = Vec::from([authority, cache].map(|node| {
        let mut command = Command::new(PROGRAM);
        command.args(&node.command(Path::new(PROGRAM))[1..]);
        spawn(command)
    }));
    unread.push(spawn(command(net.dir(), &relay_command("unread"))));

    for node in [authority, cache] {
        net.await_document(node, "a running relay", |document| {
            let mut entries = document.body().entries.iter();
            entries.any(|it| it.profile.nickname.to_string() == "unread" && it.is_usable())
        });
    }
    unread.iter_mut().for_each(Process::terminate);
    for mut process in unread {
        assert!(await_some("its end", || process.exit_status()).success());
    }
}

#[test]
#[ignore = "long"]
fn a_relay_command_that_ends_by_itself_waits_for_the_reader_of_its_result() {
    let net = Net::start(0);
    for (ending, standing) in [("--once", "active"), ("--leave", "leaving")] {
        let (full, unread) = full_pipe();
        let line = format!("{} {ending} --json", relay_command("late"));
        let mut relay = command(net.dir(), &line);
        relay.stdout(OwnedFd::from(full));
        let receipt = || std::fs::read(net.dir().join("late/receipt")).ok();
        let before = receipt();
        let mut relay = Process::spawn(relay).unwrap();
        await_some("a receipt", || (receipt() != before).then_some(()));
        // Twice as long as a server waits for its reader when it is stopped.
        sleep(Duration::from_secs(2));
        let printed = read_to_string(unread).unwrap();
        let result: Value = serde_json::from_str(&printed).expect("one object");
        assert_eq!(result["standing"], standing);
        assert!(await_some("its end", || relay.exit_status()).success());
    }
}

#[test]
#[ignore = "long"]
fn a_command_whose_result_cannot_be_written_says_that_its_work_is_done_at_any_log_level() {
    let net = Net::start(0);
    let once = format!("{} --once", relay_command("full"));
    for (line, code) in [(&*once, 0), ("manuals pages", 1)] {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let mut command = command(net.dir(), &format!("{line} --json --log-level off"));
        let ended = command.stdout(full).output().unwrap();
        let said = String::from_utf8(ended.stderr).unwrap();
        assert!(said.contains("the work is done"), "{line}: {said}");
        assert_eq!(ended.status.code(), Some(code), "{line}");
    }
}
