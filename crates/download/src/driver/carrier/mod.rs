//! Brings one link's ranges of a long body, over streams.
//!
//! Each run of wanted bytes is one request, on a connection that is kept. What is withdrawn is read and let go if it
//! is short, and otherwise the connection is closed when it comes to that.
//!
//! Some paths cut every flow after its first kilobytes, with a reset or in silence. So when a flow stops in mid-reply,
//! the link asks for a little less than it brought on each of several new ones. Silence may have other causes, so the
//! silent flow is kept, and if it goes on after all then the link goes back to one. What a link has learnt is its own,
//! or one server could choose the lengths that others see.

mod flow;
mod pull;
mod wanted;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use lanternway_net::http::HttpError;
use lanternway_net::time::{Instant, sleep_until};
use lanternway_net::{Datagrams, Transport};

pub(super) use self::flow::Flow;
use self::flow::{Opening, Step};
use self::wanted::Wanted;
use super::{Order, Orders, Outbox};
use crate::machine::{Answer, Event, Subject};
use crate::{Offence, Policy, Server};

/// What TCP sends before it first waits. So much is on its way whatever the client does.
const FIRST_WINDOW_BYTES: u64 = 14_480;
/// A path that cuts flows sooner is given up, since heads and outlines would be most of what it brings.
const LEAST_FLOW_BYTES: u64 = 2048;
/// How many short flows a download has at once, though each link may have one. Their first windows
/// fill 1.6 Mbit/s at a round trip of 200 ms.
const SHORT_FLOWS: usize = 6;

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
    /// Whether it tries datagrams first.
    pub pulls: bool,
    /// That of the link's question, and the wait that its answer told of.
    pub socket: Option<Arc<dyn Datagrams>>,
    pub wait: Duration,
    opening: Vec<Opening<'a>>,
    flows: Vec<Flow>,
    /// The last flow that fell silent.
    silent: Option<Flow>,
    /// The most to ask of one flow, if the path seems to cut them.
    flow_bytes: Option<u64>,
    /// One for each of its short flows.
    places: Vec<Arc<()>>,
    false_alarms: u32,
}

enum Happening {
    Opened(Result<Flow, Offence>),
    Step(usize, Result<Step, Offence>),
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
    pub fn new(route: Route<'a>, subject: Subject) -> Self {
        Self {
            route,
            subject,
            wanted: Wanted::default(),
            pulls: false,
            socket: None,
            wait: Duration::ZERO,
            opening: Vec::new(),
            flows: Vec::new(),
            silent: None,
            flow_bytes: None,
            places: Vec::new(),
            false_alarms: 0,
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
        if self.pulls
            && let Some(refusal) = self.pull(&mut orders).await
        {
            self.route.outbox.tell(Event::Answer(refusal));
            return Ok(());
        }
        self.route
            .outbox
            .mailbox
            .puller()
            .close(self.route.outbox.id);
        loop {
            while let Ok(order) = orders.try_recv() {
                self.handle_order(order);
            }
            self.ask()?;
            let due = self
                .flows
                .iter()
                .filter_map(|it| self.silent_from(it))
                .min();
            let refusal = tokio::select! {
                biased;
                happening = poll_fn(|context| self.poll(context)) => self.handle(happening)?,
                Some(order) = orders.recv() => {
                    self.handle_order(order);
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

    pub fn handle_order(&mut self, order: Order) {
        match order {
            Order::Want(range) => self.wanted.add(range),
            Order::Withdraw(range) => self.wanted.remove(&range),
            _ => {}
        }
    }

    /// Closes the flows that are of no use, and asks for what no other is bringing.
    fn ask(&mut self) -> Result<(), Offence> {
        let is_cut = self.flow_bytes.is_some();
        let is_spent = |it: &Flow| is_cut && it.is_idle() && it.brought_bytes > 0;
        (self.flows).retain(|it| it.is_worth_keeping(&self.wanted) && !is_spent(it));
        let mut unasked = self.wanted.clone();
        (self.flows.iter().flat_map(Flow::asked)).for_each(|range| unasked.remove(range));
        let most_bytes = self.flow_bytes.unwrap_or(u64::MAX);
        for flow in &mut self.flows {
            while flow.takes_request()
                && (flow.is_idle() || !is_cut)
                && let Some(range) = unasked.take(most_bytes)
            {
                flow.ask(&self.route, self.subject, range)?;
            }
        }
        // These are for the flows that are being opened.
        (self.opening.iter()).for_each(|_| _ = unasked.take(most_bytes));
        let short_flows = &self.route.outbox.mailbox.short_flows;
        loop {
            let count = self.flows.len() + self.opening.len();
            (self.places).resize(if is_cut { count } else { 0 }, short_flows.clone());
            let has_room = count == 0 || is_cut && Arc::strong_count(short_flows) <= SHORT_FLOWS;
            if !has_room || unasked.take(most_bytes).is_none() {
                return Ok(());
            }
            self.opening.push(Flow::open(self.route.clone()));
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Happening> {
        let mut poll = |flow: &mut Flow| pin!(flow.next(&self.route, self.subject)).poll(context);
        if let Some(Poll::Ready(step)) = self.silent.as_mut().map(&mut poll) {
            return Poll::Ready(Happening::Stirred(step));
        }
        for (index, flow) in self.flows.iter_mut().enumerate() {
            if let Poll::Ready(step) = poll(flow) {
                return Poll::Ready(Happening::Step(index, step));
            }
        }
        for index in 0..self.opening.len() {
            if let Poll::Ready(opened) = self.opening[index].as_mut().poll(context) {
                drop(self.opening.remove(index));
                return Poll::Ready(Happening::Opened(opened));
            }
        }
        Poll::Pending
    }

    /// Returns the server's refusal, which ends the link.
    fn handle(&mut self, happening: Happening) -> Result<Option<Answer>, Offence> {
        match happening {
            Happening::Opened(flow) => self.flows.push(flow?),
            Happening::Stirred(Ok(step)) => {
                self.go_back();
                return Ok(self.tell(step));
            }
            Happening::Stirred(Err(_)) => self.silent = None,
            // A full server explains the silence, and the silent flow has a place in its line.
            Happening::Step(_, Ok(Step::Refusal(Answer::Busy(_)))) if self.silent.is_some() => {
                self.flows.clear();
                self.go_back();
            }
            Happening::Step(index, Ok(Step::UnknownPath)) => {
                self.flows.remove(index);
                self.route.is_file_server = true;
            }
            Happening::Step(_, Ok(step)) => return Ok(self.tell(step)),
            Happening::Step(index, Err(offence)) => {
                let flow = self.flows.remove(index);
                self.handle_failure(&flow, offence)?;
            }
        }
        Ok(None)
    }

    fn tell(&mut self, step: Step) -> Option<Answer> {
        let outbox = self.route.outbox;
        match step {
            Step::Promise(wait) => outbox.tell(Event::Queue(wait)),
            Step::Bytes {
                offset,
                bytes,
                wire_bytes,
            } => {
                self.wanted.remove(&(offset..offset + bytes.len() as u64));
                outbox.mailbox.note_arrival();
                outbox.tell(Event::Chunk {
                    offset,
                    bytes,
                    wire_bytes,
                });
            }
            Step::End | Step::UnknownPath => {}
            Step::Refusal(answer) => return Some(answer),
        }
        None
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
            Offence::Http(_) => self.flow_bytes = Some(self.shorter_than(flow).ok_or(offence)?),
            _ => return Err(offence),
        }
        Ok(())
    }

    /// When a flow that has begun counts as cut. While any link's bytes come, the client's own line may be the cause,
    /// and more flows would only crowd it.
    fn silent_from(&self, flow: &Flow) -> Option<Instant> {
        self.shorter_than(flow).filter(|_| !flow.is_idle())?;
        let patience = self.route.policy.patience.max(flow.round_trip * 3 / 2) + 2 * flow.wait;
        let since = flow.heard.max(self.route.outbox.mailbox.last_arrival());
        Some(since + patience * (1 << self.false_alarms.min(8)))
    }

    fn handle_silence(&mut self) {
        for index in (0..self.flows.len()).rev() {
            if (self.silent_from(&self.flows[index])).is_some_and(|it| it <= Instant::now()) {
                let flow = self.flows.remove(index);
                (self.flow_bytes, self.silent) = (self.shorter_than(&flow), Some(flow));
            }
        }
    }

    /// What should pass, with its head and its outline, on a path that has cut this flow.
    fn shorter_than(&self, flow: &Flow) -> Option<u64> {
        let bytes = flow.brought_bytes.min(self.flow_bytes.unwrap_or(u64::MAX));
        Some(bytes * 7 / 8).filter(|it| *it >= LEAST_FLOW_BYTES)
    }

    /// The path cuts no flows after all. The silent one stays, unless another has begun to bring its bytes.
    fn go_back(&mut self) {
        (self.flow_bytes, self.false_alarms) = (None, self.false_alarms + 1);
        self.opening.clear();
        self.flows.retain(|it| it.brought_bytes > 0);
        if let Some(mut flow) = self.silent.take().filter(|_| self.flows.is_empty()) {
            flow.heard = Instant::now();
            self.flows.push(flow);
        }
    }
}
