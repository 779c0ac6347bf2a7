//! Sealed questions to a running server, over a stream and in datagrams.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::StatusCode;
use lanternway_format::{Document, Period, Role};
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, MAX_PARTS, Progress};
use lanternway_net::http::{get, post};
use lanternway_net::seal::{AnswerKind, Ask, Extent, Outline, Question, SealingKey};
use lanternway_net::wire;
use lanternway_server::Limits;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::support::*;

/// The deltas from periods 3, 2 and 1 take one datagram, several parts, and a stream.
fn documents() -> (lanternway_format::testing::TestNetwork, Vec<Document>) {
    let test = network_at(4, |_| {});
    let mut entries = relays(1600);
    entries[1].profile.role = Role::Cache;
    let mut documents: Vec<Document> = Vec::new();
    for (period, count) in [(1, 100), (2, 1480), (3, 1599), (4, 1600)] {
        let body = test.body(Period(period), documents.last(), entries[..count].to_vec());
        documents.push(test.sign(body));
    }
    (test, documents)
}

pub fn host(limits: Limits) -> (Host, Vec<Document>) {
    let (test, documents) = documents();
    (Host::open(&test, &documents, limits), documents)
}

fn question(held: u64) -> Question {
    Question::new(&server_key().public(), &Ask::update(held)).unwrap()
}

pub async fn over_a_stream(address: SocketAddr, held: u64) -> (AnswerKind, Bytes) {
    let question = question(held);
    let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
    let reply = ask(address, request).await;
    assert_eq!(reply.status(), StatusCode::OK);
    let mut reader = question.reader();
    reader.push(reply.body()).unwrap();
    assert!(reader.is_complete());
    (reader.answer().unwrap().kind.clone(), reader.take_body())
}

#[tokio::test]
async fn a_question_whose_sender_has_closed_its_side_is_answered_only_while_no_reply_waits() {
    use std::io::{Read as _, Write as _};
    let (host, _) = host(Limits {
        capacity_kb_s: 1,
        ..Limits::default()
    });
    // The server shares this thread, so it finds the question and its end together.
    let is_answered = async || {
        let (question, path) = (question(4), wire::SEALED_PATH);
        let length = question.bytes().len();
        let head = format!("POST {path} HTTP/1.1\r\nhost: a\r\ncontent-length: {length}\r\n\r\n");
        let mut stream = std::net::TcpStream::connect(host.address).unwrap();
        (stream.write_all(&[head.as_bytes(), question.bytes()].concat())).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        let read = move || {
            let mut reply = Vec::new();
            let _may_be_reset = stream.read_to_end(&mut reply);
            reply.starts_with(b"HTTP/1.1 200")
        };
        tokio::task::spawn_blocking(read).await.unwrap()
    };
    assert!(is_answered().await);
    let _snapshot = tokio::spawn(try_ask(host.address, get(wire::DOCUMENT_PATH)));
    eventually("a reply waits", async || host.metric("backlog_bytes") > 0).await;
    assert!(!is_answered().await);
}

pub async fn connect(address: SocketAddr) -> UdpSocket {
    let own = if address.is_ipv4() {
        "127.0.0.1:0"
    } else {
        "[::1]:0"
    };
    let socket = UdpSocket::bind(own).await.unwrap();
    socket.connect(address).await.unwrap();
    socket
}

pub async fn receive(socket: &UdpSocket) -> Vec<u8> {
    let mut buffer = [0; 2 * DATAGRAM_BYTES];
    let length = timeout(PATIENCE, socket.recv(&mut buffer)).await.unwrap();
    buffer[..length.unwrap()].to_vec()
}

/// Sends `parts` at once, and reads until something other than a fragment's arrival happens.
async fn exchange(address: SocketAddr, question: Question, parts: u8) -> Progress {
    let (socket, mut exchange) = (connect(address).await, Exchange::new(question));
    for part in 0..parts {
        socket.send(&exchange.request(part)).await.unwrap();
    }
    loop {
        match exchange.handle(&receive(&socket).await) {
            Progress::Partial => {}
            other => return other,
        }
    }
}

async fn in_datagrams(address: SocketAddr, held: u64) -> (AnswerKind, Bytes) {
    match exchange(address, question(held), MAX_PARTS).await {
        Progress::Done(answer, body) => (answer.kind, body),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_sealed_delta_has_the_bytes_of_the_plain_one() {
    let (host, _) = host(Limits::default());
    for held in 1..=3 {
        let plain = fetch(host.address, &wire::update_path(held))
            .await
            .into_body();
        let (kind, body) = over_a_stream(host.address, held).await;
        assert!(matches!(kind, AnswerKind::Body { period: 4, .. }));
        assert_eq!(body, plain);
        match (held, in_datagrams(host.address, held).await) {
            (1, (AnswerKind::TooLarge { length, .. }, _)) => {
                assert!(length as usize == plain.len() && length > 48 * 1024);
            }
            (_, (_, body)) => assert_eq!(body, plain),
        }
    }
    let unchanged = AnswerKind::Unchanged { newest: 4 };
    assert_eq!(over_a_stream(host.address, 4).await.0, unchanged);
    assert_eq!(in_datagrams(host.address, 4).await.0, unchanged);
    // Four datagrams of one question cost one key agreement.
    assert_eq!(host.metric("datagrams_total{result=\"opened\"}"), 4);
}

#[tokio::test]
async fn a_datagram_earns_three_and_the_rest_can_be_asked_for_later() {
    let (host, _) = host(Limits::default());
    let (socket, mut exchange) = (connect(host.address).await, Exchange::new(question(2)));
    socket.send(&exchange.request(0)).await.unwrap();
    for _ in 0..3 {
        assert_eq!(exchange.handle(&receive(&socket).await), Progress::Partial);
    }
    socket.send(&exchange.request(1)[..200]).await.unwrap();
    socket.send(&datagram::probe([7; 8])).await.unwrap();
    assert!(datagram::read_wait(&receive(&socket).await).is_some());

    for part in exchange.missing_parts() {
        socket.send(&exchange.request(part)).await.unwrap();
    }
    while !matches!(exchange.handle(&receive(&socket).await), Progress::Done(..)) {}
}

#[tokio::test]
async fn an_outline_and_plain_ranges_make_the_snapshot() {
    let (host, documents) = host(Limits::default());
    let (AnswerKind::Outline(outline), _) = in_datagrams(host.address, 0).await else {
        panic!("no outline");
    };
    let cache = documents[3].body().caches().next().unwrap();
    let hints: Vec<_> = outline
        .hints
        .iter()
        .map(|hint| (hint.address, hint.key))
        .collect();
    assert_eq!(
        hints,
        [(
            cache.profile.address().unwrap(),
            Some(cache.profile.onion_key)
        )]
    );

    let plain = fetch(host.address, "/v1/outline").await;
    assert_eq!(plain.headers()["cache-control"], "no-store");
    assert_eq!(Outline::from_bytes(plain.body()).as_ref(), Ok(&outline));

    let range = format!("bytes=0-{}", outline.length - 1);
    let shared = fetch_range(host.address, "/v1/update/0", &range)
        .await
        .into_body();
    assert!(outline.check(0, &shared) && outline.tail.len() > 6 * 64);
    let whole = fetch(host.address, "/v1/update/0").await.into_body();
    assert_eq!([&shared, &outline.tail[..]].concat(), whole);
}

#[tokio::test]
async fn replies_leave_from_the_address_that_was_asked() {
    let (test, documents) = documents();
    for (listen, asked) in [
        ("0.0.0.0:0", "127.0.0.7"),
        ("[::]:0", "127.0.0.7"),
        ("[::]:0", "::1"),
    ] {
        let host = Host::closed(
            listen.parse().unwrap(),
            &test,
            &documents[2..],
            Limits::default(),
        );
        host.gate.open();
        // A connected socket takes nothing from any other address.
        let asked = SocketAddr::new(asked.parse().unwrap(), host.address.port());
        assert!(matches!(
            in_datagrams(asked, 3).await.0,
            AnswerKind::Body { .. }
        ));
    }
}

#[tokio::test]
async fn a_question_to_another_key_is_not_answered() {
    let (host, _) = host(Limits::default());
    let question = Question::new(&SealingKey::generate().public(), &Ask::update(3)).unwrap();
    let reply = ask(
        host.address,
        post(wire::SEALED_PATH, question.bytes().to_vec().into()),
    )
    .await;
    assert_eq!(reply.status(), StatusCode::BAD_REQUEST);
    assert_eq!(
        reply.body(),
        "the question was not sealed to this server's key\n"
    );
    assert_eq!(
        exchange(host.address, question, 1).await,
        Progress::Unreadable
    );
}

#[tokio::test]
async fn a_server_that_is_catching_up_says_so_under_its_seal() {
    let (test, documents) = documents();
    let host = Host::closed(free_address(), &test, &documents[2..], Limits::default());
    let (kind, _) = in_datagrams(host.address, 0).await;
    assert!(matches!(kind, AnswerKind::Busy { hints } if hints.len() == 1));
}

#[tokio::test]
#[ignore = "long"]
async fn a_full_link_turns_questions_away_before_any_key_agreement() {
    let (host, _) = host(Limits {
        capacity_kb_s: 10,
        ..Limits::default()
    });
    fetch_range(host.address, "/v1/update/2", "bytes=0-0").await;
    let socket = connect(host.address).await;
    for _ in 0..30 {
        socket
            .send(&Exchange::new(question(2)).request(0))
            .await
            .unwrap();
    }
    let count = |result| host.metric(&format!("datagrams_total{{result=\"{result}\"}}"));
    eventually("all are judged", async || {
        count("opened") + count("unread") == 30
    })
    .await;
    assert!(count("opened") <= 10, "{} were opened", count("opened"));
}

#[tokio::test]
#[ignore = "long"]
async fn a_stream_joins_the_line_only_if_its_client_will_wait_that_long() {
    let (host, _) = host(Limits {
        capacity_kb_s: 20,
        ..Limits::default()
    });
    let plain = fetch(host.address, "/v1/update/2").await.into_body();
    let join = async |number: u32, longest_ms: u64| {
        tokio::time::sleep(Duration::from_millis(100) * number).await;
        let question = question(2);
        let mut request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        request.headers_mut().insert(wire::WAIT, longest_ms.into());
        let (reply, mut reader) = (ask(host.address, request).await, question.reader());
        (reply.status() != StatusCode::SERVICE_UNAVAILABLE).then(|| {
            reader.push(reply.body()).unwrap();
            assert_eq!(reader.take_body(), plain);
            reader.answer().unwrap().kind.clone()
        })
    };
    let patient = join_all((0..15).map(|number| join(number, 30_000))).await;
    let was_told = |it: &_| matches!(it, Some(AnswerKind::Body { wait_ms: 100.., .. }));
    assert!(
        !patient.contains(&None) && patient.iter().any(was_told),
        "{patient:?}"
    );
    let impatient = join_all((0..15).map(|number| join(number, 0))).await;
    assert!(impatient.contains(&None));
}

#[tokio::test]
async fn a_probe_tells_the_wait_of_a_large_reply() {
    let (host, _) = host(Limits {
        capacity_kb_s: 20,
        ..Limits::default()
    });
    let socket = connect(host.address).await;
    let wait = async || {
        socket.send(&datagram::probe([7; 8])).await.unwrap();
        datagram::read_wait(&receive(&socket).await).unwrap().1
    };
    assert_eq!(wait().await, Duration::ZERO);
    let request = lanternway_net::http::get("/v1/update/0");
    let server = host.address.into();
    let _queued = lanternway_net::http::send(&lanternway_net::Tcp, &server, request).await;
    eventually("it is long", async || wait().await > Duration::from_secs(1)).await;
}

#[tokio::test]
async fn a_reply_fits_the_padding_to_the_fragment() {
    let (host, _) = host(Limits::default());
    for (expected_bytes, sent_bytes, fragments) in
        [(4700, 1622, 4), (5900, 2028, 5), (7000, 2432, 6)]
    {
        let ask = Ask::update(1).padded(4, 2, Extent::ALL);
        let mut exchange = Exchange::new(Question::new(&server_key().public(), &ask).unwrap());
        let (socket, requests) = (
            connect(host.address).await,
            exchange.first_requests(expected_bytes),
        );
        assert_eq!(requests.concat().len(), sent_bytes);
        for request in requests {
            socket.send(&request).await.unwrap();
        }
        for _ in 1..fragments {
            assert_eq!(exchange.handle(&receive(&socket).await), Progress::Partial);
        }
        assert!(matches!(
            exchange.handle(&receive(&socket).await),
            Progress::Done(..)
        ));
    }
}

#[tokio::test]
async fn a_short_part_of_a_long_reply_draws_only_what_it_pays_for() {
    let (host, _) = host(Limits::default());
    let (socket, exchange) = (connect(host.address).await, Exchange::new(question(2)));
    socket.send(&exchange.request(1)[..810]).await.unwrap();
    // The tenth byte has a fragment's index.
    assert_eq!(receive(&socket).await[9] >> 4, 3);
    socket.send(&exchange.request(0)).await.unwrap();
    assert_eq!(receive(&socket).await[9] >> 4, 0);
}
