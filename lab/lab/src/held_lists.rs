//! The history's lists that clients start from, as a chain of deltas in a folder.
//!
//! Generators could fetch them from a cache. But it would build each in turn, which at 50,000 relays
//! takes longer than a warm-up, and is work that no real client causes.

use std::path::PathBuf;

use lanternway_format::{Period, UnverifiedLean};
use lanternway_herd::Generator;

use crate::stage::Stage;

/// Takes the history's documents in order.
pub struct Writer<'a> {
    stage: &'a Stage,
    last: Option<UnverifiedLean>,
}

impl<'a> Writer<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        Self { stage, last: None }
    }

    pub fn add(&mut self, document: &UnverifiedLean) -> std::io::Result<()> {
        if !periods(self.stage).any(|period| period == document.period()) {
            return Ok(());
        }
        let update = lanternway_codec::encode_lean(self.last.as_ref(), document);
        self.last = Some(document.clone());
        std::fs::write(file(self.stage, document.period()), update)
    }
}

/// Gives them to `generator`. A host without nodes has no history, so its generators fetch them.
pub fn load(stage: &Stage, generator: &Generator) -> anyhow::Result<()> {
    let files = periods(stage).map(|period| file(stage, period));
    let mut last = None;
    for file in files.filter(|file| file.exists()) {
        let document = lanternway_codec::decode_lean(last.as_ref(), &std::fs::read(file)?)?;
        generator.add(document.clone())?;
        last = Some(document);
    }
    Ok(())
}

/// From the oldest that any client holds until the first round's.
fn periods(stage: &Stage) -> impl Iterator<Item = Period> {
    let oldest = stage.scenario.rounds().filter_map(|round| {
        let clients = &stage.scenario.settings(round).clients;
        (clients.count > 0).then(|| stage.period(round).0.saturating_sub(clients.most_behind()))
    });
    let end = stage.period(1).0;
    (oldest.min().unwrap_or(end)..end).map(Period)
}

fn file(stage: &Stage, period: Period) -> PathBuf {
    stage.network_dir().join(format!("held-{period}"))
}
