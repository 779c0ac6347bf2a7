//! A question's time in the line: its client is told the wait, and at its turn it is opened and answered.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt as _;
use lanternway_net::datagram::{self, MAX_PARTS, PART_BYTES};
use lanternway_net::seal::Opened;
use tokio::time::{Instant, sleep, timeout};

use super::super::port::Peer;
use super::super::scheduler::{Class, MAX_SMALL_WAIT, Ticket, Unqueued, datagram_cost};
use super::super::sealed;
use super::super::uplink::Transfer;
use super::{Kind, Known, Place, Question, Questions, Request};

/// A server that has just started is about to catch up, so for this long it holds questions. If all
/// have restarted, a refusal would only send each client round the others.
const START_UP: Duration = Duration::from_secs(2);
/// How often a held question looks whether it has.
const START_UP_POLL: Duration = Duration::from_millis(100);
/// A client gives its place up this long after the turn that it expects. In a crowd its farewell is often lost, and all
/// who come to the head of the line may have left.
const MAX_OVERDUE: Duration = Duration::from_secs(10);
/// An unopened question is expected to cost the mean of about this many replies.
const AVERAGED_REPLIES: usize = 32;

pub(super) struct Waiting {
    pub(super) request: Request,
    pub(super) place: Arc<Place>,
    pub(super) known: Option<Known>,
    pub(super) transfer: Transfer,
}

/// What replies have lately cost. Promises rest on it, so the first few count in full.
pub(super) struct Mean {
    bytes: usize,
    count: usize,
}

impl Mean {
    pub(super) fn for_parts(parts: usize) -> Self {
        let bytes = (parts * PART_BYTES).saturating_sub(PART_BYTES / 2);
        Self { bytes, count: 1 }
    }

    fn add(&mut self, bytes: usize) {
        self.count = AVERAGED_REPLIES.min(self.count + 1);
        self.bytes = (self.bytes * (self.count - 1) + bytes).div_ceil(self.count);
    }
}

impl Questions<'_> {
    /// Ends when the question has been answered, or its client has left.
    pub(super) async fn serve(&self, waiting: &mut Waiting) {
        let Waiting {
            request,
            place,
            transfer,
            known,
        } = waiting;
        transfer.ticket.opens_question = known.is_none();
        let guessed_bytes = self.state().usual_bytes[request.parts.count_ones() as usize].bytes;
        let ticket = transfer.ticket;
        let lapses = Instant::now() + ticket.expected_wait.min(request.longest_wait) + MAX_OVERDUE;
        tokio::select! {
            biased;
            _ = transfer.turn(guessed_bytes) => {}
            () = self.tell_until_left(request, place, &ticket) => return,
        }
        if Instant::now() > lapses {
            return transfer.settle(guessed_bytes, 0);
        }
        // Boxed, so that those who wait stay small.
        Box::pin(self.answer(waiting, guessed_bytes)).await;
    }

    /// The question of a pull or a watch. Opening it takes a turn, unless it is remembered.
    pub(in crate::server) async fn open_proved(
        &self,
        peer: Peer,
        question: Question,
    ) -> Option<Arc<Opened>> {
        let key = self.key_of(peer, &question);
        if let Some(known) = self.state().memory.get(key) {
            return Some(known.opened);
        }
        let mut transfer = (self.downloads.uplink)
            .admit(peer.party(), Class::FirstFlight)
            .ok()?;
        transfer.turn_to_open().await;
        let opened = self.open(peer, question).await?;
        self.state().memory.note_opened(key, opened.clone());
        Some(opened)
    }

    async fn tell_until_left(&self, request: &Request, place: &Place, ticket: &Ticket) {
        let uplink = &self.downloads.uplink;
        let mut told = Some(ticket.expected_wait)
            .filter(|wait| *wait > MAX_SMALL_WAIT && request.kind == Kind::Join);
        while place.parts() != 0 {
            if let Some(wait) = told {
                Box::pin(self.confirm(request, wait)).await;
            }
            place.nudged.notified().await;
            told = Some(uplink.wait_left(ticket));
        }
    }

    /// It is charged to the client's range, so that no forged flood can crowd it out.
    async fn confirm(&self, request: &Request, wait: Duration) {
        let datagram = datagram::placed(request.id(), wait.max(self.start_up_left()));
        let mut notice = (self.downloads.uplink).join(request.peer.party(), Class::Notice);
        notice.turn(datagram_cost(datagram.len())).await;
        self.port.send(request.peer, &datagram);
    }

    /// Uses a turn that was given for `paid_bytes`.
    async fn answer(&self, waiting: &mut Waiting, mut paid_bytes: usize) {
        let Waiting {
            request,
            place,
            known,
            transfer,
        } = waiting;
        let opened = match known {
            Some(known) => Some(known.opened.clone()),
            None => self.open(request.peer, request.question).await,
        };
        let Some(opened) = opened else {
            let refusal = datagram::unreadable(&request.question);
            if request.kind == Kind::Join {
                // It goes on its own turn, so that junk in joins can't use up the share of offers.
                self.port.send(request.peer, &refusal);
                return transfer.settle(paid_bytes, datagram_cost(refusal.len()));
            }
            if place.parts() & 1 != 0 {
                self.advise(request.peer, Unqueued::Refusal, &refusal);
            }
            return transfer.settle(paid_bytes, 0);
        };
        let mut sealing = std::pin::pin!(self.seal(request, &opened));
        let mut reply = known
            .take()
            .and_then(|known| known.reply)
            .or_else(|| sealing.as_mut().now_or_never());
        if reply.is_none() {
            // It gives its turn back, or all that wait for one build would leave in one burst.
            transfer.settle(std::mem::take(&mut paid_bytes), 0);
            (
                transfer.ticket.opens_question,
                transfer.ticket.expected_wait,
            ) = (false, Duration::ZERO);
            reply = timeout(MAX_SMALL_WAIT, &mut sealing).await.ok();
        }
        let reply = match reply {
            Some(reply) => reply,
            // Its padding doesn't pay for both an offer and a reply, so it must join.
            None if request.kind == Kind::Padded && !self.start_up_left().is_zero() => {
                self.state().memory.note_opened(place.key, opened.clone());
                let offer = self.offer(request.peer, request.id());
                return self.advise(request.peer, Unqueued::Refusal, &offer);
            }
            None => {
                // Its client expects either the reply or a confirmation.
                if request.kind == Kind::Join {
                    place.nudged.notify_one();
                }
                tokio::select! {
                    biased;
                    reply = sealing => reply,
                    () = self.tell_until_left(request, place, &transfer.ticket) => return,
                }
            }
        };
        if paid_bytes == 0 {
            paid_bytes = transfer.turn(datagram_cost(reply.len())).await;
        }
        // A spare part that came alone must not count as sent, or its client's join would pass for a repair.
        let parts = place.parts() & ((1 << reply.len().div_ceil(PART_BYTES)) - 1);
        let wanted = (0..MAX_PARTS).filter(|part| parts & 1 << part != 0);
        let mut datagrams = Vec::from_iter(
            wanted.map(|part| datagram::reply_part(&request.question, &reply, part)),
        )
        .concat();
        datagrams.truncate(datagram::earned(&datagrams, place.earned_bytes()));
        let bytes = datagram_cost(datagrams.len());
        transfer.settle(paid_bytes, bytes);
        (self.downloads.metrics.sent_bytes).inc_by(datagrams.len() as u64);
        let (port, peer) = (self.port.clone(), request.peer);
        (self.downloads.workers).start(move || port.send(peer, &datagrams));
        let mut state = self.state();
        state
            .memory
            .note_sent(place.key, opened.clone(), reply, parts);
        if transfer.ticket.class != Class::FirstFlight {
            state.usual_bytes[request.parts.count_ones() as usize].add(bytes);
        }
    }

    async fn seal(&self, request: &Request, opened: &Opened) -> Bytes {
        // A cold client is better off with a refusal's hints, and a server's check of itself wants no list.
        let wants_delta = !matches!(opened.ask.held, 0 | u64::MAX);
        let is_patient = matches!(request.kind, Kind::Join | Kind::Padded) && wants_delta;
        while is_patient && !self.start_up_left().is_zero() {
            sleep(START_UP_POLL).await;
        }
        let token = || self.pulls.token(request.peer);
        sealed::reply_for_datagrams(
            self.downloads,
            opened,
            request.peer.party(),
            request.spare_bytes,
            token,
        )
        .await
        .into()
    }

    /// How much longer questions may be held.
    pub(super) fn start_up_left(&self) -> Duration {
        let left = START_UP.checked_sub(self.started.elapsed());
        left.filter(|_| !self.downloads.has_caught_up())
            .unwrap_or_default()
    }

    async fn open(&self, peer: Peer, question: Question) -> Option<Arc<Opened>> {
        let (key, metrics) = (self.key.clone(), &self.downloads.metrics);
        let open = move || key.open(&question).ok();
        let opened = self.downloads.workers.run(open).await;
        match opened {
            Some(_) => {
                metrics.datagrams_opened.inc();
                metrics.datagram_callers.note(peer.address.ip());
            }
            None => metrics.datagrams_unreadable.inc(),
        }
        opened.map(Arc::new)
    }
}
