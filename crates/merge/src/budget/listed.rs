//! What the newest document's entries take, kept up by counting only those that change.

use std::{collections::HashMap, sync::Arc};

use lanternway_format::{Body, Entry, Height, Profile, admission::Prefix};

use super::{Footprint, Size, Vocabulary};
use crate::outlasts_a_certificate;

#[derive(Clone, Debug, Default)]
pub(super) struct Listed {
    body: Arc<Body>,
    pub vocabulary: Vocabulary,
    pub footprint: Footprint,
    pub size: Size,
    pub sizes: HashMap<Prefix, Size>,
}

impl Listed {
    pub fn advance(&mut self, new: &Arc<Body>) {
        let old = std::mem::replace(&mut self.body, new.clone());
        let mut rest = old.entries.iter().peekable();
        for entry in &new.entries {
            let mut is_same = false;
            while !is_same && let Some(before) = rest.next_if(|it| it.id() <= entry.id()) {
                is_same = counted(before, old.height) == counted(entry, new.height);
                if !is_same {
                    self.count(before, old.height, false);
                }
            }
            if !is_same {
                self.count(entry, new.height, true);
            }
        }
        rest.for_each(|before| self.count(before, old.height, false));
    }

    fn count(&mut self, entry: &Entry, height: Height, adds: bool) {
        let (profile, size) = (&entry.profile, Size::growth(None, &entry.profile));
        let resize = if adds { Size::plus } else { Size::minus };
        self.size = resize(self.size, size);
        for prefix in profile.prefixes() {
            let taken = self.sizes.entry(prefix).or_default();
            *taken = resize(*taken, size);
        }
        let second = profile.second_address().filter(|_| entry.second_confirmed);
        let second = second.map(|second| Prefix::budgeted((*second.ip()).into()));
        let lasting = outlasts_a_certificate(entry, height).then_some(profile);
        if adds {
            self.footprint.add(None, profile);
            (second.into_iter()).for_each(|it| self.footprint.add_second(it));
            lasting.into_iter().for_each(|it| self.vocabulary.add(it));
        } else {
            self.footprint.remove(profile);
            (second.into_iter()).for_each(|it| self.footprint.remove_second(it));
            (lasting.into_iter()).for_each(|it| self.vocabulary.remove(it));
        }
    }
}

fn counted(entry: &Entry, height: Height) -> (&Profile, bool, bool) {
    let lasts = outlasts_a_certificate(entry, height);
    (&entry.profile, entry.second_confirmed, lasts)
}
