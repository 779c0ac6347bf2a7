//! Running under any executor.
//!
//! The client's timers, sockets and tasks are Tokio's. Those only need some thread to drive them, and wake whichever
//! executor polls them. So a program without Tokio gets one such thread, when it first needs it.

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::panic::catch_unwind;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use lanternway_net::time::sleep;
use tokio::runtime::{Builder, Handle, Id};

use crate::Client;

impl Client {
    /// Awaits `future` within the caller's Tokio runtime if that will do, or else the library's. Each public
    /// `async fn` that uses a timer, a socket or a task goes through this.
    pub(crate) fn driven<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let mut future = Box::pin(future);
        let needs_sockets = self.0.settings.transport.needs_tokio_io();
        poll_fn(move |context| {
            // WebAssembly has the timers of its host.
            let needs_own = !cfg!(target_family = "wasm") && !callers_will_do(needs_sockets);
            let _entered = needs_own.then(|| own().enter());
            future.as_mut().poll(context)
        })
    }
}

/// Tokio says what a runtime lacks only by a panic, which is printed. So each thread asks once.
fn callers_will_do(needs_sockets: bool) -> bool {
    thread_local!(static LAST: Cell<Option<((Id, bool), bool)>> = const { Cell::new(None) });
    let Ok(runtime) = Handle::try_current() else {
        return false;
    };
    let question = (runtime.id(), needs_sockets);
    if let Some((_, answer)) = LAST.get().filter(|it| it.0 == question) {
        return answer;
    }
    let tried = catch_unwind(|| {
        drop(sleep(Duration::ZERO));
        #[cfg(unix)]
        drop(needs_sockets.then(tokio::net::unix::pipe::pipe));
    });
    LAST.set(Some((question, tried.is_ok())));
    tried.is_ok()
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
