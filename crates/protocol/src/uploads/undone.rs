//! The hand-overs that a voiding has undone.
//!
//! Their committees may have given receipts, and no true document says who those committees were. Two things follow.
//!
//! - Such a certificate carries the hand-overs that seated its committee, so that anyone can check all six acceptances.
//! - A leaver has its seat back without its newcomer's stamps, so it is [lost](crate::memory). It may have been
//!   down throughout, but a quorum released its seat, and one of those is among any five peers. So each answer
//!   to a catch-up names these hand-overs, and a leaver's answer counts only once it names its own.
//!
//! If nobody else has had the seat, leaver and newcomer have all its stamps between them. So while both have kept
//! their own, each counts as the other's sixth peer, and a hand-over that goes ahead after all needs nobody more.
//! To any other lost member, the two count as one.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Handover, Network, PublicKey, Revoked, Seat, Trust};

use crate::{
    Certified, Stored,
    context::Context,
    effects::Effects,
    message::{Certificate, Voided},
    records::{self, StartError, UNDONE},
};

/// How many committees are remembered. Each took a quorum of operators' approvals.
const MAX_UNDONE: usize = 64;

/// Each ends with a committee that may have been seated in void periods.
#[derive(Default)]
pub(crate) struct Undone(Vec<Trust>);

impl Undone {
    /// Also returns whether our own seat is among those that a new voiding has given back.
    pub fn restore<'a>(
        cx: &Context,
        stored: &Stored,
        confirmed: impl IntoIterator<Item = &'a Handover>,
    ) -> Result<(Self, bool), StartError> {
        let known: Voided = records::read(stored, UNDONE)?.unwrap_or_default();
        let mut undone = Self::default();
        // Operators may have taken back a voiding of unused periods. No leaver would believe us then.
        undone.learn(cx, known.undone.iter().filter(|it| may_be_undone(cx, it)));
        let heeded = undone.own(cx) * usize::from(Self::has_our_periods(cx, &known));
        undone.learn(cx, confirmed);
        let is_lost = undone.own(cx) > heeded;
        Ok((undone, is_lost))
    }

    /// Comes after the loss that they mean is stored.
    pub fn store(&self, cx: &Context, effects: &mut Effects) {
        if !self.0.is_empty() {
            effects.store(UNDONE, &Self::told(cx, self.0.iter(), None));
        }
    }

    /// What peers are told. One with a newer network file may know that our `pending` hand-over is undone.
    pub fn tell(&self, cx: &Context, pending: Option<&Handover>) -> Voided {
        Self::told(cx, self.open(cx), pending)
    }

    fn told<'a>(
        cx: &Context,
        trusts: impl Iterator<Item = &'a Trust>,
        pending: Option<&Handover>,
    ) -> Voided {
        let mut undone = Vec::new();
        for handover in trusts.flat_map(|it| unrecorded(cx, it)) {
            if !undone.contains(handover) {
                undone.push(handover.clone());
            }
        }
        Voided {
            periods: void_digest(cx.network()),
            undone,
            pending: pending.cloned().map(Box::new),
        }
    }

    pub fn has_our_periods(cx: &Context, told: &Voided) -> bool {
        told.periods == void_digest(cx.network())
    }

    /// Those of a peer's hand-overs that our void periods may have undone.
    pub fn named_by<'a>(cx: &Context, told: &'a Voided) -> impl Iterator<Item = &'a Handover> {
        let is_outdated = !Self::has_our_periods(cx, told);
        let pending = told.pending.as_deref().filter(|_| is_outdated);
        (told.undone.iter().take(MAX_UNDONE).chain(pending)).filter(|it| may_be_undone(cx, it))
    }

    /// Takes hand-overs, each after those that it follows, until one isn't approved. Returns whether any was new.
    pub fn learn<'a>(
        &mut self,
        cx: &Context,
        handovers: impl IntoIterator<Item = &'a Handover>,
    ) -> bool {
        let mut has_news = false;
        for handover in handovers {
            let is_it = |it: &Handover| it.digest() == handover.digest();
            let known = self.0.iter().filter_map(|it| it.handovers().last());
            if known.chain(recorded(cx)).any(is_it) {
                continue;
            }
            // A hand-over doesn't name the one before it, and its approvers may sit in several of these.
            let before = handover.epoch.previous();
            let mut bases = Vec::from_iter(self.0.iter().map(|it| it.until(before)));
            bases.push(cx.trust.until(before));
            let mut followed: Vec<Trust> = Vec::new();
            for base in bases.iter().filter(|it| it.committee().epoch() == before) {
                let is_repeated = |it: &Trust| it.handovers().starts_with(base.handovers());
                if !followed.iter().any(is_repeated) {
                    followed.extend(base.extended(std::slice::from_ref(handover)));
                }
            }
            if followed.is_empty() {
                break;
            }
            self.0.extend(followed);
            self.0.drain(..self.0.len().saturating_sub(MAX_UNDONE));
            has_news = true;
        }
        has_news
    }

    /// How many of them gave our own seat away.
    pub fn own(&self, cx: &Context) -> usize {
        self.unseating(cx, cx.identity).count()
    }

    /// Whether this peer has its seat back, and may not know that it lacks its newcomer's stamps.
    pub fn is_news_to(&self, cx: &Context, peer: PublicKey, told: &Voided) -> bool {
        self.unseating(cx, peer).any(|handover| {
            !Self::has_our_periods(cx, told)
                || !(told.undone.iter()).any(|it| it.digest() == handover.digest())
        })
    }

    /// All who may have got a seat by them.
    pub fn newcomers(&self, cx: &Context) -> Vec<PublicKey> {
        Vec::from_iter(self.handovers(cx).map(|it| it.member.identity))
    }

    /// The one who may have had this member's seat, unless there are several.
    pub fn only_newcomer(&self, cx: &Context, leaver: PublicKey) -> Option<PublicKey> {
        let seat = cx.committee.seat_of(&leaver)?;
        let mut others = (self.handovers(cx))
            .filter(|it| it.seat == seat && it.member.identity != leaver)
            .map(|it| it.member.identity);
        others.next().filter(|first| others.all(|it| it == *first))
    }

    /// Each peer whose seat only one other may have had, with that one, if it has no seat now.
    pub fn pairs(&self, cx: &Context) -> BTreeMap<PublicKey, PublicKey> {
        let pairs =
            (cx.peers().into_iter()).filter_map(|it| Some((it, self.only_newcomer(cx, it)?)));
        BTreeMap::from_iter(pairs.filter(|(_, it)| cx.committee.seat_of(it).is_none()))
    }

    /// Whether this peer has no seat, and neither of us knows of a third who may have had ours.
    pub fn shares_seat(&self, cx: &Context, peer: PublicKey, told: &Voided) -> bool {
        cx.committee.seat_of(&peer).is_none()
            && self.has_only_held(cx, cx.seat(), [peer, cx.identity], told)
    }

    /// Whether this peer is one of a [pair](Self::pairs), and knows of a third who may have had their seat.
    pub fn parts_a_pair(&self, cx: &Context, peer: PublicKey, told: &Voided) -> bool {
        (self.pairs(cx).into_iter()).any(|(leaver, newcomer)| {
            let (seat, pair) = (cx.committee.seat_of(&leaver), [leaver, newcomer]);
            pair.contains(&peer) && !self.has_only_held(cx, seat, pair, told)
        })
    }

    fn has_only_held(
        &self,
        cx: &Context,
        seat: Option<Seat>,
        holders: [PublicKey; 2],
        told: &Voided,
    ) -> bool {
        (self.handovers(cx).chain(&told.undone))
            .filter(|it| Some(it.seat) == seat)
            .all(|it| holders.contains(&it.member.identity))
    }

    /// Whether it knows of none that still matters.
    pub fn is_empty(&self, cx: &Context) -> bool {
        self.handovers(cx).next().is_none()
    }

    /// Whether so many seats changed hands that all of an upload's honest stampers may be newcomers.
    pub fn are_many(&self, cx: &Context) -> bool {
        let newcomers =
            (self.handovers(cx)).filter(|it| cx.committee.seat_of(&it.member.identity).is_none());
        let seats = BTreeSet::from_iter(newcomers.map(|it| it.seat));
        seats.len() + cx.committee.liars() >= cx.committee.quorum()
    }

    fn handovers(&self, cx: &Context) -> impl Iterator<Item = &Handover> {
        self.open(cx).flat_map(|it| unrecorded(cx, it))
    }

    fn unseating(&self, cx: &Context, leaver: PublicKey) -> impl Iterator<Item = &Handover> {
        self.open(cx).flat_map(move |trust| {
            unrecorded(cx, trust).iter().filter(move |handover| {
                let before = trust.committee_at(handover.epoch.previous());
                // A member that only changes its address keeps its stamps.
                before.is_some_and(|it| it.seat_of(&leaver) == Some(handover.seat))
                    && handover.member.identity != leaver
            })
        })
    }

    /// Those that go on from our newest document. If that records a rival, it was made after the voiding, and
    /// lists all that was owed.
    fn open(&self, cx: &Context) -> impl Iterator<Item = &Trust> {
        (self.0.iter()).filter(|it| shared(cx, it) == recorded(cx).len())
    }

    /// Reads a stored certificate, with the hand-overs that say who accepted it, if we know those.
    pub fn read(&self, cx: &Context, stored: &Certificate) -> Option<Certified> {
        let mut certified =
            Certified::unchecked(stored, cx.committee.quorum()).expect("read before");
        certified.handovers = self.needed_by(cx, &certified)?;
        Some(certified)
    }

    /// The hand-overs that a certificate must carry, unless no committee that we know of has accepted it.
    /// Peers would then refuse every vote that named it, and nothing expires without a document.
    pub fn needed_by(&self, cx: &Context, certified: &Certified) -> Option<Vec<Handover>> {
        let date = certified.date;
        if !date.may_follow_void(cx.network()) {
            return Some(Vec::new());
        }
        let mut trusts = [&cx.trust].into_iter().chain(&self.0);
        let trust = trusts.find(|it| certified.verify(it, Revoked::Ignored).is_ok())?;
        Some(unrecorded(cx, &trust.until(date.epoch)).to_vec())
    }
}

fn may_be_undone(cx: &Context, handover: &Handover) -> bool {
    (cx.network().file().void.iter()).any(|it| handover.may_be_named_in(it.last))
}

fn void_digest(network: &Network) -> Digest {
    Digest::of_value(&network.file().void)
}

fn recorded(cx: &Context) -> &[Handover] {
    cx.newest_body().map_or(&[], |body| &body.handovers)
}

/// How many of these hand-overs our newest document has too.
fn shared(cx: &Context, trust: &Trust) -> usize {
    let pairs = trust.handovers().iter().zip(recorded(cx));
    pairs.take_while(|(a, b)| a.digest() == b.digest()).count()
}

fn unrecorded<'a>(cx: &Context, trust: &'a Trust) -> &'a [Handover] {
    &trust.handovers()[shared(cx, trust)..]
}
