//! How a source that makes progress holds the next one back.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use lanternway_net::time::Instant;

use crate::precedence::{Precedence, SourceName};

/// Until when the next source is held back, and what its holder has earned for the next download.
#[derive(Default)]
pub(crate) struct Lease(Mutex<State>);

#[derive(Default)]
struct State {
    end: Option<Instant>,
    /// Whether answers have renewed it since the holder last brought something.
    is_on_credit: bool,
    /// The holder, until it has had a part kept.
    partless: Option<SourceName>,
    /// The holder, until its time has been counted or a part has spared it.
    uncounted: Option<SourceName>,
}

impl Lease {
    /// For a source that holds others back.
    pub fn of(holder: SourceName) -> Self {
        Self(Mutex::new(State {
            partless: Some(holder),
            uncounted: Some(holder),
            ..State::default()
        }))
    }

    pub fn renew(&self, length: Duration) {
        self.state().end = Some(Instant::now() + length);
    }

    /// The same for a mere answer, of which only the first counts. A trickle could otherwise renew it for ever.
    pub fn renew_once(&self, length: Duration) {
        if !std::mem::replace(&mut self.state().is_on_credit, true) {
            self.renew(length);
        }
    }

    /// The holder has brought a whole update.
    pub fn handle_update(&self) {
        self.state().is_on_credit = false;
    }

    /// It has brought a part that is kept.
    pub fn handle_part(&self, precedence: &mut Precedence) {
        let state = &mut *self.state();
        state.is_on_credit = false;
        if state
            .partless
            .take()
            .is_some_and(|it| precedence.handle_part(it))
        {
            state.uncounted = None;
        }
    }

    /// It has had its time. Returns whether that is news.
    pub fn handle_time_spent(&self, precedence: &mut Precedence) -> bool {
        let holder = self.state().uncounted.take();
        holder.map(|it| precedence.handle_time_spent(it)).is_some()
    }

    /// `None` once it has run out.
    pub(crate) fn end(&self) -> Option<Instant> {
        self.state().end.filter(|end| *end > Instant::now())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
