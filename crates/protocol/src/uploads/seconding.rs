//! Holds an acceptance back until peers say that its descriptors have taken their revisions with them too.
//!
//! A lying origin can keep one authority's acceptance, wait until that authority has lost its disk, caught up and
//! accepted a twin, and only then gather the others. One of those others has helped it to catch up, and so
//! [knows of the loss](crate::memory::Memory::may_predate_a_loss). That one signs only if five peers *second* it within
//! one batch's time. Four honest authorities then refuse every twin, and [hand that on](super::inheritance).
//! The same goes for the [date](super::choices) of a descriptor that restates what is listed.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, Height, Period, PublicKey};

use super::{
    Backlog, Rate,
    acceptor::STRAGGLER_WAIT,
    backing::{Asking, MAX_REMEMBERED},
    revisions::Key,
};
use crate::{
    Message,
    certified::bits,
    context::Context,
    effects::{Effects, Mark},
    message::Question,
};

/// An acceptance that is yet to be signed.
#[derive(Clone, Copy)]
pub(super) struct Unsigned {
    pub origin: PublicKey,
    pub batch: Digest,
    pub period: Period,
    pub height: Height,
    pub mask: u64,
}

/// By origin, what is held back, and how long its questions take to send.
#[derive(Default)]
pub(crate) struct Seconding(BTreeMap<PublicKey, (Vec<HeldBack>, Backlog)>);

struct HeldBack {
    whole: Unsigned,
    /// The descriptors, each with its bit in the batch. A retirement needs no second, and is left out.
    keys: Vec<(usize, Key)>,
    asking: Asking,
    /// The bits of the batch that each peer has seconded.
    seconds: BTreeMap<PublicKey, u64>,
    seconded: u64,
    signed: u64,
    /// When to sign what is seconded, if the rest still isn't.
    sign_part: Option<Duration>,
}

impl Seconding {
    pub(super) fn hold_back(&mut self, cx: &Context, whole: Unsigned, mut keys: Vec<(usize, Key)>) {
        let (held_back, _) = self.0.entry(whole.origin).or_default();
        let mut signed = 0;
        if let Some(place) = held_back
            .iter()
            .position(|it| it.whole.batch == whole.batch)
        {
            // The origin asks again if our answer was lost.
            signed = std::mem::take(&mut held_back[place].signed);
            if held_back[place].whole.mask == whole.mask {
                return;
            }
            held_back.remove(place);
        }
        keys.retain(|(bit, _)| signed >> bit & 1 == 0);
        if held_back.len() < MAX_REMEMBERED {
            held_back.push(HeldBack {
                whole,
                asking: Asking::new(cx, Digest::of_value(&(whole.batch, &keys))),
                seconds: BTreeMap::new(),
                seconded: (keys.iter()).fold(whole.mask, |mask, (bit, _)| mask & !(1 << bit)),
                keys,
                signed: 0,
                sign_part: None,
            });
        }
    }

    pub fn handle_taken(&mut self, cx: &Context, peer: PublicKey, question: Question, mask: u64) {
        for each in self.all().filter(|it| it.asking.question == question) {
            each.count(cx, peer, |place, _| mask >> place & 1 == 1);
        }
    }

    fn all(&mut self) -> impl Iterator<Item = &mut HeldBack> {
        self.0.values_mut().flat_map(|(held_back, _)| held_back)
    }

    /// Returns what may now be signed.
    pub(super) fn tick(&mut self, cx: &Context, effects: &mut Effects) -> Vec<Unsigned> {
        let mut due = Vec::new();
        for (held_back, backlog) in self.0.values_mut() {
            held_back.retain_mut(|each| {
                if each.asking.is_over(effects) {
                    return false;
                }
                let is_whole = each.seconded == each.whole.mask;
                if each.seconded != each.signed {
                    let at = *each.sign_part.get_or_insert(cx.after(STRAGGLER_WAIT));
                    if is_whole || effects.wait_until(at) {
                        (each.signed, each.sign_part) = (each.seconded, None);
                        due.push(Unsigned {
                            mask: each.signed,
                            ..each.whole
                        });
                    }
                }
                if !is_whole {
                    each.ask(cx, effects, backlog);
                }
                !is_whole
            });
        }
        due
    }
}

impl HeldBack {
    fn count(&mut self, cx: &Context, peer: PublicKey, is_taken: impl Fn(usize, &Key) -> bool) {
        if cx.committee.seat_of(&peer).is_none() {
            return;
        }
        let seconds = self.seconds.entry(peer).or_default();
        for (place, (bit, key)) in self.keys.iter().enumerate() {
            *seconds |= u64::from(is_taken(place, key)) << bit;
        }
        for bit in bits(*seconds) {
            let count = self
                .seconds
                .values()
                .filter(|it| *it >> bit & 1 == 1)
                .count();
            self.seconded |= u64::from(count >= cx.enough_peers()) << bit;
        }
    }

    /// A liar can send us batches that it sends nobody else, so the questions on one origin's keep to its share.
    fn ask(&mut self, cx: &Context, effects: &mut Effects, backlog: &mut Backlog) {
        if backlog.left(cx) > cx.timing.upload / 2 {
            effects.wake_at(cx.after(STRAGGLER_WAIT));
        } else if self.asking.is_due(cx, effects) {
            let bytes = self.keys.len() * size_of::<Key>() + size_of::<Question>();
            backlog.add(cx.now.monotonic, Rate::of_an_origin(cx).time_for(bytes));
            let (mut peers, open) = (cx.peers(), self.whole.mask & !self.seconded);
            peers.retain(|peer| self.seconds.get(peer).is_none_or(|it| it & open != open));
            let question = Message::AskTaken {
                question: self.asking.question,
                height: self.whole.height,
                keys: self.keys.iter().map(|(_, key)| *key).collect(),
            };
            effects.send_after(Mark::NONE, &peers, question);
        }
    }
}
