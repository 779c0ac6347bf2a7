//! Which holder of an update is asked for which blocks, and when a second one is.
//!
//! A block that nobody has been asked for goes to the holder that should finish it soonest. It is
//! asked for again when another holder would beat that request by a margin, and the budget pays.

use std::time::Duration;

use super::blocks::{BlockSet, each, first_run};
use super::fetch::{Carrier, Fetch, Stage};
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::{Request, Subject};
use super::offer::{Holder, Offer};
use super::roster::{HINTS_FOLLOWED, SourceState};
use super::session::{MARGIN, SLOW, Session};
use crate::Offence;

/// A snapshot is shared out in this many ranges. TCP brings a usual one in two flights.
const RANGES: u64 = 12;
/// How many caches a client commits to on promises alone. More first windows than this would overflow
/// a slow link, and more places in queues would make every cache's promises unreliable.
const AT_ONCE: usize = 3;

impl Offer {
    /// Drops the requests that are outdone, and makes those that are due.
    pub fn advance(&mut self, session: &mut Session) {
        self.drop_outdone(session);
        if self.lacks_hints() && !self.hints.is_empty() {
            self.follow_hints(session);
        }
        if !session.is_past(self.survey_ends) {
            return;
        }
        self.race_carriers(session);
        self.ask_for_the_rest(session);
        if self.is_link_full(session) {
            self.gather_pulls(session);
            self.try_a_voucher(session);
        }
        for _ in 0..self.fetches.len() {
            if !self.ask_again(session) {
                break;
            }
        }
    }

    /// Notes which requests are late, and gives up those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        let is_link_full = self.is_link_full(session);
        for fetch in &mut self.fetches {
            let is_late = session.is_past(fetch.due(session));
            if is_late || fetch.received_bytes == 0 && session.is_past(fetch.start) {
                // Its outlook now worsens by the moment.
                session.is_past(session.now + session.patience() / 4);
            }
            if !is_late || std::mem::replace(&mut fetch.was_late, true) {
                continue;
            }
            let is_empty = fetch.received_bytes == 0 && !is_link_full;
            let has_queued = session.now > fetch.asked + SLOW;
            for holder in &mut self.holders {
                if holder.source == fetch.source {
                    (holder.lates, holder.proved_bytes_per_s) = (holder.lates + 1, 0.0);
                    // A path may pass a question and its answer, and drop a run of datagrams.
                    if is_empty && holder.vouches {
                        holder.carrier = Carrier::Stream;
                    }
                }
                // What the other caches said of their queues is as old as this broken promise.
                holder.wait.take_if(|_| is_empty && has_queued);
            }
        }
        // A silent request isn't given up while others fill our link, since they may be crowding it out.
        let (now, busy_until) = (session.now, session.inflow.busy_until);
        // Nor is a place in a line while a later promise is waited for. Deltas that come later pass a snapshot, so in
        // a herd the first promises are all broken, and their clients would end up last.
        let answered = self.fetches.iter().filter(|it| it.is_answered);
        let last = answered.map(|it| it.lost).max().unwrap_or_default();
        let lost = |it: &Fetch| match it.is_answered && it.received_bytes == 0 {
            true => last,
            false => it.lost,
        };
        while let Some(fetch) = (self.fetches.iter()).find(|it| now >= lost(it).max(busy_until)) {
            let offence = Offence::Slow(now - fetch.asked);
            self.handle_failure(fetch.link, fetch.source, offence, session);
        }
    }

    /// Takes back each block that a better request is bringing too.
    pub fn drop_outdone(&mut self, session: &mut Session) {
        let ranked = self.ranked(session);
        let mut outdone = vec![0; ranked.len()];
        for (place, &(index, outlook, _)) in ranked.iter().enumerate() {
            let better = ranked[..place].iter().filter(|it| it.1.outdoes(outlook));
            outdone[index] = better.fold(0, |set, it| set | self.fetches[it.0].blocks);
            // The next best pulls keep their places in line with one block, in case the best one lied.
            let fetch = &self.fetches[index];
            if fetch.carrier == Carrier::Pull && outlook.stage == Stage::Queued && place < AT_ONCE {
                outdone[index] &= !each(fetch.blocks).next_back().unwrap_or(0);
            }
        }
        for (index, set) in outdone.into_iter().enumerate().rev() {
            if self.fetches[index].blocks & set != 0 {
                self.abandon(index, set, session);
            }
        }
    }

    /// Adds the hinted caches as holders, and takes one round trip to *survey* them. Each is asked for a
    /// block of its own, so that it tells its queue and its first datagrams measure our link.
    fn follow_hints(&mut self, session: &mut Session) {
        let vouchers = self.holders.len();
        let hints = std::mem::take(&mut self.hints);
        let guide = hints.first().map(|(_, from)| *from);
        let earlier = session
            .job
            .hinted
            .iter()
            .copied()
            .zip(guide.into_iter().cycle());
        for (hint, from) in earlier.chain(hints) {
            if self.holders.len() < vouchers + HINTS_FOLLOWED
                && let Some(source) = session.roster.follow_hint(from, &hint)
                && !self.suspects.contains(&source)
                && session.roster[source].state != SourceState::Failed
            {
                self.add_holder(source);
                if !session.report.hinted.contains(&hint) {
                    session.report.hinted.push(hint);
                }
            }
        }
        if self.holders.len() == vouchers || !session.job.policy.spare_connections {
            return;
        }
        self.survey_ends = session.now + session.patience();
        let (may_pull, mut blocks) = (session.may_pull(), each(self.unasked()));
        for index in vouchers..self.holders.len() {
            self.holders[index].is_silent = true;
            if !session.links.datagram_answered {
                session.prepare(self.holders[index].source);
            }
            if let Some(block) = blocks.next().filter(|_| may_pull) {
                self.ask(index, Carrier::Pull, block, session);
            }
        }
        let (voucher, range) = (self.holders[0].source, self.first_range(session));
        if may_pull {
            session.probe(voucher);
        } else if session.links.has_open_spare(voucher) && range != self.unasked() {
            // While those connections open, one range tells whether the caches have queues. Without it, false promises
            // can hold a client for minutes. See `journal/speed/the-early-range-guards-against-liars.md`.
            self.ask(0, Carrier::Stream, range, session);
        }
    }

    /// Shares out the blocks that nobody has been asked for.
    fn ask_for_the_rest(&mut self, session: &mut Session) {
        while self.unasked() != 0 {
            let (range, has_stream) = (self.first_range(session), self.has_stream(session));
            let may_ask = |holder: &Holder| has_stream || holder.carrier == Carrier::Pull;
            let Some((index, _)) = self.best_holder(range, session, may_ask) else {
                break;
            };
            let Holder {
                source, carrier, ..
            } = self.holders[index];
            self.ask(index, carrier, range, session);
            // The next range from this cache then needn't wait for a handshake.
            if self.unasked() != 0 && carrier == Carrier::Stream {
                session.prepare(source);
            }
        }
        for time in self.holders.iter().filter_map(|it| it.refused_until) {
            session.is_past(time);
        }
    }

    /// Asks a second holder for the blocks of one request that it would beat, if there is such a request.
    fn ask_again(&mut self, session: &mut Session) -> bool {
        let is_link_full = self.is_link_full(session);
        for (index, outlook, set) in self.ranked(session).into_iter().rev() {
            if set == 0 || outlook.stage == Stage::Flowing || is_link_full && outlook.is_late() {
                continue;
            }
            // A second try at a holder that has failed must leave enough for one more request, or such
            // tries could keep the client from ever asking a new source.
            let affords = [1_u32, 2].map(|cost| session.affords(cost.saturating_sub(self.earned)));
            let fetch = &self.fetches[index];
            let may_ask = |holder: &Holder| {
                let is_second_try = holder.has_failed() && !fetch.has_delivered;
                let mut own = self.fetches_of(holder.source);
                own.all(|it| it.blocks & set == 0 || it.was_late && it.link == fetch.link)
                    && (holder.has_credit(session) || affords[usize::from(is_second_try)])
            };
            let Some((best, finish)) = self.best_holder(set, session, may_ask) else {
                continue;
            };
            // A cache whose queue we have come through is worth more than one that is past its promise.
            // The blocks then move at once, since both could start at any moment. So does a single block
            // that has begun and is late.
            let holder = &self.holders[best];
            let moves = holder.has_turn(session)
                && fetch.carrier == Carrier::Pull
                && (fetch.received_bytes == 0 || outlook.is_late() && set.is_power_of_two());
            let overdue = match (moves, set.is_power_of_two()) {
                (false, _) => Duration::ZERO,
                // A single block risks little waste, and is often all that the download waits for.
                (true, true) => 3 * session.now.saturating_sub(fetch.start),
                (true, false) => session.now.saturating_sub(fetch.start + session.patience()),
            };
            // Promises are rough, and a move may cross with the first bytes, which are then wasted.
            let margin =
                MARGIN + (outlook.finish - session.now) / 3 * u32::from(!outlook.is_late());
            if finish + margin < outlook.finish + overdue {
                let cost = u32::from(!holder.has_credit(session));
                session.budget.spend(cost.saturating_sub(self.earned));
                self.earned = self.earned.saturating_sub(cost);
                self.ask(best, holder.carrier, set, session);
                if moves {
                    self.abandon(index, set, session);
                }
                return true;
            }
        }
        false
    }

    /// On a slow link one cache is as quick as several, loses fewer packets, and sends the blocks in
    /// order. So each other pull is left with the block that it is sending, unless it waits in a queue.
    fn gather_pulls(&mut self, session: &mut Session) {
        let is_sending = |it: &&Fetch| {
            it.carrier == Carrier::Pull && (it.was_late || it.is_answered && !it.is_queued(session))
        };
        let sending = self.fetches.iter().filter(is_sending);
        let main = sending
            .max_by_key(|it| it.blocks.count_ones())
            .filter(|_| self.is_link_slow(session));
        let Some(main) = main.and_then(|it| self.place_of(it.source)) else {
            return;
        };
        let is_gathered = |offer: &Self, it: &Fetch, session: &Session| {
            let is_surveyed = it.blocks.is_power_of_two()
                && it.received_bytes == 0
                && !offer.is_voucher(it.source);
            it.carrier == Carrier::Pull
                && it.source != offer.holders[main].source
                && (it.was_late || is_surveyed && it.is_answered && !it.is_queued(session))
        };
        for index in (0..self.fetches.len()).rev() {
            let fetch = &self.fetches[index];
            let set = fetch.blocks & !first_run(fetch.blocks, u32::from(fetch.received_bytes > 0));
            if set != 0 && is_gathered(self, fetch, session) {
                self.withdraw(index, set, session);
                self.ask(main, Carrier::Pull, set, session);
            }
        }
    }

    /// If bytes come slowly but steadily, either our own link is full or the caches are trickling
    /// them. To tell which, we fetch one block from each source that none of them recommended.
    fn try_a_voucher(&mut self, session: &mut Session) {
        let outlook = self.outlook(session);
        let is_trying = (self.fetches.iter()).any(|it| !it.was_late && self.is_voucher(it.source));
        // A try tells nothing if little of its block was missing, so it goes on until it fails or tells a rate.
        let is_untried = |it: &Holder| it.vouches && !it.is_proved() && !it.has_failed();
        let untried = (0..self.holders.len()).filter(|it| is_untried(&self.holders[*it]));
        let Some(holder) = untried.min_by_key(|it| self.holders[*it].was_asked) else {
            return;
        };
        if is_trying
            || !self.is_measured(session)
            || !outlook.is_late()
            || outlook.finish <= session.now + SLOW
        {
            return;
        }
        // We take a block that nobody is about to send, but early enough to count towards a prefix.
        let pulls = self.fetches.iter().filter(|it| it.carrier == Carrier::Pull);
        let later = pulls.fold(self.unasked(), |set, it| {
            set | it.blocks & !first_run(it.blocks, 5)
        });
        for index in (0..self.fetches.len()).rev().filter(|_| later != 0) {
            self.withdraw(index, first_run(later, 1), session);
        }
        if let Some(block) = each(later).next().or(each(self.missing()).next_back()) {
            self.ask(holder, self.holders[holder].carrier, block, session);
        }
    }

    /// The first range that nobody has been asked for. A delta goes whole, as its holders are few.
    fn first_range(&self, session: &Session) -> BlockSet {
        let most = match &self.blocks {
            Some((Subject::Snapshot { .. }, blocks)) => (blocks.length() / RANGES)
                .max(session.job.policy.range_bytes.into())
                .div_ceil(blocks.block_bytes())
                as u32,
            _ => BlockSet::BITS,
        };
        first_run(self.unasked(), most)
    }

    /// Whether one more stream may be opened.
    fn has_stream(&self, session: &Session) -> bool {
        let mut streams = (self.fetches.iter()).filter(|it| it.carrier == Carrier::Stream);
        // We allow as many first windows as the link has been seen to carry in a moment. A long path
        // holds a few more, and needs them, since each stream then spends longer waiting.
        let windows = session
            .inflow
            .bytes_in(4 * GRACE)
            .div_ceil(FIRST_WINDOW_BYTES);
        let length = session
            .round_trip()
            .div_duration_f64(session.job.policy.patience);
        // A request in a cache's queue tells nothing of our link, and the others would only begin their
        // waits later.
        streams.clone().count() < AT_ONCE.max(windows as usize) + length as usize
            || streams.any(|fetch| fetch.is_queued(session))
    }

    /// A stream is asked for the first run of these blocks, and a pull for all of them.
    pub fn ask(
        &mut self,
        holder: usize,
        carrier: Carrier,
        mut set: BlockSet,
        session: &mut Session,
    ) {
        session.report.hedges += u32::from(set & self.unasked() == 0);
        let (mut offset, mut length) = (0, self.bytes_of(set));
        let holder = &mut self.holders[holder];
        let (source, is_new) = (holder.source, holder.link.is_none());
        holder.was_asked = true;
        let link = match (&mut self.blocks, carrier) {
            (None, _) if holder.ignores_ranges => session.ask(source, Request::Plain(0)),
            (None, _) => session.ask(source, session.update_request(source)),
            (Some((subject, blocks)), Carrier::Stream) => {
                set = first_run(set, BlockSet::BITS);
                let range = blocks.ranges(set).next().expect("some block is asked for");
                (offset, length) = (range.start, range.end - range.start);
                session.ask(source, session.range_request(source, *subject, range))
            }
            (Some((subject, blocks)), Carrier::Pull) => {
                // A link has one fetch, which grows.
                let open = (self.fetches.iter_mut()).find(|it| Some(it.link) == holder.link);
                set &= !open.as_ref().map_or(0, |it| it.blocks);
                length = 0;
                for range in blocks.left_for(source, set) {
                    length += range.end - range.start;
                    holder.link = Some(session.pull(holder.link, source, *subject, range));
                }
                if let Some(fetch) = open {
                    (fetch.blocks, fetch.length) = (fetch.blocks | set, fetch.length + length);
                    return;
                }
                session.report.requests += 1;
                holder.link.expect("some block is asked for")
            }
        };
        let wait = holder.wait(session).unwrap_or_default();
        let mut fetch = Fetch::new((link, source, carrier), set, length, wait, session);
        fetch.offset = offset;
        if carrier == Carrier::Pull && is_new {
            fetch.expect_first_flight();
        }
        session.is_past(fetch.due(session));
        self.fetches.push(fetch);
    }
}
