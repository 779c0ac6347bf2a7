//! Numbers that tie an answer to its question, so that an old answer can't be replayed.

use lanternway_format::Digest;

pub(crate) struct Nonces {
    seed: [u8; 32],
    count: u64,
}

impl Nonces {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, count: 0 }
    }

    /// A number that no peer can predict and no earlier run has used.
    pub fn next(&mut self) -> u64 {
        self.count += 1;
        let digest = Digest::of_value(&(self.seed, self.count));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"))
    }
}
