//! Tells peers which uploads we hold, and fetches those that they tell us of.
//!
//! A liar can have one authority stamp what no other has seen, and that authority's vote will name
//! it. So each tells the others what it has stamped, and they fetch it before the cut.
//!
//! A liar can also claim to have stamped something, tell only the next leader, and name it in its own
//! vote. So what we fetch on a peer's word we tell on, once, and within that peer's
//! [share](super::share). A leader can then take all that it has told for spread.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use lanternway_format::{Digest, PublicKey, Seat};

use super::{
    Holdings,
    share::{self, Backlog, Rate},
};
use crate::{
    Message,
    certified::{Date, Dated},
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Item, Told},
    records::Record,
};

/// The most digests in one message.
const MAX_TOLD: usize = 4096;

/// How many uploads are asked for at once, of each kind that a peer has told us of.
const MAX_ASKED: usize = 128;

/// An honest peer tells on what both liars told it, and some of what honest ones did.
const FETCHED_RATE_FACTOR: u64 = 3;

#[derive(Default)]
pub(crate) struct Spreader {
    /// What we have yet to tell, and when we will.
    news: Told,
    due: Option<Duration>,
    /// For each peer, what it has stamped and what it has fetched.
    heard: BTreeMap<PublicKey, [Heard; 2]>,
}

/// What one peer has told us of and we have yet to deal with.
#[derive(Default)]
struct Heard {
    /// Each with the time from which it is worth fetching.
    queue: VecDeque<(Digest, Duration)>,
    backlog: Backlog,
    /// The certificate of the last upload. Its next ones come with it.
    last_proof: Option<Record>,
}

impl Spreader {
    pub(super) fn tell_stamped(&mut self, descriptors: &[Digest]) {
        self.news.stamped.extend(descriptors);
    }

    /// Tells these peers of all that our next vote would name, in place of all that we told before.
    pub fn tell_anew(&self, effects: &mut Effects, held: &Holdings, peers: &[PublicKey]) {
        let told = Told {
            is_anew: true,
            stamped: held.stamped_and_unlisted(),
            fetched: Vec::new(),
        };
        send(effects, peers, told);
    }

    pub fn handle_told(&mut self, cx: &Context, held: &mut Holdings, from: PublicKey, told: Told) {
        let Some(seat) = cx.committee.seat_of(&from) else {
            return;
        };
        let kinds = self.heard.entry(from).or_default().iter_mut();
        for (heard, descriptors) in kinds.zip([told.stamped, told.fetched]) {
            if told.is_anew {
                heard.queue.clear();
            }
            for descriptor in descriptors {
                // An honest origin's own copy is usually on its way, so we give that a grace.
                if !note_holder(held, seat, descriptor) && heard.queue.len() < share::entries(cx) {
                    (heard.queue).push_back((descriptor, cx.after(cx.timing.grace)));
                }
            }
        }
    }

    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &mut Holdings,
        fetcher: &mut Fetcher,
    ) {
        (self.heard).retain(|peer, _| cx.committee.seat_of(peer).is_some());
        let date = Date::oldest_on(cx.newest_body(), cx.committee.epoch());
        for (peer, [stamped, fetched]) in &mut self.heard {
            let seat = cx.committee.seat_of(peer).expect("others were dropped");
            let kinds = [(stamped, Some(&mut self.news.fetched)), (fetched, None)];
            for (heard, tell_on) in kinds {
                if !heard.settle(cx, held, seat, tell_on) {
                    effects.wake_at(cx.after(cx.timing.grace));
                    continue;
                }
                for &(descriptor, from) in heard.queue.iter().take(MAX_ASKED) {
                    if !effects.wait_until(from) {
                        break;
                    } else if held.get(&descriptor).is_none() {
                        let item = Item::Descriptor(Dated { descriptor, date });
                        fetcher.want(cx, effects, item, *peer);
                    }
                }
            }
        }
        // One message for many batches keeps telling cheap.
        if self.news != Told::default() {
            let due = *self.due.get_or_insert(cx.after(cx.timing.grace / 5));
            if effects.wait_until(due) {
                self.due = None;
                send(effects, &cx.peers(), mem::take(&mut self.news));
            }
        }
    }
}

impl Heard {
    /// Takes what has arrived off the front of the queue, and charges the peer for it. Returns
    /// whether the peer's share has room for more.
    fn settle(
        &mut self,
        cx: &Context,
        held: &mut Holdings,
        seat: Seat,
        mut tell_on: Option<&mut Vec<Digest>>,
    ) -> bool {
        while let Some(&(descriptor, _)) = self.queue.front() {
            let is_told = note_holder(held, seat, descriptor);
            let Some(upload) = held.get_mut(&descriptor) else {
                break;
            };
            if !is_told {
                let proof = upload.proof();
                let is_another = self.last_proof.as_ref() != Some(proof.record());
                let bytes = upload.bytes + usize::from(is_another) * proof.overhead_bytes;
                let factor = tell_on.as_ref().map_or(FETCHED_RATE_FACTOR, |_| 1);
                let sending_time = Rate::of_the_liars(cx).times(factor).time_for(bytes);
                if sending_time > self.backlog.room(cx) {
                    return false;
                }
                self.backlog.add(cx.now.monotonic, sending_time);
                self.last_proof = Some(proof.record().clone());
                if let Some(news) = &mut tell_on {
                    upload.is_told = true;
                    news.push(descriptor);
                }
            }
            self.queue.pop_front();
        }
        true
    }
}

/// Records that a peer holds an upload. Returns whether we have told of it ourselves.
fn note_holder(held: &mut Holdings, seat: Seat, descriptor: Digest) -> bool {
    held.get_mut(&descriptor).is_some_and(|upload| {
        upload.holders |= 1 << seat.0;
        upload.is_told
    })
}

fn send(effects: &mut Effects, peers: &[PublicKey], mut told: Told) {
    while told != Told::default() {
        let take = |all: &mut Vec<Digest>| all.drain(..all.len().min(MAX_TOLD / 2)).collect();
        let part = Told {
            is_anew: mem::take(&mut told.is_anew),
            stamped: take(&mut told.stamped),
            fetched: take(&mut told.fetched),
        };
        effects.send_to(peers, Message::Told(part));
    }
}
