//! The directory guards that clients set out with, and keep from one period to the next.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use download_rand::SeedableRng as _;
use download_rand::rngs::SmallRng;
use lanternway_download::{Caches, Guards};
use lanternway_format::Period;
use lanternway_net::Endpoint;
use lanternway_net::seal::Hint;
use rand::Rng as _;

use crate::Setup;
use crate::draw::Draw;
use crate::library::Held;

/// Each client's guards after its last wave, by its number.
pub(crate) type Kept = Arc<Mutex<HashMap<u64, Guards>>>;

/// Gives the clients of one wave their guards.
pub(crate) struct Dealer {
    kept: Kept,
    seed: u64,
    /// Each cache, and its share of all guards.
    popularity: Vec<(SocketAddr, f64)>,
    /// Each list's usable caches, as if it gave them capacities in those shares.
    skewed: Mutex<HashMap<Period, Caches>>,
}

impl Dealer {
    pub fn new(kept: Kept, setup: &Setup, popularity: Vec<f64>) -> Self {
        Self {
            kept,
            seed: setup.seed,
            popularity: setup.caches.iter().copied().zip(popularity).collect(),
            skewed: Mutex::default(),
        }
    }

    /// The guards that client `number` kept, and the first of them. The first time, the real
    /// client's code draws them all.
    pub fn deal(&self, number: u64, held: &Held) -> (Guards, Option<Endpoint>) {
        let rng = &mut SmallRng::seed_from_u64(Draw::Guards.rng(self.seed, number).random());
        let kept = self
            .kept
            .lock()
            .expect("no holder panics")
            .get(&number)
            .cloned();
        let mut guards = kept.unwrap_or_else(|| {
            let mut skewed = self.skewed.lock().expect("no holder panics");
            let caches = (skewed.entry(held.period())).or_insert_with(|| self.skew(held));
            let mut guards = Guards::default();
            guards.active(caches, Some(held.period()), rng);
            guards
        });
        let active = guards.active(&held.caches, Some(held.period()), rng);
        (guards, active.into_iter().next())
    }

    pub fn keep(&self, number: u64, guards: Guards) {
        let mut kept = self.kept.lock().expect("no holder panics");
        kept.insert(number, guards);
    }

    fn skew(&self, held: &Held) -> Caches {
        let listed = self.popularity.iter().filter_map(|(address, share)| {
            let hint = Hint {
                address: *address,
                second: None,
                key: Some(*held.keys.get(address)?),
            };
            Some((hint, (share * f64::from(u32::MAX)) as u32))
        });
        held.caches.clone().with_listed(listed)
    }
}
