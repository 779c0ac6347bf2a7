//! Ctrl-C and SIGTERM, for the commands that run until they are stopped.

use std::io;
use std::os::unix::net::UnixStream;

// Not Tokio's signals: with that feature anywhere in the workspace, the C library would have it too.
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::pipe;
use tokio::io::AsyncReadExt;

/// Runs `work` until it ends, or until a signal stops it, which is a success.
pub async fn until_stopped(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        () = stopped()? => Ok(()),
        result = work => result,
    }
}

/// Catches the signals from now on. The future is ready once one has come.
pub fn stopped() -> io::Result<impl Future<Output = ()>> {
    let (caught, handler) = UnixStream::pair()?;
    pipe::register(SIGINT, handler.try_clone()?)?;
    pipe::register(SIGTERM, handler)?;
    caught.set_nonblocking(true)?;
    let mut caught = tokio::net::UnixStream::from_std(caught)?;
    Ok(async move { drop(caught.read_u8().await) })
}
