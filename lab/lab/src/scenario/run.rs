//! The `[run]` section of a scenario.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::{Committee, MAX_ENTRIES, Word};
use lanternway_testnet::swarm::Churn;
use serde::{Deserialize, Serialize};

use super::Length;

const MAX_ROUNDS: u32 = 100_000;
const MAX_HISTORY: u32 = 1000;
const MAX_CACHES: usize = 4000;
const MAX_GENERATORS: usize = 256;

/// What stays the same throughout.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Run {
    pub seed: u64,
    #[serde(with = "humantime_serde")]
    pub period: Duration,
    pub periods: u32,
    /// Documents built beforehand. With none, every relay uploads during the warm-up.
    pub history: u32,
    /// From the start of the nodes until the first period begins.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    pub authorities: usize,
    pub relays: usize,
    /// Each relay asks for the time itself once its upload is due, and any number upload at once.
    pub separate_relays: bool,
    pub caches: usize,
    pub fallbacks: usize,
    /// The least number of load generators on one machine, for clients that are much work each.
    pub generators: usize,
    /// One long-running real client for each, with its clock off by this much.
    pub watchers: Vec<Length>,
    /// Each period's relays come from a Tor consensus named on the command line.
    pub replay: bool,
    /// For measuring clients: the first period's document is built beforehand too, the warm-up
    /// ends at its top, and the run ends with its last client.
    pub quick: bool,
    /// The churn between the documents of the history.
    pub history_churn: Churn,
    pub servers: Servers,
    /// That of clients' connections on shaped links, in place of the kernel's default.
    pub congestion_control: Option<Word>,
    /// The network parameters of the history, which authorities then leave alone.
    pub params: BTreeMap<Word, u32>,
}

/// What stands at the caches' addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Servers {
    Caches,
    /// Stock nginx, with a cache's replies as files, its outline among them.
    Nginx,
    /// Stock nginx with files of Tor's sizes, and the load spread evenly.
    TorSizes,
}

impl Default for Run {
    fn default() -> Self {
        Self {
            seed: 1,
            period: Duration::from_secs(60),
            periods: 3,
            history: 12,
            warm_up: Duration::from_secs(3),
            authorities: 9,
            relays: 8000,
            separate_relays: false,
            caches: 3,
            fallbacks: 40,
            generators: 1,
            watchers: vec![Length::ZERO, Length::Periods(3.75)],
            replay: false,
            quick: false,
            history_churn: Churn::default(),
            servers: Servers::Caches,
            congestion_control: None,
            params: BTreeMap::new(),
        }
    }
}

impl Run {
    /// The last round whose document is built beforehand.
    pub fn last_prebuilt(&self) -> u32 {
        self.quick.into()
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        let limit = |key: &str, value: usize, least: usize, most: usize| {
            ensure!(
                (least..=most).contains(&value),
                "run.{key} is {value}; it must be from {least} to {most}"
            );
            Ok(())
        };
        ensure!(
            self.period.subsec_nanos() == 0,
            "run.period must be whole seconds"
        );
        limit("period", self.period.as_secs() as usize, 1, 86_400)?;
        limit("warm_up", self.warm_up.as_secs() as usize, 0, 86_400)?;
        limit("periods", self.periods as usize, 1, MAX_ROUNDS as usize)?;
        limit("history", self.history as usize, 0, MAX_HISTORY as usize)?;
        limit("authorities", self.authorities, 1, Committee::MAX_MEMBERS)?;
        limit("relays", self.relays, 1, MAX_ENTRIES / 2)?;
        limit("caches", self.caches, 1, MAX_CACHES)?;
        limit("fallbacks", self.fallbacks, 1, MAX_CACHES)?;
        limit("generators", self.generators, 1, MAX_GENERATORS)?;
        ensure!(
            !self.replay || self.history == 0,
            "run.replay needs run.history = 0"
        );
        // No document exists before its cut.
        ensure!(
            !self.quick || (self.history > 0 && self.warm_up <= self.period * 5 / 12),
            "run.quick needs a history, and a run.warm_up of at most 5/12 of a period"
        );
        ensure!(
            self.servers == Servers::Caches || (self.quick && self.periods == 1),
            "nginx follows nobody, so run.servers needs run.quick and run.periods = 1"
        );
        for (key, share) in self.history_churn.shares() {
            ensure!(
                (0.0..=1.0).contains(&share),
                "run.history_churn.{key} is {share}; it must be from 0 to 1"
            );
        }
        Ok(())
    }
}
