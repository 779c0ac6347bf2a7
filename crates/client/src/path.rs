//! The choice of relays for a path.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use lanternway_format::{AgeError, Capabilities, Entries, Fingerprint, Flags, LeanEntry, Position};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use crate::lottery::Lottery;
use crate::wishes::Systems;
use crate::{ChoiceError, Hop, path_guards::FIRST_GUARDS};
use crate::{Directory, Family, Wishes};

/// With so many, relays that have a hundredth of the weight are missed less than once in a hundred times.
const MAX_DRAWS: usize = 512;

/// Three relays of different families and subnets, each of which can connect to the next.
#[derive(Clone, Copy, Debug)]
pub struct Path<'a> {
    /// The first hop.
    pub guard: &'a LeanEntry,
    /// The second hop.
    pub middle: &'a LeanEntry,
    /// The last hop.
    pub exit: &'a LeanEntry,
}

/// What a path is wanted for, such as `Route::to(22).stable()`.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Route<'a> {
    port: u16,
    needed: Flags,
    family: Option<Family>,
    unreachable: &'a [Fingerprint],
    guard: Option<&'a LeanEntry>,
    of_all: Option<&'a Capabilities>,
    of_exit: Option<&'a Capabilities>,
    wishes: Option<&'a Wishes>,
}

impl<'a> Route<'a> {
    /// Any path to this destination port.
    pub fn to(port: u16) -> Self {
        Self {
            port,
            needed: Flags::empty(),
            family: None,
            unreachable: &[],
            guard: None,
            of_all: None,
            of_exit: None,
            wishes: None,
        }
    }

    /// Only over `Stable` relays, as a long-lived connection wants.
    pub fn stable(self) -> Self {
        let needed = Flags::STABLE;
        Self { needed, ..self }
    }

    /// To a destination that has only an address of this family, so the exit needs one too.
    pub fn exiting_by(self, family: Family) -> Self {
        let family = Some(family);
        Self { family, ..self }
    }

    /// Only over relays that announce all of these. No new guard is drawn for that, since any relay can announce
    /// anything.
    pub fn requiring(self, capabilities: &'a Capabilities) -> Self {
        let of_all = Some(capabilities);
        Self { of_all, ..self }
    }

    /// The same for the exit alone.
    pub fn exit_requiring(self, capabilities: &'a Capabilities) -> Self {
        let of_exit = Some(capabilities);
        Self { of_exit, ..self }
    }

    /// Only over relays that meet the user's wishes. No new guard is drawn for them.
    pub fn wishing(self, wishes: &'a Wishes) -> Self {
        let wishes = Some(wishes);
        Self { wishes, ..self }
    }

    /// From a guard that the program keeps by itself, as in [`Directory::path_from`].
    pub fn starting_at(self, guard: &'a LeanEntry) -> Self {
        let guard = Some(guard);
        Self { guard, ..self }
    }

    /// Not from these guards, which the program has failed to reach.
    pub fn avoiding(self, unreachable: &'a [Fingerprint]) -> Self {
        Self {
            unreachable,
            ..self
        }
    }

    /// Whether a relay has what every hop needs.
    fn accepts(&self, relay: &LeanEntry) -> bool {
        relay.flags.contains(self.needed) && self.of_all.is_none_or(|it| relay.has_capabilities(it))
    }
}

impl Directory {
    /// The three guards that the client prefers among those that it can use, the best first.
    pub fn guards(&self) -> Result<impl Iterator<Item = &LeanEntry>, AgeError> {
        self.document()?;
        Ok(self.guards.usable(self).take(FIRST_GUARDS))
    }

    /// A path to this destination port, from the client's first usable guard.
    pub fn path(&self, port: u16) -> Result<Path<'_>, ChoiceError> {
        self.path_for(Route::to(port))
    }

    /// The same, from the first guard that isn't among the `unreachable`.
    pub fn path_avoiding(
        &self,
        unreachable: &[Fingerprint],
        port: u16,
    ) -> Result<Path<'_>, ChoiceError> {
        self.path_for(Route::to(port).avoiding(unreachable))
    }

    /// A path from the first of the client's guards that fits `route`.
    pub fn path_for(&self, route: Route<'_>) -> Result<Path<'_>, ChoiceError> {
        self.granting(route.wishes, |wishes| {
            (route.unreachable.iter()).try_for_each(|id| self.check_id(*id))?;
            let fits = |guard: &&LeanEntry| {
                route.accepts(guard)
                    && !route.unreachable.contains(&guard.id)
                    && wishes.allow(Position::Guard, guard)
                    && wishes.systems_of(guard).are_known()
            };
            if let Some(own) = route.guard {
                // The entry may be from an earlier list, and only this one says what the relay is now.
                let guard = self.listed(own).filter(|it| self.admits(Hop::Guard, it));
                return self.complete(
                    guard.filter(fits).ok_or(ChoiceError::NoGuard)?,
                    route,
                    wishes,
                );
            }
            let mut error = ChoiceError::NoGuard;
            // A later guard is used only if no path at all goes on from this one.
            for guard in self.guards.with_twins(self).filter(fits) {
                error = match self.complete(guard, route, wishes) {
                    Ok(path) => return Ok(path),
                    Err(cause) => cause,
                };
                // Each guard costs a search of the whole list, and none helps if nothing can be that hop.
                if let ChoiceError::NoRelay(hop) = error
                    && !(wishes.candidates(hop, self).iter()).any(|it| {
                        self.suits(hop, &self.choices().read(*it as usize), route, wishes)
                    })
                {
                    break;
                }
            }
            Err(error)
        })
    }

    /// A path from a guard that the program has chosen and keeps by itself.
    ///
    /// It gives [`ChoiceError::NoGuard`] if that relay may no longer be a first hop.
    pub fn path_from<'a>(
        &'a self,
        guard: &'a LeanEntry,
        port: u16,
    ) -> Result<Path<'a>, ChoiceError> {
        self.path_for(Route::to(port).starting_at(guard))
    }

    /// A relay for `hop`, in proportion to the weight that it gives to that position.
    ///
    /// It shares no family key, IPv4 /16 or IPv6 /32 with any relay of `apart_from`. A test
    /// network, which may have only one subnet, has no rule on subnets. A middle relay also has
    /// an address family in common with each of them, as it must connect them.
    pub fn choose(&self, hop: Hop, apart_from: &[&LeanEntry]) -> Result<&LeanEntry, ChoiceError> {
        self.choose_wishing(hop, apart_from, &Wishes::default())
    }

    /// The same among the relays that meet these wishes.
    pub fn choose_wishing(
        &self,
        hop: Hop,
        apart_from: &[&LeanEntry],
        wishes: &Wishes,
    ) -> Result<&LeanEntry, ChoiceError> {
        self.granting(Some(wishes), |wishes| {
            let others = Vec::from_iter(apart_from.iter().map(|it| wishes.systems_of(it)));
            let fits = |relay: &LeanEntry| {
                let is_apart = |own: Systems| {
                    own.are_known() && others.iter().all(|it| own.are_apart_from(*it))
                };
                self.can_be(hop, relay, apart_from)
                    && wishes.allow(hop.position(), relay)
                    && is_apart(wishes.systems_of(relay))
            };
            self.pick(hop, wishes, fits, &mut crate::random::rng())
        })
    }

    fn granting<T>(
        &self,
        wishes: Option<&Wishes>,
        choose: impl FnOnce(&Wishes) -> Result<T, ChoiceError>,
    ) -> Result<T, ChoiceError> {
        self.document()?;
        let none = Wishes::default();
        let wishes = wishes.unwrap_or(&none);
        wishes.check_ids(self)?;
        choose(wishes).map_err(|failure| wishes.explain(self, failure))
    }

    /// Whether a relay can be a later hop of this route, whatever the other hops are.
    fn suits(&self, hop: Hop, relay: &LeanEntry, route: Route<'_>, wishes: &Wishes) -> bool {
        let can_end = || {
            route.family.is_none_or(|family| family.is_of(relay))
                && route.of_exit.is_none_or(|it| relay.has_capabilities(it))
        };
        self.admits(hop, relay)
            && route.accepts(relay)
            && (hop == Hop::Middle || can_end())
            && wishes.allow(hop.position(), relay)
    }

    fn complete<'a>(
        &'a self,
        guard: &'a LeanEntry,
        route: Route<'_>,
        wishes: &Wishes,
    ) -> Result<Path<'a>, ChoiceError> {
        let (last, rng) = (Hop::Exit { port: route.port }, &mut crate::random::rng());
        let (list, of_guard) = (self.choices(), wishes.systems_of(guard));
        // A relay's autonomous systems, if it can be this hop after the guard.
        let follows = |hop, relay: &LeanEntry| {
            let fits = self.suits(hop, relay, route, wishes) && self.fits(hop, relay, guard);
            (fits.then(|| wishes.systems_of(relay))).filter(|it| it.are_apart_from(of_guard))
        };
        let leads_to = |exit: &LeanEntry, of_exit, relay: &LeanEntry| {
            self.fits(Hop::Middle, relay, exit)
                && follows(Hop::Middle, relay).is_some_and(|it| it.are_apart_from(of_exit))
        };
        // If draws find no middle for an exit, all are listed once, or each exit would cost a search of the whole list.
        let middles = OnceCell::new();
        let list_middles = || {
            let mut by_systems = BTreeMap::<_, Vec<_>>::new();
            for (index, relay) in list.read_all().enumerate() {
                if let Some(systems) = follows(Hop::Middle, &relay) {
                    by_systems.entry(systems).or_default().push(index as u32);
                }
            }
            by_systems
        };
        let last_drawn = Cell::new(None);
        let is_reached = |exit: &LeanEntry, of_exit| {
            let draw_middle = || {
                let index = self.draw(
                    Hop::Middle,
                    list.len(),
                    |it| leads_to(exit, of_exit, it),
                    &mut crate::random::rng(),
                );
                last_drawn.set(index.map(|it| (exit.id, it)));
                index.is_some()
            };
            middles.get().is_none() && draw_middle()
                || (middles.get_or_init(list_middles).iter())
                    .filter(|(systems, _)| systems.are_apart_from(of_exit))
                    .flat_map(|(_, indices)| indices)
                    .any(|index| self.fits(Hop::Middle, &list.read(*index as usize), exit))
        };
        // The exit is scarcer than the middle, so it is chosen first, among those that a middle leads to.
        let is_exit =
            |relay: &LeanEntry| follows(last, relay).is_some_and(|it| is_reached(relay, it));
        let lacking = |_| ChoiceError::NoRelay(middles.get().map_or(last, |_| Hop::Middle));
        let exit = self.pick(last, wishes, is_exit, rng).map_err(lacking)?;
        let of_exit = wishes.systems_of(exit);
        let middle = match last_drawn.get() {
            Some((drawn_for, index)) if drawn_for == exit.id => list.lend(index),
            _ => self.pick(
                Hop::Middle,
                wishes,
                |relay| leads_to(exit, of_exit, relay),
                rng,
            )?,
        };
        Ok(Path {
            guard,
            middle,
            exit,
        })
    }

    /// A draw from the [lot](Self::lot) of all relays that fit. They are listed only if they have little of the weight.
    fn pick(
        &self,
        hop: Hop,
        wishes: &Wishes,
        fits: impl Fn(&LeanEntry) -> bool,
        rng: &mut impl RngExt,
    ) -> Result<&LeanEntry, ChoiceError> {
        let count = (wishes.count_candidates(hop, self)).unwrap_or(self.choices().len());
        if let Some(index) = self.draw(hop, count, &fits, rng) {
            return Ok(self.choices().lend(index));
        }
        let lot = self.lot_among(hop, wishes.candidates(hop, self).iter().copied(), fits);
        lot.draw(rng).ok_or(ChoiceError::NoRelay(hop))
    }

    /// The index of the first relay that fits among some that are drawn from all. More draws than there are
    /// `candidates` would cost more than a list of those.
    fn draw(
        &self,
        hop: Hop,
        candidates: usize,
        fits: impl Fn(&LeanEntry) -> bool,
        rng: &mut impl RngExt,
    ) -> Option<usize> {
        let (list, shares) = (self.choices(), self.document.body().position_weights);
        let lottery = (self.derived.lottery).get_or_init(|| Lottery::new(list, shares));
        let mut draws = (0..MAX_DRAWS.min(candidates)).map_while(|_| lottery.draw(list, hop, rng));
        draws.find(|index| fits(&list.read(*index)))
    }

    /// Whether `relay` can be `hop` in a path with these others.
    pub(crate) fn can_be(&self, hop: Hop, relay: &LeanEntry, others: &[&LeanEntry]) -> bool {
        self.admits(hop, relay) && others.iter().all(|other| self.fits(hop, relay, other))
    }

    /// Whether `relay` can be `hop` in a path that has `other`.
    pub(crate) fn fits(&self, hop: Hop, relay: &LeanEntry, other: &LeanEntry) -> bool {
        let have = |family: Family| family.is_of(relay) && family.is_of(other);
        (hop != Hop::Middle || have(Family::Ipv4) || have(Family::Ipv6))
            && !self.are_related(relay, other)
    }

    /// The relays that fit. One that isn't `Fast` would slow the whole path down, so it is drawn only where there is no other.
    pub(crate) fn lot(&self, hop: Hop, fits: impl Fn(&LeanEntry) -> bool) -> Lot<'_> {
        self.lot_among(hop, 0..self.choices().len() as u32, fits)
    }

    fn lot_among(
        &self,
        hop: Hop,
        all: impl Iterator<Item = u32>,
        fits: impl Fn(&LeanEntry) -> bool,
    ) -> Lot<'_> {
        let list = self.choices();
        let mut relays = Vec::from_iter(all.filter(|index| fits(&list.read(*index as usize))));
        let view = |index: &u32| list.view(*index as usize);
        let is_fast = |index: &u32| view(index).flags.contains(Flags::FAST);
        if relays.iter().any(is_fast) {
            relays.retain(is_fast);
        }
        let shares = &self.document.body().position_weights;
        let weight = |index| hop.weight_of(view(index), shares);
        let weights = WeightedIndex::new(relays.iter().map(weight)).ok();
        Lot {
            list,
            relays,
            weights,
        }
    }

    fn are_related(&self, a: &LeanEntry, b: &LeanEntry) -> bool {
        let neighbours = || {
            a.addresses()
                .any(|x| b.addresses().any(|y| share_subnet(x, y)))
        };
        a.id == b.id
            || a.family.is_some() && a.family == b.family
            || !self.network.is_test() && neighbours()
    }
}

/// Relays to draw from, any number of times.
pub(crate) struct Lot<'a> {
    list: Entries<'a>,
    /// Their indices there.
    relays: Vec<u32>,
    weights: Option<WeightedIndex<u64>>,
}

impl<'a> Lot<'a> {
    pub fn draw(&self, rng: &mut impl RngExt) -> Option<&'a LeanEntry> {
        let index = match &self.weights {
            Some(weights) => self.relays[rng.sample(weights)],
            // If none gives any weight to this position, an even choice is better than no path.
            None => *self.relays.choose(rng)?,
        };
        Some(self.list.lend(index as usize))
    }
}

fn share_subnet(a: SocketAddr, b: SocketAddr) -> bool {
    match (a.ip(), b.ip()) {
        (IpAddr::V4(a), IpAddr::V4(b)) => a.octets()[..2] == b.octets()[..2],
        (IpAddr::V6(a), IpAddr::V6(b)) => a.octets()[..4] == b.octets()[..4],
        _ => false,
    }
}
