//! Which source is asked for which blocks.
//!
//! **Each block is asked for in one place, every permitted line has some, and a source that runs dry takes from the
//! others.** A source's first block is its *place* in that cache's line. Only one that has just sent a checked block
//! may take a place. So a false promise wins some blocks for a moment, and costs the client no place elsewhere.
//!
//! Blocks move only when one source does much better than another. When all slow down together, none moves.

mod finish;
mod ration;

use std::time::Duration;

use self::finish::MARGIN_S;
use super::blocks::{BlockSet, first, last};
use super::lane::Lane;
use super::links::GRACE;
use super::offer::Offer;
use super::session::{SLOW, Session};

/// A lane, and the blocks that it is to have. Times are seconds from now.
#[derive(Clone, Copy)]
struct Hand<'a> {
    lane: &'a Lane,
    blocks: BlockSet,
    start: f64,
    measured: Option<f64>,
    begun_bytes: u64,
    /// Whether it may be given any.
    is_open: bool,
    has_turn: bool,
    /// Whether its bytes are coming, or are about to come again.
    is_sending: bool,
}

struct Table<'a> {
    offer: &'a Offer,
    session: &'a Session<'a>,
    hands: Vec<Hand<'a>>,
    round_trip: f64,
    /// A request is then late by the client's own doing, and only deeds move blocks.
    is_link_full: bool,
    /// A stream can't be stopped within its window, nor be told to send less.
    by_streams: bool,
}

impl Offer {
    /// Makes the requests that are due, and takes back those that others will serve better.
    pub fn deal(&mut self, session: &mut Session) {
        self.compare_senders(session);
        if self.deal_in_order(session) || !session.is_past(self.deals_at) {
            return;
        }

        self.judge_link(session);
        let mut table = Table::new(self, session);
        table.drop_doubles();
        if table.by_streams {
            table.limit_streams();
        }
        let main = self.narrowed.and_then(|it| self.place_of(it.main));
        main.inspect(|main| table.gather(*main));
        match self.is_snapshot() && table.by_streams
            || main.is_some()
            || !self.narrows_from.is_zero() && !self.has_lines(session)
        {
            true => table.top_up(main),
            false => table.share_out(),
        }
        table.take(false);
        table.take(true);
        table.find_places();
        let hands = Vec::from_iter(table.hands.iter().map(|it| it.blocks));
        let is_trial = |it: &Hand| table.is_link_full && it.blocks != 0 && it.lane.asked.is_none();
        if table.hands.iter().any(is_trial) {
            self.tries_at = session.now * 3 / 2;
        }
        self.hand_out(&hands, session);
        // Lateness grows by the moment.
        let next = self.lanes.iter().map(|it| it.start(session)).min();
        let pause = (next.unwrap_or_default() / 8).clamp(2 * GRACE, session.patience());
        self.deals_at = session.now + pause;
        session.is_past(self.deals_at);
    }

    /// Has each lane asked for just these blocks.
    pub fn hand_out(&mut self, hands: &[BlockSet], session: &mut Session) {
        // Withdrawals go first, so that a block isn't counted as asked for twice.
        for (index, blocks) in hands.iter().enumerate() {
            self.withdraw(index, !blocks, session);
        }
        for (index, blocks) in hands.iter().enumerate() {
            self.ask(index, *blocks, session);
        }
    }
}

impl<'a> Table<'a> {
    fn new(offer: &'a Offer, session: &'a Session<'a>) -> Self {
        let permitted = offer.permitted(session);
        // A source that hasn't told its line is taken to have a usual one.
        let told = offer.lanes.iter().filter(|it| it.told.is_some());
        let usual_wait = told.clone().map(|it| it.wait).sum::<Duration>();
        let usual_wait = (usual_wait / told.count().max(1) as u32).min(SLOW / 3);
        let hand = |lane: &'a Lane| {
            let start = lane.start(session) + usual_wait * u32::from(lane.told.is_none());
            Hand {
                lane,
                blocks: lane.blocks,
                start: start.as_secs_f64(),
                measured: lane.measured(session),
                begun_bytes: offer.begun_bytes(lane),
                is_open: !lane.is_resting(session) && permitted(lane),
                has_turn: lane.has_turn(session),
                is_sending: lane.has_turn(session) || lane.is_sending(session),
            }
        };
        Self {
            offer,
            session,
            hands: offer.lanes.iter().map(hand).collect(),
            round_trip: session.round_trip().as_secs_f64(),
            is_link_full: offer.is_link_full(session),
            by_streams: !session.links.datagram_answered,
        }
    }

    /// A block that is in two places is left to the better source, once that is sending. If both have begun on it,
    /// they race until their rates are known.
    fn drop_doubles(&mut self) {
        let (mut sent, mut measured) = (0, 0);
        for index in self.givers().into_iter().rev() {
            let hand = &mut self.hands[index];
            let is_measured = u64::from(hand.measured.is_some());
            let raced = first(hand.blocks, (hand.lane.has_begun() || hand.has_turn).into())
                & !(measured * is_measured);
            hand.blocks &= !sent | raced;
            sent |= hand.blocks * u64::from(hand.is_sending);
            measured |= hand.blocks * u64::from(hand.is_sending) * is_measured;
        }
    }

    fn unasked(&self) -> BlockSet {
        (self.hands.iter()).fold(self.offer.missing(), |set, it| set & !it.blocks)
    }

    /// Deals the blocks that nobody has: at first in equal runs, and later to the best hand.
    fn share_out(&mut self) {
        let mut unasked = self.unasked();
        let is_first = self.hands.iter().all(|it| it.blocks == 0 && !it.has_turn);
        let mut shares = match is_first {
            true => self.hands.iter().filter(|it| it.is_open).count() as u32,
            false => 1,
        };
        while unasked != 0
            && let Some(taker) = self.best(|it| !is_first || it.blocks == 0, |it| self.finish(it))
        {
            let share = first(unasked, unasked.count_ones().div_ceil(shares));
            self.hands[taker].blocks |= share;
            (unasked, shares) = (unasked & !share, shares - 1);
        }
    }

    /// Moves the last blocks of each hand to one that would send them sooner, until both would finish together.
    /// Places go only to a hand that has taken all else, as they are all that the client has if its sender stops.
    fn take(&mut self, takes_places: bool) {
        let session = self.session;
        for giver in self.givers() {
            let hand = self.hands[giver];
            let place = first(hand.blocks, 1);
            let is_stuck = hand.lane.is_late(session);
            let is_in_line = hand.lane.wait > GRACE && !hand.is_sending;
            if (self.unasked() != 0 || self.is_link_full && !is_in_line) && !is_stuck
                || self.by_streams && !takes_places && !hand.is_sending
            {
                continue;
            }
            let is_dry =
                |it: &Hand| it.has_turn && self.finish(it) < 2.0 * self.round_trip + MARGIN_S / 2.0;
            // Promises move blocks only as they are made. So when every source is late, none moves.
            let is_news = |it: &Hand| {
                it.lane.told.is_some() && it.lane.told.max(hand.lane.told) == Some(session.now)
            };
            let waits = !(takes_places || self.is_link_full || hand.is_sending);
            let waits_less =
                |it: &Hand| waits && !it.is_sending && !it.lane.is_late(session) && is_news(it);
            let may_take =
                |it: &Hand| it.blocks & hand.blocks == 0 && (is_dry(it) || waits_less(it));
            let races = |it: &Hand| {
                it.lane.source != hand.lane.source && it.is_sending && it.blocks & place != 0
            };
            let Some(taker) = self.best(may_take, |it| self.finish_for(it, &hand)) else {
                continue;
            };
            if self.hands.iter().any(races) || !self.beats(&self.hands[taker], &hand) {
                continue;
            }
            if self.by_streams && !hand.lane.has_begun() {
                self.give(giver, hand.blocks, taker);
            }
            // A place that has only been offered costs nothing to leave, for a cache that has no line at all.
            let is_offered =
                hand.lane.told == Some(session.now) && self.hands[taker].lane.wait <= GRACE;
            let kept = place * u64::from(!takes_places && !is_offered);
            while let block @ 1.. = last(self.hands[giver].blocks & !kept)
                && self.finish_for(&self.hands[taker], &self.hands[giver])
                    < self.finish(&self.hands[giver])
            {
                self.give(giver, block, taker);
            }
            // Bytes that have come are never thrown away for a guess.
            self.hands[giver].blocks |= place * u64::from(hand.lane.has_begun());
        }
    }

    /// Gives each empty hand a block that would otherwise wait, whatever it promises, since any promise may be false.
    /// If there are more lines than blocks, a hand that should be much quicker is asked for a block a second time.
    fn find_places(&mut self) {
        for taker in 0..self.hands.len() {
            let hand = self.hands[taker];
            if !hand.is_open || hand.blocks != 0 || hand.has_turn {
                continue;
            }
            // On a full link one more source is tried at a time, and only if much is left.
            let is_on_trial = |it: &Hand| {
                it.blocks != 0 && it.measured.is_none() && !it.lane.is_late(self.session)
            };
            let is_far = self.offer.inflow.time_for(self.offer.left_bytes()) > SLOW;
            if self.is_link_full && (!is_far || self.hands.iter().any(is_on_trial)) {
                continue;
            }
            let is_waiting = |it: &Hand| {
                !it.is_sending
                    && !self.is_link_full
                    && it.start > 2.0 * (self.round_trip + MARGIN_S)
            };
            let can_spare = |it: &Hand| {
                !self.by_streams
                    && it.blocks.count_ones() > 1
                    && (is_waiting(it) || self.beats(&hand, it))
            };
            if let Some(giver) = self
                .givers()
                .into_iter()
                .find(|it| can_spare(&self.hands[*it]))
            {
                self.give(giver, last(self.hands[giver].blocks), taker);
                continue;
            }
            let is_in_time = |it: &&Hand| {
                !self.beats(&hand, it)
                    || it.is_sending && it.measured.is_none()
                    || it.lane.has_begun()
                        && self.finish(it) < 4.0 * self.session.patience().as_secs_f64()
            };
            let in_time = (self.hands.iter().filter(is_in_time)).fold(0, |set, it| set | it.blocks);
            let late = self.offer.missing() & !in_time;
            // It is asked for a whole range, as a second request might have to wait its turn again.
            let rival = self
                .hands
                .iter()
                .find(|it| it.blocks & last(late) != 0 && self.by_streams && !it.is_sending);
            self.hands[taker].blocks = rival.map_or(last(late), |it| it.blocks & late);
        }
    }

    fn give(&mut self, giver: usize, blocks: BlockSet, taker: usize) {
        self.hands[giver].blocks &= !blocks;
        self.hands[taker].blocks |= blocks;
    }
}
