//! Which hosts may found the network.
//!
//! A host with empty folders can't know that its seat has run before. Six such hosts would begin a chain without all
//! that their seats have promised. So it is a *founder* only on an order, and otherwise [lost](crate::memory).
//! No copy of a file can repeat either order:
//!
//! - Genesis is one, for a host that starts before it. Until then a new host passes for a founder, so a stamp
//!   [needs every member](crate::uploads) to have stored the upload.
//! - Its operator's word that the seat has never run is the other, and lasts for one run.

use lanternway_format::Period;

use super::Authority;
use crate::{Event, Loss};

impl Authority {
    /// Makes a blank host count as lost while it has no order, and as a founder while it has one.
    pub(super) fn follow_order_to_found(&mut self) {
        // A slow clock must make no founder, so the peers' decide once they have answered.
        let first_round = self.first_round.unwrap_or(self.round_at_start().next());
        let is_late = first_round > Period(1) && !self.is_told_to_found;
        if self.memory.set_late(is_late) {
            if is_late {
                self.effects.emit(Event::Lost(Loss::Late));
            }
            self.begin_catch_up(self.phase.journal());
        }
    }
}
