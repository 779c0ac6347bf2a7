//! The bytes that each field costs a client: how much smaller a snapshot and a delta get without it.
//!
//! With no arguments it takes the lab's 8,000 relays and 400 caches, over 24 periods after 30 of
//! churn. Otherwise it takes `OLD NEW [MICRODESCRIPTORS]`, as `lanternway-lab codec` does.

use std::{net::SocketAddrV4, path::PathBuf, time::Duration};

use lanternway_codec::{encode_annex, encode_lean};
use lanternway_format::{
    Body, Digest, Document, DocumentId, Entry, ExitPolicy, Flags, Period, PublicKey, Role,
    Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_testnet::swarm::{Addressing, Churn, Population};
use lanternway_tor::{Chain, Consensus, Microdescriptors};

type Blank = fn(&mut Entry);

const COLUMNS: [(&str, Blank); 8] = [
    ("onion key", |entry| {
        entry.profile.onion_key = PublicKey::default()
    }),
    ("IPv6", |entry| entry.profile.ipv6 = None),
    ("port", |entry| {
        entry
            .profile
            .ipv4
            .iter_mut()
            .for_each(|address| address.set_port(9001))
    }),
    ("flags", |entry| entry.flags = Flags::RUNNING | Flags::VALID),
    ("weight", |entry| entry.weight = 0),
    ("version", |entry| {
        entry.profile.version = "0".parse().expect("a word")
    }),
    ("policy", |entry| {
        entry.profile.policy = ExitPolicy::reject_all()
    }),
    ("family", |entry| entry.profile.family = None),
];

fn main() -> anyhow::Result<()> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let (network, bodies) = match &paths[..] {
        [old, new, rest @ ..] => {
            let microdescriptors = rest
                .first()
                .map(|path| Microdescriptors::load(path))
                .transpose()?
                .unwrap_or_default();
            let mut chain = Chain::new(microdescriptors);
            let pair = [Consensus::load(old)?, Consensus::load(new)?];
            let bodies = pair.map(|consensus| Body::clone(chain.push(&consensus).body()));
            (chain.network().clone(), bodies.into())
        }
        _ => simulated(),
    };
    let whole = signed(&network, &bodies, |_| {});
    let (snapshot, delta) = sizes(&whole, |base, new| {
        encode_lean(base.map(|base| &***base), new)
    });
    let annex = sizes(&whole, |base, new| {
        encode_annex(base.map(|base| &**base.body()), new)
    });
    println!(
        "{} entries{:>10} {:>7}",
        bodies[bodies.len() - 1].entries.len(),
        "snapshot",
        "delta"
    );
    println!("{:12} {snapshot:9} {delta:7}", "whole");
    for (name, blank) in COLUMNS {
        let documents = signed(&network, &bodies, blank);
        let without = sizes(&documents, |base, new| {
            encode_lean(base.map(|base| &***base), new)
        });
        println!(
            "{name:12} {:9} {:7}",
            snapshot - without.0,
            delta - without.1
        );
    }
    println!("{:12} {:9} {:7}", "(annex)", annex.0, annex.1);
    Ok(())
}

fn simulated() -> (TestNetwork, Vec<Body>) {
    let network = TestNetwork::new(Timestamp::from_secs(1 << 30), Duration::from_secs(60));
    let mut population = Population::new(8000, [1; 32], Addressing::unserved());
    let cache = |number: u32| {
        let mut entry = testing::entry(number);
        let [a, b, c, d, ..] = Digest::of_value(&number).0;
        entry.profile.role = Role::Cache;
        entry.profile.ipv4 = Some(SocketAddrV4::new([127, a, b, c].into(), 9030));
        entry.weight = 100 * (10 + u32::from(d));
        entry
    };
    let caches: Vec<_> = (0..400).map(cache).collect();
    let step = |period| {
        population.step(&Churn::default());
        network.body(
            Period(period),
            None,
            [population.entries(), caches.clone()].concat(),
        )
    };
    let bodies = (1..=55).map(step).collect::<Vec<_>>().split_off(30);
    (network, bodies)
}

/// The bodies as a chain, each entry changed by `blank`.
fn signed(network: &TestNetwork, bodies: &[Body], blank: Blank) -> Vec<Document> {
    let mut documents: Vec<Document> = Vec::new();
    for mut body in bodies.iter().cloned() {
        body.entries.iter_mut().for_each(blank);
        let unseen = DocumentId {
            period: body.period.previous(),
            digest: Digest::default(),
        };
        body.parent = Some(documents.last().map_or(unseen, |parent| parent.id()));
        documents.push(network.sign(body));
    }
    documents
}

/// The bytes of the last document's snapshot, and the mean of the deltas between them.
fn sizes(
    documents: &[Document],
    encode: impl Fn(Option<&Document>, &Document) -> Vec<u8>,
) -> (i64, i64) {
    let deltas = documents
        .windows(2)
        .map(|pair| encode(Some(&pair[0]), &pair[1]).len());
    let steps = documents.len() - 1;
    (
        encode(None, &documents[steps]).len() as i64,
        (deltas.sum::<usize>() / steps) as i64,
    )
}
