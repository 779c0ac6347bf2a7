//! Whom to measure and when, and whose fault a failure is.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt as _;
use futures_util::stream::FuturesUnordered;
use lanternway_files::config::FileError;
use lanternway_format::PublicKey;
use lanternway_net::Clock;
use rand::seq::{IteratorRandom as _, SliceRandom as _};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until};
use tracing::error;

use crate::file::ResultsFile;
use crate::results::{Record, Results};
use crate::trial::{self, Outcome, Subject};
use crate::{Coverage, HookError, Relay};

/// A trial's witnesses are among so many relays, drawn at random. They nearly always include some of the fastest tenth.
const CANDIDATES: usize = 64;
/// How many times sooner than its next turn a relay is tried again, in a fault of the scanner's own that may well last.
const TRIES_PER_TURN: u32 = 8;
/// The file is written at most once a second, and more seldom if it is long, so as not to wear out a disk.
const SAVED_RELAYS_PER_SECOND: u64 = 100;

/// How hard a scanner works.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Of one measurement.
    pub length: Duration,
    /// The mean time from one measurement of a relay to the next.
    pub every: Duration,
    /// How many run at once.
    pub parallel: usize,
}

/// Keeps one bandwidth file.
pub struct Scanner {
    file: ResultsFile,
    results: Results,
    pace: Pace,
    clock: Clock,
    listed: HashMap<PublicKey, Turn>,
    running: HashSet<PublicKey>,
    /// The relays that make up the first pass, once there is a list.
    first_pass: Option<HashSet<PublicKey>>,
}

#[derive(Clone)]
struct Turn {
    relay: Relay,
    due: Instant,
    line: Arc<Mutex<()>>,
}

/// That of the address which a hook tries first. A machine may lack either.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    V4,
    V6,
}

impl Family {
    fn of(addresses: &[SocketAddr]) -> Self {
        match addresses.first() {
            Some(SocketAddr::V6(_)) => Self::V6,
            _ => Self::V4,
        }
    }
}

impl Scanner {
    /// Takes up the results in the file, if there is one.
    pub fn open(path: &Path, pace: Pace, clock: Clock) -> Result<Self, FileError> {
        let file = ResultsFile::open(path)?;
        Ok(Self {
            results: file.read()?,
            file,
            pace,
            clock,
            listed: HashMap::new(),
            running: HashSet::new(),
            first_pass: None,
        })
    }

    /// Measures the relays of the newest list for ever, and calls `report` whenever it has written the file.
    /// An empty list stops it until the next.
    pub async fn run(
        &mut self,
        mut lists: watch::Receiver<Vec<Relay>>,
        measure: impl AsyncFn(&Relay, Duration) -> Result<u32, HookError>,
        mut report: impl FnMut(Coverage),
    ) -> Infallible {
        let mut trials = FuturesUnordered::new();
        let (mut is_unsaved, mut next_save) = (false, Instant::now());
        self.running.clear();
        self.handle_list(&lists.borrow_and_update());
        loop {
            let next = self.next_turn().cloned();
            tokio::select! {
                Ok(()) = lists.changed() => self.handle_list(&lists.borrow_and_update()),
                Some(turn) = when_due(next) => {
                    self.running.insert(turn.relay.identity);
                    let (subject, witnesses) = (self.subject(&turn), self.witnesses(&turn.relay));
                    let (length, measure) = (self.pace.length, &measure);
                    trials.push(async move {
                        let outcome = trial::run(&subject, witnesses, length, measure).await;
                        (subject.relay, outcome)
                    });
                }
                Some((relay, outcome)) = trials.next() => {
                    is_unsaved |= self.handle_outcome(&relay, outcome);
                }
                () = sleep_until(next_save), if is_unsaved => {
                    next_save = Instant::now() + Duration::from_secs(1 + self.listed.len() as u64 / SAVED_RELAYS_PER_SECOND);
                    let saved = self.save().map(&mut report);
                    is_unsaved = saved.inspect_err(|cause| error!("can't write the results: {cause}")).is_err();
                }
                else => std::future::pending().await,
            }
        }
    }

    /// Writes the file.
    pub fn save(&mut self) -> Result<Coverage, FileError> {
        let (results, listed) = (&mut self.results, &self.listed);
        results.tidy(self.clock.now());
        let is_done = |relay| results.has_weight(relay) || !listed.contains_key(relay);
        results.is_complete |= !listed.is_empty() && self.first_pass.iter().flatten().all(is_done);
        // With no list, nothing was measured, and nobody is known to have left.
        if !listed.is_empty() {
            self.file.write(results)?;
        }
        let measured = || listed.keys().filter(|relay| results.has_weight(relay));
        let verdicts = || measured().filter_map(|relay| results.passed(relay));
        Ok(Coverage {
            relays: listed.len(),
            measured: verdicts().count(),
            failed: verdicts().filter(|passed| !passed).count(),
            complete: results.is_complete,
        })
    }

    fn handle_list(&mut self, relays: &[Relay]) {
        // Those that are due at once would otherwise go in the list's order, which they know.
        let mut relays = Vec::from_iter(relays);
        relays.shuffle(&mut rand::rng());
        let turn = |relay: &Relay| {
            let known = self.listed.get(&relay.identity);
            Turn {
                due: known.map_or_else(|| self.draw_turn(&relay.identity), |it| it.due),
                line: known.map(|it| it.line.clone()).unwrap_or_default(),
                relay: relay.clone(),
            }
        };
        self.listed = relays.iter().map(|it| (it.identity, turn(it))).collect();
        if self.first_pass.is_none() && !self.listed.is_empty() {
            self.first_pass = Some(self.listed.keys().copied().collect());
        }
    }

    /// Returns whether the file has changed.
    fn handle_outcome(&mut self, tried: &Relay, outcome: Outcome) -> bool {
        let (relay, family) = (tried.identity, Family::of(&tried.addresses));
        self.running.remove(&relay);
        let is_as_tried = (self.listed.get(&relay)).is_some_and(|Turn { relay: it, .. }| {
            (it.onion_key, &it.addresses) == (tried.onion_key, &tried.addresses)
        });
        let now = self.clock.now();
        let is_held = matches!(outcome, Outcome::SlowLine | Outcome::NoRoute)
            && self.results.hold(&relay, now);
        let soon = Instant::now() + self.pace.every / TRIES_PER_TURN;
        let (due, has_changed) = match outcome {
            Outcome::Result(0) if !is_as_tried => (Instant::now(), false),
            Outcome::Result(rate) => {
                self.add_result(relay, rate);
                (self.draw_turn(&relay), true)
            }
            Outcome::SlowLine => (soon, false),
            // A machine without IPv6 still measures nearly all relays, so the first pass goes on without this one.
            Outcome::NoRoute if family == Family::V6 => (
                soon,
                self.first_pass.as_mut().is_some_and(|it| it.remove(&relay)),
            ),
            Outcome::NoRoute => (Instant::now(), false),
        };
        self.listed.entry(relay).and_modify(|turn| turn.due = due);
        has_changed || is_held
    }

    fn add_result(&mut self, relay: PublicKey, rate: u32) {
        let now = self.clock.now();
        if self.results.is_outdated(now) {
            (self.results).shelve(|relay| self.listed.contains_key(relay));
            let listed = self.listed.keys().copied();
            self.first_pass = (!self.listed.is_empty()).then(|| listed.collect());
        }
        self.results.add(relay, rate, now);
    }

    /// A relay can't foresee its turn, and no result brings it nearer: an early trial would be a reward for failing.
    fn draw_turn(&self, relay: &PublicKey) -> Instant {
        let wait = self.pace.every.mul_f64(rand::random_range(0.5..1.5));
        let record = self.results.relays.get(relay);
        let waited = record.map_or(wait, |it| self.clock.now().since(it.time));
        (Instant::now() + wait)
            .checked_sub(waited)
            .unwrap_or_else(Instant::now)
    }

    /// The relay that has been due longest, so a crowd of newcomers can't push ahead. `None` if no more may run.
    fn next_turn(&self) -> Option<&Turn> {
        let waiting =
            (self.listed.values()).filter(|it| !self.running.contains(&it.relay.identity));
        (waiting.min_by_key(|it| it.due)).filter(|_| self.running.len() < self.pace.parallel)
    }

    fn subject(&self, turn: &Turn) -> Subject {
        let record = self.results.of(&turn.relay.identity, self.clock.now());
        Subject {
            relay: turn.relay.clone(),
            figure: record.map(Record::figure),
            bandwidth: record.map(Record::bandwidth),
            line: turn.line.clone(),
        }
    }

    /// Each has only its address of the accused's family, since a run by the other would show nothing.
    fn witnesses(&self, accused: &Relay) -> Vec<Subject> {
        let family = Family::of(&accused.addresses);
        let is_alike = |address: &SocketAddr| Family::of(&[*address]) == family;
        let good = self.listed.values().filter(|Turn { relay, .. }| {
            relay.identity != accused.identity
                && self.results.passed(&relay.identity) == Some(true)
                && (Family::of(&relay.addresses) == family || relay.addresses.iter().any(is_alike))
        });
        let mut chosen = good.choose_multiple(&mut rand::rng(), CANDIDATES);
        chosen.shuffle(&mut rand::rng());
        Vec::from_iter(chosen.into_iter().map(|turn| {
            let mut witness = self.subject(turn);
            witness.relay.addresses.retain(is_alike);
            witness
        }))
    }
}

async fn when_due(turn: Option<Turn>) -> Option<Turn> {
    sleep_until(turn.as_ref()?.due).await;
    turn
}
