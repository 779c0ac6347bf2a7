//! Exhaustive checks of the rules behind "at most one document a period".
//!
//! The models keep only what the honest authorities have said. A message, once sent, can be
//! delivered to anyone at any later time or never, which covers loss, delay, reordering and every
//! partition. The liars have signed every possible message already, so a quorum exists as soon as
//! [`Committee::honest_in_quorum`] honest authorities agree. Honest authorities of one committee
//! are interchangeable, so states are kept sorted, which is what brings nine within reach.
//!
//! The models check the rules, not the code: the simulator does that.

pub mod agreement;
pub mod handover;
pub mod hosts;
pub mod rejoining;
pub mod replacement;
pub mod revocation;
pub mod stamping;
pub mod suite;
pub mod voiding;
pub mod vouching;

/// The sizes of a committee.
#[derive(Clone, Copy, Debug)]
pub struct Committee {
    /// Authorities, liars included.
    pub seats: usize,
    /// Signatures that make a certificate or a document.
    pub quorum: usize,
    /// Authorities that sign anything.
    pub liars: usize,
}

impl Committee {
    /// The smallest committee in which, as in the real one, two quorums share one honest seat.
    pub const FOUR: Self = Self {
        seats: 4,
        quorum: 3,
        liars: 1,
    };
    /// The real sizes.
    pub const NINE: Self = Self {
        seats: 9,
        quorum: 6,
        liars: 2,
    };

    fn honest(self) -> usize {
        self.seats - self.liars
    }

    /// How many honest signatures the liars need to complete a quorum.
    pub fn honest_in_quorum(self) -> usize {
        self.quorum - self.liars
    }

    fn has_quorum<T>(self, honest: &[T], agrees: impl Fn(&T) -> bool) -> bool {
        honest.iter().filter(|node| agrees(node)).count() >= self.honest_in_quorum()
    }
}
