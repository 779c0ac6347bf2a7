//! Work on what others send. If a panic in it ended the server, a liar could end them all.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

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

/// Does one request's work. A panic is printed, and costs only that request.
pub(crate) fn contained<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok()
}

/// The same for a request's future that shares its task with others.
pub(crate) fn contained_future(work: impl Future<Output = ()>) -> impl Future<Output = ()> {
    AssertUnwindSafe(work).catch_unwind().map(drop)
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_task_is_started_again_after_each_panic() {
    let starts = std::cell::Cell::new(0);
    let start = || async { assert!(starts.replace(starts.get() + 1) >= 2) };
    restarted("it", start).await;
    assert_eq!(starts.get(), 3);
}
