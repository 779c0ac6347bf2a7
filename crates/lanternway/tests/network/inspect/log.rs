use std::fs;

use lanternway_format::{Body, Digest, Period};

use super::{NETWORK, assert_has, get, items};
use crate::checks::not_checked;
use crate::net::{Net, await_some};
use crate::support::{fail, run, succeed};

#[test]
#[ignore = "long"]
fn the_log_tells_a_logged_list_from_a_passed_over_one_and_from_a_twin() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let held = net.await_document(&all[0], "a list", |_| true);
    net.await_document(&all[0], "a later one", |_| true);
    net.cluster.kill(&all);
    let skipped = net.next_round();
    await_some("a period without a list", || {
        (net.next_round() > skipped.next()).then_some(())
    });
    net.cluster.start(&all).unwrap();
    let report = await_some("nine checkpoints from after the gap", || {
        net.await_document(&all[0], "a final list", |it| it.body().follows_at_once());
        let outcome = run(
            net.dir(),
            &format!("audit log {NETWORK} --save saved --json"),
        );
        let report: serde_json::Value = serde_json::from_str(&outcome.stdout).unwrap();
        assert_ne!(report["check"], "failed", "{report}");
        let agree = items(&report["checkpoints"]).filter(|it| it["finding"] == "agrees");
        (agree.count() == 9 && outcome.code == Some(0)).then_some(report)
    });
    let (status, note) = get(&all[0], "/v1/log/checkpoint");
    let key = report["checkpoints"][0]["key"].as_str().unwrap();
    assert_eq!((status, note.lines().next()), (200, key.split('+').next()));

    let mut test =
        lanternway_format::testing::TestNetwork::new(net.schedule().genesis, net.schedule().length);
    test.network = net.testnet.network().clone();
    test.signers = all
        .iter()
        .map(|it| it.keyring().signer().unwrap())
        .collect();
    let write = |name: &str, period: Period, signers: u8| {
        let body = Body {
            period,
            valid_after: net.schedule().valid_after(period),
            valid_until: net.schedule().valid_until(period),
            votes: Digest::of(b"others"),
            ..Body::clone(held.body())
        };
        fs::write(net.dir().join(name), test.sign_by(body, 0..signers).text()).unwrap();
    };
    fs::write(net.dir().join("held"), held.text()).unwrap();
    write("hidden", skipped, 6);
    write("future", Period(skipped.0 + 1000), 6);
    write("twin", held.period(), 6);
    write("forged", held.period(), 5);
    for source in ["", "--saved saved"] {
        let audit = format!("audit log {NETWORK} {source}");
        succeed(net.dir(), &format!("{audit} held hidden"));
        let report = not_checked(
            net.dir(),
            &format!("{audit} held hidden future"),
            "isn't final",
        );
        let verdicts = Vec::from_iter(items(&report["lists"]).map(|it| &it["verdict"]));
        assert_eq!(verdicts, ["logged", "gap", "later"]);
        let twin = run(net.dir(), &format!("{audit} twin --json"));
        assert_eq!(twin.code, Some(1));
        assert_has(&twin.stdout, r#""verdict":"contradicted""#);
        fail(net.dir(), &format!("{audit} forged"), 1, "forged: ");
    }
    let leaves = net.dir().join("saved/log");
    let bent = (fs::read_to_string(&leaves).unwrap())
        .replace(&held.digest().to_string(), &Digest::default().to_string());
    fs::write(leaves, bent).unwrap();
    fail(
        net.dir(),
        &format!("audit log {NETWORK} --saved saved held"),
        1,
        "the leaves don't lead to",
    );
}

#[test]
#[ignore = "long"]
fn authorities_that_all_begin_anew_sign_no_second_root() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    await_some("a checkpoint with a leaf", || {
        let (status, note) = get(&all[0], "/v1/log/checkpoint");
        (status == 200 && note.lines().nth(1) != Some("0")).then_some(())
    });
    net.cluster.kill(&all);
    for node in &all {
        fs::remove_dir_all(node.data_dir()).unwrap();
    }
    net.cluster.start(&all).unwrap();
    net.await_document(&all[0], "a new chain", |it| it.body().final_leaves() > 1);
    let (status, text) = get(&all[0], "/v1/log/checkpoint");
    assert_eq!(status, 503, "{text}");
}

/// A witness keeps one size and root for each origin, whatever the key.
#[test]
#[ignore = "long"]
fn a_new_key_escapes_a_witness_that_a_thief_has_jammed() {
    let mut net = Net::start(0);
    let robbed = [net.authorities[0].clone()];
    let await_key = |net: &Net, former: &str| {
        net.await_document(&robbed[0], "a final list", |it| it.body().follows_at_once());
        await_some("a checkpoint under a new key", || {
            let report = run(net.dir(), &format!("audit log {NETWORK} --json")).stdout;
            let found = &serde_json::from_str::<serde_json::Value>(&report).ok()?["checkpoints"][0];
            let key = found["key"].as_str()?;
            (found["finding"] == "agrees" && key != former).then(|| key.to_owned())
        })
    };
    let stolen = await_key(&net, "");
    net.cluster.kill(&robbed);
    fs::remove_file(robbed[0].keys_dir().join("checkpoint.key")).unwrap();
    net.cluster.start(&robbed).unwrap();
    let new = await_key(&net, &stolen);
    let [stolen, new] = [&stolen, &new].map(|key| key.split('+').next().unwrap());
    assert_ne!(stolen, new, "the origin is the same");
    assert_eq!(stolen.split('/').count(), 5);
    assert_eq!(
        get(&robbed[0], "/v1/log/checkpoint").1.lines().next(),
        Some(new)
    );
}

#[test]
#[ignore = "long"]
fn a_log_that_is_shorter_than_its_checkpoint_needs_attention() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.await_document(&all[0], "six leaves", |it| it.body().final_leaves() > 6);
    net.cluster.kill(&all);
    for node in &all {
        fs::remove_dir_all(node.data_dir()).unwrap();
    }
    net.cluster.start(&all).unwrap();
    await_some("the alert", || {
        let status = run(net.dir(), &format!("status {NETWORK}")).stdout;
        status.contains("trouble with its log").then_some(())
    });
    await_some("the alert's cause", || {
        let logged = fs::read_to_string(all[0].log_file()).unwrap();
        logged.contains("shorter than a checkpoint").then_some(())
    });
}

#[test]
#[ignore = "long"]
fn status_tells_of_a_replaced_twin_for_as_long_as_an_authority_keeps_it() {
    let net = Net::start(0);
    let holder = &net.authorities[4];
    let list = net.await_document(holder, "a list", |_| true);
    // The server's tests show that it writes this file when it replaces a twin.
    let file = holder.data_dir().join("documents/split");
    let is_told = || {
        let status = run(net.dir(), &format!("status {NETWORK}")).stdout;
        status.contains("two lists were signed")
    };
    fs::write(&file, list.text()).unwrap();
    await_some("the alert", || is_told().then_some(()));
    fs::remove_file(file).unwrap();
    await_some("the alert's end", || (!is_told()).then_some(()));
}
