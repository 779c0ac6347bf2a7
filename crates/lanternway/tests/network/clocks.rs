//! System clocks that jump, and periods of an hour. Clocks are set with Debian's `libfaketime`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lanternway_files::config;
use lanternway_format::{Document, Period, Timestamp};
use lanternway_net::system_time;
use lanternway_testnet::{Node, Plan, Ports, Process};
use serde_json::Value;

use crate::inspect::{NETWORK, assert_has, await_alert, await_status, get, items};
use crate::net::{Net, PERIOD, await_some, relay_command, sleep_until};
use crate::support::{PROGRAM, command, fail, run, succeed};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY_S: i64 = 86_400;

/// Nodes whose system clocks the test sets. Their monotonic clocks are left alone.
#[derive(Default)]
pub struct Hosts(BTreeMap<String, Process>);

impl Hosts {
    pub fn start(&mut self, nodes: &[Node], ahead_s: i64) {
        self.kill(nodes);
        set_clocks(nodes, ahead_s);
        for node in nodes {
            let library = faketime_library();
            // So that a limit on the size of files makes writes fail, as a full disk does.
            let mut words = vec![
                "env".into(),
                "--ignore-signal=XFSZ".into(),
                format!("LD_PRELOAD={library}"),
                format!("FAKETIME_TIMESTAMP_FILE={}", clock_file(node).display()),
                "FAKETIME_NO_CACHE=1".into(),
                "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
                "FAKETIME_DISABLE_SHM=1".into(),
            ];
            words.extend(node.command(Path::new(PROGRAM)));
            let process = Process::start(&words, &node.log_file()).unwrap();
            self.0.insert(node.name.clone(), process);
        }
        nodes.iter().for_each(|node| drop(get(node, "/health")));
    }

    /// Makes every write to a file fail, or work again.
    pub fn fill_disk(&self, node: &Node, is_full: bool) {
        let limit = if is_full {
            "--fsize=0:"
        } else {
            "--fsize=unlimited:"
        };
        let pid = format!("--pid={}", self.0[&node.name].pid());
        assert!(
            Command::new("prlimit")
                .args([&pid, limit])
                .status()
                .unwrap()
                .success()
        );
    }

    fn kill(&mut self, nodes: &[Node]) {
        nodes
            .iter()
            .for_each(|node| drop(self.0.remove(&node.name)));
    }

    fn reboot(&mut self, nodes: &[Node], ahead_s: i64) {
        self.kill(nodes);
        nodes.iter().for_each(Node::clear_runtime_dir);
        self.start(nodes, ahead_s);
    }
}

pub fn set_clocks(nodes: &[Node], ahead_s: i64) {
    for node in nodes {
        config::write_atomically(&clock_file(node), format!("{ahead_s:+}\n").as_bytes()).unwrap();
    }
}

pub fn faketime_library() -> String {
    let arch = std::env::consts::ARCH;
    let library = format!("/usr/lib/{arch}-linux-gnu/faketime/libfaketimeMT.so.1");
    assert!(Path::new(&library).exists(), "{library} is missing");
    library
}

fn clock_file(node: &Node) -> PathBuf {
    node.config_file().with_extension("clock")
}

/// Nine authorities and a cache, none of them started.
fn found(period: Duration, genesis: Option<Timestamp>) -> (Net, Vec<Node>) {
    let mut ports = Ports::default();
    let mut plan = Plan::loopback(period, 1, &mut ports).unwrap();
    plan.genesis = genesis.map_or(plan.genesis, |time| Timestamp::from_secs(time.as_secs()));
    let net = Net::found(&plan, ports);
    let nodes = net.testnet.nodes().to_vec();
    (net, nodes)
}

fn await_health(node: &Node, code: u16, text: &str) {
    await_some(&format!("{code} `{text}` from {}", node.name), || {
        let health = get(node, "/health");
        (health.0 == code && health.1.contains(text)).then_some(())
    });
}

fn status(net: &Net, node: &Node) -> Value {
    succeed(net.dir(), &format!("status {NETWORK} --from {}", node.url))
}

#[test]
#[ignore = "needs libfaketime"]
fn periods_stay_on_time_when_six_clocks_jump_a_day_ahead() {
    let (net, all) = found(PERIOD, None);
    let mut hosts = Hosts::default();
    hosts.start(&all, 0);
    net.await_everyone(&all[9]);

    set_clocks(&all[..6], DAY_S);
    await_alert(&net, &all[0], "its system clock jumped 24 hours ahead");
    let mut newest = Period(0);
    for _ in 0..2 {
        newest = net.await_everyone(&all[9]).period();
    }
    net.upload_once("relay", "--authority authority1");
    sleep_until(net.schedule().valid_after(newest));
    let fetch = format!("fetch {NETWORK} --state client --from {}", all[0].url);
    assert!(succeed(net.dir(), &fetch)["period"].as_u64() <= Some(net.next_round().0));
    assert_eq!(get(&all[0], "/v1/document").0, 200);
    let jumped = status(&net, &all[0]);
    assert!(jumped["newest"].as_u64() <= Some(net.next_round().0));
    let mut rounds = items(&jumped["rounds"]);
    assert!(rounds.any(|round| round["period"] == newest.0 && round["outcome"] == "on-time"));

    set_clocks(&all[..6], 0);
    net.await_everyone(&all[9]);
    await_status(&net, &all[0], "the end of the alert", |status| {
        (!status["alerts"].to_string().contains("clock")).then_some(())
    });
}

#[test]
#[ignore = "needs libfaketime"]
fn a_clock_that_is_set_right_is_believed_without_a_restart() {
    let (net, all) = found(PERIOD, None);
    let mut hosts = Hosts::default();
    hosts.start(&all[..1], -DAY_S);
    // By this clock, every peer's key has expired.
    hosts.start(&all[1..2], 90 * 365 * DAY_S);
    hosts.start(&all[2..], 0);
    await_alert(&net, &all[0], "its clock is 24 hours behind its peers'");
    await_alert(
        &net,
        &all[2],
        "the clock of authority1 is 24 hours behind this one",
    );
    set_clocks(&all[..2], 0);
    net.await_everyone(&all[9]);
}

#[test]
#[ignore = "needs libfaketime"]
fn a_cache_that_starts_a_day_off_is_listed_and_is_current_once_its_clock_is_set_right() {
    for ahead_s in [DAY_S, -DAY_S] {
        let (net, all) = found(PERIOD, None);
        let mut hosts = Hosts::default();
        hosts.start(&all[..9], 0);
        hosts.start(&all[9..], ahead_s);
        net.await_document(&all[0], "its upload", |it| it.body().caches().count() == 1);
        set_clocks(&all[9..], 0);
        net.await_document(&all[9], "the cache", |document| {
            document.body().caches().any(|cache| cache.is_usable())
        });
        await_health(&all[9], 200, "serving period");
    }
}

/// Follows "Periods signed ahead of time" in `docs/operating.md`.
#[test]
#[ignore = "needs libfaketime"]
fn the_runbook_undoes_periods_that_were_signed_a_day_ahead() {
    let (net, all) = found(PERIOD, None);
    let mut hosts = Hosts::default();
    hosts.start(&all, 0);
    let (relay, _) = net.upload_once("relay", "");
    let before = net.await_everyone(&all[9]);
    let fetch = |state: &str| format!("fetch {NETWORK} --state {state}");
    sleep_until(before.body().valid_after);
    succeed(net.dir(), &fetch("spared"));

    // A restart is the operator's word that the clock is right. The cache is misled too.
    let first = net.schedule().round_at(system_time() + HOUR * 24);
    hosts.reboot(&[&all[..6], &all[9..]].concat(), DAY_S);
    await_some("a client with a far-future list", || {
        // A client whose witnesses include all three with right clocks rightly refuses it, and keeps them.
        let _none_at_first = fs::remove_dir_all(net.dir().join("misled"));
        let fetched = run(net.dir(), &format!("{} --json", fetch("misled"))).stdout;
        (serde_json::from_str::<Value>(&fetched).ok()?["period"].as_u64()? >= first.0).then_some(())
    });
    let misleading = get(&all[0], "/v1/document").1;
    fs::write(net.dir().join("future.txt"), misleading).unwrap();
    let with_old_file = |dir: &str| {
        let options = "--identity-key shared.key --listen 127.0.0.1:0 --once --timeout 60s";
        let line = format!("relay --network old.toml --dir {dir} {options}");
        succeed(net.dir(), &line)["revision"].as_u64().unwrap()
    };
    fs::copy(net.testnet.network_file(), net.dir().join("old.toml")).unwrap();
    config::read_or_create_key(&net.dir().join("shared.key")).unwrap();
    assert!(with_old_file("ahead") > (system_time() + HOUR * 23).as_secs());

    // Step 1: set the clocks right, and restart. Nothing is published.
    hosts.start(&all, 0);
    await_alert(&net, &all[0], "ahead of time");
    let used = |node| status(&net, node)["used_through"].as_u64().unwrap();
    let last = all[..9].iter().map(used).max().unwrap();
    let stuck = net.next_round();
    sleep_until(net.schedule().valid_until(stuck));
    assert!(net.document(&all[8], stuck).is_none());

    // Steps 2 and 3: a new network file for everybody.
    let void = |first: u64| {
        format!("network void --first {first} --last {last} --out new.toml network.toml")
    };
    fail(net.dir(), &void(1), 1, "isn't in the future");
    succeed(net.dir(), &void(first.0));
    fs::rename(net.dir().join("new.toml"), net.testnet.network_file()).unwrap();
    hosts.start(&all, 0);

    let after = net.await_everyone(&all[9]);
    assert!(after.body().entry(&relay).is_some());
    net.upload_once("later", "");
    // Revisions don't fall, though a relay's file lacks the voiding.
    assert!(with_old_file("other") > (system_time() + HOUR * 24 * 365).as_secs());
    sleep_until(after.body().valid_after);
    for state in ["misled", "spared", "new"] {
        let period = succeed(net.dir(), &fetch(state))["period"]
            .as_u64()
            .unwrap();
        assert!(
            (after.period().0..=net.next_round().0).contains(&period),
            "{state}: {period}"
        );
    }
    fail(
        net.dir(),
        &format!("verify {NETWORK} future.txt"),
        1,
        "void",
    );
    succeed(net.dir(), &format!("audit chain {NETWORK}"));
}

#[test]
#[ignore = "long"]
fn an_hourly_network_that_starts_half_a_minute_before_genesis_has_a_list_at_once() {
    let (mut net, all) = found(HOUR, Some(system_time() + MINUTE / 2));
    net.cluster.start(&all).unwrap();
    await_health(&all[0], 200, "waiting for the first period");
    let first = await_some("period 1", || net.document(&all[9], Period(1)));
    assert_eq!(first.signatures().len(), 9);
    let next_cut = net.schedule().cut(Period(2));
    await_health(
        &all[0],
        200,
        &format!("safe to reboot if it is back by {}", next_cut - MINUTE / 2),
    );
    assert_has(
        &run(net.dir(), &format!("status {NETWORK}")).stdout,
        "afe to reboot",
    );
}

#[test]
#[ignore = "long"]
fn authorities_that_start_in_the_middle_of_a_round_say_that_they_sit_it_out() {
    let cut = system_time() + MINUTE * 3 / 4;
    let (mut net, all) = found(HOUR, Some(cut - MINUTE * 35));
    net.cluster.start(&all).unwrap();
    for authority in &all[..9] {
        await_health(authority, 503, "sitting out period 1");
    }
    assert_has(
        &run(net.dir(), &format!("status {NETWORK}")).stdout,
        "sitting out period 1",
    );
    let people = run(net.dir(), &format!("status {NETWORK}")).stdout;
    assert_has(&people, "it takes 6 authorities, and 0 are working");
}

#[test]
#[ignore = "needs libfaketime"]
fn at_hourly_periods_a_late_list_is_out_as_soon_as_the_sixth_authority_is_back() {
    // Period 2 began five minutes ago. The authorities last ran before its cut.
    let (net, all) = found(HOUR, Some(system_time() - MINUTE * 65));
    let mut hosts = Hosts::default();
    hosts.start(&all, -40 * 60);
    all[..9]
        .iter()
        .for_each(|node| await_health(node, 503, "sitting out period 1"));
    hosts.kill(&all);

    hosts.start(&[&all[..5], &all[9..]].concat(), 0);
    hosts.reboot(&all[8..9], 0);
    await_health(&all[8], 503, "sitting out period 2");
    await_health(&all[0], 503, "not safe to reboot");
    hosts.start(&all[5..6], 0);
    await_some("period 2", || net.document(&all[9], Period(2)));
    assert_eq!(
        succeed(net.dir(), &format!("fetch {NETWORK} --state client"))["period"],
        2
    );
}

#[test]
#[ignore = "needs libfaketime"]
fn an_agent_whose_clock_is_fast_still_sees_that_its_key_is_retired() {
    let net = Net::start(1);
    let mut agent = command(net.dir(), &relay_command("relay"));
    agent.env("LD_PRELOAD", faketime_library()).envs([
        ("FAKETIME", "+600"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME_DISABLE_SHM", "1"),
    ]);
    let _agent = Process::spawn(agent).unwrap();
    let has_relay = |document: &Document| document.body().relays().count() == 1;
    let listing = net.await_document(&net.authorities[0], "the relay", has_relay);
    let id = listing.body().relays().next().unwrap().id();
    sleep_until(listing.body().valid_after);
    let key = "--identity-key relay/identity.key";
    succeed(
        net.dir(),
        &format!("relay {NETWORK} --dir spare {key} --retire={id}"),
    );
    await_some("the note", || {
        fs::metadata(net.dir().join("relay/retired")).ok()
    });
}
