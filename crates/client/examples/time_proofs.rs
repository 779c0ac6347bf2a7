//! Times a path with its key proofs or with wishes, and an agent's work for a list, on made-up relays. Nothing connects to them.
//!
//! Usage: `time_proofs RELAYS FOLDER`. The folder gets what `bench/time_proofs.c` needs.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lanternway_client::{Client, Exclusion, Geography, Route, Wishes};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Entry, Flags, Period};

/// Its port is its number, which finds its proof.
fn relay(number: u16) -> Entry {
    let mut relay = testing::entry(number.into());
    let address = Ipv4Addr::from_bits(u32::from(number).wrapping_mul(0x9e37_79b9));
    relay.profile.ipv4 = Some(SocketAddrV4::new(address, number));
    relay.weight = 100_000 / (1 + u32::from(number) % 997);
    relay.flags.set(Flags::FAST, !number.is_multiple_of(13));
    relay.flags.set(Flags::GUARD, number % 5 < 3);
    if number % 4 == 1 {
        relay.flags |= Flags::EXIT;
        let policy = "accept:20-23,43,53,79-81,88,110,143,194,220,389,443,464-465,531,543-544";
        relay.profile.policy = policy.parse().expect("a policy");
    }
    relay
}

fn time<T>(what: &str, runs: usize, mut work: impl FnMut() -> T) {
    let mut times = Vec::from_iter((0..runs).map(|_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    }));
    times.sort();
    println!(
        "{what}: median {:.1?}, p99 {:.1?}",
        times[runs / 2],
        times[runs * 99 / 100]
    );
}

/// A ninth of all addresses are in `de` and a thousandth in `is`, among 3,000 autonomous systems.
fn time_wishes(client: &Client, relays: &[Entry]) -> Result<(), Box<dyn std::error::Error>> {
    let addresses = || relays.iter().flat_map(|it| it.profile.address());
    let place = |number: u16| {
        let country = [(991, "IS"), (9, "DE"), (1, "US")].into_iter();
        let country = country
            .filter(|it| number.is_multiple_of(it.0))
            .map(|it| it.1)
            .next();
        (country.unwrap_or_default(), u32::from(number % 3001))
    };
    let file = testing::mmdb(addresses().map(|it| (it.ip(), 24, place(it.port()))));
    let none = || {
        Geography::default()
            .with_countries(file.clone())?
            .with_systems(file.clone())
    };
    let none = Wishes::new(none()?);
    let half = addresses()
        .filter(|it| it.port() % 8 < 4)
        .map(Exclusion::Address);
    let all = none
        .clone()
        .excluding(half.clone())
        .exit_in("de".parse()?)
        .distinct_as();
    for (what, wishes) in [
        ("no wish", none.clone()),
        ("half the relays excluded", none.clone().excluding(half)),
        ("distinct systems", none.clone().distinct_as()),
        ("a common country", none.clone().exit_in("de".parse()?)),
        ("all three", all),
        ("a rare country", none.clone().exit_in("is".parse()?)),
        ("a country without relays", none.exit_in("va".parse()?)),
    ] {
        let directory = client.directory()?;
        time(what, 300, || {
            directory.path_for(Route::to(443).wishing(&wishes)).is_ok()
        });
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |number| {
        std::env::args()
            .nth(number)
            .ok_or("usage: time_proofs RELAYS FOLDER")
    };
    let (count, folder) = (argument(1)?.parse()?, PathBuf::from(argument(2)?));
    let hour = Duration::from_secs(3600);
    let test = TestNetwork::with(lanternway_net::system_time(), hour, |it| {
        it.test_network = false
    });
    let relays = Vec::from_iter((1..=count).map(relay));
    let mut body = test.body(Period(1), None, relays.clone());
    testing::prove_keys(&mut body);
    let list = test.sign(body).lean();

    time("an agent's proof", 21, || {
        list.body().key_tree().prove(relays[0].id())
    });
    time("a map from a whole list", 21, || list.to_map());
    let tree = list.body().key_tree();
    let proofs = Vec::from_iter(
        relays
            .iter()
            .flat_map(|it| tree.prove(it.id()))
            .map(|it| it.to_bytes()),
    );
    println!(
        "the longest proof: {:?} bytes",
        proofs.iter().map(Vec::len).max().unwrap_or(0)
    );

    let builder = Client::builder(test.network.clone()).state_dir(folder.join("state"));
    let client = builder.holding(list).build()?;
    let path = || {
        let directory = client.directory().expect("a list");
        directory.targets(directory.path(443).expect("a path"))
    };
    time("a path", 1000, path);
    time_wishes(&client, &relays)?;
    let hops = path();
    time("its three proofs", 1000, || {
        for hop in &hops {
            let proof = &proofs[usize::from(hop.addresses()[0].port()) - 1];
            black_box(client.keys_of(hop, proof).expect("a good proof"));
        }
    });

    std::fs::write(folder.join("network.toml"), test.network.file().to_toml())?;
    let record = |proof: &Vec<u8>| [&(proof.len() as u16).to_be_bytes()[..], proof].concat();
    Ok(std::fs::write(
        folder.join("proofs"),
        Vec::from_iter(proofs.iter().flat_map(record)),
    )?)
}
