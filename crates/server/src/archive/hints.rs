//! The listed caches that a server points cold clients to.

use std::net::SocketAddr;

use lanternway_format::{Body, PublicKey};
use lanternway_net::seal::Hint;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

/// Enough for a client to fetch each piece of a snapshot from another cache, with some to spare.
const HINTS: usize = 12;
/// Bounds the work where a few caches have nearly all the capacity.
const MAX_DRAWS: usize = 4 * HINTS;

pub(crate) struct Hints {
    caches: Vec<Hint>,
    by_capacity: WeightedIndex<u64>,
}

impl Hints {
    /// `None` if the document lists no usable cache.
    pub(super) fn new(body: &Body) -> Option<Self> {
        let (caches, capacities): (Vec<_>, Vec<_>) = body
            .caches()
            .filter(|cache| cache.is_usable())
            .filter_map(|cache| {
                let second = cache.profile.second_address().map(SocketAddr::V6);
                let hint = Hint {
                    address: cache.profile.address()?,
                    second: second.filter(|_| cache.second_confirmed),
                    key: Some(cache.profile.onion_key).filter(|key| *key != PublicKey::default()),
                };
                Some((hint, u64::from(cache.weight.max(1))))
            })
            .unzip();
        Some(Self {
            caches,
            by_capacity: WeightedIndex::new(capacities).ok()?,
        })
    }

    /// A fresh draw by capacity, without repeats.
    pub(crate) fn draw(&self, rng: &mut impl Rng) -> Vec<Hint> {
        let mut drawn = Vec::with_capacity(HINTS);
        for index in (&self.by_capacity).sample_iter(rng).take(MAX_DRAWS) {
            if !drawn.contains(&index) {
                drawn.push(index);
            }
            if drawn.len() == HINTS.min(self.caches.len()) {
                break;
            }
        }
        drawn.into_iter().map(|index| self.caches[index]).collect()
    }
}
