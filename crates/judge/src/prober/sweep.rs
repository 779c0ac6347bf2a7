//! Goes round the list at an even pace, and asks each entry the questions that apply to it.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::{
    Body, Network, PublicKey, admission, admission::params::Rules, verify_each_by_zip_215,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use super::{
    Answer, Downloads, MAX_OPEN_PROBES, Outcome, Prober, Question, Target, Unlisted,
    findings::Asked, is_true,
};

/// A sweep takes a period, but no longer than this.
const MAX_SWEEP: Duration = Duration::from_secs(20 * 60);

/// A sweep slows down rather than start more probes than this in a second, so that probes don't
/// starve the rounds of a test network with short periods.
const MAX_PROBES_PER_SECOND: u32 = 500;

/// A list that is too long for that pace is still swept in this time.
const MAX_SLOWED_SWEEP: Duration = Duration::from_secs(60);

const STEP: Duration = Duration::from_millis(100);

/// Signatures that are checked together cost less than half as much. Larger batches would save little
/// more, and hold up the probes of uploads.
const BATCHES_PER_SWEEP: u32 = 150;

/// Asks each entry its questions in turn.
pub struct Sweep {
    prober: Arc<Prober>,
    downloads: Downloads,
    /// These are apart, so that silent second addresses and caches cost no relay its `Running`.
    first_tries: Arc<Semaphore>,
    other_questions: Arc<Semaphore>,
    second_tries: Semaphore,
    unchecked: Mutex<Vec<(Asked, Answer)>>,
    /// By question.
    witnesses: [Witnesses; 3],
}

/// Two that have answered a question. When a relay fails, they tell a drop of our own link from its death, since
/// no other that answers may be due for a probe.
#[derive(Default)]
struct Witnesses {
    /// The last to answer, and an earlier one by lot. The last is the same neighbour in every sweep, and could
    /// keep a dead relay `Running` by failing on purpose.
    both: Mutex<[Option<(Target, Asked)>; 2]>,
    /// They are asked one question at a time, however many fail.
    turn: tokio::sync::Mutex<()>,
}

impl Witnesses {
    fn both(&self) -> MutexGuard<'_, [Option<(Target, Asked)>; 2]> {
        self.both.lock().expect("no holder panics")
    }

    fn add(&self, passed: (Target, Asked)) {
        let [last, drawn] = &mut *self.both();
        *last = Some(passed);
        if drawn.is_none() || rand::random_ratio(1, 8) {
            *drawn = *last;
        }
    }
}

/// How far a sweep has come through one set of keys.
struct Progress {
    cursor: PublicKey,
    due: f64,
}

impl Progress {
    /// How many of `count` keys to take in this step.
    fn step(&mut self, count: usize, sweep: Duration) -> usize {
        self.due = self.due.fract() + count as f64 * STEP.div_duration_f64(sweep);
        self.due as usize
    }
}

impl Sweep {
    /// One that has not begun.
    pub fn new(prober: Arc<Prober>, downloads: Downloads) -> Arc<Self> {
        Arc::new(Self {
            prober,
            downloads,
            first_tries: Semaphore::new(MAX_OPEN_PROBES).into(),
            other_questions: Semaphore::new(MAX_OPEN_PROBES).into(),
            second_tries: Semaphore::new(MAX_OPEN_PROBES),
            unchecked: Mutex::default(),
            witnesses: Default::default(),
        })
    }

    /// Runs for ever, from the entry after `cursor`.
    pub async fn run(
        self: Arc<Self>,
        mut lists: watch::Receiver<Option<Arc<Body>>>,
        unlisted: Arc<Unlisted>,
        cursor: PublicKey,
    ) {
        let network = &self.prober.network;
        let [mut of_listed, mut of_unlisted] = [(); 2].map(|()| Progress { cursor, due: 0.0 });
        let (mut list, mut questions) = (Arc::<Body>::default(), &[][..]);
        let mut steps = interval(STEP);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        lists.mark_changed();
        let mut checked = Instant::now();
        loop {
            steps.tick().await;
            if lists.has_changed().unwrap_or(false) {
                list = lists.borrow_and_update().clone().unwrap_or_default();
                unlisted.settle(&list);
                questions = Question::all_under(&Rules::after(network, Some(&list)));
            }
            let (entries, waiting) = (&list.entries, unlisted.count());
            let sweep = sweep_time(network, entries.len() + waiting);
            if checked.elapsed() >= sweep / BATCHES_PER_SWEEP {
                checked = Instant::now();
                self.check_answers();
            }
            let cursor = of_listed.cursor;
            let next = entries.partition_point(|entry| entry.profile.identity <= cursor);
            let count = of_listed.step(entries.len(), sweep);
            if next + count >= entries.len() {
                self.prober.findings.forget_old(sweep);
            }
            for entry in entries[next..].iter().chain(entries).take(count) {
                of_listed.cursor = entry.profile.identity;
                for question in questions {
                    let at = question.address(&entry.profile);
                    if let Some((target, at)) = Target::of(&entry.profile).zip(at) {
                        let asked = (target.identity, at, *question);
                        self.start(unlisted.newest(target), asked).await;
                    }
                }
            }
            let count = of_unlisted.step(waiting, sweep);
            for target in unlisted.after(of_unlisted.cursor, count) {
                of_unlisted.cursor = target.identity;
                let asked = (target.identity, target.address, Question::First);
                // Most have only just been admitted.
                let latest = self.prober.findings.latest(asked);
                if latest.is_none_or(|(_, age)| age > sweep * 3 / 4) {
                    self.start(target, asked).await;
                }
            }
        }
    }

    /// Only first addresses can slow the sweep. Another question is dropped if it waits too long.
    async fn start(self: &Arc<Self>, target: Target, asked: Asked) {
        let sweep = self.clone();
        if asked.2 == Question::First {
            let permit = self.first_tries.clone().acquire_owned().await;
            tokio::spawn(sweep.ask(target, asked, permit.expect("never closed")));
            return;
        }
        tokio::spawn(async move {
            let turn = sweep.other_questions.clone().acquire_owned();
            if let Ok(Ok(permit)) = timeout(MAX_SLOWED_SWEEP, turn).await {
                sweep.ask(target, asked, permit).await;
            }
        });
    }

    pub(super) async fn ask(
        self: Arc<Self>,
        target: Target,
        asked: Asked,
        permit: OwnedSemaphorePermit,
    ) {
        let findings = &self.prober.findings;
        let mut outcome = self.try_once(target, asked).await;
        drop(permit);
        let passed_before = findings.has_passed(asked);
        // One lost packet shouldn't end a run of uptime, and an outage of ours has not ended it.
        if matches!(outcome, Outcome::Failed | Outcome::Refused)
            && (passed_before || findings.is_excused(asked))
        {
            sleep(self.prober.timeout() / 4).await;
            let _open = self.second_tries.acquire().await;
            // Both at once, so that a drop which outlasts the one outlasts the other.
            let may_be_ours = matches!(outcome, Outcome::Failed);
            let witness = async {
                if may_be_ours {
                    Box::pin(self.ask_witnesses(asked)).await;
                }
            };
            (outcome, ()) = tokio::join!(self.try_once(target, asked), witness);
        }
        match outcome {
            Outcome::NotAsked => {}
            Outcome::Failed => findings.record(asked, false),
            Outcome::Refused => findings.record_refusal(asked),
            Outcome::Passed => findings.record(asked, true),
            Outcome::Disowned(key) => findings.record_disowning(asked, key),
            // A false answer spoils a whole batch, so a key has to pass by itself first.
            Outcome::Answered(answer) if !passed_before => findings.record(asked, is_true(&answer)),
            Outcome::Answered(answer) => {
                findings.heard(asked.2);
                self.unchecked().push((asked, answer));
            }
        }
        if findings.has_passed(asked) {
            self.witnesses[asked.2 as usize].add((target, asked));
        }
    }

    async fn ask_witnesses(&self, failing: Asked) {
        let (witnesses, findings) = (&self.witnesses[failing.2 as usize], &self.prober.findings);
        // One that has failed since would excuse the dead for ever.
        let is_fit =
            |(_, asked): &(Target, Asked)| *asked != failing && findings.has_passed(*asked);
        let [last, drawn] = witnesses.both().map(|it| it.filter(is_fit));
        let fails = async |witness: Option<(Target, Asked)>| match witness {
            Some((target, asked)) => match self.try_once(target, asked).await {
                Outcome::Failed => Ok(()),
                _ => Err(()),
            },
            None => Ok(()),
        };
        if last.or(drawn).is_some()
            && let Ok(_turn) = witnesses.turn.try_lock()
            && tokio::try_join!(fails(last), fails(drawn.filter(|_| drawn != last))).is_ok()
        {
            findings.lose_witness(failing.2);
        }
    }

    async fn try_once(&self, target: Target, (_, at, question): Asked) -> Outcome {
        if question != Question::Download {
            return self.prober.probe(target, at).await;
        }
        if !admission::may_dial(at, &self.prober.network) {
            return Outcome::Failed;
        }
        let (name, pass) = (self.prober.name.borrow().clone(), self.prober.pass(&target));
        // In a box, or every probe's task would have room for a download.
        match Box::pin(self.downloads.test(at, &name, pass, self.prober.timeout())).await {
            Some(true) => Outcome::Passed,
            Some(false) => Outcome::Failed,
            None => Outcome::NotAsked,
        }
    }

    /// The rule for batches would also pass a key of small order, for which anyone can sign. Such a
    /// key never gets here, since it can't pass by itself.
    fn check_answers(&self) {
        let unchecked = std::mem::take(&mut *self.unchecked());
        let (asked, answers): (Vec<_>, Vec<_>) = unchecked.into_iter().unzip();
        for (asked, is_true) in asked.into_iter().zip(verify_each_by_zip_215(&answers)) {
            self.prober.findings.record(asked, is_true);
        }
    }

    fn unchecked(&self) -> MutexGuard<'_, Vec<(Asked, Answer)>> {
        self.unchecked.lock().expect("no holder panics")
    }
}

/// How long a sweep of this many entries takes.
pub fn sweep_time(network: &Network, entries: usize) -> Duration {
    let at_full_pace = Duration::from_secs(entries as u64) / MAX_PROBES_PER_SECOND;
    let period = network.schedule().length;
    period
        .min(MAX_SWEEP)
        .max(at_full_pace.min(MAX_SLOWED_SWEEP))
}
