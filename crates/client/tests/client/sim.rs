//! The download's state machine in virtual time, among caches that follow a script.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet, VecDeque};
use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::machine::{
    Action, Answer, Download, Event, Head, LinkId, Request, Subject,
};
use lanternway_download::{
    Caches, Guards, Job, Offence, Policy, Prefix, Receiver, Rejection, Report, Server, Witnesses,
};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, PublicKey, Timestamp};
use lanternway_net::http::HttpError;
use lanternway_net::pull::FIRST_BYTES;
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
    /// Sends nothing but zeros, and just under half as many as a usual delta has bytes.
    Understating,
    /// Gives the true outline of a delta, and calls it a snapshot's.
    Miscalling,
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
    /// Honest, but the path drops datagrams, and cuts every stream after one block and a bit.
    Cut,
    /// The same, but the stream stays open.
    Choked,
    /// A stock web server: no outline, no ranges, no word of the period.
    Mirror,
}

thread_local! {
    static PULLS: Cell<bool> = const { Cell::new(true) };
}

/// Runs `test` among today's caches, and then among those of release 0.2.
pub fn on_both_releases(test: impl Fn()) {
    test();
    eprintln!("Today's caches passed. Those of release 0.2 are next.");
    PULLS.set(false);
    test();
}

impl Conduct {
    /// The wait that it states for a body, when it is asked for it or only about its queue.
    fn wait(self, body_bytes: usize, is_probed: bool) -> Duration {
        match self {
            Self::Queued(wait) | Self::Overdue(wait) if body_bytes > FIRST_WINDOW_BYTES => wait,
            Self::Luring(wait) if !is_probed => wait,
            _ => Duration::ZERO,
        }
    }

    fn withholds(self) -> bool {
        matches!(self, Self::Stalling | Self::Overdue(_) | Self::Luring(_))
    }

    /// How much it sends in each round trip, if it holds back.
    fn trickle_bytes(self) -> Option<usize> {
        match self {
            Self::Trickling(rate) => Some(rate / 5),
            Self::Dripping | Self::DrippingAs(_) => Some(26 * 1024 / 5),
            Self::Dribbling => Some(600 / 5),
            _ => None,
        }
    }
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
    /// Whether caches take pulls and describe long deltas, which those of release 0.2 don't.
    pub pulls: bool,
    pub prefix: Option<Prefix>,
    /// Whether caches lack the period held, and so answer as to a cold client.
    pub snapshots_only: bool,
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
            pulls: PULLS.get(),
            prefix: None,
            snapshots_only: false,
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
            prefix: self.prefix.as_ref(),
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
        let prefix = download.prefix().cloned();
        let report = download.finish();
        (self.guards, self.prefix) = (guards, prefix);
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
    /// The cache sends the next datagrams that have been pulled of this body.
    Pump(Bytes, Conduct),
    /// The cache answers a link's first pull: with these bytes from this offset, and this wait.
    Greet(u64, Bytes, Duration, Conduct),
}

struct Wire<'a> {
    net: &'a Net,
    now: Duration,
    queue: BinaryHeap<Reverse<(Duration, usize)>>,
    steps: Vec<Option<(LinkId, Step)>>,
    /// Each open link's cache, and when its connection opens.
    links: HashMap<LinkId, (usize, Duration)>,
    /// What each link has yet to send of its pulls.
    pulled: HashMap<LinkId, VecDeque<Range<u64>>>,
    /// The links that have a place in their cache's queue.
    pumping: HashSet<LinkId>,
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
            pulled: HashMap::new(),
            pumping: HashSet::new(),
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
                Some((id, Step::Pump(body, conduct))) => self.pump(id, body, conduct),
                Some((id, Step::Greet(offset, bytes, wait, conduct))) => {
                    let mut arrival = self.now;
                    let pieces = bytes.chunks(1200).filter(|_| !conduct.withholds());
                    for (offset, piece) in (offset..).step_by(1200).zip(pieces) {
                        let bytes = bytes.slice_ref(piece);
                        arrival = self.cross_downlink(bytes.len());
                        self.tell(arrival, id, Event::Chunk { offset, bytes });
                    }
                    self.tell(arrival, id, Event::Queue(wait));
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
                    None
                    | Some(
                        Conduct::StreamsOnly | Conduct::Mirror | Conduct::Cut | Conduct::Choked,
                    ) => {}
                    Some(Conduct::ForgedBusy) => {
                        self.tell(reply_at, id, Event::Answer(Answer::Busy(Vec::new())))
                    }
                    Some(_) => self.answer(id, Request::Sealed(held, KEY), true, reply_at),
                }
            }
            Action::Pull {
                id,
                server,
                subject,
                range,
            } => {
                let is_first = !self.links.contains_key(&id);
                if is_first {
                    self.open(id, &server);
                }
                self.pull(id, subject, range, is_first);
            }
            Action::Withdraw { id, range } => {
                let pulled = self.pulled.entry(id).or_default();
                let around = |it: &Range<u64>| {
                    [
                        it.start..it.end.min(range.start),
                        it.start.max(range.end)..it.end,
                    ]
                };
                *pulled = pulled
                    .iter()
                    .flat_map(around)
                    .filter(|it| !it.is_empty())
                    .collect();
            }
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
        let request = match request {
            Request::Sealed(_, key) if self.net.snapshots_only => Request::Sealed(0, key),
            request => request,
        };
        let Some(conduct) = self
            .conduct(number)
            .filter(|conduct| *conduct != Conduct::Silent)
        else {
            return;
        };
        let held = match request {
            Request::Sealed(held, _) | Request::Plain(held) | Request::SealedRange { held, .. } => {
                held
            }
            Request::Outline | Request::Range(_) => 0,
        };
        let (period, mut body) = match conduct {
            Conduct::ForgedRanges(old) if matches!(request, Request::Range(_)) => {
                (self.net.wanted, update(0, old))
            }
            _ => self.content(conduct, held),
        };
        let wait = conduct.wait(body.len(), by_datagram);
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
            Request::Sealed(..) if conduct == Conduct::Miscalling => {
                Answer::Outline(Outline::of_parts(period, &body, 0, &[]))
            }
            Request::Outline | Request::Sealed(0, _) => {
                Answer::Outline(self.outline(number, period, &body))
            }
            Request::Sealed(..)
                if self.net.pulls
                    && body.len() > FIRST_WINDOW_BYTES
                    && (by_datagram || conduct != Conduct::Full) =>
            {
                Answer::Blocks(Outline::of_parts(period, &body, 0, &[]), wait)
            }
            _ if by_datagram && body.len() > FIRST_WINDOW_BYTES => Answer::TooLarge(head),
            _ if conduct == Conduct::Full => Answer::Busy(Vec::new()),
            Request::Range(_) if matches!(conduct, Conduct::ForgedRanges(_)) => Answer::Body(head),
            Request::Range(range) if range.start >= body.len() as u64 => {
                return self.tell(at, id, Event::Failed(Offence::Status(416)));
            }
            Request::Range(range) | Request::SealedRange { range, .. }
                if !matches!(conduct, Conduct::Mirror | Conduct::Endless) =>
            {
                let sent = range.start..range.end.min(body.len() as u64);
                body = body.slice(sent.start as usize..sent.end as usize);
                Answer::Range(head, sent)
            }
            _ => Answer::Body(head),
        };
        let has_body = matches!(answer, Answer::Body(_) | Answer::Range(..))
            || !by_datagram && matches!(answer, Answer::Blocks(..));
        self.tell(at, id, Event::Answer(answer));
        if conduct == Conduct::Corrupt {
            body = body.iter().map(|byte| byte ^ 1).collect();
        }
        if has_body && !conduct.withholds() {
            self.schedule(at + wait, id, Step::Send(body, FIRST_WINDOW_BYTES, conduct));
        }
    }

    /// The period that a cache of this conduct leads to, and its update.
    fn content(&self, conduct: Conduct, held: u64) -> (u64, Bytes) {
        match conduct {
            Conduct::Dripping | Conduct::Endless => (self.net.wanted, vec![0; 2 << 20].into()),
            Conduct::DrippingAs(period) => (period, vec![0; 16 << 20].into()),
            Conduct::Dribbling => (self.net.wanted, vec![0; FIRST_WINDOW_BYTES].into()),
            Conduct::Understating => (self.net.wanted, vec![0; DELTA_BYTES / 2 - 5].into()),
            Conduct::Frozen(period) => (period, update(held, period)),
            _ => (self.net.wanted, update(held, self.net.wanted)),
        }
    }

    fn pull(&mut self, id: LinkId, subject: Subject, mut range: Range<u64>, is_first: bool) {
        let (number, at) = (self.links[&id].0, self.now + self.net.round_trip);
        let (held, wanted, request) = match subject {
            Subject::Snapshot { period } => (0, period, Request::Range(range.clone())),
            Subject::Delta { held, period } => (held, period, Request::Sealed(held, KEY)),
        };
        let is_deaf = |it: &Conduct| {
            matches!(
                it,
                Conduct::Silent
                    | Conduct::StreamsOnly
                    | Conduct::Mirror
                    | Conduct::Cut
                    | Conduct::Choked
            )
        };
        let Some(conduct) = self.conduct(number).filter(|it| !is_deaf(it)) else {
            return;
        };
        let (period, mut body) = self.content(conduct, held);
        let wait = conduct.wait(body.len(), is_first);
        if !self.net.pulls {
            self.tell(at, id, Event::Queue(conduct.wait(body.len(), true)));
            return self.tell(at, id, Event::StreamsOnly);
        }
        self.requests.extend(
            (self.pulled.get(&id).is_none_or(|it| it.is_empty()))
                .then_some((self.now, number, request)),
        );
        match conduct {
            Conduct::Busy | Conduct::Full | Conduct::ForgedBusy => {
                return self.tell(at, id, Event::Answer(Answer::Busy(Vec::new())));
            }
            _ if period != wanted || range.end > body.len() as u64 => {
                return self.tell(at, id, Event::Answer(Answer::Unchanged(None)));
            }
            Conduct::Corrupt => body = body.iter().map(|byte| byte ^ 1).collect(),
            _ => {}
        }
        let (mut at, mut wait) = (at, wait);
        if is_first {
            // A new link gets a few datagrams at once, and joins the queue with its second pull.
            let first = range.start..range.end.min(range.start + u64::from(FIRST_BYTES));
            range.start = first.end;
            let bytes = body.slice(first.start as usize..first.end as usize);
            self.schedule(at, id, Step::Greet(first.start, bytes, wait, conduct));
            (at, wait) = (at + self.net.round_trip, conduct.wait(body.len(), false));
            self.links.insert(id, (number, at));
        }
        let at = at.max(self.links[&id].1);
        let pulled = self.pulled.entry(id).or_default();
        pulled.insert(pulled.partition_point(|it| it.start < range.start), range);
        if self.pumping.insert(id) {
            self.tell(at, id, Event::Queue(wait));
            if !conduct.withholds() {
                // A queue that clears lets those who wait in it through.
                let cleared = self.net.change.filter(|it| it.1 == number && it.0 > at);
                let start = cleared.map_or(at + wait, |it| it.0.min(at + wait));
                self.schedule(start, id, Step::Pump(body, conduct));
            }
        }
    }

    /// Pulled bytes come as fast as the client's link takes them.
    fn pump(&mut self, id: LinkId, body: Bytes, conduct: Conduct) {
        let pulled = self.pulled.entry(id).or_default();
        let Some(range) = pulled.pop_front() else {
            self.pumping.remove(&id);
            return;
        };
        let trickle_bytes = conduct.trickle_bytes();
        let end = range
            .end
            .min(range.start + trickle_bytes.unwrap_or(1200).min(1 << 20) as u64);
        if end < range.end {
            pulled.push_front(end..range.end);
        }
        let goes_on = conduct != Conduct::Truncated;
        let (offset, bytes) = (range.start, body.slice(range.start as usize..end as usize));
        let arrival = self.cross_downlink(bytes.len());
        self.tell(arrival, id, Event::Chunk { offset, bytes });
        if goes_on {
            let pause = trickle_bytes.map_or(Duration::ZERO, |_| ROUND_TRIP);
            self.schedule(arrival + pause, id, Step::Pump(body, conduct));
        }
    }

    /// When these bytes have come through the queue that all of the client's links share.
    fn cross_downlink(&mut self, bytes: usize) -> Duration {
        let time = Duration::from_micros(bytes as u64 * 1_000_000 / u64::from(self.net.downlink));
        self.downlink_free = self.downlink_free.max(self.now) + time;
        self.downlink_free
    }

    fn outline(&self, number: usize, period: u64, snapshot: &[u8]) -> Outline {
        let hinted = self.net.hints.get(&number).unwrap_or(&self.net.listed);
        let hints = hinted.iter().take(12).map(|&number| self.net.hint(number));
        Outline {
            hints: hints.collect(),
            ..Outline::of(period, snapshot)
        }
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
        if conduct == Conduct::Choked && !body.is_empty() {
            return;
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
