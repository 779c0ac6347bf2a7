//! The download's state machine in virtual time, among caches that follow a script.

mod conduct;
mod pulls;
mod replies;
mod wire;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::machine::Download;
use lanternway_download::{
    Caches, Guards, Job, Policy, Prefix, Receiver, Rejection, Report, Witnesses,
};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, PublicKey, Timestamp};
use lanternway_net::seal::Hint;

pub use self::conduct::Conduct;
use self::wire::Wire;
use crate::mock::{ROUND_TRIP, address};
use crate::world::PERIOD;

pub const WANTED: u64 = 100;
pub const SNAPSHOT_BYTES: usize = 500_000;
pub const DELTA_BYTES: usize = 2_000;
/// The deltas from these periods are 130 kB, 400 kB and 3 MB.
pub const LARGE_BASE: u64 = 78;
pub const LONG_BASE: u64 = 20;
pub const HUGE_BASE: u64 = 77;
/// The delta from this one comes whole by datagram, and has blocks on a stream.
pub const MIDDLING_BASE: u64 = 76;
const KEY: PublicKey = PublicKey([9; 32]);
const FIRST_WINDOW_BYTES: usize = 14_480;

thread_local! {
    static PULLS: Cell<bool> = const { Cell::new(true) };
}

/// Runs `test` with long bodies by datagram, and then on streams, with long deltas that have no blocks.
pub fn by_both_carriers(test: impl Fn()) {
    test();
    eprintln!("It passed with pulls. Streams are next.");
    PULLS.set(false);
    test();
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
    /// From this time on, it has this rate.
    pub downlink_falls: Option<(Duration, u32)>,
    pub guards: Guards,
    /// From this time on, this cache has this conduct.
    pub change: Option<(Duration, usize, Conduct)>,
    pub wanted: u64,
    /// What the authorities do, unless they are down.
    pub authorities: Option<Conduct>,
    /// How many of them are silent instead.
    pub silent_authorities: usize,
    /// What the first three that the client turns to do instead.
    pub first_authorities: Option<Conduct>,
    pub round_trip: Duration,
    /// By default so much that the size limit stops no lie.
    pub held_bytes: usize,
    /// Whether pulls get through, and caches describe long deltas.
    pub pulls: bool,
    pub prefix: Option<Prefix>,
    /// Whether caches lack the period held, and so answer as to a cold client.
    pub snapshots_only: bool,
    /// How long after an event the client comes to decide. On a real clock that is never nothing.
    pub lag: Duration,
    /// How soon the wanted period starts, unless it has.
    pub time_to_top: Option<Duration>,
}

/// What a cache sees of a request.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// The update from this period, or some of it.
    Sealed(u64),
    Plain(u64),
    Outline,
    /// These bytes of a snapshot.
    Range(Range<u64>),
}

pub struct Run {
    pub report: Report,
    pub took: Duration,
    /// The caches that got any packet.
    pub seen_by: HashSet<usize>,
    /// Every request: when, to whom, and what.
    pub requests: Vec<(Duration, usize, Request)>,
    /// How many questions went by datagram, padded or as a knock.
    pub datagrams: usize,
    /// How many of those were padded.
    pub padded: usize,
    /// When each knock was sent, and to whom.
    pub knocks: Vec<(Duration, usize)>,
    /// The caches whose lines were joined.
    pub joined: Vec<usize>,
}

/// The number in the address of the first authority.
const FIRST_AUTHORITY: u16 = 5000;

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
            downlink_falls: None,
            guards: Guards::default(),
            change: None,
            wanted: WANTED,
            authorities: None,
            silent_authorities: 0,
            first_authorities: None,
            round_trip: ROUND_TRIP,
            held_bytes: 32 << 20,
            pulls: PULLS.get(),
            prefix: None,
            snapshots_only: false,
            lag: Duration::ZERO,
            time_to_top: None,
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
            for (number, authority) in (FIRST_AUTHORITY..).zip(&mut file.authorities) {
                authority.url = format!("http://{}", address(number));
            }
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
            time_to_top: self.time_to_top,
            ..job
        };
        let mut download = Download::new(job.resumed(), &mut guards);
        let mut wire = Wire::new(self);
        while let Some(timeout) = download.poll_timeout() {
            while let Some(action) = download.poll_action() {
                wire.perform(action);
            }
            if let Some((id, event)) = wire.next_event(timeout) {
                // Only at a server without a known key may a snapshot stand in for a delta.
                let bases = [held.unwrap_or(0), 0];
                let bases = if self.keyed { &bases[..1] } else { &bases };
                download.handle_event(wire.now, id, event, &mut Comparer(bases));
            } else {
                download.handle_timeout(wire.now + self.lag);
            }
        }
        let Wire {
            now: took,
            seen_by,
            requests,
            datagrams,
            padded,
            knocks,
            joins,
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
            padded,
            knocks,
            joined: joins.into_iter().map(|(_, cache)| cache).collect(),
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

/// Its first two bytes are its period.
pub fn update(held: u64, period: u64) -> Bytes {
    let length = match held {
        0 => SNAPSHOT_BYTES,
        MIDDLING_BASE => 17_000,
        LARGE_BASE => 130_000,
        HUGE_BASE => 3_000_000,
        LONG_BASE => 400_000,
        _ => DELTA_BYTES,
    };
    let rest = (2..length as u64).map(|index| (index % 251 + period + held) as u8);
    (period as u16)
        .to_be_bytes()
        .into_iter()
        .chain(rest)
        .collect()
}

/// Accepts the updates from these periods. A snapshot is from period 0.
pub struct Comparer<'a>(pub &'a [u64]);

impl Receiver for Comparer<'_> {
    fn check(&mut self, bytes: &Bytes, _: usize) -> Result<Period, Rejection> {
        let period = u16::from_be_bytes(*bytes.first_chunk().ok_or("empty")?).into();
        let is_true = self.0.iter().any(|base| *bytes == update(*base, period));
        is_true
            .then_some(Period(period))
            .ok_or("wrong bytes".into())
    }
}
