//! Answers questions, pulls and probes that come as datagrams.
//!
//! A key agreement is most of what a reply costs, so a question is turned away before it: when the
//! link is full, and when the core is. The core is full if the socket never runs dry. Streams get
//! a turn after each batch, so no flood of datagrams can shut them out.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt as _;
use futures_util::future::Either;
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lanternway_net::datagram::{self, Incoming};
use lanternway_net::pull::{Pull, Verdict};
use lanternway_net::seal::{Opened, QUESTION_BYTES, SealingKey};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::downloads::Downloads;
use super::port::{Batch, DatagramPort, Peer};
use super::pulls::Pulls;
use super::scheduler::{Class, Party, Refusal, Unqueued, datagram_cost};
use super::sealed;

/// After this many key agreements without the socket running dry, the rest are turned away until
/// it does. They take about as long as a small reply may wait for the link.
const MAX_OPENED_IN_A_ROW: usize = 400;
/// Bounds the parts that wait for the link, or for their delta to be built.
const MAX_WAITING: usize = 4096;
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
}

/// A question that has been opened.
struct Exchange {
    question: Question,
    opened: Arc<Opened>,
    reply: OnceCell<Vec<u8>>,
}

#[derive(Default)]
struct Memory {
    exchanges: HashMap<Asked, Arc<Exchange>>,
    by_age: VecDeque<(Instant, Asked)>,
}

/// The key agreements since the socket last ran dry.
#[derive(Default)]
struct Run {
    tried: usize,
    failed: usize,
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
        }
    }

    pub(super) async fn run(&self) -> Infallible {
        let (mut batch, mut memory, mut run) = (Batch::new(), Memory::default(), Run::default());
        let (mut waiting, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(()) = waiting.next() => continue,
                () = self.port.receive(&mut batch) => {}
                Some(()) = transfers.next() => continue,
            }
            memory.forget_old();
            for (peer, bytes) in batch.datagrams() {
                let has_room = waiting.len() < MAX_WAITING;
                match Incoming::parse(bytes) {
                    Some(Incoming::Question { question, part }) => {
                        let asked = (*question, peer.address);
                        let admitted = match has_room {
                            true => self.admit(&asked, part, &mut memory, &mut run),
                            false => Err(Refusal::Busy),
                        };
                        match admitted {
                            Ok(exchange) => {
                                waiting.push(Either::Left(self.send_part(peer, exchange, part)))
                            }
                            Err(refusal) => self.refuse(peer, question, refusal),
                        }
                    }
                    Some(Incoming::Probe(id)) => self.answer_probe(peer, id),
                    None => match Pull::parse(bytes) {
                        Some(pull) if self.pulls.is_proved(peer, &pull) => {
                            transfers.extend(self.pull(peer, pull, &mut memory, &mut run));
                        }
                        Some(pull) => {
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
                run = Run::default();
            }
            tokio::task::yield_now().await;
        }
    }

    /// The exchange that a question belongs to.
    fn admit(
        &self,
        asked: &Asked,
        part: u8,
        memory: &mut Memory,
        run: &mut Run,
    ) -> Result<Arc<Exchange>, Refusal> {
        let Downloads {
            uplink, metrics, ..
        } = self.downloads;
        // A reply is of no use unless it is whole. So later parts have more room once the first
        // has been let in, and less if it may have been turned away.
        let room = match (memory.exchanges.get(asked), part) {
            (Some(known), _) if known.ends_before(part) => return Ok(known.clone()),
            (Some(_), 1..) => 2.0,
            (None, 1..) => 0.5,
            (_, 0) => 1.0,
        };
        if let Err(refusal) = uplink.wait_within(Party::Unproved, Class::Unproved, room) {
            metrics.shed.inc();
            metrics.datagrams_unread.inc();
            return Err(refusal);
        }
        self.open(asked, MAX_OPENED_IN_A_ROW, memory, run)
    }

    fn open(
        &self,
        asked: &Asked,
        most_in_a_row: usize,
        memory: &mut Memory,
        run: &mut Run,
    ) -> Result<Arc<Exchange>, Refusal> {
        let metrics = &self.downloads.metrics;
        if let Some(exchange) = memory.exchanges.get(asked) {
            return Ok(exchange.clone());
        }
        if run.tried >= most_in_a_row {
            metrics.datagrams_unread.inc();
            // Junk can't forge a handshake. But if the load is real, streams would only add to it.
            return Err(match run.failed > run.tried / 4 {
                true => Refusal::UseStream,
                false => Refusal::Busy,
            });
        }
        let Ok(opened) = self.key.open(&asked.0) else {
            run.tried += self.key.tries();
            run.failed += self.key.tries();
            metrics.datagrams_unreadable.inc();
            return Err(Refusal::UseStream);
        };
        run.tried += 1;
        metrics.datagrams_opened.inc();
        Ok(memory.remember(*asked, opened))
    }

    /// The transfer for a proved pull, unless it has one already.
    fn pull(
        &self,
        peer: Peer,
        pull: Pull,
        memory: &mut Memory,
        run: &mut Run,
    ) -> Option<impl Future<Output = ()> + use<'_, 'a>> {
        let question = Question::try_from(&pull.question[..]).ok();
        let pulls = self.pulls.pass_on(peer, pull)?;
        // Forged questions can use up only half of these.
        let open = |question| {
            self.open(
                &(question, peer.address),
                2 * MAX_OPENED_IN_A_ROW,
                memory,
                run,
            )
        };
        let opened = question.map(open).and_then(Result::ok);
        Some(
            self.pulls
                .serve(peer, pulls, opened.map(|exchange| exchange.opened.clone())),
        )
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
            .expected_wait(Party::Unproved, Class::Unproved);
        let verdict = match pull.unproved_run(datagram_bytes) {
            Some(run) if has_room && wait.is_ok() => {
                return Some(self.pulls.send_first_flight(peer, pull, run));
            }
            Some(_) => self.pulls.large_wait(peer),
            // Its token has only run out.
            None => Verdict::Wait(0),
        };
        self.pulls.advise(peer, &pull, verdict);
        None
    }

    async fn send_part(&self, peer: Peer, exchange: Arc<Exchange>, part: u8) {
        let (party, token) = (peer.party(), || self.pulls.token(peer));
        let seal = || sealed::reply_for_datagrams(self.downloads, &exchange.opened, party, token);
        let reply = exchange.reply.get_or_init(seal).await;
        let datagrams = datagram::reply_part(&exchange.question, reply, part);
        if !datagrams.is_empty() {
            let mut transfer = self.downloads.uplink.join(Party::Unproved, Class::Unproved);
            transfer.turn(datagram_cost(datagrams.len())).await;
            self.port.send(peer, &datagrams);
            let sent_bytes = &self.downloads.metrics.sent_bytes;
            sent_bytes.inc_by(datagrams.len() as u64);
        }
    }

    fn advise(&self, peer: Peer, advice: Unqueued, datagram: &[u8]) {
        let cost_bytes = datagram_cost(datagram.len());
        if self.downloads.uplink.charge(advice, cost_bytes) {
            self.port.send(peer, datagram);
        }
    }

    fn refuse(&self, peer: Peer, question: &Question, refusal: Refusal) {
        let datagram = match refusal {
            Refusal::Busy => datagram::busy(question),
            Refusal::UseStream => datagram::unreadable(question),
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
            question: asked.0,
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
