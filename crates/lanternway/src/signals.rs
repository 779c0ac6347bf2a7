//! Ctrl-C and SIGTERM, for the commands that run until they are stopped.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` until it ends, or until a signal stops it, which is a success.
pub async fn until_stopped(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        () = stopped()? => Ok(()),
        result = work => result,
    }
}

/// Catches the signals from now on. The future is ready once one has come.
pub fn stopped() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
