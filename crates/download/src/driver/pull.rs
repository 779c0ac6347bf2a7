//! Carries one link's share of the download's [`Puller`](lanternway_net::pull::Puller).

use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{FirstFlight, News, Verdict};
use lanternway_net::seal::{Blocks, Question};
use lanternway_net::{Datagrams, Transport};

use super::datagram::{open, send, send_unless_full, unreachable};
use super::{Order, Orders, Outbox};
use crate::machine::{Answer, Event};
use crate::{Offence, Server};

/// Pulls from a snapshot.
pub(super) async fn snapshot(
    transport: &dyn Transport,
    server: &Server,
    orders: Orders,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    run(&*open(transport, server).await?, orders, outbox).await
}

/// Gives the puller what it needs to fetch more of the delta that `question` began.
pub(super) fn continue_delta(
    question: &Question,
    blocks: &Blocks,
    flight: FirstFlight,
    outbox: Outbox<'_>,
) {
    let (now, mut puller) = (outbox.mailbox.now(), outbox.mailbox.puller());
    puller.handle_answer(now, outbox.id, question, blocks, flight);
}

pub(super) async fn run(
    socket: &dyn Datagrams,
    mut orders: Orders,
    outbox: Outbox<'_>,
) -> Result<(), Offence> {
    let _farewell = Farewell { socket, outbox };
    let mut buffer = [0; DATAGRAM_BYTES];
    loop {
        let length = tokio::select! {
            biased;
            Some(Order::Pull(pull)) = orders.recv() => {
                send(socket, &pull).await?;
                continue;
            }
            length = socket.recv(&mut buffer) => length.map_err(unreachable)?,
        };
        let (now, bytes) = (outbox.mailbox.now(), &buffer[..length]);
        let news = outbox
            .mailbox
            .puller()
            .handle_datagram(now, outbox.id, bytes);
        outbox.tell(match news {
            Some(News::Bytes { offset, bytes }) => Event::Chunk {
                offset: offset.into(),
                bytes,
            },
            Some(News::Verdict(Verdict::Wait(ms))) => {
                Event::Queue(Duration::from_millis(ms.into()))
            }
            Some(News::Verdict(Verdict::Busy)) => Event::Answer(Answer::Busy(Vec::new())),
            Some(News::Verdict(Verdict::Lacks)) => Event::Answer(Answer::Unchanged(None)),
            None => continue,
        });
    }
}

/// Tells the server to stop, however the link ends. If that is lost, the lease runs out.
struct Farewell<'a> {
    socket: &'a dyn Datagrams,
    outbox: Outbox<'a>,
}

impl Drop for Farewell<'_> {
    fn drop(&mut self) {
        let cancel = self.outbox.mailbox.puller().close(self.outbox.id);
        if let Some(cancel) = cancel {
            send_unless_full(self.socket, &cancel);
        }
    }
}
