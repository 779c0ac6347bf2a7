//! Draws the shared random value, by publicly verifiable secret sharing in the votes. `docs/formats/random.md` has the
//! bytes. It has had no outside review.
//!
//! Each vote *deals* shares of a new secret, each locked to one seat's key. The merge adds the dealings into a *pot*,
//! which is signed before anyone can open it. The next round's votes each *open* one share, and any three give the same
//! value. So whoever chooses among those votes chooses nothing.
//!
//! What fails its proof is left out, and never costs a vote or a document.

mod proof;

use std::collections::BTreeMap;

use curve25519_dalek::{
    RistrettoPoint as Point, Scalar, constants::RISTRETTO_BASEPOINT_POINT, traits::IsIdentity as _,
};
use lanternway_format::{
    Body, Digest, Hash256, Network, Period, PublicKey, Random, Seat, SecretKey, UnverifiedDocument,
};

use crate::{Ballot, Contribution, Elements};
use proof::Relation;

const KEY: &str = "random-key";
const OPENING: &str = "random-opening";
const SHARE: &str = "random-share";

/// One round's drawing, on one parent.
pub struct Draw {
    network: Digest,
    period: Period,
    parent: Digest,
    /// How many shares give the secret: one more than there can be liars.
    threshold: usize,
    keys: BTreeMap<Seat, Point>,
    pot: BTreeMap<Seat, Locked>,
}

struct Locked {
    share: Point,
    key: Point,
}

impl Draw {
    /// For the document of this period.
    pub fn new(network: &Network, period: Period, parent: Option<&UnverifiedDocument>) -> Self {
        let mut draw = Self {
            network: network.id(),
            period,
            parent: parent.map(UnverifiedDocument::digest).unwrap_or_default(),
            threshold: network.founders().liars() + 1,
            keys: BTreeMap::new(),
            pot: BTreeMap::new(),
        };
        let Some(old) = parent.map(|it| it.unverified_body()) else {
            return draw;
        };
        let key = |(seat, key)| Some((seat, proof::read(&key)?));
        draw.keys = old.seat_lines(KEY).into_iter().filter_map(key).collect();
        let locked = |(seat, Elements(line))| {
            let share = proof::read(line.first()?)?;
            let key = line
                .get(1)
                .map_or(draw.keys.get(&seat).copied(), proof::read)?;
            Some((seat, Locked { share, key }))
        };
        draw.pot = old
            .seat_lines(SHARE)
            .into_iter()
            .filter_map(locked)
            .collect();
        draw
    }

    /// What an honest vote has. The seat's secret follows from the key that `signs` it, so there is none to store, and
    /// replacing a stolen signing key replaces both. The pot may be locked to any of the keys that it `holds`.
    pub fn contribute<'a>(
        &self,
        seat: Seat,
        signs: &SecretKey,
        holds: impl IntoIterator<Item = &'a SecretKey>,
    ) -> Contribution {
        let secret = secret_of(signs);
        let mut openings = holds
            .into_iter()
            .filter_map(|key| self.open(seat, secret_of(key)));
        Contribution {
            key: self.state_key(seat, secret).unwrap_or_default(),
            opening: openings.next().unwrap_or_default(),
            dealing: self.deal(seat, secret).unwrap_or_default(),
        }
    }

    /// The value that these contributions of distinct seats draw, if enough of them open the pot.
    pub fn value<'a>(
        &self,
        contributions: impl IntoIterator<Item = (Seat, &'a Contribution)>,
    ) -> Option<Hash256> {
        let (secret, _) = self.open_pot(contributions)?;
        Some(self.hash(&secret))
    }

    fn state_key(&self, seat: Seat, secret: Scalar) -> Option<Elements> {
        let key = Some(Point::mul_base(&secret)).filter(|key| self.keys.get(&seat) != Some(key))?;
        let proof = proof::prove(&self.context(KEY, seat), &[owning(key)], &[secret]);
        Some(proven(&[key], proof))
    }

    fn open(&self, seat: Seat, secret: Scalar) -> Option<Elements> {
        let locked = (self.pot.get(&seat)).filter(|it| it.key == Point::mul_base(&secret))?;
        let share = secret.invert() * locked.share;
        let proof = proof::prove(
            &self.context(OPENING, seat),
            &opening(locked, share),
            &[secret],
        );
        Some(proven(&[share], proof))
    }

    fn deal(&self, seat: Seat, secret: Scalar) -> Option<Elements> {
        let context = (self.keys.len() >= self.threshold).then(|| self.context(SHARE, seat))?;
        let label = b"lanternway random-polynomial v1\n";
        let polynomial = proof::derive(&[label, secret.as_bytes(), &context], self.threshold);
        let lock = |(seat, key): (&Seat, &Point)| proof::evaluate(&polynomial, x_of(*seat)) * key;
        let shares = Vec::from_iter(self.keys.iter().map(lock));
        let proof = proof::prove(&context, &self.dealing(&shares), &polynomial);
        Some(proven(&shares, proof))
    }

    /// Under the key zero, any point would pass for the seat's share.
    fn checked_key(&self, seat: Seat, said: &Elements) -> Option<Point> {
        let (key, proof) = said.0.split_first()?;
        let key = proof::read(key).filter(|key| !key.is_identity())?;
        proof::holds(&self.context(KEY, seat), &[owning(key)], 1, proof).then_some(key)
    }

    fn checked_opening(&self, seat: Seat, said: &Elements) -> Option<Point> {
        let (share, proof) = said.0.split_first()?;
        let (share, locked) = (proof::read(share)?, self.pot.get(&seat)?);
        proof::holds(
            &self.context(OPENING, seat),
            &opening(locked, share),
            1,
            proof,
        )
        .then_some(share)
    }

    fn checked_dealing(&self, seat: Seat, said: &Elements) -> Option<Vec<Point>> {
        let (shares, proof) = said.0.split_at_checked(self.keys.len())?;
        let shares: Vec<_> = shares.iter().map(proof::read).collect::<Option<_>>()?;
        proof::holds(
            &self.context(SHARE, seat),
            &self.dealing(&shares),
            self.threshold,
            proof,
        )
        .then_some(shares)
    }

    /// The pot's secret, and the first good openings that give it.
    fn open_pot<'a>(
        &self,
        contributions: impl IntoIterator<Item = (Seat, &'a Contribution)>,
    ) -> Option<(Point, BTreeMap<Seat, &'a Elements>)> {
        let good = contributions.into_iter().filter_map(|(seat, said)| {
            let share = self.checked_opening(seat, &said.opening)?;
            Some(((x_of(seat), share), (seat, &said.opening)))
        });
        let (shares, openings): (Vec<_>, BTreeMap<_, _>) = good.take(self.threshold).unzip();
        (openings.len() == self.threshold).then(|| (proof::interpolate(&shares), openings))
    }

    /// The sum of the good dealings, if one of them must be honest.
    fn next_pot<'a>(
        &self,
        contributions: impl Iterator<Item = (Seat, &'a Contribution)>,
    ) -> BTreeMap<Seat, Locked> {
        let good =
            contributions.filter_map(|(seat, said)| self.checked_dealing(seat, &said.dealing));
        let dealings = Vec::from_iter(good);
        let seats = (self.keys.iter().enumerate()).filter(|_| dealings.len() >= self.threshold);
        let sum = |(index, (&seat, &key))| {
            let share = dealings
                .iter()
                .map(|shares: &Vec<Point>| -> Point { shares[index] })
                .sum();
            (seat, Locked { share, key })
        };
        seats.map(sum).collect()
    }

    fn dealing(&self, shares: &[Point]) -> Vec<Relation> {
        let relation = |((&seat, &base), &point)| Relation {
            x: x_of(seat),
            base,
            point,
        };
        self.keys.iter().zip(shares).map(relation).collect()
    }

    /// Binds a proof to its maker and its round, so that a liar can neither copy nor cancel an honest dealing.
    fn context(&self, kind: &str, seat: Seat) -> Vec<u8> {
        let (label, period) = (
            format!("lanternway {kind} v1\n"),
            self.period.0.to_be_bytes(),
        );
        [
            label.as_bytes(),
            &self.network.0,
            &period,
            &self.parent.0,
            &[seat.0],
        ]
        .concat()
    }

    /// The period is left out, so that liars gain no second draw from a round that fails.
    fn hash(&self, secret: &Point) -> Hash256 {
        let label = b"lanternway random v1\n";
        Hash256::of_pieces([
            &label[..],
            &self.network.0,
            &self.parent.0,
            &proof::write(secret).0,
        ])
    }
}

/// Gives a body that has its header the `random` line, and its annex the keys, the openings and the next pot.
pub(crate) fn merge(
    network: &Network,
    parent: Option<&UnverifiedDocument>,
    old: &Body,
    body: &mut Body,
    ballots: &[Ballot<'_>],
) {
    let draw = Draw::new(network, body.period, parent);
    let contributions = || ballots.iter().map(|it| (it.seat, &it.vote.settings.random));
    let opened = draw.open_pot(contributions());
    // An undrawn value still changes with the parent. If it were repeated, relays could pick their places for it.
    let period = opened
        .as_ref()
        .map_or(old.random.unwrap_or_default().period, |_| old.period);
    let (secret, openings) = opened.unwrap_or_default();
    let value = draw.hash(&secret);
    body.random = Some(Random { period, value });
    body.add_seat_lines(OPENING, &openings);

    let stated = |it: &Ballot<'_>| {
        Some(proof::write(
            &draw.checked_key(it.seat, &it.vote.settings.random.key)?,
        ))
    };
    let mut keys = crate::keys::stated(network, old, ballots, old.seat_lines(KEY), stated);
    // A secret goes with its signing key. Even a vote in this very round may be the thief's.
    keys.retain(|seat, _| {
        let record = body.keys.iter().find(|it| it.seat == *seat);
        record.is_some_and(|it| {
            it.revoked_since != body.height && it.certificate.until > body.valid_after.as_secs()
        })
    });
    body.add_seat_lines(KEY, &keys);

    let line = |(seat, Locked { share, key })| {
        let former = Some(proof::write(&key)).filter(|key| keys.get(&seat) != Some(key));
        (
            seat,
            Elements([proof::write(&share)].into_iter().chain(former).collect()),
        )
    };
    body.add_seat_lines(
        SHARE,
        &draw
            .next_pot(contributions())
            .into_iter()
            .map(line)
            .collect(),
    );
}

fn secret_of(signing_key: &SecretKey) -> Scalar {
    proof::derive(
        &[b"lanternway random-secret v1\n", &signing_key.expose_seed()],
        1,
    )[0]
}

/// The secret is at zero.
fn x_of(seat: Seat) -> Scalar {
    Scalar::from(u64::from(seat.0) + 1)
}

fn owning(key: Point) -> Relation {
    Relation {
        x: Scalar::ZERO,
        base: RISTRETTO_BASEPOINT_POINT,
        point: key,
    }
}

fn opening(locked: &Locked, share: Point) -> [Relation; 2] {
    [
        owning(locked.key),
        Relation {
            x: Scalar::ZERO,
            base: share,
            point: locked.share,
        },
    ]
}

fn proven(points: &[Point], proof: Vec<PublicKey>) -> Elements {
    Elements(points.iter().map(proof::write).chain(proof).collect())
}
