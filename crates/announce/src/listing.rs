//! What each new document means for one entry.

use std::net::SocketAddr;

use lanternway_format::admission::Departures;
use lanternway_format::{Document, Flags, Period, PublicKey, SignedDescriptor, Standing};

/// After this many documents of peace, an entry is taken back at once again.
const MAX_TRUCE_PERIODS: u64 = 64;

/// What a document says of one key.
#[derive(Clone, Debug)]
pub(crate) enum Listing {
    Missing,
    Own {
        flags: Flags,
        weight: u32,
    },
    /// A descriptor that another holder of the key uploaded.
    Foreign {
        address: Option<SocketAddr>,
        is_running: bool,
        /// Whether it is probed just where this agent is, so that only one of the two can answer.
        is_probed_here: bool,
    },
    Retired,
}

impl Listing {
    /// `document` must be one that the receipt for `own` covers.
    pub fn find(document: &Document, signed: &SignedDescriptor) -> Self {
        let own = signed.profile();
        if shows_retirement(document, &own.identity) {
            return Self::Retired;
        }
        let Some(entry) = document.body().entry(&own.identity) else {
            return Self::Missing;
        };
        if signed.is_shown_by(entry) {
            Self::Own {
                flags: entry.flags,
                weight: entry.weight,
            }
        } else {
            Self::Foreign {
                address: entry.profile.address(),
                is_running: entry.flags.contains(Flags::RUNNING),
                is_probed_here: entry.profile.address() == own.address()
                    && entry.profile.probe_port == own.probe_port,
            }
        }
    }
}

/// The key's revision in its entry, or else as it was dropped.
pub(crate) fn revision(document: &Document, identity: &PublicKey) -> Option<u32> {
    let (body, id) = (document.body(), identity.id());
    let listed = body.entry(identity).map(|it| it.profile.revision);
    listed.or_else(|| Departures::of(body).revision(id))
}

/// Such a list is made once operators have acted, and so may show what came long after its cut.
pub(crate) fn is_first_after_voiding(document: &Document) -> bool {
    let body = document.body();
    body.voidings.0.values().any(|it| *it == body.height)
}

pub(crate) fn is_retired(document: &Document, identity: &PublicKey) -> bool {
    document.body().retired.contains_key(&identity.id())
}

/// The same, or the key's entry is about to go that way.
pub(crate) fn shows_retirement(document: &Document, identity: &PublicKey) -> bool {
    let entry = document.body().entry(identity);
    is_retired(document, identity)
        || entry.is_some_and(|it| it.profile.standing == Standing::Retired)
}

/// Spaces out a fight between two copies of one relay, each round of which every client downloads.
#[derive(Default)]
pub(crate) struct Truce {
    until: Period,
    periods: u64,
}

impl Truce {
    /// Whether the entry may be taken back now. If so, the next truce is twice as long.
    pub fn end(&mut self, now: Period) -> bool {
        // A period before the truce's start shows that it was made in a void one.
        if now < self.until && self.until.0 - now.0 <= self.periods {
            return false;
        }
        let is_forgotten = now.0.abs_diff(self.until.0) > MAX_TRUCE_PERIODS;
        self.periods = if is_forgotten {
            2
        } else {
            (2 * self.periods).clamp(2, MAX_TRUCE_PERIODS)
        };
        self.until = Period(now.0 + self.periods);
        true
    }
}
