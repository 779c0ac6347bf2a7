//! Looks at files away from the agent's task, since a folder may hang as a network mount does.

use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// A look that takes longer is taken to hang.
const PATIENCE: Duration = Duration::from_secs(3);

/// All relays of a process share its few threads, and none that hangs keeps another waiting. Nobody joins them, so
/// they hold up no stop.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    let built = builder.max_blocking_threads(1 << 20).build();
    built.expect("it has no driver that could fail")
});

/// What `look` gives. While that hangs, it tells `stalled` and looks again, in case the mount has been replaced. Each
/// try may cost a thread, so they thin out.
pub(crate) async fn aside<T: Send + 'static>(
    look: impl FnOnce() -> T + Clone + Send + 'static,
    mut stalled: impl FnMut(),
) -> T {
    let (mut tries, mut patience) = (JoinSet::new(), PATIENCE);
    loop {
        tries.spawn_blocking_on(look.clone(), THREADS.handle());
        if let Ok(Some(seen)) = timeout(patience, tries.join_next()).await {
            return seen.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        }
        stalled();
        patience = patience.saturating_mul(2);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_look_that_hangs_is_reported_and_holds_up_no_later_one() {
    use std::sync::{Arc, Mutex, mpsc};

    let (end_of_hang, hang) = mpsc::channel::<()>();
    let (hang, (begun, has_begun)) = (Arc::new(Mutex::new(Some(hang))), mpsc::channel());
    let look = move || {
        let first = hang.lock().unwrap().take();
        let is_later = first.is_none();
        let _ = (begun.send(()), first.map(|it| it.recv()));
        is_later
    };
    let mut stalls = 0;
    let stalled = || {
        has_begun.recv().unwrap();
        stalls += 1;
        // The clock of this test must not run on while the second look ends.
        if stalls == 1 {
            tokio::time::resume();
        }
    };
    assert!(aside(look, stalled).await && stalls > 0);
    drop(end_of_hang);
}
