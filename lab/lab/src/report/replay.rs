//! Compares the lists of a replay with the consensuses that went in.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Entry, UnverifiedLean};
use lanternway_merge::round_weight;
use serde::Serialize;

use super::history::History;
use crate::record::Event;
use crate::relay_model::RelayModel;

/// One period's list against its consensus. Flags other than `Running` and `Valid` come from the
/// authorities' own history of the relays, so they aren't compared.
#[derive(Default, Serialize)]
pub struct Comparison {
    pub round: u32,
    pub relays: usize,
    /// In the consensus, and not running and valid in the list.
    pub missing: usize,
    /// The other way round.
    pub extra: usize,
    /// With another nickname, address, key, version or revision.
    pub other_profile: usize,
    pub other_weight: usize,
}

impl Comparison {
    pub fn is_exact(&self) -> bool {
        self.missing + self.extra + self.other_profile + self.other_weight == 0
    }
}

pub fn compare(history: &History) -> anyhow::Result<Vec<Comparison>> {
    let stage = &history.stage;
    if !stage.scenario.run.replay {
        return Ok(Vec::new());
    }
    let mut model = RelayModel::new(stage, |_| Ok(()))?;
    let compare = |round| {
        model.advance(round)?;
        let digest = history.lines.iter().find_map(|line| match line.event {
            Event::Served { period, digest, .. }
                if period == stage.period(round) && line.node.starts_with("authority") =>
            {
                Some(digest)
            }
            _ => None,
        });
        let read =
            |digest: Digest| std::fs::read(history.dir.join("bodies").join(digest.to_string()));
        let whole = |digest| {
            let lean = UnverifiedLean::parse(&read(digest)?)?;
            anyhow::Ok(lean.with_annex(&read(lean.annex_digest().unwrap_or_default())?)?)
        };
        let document = digest.map(whole).transpose()?;
        let usable = document
            .iter()
            .flat_map(|document| document.unverified_body().relays())
            .filter(|entry| entry.is_usable());
        let mut listed: BTreeMap<_, &Entry> = usable
            .map(|entry| (entry.profile.identity, entry))
            .collect();
        let mut comparison = Comparison {
            round,
            relays: model.listed().len(),
            ..Comparison::default()
        };
        for relay in model.listed() {
            match listed.remove(&relay.profile.identity) {
                None => comparison.missing += 1,
                Some(entry) => {
                    comparison.other_profile += usize::from(entry.profile != relay.profile);
                    comparison.other_weight +=
                        usize::from(entry.weight != round_weight(relay.weight));
                }
            }
        }
        Ok(Comparison {
            extra: listed.len(),
            ..comparison
        })
    };
    stage.scenario.rounds().map(compare).collect()
}
