//! How a client slows down once servers put it off: **it pauses for a share of the time that it has waited.**
//!
//! A crowd's questions then grow only with the logarithm of its wait. A liar can't be told from a busy server, but it
//! adds only that share, whatever it claims. See `journal/speed/a-client-that-is-put-off.md`.

use std::time::Duration;

use super::{Roster, Source, SourceState};

/// With a larger share, false lines at eleven servers would cost more than the rests that they buy anyway.
const QUESTION_SHARE: f64 = 0.2;
/// A stream costs its server as much as ten knocks.
const STREAM_SHARE: f64 = 3.0;
/// No refusal costs more time than a silence may.
pub(super) const MAX_PAUSE: Duration = crate::Policy::DIRECT.silence_limit;

impl Roster<'_> {
    /// From when one more server may be asked, or one again. The guards are heard at once.
    pub fn asks_from(&self) -> Duration {
        // A bare refusal buys no pause, or a few false lines would make every server that is starting costly.
        let is_bare = |it: &Source| {
            it.asked_at == Some(self.last_sought) && it.has_refused() && !it.told_long_line
        };
        let pauses = !self.has_unasked_guard() && self.count(is_bare) == 0;
        self.pause_ends(self.last_sought, QUESTION_SHARE) * u32::from(pauses)
    }

    /// From when a stream may stand in for datagrams. Any refusal of those may be forged, so only a stream that was
    /// no help begins a pause.
    pub fn streams_from(&self) -> Duration {
        let busy = self.independent().filter(|it| it.puts_off);
        let last = busy.map(|it| it.streamed_at).max().unwrap_or_default();
        self.pause_ends(last, STREAM_SHARE)
    }

    /// From when one more authority may be asked. They can't serve a crowd, so each that may be swamped gets the longest pause.
    pub fn asks_authority_from(&self) -> Duration {
        let is_silent = |it: &Source| matches!(it.state, SourceState::Asked | SourceState::Late);
        let swamped =
            (self.independent()).filter(|it| it.is_authority() && (it.puts_off || is_silent(it)));
        let last = swamped.filter_map(|it| it.asked_at).max();
        last.map_or(Duration::ZERO, |it| it + MAX_PAUSE) * u32::from(self.is_crowded())
    }

    fn pause_ends(&self, last: Duration, share: f64) -> Duration {
        (last + last.mul_f64(share).min(MAX_PAUSE)) * u32::from(self.is_crowded())
    }

    /// One busy server may merely be popular. In a crowd many are silent too, but liars mustn't make dead servers
    /// costly, so half of all that were asked must have offered places, or told of lines. A server whose inbound
    /// link is full has a short line, and keeps no promise.
    ///
    /// Servers that are starting refuse too, but tell of none. Pauses for those would use up a phone's every waking.
    fn is_crowded(&self) -> bool {
        let count = self.count(|it| {
            (it.told_long_line || it.has_offered_place) && !it.has_answered() && !it.has_erred
        });
        // The authorities are the first to fall silent in a crowd, so they count as one.
        let authorities = self.count(|it| it.was_asked() && it.is_authority());
        let asked = self.count(Source::was_asked) - authorities.saturating_sub(1);
        count > 1 && 2 * count >= asked && self.long_lines() > 0
    }

    /// How many servers have told of a long line.
    pub fn long_lines(&self) -> usize {
        self.count(|it| it.told_long_line)
    }
}
