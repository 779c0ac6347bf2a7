//! When the witnesses and the authorities were last asked for the time.

use lanternway_format::Timestamp;
use lanternway_net::time::Instant;

/// Keeps liars from sending the client to either more than once a period.
#[derive(Default)]
pub(crate) struct Doubts {
    /// Until then the witnesses aren't asked again.
    pub next_poll: Option<Instant>,
    /// The same for the question whether the newest list has expired, which must not wait for the other.
    pub next_expiry_poll: Option<Instant>,
    /// Whether any source has answered since the client started. `None` until a download has ended.
    pub was_answered: Option<bool>,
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
