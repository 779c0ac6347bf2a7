use std::fs;
use std::path::Path;
use std::process::Command;

use lanternway_files::order::Order;
use lanternway_format::{Document, Period};
use lanternway_net::{http, system_time};
use lanternway_testnet::{Node, Plan, Ports};

use crate::net::{
    Net, PERIOD, await_document_from, await_some, relay_command, request, sleep_until,
};
use crate::support::{fail, succeed};

fn signers(document: &Document) -> Vec<usize> {
    document
        .signatures()
        .iter()
        .map(|signature| signature.seat.index())
        .collect()
}

#[test]
fn any_three_may_be_killed_or_paused() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();

    net.cluster.kill(&all[..3]);
    let (relay, _) = net.upload_once("first", "--authority authority1");
    let document = net.await_document(&all[8], "a document without three", |_| true);
    assert_eq!(signers(&document), [3, 4, 5, 6, 7, 8]);
    assert!(document.body().entry(&relay).is_some());
    net.cluster.start(&all[..3]).unwrap();
    net.await_everyone(&all[0]);

    let paused = [&all[3], &all[5], &all[7]];
    paused
        .iter()
        .for_each(|node| net.cluster.process(node).unwrap().pause());
    let (relay, _) = net.upload_once("second", "--authority authority4");
    let document = net.await_document(&all[0], "a document with three paused", |_| true);
    assert_eq!(signers(&document), [0, 1, 2, 4, 6, 8]);
    assert!(document.body().entry(&relay).is_some());
    paused
        .iter()
        .for_each(|node| net.cluster.process(node).unwrap().resume());
    net.await_everyone(&all[3]);
}

#[test]
#[ignore = "long"]
fn five_publish_nothing_and_a_sixth_resumes_it() {
    let mut net = Net::start(1);
    let all = net.authorities.clone();
    let (relay, _) = net.upload_once("before", "");
    net.await_document(&all[8], "the relay", |document| {
        document.body().entry(&relay).is_some()
    });

    net.cluster.kill(&all[..4]);
    let first_missed = net.next_round();
    fail(
        net.dir(),
        &format!("{} --once --timeout 3s", relay_command("during")),
        1,
        "gave up after 3 s",
    );
    sleep_until(net.schedule().valid_until(Period(first_missed.0 + 3)));
    for period in first_missed.0..=net.next_round().0 {
        assert!(
            net.testnet.nodes()[4..]
                .iter()
                .all(|node| net.document(node, Period(period)).is_none())
        );
    }
    fail(
        net.dir(),
        "fetch --network network.toml --state client",
        1,
        "expired",
    );

    net.cluster.start(&all[..1]).unwrap();
    let resumed = net.await_document(
        &net.testnet.caches()[0],
        "a document after the outage",
        |_| true,
    );
    assert_eq!(signers(&resumed), [0, 4, 5, 6, 7, 8]);
    assert!(resumed.body().entry(&relay).is_some());
    sleep_until(resumed.body().valid_after);
    succeed(net.dir(), "fetch --network network.toml --state client");
}

#[test]
#[ignore = "long"]
fn nodes_with_old_and_empty_disks_catch_up() {
    let mut net = Net::start(1);
    let all = net.testnet.nodes().to_vec();
    let (old, empty, cache) = (&all[0], &all[1], &all[9]);
    let backup = net.dir().join("backup");
    net.cluster.kill(&all[..1]);
    copy_dir(&old.data_dir(), &backup);
    net.cluster.start(&all[..1]).unwrap();
    let (relay, _) = net.upload_once("relay", "--authority authority1");
    let before = net.await_everyone(old);

    let lost = [old.clone(), empty.clone(), cache.clone()];
    net.cluster.kill(&lost);
    lost.iter()
        .for_each(|node| fs::remove_dir_all(node.data_dir()).unwrap());
    copy_dir(&backup, &old.data_dir());
    empty.clear_runtime_dir();
    net.cluster.kill(&all[6..9]);
    net.cluster.start(&lost).unwrap();
    // Four peers can't vouch for all that the two have lost.
    for node in [old, empty] {
        await_health(node, "it waits for 2 of");
    }
    assert!(health(old).contains("authority2, authority7, authority8, authority9"));
    let missed = net.next_round();
    sleep_until(net.schedule().valid_until(missed));
    assert!(all.iter().all(|node| net.document(node, missed).is_none()));

    net.cluster.start(&all[6..8]).unwrap();
    for node in [old, empty] {
        await_health(node, "serving period");
    }
    // Only six are left, so both must vote again.
    net.cluster.kill(&all[6..8]);
    let after = net.await_document(cache, "a document that needs both", |_| true);
    assert_eq!(signers(&after), [0, 1, 2, 3, 4, 5]);
    assert!(after.body().entry(&relay).is_some() && after.body().height > before.body().height);
    for period in (1..=after.period().0).map(Period) {
        let mut digests: Vec<_> = all
            .iter()
            .filter_map(|node| Some(net.document(node, period)?.digest()))
            .collect();
        digests.dedup();
        assert!(digests.len() <= 1, "period {period} has {digests:?}");
    }
}

#[test]
#[ignore = "long"]
fn an_operator_can_have_a_lost_authority_go_on_without_a_sixth_peer() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.await_everyone(&all[0]);
    net.cluster.kill(&all[..1]);
    net.cluster.kill(&all[6..]);
    fs::remove_dir_all(all[0].data_dir()).unwrap();
    let go_on = format!(
        "go-on --keys {}",
        all[0].data_dir().with_file_name("keys").display()
    );
    let accepting = format!("{go_on} --accept-loss");
    fail(net.dir(), &accepting, 1, "no running authority");

    net.cluster.start(&all[..1]).unwrap();
    await_health(
        &all[0],
        "it waits for 1 of authority7, authority8, authority9",
    );
    fail(net.dir(), &go_on, 1, "may lose uploads that have a receipt");
    succeed(net.dir(), &accepting);
    let after = net.await_document(&all[0], "a document that needs it", |_| true);
    assert_eq!(signers(&after), [0, 1, 2, 3, 4, 5]);
}

#[test]
#[ignore = "long"]
fn six_late_founders_say_that_they_wait_for_an_order_and_publish_once_they_have_it() {
    let mut ports = Ports::default();
    let mut plan = Plan::loopback(PERIOD, 1, &mut ports).unwrap();
    plan.genesis = plan.genesis - 10 * PERIOD;
    let mut net = Net::found(&plan, ports);
    let all = net.authorities.clone();
    for node in &all {
        fs::remove_file(Order::Found.path(&node.keys_dir())).unwrap();
    }
    // The fallback stays down.
    net.cluster.start(&all[..6]).unwrap();
    // The last order may come just in time for the round that is open.
    let mut open = Period(0);
    for node in &all[..6] {
        open = net.schedule().round_at(system_time());
        await_health(node, "`lanternway found`");
        let found = format!("found --keys {}", node.keys_dir().display());
        fail(net.dir(), &found, 1, "add --first-host");
        succeed(net.dir(), &format!("{found} --first-host"));
    }
    let network = net.testnet.network();
    let first = await_document_from(network, &all[0].url, open, "a first document", |_| true);
    assert_eq!(first.body().parent, None);
}

fn health(node: &Node) -> String {
    let reply = request(&node.url, http::get("/health"));
    reply.map_or(String::new(), |it| {
        String::from_utf8_lossy(it.body()).into()
    })
}

#[track_caller]
fn await_health(node: &Node, words: &str) {
    await_some(words, || health(node).contains(words).then_some(()));
}

#[test]
fn a_receipt_outlives_its_origin_and_a_crash_of_everyone() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let (first, listed_from) = net.upload_once("first", "--authority authority1");
    net.cluster.kill(&all[..1]);
    let after = net.await_document(&all[1], "the receipt's period", |document| {
        document.period() >= listed_from
    });
    for document in (listed_from.0..=after.period().0)
        .filter_map(|period| net.document(&all[1], Period(period)))
    {
        assert!(document.body().entry(&first).is_some(), "{document:?}");
    }

    let (second, listed_from) = net.upload_once("second", "--authority authority2");
    net.cluster.kill(&all);
    all.iter().for_each(|node| node.clear_runtime_dir());
    net.cluster.start(&all[3..]).unwrap();
    let after = net.await_document(&all[3], "the receipt's period", |document| {
        document.period() >= listed_from
    });
    assert!(
        [first, second]
            .iter()
            .all(|relay| after.body().entry(relay).is_some())
    );
}

fn copy_dir(from: &Path, to: &Path) {
    assert!(
        Command::new("cp")
            .arg("-R")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}
