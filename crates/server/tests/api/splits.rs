//! A cache that holds documents of a second chain.

use lanternway_server::Limits;

use crate::following::{authorities_at, follow};
use crate::support::*;

#[tokio::test]
async fn a_cache_on_a_second_chain_moves_to_the_true_one_and_keeps_the_first_twin() {
    let upstream = free_address();
    let test = network_at(6, |file| authorities_at(upstream, file));
    let documents = chain(&test, 1..=6, relays(10));
    let mut twins = documents[..2].to_vec();
    for true_one in &documents[2..5] {
        twins.push(test.sign(test.body(true_one.period(), twins.last(), relays(20))));
    }
    let source = Host::closed(upstream, &test, &documents, Limits::default());
    source.gate.open();
    let cache = Host::open(&test, &twins, Limits::default());
    // Replies that are built already must go too.
    for path in ["/v1/document/5", "/v1/before/5"] {
        assert!(fetch(cache.address, path).await.status().is_success());
    }
    let following = follow(&test, &cache);
    eventually("the cache holds the true chain", async || {
        documents.iter().all(|true_one| {
            let held = cache.archive.load(true_one.period()).ok().flatten();
            held.is_some_and(|held| held.id() == true_one.id())
        })
    })
    .await;
    following.abort();
    for held in &documents[..5] {
        let period = held.period().0;
        let update = fetch(cache.address, &format!("/v1/update/{period}")).await;
        assert_rebuilds(&update, Some(held), &documents[5]);
        let text = fetch(cache.address, &format!("/v1/document/{period}")).await;
        assert_eq!(text.body(), held.text());
    }
    let before = fetch(cache.address, "/v1/before/5").await;
    assert_rebuilds(&before, Some(&documents[4]), &documents[3]);
    assert!(cache.archive.has_seen_split() && !source.archive.has_seen_split());
    let kept = std::fs::read(cache.folder.path().join("split")).unwrap();
    assert_eq!(kept, twins[2].text()[..]);

    // It is served whole, and stored so.
    assert_eq!(fetch(source.address, "/v1/split").await.status(), 404);
    let served = fetch(cache.address, "/v1/split").await;
    assert_rebuilds(&served, None, &twins[2]);
    let file = cache.folder.path().join("split.whole");
    assert_eq!(served.body(), &std::fs::read(file).unwrap());
}
