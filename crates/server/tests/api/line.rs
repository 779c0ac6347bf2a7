//! The line of questions, in virtual time, when the link or the processor is short.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use lanternway_net::datagram::{Exchange, Progress};
use lanternway_net::http::{post, send_on};
use lanternway_net::seal::{AnswerKind, Ask, QUESTION_BYTES, Question};
use lanternway_net::wire::{MAX_PROMISE, SEALED_PATH, WAIT};
use lanternway_server::Limits;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::time::{Instant, sleep};

use crate::carried::{Datagram, NOW, Wire, client};
use crate::support::*;

/// Each serves 500 to 800 questions a second.
#[derive(Clone, Copy, Debug)]
enum Short {
    Link,
    Processor,
}

/// Clients who all ask the same, and what each has heard and when.
struct Crowd {
    wire: Arc<Wire>,
    question: Question,
    clients: BTreeMap<SocketAddr, (Exchange, Vec<(Instant, Progress)>)>,
}

fn strangers(numbers: std::ops::Range<u16>) -> Vec<SocketAddr> {
    let address = |number: u16| client((number % 200) as u8, 2 + number);
    numbers.map(address).collect()
}

fn knock(exchange: &Exchange) -> Vec<u8> {
    exchange.knock(1).into()
}

fn join(exchange: &Exchange) -> Vec<u8> {
    exchange.join([0]).concat()
}

/// As release 0.6 sends it, which names no longest wait.
fn old_join(exchange: &Exchange) -> Vec<u8> {
    let mut datagram = join(exchange);
    datagram.pop();
    datagram
}

fn padded(exchange: &Exchange) -> Vec<u8> {
    exchange.request(0).into()
}

fn tokenless(exchange: &Exchange) -> Vec<u8> {
    let mut datagram = padded(exchange);
    datagram[2 + QUESTION_BYTES..].fill(0);
    datagram
}

impl Crowd {
    fn at(wire: Arc<Wire>) -> Self {
        let question = Question::new(&server_key().public(), &Ask::update(NOW - 1)).unwrap();
        Self {
            wire,
            question,
            clients: BTreeMap::new(),
        }
    }

    /// At a server that has had a wave already, and has measured it.
    async fn new(short: Short) -> Self {
        let (capacity_kb_s, agreement_us) = match short {
            Short::Link => (400, 0),
            Short::Processor => (12_500, 2000),
        };
        let (wire, gate) = Wire::with_closed_server(Limits {
            capacity_kb_s,
            ..Limits::default()
        });
        gate.open();
        wire.agreement_us.store(agreement_us, Relaxed);
        let mut crowd = Self::at(wire);
        crowd.queue(&strangers(60_000..62_500)).await;
        crowd.listen(15.0).await;
        crowd.wire.agreements.store(0, Relaxed);
        crowd
    }

    async fn send(&mut self, senders: &[SocketAddr], datagram: impl Fn(&Exchange) -> Vec<u8>) {
        let datagrams = Vec::from_iter(senders.iter().map(|from| {
            let new = || (Exchange::new(self.question.clone()), Vec::new());
            (
                *from,
                datagram(&self.clients.entry(*from).or_insert_with(new).0),
            )
        }));
        self.exchange(datagrams).await;
    }

    async fn exchange(&mut self, datagrams: Vec<Datagram>) {
        for (to, reply) in self.wire.exchange(datagrams).await {
            let (exchange, heard) = self.clients.get_mut(&to).unwrap();
            heard.push((Instant::now(), exchange.handle(&reply)));
        }
    }

    async fn get_offers(&mut self, clients: &[SocketAddr]) {
        // Offers have only a share of the link.
        for some in clients.chunks(12) {
            self.send(some, knock).await;
        }
    }

    async fn queue(&mut self, clients: &[SocketAddr]) {
        self.get_offers(clients).await;
        self.send(clients, join).await;
    }

    async fn listen(&mut self, seconds: f64) {
        let began = Instant::now();
        while began.elapsed().as_secs_f64() < seconds {
            self.exchange(Vec::new()).await;
        }
    }

    fn last(&self, client: SocketAddr) -> &Progress {
        &self.clients[&client].1.last().unwrap().1
    }

    fn served_at(&self, client: SocketAddr) -> Option<Instant> {
        let mut heard = self.clients[&client].1.iter().rev();
        let done = heard.find(|it| matches!(&it.1, Progress::Done(_, body) if !body.is_empty()));
        done.map(|it| it.0)
    }

    fn served(&self, clients: &[SocketAddr]) -> usize {
        clients.iter().filter_map(|it| self.served_at(*it)).count()
    }

    /// The times that a client has been promised.
    fn promises(&self, client: SocketAddr) -> Vec<Instant> {
        let promise = |(at, progress): &(Instant, _)| match progress {
            Progress::Placed(wait) => Some(*at + *wait),
            _ => None,
        };
        self.clients[&client].1.iter().filter_map(promise).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn promises_hold_and_a_repeat_keeps_its_place_whichever_is_short() {
    for short in [Short::Link, Short::Processor] {
        let (mut crowd, clients) = (Crowd::new(short).await, strangers(0..5000));
        crowd.queue(&clients).await;
        crowd.listen(3.0).await;
        let (repeater, asked) = (clients[4000], Instant::now());
        crowd.send(&[repeater], join).await;
        crowd.listen(15.0).await;
        assert_eq!(
            (crowd.served(&clients), crowd.wire.agreements.load(Relaxed)),
            (5000, 5000)
        );
        let (served, promises) = (crowd.served_at(repeater).unwrap(), crowd.promises(repeater));
        assert!(served < crowd.served_at(clients[4100]).unwrap());
        assert_eq!(promises.len(), 2);
        for promised in promises {
            let ratio = (served - asked).div_duration_f64(promised - asked);
            assert!((0.8..1.2).contains(&ratio), "{short:?}: {ratio}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_question_draws_one_offer_whichever_of_its_parts_arrive() {
    let (mut crowd, clients) = (Crowd::new(Short::Link).await, strangers(0..1003));
    crowd.queue(&clients[..1000]).await;
    for (&from, parts) in clients[1000..].iter().zip([&[0][..], &[0, 1, 2], &[1, 2]]) {
        let exchange = Exchange::new(crowd.question.clone());
        let datagrams = Vec::from_iter(parts.iter().map(|it| (from, exchange.request(*it).into())));
        crowd.clients.insert(from, (exchange, Vec::new()));
        crowd.exchange(datagrams).await;
        let heard = &crowd.clients[&from].1;
        assert!(
            matches!(heard[..], [(_, Progress::Offered { .. })]),
            "{parts:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_question_that_is_offered_a_place_or_leaves_costs_no_agreement() {
    for short in [Short::Link, Short::Processor] {
        let (mut crowd, clients) = (Crowd::new(short).await, strangers(0..1001));
        crowd.queue(&clients[..1000]).await;
        crowd.send(&clients[1000..], padded).await;
        crowd
            .send(&clients[500..1000], |it| it.join([]).concat())
            .await;
        crowd.listen(5.0).await;
        let offer = crowd.last(clients[1000]);
        assert!(
            matches!(offer, Progress::Offered { wait, .. } if wait.as_secs() >= 1),
            "{offer:?}"
        );
        assert_eq!(
            (crowd.served(&clients), crowd.wire.agreements.load(Relaxed)),
            (500, 500)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_join_with_a_bad_token_draws_only_an_offer() {
    let (mut crowd, one) = (Crowd::at(Wire::with_server()), strangers(0..1));
    crowd.send(&one, knock).await;
    let spoilt = |exchange: &Exchange| {
        let mut datagram = join(exchange);
        datagram[2 + QUESTION_BYTES] ^= 1;
        datagram
    };
    crowd.send(&one, spoilt).await;
    assert!(matches!(
        crowd.last(one[0]),
        Progress::Offered { knock: 0, .. }
    ));
    assert_eq!(crowd.wire.agreements.load(Relaxed), 0);
    crowd.send(&one, join).await;
    assert_eq!((crowd.served(&one), crowd.promises(one[0]).len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_repair_passes_the_line_even_seconds_after_its_reply() {
    let (mut crowd, clients) = (Crowd::new(Short::Link).await, strangers(0..5000));
    crowd.queue(&clients).await;
    for pause_s in [1.0, 4.0] {
        crowd.listen(pause_s).await;
        let asked = Instant::now();
        crowd.send(&clients[..1], join).await;
        crowd.listen(0.02).await;
        assert!(crowd.served_at(clients[0]).unwrap() > asked);
    }
    assert!(crowd.served(&clients) < 4500);
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn the_line_ends_at_a_minute_and_a_place_lapses_once_its_client_would_have_left() {
    for (short, is_old) in [
        (Short::Link, true),
        (Short::Processor, true),
        (Short::Link, false),
    ] {
        let (join, seconds): (fn(&Exchange) -> _, _) = match is_old {
            true => (old_join, 35..41),
            false => (join, 54..71),
        };
        let (mut crowd, clients) = (Crowd::new(short).await, strangers(0..58_000));
        crowd.get_offers(&clients).await;
        for some in clients.chunks(30) {
            crowd.send(some, join).await;
        }
        let (joined, late) = (Instant::now(), strangers(58_000..58_001));
        let waiting = Vec::from_iter(
            clients
                .into_iter()
                .filter(|it| !crowd.promises(*it).is_empty() && crowd.served_at(*it).is_none()),
        );
        crowd.send(&late, knock).await;
        crowd.listen(5.0).await;
        assert_eq!(*crowd.last(late[0]), Progress::Busy);
        crowd.send(&late, knock).await;
        crowd.listen(75.0).await;
        assert!(matches!(crowd.last(late[0]), Progress::Offered { .. }));
        let last = waiting.iter().filter_map(|it| crowd.served_at(*it)).max();
        let served_for = last.unwrap() - joined;
        assert!(seconds.contains(&served_for.as_secs()), "{served_for:?}");
        let line = served_for * waiting.len() as u32 / crowd.served(&waiting) as u32;
        let ratio = line.div_duration_f64(MAX_PROMISE);
        // Confirmations take no time here, which flatters the processor while many are sent.
        assert!((0.9..1.25).contains(&ratio), "{short:?}: {ratio}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_stream_that_names_the_longest_wait_may_join_any_line_that_a_datagram_may() {
    let (mut crowd, clients) = (Crowd::new(Short::Link).await, strangers(0..30_000));
    crowd.get_offers(&clients).await;
    for some in clients.chunks(30) {
        crowd.send(some, join).await;
    }
    let is_let_in = async |from, wait_ms: u64| {
        let mut request = post(SEALED_PATH, crowd.question.bytes().to_vec().into());
        request.headers_mut().insert(WAIT, wait_ms.into());
        let (stream, to) = (Box::new(crowd.wire.connect(from)), client(1, 1).into());
        let reply = send_on(stream, &to, request).await;
        reply.unwrap().status().is_success()
    };
    for (wait_ms, are_all_let_in) in [(29_999, false), (30_000, true)] {
        // A few find room among the short replies.
        let each = strangers(0..50)
            .into_iter()
            .map(|it| is_let_in(it, wait_ms));
        assert_eq!(!join_all(each).await.contains(&false), are_all_let_in);
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_lapses_ten_seconds_after_its_promised_turn() {
    let (mut crowd, clients) = (Crowd::new(Short::Processor).await, strangers(0..2000));
    crowd.queue(&clients).await;
    crowd.listen(1.0).await;
    crowd.wire.agreement_us.store(20_000, Relaxed);
    crowd.listen(40.0).await;
    let delay = |it: &SocketAddr| Some(crowd.served_at(*it)? - *crowd.promises(*it).first()?);
    let longest = clients.iter().filter_map(delay).max().unwrap();
    assert!((9..11).contains(&longest.as_secs()), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn one_address_may_have_a_long_line_and_another_range_passes_it() {
    for short in [Short::Link, Short::Processor] {
        let mut crowd = Crowd::new(short).await;
        let shared = Vec::from_iter((0..5000).map(|port| client(222, 2 + port)));
        crowd.queue(&shared).await;
        crowd.listen(1.0).await;
        let other = strangers(0..1);
        crowd.send(&other, padded).await;
        crowd.listen(0.05).await;
        assert_eq!(crowd.served(&other), 1, "{short:?}");
        crowd.listen(15.0).await;
        assert_eq!(crowd.served(&shared), 5000, "{short:?}");
    }
}

/// Questions that wait for a build are in no line, so only the seats bound them.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn one_range_has_half_of_the_seats_at_most() {
    let mut crowd = Crowd::at(Wire::with_server());
    let greedy = Vec::from_iter((0..32_769).map(|port| client(222, 2 + port)));
    let unbuilt = Question::new(&server_key().public(), &Ask::annex(NOW, 1)).unwrap();
    let built = std::mem::replace(&mut crowd.question, unbuilt);
    crowd.queue(&greedy).await;
    crowd.listen(1.0).await;
    assert!(matches!(crowd.last(greedy[32_767]), Progress::Placed(_)));
    assert_eq!(*crowd.last(greedy[32_768]), Progress::Busy);
    crowd.question = built;
    let other = strangers(0..1);
    crowd.queue(&other).await;
    assert_eq!(crowd.served(&other), 1);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_just_started_holds_questions_for_two_seconds() {
    for catches_up in [true, false] {
        let (wire, gate) = Wire::with_closed_server(Limits::default());
        let (mut crowd, clients) = (Crowd::at(wire), strangers(0..3));
        crowd.send(&[clients[0], clients[2]], padded).await;
        crowd.send(&clients[1..2], tokenless).await;
        crowd.listen(1.0).await;
        let is_busy = |it: &Progress| matches!(it, Progress::Done(answer, _) if matches!(answer.kind, AnswerKind::Busy { .. }));
        assert!(matches!(crowd.last(clients[0]), Progress::Offered { .. }));
        assert!(is_busy(crowd.last(clients[1])));
        crowd.send(&clients[..1], join).await;
        if catches_up {
            gate.open();
        } else {
            sleep(Duration::from_secs(1)).await;
        }
        crowd.listen(0.2).await;
        assert_eq!(crowd.served(&clients), usize::from(catches_up));
        assert_eq!(is_busy(crowd.last(clients[0])), !catches_up);
    }
}

#[tokio::test(start_paused = true)]
async fn a_proved_question_that_does_not_join_gets_a_place_only_within_two_seconds() {
    for (ahead, served) in [(800, 1), (3000, 0)] {
        let (mut crowd, old) = (Crowd::new(Short::Link).await, strangers(9000..9001));
        crowd.queue(&strangers(0..300)).await;
        crowd.send(&old, padded).await;
        assert!(matches!(crowd.last(old[0]), Progress::Offered { .. }));
        crowd.queue(&strangers(300..300 + ahead)).await;
        crowd.listen(0.5).await;
        let new = strangers(9001..9002);
        crowd.send(&new, knock).await;
        let Progress::Offered { wait, .. } = *crowd.last(new[0]) else {
            panic!("no offer");
        };
        assert_eq!((0.5..2.0).contains(&wait.as_secs_f64()), served == 1);
        crowd.send(&old, padded).await;
        crowd.listen(10.0).await;
        assert_eq!(crowd.served(&old), served);
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_part_that_comes_alone_does_not_let_its_join_pass_the_line() {
    let (mut crowd, one) = (Crowd::new(Short::Link).await, strangers(9000..9001));
    crowd.send(&one, |it| it.request(1).into()).await;
    crowd.queue(&strangers(0..3000)).await;
    crowd.queue(&one).await;
    crowd.listen(1.0).await;
    assert!(matches!(crowd.last(one[0]), Progress::Placed(_)));
}

/// The reply to a question on a stream whose sender has closed its side.
async fn reply_to_leaver(crowd: &Crowd, from: SocketAddr) -> Vec<u8> {
    let head = format!("POST {SEALED_PATH} HTTP/1.1\r\ncontent-length: {QUESTION_BYTES}\r\n\r\n");
    let (mut stream, mut reply) = (crowd.wire.connect(from), Vec::new());
    (stream
        .write_all(&[head.as_bytes(), crowd.question.bytes()].concat())
        .await)
        .unwrap();
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut reply).await.unwrap();
    reply
}

#[tokio::test(start_paused = true)]
async fn streams_that_a_crowd_has_left_draw_nothing_even_once_its_line_is_gone() {
    let (mut crowd, clients) = (Crowd::new(Short::Link).await, strangers(0..300));
    crowd.queue(&clients).await;
    for from in strangers(300..350) {
        assert_eq!(reply_to_leaver(&crowd, from).await, b"");
        crowd.listen(0.1).await;
    }
    assert_eq!(crowd.served(&clients), 300);
    assert_eq!(crowd.wire.agreements.load(Relaxed), 300);
    crowd.listen(1.0).await;
    let reply = reply_to_leaver(&crowd, client(2, 2)).await;
    assert!(reply.starts_with(b"HTTP/1.1 200"));
}
