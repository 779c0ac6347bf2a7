//! The relays of a run, round by round: the swarm's model, or a replay of Tor's.

use std::collections::HashMap;

use anyhow::ensure;
use lanternway_format::{Digest, Flags, PublicKey};
use lanternway_testnet::swarm::{Churn, Population, Relay};
use lanternway_tor::{Addresses, Consensus, Importer, Microdescriptors};

use crate::layout;
use crate::stage::{STEPS_BEFORE_HISTORY, Stage};

pub struct RelayModel<'a> {
    stage: &'a Stage,
    source: Source,
}

enum Source {
    Model(Box<Population>),
    Replay {
        importer: Box<Importer>,
        running: Vec<Relay>,
    },
}

/// A descriptor to be uploaded in a round.
pub struct Upload {
    pub relay: Relay,
    pub is_new: bool,
    pub in_burst: bool,
}

impl<'a> RelayModel<'a> {
    /// The relays as they are in the warm-up. `history` sees them at each document built
    /// beforehand, the oldest first.
    pub fn new(
        stage: &'a Stage,
        mut history: impl FnMut(&Population) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (run, addressing) = (&stage.scenario.run, stage.layout.addressing()?);
        if run.replay {
            ensure!(stage.layout.local, "a replay runs on one machine");
            let addresses = Addresses::Loopback {
                ports: addressing.ports,
            };
            let importer =
                Importer::new(stage.layout.seed, addresses, Microdescriptors::default()).into();
            let mut model = Self {
                stage,
                source: Source::Replay {
                    importer,
                    running: Vec::new(),
                },
            };
            model.step(1)?;
            return Ok(model);
        }
        let mut population = Population::new(
            run.relays,
            Digest::of_value(&stage.layout.seed).0,
            addressing,
        );
        for _ in 0..STEPS_BEFORE_HISTORY * run.history.min(1) {
            population.step(&Churn::default());
        }
        for _ in 0..run.history {
            population.step(&run.history_churn);
            history(&population)?;
        }
        if run.quick {
            population.step(&stage.scenario.settings(1).relays.churn);
            history(&population)?;
        }
        Ok(Self {
            stage,
            source: Source::Model(population.into()),
        })
    }

    /// `None` in a replay.
    pub fn population(&self) -> Option<&Population> {
        match &self.source {
            Source::Model(population) => Some(population),
            Source::Replay { .. } => None,
        }
    }

    /// The relays that a list should show now.
    pub fn listed(&self) -> Vec<&Relay> {
        match &self.source {
            Source::Model(population) => population.listed().collect(),
            Source::Replay { running, .. } => running.iter().collect(),
        }
    }

    /// Moves on to `round`, from the one before.
    pub fn advance(&mut self, round: u32) -> anyhow::Result<Vec<Upload>> {
        match self.source {
            // The first consensus was the warm-up's too.
            Source::Replay { .. } if round == 1 => Ok(Vec::new()),
            _ if round <= self.stage.scenario.run.last_prebuilt() => Ok(Vec::new()),
            _ => self.step(round),
        }
    }

    fn step(&mut self, round: u32) -> anyhow::Result<Vec<Upload>> {
        let settings = &self.stage.scenario.settings(round).relays;
        match &mut self.source {
            Source::Model(population) => {
                let known = population.relays().len();
                let uploads = |population: &Population, indices: Vec<usize>, in_burst: bool| {
                    let upload = |index: usize| Upload {
                        relay: population.relays()[index].clone(),
                        is_new: index >= known,
                        in_burst,
                    };
                    indices.into_iter().map(upload).collect::<Vec<_>>()
                };
                let changed = population.step(&settings.churn);
                let mut all = uploads(population, changed, false);
                if let Some(burst) = &settings.burst {
                    let again = population.burst(burst.share);
                    all.extend(uploads(population, again, true));
                }
                Ok(all)
            }
            Source::Replay { importer, running } => {
                let consensus =
                    Consensus::load(&layout::consensus_file(&self.stage.launch.prepared, round))?;
                let before: HashMap<PublicKey, u32> = running
                    .drain(..)
                    .map(|old| (old.profile.identity, old.profile.revision))
                    .collect();
                running.extend(importer.import(&consensus).into_iter().map(|tor| Relay {
                    key: tor.key,
                    family: tor.family,
                    profile: tor.entry.profile,
                    weight: tor.entry.weight,
                    earned: tor.entry.flags & Flags::BAD_EXIT,
                    stopped_at: None,
                }));
                let upload = |relay: &Relay| {
                    let revision = before.get(&relay.profile.identity);
                    (revision != Some(&relay.profile.revision)).then(|| Upload {
                        relay: relay.clone(),
                        is_new: revision.is_none(),
                        in_burst: false,
                    })
                };
                Ok(running.iter().filter_map(upload).collect())
            }
        }
    }
}
