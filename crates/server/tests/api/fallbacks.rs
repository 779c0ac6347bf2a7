//! An authority starts the list again only if every fallback has said that it has none.

use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::Period;
use lanternway_format::testing::TestNetwork;
use lanternway_net::Clock;
use lanternway_server::{Archive, FallbackNews, Limits, Server, ask_fallbacks};
use tokio::io::AsyncWriteExt as _;
use tokio::net::TcpSocket;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::timeout;

use crate::support::*;

const PERIOD: Duration = Duration::from_secs(2);

/// Its twentieth period has just begun.
fn network(fallbacks: &[SocketAddr]) -> TestNetwork {
    TestNetwork::with(Clock::system().now() - PERIOD * 19, PERIOD, |file| {
        file.fallbacks = fallbacks.iter().map(|at| format!("http://{at}")).collect();
    })
}

/// What an authority with an empty disk is told: a document's period, or that there is none.
struct Told(UnboundedReceiver<Option<Period>>, Host);

impl Told {
    fn start(test: &TestNetwork) -> Self {
        let host = Host::closed(free_address(), test, &[], Limits::default());
        let (sender, told) = unbounded_channel();
        let tell = move |news| {
            let _gone = sender.send(match news {
                FallbackNews::Document(document) => Some(document.period()),
                FallbackNews::Nothing => None,
            });
        };
        tokio::spawn(ask_fallbacks(
            test.network.clone(),
            host.archive.clone(),
            tell,
        ));
        Self(told, host)
    }

    async fn next(&mut self) -> Option<Period> {
        timeout(PATIENCE, self.0.recv()).await.unwrap().unwrap()
    }

    async fn assert_nothing_for(&mut self, time: Duration) {
        let told = timeout(time, self.0.recv()).await;
        assert!(told.is_err(), "{told:?}");
    }
}

fn fallback(address: SocketAddr, test: &TestNetwork, periods: &[u64]) -> Host {
    let documents = chain(test, periods.iter().copied(), relays(10));
    let host = Host::closed(address, test, &documents, Limits::default());
    host.gate.open();
    host
}

#[tokio::test]
#[ignore = "long"]
async fn a_fallback_that_is_down_at_the_start_is_waited_for() {
    let (empty, late) = (free_address(), free_address());
    let test = network(&[empty, late]);
    let (_empty, mut told) = (fallback(empty, &test, &[]), Told::start(&test));
    told.assert_nothing_for(PERIOD).await;
    let _late = fallback(late, &test, &[19]);
    assert_eq!(told.next().await, Some(Period(19)));
}

#[tokio::test]
#[ignore = "long"]
async fn a_fallback_that_is_catching_up_has_not_said_that_it_has_nothing() {
    let address = free_address();
    let test = network(&[address]);
    let fallback = Host::closed(address, &test, &[], Limits::default());
    let mut told = Told::start(&test);
    told.assert_nothing_for(PERIOD).await;
    fallback.gate.open();
    assert_eq!(told.next().await, None);
    fallback
        .archive
        .insert(chain(&test, [19], relays(10)).remove(0))
        .unwrap();
    assert_eq!(told.next().await, Some(Period(19)));
}

#[tokio::test]
#[ignore = "long"]
async fn one_fallbacks_old_list_is_not_used_while_another_is_silent() {
    for (at_the_other, newest) in [(&[17, 19][..], 19), (&[], 17)] {
        let (behind, late) = (free_address(), free_address());
        let test = network(&[behind, late]);
        let (_behind, mut told) = (fallback(behind, &test, &[17]), Told::start(&test));
        told.assert_nothing_for(PERIOD).await;
        let _late = fallback(late, &test, at_the_other);
        assert_eq!(told.next().await, Some(Period(newest)));
    }
}

#[tokio::test]
#[ignore = "long"]
async fn an_authority_with_an_old_list_is_told_of_nothing_newer_only_once_every_fallback_has_answered()
 {
    for at_the_other in [&[17][..], &[17, 19]] {
        let (behind, late) = (free_address(), free_address());
        let test = network(&[behind, late]);
        let (_behind, mut told) = (fallback(behind, &test, &[17]), Told::start(&test));
        let mut documents = chain(&test, [17, 19], relays(10));
        told.1.archive.insert(documents.remove(0)).unwrap();
        told.assert_nothing_for(PERIOD / 2).await;
        let _late = fallback(late, &test, at_the_other);
        if at_the_other.len() == 2 {
            assert_eq!(told.next().await, Some(Period(19)));
            told.assert_nothing_for(PERIOD / 4).await;
            told.1.archive.insert(documents.remove(0)).unwrap();
        }
        assert_eq!(told.next().await, None);
    }
}

#[tokio::test]
async fn a_list_than_which_none_can_be_newer_is_used_at_once() {
    let address = free_address();
    let test = network_at(3, |file| {
        file.fallbacks = [address, free_address()]
            .map(|at| format!("http://{at}"))
            .into();
    });
    let _current = fallback(address, &test, &[3]);
    assert_eq!(Told::start(&test).next().await, Some(Period(3)));
}

#[tokio::test]
#[ignore = "long"]
async fn a_fallback_that_cannot_read_its_newest_list_does_not_say_that_it_has_none() {
    let (address, folder) = (free_address(), tempfile::tempdir().unwrap());
    let test = network(&[address]);
    std::fs::create_dir(folder.path().join("18.snapshot")).unwrap();
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(address, archive.clone(), Limits::default()).unwrap();
    server.gate().open();
    tokio::spawn(async { match server.serve(async |_| unreachable!()).await {} });
    let mut told = Told::start(&test);
    told.assert_nothing_for(PERIOD).await;
    archive
        .insert(chain(&test, [19], relays(10)).remove(0))
        .unwrap();
    assert_eq!(told.next().await, Some(Period(19)));
}

#[tokio::test]
async fn a_clock_before_genesis_speaks_for_no_silent_fallback() {
    let test = TestNetwork::with(Clock::system().now() + HOUR / 2, HOUR, |file| {
        file.fallbacks = vec![format!("http://{}", free_address())];
    });
    let mut told = Told::start(&test);
    told.assert_nothing_for(PERIOD / 4).await;
    // Nor does an old list pass for one that was made after the start.
    let old = chain(&test, [17], relays(10)).remove(0);
    told.1.archive.insert(old).unwrap();
    told.assert_nothing_for(PERIOD / 4).await;
}

#[tokio::test]
async fn an_authority_passes_the_clients_that_queue_for_a_snapshot() {
    let address = free_address();
    let test = network_at(3, |file| file.fallbacks = vec![format!("http://{address}")]);
    let limits = Limits {
        capacity_kb_s: 200,
        ..Limits::default()
    };
    let busy = Host::closed(address, &test, &chain(&test, [3], relays(1500)), limits);
    busy.gate.open();
    let mut clients = Vec::new();
    for range in 1..=200 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, range, 0, 1], 0).into()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        let request = b"GET /v1/update/0 HTTP/1.1\r\n\r\n";
        stream.write_all(request).await.unwrap();
        clients.push(stream);
    }
    eventually("a minute's queue", async || {
        busy.metric("backlog_bytes") > 12_000_000
    })
    .await;
    assert_eq!(Told::start(&test).next().await, Some(Period(3)));
}
