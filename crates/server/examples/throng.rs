//! Offers one server sealed questions at a fixed rate, however few it serves, for benchmarks.
//!
//! `throng ADDRESS KEY HELD RATE SECONDS` joins the line at each offer, sends nothing twice, and checks
//! each reply against the plain one. It counts only the second half of the time.

use std::collections::HashMap;
use std::error::Error;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, Id, Progress};
use lanternway_net::http::{exchange, get};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Tcp, wire};

/// Each is in a range of its own, and asks all of the questions in turn.
const ADDRESSES: u8 = 100;

struct Throng {
    server: SocketAddr,
    questions: HashMap<Id, Question>,
    delta: Bytes,
    start: Instant,
    length: Duration,
    offered: AtomicU64,
    served: AtomicU64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, key, held, rate, seconds] = &arguments[..] else {
        return Err("usage: throng ADDRESS KEY HELD RATE SECONDS".into());
    };
    let (server, key, held) = (server.parse::<SocketAddr>()?, key.parse()?, held.parse()?);
    let (rate, length) = (rate.parse::<u64>()?, Duration::from_secs(seconds.parse()?));
    let delta = exchange(
        &Tcp,
        &server.into(),
        get(&wire::update_path(held)),
        1 << 20,
        length,
    )
    .await?;
    let mut questions = HashMap::new();
    for _ in 0..rate * length.as_secs() / u64::from(ADDRESSES) {
        let question = Question::new(&key, &Ask::update(held))?;
        questions.insert(datagram::question_id(question.bytes()), question);
    }
    let throng = &Throng {
        server,
        questions,
        delta: delta.into_body(),
        start: Instant::now(),
        length,
        offered: 0.into(),
        served: 0.into(),
    };
    let threads = std::thread::available_parallelism()?.get();
    std::thread::scope(|scope| {
        for first in 0..threads {
            let numbers = (1..=ADDRESSES).skip(first).step_by(threads);
            scope.spawn(|| throng.ask_from(numbers).expect("the server is there"));
        }
    });
    println!("offered={:?} served={:?}", throng.offered, throng.served);
    Ok(())
}

impl Throng {
    fn ask_from(&self, numbers: impl Iterator<Item = u8>) -> std::io::Result<()> {
        let mut askers = Vec::new();
        for number in numbers {
            let socket = UdpSocket::bind(SocketAddr::from(([127, number, 0, 1], 0)))?;
            socket.connect(self.server)?;
            socket.set_nonblocking(true)?;
            askers.push((socket, self.questions.values(), HashMap::new()));
        }
        while self.progress() < 1.0 {
            for (socket, unasked, partial) in &mut askers {
                let is_due =
                    unasked.len() as f64 > self.questions.len() as f64 * (1.0 - self.progress());
                if is_due && let Some(question) = unasked.next() {
                    let exchange = Exchange::new(question.clone());
                    self.parts()
                        .try_for_each(|part| socket.send(&exchange.request(part)).map(drop))?;
                    self.count(&self.offered);
                }
                self.read(socket, partial)?;
            }
        }
        Ok(())
    }

    fn read(&self, socket: &UdpSocket, partial: &mut HashMap<Id, Exchange>) -> std::io::Result<()> {
        let mut buffer = [0; DATAGRAM_BYTES];
        while let Ok(length) = socket.recv(&mut buffer) {
            let id = datagram::reply_id(&buffer).expect("the buffer is long enough");
            let mut exchange = partial
                .remove(&id)
                .unwrap_or_else(|| Exchange::new(self.questions[&id].clone()));
            match exchange.handle(&buffer[..length]) {
                Progress::Partial => drop(partial.insert(id, exchange)),
                Progress::Offered { .. } => {
                    (exchange.join(self.parts()).iter())
                        .try_for_each(|join| socket.send(join).map(drop))?;
                }
                Progress::Done(_, body) => {
                    assert!(body == self.delta, "another delta came");
                    self.count(&self.served);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn parts(&self) -> std::ops::Range<u8> {
        0..datagram::parts_for(self.delta.len())
    }

    fn progress(&self) -> f64 {
        self.start.elapsed().div_duration_f64(self.length)
    }

    fn count(&self, counter: &AtomicU64) {
        counter.fetch_add((self.progress() >= 0.5).into(), Relaxed);
    }
}
