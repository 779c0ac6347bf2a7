//! The list in use.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{
    Advice, AgeError, Entries, Fingerprint, LeanDocument, LeanEntry, Network, Period, Role,
};
use lanternway_format::{Flags, PositionWeights, parts::Map};

use crate::derived::Derived;
use crate::path_guards::PathGuards;
use crate::pins::Pins;
use crate::time::Clock;
use crate::{ChoiceError, Hop, Reach};

/// A verified list. Every use checks its age, so one that is kept too long refuses to serve.
///
/// Cloning is cheap. It doesn't change: ask the [`Client`](crate::Client) again for the next.
#[derive(Clone)]
pub struct Directory {
    pub(crate) document: LeanDocument,
    pub(crate) derived: Arc<Derived>,
    pub(crate) pins: Pins,
    pub(crate) network: Arc<Network>,
    pub(crate) clock: Clock,
    pub(crate) guards: PathGuards,
    pub(crate) reach: Reach,
}

impl Directory {
    /// The period that the list is for.
    pub fn period(&self) -> Period {
        self.document.period()
    }

    /// Whether its period has ended. A stale list is used for three more periods.
    pub fn is_stale(&self) -> bool {
        self.clock.now() >= self.document.body().valid_until
    }

    /// What the authorities say of this release, unless they recommend it. Its text is fit for a user.
    pub fn upgrade_advice(&self) -> Option<Advice> {
        let advice = self.document.body().release_advice();
        (advice != Advice::Recommended).then_some(advice)
    }

    /// Whether each hop must [prove its key](crate::Target). The relays given here then
    /// [lack their keys](LeanEntry::lacks_keys), and their ids are stand-ins that hold only for this list.
    pub fn proves_keys(&self) -> bool {
        self.document.body().proves_keys()
    }

    /// The signed document. Where relays prove their keys it is only the map, unless the client holds
    /// [whole lists](crate::Builder::whole_lists).
    pub fn document(&self) -> Result<&LeanDocument, AgeError> {
        (self.clock).check_usable(self.network.schedule(), self.period())?;
        Ok(&self.document)
    }

    /// The relays that paths may use: those that are `Running` and `Valid`.
    ///
    /// A map unpacks each relay that it gives out. So going through all takes as much memory as a whole list does.
    pub fn relays(&self) -> Result<impl Iterator<Item = &LeanEntry>, AgeError> {
        self.document()?;
        Ok(self.choices().lend_all().filter(is_usable_relay))
    }

    /// The relay with this id, if paths may use it. An identity key's is `key.id()`.
    ///
    /// Where relays [prove their keys](Self::proves_keys), a true id gives [`ChoiceError::OtherIds`].
    pub fn relay(&self, id: Fingerprint) -> Result<Option<&LeanEntry>, ChoiceError> {
        self.document()?;
        self.check_id(id)?;
        Ok(self.choices().find(id).filter(is_usable_relay))
    }

    /// The relay whose [first address](LeanEntry::address) is this one, if paths may use it.
    pub fn relay_at(&self, address: SocketAddr) -> Result<Option<&LeanEntry>, AgeError> {
        self.document()?;
        Ok(self.listed_at(address))
    }

    /// Refuses an id that no relay of this list can have, which would name nothing without a word.
    pub(crate) fn check_id(&self, id: Fingerprint) -> Result<(), ChoiceError> {
        match id.is_stand_in() == self.map().is_some() {
            true => Ok(()),
            false => Err(ChoiceError::OtherIds),
        }
    }

    /// The map, if relays prove their keys.
    pub(crate) fn map(&self) -> Option<&Map> {
        (self.document.map().map(|held| &**held)).or(self.derived.map.as_ref())
    }

    /// What relays are chosen from: the map if there is one, so that all clients choose and check alike.
    pub(crate) fn choices(&self) -> Entries<'_> {
        self.map().map_or(self.document.entries(), Map::entries)
    }

    /// Anyone can claim an address, and an old identity stays listed for a time. Neither is `Running`, and
    /// neither may stand for a guard: it could put that guard out of reach, and so have another drawn.
    pub(crate) fn listed_at(&self, address: SocketAddr) -> Option<&LeanEntry> {
        self.best_of(self.all_at(address), |_| false)
    }

    /// The best of some relays at one address, where one that `is_known` comes before a heavier one.
    pub(crate) fn best_of<'a>(
        &self,
        relays: impl Iterator<Item = &'a LeanEntry>,
        is_known: impl Fn(&LeanEntry) -> bool,
    ) -> Option<&'a LeanEntry> {
        let merit = |it: &&LeanEntry| (self.admits(Hop::Guard, it), is_known(it), it.weight);
        relays.max_by_key(merit)
    }

    /// The usable relays with this first address.
    pub(crate) fn all_at(&self, address: SocketAddr) -> impl Iterator<Item = &LeanEntry> {
        let mapped = self.map().map(|map| map.relays_at(address));
        let whole = mapped.is_none().then(|| self.document.body().relays());
        (mapped.into_iter().flatten())
            .chain(whole.into_iter().flatten())
            .filter(move |relay| relay.address() == Some(address) && relay.is_usable())
    }

    /// A guard, and then its *twins*: the other guards that a map has at just its addresses. One relay answers for
    /// all of them, and only its proof shows which is the true one.
    pub(crate) fn with_twins<'a>(
        &'a self,
        guard: &'a LeanEntry,
    ) -> impl Iterator<Item = &'a LeanEntry> {
        let address = guard.address().filter(|_| self.map().is_some());
        let is_twin = move |it: &&LeanEntry| {
            *it != guard && it.addresses().eq(guard.addresses()) && self.admits(Hop::Guard, it)
        };
        let others = address.into_iter().flat_map(|it| self.all_at(it));
        std::iter::once(guard).chain(others.filter(is_twin))
    }

    /// What this list says of a relay that may be from another.
    pub(crate) fn listed(&self, relay: &LeanEntry) -> Option<&LeanEntry> {
        let by_id = self.choices().find(relay.id);
        if self.map().is_none() && !relay.lacks_keys() {
            return by_id;
        }
        (by_id.filter(|listed| *listed == relay)).or_else(|| self.listed_at(relay.address()?))
    }

    pub(crate) fn admits(&self, hop: Hop, relay: &LeanEntry) -> bool {
        relay.role == Role::Relay
            && relay.is_usable()
            && match hop {
                Hop::Guard => PositionWeights::ends(relay.flags).0 && self.reach.includes(relay),
                Hop::Middle => true,
                Hop::Exit { port } => {
                    !relay.flags.contains(Flags::BAD_EXIT) && relay.policy.allows(port)
                }
            }
    }
}

fn is_usable_relay(entry: &&LeanEntry) -> bool {
    entry.role == Role::Relay && entry.is_usable()
}

impl fmt::Debug for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Directory").field(&self.document).finish()
    }
}
