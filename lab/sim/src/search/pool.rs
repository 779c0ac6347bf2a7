//! The scripts of one size that a search keeps, and which of them it breeds from next.

use std::{
    cell::{Cell, RefCell},
    cmp::Ordering,
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use lanternway_format::Digest;
use rand::{Rng, seq::IndexedRandom as _};

use super::{Cast, Script, Search};
use crate::{GOALS, Readings};

/// How many of a reading's highest levels are bred from. Each counts a quarter as much as the one above.
const LEVELS: usize = 2;

/// A reading is worth no more for being above this level.
const TOP_LEVEL: u32 = 12;

#[derive(Default)]
pub(super) struct Pool {
    /// By reading and by level above the calm script's, the simplest script that reached it.
    kept: BTreeMap<String, BTreeMap<u32, Rc<Kept>>>,
    /// The first script of this size, in which nobody misbehaves.
    pub calm: Option<Rc<Kept>>,
    /// What has been spent on scripts of this size, and how much of it on enlarging smaller ones.
    pub spent: Duration,
    pub spent_enlarging: Duration,
}

pub(super) struct Kept {
    pub script: Script,
    pub effort: Duration,
    readings: Readings,
    /// The kinds of message that its liars came across.
    pub kinds: Vec<String>,
    /// What it and its children have taken to play.
    pub spent: Cell<Duration>,
    /// Its [first children](Script::first_children) that have yet to be played, the next one last.
    pub untried: RefCell<Vec<Script>>,
    was_enlarged: Cell<bool>,
}

impl Kept {
    pub fn enlarge(&self) -> Script {
        self.was_enlarged.set(true);
        self.script.enlarged()
    }

    /// A script that is quick to play and has few moves is the better parent.
    fn is_simpler(&self, other: &Self) -> bool {
        match self.script.moves.len().cmp(&other.script.moves.len()) {
            Ordering::Less => self.effort < other.effort * 3 / 2,
            Ordering::Equal => self.effort < other.effort * 3 / 4,
            Ordering::Greater => self.effort < other.effort / 3,
        }
    }
}

/// Kept scripts, each with what it is worth.
pub(super) struct Worths(Vec<(Rc<Kept>, f64)>);

impl Pool {
    /// Takes a script that has been played. The first must be the calm one.
    pub fn offer(
        &mut self,
        cast: Cast,
        script: Script,
        effort: Duration,
        readings: Readings,
        kinds: Vec<String>,
    ) -> Rc<Kept> {
        // A larger script has been through them when it was small.
        let mut untried = script.first_children(cast);
        untried.retain(|_| script.size() == 0);
        untried.reverse();
        let new = Rc::new(Kept {
            untried: untried.into(),
            kinds,
            script,
            effort,
            readings,
            spent: effort.into(),
            was_enlarged: false.into(),
        });
        let calm = &self.calm.get_or_insert_with(|| new.clone()).readings;
        for (name, value) in &new.readings {
            // Goals and waits matter in smaller steps, and a few kilobytes don't matter at all.
            let is_fine = GOALS.contains(&name.as_str()) || name.starts_with("ms from");
            let steps = if is_fine { 3.0 } else { 1.5 };
            let floor = if name.starts_with("bytes") { 4000 } else { 4 };
            let ratio = (value + floor) as f64 / (calm.get(name).unwrap_or(&0) + floor) as f64;
            let level = (ratio.log2() * steps) as u32;
            if level > 0 {
                let old = self.kept.entry(name.clone()).or_default().entry(level);
                let old = old.or_insert_with(|| new.clone());
                if new.is_simpler(old) {
                    // It is no news, so it is owed no more than the one that it replaces.
                    new.spent.update(|spent| spent.max(old.spent.get()));
                    new.was_enlarged.update(|was| was || old.was_enlarged.get());
                    *old = new.clone();
                }
            }
        }
        new
    }

    fn record(&self, reading: &str) -> Option<u64> {
        let (_, best) = self.kept.get(reading)?.last_key_value()?;
        Some(best.readings[reading])
    }

    /// What each script is worth to the search with this seed. A reading counts only if it is well
    /// above what smaller scripts have reached, since those are quicker to play.
    pub fn worths(&self, seed: u64, smaller: &[Self]) -> Worths {
        let mut worths: Vec<(Rc<Kept>, f64)> = Vec::new();
        for (name, levels) in &self.kept {
            let least = smaller.iter().filter_map(|pool| pool.record(name)).max();
            let best = levels.iter().rev().take(LEVELS);
            let best = best.filter(|(_, kept)| Some(kept.readings[name] * 3 / 4) > least);
            for (place, (level, kept)) in (0..).zip(best) {
                // A reading that has gone far above a calm run's is the likeliest to have no bound.
                let worth = favour(seed, name) * f64::from(level.min(&TOP_LEVEL) + 2).powi(2)
                    / 4f64.powi(place);
                // A flood raises dozens of readings at once, so they don't add up.
                match worths.iter_mut().find(|(other, _)| Rc::ptr_eq(kept, other)) {
                    Some((_, most)) => *most = most.max(worth),
                    None => worths.push((kept.clone(), worth)),
                }
            }
        }
        Worths(worths)
    }
}

impl Worths {
    /// Time is shared out by worth. So a script that has just gone higher is changed at once, and one
    /// that is slow to play is changed less often.
    pub fn next_parent(&self) -> Option<&Rc<Kept>> {
        let used = |(kept, worth): &&(Rc<Kept>, f64)| kept.spent.get().div_f64(*worth);
        self.0.iter().min_by_key(used).map(|(kept, _)| kept)
    }

    pub fn next_to_enlarge(&self) -> Option<&Rc<Kept>> {
        let new = self
            .0
            .iter()
            .filter(|(kept, _)| !kept.was_enlarged.get() && kept.untried.borrow().is_empty());
        new.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(kept, _)| kept)
    }

    pub fn any(&self, rng: &mut impl Rng) -> Option<&Rc<Kept>> {
        let chosen = self.0.choose_weighted(rng, |(_, worth)| *worth);
        chosen.ok().map(|(kept, _)| kept)
    }
}

/// A search that chased every reading would get far with none, so each favours one goal and a few others.
fn favour(seed: u64, reading: &str) -> f64 {
    match Digest::of_value(&(seed, reading)).0[0] {
        _ if reading == Search::goal(seed) => 8.0,
        _ if GOALS.contains(&reading) => 3.0,
        // What goes to a liar holds up only its own connections.
        _ if reading.contains("to liars") => 0.1,
        // One that has lost its disk is owed every upload again.
        _ if reading.contains("to restarted") => 0.1,
        0..64 => 2.0,
        _ => 1.0,
    }
}
