//! Tells peers which uploads we hold, and fetches those that they tell us of.
//!
//! A liar can have one authority stamp what no other has seen, and that authority's vote will name
//! it. So each tells the others what it has stamped, and they fetch it before the cut.
//!
//! A liar can also claim to have stamped something, tell only the next leader, and name it in its own
//! vote. So what we fetch on a peer's word we tell on, once, and within that peer's
//! [share](super::share). A leader can then take all that it has told for spread.
//!
//! One upload's certificates can differ twentyfold in size. So a peer is charged only for a certificate
//! that it gave us itself, and that is the one that we pass on.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use lanternway_format::{Digest, PublicKey, Seat};

use super::{
    Holdings,
    ledger::MAX_WAITING_REVISIONS,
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
///
/// A request may end in the middle of a certificate, which then comes twice. So we ask for more only
/// when half have come. If each answer drew a request, certificates would come in ever more pieces.
const MAX_ASKED: usize = 256;

/// An honest peer tells on what both liars told it, and some of what honest ones did.
const FETCHED_RATE_FACTOR: u64 = 3;

#[derive(Default)]
pub(crate) struct Spreader {
    /// What we have yet to tell, and when we will.
    news: Told,
    due: Option<Duration>,
    /// For each peer, what it has stamped and what it has fetched.
    heard: BTreeMap<PublicKey, [Heard; 2]>,
    /// For each peer, whether it has asked to be told anew, and when it may next be.
    askers: BTreeMap<PublicKey, (bool, Duration)>,
}

/// What one peer has told us of and we have yet to deal with.
#[derive(Default)]
struct Heard {
    queue: VecDeque<Entry>,
    /// How many of the first in the queue we are asking for.
    asked: usize,
    /// Whether we stopped asking short of the queue's end.
    is_cut: bool,
    backlog: Backlog,
    /// The certificate of the last upload. Its next ones come with it.
    last_proof: Option<Record>,
}

#[derive(Clone, Copy)]
struct Entry {
    descriptor: Digest,
    /// The time from which it is worth fetching.
    from: Duration,
    /// Whether the request before ended just before it. If that split its certificate, the peer is not
    /// to blame, and an honest peer's share has no room to pay twice.
    follows_cut: bool,
}

impl Spreader {
    pub(super) fn tell_stamped(&mut self, descriptors: &[Digest]) {
        self.news.stamped.extend(descriptors);
    }

    /// Tells these peers of all that we have told of and still hold, in place of all that we told before.
    pub fn tell_anew(&self, effects: &mut Effects, held: &Holdings, peers: &[PublicKey]) {
        send(effects, peers, all_told(held));
    }

    /// A peer that had the document first has told us anew already, while we held what we have now
    /// dropped. So we ask each to do that again.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        self.news = Told::default();
        let told = Told {
            asks_anew: true,
            ..all_told(held)
        };
        send(effects, &cx.peers(), told);
    }

    pub fn handle_told(&mut self, cx: &Context, held: &mut Holdings, from: PublicKey, told: Told) {
        let Some(seat) = cx.committee.seat_of(&from) else {
            return;
        };
        self.askers.entry(from).or_default().0 |= told.asks_anew;
        // What doesn't fit is never fetched, so there is room for all that can wait to be listed.
        let most = MAX_WAITING_REVISIONS * share::entries(cx);
        let kinds = self.heard.entry(from).or_default().iter_mut();
        for (heard, descriptors) in kinds.zip([told.stamped, told.fetched]) {
            if told.is_anew {
                heard.queue.clear();
                (heard.asked, heard.is_cut) = (0, false);
            }
            for descriptor in descriptors {
                // An honest origin's own copy is usually on its way, so we give that a grace.
                if !note_holder(held, seat, descriptor) && heard.queue.len() < most {
                    heard.queue.push_back(Entry {
                        descriptor,
                        from: cx.after(cx.timing.grace),
                        follows_cut: false,
                    });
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
        let mut lacking = Vec::new();
        for (peer, [stamped, fetched]) in &mut self.heard {
            let seat = cx.committee.seat_of(peer).expect("others were dropped");
            let kinds = [(stamped, Some(&mut self.news.fetched)), (fetched, None)];
            for (heard, tell_on) in kinds {
                match heard.settle(cx, held, seat, tell_on) {
                    Some(next) => lacking.push((*peer, next)),
                    None => effects.wake_at(cx.after(cx.timing.grace)),
                }
            }
        }
        for (peer, next) in lacking {
            for Entry {
                descriptor, from, ..
            } in next
            {
                // Another peer's share may just have paid for it.
                let is_told = held.get(&descriptor).is_some_and(|it| it.is_told);
                if !is_told && effects.wait_until(from) {
                    let item = Item::Descriptor(Dated { descriptor, date });
                    fetcher.want(cx, effects, item, peer);
                }
            }
        }
        for (peer, (has_asked, next)) in &mut self.askers {
            if *has_asked && effects.every(next, cx.timing.resend) {
                *has_asked = false;
                send(effects, &[*peer], all_told(held));
            }
        }
        // One message for many batches keeps telling cheap.
        if self.news != Told::default() {
            let due = *self.due.get_or_insert(cx.after(cx.timing.grace / 5));
            if effects.wait_until(due) {
                self.due = None;
                let mut news = mem::take(&mut self.news);
                // No honest vote names what is listed, and any number of descriptors can say that.
                news.stamped.retain(|it| held.is_unlisted(it));
                news.fetched.retain(|it| held.is_unlisted(it));
                send(effects, &cx.peers(), news);
            }
        }
    }
}

impl Heard {
    /// Takes what has arrived out of the first of the queue, and charges the peer for it. Returns the
    /// next to ask it for, unless its share has no room for more.
    fn settle(
        &mut self,
        cx: &Context,
        held: &mut Holdings,
        seat: Seat,
        mut tell_on: Option<&mut Vec<Digest>>,
    ) -> Option<Vec<Entry>> {
        let (mut lacking, mut has_room, mut asks_more) = (Vec::new(), true, false);
        while has_room && lacking.len() < MAX_ASKED {
            asks_more |= self.asked == 0 && lacking.len() <= MAX_ASKED / 2;
            let Some(mut next) = self.queue.pop_front_if(|_| self.asked > 0 || asks_more) else {
                break;
            };
            self.asked = self.asked.saturating_sub(1);
            let descriptor = next.descriptor;
            if note_holder(held, seat, descriptor) {
                continue;
            }
            let upload = match held.get_mut(&descriptor) {
                Some(upload) if upload.supplier == Some(seat) => upload,
                Some(upload) if upload.is_proven(cx) && tell_on.is_none() => continue,
                _ => {
                    next.follows_cut |= asks_more && mem::take(&mut self.is_cut);
                    lacking.push(next);
                    continue;
                }
            };
            let proof = upload.proof();
            let is_another = !next.follows_cut && self.last_proof.as_ref() != Some(proof.record());
            let bytes = upload.bytes + usize::from(is_another) * proof.overhead_bytes;
            let factor = tell_on.as_ref().map_or(FETCHED_RATE_FACTOR, |_| 1);
            let sending_time = Rate::of_the_liars(cx).times(factor).time_for(bytes);
            has_room = sending_time <= self.backlog.room(cx);
            if !has_room {
                lacking.push(next);
                continue;
            }
            self.backlog.add(cx.now.monotonic, sending_time);
            self.last_proof = Some(proof.record().clone());
            if let Some(news) = tell_on.as_mut().filter(|_| upload.is_proven(cx)) {
                upload.is_told = true;
                news.push(descriptor);
            }
        }
        self.asked += lacking.len();
        self.is_cut |= lacking.len() == MAX_ASKED && !self.queue.is_empty();
        (lacking.iter().rev()).for_each(|each| self.queue.push_front(*each));
        has_room.then_some(lacking)
    }
}

fn all_told(held: &Holdings) -> Told {
    Told {
        is_anew: true,
        asks_anew: false,
        stamped: held.told(true),
        fetched: held.told(false),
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
            asks_anew: mem::take(&mut told.asks_anew),
            stamped: take(&mut told.stamped),
            fetched: take(&mut told.fetched),
        };
        effects.send_to(peers, Message::Told(part));
    }
}
