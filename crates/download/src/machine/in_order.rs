//! On a thin line one source sends all, in order, for the length of a phone's waking.
//!
//! A download that is cut short keeps only its [start](super::resumption). Several sources would fill the line's queue
//! with blocks that lie beyond a gap, and make each other look late. Slow sources can look like a thin line, so after
//! that time, or any sign that the line is quick, they are compared as ever.

use super::blocks::{BlockSet, first, last};
use super::inflow::THIN_BYTES_PER_S;
use super::lane::Lane;
use super::offer::Offer;
use super::session::{SLOW, Session, VERY_SLOW};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum InOrder {
    #[default]
    NotYet,
    Now,
    Over,
}

impl Offer {
    /// Gives all blocks to one source if the line is thin, and returns whether it did.
    pub fn deal_in_order(&mut self, session: &mut Session) -> bool {
        let (Some(_), inflow) = (&self.blocks, &self.inflow) else {
            return false;
        };
        let is_thin = inflow.bytes_per_s() < THIN_BYTES_PER_S;
        // One that was cut short before needn't try the line again.
        let is_resumed = self.is_resumed;
        let is_far = self.is_link_full(session) && inflow.time_for(self.left_bytes()) > SLOW;
        // On a long path it is one flow that is thin, and not the line.
        let is_near = session.round_trip() <= 2 * session.job.policy.patience;
        if self.in_order == InOrder::NotYet && (is_resumed || is_thin && is_far && is_near) {
            self.in_order = InOrder::Now;
        }
        if self.in_order != InOrder::Now {
            return false;
        }
        let is_quick = !is_thin && self.is_measured(session)
            || !is_resumed && (session.inflow.has_burst() || self.has_quicker(session));
        // A first download may well not be cut short, and needs only to leave a start to resume.
        let end = if is_resumed { VERY_SLOW } else { 3 * SLOW };
        let is_over = is_quick || self.has_lines(session) || session.is_past(end);
        let Some(main) = self.main_lane(session).filter(|_| !is_over) else {
            self.in_order = InOrder::Over;
            return false;
        };
        let mut hands = self.trials(main, session);
        hands[main] = (hands.iter()).fold(self.missing(), |set, it| set & !it);
        self.hand_out(&hands, session);
        session.is_past(session.now + session.patience());
        true
    }

    /// Whether it goes on from an earlier waking, and a `rival` that has further to go would only share its line.
    pub fn keeps_out(&self, rival: &Self) -> bool {
        self.is_resumed && self.in_order != InOrder::Over && self.left_bytes() < rival.left_bytes()
    }

    /// Whether it goes on from an earlier waking, and no more sources need be heard for it to be kept.
    pub fn is_settled(&self) -> bool {
        self.is_resumed && self.in_order == InOrder::Now && self.describers.len() > 1
    }

    /// The block that each lane is tried with. One liar may have chosen all the hinted caches, so each source that the
    /// client chose itself sends a few packets, which show if the line is quick. A delta's first ones come with its outline.
    fn trials(&self, main: usize, session: &Session) -> Vec<BlockSet> {
        let permitted = self.permitted(session);
        let is_open = self.is_snapshot() && !self.is_resumed;
        let is_untried = |it: &Lane| it.vouches && !it.has_sent() && !it.is_late(session);
        let is_due =
            |it: &Lane| is_open && is_untried(it) && !it.is_resting(session) && permitted(it);
        let mut spare = self.missing() & !first(self.missing(), 1);
        let trial = |(index, lane): (usize, &Lane)| {
            let own = Some(last(lane.blocks & spare)).filter(|it| *it != 0);
            let block = own.unwrap_or(last(spare)) * u64::from(index != main && is_due(lane));
            spare &= !block;
            block
        };
        Vec::from_iter(self.lanes.iter().enumerate().map(trial))
    }

    /// The source that has the blocks, until it is late and nothing comes. Then the next that may be asked.
    fn main_lane(&self, session: &Session) -> Option<usize> {
        let permitted = self.permitted(session);
        let has_failed = |it: &Lane| it.is_late(session) && !self.is_link_full(session);
        let is_fit = |it: &Lane| !it.is_resting(session) && permitted(it) && !has_failed(it);
        let fit = (0..self.lanes.len()).filter(|it| is_fit(&self.lanes[*it]));
        fit.min_by_key(|it| self.lanes[*it].blocks.trailing_zeros())
    }
}
