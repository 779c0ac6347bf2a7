//! How much a source is asked for.
//!
//! Bytes that have been asked for may be on their way, and taking them back wastes those. So a source is given only the
//! lowest blocks that it should soon send, and earns more by sending them.

use super::finish::MARGIN_S;
use super::{Hand, Table};
use crate::machine::blocks::{BlockSet, first};

/// What is shared out among pulls on trust. It is about what they can ask for in their second round trip.
const TRUSTED_BYTES: f64 = 750_000.0;
/// A source is asked for at least this much, which TCP brings in two flights.
pub(super) const RANGE_BYTES: f64 = 43_008.0;
/// A stream that waits in a line is asked for a snapshot in this many ranges at most.
const RANGES: f64 = 12.0;

impl Table<'_> {
    /// Gives out the blocks that nobody has: to those that are sending, then in equal runs to the empty hands, and
    /// then to those that should begin first.
    pub(super) fn top_up(&mut self) {
        let is_late = |it: &Hand| it.lane.is_late(self.session);
        let mut order = Vec::from_iter((0..self.hands.len()).filter(|it| self.hands[*it].is_open));
        let rank = |it: &Hand| (is_late(it), !it.has_turn, it.blocks != 0, it.start_ms());
        order.sort_by_key(|it| rank(&self.hands[*it]));
        let (count, has_hope) = (
            order.len(),
            order.iter().any(|it| !is_late(&self.hands[*it])),
        );
        let is_empty = |it: &Hand| it.is_open && it.is_idle() && !is_late(it);
        let opening = self.opening(count as u32).unwrap_or(BlockSet::MAX);
        for index in order {
            let (hand, unasked) = (self.hands[index], self.unasked() & opening);
            let (most, held) = (self.ration(&hand, count), hand.blocks.count_ones());
            let empty = self.hands.iter().filter(|it| is_empty(it)).count() as u32;
            let more = match () {
                () if hand.is_on_trial => 1,
                () if is_empty(&hand) => most.min(unasked.count_ones().div_ceil(empty)),
                () if held == 0 && !has_hope => most,
                // On a stream each range is a request.
                () if self.by_streams && (2 * held > most || !hand.has_turn) => 0,
                () if is_late(&hand) && (held == 0 || !self.is_link_full) => 0,
                () => most.saturating_sub(held),
            };
            self.hands[index].blocks |= first(unasked, more);
        }
    }

    /// All that so many streams are asked for at first, if their usual ranges would bring twice the first
    /// quarter, and still not all. They share a thin link evenly, so a brief waking would finish no quarter.
    fn opening(&self, open: u32) -> Option<BlockSet> {
        let offer = self.offer;
        let is_first = offer.left_bytes() == offer.bytes_of(BlockSet::MAX)
            && self.hands.iter().all(|it| it.blocks == 0);
        let usual = open * (RANGE_BYTES / offer.bytes_of(1) as f64) as u32;
        let count = offer.next_quarter().count_ones().max(open);
        let is_worth_it = 2 * count <= usual && usual < offer.missing().count_ones();
        (self.by_streams
            && offer.is_snapshot()
            && is_first
            && is_worth_it
            && !offer.has_lines(self.session))
        .then(|| first(offer.missing(), count))
    }

    /// How many blocks a hand may hold, as one of so many that are open.
    fn ration(&self, hand: &Hand, open: usize) -> u32 {
        let offer = self.offer;
        let trusted = match () {
            () if self.is_link_full || self.is_thin || offer.yields => 0.0,
            () if self.by_streams && offer.is_snapshot() => {
                offer.bytes_of(BlockSet::MAX) as f64 / RANGES
            }
            () => TRUSTED_BYTES / open as f64,
        };
        let bytes = match (hand.has_turn, hand.measured) {
            (false, _) => trusted,
            (true, None) => trusted.max(4.0 * hand.lane.recent_bytes()),
            (true, Some(rate)) => rate * (self.flight + 2.0 * self.round_trip + 4.0 * MARGIN_S),
        };
        let blocks = (bytes.max(RANGE_BYTES) / offer.bytes_of(1) as f64).round() as u32;
        blocks.max(1 + u32::from(hand.has_turn))
    }
}
