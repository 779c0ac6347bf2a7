//! A proxy may keep a reply only for as long as it is sure to stay the answer.

use std::time::Duration;

use http::StatusCode;
use lanternway_format::testing::TestNetwork;
use lanternway_net::Clock;
use lanternway_server::{Archive, Limits, Server};
use tokio::time::sleep;

use crate::support::*;

async fn lifetime(host: &Host, path: &str) -> String {
    let reply = fetch(host.address, path).await;
    assert_eq!(reply.status(), StatusCode::OK, "{path}");
    reply.headers()["cache-control"].to_str().unwrap().into()
}

#[tokio::test]
async fn a_server_that_has_the_next_list_and_lacks_the_one_in_use_is_catching_up() {
    let test = network_at(6, |_| {});
    let documents = chain(&test, [4, 6, 7], relays(3));
    let held = [documents[0].clone(), documents[2].clone()];
    let host = Host::open(&test, &held, Limits::default());
    for path in [
        "/v1/update/0",
        "/v1/update/4",
        "/v1/document",
        "/v1/outline",
    ] {
        assert_eq!(fetch(host.address, path).await.body(), "catching up");
    }
    host.archive.insert(documents[1].clone()).unwrap();
    let reply = fetch(host.address, "/v1/update/0").await;
    assert_rebuilds(&reply, None, &documents[1]);
    assert!(
        lifetime(&host, "/v1/update/6")
            .await
            .starts_with("max-age=6")
    );
}

#[tokio::test]
async fn nothing_is_kept_on_the_word_of_a_clock_that_is_behind() {
    let test = network_at(3, |_| {});
    let host = Host::open(&test, &chain(&test, 1..=8, relays(3)), Limits::default());
    for path in ["/v1/update/0", "/v1/update/3", "/v1/document"] {
        assert_eq!(lifetime(&host, path).await, "no-store", "{path}");
    }
    let test = TestNetwork::new(Clock::system().now() + HOUR * 24 * 365 * 20, HOUR);
    let host = Host::open(&test, &chain(&test, [1], relays(3)), Limits::default());
    assert_eq!(lifetime(&host, "/v1/update/0").await, "no-store");
}

#[tokio::test]
async fn a_reply_that_waited_past_the_end_of_its_period_is_not_kept() {
    let test = TestNetwork::new(Clock::system().now() - HOUR + Duration::from_secs(4), HOUR);
    let folder = tempfile::tempdir().unwrap();
    let (archive, worker) =
        Archive::open_stepped(folder.path(), &test.network, Clock::system()).unwrap();
    archive
        .insert(chain(&test, [1], relays(3)).remove(0))
        .unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let address = server.local_addr();
    server.gate().open();
    let stalled = async {
        sleep(Duration::from_secs(4)).await;
        loop {
            worker.catch_up();
            sleep(Duration::from_millis(10)).await;
        }
    };
    let reply = tokio::select! {
        reply = fetch(address, "/v1/document") => reply,
        () = stalled => unreachable!(),
        never = server.serve(async |_| unreachable!()) => match never {},
    };
    assert_eq!(reply.status(), StatusCode::OK);
    assert_eq!(reply.headers()["cache-control"], "no-store");
}
