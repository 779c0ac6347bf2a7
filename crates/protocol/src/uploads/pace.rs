//! Uploads go no faster than the links take them, and leave full links to the round.
//!
//! An upload that waits at its origin costs nothing, takes its turn fairly, and can be withdrawn. One that waits on a
//! link has none of that, and holds up whatever comes after it.

use std::time::Duration;

use lanternway_format::Period;

use super::{share::until_cut, thin_links::ThinLinks};
use crate::{Pace, context::Context};

/// A batch, its acceptances, its certificate and its stamps each cross the links.
const CROSSINGS: u32 = 4;

impl Context {
    /// How long a batch that began now would queue on the links.
    pub(super) fn batch_delay(&self) -> Duration {
        (self.link_wait * CROSSINGS).min(self.timing.upload / 2)
    }

    /// How much longer an origin's own copy of an upload is waited for. It ends by the cut, when all must have spread.
    pub(super) fn spreading_delay(&self) -> Duration {
        self.batch_delay().min(until_cut(self) / 4)
    }
}

pub(crate) struct Pacer {
    window_bytes: usize,
    /// What new batches have taken since that was reported.
    spent_bytes: usize,
    thin: ThinLinks,
    /// A round, and until when it has the links to itself unless it ends sooner. The time is monotonic, since the
    /// time of day may be corrected.
    yielded: (Period, Duration),
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            window_bytes: usize::MAX,
            spent_bytes: 0,
            thin: ThinLinks::default(),
            yielded: Default::default(),
        }
    }
}

impl Pacer {
    pub fn handle_room(&mut self, cx: &Context, pace: Pace) {
        let thin_room_bytes = (self.thin).room_bytes(cx, pace.slowest, self.spent_bytes);
        let room_bytes = pace.room_bytes.min(thin_room_bytes);
        let (schedule, now) = (cx.network().schedule(), cx.now.wall);
        if self.yielded.1 <= cx.now.monotonic {
            self.yielded = Default::default();
        }
        if !cx.link_wait.is_zero() {
            // The links will empty before the cut and between the round's steps, which is no reason to fill them.
            let round = schedule.round_at(now + (2 * cx.batch_delay()).min(schedule.length / 6));
            let until = now.max(schedule.cut(round)) + cx.timing.view;
            let left = until.min(schedule.deadline(round)).since(now);
            self.yielded = self.yielded.max((round, cx.after(left)));
        }
        let (round, until) = self.yielded;
        let yields = cx.newest_period() < round && cx.now.monotonic < until;
        (self.window_bytes, self.spent_bytes) = (if yields { 0 } else { room_bytes }, 0);
    }

    /// How long a new batch may be, if its queue has this much under way.
    ///
    /// Each batch brings three times its own bytes in its wake, much of it on other authorities' links. So it takes up
    /// the window until it has its receipts. One that may only be waiting for silent relays does so only on full links.
    pub(super) fn room_bytes(
        &self,
        cx: &Context,
        open_bytes: usize,
        probed: bool,
    ) -> Option<usize> {
        let taken = match probed && cx.link_wait.is_zero() {
            true => self.spent_bytes,
            false => self.spent_bytes.max(open_bytes),
        };
        (taken < self.window_bytes / 2).then(|| self.window_bytes - taken)
    }

    pub(super) fn spend(&mut self, bytes: usize) {
        self.spent_bytes += bytes;
    }
}
