//! Saturates a node's public port, from its own host, with downloads, slow readers, junk uploads
//! and junk datagrams.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Network, SecretKey, testing};
use lanternway_net::datagram::Exchange;
use lanternway_net::seal::{Ask, Question, SealingKey};
use lanternway_net::{http, system_time, wire};
use rand::Rng;
use tokio::net::{TcpSocket, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::record::{Event, Recorder};

/// Each connection has a loopback address of its own, from this one on.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
/// Between one connection's requests, as a round trip would be.
const PAUSE: Duration = Duration::from_millis(50);
const SLOW_READ: Duration = Duration::from_secs(2);
/// Junk datagrams come from this many addresses, each in a batch every [`BATCH_INTERVAL`].
const DATAGRAM_SOURCES: u32 = 100;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// Dropping it ends the flood, and records what came of it.
pub struct Flood {
    recorder: Recorder,
    counts: Arc<Counts>,
    _connections: JoinSet<()>,
}

#[derive(Default)]
struct Counts {
    requests: AtomicU64,
    served: AtomicU64,
    bytes: AtomicU64,
    datagrams: AtomicU64,
}

impl Flood {
    pub fn start(
        network: Arc<Network>,
        server: SocketAddr,
        connections: usize,
        datagrams_a_second: u32,
        recorder: Recorder,
    ) -> Self {
        let (counts, mut tasks) = (Arc::<Counts>::default(), JoinSet::new());
        for number in 0..connections as u32 {
            let (counts, network) = (counts.clone(), network.clone());
            tasks.spawn(async move {
                loop {
                    counts.requests.fetch_add(1, Ordering::Relaxed);
                    // Being refused or cut off is what a flood should get.
                    let _ = request(&network, server, number, &counts).await;
                    sleep(PAUSE).await;
                }
            });
        }
        for number in (0..DATAGRAM_SOURCES).filter(|_| datagrams_a_second > 0) {
            let (counts, rate) = (
                counts.clone(),
                f64::from(datagrams_a_second) / f64::from(DATAGRAM_SOURCES),
            );
            tasks.spawn(async move {
                if let Err(error) = send_junk(server, number, rate, &counts).await {
                    tracing::warn!("a flood of datagrams stopped: {error}");
                }
            });
        }
        Self {
            recorder,
            counts,
            _connections: tasks,
        }
    }
}

fn source(number: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + number), 0).into()
}

/// Each datagram has the form of a new question, so only a key agreement shows it to be junk.
async fn send_junk(
    server: SocketAddr,
    number: u32,
    a_second: f64,
    counts: &Counts,
) -> anyhow::Result<()> {
    let socket = UdpSocket::bind(source(number)).await?;
    let question = Question::new(&SealingKey::generate().public(), &Ask::update(0))?;
    let mut datagram = Exchange::new(question).request(0);
    let (began, mut sent) = (tokio::time::Instant::now(), 0);
    loop {
        while f64::from(sent) < began.elapsed().as_secs_f64() * a_second {
            rand::rng().fill(&mut datagram[2..18]);
            socket.send_to(&datagram, server).await?;
            counts.datagrams.fetch_add(1, Ordering::Relaxed);
            sent += 1;
        }
        sleep(BATCH_INTERVAL).await;
    }
}

/// The descriptor of a new key that answers no probe, or with `forged` one with a bad signature.
fn junk_descriptor(network: &Network, server: SocketAddr, forged: bool) -> Bytes {
    let (key, mut descriptor) = (SecretKey::generate(), testing::descriptor(0, system_time()));
    // The server's own port, so that its probe goes nowhere else.
    descriptor.profile.ipv4 = server.to_string().parse().ok();
    if !forged {
        descriptor.profile.identity = key.public();
    }
    descriptor.sign(network, &key).bytes().clone()
}

async fn request(
    network: &Network,
    server: SocketAddr,
    number: u32,
    counts: &Counts,
) -> anyhow::Result<()> {
    let junk_upload = || match number / 4 % 3 {
        0 => rand::rng().random_iter().take(300).collect(),
        kind => junk_descriptor(network, server, kind == 1),
    };
    let (request, is_slow) = match number % 4 {
        0 => (http::get(wire::DOCUMENT_PATH), false),
        1 => (http::get(&wire::update_path(0)), false),
        2 => (http::get(&wire::update_path(0)), true),
        _ => (http::post(wire::UPLOAD_PATH, junk_upload()), false),
    };
    let socket = TcpSocket::new_v4()?;
    socket.bind(source(number))?;
    if is_slow {
        socket.set_recv_buffer_size(1)?;
    }
    let reply = http::send_on(
        Box::new(socket.connect(server).await?),
        &server.into(),
        request,
    )
    .await?;
    counts
        .served
        .fetch_add(reply.status().is_success().into(), Ordering::Relaxed);
    let mut body = reply.into_body();
    while let Some(chunk) = body.chunk().await? {
        counts
            .bytes
            .fetch_add(chunk.len() as u64, Ordering::Relaxed);
        if is_slow {
            sleep(SLOW_READ).await;
        }
    }
    Ok(())
}

impl Drop for Flood {
    fn drop(&mut self) {
        let [requests, served, bytes, datagrams] = [
            &self.counts.requests,
            &self.counts.served,
            &self.counts.bytes,
            &self.counts.datagrams,
        ]
        .map(|count| count.load(Ordering::Relaxed));
        let what = format!(
            "a flood made {requests} requests, of which {served} were served, read {} MB, and sent {datagrams} datagrams",
            bytes / 1_000_000
        );
        self.recorder.record(Event::Note { what });
    }
}
