//! Draws that favour the values at which code goes wrong.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};

#[derive(Clone)]
pub struct Dice(Arc<Mutex<StdRng>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(StdRng::seed_from_u64(seed).into()))
    }

    pub fn any(&self) -> u64 {
        self.0.lock().unwrap().random()
    }

    pub fn below(&self, end: usize) -> usize {
        self.any() as usize % end.max(1)
    }

    pub fn chance(&self, share: f64) -> bool {
        self.0.lock().unwrap().random_bool(share)
    }

    pub fn pick<T: Copy>(&self, from: &[T]) -> T {
        from[self.below(from.len())]
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|_| self.any() as u8)
    }

    /// Mostly `usual` or a neighbour, and otherwise an edge of some width of integer.
    pub fn near(&self, usual: u64) -> u64 {
        let step = self.below(7) as u64;
        match self.below(10) {
            0..4 => usual,
            4 => usual.wrapping_add(step).wrapping_sub(3),
            5 => step,
            6 => u64::MAX - step,
            7 => (1u64 << self.pick(&[8, 15, 16, 24, 31, 32, 63])) + step - 3,
            8 => self.any() % usual.saturating_add(1),
            _ => self.any() >> self.below(64),
        }
    }

    pub fn near_u32(&self, usual: u32) -> u32 {
        self.near(usual.into()) as u32
    }

    pub fn pause(&self) -> Duration {
        Duration::from_millis(self.pick(&[1, 5, 30, 400, 1500, 5000, 12_000]))
    }

    /// Changes, cuts or lengthens them. Fields are mostly at the start.
    pub fn spoil(&self, bytes: &mut Vec<u8>) {
        let at = self.below(bytes.len().min(self.pick(&[12, 48, 200, usize::MAX])));
        let end = bytes.len().min(at + self.pick(&[1, 1, 2, 4, 8]));
        match self.below(6) {
            0 => bytes.truncate(at),
            1 => bytes.resize(bytes.len() + self.pick(&[1, 100, 20_000]), 0),
            2 => bytes[at..end].fill(0xff),
            3 => bytes[at..end].fill(0),
            _ => bytes[at..end].fill_with(|| self.any() as u8),
        }
    }
}
