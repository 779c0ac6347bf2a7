//! Looks for the worst that liars and uploaders can do, by changing a script and keeping what hurts.
//!
//! A run has about a hundred [`Readings`](crate::Readings): waits, bytes of each kind of message, memory,
//! refusals. The search keeps the simplest script that reached each level of each, and breeds from the
//! highest. So a script that only makes peers fetch a little more survives, and can meet another that
//! only makes a fetch slow. A search ends when a script fails a check. One seed makes one search.
//!
//! Any reading rises with the number of uploads, which would hide every trick and make every run slow. So a
//! script competes only with those of its own size. Tricks are found among the smallest, and then enlarged.

mod breed;
mod cast;
mod children;
mod draw;
mod pool;
mod reduce;

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use lanternway_format::Digest;
use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

pub use crate::script::{Answers, Keys, Links, Move, Renewal, Revisions, Script, Uploader};
use crate::{Calibration, Check, Failure, GOALS, Plan};
pub use cast::Cast;
use children::SIZES;
use draw::Dice;
use pool::{Kept, Pool};

/// A script is given up if it takes this long, and so many times as long as its parent besides. So
/// a search comes to heavy scripts only by steps that each gained something.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const GROWTH: u32 = 5;

/// How a search's time is divided among the sizes of script, the smallest first.
const TIME_BY_SIZE: [u32; SIZES] = [40, 5, 5, 3, 1];

/// The part of the smallest size's time that goes to trying new moves on the calm script.
const CALM_PART: f64 = 0.5;

/// The part of a larger size's time that goes to enlarging the best scripts of the size before.
const ENLARGING_PART: f64 = 0.75;

/// One search in progress.
pub struct Search {
    dice: Dice,
    seed: u64,
    /// By size of script.
    pools: [Pool; SIZES],
    /// A script that was just enlarged and went far past a goal's record. It is enlarged again at once.
    rising: Option<Rc<Kept>>,
    /// With one, work is charged at least the processor time that it really takes. That finds loops
    /// which the prices miss, but the seed then no longer decides the search.
    pub calibration: Option<Calibration>,
    /// It goes on past any failure that lacks one of these [signs](crate::Outcome::failure_with).
    pub until: Vec<String>,
    /// By reading, the highest seen and its script.
    pub records: BTreeMap<String, (u64, Script)>,
    /// How many scripts have been played.
    pub runs: u64,
    /// Roughly the processor time that they took with fast signatures. It is the same in every replay.
    pub effort: Duration,
}

impl Search {
    /// The search that a seed makes.
    pub fn new(seed: u64) -> Self {
        Self {
            dice: Dice::new(
                ChaCha8Rng::from_seed(Digest::of_value(&("search", seed)).0),
                Self::cast(seed),
            ),
            seed,
            pools: Default::default(),
            rising: None,
            calibration: None,
            until: Vec::new(),
            records: BTreeMap::new(),
            runs: 0,
            effort: Duration::ZERO,
        }
    }

    /// The reading that a seed's search cares most about.
    pub fn goal(seed: u64) -> &'static str {
        GOALS[(seed / 3) as usize % GOALS.len()]
    }

    /// Whose moves a seed's search draws.
    pub fn cast(seed: u64) -> Cast {
        [Cast::Liars, Cast::Uploaders, Cast::Everybody][seed as usize % 3]
    }

    /// Plays one more script. Returns it if it fails a check.
    pub fn step(&mut self) -> Option<(Script, Failure)> {
        let is_open = |size: &usize| *size == 0 || self.pools[size - 1].calm.is_some();
        let used = |size: &usize| (self.pools[*size].spent + LEAST_PATIENCE) / TIME_BY_SIZE[*size];
        let size = (0..SIZES).filter(is_open).min_by_key(used)?;
        let (size, (script, parent)) = match self.rising.take() {
            Some(rising) => (rising.script.size() + 1, (rising.enlarge(), Some(rising))),
            None => (size, self.next_script(size)),
        };
        let most_effort = (parent.as_ref()).map(|it| LEAST_PATIENCE + it.effort * GROWTH);
        let plan = Plan {
            most_effort,
            ..script.plan()
        };
        let outcome = plan.play(false, self.calibration.as_mut());
        self.runs += 1;
        self.effort += outcome.effort;
        self.pools[size].spent += outcome.effort;
        let is_enlarged = parent.as_ref().is_some_and(|it| it.script.size() < size);
        match &parent {
            _ if is_enlarged => self.pools[size].spent_enlarging += outcome.effort,
            Some(parent) => parent.spent.update(|spent| spent + outcome.effort),
            None => {}
        }
        if let Some(failure) = outcome.failure_with(&self.until) {
            return Some((script, failure.clone()));
        }
        let kinds = outcome.vocabulary.keys().cloned().collect();
        for (kind, paths) in outcome.vocabulary {
            self.dice.vocabulary.entry(kind).or_default().extend(paths);
        }
        // These two are judged last, so a run that fails them has all its readings.
        let is_whole = |failure: &Failure| matches!(failure.check, Check::Answers | Check::Space);
        if outcome.is_cut_short || outcome.result.is_err_and(|failure| !is_whole(&failure)) {
            return None;
        }
        let is_far_past = |(name, value): (&String, &u64)| {
            let record = self
                .records
                .get(name)
                .filter(|_| GOALS.contains(&name.as_str()));
            record.is_some_and(|(record, _)| *value > 2 * record)
        };
        let has_room = (self.pools.get(script.size() + 1)).is_some_and(|next| next.calm.is_some());
        let is_rising = is_enlarged && has_room && outcome.readings.iter().any(is_far_past);
        for (name, value) in &outcome.readings {
            if (self.records.get(name)).is_none_or(|(record, _)| value > record) {
                self.records.insert(name.clone(), (*value, script.clone()));
            }
        }
        let kept = self.pools[script.size()].offer(
            Self::cast(self.seed),
            script,
            outcome.effort,
            outcome.readings,
            kinds,
        );
        self.rising = is_rising.then_some(kept);
        None
    }

    /// A script for the pool of this size, and the one that it is made from.
    fn next_script(&mut self, size: usize) -> (Script, Option<Rc<Kept>>) {
        let worths = |size: usize| self.pools[size].worths(self.seed, &self.pools[..size]);
        let pool = &self.pools[size];
        let Some(calm) = &pool.calm else {
            let smaller = self.pools[..size].last().and_then(|it| it.calm.as_ref());
            let script =
                smaller.map_or_else(|| self.dice.first_script(), |it| it.script.enlarged());
            return (script, None);
        };
        if size > 0
            && pool.spent_enlarging < pool.spent.mul_f64(ENLARGING_PART)
            && let Some(parent) = worths(size - 1).next_to_enlarge()
        {
            return (parent.enlarge(), Some(parent.clone()));
        }
        let worths = worths(size);
        let is_calms_turn = size == 0 && calm.spent.get() < pool.spent.mul_f64(CALM_PART);
        let parent = worths.next_parent().filter(|_| !is_calms_turn);
        let Some(parent) = parent else {
            return (self.dice.survey(&calm.script), Some(calm.clone()));
        };
        let other = worths.any(&mut self.dice.rng).unwrap_or(calm);
        self.dice.stirred = (parent
            .kinds
            .iter()
            .filter(|kind| !calm.kinds.contains(kind)))
        .cloned()
        .collect();
        let script = (parent.untried.borrow_mut().pop())
            .unwrap_or_else(|| self.dice.mutate(&parent.script, &other.script));
        (script, Some(parent.clone()))
    }
}

/// Scripts and their parts, as trees of values.
trait Data: Clone + Serialize + DeserializeOwned {
    fn to_value(&self) -> Value {
        serde_json::to_value(self).expect("a script has only plain fields")
    }

    fn from_value(value: Value) -> Option<Self> {
        serde_json::from_value(value).ok()
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Data for T {}

/// The JSON pointer of everything inside a value, the outer parts first.
fn parts(value: &Value) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Array(items) => (0..)
            .zip(items)
            .map(|(n, item): (u32, _)| (format!("/{n}"), item))
            .collect(),
        Value::Object(fields) => fields
            .iter()
            .map(|(name, field)| (format!("/{name}"), field))
            .collect(),
        _ => Vec::new(),
    };
    let inner = children.iter().flat_map(|(path, child)| {
        parts(child)
            .into_iter()
            .map(move |rest| format!("{path}{rest}"))
    });
    (children.iter().map(|(path, _)| path.clone()))
        .chain(inner)
        .collect()
}
