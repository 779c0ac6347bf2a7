//! A proxy may keep a reply only for as long as it is sure to stay the answer.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use headers::{Date, Expires, HeaderMapExt as _};
use http::{Response, StatusCode};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, Timestamp};
use lanternway_net::Clock;
use lanternway_server::{Archive, Limits, Server};
use tokio::time::sleep;

use crate::following::{authorities_at, follow};
use crate::support::*;

fn expiry(reply: &Response<Bytes>) -> SystemTime {
    assert_eq!(
        reply.headers()["cache-control"],
        "public,stale-while-revalidate=0"
    );
    reply.headers().typed_get::<Expires>().unwrap().into()
}

pub fn seconds_kept(reply: &Response<Bytes>) -> u64 {
    let date = reply.headers().typed_get::<Date>().unwrap();
    expiry(reply).duration_since(date.into()).unwrap().as_secs()
}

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
    let seconds = seconds_kept(&fetch(host.address, "/v1/update/6").await);
    assert!((6500..6600).contains(&seconds), "{seconds}");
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
#[ignore = "long"]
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

#[tokio::test]
async fn a_lifetime_ends_with_its_period_however_late_a_proxy_repeats_it() {
    let test = network_at(2, |_| {});
    let host = Host::open(&test, &chain(&test, 1..=2, relays(1500)), Limits::default());
    let end = test.network.schedule().valid_until(Period(2));
    for path in ["/v1/document", "/v1/update/0", "/v1/update/1"] {
        let expiry = Timestamp::from(expiry(&fetch(host.address, path).await));
        assert_eq!(expiry.as_secs(), end.as_secs() - 1, "{path}");
    }
    let advice = fetch_range(host.address, "/v1/update/0", "bytes=0-").await;
    assert!(!advice.headers().contains_key("expires"));
}

/// What a cache that starts with the list of its clock's period first says of that list's lifetime.
async fn lifetime_after_a_boot(authorities_have: Option<u64>) -> String {
    let address = free_address();
    let test = network_at(2, |file| authorities_at(address, file));
    let documents = chain(&test, 1..=authorities_have.unwrap_or(2), relays(3));
    let authority =
        authorities_have.map(|_| Host::closed(address, &test, &documents, Limits::default()));
    authority.iter().for_each(|host| host.gate.open());
    let cache = Host::closed(free_address(), &test, &documents[..2], Limits::default());
    let following = follow(&test, &cache);
    eventually("it opens", async || cache.gate.is_open()).await;
    let lifetime = lifetime(&cache, "/v1/document").await;
    following.abort();
    lifetime
}

#[tokio::test]
async fn a_cache_that_boots_at_its_saved_time_lets_nothing_be_kept_until_others_bear_it_out() {
    assert_eq!(lifetime_after_a_boot(Some(7)).await, "no-store");
    assert_eq!(lifetime_after_a_boot(None).await, "no-store");
    assert_ne!(lifetime_after_a_boot(Some(2)).await, "no-store");
}

#[tokio::test]
async fn strangers_cannot_have_a_proxy_keep_one_reply_under_endless_paths() {
    let test = network_at(9, |_| {});
    let host = Host::open(&test, &chain(&test, 7..=9, relays(3)), Limits::default());
    for (kept, others) in [
        ("/v1/document/9", ["/v1/document/09", "/v1/document/+9"]),
        ("/v1/update/0", ["/v1/update/00", "/v1/update/6"]),
        (
            "/v1/annex-update/9/0",
            ["/v1/annex-update/9//0", "/v1/annex-update/9/77"],
        ),
    ] {
        let kept = fetch(host.address, kept).await;
        assert_ne!(kept.headers()["cache-control"], "no-store");
        for path in others {
            let reply = fetch(host.address, path).await;
            assert_eq!(reply.body(), kept.body(), "{path}");
            assert_eq!(reply.headers()["cache-control"], "no-store", "{path}");
        }
    }
}
