//! Sealed questions and probes by datagram. Each has a socket of its own, so no port links two.

use std::io;

use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, MAX_PARTS, Progress};
use lanternway_net::http::HttpError;
use lanternway_net::seal::{Ask, SealError};
use lanternway_net::{Datagrams, Transport};

use super::Outbox;
use crate::machine::{Answer, Event};
use crate::{Offence, Server};

/// Nothing is sent twice: after a loss, asking the next guard is as quick, and survives a dead one.
pub(super) async fn exchange(
    transport: &dyn Transport,
    server: &Server,
    held: u64,
    expected_bytes: usize,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let key = server.key.ok_or(SealError::WeakKey)?;
    let mut exchange = Exchange::new(transport.agree(&key)?.seal(&Ask::update(held)));
    let socket = open(transport, server).await?;
    let mut sent_parts = datagram::parts_for(expected_bytes).min(MAX_PARTS);
    for part in 0..sent_parts {
        socket
            .send(&exchange.request(part))
            .await
            .map_err(unreachable)?;
    }
    let (mut buffer, mut was_refused) = ([0; DATAGRAM_BYTES], false);
    loop {
        let length = socket.recv(&mut buffer).await.map_err(unreachable)?;
        match exchange.handle(&buffer[..length]) {
            Progress::Partial => {
                let needed_parts = exchange.missing_parts().max().map_or(0, |last| last + 1);
                if needed_parts > sent_parts {
                    outbox.tell(Event::Continued);
                }
                while sent_parts < needed_parts {
                    socket
                        .send(&exchange.request(sent_parts))
                        .await
                        .map_err(unreachable)?;
                    sent_parts += 1;
                }
            }
            Progress::Busy if !std::mem::replace(&mut was_refused, true) => {
                outbox.tell(Event::Answer(Answer::Busy(Vec::new())))
            }
            Progress::Busy | Progress::Ignored => {}
            Progress::Unreadable => return Err(SealError::Unreadable.into()),
            Progress::Done(answer, body) => {
                outbox.tell_sealed(answer);
                if !body.is_empty() {
                    let wire_bytes = body.len();
                    outbox.tell(Event::Bytes { body, wire_bytes });
                    outbox.tell(Event::End);
                }
                return Ok(());
            }
        }
    }
}

pub(super) async fn probe(
    transport: &dyn Transport,
    server: &Server,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let (socket, id) = (open(transport, server).await?, crate::random::random());
    socket
        .send(&datagram::probe(id))
        .await
        .map_err(unreachable)?;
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

/// A machine without IPv4 has no route to the first address, and says so at once.
async fn open(transport: &dyn Transport, server: &Server) -> Result<Box<dyn Datagrams>, Offence> {
    match (transport.datagrams(&server.endpoint).await, server.second) {
        (Err(_), Some(second)) => transport.datagrams(&second.into()).await,
        (first, _) => first,
    }
    .map_err(unreachable)
}

fn unreachable(error: io::Error) -> Offence {
    HttpError::Connect(error).into()
}
