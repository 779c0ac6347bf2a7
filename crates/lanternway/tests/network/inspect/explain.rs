use std::fs;

use lanternway_files::config;
use lanternway_format::{Flags, PublicKey};
use lanternway_net::system_time;
use serde_json::Value;

use super::{NETWORK, assert_has, items};
use crate::net::{Net, await_some, relay_command};
use crate::support::{fail, run, succeed};

fn await_explanation(net: &Net, relay: &str, what: &str, accept: impl Fn(&Value) -> bool) -> Value {
    await_some(what, || {
        let outcome = run(net.dir(), &format!("explain {NETWORK} {relay} --json"));
        let explanation: Value = serde_json::from_str(&outcome.stdout).unwrap();
        (outcome.code == Some(0) && accept(&explanation)).then_some(explanation)
    })
}

/// The weights voted, if all nine voted.
fn weights(explanation: &Value) -> Vec<u64> {
    items(&explanation["votes"])
        .filter_map(|vote| vote["weight"].as_u64())
        .collect()
}

#[test]
#[ignore = "long"]
fn a_weight_and_a_disputed_flag_are_traced_to_each_vote() {
    let net = Net::start(0);
    let all = net.authorities.clone();
    let _relay = net.start_relay("heron");
    let listed = await_explanation(&net, "heron", "the relay", |_| true);
    let id = listed["identity"].as_str().unwrap();

    // Each is over a quarter from the next, so all go on being voted once the weight has moved.
    for (node, number) in all.iter().zip(1..) {
        let line = format!("bw={} master_key_ed25519={id}", number * number * 4000);
        let text = format!(
            "{}\nversion=1.4.0\n=====\n{line}\n",
            system_time().as_secs()
        );
        config::write_atomically(&node.bandwidth_file(), text.as_bytes()).unwrap();
        let (file, bad) = (
            node.bandwidth_file().display().to_string(),
            vec![id; usize::from(number <= 2)],
        );
        node.configure(toml::toml! { bandwidth_file = file  bad_exits = bad })
            .unwrap();
    }
    let measured: Vec<_> = (1..=9).map(|number| number * number * 4000).collect();
    let explanation = await_explanation(&net, "heron", "nine measurements", |it| {
        weights(it) == measured
    });
    assert_eq!(explanation["weight"]["value"], 100_000);
    let bad_exit = &explanation["flags"][0];
    assert_eq!(bad_exit["flag"], Flags::BAD_EXIT.to_string());
    assert_eq!(
        (&bad_exit["set"], &bad_exit["yes"], &bad_exit["no"]),
        (&false.into(), &2.into(), &7.into())
    );
    let accusers = items(&explanation["votes"])
        .filter(|vote| items(&vote["yes"]).any(|flag| flag == "BadExit"));
    assert!(
        accusers
            .map(|vote| &vote["authority"])
            .eq(["authority1", "authority2"].iter())
    );

    let text = run(
        net.dir(),
        &format!("explain {NETWORK} {id} --period {}", explanation["period"]),
    )
    .stdout;
    assert_has(&text, "Weight 100000 kB/s: the median of 4000, 16000,");
    assert_has(&text, "unchanged: 2 voted for a change, which takes 5");
    assert_has(&text, "measured 324000");

    // Most scanners stopping long ago freezes the weight, and the explanation says who has none.
    all[..7]
        .iter()
        .for_each(|node| fs::write(node.bandwidth_file(), "1\nversion=1.4.0\n=====\n").unwrap());
    let unmeasured = |it: &Value| {
        items(&it["grounds"])
            .filter(|it| it["measures"] == false)
            .count()
    };
    await_explanation(&net, id, "seven without a file", |it| unmeasured(it) == 7);
    assert_has(
        &run(net.dir(), &format!("explain {NETWORK} heron")).stdout,
        "no bandwidth file; own figure",
    );
}

#[test]
#[ignore = "long"]
fn an_unlisted_or_idle_relay_gets_its_cause() {
    let net = Net::start(0);
    let stranger = succeed(
        net.dir(),
        &format!("explain {NETWORK} {}", PublicKey([0xff; 32])),
    );
    assert_eq!(stranger["listed"], false);
    assert_has(
        stranger["reason"].as_str().unwrap(),
        "no vote names a certified upload",
    );
    fail(
        net.dir(),
        &format!("explain {NETWORK} nobody"),
        1,
        "name an unlisted relay by its id",
    );

    let (idle, _) = net.upload_once("idle", "");
    let reason = |it: &Value| {
        it["reason"]
            .as_str()
            .unwrap()
            .contains("it lacks Running; unless it runs or uploads")
    };
    await_explanation(&net, &idle.to_string(), "the loss of Running", reason);

    for node in &net.authorities {
        let idle = vec![idle.to_string()];
        node.configure(toml::toml! { reject = idle }).unwrap();
    }
    let has_lost_valid = |it: &Value| it["flags"][6]["no"] == 9;
    await_explanation(&net, "idle", "nine rejections", has_lost_valid);
    let again = format!("{} --once --timeout 3s", relay_command("idle"));
    assert_eq!(run(net.dir(), &again).code, Some(1));
    let text = run(net.dir(), &format!("explain {NETWORK} idle")).stdout;
    assert_has(&text, "says it refused revision");
    assert_has(&text, "reject list");
}
