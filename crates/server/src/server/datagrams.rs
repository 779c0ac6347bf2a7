//! The loop that reads datagrams, and gives out turns between its reads.
//!
//! Reading a request and making an offer are cheap, and come first. All costly work needs a turn, and
//! a slice of turns is given when the socket has run dry, or when they are owed their share of the time.
//! Streams run after each step, so no flood of datagrams can shut them out.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt as _;
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lanternway_net::datagram::{self, Incoming};
use lanternway_net::pull::{Pull, Verdict};
use lanternway_net::seal::SealingKey;
use tokio::time::Instant;

use super::downloads::Downloads;
use super::held::Arrivals;
use super::port::{Batch, DatagramPort, Peer};
use super::pulls::Pulls;
use super::questions::{Kind, Questions, Request};
use super::scheduler::{Class, Party, Unqueued};
use super::seats::Seats;
use crate::restart::{contained, contained_future};

struct Datagrams<'a> {
    pulls: &'a Pulls<'a>,
    questions: Questions<'a>,
    downloads: &'a Downloads,
    seats: &'a Seats,
}

/// A datagram that makes its handler panic costs only its own request. Any other panic costs the places in line.
pub(super) async fn serve(
    port: &Arc<DatagramPort>,
    downloads: &Downloads,
    key: &Arc<SealingKey>,
    held: &Arrivals,
) -> Infallible {
    crate::restarted("the service of datagrams", || {
        // This panics if the last panic left the scheduler half changed. Nothing could be served
        // then, so the process must end.
        downloads.uplink.has_turn();
        serve_until_a_panic(port, downloads, key, held)
    })
    .await
}

async fn serve_until_a_panic(
    port: &Arc<DatagramPort>,
    downloads: &Downloads,
    key: &Arc<SealingKey>,
    held: &Arrivals,
) -> Infallible {
    let (pulls, seats, uplink) = (
        &Pulls::new(port, downloads),
        &Seats::default(),
        &downloads.uplink,
    );
    let watchers_seats = &[Seats::default(), Seats::new(held.room)];
    let questions = Questions::new(port, pulls, downloads, key, seats, watchers_seats);
    let datagrams = Datagrams {
        pulls,
        questions,
        downloads,
        seats,
    };
    let (mut batch, mut line) = (Batch::new(), FuturesUnordered::new());
    let (mut flights, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut watches = FuturesUnordered::new();
    watches.push(
        datagrams
            .questions
            .call_watchers(held)
            .map(drop)
            .left_future(),
    );
    loop {
        let has_read = !uplink.owes_slice()
            && tokio::select! {
                biased;
                () = port.receive(&mut batch) => true,
                Some(()) = line.next() => continue,
                Some(()) = flights.next() => continue,
                Some(()) = transfers.next() => continue,
                Some(()) = watches.next() => continue,
                () = uplink.due() => false,
            };
        let (began, is_slice) = (Instant::now(), !has_read || batch.was_last());
        if is_slice {
            uplink.begin_slice();
        }
        let mut handle = |mut peer: Peer, bytes: &[u8]| {
            let incoming = Incoming::parse(bytes);
            if let Some(Incoming::Watch { question, token }) = incoming {
                peer.is_proved = pulls.is_proved(peer, token);
                let watch = datagrams.questions.watch(peer, *question);
                watches.extend(watch.map(|it| contained_future(it).right_future()));
            } else if let Some(incoming) = incoming {
                line.extend((datagrams.ask(peer, incoming, bytes.len())).map(contained_future));
                // It goes, or joins the backlog, before the next is judged by that.
                advance(&mut line);
            } else if let Some(pull) = Pull::parse(bytes) {
                peer.is_proved = pulls.is_proved(peer, pull.token);
                if peer.is_proved {
                    transfers.extend(datagrams.pull(peer, pull).map(contained_future));
                } else {
                    let flight = datagrams.first_flight(peer, pull, bytes.len());
                    flights.extend(flight.map(contained_future));
                    advance(&mut flights);
                }
            }
        };
        for (peer, bytes) in batch.datagrams().take_while(|_| has_read) {
            contained(|| handle(peer, bytes));
        }
        if is_slice {
            uplink.release();
        }
        advance(&mut line);
        advance(&mut flights);
        advance(&mut transfers);
        advance(&mut watches);
        let is_behind = &downloads.are_datagrams_behind;
        is_behind.store(!batch.was_last() || uplink.has_turn(), Relaxed);
        tokio::task::yield_now().await;
        is_behind.store(false, Relaxed);
        if is_slice {
            uplink.end_slice(began.elapsed());
        } else {
            uplink.note_reading(began.elapsed());
        }
    }
}

/// Runs each as far as it can go without waiting.
fn advance(tasks: &mut FuturesUnordered<impl Future<Output = ()>>) {
    while let Some(Some(())) = tasks.next().now_or_never() {}
}

impl<'a> Datagrams<'a> {
    /// What waits in line, if the datagram has taken a place there.
    fn ask(
        &self,
        mut peer: Peer,
        incoming: Incoming<'_>,
        datagram_bytes: usize,
    ) -> Option<impl Future<Output = ()> + use<'_, 'a>> {
        let longest_wait = match incoming {
            Incoming::Join { longest_wait, .. } => longest_wait,
            _ => datagram::MAX_PROVED_WAIT,
        };
        let (&question, parts, token, kind, spare_bytes) = match incoming {
            Incoming::Join {
                question,
                parts,
                token,
                ..
            } => (question, parts, Some(token), Kind::Join, 0),
            Incoming::Question {
                question,
                part,
                token,
                spare_bytes,
            } => {
                let kind = token.map_or(Kind::Tokenless, |_| Kind::Padded);
                (question, 1 << part, token, kind, spare_bytes)
            }
            Incoming::Watch { .. } => return None,
            Incoming::Knock(id) => {
                self.questions.answer_knock(peer, id);
                return None;
            }
            Incoming::Probe(id) => {
                self.answer_probe(peer, id);
                return None;
            }
        };
        peer.is_proved = token.is_some_and(|token| self.pulls.is_proved(peer, token));
        self.questions.handle(Request {
            peer,
            question,
            parts,
            kind,
            spare_bytes,
            longest_wait,
            earned_bytes: match kind {
                Kind::Join => usize::MAX,
                _ => datagram::AMPLIFICATION * datagram_bytes,
            },
        })
    }

    /// The transfer for a proved pull, unless it has one already.
    fn pull(&self, peer: Peer, pull: Pull) -> Option<impl Future<Output = ()> + use<'_, 'a>> {
        let question = pull.question[..].try_into().ok();
        let pulls = self.pulls.pass_on(peer, pull)?;
        let opened = async move { self.questions.open_proved(peer, question?).await };
        Some(self.pulls.serve(peer, pulls, Box::pin(opened)))
    }

    /// What is to be sent for an unproved pull. Without room for that, it gets only its token.
    fn first_flight(
        &self,
        peer: Peer,
        pull: Pull,
        datagram_bytes: usize,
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
            Some(run)
                if wait.is_ok()
                    && let Some(seat) = self.seats.take(Party::Unproved) =>
            {
                let flight = self.pulls.send_first_flight(peer, pull, run, kind);
                return Some(flight.map(|()| drop(seat)));
            }
            Some(_) => self.pulls.large_wait(peer),
            // Its token has only run out.
            None => Verdict::Wait(0),
        };
        self.pulls.advise(peer, &pull, verdict, kind);
        None
    }

    fn answer_probe(&self, peer: Peer, id: datagram::Id) {
        let wait = match self.pulls.large_wait(peer) {
            Verdict::Wait(wait_ms) => Duration::from_millis(wait_ms.into()),
            Verdict::Busy | Verdict::Lacks => datagram::NEVER,
        };
        self.questions
            .advise(peer, Unqueued::Wait, &datagram::wait(id, wait));
    }
}
