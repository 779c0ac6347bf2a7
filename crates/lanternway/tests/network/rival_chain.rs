//! A chain that a revoked key helped to sign, and the operators' way out of it.

use std::fs;

use lanternway_format::{
    Body, Document, Purpose, Seat, Signer, Trust, UnverifiedDocument, VoidPeriods,
};
use lanternway_net::Clock;
use lanternway_server::Archive;

use crate::net::{Net, await_some, sleep_until};
use crate::support::{fail, succeed};

const FETCH: &str = "fetch --network network.toml --state client";

/// A child of this document for the open round, with the first keys of seats 0 and 4 to 8.
fn rival(net: &Net, parent: &Document, keys: &[Signer]) -> Document {
    let (network, period) = (net.testnet.network(), net.next_round().previous());
    let body = Body {
        period,
        valid_after: net.schedule().valid_after(period),
        valid_until: net.schedule().valid_until(period),
        height: parent.body().height.next(),
        parent: Some(parent.id()),
        ..Body::clone(parent.body())
    };
    let unsigned = UnverifiedDocument::new(body, Vec::new());
    let statement = network.statement(Purpose::Document, period, unsigned.digest());
    let sign = |seat: u8| keys[usize::from(seat)].endorse(Seat(seat), &statement);
    let signed = unsigned.with_signatures([0, 4, 5, 6, 7, 8].map(sign).into());
    Trust::new(network.clone()).verify(signed).unwrap()
}

/// The first authority holds a child of this document.
fn check_that_a_short_voiding_is_refused(net: &Net, parent: &Document) {
    let (mut file, period) = (net.testnet.network().file().clone(), parent.period());
    file.void.push(VoidPeriods {
        first: period,
        last: period,
    });
    fs::write(net.testnet.network_file(), file.to_toml()).unwrap();
    let start = format!(
        "authority --config {}",
        net.authorities[0].config_file().display()
    );
    fail(net.dir(), &start, 1, "whose list builds on that one");
}

/// Follows "Two chains" in `docs/operating.md`.
#[test]
#[ignore = "long"]
fn the_runbook_ends_a_rival_chain() {
    let mut net = Net::start(1);
    let (all, nodes) = (net.authorities.clone(), net.testnet.nodes().to_vec());
    let cache = net.testnet.caches()[0].clone();
    let keys = Vec::from_iter(all.iter().map(|it| it.keyring().signer().unwrap()));
    let fork = net.await_document(&cache, "a document", |_| true);
    let name = &all[0].name;
    let revoke = format!("keys revoke --identity {name}/identity.key --keys {name}/keys");
    succeed(net.dir(), &revoke);
    let is_final = |it: &Document| {
        let body = it.body();
        body.revocations().any(|it| it.since <= body.final_height())
    };
    let last_true = net.await_document(&all[0], "a final revocation", is_final);
    // A document is served before it is synced, and a kill in between would leave the revocation open.
    net.await_document(&all[0], "a later document", |it| {
        it.period() > last_true.period()
    });

    net.cluster.kill(&nodes);
    sleep_until(net.schedule().cut(net.next_round()));
    let rival = rival(&net, &fork, &keys);
    let misled = all[4..].iter().map(|it| it.data_dir().join("documents"));
    for folder in misled.chain([cache.data_dir()]) {
        let archive = Archive::open(&folder, net.testnet.network(), Clock::system()).unwrap();
        assert!(archive.insert(rival.clone()).unwrap());
    }
    net.cluster.start(&nodes).unwrap();
    await_some("a refusal", || {
        let log = fs::read_to_string(all[0].log_file()).ok()?;
        log.contains("are by revoked keys").then_some(())
    });
    let stuck = net.next_round();
    sleep_until(net.schedule().valid_after(stuck));
    assert!(all.iter().all(|it| net.document(it, stuck).is_none()));

    let past = "network void --rival-chain --first 1 --last 1 --out new.toml network.toml";
    fail(net.dir(), past, 1, "too long ago");
    let (first, last) = (rival.period(), net.next_round().previous());
    let void = format!("network void --first {first} --last {last} --out new.toml network.toml");
    fail(net.dir(), &void, 1, "isn't in the future");
    succeed(net.dir(), &format!("{void} --rival-chain"));
    net.cluster.kill(&nodes);
    check_that_a_short_voiding_is_refused(&net, &fork);
    fs::rename(net.dir().join("new.toml"), net.testnet.network_file()).unwrap();
    net.cluster.start(&nodes).unwrap();
    let after = net.await_document(&cache, "a document", |_| true);
    assert!(after.body().height > last_true.body().height && is_final(&after));
    sleep_until(after.body().valid_after);
    assert!(succeed(net.dir(), FETCH)["period"].as_u64() >= Some(after.period().0));
}
