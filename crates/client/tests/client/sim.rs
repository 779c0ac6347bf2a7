//! The download's state machine in virtual time, among caches that follow a script.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::machine::{Action, Answer, Download, Event, Head, LinkId, Request};
use lanternway_download::{
    Caches, Guards, Job, Offence, Policy, Receiver, Rejection, Report, Server, Witnesses,
};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, PublicKey, Timestamp};
use lanternway_net::http::HttpError;
use lanternway_net::seal::{Hint, Outline};

use crate::mock::{ROUND_TRIP, address};
use crate::world::PERIOD;

pub const WANTED: u64 = 100;
pub const SNAPSHOT_BYTES: usize = 500_000;
pub const DELTA_BYTES: usize = 2_000;
/// The deltas from these periods are 130 kB and 3 MB.
pub const LARGE_BASE: u64 = 78;
pub const HUGE_BASE: u64 = 77;
const KEY: PublicKey = PublicKey([9; 32]);
const FIRST_WINDOW_BYTES: usize = 14_480;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    Busy,
    /// Answers no packet.
    Silent,
    /// Has nothing after this period.
    Frozen(u64),
    Corrupt,
    Truncated,
    /// Sends a head and no body.
    Stalling,
    /// Sends true bytes, this many a second on each connection.
    Trickling(usize),
    /// Announces 2 MiB, and sends 26 KiB a second.
    Dripping,
    /// The same, and claims that it leads to this period.
    DrippingAs(u64),
    /// Sends 14 kB of nothing, which is short enough to be read at once, at 600 bytes a second.
    Dribbling,
    /// Honest, but the path answers each plain range with the whole snapshot of this period.
    ForgedRanges(u64),
    /// Honest, but the path answers each plain range with a head of this length, and no body.
    ForgedLength(u64),
    /// Sends a body with no length and no end.
    Endless,
    /// Promises this wait for a long body, and keeps to it.
    Queued(Duration),
    /// Promises this wait for a long body, and never starts on it.
    Overdue(Duration),
    /// The same, but says by datagram that it has no queue.
    Luring(Duration),
    /// Gives outlines, and refuses long bodies.
    Full,
    /// Honest, but drops datagrams, as behind nginx.
    StreamsOnly,
    /// Honest, but the path answers every datagram with a forged refusal.
    ForgedBusy,
    /// A stock web server: no outline, no ranges, no word of the period.
    Mirror,
}

/// Caches numbered from 0.
pub struct Net {
    pub conducts: Vec<Conduct>,
    pub listed: Vec<usize>,
    pub fallbacks: Vec<usize>,
    /// Whom each cache hints at, if not at the listed ones.
    pub hints: HashMap<usize, Vec<usize>>,
    pub keyed: bool,
    pub policy: Policy,
    pub witnesses: Witnesses,
    /// The client's own link, in bytes a second.
    pub downlink: u32,
    pub guards: Guards,
    /// From this time on, this cache has this conduct.
    pub change: Option<(Duration, usize, Conduct)>,
    pub wanted: u64,
    /// What the authorities do, unless they are down.
    pub authorities: Option<Conduct>,
    pub round_trip: Duration,
    /// By default so much that the size limit stops no lie.
    pub held_bytes: usize,
}

pub struct Run {
    pub report: Report,
    pub took: Duration,
    /// The caches that got any packet.
    pub seen_by: HashSet<usize>,
    /// Every request: when, to whom, and what.
    pub requests: Vec<(Duration, usize, Request)>,
    pub datagrams: usize,
}

/// The number by which [`Run::requests`] names every authority.
pub const AUTHORITY: usize = usize::MAX;

impl Net {
    /// All are listed, and the last is the one fallback. The first four are the guards, in order.
    pub fn of(conducts: &[Conduct]) -> Self {
        let mut guards = Guards::default();
        for guard in (0..conducts.len().min(Guards::ACTIVE)).rev() {
            guards.impose(address(guard as u16).into());
        }
        Self {
            guards,
            ..Self::without_guards(conducts)
        }
    }

    pub fn without_guards(conducts: &[Conduct]) -> Self {
        Self {
            conducts: conducts.to_vec(),
            listed: (0..conducts.len()).collect(),
            fallbacks: vec![conducts.len() - 1],
            hints: HashMap::new(),
            keyed: true,
            policy: Policy::DIRECT,
            witnesses: Witnesses::ALL,
            downlink: u32::MAX,
            guards: Guards::default(),
            change: None,
            wanted: WANTED,
            authorities: None,
            round_trip: ROUND_TRIP,
            held_bytes: 32 << 20,
        }
    }

    pub fn warm(&mut self, seed: u64) -> Run {
        self.download(Some(self.wanted - 1), seed)
    }

    pub fn cold(&mut self, seed: u64) -> Run {
        self.download(None, seed)
    }

    pub fn caches(&self, is_warm: bool) -> Caches {
        let test = TestNetwork::with(Timestamp::from_secs(1_800_000_000), PERIOD, |file| {
            let urls = self
                .fallbacks
                .iter()
                .map(|&number| format!("http://{}", address(number as u16)));
            file.fallbacks = urls.clone().collect();
            file.sealing_keys = urls.filter(|_| self.keyed).map(|url| (url, KEY)).collect();
        });
        let listed = self.listed.iter().filter(|_| is_warm);
        Caches::new(&test.network, None)
            .with_listed(listed.map(|&number| (self.hint(number), 1000)))
    }

    pub fn download(&mut self, held: Option<u64>, seed: u64) -> Run {
        let (caches, mut guards) = (
            self.caches(held.is_some()),
            std::mem::take(&mut self.guards),
        );
        let job = Job::new(&caches, held.map(Period), Period(self.wanted));
        let job = Job {
            seed,
            held_bytes: self.held_bytes,
            policy: &self.policy,
            witnesses: self.witnesses,
            ..job
        };
        let mut download = Download::new(job, &mut guards);
        let mut wire = Wire::new(self);
        while let Some(timeout) = download.poll_timeout() {
            while let Some(action) = download.poll_action() {
                wire.perform(action);
            }
            if let Some((id, event)) = wire.next_event(timeout) {
                download.handle_event(wire.now, id, event, &mut Comparer(held.unwrap_or(0)));
            } else {
                download.handle_timeout(wire.now);
            }
        }
        let Wire {
            now: took,
            seen_by,
            requests,
            datagrams,
            ..
        } = wire;
        let report = download.finish();
        self.guards = guards;
        Run {
            report,
            took,
            seen_by,
            requests,
            datagrams,
        }
    }

    fn hint(&self, number: usize) -> Hint {
        Hint {
            address: address(number as u16),
            second: None,
            key: self.keyed.then_some(KEY),
        }
    }
}

enum Step {
    Tell(Event),
    /// The cache sends the next flight of a body: what is left, the window, and whether it ends well.
    Send(Bytes, usize, Conduct),
}

struct Wire<'a> {
    net: &'a Net,
    now: Duration,
    queue: BinaryHeap<Reverse<(Duration, usize)>>,
    steps: Vec<Option<(LinkId, Step)>>,
    /// Each open link's cache, and when its connection opens.
    links: HashMap<LinkId, (usize, Duration)>,
    downlink_free: Duration,
    seen_by: HashSet<usize>,
    requests: Vec<(Duration, usize, Request)>,
    datagrams: usize,
}

impl<'a> Wire<'a> {
    fn new(net: &'a Net) -> Self {
        Self {
            net,
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            steps: Vec::new(),
            links: HashMap::new(),
            downlink_free: Duration::ZERO,
            seen_by: HashSet::new(),
            requests: Vec::new(),
            datagrams: 0,
        }
    }

    fn next_event(&mut self, timeout: Duration) -> Option<(LinkId, Event)> {
        while let Some(&Reverse((time, index))) =
            self.queue.peek().filter(|next| next.0.0 <= timeout)
        {
            self.queue.pop();
            self.now = self.now.max(time);
            match self.steps[index]
                .take()
                .filter(|(id, _)| self.links.contains_key(id))
            {
                Some((id, Step::Tell(event))) => return Some((id, event)),
                Some((id, Step::Send(body, window, conduct))) => {
                    self.send_flight(id, body, window, conduct)
                }
                None => {}
            }
        }
        self.now = self.now.max(timeout);
        None
    }

    fn perform(&mut self, action: Action) {
        let reply_at = self.now + self.net.round_trip;
        match action {
            Action::Close(id) => drop(self.links.remove(&id)),
            Action::Connect { id, server } => match self.open(id, &server) {
                Some(Conduct::Silent) => {}
                Some(_) => self.tell(reply_at, id, Event::Connected),
                None => self.tell(
                    reply_at,
                    id,
                    Event::Failed(HttpError::Connect(ErrorKind::ConnectionRefused.into()).into()),
                ),
            },
            Action::Probe { id, server } => match self.open(id, &server) {
                None | Some(Conduct::Silent | Conduct::StreamsOnly | Conduct::Mirror) => {}
                Some(Conduct::Queued(wait) | Conduct::Overdue(wait)) => {
                    self.tell(reply_at, id, Event::Queue(wait))
                }
                Some(_) => self.tell(reply_at, id, Event::Queue(Duration::ZERO)),
            },
            Action::Datagram {
                id, server, held, ..
            } => {
                self.datagrams += 1;
                match self.open(id, &server) {
                    None | Some(Conduct::StreamsOnly | Conduct::Mirror) => {}
                    Some(Conduct::ForgedBusy) => {
                        self.tell(reply_at, id, Event::Answer(Answer::Busy(Vec::new())))
                    }
                    Some(_) => self.answer(id, Request::Sealed(held, KEY), true, reply_at),
                }
            }
            Action::Pull { .. } | Action::Withdraw { .. } => unreachable!("no pulls"),
            Action::Ask { id, request } => {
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

    fn open(&mut self, id: LinkId, server: &Server) -> Option<Conduct> {
        let number = usize::from(server.endpoint.port.wrapping_sub(address(0).port()));
        let is_cache = number < self.net.conducts.len();
        let number = if is_cache { number } else { AUTHORITY };
        self.links
            .insert(id, (number, self.now + self.net.round_trip));
        self.seen_by.extend(self.conduct(number).map(|_| number));
        self.conduct(number)
    }

    fn conduct(&self, number: usize) -> Option<Conduct> {
        let changed = self
            .net
            .change
            .filter(|(time, cache, _)| *time <= self.now && *cache == number);
        changed
            .map(|(.., conduct)| conduct)
            .or(self.net.conducts.get(number).copied())
            .or(self.net.authorities)
    }

    fn answer(&mut self, id: LinkId, request: Request, by_datagram: bool, at: Duration) {
        let number = self.links[&id].0;
        self.requests.push((self.now, number, request.clone()));
        let Some(conduct) = self
            .conduct(number)
            .filter(|conduct| *conduct != Conduct::Silent)
        else {
            return;
        };
        let period = if let Conduct::Frozen(period) | Conduct::DrippingAs(period) = conduct {
            period
        } else {
            self.net.wanted
        };
        let held = if let Request::Sealed(held, _) | Request::Plain(held) = request {
            held
        } else {
            0
        };
        let mut body = match conduct {
            Conduct::Dripping | Conduct::Endless => vec![0; 2 << 20].into(),
            Conduct::DrippingAs(_) => vec![0; 16 << 20].into(),
            Conduct::Dribbling => vec![0; FIRST_WINDOW_BYTES].into(),
            Conduct::ForgedRanges(old) if matches!(request, Request::Range(_)) => update(0, old),
            _ => update(held, period),
        };
        let wait = match conduct {
            Conduct::Queued(wait) | Conduct::Overdue(wait) if body.len() > FIRST_WINDOW_BYTES => {
                wait
            }
            Conduct::Luring(wait) if !by_datagram => wait,
            _ => Duration::ZERO,
        };
        let head = Head {
            period: (conduct != Conduct::Mirror).then_some(Period(period)),
            length: (conduct != Conduct::Endless || by_datagram).then_some(body.len() as u64),
            wait,
        };
        if let (Request::Range(_), Conduct::ForgedLength(length)) = (&request, conduct) {
            let length = Some(length);
            return self.tell(at, id, Event::Answer(Answer::Body(Head { length, ..head })));
        }
        let answer = match request {
            _ if conduct == Conduct::Busy => Answer::Busy(Vec::new()),
            Request::Outline if conduct == Conduct::Mirror => {
                return self.tell(at, id, Event::Failed(Offence::Status(404)));
            }
            _ if period <= held => Answer::Unchanged(Some(Period(period))),
            Request::Outline | Request::Sealed(0, _) => {
                Answer::Outline(self.outline(number, period, &body))
            }
            _ if by_datagram && body.len() > FIRST_WINDOW_BYTES => Answer::TooLarge(head),
            _ if conduct == Conduct::Full => Answer::Busy(Vec::new()),
            Request::Range(_) if matches!(conduct, Conduct::ForgedRanges(_)) => Answer::Body(head),
            Request::Range(range) if range.start >= body.len() as u64 => {
                return self.tell(at, id, Event::Failed(Offence::Status(416)));
            }
            Request::Range(range) if !matches!(conduct, Conduct::Mirror | Conduct::Endless) => {
                let sent = range.start..range.end.min(body.len() as u64);
                body = body.slice(sent.start as usize..sent.end as usize);
                Answer::Range(head, sent)
            }
            _ => Answer::Body(head),
        };
        let has_body = matches!(answer, Answer::Body(_) | Answer::Range(..));
        self.tell(at, id, Event::Answer(answer));
        if conduct == Conduct::Corrupt {
            body = body.iter().map(|byte| byte ^ 1).collect();
        }
        if has_body
            && !matches!(
                conduct,
                Conduct::Stalling | Conduct::Overdue(_) | Conduct::Luring(_)
            )
        {
            self.schedule(at + wait, id, Step::Send(body, FIRST_WINDOW_BYTES, conduct));
        }
    }

    fn outline(&self, number: usize, period: u64, snapshot: &[u8]) -> Outline {
        let hinted = self.net.hints.get(&number).unwrap_or(&self.net.listed);
        let hints = hinted.iter().take(12).map(|&number| self.net.hint(number));
        Outline {
            hints: hints.collect(),
            ..Outline::of(period, snapshot)
        }
    }

    /// Slow start, through a queue that all of the client's connections share.
    fn send_flight(&mut self, id: LinkId, mut body: Bytes, window: usize, conduct: Conduct) {
        let flight_bytes = match conduct {
            Conduct::Trickling(rate) => rate / 5,
            Conduct::Dripping | Conduct::DrippingAs(_) => 26 * 1024 / 5,
            Conduct::Dribbling => 600 / 5,
            Conduct::Truncated => body.len() / 2,
            _ => window,
        };
        let mut flight = body.split_to(flight_bytes.min(body.len()));
        let mut arrival = self.now.max(self.downlink_free);
        while !flight.is_empty() {
            let body = flight.split_to(flight.len().min(1448));
            let wire_bytes = body.len();
            arrival +=
                Duration::from_micros(wire_bytes as u64 * 1_000_000 / u64::from(self.net.downlink));
            self.tell(arrival, id, Event::Bytes { body, wire_bytes });
        }
        self.downlink_free = arrival;
        if body.is_empty() && conduct != Conduct::Endless || conduct == Conduct::Truncated {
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

    fn tell(&mut self, time: Duration, id: LinkId, event: Event) {
        self.schedule(time, id, Step::Tell(event));
    }

    fn schedule(&mut self, time: Duration, id: LinkId, step: Step) {
        self.queue.push(Reverse((time, self.steps.len())));
        self.steps.push(Some((id, step)));
    }
}

/// Its first two bytes are its period.
pub fn update(held: u64, period: u64) -> Bytes {
    let length = match held {
        0 => SNAPSHOT_BYTES,
        LARGE_BASE => 130_000,
        HUGE_BASE => 3_000_000,
        _ => DELTA_BYTES,
    };
    let rest = (2..length as u64).map(|index| (index % 251 + period + held) as u8);
    (period as u16)
        .to_be_bytes()
        .into_iter()
        .chain(rest)
        .collect()
}

/// Accepts the updates from this period.
pub struct Comparer(pub u64);

impl Receiver for Comparer {
    fn check(&mut self, parts: &[Bytes], _: usize) -> Result<Period, Rejection> {
        let bytes = parts.concat();
        let period = u16::from_be_bytes(*bytes.first_chunk().ok_or("empty")?).into();
        let is_true = bytes == update(self.0, period);
        is_true
            .then_some(Period(period))
            .ok_or("wrong bytes".into())
    }
}
