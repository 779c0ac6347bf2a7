//! Brings one link's ranges of a long body, and chooses what carries them.
//!
//! **A link pulls by datagram where a question has been answered so, and streams bring what the pull doesn't.** They take
//! over if it fails or falls into [`silence`], and [`race`] it if it is slow.

mod flow;
mod line;
mod pull;
mod pulse;
mod race;
mod silence;
#[cfg(test)]
mod tests;
mod wanted;

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use lanternway_net::http::HttpError;
use lanternway_net::time::{Instant, sleep_until};
use lanternway_net::{
    Stream, Transport, datagram::MAX_LINE_WAIT, http as client, seal::Question, wire,
};

pub(super) use self::flow::Flow;
use self::flow::Opening;
pub(super) use self::line::Line;
pub(super) use self::pull::Pull;
use self::pulse::Pulse;
use self::race::Race;
use self::wanted::Wanted;
use super::{Order, Orders, Outbox, narrow};
use crate::machine::{Answer, Event, Subject};
use crate::sending::{self, Leaving};
use crate::{Offence, Policy, Server};

/// What TCP sends before it first waits. So much is on its way whatever the client does.
const FIRST_WINDOW_BYTES: u64 = 14_480;

/// The way to one server.
#[derive(Clone)]
pub(super) struct Route<'a> {
    pub transport: &'a dyn Transport,
    pub server: Server,
    pub policy: &'a Policy,
    pub outbox: Outbox<'a>,
    /// Whether it has turned out not to know a snapshot's own path.
    is_file_server: bool,
}

pub(super) struct Carrier<'a> {
    route: Route<'a>,
    subject: Subject,
    wanted: Wanted,
    pull: Option<Pull<'a>>,
    race: Race,
    opening: Vec<Opening<'a>>,
    flows: Vec<Flow>,
    silent: Option<Silent>,
    /// The most to ask of one flow, if the path seems to cut them.
    flow_bytes: Option<u64>,
    /// One for each of its short flows, of which the download has only so many.
    places: Vec<Arc<()>>,
}

/// What has fallen silent.
enum Silent {
    Pull,
    Flow(Box<Flow>),
}

/// What has happened on a pull or a flow.
enum Step {
    Promise(Duration),
    Bytes {
        offset: u64,
        bytes: Bytes,
        wire_bytes: usize,
    },
    /// A reply is whole.
    End,
    /// The server is busy, or lacks the body.
    Refusal(Answer),
    /// It may be a file server, which has only the snapshot in use. The flow is spent.
    UnknownPath,
}

enum Happening {
    Pulled(io::Result<Step>),
    Opened(Result<Flow, Offence>),
    Streamed(usize, Result<Step, Offence>),
    Stirred(Result<Step, Offence>),
}

impl<'a> Route<'a> {
    pub fn new(
        transport: &'a dyn Transport,
        server: Server,
        policy: &'a Policy,
        outbox: Outbox<'a>,
    ) -> Self {
        Self {
            transport,
            server,
            policy,
            outbox,
            is_file_server: false,
        }
    }
}

impl<'a> Carrier<'a> {
    pub fn new(route: Route<'a>, subject: Subject, pull: Option<Pull<'a>>) -> Self {
        Self {
            route,
            subject,
            wanted: Wanted::default(),
            pull,
            race: Race::default(),
            opening: Vec::new(),
            flows: Vec::new(),
            silent: None,
            flow_bytes: None,
            places: Vec::new(),
        }
    }

    /// Takes over the connection of the link's question. What is still to come on it is wanted.
    pub fn with_flow(mut self, flow: Flow) -> Self {
        (flow.asked()).for_each(|range| self.wanted.add(range.clone()));
        self.flows.push(flow);
        self
    }

    /// Runs until the server refuses or fails.
    pub async fn run(mut self, mut orders: Orders) -> Result<(), Offence> {
        loop {
            while let Ok(order) = orders.try_recv() {
                self.handle_order(order).await;
            }
            self.ask()?;
            let due = self.next_silence();
            let refusal = tokio::select! {
                biased;
                happening = self.next() => self.handle(happening)?,
                Some(order) = orders.recv() => {
                    self.handle_order(order).await;
                    None
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    self.handle_silence();
                    None
                }
            };
            if let Some(refusal) = refusal {
                self.route.outbox.tell(Event::Answer(refusal));
                return Ok(());
            }
        }
    }

    pub async fn handle_order(&mut self, order: Order) {
        match (order, &mut self.pull) {
            (Order::Want(range), _) => self.wanted.add(range),
            (Order::Withdraw(range), _) => self.wanted.remove(&range),
            (Order::Pull(datagram), Some(pull)) => {
                let sent = pull.send(&datagram).await;
                sent.unwrap_or_else(|_| self.end_pull());
            }
            _ => {}
        }
    }

    /// Whether the pull is what brings the bytes. Any stream is then a racer.
    fn is_pulling(&self) -> bool {
        self.pull.is_some() && self.silent.is_none()
    }

    /// Asks for what nothing is bringing.
    fn ask(&mut self) -> Result<(), Offence> {
        self.close_useless();
        if self.is_pulling() {
            return self.race();
        }
        let mut unasked = self.unasked();
        match self.flow_bytes {
            Some(flow_bytes) => self.ask_short_flows(&mut unasked, flow_bytes)?,
            None => {
                for flow in &mut self.flows {
                    while flow.takes_request()
                        && let Some(range) = unasked.take(u64::MAX)
                    {
                        flow.ask(&self.route, self.subject, range)?;
                    }
                }
            }
        }
        let most_bytes = self.flow_bytes.unwrap_or(u64::MAX);
        // These are for the flows that are being opened.
        (self.opening.iter()).for_each(|_| _ = unasked.take(most_bytes));
        let was_opening = !self.opening.is_empty();
        while self.has_room() && unasked.take(most_bytes).is_some() {
            self.opening.push(Flow::open(self.route.clone()));
        }
        // Of several handshakes one is often lost, which costs a second. So the last short flows have a spare.
        let are_last = !was_opening && !self.opening.is_empty() && unasked.bytes() == 0;
        if self.flow_bytes.is_some() && are_last {
            self.opening.push(Flow::open(self.route.clone()));
        }
        Ok(())
    }

    fn close_useless(&mut self) {
        // Its server would go on repeating its bytes, which on a thin line starves the flow that has taken over.
        if self.wanted.bytes() == 0 && matches!(self.silent, Some(Silent::Flow(_))) {
            self.silent = None;
        }
        self.flows.retain(|flow| !flow.is_spent);
        for flow in std::mem::take(&mut self.flows) {
            // A racer's first reply tells its speed, whether or not its bytes are still wanted.
            if flow.is_worth_keeping(&self.wanted) || self.is_pulling() && !flow.is_used {
                self.flows.push(flow);
            } else if !flow.is_idle() && self.is_cut_likely() {
                // The machine has probably withdrawn its bytes because it had stopped.
                self.shorten(self.length_of_cut(&flow.pulse));
            }
        }
    }

    /// Each has one request. TCP is silent for seconds after losses, so until a cut is likely all but one only connect.
    fn ask_short_flows(&mut self, unasked: &mut Wanted, flow_bytes: u64) -> Result<(), Offence> {
        let (idle, busy): (Vec<_>, _) = self.flows.drain(..).partition(Flow::is_idle);
        self.flows = busy;
        for mut flow in idle.into_iter().filter(|it| !it.is_used) {
            if let Some(range) = unasked.take(flow_bytes) {
                if self.flows.is_empty() || self.is_cut_likely() {
                    flow.ask(&self.route, self.subject, range)?;
                }
                self.flows.push(flow);
            }
        }
        Ok(())
    }

    fn unasked(&self) -> Wanted {
        let mut unasked = self.wanted.clone();
        (self.flows.iter().flat_map(Flow::asked)).for_each(|range| unasked.remove(range));
        unasked
    }

    /// Whether one more flow may be opened.
    fn has_room(&mut self) -> bool {
        let count = self.flows.len() + self.opening.len();
        let (is_cut, line) = (self.flow_bytes.is_some(), self.route.outbox.mailbox.line());
        (self.places).resize(count * usize::from(is_cut), line.short_flows.clone());
        count == 0 || is_cut && line.has_room()
    }

    /// Each wait lives as long as this one, since a socket wakes nobody for a wait that was dropped.
    async fn next(&mut self) -> Happening {
        let (route, subject) = (&self.route, self.subject);
        let mut pull = pin!(self.pull.as_mut().map(Pull::next));
        let mut silent = match &mut self.silent {
            Some(Silent::Flow(flow)) => Some(Box::pin(flow.next(route, subject))),
            _ => None,
        };
        let mut flows =
            Vec::from_iter((self.flows.iter_mut()).map(|it| Box::pin(it.next(route, subject))));
        poll_fn(|context| {
            if let Some(Poll::Ready(step)) = pull.as_mut().as_pin_mut().map(|it| it.poll(context)) {
                return Poll::Ready(Happening::Pulled(step));
            }
            if let Some(Poll::Ready(step)) = silent.as_mut().map(|it| it.as_mut().poll(context)) {
                return Poll::Ready(Happening::Stirred(step));
            }
            for (index, flow) in flows.iter_mut().enumerate() {
                if let Poll::Ready(step) = flow.as_mut().poll(context) {
                    return Poll::Ready(Happening::Streamed(index, step));
                }
            }
            for index in 0..self.opening.len() {
                if let Poll::Ready(opened) = self.opening[index].as_mut().poll(context) {
                    drop(self.opening.remove(index));
                    return Poll::Ready(Happening::Opened(opened));
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Returns the server's refusal, which ends the link.
    fn handle(&mut self, happening: Happening) -> Result<Option<Answer>, Offence> {
        match happening {
            Happening::Pulled(Ok(step)) => {
                let has_stirred = self
                    .pull
                    .as_ref()
                    .is_some_and(|it| it.pulse.owed_from.is_none());
                if self.silent.is_some() && has_stirred {
                    self.go_back();
                }
                if let (Step::Promise(wait), Some(pull)) = (&step, &mut self.pull) {
                    pull.pulse.handle_promise(*wait);
                }
                return Ok(self.take(step));
            }
            Happening::Pulled(Err(_)) => self.end_pull(),
            Happening::Opened(Ok(flow)) => self.flows.push(flow),
            Happening::Opened(Err(_)) if self.is_pulling() => self.give_up_race(),
            Happening::Opened(Err(offence)) => return Err(offence),
            Happening::Streamed(_, step) if self.is_pulling() => self.handle_racer(step),
            // A full server explains the silence, and the silent one has a place in its line.
            Happening::Streamed(_, Ok(Step::Refusal(Answer::Busy(_)))) if self.silent.is_some() => {
                self.flows.clear();
                self.go_back();
            }
            Happening::Streamed(_, Ok(Step::End)) if self.flow_bytes.is_some() => {
                self.route.outbox.mailbox.line().handle_whole_short_flow();
            }
            Happening::Streamed(_, Ok(step)) => return Ok(self.take_from_stream(step)),
            Happening::Streamed(index, Err(offence)) => {
                let flow = self.flows.remove(index);
                self.handle_failure(&flow, offence)?;
            }
            Happening::Stirred(Ok(step)) => {
                self.go_back();
                return Ok(self.take_from_stream(step));
            }
            Happening::Stirred(Err(_)) => self.silent = None,
        }
        Ok(None)
    }

    fn take_from_stream(&mut self, step: Step) -> Option<Answer> {
        let Outbox { id, mailbox } = self.route.outbox;
        if let Step::Bytes { offset, bytes, .. } = &step {
            (mailbox.puller()).withdraw(id, narrow(*offset..offset + bytes.len() as u64));
        }
        self.take(step)
    }

    fn take(&mut self, step: Step) -> Option<Answer> {
        let outbox = self.route.outbox;
        match step {
            Step::Promise(wait) => outbox.tell(Event::Queue(wait)),
            Step::Bytes {
                offset,
                bytes,
                wire_bytes,
            } => {
                self.wanted.remove(&(offset..offset + bytes.len() as u64));
                outbox.tell(Event::Chunk {
                    offset,
                    bytes,
                    wire_bytes,
                });
            }
            Step::End => {}
            Step::UnknownPath => self.route.is_file_server = true,
            Step::Refusal(answer) => return Some(answer),
        }
        None
    }

    fn end_pull(&mut self) {
        if self.pull.take().is_some() {
            self.silent = None;
        }
    }

    /// Passes the offence on, unless another flow may do better.
    fn handle_failure(&mut self, flow: &Flow, offence: Offence) -> Result<(), Offence> {
        let server = &mut self.route.server;
        match &offence {
            // There only a request shows whether an address can be reached.
            Offence::Http(HttpError::Connect(_))
                if cfg!(target_family = "wasm") && server.second.is_some() =>
            {
                server.endpoint = server.second.take().ok_or(offence)?.into();
            }
            Offence::Http(_) if flow.is_used && !flow.is_in_mid_reply() => {}
            Offence::Http(_) => {
                let flow_bytes = self.shorter_than(&flow.pulse).ok_or(offence)?;
                self.shorten(Some(flow_bytes));
            }
            _ => return Err(offence),
        }
        Ok(())
    }
}

pub(super) async fn connect(route: &Route<'_>) -> Result<Box<dyn Stream>, Offence> {
    sending::connect(
        route.transport,
        Leaving::Reset,
        &route.server,
        route.policy.patience,
    )
    .await
}

/// The request for a sealed question. If it `waits`, it joins a line instead of being refused.
pub(super) fn post(question: &Question, waits: bool) -> http::Request<Bytes> {
    let mut request = client::post(wire::SEALED_PATH, Bytes::copy_from_slice(question.bytes()));
    if waits {
        let longest_ms = MAX_LINE_WAIT.as_millis() as u64;
        request.headers_mut().insert(wire::WAIT, longest_ms.into());
    }
    request
}
