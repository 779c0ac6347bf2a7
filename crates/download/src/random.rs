//! Randomness, straight from the operating system: a client needs little, and none may be guessed.

use rand::RngExt;
use rand::distr::{Distribution, StandardUniform};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

/// The generator.
#[cfg(not(feature = "testing"))]
pub fn rng() -> impl RngExt {
    UnwrapErr(SysRng)
}

#[cfg(feature = "testing")]
pub use testing::{rng, seed};

/// Lets a test repeat a client's draws. Only builds for tests have it.
#[cfg(feature = "testing")]
mod testing {
    use std::cell::RefCell;

    use rand::SeedableRng as _;
    use rand::rngs::StdRng;

    use super::{RngExt, SysRng, UnwrapErr};

    thread_local!(static SEEDED: RefCell<Option<StdRng>> = RefCell::default());

    /// Has all later draws on this thread follow from `seed`.
    pub fn seed(seed: u64) {
        SEEDED.set(Some(StdRng::seed_from_u64(seed)));
    }

    /// The generator.
    pub fn rng() -> impl RngExt {
        SEEDED.with_borrow_mut(|it| match it {
            Some(seeded) => StdRng::from_rng(seeded),
            None => StdRng::from_rng(&mut UnwrapErr(SysRng)),
        })
    }
}

/// One value from it.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    rng().random()
}
