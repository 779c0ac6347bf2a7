//! Answers questions, pulls and probes that come as datagrams.
//!
//! A question is turned away before its key agreement if the link or the core is full. One from an
//! unproved address may wait only a moment, and its refusal has a token with which it can queue.
//! Streams get a turn after each batch, so no flood of datagrams can shut them out.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt as _;
use futures_util::future::Either;
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lanternway_net::datagram::{self, Incoming};
use lanternway_net::pull::{Pull, Verdict};
use lanternway_net::seal::{Opened, QUESTION_BYTES, SealingKey};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::agreements::Agreements;
use super::downloads::Downloads;
use super::port::{Batch, DatagramPort, Peer};
use super::pulls::Pulls;
use super::scheduler::{Class, Party, Range, Refusal, Unqueued, datagram_cost};
use super::sealed;

/// Bounds the parts that wait for the link, or for their delta to be built. Half are kept for
/// proved addresses.
const MAX_WAITING: usize = 8192;
/// A part that waits for a build is in no line, so the link's shares don't bound it. This does, for
/// each wide range.
const MAX_UNBUILT: usize = MAX_WAITING / 32;
/// Replies are remembered for the other parts of a question, and for one that is sent again.
const MAX_REMEMBERED: usize = 2048;
const MEMORY: Duration = Duration::from_secs(2);

type Question = [u8; QUESTION_BYTES];
/// A reply holds its address's token, so the same question from another address is another exchange.
type Asked = (Question, SocketAddr);

pub(super) struct Datagrams<'a> {
    port: &'a DatagramPort,
    pulls: Pulls<'a>,
    downloads: &'a Downloads,
    key: &'a SealingKey,
    /// How many parts wait for a build.
    unbuilt: Mutex<HashMap<Range, usize>>,
}

/// A question that has been opened.
struct Exchange {
    opened: Arc<Opened>,
    reply: OnceCell<Vec<u8>>,
}

#[derive(Default)]
struct Memory {
    exchanges: HashMap<Asked, Arc<Exchange>>,
    by_age: VecDeque<(Instant, Asked)>,
    agreements: Agreements,
}

/// One datagram of a question.
#[derive(Clone, Copy)]
struct Request {
    peer: Peer,
    party: Party,
    question: Question,
    part: u8,
    /// Whether its client would come back with a token.
    takes_token: bool,
}

/// Why a question gets no reply.
enum Unread {
    NoRoom(Refusal),
    OtherKey,
}

impl<'a> Datagrams<'a> {
    pub(super) fn new(
        port: &'a DatagramPort,
        downloads: &'a Downloads,
        key: &'a SealingKey,
    ) -> Self {
        Self {
            port,
            pulls: Pulls::new(port, downloads),
            downloads,
            key,
            unbuilt: Mutex::default(),
        }
    }

    pub(super) async fn run(&self) -> Infallible {
        let (mut batch, mut memory) = (Batch::new(), Memory::default());
        let (mut waiting, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(()) = waiting.next() => continue,
                () = self.port.receive(&mut batch) => {}
                Some(()) = transfers.next() => continue,
            }
            memory.forget_old();
            for (mut peer, bytes) in batch.datagrams() {
                match Incoming::parse(bytes) {
                    Some(Incoming::Question {
                        question,
                        part,
                        token,
                        ..
                    }) => {
                        let is_proved = token.is_some_and(|it| self.pulls.is_proved(peer, it));
                        peer.is_proved = is_proved;
                        let request = Request {
                            peer,
                            party: if is_proved {
                                peer.party()
                            } else {
                                Party::Unproved
                            },
                            question: *question,
                            part,
                            takes_token: token.is_some() && !is_proved,
                        };
                        match self.admit(request, waiting.len(), &mut memory) {
                            Ok(it) => waiting.push(Either::Left(self.send_part(request, it))),
                            Err(cause) => self.refuse(request, cause),
                        }
                    }
                    Some(Incoming::Probe(id) | Incoming::Knock(id)) => self.answer_probe(peer, id),
                    Some(Incoming::Join { .. }) => {}
                    None => match Pull::parse(bytes) {
                        Some(pull) if self.pulls.is_proved(peer, pull.token) => {
                            peer.is_proved = true;
                            transfers.extend(self.pull(peer, pull, &mut memory));
                        }
                        Some(pull) => {
                            let has_room = has_room(Party::Unproved, waiting.len());
                            let flight = self.first_flight(peer, pull, bytes.len(), has_room);
                            waiting.extend(flight.map(Either::Right));
                        }
                        None => {}
                    },
                }
                // It goes, or joins the backlog, before the next question is judged by that.
                while let Some(Some(())) = waiting.next().now_or_never() {}
            }
            while let Some(Some(())) = transfers.next().now_or_never() {}
            if batch.was_last() {
                memory.agreements = Agreements::default();
            }
            tokio::task::yield_now().await;
        }
    }

    /// The exchange that a request belongs to, if there is room for it beside `waiting` others.
    fn admit(
        &self,
        request: Request,
        waiting: usize,
        memory: &mut Memory,
    ) -> Result<Arc<Exchange>, Unread> {
        let Downloads {
            uplink, metrics, ..
        } = self.downloads;
        let asked = (request.question, request.peer.address);
        // A reply is of no use unless it is whole. So later parts have more room once the first
        // has been let in, and less if it may have been turned away.
        let room = match (memory.exchanges.get(&asked), request.part) {
            (Some(known), part) if known.ends_before(part) => return Ok(known.clone()),
            (Some(_), 1..) => 2.0,
            (None, 1..) => 0.5,
            (_, 0) => 1.0,
        };
        let has_share = self.add_unbuilt(request.party, 0) < MAX_UNBUILT;
        let wait = match has_room(request.party, waiting) && has_share {
            true => uplink.wait_within(request.party, Class::Datagram, room),
            false => Err(Refusal::Busy),
        };
        if let Err(refusal) = wait {
            metrics.shed.inc();
            metrics.datagrams_unread.inc();
            return Err(Unread::NoRoom(refusal));
        }
        self.open(asked, request.party, memory)
    }

    fn open(
        &self,
        asked: Asked,
        party: Party,
        memory: &mut Memory,
    ) -> Result<Arc<Exchange>, Unread> {
        let metrics = &self.downloads.metrics;
        if let Some(exchange) = memory.exchanges.get(&asked) {
            return Ok(exchange.clone());
        }
        if let Err(refusal) = memory.agreements.take(party) {
            metrics.datagrams_unread.inc();
            return Err(Unread::NoRoom(refusal));
        }
        let Ok(opened) = self.key.open(&asked.0) else {
            memory.agreements.fail(self.key.tries());
            metrics.datagrams_unreadable.inc();
            return Err(Unread::OtherKey);
        };
        metrics.datagrams_opened.inc();
        Ok(memory.remember(asked, opened))
    }

    /// The transfer for a proved pull, unless it has one already.
    fn pull(
        &self,
        peer: Peer,
        pull: Pull,
        memory: &mut Memory,
    ) -> Option<impl Future<Output = ()> + use<'_, 'a>> {
        let question = Question::try_from(&pull.question[..]).ok();
        let pulls = self.pulls.pass_on(peer, pull)?;
        let open = |question| {
            self.open((question, peer.address), peer.party(), memory)
                .ok()
        };
        let opened = question.and_then(open).map(|it| it.opened.clone());
        Some(self.pulls.serve(peer, pulls, opened))
    }

    /// What is to be sent for an unproved pull. Without room for that, it gets only its token.
    fn first_flight(
        &self,
        peer: Peer,
        pull: Pull,
        datagram_bytes: usize,
        has_room: bool,
    ) -> Option<impl Future<Output = ()> + use<'_, 'a>> {
        let wait = self
            .downloads
            .uplink
            .expected_wait(Party::Unproved, Class::FirstFlight);
        let kind = match datagram_bytes {
            datagram::DATAGRAM_BYTES => Unqueued::Refusal,
            _ => Unqueued::Wait,
        };
        let verdict = match pull.unproved_run(datagram_bytes) {
            Some(run) if has_room && wait.is_ok() => {
                return Some(self.pulls.send_first_flight(peer, pull, run, kind));
            }
            Some(_) => self.pulls.large_wait(peer),
            // Its token has only run out.
            None => Verdict::Wait(0),
        };
        self.pulls.advise(peer, &pull, verdict, kind);
        None
    }

    async fn send_part(&self, request: Request, exchange: Arc<Exchange>) {
        let Request { peer, party, .. } = request;
        let (opened, token) = (&exchange.opened, || self.pulls.token(peer));
        let seal = || sealed::reply_for_datagrams(self.downloads, opened, peer.party(), token);
        self.add_unbuilt(party, 1);
        let reply = exchange.reply.get_or_init(seal).await;
        self.add_unbuilt(party, -1);
        let datagrams = datagram::reply_part(&request.question, reply, request.part);
        if !datagrams.is_empty() {
            let mut transfer = self.downloads.uplink.join(party, Class::Datagram);
            transfer.turn(datagram_cost(datagrams.len())).await;
            self.port.send(peer, &datagrams);
            let sent_bytes = &self.downloads.metrics.sent_bytes;
            sent_bytes.inc_by(datagrams.len() as u64);
        }
    }

    /// The new count of the party's widest range. Unproved parts have only their half of the table.
    fn add_unbuilt(&self, party: Party, change: isize) -> usize {
        let Some(range) = party.ranges().last().filter(|_| party != Party::Unproved) else {
            return 0;
        };
        let mut unbuilt = self.unbuilt.lock().expect("no panic under the lock");
        let count = (unbuilt.remove(&range).unwrap_or(0)).saturating_add_signed(change);
        unbuilt.extend((count > 0).then_some((range, count)));
        count
    }

    fn advise(&self, peer: Peer, advice: Unqueued, datagram: &[u8]) {
        let cost_bytes = datagram_cost(datagram.len());
        if self.downloads.uplink.charge(advice, cost_bytes) {
            self.port.send(peer, datagram);
        }
    }

    /// One refusal is enough for all the parts of a question.
    fn refuse(&self, request: Request, cause: Unread) {
        let Request { peer, question, .. } = request;
        if request.part > 0 {
            return;
        }
        // The queue may grow while the client comes back, so the offer leaves a margin.
        let offer = || (self.downloads.uplink).wait_within(peer.party(), Class::Datagram, 0.8);
        let datagram = match cause {
            Unread::NoRoom(_) if let Some(Ok(wait)) = request.takes_token.then(offer) => {
                datagram::prove(&question, wait, self.pulls.token(peer))
            }
            Unread::NoRoom(Refusal::Busy) => datagram::busy(&question),
            Unread::NoRoom(Refusal::UseStream) | Unread::OtherKey => {
                datagram::unreadable(&question)
            }
        };
        self.advise(peer, Unqueued::Refusal, &datagram);
    }

    fn answer_probe(&self, peer: Peer, id: datagram::Id) {
        let wait = match self.pulls.large_wait(peer) {
            Verdict::Wait(wait_ms) => Duration::from_millis(wait_ms.into()),
            Verdict::Busy | Verdict::Lacks => datagram::NEVER,
        };
        self.advise(peer, Unqueued::Wait, &datagram::wait(id, wait));
    }
}

fn has_room(party: Party, waiting: usize) -> bool {
    waiting < MAX_WAITING / if party == Party::Unproved { 2 } else { 1 }
}

impl Exchange {
    /// Clients send spare parts. One past the reply's end costs nothing, and must not draw a refusal.
    fn ends_before(&self, part: u8) -> bool {
        let reply = self.reply.get();
        reply.is_some_and(|reply| reply.len() <= usize::from(part) * datagram::PART_BYTES)
    }
}

impl Memory {
    fn remember(&mut self, asked: Asked, opened: Opened) -> Arc<Exchange> {
        let exchange = Arc::new(Exchange {
            opened: Arc::new(opened),
            reply: OnceCell::new(),
        });
        self.exchanges.insert(asked, exchange.clone());
        self.by_age.push_back((Instant::now(), asked));
        exchange
    }

    fn forget_old(&mut self) {
        let now = Instant::now();
        while let Some((since, asked)) = self.by_age.front()
            && (self.by_age.len() > MAX_REMEMBERED || *since + MEMORY < now)
        {
            self.exchanges.remove(asked);
            self.by_age.pop_front();
        }
    }
}
