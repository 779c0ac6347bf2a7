//! Keeps a bug that a server's reply sets off from ending the program.

use std::any::Any;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::Poll;

use bytes::Bytes;
use lanternway_format::Period;

use crate::{Offence, Receiver, Rejection};

/// A panic, with its message. It counts against the server whose reply was being read, so that another is asked.
#[derive(Debug, thiserror::Error)]
#[error("reading it met a bug in this client ({0})")]
pub struct Mishap(String);

impl Mishap {
    fn new(panic: Box<dyn Any + Send>) -> Self {
        let message = (panic.downcast_ref::<String>().map(String::as_str))
            .or_else(|| panic.downcast_ref::<&str>().copied());
        Self(message.unwrap_or("a panic").into())
    }
}

impl From<Mishap> for Offence {
    fn from(mishap: Mishap) -> Self {
        Self::Wrong(mishap.into())
    }
}

pub(super) fn contained<T>(work: impl FnOnce() -> T) -> Result<T, Mishap> {
    catch_unwind(AssertUnwindSafe(work)).map_err(Mishap::new)
}

/// Runs `work`, and gives its output or the panic that ended it.
pub async fn unless_mishap<F: Future>(mut work: Pin<&mut F>) -> Result<F::Output, Mishap> {
    poll_fn(|context| match contained(|| work.as_mut().poll(context)) {
        Ok(poll) => poll.map(Ok),
        Err(mishap) => Poll::Ready(Err(mishap)),
    })
    .await
}

/// A receiver that refuses an update at which it panics.
pub(super) struct Careful<'a, R>(pub &'a mut R);

impl<R: Receiver> Receiver for Careful<'_, R> {
    fn check(&mut self, update: &Bytes, limit_bytes: usize) -> Result<Period, Rejection> {
        contained(|| self.0.check(update, limit_bytes))?
    }

    fn note_answer(&mut self) {
        self.0.note_answer();
    }

    fn was_misfit(&self) -> bool {
        self.0.was_misfit()
    }

    fn is_premature(&self, period: Period) -> bool {
        self.0.is_premature(period)
    }
}
