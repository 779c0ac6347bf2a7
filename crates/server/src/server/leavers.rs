//! Finds the sealed questions whose clients left while the connection lay in the kernel's queue.
//!
//! In a crowd that is nine in ten. They are closed unread, which spares the parsing and the refusal, or else a key
//! agreement and a delta. A calm server answers them, since a peer may close its side and still read.

use std::sync::Mutex;
use std::time::Duration;

use lanternway_net::wire;
use tokio::time::Instant;

/// The kernel's queue outlasts the line. It is taken to be of the same crowd until none has left for this long.
const GAP: Duration = Duration::from_secs(1);

/// When the last was found.
#[derive(Default)]
pub(super) struct Leavers(Mutex<Option<Instant>>);

impl Leavers {
    /// Whether one has just been found, so that the next connection is likely one too.
    pub(super) fn are_coming(&self) -> bool {
        let last = self.0.lock().expect("no panic under the lock");
        last.is_some_and(|it| it.elapsed() < GAP)
    }

    /// Says whether a peer that has sent this `request`, and closed its side, is one.
    pub(super) fn note(&self, request: &[u8]) -> bool {
        let path = request.strip_prefix(b"POST ").unwrap_or_default();
        let is_sealed =
            path.split(|byte| *byte == b' ').next() == Some(wire::SEALED_PATH.as_bytes());
        if is_sealed {
            *self.0.lock().expect("no panic under the lock") = Some(Instant::now());
        }
        is_sealed
    }
}
