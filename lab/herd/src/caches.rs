//! A scenario's `[caches]` section: which caches clients try first, and what each can send and compute.

use std::num::NonZeroUsize;

use anyhow::ensure;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use statrs::distribution::{ContinuousCDF, Normal};

use crate::draw::Draw;

/// 100 Mbit/s, in kB/s.
pub(crate) const DEFAULT_UPLINK: u32 = 12_500;
const AUTHORITIES: usize = 9;
const NETWORK_FALLBACKS: usize = 40;
/// With fewer, one failure sends clients to the authorities, as it wouldn't in the whole network.
const LEAST_FALLBACKS: usize = 4;
/// With this share of a core, one question already takes a tenth of a second.
const MIN_CPU: f64 = 0.001;

/// The caches of one period. The defaults are the herd's: equal uplinks, uneven first choices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Caches {
    /// How the guards of clients that hold a list fall among the caches.
    pub popularity: Popularity,
    /// Real uplinks in kB/s, dealt out to the caches by lot in equal numbers. Only the
    /// [`link`](crate::link) enforces them.
    pub uplinks: Vec<u32>,
    /// What a cache advertises, as a multiple of its real uplink.
    pub advertised: f64,
    /// The share of a core that each is held to.
    pub cpu: Option<f64>,
    /// How many caches the whole network has, of which these are a slice.
    pub slice_of: Option<NonZeroUsize>,
    /// The mirror's uplink, in kB/s.
    pub mirror_uplink: u32,
}

/// A distribution of first choices.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Popularity {
    /// The same for every cache.
    Uniform,
    /// In proportion to what each advertises, as the real client chooses.
    Capacity,
    /// Log-normal, with the busiest at this multiple of the mean.
    LogNormal(f64),
    /// In proportion to the rank raised to minus this power.
    Zipf(f64),
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            popularity: Popularity::LogNormal(8.0),
            uplinks: vec![DEFAULT_UPLINK],
            advertised: 1.0,
            cpu: None,
            slice_of: None,
            mirror_uplink: 10 * DEFAULT_UPLINK,
        }
    }
}

impl Caches {
    /// Refuses values that describe no caches, naming the key.
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(
            !self.uplinks.is_empty() && !self.uplinks.contains(&0),
            "caches.uplinks: give one or more, each above 0"
        );
        ensure!(
            self.mirror_uplink > 0,
            "caches.mirror_uplink: must be above 0"
        );
        ensure!(
            self.advertised > 0.0 && self.advertised.is_finite(),
            "caches.advertised: must be above 0"
        );
        ensure!(
            self.cpu
                .is_none_or(|share| (MIN_CPU..=1.0).contains(&share)),
            "caches.cpu: give a share of one core, from {MIN_CPU} to 1"
        );
        match self.popularity {
            Popularity::Uniform | Popularity::Capacity => {}
            Popularity::LogNormal(busiest) => ensure!(
                busiest >= 1.0,
                "caches.popularity: the busiest can't be below the mean"
            ),
            Popularity::Zipf(power) => ensure!(
                (0.0..=10.0).contains(&power),
                "caches.popularity: the power must be from 0 to 10"
            ),
        }
        Ok(())
    }

    /// The real uplink of cache `index` of `count`, in kB/s.
    pub fn uplink(&self, index: usize, count: usize, seed: u64) -> u32 {
        self.uplinks[ranks(count, Draw::Uplink, seed)[index] % self.uplinks.len()]
    }

    /// The uplink that the authorities share among the clients of `count` caches, in kB/s. Each has an
    /// average cache's, and a slice gets its share of them all. A slice of no stated network gets one.
    pub fn authorities_uplink(&self, count: usize) -> u32 {
        let sum: u64 = self.uplinks.iter().copied().map(u64::from).sum();
        let links = self
            .slice_of
            .map_or(1.0, |all| (AUTHORITIES * count) as f64 / all.get() as f64);
        ((sum / self.uplinks.len() as u64) as f64 * links).ceil() as u32
    }

    /// The most fallbacks that a slice of `count` caches may have.
    pub fn most_fallbacks(&self, count: usize) -> usize {
        let share = |all: NonZeroUsize| (NETWORK_FALLBACKS * count).div_ceil(all.get());
        self.slice_of
            .map_or(usize::MAX, |all| share(all).max(LEAST_FALLBACKS))
    }

    /// The capacity that cache `index` of `count` is configured with, in kB/s.
    pub fn advertised(&self, index: usize, count: usize, seed: u64) -> u32 {
        (f64::from(self.uplink(index, count, seed)) * self.advertised).ceil() as u32
    }

    /// Each cache's share of the first choices. The seed decides only which cache has which share.
    pub fn popularity(&self, count: usize, seed: u64) -> Vec<f64> {
        let by_rank = |weights: Vec<f64>| {
            let ranks = ranks(count, Draw::Popularity, seed);
            ranks.into_iter().map(|rank| weights[rank]).collect()
        };
        let weights: Vec<f64> = match self.popularity {
            Popularity::Uniform => vec![1.0; count],
            Popularity::Capacity => (0..count)
                .map(|index| self.advertised(index, count, seed).into())
                .collect(),
            Popularity::LogNormal(busiest) => by_rank(log_normal(count, busiest)),
            Popularity::Zipf(power) => {
                by_rank((1..=count).map(|rank| (rank as f64).powf(-power)).collect())
            }
        };
        let total: f64 = weights.iter().sum();
        weights.iter().map(|weight| weight / total).collect()
    }
}

fn ranks(count: usize, draw: Draw, seed: u64) -> Vec<usize> {
    let mut ranks: Vec<usize> = (0..count).collect();
    ranks.shuffle(&mut draw.rng(seed, 0));
    ranks
}

/// Evenly spaced quantiles, largest first, spread until the largest is `busiest` times their mean.
/// Quantiles rather than samples, so that no seed draws an easy herd.
fn log_normal(count: usize, busiest: f64) -> Vec<f64> {
    const MAX_SIGMA: f64 = 3.0;
    let quantile = |rank| Normal::standard().inverse_cdf(1.0 - (rank as f64 + 0.5) / count as f64);
    let quantiles: Vec<f64> = (0..count).map(quantile).collect();
    let weights =
        |sigma: f64| -> Vec<f64> { quantiles.iter().map(|z| (sigma * z).exp()).collect() };
    let (mut low, mut high) = (0.0, MAX_SIGMA);
    for _ in 0..40 {
        let sigma = (low + high) / 2.0;
        let weights = weights(sigma);
        let mean = weights.iter().sum::<f64>() / count as f64;
        if weights.first().is_some_and(|most| most / mean < busiest) {
            low = sigma;
        } else {
            high = sigma;
        }
    }
    weights(high)
}
