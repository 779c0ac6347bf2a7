//! Putting off the end that a signal brings.

use std::ffi::c_int;
use std::io::Read as _;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use signal_hook::flag;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use super::unix::{HANG_UPS, STOPS, STOPS_AT_ONCE, is_ignored, pipe_for};

/// Runs `work`, which ends by itself. A signal that would end the program stops that, and first lets `last` finish.
pub async fn deferring<T>(
    work: impl Future<Output = anyhow::Result<T>>,
    last: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<T> {
    let endings = STOPS.into_iter().chain(HANG_UPS);
    let endings = Vec::from_iter(endings.filter(|it| !is_ignored(*it)));
    // The flags come first, so one is set before the pipe wakes us.
    let came = Arc::new(AtomicUsize::default());
    for signal in &endings {
        flag::register_usize(*signal, came.clone(), *signal as usize)?;
    }
    let (mut caught, stop) = (pipe_for(endings)?, CancellationToken::new());
    let (timer, stopping) = (
        Builder::new_current_thread().enable_time().build()?,
        stop.clone(),
    );
    // A thread of its own, since `work` may block ours on a disk or on its output.
    std::thread::Builder::new().spawn(move || {
        // It is closed only if every one of them is ignored.
        let Ok(()) = caught.read_exact(&mut [0]) else {
            return;
        };
        stopping.cancel();
        timer.block_on(last);
        let signal = came.load(SeqCst) as c_int;
        // A container's first process can't die of its own signal.
        if std::process::id() != 1 {
            let _unknown = signal_hook::low_level::emulate_default_handler(signal);
        }
        signal_hook::low_level::exit(128 + signal)
    })?;
    STOPS_AT_ONCE.store(false, SeqCst);
    match stop.run_until_cancelled(work).await {
        Some(result) => result,
        None => std::future::pending().await,
    }
}
