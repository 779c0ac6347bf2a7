//! Randomness, straight from the operating system: a client needs little, and none may be guessed.

use rand::RngExt;
use rand::distr::{Distribution, StandardUniform};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

/// The generator.
pub fn rng() -> impl RngExt {
    UnwrapErr(SysRng)
}

/// One value from it.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    rng().random()
}
