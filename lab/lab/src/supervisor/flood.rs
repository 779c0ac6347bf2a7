//! Saturates a node's public port, from its own host, with downloads, slow readers and junk uploads.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lanternway_net::{http, wire};
use rand::Rng;
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::record::{Event, Recorder};

/// Each connection has a loopback address of its own, from this one on.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
/// Between one connection's requests, as a round trip would be.
const PAUSE: Duration = Duration::from_millis(50);
const SLOW_READ: Duration = Duration::from_secs(2);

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
}

impl Flood {
    pub fn start(server: SocketAddr, connections: usize, recorder: Recorder) -> Self {
        let (counts, mut tasks) = (Arc::<Counts>::default(), JoinSet::new());
        for number in 0..connections as u32 {
            let counts = counts.clone();
            tasks.spawn(async move {
                loop {
                    counts.requests.fetch_add(1, Ordering::Relaxed);
                    // Being refused or cut off is what a flood should get.
                    let _ = request(server, number, &counts).await;
                    sleep(PAUSE).await;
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

async fn request(server: SocketAddr, number: u32, counts: &Counts) -> anyhow::Result<()> {
    let (request, is_slow) = match number % 4 {
        0 => (http::get(wire::DOCUMENT_PATH), false),
        1 => (http::get(&wire::update_path(0)), false),
        2 => (http::get(&wire::update_path(0)), true),
        _ => (
            http::post(
                wire::UPLOAD_PATH,
                rand::rng().random_iter().take(300).collect(),
            ),
            false,
        ),
    };
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + number), 0).into())?;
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
        let [requests, served, bytes] = [
            &self.counts.requests,
            &self.counts.served,
            &self.counts.bytes,
        ]
        .map(|count| count.load(Ordering::Relaxed));
        let what = format!(
            "a flood made {requests} requests, of which {served} were served, and read {} MB",
            bytes / 1_000_000
        );
        self.recorder.record(Event::Note { what });
    }
}
