//! A client's slow line where no [`link`](crate::link) shapes it: on separate hosts, whose network is the real one.
//!
//! The client's sockets hold back what has arrived. Only the line's `downlink` counts, with the usual queue. A stream's
//! queue is its socket's buffer, so it loses no packet.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::TryStreamExt as _;
use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::{Datagrams, Moving, Stream};
use tokio::time::{Instant, sleep_until};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::link::{DATAGRAM_HEADER_BYTES, Queue, SEGMENT_HEADER_BYTES, TICK};

const SEGMENT_BYTES: usize = 1448;
/// A stream reads on this long before the line is free, so that late timers don't leave it idle.
const READ_AHEAD: Duration = TICK.saturating_mul(3);

/// All of one client's sockets share it.
pub(crate) struct OwnLine {
    kb_per_second: u32,
    epoch: Instant,
    queue: Queue,
}

struct Slowed {
    socket: Box<dyn Datagrams>,
    line: Arc<OwnLine>,
    /// Each with the time at which it has passed the line.
    held: Mutex<VecDeque<(Instant, Vec<u8>)>>,
}

/// The socket of a client whose path loses every datagram.
pub(crate) struct Blocked;

impl OwnLine {
    pub fn new(kb_per_second: u32) -> Arc<Self> {
        Arc::new(Self {
            kb_per_second,
            epoch: Instant::now(),
            queue: Queue::default(),
        })
    }

    pub fn datagrams(self: Arc<Self>, socket: Box<dyn Datagrams>) -> Box<dyn Datagrams> {
        Box::new(Slowed {
            socket,
            line: self,
            held: Mutex::default(),
        })
    }

    pub fn stream(self: Arc<Self>, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        let (reader, writer) = tokio::io::split(stream);
        let passed = ReaderStream::with_capacity(reader, SEGMENT_BYTES).and_then(move |segment| {
            let line = self.clone();
            async move {
                let wire_bytes = segment.len() as u64 + SEGMENT_HEADER_BYTES;
                let due = loop {
                    match line.admit(wire_bytes) {
                        Some(due) => break due,
                        None => tokio::time::sleep(READ_AHEAD).await,
                    }
                };
                if due > Instant::now() + READ_AHEAD {
                    sleep_until(due - READ_AHEAD).await;
                }
                io::Result::Ok(segment)
            }
        });
        Box::new(tokio::io::join(StreamReader::new(Box::pin(passed)), writer))
    }

    fn admit(&self, wire_bytes: u64) -> Option<Instant> {
        let passed = (self.queue).admit(wire_bytes, self.kb_per_second, self.epoch.elapsed())?;
        Some(self.epoch + passed)
    }
}

impl Slowed {
    fn held(&self) -> MutexGuard<'_, VecDeque<(Instant, Vec<u8>)>> {
        self.held.lock().expect("no holder panics")
    }
}

impl Datagrams for Slowed {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        self.socket.send(datagram)
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let mut arriving = [0; DATAGRAM_BYTES];
            loop {
                let next = self.held().front().map(|(due, _)| *due);
                let length = tokio::select! {
                    biased;
                    length = self.socket.recv(&mut arriving) => length?,
                    () = sleep_until(next.unwrap_or_else(Instant::now)), if next.is_some() => break,
                };
                let due = self.line.admit((length + DATAGRAM_HEADER_BYTES) as u64);
                (self.held()).extend(due.map(|due| (due, arriving[..length].to_vec())));
            }
            let (_, datagram) = self.held().pop_front().expect("it has one reader");
            io::Write::write(&mut &mut *buffer, &datagram)
        })
    }
}

impl Datagrams for Blocked {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(async { Ok(datagram.len()) })
    }

    fn recv<'a>(&'a self, _: &'a mut [u8]) -> Moving<'a> {
        Box::pin(std::future::pending())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    use tokio::time::timeout;

    use super::*;

    /// So many datagrams are waiting, each of 1,000 bytes on the wire.
    struct Burst(Mutex<usize>);

    impl Datagrams for Burst {
        fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
            Blocked.send(datagram)
        }

        fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
            let mut left = self.0.lock().unwrap();
            let Some(fewer) = left.checked_sub(1) else {
                return Blocked.recv(buffer);
            };
            *left = fewer;
            Box::pin(async { Ok(1000 - DATAGRAM_HEADER_BYTES) })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn datagrams_come_at_the_lines_speed_and_those_beyond_its_queue_are_lost() {
        let (began, line) = (Instant::now(), OwnLine::new(100));
        let (socket, mut times_ms) = (line.datagrams(Box::new(Burst(100.into()))), Vec::new());
        while (timeout(Duration::from_secs(1), socket.recv(&mut [0; 1000])).await).is_ok() {
            times_ms.push(began.elapsed().as_millis());
        }
        assert_eq!(times_ms, Vec::from_iter((1..=65).map(|count| 10 * count)));
    }

    #[tokio::test(start_paused = true)]
    async fn streams_share_the_line_and_lose_nothing() {
        let (began, line) = (Instant::now(), OwnLine::new(1514));
        let download = async || {
            let sent = Vec::from_iter((0..500 * SEGMENT_BYTES).map(|it| it as u8));
            let (near, mut far) = tokio::io::duplex(sent.len());
            far.write_all(&sent).await.unwrap();
            drop(far);
            let (mut stream, mut read) = (line.clone().stream(Box::new(near)), Vec::new());
            stream.read_to_end(&mut read).await.unwrap();
            assert!(read == sent);
        };
        tokio::join!(download(), download());
        let took = began.elapsed();
        assert!((990..1050).contains(&took.as_millis()), "{took:?}");
    }
}
