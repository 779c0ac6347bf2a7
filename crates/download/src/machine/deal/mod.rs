//! Which source is asked for which blocks.
//!
//! **Each block is asked for in one place, every permitted line has some, and a source that runs dry takes from the
//! others.** A source's first block is its *place* in that cache's line. Only one that has just sent a checked block
//! may take a place. So a false promise wins some blocks for a moment, and costs the client no place elsewhere.
//!
//! Blocks move only when one source does much better than another. When all slow down together, none moves.

mod finish;
mod ration;
mod seats;

use self::finish::MARGIN_S;
use super::lane::Lane;
use super::links::GRACE;
use super::offer::Offer;
use super::session::{SLOW, Session};
use super::{
    blocks::{BlockSet, first, last},
    offer::PAUSE,
};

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
    /// Whether it is late. On a full link it is likelier to be waiting for a lost packet, and gets longer.
    is_stuck: bool,
    is_on_trial: bool,
}

struct Table<'a> {
    offer: &'a Offer,
    session: &'a Session<'a>,
    hands: Vec<Hand<'a>>,
    round_trip: f64,
    /// What a source is to send within this time may be on the link already.
    flight: f64,
    /// A request is then late by the client's own doing, and only deeds move blocks.
    is_link_full: bool,
    is_thin: bool,
    /// A stream can't be stopped within its window, nor be told to send less.
    by_streams: bool,
}

impl Hand<'_> {
    fn is_idle(&self) -> bool {
        self.blocks == 0 && !self.has_turn
    }

    fn start_ms(&self) -> u64 {
        (1000.0 * self.start) as u64
    }
}

impl Offer {
    /// Makes the requests that are due, and takes back those that others will serve better.
    pub fn deal(&mut self, session: &mut Session) {
        if !session.is_past(self.deals_at) {
            return;
        }
        let mut table = Table::new(self, session);
        let main = table.seat();
        table.drop_doubles();
        table.top_up();
        table.take(false);
        table.take(true);
        table.find_places();
        let hands = Vec::from_iter(table.hands.iter().map(|it| (it.blocks, it.is_on_trial)));
        self.room.main = main;
        self.room.was_thin |= main.is_some();
        // Withdrawals go first, so that a block isn't counted as asked for twice.
        for (index, (blocks, _)) in hands.iter().enumerate() {
            self.withdraw(index, !blocks, session);
        }
        for (index, (blocks, is_on_trial)) in hands.into_iter().enumerate() {
            let lane = &mut self.lanes[index];
            lane.is_on_trial = is_on_trial || lane.is_on_trial && lane.blocks != 0;
            lane.is_news = false;
            self.ask(index, blocks, session);
        }
        // Lateness grows by the moment.
        let next = self.lanes.iter().map(|it| it.start(session)).min();
        let pause = (next.unwrap_or_default() / 8).clamp(2 * GRACE, session.patience());
        self.deals_at = session.now + pause;
        session.is_past(self.deals_at);
    }
}

impl<'a> Table<'a> {
    fn new(offer: &'a Offer, session: &'a Session<'a>) -> Self {
        let (permitted, is_link_full) = (offer.permitted(session), offer.is_link_full(session));
        let may_pause = is_link_full || offer.may_starve(session);
        let hand = |lane: &'a Lane| {
            // An offer that yields still has its new sources tried, and keeps its places in lines.
            let is_barred = offer.yields && (!lane.vouches || lane.measured(session).is_some());
            Hand {
                lane,
                blocks: lane.blocks * u64::from(!(is_barred && lane.has_begun())),
                start: lane.start(session).as_secs_f64(),
                measured: lane.measured(session),
                begun_bytes: offer.begun_bytes(lane),
                is_open: !is_barred && !lane.is_resting(session) && permitted(lane),
                has_turn: lane.has_turn(session),
                is_sending: lane.has_turn(session) || lane.is_sending(session),
                is_stuck: lane.is_late(session)
                    && lane.lateness(session) >= PAUSE * u32::from(may_pause),
                is_on_trial: false,
            }
        };
        Self {
            offer,
            session,
            hands: offer.lanes.iter().map(hand).collect(),
            round_trip: session.round_trip().as_secs_f64(),
            flight: (2 * session.round_trip() + session.inflow.queue_time()).as_secs_f64(),
            is_link_full,
            is_thin: offer.is_thin(session),
            by_streams: !session.links.pulls(),
        }
    }

    /// A block that is in two places is left to the better source, once that is sending. If both have begun on it,
    /// they race until their rates are known. One that has paused costs nothing, and may be mending a cut.
    fn drop_doubles(&mut self) {
        let (mut sent, mut measured) = (0, 0);
        for index in self.givers().into_iter().rev() {
            let hand = &mut self.hands[index];
            let is_measured = u64::from(hand.measured.is_some());
            let raced = first(hand.blocks, (hand.lane.has_begun() || hand.has_turn).into())
                & !(measured * is_measured * u64::from(hand.is_sending));
            hand.blocks &= !sent | raced;
            sent |= hand.blocks * u64::from(hand.is_sending);
            measured |= hand.blocks * u64::from(hand.is_sending) * is_measured;
        }
    }

    fn unasked(&self) -> BlockSet {
        (self.hands.iter()).fold(self.offer.missing(), |set, it| set & !it.blocks)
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
            let is_slowed = self.is_link_full && !is_in_line && !is_stuck;
            if self.unasked() != 0 || self.by_streams && !takes_places && !hand.is_sending {
                continue;
            }
            let is_dry =
                |it: &Hand| it.has_turn && self.finish(it) < 2.0 * self.round_trip + MARGIN_S / 2.0;
            // Promises move blocks only as they are made. So when every source is late, none moves.
            let is_news = |it: &Hand| it.lane.has_told && (it.lane.is_news || hand.lane.is_news);
            let waits = !(takes_places || self.is_link_full || hand.is_sending);
            let waits_less =
                |it: &Hand| waits && !it.is_sending && !it.lane.is_late(session) && is_news(it);
            let rate = (hand.measured).unwrap_or(self.offer.room.inflow.bytes_per_s() / 2.0);
            let may_take = |it: &Hand| {
                it.blocks & hand.blocks == 0
                    && (is_dry(it) || waits_less(it))
                    && (!is_slowed || it.lane.outruns(rate, session))
            };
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
            let is_offered = hand.lane.is_news && self.hands[taker].lane.wait <= GRACE;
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

    /// Gives each empty hand a block that would otherwise wait, since any promise may be false.
    /// If there are more lines than blocks, a hand that should be much quicker is asked for a block a second time.
    fn find_places(&mut self) {
        for taker in 0..self.hands.len() {
            let hand = self.hands[taker];
            if !hand.is_open || !hand.is_idle() {
                continue;
            }
            // On a full link one more source is tried at a time, and only if much is left.
            let is_on_trial = |it: &Hand| {
                it.blocks != 0 && it.measured.is_none() && !it.lane.is_late(self.session)
            };
            let is_far = self.offer.room.inflow.time_for(self.offer.left_bytes()) > SLOW;
            if self.is_link_full && (!is_far || self.hands.iter().any(is_on_trial)) {
                continue;
            }
            // A line that was left for a shorter one is joined again only if that breaks its promise.
            let is_waiting = |it: &Hand| {
                !it.is_sending
                    && !self.is_link_full
                    && it.start > 2.0 * (self.round_trip + MARGIN_S)
                    && (!hand.lane.has_answered()
                        || hand.start < it.start
                        || it.lane.is_late(self.session))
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
