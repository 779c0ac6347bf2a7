//! The file that describes a bench: a scenario's two sections, and the few things around them.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{Caches, Clients};

const MAX_CACHES: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Bench {
    pub relays: usize,
    pub cache_count: usize,
    /// How many of the caches the network file names.
    pub fallback_count: usize,
    pub clients: Clients,
    #[serde(default)]
    pub caches: Caches,
    pub silence: Option<Silence>,
    pub outage: Option<Outage>,
}

/// The most popular caches lose every packet from some time on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Silence {
    pub share: f64,
    #[serde(with = "humantime_serde")]
    pub after_top: Duration,
}

/// The periods before the wave's have no document, and its own comes late.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Outage {
    pub missed_periods: u8,
    #[serde(with = "humantime_serde")]
    pub ends_after_top: Duration,
}

impl Bench {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let bench: Self = lanternway_files::config::read_toml(path)?;
        bench.check().with_context(|| path.display().to_string())?;
        Ok(bench)
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(
            (1..=MAX_CACHES).contains(&self.cache_count),
            "cache_count: must be from 1 to {MAX_CACHES}"
        );
        ensure!(
            (1..=self.cache_count).contains(&self.fallback_count),
            "fallback_count: must be from 1 to cache_count"
        );
        ensure!(
            self.silence
                .as_ref()
                .is_none_or(|silence| (0.0..=1.0).contains(&silence.share)),
            "silence.share: must be from 0 to 1"
        );
        self.clients.check()?;
        self.caches.check()
    }
}

impl Silence {
    /// The indices of the caches that go silent.
    pub fn busiest(&self, popularity: &[f64]) -> Vec<usize> {
        let mut indices: Vec<usize> = (0..popularity.len()).collect();
        indices.sort_by(|a, b| popularity[*b].total_cmp(&popularity[*a]));
        indices.truncate((self.share * popularity.len() as f64).ceil() as usize);
        indices
    }
}
