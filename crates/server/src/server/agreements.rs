//! Divides the key agreements, which are most of what a sealed reply costs the core.
//!
//! The core is full if the socket never runs dry. So agreements are counted from when it last did,
//! and requests past a limit are turned away unread until it does so again.

use std::collections::HashMap;

use super::scheduler::{Party, Range, Refusal};

/// So many are open to anyone. They take about as long as a small reply may wait for the link.
const OPEN_TO_ALL: usize = 400;
/// So many more are for proved addresses.
const RESERVED: usize = 400;
/// An agreement from the reserve counts this many times against each range of its sender, so the
/// ranges that have had the most are refused first.
const OWN_WEIGHT: usize = 4;

/// The key agreements since the socket last ran dry.
#[derive(Default)]
pub(super) struct Agreements {
    tried: usize,
    failed: usize,
    from_reserve: HashMap<Range, usize>,
}

impl Agreements {
    /// Counts one for `party`, if it may have it.
    pub(super) fn take(&mut self, party: Party) -> Result<(), Refusal> {
        if self.tried >= OPEN_TO_ALL {
            let taken = |range| self.from_reserve.get(&range);
            let own: usize = party.ranges().filter_map(taken).sum();
            if party == Party::Unproved || self.tried + OWN_WEIGHT * own >= OPEN_TO_ALL + RESERVED {
                // Junk can't forge a handshake. But if the load is real, streams would only add to it.
                return Err(match self.failed > self.tried / 4 {
                    true => Refusal::UseStream,
                    false => Refusal::Busy,
                });
            }
            for range in party.ranges() {
                *self.from_reserve.entry(range).or_default() += 1;
            }
        }
        self.tried += 1;
        Ok(())
    }

    /// Notes that the last question opened under none of this many keys.
    pub(super) fn fail(&mut self, keys: usize) {
        self.tried += keys - 1;
        self.failed += keys;
    }
}
