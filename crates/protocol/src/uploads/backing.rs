//! Holds a stamp back until peers say that they have stored the same uploads.
//!
//! A lying origin can keep one authority's stamp, wait until that authority has lost its disk and caught up,
//! and only then gather the others. One of those others has helped it to catch up, and so
//! [knows of the loss](crate::memory::Memory::may_predate_a_loss). That one does as an honest origin would: it
//! signs only if a quorum has the uploads within one batch's time. Its stamp alone then shows four honest holders.
//!
//! Before genesis every stamp is held back, and needs all peers. A new host then passes for a founder, so any six may
//! make the first document.

use std::collections::VecDeque;

use lanternway_format::{Digest, Period, PublicKey};

use super::poll::Poll;
use crate::{
    Message, UploadError,
    context::Context,
    effects::{Effects, Mark},
    memory::Memory,
    message::{Date, Question},
};

/// How many of one origin's certificates are remembered. An honest one has far fewer under way.
pub(super) const MAX_REMEMBERED: usize = 256;

/// One origin's certificates that we have lately stored, oldest first.
#[derive(Default)]
pub(super) struct Backing {
    /// Each with the period from which our votes name it, and the stores that say so.
    stored: VecDeque<(Digest, Period, Mark)>,
    held_back: VecDeque<HeldBack>,
}

/// A stamp that is yet to be signed.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub selection: Digest,
    pub date: Date,
    pub stored: Mark,
}

impl Due {
    /// How many peers must have the uploads, if it is signed for this vote.
    ///
    /// It doesn't matter when they came. So the questions of genesis end with our first vote, and leave the links to
    /// the round.
    pub fn backers_needed(&self, cx: &Context, memory: &Memory, next_vote: Period) -> usize {
        if is_before_genesis(next_vote) {
            cx.peers().len()
        } else if memory.may_predate_a_loss(self.date.period) {
            cx.enough_peers()
        } else {
            0
        }
    }
}

struct HeldBack {
    due: Due,
    /// Each peer that has it answers with the period from which its votes name it.
    poll: Poll<Period>,
}

impl Backing {
    pub fn note_stored(&mut self, due: Due, from: Period) {
        push(&mut self.stored, (due.selection, from, due.stored));
    }

    pub fn stored_from(&self, selection: Digest) -> Option<(Period, Mark)> {
        let found = self.stored.iter().find(|(it, ..)| *it == selection);
        found.map(|(_, from, mark)| (*from, *mark))
    }

    pub fn hold_back(&mut self, cx: &Context, due: Due) {
        if !(self.held_back.iter()).any(|it| it.due.selection == due.selection) {
            let poll = Poll::on_a_batch(cx);
            push(&mut self.held_back, HeldBack { due, poll });
        }
    }

    pub fn handle_backing(&mut self, peer: PublicKey, question: Question, from: Period) {
        for each in &mut self.held_back {
            if (each.due.selection, each.poll.asked) == (question.selection, question.asked) {
                each.poll.answers.insert(peer, from);
            }
        }
    }

    /// Returns those that may now be stamped for `next`.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        memory: &Memory,
        next: Option<Period>,
    ) -> Vec<Due> {
        let mut backed = Vec::new();
        self.held_back.retain_mut(|each| {
            if each.poll.is_over(effects) {
                return false;
            }
            let timely = each.poll.count(|from| Some(*from) <= next);
            if next.is_some_and(|next| timely >= each.due.backers_needed(cx, memory, next)) {
                backed.push(each.due);
                return false;
            }
            let selection = each.due.selection;
            let question = |asked| Message::AskBacking(Question { selection, asked });
            each.poll.ask(cx, effects, |_| true, question);
            true
        });
        backed
    }
}

/// Whether a host that starts after a stamp for this vote could be a founder.
fn is_before_genesis(next_vote: Period) -> bool {
    next_vote <= Period(1)
}

/// The refusal of an upload whose time is up.
pub(super) fn too_few_holders(cx: &Context) -> UploadError {
    match is_before_genesis(cx.open_round().next()) {
        true => UploadError::Founding,
        false => UploadError::NoQuorum,
    }
}

fn push<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_REMEMBERED {
        queue.pop_front();
    }
    queue.push_back(item);
}
