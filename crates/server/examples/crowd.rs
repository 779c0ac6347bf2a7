//! Keeps one server as busy with sealed questions as it can be, for benchmarks.
//!
//! `crowd ADDRESS KEY HELD SECONDS` asks by datagram on every core that it has, and checks each reply
//! against the plain one. Its questions are sealed beforehand, but none is sent twice from one port,
//! so each costs the server a key agreement.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, Progress};
use lanternway_net::http::{exchange, get};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Tcp, wire};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Enough to keep several cores busy.
const ASKERS: u8 = 250;
const QUESTIONS: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(1);
/// After a refusal. Asking again at once would measure the server under a flood.
const PAUSE: Duration = Duration::from_millis(30);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, key, held, seconds] = &arguments[..] else {
        return Err("usage: crowd ADDRESS KEY HELD SECONDS".into());
    };
    let (server, key, held) = (server.parse::<SocketAddr>()?, key.parse()?, held.parse()?);
    let path = wire::update_path(held);
    let delta = exchange(&Tcp, &server.into(), get(&path), 1 << 20, 10 * PATIENCE).await?;
    let questions = (0..QUESTIONS).map(|_| Question::new(&key, &Ask::update(held)));
    let crowd = Arc::new(Crowd {
        server,
        questions: questions.collect::<Result<_, _>>()?,
        delta: delta.into_body(),
        end: Instant::now() + Duration::from_secs(seconds.parse()?),
    });
    let askers = JoinSet::from_iter((1..=ASKERS).map(|number| crowd.clone().keep_asking(number)));
    let served: std::io::Result<usize> = askers.join_all().await.into_iter().sum();
    println!("served={}", served?);
    Ok(())
}

struct Crowd {
    server: SocketAddr,
    questions: Vec<Question>,
    delta: Bytes,
    end: Instant,
}

impl Crowd {
    /// Says how many deltas came.
    async fn keep_asking(self: Arc<Self>, number: u8) -> std::io::Result<usize> {
        let mut served = 0;
        while Instant::now() < self.end {
            let socket = UdpSocket::bind(SocketAddr::from(([127, number, 0, 1], 0))).await?;
            socket.connect(self.server).await?;
            for question in (self.questions.iter()).take_while(|_| Instant::now() < self.end) {
                let asked = timeout(PATIENCE, self.ask(&socket, question)).await;
                match asked.unwrap_or(Ok(false))? {
                    true => served += 1,
                    false => sleep(PAUSE).await,
                }
            }
        }
        Ok(served)
    }

    async fn ask(&self, socket: &UdpSocket, question: &Question) -> std::io::Result<bool> {
        let (mut exchange, mut buffer) = (Exchange::new(question.clone()), [0; DATAGRAM_BYTES]);
        for part in 0..datagram::parts_for(self.delta.len()) {
            socket.send(&exchange.request(part)).await?;
        }
        loop {
            let length = socket.recv(&mut buffer).await?;
            match exchange.handle(&buffer[..length]) {
                Progress::Ignored | Progress::Partial => {}
                Progress::Done(_, body) => {
                    assert!(body == self.delta, "another delta came");
                    return Ok(true);
                }
                _ => return Ok(false),
            }
        }
    }
}
