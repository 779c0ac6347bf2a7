//! The herd: many simulated clients refreshing through real caches, and the links between them.
//!
//! A scenario's [`Clients`] and [`Caches`] sections describe one period's load. A [`Generator`]
//! makes it, the [`link`] gives it round trips and queues on one machine, and a [`WaveRecord`] holds what the clients saw.

mod assignment;
pub mod bad_cache;
mod caches;
mod clients;
pub mod floor;
mod generator;
mod histogram;
mod library;
mod light;
pub mod link;
mod path;
mod preload;
mod real;
mod record;
mod setup;
mod tally;
pub mod tor_sizes;
mod visit;
mod wave;

pub use bad_cache::BadCache;
pub use caches::{Caches, Popularity};
pub use clients::{Arrival, Behind, Clients, Speed};
pub use generator::Generator;
pub use histogram::Histogram;
pub use record::{Class, Refreshes, Via, WaveRecord};
pub use setup::Setup;
pub use visit::Shard;

use rand::SeedableRng;
use rand::rngs::SmallRng;

/// What a stream of random numbers is for, so that one seed gives unrelated streams.
#[derive(Clone, Copy)]
enum Draw {
    Popularity = 1,
    Uplink,
    Path,
    Visit,
    Content,
}

impl Draw {
    /// The stream of item `number`: the same in every process that knows the seed.
    fn rng(self, seed: u64, number: u64) -> SmallRng {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        SmallRng::seed_from_u64((seed.wrapping_mul(ODD) ^ ((self as u64) << 56)) ^ number)
    }
}
