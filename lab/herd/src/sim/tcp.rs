//! Linux's TCP in outline: the handshake, windows, repairs, timeouts, closes and resets.
//!
//! Both ends share one record, so segments carry only offsets, and no bytes. Paths keep packets
//! in order, so an acknowledgement settles every packet up to the one that it names, as selective
//! acknowledgements do.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::congestion::{Congestion, FIRST_SEGMENTS, Feedback, Mark};
use super::{Content, Event, Network, Packet};
use crate::link::TICK;

pub(super) const SEGMENT_BYTES: u64 = 1448;
/// Ethernet's, IPv4's and TCP's headers, with timestamps.
const HEADER_BYTES: u64 = 66;
/// The seconds between a client's tries at the handshake.
const HANDSHAKE_PAUSES_S: [u64; 11] = [1, 1, 1, 1, 1, 2, 4, 8, 16, 32, 64];
/// The least part of a timeout, and how long the handshake's last packet waits for a request.
const KERNEL_DELAY: Duration = Duration::from_millis(200);
/// After this many timeouts in a row the connection is given up.
const MAX_TIMEOUTS: u32 = 8;
/// A writer is held up while this much is unsent, as the server asks of the kernel.
const MAX_UNSENT_BYTES: u64 = 16 * 1024;
/// The receiver's window at first. It grows with what has been read.
const FIRST_WINDOW_BYTES: u64 = 64 * 1024;

const CLIENT: usize = 0;
const SERVER: usize = 1;

#[derive(Clone)]
pub(super) struct Connection(Arc<Mutex<[End; 2]>>);

pub(super) enum Segment {
    Open,
    Opened,
    Reset,
    Data {
        /// The packet's number, and its part of the stream. The close counts as one last byte.
        part: Option<(u64, Range<u64>)>,
        /// The newest packet that has come the other way.
        acknowledges: Option<u64>,
    },
}

/// One end, and the stream that it sends.
struct End {
    address: SocketAddrV4,
    /// When it last sent its part of the handshake.
    greeted: Duration,
    /// Known once the handshake is done.
    congestion: Option<Congestion>,
    round_trip: Duration,
    failure: Option<ErrorKind>,
    is_dropped: bool,
    wakers: [Option<Waker>; 2],
    is_to_flush: bool,
    timer: Option<Duration>,

    /// What has been written, from the offset `read` on.
    bytes: VecDeque<u8>,
    read: u64,
    is_closed: bool,
    next_offset: u64,
    next_number: u64,
    in_flight: VecDeque<Sent>,
    to_repeat: VecDeque<Range<u64>>,
    next_send: Duration,
    last_progress: Duration,
    timeouts: u32,
    /// The sender ran out of bytes, and packets up to this number say little about the path.
    idle_until: u64,

    /// What the other end has of this stream: all up to an offset, and pieces after a gap.
    received: u64,
    ahead: BTreeMap<u64, u64>,
    /// The other end's newest packet, and when an acknowledgement must leave.
    heard: Option<u64>,
    acknowledge_at: Option<Duration>,
}

struct Sent {
    number: u64,
    part: Range<u64>,
    time: Duration,
    mark: Mark,
    has_arrived: bool,
}

/// One end's socket.
pub(crate) struct Stream {
    network: Arc<Network>,
    connection: Connection,
    side: usize,
}

pub(super) async fn connect(
    network: &Arc<Network>,
    from: SocketAddrV4,
    to: SocketAddrV4,
) -> io::Result<Stream> {
    let connection = Connection(Arc::new(Mutex::new([from, to].map(End::new))));
    let stream = connection.stream(network, CLIENT);
    for pause in HANDSHAKE_PAUSES_S.map(Duration::from_secs) {
        connection.greet(network, &mut connection.ends(), CLIENT, network.now());
        let opened = poll_fn(|context| {
            let end = &mut connection.ends()[CLIENT];
            end.wakers[0] = Some(context.waker().clone());
            match (end.failure, &end.congestion) {
                (Some(_), _) => Poll::Ready(Err(ErrorKind::ConnectionRefused.into())),
                (_, Some(_)) => Poll::Ready(Ok(())),
                _ => Poll::Pending,
            }
        });
        if let Ok(opened) = tokio::time::timeout(pause, opened).await {
            return opened.map(|()| stream);
        }
    }
    Err(ErrorKind::TimedOut.into())
}

impl Connection {
    pub fn handle_segment(
        &self,
        network: &Arc<Network>,
        side: usize,
        segment: Segment,
        now: Duration,
    ) {
        let mut ends = self.ends();
        let (end, is_open) = (&mut ends[side], |end: &End| end.congestion.is_some());
        let is_new = side == SERVER && !is_open(end);
        let port = is_new.then(|| network.port(end.address)).flatten();
        let is_gone = end.failure.is_some() || is_new && port.is_none();
        match segment {
            Segment::Reset => end.fail(ErrorKind::ConnectionReset),
            _ if is_gone => self.send(network, &ends, side, Segment::Reset, now),
            Segment::Open => self.greet(network, &mut ends, side, now),
            Segment::Opened if is_open(end) => {}
            Segment::Opened => {
                end.open(now);
                end.acknowledge_at = Some(now + KERNEL_DELAY);
                self.flush_soon(network, end, side);
            }
            Segment::Data { part, acknowledges } => {
                if is_new {
                    end.open(now);
                }
                acknowledges.inspect(|number| end.handle_acknowledgement(*number, now));
                if let Some((number, part)) = part {
                    (end.heard, end.acknowledge_at) = (Some(number), Some(now));
                    end.wake(0);
                    let (is_dropped, other) = (end.is_dropped, &mut ends[1 - side]);
                    other.handle_arrival(number, part);
                    if is_dropped && other.unread() > 0 {
                        return self.reset(network, &mut ends, side, now);
                    }
                }
                self.flush_soon(network, &mut ends[side], side);
                let from = ends[CLIENT].address;
                drop(ends);
                port.inspect(|port| port.handle_connection(from, self.stream(network, SERVER)));
            }
        }
    }

    pub fn handle_timer(&self, network: &Network, side: usize, now: Duration) {
        let end = &mut self.ends()[side];
        if end.timer.take_if(|due| *due <= now).is_some() {
            self.flush_soon(network, end, side);
        }
    }

    /// Sends all that may leave in the tick that begins at `now`, and sets the timer.
    pub fn flush(&self, network: &Network, side: usize, now: Duration) {
        let mut ends = self.ends();
        let end = &mut ends[side];
        end.is_to_flush = false;
        let is_probe = end.timeout().is_some_and(|due| due <= now) && end.handle_timeout(now);
        if end.failure.is_some() {
            return;
        }
        let mut parts: Vec<_> = end.next_part(is_probe, now).map(Some).into_iter().collect();
        parts.extend(std::iter::from_fn(|| end.next_part(false, now)).map(Some));
        if parts.is_empty() && end.acknowledge_at.is_some_and(|due| due <= now) {
            parts.push(None);
        }
        if !parts.is_empty() {
            end.acknowledge_at = None;
        }
        if end.unsent() < MAX_UNSENT_BYTES / 2 {
            end.wake(1);
        }
        let paced = Some(end.next_send).filter(|due| *due >= now + TICK && end.has_more());
        let due = [paced, end.timeout(), end.acknowledge_at];
        if let Some(due) = due.into_iter().flatten().min()
            && end.timer.is_none_or(|timer| due < timer)
        {
            // A part may leave as soon as the tick that it is due in has begun.
            let due = if Some(due) == paced { due - TICK } else { due };
            end.timer = Some(due.max(now + TICK));
            network.schedule(due.max(now + TICK), Event::Timer(self.clone(), side));
        }
        let acknowledges = end.heard;
        for part in parts {
            let segment = Segment::Data { part, acknowledges };
            self.send(network, &ends, side, segment, now);
        }
    }

    fn flush_soon(&self, network: &Network, end: &mut End, side: usize) {
        if !std::mem::replace(&mut end.is_to_flush, true) {
            network.state().to_flush.push((self.clone(), side));
        }
    }

    fn greet(&self, network: &Network, ends: &mut [End; 2], side: usize, now: Duration) {
        ends[side].greeted = now;
        let segment = match side {
            CLIENT => Segment::Open,
            _ => Segment::Opened,
        };
        self.send(network, ends, side, segment, now);
    }

    fn reset(&self, network: &Network, ends: &mut [End; 2], side: usize, now: Duration) {
        ends[side].fail(ErrorKind::ConnectionAborted);
        self.send(network, ends, side, Segment::Reset, now);
    }

    fn send(&self, network: &Network, ends: &[End; 2], side: usize, what: Segment, now: Duration) {
        let (from, to) = (ends[side].address, ends[1 - side].address);
        let content = Content::Segment(self.clone(), 1 - side, what);
        network.send(Packet { from, to, content }, now);
    }

    fn stream(&self, network: &Arc<Network>, side: usize) -> Stream {
        Stream {
            network: network.clone(),
            connection: self.clone(),
            side,
        }
    }

    fn ends(&self) -> MutexGuard<'_, [End; 2]> {
        self.0.lock().expect("no holder panics")
    }
}

impl Segment {
    pub fn wire_bytes(&self) -> u64 {
        match self {
            Self::Data {
                part: Some((_, part)),
                ..
            } => HEADER_BYTES + part.end - part.start,
            _ => HEADER_BYTES,
        }
    }
}

impl End {
    fn new(address: SocketAddrV4) -> Self {
        Self {
            address,
            greeted: Duration::ZERO,
            congestion: None,
            round_trip: Duration::ZERO,
            failure: None,
            is_dropped: false,
            wakers: [None, None],
            is_to_flush: false,
            timer: None,
            bytes: VecDeque::new(),
            read: 0,
            is_closed: false,
            next_offset: 0,
            next_number: 0,
            in_flight: VecDeque::new(),
            to_repeat: VecDeque::new(),
            next_send: Duration::ZERO,
            last_progress: Duration::ZERO,
            timeouts: 0,
            idle_until: 0,
            received: 0,
            ahead: BTreeMap::new(),
            heard: None,
            acknowledge_at: None,
        }
    }

    fn open(&mut self, now: Duration) {
        self.round_trip = (now - self.greeted).max(TICK);
        self.congestion = Some(Congestion::new(self.round_trip));
        self.wake(0);
    }

    fn fail(&mut self, kind: ErrorKind) {
        self.failure = Some(kind);
        self.wake(0);
        self.wake(1);
    }

    /// Wakes the reader, which is 0, or the writer.
    fn wake(&mut self, who: usize) {
        self.wakers[who].take().into_iter().for_each(Waker::wake);
    }

    fn written(&self) -> u64 {
        self.read + self.bytes.len() as u64
    }

    fn unsent(&self) -> u64 {
        self.written().saturating_sub(self.next_offset)
    }

    fn unread(&self) -> u64 {
        self.received.min(self.written()) - self.read
    }

    fn has_more(&self) -> bool {
        !self.to_repeat.is_empty() || self.next_offset < self.written() + u64::from(self.is_closed)
    }

    /// The next packet, if the windows and the pace allow it. A probe needn't ask them.
    fn next_part(&mut self, is_probe: bool, now: Duration) -> Option<(u64, Range<u64>)> {
        let (window, gap) = (self.congestion.as_ref()).map(|it| (it.window(), it.gap()))?;
        if !is_probe && (self.in_flight.len() >= window || self.next_send >= now + TICK) {
            return None;
        }
        let part = self.to_repeat.pop_front().or_else(|| self.new_part())?;
        let number = self.next_number;
        self.next_number += 1;
        if number >= FIRST_SEGMENTS as u64 {
            self.next_send = self.next_send.max(now) + gap;
        }
        self.last_progress = now;
        let (in_flight, was_idle) = (self.in_flight.len(), number < self.idle_until);
        self.in_flight.push_back(Sent {
            number,
            part: part.clone(),
            time: now,
            mark: self.congestion.as_mut()?.mark(in_flight, was_idle, now),
            has_arrived: false,
        });
        Some((number, part))
    }

    fn new_part(&mut self) -> Option<Range<u64>> {
        let (start, written) = (self.next_offset, self.written());
        let room = self.read + FIRST_WINDOW_BYTES + self.read;
        let mut end = written.min(start + SEGMENT_BYTES).min(room);
        end += u64::from(end == written && self.is_closed);
        if end <= start {
            self.idle_until = self.next_number + self.in_flight.len() as u64;
            return None;
        }
        self.next_offset = end;
        Some(start..end)
    }

    fn handle_arrival(&mut self, number: u64, part: Range<u64>) {
        if let Ok(index) = (self.in_flight).binary_search_by_key(&number, |sent| sent.number) {
            self.in_flight[index].has_arrived = true;
        }
        if part.start > self.received {
            self.ahead.insert(part.start, part.end);
            return;
        }
        self.received = self.received.max(part.end);
        while let Some(next) = (self.ahead.first_entry()).filter(|it| *it.key() <= self.received) {
            self.received = self.received.max(next.remove());
        }
    }

    fn handle_acknowledgement(&mut self, number: u64, now: Duration) {
        let (mut arrived, mut lost, mut newest) = (0, 0, None);
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.number <= number) {
            if sent.has_arrived {
                (arrived, newest) = (arrived + 1, Some(sent));
            } else {
                lost += 1;
                self.to_repeat.push_back(sent.part);
            }
        }
        let (Some(newest), Some(congestion)) = (newest, &mut self.congestion) else {
            return;
        };
        let round_trip = (now - newest.time).max(TICK);
        self.round_trip = (self.round_trip * 7 + round_trip) / 8;
        (self.timeouts, self.last_progress) = (0, now);
        let feedback = Feedback {
            arrived,
            lost,
            in_flight: self.in_flight.len(),
            number: newest.number,
            mark: newest.mark,
            round_trip,
            next_number: self.next_number,
        };
        congestion.handle_feedback(&feedback, now);
    }

    fn timeout(&self) -> Option<Duration> {
        // The variance that Linux adds starts at two round trips, and fades over some packets.
        let variance = (self.round_trip * 2).mul_f64(0.9_f64.powi(self.next_number.min(99) as i32));
        let timeout = self.round_trip + variance.max(KERNEL_DELAY);
        let wait = match (self.timeouts, self.in_flight.len()) {
            (_, 0) => return None,
            (0, 1) => timeout.min(self.round_trip * 2 + KERNEL_DELAY),
            (0, _) => timeout.min(self.round_trip * 2 + TICK * 2),
            (timeouts, _) => timeout * (1 << (timeouts - 1)),
        };
        Some(self.last_progress + wait)
    }

    /// The first timeout probes with the last packet. Later ones start again from the first.
    /// Returns whether a packet is to leave.
    fn handle_timeout(&mut self, now: Duration) -> bool {
        (self.timeouts, self.last_progress) = (self.timeouts + 1, now);
        let probe = match self.timeouts {
            1 => self.in_flight.back(),
            _ => self.in_flight.front(),
        };
        if let Some(probe) = probe {
            self.to_repeat.push_front(probe.part.clone());
        }
        if let Some(congestion) = self.congestion.as_mut().filter(|_| self.timeouts > 1) {
            congestion.handle_timeout(self.next_number);
        }
        if self.timeouts > MAX_TIMEOUTS {
            self.fail(ErrorKind::TimedOut);
        }
        self.failure.is_none()
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut ends = self.connection.ends();
        // Also at the end of the input, which a reset may follow.
        ends[self.side].wakers[0] = Some(context.waker().clone());
        let (failure, other) = (ends[self.side].failure, &mut ends[1 - self.side]);
        let length = (other.unread() as usize).min(buffer.remaining());
        if length == 0 {
            return match failure {
                Some(kind) => Poll::Ready(Err(kind.into())),
                None if other.received > other.written() => Poll::Ready(Ok(())),
                None => Poll::Pending,
            };
        }
        let (first, second) = other.bytes.as_slices();
        let first = &first[..length.min(first.len())];
        buffer.put_slice(first);
        buffer.put_slice(&second[..length - first.len()]);
        other.bytes.drain(..length);
        other.read += length as u64;
        if other.unsent() > 0 {
            (self.connection).flush_soon(&self.network, other, 1 - self.side);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let end = &mut self.connection.ends()[self.side];
        if end.failure.is_some() || end.is_closed {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if end.unsent() >= MAX_UNSENT_BYTES {
            end.wakers[1] = Some(context.waker().clone());
            return Poll::Pending;
        }
        // The kernel checks its limit only between whole bursts, so it takes more than that.
        let (before, room) = (end.bytes.len(), 2 * MAX_UNSENT_BYTES - end.unsent());
        for slice in slices {
            let left = before + room as usize - end.bytes.len();
            end.bytes.extend(&slice[..left.min(slice.len())]);
        }
        self.connection.flush_soon(&self.network, end, self.side);
        Poll::Ready(Ok(end.bytes.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let end = &mut self.connection.ends()[self.side];
        end.is_closed = true;
        self.connection.flush_soon(&self.network, end, self.side);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (network, side) = (&self.network, self.side);
        let mut ends = self.connection.ends();
        let (has_unread, end) = (ends[1 - side].unread() > 0, &mut ends[side]);
        (end.is_dropped, end.is_closed, end.wakers) = (true, true, [None, None]);
        if end.congestion.is_none() {
            end.fail(ErrorKind::ConnectionAborted);
        } else if has_unread {
            (self.connection).reset(network, &mut ends, side, network.now());
        } else {
            self.connection.flush_soon(network, end, side);
        }
    }
}
