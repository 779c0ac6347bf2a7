//! The scripts that a search keeps, and which of them it breeds from next.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use lanternway_format::Digest;
use rand::{Rng, seq::IndexedRandom as _};

use super::{Script, Search};
use crate::{GOALS, Readings};

/// How many of a reading's highest levels are bred from. Each counts half as much as the one above.
const LEVELS: usize = 3;

pub(super) struct Pool {
    /// Decides which readings this search cares most about.
    seed: u64,
    /// By reading and level, the simplest script that reached it.
    kept: BTreeMap<String, BTreeMap<u32, Rc<Kept>>>,
    /// The first script, in which nobody misbehaves, and its readings.
    calm: Option<(Rc<Kept>, Readings)>,
}

pub(super) struct Kept {
    pub script: Script,
    pub effort: Duration,
    /// What it and its children have taken to play.
    spent: Cell<Duration>,
    /// How many of its moves it has yet to be tried without.
    untried: Cell<usize>,
}

impl Kept {
    pub fn charge(&self, effort: Duration) {
        self.spent.update(|spent| spent + effort);
    }

    /// The script without another of its moves. These are its first children, since a move that does
    /// nothing would take its share of every later change.
    pub fn trimmed(&self) -> Option<Script> {
        let place = self.untried.get().checked_sub(1)?;
        self.untried.set(place);
        let mut script = self.script.clone();
        script.moves.remove(place);
        Some(script).filter(|script| !script.moves.is_empty())
    }

    /// A script that is quick to play and has few moves is the better parent.
    fn burden(&self) -> f64 {
        self.effort.as_secs_f64() * (1.0 + self.script.moves.len() as f64)
    }
}

impl Pool {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            kept: BTreeMap::new(),
            calm: None,
        }
    }

    /// Takes a script that has been played. The first must be the calm one.
    pub fn offer(&mut self, script: Script, effort: Duration, readings: Readings) {
        let new = Rc::new(Kept {
            untried: script.moves.len().into(),
            script,
            effort,
            spent: effort.into(),
        });
        let (_, calm) = (self.calm).get_or_insert_with(|| (new.clone(), readings.clone()));
        for (name, value) in readings {
            // Waits matter in smaller steps than bytes do.
            let steps = if name.starts_with("ms from") {
                4.0
            } else {
                1.0
            };
            let level = |value: u64| ((value as f64 + 1.0).log2() * steps) as u32;
            // Chance alone moves a reading by a level.
            let least = calm
                .get(&name)
                .filter(|calm| **calm > 0)
                .map_or(0, |calm| level(*calm) + 1);
            let level = level(value);
            if level > least {
                let old = self.kept.entry(name).or_default().entry(level);
                let old = old.or_insert_with(|| new.clone());
                if new.burden() < old.burden() {
                    // It is no news, so it is owed no more than the one that it replaces.
                    new.spent.update(|spent| spent.max(old.spent.get()));
                    *old = new.clone();
                }
            }
        }
    }

    /// A script to change, and another to take moves from. Each script has a worth, and the search's
    /// time is shared out by that. So one that has just gone higher is tried at once, and one that is
    /// slow to play is tried less often.
    pub fn parents(&self, rng: &mut impl Rng) -> Option<[Rc<Kept>; 2]> {
        // The first script is the quickest on which to try out a new move.
        let mut worths = vec![(&self.calm.as_ref()?.0, 48.0)];
        for (name, levels) in &self.kept {
            let mut worth = self.worth(name);
            for kept in levels.values().rev().take(LEVELS) {
                match worths.iter_mut().find(|(other, _)| Rc::ptr_eq(kept, other)) {
                    Some((_, sum)) => *sum += worth,
                    None => worths.push((kept, worth)),
                }
                worth /= 2.0;
            }
        }
        let used = |(kept, worth): &(&Rc<Kept>, f64)| kept.spent.get().div_f64(*worth);
        let parent = worths.iter().min_by_key(|each| used(each))?;
        let other = worths.choose_weighted(rng, |(_, worth)| *worth).ok()?;
        Some([parent.0.clone(), other.0.clone()])
    }

    /// A search that chased every reading would get far with none. So each has one goal, and cares
    /// also about the readings that start like it, and a few others.
    fn worth(&self, reading: &str) -> f64 {
        let goal = Search::goal(self.seed);
        let start = |name| str::split(name, ' ').take(2);
        match Digest::of_value(&(self.seed, reading)).0[0] {
            _ if reading == goal => 32.0,
            _ if GOALS.contains(&reading) || start(reading).eq(start(goal)) => 4.0,
            0..32 => 4.0,
            _ => 0.25,
        }
    }
}
