//! Silent, slow and trickling sources, in virtual time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternway_fetch::{ANSWER_TIMEOUT, Link, Rank, Search, SourceError, open};
use lanternway_net::http::{self, HttpError};
use lanternway_net::{Connecting, Endpoint, Transport};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, duplex};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const LIMIT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Source {
    Silent,
    Lacking,
    /// A body in ten pieces of so many bytes, so many seconds apart.
    Sends(usize, u32),
}

/// Each is at the port of its place.
struct Sources(Vec<Source>, AtomicUsize);

impl Transport for Sources {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let source = self.0[usize::from(server.socket_addr().unwrap().port()) - 1];
        let (near, mut far) = duplex(1024);
        tokio::spawn(async move {
            let _request = far.read(&mut [0; 1024]).await?;
            match source {
                Source::Silent => {}
                Source::Lacking => far.write_all(b"HTTP/1.1 204 -\r\n\r\n").await?,
                Source::Sends(bytes, seconds) => {
                    let head = format!("HTTP/1.1 200 -\r\ncontent-length: {}\r\n\r\n", 10 * bytes);
                    far.write_all(head.as_bytes()).await?;
                    for _ in 0..10 {
                        sleep(SECOND * seconds).await;
                        far.write_all(&vec![0; bytes]).await?;
                    }
                }
            }
            far.read(&mut [0]).await
        });
        Box::pin(async { Ok(Box::new(near) as _) })
    }
}

struct Outcome {
    /// The place of the source that gave it.
    giver: Option<u16>,
    seconds: u64,
    bodies_begun: usize,
    failures: Vec<SourceError>,
}

/// The step is a second, the link's patience is 8 s, and checking a body takes `check_s`.
async fn fetch_by(sources: &[Source], spared_s: u32, check_s: u32) -> Outcome {
    let sources = &Sources(sources.into(), 0.into());
    let link = &Link::new(8 * SECOND).sparing(SECOND * spared_s);
    let mut search = Search::new(|source: Endpoint| async move {
        let open = || open(sources, &source, http::get("/"), ANSWER_TIMEOUT);
        let Some(mut transfer) = link.begin(Rank::Chosen, open).await? else {
            return Ok(None);
        };
        sources.1.fetch_add(1, Relaxed);
        let body = transfer.read(LIMIT_BYTES, |_| {}).await?;
        sleep(SECOND * check_s).await;
        Ok(Some(body))
    });
    let order = (1..=sources.0.len()).map(|port| format!("http://127.0.0.1:{port}"));
    let (order, start) = (order.flat_map(|it| it.parse()).collect(), Instant::now());
    let found = search.exhaust(order, SECOND).await;
    Outcome {
        giver: found.map(|(source, _)| source.socket_addr().unwrap().port() - 1),
        seconds: start.elapsed().as_secs(),
        bodies_begun: sources.1.load(Relaxed),
        failures: search.failures.into_values().collect(),
    }
}

async fn fetch(sources: &[Source]) -> Outcome {
    fetch_by(sources, 0, 0).await
}

#[tokio::test(start_paused = true)]
async fn a_silent_source_costs_a_step_and_one_that_lacks_it_nothing() {
    let got = fetch(&[Source::Silent, Source::Lacking, Source::Sends(10, 0)]).await;
    assert_eq!((got.giver, got.seconds), (Some(2), 1));
}

#[tokio::test(start_paused = true)]
async fn a_reply_on_a_slow_link_is_waited_for_and_a_trickle_is_not() {
    assert_eq!(fetch(&[Source::Sends(66_000, 60)]).await.giver, Some(0));
    let got = fetch(&[Source::Sends(33_000, 60)]).await;
    assert!(matches!(
        got.failures[..],
        [SourceError::Http(HttpError::Timeout(_))]
    ));
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_stalls_is_given_up_however_much_has_come() {
    let got = fetch(&[Source::Sends(100_000, 64)]).await;
    assert_eq!((got.giver, got.seconds), (None, 63));
}

#[tokio::test(start_paused = true)]
async fn a_body_past_the_limit_is_refused_before_it_comes() {
    let got = fetch(&[Source::Sends(LIMIT_BYTES / 10, 1)]).await;
    assert_eq!(got.giver, Some(0));
    let got = fetch(&[Source::Sends(LIMIT_BYTES / 10 + 1, 1)]).await;
    let too_large = |it: &_| matches!(it, SourceError::Http(HttpError::TooLarge { .. }));
    assert!(got.seconds == 0 && got.failures.iter().any(too_large));
}

#[tokio::test(start_paused = true)]
async fn two_liars_that_trickle_cost_two_waits() {
    let (liar, honest) = (Source::Sends(20_000, 7), Source::Sends(20_000, 0));
    let got = fetch(&[liar, liar, honest]).await;
    assert!(
        got.giver == Some(2) && got.seconds <= 8 + 32,
        "{}",
        got.seconds
    );
}

#[tokio::test(start_paused = true)]
async fn nine_sources_on_a_slow_link_send_few_copies_and_none_begins_during_the_check() {
    assert_eq!(fetch(&[Source::Sends(20_000, 3); 9]).await.bodies_begun, 2);
    let got = fetch_by(&[Source::Sends(20_000, 0); 9], 0, 30).await;
    assert_eq!(got.bodies_begun, 1);
}

#[tokio::test(start_paused = true)]
async fn a_few_that_trickle_do_not_hold_a_search_for_what_most_lack() {
    let got = fetch(&[Source::Sends(66_000, 60), Source::Lacking, Source::Lacking]).await;
    assert!(got.giver.is_none() && got.seconds < 130, "{}", got.seconds);
}

#[tokio::test(start_paused = true)]
async fn a_body_is_spared_only_while_it_is_on_course() {
    for (spared_s, bodies) in [(60, 1), (20, 2)] {
        let got = fetch_by(&[Source::Sends(20_000, 3); 2], spared_s, 0).await;
        assert_eq!(got.bodies_begun, bodies);
    }
}
