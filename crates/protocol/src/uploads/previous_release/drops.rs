//! An authority's own notes of who left, where the annex has none: in lists of merge version 6 or lower.
//!
//! Without them, every upload that is late at the move to version 7 would lie below its first floor.
//!
//! An authority notes each entry in the last document that can list it, before it votes on that document. Four honest
//! authorities cast such a vote for every entry that is dropped, and they leave no quorum for a renewal. One that may have
//! lost its note must refuse as if it had it. Notes follow from the documents alone, so it reads them back from its archive.

use std::{collections::BTreeSet, time::Duration};

use lanternway_format::{
    Body, Entry, Fingerprint, Height, Period,
    admission::{Departures, Edition},
};
use serde::{Deserialize, Serialize};

use crate::{
    Action, Stored,
    context::Context,
    effects::Effects,
    message::Date,
    records::{self, Record, StartError},
    uploads::dates::DOCUMENTS_KEPT,
};

const NOTE: Record = Record::before_votes("dropped-");
const SINCE: Record = Record::before_votes("drops-since");
const MOVED: Record = Record::before_votes("drops-moved");
/// Where releases 0.5.0 and 0.5.1 had that, after another place.
pub(super) const WATCH: Record = Record::before_votes("watch");

/// As many as the annex has retired keys. Past that the oldest are forgotten.
const MAX_NOTES: usize = 100_000;

#[derive(Default)]
pub(crate) struct Drops {
    notes: BTreeSet<Note>,
    /// Those of void documents. Their entries are back in the list, and will be dropped a second time.
    voided: BTreeSet<Note>,
    /// Since which document our seat has lost none, unless we take none.
    since: Option<Place>,
    /// Since when the annex remembered who left, in the first list that we have seen it do so.
    moved: Option<Period>,
    /// The newest document that we have notes of.
    newest: Period,
    /// The document to read back next, the period at which to stop, and when to ask.
    unread: Place,
    goal: Period,
    next_load: Duration,
}

/// A relay had been listed with this rank, by this document.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Note {
    relay: Fingerprint,
    rank: u64,
    by: Place,
}

/// Where a document is in the chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    height: Height,
    period: Period,
}

impl Drops {
    /// Sets aside what void documents have shown.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let is_true = |place: &Place| !cx.network().is_void(place.period);
        let mut drops = Self::default();
        for (record, note) in records::read_all::<Note>(stored, NOTE)? {
            match is_true(&note.by) {
                true => drop(drops.notes.insert(note)),
                false if cx.height() <= note.by.height.after(DOCUMENTS_KEPT) => {
                    drops.voided.insert(note);
                }
                false => effects.forget(record),
            }
        }
        drops.since = records::read(stored, SINCE)?;
        drops.moved = records::read(stored, MOVED)?;
        let watch = records::read::<(Place, Place)>(stored, WATCH)?;
        if let Some(since) = watch.map(|(_, since)| since).or(drops.since) {
            let since = Some(since).filter(is_true).unwrap_or(Place::newest(cx));
            drops.set_since(effects, since);
            drops.unread = since;
        }
        if watch.is_some() {
            effects.forget(WATCH);
        }
        drops.handle_document(cx, effects);
        Ok(drops)
    }

    /// Notes the entries that the next document may drop, until the annex's own memory is a week long and its first
    /// floor has risen. What is late at the move thus lasts as long as what is stamped just after it.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        let Some(body) = cx.newest_body() else { return };
        let suffices = |since: Period| {
            let is_first = self.since.is_some() && self.moved.is_none_or(|it| it == since);
            since.0 == 0 || since.0 + DOCUMENTS_KEPT <= body.period.0 && !is_first
        };
        if body.left_since().is_some_and(suffices) {
            let all = std::mem::take(self);
            let notes = all.notes.iter().chain(&all.voided).map(Note::record);
            let marks = [all.since.map(|_| SINCE), all.moved.map(|_| MOVED)];
            return (marks.into_iter().flatten().chain(notes)).for_each(|it| effects.forget(it));
        }
        if self.moved.is_some() != body.left_since().is_some() {
            self.moved = body.left_since();
            match self.moved {
                Some(since) => effects.store(MOVED, &since),
                None => effects.forget(MOVED),
            }
        }
        if self.since.is_none() {
            self.begin(cx, effects, body);
        }
        // A holder that was away would otherwise go on posting what has come and gone.
        let known = std::mem::replace(&mut self.newest, body.period);
        if known > Period(0) && Place::before(body).period > known {
            self.goal = if self.has_unread(cx) {
                self.goal
            } else {
                known
            };
            self.unread = Place::before(body);
        }
        Note::all_in(body).for_each(|note| self.keep(effects, note));
        while self.notes.len() > MAX_NOTES
            && let Some(oldest) = self.notes.iter().map(|it| it.by).min()
        {
            let (height, period) = (oldest.height.next(), oldest.period.next());
            self.set_since(
                effects,
                (self.since.unwrap_or_default()).max(Place { height, period }),
            );
            for note in self.notes.extract_if(.., |it| it.by == oldest) {
                effects.forget(note.record());
            }
        }
    }

    /// After an order back from version 7, it takes over what the last annex remembered.
    fn begin(&mut self, cx: &Context, effects: &mut Effects, newest: &Body) {
        let parent = newest.parent.and_then(|it| cx.document(it.digest));
        let place = |period| Place {
            height: cx.least_height_in(period),
            period,
        };
        let Some((parent, since)) =
            parent.and_then(|it| Some((it.body(), it.body().left_since()?)))
        else {
            return self.set_since(effects, Place::of(newest));
        };
        for line in parent.left() {
            for (relay, revision) in line.entries {
                let (rank, by) = (revision.into(), place(line.period));
                self.keep(effects, Note { relay, rank, by });
            }
        }
        Note::all_in(parent).for_each(|note| self.keep(effects, note));
        self.set_since(effects, place(since));
    }

    /// For as long as we are lost: our seat may have taken notes that we lack.
    pub fn handle_loss(&mut self, cx: &Context, effects: &mut Effects) {
        if self.since.is_some() {
            self.set_since(effects, Place::newest(cx));
        }
    }

    /// Asks for the latest document that we have no notes of. The archive may still be fetching it.
    pub fn read_back(&mut self, cx: &Context, effects: &mut Effects) {
        if !cx.is_round_running()
            && self.has_unread(cx)
            && effects.every(&mut self.next_load, cx.timing.ping)
        {
            effects.act(Action::Load(self.unread.period));
        }
    }

    fn has_unread(&self, cx: &Context) -> bool {
        self.unread.period > self.goal && cx.height().since(self.unread.height) < DOCUMENTS_KEPT
    }

    /// Follows the parents, so that it skips no document, and takes none that was passed over.
    pub fn handle_archived(&mut self, effects: &mut Effects, body: &Body) {
        let Some(since) = self.since.filter(|_| body.period == self.unread.period) else {
            return;
        };
        (self.unread, self.next_load) = Default::default();
        if self.notes.len() + Note::all_in(body).count() <= MAX_NOTES {
            Note::all_in(body).for_each(|note| self.keep(effects, note));
            self.set_since(effects, since.min(Place::of(body)));
            self.unread = Place::before(body);
        }
    }

    /// Whether we know that our seat has helped to drop neither this upload nor a later one of its key.
    pub fn rule_out(&self, cx: &Context, edition: Edition, certified: Date) -> bool {
        let (network, relay) = (cx.network(), edition.relay);
        // A key that was dropped before it was signed may have begun its revisions again.
        let mut later = Note::from_rank(&self.notes, relay, edition.revision.into())
            .filter(|it| edition.signed < network.schedule().valid_until(it.by.period));
        // If that drop was voided, the first one since is still that of the former entry. One drop may have several notes.
        let first = later.clone().map(|it| it.by.height).min();
        let is_former = |note: &Note| {
            first.is_some_and(|it| note.by.height.since(it) < Entry::IDLE_DOCUMENTS / 2)
                && certified.may_follow_void(network)
                && Note::from_rank(&self.voided, relay, note.rank)
                    .any(|it| it.by.period < certified.period)
        };
        (self.since).is_some_and(|it| edition.signed >= Departures::floor_of(network, it.period))
            && later.all(is_former)
    }

    /// Whether we have seen this key dropped.
    pub fn has(&self, relay: Fingerprint) -> bool {
        Note::from_rank(&self.notes, relay, 0).next().is_some()
    }

    /// Whether a void document has dropped this key, so that it may have begun to count again.
    pub fn has_voided(&self, relay: Fingerprint) -> bool {
        Note::from_rank(&self.voided, relay, 0).next().is_some()
    }

    fn keep(&mut self, effects: &mut Effects, note: Note) {
        if self.notes.insert(note) {
            effects.store(note.record(), &note);
        }
    }

    fn set_since(&mut self, effects: &mut Effects, place: Place) {
        if self.since != Some(place) {
            (self.since, self.unread, self.goal) = (Some(place), place, Period(0));
            effects.store(SINCE, &place);
        }
    }
}

impl Place {
    fn newest(cx: &Context) -> Self {
        cx.newest_body().map(Self::of).unwrap_or_default()
    }

    fn before(body: &Body) -> Self {
        Self {
            height: body.height.before(1),
            period: body.parent.map_or(Period(0), |parent| parent.period),
        }
    }

    fn of(body: &Body) -> Self {
        Self {
            height: body.height,
            period: body.period,
        }
    }
}

impl Note {
    /// One for each entry that this document's child may drop.
    fn all_in(body: &Body) -> impl Iterator<Item = Self> {
        let is_due = move |since| body.height.next().since(since) >= Entry::IDLE_DOCUMENTS;
        let due = (body.entries.iter()).filter(move |it| it.idle_since.is_some_and(is_due));
        due.map(|entry| Self {
            relay: entry.id(),
            rank: entry.profile.rank(),
            by: Place::of(body),
        })
    }

    /// A relay's notes with this rank or a higher one.
    fn from_rank(
        all: &BTreeSet<Self>,
        relay: Fingerprint,
        rank: u64,
    ) -> impl Iterator<Item = &Self> + Clone {
        let by = Place::default();
        (all.range(Self { relay, rank, by }..)).take_while(move |it| it.relay == relay)
    }

    fn record(&self) -> Record {
        let Self { relay, rank, by } = self;
        NOTE.of(format_args!("{}-{relay}-{rank}", by.period))
    }
}
