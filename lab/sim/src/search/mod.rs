//! Looks for the worst that liars and uploaders can do, by changing a script and keeping what hurts.
//!
//! A run has some hundred [`Readings`]: waits, bytes of each kind of message, memory, refusals. For
//! each level of each reading the search keeps the simplest script that reached it, and it breeds
//! mostly from the highest. So a script that only makes peers fetch a little more survives, and can
//! meet another that only makes a fetch slow. A search ends when a script fails a check, and that
//! script is then reduced. One seed always makes the same search.

mod draw;
pub(crate) mod population;
mod reduce;
mod script;
mod uploaders;

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use lanternway_format::Digest;
use rand::{Rng as _, SeedableRng as _, seq::IteratorRandom as _};
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{Calibration, Failure, Outcome, Readings, gauges::GOALS};
use draw::Dice;
pub(crate) use script::PREBUILT;
pub use script::{Links, Move, Script};
pub use uploaders::{Answers, Keys, Renewal, Uploader};
pub(crate) use uploaders::{Post, Uploads};

/// One search in progress.
pub struct Search {
    dice: Dice,
    /// By reading and level, the simplest script that reached it.
    kept: BTreeMap<String, BTreeMap<u32, Rc<Kept>>>,
    first: Rc<Kept>,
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

struct Kept {
    script: Script,
    effort: Duration,
}

impl Kept {
    /// A script that is quick to play and has few moves is the better parent.
    fn burden(&self) -> f64 {
        self.effort.as_secs_f64() * (2.0 + self.script.moves.len() as f64)
    }
}

impl Search {
    /// The search that a seed makes.
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice::new(ChaCha8Rng::from_seed(Digest::of_value(&("search", seed)).0));
        let (script, effort) = (dice.setting(), Duration::ZERO);
        Self {
            dice,
            kept: BTreeMap::new(),
            first: Rc::new(Kept { script, effort }),
            calibration: None,
            records: BTreeMap::new(),
            runs: 0,
            effort,
        }
    }

    /// Plays one more script. Returns it if it fails a check.
    pub fn step(&mut self) -> Option<(Script, Failure)> {
        let script = if self.runs == 0 {
            self.first.script.clone()
        } else {
            let (parent, other) = (self.parent(), self.parent());
            self.dice.mutate(&parent.script, &other.script)
        };
        let Outcome {
            result,
            readings,
            vocabulary,
            effort,
            is_cut_short,
        } = script.plan().play(false, self.calibration.as_mut());
        self.runs += 1;
        self.effort += effort;
        if let Err(failure) = result {
            return Some((script, failure));
        }
        for (kind, paths) in vocabulary {
            self.dice.vocabulary.entry(kind).or_default().extend(paths);
        }
        let kept = Rc::new(Kept { script, effort });
        if self.runs == 1 {
            self.first = kept.clone();
        }
        if !is_cut_short {
            self.keep(&kept, readings);
        }
        None
    }

    fn keep(&mut self, new: &Rc<Kept>, readings: Readings) {
        for (name, value) in readings {
            if self
                .records
                .get(&name)
                .is_none_or(|(record, _)| value > *record)
            {
                self.records
                    .insert(name.clone(), (value, new.script.clone()));
            }
            // Waits matter in smaller steps than bytes do.
            let steps = if name.starts_with("ms from") {
                8.0
            } else {
                2.0
            };
            let level = ((value as f64 + 1.0).log2() * steps) as u32;
            let old = self.kept.entry(name).or_default().entry(level);
            let old = old.or_insert_with(|| new.clone());
            if new.burden() < old.burden() {
                *old = new.clone();
            }
        }
    }

    /// A script at or near the top of some reading. One that is slow to play is chosen less often.
    fn parent(&mut self) -> Rc<Kept> {
        let rng = &mut self.dice.rng;
        loop {
            let is_for_goal = rng.random_ratio(1, 3);
            // A reading that no script has moved has nothing to teach.
            let readings = self.kept.iter().filter(|(name, levels)| match is_for_goal {
                true => GOALS.contains(&name.as_str()),
                false => levels.len() > 1 || name.starts_with("refusals"),
            });
            let depth = rng.random::<u32>().trailing_zeros() as usize;
            let levels = readings.choose(rng).map(|(_, levels)| levels.values());
            let kept = levels.and_then(|levels| levels.rev().take(depth + 1).next_back());
            let kept = kept.unwrap_or(&self.first);
            let speed = self.first.effort.as_secs_f64() / kept.effort.as_secs_f64();
            if rng.random_bool(speed.sqrt().min(1.0)) {
                return kept.clone();
            }
        }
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
