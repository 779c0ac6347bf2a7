//! Where a cache checks that it answers, and to which keys.

use std::convert::Infallible;

use lanternway_announce::Description;
use lanternway_format::{Network, PublicKey};
use lanternway_net::Endpoint;
use lanternway_server::Checkup;
use tokio::task::JoinSet;

/// Checks its listed addresses, and the key that the network file gives for it if it is a fallback.
pub(crate) async fn check_up(
    network: &Network,
    description: &Description,
    checkup: &Checkup,
) -> Infallible {
    let mut changes = description.changes();
    loop {
        let as_fallback = as_fallback(network, description).await;
        let announced = || {
            let profile = description.get().profile;
            let listed = (profile.addresses()).map(|each| (each.into(), profile.onion_key));
            listed.chain(as_fallback.iter().cloned()).collect()
        };
        tokio::select! {
            never = checkup.run(announced) => return never,
            _has_moved = changes.changed() => {}
        }
    }
}

/// The network file's fallbacks that are at its present addresses, and their keys.
async fn as_fallback(network: &Network, description: &Description) -> Vec<(Endpoint, PublicKey)> {
    let own: Vec<_> = description.get().profile.addresses().collect();
    // All at once, since each name that gets no answer takes many seconds.
    let mut lookups = JoinSet::new();
    for url in network.fallbacks() {
        if let (Ok(endpoint), Some(key)) = (url.parse::<Endpoint>(), network.sealing_key(url)) {
            lookups.spawn(async move { (endpoint.look_up().await, endpoint, key) });
        }
    }
    let mut as_fallback = Vec::new();
    for (found, endpoint, key) in lookups.join_all().await {
        if found.is_ok_and(|found| found.iter().any(|address| own.contains(address))) {
            as_fallback.push((endpoint, key));
        }
    }
    as_fallback
}

#[cfg(test)]
#[tokio::test]
async fn a_cache_that_moves_to_a_fallbacks_address_checks_that_ones_key() {
    use lanternway_format::testing::{self, TestNetwork};
    use lanternway_net::Clock;
    use lanternway_server::{Archive, Limits, Server};
    use std::time::Duration;

    let (now, minute) = (Clock::system().now(), Duration::from_secs(60));
    let (folder, net) = (tempfile::tempdir().unwrap(), TestNetwork::new(now, minute));
    let archive = Archive::open(folder.path(), &net.network, Clock::system()).unwrap();
    let bind = || {
        Server::bind(
            ([127, 0, 0, 1], 0).into(),
            archive.clone(),
            Limits::default(),
        )
    };
    let (server, key) = (bind().unwrap(), bind().unwrap().sealing_key());
    let (address, checkup) = (server.local_addr(), Checkup::new(server.metrics()));
    let net = TestNetwork::with(now, minute, |file| {
        file.fallbacks = vec![format!("http://{address}")];
        file.sealing_keys.insert(format!("http://{address}"), key);
    });
    let mut own = testing::descriptor(0, now);
    (own.profile.ipv4, own.profile.ipv6) = (None, None);
    own.profile.onion_key = server.sealing_key();
    let description = Description::from(own);
    let is_told = async {
        description.edit(|it| lanternway_announce::set_addresses(&mut it.profile, &[address]));
        while !(checkup.reach().iter()).any(|it| it.text.contains(&format!("sealed to {key}"))) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        never = check_up(&net.network, &description, &checkup) => match never {},
        never = server.serve(|_| std::future::pending()) => match never {},
        told = tokio::time::timeout(minute / 2, is_told) => told.expect("the key isn't checked"),
    }
}
