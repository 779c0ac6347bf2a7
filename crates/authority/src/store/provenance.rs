//! Whether the data folder is as this host's last run left it.
//!
//! A copy may lack what its original has promised since, and the marker's count can't show that if it was
//! copied too, or counts another host's data. A false finding makes the authority lost, which costs only time.

use std::{fs, fs::Metadata, path::Path, time::Duration};

use lanternway_format::{Timestamp, binary};
use serde::{Deserialize, Serialize};

use super::{
    file_id::FileId,
    machine,
    marker::Marker,
    table::{Label, Origin, Table},
    tripwire::{State, Tripwire},
};

/// In the journal, while it names a run that the data folder may not: those [`Runs`]. On a full disk this lasts for
/// the whole run.
pub const RELABELING_KEY: &str = "relabeling";

/// From an earlier release's first start to the making of its records, or from a document's birth to its last byte.
const MAKING_TIME: Duration = Duration::from_secs(5);

/// The runs that this host's own data folder may name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Runs {
    pub latest: Timestamp,
    /// The one that it had, until it surely has the latest. A copy's run is never put here.
    pub before: Option<Timestamp>,
}

impl Runs {
    pub fn of(last_run: &Marker) -> Option<Self> {
        binary::open(&last_run.read()?).ok()
    }

    fn of_journal(journal: &Table) -> Option<Self> {
        let latest = journal.label()?.run;
        let noted = (journal.records().get(RELABELING_KEY)).and_then(|it| binary::open(it).ok());
        let before = (noted.filter(|it: &Self| it.latest == latest)).and_then(|it| it.before);
        Some(Self { latest, before })
    }

    fn include(self, run: Timestamp) -> bool {
        self.latest == run || self.before == Some(run)
    }
}

/// What a start finds, before it writes anything.
pub struct Found<'a> {
    pub disk: &'a Table,
    pub journal: &'a Table,
    pub marker: &'a Marker,
    pub last_run: &'a Marker,
    pub tripwire: &'a Tripwire,
    pub documents: &'a Path,
}

impl Found<'_> {
    /// Why the data folder counts as a copy, if it does.
    pub fn sign_of_a_copy(&self) -> Option<&'static str> {
        let (label, origin) = self.disk.label().zip(self.disk.origin())?;
        let is_of_earlier_release = origin.own_run != Some(label.run);
        let by_times = || self.sign_of_another_writer(label, &origin.file);
        (self.sign_of_another_host(label, origin))
            .or_else(|| self.sign_of_a_missed_run(label))
            .or_else(|| is_of_earlier_release.then(by_times)?)
            .or_else(|| self.sign_in_documents(label))
    }

    /// A standby's journal and key folder know nothing of data that was copied there since. So it must be the
    /// very file that this host wrote, or be of its last run. Only the journal shows every run, since earlier
    /// releases write nothing in the key folder.
    fn sign_of_another_host(&self, label: &Label, origin: &Origin) -> Option<&'static str> {
        let has_own_marker = !self.marker.is_copy();
        let is_in_journal = Runs::of_journal(self.journal).map(|it| it.include(label.run));
        if is_in_journal == Some(false) {
            return Some("the journal is of another run");
        }
        let Some(made_as) = &origin.made_as else {
            // The file gets that note before any marker is written.
            return has_own_marker
                .then_some("the key folder's marker was written beside other data");
        };
        // One that was copied to a standby, beside that host's own marker, came with the data.
        let runs = Runs::of(self.last_run).filter(|_| !self.last_run.is_copy() || !has_own_marker);
        let is_remembered = |run| runs.is_some_and(|it| it.include(run));
        let file = FileId::of(&origin.file);
        let is_own = match made_as.may_be_same(&file) {
            // A copy can get its original's inode number, so without births the run must be known too.
            true => {
                made_as.birth.and(file.birth).is_some()
                    || is_in_journal == Some(true)
                    || is_remembered(label.run)
                    || origin.own_run.is_some_and(is_remembered)
            }
            false => is_in_journal == Some(true) && is_remembered(label.run),
        };
        (!is_own).then_some("it is not the file of this host's last run")
    }

    /// Release 0.3 names its run in the data folder. So one that names no run after the tripwire's has missed it.
    fn sign_of_a_missed_run(&self, label: &Label) -> Option<&'static str> {
        let (_, state) = self.tripwire.read().filter(|(run, _)| label.run <= *run)?;
        match state {
            State::Set => None,
            State::Tripped => Some("an earlier release has started since its last run"),
            // A journal can show that the key folder has only moved.
            State::Copied => (self.journal.label().is_none())
                .then_some("the key folder is a copy, and there is no journal"),
        }
    }

    /// Earlier releases count nothing. But they make their records once and change them in place, so the file's
    /// times can show that something else was the last to write it.
    fn sign_of_another_writer(&self, label: &Label, file: &Metadata) -> Option<&'static str> {
        let (run, changed) = (Duration::from_millis(label.run.0), machine::changed(file));
        if machine::birth(file).is_some_and(|birth| birth > run + MAKING_TIME) {
            Some("it was made after the earlier release's last start")
        } else if machine::modified(file) != changed {
            Some("its times, name, owner or mode were set after the earlier release's last write")
        } else if self.end_of_run(label).is_some_and(|end| changed > end) {
            Some("it was written after the earlier release had stopped")
        } else {
            None
        }
    }

    /// No release writes into a document, and a plain copy of the whole folder does.
    fn sign_in_documents(&self, label: &Label) -> Option<&'static str> {
        let run = Duration::from_millis(label.run.0);
        let is_overwritten = |document: Metadata| {
            let made = machine::birth(&document).map(|birth| birth + MAKING_TIME);
            made.is_some_and(|made| machine::modified(&document) > made.max(run))
        };
        let documents = fs::read_dir(self.documents).into_iter().flatten().flatten();
        let mut documents = documents.filter_map(|it| it.metadata().ok());
        (documents.any(is_overwritten)).then_some("a document beside it was overwritten")
    }

    /// A time by which an earlier release's run had surely ended.
    fn end_of_run(&self, label: &Label) -> Option<Duration> {
        if label.boot != machine::boot_id() {
            return machine::booted();
        }
        // It closes its journal after its records, unless it is killed. This release may have started since.
        let journal = self.journal.origin()?;
        let is_later = self.journal.label()?.run > label.run;
        (journal.was_closed || is_later).then(|| machine::changed(&journal.file))
    }
}

/// Makes the times of an earlier release's records show that they are a copy. That needs no room, and the journal
/// may be the only other sign. It could be gone before a full disk lets the finding be stored.
pub fn brand(records: &Path) -> std::io::Result<()> {
    let file = fs::File::open(records)?;
    file.set_modified(file.metadata()?.modified()? - Duration::from_secs(1))?;
    file.sync_all()
}
