//! When the witnesses and the authorities were last asked for the time.

use lanternway_format::Timestamp;
use lanternway_net::time::Instant;

use super::clock::Moment;

/// Keeps liars from sending the client to either more than once a period.
#[derive(Default)]
pub(crate) struct Doubts {
    /// Until then the witnesses aren't asked again.
    pub next_poll: Option<Instant>,
    /// The same for the question whether the newest list has expired, which must not wait for the other.
    pub next_expiry_poll: Option<Instant>,
    /// Whether any source has answered since the client started. `None` until a download has ended.
    pub was_answered: Option<bool>,
    /// Whether that poll is to be made even if no list is due, since the last settled nothing.
    pub is_expiry_open: bool,
    /// Whether the next download looks for a later list, which would settle it.
    pub seeks_later: bool,
    /// When the last download began.
    pub asked_at: Option<Moment>,
    /// By the last download that heard enough, most servers' clocks had not passed this.
    pub latest_told: Option<Timestamp>,
    pub settlement: Option<Settlement>,
}

/// The last time that the authorities were asked.
#[derive(Clone, Copy)]
pub(crate) struct Settlement {
    pub at: Instant,
    /// What they said, if enough answered.
    pub time: Option<Timestamp>,
    /// Whether they may be asked once more within the period. A program may correct its clock by their
    /// word, and only then can the client give up its list. No liar can bring that about.
    pub may_repeat: bool,
}
