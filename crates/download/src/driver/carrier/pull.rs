//! One link's share of the download's [`Puller`](lanternway_net::pull::Puller), and its socket.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanternway_net::Datagrams;
use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{self, News, Status, Token, Verdict};
use lanternway_net::time::Instant;

use super::{Pulse, Step};
use crate::machine::Answer;
use crate::{driver::Outbox, sending::send_unless_full};

pub(in crate::driver) struct Pull<'a> {
    socket: Arc<dyn Datagrams>,
    outbox: Outbox<'a>,
    /// It is owed a datagram since the first request that any server would have answered.
    pub(super) pulse: Pulse,
    has_piece: bool,
}

impl<'a> Pull<'a> {
    pub fn new(socket: Arc<dyn Datagrams>, outbox: Outbox<'a>) -> Self {
        let round_trip = outbox.mailbox.line().datagram_round_trip;
        Self {
            socket,
            outbox,
            pulse: Pulse::new(round_trip.unwrap_or_default()),
            has_piece: false,
        }
    }

    /// Its socket has brought an answer in this many bytes, and may have been silent since a repair was asked for.
    pub fn after_answer(
        mut self,
        bytes: usize,
        wait: Duration,
        unanswered: Option<Instant>,
    ) -> Self {
        (self.pulse.brought_bytes, self.pulse.owed_from) = (bytes as u64, unanswered);
        self.pulse.handle_promise(wait);
        self
    }

    pub(super) async fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        let wants_status = |it: pull::Pull| it.status_now || it.token == Token::default();
        if pull::Pull::parse(datagram).is_some_and(wants_status) {
            self.pulse.owed_from.get_or_insert_with(Instant::now);
        }
        self.socket.send(datagram).await.map(drop)
    }

    /// Cancelling this loses nothing.
    pub(super) async fn next(&mut self) -> io::Result<Step> {
        let (Outbox { id, mailbox }, mut buffer) = (self.outbox, [0; DATAGRAM_BYTES]);
        loop {
            let length = self.socket.recv(&mut buffer).await?;
            let datagram = &buffer[..length];
            let news = mailbox
                .puller()
                .handle_datagram(mailbox.now(), id, datagram);
            let mut line = mailbox.line();
            self.has_piece |= matches!(news, Some(News::Bytes { .. }));
            // A path may pass a short status, and drop the pieces that it tells of.
            let tells_of_pieces = |it: Status| it.sent_below > 0;
            self.pulse.owed_from =
                match !self.has_piece && Status::parse(datagram).is_some_and(tells_of_pieces) {
                    true => self.pulse.owed_from.or(Some(Instant::now())),
                    false => None,
                };
            return Ok(match news {
                Some(News::Bytes { offset, bytes }) => {
                    line.first_pulled.get_or_insert_with(Instant::now);
                    self.pulse.brought_bytes += bytes.len() as u64;
                    line.pulled_bytes += bytes.len() as u64;
                    line.handle_arrival(self.pulse.brought_bytes);
                    Step::Bytes {
                        offset: offset.into(),
                        wire_bytes: bytes.len(),
                        bytes,
                    }
                }
                Some(News::Verdict(Verdict::Busy)) => Step::Refusal(Answer::Busy(Vec::new())),
                Some(News::Verdict(Verdict::Lacks)) => Step::Refusal(Answer::Unchanged(None)),
                Some(News::Verdict(Verdict::Wait(ms))) => {
                    Step::Promise(Duration::from_millis(ms.into()))
                }
                None => continue,
            });
        }
    }
}

/// Tells the server to stop, however the pull ends. If that is lost, the lease runs out.
impl Drop for Pull<'_> {
    fn drop(&mut self) {
        let cancel = self.outbox.mailbox.puller().close(self.outbox.id);
        if let Some(cancel) = cancel {
            send_unless_full(&*self.socket, &cancel);
        }
    }
}
