//! What a cache's page and `/health` say.

use super::*;

#[tokio::test]
async fn a_cache_that_the_authorities_refuse_says_why_and_their_words_stay_text() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(2, |file| authorities.put_in(file));
    let (mut tasks, net) = (JoinSet::new(), test.clone());
    tasks.spawn(async move {
        loop {
            let request = authorities.next().await;
            match request.time(&net, None) {
                Some(time) => request.answer(200, "", &time).await,
                None => request.answer(403, "", b"<b>the range is full").await,
            }
        }
    });
    let cache = Cache::start(&test, &chain(&test, 1..=2, relays(20)));
    cache.first_answer("/v1/update/1").await;
    for protocol in ["TCP", "UDP"] {
        let way = format!("ok: {} answers over {protocol}", cache.address);
        cache.says(&way).await;
    }
    let page = cache.says("ok: 1 download and").await;
    assert!(page.contains(", tests included;"), "{page}");
    let page = cache.says("problem: the authorities refuse").await;
    for part in [
        "1 thing needs attention",
        "serving period 2",
        "&lt;b&gt;the range is full",
        r#"name="viewport""#,
    ] {
        assert!(page.contains(part), "{part}: {page}");
    }
}

#[tokio::test]
async fn a_cache_reports_a_false_parts_line_and_serves_the_signed_list_all_the_same() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let mut body = test.body(Period(1), None, relays(20));
    body.commit_to_parts();
    body.entries[0].weight += 1;
    let documents = [test.sign(body)];
    let cache = Cache::start(&test, &documents);
    let page = cache.says("problem: period 1 is signed").await;
    assert!(page.contains("`parts` line is false"), "{page}");
    let served = cache.first_answer("/v1/document/1").await;
    assert_eq!(served.body(), documents[0].text());
}

#[tokio::test]
async fn a_cache_says_which_of_its_ways_in_fail() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    // Nothing listens there, and no other test's server can take the port.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let wrong = closed.local_addr().unwrap();
    let announce = |config: &mut Config| config.address = Some(vec![wrong.into()]);
    let cache = Cache::start_at(free_address(), &test, &[], announce);
    for protocol in ["TCP", "UDP"] {
        let way = format!("problem: {wrong} fails over {protocol}");
        cache.says(&way).await;
    }
    let metrics = text(cache.address, "/metrics").await;
    assert!(metrics.contains("lanternway_unreachable_ways 2\n"));
}

#[tokio::test]
async fn a_cache_behind_a_proxy_misses_no_datagrams() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let proxy = tokio::net::TcpListener::bind(free_address()).await.unwrap();
    let (public, own) = (proxy.local_addr().unwrap(), free_address());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = proxy.accept().await {
            let mut far = tokio::net::TcpStream::connect(own).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let announce = |config: &mut Config| config.address = Some(vec![public.into()]);
    let cache = Cache::start_at(own, &test, &[], announce);
    let page = cache.says(&format!("ok: {public} answers over TCP")).await;
    assert!(!page.contains("UDP"), "{page}");
}

#[tokio::test]
async fn a_fallback_says_if_it_lacks_the_key_that_the_network_file_gives_for_it() {
    let (address, key) = (free_address(), server_key().public());
    let test = network_at(1, |file| {
        file.fallbacks = vec![format!("http://{address}")];
        file.sealing_keys.insert(format!("http://{address}"), key);
    });
    let cache = Cache::start_at(address, &test, &[], |_| {});
    let page = cache.says(&format!("problem: {address} fails")).await;
    assert!(page.contains(&format!("sealed to {key}")), "{page}");
}

#[tokio::test]
async fn a_cache_that_clients_reach_only_by_stream_suspects_its_firewall() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let cache = Cache::start(&test, &[]);
    let own_check = format!("ok: {} answers over UDP", cache.address);
    assert!(!cache.says(&own_check).await.contains("firewall"));
    for _ in 0..100 {
        ask(cache.address, post(wire::SEALED_PATH, "a question".into())).await;
    }
    cache.says("problem: clients come over TCP").await;
}

#[tokio::test]
async fn a_cache_with_no_address_says_that_it_is_not_listed() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let wildcard = |config: &mut Config| config.address = Some(vec!["0.0.0.0:9".parse().unwrap()]);
    let cache = Cache::start_at(free_address(), &test, &[], wildcard);
    cache.says("problem: not asking to be listed").await;
}

#[tokio::test]
async fn a_listed_cache_says_if_it_fails_its_test_downloads() {
    let address = free_address();
    let test = network(2, address, &[]);
    let cache = Cache::start(&test, &[]);
    let mut entries = relays(20);
    entries[0] = cache.entry().await;
    entries[0].weight = 0;
    let _authority = authority(address, &test, &chain(&test, 1..=2, entries));
    cache.says("problem: no clients are sent to it").await;
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_says_how_old_its_word_of_the_probes_is() {
    let reached = "it is listed in period 2, and the authorities' probes reached it";
    for (current, line) in [
        (2, format!("ok: {reached} (as of 35 minutes ago)")),
        (
            4,
            format!("problem: {reached} (as of 2.6 hours ago), but no later list has come"),
        ),
    ] {
        let address = free_address();
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let test = network(current, silent.local_addr().unwrap(), &[address]);
        let cache = Cache::start(&test, &[]);
        let _fallback = authority(
            address,
            &test,
            &chain(&test, 1..=2, vec![cache.entry().await]),
        );
        let page = cache.says(&line).await;
        assert!(page.contains(" kB/s (as of "), "{page}");
        cache
            .says(&format!("ok: {} answers over TCP (as of ", cache.address))
            .await;
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_is_not_well_while_the_list_in_use_keeps_clients_away() {
    use lanternway_format::Flags;
    for (flags, lack) in [(Flags::VALID, "Running"), (Flags::RUNNING, "Valid")] {
        let address = free_address();
        // Nothing answers its uploads, so its agent has nothing to tell.
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let test = network(2, silent.local_addr().unwrap(), &[address]);
        let cache = Cache::start(&test, &[]);
        let mut entries = vec![cache.entry().await];
        let next = test.body(Period(3), None, entries.clone());
        entries[0].flags = flags;
        let mut documents = chain(&test, 1..=2, entries);
        documents.push(test.sign(test.body(next.period, documents.last(), next.entries)));
        let _fallback = authority(address, &test, &documents);
        let problem = "problem: clients don't pick it now: the list in use, of period 2";
        let page = cache
            .says(&format!("{problem}, doesn't give it {lack}"))
            .await;
        assert!(!page.contains("Nothing needs attention"), "{page}");
    }
}

#[tokio::test]
async fn a_cache_that_cannot_store_documents_says_so() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, 9..=10, relays(20));
    let mut data_dir = None;
    let note = |config: &mut Config| data_dir = Some(config.data_dir.clone());
    let cache = Cache::start_at(free_address(), &test, &documents[..1], note);
    cache.first_answer("/metrics").await;
    fs::remove_dir_all(data_dir.unwrap()).unwrap();
    let _authority = authority(address, &test, &documents);
    cache.says("problem: it can't store documents").await;
    eventually("the metric", async || {
        text(cache.address, "/metrics")
            .await
            .contains("archive_write_failed 1")
    })
    .await;
}

#[tokio::test]
async fn a_cache_that_holds_a_list_of_the_future_says_so_and_counts_as_behind() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, [8, 100], relays(20));
    let _authority = authority(address, &test, &documents[..1]);
    let cache = Cache::start(&test, &documents);
    cache
        .says("it holds period 100, which is in the future")
        .await;
    eventually("the metric", async || {
        text(cache.address, "/metrics")
            .await
            .contains("archive_periods_behind 2")
    })
    .await;
}

#[tokio::test]
async fn a_cache_whose_clock_is_far_behind_the_signed_lists_is_not_healthy() {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let test = network(10, server.local_addr().unwrap(), &[]);
    let (documents, mut tasks) = (chain(&test, [10, 15], relays(20)), JoinSet::new());
    canned(
        &mut tasks,
        server,
        lanternway_codec::encode(None, &documents[1]),
    );
    let cache = Cache::start(&test, &documents[..1]);
    cache.says("the authorities have signed period 15").await;
    assert_eq!(
        fetch(cache.address, "/health").await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
    eventually("the metric", async || {
        (text(cache.address, "/metrics").await).contains("archive_periods_behind 4")
    })
    .await;
}
