//! How far the time is known to have come, across reboots.
//!
//! A machine that was paused wakes with its monotonic clock behind, and only peers whose clocks ran through the pause
//! can tell that from a bad time server. A reboot would erase that. So while a peer is silent, each authority notes the
//! agreed time on its disk, and later tells it to any peer that is behind it.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{PublicKey, Timestamp};

use crate::{
    Stored,
    context::Context,
    effects::Effects,
    records::{self, REACHED, StartError},
};

/// A pause that falls between two notes leaves its machine behind by half of what a round may take, at most.
const NOTES_IN_A_PERIOD: u32 = 8;

pub(crate) struct Reached {
    own: Timestamp,
    /// When this run made that note, or else began.
    noted_at: Duration,
    next_note: Duration,
    /// Those that were ahead of our time when they came.
    peers: BTreeMap<PublicKey, Timestamp>,
}

impl Reached {
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        Ok(Self {
            own: records::read(stored, REACHED)?.unwrap_or(Timestamp(0)),
            noted_at: cx.now.monotonic,
            next_note: Duration::ZERO,
            peers: BTreeMap::new(),
        })
    }

    /// Stores a time that a quorum's clocks have come to, unless it has just done so.
    pub fn note(&mut self, cx: &Context, effects: &mut Effects, agreed: Timestamp) {
        if self.next_note <= cx.now.monotonic && self.own(cx) < Some(agreed) {
            self.next_note = cx.after(cx.network().schedule().length / NOTES_IN_A_PERIOD);
            (self.own, self.noted_at) = (agreed, cx.now.monotonic);
            effects.store(REACHED, &agreed);
        }
    }

    /// For a run that has heard too few peers to agree on the time. At least its own time has passed since the last note.
    pub fn advance(&mut self, cx: &Context, effects: &mut Effects) {
        let since = cx.now.monotonic - self.noted_at;
        if let Some(own) = self
            .own(cx)
            .filter(|it| *it > Timestamp(0) && since >= cx.timing.ping)
        {
            self.note(cx, effects, own + since);
        }
    }

    /// Its last note, unless clocks that were ahead have dated that.
    pub fn own(&self, cx: &Context) -> Option<Timestamp> {
        Some(self.own).filter(|it| *it <= cx.now.wall)
    }

    pub fn handle(&mut self, cx: &Context, peer: PublicKey, reached: Timestamp) {
        if reached > cx.now.wall + cx.network().schedule().skew() {
            self.peers.insert(peer, reached);
        }
    }

    /// Whether this peer has shown that our clock stood still, and until less than a period before this time.
    ///
    /// Nobody's clock ran through its reboot, so that part rests on the system clocks, as after a restart of our own.
    pub fn supports(&self, cx: &Context, peer: &PublicKey, time: Timestamp) -> bool {
        let period = cx.network().schedule().length;
        (self.peers.get(peer)).is_some_and(|it| *it <= time && time.since(*it) < period)
    }

    /// Comes when our time has been set.
    pub fn forget_peers(&mut self) {
        self.peers.clear();
    }
}
