//! The listed caches that a server points cold clients to.

use std::net::SocketAddr;

use http::HeaderValue;
use lanternway_format::Body;
use lanternway_net::wire;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

/// Enough for a client to fetch each piece of a snapshot from another cache, with some to spare.
const HINTS: usize = 12;

pub(crate) struct Hints {
    caches: Vec<SocketAddr>,
    by_capacity: WeightedIndex<u64>,
}

impl Hints {
    /// `None` if the document lists no usable cache.
    pub(super) fn new(body: &Body) -> Option<Self> {
        let (caches, capacities): (Vec<_>, Vec<_>) = body
            .caches()
            .filter(|cache| cache.is_usable())
            .filter_map(|cache| Some((cache.profile.address()?, u64::from(cache.weight.max(1)))))
            .unzip();
        Some(Self {
            caches,
            by_capacity: WeightedIndex::new(capacities).ok()?,
        })
    }

    /// A fresh draw by capacity, without repeats.
    pub(crate) fn draw(&self) -> HeaderValue {
        let mut drawn = Vec::with_capacity(HINTS);
        for index in (&self.by_capacity).sample_iter(rand::rng()).take(HINTS) {
            if !drawn.contains(&self.caches[index]) {
                drawn.push(self.caches[index]);
            }
        }
        wire::format_hints(drawn)
            .try_into()
            .expect("addresses are printable")
    }
}
