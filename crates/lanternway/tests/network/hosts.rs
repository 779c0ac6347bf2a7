//! A relay's agent on hosts whose defaults would hinder it.

use std::fs;
use std::process::Command;

use lanternway_testnet::{Plan, Ports, Process};

use crate::net::{Net, PERIOD, await_some, relay_command};
use crate::support::PROGRAM;

/// Has `shell` run `setting`, and then become an agent. Returns once that has made its key.
fn agent(mut shell: Command, setting: &str, line: &str) -> (Net, Process) {
    let mut ports = Ports::default();
    let net = Net::found(&Plan::loopback(PERIOD, 0, &mut ports).unwrap(), ports);
    let script = format!("{setting} && exec \"$0\" {line}");
    shell.current_dir(net.dir()).args(["-c", &script, PROGRAM]);
    let agent = Process::spawn(shell).unwrap();
    await_some("its key", || {
        fs::metadata(net.dir().join("relay/identity.key")).ok()
    });
    (net, agent)
}

#[test]
fn an_agent_raises_its_limit_on_open_files() {
    let (_net, agent) = agent(
        Command::new("sh"),
        "ulimit -Sn 200",
        &relay_command("relay"),
    );
    let limits = fs::read_to_string(format!("/proc/{}/limits", agent.pid())).unwrap();
    let mut numbers = limits
        .split_once("Max open files")
        .unwrap()
        .1
        .split_whitespace();
    assert_eq!(numbers.next(), numbers.next());
}

#[test]
#[ignore = "needs unshare"]
fn an_agent_on_all_addresses_is_reached_over_ipv4_though_the_host_has_bindv6only() {
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--net", "sh"]);
    let setting = "ip link set lo up && echo 1 >/proc/sys/net/ipv6/bindv6only";
    let line =
        "relay --network network.toml --dir relay --address 127.0.0.1:9001 --listen [::]:9001";
    let (_net, agent) = agent(shell, setting, line);
    await_some("a connection over IPv4", || {
        let mut probe = Command::new("nsenter");
        probe.args(["--user", "--net", "--preserve-credentials", "--target"]);
        probe.arg(agent.pid().to_string());
        probe.args(["bash", "-c", ": </dev/tcp/127.0.0.1/9001"]);
        probe.output().unwrap().status.success().then_some(())
    });
}
