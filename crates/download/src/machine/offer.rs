//! One update that sources have described: who holds it, and what their replies come to.
//!
//! Only a source that described this very update, or that one of those hinted at, is asked for it.
//! So no cache is shown a length or a block's place that an unrelated cache chose.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::datagram;
use lanternway_net::seal::Hint;
use lanternway_net::wire::{MAX_PROMISE, MAX_UPDATE_BYTES};

use super::blocks::{BlockSet, Blocks, Mismatch};
use super::fetch::{Carrier, Fetch};
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::{Action, Answer, Event, Head, LinkId, Subject};
use super::roster::{SourceId, SourceState};
use super::session::{Delivery, Session, check_length};
use crate::{Offence, Way};

/// Deltas differ a little in length, by their signatures. So an offer's length, which is the first
/// source's word, may be this far from what another source described.
pub(super) const LEEWAY_BYTES: u64 = 1024;

pub(super) struct Offer {
    pub period: Option<Period>,
    pub length: Option<u64>,
    /// Without an outline, the update counts as one block that only the receiver can check.
    pub blocks: Option<(Subject, Blocks)>,
    /// The sources that gave the outline, with the signatures that each would end it with.
    pub tails: Vec<(SourceId, Way, Bytes)>,
    /// Their hints, which aren't followed until the offer is taken up.
    pub hints: Vec<(Hint, SourceId)>,
    pub holders: Vec<Holder>,
    pub fetches: Vec<Fetch>,
    /// Who sent blocks that the outline doesn't match. They are liars only if the outline is true.
    pub suspects: Vec<SourceId>,
    /// Since when it is being fetched, if it is.
    pub started: Option<Duration>,
    /// Whether it has been set aside, and no source has described it since.
    pub has_lost: bool,
    /// When a block was last checked.
    pub progressed: Duration,
    /// When the first bytes came since it was taken up, and how many have.
    pub flow: Option<(Duration, u64)>,
    /// Until then the hinted caches are telling their queues, and no more blocks are asked for.
    pub survey_ends: Duration,
    /// An update without blocks that has come whole.
    whole: Option<Delivery>,
}

pub(super) struct Holder {
    pub source: SourceId,
    /// Whether it described the update itself.
    pub vouches: bool,
    /// Whether it is asked for the whole snapshot, because it ignores ranges.
    pub ignores_ranges: bool,
    pub carrier: Carrier,
    /// The link that pulls from it, if one is open.
    pub link: Option<LinkId>,
    /// Its last word on its queue.
    pub wait: Option<Duration>,
    /// Whether it was surveyed, and hasn't answered.
    pub is_silent: bool,
    pub was_asked: bool,
    pub lates: u32,
    /// The rate at which it brought a block in time, unless it has been late since.
    pub proved_bytes_per_s: f64,
    /// Its rate when it was last late. Until then there is no limit.
    pub bytes_per_s: f64,
    /// If it refused its last request, when it may be asked again.
    pub refused_until: Option<Duration>,
}

impl Holder {
    /// Whether a request to it is free: it is the first to a source that described the update, or
    /// more of a pull that hasn't failed, or the holder has brought a block in time.
    pub fn has_credit(&self, session: &Session) -> bool {
        let is_paid = self.vouches && !self.was_asked
            || self.link.is_some()
            || session.links.has_open_spare(self.source);
        self.is_proved() || is_paid && !self.has_failed()
    }

    pub fn is_proved(&self) -> bool {
        self.proved_bytes_per_s > 0.0
    }

    pub fn has_failed(&self) -> bool {
        self.lates > 0 || self.refused_until.is_some()
    }
}

impl Offer {
    pub fn new(head: &Head, blocks: Option<(Subject, Blocks)>) -> Self {
        Self {
            period: head.period,
            length: head.length,
            blocks,
            tails: Vec::new(),
            hints: Vec::new(),
            holders: Vec::new(),
            fetches: Vec::new(),
            suspects: Vec::new(),
            started: None,
            has_lost: false,
            progressed: Duration::ZERO,
            flow: None,
            survey_ends: Duration::ZERO,
            whole: None,
        }
    }

    pub fn add_holder(&mut self, source: SourceId) -> &mut Holder {
        let place = self.holders.iter().position(|it| it.source == source);
        let place = place.unwrap_or_else(|| {
            self.holders.push(Holder {
                source,
                vouches: false,
                ignores_ranges: false,
                carrier: Carrier::Stream,
                link: None,
                wait: None,
                is_silent: false,
                was_asked: false,
                lates: 0,
                proved_bytes_per_s: 0.0,
                bytes_per_s: f64::INFINITY,
                refused_until: None,
            });
            self.holders.len() - 1
        });
        &mut self.holders[place]
    }

    pub fn holder(&mut self, source: SourceId) -> Option<&mut Holder> {
        self.holders.iter_mut().find(|it| it.source == source)
    }

    pub fn vouchers(&self) -> impl Iterator<Item = SourceId> {
        (self.holders.iter().filter(|it| it.vouches)).map(|it| it.source)
    }

    pub fn missing(&self) -> BlockSet {
        self.blocks.as_ref().map_or(1, |(_, blocks)| blocks.missing)
    }

    pub fn bytes_of(&self, set: BlockSet) -> u64 {
        match &self.blocks {
            Some((_, blocks)) => blocks.bytes_of(set),
            None => self.length.unwrap_or(MAX_UPDATE_BYTES as u64),
        }
    }

    /// How many bytes are still to come.
    pub fn left_bytes(&self) -> u64 {
        let begun = self.fetches.iter().map(|fetch| fetch.whole.len() as u64);
        (self.bytes_of(self.missing())).saturating_sub(begun.max().unwrap_or(0))
    }

    /// Whether asking its holders could still give an update.
    pub fn is_alive(&self) -> bool {
        !self.holders.is_empty() && self.missing() != 0
    }

    /// Whether all that is under way is a second try at holders that have refused or been late, or
    /// more holders have been late than others are being asked.
    pub fn rests_on_failures(&self) -> bool {
        let is_asked = |it: &&Holder| {
            self.fetches.is_empty() || self.fetches.iter().any(|fetch| fetch.source == it.source)
        };
        let sound = self
            .holders
            .iter()
            .filter(is_asked)
            .filter(|it| !it.has_failed());
        let late = self.holders.iter().filter(|it| it.lates > 0);
        sound.count() < late.count().max(1)
    }

    pub fn owns(&self, id: LinkId) -> bool {
        self.fetches.iter().any(|fetch| fetch.link == id)
            || self.holders.iter().any(|holder| holder.link == Some(id))
    }

    /// The update, once all of it has come. If it is refused, another source's tail may follow.
    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let Some((_, blocks)) = &self.blocks else {
            return self.whole.take();
        };
        let (source, way, tail) = self.tails.pop_if(|_| blocks.missing == 0)?;
        let arrivals = blocks.parts().map(|(part, at)| (at, part.len() as u64));
        Some(Delivery {
            source,
            way,
            parts: blocks.parts().map(|(part, _)| part).chain([tail]).collect(),
            arrivals: arrivals.collect(),
            suspects: self.suspects.clone(),
        })
    }

    /// A probe or a pull was answered, or a connection opened.
    pub fn handle_sign_of_life(&mut self, source: SourceId, event: &Event, session: &Session) {
        let now = session.now;
        let is_awaited = (self.fetches.iter()).any(|it| it.source == source && !it.is_answered);
        let Some(holder) = self.holder(source) else {
            return;
        };
        // After its first word, a cache tells what is left of this client's own wait.
        if let Event::Queue(wait) = event
            && (is_awaited || holder.wait.is_none())
        {
            holder.wait = Some(*wait);
        }
        // The survey is of the hinted caches, and the source of the outline was heard before.
        if std::mem::take(&mut holder.is_silent) {
            self.survey_ends = self.survey_ends.min(now + GRACE);
        }
    }

    /// Returns the head of a whole snapshot that came in place of a range. Its link stays open.
    pub fn handle_event(
        &mut self,
        (id, source): (LinkId, SourceId),
        event: Event,
        session: &mut Session,
    ) -> Option<Head> {
        let stream = |fetch: &Fetch| fetch.link == id && fetch.carrier == Carrier::Stream;
        let handled = match (self.fetches.iter().position(stream), event) {
            (None, event) => self.handle_pull_event(id, source, event, session),
            (Some(index), Event::Answer(Answer::Body(head)))
                if self.blocks.is_some()
                    && self.vouchers().any(|it| it == source)
                    && check_length(&head).is_ok() =>
            {
                self.fetches.remove(index);
                self.dismiss(source, session);
                return Some(head);
            }
            (Some(index), event) => self.handle_stream_event(index, event, session),
        };
        if let Err(offence) = handled {
            self.handle_failure(id, source, offence, session);
        }
        None
    }

    /// A holder is given up for a failure, unless it had made progress or another way remains.
    pub fn handle_failure(
        &mut self,
        id: LinkId,
        source: SourceId,
        offence: Offence,
        session: &mut Session,
    ) {
        let has_delivered = (self.fetches.iter()).any(|it| it.link == id && it.has_delivered);
        self.close_fetches(session, |fetch| fetch.link == id);
        if let Some(holder) = self.holder(source).filter(|it| it.link == Some(id)) {
            (holder.carrier, holder.link) = (Carrier::Stream, None);
            session.links.close(id);
        } else if has_delivered {
            session.record(source, offence);
        } else {
            self.blame(source, offence, session);
        }
    }

    /// Dismisses `source` for a fault.
    pub fn blame(&mut self, source: SourceId, offence: Offence, session: &mut Session) {
        // A liar can hint at any server and have it fail at an update that doesn't exist. That must
        // not cost a guard or a witness its turn.
        let server = &session.roster[source].server.endpoint;
        match self.vouchers().any(|it| it == source) || !session.roster.is_own_choice(server) {
            true => session.blame(source, offence),
            false => session.record(source, offence),
        }
        self.dismiss(source, session);
    }

    /// Asks `source` for no more of this update.
    pub fn dismiss(&mut self, source: SourceId, session: &mut Session) {
        self.close_fetches(session, |fetch| fetch.source == source);
        for holder in self.holders.extract_if(.., |it| it.source == source) {
            holder.link.inspect(|link| session.links.close(*link));
        }
    }

    pub fn close_fetches(&mut self, session: &mut Session, unwanted: impl Fn(&Fetch) -> bool) {
        for index in (0..self.fetches.len()).rev() {
            if unwanted(&self.fetches[index]) {
                self.withdraw(index, BlockSet::MAX, session);
            }
        }
    }

    /// Takes these blocks back from a fetch, and closes it if it is left with none that is missing.
    /// A stream can't skip any, so it goes on as it was.
    pub fn withdraw(&mut self, index: usize, set: BlockSet, session: &mut Session) {
        let source = self.fetches[index].source;
        let others = self
            .fetches
            .iter()
            .enumerate()
            .filter(|(at, it)| *at != index && it.source == source);
        let in_use = others.fold(0, |set, (_, other)| set | other.blocks);
        let (missing, fetch) = (self.missing(), &mut self.fetches[index]);
        let (id, is_done) = (fetch.link, fetch.blocks & missing & !set == 0);
        let set = if is_done {
            fetch.blocks
        } else {
            fetch.blocks & set
        };
        if let Some((_, blocks)) = &mut self.blocks
            && (is_done || fetch.carrier == Carrier::Pull)
        {
            blocks.forget_drafts(source, set & !in_use);
            fetch.blocks &= !set;
            fetch.length = fetch.received_bytes + blocks.bytes_of(fetch.blocks & missing);
            for range in blocks
                .ranges(set)
                .filter(|_| fetch.carrier == Carrier::Pull)
            {
                session.links.push(Action::Withdraw { id, range });
            }
        }
        if is_done && self.fetches.remove(index).carrier == Carrier::Stream {
            session.links.close(id);
        }
    }

    /// Leaves a full cache alone for a time that grows with the time waited, or gives it up.
    pub fn handle_refusal(&mut self, source: SourceId, session: &mut Session) {
        if session.now > 2 * MAX_PROMISE {
            return self.blame(source, Offence::Busy, session);
        }
        // Every client whose guards are full comes to the same few witnesses, and at the guards'
        // pace refusals alone would fill their links.
        let is_guard = |source: SourceId| session.roster[source].is_guard;
        let is_spared = !is_guard(source) && self.vouchers().any(is_guard);
        let pause = (session.patience() + session.now / 3) * if is_spared { 8 } else { 1 };
        if let Some(holder) = self.holder(source) {
            holder.refused_until = Some(session.now + session.jitter(pause));
        }
    }

    fn handle_pull_event(
        &mut self,
        id: LinkId,
        source: SourceId,
        event: Event,
        session: &mut Session,
    ) -> Result<(), Offence> {
        match event {
            Event::Queue(wait) if wait < datagram::NEVER => {
                let holder = self.add_holder(source);
                holder.refused_until = None;
                if holder.lates == 0 {
                    holder.carrier = Carrier::Pull;
                }
                let fetches = self.fetches.iter_mut().filter(|fetch| fetch.link == id);
                fetches.for_each(|fetch| fetch.handle_promise(wait, session));
            }
            Event::Queue(_) | Event::Answer(Answer::Busy(_)) => {
                self.add_holder(source).carrier = Carrier::Pull;
                self.close_fetches(session, |fetch| fetch.link == id);
                session.record(source, Offence::Busy);
                self.handle_refusal(source, session);
            }
            // A stream says why, and which period the source has now.
            Event::Answer(_) if self.vouchers().any(|it| it == source) => {
                return Err(Offence::WrongRange);
            }
            Event::Answer(_) => self.handle_lack(source, None, session),
            Event::StreamsOnly => {
                // Such a server takes the pull for a probe.
                session.report.requests -= u32::from(self.fetches.iter().any(|it| it.link == id));
                self.add_holder(source).was_asked = false;
                session.prepare(source);
                return Err(Offence::WrongRange);
            }
            Event::Chunk { offset, bytes } => {
                self.handle_chunk(id, source, offset, &bytes, session)
            }
            Event::Failed(offence) => return Err(offence),
            _ => return Err(Offence::WrongRange),
        }
        Ok(())
    }

    fn handle_chunk(
        &mut self,
        id: LinkId,
        source: SourceId,
        offset: u64,
        bytes: &[u8],
        session: &mut Session,
    ) {
        let index = self.fetches.iter().position(|it| it.link == id);
        if let Some(index) = index {
            self.fetches[index].handle_bytes(bytes.len() as u64, session);
        }
        self.add_bytes(source, index, offset, bytes, session);
    }

    fn handle_stream_event(
        &mut self,
        index: usize,
        event: Event,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let fetch = &mut self.fetches[index];
        let source = fetch.source;
        match event {
            Event::Connected => fetch.expect_answer(session),
            Event::Answer(answer) => self.handle_answer(index, answer, session)?,
            Event::Bytes { .. } if !fetch.is_answered => return Err(Offence::WrongRange),
            Event::Bytes { body, wire_bytes } => {
                fetch.handle_bytes(wire_bytes as u64, session);
                let offset = fetch.offset;
                fetch.offset += body.len() as u64;
                if self.blocks.is_some() {
                    self.add_bytes(source, Some(index), offset, &body, session);
                } else if fetch.offset > fetch.length {
                    return Err(self
                        .length
                        .map_or(Offence::Outsized, |_| Offence::WrongRange));
                } else {
                    fetch.whole.extend_from_slice(&body);
                }
            }
            // A fetch of blocks is closed with its last block, so this one was cut short.
            Event::End if self.blocks.is_some() => return Err(Offence::WrongRange),
            Event::End if self.length.is_some() && fetch.offset < fetch.length => {
                return Err(Offence::WrongRange);
            }
            Event::End => {
                self.whole = Some(Delivery {
                    source,
                    way: session.way_of(fetch.link),
                    arrivals: vec![(session.now, fetch.offset)],
                    parts: vec![std::mem::take(&mut fetch.whole).into()],
                    suspects: Vec::new(),
                });
                self.dismiss(source, session);
            }
            Event::Failed(offence) => return Err(offence),
            _ => {}
        }
        Ok(())
    }

    fn handle_answer(
        &mut self,
        index: usize,
        answer: Answer,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let Fetch { link, source, .. } = self.fetches[index];
        let (head, sent) = match answer {
            Answer::Busy(_) => {
                self.close_fetches(session, |fetch| fetch.link == link);
                session.record(source, Offence::Busy);
                self.handle_refusal(source, session);
                return Ok(());
            }
            Answer::Unchanged(newest) => {
                self.handle_lack(source, newest, session);
                return Ok(());
            }
            Answer::Body(head) => (head, None),
            Answer::Range(head, sent) => (head, Some(sent)),
            _ => return Err(Offence::WrongRange),
        };
        check_length(&head)?;
        let is_other =
            head.period < self.period || self.blocks.is_some() && head.period > self.period;
        if head.period.is_some() && is_other {
            self.handle_lack(source, head.period, session);
            return Ok(());
        }
        self.begin_body(index, &head, sent, session)
    }

    /// Takes the head of a stream's body, if it is what was asked for.
    pub fn begin_body(
        &mut self,
        index: usize,
        head: &Head,
        sent: Option<Range<u64>>,
        session: &Session,
    ) -> Result<(), Offence> {
        let fetch = &mut self.fetches[index];
        let most_bytes = session.limit.wire_bytes() as u64;
        fetch.length = match (&self.blocks, sent, self.length) {
            (Some(_), Some(sent), _) if sent == (fetch.offset..fetch.offset + fetch.length) => {
                fetch.length
            }
            (None, None, None) => head.length.unwrap_or(most_bytes).min(most_bytes),
            // A newer delta may have come out since this one was described.
            (None, None, Some(told)) => (head.length)
                .filter(|length| *length <= most_bytes.min(2 * (told + LEEWAY_BYTES)))
                .ok_or(Offence::WrongRange)?,
            _ => return Err(Offence::WrongRange),
        };
        fetch.handle_promise(head.wait, session);
        let source = fetch.source;
        let holder = self.add_holder(source);
        (holder.wait, holder.refused_until) = (Some(head.wait), None);
        Ok(())
    }

    /// A snapshot's blocks are asked for in plain text, so this may be forged, and is no evidence of
    /// absence. If a period has begun since the outline was given, its source is asked for a new one.
    fn handle_lack(&mut self, source: SourceId, newest: Option<Period>, session: &mut Session) {
        let is_behind = newest.is_some() && newest < self.period;
        if !is_behind && self.vouchers().any(|it| it == source) {
            session.roster[source].state = SourceState::Busy;
        } else if is_behind || newest.is_none() {
            session.record(source, Offence::Stale { newest });
        }
        self.dismiss(source, session);
    }

    fn add_bytes(
        &mut self,
        sender: SourceId,
        fetch: Option<usize>,
        offset: u64,
        bytes: &[u8],
        session: &mut Session,
    ) {
        let Some((_, blocks)) = &mut self.blocks else {
            return;
        };
        let ended = match blocks.add(sender, offset, bytes, session.now) {
            Ok(0) => return,
            Ok(ended) => ended,
            Err(Mismatch) => {
                self.suspects.push(sender);
                return self.dismiss(sender, session);
            }
        };
        let missing = blocks.missing;
        self.progressed = session.now;
        if let Some(fetch) = fetch.map(|index| &mut self.fetches[index]) {
            fetch.blocks &= !ended;
            let holder = self.holders.iter_mut().find(|it| it.source == sender);
            if let Some(holder) = holder.filter(|_| !fetch.was_late) {
                // The last block may be too short to tell a rate.
                if fetch.received_bytes > FIRST_WINDOW_BYTES / 2 {
                    holder.proved_bytes_per_s = fetch.bytes_per_s(GRACE, session);
                }
                // A pull that has had its turn stays at the front of the cache's line.
                if fetch.carrier == Carrier::Pull {
                    holder.wait = Some(Duration::ZERO);
                }
            }
            if !std::mem::replace(&mut fetch.has_delivered, true) {
                session.budget.earn();
            }
        }
        // Whoever sends the last block is the one that delivered.
        self.tails.sort_by_key(|(source, ..)| *source == sender);
        for index in (0..self.fetches.len()).rev() {
            self.withdraw(index, !missing, session);
        }
        (self.fetches.iter_mut()).for_each(|fetch| fetch.blocks &= missing);
    }
}
