//! Questions and probes by datagram. Each link has a socket of its own, so no port ties two together.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, Progress};
use lanternway_net::http::HttpError;
use lanternway_net::pull::FirstFlight;
use lanternway_net::seal::{self, AnswerKind, Ask, SealError};
use lanternway_net::{Datagrams, Transport, race};
use tokio::time::{Instant, timeout_at};

use super::Outbox;
use super::pull::{self, Outgoing};
use crate::machine::{Answer, Event};
use crate::{Offence, Policy, Server};

/// A server's queue may put this long between two parts of a reply.
const PAUSE_BETWEEN_PARTS: Duration = Duration::from_millis(40);
/// How often the gaps in one reply are asked for again.
const MAX_REPEATS: usize = 2;

/// Sends `parts` parts of a question. If only the start of a delta comes, the link stays open for pulls.
pub(super) async fn exchange(
    transport: &dyn Transport,
    server: &Server,
    (ask, parts): (Ask, u8),
    outgoing: Outgoing,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let key = server.key.ok_or(SealError::WeakKey)?;
    let mut exchange = Exchange::new(transport.agree(&key)?.seal(&ask));
    let socket = open(transport, server).await?;
    let (answer, body, flight) = ask_in_parts(&mut exchange, parts, &*socket, outbox).await?;
    let wire_bytes = body.len();
    let body = match &answer.kind {
        AnswerKind::Blocks(blocks) => {
            let Some(delta) = blocks.whole(&body).filter(|_| super::is_for_all(&ask)) else {
                pull::continue_delta(exchange.question(), blocks, flight, outbox);
                let (offset, bytes) = (blocks.range.start.into(), body);
                outbox.tell_sealed(answer);
                if !bytes.is_empty() {
                    outbox.tell(Event::Chunk { offset, bytes });
                }
                return pull::run(&*socket, outgoing, outbox).await;
            };
            outbox.tell_sealed(super::as_body(&answer));
            delta
        }
        _ => {
            outbox.tell_sealed(answer);
            body
        }
    };
    if !body.is_empty() {
        outbox.tell(Event::Bytes { body, wire_bytes });
        outbox.tell(Event::End);
    }
    Ok(())
}

/// A question that gets no reply isn't repeated: asking the next guard is as quick, and survives a
/// dead one. But a reply with a gap is from a server that is alive, so the gap is asked for again.
async fn ask_in_parts(
    exchange: &mut Exchange,
    mut sent_parts: u8,
    socket: &dyn Datagrams,
    outbox: Outbox<'_>,
) -> Result<(seal::Answer, Bytes, FirstFlight), Offence> {
    let sent = outbox.mailbox.now();
    // Once the question waits in a queue, this is how long its refusal took.
    let mut queued_after = None;
    send_parts(socket, exchange, 0..sent_parts).await?;
    let (mut buffer, mut was_refused, mut arrived_bytes) = ([0; DATAGRAM_BYTES], false, 0);
    let (mut flight, mut repeat_at, mut repeats) = (None::<FirstFlight>, None, 0);
    loop {
        let received = match repeat_at.filter(|_| repeats < MAX_REPEATS) {
            Some(deadline) => timeout_at(deadline, socket.recv(&mut buffer)).await.ok(),
            None => Some(socket.recv(&mut buffer).await),
        };
        let Some(length) = received.transpose().map_err(unreachable)? else {
            flight.iter_mut().for_each(|flight| flight.has_gap = true);
            let missing: Vec<_> = exchange.missing_parts().collect();
            send_parts(socket, exchange, missing).await?;
            (repeat_at, repeats) = (None, repeats + 1);
            continue;
        };
        let mut measure = || {
            let now = outbox.mailbox.now();
            let flight = flight.get_or_insert_with(|| {
                FirstFlight::new(queued_after.map_or(sent, |it| now - it), now)
            });
            arrived_bytes += length;
            flight.add(now, arrived_bytes);
            *flight
        };
        match exchange.handle(&buffer[..length]) {
            Progress::Partial => {
                let round_trip = measure().round_trip();
                let mut patience = PAUSE_BETWEEN_PARTS + round_trip / 2;
                // An outline is sent whole, however few parts came.
                let needed_parts = exchange.missing_parts().max().map_or(0, |last| last + 1);
                if needed_parts > sent_parts {
                    outbox.tell(Event::Continued);
                    send_parts(socket, exchange, sent_parts..needed_parts).await?;
                    (sent_parts, patience) = (needed_parts, patience + round_trip);
                }
                repeat_at = repeat_at.max(Some(Instant::now() + patience));
            }
            // One refusal says that this server is popular, and the next is probably idle. A second
            // says that all are full, and a place in a queue then beats asking around. A server that
            // refuses with no queue is being flooded, and wants only the proof.
            Progress::Offered { wait, .. }
                if queued_after.is_none()
                    && !was_refused
                    && (wait.is_zero() || outbox.mailbox.was_refused.load(Relaxed)) =>
            {
                queued_after = Some(outbox.mailbox.now() - sent);
                outbox.tell(Event::Queue(wait));
                send_parts(socket, exchange, 0..sent_parts).await?;
            }
            Progress::Offered { .. } if queued_after.is_some() => {}
            Progress::Busy | Progress::Offered { .. }
                if !std::mem::replace(&mut was_refused, true) =>
            {
                outbox.mailbox.was_refused.store(true, Relaxed);
                outbox.tell(Event::Answer(Answer::Busy(Vec::new())))
            }
            Progress::Busy | Progress::Offered { .. } | Progress::Placed(_) | Progress::Ignored => {
            }
            Progress::Unreadable => return Err(SealError::Unreadable.into()),
            Progress::Done(answer, body) => {
                let flight = measure();
                outbox.count_answer(&answer, arrived_bytes.saturating_sub(body.len()));
                return Ok((answer, body, flight));
            }
        }
    }
}

async fn send_parts(
    socket: &dyn Datagrams,
    exchange: &Exchange,
    parts: impl IntoIterator<Item = u8>,
) -> Result<(), Offence> {
    for part in parts {
        send(socket, &exchange.request(part)).await?;
    }
    Ok(())
}

pub(super) async fn probe(
    transport: &dyn Transport,
    server: &Server,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let (socket, id) = (open(transport, server).await?, crate::random::random());
    send(&*socket, &datagram::probe(id)).await?;
    let mut buffer = [0; datagram::PROBE_BYTES];
    loop {
        let length = socket.recv(&mut buffer).await.map_err(unreachable)?;
        if let Some((_, wait)) =
            datagram::read_wait(&buffer[..length]).filter(|(echo, _)| *echo == id)
        {
            outbox.tell(Event::Queue(wait));
            return Ok(());
        }
    }
}

pub(super) async fn open(
    transport: &dyn Transport,
    server: &Server,
) -> Result<Box<dyn Datagrams>, Offence> {
    let mut sockets = Vec::new();
    for endpoint in super::endpoints(server) {
        sockets.push(transport.datagrams(&endpoint).await);
    }
    // The next address is tried only after the full patience, which is longer than the delay between one
    // name's addresses. Otherwise a distant client would ask at both, and be sent every reply twice.
    race::datagrams(sockets, Policy::DIRECT.patience).map_err(unreachable)
}

pub(super) async fn send(socket: &dyn Datagrams, datagram: &[u8]) -> Result<(), Offence> {
    socket.send(datagram).await.map(drop).map_err(unreachable)
}

pub(super) fn unreachable(error: io::Error) -> Offence {
    HttpError::Connect(error).into()
}
