//! Random numbers that every process of a run agrees on.

use rand::SeedableRng;
use rand::rngs::SmallRng;

/// What a stream of random numbers is for, so that one seed gives unrelated streams.
#[derive(Clone, Copy)]
pub enum Draw {
    Popularity = 1,
    Uplink,
    Path,
    Visit,
    Content,
    Loss,
    Flood,
    Pair,
    Guards,
}

impl Draw {
    /// The stream of item `number`: the same in every process that knows the seed.
    pub fn rng(self, seed: u64, number: u64) -> SmallRng {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        SmallRng::seed_from_u64((seed.wrapping_mul(ODD) ^ ((self as u64) << 56)) ^ number)
    }
}
