//! What the authorities told their drivers, from which their monitoring can be played again.

use std::time::Duration;

use lanternway_format::Document;
use lanternway_protocol::{Action, Event};

use crate::{Plan, simulation::Simulation};

/// Each thing that a host told, with when and which host, in order.
pub type Diary = Vec<(Duration, usize, Told)>;

/// What monitoring goes by.
pub enum Told {
    /// An event.
    Event(Event),
    /// A document that it began to serve.
    Document(Document),
}

impl Plan {
    /// Plays the plan for its diary. Panics if a check fails.
    pub fn diary(&self) -> Diary {
        let mut simulation = Simulation::new(self, false, None);
        simulation.diary = Some(Diary::new());
        simulation
            .play()
            .unwrap_or_else(|failure| panic!("{failure:?} in {self:?}"));
        simulation.diary.unwrap_or_default()
    }
}

impl Simulation<'_> {
    pub(crate) fn note_in_diary(&mut self, host: usize, action: &Action) {
        let Some(diary) = &mut self.diary else { return };
        let told = match action {
            Action::Event(event) => Told::Event(event.clone()),
            Action::Publish(document) => Told::Document(document.clone()),
            _ => return,
        };
        diary.push((self.facts.now, host, told));
    }
}
