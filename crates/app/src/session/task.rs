//! A call that is under way on the client's thread.

use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use crate::{Failure, Result};

/// A call that is under way. Any executor can await it, and dropping it gives the call up.
pub struct Task<T> {
    process: u32,
    call: Result<JoinHandle<Result<T>>>,
}

impl<T> Task<T> {
    pub(super) fn new(call: Result<JoinHandle<Result<T>>>) -> Self {
        let process = std::process::id();
        Self { process, call }
    }

    /// Blocks for up to `limit`. With `None`, the call goes on.
    pub fn wait(&mut self, limit: Duration) -> Option<Result<T>> {
        let (began, (ring, rung)) = (Instant::now(), mpsc::channel());
        let waker = Waker::from(Arc::new(Bell(ring)));
        loop {
            match Pin::new(&mut *self).poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(outcome) => return Some(outcome),
                Poll::Pending => (rung.recv_timeout(limit.saturating_sub(began.elapsed()))).ok()?,
            }
        }
    }

    /// In a fork the call never ends, and to give it up would take a lock of the parent's thread.
    fn disown_in_fork(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget(std::mem::replace(&mut self.call, Err(super::forked())));
        }
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        self.disown_in_fork();
        let call = self.call.as_mut().map_err(|cause| cause.clone())?;
        let ended = ready!(Pin::new(call).poll(context));
        self.call = Err(Failure::input("this task has given its outcome already"));
        Poll::Ready(ended.map_err(|cause| match cause.is_cancelled() {
            true => Failure::Library("the client is closed".into()),
            false => Failure::Library(format!("the library failed: {cause}")),
        })?)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.disown_in_fork();
        if let Ok(call) = &self.call {
            call.abort();
        }
    }
}

/// Unlike parking a thread, this works in a handler of `atexit`.
struct Bell(mpsc::Sender<()>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(());
    }
}
