//! Questions and probes by datagram. Each link has a socket of its own, so no port ties two together.

use std::io;
use std::task::{Context, Waker};

use lanternway_net::datagram::{self, Exchange};
use lanternway_net::http::HttpError;
use lanternway_net::seal::{AnswerKind, Ask, SealError};
use lanternway_net::{Datagrams, Transport, race};

use super::asker::Asker;
use super::{Orders, Outbox, Watches, pull};
use crate::machine::Event;
use crate::{Offence, Policy, Server};

/// Asks a question. If only the start of a delta comes, the link stays open for pulls.
pub(super) async fn exchange(
    transport: &dyn Transport,
    server: &Server,
    ask: Ask,
    padded_for: Option<usize>,
    watches: Option<&Watches>,
    mut orders: Orders,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let key = server.key.ok_or(SealError::WeakKey)?;
    let question = transport.agree(&key)?.seal(&ask);
    let (socket, exchange) = match watches.and_then(|it| it.take(&server.endpoint)) {
        Some(call) => (call.socket, Exchange::proved(question, call.token)),
        None => (
            open(transport, server).await?.into(),
            Exchange::new(question),
        ),
    };
    let mut asker = Asker::new(exchange, &ask, &*socket, outbox);
    let (answer, body, flight) = asker.run(padded_for, &mut orders).await?;
    if let (Some(watches), AnswerKind::Unchanged { .. }) = (watches, &answer.kind) {
        watches.add(&server.endpoint, socket.clone(), asker.exchange().clone());
    }
    let wire_bytes = body.len();
    let body = match &answer.kind {
        AnswerKind::Blocks(blocks) => {
            let Some(delta) = blocks.whole(&body).filter(|_| super::is_for_all(&ask)) else {
                pull::continue_delta(asker.exchange().question(), blocks, flight, outbox);
                let (offset, bytes) = (blocks.range.start.into(), body);
                outbox.tell_sealed(answer);
                if !bytes.is_empty() {
                    outbox.tell(Event::Chunk { offset, bytes });
                }
                return pull::run(&*socket, orders, outbox).await;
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

/// For a last word as a link is dropped.
pub(super) fn send_unless_full(socket: &dyn Datagrams, datagram: &[u8]) {
    let context = &mut Context::from_waker(Waker::noop());
    let _may_be_lost = socket.send(datagram).as_mut().poll(context);
}

pub(super) fn unreachable(error: io::Error) -> Offence {
    HttpError::Connect(error).into()
}
