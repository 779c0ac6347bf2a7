//! Relays' agents for the searches in virtual time, and what promise 3 owes them.
//!
//! A *command* here signs one descriptor. It ends at its receipt, or else as early as the promise allows: it is
//! killed as it posts, and the margin passes. A real command that signs again is played as two. So more pairs of
//! commands are ordered here than in life, and the verdicts are stricter.

mod relay;
mod time;

pub use relay::{Folder, Relay, Signing};
pub use time::{Bias, worst_time};

use lanternway_format::{Body, Entry, PublicKey};

/// A key's entry in the first of these lists that has one. They run from a list back through its ancestors.
pub fn last_entry<'a>(
    mut chain: impl Iterator<Item = &'a Body>,
    identity: &PublicKey,
) -> Option<&'a Entry> {
    chain.find_map(|body| body.entry(identity))
}
