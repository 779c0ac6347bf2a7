//! The one kind of proof that keys, dealings and openings all use, on ristretto255.
//!
//! It is Schnorr's, made without interaction: the prover knows a polynomial `p`, and each of some points is `p(x)`
//! times its base. A key and an opening have a polynomial of degree 0.

use curve25519_dalek::{
    RistrettoPoint as Point, Scalar, ristretto::CompressedRistretto,
    traits::VartimeMultiscalarMul as _,
};
use lanternway_format::PublicKey;
use sha2::{Digest as _, Sha512};

/// That `point` is `p(x)` times `base`.
pub(super) struct Relation {
    pub x: Scalar,
    pub base: Point,
    pub point: Point,
}

/// The challenge, and then an answer for each coefficient.
pub(super) fn prove(context: &[u8], relations: &[Relation], secret: &[Scalar]) -> Vec<PublicKey> {
    // A nonce depends on all that the challenge does, so none is ever used for two challenges.
    let hidden = Vec::from_iter(secret.iter().flat_map(Scalar::to_bytes));
    let statement = statement(context, relations);
    let nonces = derive(
        &[b"lanternway random-nonce v1\n", &hidden, &statement],
        secret.len(),
    );
    let masks = relations.iter().map(|it| evaluate(&nonces, it.x) * it.base);
    let challenge = challenge(&statement, masks);
    let answers = (nonces.iter().zip(secret)).map(|(nonce, secret)| nonce + challenge * secret);
    let scalars = [challenge].into_iter().chain(answers);
    scalars.map(|it| PublicKey(it.to_bytes())).collect()
}

/// Whether this proves the relations, for a polynomial with so many coefficients.
pub(super) fn holds(
    context: &[u8],
    relations: &[Relation],
    coefficients: usize,
    proof: &[PublicKey],
) -> bool {
    let read = |it: &PublicKey| Scalar::from_canonical_bytes(it.0).into_option();
    let scalars: Option<Vec<_>> = proof.iter().map(read).collect();
    let Some([claimed, answers @ ..]) = scalars.as_deref() else {
        return false;
    };
    let mask = |it: &Relation| {
        Point::vartime_multiscalar_mul([evaluate(answers, it.x), -claimed], [it.base, it.point])
    };
    answers.len() == coefficients
        && *claimed == challenge(&statement(context, relations), relations.iter().map(mask))
}

/// So many scalars, which nobody can guess without all of these pieces.
pub(crate) fn derive(pieces: &[&[u8]], count: usize) -> Vec<Scalar> {
    let start = pieces.concat();
    (0..count)
        .map(|index| hash(&start, &[index as u8]))
        .collect()
}

/// The coefficients start with the constant one.
pub(super) fn evaluate(polynomial: &[Scalar], x: Scalar) -> Scalar {
    (polynomial.iter()).rfold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient)
}

/// `p(0)` times a base, given `p(x)` times it for as many distinct `x` as `p` has coefficients.
pub(super) fn interpolate(shares: &[(Scalar, Point)]) -> Point {
    let weight = |own: &Scalar| {
        let others = || shares.iter().map(|(x, _)| x).filter(|x| *x != own);
        others().product::<Scalar>() * others().map(|x| x - own).product::<Scalar>().invert()
    };
    Point::vartime_multiscalar_mul(
        shares.iter().map(|(x, _)| weight(x)),
        shares.iter().map(|(_, share)| share),
    )
}

pub(super) fn write(point: &Point) -> PublicKey {
    PublicKey(point.compress().0)
}

pub(super) fn read(element: &PublicKey) -> Option<Point> {
    CompressedRistretto(element.0).decompress()
}

fn statement(context: &[u8], relations: &[Relation]) -> Vec<u8> {
    let points = relations.iter().flat_map(|it| [it.base, it.point]);
    (context.iter().copied())
        .chain(points.flat_map(|it| write(&it).0))
        .collect()
}

fn challenge(statement: &[u8], masks: impl Iterator<Item = Point>) -> Scalar {
    hash(
        statement,
        &Vec::from_iter(masks.flat_map(|it| write(&it).0)),
    )
}

fn hash(start: &[u8], end: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(
        &Sha512::new_with_prefix(start)
            .chain_update(end)
            .finalize()
            .into(),
    )
}
