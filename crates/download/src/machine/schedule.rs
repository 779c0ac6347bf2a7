//! Which holder of an update is asked for which blocks, and when a second one is.
//!
//! A block that nobody has been asked for goes to the holder that should finish it soonest. It is
//! asked for again when another holder would beat that request by a margin, and the budget pays.

use std::time::Duration;

use lanternway_net::pull::FIRST_BYTES;

use super::blocks::{BlockSet, each, first_run};
use super::fetch::{Carrier, Fetch, NEVER, Outlook, Stage, time_at_rate};
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::{Request, Subject};
use super::offer::{Holder, Offer};
use super::roster::{HINTS_FOLLOWED, SourceState};
use super::session::{MARGIN, SLOW, Session, VERY_SLOW};
use crate::Offence;

/// A snapshot is shared out in this many ranges. TCP brings a usual one in two flights.
const RANGES: u64 = 12;
/// More first windows than this at once overflow the queue of a slow link.
const STREAMS_AT_FIRST: u64 = 3;

impl Offer {
    /// Takes the offer up.
    pub fn start(&mut self, session: &mut Session) {
        (self.started, self.flow) = (Some(session.now), None);
        self.follow_hints(session);
    }

    /// Whether it is a snapshot that no hinted cache helps with.
    pub fn lacks_hints(&self) -> bool {
        matches!(self.blocks, Some((Subject::Snapshot { .. }, _)))
            && self.holders.iter().all(|it| it.vouches)
    }

    /// Adds the hinted caches as holders, and takes a round trip to find out which have short queues.
    fn follow_hints(&mut self, session: &mut Session) {
        let mut hinted = Vec::new();
        for (hint, from) in std::mem::take(&mut self.hints) {
            if hinted.len() < HINTS_FOLLOWED
                && let Some(source) = session.roster.follow_hint(from, &hint)
                && self.holder(source).is_none()
                && !self.suspects.contains(&source)
                && session.roster[source].state != SourceState::Failed
            {
                self.add_holder(source);
                hinted.push(source);
            }
        }
        if hinted.is_empty() || !session.job.policy.spare_connections {
            return;
        }
        self.survey_ends = session.now + session.patience();
        for source in self.vouchers().collect::<Vec<_>>() {
            if session.may_pull() {
                session.probe(source);
            }
        }
        let mut blocks = each(self.unasked());
        for holder in self.holders.len() - hinted.len()..self.holders.len() {
            self.holders[holder].is_silent = true;
            if !session.links.datagram_answered {
                session.prepare(self.holders[holder].source);
            }
            if !session.may_pull() {
                let source = self.holders[holder].source;
                session
                    .links
                    .prepare(source, &session.roster[source].server, session.now);
            }
            if let Some(block) = blocks.next().filter(|_| session.may_pull()) {
                self.ask_by(Carrier::Pull, holder, block, session);
            }
        }
        // While those connections open, one range tells whether the queues or our link will limit us.
        let first = self.first_range(self.unasked(), 0, session);
        if !session.may_pull()
            && first != self.missing()
            && self.fetches.is_empty()
            && session.links.has_open_spare(self.holders[0].source)
        {
            self.ask(0, first, session);
        }
    }

    /// Sets the offer aside. Its checked blocks stay.
    pub fn stop(&mut self, session: &mut Session) {
        for index in (0..self.fetches.len()).rev() {
            self.abandon(index, BlockSet::MAX, session);
        }
        (self.started, self.has_lost) = (None, true);
    }

    /// Drops the requests that are outdone, and makes those that are due.
    pub fn advance(&mut self, session: &mut Session) {
        self.drop_outdone(session);
        if self.lacks_hints() && !self.hints.is_empty() {
            self.follow_hints(session);
        }
        if session.is_past(self.survey_ends) {
            self.ask_for_the_rest(session);
            self.gather_pulls(session);
            self.ask_again(session);
        }
    }

    /// What to expect of the whole: the worst that is expected of any block.
    pub fn outlook(&self, session: &Session) -> Outlook {
        if self.fetches.is_empty() {
            let holder = self.best_holder(self.left_bytes(), session, |_| true);
            let (finish, stage) = holder.map_or((NEVER, Stage::Stalled), |it| (it.1, Stage::Asked));
            return Outlook { finish, stage };
        }
        let leading = self.ranked(session).into_iter();
        let leading = leading.filter_map(|(_, outlook, leads)| (leads != 0).then_some(outlook));
        let mut worst = leading.reduce(|a, b| Outlook {
            finish: a.finish.max(b.finish),
            stage: a.stage.max(b.stage),
        });
        if self.is_link_full(session) && self.fetches.iter().any(|fetch| fetch.was_late) {
            // The requests share the link, and each goes faster when another ends.
            let (since, bytes) = self.flow.unwrap_or((session.now, 0));
            let rate = (bytes as f64 / (session.now - since).max(GRACE).as_secs_f64())
                .min(session.inflow.bytes_per_s());
            worst = Some(Outlook {
                finish: session.now + time_at_rate(self.left_bytes(), rate),
                stage: Stage::Slow,
            });
        }
        worst.expect("the first fetch leads")
    }

    /// Whether a request is on time beside others that are late. It may change the outlook soon.
    pub fn has_newcomer(&self, session: &Session) -> bool {
        let late = self
            .fetches
            .iter()
            .filter(|it| it.due(session) <= session.now);
        (1..self.fetches.len()).contains(&late.count())
    }

    /// Whether its bytes have been coming for long enough to tell their rate.
    pub fn is_measured(&self, session: &Session) -> bool {
        self.flow
            .is_none_or(|(since, _)| session.now >= since + 2 * session.patience())
    }

    /// Whether the client's own link is what the rest of this update waits for.
    pub fn is_link_full(&self, session: &Session) -> bool {
        let is_quicker = |it: &Holder| it.proved_bytes_per_s > 2.0 * session.inflow.bytes_per_s();
        session.now < session.inflow.busy_until
            && !self.holders.iter().any(is_quicker)
            && session.inflow.time_for(self.left_bytes()) > session.patience()
    }

    /// Each fetch, the best first, with its outlook and the blocks for which it is the best.
    fn ranked(&self, session: &Session) -> Vec<(usize, Outlook, BlockSet)> {
        let is_link_full = self.is_link_full(session);
        let outlooks = (self.fetches.iter()).map(|fetch| fetch.outlook(is_link_full, session));
        let mut ranked: Vec<_> = outlooks.enumerate().map(|(at, it)| (at, it, 0)).collect();
        ranked.sort_by_key(|(_, outlook, _)| *outlook);
        let mut unled = BlockSet::MAX;
        for (index, _, leads) in &mut ranked {
            *leads = self.fetches[*index].blocks & unled;
            unled &= !*leads;
        }
        ranked
    }

    /// Notes which requests are late, and gives up those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        let is_link_full = self.is_link_full(session);
        for fetch in &mut self.fetches {
            if !session.is_past(fetch.due(session)) {
                continue;
            }
            let mut holders = self.holders.iter_mut();
            if let Some(holder) =
                holders.find(|it| it.source == fetch.source && fetch.received_bytes > 0)
            {
                holder.bytes_per_s = fetch.bytes_per_s(session.patience(), session);
            }
            // Its outlook now worsens by the moment.
            session.is_past(session.now + session.patience() / 4);
            if std::mem::replace(&mut fetch.was_late, true) {
                continue;
            }
            let is_broken_promise = fetch.received_bytes == 0 && session.now > fetch.asked + SLOW;
            for holder in &mut self.holders {
                if holder.source == fetch.source {
                    (holder.lates, holder.proved_bytes_per_s) = (holder.lates + 1, 0.0);
                    // A path may pass a question and its answer, and drop a run of datagrams.
                    if fetch.received_bytes == 0 && !is_link_full {
                        holder.carrier = Carrier::Stream;
                    }
                }
                // The other caches reported their queues when this promise was made, so those reports are
                // outdated too.
                holder.wait.take_if(|_| is_broken_promise);
            }
        }
        // A silent request isn't given up while the others fill our link, since they may be crowding it out.
        let is_lost = |fetch: &&Fetch| session.now >= fetch.lost.max(session.inflow.busy_until);
        if let Some(fetch) = self.fetches.iter().find(is_lost) {
            let offence = Offence::Slow(session.now - fetch.asked);
            self.handle_failure(fetch.link, fetch.source, offence, session);
            self.handle_time(session);
        }
    }

    pub fn drop_outdone(&mut self, session: &mut Session) {
        let ranked = self.ranked(session);
        let outdone = ranked
            .iter()
            .enumerate()
            .map(|(place, (index, outlook, _))| {
                let better = ranked[..place].iter().filter(|it| it.1.outdoes(*outlook));
                let fetch = &self.fetches[*index];
                let taken = better.fold(0, |set, it| set | self.fetches[it.0].blocks);
                // A pull keeps its place in line with its last block, in case the better one fails.
                let waits =
                    fetch.carrier == Carrier::Pull && outlook.stage == Stage::Queued && place < 3;
                let kept = each(fetch.blocks).next_back().filter(|_| waits);
                (*index, taken & !kept.unwrap_or(0))
            });
        let mut outdone: Vec<_> = outdone.collect();
        outdone.sort_unstable();
        for (index, set) in outdone.into_iter().rev() {
            // On a full link, the first window of a late request is probably on its way already.
            let fetch = &self.fetches[index];
            let is_coming =
                fetch.was_late && fetch.received_bytes == 0 && self.is_link_full(session);
            if fetch.blocks & set != 0 && !is_coming {
                self.abandon(index, set, session);
            }
        }
    }

    /// As [`withdraw`](Self::withdraw), and reports a request that was late.
    fn abandon(&mut self, index: usize, set: BlockSet, session: &mut Session) {
        let fetch = &self.fetches[index];
        if fetch.was_late && fetch.blocks & !set == 0 {
            session.record(fetch.source, Offence::Slow(session.now - fetch.asked));
        }
        self.withdraw(index, set, session);
    }

    /// On a slow link, one cache is as quick as several, loses fewer packets, and sends the blocks in
    /// order. So each other pull is left with the block that it is sending, unless it waits in a queue.
    fn gather_pulls(&mut self, session: &mut Session) {
        if !self.is_link_full(session) || !self.is_link_slow(SLOW / 3, session) {
            return;
        }
        let is_about_to_start = |fetch: &Fetch| {
            fetch.received_bytes == 0 && fetch.is_answered && !fetch.is_queued(session)
        };
        let pulls = self.fetches.iter().filter(|it| it.carrier == Carrier::Pull);
        let pulls =
            pulls.filter(|it| it.received_bytes > 0 || it.was_late || is_about_to_start(it));
        let Some(main) = pulls.clone().max_by_key(|it| {
            (
                it.received_bytes / FIRST_WINDOW_BYTES,
                it.blocks.count_ones(),
            )
        }) else {
            return;
        };
        let (main, mut moved) = (main.source, 0);
        let is_surveyed = |it: &Fetch| {
            it.blocks.is_power_of_two()
                && is_about_to_start(it)
                && self.vouchers().all(|voucher| voucher != it.source)
        };
        let others = pulls.filter(|it| it.source != main && (it.was_late || is_surveyed(it)));
        for link in Vec::from_iter(others.map(|it| it.link)) {
            let index = self
                .fetches
                .iter()
                .position(|it| it.link == link)
                .expect("just seen");
            let fetch = &self.fetches[index];
            let set = fetch.blocks & !first_run(fetch.blocks, u32::from(fetch.received_bytes > 0));
            self.withdraw(index, set, session);
            moved |= set;
        }
        let holder = self.holders.iter().position(|it| it.source == main);
        if let Some(holder) = holder.filter(|_| moved & self.unasked() != 0) {
            self.ask_by(Carrier::Pull, holder, moved & self.unasked(), session);
        }
    }

    /// Shares out the blocks that nobody has been asked for, in order, so that a download which is
    /// cut short has a prefix to keep.
    fn ask_for_the_rest(&mut self, session: &mut Session) {
        let mut rest = self.unasked();
        while rest != 0 {
            let (has_stream, stream_bytes) = self.next_stream(session);
            let set = self.first_range(rest, 0, session);
            let may_ask = |holder: &Holder| {
                has_stream || holder.carrier == Carrier::Pull || holder.is_proved()
            };
            let Some((holder, _)) = self.best_holder(self.bytes_of(set), session, may_ask) else {
                break;
            };
            let set = match self.holders[holder].carrier {
                Carrier::Pull => set,
                Carrier::Stream => self.first_range(rest, stream_bytes, session),
            };
            rest &= !set;
            self.ask(holder, set, session);
            // The next range from this cache then needn't wait for a handshake.
            if rest != 0 && self.holders[holder].carrier == Carrier::Stream {
                session.prepare(self.holders[holder].source);
            }
        }
        for time in self
            .holders
            .iter()
            .filter_map(|holder| holder.refused_until)
        {
            session.is_past(time);
        }
    }

    fn unasked(&self) -> BlockSet {
        let asked = (self.fetches.iter()).fold(0, |set, it| set | it.blocks);
        self.missing() & !asked
    }

    /// Whether one more stream may be opened, and how much it should ask for at least.
    fn next_stream(&self, session: &Session) -> (bool, u64) {
        let streams = (self.fetches.iter()).filter(|it| it.carrier == Carrier::Stream);
        // A request that waits in a cache's queue tells nothing of our link. So the others go out now, or
        // they would begin their own waits only when this one's had ended.
        let most = match streams.clone().any(|fetch| fetch.is_queued(session)) {
            true => u64::MAX,
            // As many first windows as the link has been seen to carry in a moment.
            false => session.inflow.bytes_in(4 * GRACE) / FIRST_WINDOW_BYTES,
        };
        // On a slow link a few long streams do better than many short ones.
        let is_slow = most <= STREAMS_AT_FIRST;
        let ninth = self.bytes_of(BlockSet::MAX) / STREAMS_AT_FIRST.pow(2);
        let least_bytes = if is_slow {
            session.inflow.bytes_in(SLOW / 3).max(ninth)
        } else {
            0
        };
        (
            (streams.count() as u64) < most.max(STREAMS_AT_FIRST),
            least_bytes,
        )
    }

    /// The first range of `set`. A delta goes whole, as its holders are few.
    fn first_range(&self, set: BlockSet, least_bytes: u64, session: &Session) -> BlockSet {
        let Some((Subject::Snapshot { .. }, blocks)) = &self.blocks else {
            return first_run(set, BlockSet::BITS);
        };
        let bytes = (blocks.length() / RANGES).max(session.job.policy.range_bytes.into());
        let count = bytes.max(least_bytes).div_ceil(blocks.block_bytes());
        first_run(set, count.min(BlockSet::BITS.into()) as u32)
    }

    /// Asks a second holder for the blocks of each request that it would beat.
    fn ask_again(&mut self, session: &mut Session) {
        let is_link_full = self.is_link_full(session);
        if is_link_full {
            self.try_others(session);
        }
        for (index, outlook, set) in self.ranked(session).into_iter().rev() {
            if set == 0 || outlook.stage == Stage::Flowing || is_link_full && outlook.is_late() {
                continue;
            }
            let Fetch {
                source,
                has_delivered,
                ..
            } = self.fetches[index];
            let may_ask = |holder: &Holder| {
                let mut fetches = self.fetches.iter().filter(|it| it.source == holder.source);
                // One request at a time finds out a queue that isn't known.
                (holder.source != source || outlook.is_late())
                    && fetches
                        .clone()
                        .all(|it| it.blocks & set == 0 || it.was_late)
                    && (holder.wait.is_some() || fetches.all(|fetch| fetch.is_answered))
            };
            let margin = MARGIN + (outlook.finish - session.now) / 10;
            let beats = |needs_credit: bool, session: &Session| {
                let may_ask =
                    |it: &Holder| may_ask(it) && (it.has_credit(session) || !needs_credit);
                let (holder, finish) = self.best_holder(self.bytes_of(set), session, may_ask)?;
                (finish + margin < outlook.finish).then_some(holder)
            };
            let Some(best) = beats(false, session) else {
                continue;
            };
            let is_second_try =
                !has_delivered && (self.holders[best].has_failed() || self.rests_on_failures());
            let is_paid = self.holders[best].has_credit(session) || session.pay(is_second_try);
            if let Some(holder) = if is_paid {
                Some(best)
            } else {
                beats(true, session)
            } {
                self.ask(holder, set, session);
            }
        }
    }

    /// If bytes come slowly but steadily, either our own link is full or the caches are trickling
    /// them. To tell which, we fetch one block from each source that none of them recommended.
    fn try_others(&mut self, session: &mut Session) {
        let outlook = self.outlook(session);
        let is_tried =
            |it: &Fetch| !it.was_late && self.vouchers().any(|voucher| voucher == it.source);
        if !self.is_measured(session)
            || self.fetches.iter().any(is_tried)
            || !outlook.is_late()
            || outlook.finish <= session.now + SLOW
        {
            return;
        }
        let is_untried =
            |holder: &Holder| holder.vouches && !holder.was_asked && !holder.has_failed();
        // It is a block that nobody is about to send, but early enough to count towards a prefix.
        let waiting = self.fetches.iter().filter(|it| it.carrier == Carrier::Pull);
        let waiting = waiting.fold(self.unasked(), |set, it| {
            set | it.blocks & !first_run(it.blocks, 5)
        });
        let block = each(waiting).next().or(each(self.missing()).next_back());
        if let (Some(holder), Some(block)) = (self.holders.iter().position(is_untried), block) {
            for index in (0..self.fetches.len()).rev().filter(|_| waiting != 0) {
                self.withdraw(index, block, session);
            }
            self.ask(holder, block, session);
        }
    }

    /// The holder that should finish this many more bytes soonest, and when.
    pub fn best_holder(
        &self,
        bytes: u64,
        session: &Session,
        may_ask: impl Fn(&Holder) -> bool,
    ) -> Option<(usize, Duration)> {
        let holders = self.holders.iter().enumerate();
        let holders = holders.filter(|(_, it)| self.is_free(it, session) && may_ask(it));
        let finishes = holders.map(|(index, it)| (index, self.finish_at(it, bytes, session)));
        finishes.min_by_key(|(_, finish)| *finish)
    }

    /// A holder gets no more requests while one is overdue, unless that has brought a block and a new
    /// stream may do better. After a refusal it gets one at a time.
    fn is_free(&self, holder: &Holder, session: &Session) -> bool {
        let is_held_up = |fetch: &Fetch| {
            let is_overdue =
                fetch.was_late && (!fetch.has_delivered || fetch.carrier == Carrier::Pull);
            is_overdue && fetch.carrier == holder.carrier
                || holder.refused_until.is_some() && !fetch.is_answered
        };
        holder.refused_until.is_none_or(|time| time <= session.now)
            && !(self.fetches.iter()).any(|it| it.source == holder.source && is_held_up(it))
    }

    fn longest_wait(&self) -> Duration {
        let waits = self.holders.iter().filter_map(|holder| holder.wait);
        waits.max().unwrap_or_default()
    }

    /// Whether the rest would take the link longer than `limit`. Where every cache has a queue, a
    /// thin flow may be their doing, and says nothing of the link.
    fn is_link_slow(&self, limit: Duration, session: &Session) -> bool {
        let waits = self.holders.iter().filter_map(|holder| holder.wait);
        session.inflow.time_for(self.left_bytes()) > limit && waits.min() < Some(GRACE)
    }

    fn finish_at(&self, holder: &Holder, bytes: u64, session: &Session) -> Duration {
        let is_connected = match holder.carrier {
            Carrier::Pull => holder.link.is_some(),
            Carrier::Stream => session.links.has_open_spare(holder.source),
        };
        // A source of outlines serves many cold clients. Any other that hasn't told its queue is
        // taken to have none, so that it gets a try.
        let untold = match (holder.is_silent, holder.vouches) {
            // One that hasn't even answered is more likely to be the fullest.
            (true, _) => self.longest_wait(),
            (false, true) => 2 * MARGIN,
            (false, false) => Duration::ZERO,
        };
        let fetches = self.fetches.iter().filter(|it| it.source == holder.source);
        // More of a pull needs no new place in the cache's line.
        let place = fetches.clone().find(|it| {
            it.carrier == Carrier::Pull && holder.carrier == Carrier::Pull && it.is_answered
        });
        let asked = session.now + session.round_trip() * (2 - u32::from(is_connected));
        let start = place.map_or(asked + holder.wait.unwrap_or(untold), |it| {
            it.start.max(asked)
        });
        let backlog = fetches.map(|it| it.length.saturating_sub(it.received_bytes));
        // On a slow link one cache is as quick as several, and sends the blocks in order.
        let is_spread = holder.carrier == Carrier::Stream || !self.is_link_slow(SLOW / 3, session);
        // Whoever gave a hint may have chosen caches that are all alike.
        let late_hints = self.holders.iter().filter(|it| !it.vouches && it.lates > 0);
        let kin = if holder.vouches || holder.is_proved() {
            0
        } else {
            late_hints.count() as u32 / 2
        };
        let doubts =
            kin + holder.lates + 3 * u32::from(holder.is_silent || holder.refused_until.is_some());
        // The authorities' links are thin, and the round needs them.
        let is_spared = session.roster[holder.source].is_authority()
            && !holder.is_proved()
            && self.holders.iter().any(|it| !it.vouches);
        start
            + VERY_SLOW * u32::from(is_spared)
            + Carrier::Pull.time_for(backlog.filter(|_| is_spread).sum(), session)
            + holder
                .carrier
                .time_for(bytes, session)
                .max(time_at_rate(bytes, holder.bytes_per_s).min(VERY_SLOW))
            + session.patience() * doubts
    }

    /// A stream is asked for the first run of these blocks, and a pull for all of them.
    fn ask(&mut self, holder: usize, set: BlockSet, session: &mut Session) {
        self.ask_by(self.holders[holder].carrier, holder, set, session);
    }

    fn ask_by(
        &mut self,
        carrier: Carrier,
        holder: usize,
        mut set: BlockSet,
        session: &mut Session,
    ) {
        session.report.hedges += u32::from(set & self.unasked() == 0);
        let (mut offset, mut length) = (0, self.bytes_of(set));
        let holder = &mut self.holders[holder];
        let source = holder.source;
        holder.was_asked = true;
        let is_unproved = carrier == Carrier::Pull && holder.link.is_none();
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
                length = 0;
                for range in blocks.left_for(source, set) {
                    length += range.end - range.start;
                    holder.link = Some(session.pull(holder.link, source, *subject, range));
                }
                // A link has one fetch, which grows.
                let mut fetches = self.fetches.iter_mut();
                if let Some(fetch) = fetches.find(|fetch| Some(fetch.link) == holder.link) {
                    (fetch.blocks, fetch.length) = (fetch.blocks | set, fetch.length + length);
                    return;
                }
                session.report.requests += 1;
                holder.link.expect("some block is asked for")
            }
        };
        let mut fetch = Fetch::new((link, source, carrier), set, length, session);
        fetch.offset = offset;
        fetch.early_bytes = if is_unproved { FIRST_BYTES.into() } else { 0 };
        fetch.is_new_link = is_unproved;
        fetch.promises = 1 + u32::from(is_unproved);
        if carrier == Carrier::Pull && holder.is_proved() {
            fetch.is_answered = true;
        }
        fetch.expect_wait(holder.wait.unwrap_or_default());
        session.is_past(fetch.due(session));
        self.fetches.push(fetch);
    }
}
