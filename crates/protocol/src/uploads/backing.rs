//! Holds a stamp back until peers say that they have stored the same uploads.
//!
//! A lying origin can keep one authority's stamp, wait until that authority has lost its disk and caught up,
//! and only then gather the others. One of those others has helped it to catch up, and so
//! [knows of the loss](crate::memory::Memory::may_predate_a_loss). That one does as an honest origin would: it
//! signs only if a quorum has the uploads within one batch's time. Its stamp alone then shows four honest holders.
//!
//! Before genesis every stamp is held back, and needs all peers. A new host then passes for a founder, so any six may
//! make the first document.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lanternway_format::{Digest, Period, PublicKey};

use crate::{
    Message, UploadError,
    certified::Date,
    context::Context,
    effects::{Effects, Mark},
    memory::Memory,
    message::Question,
};

/// How many of one origin's certificates are remembered. An honest one has far fewer under way.
pub(super) const MAX_REMEMBERED: usize = 256;

/// The first and the longest wait before asking again. A stamp is held back for as long at any period, so these don't
/// shrink with it. Each certificate has 72 questions, and quicker repeats kept busy authorities busy.
const FIRST_WAIT: Duration = Duration::from_millis(125);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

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
    asking: Asking,
    due: Due,
    /// The peers that have it, each with the period from which its votes name it.
    backers: BTreeMap<PublicKey, Period>,
}

/// A question whose answers count for one batch's time.
pub(super) struct Asking {
    pub question: Question,
    give_up: Duration,
    ask_again: Duration,
    /// It doubles, since a peer may be down, or may never get the uploads.
    wait: Duration,
}

impl Asking {
    pub fn new(cx: &Context, selection: Digest) -> Self {
        let asked = cx.now.wall;
        Self {
            question: Question { selection, asked },
            give_up: cx.after(cx.timing.upload),
            // On full links, peers get the uploads up to this much later.
            ask_again: cx.after(cx.link_wait),
            wait: FIRST_WAIT,
        }
    }

    /// A backer that has since lost its disk waits just this long before it counts its peers' answers.
    pub fn is_over(&self, effects: &mut Effects) -> bool {
        effects.wait_until(self.give_up)
    }

    pub fn is_due(&mut self, cx: &Context, effects: &mut Effects) -> bool {
        let is_due = effects.every(&mut self.ask_again, self.wait + 2 * cx.link_wait);
        if is_due {
            self.wait = (2 * self.wait).min(LONGEST_WAIT);
        }
        is_due
    }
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
        let selection = due.selection;
        if (self.held_back.iter()).any(|it| it.asking.question.selection == selection) {
            return;
        }
        let held_back = HeldBack {
            asking: Asking::new(cx, selection),
            due,
            backers: BTreeMap::new(),
        };
        push(&mut self.held_back, held_back);
    }

    pub fn handle_backing(&mut self, peer: PublicKey, question: Question, from: Period) {
        for each in &mut self.held_back {
            if each.asking.question == question {
                each.backers.insert(peer, from);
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
            if each.asking.is_over(effects) {
                return false;
            }
            let timely = each.backers.values().filter(|from| Some(**from) <= next);
            if next.is_some_and(|next| timely.count() >= each.due.backers_needed(cx, memory, next))
            {
                backed.push(each.due);
                return false;
            }
            if each.asking.is_due(cx, effects) {
                let mut others = cx.peers();
                others.retain(|peer| !each.backers.contains_key(peer));
                effects.send_after(
                    Mark::NONE,
                    &others,
                    Message::AskBacking(each.asking.question),
                );
            }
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
