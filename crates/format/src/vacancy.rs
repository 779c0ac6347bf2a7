//! Seats that nobody holds.
//!
//! The number of seats is fixed at founding, so a network that is yet to grow leaves some vacant. Such a seat's
//! identity is a text that is no point of the curve, so nothing verifies under it, in this release or an earlier one.
//! Every threshold stays as it is, and the seat counts as down. Only the rules that wait for *all* members leave it out.

use crate::{Committee, Digest, Handover, Member, PublicKey, Seat};

/// A vacant seat's identity is this and one more byte.
const TEXT: &[u8; 31] = b"lanternway: this seat is vacant";

/// Earlier releases take a vacant seat for one that is down, and dial it. This address needs no resolver, whose
/// answer could be false, and no system opens a connection to it.
const NOWHERE: &str = "255.255.255.255";

impl PublicKey {
    /// Whether it is the identity of a vacant seat.
    pub fn is_vacant(&self) -> bool {
        self.0.starts_with(TEXT) && ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_err()
    }
}

impl Member {
    /// What stands in this seat while it is vacant.
    pub fn vacancy(seat: Seat) -> Self {
        let with = |last| PublicKey(std::array::from_fn(|at| *TEXT.get(at).unwrap_or(&last)));
        let mut identities = (0..=u8::MAX).map(with).filter(PublicKey::is_vacant);
        let peer = format!("{NOWHERE}:{}", seat.index() + 1);
        Self {
            name: format!("vacant-{seat}").parse().expect("a word"),
            identity: (identities.nth(seat.index())).expect("half of all texts are no point"),
            url: format!("http://{peer}"),
            peer,
        }
    }

    /// Whether nobody holds its seat.
    pub fn is_vacant(&self) -> bool {
        self.identity.is_vacant()
    }

    /// The sealing key that a network file gives a vacant seat. It is a hash, so nobody has its secret. A seat that is
    /// founded without a key may be [asked in plain text](crate::Sealing::Plain), and so may all its later holders.
    pub fn vacant_sealing_key() -> PublicKey {
        PublicKey(Digest::of(TEXT).0)
    }
}

impl Committee {
    /// The members that exist: all but the vacant seats.
    pub fn holders(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members().iter().filter(|it| !it.is_vacant())
    }

    /// Their seats.
    pub fn held_seats(&self) -> impl Iterator<Item = Seat> {
        (self.seats()).filter(|seat| !self.members()[seat.index()].is_vacant())
    }

    /// Refuses so many vacant seats that one failure would stop the list, and one lost identity key all hand-overs.
    ///
    /// It is for those who draft and approve. A network file or hand-over that has more is still valid.
    pub fn check_vacancies(&self) -> Result<(), TooManyVacancies> {
        let (size, quorum, held) = (self.members().len(), self.quorum(), self.holders().count());
        match held < size && held <= quorum {
            true => Err(TooManyVacancies { size, quorum, held }),
            false => Ok(()),
        }
    }

    /// The same for the committee that a hand-over makes of this one, if it vacates a seat.
    pub fn check_vacating(&self, handover: &Handover) -> Result<(), TooManyVacancies> {
        match handover.member.is_vacant() {
            true => self.after_unchecked([handover]).check_vacancies(),
            false => Ok(()),
        }
    }
}

/// Too few seats would be held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "only {held} of the {size} seats would be held, and a list takes {quorum} signatures, so none could fail; \
     let an operator hold a further seat, with another identity key, in place of a vacant one"
)]
pub struct TooManyVacancies {
    size: usize,
    quorum: usize,
    held: usize,
}
