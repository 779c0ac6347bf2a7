//! Running under any executor.
//!
//! The client's timers, sockets and tasks are Tokio's. Those only need some thread to drive them, and wake whichever
//! executor polls them. So a program without Tokio gets one such thread, when it first needs it.

use std::future::{pending, poll_fn};
use std::sync::OnceLock;
use std::thread;

use tokio::runtime::{Builder, Handle};

/// Awaits `future` within the caller's Tokio runtime, or else the library's. Each public `async fn` that uses a
/// timer, a socket or a task goes through this.
pub(crate) fn driven<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let mut future = Box::pin(future);
    poll_fn(move |context| {
        // WebAssembly has the timers of its host.
        let needs_own = !cfg!(target_family = "wasm") && Handle::try_current().is_err();
        let _entered = needs_own.then(|| own().enter());
        future.as_mut().poll(context)
    })
}

/// It panics, as Tokio does, if the system refuses a thread or a poller. The next call tries again.
fn own() -> &'static Handle {
    static RUNTIME: OnceLock<Handle> = OnceLock::new();
    RUNTIME.get_or_init(|| {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the system refused the client a poller");
        let handle = runtime.handle().clone();
        (thread::Builder::new().name("lanternway".into()))
            .spawn(move || runtime.block_on(pending::<()>()))
            .expect("the system refused the client a thread");
        handle
    })
}
