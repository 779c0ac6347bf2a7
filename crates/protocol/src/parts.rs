//! Fetching one body from several peers at once.
//!
//! Liars' junk can take most of a link and leave each honest connection a tenth of it. So an authority
//! that lacks a long document asks each of its holders for different parts. A lying leader can leave
//! just one holder, so those that fetch also tell each other which parts they have, and give those.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use bytes::Bytes;
use lanternway_format::{Digest, Endorsement, PublicKey};

use crate::{
    Message,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Item, PARTS},
};

/// How many parts one peer is asked for at once. The second keeps its connection busy for a round trip.
const MAX_ASKED: usize = 2;

/// How many of a peer's parts we know of: those of the honest offer and of two liars'.
const MAX_KNOWN: usize = 3 * PARTS;

/// A body's digest, and a peer that has it.
type Source = (Digest, PublicKey);

/// What a body is said to be made of. Only decoding it shows whether that is true.
type Layout = [Digest; PARTS];

#[derive(Default)]
pub(crate) struct Parts {
    offers: BTreeMap<Source, Offer>,
    /// The parts that each peer has fetched, newest first.
    known: BTreeMap<PublicKey, VecDeque<Digest>>,
    /// Each layout has its own turns with a peer, so that a liar's can't take them all.
    asked: BTreeMap<(PublicKey, Layout), Vec<Digest>>,
    held: BTreeMap<Digest, Bytes>,
    /// The last that we completed. Peers may still ask for its parts.
    completed: Option<Layout>,
}

struct Offer {
    signatures: Vec<Endorsement>,
    parts: Layout,
}

impl Parts {
    pub fn handle_offer(&mut self, source: Source, signatures: Vec<Endorsement>, parts: Layout) {
        self.offers.insert(source, Offer { signatures, parts });
    }

    pub fn handle_has_part(&mut self, from: PublicKey, part: Digest) {
        let known = self.known.entry(from).or_default();
        known.push_front(part);
        known.truncate(MAX_KNOWN);
    }

    /// Keeps a part, if it is of an offer and the peer has said that it has it.
    pub fn handle_part(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        part: Bytes,
    ) {
        let digest = Digest::of(&part);
        let is_offered = |((_, peer), offer): (&Source, &Offer)| {
            offer.parts.contains(&digest) && (*peer == from || self.has(&from, &digest))
        };
        if self.offers.iter().any(is_offered) && self.held.insert(digest, part).is_none() {
            effects.send_to(&cx.peers(), Message::HasPart(digest));
        }
    }

    pub fn get(&self, part: &Digest) -> Option<&Bytes> {
        self.held.get(part)
    }

    fn has(&self, peer: &PublicKey, part: &Digest) -> bool {
        self.known.get(peer).is_some_and(|it| it.contains(part))
    }

    /// Takes out an offer whose parts have all come, with its signatures and its bytes.
    pub fn take_whole(&mut self) -> Option<(Source, Vec<Endorsement>, Vec<u8>)> {
        let is_whole =
            |_: &_, offer: &mut Offer| offer.parts.iter().all(|it| self.held.contains_key(it));
        let (key, offer) = self.offers.extract_if(.., is_whole).next()?;
        let whole = offer.parts.map(|part| &self.held[&part][..]).concat();
        self.completed = Some(offer.parts);
        Some((key, offer.signatures, whole))
    }

    /// Asks each peer for the parts that the fewest others have been asked for. So one that gives nothing
    /// holds back only the last two, and only until the others have come.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, fetcher: &mut Fetcher) {
        (self.offers).retain(|(body, peer), _| fetcher.is_wanted(Item::Body(*body), peer));
        let layouts = BTreeSet::from_iter(self.offers.values().map(|offer| offer.parts));
        let kept = layouts.iter().chain(&self.completed).flatten();
        self.held
            .retain(|part, _| kept.clone().any(|it| it == part));
        let mut asked = mem::take(&mut self.asked);
        asked.retain(|(_, layout), _| layouts.contains(layout));
        let mut times_asked = BTreeMap::<Digest, usize>::new();
        for ((peer, layout), parts) in &mut asked {
            parts.retain(|part| self.is_worth_asking(peer, layout, part));
            (parts.iter()).for_each(|part| *times_asked.entry(*part).or_default() += 1);
        }
        let peers = (self.offers.keys().map(|(_, peer)| peer)).chain(self.known.keys());
        for peer in BTreeSet::from_iter(peers) {
            for layout in &layouts {
                let parts = asked.entry((*peer, *layout)).or_default();
                // A holder's time goes first to what nobody else can give, and each of us starts elsewhere.
                let rank = |part: &Digest| {
                    let givers = self.known.values().filter(|it| it.contains(part));
                    (givers.count(), Digest::of_value(&(cx.identity, part)))
                };
                while parts.len() < MAX_ASKED
                    && let Some(part) = (layout.iter())
                        .filter(|part| self.is_worth_asking(peer, layout, part))
                        .filter(|part| !parts.contains(part))
                        .min_by_key(|part| (times_asked.get(*part).copied(), rank(part)))
                {
                    parts.push(*part);
                    *times_asked.entry(*part).or_default() += 1;
                }
                for part in parts {
                    fetcher.want_at_once(cx, effects, Item::Part(*part), *peer);
                }
            }
        }
        self.asked = asked;
    }

    fn is_worth_asking(&self, peer: &PublicKey, layout: &Layout, part: &Digest) -> bool {
        let offers = |((_, by), offer): (&Source, &Offer)| by == peer && offer.parts == *layout;
        !self.held.contains_key(part) && (self.has(peer, part) || self.offers.iter().any(offers))
    }
}
