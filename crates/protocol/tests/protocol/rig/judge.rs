//! The authority's opinions.

use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::{Descriptor, Flags, Profile, PublicKey};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{Judge, Now, Subject};

/// Thinks every relay running, and gives it a weight of its revision.
#[derive(Clone, Default)]
pub struct Operator(Arc<Mutex<Desk>>);

#[derive(Default)]
pub struct Desk {
    pub rejected: Vec<PublicKey>,
    pub settings: Settings,
    /// What the authority has reported as certified.
    pub certified: Vec<Descriptor>,
}

impl Operator {
    pub fn desk(&self) -> MutexGuard<'_, Desk> {
        self.0.lock().unwrap()
    }
}

impl Judge for Operator {
    fn opinions(&mut self, subjects: &[Subject<'_>], _: Now) -> Vec<Opinion> {
        let opinion = |subject: &Subject<'_>| Opinion {
            known: Flags::RUNNING,
            set: Flags::RUNNING,
            weight: Some(subject.profile.revision),
            measured: None,
            second_answers: None,
            is_unheard: false,
            is_hit: false,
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
