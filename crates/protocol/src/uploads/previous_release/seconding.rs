//! While six of release 0.5.1 may be left, they rely on our acceptances as on their own.
//!
//! They acknowledge a restated farewell unless they know of a higher revision. So whatever has a certificate must be known
//! to four honest authorities, through any loss. We keep our part of that as a promise, and [hand it on](super::order).
//!
//! A lying origin can also keep one's acceptance, wait until it has lost its disk and caught up, and only then gather the
//! others. One of those has helped it, and so [knows of the loss](Memory::may_predate_a_loss). That one signs only if five
//! peers *second* it within one batch's time.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, Height, MAX_BATCH_DESCRIPTORS, PublicKey};

use crate::{
    Message,
    certified::bits,
    context::Context,
    effects::{Effects, Mark},
    memory::Memory,
    message::Question,
    uploads::{
        Backlog, Ledger, Rate,
        backing::MAX_REMEMBERED,
        poll::Poll,
        revisions::Key,
        unsigned::{STRAGGLER_WAIT, Unsigned},
    },
};

#[derive(Default)]
pub(crate) struct Seconding {
    /// By origin, what is held back, and how long its questions take to send.
    origins: BTreeMap<PublicKey, (Vec<HeldBack>, Backlog)>,
    /// The stores that a backup would be found to lack.
    counted: Mark,
}

struct HeldBack {
    whole: Unsigned,
    /// The descriptors, each with its bit in the batch. A retirement needs no second, and is left out.
    keys: Vec<(usize, Key)>,
    /// What the question is about.
    selection: Digest,
    /// Each peer answers with the bits of the batch that it seconds.
    poll: Poll<u64>,
    seconded: u64,
    signed: u64,
    /// When to sign what is seconded, if the rest still isn't.
    sign_part: Option<Duration>,
}

impl Seconding {
    /// Returns the stores that an acceptance of these descriptors must follow, unless it is held back.
    pub(in crate::uploads) fn clear(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        memory: &mut Memory,
        (acceptance, keys): (Unsigned, &[(usize, Key)]),
    ) -> Option<Mark> {
        if cx.all_send_signatures() || keys.is_empty() {
            return Some(Mark::NONE);
        }
        let mark = self.promise(cx, effects, memory);
        // Nobody has accepted our own batch before we did.
        if acceptance.origin == cx.identity || !memory.may_predate_a_loss(acceptance.period) {
            return Some(mark);
        }
        self.hold_back(cx, acceptance, keys.to_vec());
        None
    }

    /// Tells a peer which of these we know for as long as a batch of this height lasts. One that is listed undoes nothing.
    pub fn handle_question(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        (ledger, memory): (&Ledger, &mut Memory),
        (peer, question): (PublicKey, Question),
        (height, keys): (Height, &[Key]),
    ) {
        let is_taken = |key: &Key| {
            ledger.remembers(key, height)
                || (cx.newest_body()).is_some_and(|it| it.shows_rank(key.0, key.1.into()))
        };
        let keys = keys.iter().take(MAX_BATCH_DESCRIPTORS).enumerate();
        let mask = keys.fold(0, |mask, (bit, key)| mask | u64::from(is_taken(key)) << bit);
        let mark = self.promise(cx, effects, memory);
        effects.send_after(mark, &[peer], Message::Taken { question, mask });
    }

    /// Counts all that is stored among our promises.
    fn promise(&mut self, cx: &Context, effects: &mut Effects, memory: &mut Memory) -> Mark {
        if self.counted < effects.mark() {
            memory.stamped(cx, effects);
            self.counted = effects.mark();
        }
        self.counted
    }

    fn hold_back(&mut self, cx: &Context, whole: Unsigned, mut keys: Vec<(usize, Key)>) {
        let (held_back, _) = self.origins.entry(whole.origin).or_default();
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
                selection: Digest::of_value(&(whole.batch, &keys)),
                poll: Poll::on_a_batch(cx),
                seconded: (keys.iter()).fold(whole.mask, |mask, (bit, _)| mask & !(1 << bit)),
                keys,
                signed: 0,
                sign_part: None,
            });
        }
    }

    pub fn handle_taken(&mut self, cx: &Context, peer: PublicKey, question: Question, mask: u64) {
        let all = self.origins.values_mut().flat_map(|it| &mut it.0);
        let Question { selection, asked } = question;
        for each in all.filter(|it| (it.selection, it.poll.asked) == (selection, asked)) {
            each.count(cx, peer, mask);
        }
    }

    /// Returns what may now be signed.
    pub(in crate::uploads) fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Vec<Unsigned> {
        let mut due = Vec::new();
        for (held_back, backlog) in self.origins.values_mut() {
            held_back.retain_mut(|each| {
                if each.poll.is_over(effects) {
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
    fn count(&mut self, cx: &Context, peer: PublicKey, taken: u64) {
        if cx.committee.seat_of(&peer).is_none() {
            return;
        }
        let seconds = self.poll.answers.entry(peer).or_default();
        for (place, (bit, _)) in self.keys.iter().enumerate() {
            *seconds |= (taken >> place & 1) << bit;
        }
        for bit in bits(*seconds) {
            let count = self.poll.count(|it| it >> bit & 1 == 1);
            self.seconded |= u64::from(count >= cx.enough_peers()) << bit;
        }
    }

    /// A liar can send us batches that it sends nobody else, so the questions on one origin's keep to its share.
    fn ask(&mut self, cx: &Context, effects: &mut Effects, backlog: &mut Backlog) {
        if backlog.left(cx) > cx.timing.upload / 2 {
            return effects.wake_at(cx.after(STRAGGLER_WAIT));
        }
        let (selection, open) = (self.selection, self.whole.mask & !self.seconded);
        let question = |asked| Message::AskTaken {
            question: Question { selection, asked },
            height: self.whole.height,
            keys: self.keys.iter().map(|(_, key)| *key).collect(),
        };
        if (self.poll).ask(cx, effects, |it| it & open == open, question) {
            let bytes = self.keys.len() * size_of::<Key>() + size_of::<Question>();
            backlog.add(cx.now.monotonic, Rate::of_an_origin(cx).time_for(bytes));
        }
    }
}
