use std::fs;
use std::path::Path;

use lanternway_files::keyring::Keyring;
use lanternway_files::{config, founding};
use lanternway_format::{Document, KeyCertificate, Period, Seat, Timestamp};
use lanternway_testnet::{AuthorityPlan, Node, Ports, Process};

use crate::checks::{failed, not_checked};
use crate::net::{Net, await_document, await_some, relay_command, request, sleep_until};
use crate::support::{command, fail, succeed};

#[path = "../support/ahead.rs"]
mod ahead;
use ahead::rotate_a_year_ahead;

const FETCH: &str = "fetch --network network.toml --state client";

fn certify(net: &Net, verb: &str, node: &Node, options: &str) -> KeyCertificate {
    let name = &node.name;
    succeed(
        net.dir(),
        &format!("keys {verb} --identity {name}/identity.key --keys {name}/keys {options}"),
    );
    node.keyring().signer().unwrap().certificate
}

fn signed_with(document: &Document, certificate: &KeyCertificate) -> bool {
    document
        .signatures()
        .iter()
        .any(|signature| signature.certificate == *certificate)
}

#[test]
fn operators_found_a_network_with_three_commands_each() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, mut ports) = (folder.path(), Ports::default());
    let runtime = tempfile::tempdir_in("/dev/shm").unwrap();
    let names = ["north", "east", "south", "west"];
    for name in names {
        let (public, peer) = (ports.free().unwrap(), ports.free().unwrap());
        succeed(
            dir,
            &format!(
                "keys init --name {name} --url http://{public} --peer {peer} --identity {name}.key --keys {name}/keys"
            ),
        );
        let config = format!(
            "network = '../network.toml'\nkeys = 'keys'\ndata_dir = 'data'\nruntime_dir = '{}/{name}'\n\
             listen = '{public}'\npeer_listen = '{peer}'\n",
            runtime.path().display()
        );
        fs::write(dir.join(name).join("authority.toml"), config).unwrap();
        fs::remove_file(dir.join(format!("{name}.key"))).unwrap();
    }
    let files = names.map(|name| format!("{name}.toml")).join(" ");
    succeed(
        dir,
        &format!(
            "network assemble --name compass --genesis 2026-01-01T00:00:00Z --period 2s --test-network {files}"
        ),
    );
    let _running = names.map(|name| {
        Process::spawn(command(
            dir,
            &format!("authority --config {name}/authority.toml --log-level error"),
        ))
        .unwrap()
    });

    let id = succeed(dir, &format!("{} --once", relay_command("relay")))["identity"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let document = await_document(
        &network,
        &network.founders().members()[0].url,
        "a document",
        |_| true,
    );
    assert!(document.body().entry(&id).is_some());
    sleep_until(document.body().valid_after);
    succeed(dir, FETCH);
}

#[test]
#[ignore = "long"]
fn a_key_is_renewed_before_and_after_it_expires() {
    let mut net = Net::start(1);
    let (all, cache) = (net.authorities.clone(), net.testnet.caches()[0].clone());
    succeed(net.dir(), FETCH);
    // With six left, a document shows that each of them accepted the key.
    net.cluster.kill(&all[6..]);

    let rotated = certify(&net, "rotate", &all[0], "");
    net.await_document(&cache, "the rotated key", |document| {
        signed_with(document, &rotated)
    });

    // It revokes the others, or the authority would go back to one of them when it expires.
    let brief = certify(&net, "revoke", &all[0], "--lifetime 10s");
    net.await_document(&cache, "the brief key", |document| {
        signed_with(document, &brief)
    });

    let expired = net
        .schedule()
        .period_at(Timestamp::from_secs(brief.until))
        .next();
    sleep_until(net.schedule().valid_until(expired));
    assert!(net.document(&all[1], expired).is_none());
    // Its open links end too, so the new key has to introduce itself.
    net.cluster.kill(&all[..1]);
    net.cluster.start(&all[..1]).unwrap();

    let renewed = certify(&net, "rotate", &all[0], "");
    let document = net.await_document(&cache, "the renewed key", |document| {
        signed_with(document, &renewed)
    });
    sleep_until(document.body().valid_after);
    assert_eq!(succeed(net.dir(), FETCH)["via"], "delta");
    net.upload_once("relay", "--authority authority1");
}

#[test]
#[ignore = "long"]
fn a_revoked_key_no_longer_counts() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let stolen = all[0].keyring().signer().unwrap();
    let revoking = certify(&net, "revoke", &all[0], "");
    let is_recorded = |document: &Document| {
        document
            .body()
            .keys
            .iter()
            .any(|key| key.revoked_below == revoking.serial)
    };
    net.await_document(&all[1], "the revocation", is_recorded);

    net.cluster.kill(&all[6..]);
    let document = net.await_document(&all[1], "six signatures", |_| true);
    let statement = net.testnet.network().statement(
        lanternway_format::Purpose::Document,
        document.period(),
        document.digest(),
    );
    let mut signatures = document.signatures().to_vec();
    signatures[0] = stolen.endorse(Seat(0), &statement);
    fs::write(net.dir().join("genuine"), document.text()).unwrap();
    fs::write(
        net.dir().join("stolen"),
        document.with_signatures(signatures).text(),
    )
    .unwrap();
    let verify = format!(
        "verify --network network.toml --at {}",
        document.body().valid_after
    );
    succeed(net.dir(), &format!("{verify} genuine"));
    let outcome = crate::support::run(net.dir(), &format!("{verify} stolen"));
    assert!(
        outcome.code == Some(1) && outcome.stderr.contains("revoked"),
        "{outcome:?}"
    );
}

#[test]
#[ignore = "long"]
fn a_client_with_the_first_network_file_follows_when_most_authorities_are_new() {
    let mut net = Net::start(1);
    let cache = net.testnet.caches()[0].clone();
    succeed(net.dir(), FETCH);
    for seat in 0..5 {
        let ports = net.cluster.ports();
        let plan = AuthorityPlan {
            public: ports.free().unwrap().into(),
            peer: ports.free().unwrap().into(),
        };
        let (newcomer, member) =
            Node::found_authority(net.dir(), &format!("newcomer{seat}"), &plan).unwrap();
        fs::write(
            net.dir().join("newcomer.toml"),
            founding::public_text(&member, None),
        )
        .unwrap();
        hand_over(&net, seat, &newcomer);
        net.cluster.start(std::slice::from_ref(&newcomer)).unwrap();
        let has_signed = |document: &Document| {
            document.body().handovers.len() == seat + 1
                && signed_with(document, &newcomer.keyring().signer().unwrap().certificate)
        };
        net.await_document(&cache, "the newcomer's signature", has_signed);
        let retired = std::mem::replace(&mut net.authorities[seat], newcomer);
        net.cluster.kill(&[retired]);
    }

    let document = net.await_everyone(&cache);
    sleep_until(document.body().valid_after);
    assert_eq!(succeed(net.dir(), FETCH)["via"], "delta");
    assert_eq!(
        succeed(net.dir(), &FETCH.replace("client", "cold"))["via"],
        "snapshot"
    );
    // The file has no sealing key for a newcomer, but the list does.
    sleep_until(net.await_everyone(&cache).body().valid_after);
    let from_newcomer = succeed(
        net.dir(),
        &format!("{FETCH} --from {}", net.authorities[0].url),
    );
    assert!(
        ["datagram", "stream"]
            .map(Into::<serde_json::Value>::into)
            .contains(&from_newcomer["transport"])
    );
    let (relay, _) = net.upload_once("relay", "--authority newcomer0");
    net.await_document(&cache, "the relay", |document| {
        document.body().entry(&relay).is_some()
    });
    fail(
        net.dir(),
        "handover approve --network network.toml --document current --identity authority1/identity.key --out late draft4",
        1,
        "is not one of the authorities",
    );
}

#[test]
#[ignore = "long"]
fn an_authority_moves_to_another_address() {
    let mut net = Net::start(0);
    let (before, ports) = (net.authorities[0].clone(), net.cluster.ports());
    let plan = AuthorityPlan {
        public: ports.free().unwrap().into(),
        peer: ports.free().unwrap().into(),
    };
    // This keeps its keys and data, and gives it a new configuration.
    let (moved, member) = Node::found_authority(net.dir(), &before.name, &plan).unwrap();
    fs::write(
        net.dir().join("newcomer.toml"),
        founding::public_text(&member, None),
    )
    .unwrap();
    hand_over(&net, 0, &moved);
    net.await_document(&net.authorities[1], "the hand-over", |document| {
        document.body().handovers.len() == 1
    });

    net.cluster.kill(std::slice::from_ref(&before));
    before.clear_runtime_dir();
    net.cluster.start(std::slice::from_ref(&moved)).unwrap();
    net.await_everyone(&moved);
    net.upload_once("relay", "--authority authority1");
}

#[test]
#[ignore = "long"]
fn a_withdrawal_that_comes_too_late_is_refused_though_its_document_is_older() {
    withdraw_too_late(Informant::KeyFolder);
}

#[test]
#[ignore = "long"]
fn a_withdrawal_that_comes_too_late_is_refused_though_its_authority_missed_the_naming() {
    withdraw_too_late(Informant::Peers);
}

/// This looks the same as an outage before the naming, in which a withdrawal must be taken.
#[test]
#[ignore = "long"]
fn a_withdrawal_that_comes_too_late_does_not_pass_though_no_authority_answers() {
    withdraw_too_late(Informant::Nobody);
}

/// Where `install` can learn of the naming.
#[derive(Clone, Copy, PartialEq)]
enum Informant {
    KeyFolder,
    Peers,
    Nobody,
}

fn withdraw_too_late(informant: Informant) {
    let mut net = Net::start(0);
    let ports = net.cluster.ports();
    let plan = AuthorityPlan {
        public: ports.free().unwrap().into(),
        peer: ports.free().unwrap().into(),
    };
    let (newcomer, member) = Node::found_authority(net.dir(), "newcomer", &plan).unwrap();
    let (dir, witness) = (&net.dir().to_owned(), &net.authorities[1].clone());
    let public = founding::public_text(&member, None);
    fs::write(dir.join("newcomer.toml"), public).unwrap();
    hand_over(&net, 0, &newcomer);

    let step = |verb| format!("handover {verb} --network network.toml --document current");
    let change = "--replace authority1 --with newcomer.toml --from 2999-01-01T00:00:00Z";
    succeed(dir, &format!("{} {change} --out late", step("draft")));
    let approve = |Node { name, .. }: &Node| {
        let words = format!("--identity {name}/identity.key --out {name}/late late");
        succeed(dir, &format!("{} {words}", step("approve")));
        format!("{name}/late")
    };
    let approvals = Vec::from_iter(net.authorities[..6].iter().map(approve)).join(" ");
    let combine = format!("{} --out withdrawal {approvals}", step("combine"));
    succeed(dir, &combine);
    net.await_document(witness, "the hand-over", |document| {
        document.body().handovers.len() == 1
    });

    if informant == Informant::Nobody {
        net.cluster.kill(&net.authorities);
    }
    if informant != Informant::KeyFolder {
        let identity = format!("{}/identity.key", witness.name);
        succeed(
            dir,
            &format!("keys rotate --identity {identity} --keys unaware"),
        );
        let install = format!("{} --keys unaware withdrawal", step("install"));
        match informant {
            Informant::Nobody => not_checked(dir, &install, "may name another"),
            _ => failed(dir, &install, "names another hand-over"),
        };
        let is_installed = dir.join("unaware/handover-1.toml").exists();
        assert_eq!(is_installed, informant == Informant::Nobody);
    }
    let installed = || fs::read(witness.keys_dir().join("handover-1.toml")).unwrap();
    let before = installed();
    let install = format!("{} --keys {}/keys", step("install"), witness.name);
    let cause = "names another hand-over";
    fail(dir, &format!("{install} withdrawal"), 1, cause);
    assert_eq!(installed(), before);
    // An operator who is merely late with the one that was named is not refused.
    let merely_late = format!("{install} handover0");
    match informant {
        Informant::Nobody => not_checked(dir, &merely_late, "is installed"),
        _ => succeed(dir, &merely_late),
    };
}

/// Runs a `keys` command into an empty folder, and copies the file that it names to `server`.
fn certify_afresh(net: &Net, words: &str, file: &str, server: &Node) {
    let folder = tempfile::tempdir().unwrap();
    let made = succeed(
        net.dir(),
        &format!(
            "keys {words} --identity authority1/identity.key --keys {}",
            folder.path().display()
        ),
    );
    let file = Path::new(made[file].as_str().unwrap());
    let content = fs::read(file).unwrap();
    config::create_secret(&server.keys_dir().join(file.file_name().unwrap()), &content).unwrap();
}

fn revokes(document: &Document, key: &KeyCertificate) -> bool {
    document.body().keys[0].revoked_below > key.serial
}

fn forget_serials(node: &Node) {
    fs::remove_file(node.identity_file().with_added_extension("newest.toml")).unwrap();
}

fn await_missed_revocation(node: &Node) {
    await_some("the alert", || {
        let reply = request(&node.url, lanternway_net::http::get("/v1/status"))?;
        String::from_utf8_lossy(reply.body())
            .contains("has not taken effect")
            .then_some(())
    });
}

#[test]
#[ignore = "long"]
fn a_revocation_that_misses_is_reported_and_then_works_without_its_authority() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    rotate_a_year_ahead(&all[0].identity_file(), &all[0].keys_dir());
    let in_use = certify(&net, "rotate", &all[0], "");
    let current = net.await_document(&all[1], "the key", |document| {
        document.body().keys[0].certificate == in_use
    });
    fs::write(net.dir().join("current"), current.text()).unwrap();

    // It then knows a key, though not the one in use.
    forget_serials(&all[0]);
    succeed(
        net.dir(),
        "keys rotate --identity authority1/identity.key --keys unused",
    );
    certify_afresh(&net, "revoke", "signing_file", &all[0]);
    await_missed_revocation(&all[0]);

    net.cluster.kill(&all[..1]);
    certify_afresh(
        &net,
        "revoke --network network.toml --document current",
        "revocation_file",
        &all[4],
    );
    net.await_document(&all[1], "the revocation", |document| {
        revokes(document, &in_use)
    });
}

/// Goes through the operators' commands, for the member in `newcomer.toml`.
fn hand_over(net: &Net, seat: usize, newcomer: &Node) {
    hand_over_in(net, seat, newcomer, 2);
    let installed = Keyring::new(newcomer.keys_dir()).handovers(net.testnet.network());
    assert_eq!(installed.unwrap().iter().flatten().count(), seat + 1);
}

fn hand_over_in(net: &Net, seat: usize, newcomer: &Node, periods: u64) {
    let dir: &Path = net.dir();
    let current = net.await_document(&net.authorities[8], "a document", |_| true);
    fs::write(dir.join("current"), current.text()).unwrap();
    let step = |verb: &str, words: String| {
        succeed(
            dir,
            &format!("handover {verb} --network network.toml --document current {words}"),
        )
    };

    let (outgoing, from) = (
        &net.authorities[seat].name,
        Period(current.period().0 + periods),
    );
    step(
        "draft",
        format!("--replace {outgoing} --with newcomer.toml --from {from} --out draft{seat}"),
    );
    let approve = |Node { name, .. }: &Node| {
        step(
            "approve",
            format!("--identity {name}/identity.key --out {name}/approves{seat} draft{seat}"),
        );
        format!("{name}/approves{seat}")
    };
    let approvals: Vec<_> = net.authorities[..6].iter().map(approve).collect();
    step(
        "combine",
        format!("--out handover{seat} {}", approvals.join(" ")),
    );
    for Node { name, .. } in net.authorities.iter().chain([newcomer]) {
        step("install", format!("--keys {name}/keys handover{seat}"));
    }
}
