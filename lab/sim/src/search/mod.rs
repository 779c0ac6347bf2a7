//! Looks for the worst that liars and uploaders can do, by changing a script and keeping what hurts.
//!
//! A run has about a hundred [`Readings`](crate::Readings): waits, bytes of each kind of message, memory,
//! refusals. The search keeps the simplest script that reached each level of each, and breeds from the
//! highest. So a script that only makes peers fetch a little more survives, and can meet another that
//! only makes a fetch slow. A search ends when a script fails a check. One seed makes one search.

mod draw;
mod pool;
pub(crate) mod population;
mod reduce;
mod script;
mod uploaders;

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::Digest;
use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{Calibration, Failure, GOALS, Plan};
use draw::Dice;
use pool::Pool;
pub(crate) use script::PREBUILT;
pub use script::{Links, Move, Script};
pub use uploaders::{Answers, Keys, Renewal, Uploader};
pub(crate) use uploaders::{Post, Uploads};

/// A script is given up if it takes this long, and so many times as long as its parent besides. So
/// a search comes to heavy scripts only by steps that each gained something.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const GROWTH: u32 = 4;

/// One search in progress.
pub struct Search {
    dice: Dice,
    pool: Pool,
    /// With one, work is charged at least the processor time that it really takes. That finds loops
    /// which the prices miss, but the seed then no longer decides the search.
    pub calibration: Option<Calibration>,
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
            dice: Dice::new(ChaCha8Rng::from_seed(Digest::of_value(&("search", seed)).0)),
            pool: Pool::new(seed),
            calibration: None,
            records: BTreeMap::new(),
            runs: 0,
            effort: Duration::ZERO,
        }
    }

    /// The reading that a seed's search cares most about.
    pub fn goal(seed: u64) -> &'static str {
        GOALS[seed as usize % GOALS.len()]
    }

    /// Plays one more script. Returns it if it fails a check.
    pub fn step(&mut self) -> Option<(Script, Failure)> {
        let parents = self.pool.parents(&mut self.dice.rng);
        let script = match &parents {
            Some([parent, other]) => (parent.trimmed())
                .unwrap_or_else(|| self.dice.mutate(&parent.script, &other.script)),
            None => self.dice.first_script(),
        };
        let most_effort =
            (parents.as_ref()).map(|[parent, _]| LEAST_PATIENCE + parent.effort * GROWTH);
        let plan = Plan {
            most_effort,
            ..script.plan()
        };
        let outcome = plan.play(false, self.calibration.as_mut());
        self.runs += 1;
        self.effort += outcome.effort;
        parents.inspect(|[parent, _]| parent.charge(outcome.effort));
        if let Err(failure) = outcome.result {
            return Some((script, failure));
        }
        for (kind, paths) in outcome.vocabulary {
            self.dice.vocabulary.entry(kind).or_default().extend(paths);
        }
        if outcome.is_cut_short {
            return None;
        }
        for (name, value) in &outcome.readings {
            if (self.records.get(name)).is_none_or(|(record, _)| value > record) {
                self.records.insert(name.clone(), (*value, script.clone()));
            }
        }
        self.pool.offer(script, outcome.effort, outcome.readings);
        None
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
