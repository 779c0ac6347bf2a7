//! One question by datagram, from its first packet until its reply is whole.

use std::time::Duration;

use bytes::Bytes;
use lanternway_net::Datagrams;
use lanternway_net::datagram::{DATAGRAM_BYTES, Exchange, MAX_PARTS, MAX_REPLY_BYTES, Progress};
use lanternway_net::http::HttpError;
use lanternway_net::pull::FirstFlight;
use lanternway_net::seal::{self, AnswerKind, Ask, SealError};
use lanternway_net::time::{Instant, sleep_until};

use super::{Order, Orders, Outbox};
use crate::machine::{Answer, Event};
use crate::{
    Offence,
    sending::{send, send_unless_full, unreachable},
};

/// A server's queue may put this long between two parts of a reply.
const PAUSE_BETWEEN_PARTS: Duration = Duration::from_millis(40);
/// What a fragment takes on the slowest link.
const SLOWEST_FRAGMENT: Duration = Duration::from_millis(330);
/// How often the gaps in one reply are asked for again. A short queue passes about one part each time.
const MAX_REPAIRS: usize = MAX_PARTS as usize;
/// A server that has restarted answers a join with a new token. One that keeps doing so is left.
const MAX_REJOINS: usize = 2;

type Reply = (seal::Answer, Bytes, FirstFlight);

pub(super) struct Asker<'a> {
    /// What the machine has said of ranges meanwhile.
    pub wanted: Vec<Order>,
    exchange: Exchange,
    socket: &'a dyn Datagrams,
    outbox: Outbox<'a>,
    /// How many parts the reply is expected to have.
    parts: u8,
    /// When the first datagram left, and then each knock.
    sent: Vec<Duration>,
    /// How long the first offer took to come.
    round_trip: Option<Duration>,
    /// A question for a range joins by itself, since the machine has chosen its server already.
    joins: bool,
    /// A server could go on sending fragments for ever. None of an outline is told: it is too short to measure a link by.
    fragments_to_tell: usize,
    rejoins: usize,
    has_place: bool,
    was_refused: bool,
    flight: Option<FirstFlight>,
    /// Whether the flight is over. What a repair brings says nothing of the link's speed.
    is_measured: bool,
    pub arrived_bytes: usize,
    repair_at: Option<Instant>,
    repairs: usize,
    /// When a repair was asked for, unless a fragment has come since.
    pub unanswered: Option<Instant>,
    last_fragment: Option<Instant>,
    /// How long the client's own link may hold the next one.
    spacing: Duration,
}

impl<'a> Asker<'a> {
    pub fn new(
        exchange: Exchange,
        ask: &Ask,
        socket: &'a dyn Datagrams,
        outbox: Outbox<'a>,
    ) -> Self {
        Self {
            wanted: Vec::new(),
            socket,
            outbox,
            parts: ask.extent.as_ref().map_or(1, |extent| extent.parts),
            sent: Vec::new(),
            round_trip: None,
            joins: !super::is_for_all(ask),
            fragments_to_tell: if ask.held > 0 {
                MAX_REPLY_BYTES.div_ceil(DATAGRAM_BYTES)
            } else {
                0
            },
            exchange,
            rejoins: 0,
            has_place: false,
            was_refused: false,
            flight: None,
            is_measured: false,
            arrived_bytes: 0,
            repair_at: None,
            repairs: 0,
            unanswered: None,
            last_fragment: None,
            spacing: Duration::ZERO,
        }
    }

    pub fn exchange(&self) -> &Exchange {
        &self.exchange
    }

    /// It begins with a knock, unless its address is proved or it is `padded_for` a delta of some length.
    /// If the socket fails, the machine is told, and may have the question repeated.
    pub async fn run(
        &mut self,
        mut padded_for: Option<usize>,
        orders: &mut Orders,
    ) -> Result<Reply, Offence> {
        loop {
            match self.ask(padded_for, orders).await {
                Err(offence @ Offence::Http(HttpError::Connect(_))) => {
                    self.outbox.tell(Event::Failed(offence));
                    if orders.recv().await.is_none() {
                        return std::future::pending().await;
                    }
                    padded_for = None;
                }
                Err(offence) => return Err(offence),
                Ok((answer, body, flight)) => {
                    self.has_place = false;
                    self.outbox
                        .mailbox
                        .line()
                        .handle_answer(flight.round_trip());
                    (self.outbox)
                        .count_answer(&answer, self.arrived_bytes.saturating_sub(body.len()));
                    return Ok((answer, body, flight));
                }
            }
        }
    }

    async fn ask(
        &mut self,
        padded_for: Option<usize>,
        orders: &mut Orders,
    ) -> Result<Reply, Offence> {
        if self.sent.is_empty() && self.exchange.confirms_places() {
            self.sent.push(self.outbox.mailbox.now());
            self.join().await?;
        } else if let Some(body_bytes) = padded_for {
            self.sent.push(self.outbox.mailbox.now());
            for datagram in self.exchange.first_requests(body_bytes) {
                send(self.socket, &datagram).await?;
            }
        } else {
            self.repeat().await?;
        }
        let mut buffer = [0; DATAGRAM_BYTES];
        loop {
            let next_fragment = self.last_fragment.map(|last| last + self.spacing);
            let repair_at = self
                .repair_at
                .and(self.repair_at.max(next_fragment))
                .filter(|_| self.repairs < MAX_REPAIRS);
            let rest = self.without_body();
            tokio::select! {
                biased;
                length = self.socket.recv(&mut buffer) => {
                    if let Some(reply) = self.handle(&buffer[..length.map_err(unreachable)?]).await? {
                        return Ok(reply);
                    }
                }
                Some(order) = orders.recv() => {
                    match order {
                        Order::Join => self.join().await?,
                        Order::Repeat => self.repeat().await?,
                        order => self.wanted.push(order),
                    }
                }
                // A reply with a gap is from a server that is alive, so the machine needn't decide.
                () = sleep_until(repair_at.unwrap_or(self.outbox.mailbox.start)), if repair_at.is_some() => {
                    (self.repair_at, self.repairs) = (None, self.repairs + 1);
                    self.unanswered = Some(Instant::now());
                    self.repeat().await?;
                }
                Some(reply) = rest => return Ok(reply),
            }
        }
    }

    /// The path may have cut the flow. So if a repair goes unanswered, an answer of blocks is taken without its bytes,
    /// and the link's carrier fetches those.
    fn without_body(&self) -> impl Future<Output = Option<Reply>> + use<> {
        let reply = self
            .unanswered
            .zip(self.flight)
            .and_then(|(asked, flight)| {
                let mut answer = self.exchange.answer_so_far()?;
                let AnswerKind::Blocks(blocks) = &mut answer.kind else {
                    return None;
                };
                blocks.range.end = blocks.range.start;
                let due = asked + flight.round_trip() * 3 / 2 + PAUSE_BETWEEN_PARTS + self.spacing;
                Some((due, (answer, Bytes::new(), flight)))
            });
        async move {
            let (due, reply) = reply?;
            sleep_until(due).await;
            Some(reply)
        }
    }

    /// Asks for what comes next: an offer, the reply, or the gaps in it.
    async fn repeat(&mut self) -> Result<(), Offence> {
        if let Some(flight) = &mut self.flight {
            // A policer cuts a flight short. One part in several is likelier to be a chance loss, and pacing the rest
            // as for a policer would cost round trips.
            flight.has_gap |= 3 * self.exchange.missing_parts().count() > self.parts.into();
            self.is_measured = true;
            return self.ask_for(self.exchange.missing_parts()).await;
        }
        if !self.joins {
            let number = u8::try_from(self.sent.len()).unwrap_or(u8::MAX);
            self.sent.push(self.outbox.mailbox.now());
            return send(self.socket, &self.exchange.knock(number)).await;
        }
        // A question for a range that has had no offer could be repeated only with its padding.
        if self.exchange.confirms_places() {
            self.ask_for(0..self.parts).await?;
        }
        Ok(())
    }

    async fn join(&mut self) -> Result<(), Offence> {
        (self.joins, self.has_place) = (true, true);
        self.ask_for(0..self.parts).await
    }

    async fn ask_for(&self, parts: impl IntoIterator<Item = u8>) -> Result<(), Offence> {
        for datagram in self.exchange.join(parts) {
            send(self.socket, &datagram).await?;
        }
        Ok(())
    }

    async fn handle(&mut self, datagram: &[u8]) -> Result<Option<Reply>, Offence> {
        match self.exchange.handle(datagram) {
            Progress::Partial => {
                self.unanswered = None;
                let round_trip = self.measure(datagram).round_trip();
                let gap = self
                    .last_fragment
                    .replace(Instant::now())
                    .map(|last| last.elapsed());
                if self.fragments_to_tell > 0 {
                    self.fragments_to_tell -= 1;
                    self.outbox.tell(Event::Fragment(datagram.len() as u64));
                }
                let mut patience = PAUSE_BETWEEN_PARTS + round_trip / 2;
                // An outline is sent whole, however few parts came.
                let needed_parts = (self.exchange.missing_parts().max()).map_or(0, |last| last + 1);
                if needed_parts > self.parts {
                    self.outbox.tell(Event::Continued);
                    self.ask_for(self.parts..needed_parts).await?;
                    (self.parts, patience) = (needed_parts, patience + round_trip);
                }
                self.repair_at = match self.exchange.has_last_fragment() {
                    // Nothing more is queued, so what is missing was lost, or at most overtaken.
                    true => Some(Instant::now() + PAUSE_BETWEEN_PARTS),
                    false => self.repair_at.max(Some(Instant::now() + patience)),
                };
                // A needless repair of several parts would fill a slow link for seconds.
                let unknown = SLOWEST_FRAGMENT * u32::from(needed_parts > 1);
                self.spacing = gap.map_or(unknown, |gap| (gap * 3 / 2).min(SLOWEST_FRAGMENT));
            }
            Progress::Offered { wait, knock } => self.handle_offer(wait, knock).await?,
            Progress::Placed(wait) if self.has_place => self.outbox.tell(Event::Queue(wait)),
            Progress::Busy if !std::mem::replace(&mut self.was_refused, true) => {
                self.outbox.tell(Event::Answer(Answer::Busy(Vec::new())))
            }
            Progress::Busy | Progress::Placed(_) | Progress::Called(_) | Progress::Ignored => {}
            Progress::Unreadable => return Err(SealError::Unreadable.into()),
            Progress::Done(answer, body) => {
                let flight = self.measure(datagram);
                self.unanswered = None;
                return Ok(Some((answer, body, flight)));
            }
        }
        Ok(None)
    }

    async fn handle_offer(&mut self, wait: Duration, knock: u8) -> Result<(), Offence> {
        let Some(sent) = self.sent.get(usize::from(knock)) else {
            return Ok(());
        };
        let round_trip = *(self.round_trip).get_or_insert(self.outbox.mailbox.now() - *sent);
        if !self.joins {
            self.outbox.tell(Event::Offered { wait, round_trip });
        } else if knock == 0 && self.rejoins < MAX_REJOINS {
            self.rejoins += 1;
            self.join().await?;
        }
        Ok(())
    }

    /// Counts a fragment. Time in a line, or before a repeat, is no part of the round trip.
    fn measure(&mut self, fragment: &[u8]) -> FirstFlight {
        let now = self.outbox.mailbox.now();
        let sent = self.round_trip.map_or(self.sent[0], |it| now - it);
        let flight = (self.flight).get_or_insert_with(|| FirstFlight::new(sent, now));
        self.arrived_bytes += fragment.len();
        if !self.is_measured {
            flight.add(now, self.arrived_bytes);
        }
        *flight
    }
}

/// Gives the place up, so that nobody waits behind a reply that wouldn't be read.
impl Drop for Asker<'_> {
    fn drop(&mut self) {
        for farewell in self.exchange.join([]).iter().filter(|_| self.has_place) {
            send_unless_full(self.socket, farewell);
        }
    }
}
