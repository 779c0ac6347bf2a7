//! Evidence that two lists were signed for one period.
//!
//! A client that holds one of them can't use the deltas of servers that hold the other. It goes on with
//! the snapshot of a later list, and keeps its own. It never fetches that one's twin: only a victim
//! would, so the request would mark it.

use lanternway_codec::DecodeError;
use lanternway_download::pace::Try;
use lanternway_download::{Offence, OtherBase, Outcome, Report, Watches};
use lanternway_format::{DocumentId, LeanDocument};

use crate::{Client, Split, Via};
use crate::{client::Held, lease::Lease, progress::joined};

impl Held {
    /// Takes up what a download found out about its `base`.
    pub fn handle_other_base(&mut self, base: LeanDocument, found: OtherBase) {
        match found {
            OtherBase::Confirmed => self.keep_split(base, true),
            OtherBase::Claimed => self.splits.disputed = Some(base),
        }
    }

    /// Comes before `successor` is held. Its `parent` line says which list the authorities built on.
    pub fn compare_parent(&mut self, successor: &LeanDocument) {
        let parent = successor.body().parent;
        let by_mirror = self.take_mirrors_dispute();
        let disputed = self.splits.disputed.clone().or(by_mirror);
        if let Some(disputed) = disputed.filter(|it| Some(it.id()) != parent) {
            self.keep_split(disputed, false);
        }
        if let Some(parent) = parent {
            self.compare(parent);
        }
    }

    /// The base, if a mirror's delta didn't fit it. That keeps no server from being asked for one.
    pub fn take_mirrors_dispute(&mut self) -> Option<LeanDocument> {
        let base = self.base()?.clone();
        let history = &mut self.mirrors.bucket_of(base.id())?.history;
        std::mem::take(&mut history.is_disputed).then_some(base)
    }

    /// Returns whether a list that is held, or its parent, is a twin of this `signed` one. Only a held one can be kept.
    pub fn compare(&mut self, signed: DocumentId) -> bool {
        let is_twin = |it: DocumentId| it.period == signed.period && it != signed;
        let held = [&self.lists.current, &self.lists.next, &self.earlier_base];
        let held = || held.into_iter().flatten();
        let Some(twin) = held().find(|it| is_twin(it.id())).cloned() else {
            return held().any(|it| it.body().parent.is_some_and(is_twin));
        };
        self.keep_split(twin, true);
        true
    }

    fn keep_split(&mut self, document: LeanDocument, is_confirmed: bool) {
        self.splits.keep(document, is_confirmed);
        self.has_split_to_tell = true;
    }
}

impl Client {
    /// The lists that this client held while servers held others of the same periods. There should be none.
    ///
    /// At most four are kept. Those in the state folder outlast restarts, until their files are removed.
    pub fn splits(&self) -> Vec<Split> {
        self.held().splits.kept.clone()
    }

    /// Where the state folder has that list, if it does.
    pub fn split_file(&self, split: &Split) -> Option<std::path::PathBuf> {
        let store = self.0.settings.store.as_ref()?;
        Some(store.split_path(split.document.period(), split.is_confirmed))
            .filter(|it| lanternway_files::fs::is_file(it))
    }

    /// One download, and a second for a snapshot if the servers hold another base.
    pub(crate) async fn run_download(
        &self,
        attempt: Try,
        watches: Option<&Watches>,
        lease: &Lease,
    ) -> (Via, Report) {
        // The last refresh may have been dropped in the middle.
        self.held().splits.disputed = None;
        let newest = self.held().lists.newest().map(|it| it.id());
        if let Some(newest) = newest.filter(|it| self.held().splits.bars(*it))
            && self.would_be_sent_twin()
        {
            let is_current = newest.period >= attempt.wanted;
            let report = Report {
                outcome: if is_current {
                    Outcome::Current
                } else {
                    Outcome::Exhausted
                },
                held: Some(newest.period),
                other_base: Some(OtherBase::Confirmed),
                ..Report::default()
            };
            return (Via::Unchanged, report);
        }
        let (via, mut report) = self.download_from_base(attempt, watches, lease, &[]).await;
        if report.other_base.is_none() {
            return (via, report);
        }
        if self.would_be_sent_twin() {
            excuse_misfits(&mut report);
            return (via, report);
        }
        let (later_via, later) = self
            .download_from_base(attempt, None, lease, &report.hinted)
            .await;
        let splits = &self.held().splits;
        // Those who only claimed it stay to blame if their snapshot shows a lie, or is withheld.
        if (splits.disputed.as_ref()).is_none_or(|it| splits.find(it.id()).is_some()) {
            excuse_misfits(&mut report);
        }
        (via.max(later_via), joined(report, later))
    }

    /// A snapshot is of the list in use, so none is asked for until the period of the one held is over.
    fn would_be_sent_twin(&self) -> bool {
        self.period_reached() >= Some(self.schedule().period_at(self.now()))
    }

    /// Logs them, if one is new.
    pub(crate) fn tell_of_splits(&self) {
        if !std::mem::take(&mut self.held().has_split_to_tell) {
            return;
        }
        for split in self.splits() {
            match self.split_file(&split) {
                Some(file) => tracing::warn!("{split}; it is kept as {}", file.display()),
                None => tracing::warn!("{split}"),
            }
        }
    }
}

fn excuse_misfits(report: &mut Report) {
    report.faults.retain(|fault| match &fault.offence {
        Offence::Wrong(cause) => !cause.is::<DecodeError>(),
        // Read against another base, a delta can seem to describe any number of entries.
        offence => !matches!(offence, Offence::Outsized),
    });
}
