//! The choice of relays for a path.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use lanternway_format::{
    AgeError, Capabilities, Entries, EntryView, Fingerprint, Flags, LeanEntry, Position,
    PositionWeights, Role,
};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use crate::lottery::Lottery;
use crate::path_guards::FIRST_GUARDS;
use crate::{Directory, Family};

/// With so many, relays that have a hundredth of the weight are missed less than once in a hundred times.
const MAX_DRAWS: usize = 512;

/// A place in a path that a relay is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// The first hop.
    Guard,
    /// The second hop.
    Middle,
    /// The last hop.
    Exit {
        /// The destination port, which the relay's policy must allow.
        port: u16,
    },
}

impl Hop {
    #[inline]
    pub(crate) fn weight_of(self, relay: EntryView<'_>, shares: &PositionWeights) -> u64 {
        let share = match self {
            Self::Guard => shares.share(relay.flags, Position::Guard),
            Self::Middle => shares.share(relay.flags, Position::Middle),
            // The flag speaks only of the web's ports. For this port, the relay is an exit.
            Self::Exit { .. } => shares.share(relay.flags | Flags::EXIT, Position::Exit),
        };
        u64::from(relay.weight) * u64::from(share)
    }
}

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

/// Why no relay was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChoiceError {
    /// The list may not be used.
    #[error(transparent)]
    Age(#[from] AgeError),
    /// No usable relay fits the hop, apart from the families and subnets already in the path.
    #[error("no running, valid relay that fits the rest of the path can be {0}")]
    NoRelay(Hop),
    /// None of the client's 16 guards may be used. Others are not tried, or whoever can cut a client
    /// off from its guards could lead it to their own.
    #[error(
        "none of this client's guards is running, within its reach and fit for this path, or all were passed over"
    )]
    NoGuard,
    /// The network hasn't moved to merge version 5 yet.
    #[error("the list has no random value, since the network hasn't moved to merge version 5")]
    NoRandomValue,
    /// The list's random value [wasn't drawn](Directory::is_random_drawn).
    #[error(
        "the authorities didn't draw this list's random value, so a lying one may have steered it; wait for a later list"
    )]
    UndrawnValue,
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
        self.document()?;
        let fits =
            |guard: &&LeanEntry| route.accepts(guard) && !route.unreachable.contains(&guard.id);
        if let Some(own) = route.guard {
            // The entry may be from an earlier list, and only this one says what the relay is now.
            let guard = self.listed(own).filter(|it| self.admits(Hop::Guard, it));
            return self.complete(guard.filter(fits).ok_or(ChoiceError::NoGuard)?, route);
        }
        let mut error = ChoiceError::NoGuard;
        // A later guard is used only if no path at all goes on from this one.
        for guard in self.guards.with_twins(self).filter(fits) {
            match self.complete(guard, route) {
                Ok(path) => return Ok(path),
                Err(cause) => error = cause,
            }
        }
        Err(error)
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
        self.document()?;
        let fits = |relay: &LeanEntry| self.can_be(hop, relay, apart_from);
        self.pick(hop, fits, &mut crate::random::rng())
    }

    fn complete<'a>(
        &'a self,
        guard: &'a LeanEntry,
        route: Route<'_>,
    ) -> Result<Path<'a>, ChoiceError> {
        let (last, rng) = (Hop::Exit { port: route.port }, &mut crate::random::rng());
        let suits =
            |hop, relay: &LeanEntry| route.accepts(relay) && self.can_be(hop, relay, &[guard]);
        let is_exit = |relay: &LeanEntry| {
            suits(last, relay)
                && route.family.is_none_or(|family| family.is_of(relay))
                && route.of_exit.is_none_or(|it| relay.has_capabilities(it))
        };
        let leads_to = |exit: &LeanEntry, relay: &LeanEntry| {
            suits(Hop::Middle, relay) && self.fits(Hop::Middle, relay, exit)
        };
        let relays = || self.choices().read_all();
        // With no middle at all, each exit would cost a search of the whole list.
        let has_middle = relays().any(|relay| suits(Hop::Middle, &relay));
        // The exit is scarcer than the middle, so it is chosen first, among those that a middle leads to.
        let is_reached =
            |exit: &LeanEntry| has_middle && relays().any(|relay| leads_to(exit, &relay));
        let exit = self.pick(last, |relay| is_exit(relay) && is_reached(relay), rng);
        let lacking = || {
            if relays().any(|relay| is_exit(&relay)) {
                Hop::Middle
            } else {
                last
            }
        };
        let exit = exit.map_err(|_| ChoiceError::NoRelay(lacking()))?;
        let middle = self.pick(Hop::Middle, |relay| leads_to(exit, relay), rng)?;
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
        fits: impl Fn(&LeanEntry) -> bool,
        rng: &mut impl RngExt,
    ) -> Result<&LeanEntry, ChoiceError> {
        let list = self.choices();
        let lottery = self.derived.lottery.get_or_init(|| Lottery::new(self));
        let mut draws = (0..MAX_DRAWS.min(list.len())).map_while(|_| lottery.draw(self, hop, rng));
        if let Some(index) = draws.find(|index| fits(&list.read(*index))) {
            return Ok(list.lend(index));
        }
        (self.lot(hop, fits).draw(rng)).ok_or(ChoiceError::NoRelay(hop))
    }

    /// Whether `relay` can be `hop` in a path with these others.
    pub(crate) fn can_be(&self, hop: Hop, relay: &LeanEntry, others: &[&LeanEntry]) -> bool {
        self.admits(hop, relay) && others.iter().all(|other| self.fits(hop, relay, other))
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

    /// Whether `relay` can be `hop` in a path that has `other`.
    pub(crate) fn fits(&self, hop: Hop, relay: &LeanEntry, other: &LeanEntry) -> bool {
        let have = |family: Family| family.is_of(relay) && family.is_of(other);
        (hop != Hop::Middle || have(Family::Ipv4) || have(Family::Ipv6))
            && !self.are_related(relay, other)
    }

    /// The relays that fit. One that isn't `Fast` would slow the whole path down, so it is drawn only where there is no other.
    pub(crate) fn lot(&self, hop: Hop, fits: impl Fn(&LeanEntry) -> bool) -> Lot<'_> {
        let list = self.choices();
        let all = 0..list.len() as u32;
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

impl fmt::Display for Hop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Guard => f.write_str("a guard"),
            Self::Middle => f.write_str("a middle relay"),
            Self::Exit { port } => write!(f, "an exit to port {port}"),
        }
    }
}
