//! Fetching one body from several peers at once.
//!
//! Liars' junk can take most of a link and leave each honest connection a tenth of it. So an authority
//! that lacks a long document asks each of its holders for different parts.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Endorsement, PublicKey};

use crate::{
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Item, PARTS},
};

/// How many parts one peer is asked for at once. The second keeps its connection busy for a round trip.
const MAX_ASKED: usize = 2;

/// A body's digest, and a peer that has it.
type Source = (Digest, PublicKey);

#[derive(Default)]
pub(crate) struct Parts {
    offers: BTreeMap<Source, Offer>,
    held: BTreeMap<Digest, Bytes>,
}

/// What one peer says that a body is made of. Only decoding it shows whether that is true.
struct Offer {
    signatures: Vec<Endorsement>,
    parts: [Digest; PARTS],
    asked: Vec<Digest>,
}

impl Parts {
    pub fn handle_offer(
        &mut self,
        (body, from): Source,
        signatures: Vec<Endorsement>,
        parts: [Digest; PARTS],
    ) {
        let earlier = self.offers.remove(&(body, from));
        let asked = earlier.filter(|it| it.parts == parts).map(|it| it.asked);
        let offer = Offer {
            signatures,
            parts,
            asked: asked.unwrap_or_default(),
        };
        self.offers.insert((body, from), offer);
    }

    /// Keeps a part, if the peer has offered it.
    pub fn handle_part(&mut self, from: PublicKey, part: Bytes) {
        let digest = Digest::of(&part);
        let is_offered =
            |((_, peer), offer): (&(_, _), &Offer)| *peer == from && offer.parts.contains(&digest);
        if self.offers.iter().any(is_offered) {
            self.held.insert(digest, part);
        }
    }

    /// Takes out an offer whose parts have all come, with its signatures and its bytes.
    pub fn take_whole(&mut self) -> Option<(Source, Vec<Endorsement>, Vec<u8>)> {
        let is_whole =
            |_: &_, offer: &mut Offer| offer.parts.iter().all(|it| self.held.contains_key(it));
        let (key, offer) = self.offers.extract_if(.., is_whole).next()?;
        let whole = offer.parts.map(|part| &self.held[&part][..]).concat();
        Some((key, offer.signatures, whole))
    }

    /// Asks each peer for the parts that the fewest others have been asked for. So one that gives nothing
    /// holds back only the last two, and only until the others have come.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, fetcher: &mut Fetcher) {
        (self.offers).retain(|(body, peer), _| fetcher.is_wanted(Item::Body(*body), peer));
        let is_offered = |part: &Digest| self.offers.values().any(|it| it.parts.contains(part));
        self.held.retain(|part, _| is_offered(part));
        let mut times_asked = BTreeMap::<Digest, usize>::new();
        for offer in self.offers.values_mut() {
            offer.asked.retain(|part| !self.held.contains_key(part));
            (offer.asked.iter()).for_each(|part| *times_asked.entry(*part).or_default() += 1);
        }
        for ((_, peer), offer) in &mut self.offers {
            while offer.asked.len() < MAX_ASKED
                && let Some(part) = (offer.parts.into_iter())
                    .filter(|part| !self.held.contains_key(part) && !offer.asked.contains(part))
                    .min_by_key(|part| times_asked.get(part))
            {
                offer.asked.push(part);
                *times_asked.entry(part).or_default() += 1;
            }
            for part in &offer.asked {
                fetcher.want_at_once(cx, effects, Item::Part(*part), *peer);
            }
        }
    }
}
