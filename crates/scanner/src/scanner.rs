//! Whom to measure and when, and whose fault a failure is.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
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
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{debug, error, info, warn};

use crate::file::ResultsFile;
use crate::results::Results;
use crate::{Coverage, HookError, Relay};

/// So many relays that passed before must fail too for a failure to be the scanner's own. A relay's friends can
/// cover for it only if they are all of them.
const WITNESSES: usize = 3;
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
    /// The relays of the first list, which make up the first pass.
    first_pass: Vec<PublicKey>,
}

#[derive(Clone)]
struct Turn {
    relay: Relay,
    due: Instant,
    /// Held while the hook runs. A relay that was measured while it served as a witness would seem half as fast.
    line: Arc<Mutex<()>>,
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
            first_pass: Vec::new(),
        })
    }

    /// Measures the relays of the newest list for ever, and calls `report` whenever it has written the file.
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
                    let witnesses = self.witnesses(&turn.relay);
                    trials.push(try_relay(turn, witnesses, self.pace.length, &measure));
                }
                Some((relay, rate)) = trials.next() => {
                    self.handle_result(relay, rate);
                    is_unsaved |= rate.is_some();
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
        results.tidy(|relay| listed.contains_key(relay), self.clock.now());
        let is_done = |relay| results.relays.contains_key(relay) || !listed.contains_key(relay);
        results.is_complete |= !listed.is_empty() && self.first_pass.iter().all(is_done);
        // With no list, nothing was measured, and nobody is known to have left.
        if !listed.is_empty() {
            self.file.write(results)?;
        }
        let verdicts = || listed.keys().filter_map(|relay| results.passed(relay));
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
        if self.first_pass.is_empty() {
            self.first_pass = self.listed.keys().copied().collect();
        }
    }

    fn handle_result(&mut self, relay: PublicKey, rate: Option<u32>) {
        self.running.remove(&relay);
        let due = rate.map_or_else(Instant::now, |rate| {
            self.results.add(relay, rate, self.clock.now());
            self.draw_turn(&relay)
        });
        self.listed.entry(relay).and_modify(|turn| turn.due = due);
    }

    /// A relay can't foresee its turn, and no result brings it nearer: a second try would be a reward for failing.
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

    fn witnesses(&self, accused: &Relay) -> Vec<Turn> {
        let others = (self.listed.iter()).filter(|(relay, _)| **relay != accused.identity);
        let good = others.filter(|(relay, _)| self.results.passed(relay) == Some(true));
        let chosen = good.choose_multiple(&mut rand::rng(), WITNESSES);
        Vec::from_iter(chosen.into_iter().map(|(_, turn)| turn.clone()))
    }
}

async fn when_due(turn: Option<Turn>) -> Option<Turn> {
    sleep_until(turn.as_ref()?.due).await;
    turn
}

/// The relay's result, or `None` if nothing shows that the hook and the scanner's own line work.
///
/// The kind of failure doesn't say whose it is, since a relay may be able to hang or crash the hook.
async fn try_relay(
    turn: Turn,
    witnesses: Vec<Turn>,
    length: Duration,
    measure: &impl AsyncFn(&Relay, Duration) -> Result<u32, HookError>,
) -> (PublicKey, Option<u32>) {
    let (relay, id) = (&turn.relay, turn.relay.identity.id());
    let measure = async |turn: &Turn| {
        let _alone = turn.line.lock().await;
        measure(&turn.relay, length).await
    };
    let cause = match measure(&turn).await {
        Ok(rate) => {
            debug!("relay {id} carried {rate} kB/s");
            return (relay.identity, Some(rate));
        }
        Err(cause) => cause,
    };
    for witness in witnesses {
        if measure(&witness).await.is_ok() {
            info!("relay {id} failed its measurement: {cause}");
            return (relay.identity, Some(0));
        }
    }
    warn!("relay {id} has no result, since no other shows that the hook works: {cause}");
    // A hook that fails at once must not be run without pause.
    sleep(length).await;
    (relay.identity, None)
}
