//! The receiving end of a lane.

use std::{
    convert::Infallible,
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lanternway_net::accept::{self, Room};
use lanternway_protocol::Input;
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;
use tracing::debug;

use super::{
    credential::Credential,
    dial::explain,
    frame::{
        ACKNOWLEDGEMENT_BYTES, ACKNOWLEDGEMENT_INTERVAL, FRAME_HEADER_BYTES, KEEPALIVE_INTERVAL,
        LANES, MESSAGE_OVERHEAD_BYTES, OUTRANKED,
    },
    shared::{Channel, INBOUND_BUDGET_BYTES, Inbound, Shared},
};
use crate::inbox::Source;

/// Connections that have not proved a key yet. One more closes the oldest from the busiest address.
const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

type Connection = tokio_rustls::server::TlsStream<TcpStream>;

pub(super) async fn listen(listener: TcpListener, shared: Arc<Shared>) {
    let room = Room {
        max_connections: MAX_HANDSHAKES,
        patience: HANDSHAKE_TIMEOUT,
    };
    let serve = |socket, from, _| {
        let admitted = admit(socket, shared.clone());
        async move {
            if let Err(error) = admitted.await {
                debug!(%from, "refused a peer connection: {}", explain(&error));
            }
        }
    };
    let run = || async { match accept::run(room, || listener.accept(), serve, |_| {}).await {} };
    lanternway_server::restarted("the peers' port", run).await;
}

/// A dialler may finish several handshakes, but names a lane only on the connection that it keeps.
async fn admit(socket: TcpStream, shared: Arc<Shared>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut connection = shared.acceptor.accept(socket).await?;
    let credential = Credential::of_peer(connection.get_ref().1);
    let lane = LANES.get(usize::from(connection.read_u8().await?));
    let channel = lane.and_then(|lane| shared.channel(credential.identity, *lane));
    let channel = channel.ok_or_else(|| io::Error::other("it names an unknown lane"))?;
    let number = connection.read_u128().await?;

    // A new connection replaces the old one. So a revoked key must be refused here, or its thief could keep
    // dialling to cut off the owner, who could then never deliver the revocation.
    let key = credential.certificate;
    if key.serial < channel.revoked_below.fetch_max(key.revokes(), Relaxed) {
        return Err(io::Error::other("its owner has revoked its signing key"));
    }

    let (replaced, heard) = (CancellationToken::new(), watch::Sender::new(Instant::now()));
    let inbound = Inbound {
        number,
        serial: key.serial,
        heard: heard.subscribe(),
        _open: replaced.clone().drop_guard(),
    };
    if !take_lane(&channel, inbound) {
        connection.write_u64(OUTRANKED).await?;
        connection.shutdown().await?;
        // Closing with its frames unread would reset the connection, perhaps before it has read that.
        tokio::io::copy(&mut connection, &mut tokio::io::sink()).await?;
        return Err(io::Error::other("a newer host of its seat is linked"));
    }
    tokio::spawn(async move {
        let error = tokio::select! {
            Err(error) = receive(connection, &channel, &shared, &heard) => error,
            error = shared.disowned(credential) => error,
            () = replaced.cancelled() => return,
        };
        debug!(peer = %channel.name(), lane = ?channel.lane, "its connection ended: {error}");
    });
    Ok(())
}

/// Returns false if a newer host of the same seat keeps the lane.
fn take_lane(channel: &Channel, new: Inbound) -> bool {
    let mut inbound = channel.inbound.lock().expect("no holder panics");
    // A host that dies may close nothing, and a thief may claim any number.
    let is_kept = inbound.as_ref().is_some_and(|old| {
        old.number > new.number
            && old.heard.has_changed().is_ok()
            && old.heard.borrow().elapsed() < 2 * KEEPALIVE_INTERVAL
            && old.serial >= channel.revoked_below.load(Relaxed)
    });
    if !is_kept {
        *inbound = Some(new);
    }
    !is_kept
}

async fn receive(
    connection: Connection,
    channel: &Channel,
    shared: &Shared,
    heard: &watch::Sender<Instant>,
) -> io::Result<Infallible> {
    let (reader, writer) = tokio::io::split(connection);
    let read_bytes = watch::Sender::new(0);
    tokio::select! {
        failed = read_frames(reader, channel, shared, &read_bytes, heard) => failed,
        failed = acknowledge(writer, channel, read_bytes.subscribe()) => failed,
    }
}

async fn read_frames(
    reader: impl AsyncRead,
    channel: &Channel,
    shared: &Shared,
    read_bytes: &watch::Sender<u64>,
    heard: &watch::Sender<Instant>,
) -> io::Result<Infallible> {
    let mut reader = pin!(reader);
    let count = |bytes: usize| {
        heard.send_replace(Instant::now());
        read_bytes.send_modify(|total| *total += bytes as u64);
        channel
            .traffic
            .received_bytes
            .fetch_add(bytes as u64, Relaxed);
    };
    loop {
        // TLS reads come from a buffer, so nothing else here would let other peers have a turn.
        tokio::task::coop::consume_budget().await;
        let length = reader.read_u32().await? as usize;
        let limit = channel.lane.max_bytes();
        if length > limit {
            return Err(io::Error::other(format!(
                "it announced a message of {length} bytes, above the limit of {limit}"
            )));
        }
        count(FRAME_HEADER_BYTES);
        if length == 0 {
            continue;
        }

        let cost = (length + MESSAGE_OVERHEAD_BYTES).min(INBOUND_BUDGET_BYTES) as u32;
        let mut room = pin!(channel.inbound_budget.clone().acquire_many_owned(cost));
        let room = loop {
            match timeout(ACKNOWLEDGEMENT_INTERVAL, &mut room).await {
                Ok(room) => break room.expect("the budget is never closed"),
                // Tells the peer that the link is alive, although we aren't reading.
                Err(_) => count(0),
            }
        };

        let mut message = Vec::with_capacity(length);
        let mut rest = (&mut reader).take(length as u64);
        while message.len() < length {
            match rest.read_buf(&mut message).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => count(bytes),
            }
        }
        let input = Input::Message {
            from: channel.peer,
            bytes: message.into(),
        };
        let source = Source::Peer(channel.peer, channel.lane);
        shared.inbox.push(source, vec![input], Some(room));
    }
}

async fn acknowledge(
    writer: impl AsyncWrite,
    channel: &Channel,
    mut read_bytes: watch::Receiver<u64>,
) -> io::Result<Infallible> {
    let mut writer = pin!(writer);
    let mut ahead = read_bytes.clone();
    loop {
        read_bytes.changed().await.map_err(io::Error::other)?;
        let total = *read_bytes.borrow_and_update();
        writer.write_u64(total).await?;
        writer.flush().await?;
        channel
            .traffic
            .sent_bytes
            .fetch_add(size_of::<u64>() as u64, Relaxed);
        let much_more = ahead.wait_for(|newer| *newer >= total + ACKNOWLEDGEMENT_BYTES);
        let _ = timeout(ACKNOWLEDGEMENT_INTERVAL, much_more).await;
    }
}
