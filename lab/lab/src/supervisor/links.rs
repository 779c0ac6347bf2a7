//! One authority's links to its peers: TCP proxies that delay, throttle and cut them.
//!
//! An authority sends only on connections that it dialled. Each of those passes through two
//! proxies, the sender's and the receiver's, so that either end can spoil a link by itself, at a
//! moment that only it knows. The sender's proxy opens with one byte, its seat, because the
//! receiver's can't see through TLS.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use lanternway_herd::link::Queue;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The most that is read at once from a link with no cap.
const CHUNK_BYTES: usize = 32 * 1024;
/// The same from a capped link, where connections take turns as packets would.
const PACKET_BYTES: usize = 1400;
/// With `CHUNK_BYTES`, this bounds a connection's bytes in flight at 4 MiB, as Linux does.
const CHUNKS_IN_FLIGHT: usize = 128;
/// Sleeping is coarser than a packet's time on a fast link, so a capped one may catch up by this.
const BURST: Duration = Duration::from_millis(5);
/// How long a connection lasts on a link that hangs up: enough for a handshake and a few messages.
const HANG_UP_AFTER: Duration = Duration::from_millis(100);
/// Linux repeats a lost packet this long after a round trip, and waits twice as long after each further loss.
const LEAST_REPEAT_WAIT: Duration = Duration::from_millis(200);
const LONGEST_REPEAT_WAIT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub enum Way {
    Out,
    In,
}

/// The state of the links, indexed by [`Way`] and by the peer's seat.
#[derive(Clone, Default, PartialEq)]
pub struct Conditions {
    pub peers: Vec<[Link; 2]>,
    /// Shared by all peers, each way.
    pub bits_per_second: Option<u64>,
    /// A packet is lost if it finds more than this waiting for a capped line.
    pub queue_bytes: Option<u32>,
}

impl Conditions {
    fn blocks(&self, peer: usize, way: Way) -> bool {
        self.peers[peer][way as usize].cut || self.bits_per_second == Some(0)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Link {
    pub cut: bool,
    /// Each connection is closed soon after it is made.
    pub hangs_up: bool,
    /// Added to the bytes that the dialler sends.
    pub delay: Duration,
    /// Added to the bytes that come back.
    pub return_delay: Duration,
}

pub struct Links {
    seat: u8,
    conditions: watch::Receiver<Conditions>,
    /// Each way's capped line, and the time that they count from.
    lines: [Queue; 2],
    epoch: Instant,
    sent_bytes: Vec<AtomicU64>,
}

impl Links {
    pub fn new(seat: u8, conditions: watch::Receiver<Conditions>) -> Arc<Self> {
        let peers = conditions.borrow().peers.len();
        Arc::new(Self {
            seat,
            conditions,
            lines: Default::default(),
            epoch: Instant::now(),
            sent_bytes: (0..peers).map(|_| AtomicU64::new(0)).collect(),
        })
    }

    /// The bytes sent to `peer` since the last call, TLS included.
    pub fn take_sent_bytes(&self, peer: usize) -> u64 {
        self.sent_bytes[peer].swap(0, Ordering::Relaxed)
    }

    /// Carries what our authority sends to `listener` on to `peer`'s proxy at `address`.
    pub async fn dial(self: Arc<Self>, listener: TcpListener, peer: usize, address: SocketAddr) {
        accept_all(listener, |ours| {
            let links = self.clone();
            async move {
                if links.is_blocked(peer, Way::Out) {
                    return links.ignore(ours, peer, Way::Out).await;
                }
                let link = links.link(peer, Way::Out);
                // TCP's own handshake.
                sleep(link.delay + link.return_delay).await;
                let mut theirs = connect(address).await?;
                theirs.write_u8(links.seat).await?;
                links.carry(ours, theirs, peer, Way::Out).await
            }
        })
        .await;
    }

    /// Carries what peers' proxies send to `listener` on to our authority at `address`.
    pub async fn answer(self: Arc<Self>, listener: TcpListener, address: SocketAddr) {
        accept_all(listener, |mut theirs| {
            let links = self.clone();
            async move {
                let peer = usize::from(theirs.read_u8().await?);
                if peer >= links.sent_bytes.len() {
                    return Err(io::ErrorKind::InvalidData.into());
                }
                if links.is_blocked(peer, Way::In) {
                    return links.ignore(theirs, peer, Way::In).await;
                }
                let ours = connect(address).await?;
                links.carry(theirs, ours, peer, Way::In).await
            }
        })
        .await;
    }

    fn link(&self, peer: usize, way: Way) -> Link {
        self.conditions.borrow().peers[peer][way as usize]
    }

    fn is_blocked(&self, peer: usize, way: Way) -> bool {
        self.conditions.borrow().blocks(peer, way)
    }

    /// As if the handshake were lost: no answer until the dialler gives up or the link is back.
    async fn ignore(&self, mut dialler: TcpStream, peer: usize, way: Way) -> io::Result<()> {
        let (mut conditions, mut sink) = (self.conditions.clone(), tokio::io::sink());
        tokio::select! {
            result = tokio::io::copy(&mut dialler, &mut sink) => result.map(drop),
            _ = conditions.wait_for(|now| !now.blocks(peer, way)) => Ok(()),
        }
    }

    async fn carry(
        &self,
        dialler: TcpStream,
        listener: TcpStream,
        peer: usize,
        way: Way,
    ) -> io::Result<()> {
        dialler.set_nodelay(true)?;
        listener.set_nodelay(true)?;
        let (from_dialler, to_dialler) = dialler.into_split();
        let (from_listener, to_listener) = listener.into_split();
        tokio::select! {
            result = self.pump(from_dialler, to_listener, peer, way, true) => result,
            result = self.pump(from_listener, to_dialler, peer, way, false) => result,
            () = self.hang_up(peer, way) => Ok(()),
        }
    }

    async fn hang_up(&self, peer: usize, way: Way) {
        let mut conditions = self.conditions.clone();
        let _ = conditions
            .wait_for(|now| now.peers[peer][way as usize].hangs_up)
            .await;
        sleep(HANG_UP_AFTER).await;
    }

    /// Moves bytes one way until the connection ends. `forward` is away from the dialler.
    async fn pump(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        peer: usize,
        way: Way,
        forward: bool,
    ) -> io::Result<()> {
        let (queue, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
        let read = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            // An error ends the reading only: what is in flight still arrives.
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let mut rest = &buffer[..length];
                while !rest.is_empty() {
                    let taken = if forward {
                        self.take_turn(peer, way, rest.len()).await
                    } else {
                        rest.len()
                    };
                    let link = self.link(peer, way);
                    if link.cut {
                        return self.lose_connection(peer, way).await;
                    }
                    if forward && matches!(way, Way::Out) {
                        self.sent_bytes[peer].fetch_add(taken as u64, Ordering::Relaxed);
                    }
                    let due = Instant::now()
                        + if forward {
                            link.delay
                        } else {
                            link.return_delay
                        };
                    if queue.send((due, rest[..taken].to_vec())).await.is_err() {
                        return;
                    }
                    rest = &rest[taken..];
                }
            }
        };
        let write = async {
            while let Some((due, bytes)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                to.write_all(&bytes).await?;
            }
            Ok(())
        };
        tokio::try_join!(read.map(Ok), write).map(drop)
    }

    /// Bytes were lost, so the connection is beyond repair. Neither end learns that before the heal.
    async fn lose_connection(&self, peer: usize, way: Way) {
        let mut conditions = self.conditions.clone();
        let _ = conditions
            .wait_for(|now| !now.peers[peer][way as usize].cut)
            .await;
    }

    /// Waits until the line has carried some of `length` bytes, and says how many.
    ///
    /// A proxy can't lose bytes. So a lost packet holds up its connection for as long as TCP would take to repeat it.
    async fn take_turn(&self, peer: usize, way: Way, length: usize) -> usize {
        let link = self.link(peer, way);
        let mut repeat_wait = link.delay + link.return_delay + LEAST_REPEAT_WAIT;
        let (line, mut conditions) = (&self.lines[way as usize], self.conditions.clone());
        loop {
            let Some(cap) = conditions.borrow_and_update().bits_per_second else {
                return length;
            };
            let (taken, now) = (
                length.min(PACKET_BYTES),
                self.epoch.elapsed().saturating_sub(BURST),
            );
            let depth = (conditions.borrow().queue_bytes).map(|it| u64::from(it) + taken as u64);
            let done =
                NonZeroU64::new(cap).and_then(|cap| line.append(taken as u64, cap, depth, now));
            tokio::select! {
                () = sleep_until(self.epoch + done.unwrap_or_default()), if done.is_some() => return taken,
                () = sleep(repeat_wait), if done.is_none() && cap > 0 => {
                    repeat_wait = (2 * repeat_wait).min(LONGEST_REPEAT_WAIT);
                }
                changed = conditions.changed() => match changed {
                    // Every connection that waits takes its turn anew, at the new cap.
                    Ok(()) => line.clear(),
                    Err(_) => return length,
                },
            }
        }
    }
}

/// A frozen or cut-off peer answers no handshake, and the kernel would try for two minutes while
/// the dialler's later attempts pile up behind it.
async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?
}

/// Serves every connection until dropped, which closes them all.
async fn accept_all<F>(listener: TcpListener, serve: impl Fn(TcpStream) -> F)
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(connections.spawn(serve(stream))),
            Err(error) => {
                tracing::warn!("a peer link's proxy can't accept: {error}");
                sleep(Duration::from_millis(50)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seat 0's link to seat 1, with the conditions at seat 1's end.
    struct Rig {
        receiver: watch::Sender<Conditions>,
        _sender: watch::Sender<Conditions>,
        near: TcpStream,
        far: TcpStream,
    }

    async fn rig() -> Rig {
        let bind = || async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            (listener.local_addr().unwrap(), listener)
        };
        let conditions = || {
            watch::Sender::new(Conditions {
                peers: vec![Default::default(); 2],
                ..Default::default()
            })
        };
        let (sender, receiver) = (conditions(), conditions());
        let (out, inbound, authority) = (bind().await, bind().await, bind().await);
        tokio::spawn(Links::new(0, sender.subscribe()).dial(out.1, 1, inbound.0));
        tokio::spawn(Links::new(1, receiver.subscribe()).answer(inbound.1, authority.0));
        let near = TcpStream::connect(out.0).await.unwrap();
        let far = authority.1.accept().await.unwrap().0;
        Rig {
            receiver,
            _sender: sender,
            near,
            far,
        }
    }

    async fn nothing_arrives(stream: &mut TcpStream) -> bool {
        tokio::time::timeout(Duration::from_millis(200), stream.read_u8())
            .await
            .is_err()
    }

    #[tokio::test]
    async fn a_link_throttled_to_nothing_loses_nothing() {
        let mut rig = rig().await;
        rig.receiver
            .send_modify(|now| now.bits_per_second = Some(0));
        rig.near.write_u8(7).await.unwrap();
        assert!(nothing_arrives(&mut rig.far).await);
        rig.receiver.send_modify(|now| now.bits_per_second = None);
        assert_eq!(rig.far.read_u8().await.unwrap(), 7);
    }

    #[tokio::test(start_paused = true)]
    async fn a_packet_that_finds_the_queue_full_is_repeated_after_ever_longer_waits() {
        let conditions = watch::Sender::new(Conditions {
            peers: vec![Default::default()],
            bits_per_second: Some(8 * PACKET_BYTES as u64),
            queue_bytes: Some(0),
        });
        let (links, began) = (Links::new(0, conditions.subscribe()), Instant::now());
        // The first takes the line for a second. The other is lost at once, and after 0.2 and 0.6 s.
        let send = |bytes| links.take_turn(0, Way::Out, bytes);
        tokio::join!(biased; send(PACKET_BYTES), send(1));
        assert!(began.elapsed() >= 7 * LEAST_REPEAT_WAIT);
    }

    #[tokio::test]
    async fn a_cut_link_is_silent_and_then_closes() {
        let mut rig = rig().await;
        rig.receiver
            .send_modify(|now| now.peers[0][Way::In as usize].cut = true);
        rig.near.write_u8(7).await.unwrap();
        assert!(nothing_arrives(&mut rig.far).await);
        rig.receiver
            .send_modify(|now| now.peers[0][Way::In as usize].cut = false);
        assert_eq!(
            rig.far.read_u8().await.unwrap_err().kind(),
            io::ErrorKind::UnexpectedEof
        );
    }

    #[tokio::test]
    async fn a_link_that_hangs_up_closes_its_connection() {
        let mut rig = rig().await;
        rig.receiver
            .send_modify(|now| now.peers[0][Way::In as usize].hangs_up = true);
        let closed = tokio::time::timeout(Duration::from_secs(10), rig.near.read_u8());
        assert!(closed.await.unwrap().is_err());
    }

    #[tokio::test]
    async fn a_dialler_that_hangs_up_is_passed_on() {
        let mut rig = rig().await;
        rig.near.write_u8(7).await.unwrap();
        drop(rig.near);
        let mut received = Vec::new();
        let all = rig.far.read_to_end(&mut received);
        tokio::time::timeout(Duration::from_secs(10), all)
            .await
            .unwrap()
            .unwrap();
        assert_eq!(received, [7]);
    }

    #[tokio::test]
    async fn bytes_are_no_faster_than_the_cap_and_the_delay() {
        let mut rig = rig().await;
        rig.receiver.send_modify(|now| {
            now.bits_per_second = Some(800_000);
            now.peers[0][Way::In as usize].delay = Duration::from_millis(100);
        });
        let began = Instant::now();
        rig.near.write_all(&[1; 20_000]).await.unwrap();
        rig.far.read_exact(&mut [0; 20_000]).await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(300) - BURST);
    }
}
