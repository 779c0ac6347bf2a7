//! How a cache gets its lists.

use super::*;

#[tokio::test]
async fn an_empty_cache_fetches_the_history_and_then_follows() {
    let address = free_address();
    let test = network(40, address, &[]);
    let documents = chain(&test, (1..=20).chain(25..=41), relays(20));
    let [.., older, in_use, next] = &documents[..] else {
        panic!()
    };
    let authority = authority(address, &test, &documents[..documents.len() - 1]);
    let cache = Cache::start(&test, &[]);
    assert_rebuilds(
        &cache.first_answer("/v1/update/39").await,
        Some(older),
        in_use,
    );
    assert_eq!(
        cache.first_answer("/v1/document/1").await.body(),
        documents[0].text()
    );

    authority.archive.insert(next.clone()).unwrap();
    assert_eq!(
        cache.first_answer("/v1/document/41").await.body(),
        next.text()
    );
    assert_eq!(
        fetch(cache.address, "/v1/document").await.body(),
        in_use.text()
    );
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_with_an_old_disk_answers_no_client_until_it_has_caught_up() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, 1..=11, relays(20));
    let cache = Cache::start(&test, &documents[..8]);
    cache.first_answer("/metrics").await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    for path in ["/v1/document", "/v1/update/7", "/health"] {
        assert_eq!(
            fetch(cache.address, path).await.status(),
            StatusCode::SERVICE_UNAVAILABLE
        );
    }
    let health = text(cache.address, "/health").await;
    assert!(health.contains("; 0 turned away as busy"), "{health}");
    let _authority = authority(address, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[9].text()
    );
    assert_eq!(
        text(cache.address, "/health").await.lines().next(),
        Some("serving period 10")
    );
}

#[tokio::test]
#[ignore = "long"]
async fn with_the_authorities_down_a_cache_serves_the_last_document_that_any_cache_has() {
    let (ahead, behind) = (free_address(), free_address());
    let test = network(10, "127.0.0.1:1".parse().unwrap(), &[ahead, behind]);
    let documents = chain(&test, 1..=8, relays(20));
    let _others = [
        authority(ahead, &test, &documents),
        authority(behind, &test, &documents[..5]),
    ];
    let cache = Cache::start(&test, &documents[..2]);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[7].text()
    );
    assert_eq!(
        text(cache.address, "/health").await.lines().next(),
        Some("serving period 8, stale in period 10")
    );
}

#[tokio::test]
async fn bad_sources_are_passed_over() {
    let mut listeners = Vec::new();
    for _ in 0..4 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let fallbacks: Vec<_> = listeners
        .iter()
        .map(|listener| listener.local_addr().unwrap())
        .collect();
    let address = free_address();
    let test = network(3, address, &fallbacks);
    let documents = chain(&test, 1..=3, relays(20));
    let forged = test.sign_by(test.body(Period(3), Some(&documents[1]), relays(1)), 0..5);
    let good = lanternway_codec::encode(None, &documents[2]);
    let bodies = [
        lanternway_codec::encode(None, &forged),
        lanternway_codec::encode(None, &documents[0]),
        good[..good.len() / 2].to_vec(),
        b"junk".to_vec(),
    ];
    let (mut tasks, mut counts) = (JoinSet::new(), Vec::new());
    for (listener, body) in listeners.into_iter().zip(bodies) {
        counts.push(canned(&mut tasks, listener, body));
    }
    let cache = Cache::start(&test, &documents[..2]);
    eventually("each is asked", async || {
        counts.iter().all(|count| count.load(Ordering::Relaxed) > 0)
    })
    .await;
    assert_eq!(
        fetch(cache.address, "/v1/document").await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
    let _authority = authority(address, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[2].text()
    );
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_passes_over_a_document_from_the_far_future() {
    let (honest, misled) = (
        free_address(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let test = network(10, honest, &[misled.local_addr().unwrap()]);
    let future = chain(&test, [14], relays(20)).remove(0);
    let mut tasks = JoinSet::new();
    let asked = canned(&mut tasks, misled, lanternway_codec::encode(None, &future));
    let cache = Cache::start(&test, &[]);
    eventually("a second request", async || {
        asked.load(Ordering::Relaxed) > 1
    })
    .await;

    let documents = chain(&test, 10..=13, relays(20));
    let _authority = authority(honest, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document/13").await.body(),
        documents[3].text()
    );
    assert_eq!(
        fetch(cache.address, "/v1/document/14").await.status(),
        StatusCode::NOT_FOUND
    );
}
