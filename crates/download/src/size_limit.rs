//! How large an update may be.
//!
//! Nothing in an update is signed until all of it has been read and expanded. So one server's word
//! is good only for a few times the list held, and a larger update needs a second source. Where there
//! is no other to ask, the limits are those of every reader, or a list could be signed that such a client never gets.

use lanternway_format::{Form, limits::MAX_PART_BYTES};
use lanternway_net::Endpoint;
use lanternway_net::wire::MAX_UPDATE_BYTES;

use crate::Caches;

/// One server is believed about a list up to this many times the one held.
const GROWTH: usize = 4;
/// A client with a shorter list, or none, counts as holding this much: about 10,000 relays.
const LEAST_HELD_BYTES: usize = 3 << 19;
/// A snapshot is two fifths of its text, so a quarter of the limit is well over the list held.
const TEXT_PER_WIRE_BYTE: usize = 4;

/// What an update's length counts for against [`SizeLimit::wire_bytes`]. A byte of a map's snapshot counts for
/// up to ten when it is expanded, which is under three times [`TEXT_PER_WIRE_BYTE`]. What any reader takes stays so.
pub(crate) fn counted_bytes(wire_bytes: u64, form: Form) -> u64 {
    let counted = wire_bytes.saturating_mul(if form == Form::Map { 3 } else { 1 });
    counted.min(MAX_PART_BYTES as u64).max(wire_bytes)
}

/// What one download may read and expand, given what servers have claimed so far.
#[derive(Clone, Debug)]
pub struct SizeLimit {
    text_bytes: usize,
    /// Whether one source is believed as far as any reader goes.
    is_lone: bool,
    /// Each server that described more, whether the network file names it, and how much text.
    claims: Vec<(Endpoint, bool, usize)>,
    /// The last server that described more under a key which it had introduced.
    introduced: Option<Endpoint>,
}

/// The [`Rejection`](crate::Rejection) of an update that would expand past the limit.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("it expands to far more than the list held")]
pub struct Outsized;

impl SizeLimit {
    /// For a client whose list has `held_bytes` of text. A client that was told to ask one server
    /// has nobody to compare with, and believes it as far as a lone witness.
    pub fn new(caches: &Caches, held_bytes: usize) -> Self {
        let held_bytes = held_bytes.max(LEAST_HELD_BYTES);
        // A server can find the limit by trying lengths, and each period's list has a length of its own.
        // So it rises in steps, of which there are two to a doubling.
        let text_bytes = held_bytes.next_multiple_of(held_bytes.next_power_of_two() / 4) * GROWTH;
        Self {
            text_bytes,
            is_lone: caches.is_one_server(),
            claims: Vec::new(),
            introduced: None,
        }
    }

    /// The most text that an update may add to the list held.
    pub fn text_bytes(&self) -> usize {
        // The decoders have limits of their own.
        if self.is_lone {
            usize::MAX
        } else {
            self.text_bytes
        }
    }

    /// The longest update that may be read.
    pub fn wire_bytes(&self) -> usize {
        let least = if self.is_lone { MAX_PART_BYTES } else { 0 };
        (self.text_bytes / TEXT_PER_WIRE_BYTE).clamp(least, MAX_UPDATE_BYTES)
    }

    /// Notes that a server which the client chose by itself described an update of this length.
    /// One that expanded too far has no known size, and counts as `u64::MAX`.
    ///
    /// Anyone can list caches, so one of two sources that agree must be a witness.
    pub fn handle_claim(&mut self, caches: &Caches, server: &Endpoint, wire_bytes: u64) {
        let wire_bytes = usize::try_from(wire_bytes).unwrap_or(usize::MAX);
        if wire_bytes <= self.wire_bytes() {
            return;
        }
        // Twice as much, since the two updates may differ in their signatures and their padding.
        let claimed = wire_bytes.saturating_mul(2 * TEXT_PER_WIRE_BYTE);
        let server = caches.name_of(server);
        let is_witness = caches.is_witness(server);
        for (other, other_is_witness, other_claimed) in &self.claims {
            if other != server && (is_witness || *other_is_witness) {
                self.text_bytes = self.text_bytes.max(claimed.min(*other_claimed));
            }
        }
        self.claims.push((server.clone(), is_witness, claimed));
    }

    /// The same for a server that has introduced its key. It is nobody's second source, but it is believed
    /// if there is no other to ask, as a lone mirror is.
    pub(crate) fn handle_introduced_claim(&mut self, server: &Endpoint, wire_bytes: u64) {
        if wire_bytes > self.wire_bytes() as u64 {
            self.introduced = Some(server.clone());
        }
    }

    /// Takes a lone witness's word, for a client that can't do without, unless one of those who `answered`
    /// is another server. Returns that witness if the limit has risen.
    pub fn believe_lone_witness<'a>(
        &mut self,
        mut answered: impl Iterator<Item = &'a Endpoint>,
    ) -> Option<&Endpoint> {
        let claim = self.claims.iter().rfind(|(_, is_witness, _)| *is_witness);
        let witness = claim
            .map(|(server, ..)| server)
            .or(self.introduced.as_ref())?;
        let is_believed = !self.is_lone && answered.all(|it| it == witness);
        is_believed.then(|| {
            self.is_lone = true;
            witness
        })
    }
}
