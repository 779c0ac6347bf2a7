//! Questions by datagram. Each link has a socket of its own, so no port ties two together.

use std::time::Duration;

use lanternway_net::datagram::Exchange;
use lanternway_net::seal::{AnswerKind, Ask, SealError};

use super::asker::Asker;
use super::carrier::{Carrier, Pull, Route};
use super::{Order, Orders};
use crate::{
    Offence, Watches,
    machine::{Event, Subject},
    sending::open,
};

/// Asks a question. If that describes a long body, the link goes on to carry it.
pub(super) async fn exchange(
    route: Route<'_>,
    ask: Ask,
    padded_for: Option<usize>,
    watches: Option<&Watches>,
    mut orders: Orders,
) -> Result<(), Offence> {
    let (transport, server, outbox) = (route.transport, &route.server, route.outbox);
    let key = server.key.ok_or(SealError::WeakKey)?;
    let question = transport.agree(&key)?.seal(&ask);
    let (socket, exchange) = match watches.and_then(|it| it.take_call(&server.endpoint)?) {
        Some(proof) => (proof.socket, Exchange::proved(question, proof.token)),
        None => (
            open(transport, server).await?.into(),
            Exchange::new(question),
        ),
    };
    let mut asker = Asker::new(exchange, &ask, &*socket, outbox);
    let (answer, body, flight) = asker.run(padded_for, &mut orders).await?;
    let (mailbox, wire_bytes) = (outbox.mailbox, body.len());
    let pull = |wait| {
        let pull = Pull::new(socket.clone(), outbox);
        Some(pull.after_answer(asker.arrived_bytes, wait, asker.unanswered))
    };
    let carrier = match &answer.kind {
        AnswerKind::Blocks(blocks) => {
            if let Some(body) = blocks.whole(&body).filter(|_| super::is_for_all(&ask)) {
                outbox.tell_as_body(&answer);
                outbox.tell_body(body, wire_bytes);
                return Ok(());
            }
            let (question, now) = (asker.exchange().question(), mailbox.now());
            (mailbox.puller()).handle_answer(now, outbox.id, question, blocks, flight);
            let (held, period) = (ask.held, blocks.outline.period);
            let pull = pull(Duration::from_millis(blocks.wait_ms.into()));
            let mut carrier = Carrier::new(route, Subject::Delta { held, period }, pull);
            for order in asker.wanted.drain(..) {
                carrier.handle_order(order).await;
            }
            let offset = blocks.range.start.into();
            (carrier.handle_order(Order::Withdraw(offset..blocks.range.end.into()))).await;
            outbox.tell_sealed(answer);
            if !body.is_empty() {
                outbox.tell(Event::Chunk {
                    offset,
                    bytes: body,
                    wire_bytes,
                });
            }
            carrier
        }
        AnswerKind::Outline(outline) => {
            let (period, form) = (outline.period, outline.form);
            mailbox.puller().handle_round_trip(flight.round_trip());
            (mailbox.puller()).open_in_form(outbox.id, crate::random::random(), period, form);
            outbox.tell_sealed(answer);
            Carrier::new(
                route,
                Subject::Snapshot { period, form },
                pull(Duration::ZERO),
            )
        }
        kind => {
            if let (Some(watches), AnswerKind::Unchanged { .. }) = (watches, kind) {
                watches.add(server, ask, socket.clone(), asker.exchange().clone());
            }
            outbox.tell_sealed(answer);
            outbox.tell_body(body, wire_bytes);
            return Ok(());
        }
    };
    drop(asker);
    drop(socket);
    Box::pin(carrier.run(orders)).await
}

/// Pulls from a snapshot, which takes no question.
pub(super) async fn pull(
    route: Route<'_>,
    subject: Subject,
    orders: Orders,
) -> Result<(), Offence> {
    let socket = open(route.transport, &route.server).await.ok();
    let pull = socket.map(|it| Pull::new(it.into(), route.outbox));
    Carrier::new(route, subject, pull).run(orders).await
}
