//! How much of each list a client asks for and holds. The signed header decides, and never a server.

use std::sync::atomic::{AtomicBool, Ordering};

use lanternway_format::{Form, LeanDocument, Period, Timestamp};

use crate::lists::Lists;

#[derive(Default)]
pub(crate) struct Holding {
    /// Whether the program wants more than paths.
    pub is_whole: bool,
    /// Whether a client of whole lists would be given a map, by the last document that it got. If that lasted, an old
    /// map would mark the client long after the parameter had gone off.
    has_met_map: AtomicBool,
    /// The period before that of the map which another client had in use in the same state folder.
    passed: Option<Period>,
}

/// A signed map that is of no use to this client.
#[derive(Debug, thiserror::Error)]
#[error("it is only a map, and the whole list is needed")]
pub(crate) struct OnlyMap;

impl Holding {
    /// Whether to ask for the map when no base is named. A server answers that with the whole list,
    /// unless relays prove their keys.
    ///
    /// So a new client needs no round trip to find that out. One that wants whole lists asks the same at first,
    /// or servers could tell it from the others in every network.
    pub fn starts_with_map(&self) -> bool {
        !self.has_met_map.load(Ordering::Relaxed)
    }

    /// Has the next request be for the whole list, whatever came after the map.
    pub fn ask_for_whole(&self) {
        self.has_met_map.store(true, Ordering::Relaxed);
    }

    /// What is held of a document, in whichever form it came. `None` if it is too little.
    pub fn keep(&self, document: LeanDocument) -> Option<LeanDocument> {
        let proves_keys = document.body().proves_keys();
        (self.has_met_map).store(self.is_whole && proves_keys, Ordering::Relaxed);
        match proves_keys && !self.is_whole {
            true => document.to_map().or(Some(document)),
            false => (document.form() == Form::List).then_some(document),
        }
    }

    /// The same for what the state folder has. A map that is dropped still shuts out the lists before it.
    pub fn keep_stored(
        &mut self,
        lists: &mut Lists,
        base: &mut Option<LeanDocument>,
        now: Timestamp,
    ) {
        for place in [base, &mut lists.current, &mut lists.next] {
            let Some(stored) = place.take() else { continue };
            let (period, has_begun) = (stored.period(), stored.body().valid_after <= now);
            *place = self.keep(stored);
            if place.is_none() && has_begun {
                self.passed = period.0.checked_sub(1).map(Period).max(self.passed);
            }
        }
    }

    /// No list of this period or an earlier one is to be taken.
    pub fn passed(&self) -> Option<Period> {
        self.passed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::{self, TestNetwork};

    use super::*;

    #[test]
    fn a_client_of_whole_lists_asks_like_any_other_once_the_parameter_is_off_again() {
        let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
        let holding = Holding {
            is_whole: true,
            ..Holding::default()
        };
        let [mut on, off] = [1, 2].map(|it| test.body(Period(it), None, vec![testing::entry(0)]));
        testing::prove_keys(&mut on);
        assert_eq!(holding.keep(test.sign(on).lean().to_map().unwrap()), None);
        assert!(!holding.starts_with_map());
        holding.keep(test.sign(off).lean());
        assert!(holding.starts_with_map());
    }
}
