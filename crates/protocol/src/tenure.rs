//! The number by which a host takes a seat over from any other.
//!
//! A standby or a former host may hold a journal and a data folder that match each other, and know nothing of
//! what the seat has said since. So a host that is new to its seat registers a higher number with six peers,
//! and every other start asks five. Those share an honest peer, so a host that returns learns of the other.
//!
//! A clone or a snapshot of the whole disk has its original's number, and takes itself for a reboot. So a number
//! also counts reboots. That never lifts it above another host's.

use std::cmp::Reverse;

use lanternway_format::{
    Digest, KeyCertificate, Period, PublicKey, Purpose, Signature, Statement, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::context::Context;

/// Of two hosts of one seat, the one with the higher number has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Number {
    /// When it was taken, or just after the one that it had to beat. So a host that knows of no other
    /// usually wins at its first try. It is zero for a host that began under an earlier release.
    pub taken: Timestamp,
    /// Random, so that no two hosts take the same.
    pub draw: u64,
    /// How often it has started without a journal since.
    pub boots: u32,
    /// When it last did. Of two that boot from one state of a disk, the second lacks what the first has promised.
    /// So it ranks lower, and finds out.
    pub booted: Reverse<Timestamp>,
}

impl Number {
    pub(crate) fn above(other: Option<Self>, cx: &Context, draw: u64) -> Self {
        let expiry = Timestamp::from_secs(cx.most_lasting_key().certificate.until);
        let least = other.map_or(0, |other| other.taken.0.saturating_add(1));
        let taken = cx.now.wall.min(expiry).max(Timestamp(least));
        Self {
            taken,
            draw,
            ..Self::default()
        }
    }

    pub(crate) fn after_a_boot(self, cx: &Context) -> Self {
        Self {
            boots: self.boots + 1,
            booted: Reverse(cx.now.wall),
            ..self
        }
    }

    /// When its host took it or last booted.
    pub(crate) fn since(self) -> Timestamp {
        self.taken.max(self.booted.0)
    }

    /// Whether it is another, and none that the holder of `first` can have taken since.
    pub(crate) fn precedes(self, first: Self) -> bool {
        let booted = first.booted;
        self != first && Self { booted, ..self } <= first
    }

    /// Whether both come from one disk.
    pub(crate) fn has_origin_of(self, other: Self) -> bool {
        (self.taken, self.draw) == (other.taken, other.draw)
    }
}

/// A host's number, signed so that peers can pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The authority.
    pub identity: PublicKey,
    /// The host's number.
    pub number: Number,
    /// For the key that signed.
    pub certificate: KeyCertificate,
    /// On the identity and the number, for no period.
    pub signature: Signature,
}

impl Tenure {
    pub(crate) fn sign(cx: &Context, number: Number) -> Self {
        let signer = cx.most_lasting_key();
        Self {
            identity: cx.identity,
            number,
            certificate: signer.certificate,
            signature: signer.key.sign(&statement(cx, cx.identity, number)),
        }
    }

    /// Whether its key still counts, and its number can be beaten.
    pub(crate) fn is_current(&self, cx: &Context) -> bool {
        let key = &self.certificate;
        // Otherwise a thief could take the highest number there is, and keep the seat from its owner.
        let leaves_room = self.number.taken.as_secs() / 2 <= key.until;
        leaves_room
            && !key.has_expired_by(cx.network().schedule(), cx.newest_period())
            && !cx.distrusted.has(&self.identity, key)
    }

    pub(crate) fn is_good(&self, cx: &Context) -> bool {
        self.is_current(cx) && self.is_signed(cx)
    }

    /// Whether any key of its authority has signed it, be that revoked or expired.
    pub(crate) fn is_signed(&self, cx: &Context) -> bool {
        let statement = statement(cx, self.identity, self.number);
        self.certificate.is_from(&self.identity)
            && self.certificate.key.verify(&statement, &self.signature)
    }
}

fn statement(cx: &Context, identity: PublicKey, number: Number) -> Statement {
    let subject = Digest::of_value(&(identity, number));
    cx.network().statement(Purpose::Tenure, Period(0), subject)
}
