//! Whether the client's own link is what an update waits for.
//!
//! A slow link and slow sources look alike, and only a trial tells them apart: on a full link a second sender adds nothing.
//! So a steady flow counts as a full link until several senders have brought more than one did.

use std::time::Duration;

use super::Offer;
use crate::machine::{
    blocks::{BlockSet, first},
    inflow::{Inflow, Meter, THIN_BYTES_PER_S},
    lane::Lane,
    roster::SourceId,
    session::{SLOW, Session},
};

/// How long a thin link may bring nothing. A policer silences all of a client's streams together.
pub(in crate::machine) const PAUSE: Duration = Duration::from_secs(3);
/// Two slow sources bring twice what one does, and rates are rough.
const GAIN: f64 = 1.6;
/// A link on which streams starve is taken to carry at least this, which a first download needs.
pub(in crate::machine) const STARVED_BYTES_PER_S: f64 = 12_800.0;

/// What has come of an update since it was last taken up.
#[derive(Default)]
pub(in crate::machine) struct Room {
    pub inflow: Inflow,
    /// How much was left then.
    pub first_left_bytes: u64,
    /// Whether a source has been late, as a lost packet makes it.
    pub was_late: bool,
    /// The same, apart for the times when one source was sending and when several were.
    alone: Meter,
    together: Meter,
    /// The source that sends all, while the link is thin.
    pub main: Option<SourceId>,
    pub was_thin: bool,
}

impl Offer {
    pub fn measure(&mut self, length: u64, session: &Session) {
        self.room.first_left_bytes = self.room.first_left_bytes.max(self.left_bytes());
        let gap = (self.room.inflow).add(length, session.now, session.patience());
        let asked = || self.lanes.iter().filter(|it| it.blocks != 0);
        self.room.was_late |= asked().any(|it| it.is_late(session));
        match (asked().filter(|it| it.has_begun()).count(), asked().count()) {
            // Streams that have yet to begin take next to nothing of the link, and some are nearly always there.
            (1, asked) if asked == 1 || !session.links.pulls() => self.room.alone.add(length, gap),
            (2.., _) => self.room.together.add(length, gap),
            _ => {}
        }
    }

    /// Whether the client's own link may be what the rest of this update waits for.
    pub fn is_link_full(&self, session: &Session) -> bool {
        let inflow = &self.room.inflow;
        // At first the flow may be thin only because the caches are at different distances.
        let is_steady = session.now < inflow.busy_until
            && inflow.time_for(self.left_bytes()) > session.patience()
            && (!inflow.has_burst() || self.is_measured(session));
        let is_pausing = inflow.is_thin_within(
            PAUSE,
            session.now,
            2 * session.patience() * u32::from(inflow.has_burst()),
        );
        let fills = match self.has_lines(session) {
            true => is_steady && 2.0 * inflow.bytes_per_s() > inflow.peak_bytes_per_s,
            false => is_steady || is_pausing,
        };
        fills && inflow.is_link_like() && !self.has_slow_sources(session)
    }

    /// Whether one source should send all. It is then as quick as several, and brings the blocks in order, so that a
    /// download which is cut short keeps them. One that was cut short before starts so. On a long path it is one flow
    /// that is thin, and not the link.
    pub fn is_thin(&self, session: &Session) -> bool {
        self.room.inflow.bytes_per_s() < THIN_BYTES_PER_S
            && self.room.inflow.time_for(self.bytes_of(BlockSet::MAX)) > SLOW
            && !self.has_lines(session)
            && session.round_trip() <= 2 * session.job.policy.patience
            && (self.is_link_full(session)
                || self.is_resumed && !self.is_measured(session)
                || self.may_starve(session) && !self.has_slow_sources(session))
    }

    /// Whether its streams seem to starve behind a policer, where each further one makes that worse.
    pub fn may_starve(&self, session: &Session) -> bool {
        self.room.was_thin && self.room.inflow.has_burst() && self.looks_starved(session)
    }

    /// Whether a slow link may be dropping its streams' packets. They then back off, and for many seconds look like
    /// sources that trickle and stall.
    pub fn looks_starved(&self, session: &Session) -> bool {
        !session.links.pulls()
            && session.inflow.bytes_per_s() < THIN_BYTES_PER_S
            && (self.room.was_late || self.room.inflow.has_burst())
    }

    /// Whether several sources have brought far more than one.
    pub fn has_slow_sources(&self, session: &Session) -> bool {
        let together = self.room.together.over(2 * session.patience());
        // One stream that has backed off is no measure of a source.
        let least = STARVED_BYTES_PER_S * f64::from(self.may_starve(session));
        (self.alone(session).zip(together)).is_some_and(|(one, all)| all > least.max(GAIN * one))
    }

    /// What one source brings by itself, once that can be told.
    pub fn alone(&self, session: &Session) -> Option<f64> {
        self.room.alone.over(2 * session.patience())
    }

    /// Whether its first block has come, or a stream that has no line has just been asked for it. Only a moment is
    /// allowed for that, or a trickler would keep the others' answers bare.
    pub fn has_start(&self, session: &Session) -> bool {
        let is_new = |it: &Lane| it.asked > session.now.checked_sub(session.patience());
        let brings_it = |it: &Lane| it.blocks & 1 != 0 && it.wait.is_zero() && is_new(it);
        let is_streamed = self.blocks.is_some() && !session.links.pulls();
        self.is_alive()
            && (self.missing() & 1 == 0 || is_streamed && self.lanes.iter().any(brings_it))
    }

    /// The blocks that must still come before a download that is cut short keeps any more.
    pub fn next_quarter(&self) -> BlockSet {
        let total = (self.blocks.as_ref()).map_or(0, |(_, it)| it.outline.blocks.len() as u32);
        let ends = (1..=4).map(|quarters| first(BlockSet::MAX, total * quarters / 4));
        let mut missing = ends.map(|it| it & self.missing());
        missing.find(|it| *it != 0).unwrap_or_default()
    }

    /// Whether a cache has told of a line, which would explain a thin flow.
    pub fn has_lines(&self, session: &Session) -> bool {
        self.lanes.iter().any(|it| it.wait > session.patience())
    }

    pub fn is_measured(&self, session: &Session) -> bool {
        (self.room.inflow).is_measured(session.now, session.patience(), session.round_trip())
    }
}
