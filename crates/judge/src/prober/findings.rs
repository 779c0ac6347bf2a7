//! The latest outcome of each question to a key at an address.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::{Profile, PublicKey};
use tokio::time::Instant;
use tracing::warn;

use super::{MAX_PROBE_TIME, Question};

/// When at least this many fail at once, the fault may be ours.
pub const MIN_SUSPICIOUS_FAILURES: usize = 8;

/// Neighbours in the sweep can be refused together, before any other has had time to answer.
const MIN_OUTAGE: Duration = Duration::from_secs(1);

pub type Asked = (PublicKey, SocketAddr, Question);

/// Each question is kept as a hash, which is a ninth of its size. The hash has a secret key, so
/// nobody can choose a question that shares another's finding.
#[derive(Default)]
pub struct Findings {
    hasher: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    latest: HashMap<u64, Finding>,
    /// By question.
    silences: [Silence; 3],
}

/// The time since anybody passed or refused a question. If many begin to fail in it, or the witnesses do, this
/// authority was probably cut off, and those failures say nothing of a relay.
#[derive(Clone, Copy, Default)]
struct Silence {
    first_failure: Option<Instant>,
    /// Those that were failing already are neither counted nor excused, or the dead could excuse each
    /// other for ever. A failure that was excused doesn't count as failing already.
    new_failures: usize,
    /// Whether one of them had passed its last try. If not, they may have died in an earlier outage, and only
    /// the witnesses can excuse them a second time.
    has_lost_one: bool,
    has_lost_witnesses: bool,
    /// When the last outage began and ended.
    last_outage: Option<(Instant, Instant)>,
    last_refusal: Option<Instant>,
}

impl Silence {
    fn outage_since(&self, now: Instant) -> Option<Instant> {
        let is_wide = self.new_failures >= MIN_SUSPICIOUS_FAILURES;
        (self.first_failure)
            .filter(|since| self.has_lost_witnesses || is_wide && now - *since >= MIN_OUTAGE)
    }
}

impl State {
    fn end_silence(&mut self, question: Question, now: Instant) {
        let silence = &mut self.silences[question as usize];
        let outage = silence.outage_since(now);
        if let Some(since) = outage.filter(|_| silence.has_lost_one || silence.has_lost_witnesses) {
            warn!(
                "all {question} failed for {:.0?}, so this authority disregards them; check its own network",
                now - since
            );
            let during = |it: &&mut Finding| it.question == question && it.began_failing(since);
            for finding in self.latest.values_mut().filter(during) {
                finding.is_excused = true;
            }
            silence.last_outage = Some((since, now));
        }
        (silence.first_failure, silence.new_failures) = (None, 0);
        (silence.has_lost_one, silence.has_lost_witnesses) = (false, false);
    }
}

#[derive(Clone, Copy)]
struct Finding {
    question: Question,
    /// The first of its present run of failures.
    failing_since: Option<Instant>,
    /// It failed in an outage that has ended.
    is_excused: bool,
    /// The hash of an onion key that its answer said it doesn't have.
    disowned: Option<u64>,
    at: Instant,
}

impl Finding {
    fn answered(&self) -> bool {
        self.failing_since.is_none()
    }

    fn began_failing(&self, since: Instant) -> bool {
        self.failing_since.is_some_and(|first| first >= since)
    }
}

fn is_fresh(at: Instant, now: Instant, sweep: Duration) -> bool {
    now - at <= sweep * 5 / 2
}

impl Findings {
    /// Notes the outcome of a question.
    pub fn record(&self, asked: Asked, answered: bool) {
        self.insert(asked, answered, None);
    }

    /// Records an answer that disowns an onion key.
    pub fn record_disowning(&self, asked: Asked, onion_key: PublicKey) {
        self.insert(asked, true, Some(self.hasher.hash_one(onion_key)));
    }

    fn insert(&self, asked: Asked, answered: bool, disowned: Option<u64>) {
        let (key, at) = (self.hasher.hash_one(asked), Instant::now());
        let (question, state) = (asked.2, &mut *self.lock());
        let last = state.latest.get(&key).copied();
        let was_failing_since = last
            .filter(|it| !it.is_excused)
            .and_then(|it| it.failing_since);
        let failing_since = (!answered).then(|| was_failing_since.unwrap_or(at));
        let mut finding = Finding {
            question,
            failing_since,
            is_excused: false,
            disowned,
            at,
        };
        if answered {
            state.end_silence(question, at);
        } else {
            let silence = &mut state.silences[question as usize];
            silence.first_failure.get_or_insert(at);
            silence.new_failures += usize::from(was_failing_since.is_none());
            silence.has_lost_one |= last.is_none_or(|it| it.answered());
            // Probes that were open when an outage ended may still run out of time.
            finding.is_excused = (silence.last_outage).is_some_and(|(since, end)| {
                finding.began_failing(since) && at - end <= MAX_PROBE_TIME
            });
        }
        state.latest.insert(key, finding);
    }

    /// Records a failure that came as a refused connection, which shows that our own network works.
    pub fn record_refusal(&self, asked: Asked) {
        self.heard(asked.2);
        self.record(asked, false);
        self.lock().silences[asked.2 as usize].last_refusal = Some(Instant::now());
    }

    /// Whether any host has refused this question in the last two and a half sweeps.
    pub fn was_refused(&self, sweep: Duration, question: Question) -> bool {
        let last = self.lock().silences[question as usize].last_refusal;
        last.is_some_and(|at| is_fresh(at, Instant::now(), sweep))
    }

    /// Notes an answer whose signature is yet to be checked. It shows that our own network works.
    pub fn heard(&self, question: Question) {
        self.lock().end_silence(question, Instant::now());
    }

    /// Notes that relays which had just passed have failed as witnesses. That is not held against them.
    pub fn lose_witness(&self, question: Question) {
        self.lock().silences[question as usize].has_lost_witnesses = true;
    }

    /// Whether it passed its last try.
    pub fn has_passed(&self, asked: Asked) -> bool {
        self.latest(asked).is_some_and(|(answered, _)| answered)
    }

    /// Whether its last try failed in an outage of our own.
    pub fn is_excused(&self, asked: Asked) -> bool {
        let key = self.hasher.hash_one(asked);
        self.lock().latest.get(&key).is_some_and(|it| it.is_excused)
    }

    /// Whether a relay's last answer disowned the onion key of this profile.
    pub fn has_disowned(&self, profile: &Profile) -> bool {
        let disowned = |address| {
            let asked: Asked = (profile.identity, address, Question::First);
            self.lock()
                .latest
                .get(&self.hasher.hash_one(asked))?
                .disowned
        };
        let disowned = profile.address().and_then(disowned);
        disowned.is_some_and(|hash| hash == self.hasher.hash_one(profile.onion_key))
    }

    /// Forgets that a relay has disowned the onion key of this profile, which it has signed since.
    pub fn forget_disowning(&self, profile: &Profile) {
        let Some(address) = profile.address() else {
            return;
        };
        let asked: Asked = (profile.identity, address, Question::First);
        let hash = self.hasher.hash_one(profile.onion_key);
        if let Some(finding) = self.lock().latest.get_mut(&self.hasher.hash_one(asked)) {
            finding.disowned.take_if(|it| *it == hash);
        }
    }

    /// Whether the key answered, and how long ago.
    pub fn latest(&self, asked: Asked) -> Option<(bool, Duration)> {
        let finding = *self.lock().latest.get(&self.hasher.hash_one(asked))?;
        Some((finding.answered(), finding.at.elapsed()))
    }

    /// The outcome of each of these questions, where there is one of the last two and a half sweeps,
    /// and it is not a failure in an outage of our own.
    pub fn fresh(
        &self,
        sweep: Duration,
        questions: impl Iterator<Item = Option<Asked>>,
    ) -> Vec<Option<bool>> {
        // With the hashing done first, the lookups' waits for memory overlap.
        let keys = Vec::from_iter(questions.map(|asked| Some(self.hasher.hash_one(asked?))));
        let (state, now) = (self.lock(), Instant::now());
        let outcome = |key: Option<u64>| {
            let finding = state
                .latest
                .get(&key?)
                .filter(|it| is_fresh(it.at, now, sweep))?;
            let outage = state.silences[finding.question as usize].outage_since(now);
            // Once no answer from before it is fresh, the judge sees how much has failed, and decides.
            let outage = outage.filter(|since| is_fresh(*since, now, sweep));
            let is_ours = finding.is_excused || outage.is_some_and(|it| finding.began_failing(it));
            (!is_ours).then_some(finding.answered())
        };
        keys.into_iter().map(outcome).collect()
    }

    /// Drops what has not been asked for several sweeps.
    pub fn forget_old(&self, sweep: Duration) {
        let now = Instant::now();
        self.lock()
            .latest
            .retain(|_, finding| is_fresh(finding.at, now, sweep));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
