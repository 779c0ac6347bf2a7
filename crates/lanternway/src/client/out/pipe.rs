//! A named pipe in the file's place.

use std::os::unix::fs::FileTypeExt as _;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use tokio::net::unix::pipe;
pub use tokio::net::unix::pipe::Sender as Pipe;

use super::name;

/// The error `ENXIO`, which opening a pipe gives while it has no reader.
const NO_READER: i32 = 6;
/// How often a pipe is tried for a reader.
const PIPE_INTERVAL: Duration = Duration::from_millis(20);

/// Waits for a reader, without blocking the thread that follows the list and takes signals.
pub async fn open_if_pipe(path: &Path) -> anyhow::Result<Option<Pipe>> {
    while path.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
        match pipe::OpenOptions::new().open_sender(path) {
            Err(error) if error.raw_os_error() == Some(NO_READER) => {
                tokio::time::sleep(PIPE_INTERVAL).await;
            }
            opened => return opened.map(Some).with_context(|| name(path)),
        }
    }
    Ok(None)
}
