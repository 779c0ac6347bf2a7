//! One long update: its pieces, the caches that hold it, and what their replies come to.
//!
//! A delta is one piece. A snapshot is ranges, each checked against its outline as it comes. Only
//! a source that described this very update, or that one of those hinted at, is asked for it. So
//! neither its length nor its grid is ever shown to a cache that didn't choose it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::seal::{Hint, Outline};

use super::body::{TOO_LARGE, is_too_large};
use super::lane::Lane;
use super::message::{Answer, Event, Head, LinkId, Request};
use super::roster::{SourceId, SourceState};
use super::session::{Delivery, Session};
use crate::{Offence, Way};

/// A cache refuses a long body only when it has many seconds of them queued.
const PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(6)];
/// Every client whose guards are full comes to the same few witnesses, and at the guards' pace
/// refusals alone would fill their links.
const WITNESS_PAUSES: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(30)];
/// A body up to this long goes in a cache's short queue, which is full one moment and not the next.
const SHORT_QUEUE_BYTES: u64 = 16 * 1024;
const SHORT_PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];
/// After so many refusals in a row, about two minutes of them, a cache is given up.
const MAX_REFUSALS: u32 = 20;

pub(super) struct Plan {
    pub period: Option<Period>,
    pub length: Option<u64>,
    /// Without its tail and hints, which differ from source to source.
    pub outline: Option<Outline>,
    /// The sources that gave the outline, with the signatures that each would end it with.
    pub tails: Vec<(SourceId, Way, Bytes)>,
    /// Their hints, which aren't followed until the plan is started.
    pub hints: Vec<(Hint, SourceId)>,
    pub pieces: Vec<Piece>,
    pub holders: Vec<Holder>,
    pub lanes: Vec<Lane>,
    /// Who sent ranges that the outline doesn't match. They are liars only if the outline is true.
    pub suspects: Vec<SourceId>,
    pub pace: super::dispatch::Pace,
}

pub(super) struct Piece {
    /// What is asked for, or `None` for the whole. It may reach past the end.
    pub range: Option<Range<u64>>,
    /// Its bytes, who sent them, and when they had come.
    pub done: Option<(Bytes, SourceId, Duration)>,
    /// How often it has been asked for again to find a shorter queue.
    pub moves: u32,
}

pub(super) struct Holder {
    pub source: SourceId,
    /// Whether it described the update itself.
    pub vouches: bool,
    /// Whether it is asked for the whole snapshot, because it ignores ranges.
    pub plain_snapshot: bool,
    /// Its last word on its queue.
    pub wait: Option<Duration>,
    /// Whether it has answered anything.
    pub heard: bool,
    pub lates: u32,
    pub refusals: u32,
    pub paused_until: Duration,
}

impl Plan {
    pub fn new(head: &Head, outline: Option<Outline>, session: &Session) -> Self {
        let ranges: Vec<_> = match &outline {
            None => vec![None],
            Some(outline) => {
                let step = u64::from(
                    session
                        .job
                        .policy
                        .range_bytes
                        .next_multiple_of(outline.block_bytes),
                );
                let starts = (0..u64::from(outline.length)).step_by(step as usize);
                starts.map(|start| Some(start..start + step)).collect()
            }
        };
        Self {
            period: head.period,
            length: head.length,
            outline,
            tails: Vec::new(),
            hints: Vec::new(),
            pieces: ranges
                .into_iter()
                .map(|range| Piece {
                    range,
                    done: None,
                    moves: 0,
                })
                .collect(),
            holders: Vec::new(),
            lanes: Vec::new(),
            suspects: Vec::new(),
            pace: Default::default(),
        }
    }

    pub fn add_holder(&mut self, source: SourceId) -> &mut Holder {
        let place = self
            .holders
            .iter()
            .position(|holder| holder.source == source);
        let place = place.unwrap_or_else(|| {
            self.holders.push(Holder {
                source,
                vouches: false,
                plain_snapshot: false,
                wait: None,
                heard: false,
                lates: 0,
                refusals: 0,
                paused_until: Duration::ZERO,
            });
            self.holders.len() - 1
        });
        &mut self.holders[place]
    }

    pub fn holder(&mut self, source: SourceId) -> Option<&mut Holder> {
        self.holders
            .iter_mut()
            .find(|holder| holder.source == source)
    }

    /// How to ask `holder` for a piece.
    pub fn request(&self, holder: &Holder, piece: usize, session: &Session) -> Request {
        match &self.pieces[piece].range {
            Some(range) => Request::Range(range.clone()),
            None if holder.plain_snapshot => Request::Plain(0),
            None => session.update_request(holder.source).0,
        }
    }

    /// Whether asking its holders could still give an update.
    pub fn is_alive(&self) -> bool {
        !self.holders.is_empty()
            && self.missing().next().is_some()
            && (self.outline.is_none() || !self.tails.is_empty())
    }

    pub fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.pieces.len()).filter(|&piece| self.pieces[piece].done.is_none())
    }

    pub fn lanes_of(&self, piece: usize) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(move |lane| lane.piece == piece)
    }

    /// The bytes that have come and still count.
    pub fn progress_bytes(&self) -> u64 {
        let progress = |(index, piece): (usize, &Piece)| match &piece.done {
            Some((bytes, ..)) => bytes.len() as u64,
            None => {
                let start = piece.range.as_ref().map_or(0, |range| range.start);
                let received = self.lanes_of(index).map(|lane| lane.body.received_bytes);
                // The last range ends with signatures, which are dropped for the outline's.
                received
                    .max()
                    .unwrap_or(0)
                    .min(self.length.unwrap_or(u64::MAX) - start)
            }
        };
        self.pieces.iter().enumerate().map(progress).sum()
    }

    pub fn remaining_bytes(&self) -> u64 {
        self.length
            .unwrap_or(u32::MAX.into())
            .saturating_sub(self.progress_bytes())
    }

    /// The update, once all of it has come. If it is refused, another source's tail may follow.
    pub fn take_delivery(&mut self, session: &Session) -> Option<Delivery> {
        if self.missing().next().is_some() {
            return None;
        }
        let done = self.pieces.iter().filter_map(|piece| piece.done.as_ref());
        let (mut parts, arrivals): (Vec<_>, _) = done
            .map(|(bytes, _, time)| (bytes.clone(), (*time, bytes.len() as u64)))
            .unzip();
        let (source, way) = if self.outline.is_some() {
            let (source, way, tail) = self.tails.pop()?;
            parts.push(tail);
            (source, way)
        } else {
            let (_, source, _) = self.pieces[0].done.take()?;
            self.holders.retain(|holder| holder.source != source);
            (source, session.update_request(source).1)
        };
        Some(Delivery {
            source,
            way,
            parts,
            arrivals,
        })
    }

    /// Returns the head of a whole snapshot that came in place of a range, whose link stays open.
    pub fn handle_event(
        &mut self,
        id: LinkId,
        event: Event,
        session: &mut Session,
    ) -> Option<Head> {
        let index = self.lanes.iter().position(|lane| lane.id == id)?;
        let source = self.lanes[index].source;
        let handled = match event {
            Event::Connected => {
                self.lanes[index].expect_at(session.now, session);
                Ok(())
            }
            Event::Answer(Answer::Body(head)) if is_too_large(&head) => Err(TOO_LARGE),
            Event::Answer(Answer::Body(head))
                if self.outline.is_some()
                    && self.holder(source).is_some_and(|holder| holder.vouches) =>
            {
                self.lanes.remove(index);
                self.dismiss(source, session);
                return Some(head);
            }
            Event::Answer(answer) => self.handle_answer(index, answer, session),
            Event::Bytes { body, wire_bytes } => {
                self.handle_bytes(index, &body, wire_bytes, session)
            }
            Event::End => self.handle_end(index, session),
            Event::Failed(offence) => Err(offence),
            Event::Queue(_) | Event::Continued | Event::StreamsOnly | Event::Chunk { .. } => Ok(()),
        };
        if let Err(offence) = handled {
            self.blame(source, offence, session);
        }
        None
    }

    /// Dismisses `source` for a fault.
    pub fn blame(&mut self, source: SourceId, offence: Offence, session: &mut Session) {
        match self.bears_on_state(source, session) {
            true => session.blame(source, offence),
            false => session.record(source, offence),
        }
        self.dismiss(source, session);
    }

    /// A liar can hint at any server and have it fail at an update that doesn't exist. That must
    /// not cost a guard or a witness its turn.
    fn bears_on_state(&mut self, source: SourceId, session: &Session) -> bool {
        let roster = &session.roster;
        self.holder(source).is_some_and(|holder| holder.vouches)
            || !roster.is_own_choice(&roster[source].server.endpoint)
    }

    /// Asks `source` for no more of this update.
    pub fn dismiss(&mut self, source: SourceId, session: &mut Session) {
        self.holders.retain(|holder| holder.source != source);
        self.close_lanes(session, |lane| lane.source == source);
    }

    pub fn close_lanes(&mut self, session: &mut Session, unwanted: impl Fn(&Lane) -> bool) {
        for lane in self.lanes.extract_if(.., |lane| unwanted(lane)) {
            session.links.close(lane.id);
        }
    }

    /// Closes lanes, and blames those among them that were late.
    pub fn abandon_lanes(&mut self, session: &mut Session, unwanted: impl Fn(&Lane) -> bool) {
        for lane in self.lanes.iter().filter(|lane| lane.late && unwanted(lane)) {
            session.record(lane.source, Offence::Slow(session.now - lane.started));
        }
        self.close_lanes(session, unwanted);
    }

    fn handle_answer(
        &mut self,
        index: usize,
        answer: Answer,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let Lane {
            id, source, piece, ..
        } = self.lanes[index];
        let (head, sent) = match answer {
            Answer::Busy(_) => return self.handle_refusal(id, source, session),
            Answer::Unchanged(newest) => return self.handle_lack(source, newest, session),
            Answer::Body(head) => (head, None),
            Answer::Range(head, sent) => (head, Some(sent)),
            Answer::Outline(_) | Answer::TooLarge(_) | Answer::Blocks(..) => {
                return Err(Offence::WrongRange);
            }
        };
        if head.period.is_some() && head.period < self.period {
            return self.handle_lack(source, head.period, session);
        }
        if self.outline.is_some() && head.period > self.period {
            // A period has begun since the outline was given, so the search asks for a new one.
            if self.bears_on_state(source, session) {
                session.roster[source].state = SourceState::Busy;
            }
            self.dismiss(source, session);
            return Ok(());
        }
        let length = match (&self.pieces[piece].range, sent) {
            (None, None)
                if self
                    .length
                    .is_none_or(|told| head.length.is_some_and(|length| length <= told * 2)) =>
            {
                head.length
            }
            (Some(asked), Some(sent))
                if head.length >= self.length
                    && Some(sent.end) == head.length.map(|total| total.min(asked.end))
                    && sent.start == asked.start =>
            {
                Some(sent.end - sent.start)
            }
            _ => return Err(Offence::WrongRange),
        };
        self.lanes[index].handle_head(length, head.wait, session);
        if let Some(holder) = self.holder(source) {
            (holder.wait, holder.refusals) = (Some(head.wait), 0);
        }
        self.keep_shortest_queue(piece, session);
        Ok(())
    }

    /// A cache sends its head at once and its body in turn, so leaving a queue wastes no bytes.
    pub fn keep_shortest_queue(&mut self, piece: usize, session: &mut Session) {
        let queued = self
            .lanes_of(piece)
            .filter(|lane| lane.queued_until().is_some());
        if let Some(best) = queued
            .min_by_key(|lane| lane.queued_until())
            .map(|lane| lane.id)
        {
            self.close_lanes(session, |lane| {
                lane.piece == piece && lane.id != best && lane.queued_until().is_some()
            });
        }
    }

    /// Ranges are asked for in plain text, so this may be forged, and is no evidence of absence.
    fn handle_lack(
        &mut self,
        source: SourceId,
        newest: Option<Period>,
        session: &mut Session,
    ) -> Result<(), Offence> {
        self.dismiss(source, session);
        session.record(source, Offence::Stale { newest });
        Ok(())
    }

    fn handle_refusal(
        &mut self,
        id: LinkId,
        source: SourceId,
        session: &mut Session,
    ) -> Result<(), Offence> {
        self.close_lanes(session, |lane| lane.id == id);
        self.pause(source, session)?;
        session.record(source, Offence::Busy);
        Ok(())
    }

    /// Leaves a full cache alone for a while, or gives it up.
    pub fn pause(&mut self, source: SourceId, session: &mut Session) -> Result<(), Offence> {
        let is_short = (self.length).is_some_and(|length| length <= SHORT_QUEUE_BYTES);
        let is_guard = |holder: &Holder| session.roster[holder.source].is_guard;
        let pauses = match is_short {
            true => SHORT_PAUSES,
            false if !session.roster[source].is_guard && self.holders.iter().any(is_guard) => {
                WITNESS_PAUSES
            }
            false => PAUSES,
        };
        let holder = self
            .holder(source)
            .filter(|holder| holder.refusals < MAX_REFUSALS)
            .ok_or(Offence::Busy)?;
        if holder.paused_until <= session.now {
            holder.paused_until = session.now + session.pause(pauses, holder.refusals);
            holder.refusals += 1;
        }
        Ok(())
    }

    fn handle_bytes(
        &mut self,
        index: usize,
        bytes: &[u8],
        wire_bytes: usize,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let lane = &mut self.lanes[index];
        let starts = !lane.is_flowing();
        self.pace.flowing_since.get_or_insert(session.now);
        lane.handle_bytes(bytes, wire_bytes, session)?;
        let Lane {
            id, piece, late, ..
        } = *lane;
        if starts && !late {
            // This cache has kept its word so far, so a second place in a queue isn't needed.
            self.abandon_lanes(session, |other| {
                other.piece == piece && other.id != id && !other.is_flowing()
            });
        }
        Ok(())
    }

    fn handle_end(&mut self, index: usize, session: &mut Session) -> Result<(), Offence> {
        let lane = &mut self.lanes[index];
        let (id, source, piece, late) = (lane.id, lane.source, lane.piece, lane.late);
        let mut bytes = lane.body.finish()?;
        self.close_lanes(session, |lane| lane.id == id);
        if let (Some(outline), Some(range)) = (&self.outline, &self.pieces[piece].range) {
            bytes.truncate((u64::from(outline.length) - range.start) as usize);
            if !outline.check(range.start, &bytes) {
                self.suspects.push(source);
                self.dismiss(source, session);
                return Ok(());
            }
        }
        let overtook = self.lanes_of(piece).any(|other| other.late);
        self.pace.handle_delivery(!late, overtook, session);
        self.abandon_lanes(session, |other| other.piece == piece);
        self.pieces[piece].done = Some((bytes, source, session.now));
        Ok(())
    }
}
