//! What outlasts an agent that must be made anew, though its operator hasn't asked for a start.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::{Height, Period, PublicKey};

use crate::Event;
use crate::moment::Moment;

/// One start by an operator, which ranks at the moment when this is made. Clones share it.
///
/// An owner whose agent can't start at once, or must be replaced, [gives each](crate::Agent::continuing) the same.
#[derive(Clone)]
pub struct Command {
    made: Moment,
    memories: Arc<Mutex<BTreeMap<PublicKey, Memory>>>,
}

/// Makes the event that says why an agent stands down, given the period of a document.
pub(super) type Reason = fn(Period) -> Event<'static>;

/// What a command knows of its place among one key's commands.
#[derive(Clone)]
pub(super) struct Memory {
    pub started: Moment,
    /// The last revision for which it got a receipt.
    pub acknowledged: Option<u32>,
    pub sighting: Option<Sighting>,
    /// Why, and what could still clear it.
    pub stood_down: Option<(Reason, Option<Doubt>)>,
}

/// The last document in which no later farewell had come.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub period: Period,
    pub height: Height,
    /// The key's revision there.
    pub revision: Option<u32>,
}

/// A farewell whose revision tells no time. It is from before the start if a list of that time shows it.
#[derive(Clone)]
pub(super) struct Doubt {
    pub revision: u32,
    /// The periods of the lists that still may.
    pub unseen: RangeInclusive<u64>,
}

impl Default for Command {
    fn default() -> Self {
        Self {
            made: Moment::now(),
            memories: Arc::default(),
        }
    }
}

impl Command {
    /// To give it a further identity is to start that one.
    pub(super) fn recall(&self, identity: PublicKey) -> Memory {
        let mut memories = self.memories();
        let started = match memories.is_empty() {
            true => self.made,
            false => Moment::now(),
        };
        let memory = memories.entry(identity).or_insert(Memory {
            started,
            acknowledged: None,
            sighting: None,
            stood_down: None,
        });
        memory.clone()
    }

    pub(super) fn remember(&self, identity: PublicKey, edit: impl FnOnce(&mut Memory)) {
        let mut memory = self.recall(identity);
        edit(&mut memory);
        self.memories().insert(identity, memory);
    }

    fn memories(&self) -> MutexGuard<'_, BTreeMap<PublicKey, Memory>> {
        self.memories.lock().expect("no holder panics")
    }
}
