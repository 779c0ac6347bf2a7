//! Asks peers for things named by digest.
//!
//! Each tick, every part of the authority says again what it lacks and who should have it. So a
//! reference that a liar left dangling costs nothing once the message that made it is replaced.
//!
//! One answer is enough, so an item's sources are asked in turn. Each gets its time when it is
//! first named, and from then on has a timer of its own. Nothing that another source does moves it.
//!
//! When our link is full every answer is slow, and copies would only make it slower. So an upload that
//! another peer owes is asked for again only after twice the time that this peer's own answers take.

mod overheard;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use lanternway_format::{Digest, PublicKey};

use crate::{
    Message,
    context::Context,
    effects::Effects,
    message::{Date, Dated, Item},
};

/// The most items in one request.
pub(crate) const MAX_FETCH_ITEMS: usize = 512;

/// The most items first asked of one peer in one tick.
const MAX_ITEMS_AT_ONCE: usize = 8 * MAX_FETCH_ITEMS;

/// The longest that we take a peer's answers to need. Liars can fill our link for a while, and must not
/// hold up copies for long after that.
const MAX_DELAY_VIEWS: u32 = 2;

#[derive(Default)]
pub(crate) struct Fetcher {
    pub overheard: overheard::Overheard,
    /// For each of those that we have sent ourselves, the peer whose answer it stands in for.
    spared: VecDeque<PublicKey>,
    wants: BTreeMap<Item, Want>,
    requests: BTreeMap<PublicKey, Vec<Item>>,
    /// When each peer may next be asked for a document.
    next_body: BTreeMap<PublicKey, Duration>,
    last_answers: BTreeMap<PublicKey, Answer>,
    slowest: BTreeMap<PublicKey, Slowest>,
    /// Our newest document when we last said what we want.
    base: Option<Digest>,
    /// When we asked to run again.
    next_tick: Duration,
    /// When we last ran after a pause of our own, which says nothing of any peer.
    resumed: Duration,
}

#[derive(Clone, Copy)]
struct Answer {
    asked: Duration,
    came: Duration,
}

/// The slowest of a peer's recent answers.
#[derive(Clone, Copy)]
struct Slowest {
    took: Duration,
    /// When it is forgotten.
    until: Duration,
}

struct Want {
    /// Whether it was wanted in this tick.
    live: bool,
    /// When the next source to be named has its turn.
    next_turn: Duration,
    first_asked: Option<Duration>,
    sources: BTreeMap<PublicKey, Source>,
}

struct Source {
    /// When it is to be asked, or asked again.
    due: Duration,
    /// When it was last asked.
    asked: Duration,
    times_asked: u32,
    owes_answer: bool,
    /// Before this it isn't asked, even beside other items.
    held_back_until: Duration,
}

impl Source {
    fn ask(&mut self, cx: &Context, effects: &mut Effects) {
        // The wait doubles, since a large answer may still be on its way.
        self.due = cx.after(cx.timing.resend * (1 << self.times_asked.min(3)));
        (self.times_asked, self.owes_answer) = (self.times_asked + 1, true);
        self.asked = cx.now.monotonic;
        effects.wake_at(self.due);
    }
}

impl Fetcher {
    /// Says that we lack an item, and that this peer should have it. It is asked when its turn
    /// comes.
    pub fn want(&mut self, cx: &Context, effects: &mut Effects, item: Item, peer: PublicKey) {
        self.want_for_turn(cx, effects, item, peer, cx.timing.grace / 2);
    }

    /// The same where there is no time for turns.
    pub fn want_at_once(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        item: Item,
        peer: PublicKey,
    ) {
        self.want_for_turn(cx, effects, item, peer, Duration::ZERO);
    }

    /// Whether we have said so in this tick, and have named that peer.
    pub fn is_wanted(&self, item: Item, peer: &PublicKey) -> bool {
        (self.wants.get(&item)).is_some_and(|want| want.live && want.sources.contains_key(peer))
    }

    /// Whether any peer has been named for this upload.
    pub fn has_source(&self, descriptor: Digest) -> bool {
        self.wants_of(descriptor).next().is_some()
    }

    /// Catching up and each vote may want an upload under dates of their own.
    fn wants_of(&self, descriptor: Digest) -> impl Iterator<Item = &Want> {
        let date = Date::default();
        let later = (self.wants).range(Item::Descriptor(Dated { descriptor, date })..);
        let is_same =
            move |item: &Item| matches!(item, Item::Descriptor(it) if it.descriptor == descriptor);
        (later.take_while(move |(item, _)| is_same(item))).map(|(_, want)| want)
    }

    fn want_for_turn(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        item: Item,
        peer: PublicKey,
        turn: Duration,
    ) {
        if peer == cx.identity {
            return;
        }
        let copy_wait = self.copy_wait(cx, item, &peer, turn);
        let want = self.wants.entry(item).or_insert(Want {
            live: true,
            first_asked: None,
            next_turn: cx.now.monotonic,
            sources: BTreeMap::new(),
        });
        want.live = true;
        let source = want.sources.entry(peer).or_insert_with(|| {
            let due = want.next_turn;
            want.next_turn += turn;
            Source {
                due,
                asked: Duration::ZERO,
                times_asked: 0,
                owes_answer: false,
                held_back_until: Duration::ZERO,
            }
        });
        if turn.is_zero() && source.times_asked == 0 {
            source.due = Duration::ZERO;
        }
        let (asked, wait) = copy_wait
            .filter(|_| source.times_asked == 0)
            .unwrap_or_default();
        source.held_back_until = asked + wait;
        if !effects.wait_until(source.due.max(asked + 2 * wait)) {
            return;
        }
        // A peer answers in order. While its earlier answers are still coming, asking again would only
        // fill a slow link with copies.
        let is_ahead = |it: &&Answer| source.owes_answer && it.asked <= source.asked;
        if let Some(last) = self.last_answers.get(&peer).filter(is_ahead)
            && !effects.wait_until(last.came + cx.timing.resend)
        {
            return;
        }
        let request = self.requests.entry(peer).or_default();
        if request.len() >= MAX_ITEMS_AT_ONCE {
            return effects.wake_at(cx.after(cx.timing.grace / 2));
        }
        // A document is costly to read, and a liar can claim any number of new ones.
        if matches!(item, Item::Body(_))
            && !effects.every(self.next_body.entry(peer).or_default(), cx.timing.grace)
        {
            return;
        }
        request.push(item);
        source.ask(cx, effects);
        want.first_asked.get_or_insert(cx.now.monotonic);
    }

    /// If this upload is already on its way, and this peer's answers have lately taken longer than a turn and a
    /// round trip: when it was first asked for, and how long they took.
    fn copy_wait(
        &self,
        cx: &Context,
        item: Item,
        peer: &PublicKey,
        turn: Duration,
    ) -> Option<(Duration, Duration)> {
        let (Item::Descriptor(Dated { descriptor, .. }), Some(last)) =
            (item, self.slowest.get(peer))
        else {
            return None;
        };
        if turn.is_zero() || last.took <= cx.timing.grace || last.until <= cx.now.monotonic {
            return None;
        }
        let asked = self.wants_of(descriptor).filter_map(|it| it.first_asked);
        Some((asked.min()?, last.took))
    }

    /// Sends this tick's requests, and forgets what is no longer wanted.
    pub fn flush(&mut self, cx: &Context, effects: &mut Effects) {
        self.wants.retain(|_, want| mem::take(&mut want.live));
        self.base = cx.newest().map(|document| document.digest());
        for (peer, mut items) in mem::take(&mut self.requests) {
            // Uploads that are asked for apart come in a certificate each. A liar that names them first
            // could give each a turn of its own, so a peer is asked for all of its at its first turn.
            let is_upload = |item: &Item| matches!(item, Item::Descriptor(_));
            if items.iter().any(is_upload) {
                for (item, want) in self.wants.iter_mut().filter(|(item, _)| is_upload(item)) {
                    if let Some(source) = want.sources.get_mut(&peer)
                        && source.times_asked == 0
                        && source.held_back_until <= cx.now.monotonic
                        && items.len() < MAX_ITEMS_AT_ONCE
                    {
                        source.ask(cx, effects);
                        want.first_asked.get_or_insert(cx.now.monotonic);
                        items.push(*item);
                    }
                }
            }
            self.answer_from_overheard(cx, effects, peer, &mut items);
            for items in items.chunks(MAX_FETCH_ITEMS) {
                effects.send(
                    peer,
                    Message::Fetch {
                        items: items.to_vec(),
                        base: self.base,
                    },
                );
            }
        }
        self.notice_pause(cx);
        self.next_tick = effects.wakeup();
    }

    /// Only a first request is answered so. If the copy is of no use, the repeat goes to the peer.
    fn answer_from_overheard(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        peer: PublicKey,
        items: &mut Vec<Item>,
    ) {
        let mut answers = Vec::new();
        items.retain(|item| {
            let source = self.wants.get(item).and_then(|it| it.sources.get(&peer));
            if let Item::Descriptor(upload) = item
                && source.is_some_and(|it| it.times_asked == 1)
                && let Some(copy) = self.overheard.take(*upload)
            {
                if !answers.iter().any(|it| Arc::ptr_eq(it, &copy)) {
                    answers.push(copy);
                }
                return false;
            }
            true
        });
        for answer in answers {
            self.spared.push_back(peer);
            effects.send(
                cx.identity,
                Message::Certificate(Arc::unwrap_or_clone(answer)),
            );
        }
    }

    /// The peer that the next certificate from ourselves was asked of.
    pub fn next_spared(&mut self) -> Option<PublicKey> {
        self.spared.pop_front()
    }

    fn notice_pause(&mut self, cx: &Context) {
        if cx.now.monotonic > self.next_tick + cx.timing.grace {
            self.resumed = cx.now.monotonic;
        }
    }

    /// Whether this is the first answer to a request of ours. Others aren't worth checking.
    pub fn accept_answer(&mut self, cx: &Context, item: Item, from: PublicKey) -> bool {
        let want = self.wants.get_mut(&item);
        let source = want.and_then(|want| want.sources.get_mut(&from));
        let Some(source) = source.filter(|source| source.owes_answer) else {
            return false;
        };
        source.owes_answer = false;
        let (asked, came) = (source.asked, cx.now.monotonic);
        self.last_answers.insert(from, Answer { asked, came });
        self.notice_pause(cx);
        let took = came - asked.max(self.resumed);
        self.expect_delay(cx, from, took.min(MAX_DELAY_VIEWS * cx.timing.view));
        true
    }

    /// Takes it that this peer's answers take so long, for twice that time.
    pub fn expect_delay(&mut self, cx: &Context, peer: PublicKey, took: Duration) {
        let is_slower = |it: &Slowest| it.took > took && it.until > cx.now.monotonic;
        if !self.slowest.get(&peer).is_some_and(is_slower) {
            let until = cx.after(2 * took);
            self.slowest.insert(peer, Slowest { took, until });
        }
    }

    /// The same for a descriptor in a certificate of this date, which answers older requests too.
    pub fn accept_descriptor(&mut self, cx: &Context, got: Dated, from: PublicKey) -> bool {
        // One that another peer gave us first still shows that this one's answers are on their way.
        if let Some(last) = self.last_answers.get_mut(&from) {
            last.came = cx.now.monotonic;
        }
        let (first, last) = got.and_older().into_inner();
        let wants = self
            .wants
            .range(Item::Descriptor(first)..=Item::Descriptor(last));
        let is_met =
            |item: &Item| matches!(item, Item::Descriptor(it) if got.date.outlasts(it.date));
        let met: Vec<_> = wants.map(|(item, _)| *item).filter(is_met).collect();
        met.into_iter()
            .fold(false, |any, item| self.accept_answer(cx, item, from) | any)
    }

    /// Asks a peer for no document until four views have passed, since it sent one that was of no
    /// use. A few kilobytes can take a large part of a view to decode.
    pub fn shun(&mut self, cx: &Context, peer: PublicKey) {
        // Unless a newer document has only just come, and has overtaken a true answer.
        if self.base == cx.newest().map(|document| document.digest()) {
            self.next_body.insert(peer, cx.after(4 * cx.timing.view));
        }
    }

    /// Requests to this peer may have been lost.
    pub fn retry(&mut self, peer: PublicKey) {
        self.last_answers.remove(&peer);
        let wants = self.wants.values_mut();
        for source in wants.filter_map(|want| want.sources.get_mut(&peer)) {
            if source.owes_answer {
                source.due = Duration::ZERO;
            }
        }
    }
}
