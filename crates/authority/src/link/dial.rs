//! The sending end of a lane.
//!
//! TCP doubles its wait after each loss, so a connection that lived through a partition may stay
//! silent for as long again after the heal. When acknowledgements stop, the dialler therefore races
//! fresh connections against the old one. On a link that is only slow the old one wins, because
//! its data is ahead of the new handshakes in the same queue.
//!
//! Only TCP's handshake, which costs a packet, is repeated quickly. TLS handshakes go one at a time
//! and ever more slowly, or they would keep an overloaded host or link overloaded. One that a proxy
//! [holds](super::held) is the exception.

use std::{
    convert::Infallible,
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lanternway_net::{Backoff, Endpoint, Stream, Transport};
use lanternway_protocol::{Input, Lane};
use rustls::{
    AlertDescription, CertificateError,
    Error::{AlertReceived, InvalidCertificate},
    pki_types::ServerName,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _, BufWriter},
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};
use tracing::{info, warn};

use super::{
    credential::{Credential, Refusal},
    frame::{FRAME_HEADER_BYTES, KEEPALIVE_INTERVAL, LANES, OUTRANKED},
    held::connect_once_answered,
    shared::{Channel, Shared},
    tls::agreed_version,
};
use crate::inbox::Source;

/// How long data may go unacknowledged before other connections are tried.
const PATIENCE: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));

/// How much longer on a thin link. That drops packets whenever it is full, and this lets TCP repeat one three times.
const THIN_PATIENCE: Duration = Duration::from_secs(7);

const DIAL_INTERVAL: Duration = Duration::from_millis(250);

/// Most attempts to connect are given up early, to bound the open sockets. A few wait for a
/// congested link.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const LONG_DIAL_TIMEOUT: Duration = Duration::from_secs(15);
const DIALS_PER_LONG_DIAL: u64 = 16;

/// The time that a TLS handshake has to itself. It doubles with each that is left unfinished.
const HANDSHAKE_TIME: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));

/// How long we go on reading after a write has failed.
const LAST_WORDS_TIME: Duration = Duration::from_millis(50);

/// How long a host waits before it asks again whether a newer one is still there.
const OUTRANKED_WAIT: Duration = Duration::from_secs(1);

/// A peer that is down is named in the log at most this often.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

type Connection = tokio_rustls::client::TlsStream<Box<dyn Stream>>;

/// Keeps a connection to the peer, and sends the channel's messages on it.
pub(super) async fn maintain(
    channel: Arc<Channel>,
    (transport, addresses): (impl Transport, Vec<Endpoint>),
    shared: Arc<Shared>,
) {
    let mut dialler = Dialler {
        channel: &channel,
        transport: &transport,
        addresses,
        failed_at: None,
        shared: &shared,
        next_dial: Instant::now(),
        unfinished: None,
        next_complaint: Instant::now() + DIAL_TIMEOUT,
        complained: false,
    };
    // The task that dialled the peer's last address was stopped with its link up.
    channel.traffic.up.store(false, Relaxed);
    let mut patience = PATIENCE;
    let mut connection = dialler.dial().await;
    loop {
        let progress = watch::Sender::new(Progress::default());
        let outcome = tokio::select! {
            error = send_on(connection, &channel, &shared, &progress) => Err(error),
            replacement = dialler.replace_when_stalled(progress.subscribe(), patience.current()) => Ok(replacement),
        };
        channel.traffic.up.store(false, Relaxed);
        // A message starts again on each connection, so replacing them too eagerly could keep a
        // long one from ever crossing a slow link.
        if progress.borrow().delivered || outcome.is_err() {
            patience.reset();
        } else {
            patience.fail();
        }
        connection = match outcome {
            Ok(replacement) => replacement,
            Err(error) => {
                dialler.complain(&error);
                dialler.unfinished = None;
                if channel.calls_us_outranked.load(Relaxed) {
                    sleep(OUTRANKED_WAIT).await;
                }
                dialler.dial().await
            }
        };
    }
}

#[derive(Default)]
struct Progress {
    /// When data was last acknowledged or first sent, while any is unacknowledged.
    waiting_since: Option<Instant>,
    /// Whether this connection has delivered a whole message.
    delivered: bool,
}

struct Dialler<'a> {
    channel: &'a Channel,
    transport: &'a dyn Transport,
    addresses: Vec<Endpoint>,
    /// Where a handshake has just failed.
    failed_at: Option<Endpoint>,
    shared: &'a Shared,
    next_dial: Instant,
    /// When the last handshake's time ends and how long that was, if it came to no result.
    unfinished: Option<(Instant, Backoff)>,
    next_complaint: Instant,
    complained: bool,
}

impl Dialler<'_> {
    async fn replace_when_stalled(
        &mut self,
        mut progress: watch::Receiver<Progress>,
        patience: Duration,
    ) -> Connection {
        loop {
            let (waiting_since, delivered) = {
                let progress = progress.borrow_and_update();
                (progress.waiting_since, progress.delivered)
            };
            self.channel.traffic.up.store(true, Relaxed);
            if delivered && std::mem::take(&mut self.complained) {
                info!(peer = %self.channel.name(), "the link is up again");
            }
            let stalled = async {
                let Some(since) = waiting_since else {
                    return std::future::pending().await;
                };
                let due = since
                    + if delivered {
                        PATIENCE.current()
                    } else {
                        patience
                    };
                sleep_until(due).await;
                if self.shared.stays_thin(self.channel.peer) {
                    sleep_until(due + THIN_PATIENCE).await;
                }
                // On full links a silence is most likely a queue, which handshakes would make longer.
                while Instant::now() < due + self.shared.proven_wait() {
                    sleep(DIAL_INTERVAL).await;
                }
                self.channel.traffic.up.store(false, Relaxed);
                self.dial().await
            };
            tokio::select! {
                biased;
                _ = progress.changed() => {}
                connection = stalled => return connection,
            }
        }
    }

    async fn dial(&mut self) -> Connection {
        loop {
            if let Some((ends, _)) = self.unfinished {
                sleep_until(ends).await;
            }
            // Another program may answer at an address that the peer has left, and if that is the nearer it
            // would win every race. So after a failed handshake the other addresses have a head start.
            let held_back = self.failed_at.take().filter(|_| self.addresses.len() > 1);
            let head_start = held_back.as_ref().map_or(Duration::ZERO, |_| DIAL_TIMEOUT);
            let (address, socket) = self.reach(held_back, Instant::now() + head_start).await;
            let now = Instant::now();
            let earlier = self.unfinished;
            let allowed = match earlier {
                // The head start is our own delay, and no sign that the trouble is over.
                Some((ended, mut allowed)) if now < ended + head_start + allowed.current() => {
                    allowed.fail();
                    allowed
                }
                _ => HANDSHAKE_TIME,
            };
            let time = allowed.current();
            // It stays set if the old connection recovers, and this future is dropped.
            self.unfinished = Some((now + time, allowed));
            match timeout(time, self.shake_hands(&address, socket)).await {
                Ok(Ok(connection)) => {
                    self.unfinished = None;
                    return connection;
                }
                Ok(Err(error)) => {
                    // A refusal at one address says nothing of how slow another is.
                    self.unfinished = earlier;
                    self.complain(&error);
                }
                Err(elapsed) => self.complain(&elapsed.into()),
            }
            self.failed_at = Some(address);
        }
    }

    /// A handshake that is taking long gets one rival, if the address turns out to answer new connections.
    async fn shake_hands(
        &self,
        address: &Endpoint,
        socket: Box<dyn Stream>,
    ) -> io::Result<Connection> {
        let rival = async {
            sleep(HANDSHAKE_TIME.current()).await;
            let socket = connect_once_answered(self.transport, address).await?;
            authenticate(socket, self.channel, self.shared).await
        };
        tokio::select! {
            outcome = authenticate(socket, self.channel, self.shared) => outcome,
            Ok(connection) = rival => Ok(connection),
        }
    }

    /// Starts TCP connections at a steady rate, without waiting for earlier ones, until one opens.
    /// It leaves out the address `held_back` until the time `head_start`.
    async fn reach(
        &mut self,
        held_back: Option<Endpoint>,
        head_start: Instant,
    ) -> (Endpoint, Box<dyn Stream>) {
        let (transport, mut attempts) = (self.transport, FuturesUnordered::new());
        let mut started = 0;
        loop {
            tokio::select! {
                () = sleep_until(self.next_dial) => {
                    let long = started % DIALS_PER_LONG_DIAL == 0;
                    let limit = if long { LONG_DIAL_TIMEOUT } else { DIAL_TIMEOUT };
                    if let Some(address) = self.addresses.first().cloned() {
                        self.addresses.rotate_left(1);
                        if held_back.as_ref() != Some(&address) || Instant::now() >= head_start {
                            attempts.push(timeout(limit, async move {
                                let socket = transport.connect(&address).await?;
                                Ok((address, socket))
                            }));
                            started += 1;
                        }
                    }
                    self.next_dial = Instant::now() + DIAL_INTERVAL;
                }
                Some(outcome) = attempts.next() => match outcome.map_err(io::Error::from).flatten() {
                    Ok(reached) => return reached,
                    Err(error) => self.complain(&error),
                },
            }
        }
    }

    fn complain(&mut self, error: &io::Error) {
        if self.channel.lane == Lane::Round && Instant::now() >= self.next_complaint {
            self.next_complaint = Instant::now() + COMPLAINT_INTERVAL;
            self.complained = true;
            let addresses: Vec<_> = self.addresses.iter().map(Endpoint::to_string).collect();
            warn!(peer = %self.channel.name(), "no link to {}: {}", addresses.join(" or "), explain(error));
        }
    }
}

async fn authenticate(
    socket: Box<dyn Stream>,
    channel: &Channel,
    shared: &Shared,
) -> io::Result<Connection> {
    // Keys name the peers. An address in place of a host name keeps the name out of the handshake.
    let no_name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
    let connection = shared.connector.connect(no_name, socket).await?;
    match Credential::of_peer(connection.get_ref().1).identity {
        identity if identity == channel.peer => Ok(connection),
        other => Err(io::Error::other(format!("authority {other} answers there"))),
    }
}

fn tls_cause(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

/// The cause in an operator's words, where TLS has its own.
pub(super) fn explain(error: &io::Error) -> String {
    match tls_cause(error) {
        Some(AlertReceived(AlertDescription::NoApplicationProtocol) | rustls::Error::NoApplicationProtocol) => {
            "it shares no version of the peer protocol with this release. If it runs release 0.5.1 or earlier, \
             its operator must upgrade it, which keeps its data; if it runs a later one, upgrade this authority".into()
        }
        Some(AlertReceived(AlertDescription::CertificateRevoked)) => {
            "it says that this authority's signing key is revoked".into()
        }
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            "it says that this authority's signing key has expired".into()
        }
        Some(InvalidCertificate(CertificateError::Revoked)) => "its signing key is revoked".into(),
        Some(InvalidCertificate(CertificateError::Expired)) => Refusal::Expired.to_string(),
        _ => error.to_string(),
    }
}

/// Sends until the connection fails.
async fn send_on(
    connection: Connection,
    channel: &Channel,
    shared: &Shared,
    progress: &watch::Sender<Progress>,
) -> io::Error {
    let credential = Credential::of_peer(connection.get_ref().1);
    let Some(version) = agreed_version(connection.get_ref().1) else {
        return io::Error::other("it names no version of the peer protocol");
    };
    channel.outbox().restart(shared.now(), version);
    channel.traffic.connections.fetch_add(1, Relaxed);
    if channel.lane == Lane::Round {
        let connected = Input::Connected(channel.peer);
        let source = Source::Peer(channel.peer, channel.lane);
        shared.inbox.push(source, vec![connected], None);
    }
    let (reader, writer) = tokio::io::split(connection);
    let mut reading = pin!(read_acknowledgements(reader, channel, shared, progress));
    let error = tokio::select! {
        Err(error) = write_frames(writer, channel, shared, progress) => {
            // A peer that refuses our key says why and hangs up, and a write may be the first to notice.
            let said = timeout(LAST_WORDS_TIME, reading).await.ok().and_then(Result::err);
            said.filter(|said| tls_cause(said).is_some()).unwrap_or(error)
        }
        Err(error) = &mut reading => error,
        error = shared.disowned(credential) => error,
    };
    // The peer has proved its key, so this is its own word.
    if tls_cause(&error) == Some(&AlertReceived(AlertDescription::CertificateRevoked)) {
        channel.calls_us_revoked.store(true, Relaxed);
    }
    error
}

async fn write_frames(
    writer: impl AsyncWrite,
    channel: &Channel,
    shared: &Shared,
    progress: &watch::Sender<Progress>,
) -> io::Result<Infallible> {
    let mut writer = pin!(BufWriter::with_capacity(4096, writer));
    let lane = LANES.iter().position(|lane| *lane == channel.lane);
    writer
        .write_u8(lane.expect("every lane is listed") as u8)
        .await?;
    let number = *shared.number.lock().expect("no holder panics");
    writer.write_u128(number).await?;
    loop {
        let urgent_bytes = shared.urgent_bytes(channel.peer);
        if channel.lane == Lane::Bulk {
            let is_thin = shared.is_thin(channel.peer);
            channel.outbox().set_thin_link(is_thin);
        }
        let next = channel.outbox().start_next(shared.now(), urgent_bytes);
        let Some(message) = next else {
            writer.flush().await?;
            tokio::select! {
                () = channel.outbox_changed.notified() => {}
                () = sleep(KEEPALIVE_INTERVAL) => {
                    channel.outbox().push(Bytes::new(), shared.now());
                }
            }
            continue;
        };
        progress.send_if_modified(|progress| {
            let first = progress.waiting_since.is_none();
            progress.waiting_since.get_or_insert_with(Instant::now);
            first
        });
        writer.write_u32(message.len() as u32).await?;
        writer.write_all(&message).await?;
        let frame_bytes = (FRAME_HEADER_BYTES + message.len()) as u64;
        channel.traffic.sent_bytes.fetch_add(frame_bytes, Relaxed);
    }
}

async fn read_acknowledgements(
    reader: impl AsyncRead,
    channel: &Channel,
    shared: &Shared,
    progress: &watch::Sender<Progress>,
) -> io::Result<Infallible> {
    let mut reader = pin!(reader);
    loop {
        let stream_bytes = reader.read_u64().await?;
        channel.calls_us_revoked.store(false, Relaxed);
        (channel.calls_us_outranked).store(stream_bytes == OUTRANKED, Relaxed);
        if stream_bytes == OUTRANKED {
            return Err(io::Error::other(
                "it is linked to a newer host of this seat",
            ));
        }
        {
            let mut outbox = channel.outbox();
            let delivered = outbox.acknowledge(stream_bytes, shared.now(), shared.repeat_pause);
            progress.send_modify(|progress| {
                progress.delivered |= delivered;
                progress.waiting_since = outbox.awaits_acknowledgement().then(Instant::now);
            });
        }
        channel.outbox_changed.notify_one();
        for lane in [Lane::Uploads, Lane::Bulk] {
            if channel.lane == Lane::Round
                && let Some(other) = shared.channel(channel.peer, lane)
                && other.outbox().backlog_bytes() > 0
            {
                other.outbox_changed.notify_one();
            }
        }
        // A flood of acknowledgements must not keep the thread from other peers.
        tokio::task::yield_now().await;
    }
}
