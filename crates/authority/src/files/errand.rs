//! Work on a file or a folder whose disk may hang, as a network mount does.
//!
//! Each errand runs on a thread that nobody joins. So one that hangs holds up no other file, no start and no stop.

use std::{
    path::Path,
    sync::{Arc, Mutex, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use lanternway_files::config::FileError;

use super::version::LastRead;

/// How long an errand may hold up the others, or the start. It does so only once.
const PATIENCE: Duration = Duration::from_secs(2);
/// One that lasts this long raises an alert.
const STALL: Duration = Duration::from_secs(5);

pub const UNENDED: &str = "a read of it has not ended";

/// One kind of work, which is done again and again on its own state `S`, and gives a `T`.
pub struct Errand<S, T = ()> {
    state: Arc<Mutex<S>>,
    /// The run that has outlasted [`PATIENCE`], and when it began.
    running: Option<(Instant, mpsc::Receiver<T>)>,
    /// How long a [`Reader`] had hung when it last began anew.
    retried_after: Duration,
}

/// Reads one file whenever it has changed.
pub type Reader<T> = Errand<LastRead, Option<Result<T, FileError>>>;

impl<S: Send + 'static, T: Send + 'static> Errand<S, T> {
    pub fn new(state: S) -> Self {
        Self {
            state: Arc::new(state.into()),
            running: None,
            retried_after: Duration::ZERO,
        }
    }

    /// Starts `work`, unless the last has yet to end. Gives the result of whichever has ended.
    pub fn run(&mut self, work: impl FnOnce(&mut S) -> T + Send + 'static) -> Option<T> {
        let (began, result) =
            (self.running.take()).unwrap_or_else(|| (Instant::now(), self.start(work)));
        let outcome = result.recv_timeout(PATIENCE.saturating_sub(began.elapsed()));
        let is_running = matches!(outcome, Err(mpsc::RecvTimeoutError::Timeout));
        self.running = is_running.then_some((began, result));
        outcome.ok()
    }

    fn start(&self, work: impl FnOnce(&mut S) -> T + Send + 'static) -> mpsc::Receiver<T> {
        let (state, (sender, result)) = (self.state.clone(), mpsc::channel());
        // Without a thread, or after a panic, the sender is dropped, and the next call tries again.
        let _ = thread::Builder::new().name("errand".into()).spawn(move || {
            let outcome = work(&mut state.lock().unwrap_or_else(PoisonError::into_inner));
            let _ = sender.send(outcome);
        });
        result
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Fails while a run on `path` has stalled.
    pub fn check(&self, path: &Path) -> Result<(), FileError> {
        match &self.running {
            Some((began, _)) if began.elapsed() >= STALL => Err(FileError::new(path, UNENDED)),
            _ => Ok(()),
        }
    }
}

impl<S: Default + Send + 'static, T: Send + 'static> Default for Errand<S, T> {
    fn default() -> Self {
        Self::new(S::default())
    }
}

impl<T: Send + 'static> Reader<T> {
    /// What `load` gives, unless the file is as it was, or the read has yet to end.
    pub fn read(
        &mut self,
        path: &Path,
        load: impl FnOnce(&Path) -> Result<T, FileError> + Send + 'static,
    ) -> Option<Result<T, FileError>> {
        let path = path.to_owned();
        let work = move |last: &mut LastRead| last.if_changed(&path, load);
        match self.running.as_ref().map(|(began, _)| *began) {
            // The operator may have put another file or mount in its place. Each try may cost a thread, so they thin out.
            Some(began) if began.elapsed() >= 2 * self.retried_after.max(STALL) => {
                (self.state, self.retried_after) = (Arc::default(), began.elapsed());
                self.running = Some((began, self.start(work)));
                None
            }
            Some(_) => self.run(work)?,
            None => {
                self.retried_after = Duration::ZERO;
                self.run(work)?
            }
        }
    }
}

#[cfg(test)]
impl<S, T> Errand<S, T> {
    /// Stands for a run that has stalled, and ends with what is sent.
    pub fn stall(&mut self) -> mpsc::Sender<T> {
        let (sender, result) = mpsc::channel();
        self.running = Some((Instant::now() - STALL, result));
        sender
    }
}

#[test]
fn a_file_whose_read_never_ends_is_read_anew_in_time() {
    let mut reader = Reader::default();
    let _hang = reader.stall();
    let read = |reader: &mut Reader<u8>| reader.read("file".as_ref(), |_| Ok(7));
    reader.running.as_mut().unwrap().0 -= STALL;
    assert!(read(&mut reader).is_none() && reader.check("file".as_ref()).is_err());
    let again = std::iter::repeat_with(|| read(&mut reader)).find_map(|it| it);
    assert_eq!(again.unwrap().unwrap(), 7);
    reader.check("file".as_ref()).unwrap();
}
