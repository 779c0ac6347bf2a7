//! Hosts an [`Archive`] and a [`Server`] in place of all nine authorities, for benchmarks.
//!
//! `origin FOLDER ADDRESS LAST RELAYS [SECONDS]` writes `FOLDER/network.toml` for a network that is now in
//! period `LAST`. A period lasts an hour, or `SECONDS`.
//!
//! Each `POST /publish` adds the next document, with real churn. Its body
//! may change any rate of that, as in `key = 0.25`. With `?key-proofs`, its map will do for clients.

use std::error::Error;
use std::future::ready;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use lanternway_format::Period;
use lanternway_format::testing::{TestNetwork, prove_keys};
use lanternway_net::Clock;
use lanternway_server::{Archive, Limits, Server, text_reply};
use lanternway_testnet::swarm::{Addressing, Churn, Population};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments: Vec<String> = std::env::args().skip(1).collect();
    if arguments.len() == 4 {
        arguments.push("3600".into());
    }
    let [folder, address, last, relays, seconds] = &arguments[..] else {
        return Err("usage: origin FOLDER ADDRESS LAST RELAYS [SECONDS]".into());
    };
    let (folder, address) = (PathBuf::from(folder), address.parse::<SocketAddr>()?);
    let length = Duration::from_secs(seconds.parse()?);
    let genesis = Clock::system().now() - length * last.parse::<u32>()?.saturating_sub(1);
    let test = TestNetwork::with(genesis, length, |file| {
        for member in &mut file.authorities {
            member.url = format!("http://{address}");
        }
    });
    let archive = Archive::open(&folder.join("origin"), &test.network, Clock::system())?;
    archive.keep_long_history();
    std::fs::write(folder.join("network.toml"), test.network.file().to_toml())?;

    let server = Server::bind(address, archive.clone(), Limits::default())?;
    server.gate().open();
    let population = Mutex::new(Population::new(
        relays.parse()?,
        [1; 32],
        Addressing::unserved(),
    ));
    let routes = move |request: Request<Bytes>| {
        if request.uri().path() != "/publish" {
            return ready(text_reply(
                StatusCode::SERVICE_UNAVAILABLE,
                "this origin only publishes",
            ));
        }
        let mut population = population.lock().expect("no panic under the lock");
        match toml::from_slice::<Churn>(request.body()) {
            Ok(churn) => population.step(&churn),
            Err(error) => return ready(text_reply(StatusCode::BAD_REQUEST, error)),
        };
        let parent = archive.newest();
        let period = parent
            .as_ref()
            .map_or(Period(1), |parent| parent.period().next());
        let mut body = test.body(period, parent.as_ref(), population.entries());
        lanternway_format::testing::add_changing_lines(&mut body, parent.as_deref());
        body.commit_to_parts();
        if request.uri().query() == Some("key-proofs") {
            prove_keys(&mut body);
        }
        let document = test.sign(body);
        ready(
            match tokio::task::block_in_place(|| archive.insert(document)) {
                Ok(_) => text_reply(StatusCode::OK, period),
                Err(error) => text_reply(StatusCode::INTERNAL_SERVER_ERROR, error),
            },
        )
    };
    match server.serve(routes).await {}
}
