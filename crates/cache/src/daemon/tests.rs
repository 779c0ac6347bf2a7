use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Period, Standing, revision};
use lanternway_testnet::Ports;
use tempfile::TempDir;

use super::*;

#[allow(dead_code, reason = "the relay's tests use the rest")]
#[path = "../../../relay/tests/support/seats.rs"]
mod seats;

fn capped(net: &TestNetwork) -> (Cache, TempDir, Ports) {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("n"), net.network.file().to_toml()).unwrap();
    let mut ports = Ports::default();
    let address = ports.free().unwrap();
    let text = "network = 'n'\nkeys = 'k'\ndata_dir = 'd'\nmonthly_traffic = '1 GB'";
    let file = folder.path().join("cache.toml");
    std::fs::write(&file, format!("{text}\nlisten = '{address}'")).unwrap();
    let cache = prepare(Config::load(&file).unwrap(), Margin::default()).unwrap();
    (cache, folder, ports)
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_cannot_reopen_says_why_and_tries_again_with_the_keys_that_it_had() {
    let net = TestNetwork::new(Clock::system().now(), Duration::from_secs(60));
    let (mut cache, _folder, _ports) = capped(&net);
    let cap = cache.cap.clone().unwrap();
    std::fs::remove_dir_all(&cache.config.keys).unwrap();

    // No host has this address.
    let own = std::mem::replace(&mut cache.config.listen, "192.0.2.1:9".parse().unwrap());
    let tried = tokio::time::timeout(Duration::from_secs(600), reopen(&cache, &cap)).await;
    assert!(tried.is_err() && cap.mode() == Mode::Closed);
    assert!(cap.findings()[0].text.contains("can't listen on 192.0.2.1"));
    cache.config.listen = own;
    let port = reopen(&cache, &cap).await;
    assert_eq!(port.server.sealing_key(), cache.sealing_key.public());
    assert_eq!(cap.mode(), Mode::Serving);
}

#[tokio::test]
async fn a_farewell_from_while_it_was_closed_holds_when_it_reopens() {
    let (seats, hour) = (seats::Seats::bind().await, Duration::from_secs(3600));
    let now = Clock::system().now();
    let net = TestNetwork::with(now - hour, hour, |file| seats.put_in(file));
    let (cache, _folder, _ports) = capped(&net);
    lanternway_announce::pretend_to_sleep(hour);
    let mut left = entry(0);
    (left.profile.role, left.profile.identity) = (Role::Cache, cache.key.public());
    left.profile.standing = Standing::Leaving;
    let farewell = revision::at(now - hour / 2);
    left.profile.revision = farewell;
    let list = net.sign(net.body(Period(1), None, vec![left]));
    cache.archive.insert(list).unwrap();

    let stands_down = async {
        loop {
            let routes = cache.routes.borrow().clone();
            if routes.is_some_and(|it| it.status.page().contains("it was taken out of use")) {
                break;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let outranks = async { while seats.first_upload(&net).await.profile().revision < farewell {} };
    tokio::select! {
        _ = serve_until_closed(&cache, bind(&cache).await.unwrap()) => panic!("it closed"),
        () = outranks => panic!("it undid the farewell"),
        () = stands_down => {}
    }
}
