//! The history's lists that clients start from, as a chain of deltas in a folder.
//!
//! Generators could fetch them from a cache. But it would build each in turn, which at 50,000 relays
//! takes longer than a warm-up, and is work that no real client causes.

use std::collections::BTreeSet;
use std::path::PathBuf;

use lanternway_format::{Period, UnverifiedLean};
use lanternway_herd::Generator;

use crate::stage::Stage;

/// Takes the history's documents in order.
pub struct Writer<'a> {
    stage: &'a Stage,
    periods: BTreeSet<Period>,
    last: Option<UnverifiedLean>,
}

impl<'a> Writer<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        Self {
            stage,
            periods: periods(stage),
            last: None,
        }
    }

    pub fn add(&mut self, document: &UnverifiedLean) -> std::io::Result<()> {
        if !self.periods.contains(&document.period()) {
            return Ok(());
        }
        let update = lanternway_codec::encode_lean(self.last.as_ref(), document);
        self.last = Some(document.clone());
        std::fs::write(file(self.stage, document.period()), update)
    }
}

/// Gives them to `generator`.
pub fn load(stage: &Stage, generator: &Generator) -> anyhow::Result<()> {
    let files = periods(stage).into_iter().map(|period| file(stage, period));
    let mut last = None;
    for file in files.filter(|file| file.exists()) {
        let document = lanternway_codec::decode_lean(last.as_ref(), &std::fs::read(file)?)?;
        generator.add(document.clone())?;
        last = Some(document);
    }
    Ok(())
}

/// Those of the history that any client holds, and its last, from which generators follow.
pub fn periods(stage: &Stage) -> BTreeSet<Period> {
    let (first, mut held) = (stage.period(1), BTreeSet::new());
    for round in stage.scenario.rounds() {
        let clients = &stage.scenario.settings(round).clients;
        if clients.count > 0 {
            held.extend(clients.held_periods(stage.period(round)));
            // A client that is further behind than the history is long holds its oldest.
            let oldest = Period(first.0 - u64::from(stage.scenario.run.history));
            held = held.into_iter().map(|period| period.max(oldest)).collect();
            held.insert(first.previous());
        }
    }
    held.retain(|period| *period < first);
    held
}

fn file(stage: &Stage, period: Period) -> PathBuf {
    stage.network_dir().join(format!("held-{period}"))
}
