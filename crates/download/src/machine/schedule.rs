//! Which holder of an update is asked for which blocks, and when a second one is.
//!
//! A block that nobody has been asked for goes to the holder that should finish it soonest. It is
//! asked for again when another holder would beat that request by a margin, and the budget pays.

use std::time::Duration;

use lanternway_net::pull::FIRST_BYTES;

use super::blocks::{BlockSet, first_run};
use super::fetch::{Carrier, Fetch, NEVER, Outlook, Stage, time_at_rate};
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::{Action, Request, Subject};
use super::offer::{Holder, Offer, Survey};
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
        let Some((subject, blocks)) = &self.blocks else {
            return;
        };
        if hinted.is_empty() || !session.job.policy.spare_connections {
            return;
        }
        self.survey = Survey {
            until: session.now + session.patience(),
            ..Survey::default()
        };
        for source in self.vouchers().collect::<Vec<_>>() {
            if session.may_pull() {
                session.probe(source);
            }
        }
        // We learn each hinted cache's queue by asking it for a few of the snapshot's datagrams. Each is
        // asked for different ones, so none is wasted.
        let Some(mut rest) = blocks.ranges(blocks.missing).next() else {
            return;
        };
        for holder in (self.holders.iter_mut()).filter(|it| hinted.contains(&it.source)) {
            holder.is_silent = true;
            if !session.links.datagram_answered || rest.is_empty() {
                session.prepare(holder.source);
            }
            if session.may_pull() && !rest.is_empty() {
                let range = rest.start..rest.end.min(rest.start + u64::from(FIRST_BYTES));
                rest.start = range.end;
                if range.end == rest.end || range.end.is_multiple_of(blocks.block_bytes()) {
                    self.survey.blocks |= blocks.block_at(range.start);
                }
                let link = session.pull(None, holder.source, *subject, range.clone());
                holder.link = Some(link);
                self.survey.pulls.push((link, range));
            }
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
        if session.is_past(self.survey.until) {
            self.gather_pulls(session);
            self.ask_for_the_rest(session);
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
        session.now < session.inflow.busy_until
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
                holder.bytes_per_s = fetch.bytes_per_s(session);
            }
            // Its outlook now worsens by the moment.
            session.is_past(session.now + session.patience() / 4);
            if std::mem::replace(&mut fetch.was_late, true) {
                continue;
            }
            let is_broken_promise = fetch.received_bytes == 0 && session.now > fetch.asked + SLOW;
            for holder in &mut self.holders {
                if holder.source == fetch.source {
                    (holder.lates, holder.has_overtaken) = (holder.lates + 1, false);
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
                (
                    *index,
                    better.fold(0, |set, it| set | self.fetches[it.0].blocks),
                )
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

    /// A policer lets a first burst pass, so its link is taken for fast, and the blocks are spread. Once
    /// it proves slow, each cache but one is left with the block that it is sending.
    fn gather_pulls(&mut self, session: &mut Session) {
        if self.is_gathered
            || !self.is_link_full(session)
            || !self.is_measured(session)
            || !self.is_link_slow(SLOW, session)
        {
            return;
        }
        self.is_gathered = true;
        for index in (0..self.fetches.len()).rev() {
            let Fetch {
                blocks,
                carrier,
                received_bytes,
                ..
            } = self.fetches[index];
            if carrier == Carrier::Pull && self.fetches.len() > 1 {
                let kept = first_run(blocks, u32::from(received_bytes > 0));
                self.withdraw(index, !kept, session);
            }
        }
    }

    /// Shares out the blocks that nobody has been asked for, in order, so that a download which is
    /// cut short has a prefix to keep.
    fn ask_for_the_rest(&mut self, session: &mut Session) {
        let surveyed_bytes = HINTS_FOLLOWED as u64 * u64::from(FIRST_BYTES);
        let grace = 2 * GRACE + session.inflow.time_for(surveyed_bytes).min(SLOW);
        if self.survey.blocks & self.missing() != 0
            && session.is_past(self.survey.answered.map_or(Duration::ZERO, |at| at + grace))
        {
            self.survey.blocks = 0;
        }
        if self.survey.blocks == 0 {
            // A busy cache holds these datagrams in its queue, and would send them long after.
            for (id, range) in std::mem::take(&mut self.survey.pulls) {
                let block = self
                    .blocks
                    .as_ref()
                    .map_or(0, |it| it.1.block_at(range.start));
                if !(self.fetches.iter()).any(|it| it.link == id && it.blocks & block != 0) {
                    session.links.push(Action::Withdraw { id, range });
                }
            }
        }
        let mut rest = self.unasked();
        while rest != 0 {
            let (has_stream, stream_bytes) = self.next_stream(session);
            let set = self.first_range(rest, 0, session);
            let may_ask = |holder: &Holder| {
                has_stream || holder.carrier == Carrier::Pull || holder.has_overtaken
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
        let asked = (self.fetches.iter()).fold(self.survey.blocks, |set, it| set | it.blocks);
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
        let is_slow = is_link_full
            && self.is_measured(session)
            && self.outlook(session).finish > session.now + SLOW;
        for (index, outlook, mut set) in self.ranked(session).into_iter().rev() {
            // If bytes come slowly but steadily, either our own link is full or the caches are trickling them
            // in collusion. To tell which, we fetch one block from a source that none of them recommended.
            let is_trial = is_link_full && outlook.is_late();
            if set == 0 || outlook.stage == Stage::Flowing || is_trial && !is_slow {
                continue;
            }
            if is_trial && !self.holders.iter().any(|holder| holder.has_overtaken) {
                if !session.is_past(self.next_trial) {
                    continue;
                }
                // A block that nobody has been asked for wastes nothing.
                let unasked = self.unasked();
                set = 1 << if unasked == 0 { set } else { unasked }.ilog2();
            }
            let Fetch {
                source,
                has_delivered,
                ..
            } = self.fetches[index];
            let may_ask = |holder: &Holder| {
                let mut fetches = self.fetches.iter().filter(|it| it.source == holder.source);
                match is_trial {
                    true => holder.has_overtaken || holder.has_credit() && fetches.next().is_none(),
                    false if holder.source == source && !outlook.is_late() => false,
                    // One request at a time finds out a queue that isn't known.
                    false => holder.wait.is_some() || fetches.all(|fetch| fetch.is_answered),
                }
            };
            let beats = |needs_credit: bool, session: &Session| {
                let may_ask = |it: &Holder| may_ask(it) && (it.has_credit() || !needs_credit);
                let (holder, finish) = self.best_holder(self.bytes_of(set), session, may_ask)?;
                (finish + MARGIN < outlook.finish).then_some(holder)
            };
            let Some(best) = beats(false, session) else {
                continue;
            };
            let is_second_try =
                !has_delivered && (self.holders[best].has_failed() || self.rests_on_failures());
            let is_paid = self.holders[best].has_credit() || session.pay(is_second_try);
            if let Some(holder) = if is_paid {
                Some(best)
            } else {
                beats(true, session)
            } {
                session.report.hedges += 1;
                let cost = session.inflow.time_for(FIRST_WINDOW_BYTES);
                self.next_trial = session.now + cost;
                self.ask(holder, set, session);
            }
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
        let backlog = fetches.map(|it| it.length.saturating_sub(it.received_bytes));
        // On a slow link one cache is as quick as several, and sends the blocks in order.
        let is_spread = holder.carrier == Carrier::Stream || !self.is_link_slow(SLOW / 3, session);
        // Whoever gave a hint may have chosen caches that are all alike.
        let late_hints = self.holders.iter().filter(|it| !it.vouches && it.lates > 0);
        let kin = if holder.vouches || holder.has_overtaken {
            0
        } else {
            late_hints.count() as u32 / 2
        };
        let doubts =
            kin + holder.lates + 3 * u32::from(holder.is_silent || holder.refused_until.is_some());
        session.now
            + session.round_trip() * (2 - u32::from(is_connected))
            + holder.wait.unwrap_or(untold)
            + Carrier::Pull.time_for(backlog.filter(|_| is_spread).sum(), session)
            + holder
                .carrier
                .time_for(bytes, session)
                .max(time_at_rate(bytes, holder.bytes_per_s).min(VERY_SLOW))
            + session.patience() * doubts
    }

    /// A stream is asked for the first run of these blocks, and a pull for all of them.
    fn ask(&mut self, holder: usize, mut set: BlockSet, session: &mut Session) {
        let (mut offset, mut length) = (0, self.bytes_of(set));
        let holder = &mut self.holders[holder];
        let (source, carrier) = (holder.source, holder.carrier);
        let is_unproved = carrier == Carrier::Pull && holder.link.is_none();
        let link = match (&self.blocks, carrier) {
            (None, _) if holder.ignores_ranges => session.ask(source, Request::Plain(0)),
            (None, _) => session.ask(source, session.update_request(source)),
            (Some((subject, blocks)), Carrier::Stream) => {
                set = first_run(set, BlockSet::BITS);
                let range = blocks.ranges(set).next().expect("some block is asked for");
                (offset, length) = (range.start, range.end - range.start);
                session.ask(source, session.range_request(source, *subject, range))
            }
            (Some((subject, blocks)), Carrier::Pull) => {
                for mut range in blocks.ranges(set) {
                    let given_bytes = blocks.given_bytes(source, range.start);
                    (range.start, length) = (range.start + given_bytes, length - given_bytes);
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
        fetch.expect_wait(holder.wait.unwrap_or_default());
        session.is_past(fetch.due(session));
        self.fetches.push(fetch);
    }
}
