//! A cache catches up though its sources or its link are slow, or fail for a while.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http::StatusCode;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{NetworkFile, Period, UnknownLine, VoidPeriods};
use lanternway_net::{Clock, wire};
use lanternway_server::{Archive, Follower, Limits, Server};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::support::*;

pub fn authorities_at(address: SocketAddr, file: &mut NetworkFile) {
    for member in &mut file.authorities {
        member.url = format!("http://{address}");
    }
}

pub fn follow(test: &TestNetwork, host: &Host) -> JoinHandle<()> {
    let (archive, gate) = (host.archive.clone(), host.gate.clone());
    let follower = Follower::new(test.network.clone(), archive, gate, None);
    tokio::spawn(async move { match follower.run().await {} })
}

/// What stands between a follower and a true source.
#[derive(Default)]
pub struct Between {
    /// Between each head and its body.
    pub pause: Duration,
    /// For each 16 KiB of a body, on a link that all bodies share.
    pub time_per_part: Duration,
    /// So many requests whose path starts so get 503.
    pub refuses: (&'static str, AtomicUsize),
    /// With this, they say that the source is busy.
    pub is_busy: bool,
    /// It holds long polls, and never answers them.
    pub ignores_polls: bool,
    pub sent_bytes: AtomicUsize,
    pub link_is_free: Mutex<Option<Instant>>,
}

impl Between {
    /// Passes on `upstream`'s true replies.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, upstream: SocketAddr) {
        loop {
            let ((mut stream, _), this) = (listener.accept().await.unwrap(), self.clone());
            tokio::spawn(async move {
                let mut head = [0; 1024];
                let length = stream.read(&mut head).await?;
                let head = String::from_utf8_lossy(&head[..length]);
                let path = head.split(' ').nth(1).unwrap_or("/");
                if this.ignores_polls && !path.ends_with(wire::NOW_QUERY) {
                    return std::future::pending().await;
                }
                let mut reply = fetch(upstream, path).await;
                let (prefix, left) = &this.refuses;
                let one_fewer = |left: usize| left.checked_sub(1);
                let count = || left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, one_fewer);
                if path.starts_with(prefix) && count().is_ok() {
                    *reply.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
                    if this.is_busy {
                        *reply.body_mut() = wire::BUSY.into();
                    }
                }
                let (status, length) = (reply.status(), reply.body().len());
                let head = format!("HTTP/1.1 {status}\r\ncontent-length: {length}\r\n\r\n");
                stream.write_all(head.as_bytes()).await?;
                sleep(this.pause).await;
                for part in reply.body().chunks(16 * 1024) {
                    sleep_until(this.book_link()).await;
                    stream.write_all(part).await?;
                    this.sent_bytes.fetch_add(part.len(), Ordering::Relaxed);
                }
                std::io::Result::Ok(())
            });
        }
    }

    fn book_link(&self) -> Instant {
        let mut free = self.link_is_free.lock().unwrap();
        let start = free.unwrap_or_else(Instant::now).max(Instant::now());
        *free.insert(start + self.time_per_part)
    }
}

pub async fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// How long a new cache takes to open, with nine prompt authorities and one other cache.
async fn time_to_open(pause: Duration) -> Duration {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (slow, upstream) = (listener.local_addr().unwrap(), free_address());
    let test = network_at(14, |file| {
        authorities_at(upstream, file);
        file.fallbacks = vec![format!("http://{slow}").parse().unwrap()];
    });
    let documents = chain(&test, 1..=14, relays(10));
    let source = Host::closed(upstream, &test, &documents, Limits::default());
    source.gate.open();
    let between = Between {
        pause,
        ..Between::default()
    };
    let dawdling = tokio::spawn(Arc::new(between).serve(listener, upstream));
    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let (began, following) = (Instant::now(), follow(&test, &cache));
    while !cache.gate.is_open() && began.elapsed() < Duration::from_secs(90) {
        sleep(Duration::from_millis(10)).await;
    }
    following.abort();
    dawdling.abort();
    began.elapsed()
}

#[tokio::test]
async fn control_a_new_cache_opens_at_once() {
    let took = time_to_open(Duration::ZERO).await;
    assert!(took < Duration::from_secs(10), "{took:?}");
}

/// The pause may be as long as 30 s.
#[tokio::test]
async fn one_slow_cache_does_not_keep_a_new_one_closed_for_twelve_of_its_pauses() {
    let took = time_to_open(Duration::from_secs(4)).await;
    assert!(took < Duration::from_secs(10), "{took:?}");
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_whose_disk_is_too_old_for_a_delta_does_not_fill_its_link_with_snapshots() {
    let (mut listeners, upstream) = (Vec::new(), free_address());
    for _ in 0..20 {
        listeners.push(listener().await);
    }
    let minute = HOUR / 60;
    let test = TestNetwork::with(Clock::system().now() - minute * 200, minute, |file| {
        let mut urls = listeners.iter().map(|(_, at)| format!("http://{at}"));
        for member in &mut file.authorities {
            member.url = urls.next().unwrap();
        }
        file.fallbacks = urls.collect();
    });
    let [old, new] = [1, 201].map(|period| chain(&test, [period], relays(8000)));
    let source = Host::closed(upstream, &test, &new, Limits::default());
    let snapshot_bytes = fetch(source.address, "/v1/next/1").await.body().len();
    let link = Arc::new(Between {
        time_per_part: Duration::from_millis(30),
        ..Between::default()
    });
    let mut tasks = JoinSet::new();
    for (listener, _) in listeners {
        tasks.spawn(link.clone().serve(listener, upstream));
    }
    let cache = Host::closed(free_address(), &test, &old, Limits::default());
    let following = follow(&test, &cache);
    eventually("it has the new document", async || {
        cache.archive.periods().contains(&Period(201))
    })
    .await;
    following.abort();
    let sent_bytes = link.sent_bytes.load(Ordering::Relaxed);
    assert!(
        sent_bytes < 5 * snapshot_bytes,
        "{sent_bytes} for {snapshot_bytes}"
    );
}

async fn loses_its_route_for_a_moment(is_a_named_fallback: bool) {
    let ((listener, address), upstream, own) = (listener().await, free_address(), free_address());
    let test = network_at(20, |file| {
        authorities_at(address, file);
        if is_a_named_fallback {
            file.fallbacks = vec![format!("http://localhost:{}", own.port())];
        }
    });
    let documents = chain(&test, 1..=20, relays(10));
    let _source = Host::closed(upstream, &test, &documents, Limits::default());
    let between = Arc::new(Between {
        refuses: (wire::BEFORE_PREFIX, 27.into()),
        ..Between::default()
    });
    let serving = tokio::spawn(between.serve(listener, upstream));
    let cache = Host::closed(own, &test, &[], Limits::default());
    let following = follow(&test, &cache);
    eventually("it opens", async || cache.gate.is_open()).await;
    assert!(cache.archive.periods().len() >= 13);
    eventually("the rest", async || cache.archive.periods().len() == 20).await;
    following.abort();
    serving.abort();
}

#[tokio::test]
async fn a_cache_that_loses_its_route_for_a_moment_opens_with_its_history_and_gets_the_rest() {
    loses_its_route_for_a_moment(false).await;
}

#[tokio::test]
async fn a_fallback_that_asks_itself_by_name_does_not_believe_that_its_history_is_lost() {
    loses_its_route_for_a_moment(true).await;
}

#[tokio::test]
async fn a_gap_that_its_sources_share_does_not_keep_a_cache_closed_and_is_filled_once_they_can() {
    let address = free_address();
    let test = network_at(20, |file| authorities_at(address, file));
    let documents = chain(&test, 18..=20, relays(10));
    let source = Host::closed(address, &test, &documents[1..], Limits::default());
    source.gate.open();
    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let following = follow(&test, &cache);
    eventually("it opens", async || cache.gate.is_open()).await;
    sleep(Duration::from_millis(300)).await;
    source.archive.insert(documents[0].clone()).unwrap();
    eventually("the gap", async || cache.archive.periods().len() == 3).await;
    following.abort();
}

#[tokio::test]
#[ignore = "long"]
async fn one_stale_cache_does_not_open_another_while_the_authorities_are_busy() {
    let ((listener, address), upstream, stale) = (listener().await, free_address(), free_address());
    let test = network_at(3, |file| {
        authorities_at(address, file);
        file.fallbacks = vec![format!("http://{stale}")];
    });
    let documents = chain(&test, 1..=3, relays(10));
    let _source = Host::closed(upstream, &test, &documents, Limits::default());
    let stale = Host::closed(stale, &test, &documents[..2], Limits::default());
    stale.gate.open();
    let between = Arc::new(Between {
        refuses: (wire::NEXT_PREFIX, usize::MAX.into()),
        is_busy: true,
        ..Between::default()
    });
    let serving = tokio::spawn(between.clone().serve(listener, upstream));
    let cache = Host::closed(free_address(), &test, &documents[..2], Limits::default());
    let following = follow(&test, &cache);
    eventually("a second search", async || {
        assert!(!cache.gate.is_open());
        stale.metric("downloads_total{result=\"unchanged\"}") >= 2
    })
    .await;
    between.refuses.1.store(0, Ordering::Relaxed);
    eventually("it opens", async || cache.gate.is_open()).await;
    assert_eq!(cache.archive.newest().as_ref(), documents.last());
    following.abort();
    serving.abort();
}

/// Whether a cache that no source answers opens within three searches. It starts with the list of
/// period `held` in period 2, and its clock moves on by `periods` during the first search.
async fn opens_unanswered(held: u64, periods: u32) -> bool {
    let (authority, address) = listener().await;
    let test = network_at(2, |file| authorities_at(address, file));
    let (folder, clock) = (tempfile::tempdir().unwrap(), Clock::system());
    let archive = Archive::open(folder.path(), &test.network, clock.clone()).unwrap();
    for document in chain(&test, 1..=held, relays(3)) {
        archive.insert(document).unwrap();
    }
    let server = Server::bind(free_address(), archive.clone(), Limits::default()).unwrap();
    let follower = Follower::new(test.network.clone(), archive, server.gate(), None);
    let following = tokio::spawn(async move { match follower.run().await {} });
    // A search asks each of the nine authorities, and they share one address.
    let (mut questions, began) = (0, Instant::now());
    while questions < 3 * 9 && !server.gate().is_open() {
        assert!(began.elapsed() < PATIENCE, "it neither opens nor searches");
        let Ok(accepted) = timeout(Duration::from_millis(10), authority.accept()).await else {
            continue;
        };
        let mut head = [0; 1024];
        let (mut stream, _) = accepted.unwrap();
        let length = stream.read(&mut head).await.unwrap();
        if String::from_utf8_lossy(&head[..length]).contains(&format!("?{}", wire::NOW_QUERY)) {
            questions += 1;
            if questions == 1 {
                clock.run_from(clock.now() + HOUR * periods);
            }
        }
    }
    following.abort();
    server.gate().is_open()
}

#[tokio::test]
async fn a_cache_that_restarts_with_the_current_list_opens_though_its_period_ends_in_the_search() {
    let opened = tokio::join!(opens_unanswered(2, 1), opens_unanswered(2, 3));
    assert_eq!(opened, (true, true));
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_that_nobody_answers_stays_closed_if_it_began_behind_or_its_list_has_expired() {
    let opened = tokio::join!(opens_unanswered(1, 0), opens_unanswered(2, 4));
    assert_eq!(opened, (false, false));
}

#[tokio::test]
async fn a_cache_passes_on_the_lines_of_a_later_release_unchanged() {
    let address = free_address();
    let test = network_at(4, |file| authorities_at(address, file));
    let mut documents = Vec::new();
    for period in 1..=4 {
        let mut body = test.body(Period(period), documents.last(), relays(10));
        let text = format!("weather {period}");
        body.unknown_annex_lines.push(text.clone());
        body.unknown_lines.push(UnknownLine { after: 2, text });
        documents.push(test.sign(body));
    }
    let _source = Host::closed(address, &test, &documents, Limits::default());
    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let following = follow(&test, &cache);
    eventually("it opens", async || cache.gate.is_open()).await;
    for document in &documents {
        let path = |kind| format!("/v1/{kind}/{}", document.period());
        assert_eq!(
            fetch(cache.address, &path("document")).await.body(),
            document.text()
        );
        assert_eq!(
            *fetch(cache.address, &path("annex")).await.body(),
            document.annex_text()
        );
    }
    let delta = fetch(cache.address, "/v1/update/1").await;
    assert_rebuilds(&delta, documents.first(), &documents[3]);
    following.abort();
}

/// The true chain has a document of the forged one's period, so its deltas are of no use either.
#[tokio::test]
async fn expired_keys_cannot_shut_a_new_cache_out_with_a_withdrawn_handover() {
    for restarts in [false, true] {
        let upstream = free_address();
        let test = network_at(14, |file| authorities_at(upstream, file));
        let mut cache = Host::closed(free_address(), &test, &[], Limits::default());
        let forged = [test.lapsing_with_handover(Period(5))];
        let liar = Host::closed(upstream, &test, &forged, Limits::default());
        liar.gate.open();
        let mut following = follow(&test, &cache);
        let file = cache.folder.path().join("5.snapshot");
        eventually("it keeps the lapsed list", async || file.exists()).await;
        if restarts {
            following.abort();
            let folder = cache.folder.path();
            cache.archive = Archive::open(folder, &test.network, Clock::system()).unwrap();
            following = follow(&test, &cache);
        }
        let later = chain(&test, [14], relays(10)).remove(0);
        drop(liar);
        eventually("the port is free", async || {
            TcpListener::bind(upstream).await.is_ok()
        })
        .await;
        let true_ones = [chain(&test, [5], relays(10)).remove(0), later];
        let source = Host::closed(upstream, &test, &true_ones, Limits::default());
        source.gate.open();
        eventually("it takes the true list", async || {
            cache.archive.periods().contains(&Period(14))
        })
        .await;
        following.abort();
    }
}

#[tokio::test]
async fn a_cache_whose_polls_all_go_unanswered_gets_the_document_long_before_its_deadline() {
    let ((listener, other), authority) = (listener().await, free_address());
    // The cut of period 3 is now, and its deadline in a quarter of an hour.
    let genesis = Clock::system().now() - HOUR * 19 / 12;
    let test = TestNetwork::with(genesis, HOUR, |file| {
        authorities_at(authority, file);
        file.fallbacks = vec![format!("http://{other}")];
    });
    let documents = chain(&test, 1..=3, relays(10));
    let [_authority, source, cache] = [authority, free_address(), free_address()]
        .map(|address| Host::closed(address, &test, &documents[..2], Limits::default()));
    let between = Between {
        ignores_polls: true,
        ..Between::default()
    };
    let serving = tokio::spawn(Arc::new(between).serve(listener, source.address));
    let following = follow(&test, &cache);
    eventually("it has caught up", async || cache.gate.is_open()).await;
    source.archive.insert(documents[2].clone()).unwrap();
    eventually("it has the next", async || {
        cache.archive.periods().len() == 3
    })
    .await;
    following.abort();
    serving.abort();
}

#[tokio::test]
async fn a_cache_that_has_missed_the_undoing_of_a_voiding_takes_the_true_lists() {
    let upstream = free_address();
    let test = network_at(14, |file| authorities_at(upstream, file));
    let mut voiding = test.body(Period(11), None, relays(10));
    let (first, last) = (Period(12), Period(9000));
    (voiding.voidings.0).insert(VoidPeriods { first, last }, voiding.height);
    let held = [test.sign(voiding)];
    let missed = test.sign(test.body(Period(13), Some(&held[0]), relays(10)));
    let later = [test.sign(test.body(Period(14), Some(&missed), relays(10)))];
    let source = Host::closed(upstream, &test, &later, Limits::default());
    source.gate.open();
    let cache = Host::closed(free_address(), &test, &held, Limits::default());
    let following = follow(&test, &cache);
    eventually("it has the true list", async || {
        cache.archive.periods().contains(&Period(14))
    })
    .await;
    following.abort();
}

#[tokio::test]
#[ignore = "long"]
#[should_panic(expected = "it was sent the list again and again")]
async fn a_cache_with_a_slow_clock_does_not_keep_fetching_the_list_that_it_refuses() {
    let ((listener, between), upstream) = (listener().await, free_address());
    let test = network_at(14, |file| authorities_at(between, file));
    let ahead = chain(&test, [34], relays(300));
    let source = Host::closed(upstream, &test, &ahead, Limits::default());
    source.gate.open();
    let snapshot_bytes = fetch(upstream, "/v1/next/0").await.body().len();
    let link = Arc::new(Between::default());
    let passing = tokio::spawn(link.clone().serve(listener, upstream));
    let cache = Host::closed(free_address(), &test, &[], Limits::default());
    let following = follow(&test, &cache);
    let sent = || link.sent_bytes.load(Ordering::Relaxed) / snapshot_bytes;
    eventually("it is sent the list", async || sent() > 0).await;
    // Each of its four ways of asking may have begun before the first refusal.
    let until = Instant::now() + Duration::from_secs(90);
    while sent() <= 4 && Instant::now() < until {
        sleep(Duration::from_millis(100)).await;
    }
    following.abort();
    passing.abort();
    assert!(snapshot_bytes > 1000, "the source has no list");
    assert!(sent() <= 4, "it was sent the list again and again");
}
