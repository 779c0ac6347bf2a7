//! Numbers that tie an answer to its question, so that an old answer can't be replayed.

use lanternway_format::{Digest, PublicKey};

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
        number(Digest::of_value(&(self.seed, self.count)))
    }
}

/// One peer's nonce, which tells it nothing of another's as long as `secret` is never sent.
pub(crate) fn for_peer(secret: u64, peer: &PublicKey) -> u64 {
    number(Digest::of_value(&(secret, peer)))
}

fn number(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"))
}
