//! Randomness, straight from the operating system: a client needs little, and none may be guessed.

use rand::RngExt;
use rand::distr::{Distribution, StandardUniform};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

pub(crate) fn rng() -> impl RngExt {
    UnwrapErr(SysRng)
}

pub(crate) fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    rng().random()
}
