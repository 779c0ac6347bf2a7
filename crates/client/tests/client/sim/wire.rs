//! The simulated network: its clock, the client's links, and how bytes cross them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::Server;
use lanternway_download::machine::{self, Action, Answer, Event, LinkId};
use lanternway_net::http::HttpError;

use super::pulls::Pulled;
use super::{AUTHORITY, Conduct, FIRST_AUTHORITY, Net, Request};

const SILENT_AUTHORITY: usize = AUTHORITY - 1;
const EARLY_AUTHORITY: usize = AUTHORITY - 2;
use crate::mock::address;

pub(super) enum Step {
    Tell(Event),
    /// The cache sends the next flight of a body: what is left, the window, and whether it ends well.
    Send(Bytes, usize, Conduct),
    /// The cache sends the next datagrams that have been pulled of this body.
    Pump(Bytes, Conduct),
    /// The cache answers a link's first pull: with these bytes from this offset, and this wait.
    Greet(u64, Bytes, Duration, Conduct),
}

pub(super) struct Wire<'a> {
    pub net: &'a Net,
    pub now: Duration,
    queue: BinaryHeap<Reverse<(Duration, usize)>>,
    steps: Vec<Option<(LinkId, Step)>>,
    /// Each open link's cache, and when its connection opens.
    pub links: HashMap<LinkId, (usize, Duration)>,
    pub pulled: HashMap<LinkId, Pulled>,
    pub has_answered_datagram: bool,
    downlink_free: Duration,
    /// The seats of the first three authorities that were turned to.
    early_seats: HashSet<usize>,
    pub seen_by: HashSet<usize>,
    pub requests: Vec<(Duration, usize, Request)>,
    pub datagrams: usize,
    pub padded: usize,
    /// The period that each question by datagram names.
    pub named: HashMap<LinkId, u64>,
    /// The questions on streams that asked for no bytes.
    pub outlines_only: HashSet<LinkId>,
    pub knocks: Vec<(Duration, usize)>,
    pub joins: Vec<(LinkId, usize)>,
}

impl<'a> Wire<'a> {
    pub fn new(net: &'a Net) -> Self {
        Self {
            net,
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            steps: Vec::new(),
            links: HashMap::new(),
            pulled: HashMap::new(),
            has_answered_datagram: false,
            downlink_free: Duration::ZERO,
            early_seats: HashSet::new(),
            seen_by: HashSet::new(),
            requests: Vec::new(),
            datagrams: 0,
            padded: 0,
            named: HashMap::new(),
            outlines_only: HashSet::new(),
            knocks: Vec::new(),
            joins: Vec::new(),
        }
    }

    pub fn next_event(&mut self, timeout: Duration) -> Option<(LinkId, Event)> {
        while let Some(&Reverse((time, index))) =
            self.queue.peek().filter(|next| next.0.0 <= timeout)
        {
            self.queue.pop();
            self.now = self.now.max(time);
            match self.steps[index]
                .take()
                .filter(|(id, _)| self.links.contains_key(id))
            {
                Some((id, Step::Tell(event))) => {
                    self.has_answered_datagram |= self.named.contains_key(&id);
                    return Some((id, event));
                }
                Some((id, Step::Send(body, window, conduct))) => {
                    self.send_flight(id, body, window, conduct)
                }
                Some((_, Step::Pump(_, conduct))) if conduct.has_faded(self.now) => {}
                Some((id, Step::Pump(body, conduct))) => self.pump(id, body, conduct),
                Some((id, Step::Greet(offset, bytes, wait, conduct))) => {
                    self.greet(id, offset, bytes, wait, conduct)
                }
                None => {}
            }
        }
        self.now = self.now.max(timeout);
        None
    }

    pub fn perform(&mut self, action: Action) {
        let reply_at = self.now + self.net.round_trip;
        match action {
            Action::Join(id) => {
                self.joins.push((id, self.links[&id].0));
                self.join(id);
            }
            Action::Repeat(id) if self.joins.iter().any(|it| it.0 == id) => self.join(id),
            Action::Repeat(id) => self.question(id, true),
            Action::Close(id) => drop(self.links.remove(&id)),
            Action::Connect { id, server } => match self.open(id, &server) {
                Some(Conduct::Silent) => {}
                None | Some(Conduct::Down) => self.tell(
                    reply_at,
                    id,
                    Event::Failed(HttpError::Connect(ErrorKind::ConnectionRefused.into()).into()),
                ),
                Some(_) => self.tell(reply_at, id, Event::Connected),
            },
            Action::Datagram {
                id,
                server,
                held,
                knocks,
                ..
            } => {
                self.datagrams += 1;
                self.padded += usize::from(!knocks);
                self.open(id, &server);
                self.named.insert(id, held);
                self.question(id, knocks);
            }
            Action::Pull {
                id,
                server,
                subject,
                range,
            } => {
                if !self.links.contains_key(&id) {
                    self.open(id, &server);
                }
                self.pull(id, subject, range);
            }
            Action::Withdraw { id, range } => self.withdraw(id, range),
            Action::Ask { id, request } => {
                if let machine::Request::SealedOutline(..) = request {
                    self.outlines_only.insert(id);
                }
                let request = match request {
                    machine::Request::Sealed(held, _)
                    | machine::Request::SealedOutline(held, _) => Request::Sealed(held),
                    machine::Request::Plain(held) => Request::Plain(held),
                    machine::Request::Outline => Request::Outline,
                };
                let opens = self.links[&id].1;
                self.answer(
                    id,
                    request,
                    false,
                    opens.max(self.now) + self.net.round_trip,
                );
            }
        }
    }

    fn question(&mut self, id: LinkId, knocks: bool) {
        let (number, round_trip) = (self.links[&id].0, self.net.round_trip);
        let (at, request) = (self.now + round_trip, Request::Sealed(self.named[&id]));
        self.knocks.extend(knocks.then_some((self.now, number)));
        let event = match self.conduct(number) {
            None | Some(Conduct::Down) => return,
            Some(conduct) if conduct.drops_datagrams() => return,
            Some(Conduct::Silent) if knocks => return,
            Some(Conduct::Deferring) => Event::Queue(Duration::from_secs(60)),
            Some(Conduct::ForgedBusy) => Event::Answer(Answer::Busy(Vec::new())),
            Some(
                Conduct::Lined(wait) | Conduct::FalselyLined(wait) | Conduct::ForgedLine(wait),
            ) => Event::Offered { wait, round_trip },
            Some(Conduct::Slipping(_)) => Event::Offered {
                wait: Duration::from_secs(1),
                round_trip,
            },
            Some(conduct) if knocks && conduct != Conduct::Busy => Event::Offered {
                wait: Duration::ZERO,
                round_trip,
            },
            Some(_) => return self.answer(id, request, true, at),
        };
        self.tell(at, id, event);
    }

    fn join(&mut self, id: LinkId) {
        let (mut at, conduct) = (
            self.now + self.net.round_trip,
            self.conduct(self.links[&id].0),
        );
        if let Some(
            Conduct::Lined(wait) | Conduct::FalselyLined(wait) | Conduct::ForgedLine(wait),
        ) = conduct
        {
            self.tell(at, id, Event::Queue(wait));
            at += wait;
        } else if let Some(Conduct::Slipping(wait)) = conduct {
            at += wait;
        }
        if !matches!(
            conduct,
            Some(Conduct::FalselyLined(_) | Conduct::ForgedLine(_))
        ) {
            self.answer(id, Request::Sealed(self.named[&id]), true, at);
        }
    }

    fn open(&mut self, id: LinkId, server: &Server) -> Option<Conduct> {
        let number = usize::from(server.endpoint.port.wrapping_sub(address(0).port()));
        let number = match number.checked_sub(FIRST_AUTHORITY.into()) {
            _ if number < self.net.conducts.len() => number,
            Some(seat) if seat < self.net.silent_authorities => SILENT_AUTHORITY,
            Some(seat)
                if self.net.first_authorities.is_some()
                    && (self.early_seats.len() < 3 || self.early_seats.contains(&seat)) =>
            {
                self.early_seats.insert(seat);
                EARLY_AUTHORITY
            }
            _ => AUTHORITY,
        };
        self.links
            .insert(id, (number, self.now + self.net.round_trip));
        self.seen_by.extend(self.conduct(number).map(|_| number));
        self.conduct(number)
    }

    pub fn conduct(&self, number: usize) -> Option<Conduct> {
        let changed = self
            .net
            .change
            .filter(|(time, cache, _)| *time <= self.now && *cache == number);
        changed
            .map(|(.., conduct)| conduct)
            .or(self.net.conducts.get(number).copied())
            .or((number == SILENT_AUTHORITY).then_some(Conduct::Silent))
            .or((self.net.first_authorities).filter(|_| number == EARLY_AUTHORITY))
            .or(self.net.authorities)
            .map(|it| match it.has_faded(self.now) {
                true => Conduct::Swamped,
                false => it,
            })
    }

    /// When these bytes have come through the queue that all of the client's links share.
    pub fn cross_downlink(&mut self, bytes: usize) -> Duration {
        let fallen = self
            .net
            .downlink_falls
            .filter(|(time, _)| *time <= self.now);
        let bytes_per_s = fallen.map_or(self.net.downlink, |(_, rate)| rate);
        let time = Duration::from_micros(bytes as u64 * 1_000_000 / u64::from(bytes_per_s));
        self.downlink_free = self.downlink_free.max(self.now) + time;
        self.downlink_free
    }

    /// Slow start.
    fn send_flight(&mut self, id: LinkId, mut body: Bytes, window: usize, conduct: Conduct) {
        let flight_bytes = match conduct {
            Conduct::Truncated => body.len() / 2,
            _ => conduct.trickle_bytes().unwrap_or(window),
        };
        let mut flight = body.split_to(flight_bytes.min(body.len()));
        let mut arrival = self.now;
        while !flight.is_empty() {
            let body = flight.split_to(flight.len().min(1448));
            let wire_bytes = body.len();
            arrival = self.cross_downlink(wire_bytes);
            self.tell(arrival, id, Event::Bytes { body, wire_bytes });
        }
        if body.is_empty() && conduct != Conduct::Endless
            || matches!(conduct, Conduct::Truncated | Conduct::Cut)
        {
            self.tell(arrival, id, Event::End);
        } else {
            let window = if self.net.downlink < 1_000_000 {
                window
            } else {
                window * 2
            };
            self.schedule(
                arrival + self.net.round_trip,
                id,
                Step::Send(body, window.min(1 << 20), conduct),
            );
        }
    }

    pub fn tell(&mut self, time: Duration, id: LinkId, event: Event) {
        self.schedule(time, id, Step::Tell(event));
    }

    pub fn schedule(&mut self, time: Duration, id: LinkId, step: Step) {
        self.queue.push(Reverse((time, self.steps.len())));
        self.steps.push(Some((id, step)));
    }
}
