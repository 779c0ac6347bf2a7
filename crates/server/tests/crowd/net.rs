//! Streams in virtual time, with round trips, slow start, and a link of its own for each host. No packet is lost.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use lanternway_net::{Connecting, Endpoint, Stream, Transport};
use lanternway_server::Carrier;
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _, duplex, split};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

/// What TCP sends in its first round trip.
const FIRST_WINDOW_BYTES: usize = 14_000;
const CHUNK_BYTES: usize = 32_000;
/// Between three sites.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[40, 100, 180], [100, 40, 280], [180, 280, 40]];

/// What a host does to its replies. It asks as any other does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// One byte of each long reply is false.
    Lying,
    Silent,
    /// It sends at a hundredth of its speed.
    Trickling,
}

pub struct Host {
    pub address: SocketAddr,
    pub conduct: Conduct,
    site: usize,
    bytes_per_s: f64,
    /// When its link is next free, outwards and inwards.
    free_at: [Mutex<Instant>; 2],
    knock: mpsc::UnboundedSender<(Box<dyn Stream>, SocketAddr)>,
    door: Mutex<mpsc::UnboundedReceiver<(Box<dyn Stream>, SocketAddr)>>,
}

/// A host's way to all the others. Each byte stands for `scale` of them.
pub struct Way {
    pub own: Arc<Host>,
    pub hosts: Arc<HashMap<SocketAddr, Arc<Host>>>,
    pub scale: usize,
}

impl Host {
    pub fn new(address: SocketAddr, site: usize, kb_s: u32, conduct: Conduct) -> Arc<Self> {
        let (knock, door) = mpsc::unbounded_channel();
        Arc::new(Self {
            address,
            conduct,
            site: site % ROUND_TRIPS_MS.len(),
            bytes_per_s: f64::from(kb_s) * 1000.0,
            free_at: [(); 2].map(|()| Instant::now().into()),
            knock,
            door: door.into(),
        })
    }

    /// When bytes that are ready at `from` have passed its link.
    fn pass(&self, is_inwards: bool, from: Instant, bytes: usize) -> Instant {
        let mut free_at = self.free_at[usize::from(is_inwards)].lock().unwrap();
        *free_at = from.max(*free_at) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        *free_at
    }

    fn round_trip(&self, other: &Self) -> Duration {
        Duration::from_millis(ROUND_TRIPS_MS[self.site][other.site])
    }
}

impl Carrier for Host {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<(Box<dyn Stream>, SocketAddr)> {
        let next = self.door.lock().unwrap().poll_recv(context);
        next.map(Option::unwrap)
    }

    fn poll_receive(&self, _: &mut Context<'_>, _: &mut [u8]) -> Poll<(usize, SocketAddr)> {
        Poll::Pending
    }

    fn send(&self, _: SocketAddr, _: &[u8]) {}
}

impl Transport for Way {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async {
            let server = server.socket_addr().and_then(|it| self.hosts.get(&it));
            let server = server.ok_or(io::ErrorKind::ConnectionRefused)?.clone();
            let (own, scale) = (self.own.clone(), self.scale);
            sleep(own.round_trip(&server)).await;
            let [(near, near_wire), (far, far_wire)] =
                [(); 2].map(|()| duplex(CHUNK_BYTES / scale));
            let _ = server.knock.send((Box::new(far), own.address));
            let ((requests, to_near), (replies, to_far)) = (split(near_wire), split(far_wire));
            tokio::spawn(async move {
                let asking = carry(requests, to_far, [&own, &server], Conduct::Honest, scale);
                let answering = carry(replies, to_near, [&server, &own], server.conduct, scale);
                tokio::select! { biased; Err(_) = asking => {}, _ = answering => {} }
            });
            Ok(Box::new(near) as _)
        })
    }
}

/// Carries one direction of a stream to its end.
async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    [sender, receiver]: [&Host; 2],
    conduct: Conduct,
    scale: usize,
) -> io::Result<()> {
    let trip = sender.round_trip(receiver);
    let mut window_bytes = FIRST_WINDOW_BYTES / scale;
    let path_bytes = sender.bytes_per_s.min(receiver.bytes_per_s) * trip.as_secs_f64();
    let (window, widest_bytes) = (&Semaphore::new(window_bytes), 2 * path_bytes as usize);
    let (sent, mut in_flight) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    let (arrived, mut acknowledged) = mpsc::unbounded_channel();
    let send = async move {
        let mut total = 0;
        loop {
            drop(window.acquire().await);
            let mut chunk = vec![0; window.available_permits().min(CHUNK_BYTES / scale)];
            let length = from.read(&mut chunk).await?;
            chunk.truncate(length);
            window.forget_permits(length);
            match conduct {
                Conduct::Silent => std::future::pending().await,
                Conduct::Lying if (total..total + length).contains(&5000) => {
                    chunk[5000 - total] ^= 1
                }
                Conduct::Trickling => {
                    sleep(Duration::from_secs_f64(
                        100.0 * length as f64 / sender.bytes_per_s,
                    ))
                    .await;
                }
                _ => {}
            }
            total += length;
            let left = sender.pass(false, Instant::now(), length);
            let _ = sent.send((receiver.pass(true, left + trip / 2, length), chunk));
            if length == 0 {
                return io::Result::Ok(());
            }
        }
    };
    let deliver = async move {
        while let Some((due, chunk)) = in_flight.recv().await {
            sleep_until(due).await;
            to.write_all(&chunk).await?;
            let _ = arrived.send((Instant::now() + trip / 2, chunk.len()));
        }
        to.shutdown().await
    };
    let acknowledge = async {
        while let Some((due, bytes)) = acknowledged.recv().await {
            sleep_until(due).await;
            let growth = bytes.min(widest_bytes.saturating_sub(window_bytes));
            window_bytes += growth;
            window.add_permits(bytes + growth);
        }
        Ok(())
    };
    tokio::try_join!(send, deliver, acknowledge).map(drop)
}
