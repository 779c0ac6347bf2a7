//! Whether the network could still be founded a second time.
//!
//! A founder on a new host can't tell that it has run before. Three of those and three that never had a document
//! would begin a new chain, without the uploads that only the other three hold. Once seven seats have had a
//! document, any six include four of them, so three may lie or lose their hosts. Until then each stamp needs a
//! [seventh holder](crate::uploads).

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Body, Height, KeyRecord, Period, PublicKey, Seat};

use crate::{
    Event, Message, Stored, UploadError,
    context::Context,
    effects::Effects,
    records::{self, FOUNDING, StartError},
};

#[derive(Default)]
pub(crate) struct Founding {
    /// The seats that have had a document, each with the period of one, in case that is voided.
    seats: BTreeMap<Seat, Period>,
    /// The peers that say that they know of seven.
    sure_peers: BTreeSet<PublicKey>,
    /// Whether an earlier run has counted the documents on its disk, and no voiding has undone that count.
    pub has_counted: bool,
    /// What the last [`Event::Founding`] said.
    reported: Option<usize>,
}

impl Founding {
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        let seats: Option<BTreeMap<Seat, Period>> = records::read(stored, FOUNDING)?;
        // A seat is stored with one period only, so a document that still stands may show a voided seat too.
        let has_counted = (seats.as_ref())
            .is_some_and(|seats| !seats.values().any(|it| cx.network().is_void(*it)));
        let mut seats = seats.unwrap_or_default();
        seats.retain(|_, period| !cx.network().is_void(*period));
        Ok(Self {
            seats,
            sure_peers: BTreeSet::new(),
            has_counted,
            reported: None,
        })
    }
}

impl Context {
    /// Whether it has a document, and knows that seven seats have had one.
    pub fn is_founded(&self) -> bool {
        self.newest().is_some() && self.founding.seats.len() >= self.founding_holders()
    }

    /// How many must store an upload until then.
    pub fn founding_holders(&self) -> usize {
        (self.committee.quorum() + 1).min(self.committee.members().len())
    }

    /// The refusal of an upload whose time is up.
    pub fn too_few_holders(&self) -> UploadError {
        match self.is_founded() {
            true => UploadError::NoQuorum,
            false => UploadError::Founding(self.founding_holders()),
        }
    }

    /// Tells the operator while only a seventh seat can let six give receipts.
    pub fn report_founding(&mut self, effects: &mut Effects) {
        let is_waiting = self.newest().is_some() && !self.is_founded();
        let holders = is_waiting.then(|| self.founding_holders());
        if std::mem::replace(&mut self.founding.reported, holders) != holders {
            effects.emit(Event::Founding(holders));
        }
    }

    /// What it tells its peers, once it has a document.
    pub fn founding_news(&self) -> Option<Message> {
        let (period, is_founded) = (self.newest()?.period(), self.is_founded());
        Some(Message::HasDocument { period, is_founded })
    }

    /// Counts its own seat, and those that a document which it holds shows to have voted on a parent.
    pub fn count_founders_in(&mut self, effects: &mut Effects, body: &Body) {
        // Each document takes a period, so the first was for this one or an earlier one.
        let first = Period(body.period.0.saturating_sub(body.height.0)).next();
        let founded_by = self.network().schedule().valid_until(first).as_secs();
        // A key is listed once its seat has voted with it, or once any vote has carried its revocation.
        let is_later = |it: &&KeyRecord| it.revoked_below == 0 && it.certificate.from >= founded_by;
        let later_keys = body.keys.iter().filter(is_later).map(|it| it.seat);
        let voters = body.voters.iter().copied();
        let voters = voters.filter(|_| body.height > Height::FIRST);
        let seats = voters.chain(later_keys).chain(self.seat());
        self.count_founders(effects, seats, body.period);
    }

    /// Takes a peer's word that it has a document, and perhaps that it knows of seven seats that have had one.
    pub fn count_founder(
        &mut self,
        effects: &mut Effects,
        peer: PublicKey,
        (period, is_founded): (Period, bool),
    ) {
        let committee = self.committee.clone();
        self.count_founders(effects, committee.seat_of(&peer), period);
        let sure = &mut self.founding.sure_peers;
        sure.extend(is_founded.then_some(peer));
        sure.retain(|it| committee.seat_of(it).is_some());
        // One of them is honest. A newcomer may never meet a seventh seat itself.
        if sure.len() > committee.liars() && self.newest().is_some() {
            self.count_founders(effects, committee.seats(), self.newest_period());
        }
    }

    fn count_founders(
        &mut self,
        effects: &mut Effects,
        seats: impl IntoIterator<Item = Seat>,
        period: Period,
    ) {
        if self.is_founded() || self.network().is_void(period) {
            return;
        }
        let known = &mut self.founding.seats;
        let before = known.len();
        for seat in seats {
            known.entry(seat).or_insert(period);
        }
        if known.len() > before {
            effects.store(FOUNDING, known);
        }
    }
}
