//! An authority's opinions.

use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::{Descriptor, Flags, Profile, PublicKey};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{Judge, Now, Subject};

/// Thinks the same of every relay. A clone shares its desk, so a test can change that while the authority runs.
#[derive(Clone, Default)]
pub struct Operator(Arc<Mutex<Desk>>);

/// What an operator has set, and what it has been told.
pub struct Desk {
    /// The flags that it votes on.
    pub known: Flags,
    /// Those that it gives.
    pub set: Flags,
    /// The weight that it gives. Without one, a relay's revision is its weight.
    pub weight: Option<u32>,
    /// Its reject list.
    pub rejected: Vec<PublicKey>,
    /// Its opinions on the network as a whole.
    pub settings: Settings,
    /// What the authority has reported as certified.
    pub certified: Vec<Descriptor>,
}

impl Default for Desk {
    fn default() -> Self {
        Self {
            known: Flags::RUNNING,
            set: Flags::RUNNING,
            weight: None,
            rejected: Vec::new(),
            settings: Settings::default(),
            certified: Vec::new(),
        }
    }
}

impl Operator {
    /// One with this desk.
    pub fn at(desk: Desk) -> Self {
        Self(Arc::new(Mutex::new(desk)))
    }

    /// Its desk. The authority can't be stepped while this is held.
    pub fn desk(&self) -> MutexGuard<'_, Desk> {
        self.0.lock().expect("no holder has panicked")
    }
}

impl Judge for Operator {
    fn opinions(&mut self, subjects: &[Subject<'_>], _: Now) -> Vec<Opinion> {
        let desk = self.desk();
        let opinion = |subject: &Subject<'_>| Opinion {
            known: desk.known,
            set: desk.set,
            weight: desk.weight.or(Some(subject.profile.revision)),
            ..Opinion::default()
        };
        subjects.iter().map(opinion).collect()
    }

    fn settings(&mut self) -> Settings {
        self.desk().settings.clone()
    }

    fn rejects(&mut self, profile: &Profile) -> bool {
        self.desk().rejected.contains(&profile.identity)
    }

    fn certified(&mut self, descriptor: &Descriptor) {
        self.desk().certified.push(descriptor.clone());
    }
}
