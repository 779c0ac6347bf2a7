//! What signals do, whatever started the program. See journal/bugs/a-hang-up-ended-servers.md.

#[cfg(target_os = "linux")]
mod deferring;
#[cfg(unix)]
mod unix;

#[cfg(target_os = "linux")]
pub use deferring::deferring;
#[cfg(unix)]
pub use unix::{install, stopped};

/// Runs `work` until it ends, or until a signal stops it, which is a success.
pub async fn until_stopped(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        () = stopped()? => Ok(()),
        result = work => result,
    }
}

/// Ready at Ctrl-C or Ctrl-Break, or once the console is closed or the system shuts down.
#[cfg(windows)]
fn stopped() -> std::io::Result<impl Future<Output = ()>> {
    use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};

    let mut events = (ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?);
    Ok(async move {
        tokio::select! {
            _ = events.0.recv() => {}
            _ = events.1.recv() => {}
            _ = events.2.recv() => {}
            _ = events.3.recv() => {}
        }
    })
}
