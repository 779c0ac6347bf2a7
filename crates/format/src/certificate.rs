//! Signing keys, the certificates that tie them to offline identity keys, and what they sign.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, FieldError, Height, Period, PublicKey, Purpose, Schedule, Seat, SecretKey, Signature,
    Statement, Timestamp, field::Fields,
};

/// An identity key's word that a signing key speaks for it.
///
/// It is made before the network exists, so it names times and no network: use an identity key
/// for one network only. Spelled `KEY SERIAL REVOKES-BELOW FROM UNTIL SIGNATURE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyCertificate {
    /// The signing key.
    pub key: PublicKey,
    /// Counts the identity's signing keys from 1.
    pub serial: u32,
    /// Keys with a lower serial than this are revoked.
    pub revokes_below: u32,
    /// Seconds since 1970. The key signs for the periods that overlap `from..until`.
    pub from: u64,
    /// See `from`.
    pub until: u64,
    /// By the identity key.
    pub signature: Signature,
}

impl KeyCertificate {
    /// A certificate starts this long before it is made, since an offline machine's clock drifts.
    pub const BACKDATING: std::time::Duration = std::time::Duration::from_secs(24 * 3600);

    /// When it was made, by its maker's clock. A test network's, which is good for all time, doesn't say.
    pub fn issued_at(&self) -> Option<Timestamp> {
        (self.from > 0).then(|| Timestamp::from_secs(self.from) + Self::BACKDATING)
    }

    /// Certifies `key` for this span of time.
    pub fn issue(
        identity: &SecretKey,
        key: PublicKey,
        serial: u32,
        revokes_below: u32,
        span: std::ops::Range<Timestamp>,
    ) -> Self {
        let (from, until) = (span.start.as_secs(), span.end.as_secs());
        let unsigned = Self {
            key,
            serial,
            revokes_below,
            from,
            until,
            signature: Signature([0; 64]),
        };
        Self {
            signature: identity.sign(&unsigned.statement()),
            ..unsigned
        }
    }

    /// Whether this identity key issued it.
    #[must_use]
    pub fn is_from(&self, identity: &PublicKey) -> bool {
        identity.verify(&self.statement(), &self.signature)
    }

    /// Whether the key may sign for this period.
    pub fn covers(&self, schedule: &Schedule, period: Period) -> bool {
        Timestamp::from_secs(self.from) < schedule.valid_until(period)
            && !self.has_expired_by(schedule, period)
    }

    /// Whether the key signs neither for this period nor for any later one.
    pub fn has_expired_by(&self, schedule: &Schedule, period: Period) -> bool {
        Timestamp::from_secs(self.until) <= schedule.valid_after(period)
    }

    /// Keys with a lower serial than this are revoked by it. A key never revokes itself.
    pub fn revokes(&self) -> u32 {
        self.revokes_below.min(self.serial)
    }

    pub(crate) fn statement(&self) -> Statement {
        Statement {
            purpose: Purpose::KeyCertificate,
            network: Digest::default(),
            period: Period(0),
            subject: Digest::of(self.certified_text().as_bytes()),
        }
    }

    fn certified_text(&self) -> String {
        let Self {
            key,
            serial,
            revokes_below,
            from,
            until,
            ..
        } = self;
        format!("{key} {serial} {revokes_below} {from} {until}")
    }

    pub(crate) fn read(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        Ok(Self {
            key: fields.next("a signing key")?,
            serial: fields.next("a serial number")?,
            revokes_below: fields.next("a serial number")?,
            from: fields.next("seconds since 1970")?,
            until: fields.next("seconds since 1970")?,
            signature: fields.next("a signature")?,
        })
    }
}

impl fmt::Display for KeyCertificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.certified_text(), self.signature)
    }
}

impl FromStr for KeyCertificate {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        Fields::whole(text, Self::read)
    }
}

/// An authority's signing key with its certificate.
#[derive(Clone, Debug)]
pub struct Signer {
    /// The authority's identity key.
    pub identity: PublicKey,
    /// The key that `certificate` certifies.
    pub key: SecretKey,
    /// Issued by `identity`.
    pub certificate: KeyCertificate,
}

impl Signer {
    /// Signs as the authority in this seat.
    pub fn endorse(&self, seat: Seat, statement: &Statement) -> Endorsement {
        Endorsement {
            seat,
            certificate: self.certificate,
            signature: self.key.sign(statement),
        }
    }
}

/// An authority's signature. It carries its certificate, so a new key needs no announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endorsement {
    /// Who signed.
    pub seat: Seat,
    /// For the key that signed.
    pub certificate: KeyCertificate,
    /// Over a [`Statement`].
    pub signature: Signature,
}

/// What a document says of one authority's signing keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// The authority.
    pub seat: Seat,
    /// Keys with a lower serial than this are revoked.
    #[serde(rename = "floor")]
    pub revoked_below: u32,
    /// The height of the first document that said so.
    #[serde(rename = "floor_since")]
    pub revoked_since: Height,
    /// The certificate with the highest serial that a vote has shown for it.
    pub certificate: KeyCertificate,
}

impl KeyRecord {
    /// The authority's latest revocation, if it has made any.
    pub fn revocation(&self) -> Option<Revocation> {
        (self.revoked_below > 0).then_some(Revocation {
            seat: self.seat,
            below: self.revoked_below,
            since: self.revoked_since,
        })
    }
}

/// A document's record that some of an authority's signing keys no longer count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    /// The authority.
    pub seat: Seat,
    /// Keys with a lower serial than this are revoked.
    pub below: u32,
    /// The height of the first document that said so.
    pub since: Height,
}
