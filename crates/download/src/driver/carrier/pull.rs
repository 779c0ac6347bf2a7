//! Carries one link's share of the download's [`Puller`](lanternway_net::pull::Puller), until that fails or falls silent.

use std::time::Duration;

use lanternway_net::Datagrams;
use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{News, Verdict};
use lanternway_net::time::{Instant, sleep_until};
use lanternway_net::wire::MAX_PROMISE;

use super::{Carrier, Step};
use crate::driver::datagram::{open, send, send_unless_full};
use crate::driver::{Order, Orders, Outbox};
use crate::machine::Answer;

impl Carrier<'_> {
    /// Returns the server's refusal, or nothing if streams are to take over.
    pub(super) async fn pull(&mut self, orders: &mut Orders) -> Option<Answer> {
        let (Outbox { id, mailbox }, route) = (self.route.outbox, &self.route);
        let socket = match self.socket.take() {
            Some(socket) => socket,
            None => open(route.transport, &route.server).await.ok()?.into(),
        };
        let (socket, outbox) = (&*socket, route.outbox);
        let _farewell = Farewell { socket, outbox };
        let (mut buffer, mut expected) = (
            [0; DATAGRAM_BYTES],
            Instant::now() + 2 * self.wait.min(MAX_PROMISE),
        );
        // Since when it has sent no piece, once it has sent one or told of a line.
        let mut held_up = (!self.wait.is_zero()).then(Instant::now);
        loop {
            let is_owed = self.wanted.first_in(&(0..u64::MAX)).is_some();
            let due = expected.max(mailbox.last_arrival()) + 4 * self.route.policy.patience;
            let length = tokio::select! {
                biased;
                Some(order) = orders.recv() => {
                    if let Order::Pull(pull) = &order {
                        send(socket, pull).await.ok()?;
                    }
                    if !is_owed {
                        expected = expected.max(Instant::now());
                    }
                    self.handle_order(order);
                    continue;
                }
                length = socket.recv(&mut buffer) => length.ok()?,
                () = sleep_until(due), if is_owed => return None,
            };
            let news = (mailbox.puller()).handle_datagram(mailbox.now(), id, &buffer[..length]);
            if matches!(news, Some(News::Bytes { .. })) {
                (held_up, expected) = (Some(Instant::now()), Instant::now());
            }
            self.tell(match news {
                Some(News::Bytes { offset, bytes }) => Step::Bytes {
                    offset: offset.into(),
                    wire_bytes: bytes.len(),
                    bytes,
                },
                Some(News::Verdict(Verdict::Wait(ms))) => {
                    let wait = Duration::from_millis(ms.into());
                    held_up = held_up.or((!wait.is_zero()).then(Instant::now));
                    // Deltas that come later pass a snapshot, and its statuses then grow rarer.
                    if let Some(since) = held_up {
                        expected = Instant::now() + 2 * wait.max(since.elapsed()).min(MAX_PROMISE);
                    }
                    Step::Promise(wait)
                }
                Some(News::Verdict(Verdict::Busy)) => return Some(Answer::Busy(Vec::new())),
                Some(News::Verdict(Verdict::Lacks)) => return Some(Answer::Unchanged(None)),
                None => continue,
            });
        }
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
