//! The threads that wait for the disk: one each for records, markers and documents.

use std::{
    collections::BTreeMap,
    fmt, iter,
    path::Path,
    sync::{
        Arc, Mutex,
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::{Duration, Instant},
};

use lanternway_format::Document;
use lanternway_monitor::record::STORAGE;
use lanternway_protocol::{Event, Work};
use tracing::{debug, error};

use super::{Committer, News, order::Writes};
use crate::{
    inbox::Closed,
    link::LANES,
    store::{Change, Folders, Leases, Marker, NextMarker, Records, Table},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct Writing<'a> {
    pub committer: &'a Committer,
    pub folders: Folders,
    pub leases: Arc<Leases>,
    pub news: Sender<News>,
    /// By alert and writer, so that one writer's success doesn't hide another's failure.
    pub failures: Mutex<BTreeMap<(&'static str, Writer), String>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Writer {
    Records,
    Markers,
    Documents,
    Journal,
}

/// Clients are let in only once the documents before an event are served, so the two share a queue.
pub enum Publication {
    Document(Document),
    Event(Event),
}

/// Without uploads the next write is at the cut, too late to learn that it can't be made.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl Writing<'_> {
    pub fn keep_records(
        &self,
        records: &mut Records,
        turns: &Receiver<Vec<Change>>,
        drafts: &Sender<(NextMarker, usize)>,
    ) -> Result<(), Closed> {
        loop {
            let first = match turns.recv_timeout(LOOK_INTERVAL) {
                Ok(first) => first,
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {
                    self.check_present(records.table.missing_file())?;
                    self.check_leases()?;
                    self.tell(News::Idle)?;
                    continue;
                }
            };
            let changes: Vec<_> = iter::once(first)
                .chain(turns.try_iter())
                .flatten()
                .collect();
            let write = |it: &mut Records| self.leases.guard(|| it.apply(&changes));
            let next = self.persist(Writer::Records, records, write, |it| {
                it.table.missing_file()
            })?;
            self.report_damage(&records.table);
            self.report_key_folder(Writer::Records, records.revocations_failure());
            let mut writes = Writes::default();
            changes.iter().for_each(|it| writes.add(it.place, &it.key));
            if let Some(next) = next {
                drafts.send((next, writes.markers)).map_err(|_| Closed)?;
            }
            self.tell(News::Durable(Writes {
                markers: 0,
                ..writes
            }))?;
        }
        Ok(())
    }

    /// Each draft comes with the number of changes that it stands for.
    pub fn keep_marker(
        &self,
        marker: &mut Marker,
        drafts: &Receiver<(NextMarker, usize)>,
    ) -> Result<(), Closed> {
        loop {
            match drafts.recv_timeout(RETRY_INTERVAL) {
                Ok(first) => {
                    let latest = |(_, before), (next, count)| (next, before + count);
                    let (next, markers) = drafts.try_iter().fold(first, latest);
                    let write = |(marker, next): &mut (&mut Marker, NextMarker)| {
                        self.leases.guard(|| marker.take(next))
                    };
                    self.persist(Writer::Markers, &mut (&mut *marker, next), write, |_| None)?;
                    self.tell(News::Durable(Writes {
                        markers,
                        ..Writes::default()
                    }))?;
                }
                Err(RecvTimeoutError::Timeout) => {
                    let spoilt = marker.spoilt();
                    let mend = |value: Vec<u8>| self.leases.guard(|| marker.write(&value)).err();
                    let failure = spoilt.and_then(mend);
                    let failure = failure.map(|it| it.to_string());
                    self.report_key_folder(Writer::Markers, failure.as_deref());
                }
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    pub fn keep_documents(&self, publications: &Receiver<Publication>) -> Result<(), Closed> {
        for publication in publications {
            match publication {
                Publication::Document(document) => self.publish(&document)?,
                Publication::Event(event) => self.announce(event),
            }
        }
        Ok(())
    }

    fn publish(&self, document: &Document) -> Result<(), Closed> {
        let Committer {
            state,
            archive,
            links,
            ..
        } = self.committer;
        state.record().add_publication(document, state.clock.now());
        let started = Instant::now();
        let insert = |(): &mut ()| archive.insert(document.clone());
        self.persist(Writer::Documents, &mut (), insert, |()| None)?;
        let (period, work, time) = (document.period(), Work::Store, started.elapsed());
        self.announce(Event::Took { period, work, time });
        state.list.send_replace(Some(document.body().clone()));
        let [round, uploads, bulk] = LANES.map(|lane| links.sent_bytes(lane));
        debug!(round, uploads, bulk, "bytes sent to peers since the start");
        self.tell(News::Durable(Writes {
            documents: 1,
            ..Writes::default()
        }))
    }

    fn announce(&self, event: Event) {
        let Committer {
            state,
            caught_up,
            has_documents,
            gate,
            ..
        } = self.committer;
        match event {
            Event::CaughtUp => caught_up.cancel(),
            Event::HasFreshDocument => has_documents.cancel(),
            // A fallback that has just started says that it has nothing newer only once an authority has.
            Event::Awaits {
                or_fallbacks: true, ..
            } => gate.open_to_followers(),
            _ => {}
        }
        state.record().add_event(event, state.clock.now());
    }

    /// Repeats a write until it succeeds, the authority stops, or a folder or the part's file is `missing`.
    pub fn persist<P, T, E: fmt::Display>(
        &self,
        writer: Writer,
        part: &mut P,
        write: impl Fn(&mut P) -> Result<T, E>,
        missing: impl Fn(&P) -> Option<&Path>,
    ) -> Result<T, Closed> {
        loop {
            let outcome = self.watched(|| write(part));
            let failure = (outcome.as_ref().err())
                .map(|error| format!("{error}; the authority is silent until it can write"));
            self.report(STORAGE, writer, failure);
            if let Ok(outcome) = outcome {
                return Ok(outcome);
            }
            self.tell(News::Failed)?;
            self.check_present(missing(part))?;
            self.check_leases()?;
            if self.committer.stop.is_cancelled() {
                return Err(Closed);
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Fails if a folder is gone, or a writer's `missing` file is. Only a start mends that.
    pub fn check_present(&self, missing: Option<&Path>) -> Result<(), Closed> {
        let gone = self.folders.missing().or(missing);
        if let Some(path) = gone.or(self.committer.archive.missing_folder()) {
            error!("{} is gone; start the authority again", path.display());
            return Err(Closed);
        }
        Ok(())
    }

    /// Fails if another host may have used the folders. Only a start reads them again.
    fn check_leases(&self) -> Result<(), Closed> {
        if let Some(cause) = self.watched(|| self.leases.loss()) {
            error!("{cause}; make sure that no other host runs this authority, and start it again");
            return Err(Closed);
        }
        Ok(())
    }

    fn watched<T>(&self, write: impl FnOnce() -> T) -> T {
        self.committer.state.record().begin_write();
        let outcome = write();
        self.committer.state.record().end_write();
        outcome
    }

    pub fn report_damage(&self, table: &Table) {
        if let Some(name) = table.name_if_set_aside() {
            self.committer.state.record().damaged_files.insert(name);
        }
    }

    /// For a write there that nothing waits for.
    fn report_key_folder(&self, writer: Writer, failure: Option<&str>) {
        self.report("key folder", writer, failure.map(String::from));
    }

    fn report(&self, alert: &'static str, writer: Writer, failure: Option<String>) {
        let mut failures = self.failures.lock().expect("no holder panics");
        match failure {
            Some(cause) => failures.insert((alert, writer), cause),
            None => failures.remove(&(alert, writer)),
        };
        let first = failures.iter().find(|((other, _), _)| *other == alert);
        (self.committer.state.record()).note(alert, first.map_or(Ok(()), |(_, cause)| Err(cause)));
    }

    fn tell(&self, news: News) -> Result<(), Closed> {
        self.news.send(news).map_err(|_| Closed)
    }
}
