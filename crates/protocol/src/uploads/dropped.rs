//! The entries that an authority has seen leave the list.
//!
//! A document lacks an upload that was never listed just as it lacks one that was listed and then dropped. Only
//! the first may be [renewed](super::reposter). So an authority notes each entry in the last document that can
//! list it, before it votes on that document. Four honest authorities cast such a vote for every entry that is
//! dropped, and they leave no quorum for a renewal. One that may have lost its note must refuse as if it had it.
//!
//! Notes follow from the documents alone. So one that was lost, or ran release 0.4, reads them back from its archive.

use std::{collections::BTreeSet, time::Duration};

use lanternway_format::{Body, Entry, Fingerprint, Height, Period, Profile, Standing};
use lanternway_merge::is_expired;
use serde::{Deserialize, Serialize};

use super::{history::History, ledger::listed, reserve::DOCUMENTS_KEPT};
use crate::{
    Action, Stored,
    certified::Date,
    context::Context,
    effects::Effects,
    records::{self, DROPPED, Record, StartError, WATCH},
};

/// As many as the annex has retired keys. Past that the oldest are forgotten.
const MAX_NOTES: usize = 100_000;

pub(crate) struct Dropped {
    notes: BTreeSet<Note>,
    /// Those of void documents. Their entries are back in the list, and will be dropped a second time.
    voided: BTreeSet<Note>,
    pub(super) history: History,
    watch: Watch,
    /// The period of the document to read back next, and when to ask for it.
    unread: Period,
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

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Watch {
    /// The earliest document that this disk has notes of.
    began: Place,
    /// Since when our seat has lost none.
    whole_since: Place,
}

impl Dropped {
    /// Sets aside what void documents have shown.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let is_true = |place: &Place| !cx.network().is_void(place.period);
        let known: Option<Watch> = records::read(stored, WATCH)?;
        let or_now = |place: Option<Place>| place.filter(is_true).unwrap_or(Place::newest(cx));
        let watch = Watch {
            began: or_now(known.map(|it| it.began)),
            whole_since: or_now(known.map(|it| it.whole_since)),
        };
        if known != Some(watch) {
            effects.store(WATCH, &watch);
        }
        let (mut notes, mut voided) = (BTreeSet::new(), BTreeSet::new());
        for (record, note) in records::read_all::<Note>(stored, DROPPED)? {
            if is_true(&note.by) {
                notes.insert(note);
            } else if cx.height() <= note.by.height.after(DOCUMENTS_KEPT) {
                voided.insert(note);
            } else {
                effects.forget(record);
            }
        }
        let mut dropped = Self {
            notes,
            voided,
            history: History::restore(cx, stored)?,
            watch,
            unread: watch.whole_since.period,
            next_load: Duration::ZERO,
        };
        dropped.handle_document(cx, effects);
        Ok(dropped)
    }

    /// Notes the entries that the next document may drop.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        for note in cx.newest_body().into_iter().flat_map(Note::all_in) {
            self.keep(effects, note);
        }
        self.keep_at_most(effects, MAX_NOTES);
        self.history.handle_document(cx, effects);
    }

    /// Asks for the latest document that we have no notes of. The archive may still be fetching it.
    pub fn read_back(&mut self, cx: &Context, effects: &mut Effects) {
        if cx.is_round_running() {
            return;
        }
        self.history.read_back(cx, effects);
        if self.unread > Period(0)
            && cx.height().since(self.watch.whole_since.height) < DOCUMENTS_KEPT
            && effects.every(&mut self.next_load, cx.timing.ping)
        {
            effects.act(Action::Load(self.unread));
        }
    }

    /// Follows the parents, so that it skips no document, and takes none that was passed over.
    pub fn handle_archived(&mut self, cx: &Context, effects: &mut Effects, body: &Body) {
        self.history.handle_archived(cx, effects, body);
        if body.period != self.unread {
            return;
        }
        (self.unread, self.next_load) = (Period(0), Duration::ZERO);
        if self.notes.len() + Note::all_in(body).count() <= MAX_NOTES {
            Note::all_in(body).for_each(|note| self.keep(effects, note));
            self.watch.began = self.watch.began.min(Place::of(body));
            self.set_whole_since(effects, Place::of(body));
            self.unread = body.parent.map_or(Period(0), |parent| parent.period);
        }
    }

    /// Takes peers' word that an upload of this date was listed and dropped. That says nothing of later ones.
    pub fn note(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        relay: Fingerprint,
        rank: u64,
        date: Date,
    ) {
        let by = match self.follows_voided_drop(cx, relay, rank, date) {
            // They may mean the former entry, so their word counts only as a drop that we had just seen would.
            true => Place::newest(cx),
            false => Place {
                height: cx.counted_height(date).min(cx.height()),
                period: date.period.min(cx.newest_period()),
            },
        };
        self.keep(effects, Note { relay, rank, by });
    }

    /// Whether a key that isn't listed has had an entry since this date. If we have just skipped the documents in which
    /// it was dropped, that is noted.
    pub fn has_served(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        relay: Fingerprint,
        date: Date,
    ) -> bool {
        if cx.documents().any(|it| it.body().find(relay).is_some()) {
            self.note(cx, effects, relay, 0, date);
        }
        self.has(cx, relay, 0, date)
    }

    fn keep(&mut self, effects: &mut Effects, note: Note) {
        if self.notes.insert(note) {
            effects.store(note.record(), &note);
        }
    }

    fn keep_at_most(&mut self, effects: &mut Effects, most: usize) {
        while self.notes.len() > most
            && let Some(oldest) = self.notes.iter().map(|it| it.by).min()
        {
            let height = oldest.height.next();
            let whole_since = self.watch.whole_since.max(Place { height, ..oldest });
            self.set_whole_since(effects, whole_since);
            for note in self.notes.extract_if(.., |it| it.by == oldest) {
                effects.forget(note.record());
            }
        }
    }

    /// For as long as we are lost: our seat may have taken notes that we lack.
    pub fn handle_loss(&mut self, cx: &Context, effects: &mut Effects) {
        self.set_whole_since(effects, Place::newest(cx));
    }

    fn set_whole_since(&mut self, effects: &mut Effects, place: Place) {
        if self.watch.whole_since != place {
            (self.watch.whole_since, self.unread) = (place, place.period);
            effects.store(WATCH, &self.watch);
        }
    }

    /// Whether we know that a relay was listed with this rank or a higher one, after a batch of this date.
    pub fn has(&self, cx: &Context, relay: Fingerprint, rank: u64, date: Date) -> bool {
        let is_void = date.may_follow_void(cx.network());
        // A key that was dropped before the batch may have begun its revisions again.
        let mut later = Note::from_rank(&self.notes, relay, rank).filter(|it| {
            date.period <= it.by.period || is_void && cx.counted_height(date) <= it.by.height
        });
        // If that drop was voided, the first one since is still that of the former entry. One drop may have several notes.
        let first = later.clone().map(|it| it.by.height).min();
        let is_former = |note: &Note| {
            first.is_some_and(|it| note.by.height.since(it) < Entry::IDLE_DOCUMENTS / 2)
                && self.follows_voided_drop(cx, relay, note.rank, date)
        };
        later.any(|it| !is_former(it))
    }

    fn follows_voided_drop(&self, cx: &Context, relay: Fingerprint, rank: u64, date: Date) -> bool {
        date.may_follow_void(cx.network())
            && Note::from_rank(&self.voided, relay, rank).any(|it| it.by.period < date.period)
    }

    /// Whether we would have a note, if our seat had helped to drop this upload.
    ///
    /// No entry is dropped while its certificate lives. A retirement brings nothing back in any case.
    pub fn can_judge(&self, cx: &Context, profile: &Profile, date: Date) -> bool {
        let lived_at = |height| !is_expired(cx.counted_height(date), height);
        profile.standing == Standing::Retired
            || lived_at(self.watch.whole_since.height)
            || listed(cx, profile).is_some_and(|entry| lived_at(entry.listed_since))
    }

    /// Whether a certificate of this date had expired before the earliest document that we have notes of.
    pub fn began_after(&self, cx: &Context, date: Date) -> bool {
        is_expired(cx.counted_height(date), self.watch.began.height)
    }
}

impl Place {
    fn newest(cx: &Context) -> Self {
        cx.newest_body().map(Self::of).unwrap_or_default()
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
        DROPPED.of(format_args!("{}-{relay}-{rank}", by.period))
    }
}
