//! What the stored records show at a start: whether any promise is missing, and which number this run has.

use lanternway_format::{Epoch, Period};

use super::{Marker, Memory, Record, marker, void_journal};
use crate::{
    Event, Loss, StoragePlace, Stored,
    context::Context,
    effects::Effects,
    message::{Number, Recall, SignedVote},
    phase::Journal,
    records::{
        self, BEGAN, COPIED, DOUBTED, ENTERED, FIRST_ROUND, JOURNALED_MARKER, MARKER, MEMORY,
        REGISTERED, StartError, VOTE,
    },
};

/// What the other two places and the driver say of the data folder.
struct Marks {
    /// How many promises it should hold, by the key folder and by the journal.
    in_keys: Option<u64>,
    in_journal: Option<u64>,
    /// The number under which the journal's host caught up, if it did.
    registered: Option<Option<Number>>,
    /// Whether the driver knows that the data is a copy.
    is_copy: bool,
}

/// What it starts as.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    /// It has all its own stamps.
    Kept,
    Blank,
    Lost(Loss),
}

impl Memory {
    /// Takes [`BEGAN`] and [`FIRST_ROUND`] out of a journal that another host may have outrun.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &mut Stored,
        draw: u64,
    ) -> Result<(Self, Journal), StartError> {
        let (mut record, mut marks) = (read(cx, stored)?, Marks::read(cx, stored)?);
        // A newcomer registers before its first promise. Until then, older data costs it only its journal.
        if marks.in_journal == Some(0) {
            marks.registered.take_if(|it| *it != record.number);
        }
        let mut verdict = marks.judge(cx, &record);
        let mut lacks_document =
            cx.newest_period() < record.floor && !cx.network().is_void(record.floor);
        if lacks_document && verdict != Verdict::Kept {
            (verdict, lacks_document) = (Verdict::Lost(Loss::OldData), false);
        }
        // The marker comes before the first promise, so that no power cut leaves a count without one.
        if marks.in_keys.is_none() && record.count == 0 {
            effects.store(MARKER, &marker(cx, 0));
        }
        let is_journal_whole = marks.is_journal_whole(&record, verdict);
        let is_inherited = |stored: &Stored| {
            [BEGAN, FIRST_ROUND].map(|it| stored.contains_key(&it.into_name())) != [false; 2]
        };
        if !is_journal_whole && is_inherited(stored) {
            stored.remove(&BEGAN.into_name());
            stored.remove(&FIRST_ROUND.into_name());
            void_journal(effects);
        }
        let journal = if is_inherited(stored) {
            Journal::Inherited
        } else if is_journal_whole || verdict == Verdict::Kept {
            Journal::Own
        } else {
            Journal::GivenUp
        };

        record.count = record.count.max(marks.count());
        record.number = record.number.max(marks.registered.flatten());
        let is_first = marks.may_be_first_run(&record, verdict);
        let has_booted = marks.in_journal.is_none() || record.number.is_none();
        if journal == Journal::GivenUp {
            record.number = Some(Number::above(record.number, cx, draw));
        } else if verdict == Verdict::Kept && has_booted {
            record.number = Some(record.number.unwrap_or_default().after_a_boot(cx));
        }
        if is_first {
            record.first_number = record.number;
        }

        let mut is_doubted = stored.contains_key(&DOUBTED.into_name());
        if verdict == Verdict::Kept && has_booted && record.count > 0 {
            is_doubted = true;
            effects.store(DOUBTED, &());
        }
        let behind = record.behind_after_voiding(cx);
        let mut memory = Self {
            record,
            lacks_document,
            is_doubted,
            is_late: false,
            is_pretending: false,
        };
        match (verdict, behind) {
            (Verdict::Lost(loss), _) => memory.lose(cx, effects, loss),
            (_, Some(recall)) => memory.fall_behind(effects, recall),
            (Verdict::Kept, None) if !has_booted => {}
            _ => effects.store(MEMORY, &memory.record),
        }
        if lacks_document {
            effects.emit(Event::Lost(Loss::Document));
        }
        if has_booted {
            effects.store(JOURNALED_MARKER, &marker(cx, memory.record.count));
        }
        if marks.is_copy {
            effects.forget(COPIED);
        }
        Ok((memory, journal))
    }
}

impl Marks {
    fn read(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        // A damaged marker is as good as none.
        let [in_keys, in_journal] = [MARKER, JOURNALED_MARKER].map(|record| {
            let marker = records::read::<Marker>(stored, record).ok().flatten();
            let is_ours = |it: &Marker| (it.0, it.1) == (cx.network().id(), cx.identity);
            marker.filter(is_ours).map(|(.., count)| count)
        });
        Ok(Self {
            in_keys,
            in_journal,
            registered: records::read(stored, REGISTERED)?,
            is_copy: stored.contains_key(&COPIED.into_name()),
        })
    }

    /// Leaves the archive aside.
    fn judge(&self, cx: &Context, record: &Record) -> Verdict {
        let is_old = record.count < self.count() || record.number < self.registered.flatten();
        Verdict::Lost(match record.recall {
            _ if is_old => Loss::OldData,
            // A newcomer may be moved before it has promised anything. If its original has, peers show that number.
            Recall::New if record.count == 0 => Loss::NewSeat,
            _ if self.is_copy || self.are_missing() && record.count > 0 => Loss::Copied,
            Recall::Lost => Loss::Unfinished,
            Recall::New => Loss::NewSeat,
            Recall::Blank if cx.newest().is_some() => Loss::NewHost,
            Recall::Blank => return Verdict::Blank,
            Recall::Kept if record.must_recover_again(cx) => Loss::Voided,
            Recall::Kept => return Verdict::Kept,
        })
    }

    fn count(&self) -> u64 {
        self.in_keys.max(self.in_journal).unwrap_or(0)
    }

    /// A backup may have left the marker out, and only a journal can then show that it lacks nothing.
    fn are_missing(&self) -> bool {
        self.in_keys.is_none() && self.in_journal.is_none()
    }

    /// Peers can expose a journal only by a number that six of them have stored.
    fn is_journal_whole(&self, record: &Record, verdict: Verdict) -> bool {
        (self.registered).map_or(verdict == Verdict::Kept, |number| number >= record.number)
    }

    /// Whether it takes itself for one that has promised nothing. An earlier host, or a copy's original, may have
    /// stamped under a lower number, and peers will then show that.
    fn may_be_first_run(&self, record: &Record, verdict: Verdict) -> bool {
        (record.number.is_none() || self.is_copy || self.are_missing())
            && (record.recall == Recall::New || verdict == Verdict::Kept && record.count == 0)
    }
}

impl Record {
    /// What it counts as, if a voiding has left it without the stamps of its seat's other holder.
    fn behind_after_voiding(&self, cx: &Context) -> Option<Recall> {
        let lacks_newcomers = self.recall == Recall::Kept && has_void(cx, &self.took_back_in);
        (lacks_newcomers.then_some(Recall::Lost))
            .or(self.behind)
            .or(has_void(cx, &self.recovered_in).then_some(Recall::New))
    }

    /// Whether a voiding has undone its last recovery, and its leaver alone can't make up for that.
    fn must_recover_again(&self, cx: &Context) -> bool {
        has_void(cx, &self.recovered_in)
            && (!self.was_new || self.behind_after_voiding(cx) == Some(Recall::Lost))
    }
}

fn has_void(cx: &Context, periods: &[Period]) -> bool {
    periods.iter().any(|it| cx.network().is_void(*it))
}

/// The record, with the votes that it lacks. Data from before release 0.4 has none, and a journal may be ahead of it.
fn read(cx: &Context, stored: &Stored) -> Result<Record, StartError> {
    let is_data =
        |name: &(StoragePlace, _)| name.0 == StoragePlace::Disk && *name != COPIED.into_name();
    let is_empty = cx.newest().is_none() && !stored.keys().any(is_data);
    let mut record = records::read(stored, MEMORY)?.unwrap_or_else(|| Record {
        recall: match (is_empty, cx.seat()) {
            (false, _) => Recall::Kept,
            (true, Some(_)) => Recall::Blank,
            (true, None) => Recall::New,
        },
        seated: cx.seated().map_or(Epoch(0), |(epoch, _)| epoch),
        ..Record::default()
    });
    if cx.network().is_void(record.known) {
        let last_true = record.last_true_known(cx.network());
        record.known = cx.newest_period().max(last_true.unwrap_or_default());
    }
    if cx.network().is_void(record.sat_out) {
        record.sat_out = cx.newest_period();
    }
    if record.last_loss.is_some_and(|it| cx.network().is_void(it)) {
        record.last_loss = Some(cx.open_round());
    }
    let entered = records::read(stored, ENTERED)?.filter(|it| *it > record.sat_out);
    let journaled = records::read::<SignedVote>(stored, VOTE)?.map(|it| it.signed.claim.period);
    record.know(record.known.max(entered.max(journaled).unwrap_or_default()));
    Ok(record)
}
