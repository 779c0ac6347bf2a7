//! Answers questions and probes that come as datagrams.
//!
//! A key agreement is most of what a reply costs, so a question is turned away before it: when the
//! link is full, and when the core is. The core is full if the socket never runs dry. Streams get
//! a turn after each batch, so no flood of datagrams can shut them out.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt as _;
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lanternway_net::datagram::{self, Incoming};
use lanternway_net::seal::{Opened, QUESTION_BYTES, SealingKey};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::downloads::Downloads;
use super::port::{Batch, DatagramPort, Peer};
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

pub(super) struct Datagrams<'a> {
    port: DatagramPort,
    downloads: &'a Downloads,
    key: &'a SealingKey,
}

/// A question that has been opened.
struct Exchange {
    question: Question,
    opened: Opened,
    reply: OnceCell<Vec<u8>>,
}

#[derive(Default)]
struct Memory {
    exchanges: HashMap<Question, Arc<Exchange>>,
    by_age: VecDeque<(Instant, Question)>,
}

/// The key agreements since the socket last ran dry.
#[derive(Default)]
struct Run {
    tried: usize,
    failed: usize,
}

impl<'a> Datagrams<'a> {
    pub(super) fn new(port: DatagramPort, downloads: &'a Downloads, key: &'a SealingKey) -> Self {
        Self {
            port,
            downloads,
            key,
        }
    }

    pub(super) async fn run(&self) -> Infallible {
        let (mut batch, mut memory, mut run) = (Batch::new(), Memory::default(), Run::default());
        let mut waiting = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = waiting.next() => continue,
                () = self.port.receive(&mut batch) => {}
            }
            memory.forget_old();
            for (peer, bytes) in batch.datagrams() {
                let (question, part) = match Incoming::parse(bytes) {
                    Some(Incoming::Question { question, part }) => (question, part),
                    Some(Incoming::Probe(id)) => {
                        self.advise(peer, Unqueued::Wait, &datagram::wait(id, self.large_wait()));
                        continue;
                    }
                    None => continue,
                };
                let admitted = match waiting.len() < MAX_WAITING {
                    true => self.admit(question, part, &mut memory, &mut run),
                    false => Err(datagram::busy(question)),
                };
                match admitted {
                    Ok(exchange) => waiting.push(self.send_part(peer, exchange, part)),
                    Err(refusal) => self.advise(peer, Unqueued::Refusal, &refusal),
                }
                // It goes, or joins the backlog, before the next question is judged by that.
                while let Some(Some(())) = waiting.next().now_or_never() {}
            }
            if batch.was_last() {
                run = Run::default();
            }
            tokio::task::yield_now().await;
        }
    }

    /// The exchange that a question belongs to, or the datagram that turns it away.
    fn admit(
        &self,
        question: &Question,
        part: u8,
        memory: &mut Memory,
        run: &mut Run,
    ) -> Result<Arc<Exchange>, Vec<u8>> {
        let Downloads {
            uplink, metrics, ..
        } = self.downloads;
        let known = memory.exchanges.get(question);
        // A reply is of no use unless it is whole. So later parts have more room once the first
        // has been let in, and less if it may have been turned away.
        let room = match (known, part) {
            (Some(_), 1..) => 2.0,
            (None, 1..) => 0.5,
            (_, 0) => 1.0,
        };
        if let Err(refusal) = uplink.wait_within(Party::Unproved, Class::Unproved, room) {
            metrics.shed.inc();
            metrics.datagrams_unread.inc();
            return Err(match refusal {
                Refusal::Busy => datagram::busy(question),
                Refusal::UseStream => datagram::unreadable(question),
            });
        }
        if let Some(exchange) = known {
            return Ok(exchange.clone());
        }
        if run.tried >= MAX_OPENED_IN_A_ROW {
            metrics.datagrams_unread.inc();
            // Junk can't forge a handshake. But if the load is real, streams would only add to it.
            return Err(match run.failed > run.tried / 4 {
                true => datagram::unreadable(question),
                false => datagram::busy(question),
            });
        }
        run.tried += 1;
        let Ok(opened) = self.key.open(question) else {
            run.failed += 1;
            metrics.datagrams_unreadable.inc();
            return Err(datagram::unreadable(question));
        };
        metrics.datagrams_opened.inc();
        Ok(memory.remember(*question, opened))
    }

    async fn send_part(&self, peer: Peer, exchange: Arc<Exchange>, part: u8) {
        let seal = || sealed::reply_for_datagrams(self.downloads, &exchange.opened);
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

    fn large_wait(&self) -> Duration {
        let wait = self
            .downloads
            .uplink
            .expected_wait(Party::Unproved, Class::Large);
        wait.ok()
            .filter(|_| self.downloads.gate.is_open())
            .unwrap_or(datagram::NEVER)
    }
}

impl Memory {
    fn remember(&mut self, question: Question, opened: Opened) -> Arc<Exchange> {
        let exchange = Arc::new(Exchange {
            question,
            opened,
            reply: OnceCell::new(),
        });
        self.exchanges.insert(question, exchange.clone());
        self.by_age.push_back((Instant::now(), question));
        exchange
    }

    fn forget_old(&mut self) {
        let now = Instant::now();
        while let Some((since, question)) = self.by_age.front()
            && (self.by_age.len() > MAX_REMEMBERED || *since + MEMORY < now)
        {
            self.exchanges.remove(question);
            self.by_age.pop_front();
        }
    }
}
