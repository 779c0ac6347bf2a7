//! Asks one server for a sealed delta at a steady rate, for benchmarks.
//!
//! `askers ADDRESS KEY HELD datagram|stream RATE SECONDS JUNK_RATE` checks each reply against the
//! plain one. A question that goes unread or unanswered by datagram is asked again over a stream.
//! Meanwhile it sends `JUNK_RATE` datagrams a second that only a key agreement can tell from questions.

use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, Progress};
use lanternway_net::http::{exchange, get, post};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Tcp, wire};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

const DATAGRAM_PATIENCE: Duration = Duration::from_millis(350);
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Datagram,
    Stream,
    Refused,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, key, held, transport, rate, seconds, junk_rate] = &arguments[..] else {
        return Err("usage: askers ADDRESS KEY HELD datagram|stream RATE SECONDS JUNK_RATE".into());
    };
    let (server, key, held) = (server.parse::<SocketAddr>()?, key.parse()?, held.parse()?);
    let (rate, seconds, junk_rate): (u32, u32, u32) =
        (rate.parse()?, seconds.parse()?, junk_rate.parse()?);
    let path = wire::update_path(held);
    let delta = exchange(&Tcp, &server.into(), get(&path), 1 << 20, PATIENCE).await?;
    let questions = (0..rate * seconds).map(|_| Question::new(&key, &Ask::update(held)));
    let questions = questions.collect::<Result<Vec<_>, _>>()?;

    std::thread::spawn(move || flood(server, junk_rate));
    let (start, mut asking) = (Instant::now(), JoinSet::new());
    for (number, question) in (0..).zip(questions) {
        let due = start + Duration::from_secs(number) / rate;
        if due > Instant::now() {
            sleep_until(due.into()).await;
        }
        let (delta, by_datagram) = (delta.body().clone(), transport == "datagram");
        asking.spawn(async move {
            (
                ask(server, question, &delta, by_datagram).await,
                due.elapsed(),
            )
        });
    }
    let outcomes = asking.join_all().await;
    let count = |wanted| outcomes.iter().filter(|(each, _)| *each == wanted).count();
    let served = outcomes
        .iter()
        .filter(|(each, _)| *each != Outcome::Refused);
    let mut waits: Vec<_> = served.map(|(_, wait)| wait.as_millis()).collect();
    waits.sort_unstable();
    println!(
        "delta_bytes={} datagram={} stream={} refused={} p50_ms={} p99_ms={}",
        delta.body().len(),
        count(Outcome::Datagram),
        count(Outcome::Stream),
        count(Outcome::Refused),
        waits.get(waits.len() / 2).unwrap_or(&0),
        waits.get(waits.len() * 99 / 100).unwrap_or(&0),
    );
    Ok(())
}

async fn ask(server: SocketAddr, question: Question, delta: &Bytes, by_datagram: bool) -> Outcome {
    if by_datagram {
        let asked = in_datagrams(server, question.clone(), datagram::parts_for(delta.len()));
        match timeout(DATAGRAM_PATIENCE, asked).await {
            Ok(Ok(Progress::Done(_, body))) => {
                assert!(body == delta, "another delta came");
                return Outcome::Datagram;
            }
            Ok(Ok(Progress::Busy | Progress::Offered { .. })) => return Outcome::Refused,
            _ => {}
        }
    }
    let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
    match exchange(&Tcp, &server.into(), request, 1 << 20, PATIENCE).await {
        Ok(reply) if reply.status().is_success() => {
            let mut reader = question.reader();
            assert_eq!(reader.push(reply.body()), Ok(()));
            assert!(reader.take_body() == delta, "another delta came");
            Outcome::Stream
        }
        _ => Outcome::Refused,
    }
}

async fn in_datagrams(
    server: SocketAddr,
    question: Question,
    parts: u8,
) -> std::io::Result<Progress> {
    let (socket, mut exchange) = (
        UdpSocket::bind("127.0.0.1:0").await?,
        Exchange::new(question),
    );
    for part in 0..parts {
        socket.send_to(&exchange.request(part), server).await?;
    }
    let mut buffer = [0; DATAGRAM_BYTES];
    loop {
        let length = socket.recv(&mut buffer).await?;
        match exchange.handle(&buffer[..length]) {
            Progress::Ignored | Progress::Partial => {}
            end => return Ok(end),
        }
    }
}

fn flood(server: SocketAddr, rate: u32) -> std::io::Result<()> {
    let (socket, start) = (std::net::UdpSocket::bind("127.0.0.1:0")?, Instant::now());
    let mut junk = [0; DATAGRAM_BYTES];
    junk[0] = 1;
    for number in (1..).take_while(|_| rate > 0) {
        std::thread::sleep((Duration::from_secs(number) / rate).saturating_sub(start.elapsed()));
        rand::fill(&mut junk[2..82]);
        socket.send_to(&junk, server)?;
    }
    Ok(())
}
