//! What each of the protocol's actions waits for, by the rule on [`Node`](lanternway_protocol::Node).

use std::{collections::VecDeque, mem};

use lanternway_protocol::{Action, MARKER_KEY, StoragePlace};

/// Numbers of writes since the start. Those of each kind become durable in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Writes {
    pub records: usize,
    pub markers: usize,
    pub documents: usize,
}

#[derive(Default)]
pub struct Order {
    asked: Writes,
    /// Those that the round waits for.
    holding: Writes,
    durable: Writes,
    /// What had been asked for before each store that isn't durable yet, oldest first.
    before_stores: VecDeque<Writes>,
    /// What had been asked for when a write last failed.
    failed: Writes,
    /// Each with the writes that it waits for. `None` is the end of a turn.
    waiting: VecDeque<(Writes, Option<Action>)>,
    due: Due,
}

/// What waits no longer. The journal's changes among the actions must be written before any is let out.
#[derive(Default)]
pub struct Due {
    pub actions: Vec<Action>,
    pub ended_turns: usize,
}

impl Order {
    pub fn handle_turn(&mut self, actions: Vec<Action>) {
        for action in actions {
            let needs = self.needs_of(&action);
            self.queue(needs, Some(action));
        }
        self.queue(self.asked, None);
    }

    /// So many more writes have become durable.
    pub fn handle_durable(&mut self, more: Writes) {
        self.durable.records += more.records;
        self.durable.markers += more.markers;
        self.durable.documents += more.documents;
        while self
            .before_stores
            .get(1)
            .is_some_and(|it| self.durable.covers(*it))
        {
            self.before_stores.pop_front();
        }
        for (needs, action) in mem::take(&mut self.waiting) {
            self.queue(needs, action);
        }
    }

    /// A write has failed. Peers should see that the authority is down before they need its vote.
    pub fn handle_failure(&mut self) {
        (self.holding, self.failed) = (self.asked, self.asked);
    }

    pub fn take_due(&mut self) -> Due {
        mem::take(&mut self.due)
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    fn needs_of(&mut self, action: &Action) -> Writes {
        let mut needs = self.holding;
        match action {
            Action::Store {
                place: StoragePlace::Journal,
                holds_round,
                ..
            } => {
                // It vouches for what the data folder should hold. If it waited for the marker too, a vote's
                // higher count could pass it.
                if !holds_round {
                    needs.records = self.asked.records;
                }
            }
            Action::Store {
                place,
                key,
                holds_round,
                ..
            } => {
                self.before_stores.push_back(self.asked);
                self.asked.add(*place, key);
                if *holds_round {
                    self.holding.records = self.asked.records;
                    if is_marker(*place, key) {
                        self.holding.markers = self.asked.markers;
                    }
                }
                // It may forget uploads because a document lists them, so that must be durable first.
                needs = Writes {
                    documents: self.asked.documents,
                    ..Writes::default()
                };
            }
            Action::Publish(_) => self.asked.documents += 1,
            _ if action.is_prompt() => {}
            _ => (needs.records, needs.markers) = (self.asked.records, self.asked.markers),
        }
        let first_passed = self.before_stores.len().saturating_sub(action.passes());
        if let Some(before) = self.before_stores.get(first_passed) {
            needs.records = needs.records.min(before.records).max(self.failed.records);
            needs.markers = needs.markers.min(before.markers).max(self.failed.markers);
        }
        needs
    }

    fn queue(&mut self, needs: Writes, action: Option<Action>) {
        match action {
            _ if !self.durable.covers(needs) => self.waiting.push_back((needs, action)),
            Some(action) => self.due.actions.push(action),
            None => self.due.ended_turns += 1,
        }
    }
}

impl Writes {
    /// Counts a change outside the journal.
    pub fn add(&mut self, place: StoragePlace, key: &str) {
        match is_marker(place, key) {
            true => self.markers += 1,
            false => self.records += 1,
        }
    }

    fn covers(self, needs: Self) -> bool {
        self.records >= needs.records
            && self.markers >= needs.markers
            && self.documents >= needs.documents
    }
}

fn is_marker(place: StoragePlace, key: &str) -> bool {
    place == StoragePlace::Keys && key == MARKER_KEY
}

#[cfg(test)]
mod tests;
