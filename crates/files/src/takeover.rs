//! Starting right after the previous process was killed.

use std::time::{Duration, Instant};

/// A killed process keeps its ports and locks until its last thread has left the kernel.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Blocks, repeating `attempt` for up to three seconds while it fails because something is taken.
pub fn take_over<T, E>(
    mut attempt: impl FnMut() -> Result<T, E>,
    is_taken: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Err(error) if is_taken(&error) && Instant::now() < give_up => {
                std::thread::sleep(RETRY_INTERVAL);
            }
            outcome => return outcome,
        }
    }
}
