//! Stores, and only then lets out what was said on the strength of it.
//!
//! This thread writes the journal, which is in memory, and leaves the disk to [others](writing). So the round's steps
//! go on while uploads are synced. Whatever the protocol stores during one sync shares the next. While the disk
//! refuses writes nothing is let out, so to its peers the authority is down, and it goes on when the disk does.

mod order;
mod writing;

use std::sync::{
    Arc,
    mpsc::{self, Receiver, Sender, SyncSender},
};

use lanternway_protocol::{Action, StoragePlace};
use lanternway_server::{Archive, Gate};
use tokio_util::sync::CancellationToken;

use crate::{
    inbox::Closed,
    link::Links,
    state::State,
    store::{Change, Journal, Store},
    uploads::Uploads,
};
use order::{Order, Writes};
use writing::{Publication, Writer, Writing};

/// How many of the protocol's turns may wait for the disk before the protocol waits too. Even the
/// shortest busy turns take 8 s to fill it.
const MAX_WAITING_TURNS: usize = 4096;

pub struct Committer {
    pub archive: Archive,
    /// Cancelled once the archive has all that catching up brought.
    pub caught_up: CancellationToken,
    /// Cancelled then too, or sooner, once the archive has a document that was made after the start.
    pub has_documents: CancellationToken,
    pub gate: Gate,
    pub links: Arc<Links>,
    pub uploads: Arc<Uploads>,
    pub state: Arc<State>,
    pub stop: CancellationToken,
}

/// The protocol's end of the queue of turns.
pub struct Outlet {
    news: Sender<News>,
    places: SyncSender<()>,
}

/// The committer's end.
pub struct Turns {
    news: Receiver<News>,
    for_writers: Sender<News>,
    places: Receiver<()>,
}

enum News {
    Turn(Vec<Action>),
    Durable(Writes),
    Failed,
    ProtocolEnded,
    WriterEnded,
    /// No record has been written for a while.
    Idle,
}

pub fn queue() -> (Outlet, Turns) {
    let ((for_writers, news), (taken, places)) =
        (mpsc::channel(), mpsc::sync_channel(MAX_WAITING_TURNS));
    let outlet = Outlet {
        news: for_writers.clone(),
        places: taken,
    };
    (
        outlet,
        Turns {
            news,
            for_writers,
            places,
        },
    )
}

impl Outlet {
    pub fn send(&self, actions: Vec<Action>) -> Result<(), Closed> {
        self.places.send(()).map_err(|_| Closed)?;
        self.news.send(News::Turn(actions)).map_err(|_| Closed)
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        let _ = self.news.send(News::ProtocolEnded);
    }
}

impl Committer {
    /// Runs until the protocol's thread is gone and all that it did is stored, or until a write can never succeed.
    pub fn run(self, mut store: Store, turns: &Turns) -> Result<(), Closed> {
        let writing = &Writing {
            committer: &self,
            folders: store.folders.clone(),
            leases: store.leases.clone(),
            news: turns.for_writers.clone(),
            failures: Default::default(),
        };
        writing.report_damage(&store.records.table);
        writing.report_damage(&store.journal.table);
        writing.persist(
            Writer::Records,
            &mut store,
            Store::write_label,
            Store::missing_file,
        )?;
        let Store {
            records,
            marker,
            journal,
            ..
        } = &mut store;
        std::thread::scope(|scope| {
            // Otherwise a writer that keeps failing would never be joined.
            let _stops_all = self.stop.clone().drop_guard();
            let (to_records, changes) = mpsc::channel();
            let (to_marker, drafts) = mpsc::channel();
            let (to_archive, publications) = mpsc::channel();
            scope.spawn(move || Watch(writing).0.keep_records(records, &changes, &to_marker));
            scope.spawn(move || Watch(writing).0.keep_marker(marker, &drafts));
            scope.spawn(move || Watch(writing).0.keep_documents(&publications));
            Dispatcher {
                writing,
                journal,
                to_records,
                to_archive,
            }
            .run(turns)
        })
    }
}

/// Tells of a writer's end, also by a panic.
struct Watch<'a>(&'a Writing<'a>);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        let _ = self.0.news.send(News::WriterEnded);
    }
}

struct Dispatcher<'a> {
    writing: &'a Writing<'a>,
    journal: &'a mut Journal,
    to_records: Sender<Vec<Change>>,
    to_archive: Sender<Publication>,
}

impl Dispatcher<'_> {
    fn run(mut self, turns: &Turns) -> Result<(), Closed> {
        let (mut order, mut has_ended) = (Order::default(), false);
        while !(has_ended && order.is_idle()) {
            let first = turns.news.iter().take(1);
            for news in first.chain(turns.news.try_iter()) {
                match news {
                    News::Turn(actions) => order.handle_turn(actions),
                    News::Durable(writes) => order.handle_durable(writes),
                    News::Failed => order.handle_failure(),
                    News::ProtocolEnded => has_ended = true,
                    News::Idle => self
                        .writing
                        .check_present(self.journal.table.missing_file())?,
                    News::WriterEnded => return Err(Closed),
                }
            }
            let due = order.take_due();
            self.perform(due.actions)?;
            turns.places.iter().take(due.ended_turns).for_each(drop);
        }
        Ok(())
    }

    fn perform(&mut self, actions: Vec<Action>) -> Result<(), Closed> {
        let (mut journaled, mut lasting, mut said) = (Vec::new(), Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Store {
                    place, key, value, ..
                } => match place {
                    StoragePlace::Journal => journaled.push(Change { place, key, value }),
                    _ => lasting.push(Change { place, key, value }),
                },
                _ => said.push(action),
            }
        }
        if !lasting.is_empty() {
            self.to_records.send(lasting).map_err(|_| Closed)?;
        }
        if !journaled.is_empty() {
            let write = |it: &mut Journal| it.apply(&journaled);
            (self.writing).persist(Writer::Journal, self.journal, write, |it| {
                it.table.missing_file()
            })?;
            self.writing.report_damage(&self.journal.table);
        }
        said.into_iter().try_for_each(|action| self.let_out(action))
    }

    fn let_out(&self, action: Action) -> Result<(), Closed> {
        let Committer { links, uploads, .. } = self.writing.committer;
        let publish = |publication| self.to_archive.send(publication).map_err(|_| Closed);
        match action {
            Action::Send {
                to, lane, bytes, ..
            } => links.send(to, lane, bytes),
            Action::Reply { ticket, result, .. } => uploads.answer(ticket, result),
            Action::Publish(document) => publish(Publication::Document(document))?,
            Action::Event(event) => publish(Publication::Event(event))?,
            _ => unreachable!("taken by the driver or the store"),
        }
        Ok(())
    }
}
