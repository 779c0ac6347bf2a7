//! Signatures that only a dishonest signer makes, and on which Ed25519 libraries disagree.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{
    Endorsement, KeyCertificate, PublicKey, Purpose, Seat, SecretKey, Signature, Statement,
    Timestamp, UnverifiedDocument,
};
use sha2::{Digest as _, Sha512};

/// A *mixed* point is an ordinary one plus one of order 8.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Oddity {
    /// Holds only with the cofactor, as in ZIP 215.
    MixedPoint,
    /// Holds with or without it. OpenSSL takes it, and libsodium doesn't.
    SmallPoint,
    /// Likewise.
    SmallKey,
    /// Holds without the cofactor, so every library takes it.
    MixedKey,
    /// The scalar plus the group's order.
    LargeScalar,
}

/// Adds an odd signature of seat 0 before the document's others.
pub fn sign_oddly(
    test: &TestNetwork,
    document: UnverifiedDocument,
    oddity: Oddity,
) -> UnverifiedDocument {
    let statement =
        (test.network).statement(Purpose::Document, document.period(), document.digest());
    let (key, signature) = sign(Scalar::from(0x1a27_e42a_u64), &statement, oddity);
    let always = Timestamp(0)..Timestamp::from_secs(u32::MAX.into());
    let odd = Endorsement {
        seat: Seat(0),
        certificate: KeyCertificate::issue(&test.identities[0], key, 1, 0, always),
        signature,
    };
    document.with_signatures([&[odd], document.signatures()].concat())
}

/// An approval that only ZIP 215 accepts.
pub fn approve_oddly(identity: &SecretKey, statement: &Statement) -> Signature {
    let half = *Sha512::digest(identity.expose_seed())
        .first_chunk()
        .unwrap();
    sign(
        Scalar::from_bytes_mod_order(clamp_integer(half)),
        statement,
        Oddity::MixedPoint,
    )
    .1
}

fn sign(secret: Scalar, statement: &Statement, oddity: Oddity) -> (PublicKey, Signature) {
    let torsion = |when| EIGHT_TORSION[usize::from(oddity == when)];
    let scalar = |value: u64, zero_when| Scalar::from(if oddity == zero_when { 0 } else { value });
    let secret = secret * scalar(1, Oddity::SmallKey);
    let key = EdwardsPoint::mul_base(&secret) + torsion(Oddity::MixedKey);
    let attempt = |nonce| {
        let nonce = scalar(nonce, Oddity::SmallPoint);
        let point = (EdwardsPoint::mul_base(&nonce) + torsion(Oddity::MixedPoint))
            .compress()
            .0;
        let hash = Sha512::digest([&point[..], &key.compress().0, &statement.to_bytes()].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let cancels = oddity != Oddity::MixedKey || challenge.as_bytes()[0].is_multiple_of(8);
        cancels.then(|| (point, (nonce + challenge * secret).to_bytes()))
    };
    let (point, mut response) = (1..).find_map(attempt).unwrap();
    if oddity == Oddity::LargeScalar {
        let mut carry = 1;
        for (byte, order_less_one) in response.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(order_less_one);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
    }
    (
        PublicKey(key.compress().0),
        Signature([point, response].concat().try_into().unwrap()),
    )
}
