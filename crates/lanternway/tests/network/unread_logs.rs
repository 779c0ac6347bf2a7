//! Servers and agents go on when nobody reads what they print.

use std::io::Write as _;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use lanternway_testnet::{Plan, Ports, Process};

use crate::net::{Net, PERIOD, await_some, relay_command};
use crate::support::{PROGRAM, command};

#[test]
fn an_authority_a_cache_and_a_relay_work_and_can_be_stopped_when_nobody_reads_their_logs() {
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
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
