//! What each kind of bad cache says to a sealed question, in datagrams and on a stream.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Period};
use lanternway_herd::bad_cache::{self, BadCache, Misconduct};
use lanternway_net::datagram::{DATAGRAM_BYTES, Exchange, MAX_PARTS, Progress};
use lanternway_net::http::{self, Request, StatusCode, header};
use lanternway_net::pull::{Pull, Run, Status, Verdict};
use lanternway_net::seal::{AnswerKind, Ask, Hint, Outline, Question, SealingKey};
use lanternway_net::{Clock, Tcp, system_time, wire};
use lanternway_server::{Archive, Limits, Server, text_reply};
use lanternway_testnet::Ports;
use tempfile::TempDir;
use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::watch;
use tokio::time::timeout;

const PERIOD: Duration = Duration::from_secs(60);
const NOW: u64 = 4;
const OLD: u64 = 2;
/// For what should come, on a machine of any speed.
const PATIENCE: Duration = Duration::from_secs(20);
/// For what should not.
const SILENCE: Duration = Duration::from_millis(700);
const PIECE_HEAD_BYTES: usize = 9;

struct Rig {
    bad: SocketAddr,
    real: SocketAddr,
    _folder: TempDir,
    _ports: Ports,
}

fn key() -> SealingKey {
    SealingKey::from_secret([7; 32])
}

fn question(held: u64) -> Question {
    Question::new(&key().public(), &Ask::update(held)).unwrap()
}

async fn rig(how: BadCache) -> Rig {
    let test = TestNetwork::new(system_time() - PERIOD * 3, PERIOD);
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let mut parent: Option<Document> = None;
    for period in 1..=NOW as u32 {
        let entries = (period..period + 900).map(testing::entry).collect();
        let document = test.sign(test.body(Period(period.into()), parent.as_ref(), entries));
        archive.insert(document.clone()).unwrap();
        parent = Some(document);
    }
    let server = Server::bind(([127, 0, 0, 1], 0).into(), archive, Limits::default());
    let server = server.unwrap().with_key(key());
    let mut ports = Ports::default();
    let listener = TcpListener::bind(ports.free().unwrap()).await.unwrap();
    let (real, bad) = (server.local_addr(), listener.local_addr().unwrap());
    server.gate().open();
    tokio::spawn(
        server.serve(|_: Request<Bytes>| async { text_reply(StatusCode::NOT_FOUND, "no") }),
    );
    let own = Hint {
        address: bad,
        second: None,
        key: Some(key().public()),
    };
    let conduct = Misconduct {
        how,
        old_period: OLD,
        accomplices: vec![own],
    };
    tokio::spawn(bad_cache::serve(
        listener,
        real,
        key(),
        watch::channel(Some(conduct.into())).1,
    ));
    // Once this is answered, the proxy has its UDP port too.
    let endpoint = bad.into();
    let health = http::send(&Tcp, &endpoint, http::get("/health"));
    let _ = timeout(SILENCE, health).await;
    Rig {
        bad,
        real,
        _folder: folder,
        _ports: ports,
    }
}

async fn by_datagram(
    server: SocketAddr,
    held: u64,
    patience: Duration,
) -> Option<(AnswerKind, Bytes)> {
    let (socket, mut exchange) = (
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        Exchange::new(question(held)),
    );
    for part in 0..MAX_PARTS {
        socket
            .send_to(&exchange.request(part), server)
            .await
            .unwrap();
    }
    let mut buffer = [0; DATAGRAM_BYTES];
    loop {
        let length = timeout(patience, socket.recv(&mut buffer))
            .await
            .ok()?
            .unwrap();
        if let Progress::Done(answer, body) = exchange.handle(&buffer[..length]) {
            return Some((answer.kind, body));
        }
    }
}

async fn by_stream(
    server: SocketAddr,
    held: u64,
    patience: Duration,
) -> Option<(AnswerKind, Bytes)> {
    let question = question(held);
    let request = http::post(wire::SEALED_PATH, question.bytes().to_vec().into());
    let reply = http::exchange(&Tcp, &server.into(), request, 1 << 20, patience).await;
    let mut reader = question.reader();
    reader.push(reply.ok()?.body()).ok()?;
    Some((reader.answer()?.kind.clone(), reader.take_body()))
}

/// The answer, which must be the same over both transports.
async fn ask(server: SocketAddr, held: u64) -> (AnswerKind, Bytes) {
    let answer = by_datagram(server, held, PATIENCE).await;
    assert_eq!(answer, by_stream(server, held, PATIENCE).await);
    answer.unwrap()
}

async fn outline(server: SocketAddr) -> Outline {
    match ask(server, 0).await.0 {
        AnswerKind::Outline(outline) => outline,
        other => panic!("{other:?}"),
    }
}

async fn first_block_is_true(server: SocketAddr, outline: &Outline) -> bool {
    let mut request = http::get(&wire::update_path(0));
    let range = format!("bytes=0-{}", outline.block_bytes - 1);
    request
        .headers_mut()
        .insert(header::RANGE, range.parse().unwrap());
    let reply = http::exchange(&Tcp, &server.into(), request, 1 << 20, PATIENCE).await;
    outline.check(0, reply.unwrap().body())
}

#[tokio::test]
async fn a_corrupt_delta_is_sealed_as_if_it_were_true() {
    let rig = rig(BadCache::Corrupt).await;
    let (true_one, false_one) = (ask(rig.real, 3).await, ask(rig.bad, 3).await);
    assert_eq!(true_one.0, false_one.0);
    assert_ne!(true_one.1, false_one.1);
}

#[tokio::test]
async fn an_inflated_capacity_leaves_the_replies_true() {
    let rig = rig(BadCache::InflatedCapacity).await;
    assert_eq!(ask(rig.real, 3).await, ask(rig.bad, 3).await);
}

#[tokio::test]
async fn a_false_range_comes_once_after_a_true_outline() {
    let rig = rig(BadCache::FalseRange).await;
    let outline = outline(rig.bad).await;
    assert!(first_block_is_true(rig.real, &outline).await);
    let both = tokio::join!(
        first_block_is_true(rig.bad, &outline),
        first_block_is_true(rig.bad, &outline)
    );
    assert_ne!(both.0, both.1);
}

#[tokio::test]
async fn accomplices_offer_an_old_snapshot_and_only_each_other() {
    let rig = rig(BadCache::Accomplices).await;
    let outline = outline(rig.bad).await;
    let hinted: Vec<_> = outline.hints.iter().map(|hint| hint.address).collect();
    assert_eq!((outline.period, hinted), (OLD, vec![rig.bad]));
    assert!(first_block_is_true(rig.bad, &outline).await);
    assert_eq!(
        ask(rig.bad, 3).await.0,
        AnswerKind::Unchanged { newest: OLD }
    );
}

#[tokio::test]
async fn five_signatures_make_a_shorter_tail() {
    let rig = rig(BadCache::FiveSignatures).await;
    assert!(outline(rig.bad).await.tail.len() < outline(rig.real).await.tail.len());
}

#[tokio::test]
async fn refusals_are_sealed_too() {
    for (how, count) in [
        (BadCache::AlwaysBusy, 0),
        (BadCache::FalseHints, wire::MAX_HINTS),
    ] {
        let (kind, _) = ask(rig(how).await.bad, 3).await;
        assert!(matches!(kind, AnswerKind::Busy { hints } if hints.len() == count));
    }
}

#[tokio::test]
#[ignore = "long"]
async fn slow_and_endless_caches_send_their_clients_to_a_stream_that_brings_nothing() {
    for how in [BadCache::Dawdling, BadCache::Trickling, BadCache::Expanding] {
        let rig = rig(how).await;
        let (kind, _) = by_datagram(rig.bad, 3, PATIENCE).await.unwrap();
        assert!(
            matches!(kind, AnswerKind::TooLarge { period: NOW, .. }),
            "{how:?}"
        );
        assert_eq!(by_stream(rig.bad, 3, SILENCE).await, None, "{how:?}");
    }
}

#[tokio::test]
#[ignore = "long"]
async fn truncated_and_silent_caches_complete_no_reply() {
    for how in [BadCache::Truncated, BadCache::Silent] {
        let rig = rig(how).await;
        assert_eq!(by_datagram(rig.bad, 3, SILENCE).await, None, "{how:?}");
        assert_eq!(by_stream(rig.bad, 3, SILENCE).await, None, "{how:?}");
    }
}

/// What comes of pulling the snapshot's first `length` bytes: the first status's verdict, and the
/// bytes of the pieces until they stop.
async fn pull(
    server: SocketAddr,
    period: u64,
    length: u32,
    mut patience: Duration,
) -> (Verdict, Vec<u8>) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut pull = Pull {
        lost: Default::default(),
        form: Default::default(),
        id: [1; 4],
        serial: 1,
        token: [0; 8],
        period,
        question: Vec::new(),
        bytes_per_s: 1_000_000,
        later_bytes: 0,
        reserved: 0,
        status_now: false,
        status_after: false,
        runs: vec![Run {
            number: 0,
            start: 0,
            length,
        }],
    };
    let (mut buffer, mut bytes) = ([0; DATAGRAM_BYTES], Vec::new());
    socket.send_to(&pull.to_bytes(), server).await.unwrap();
    let first = timeout(PATIENCE, socket.recv(&mut buffer)).await;
    let status = Status::parse(&buffer[..first.unwrap().unwrap()]).unwrap();
    pull.token = status.token;
    socket.send_to(&pull.to_bytes(), server).await.unwrap();
    while let Ok(length) = timeout(patience, socket.recv(&mut buffer)).await {
        let datagram = &buffer[..length.unwrap()];
        if Status::parse(datagram).is_none() {
            bytes.extend(&datagram[PIECE_HEAD_BYTES..]);
        }
        patience = SILENCE;
    }
    (status.verdict, bytes)
}

#[tokio::test]
#[ignore = "long"]
async fn bad_caches_lie_in_pulls_too() {
    const LENGTH: u32 = 14_336;
    let of = |how| async move {
        let rig = rig(how).await;
        let patience = if how == BadCache::Trickling {
            SILENCE
        } else {
            PATIENCE
        };
        let (true_one, false_one) = tokio::join!(
            pull(rig.real, NOW, LENGTH, PATIENCE),
            pull(rig.bad, NOW, LENGTH, patience)
        );
        assert_eq!(true_one.1.len(), LENGTH as usize);
        let differences = true_one.1.iter().zip(&false_one.1).filter(|(a, b)| a != b);
        (false_one.0, false_one.1.len(), differences.count())
    };
    let at_once = Verdict::Wait(0);
    assert_eq!(of(BadCache::InflatedCapacity).await, (at_once, 14_336, 0));
    assert_eq!(of(BadCache::FalseRange).await, (at_once, 14_336, 1));
    assert_eq!(of(BadCache::Corrupt).await, (at_once, 14_336, 14));
    assert_eq!(of(BadCache::Expanding).await.1, 4 * 14_336);
    assert_eq!(of(BadCache::Trickling).await, (at_once, 0, 0));
    assert!((1..14_336).contains(&of(BadCache::Truncated).await.1));
    assert_eq!(of(BadCache::AlwaysBusy).await, (Verdict::Busy, 0, 0));
    assert_eq!(of(BadCache::Stale).await, (Verdict::Lacks, 0, 0));
}
