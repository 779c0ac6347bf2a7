//! What each crowd got, period by period.

use std::collections::BTreeMap;
use std::fmt;

use lanternway_format::Nickname;
use serde::Serialize;

use super::history::History;
use crate::record::Event;
use crate::scenario::crowd::{Crowd, Figure, Figures};

#[derive(Serialize)]
pub struct Outcome {
    name: Nickname,
    periods: BTreeMap<u32, Figures>,
    /// The last that a 429 gave.
    refusal: Option<String>,
    #[serde(skip)]
    pub shortfalls: Vec<String>,
}

pub fn outcomes(history: &History) -> Vec<Outcome> {
    let stage = &history.stage;
    let outcome = |crowd: &Crowd| {
        let (mut periods, mut last) = (BTreeMap::new(), None);
        for line in &history.lines {
            if let Event::Crowd {
                name,
                period,
                figures,
                refusal,
            } = &line.event
                && *name == crowd.name
                && let Some(round) =
                    (stage.scenario.rounds()).find(|round| stage.period(*round) == *period)
            {
                periods.insert(round, figures.clone());
                last = refusal.clone().or(last);
            }
        }
        Outcome {
            name: crowd.name,
            shortfalls: crowd.shortfalls(&periods),
            periods,
            refusal: last,
        }
    };
    stage.scenario.crowds.iter().map(outcome).collect()
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:<26} {:>10} {:>10}",
            format!("crowd {}", self.name),
            "most",
            "last"
        )?;
        for (figure, last) in self.periods.values().next_back().into_iter().flatten() {
            let values = self
                .periods
                .values()
                .filter_map(|figures| figures.get(figure));
            let most = values.copied().fold(0.0, f64::max);
            let digits = if *figure == Figure::Share { 4 } else { 0 };
            writeln!(
                f,
                "  {:<24} {most:>10.digits$} {last:>10.digits$}",
                figure.to_string()
            )?;
        }
        (self.refusal.iter()).try_for_each(|refusal| writeln!(f, "  last told: {refusal}"))
    }
}
