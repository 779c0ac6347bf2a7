//! Which documents we have held that named a hand-over.
//!
//! A naming is final only once four honest authorities have voted on it, and each has noted it here first. So after a
//! voiding, a quorum that has noted no true one shows that none was final. If a void one was, those four had released
//! no earlier period, so no true document rests on anyone's pledge.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Handover, Network, Period};

use crate::{
    Authority, Stored,
    effects::Effects,
    records::{self, NAMED, StartError},
};

pub(super) struct Namings(BTreeMap<Digest, BTreeSet<Period>>);

impl Namings {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all(stored, NAMED)?.into_iter();
        Ok(Self(all.map(|(_, namings)| namings).collect()))
    }

    /// Comes before any vote on the document of this period.
    pub fn note(
        &mut self,
        network: &Network,
        effects: &mut Effects,
        handover: &Handover,
        period: Period,
    ) {
        let key = key(network, handover);
        let periods = self.0.entry(key).or_default();
        if periods.insert(period) {
            effects.store(NAMED.of(key), &(key, periods));
        }
    }

    /// The latest that isn't void.
    pub fn latest(&self, network: &Network, handover: &Handover) -> Option<Period> {
        let mut periods = self.0.get(&key(network, handover))?.iter().copied();
        periods.rfind(|it| !network.is_void(*it))
    }
}

impl Authority {
    /// The periods of the true documents that named any hand-over but this one, as a key folder's records have them.
    /// A rehearsal in the same folder may have left some too.
    pub fn rival_namings(
        stored: &Stored,
        network: &Network,
        handover: &Handover,
    ) -> Result<BTreeSet<Period>, StartError> {
        let Namings(mut all) = Namings::restore(stored)?;
        all.remove(&key(network, handover));
        let periods = all.into_values().flatten();
        Ok(periods.filter(|it| !network.is_void(*it)).collect())
    }
}

/// A key folder may have served in a rehearsal.
fn key(network: &Network, handover: &Handover) -> Digest {
    Digest::of_value(&(network.id(), handover.digest()))
}
