//! The number by which a host takes a seat over from any other.
//!
//! A standby or a former host may hold a journal and a data folder that match each other, and know nothing of
//! what the seat has said since. So a host that is new to its seat registers a higher number with six peers,
//! and every other start asks five. Those share an honest peer, so a host that returns learns of the other.
//!
//! A clone or a snapshot of the whole disk has its original's number, and takes itself for a reboot. So a number
//! also counts reboots. That never lifts it above another host's.

use std::cmp::Reverse;

use lanternway_format::{Digest, Period, PublicKey, Purpose, Statement, Timestamp};

use crate::{
    context::Context,
    message::{Number, Tenure},
};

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
