//! Blocks can't be taken back cheaply from a stream, or on a slow link. There few are given out at a time, to few sources.

use std::cmp::Reverse;

use super::finish::MARGIN_S;
use super::{Hand, Table};
use crate::machine::blocks::{BlockSet, first};
use crate::machine::inflow::THIN_BYTES_PER_S;
use crate::machine::links::{FIRST_WINDOW_BYTES, GRACE};
use crate::machine::outlook::PAUSE;

/// So many first windows of TCP fit in a slow link's queue.
const FIRST_STREAMS: usize = 3;
/// A stream is asked for at least this much, which TCP brings in two flights.
const RANGE_BYTES: f64 = 43_008.0;
/// One that waits in a line is asked for a snapshot in this many ranges at most.
const RANGES: f64 = 12.0;
/// A lone sender has at least this much, as a pull keeps a deep queue filled.
const MAIN_BYTES: f64 = 200_000.0;

impl Table<'_> {
    /// Leaves the other hands only the blocks that may be on their way. Each source that the client chose itself still gets
    /// one to show its rate, since one liar may have chosen all the hinted caches.
    pub(super) fn gather(&mut self, main: usize) {
        let session = self.session;
        let senders = self.hands.iter().filter(|it| it.blocks != 0).count().max(1);
        let asked_bytes = self.offer.inflow.bytes_in(PAUSE) / senders as u64;
        for index in (0..self.hands.len()).filter(|it| *it != main) {
            let hand @ Hand { lane, .. } = self.hands[index];
            let is_on_trial = lane.vouches && hand.measured.or(lane.proved(session)).is_none();
            // Until it has joined the line, it has been asked for nothing more.
            let kept = match lane.told == Some(session.now) && !is_on_trial {
                true => 0,
                false => {
                    1 + (asked_bytes / self.offer.bytes_of(1)) as u32
                        * u32::from(lane.has_answered())
                }
            };
            self.hands[index].blocks = first(hand.blocks, kept);
            self.hands[index].is_open &= is_on_trial && hand.blocks == 0;
        }
    }

    /// Gives out only the lowest blocks that will soon be sent, so that none has to be taken back.
    pub(super) fn top_up(&mut self, main: Option<usize>) {
        let block_bytes = self.offer.bytes_of(1) as f64;
        let mut order = Vec::from_iter((0..self.hands.len()).filter(|it| self.hands[*it].is_open));
        let rank = |it: &Hand| (it.blocks != 0, (1000.0 * it.start) as u64);
        order.sort_by_key(|it| (Some(*it) != main, rank(&self.hands[*it])));
        for index in order {
            let hand = self.hands[index];
            let bytes = match (hand.has_turn, hand.measured) {
                _ if main == Some(index) => {
                    MAIN_BYTES.max(self.offer.inflow.bytes_in(2 * PAUSE) as f64)
                }
                (false, _) if self.is_link_full => 0.0,
                (false, _) => self.offer.bytes_of(BlockSet::MAX) as f64 / RANGES,
                (true, Some(bytes_per_s)) => bytes_per_s * 4.0 * (self.round_trip + MARGIN_S),
                (true, None) => 4.0 * hand.lane.recent_bytes(),
            };
            let is_on_trial = self.is_link_full && hand.lane.vouches && hand.lane.asked.is_none();
            let most = match main.map_or(!is_on_trial, |main| main == index) {
                true => ((bytes.max(RANGE_BYTES) / block_bytes).round() as u32)
                    .max(1 + u32::from(hand.has_turn || main.is_some())),
                false => 1,
            };
            let count = hand.blocks.count_ones();
            if count == 0 || 2 * count <= most && (hand.has_turn || main.is_some()) {
                self.hands[index].blocks |= first(self.unasked(), most - count);
            }
        }
    }

    /// Each stream begins with a window, so there are only as many as the link has been seen to carry in a moment.
    /// A long path holds a few more, and a request that waits in a line brings none. A policer drops less of one flow.
    pub(super) fn limit_streams(&mut self) {
        let (offer, session) = (self.offer, self.session);
        let windows = offer.inflow.bytes_in(8 * GRACE) / FIRST_WINDOW_BYTES;
        let length = (session.round_trip()).div_duration_f64(session.job.policy.patience) as usize;
        let is_thin = self.is_link_full
            && offer.inflow.bytes_per_s() < THIN_BYTES_PER_S
            && length == 0
            && (offer.inflow.has_paused
                || offer.together_bytes_per_s.is_some()
                || offer.lanes.len() == 1);
        if offer.has_slow_sources
            || !self.is_link_full && offer.lanes.iter().any(|it| it.wait > GRACE)
        {
            return;
        }
        let mut left = if is_thin {
            1
        } else {
            FIRST_STREAMS.max(windows as usize) + length
        };
        let is_untried = |it: &Hand| it.lane.vouches && it.lane.asked.is_none();
        let mut trials = usize::from(self.is_link_full && session.now >= offer.tries_at);
        let mut order = Vec::from_iter(&mut self.hands);
        match is_thin {
            true => order.sort_by_key(|it| {
                (
                    it.blocks == 0 && !it.has_turn,
                    Reverse(it.lane.recent_bytes() as u64),
                )
            }),
            false => order.sort_by_key(|it| {
                (
                    it.lane.is_late(session),
                    !it.has_turn,
                    it.blocks == 0,
                    (1000.0 * it.start) as u64,
                )
            }),
        }
        for hand in order.into_iter().filter(|it| it.is_open) {
            let places = if left == 0 && is_untried(hand) {
                &mut trials
            } else {
                &mut left
            };
            hand.is_open = *places > 0;
            *places = places.saturating_sub(1);
            // A stream that is left open goes on competing with those that replace it.
            if !hand.is_open && hand.lane.is_late(session) {
                hand.blocks = 0;
            }
        }
    }
}
