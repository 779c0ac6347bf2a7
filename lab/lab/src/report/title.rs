//! Which run a report is of.

use std::fmt;

use serde::Serialize;

use crate::layout::Layout;

#[derive(Serialize)]
pub struct Title {
    scenario: String,
    seed: u64,
    shrink: u32,
    set: Vec<String>,
}

impl Title {
    pub fn of(layout: &Layout) -> Self {
        Self {
            scenario: layout.scenario.clone(),
            seed: layout.seed,
            shrink: layout.shrink.get(),
            set: layout.set.clone(),
        }
    }
}

impl fmt::Display for Title {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, seed {}", self.scenario, self.seed)?;
        if self.shrink > 1 {
            write!(f, ", shrunk {} times", self.shrink)?;
        }
        self.set.iter().try_for_each(|key| write!(f, ", {key}"))
    }
}
