//! How many sources are asked at once.
//!
//! On a thin link that is one, and on streams as many as the link has room for. The others finish what they have, and
//! are then *tried* with one block at a time, since the link may only seem full.

use std::cmp::Reverse;

use super::ration::RANGE_BYTES;
use super::{Hand, Table};
use crate::machine::links::{FIRST_WINDOW_BYTES, GRACE};
use crate::machine::roster::SourceId;
use crate::machine::session::SLOW;
use crate::machine::{blocks::first, offer::PAUSE};

/// So many first windows of TCP fit in a slow link's queue.
const FIRST_STREAMS: usize = 3;

impl Table<'_> {
    /// Closes the hands that the link has no room for. Returns the one that is left, if the link is thin.
    pub(super) fn seat(&mut self) -> Option<SourceId> {
        let (offer, session, is_thin) = (self.offer, self.session, self.is_thin);
        let seats = is_thin.then_some(1).or_else(|| self.streams())?;
        let is_main = |it: &Hand| Some(it.lane.source) == offer.room.main;
        let main_rate = self
            .hands
            .iter()
            .find(|it| is_main(it))
            .and_then(|it| it.measured);
        let mut order = Vec::from_iter((0..self.hands.len()).filter(|it| self.hands[*it].is_open));
        order.sort_by_key(|index| {
            let it = &self.hands[*index];
            let outruns = main_rate.is_some_and(|rate| it.lane.outruns(rate, session));
            let stays = is_main(it) && !it.lane.is_late(session) && !it.is_idle();
            // A free seat goes to a source that has yet to show its rate.
            let sent = Reverse(it.lane.recent_bytes() as u64 * u64::from(!it.is_idle()));
            let merit = (
                !it.has_turn,
                it.blocks == 0,
                sent,
                it.measured.is_some(),
                it.start_ms(),
            );
            (it.is_stuck, !outruns, !stays, merit)
        });
        let main = order.first().filter(|_| is_thin).map(|it| self.hands[*it]);
        for (rank, index) in order.iter().enumerate() {
            let hand = &mut self.hands[*index];
            hand.is_open = rank < seats;
            let asked_bytes = hand.measured.unwrap_or(0.0) * PAUSE.as_secs_f64();
            let kept = match () {
                // A stream that is left open goes on competing with those that replace it.
                () if !hand.is_open && hand.is_stuck && is_thin => 0,
                () if !is_thin || hand.lane.is_on_trial || is_main(hand) => continue,
                () if self.by_streams && hand.is_open => continue,
                // Behind a policer, two streams bring far less than one. But the rest of a block that has begun is on its
                // way, and would be asked for again behind all else.
                () if self.by_streams && offer.room.inflow.has_burst() => {
                    hand.lane.has_begun().into()
                }
                // Elsewhere its window is in the link's queue. Each answer on a stream is followed by the whole delta.
                () if self.by_streams => {
                    hand.blocks &= !main.map_or(0, |it| it.blocks);
                    (RANGE_BYTES as u64).div_ceil(offer.bytes_of(1))
                }
                // A pull that has only just been told its line has been asked for nothing more.
                () if hand.lane.is_news => 0,
                // As the link turns out to be thin, the others keep only what may be on its way.
                () if offer.room.main.is_none() => 1 + asked_bytes as u64 / offer.bytes_of(1),
                () => continue,
            };
            hand.blocks = first(hand.blocks, kept as u32);
        }
        if let Some(index) = self.next_trial(order.get(seats..).unwrap_or_default()) {
            (self.hands[index].is_open, self.hands[index].is_on_trial) = (true, true);
        }
        main.map(|it| it.lane.source)
    }

    /// Each stream begins with a window, so there are only as many as the link has been seen to carry in a moment.
    /// A long path holds a few more, and a request that waits in a line takes no room.
    fn streams(&self) -> Option<usize> {
        let (offer, session) = (self.offer, self.session);
        let windows = offer.room.inflow.bytes_in(8 * GRACE) / FIRST_WINDOW_BYTES;
        let length = (session.round_trip()).div_duration_f64(session.job.policy.patience) as usize;
        let is_lined = !self.is_link_full && offer.lanes.iter().any(|it| it.wait > GRACE);
        // Slow sources get twice as many seats as have been seen to add up.
        let alone = (offer.alone(session)).filter(|_| offer.has_slow_sources(session));
        let added = alone.map_or(0.0, |one| 2.0 * offer.room.inflow.true_bytes_per_s() / one);
        let seats = FIRST_STREAMS.max(windows as usize).max(added as usize);
        (self.by_streams && !is_lined).then_some(seats.saturating_add(length))
    }

    /// Which of these hands to try now. Trials come at growing intervals. But one liar may have chosen all the hinted
    /// caches, so the client's own sources wait only for each other.
    fn next_trial(&self, others: &[usize]) -> Option<usize> {
        let (offer, session) = (self.offer, self.session);
        let hands = || others.iter().map(|it| &self.hands[*it]);
        let is_shared = hands().any(|it| it.blocks != 0);
        let is_useful = (self.is_link_full || offer.is_measured(session))
            && offer.room.inflow.time_for(offer.left_bytes()) > SLOW
            && (is_shared || !self.is_thin || offer.alone(session).is_some());
        let is_trying = hands().any(|it| {
            it.lane.is_on_trial && it.blocks != 0 && it.measured.is_none() && !it.is_stuck
        });
        let tried = hands().filter(|it| it.measured.is_some());
        let last = tried
            .filter_map(|it| it.lane.asked)
            .max()
            .unwrap_or_default();
        // A link that has burst and is slow may be policed, and each stream then costs the others much.
        let is_policed = self.by_streams && offer.room.inflow.has_burst();
        let is_own =
            |it: &Hand| it.lane.vouches && it.measured.is_none() && !it.lane.is_late(session);
        let idle = others
            .iter()
            .filter(|it| self.hands[**it].blocks == 0 && !self.hands[**it].is_stuck);
        let next =
            *idle.min_by_key(|it| (!is_own(&self.hands[**it]), self.hands[**it].lane.asked))?;
        let is_due = match is_own(&self.hands[next]) {
            true => !is_trying && (!is_policed || session.now >= 2 * last),
            false => !is_shared && session.now >= 2 * last,
        };
        // A download that was cut short may be again. It keeps only whole quarters, and has time for about a block beyond.
        let is_beyond = self.unasked() & offer.next_quarter() == 0;
        let has_tried =
            hands().any(|it| it.lane.is_on_trial || it.lane.vouches && it.measured.is_some());
        let must_wait = offer.is_resumed
            && self.by_streams
            && self.is_thin
            && is_beyond
            && has_tried
            && session.now < SLOW;
        (is_useful && is_due && !must_wait).then_some(next)
    }
}
