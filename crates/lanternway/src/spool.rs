//! Standard output and error, for a command that must not stop when nobody reads them.

use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

/// Later lines are dropped while this many wait for a reader.
const MAX_WAITING_LINES: usize = 1024;
/// How long the end of the program waits for a reader.
const CLOSING_TIME: Duration = Duration::from_secs(1);

static QUEUES: [OnceLock<SyncSender<Vec<u8>>>; 2] = [const { OnceLock::new() }; 2];
static UNWRITTEN_LINES: AtomicUsize = AtomicUsize::new(0);

/// It is written to directly until [`start`] is called. Each write must be of whole lines.
#[derive(Clone, Copy)]
pub enum Stream {
    Output,
    Error,
}

/// From now on each stream is written by a thread of its own.
pub fn start() -> io::Result<()> {
    for stream in [Stream::Output, Stream::Error] {
        let (queue, lines) = mpsc::sync_channel::<Vec<u8>>(MAX_WAITING_LINES);
        std::thread::Builder::new().spawn(move || {
            for line in lines {
                if let (Err(error), Stream::Output) = (stream.write_now(&line), stream) {
                    tracing::warn!("cannot write to standard output: {error}");
                }
                UNWRITTEN_LINES.fetch_sub(1, SeqCst);
            }
        })?;
        QUEUES[stream as usize].get_or_init(|| queue);
    }
    Ok(())
}

/// Gives the lines that still wait a moment to be written.
pub fn finish() {
    let give_up = Instant::now() + CLOSING_TIME;
    while UNWRITTEN_LINES.load(SeqCst) > 0 && Instant::now() < give_up {
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Stream {
    fn write_now(self, line: &[u8]) -> io::Result<()> {
        let written = match self {
            Self::Output => io::stdout().write_all(line),
            Self::Error => io::stderr().write_all(line),
        };
        match written {
            // A reader such as `head` has seen all that it wants.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            written => written,
        }
    }
}

impl Write for Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUES[*self as usize].get() {
            None => self.write_now(line)?,
            Some(queue) => {
                UNWRITTEN_LINES.fetch_add(1, SeqCst);
                if queue.try_send(line.to_vec()).is_err() {
                    UNWRITTEN_LINES.fetch_sub(1, SeqCst);
                }
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
