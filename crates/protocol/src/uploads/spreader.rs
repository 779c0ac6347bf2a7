//! Tells peers which uploads we have stamped, and fetches those that they have.
//!
//! A liar can have one authority stamp what no other has seen, and that authority's vote will name
//! it. So each tells the others its [`Roll`] as it grows, and they fetch what they lack before the cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{Digest, PublicKey, Seat};

use super::{
    Holdings, Lacking,
    ledger::MAX_WAITING_REVISIONS,
    share::{self, Backlog, Rate},
};
use crate::{
    Message,
    context::Context,
    effects::Effects,
    fetch::{Fetcher, MAX_FETCH_ITEMS},
    message::{Brief, Date, Dated, Item, Roll, SignedVote, Told},
};

/// The most digests in one message.
const MAX_TOLD: usize = 4096;

#[derive(Default)]
pub(crate) struct Spreader {
    roll: Roll,
    /// How much of it we have told, and when we will tell the rest.
    told: usize,
    due: Option<Duration>,
    /// Its length when we last cut it down.
    compacted: usize,
    heard: BTreeMap<PublicKey, Heard>,
}

/// What one peer has told us.
#[derive(Default)]
struct Heard {
    roll: Roll,
    /// Those of its uploads that we may lack, each with the time from which it is worth fetching.
    /// Liars can slow each request by being asked first, and 256 at once would then barely keep up.
    lacking: Lacking<(Digest, Duration), MAX_FETCH_ITEMS>,
    /// The certificates that it has given us.
    backlog: Backlog,
    /// Its vote, while that names places which we have yet to be told of.
    brief: Option<Brief>,
    next_expansion: Duration,
}

impl Spreader {
    pub(super) fn tell_stamped(&mut self, held: &Holdings, descriptors: &[Digest]) {
        // No honest vote names what is listed, and any number of descriptors can say that.
        let unlisted = descriptors.iter().filter(|it| held.is_unlisted(it));
        self.roll.uploads.extend(unlisted);
    }

    /// Starts our roll again, after a document or once we have caught up. A document may have made us
    /// drop what a peer has told us of, so their rolls are gone through again too.
    pub fn start_again(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        self.roll.parent = cx.newest_period();
        self.roll.uploads = held.stamped_and_unlisted(cx);
        (self.told, self.compacted) = (0, 0);
        self.tell_news(cx, effects);
        for heard in self.heard.values_mut() {
            heard.lacking = Lacking::default();
            if heard.roll.parent >= cx.newest_period() {
                (heard.lacking).extend(heard.roll.told().map(|it| (it, cx.now.monotonic)));
            }
        }
    }

    /// Tells a peer all that it may have missed.
    pub fn repeat(&self, effects: &mut Effects, peer: PublicKey) {
        self.tell(effects, &[peer], 0);
    }

    fn tell_news(&mut self, cx: &Context, effects: &mut Effects) {
        self.tell(effects, &cx.peers(), self.told);
        (self.told, self.due) = (self.roll.uploads.len(), None);
    }

    fn tell(&self, effects: &mut Effects, peers: &[PublicKey], from: usize) {
        let stretches = self.roll.uploads[from..].chunks(MAX_TOLD);
        for (first, stamped) in (from as u32..).step_by(MAX_TOLD).zip(stretches) {
            let (parent, stamped) = (self.roll.parent, stamped.to_vec());
            effects.send_to(
                peers,
                Message::Told(Told {
                    parent,
                    first,
                    stamped,
                }),
            );
        }
    }

    /// Sends our vote to our peers, as a brief if it is long.
    pub fn send_vote(&mut self, cx: &Context, effects: &mut Effects, vote: &SignedVote) {
        self.tell_news(cx, effects);
        let brief = self.roll.abridge(vote).map(Message::VoteInBrief);
        effects.send_to(&cx.peers(), brief.unwrap_or(Message::Vote(vote.clone())));
    }

    /// Returns the peer's vote, if it was waiting for this.
    pub fn handle_told(
        &mut self,
        cx: &Context,
        held: &mut Holdings,
        from: PublicKey,
        told: &Told,
    ) -> Option<SignedVote> {
        let seat = cx.committee.seat_of(&from)?;
        let (most, heard) = (most_places(cx), self.heard.entry(from).or_default());
        // A peer that learns of a newer document votes again at once.
        if told.parent > heard.roll.parent {
            heard.next_expansion = Duration::ZERO;
        }
        if heard.roll.note(told, most) {
            heard.lacking = Lacking::default();
        }
        // A peer that is behind will start again, without what our document lists.
        if told.parent >= cx.newest_period() {
            let lacking = (told.stamped.iter()).filter(|it| !note_holder(cx, held, seat, it));
            // An honest origin's own copy is usually on its way, so we give that a grace.
            let entries = lacking.map(|it| (*it, cx.after(cx.timing.grace + cx.spreading_delay())));
            (heard.lacking).extend(entries.take(most.saturating_sub(heard.lacking.len())));
        }
        heard.expand(cx)
    }

    /// Returns the whole vote, unless it has to wait for the peer's roll. If that never comes, the peer
    /// will name its vote again, and we fetch it.
    pub fn handle_brief(
        &mut self,
        cx: &Context,
        from: PublicKey,
        brief: Brief,
    ) -> Option<SignedVote> {
        let heard = self.heard.entry(from).or_default();
        heard.brief = Some(brief);
        heard.expand(cx)
    }

    /// A vote's uploads, with those that we lack as their voter told of them. The vote has them in order of
    /// digest, and asked for so, nearly each would come in a certificate of its own.
    pub fn in_order_of_certificate(
        &self,
        held: &Holdings,
        voter: PublicKey,
        uploads: &[Digest],
    ) -> impl Iterator<Item = Digest> + use<> {
        let (mut all, lacking): (Vec<Digest>, _) =
            uploads.iter().partition(|it| held.get(it).is_some());
        let mut lacking = BTreeSet::from_iter(lacking);
        if let Some(heard) = self.heard.get(&voter).filter(|_| !lacking.is_empty()) {
            all.extend(heard.roll.told().filter(|it| lacking.remove(it)));
        }
        all.into_iter().chain(lacking)
    }

    /// Charges a peer for a certificate that it gave us. An honest one has only the liars' shares to
    /// give. It is allowed twice that, since our requests split some certificates.
    pub fn charge(&mut self, cx: &Context, from: PublicKey, bytes: usize) {
        let sending_time = Rate::of_the_liars(cx).times(2).time_for(bytes);
        let heard = self.heard.entry(from).or_default();
        heard.backlog.add(cx.now.monotonic, sending_time);
    }

    /// Asks for what peers have told of.
    pub fn fetch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &mut Holdings,
        fetcher: &mut Fetcher,
    ) {
        (self.heard).retain(|peer, _| cx.committee.seat_of(peer).is_some());
        let date = Date::oldest_on(cx.newest_body(), cx.committee.epoch());
        for (peer, heard) in &mut self.heard {
            let seat = cx.committee.seat_of(peer).expect("others were dropped");
            let has_room = !heard.backlog.room(cx).is_zero();
            if !has_room {
                effects.wake_at(cx.after(cx.timing.grace));
            }
            // What has been asked for stays wanted. Its answers would be lost, and it would all be asked again.
            let is_needed = |(it, _): &_| !note_holder(cx, held, seat, it);
            for &(descriptor, from) in heard.lacking.next_if(has_room, is_needed) {
                if effects.wait_until(from) {
                    let item = Item::Descriptor(Dated { descriptor, date });
                    fetcher.want(cx, effects, item, *peer);
                }
            }
        }
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        // Liars can have us stamp one relay again and again, until our peers have no place for what our
        // vote names. So we start again with only that.
        if self.roll.uploads.len() > most_places(cx).max(2 * self.compacted) {
            self.roll.uploads = held.best_stamped(cx);
            (self.told, self.compacted) = (0, self.roll.uploads.len());
        }
        // One message for many batches keeps telling cheap.
        if self.told < self.roll.uploads.len()
            && effects.wait_until(
                *self
                    .due
                    .get_or_insert(cx.after(cx.timing.grace / 5 + cx.spreading_delay() / 5)),
            )
        {
            self.tell_news(cx, effects);
        }
    }
}

impl Heard {
    fn expand(&mut self, cx: &Context) -> Option<SignedVote> {
        // A few bytes can stand for megabytes to sort and hash.
        let is_due = self.next_expansion <= cx.now.monotonic;
        let brief = (self.brief).take_if(|brief| is_due && self.roll.covers(brief))?;
        self.next_expansion = cx.after(cx.timing.view);
        let vote = self.roll.expand(&brief)?;
        // An honest peer that restarts has another roll, and we may have missed a part of that.
        let claim = vote.signed.claim;
        crate::evidence::check_envelope(&vote, claim.epoch, claim.period).ok()?;
        Some(vote)
    }
}

/// The longest roll that we keep of a peer. It has room for all that can wait to be listed.
fn most_places(cx: &Context) -> usize {
    MAX_WAITING_REVISIONS * share::entries(cx)
}

/// Records that a peer holds an upload. Returns whether we can prove it too.
fn note_holder(cx: &Context, held: &mut Holdings, seat: Seat, descriptor: &Digest) -> bool {
    held.get_mut(descriptor).is_some_and(|upload| {
        upload.holders |= 1 << seat.0;
        upload.is_proven(cx)
    })
}
