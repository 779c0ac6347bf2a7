//! Lasting tasks that read what others send. If a panic in one ended the authority, a liar could end all nine.

use std::{panic::AssertUnwindSafe, time::Duration};

use futures_util::FutureExt as _;

/// Keeps a task that always panics from filling the log.
const PAUSE: Duration = Duration::from_secs(1);

/// Starts a task anew until it ends without a panic. One in `start` itself, outside its future, is passed on.
pub async fn restarted<F: Future>(name: &str, mut start: impl FnMut() -> F) -> F::Output {
    loop {
        if let Ok(output) = AssertUnwindSafe(start()).catch_unwind().await {
            return output;
        }
        tracing::error!("{name} crashed, and starts again");
        tokio::time::sleep(PAUSE).await;
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_task_is_started_again_after_each_panic() {
    let starts = std::cell::Cell::new(0);
    let start = || async { assert!(starts.replace(starts.get() + 1) >= 2) };
    restarted("it", start).await;
    assert_eq!(starts.get(), 3);
}
