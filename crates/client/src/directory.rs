//! The list in use, and the choice of relays from it.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use lanternway_format::{
    Advice, AgeError, Fingerprint, LeanDocument, LeanEntry, Network, Period, Position,
    PositionWeights,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::clock::Clock;
use crate::path_guards::PathGuards;

/// A verified list. Every use checks its age, so one that is kept too long refuses to serve.
///
/// Cloning is cheap. It doesn't change: ask the [`Client`](crate::Client) again for the next.
#[derive(Clone)]
pub struct Directory {
    pub(crate) document: LeanDocument,
    pub(crate) network: Arc<Network>,
    pub(crate) clock: Clock,
    pub(crate) guards: PathGuards,
}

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

/// Three relays of different families and subnets.
#[derive(Clone, Copy, Debug)]
pub struct Path<'a> {
    /// The first hop.
    pub guard: &'a LeanEntry,
    /// The second hop.
    pub middle: &'a LeanEntry,
    /// The last hop.
    pub exit: &'a LeanEntry,
}

/// Why no relay was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChoiceError {
    /// The list may not be used.
    #[error(transparent)]
    Age(#[from] AgeError),
    /// No usable relay fits the hop, apart from the families and subnets already in the path.
    #[error("no running, valid relay of another family and subnet can be {0}")]
    NoRelay(Hop),
    /// None of the client's guards may be used. Others are not tried, or whoever can cut a client
    /// off from its guards could lead it to their own.
    #[error("none of this client's guards is listed as a running guard, or all were passed over")]
    NoGuard,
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
        let advice = self
            .document
            .body()
            .advice(&env!("CARGO_PKG_VERSION").parse().ok()?);
        (advice != Advice::Recommended).then_some(advice)
    }

    /// The whole signed document.
    pub fn document(&self) -> Result<&LeanDocument, AgeError> {
        self.network
            .schedule()
            .check_usable(self.period(), self.clock.now())?;
        Ok(&self.document)
    }

    /// The relays that paths may use: those that are `Running` and `Valid`.
    pub fn relays(&self) -> Result<impl Iterator<Item = &LeanEntry>, AgeError> {
        Ok(self
            .document()?
            .body()
            .relays()
            .filter(|relay| relay.is_usable()))
    }

    /// The relay with this id, if paths may use it. An identity key's is `key.id()`.
    pub fn relay(&self, id: Fingerprint) -> Result<Option<&LeanEntry>, AgeError> {
        Ok(self.relays()?.find(|relay| relay.id == id))
    }

    /// The client's guards that this list lets it use, the preferred one first.
    pub fn guards(&self) -> Result<impl Iterator<Item = &LeanEntry>, AgeError> {
        self.document()?;
        Ok(self.guards.usable(self))
    }

    /// A path to this destination port, from the client's first usable guard.
    pub fn path(&self, port: u16) -> Result<Path<'_>, ChoiceError> {
        self.path_avoiding(&[], port)
    }

    /// The same, from the first guard that isn't among the `unreachable`.
    pub fn path_avoiding(
        &self,
        unreachable: &[Fingerprint],
        port: u16,
    ) -> Result<Path<'_>, ChoiceError> {
        let mut error = ChoiceError::NoGuard;
        // A later guard is used only if the rest of the path can't be kept apart from this one.
        for guard in self
            .guards()?
            .filter(|guard| !unreachable.contains(&guard.id))
        {
            match self.path_from(guard, port) {
                Ok(path) => return Ok(path),
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    /// A path from a guard that the program has chosen and keeps by itself.
    pub fn path_from<'a>(
        &'a self,
        guard: &'a LeanEntry,
        port: u16,
    ) -> Result<Path<'a>, ChoiceError> {
        // The exit is scarcer than the middle, so it is chosen first.
        let exit = self.choose(Hop::Exit { port }, &[guard])?;
        let middle = self.choose(Hop::Middle, &[guard, exit])?;
        Ok(Path {
            guard,
            middle,
            exit,
        })
    }

    /// A relay for `hop`, in proportion to the weight that it gives to that position.
    ///
    /// It shares no family key, IPv4 /16 or IPv6 /32 with any relay of `apart_from`. A test
    /// network, which may have only one subnet, has no rule on subnets.
    pub fn choose(&self, hop: Hop, apart_from: &[&LeanEntry]) -> Result<&LeanEntry, ChoiceError> {
        self.document()?;
        self.choose_at_any_age(hop, apart_from, &mut crate::random::rng())
    }

    pub(crate) fn choose_at_any_age(
        &self,
        hop: Hop,
        apart_from: &[&LeanEntry],
        rng: &mut impl RngExt,
    ) -> Result<&LeanEntry, ChoiceError> {
        let apart = |relay: &&LeanEntry| {
            apart_from
                .iter()
                .all(|other| !self.are_related(relay, other))
        };
        let candidates: Vec<_> = self
            .document
            .body()
            .relays()
            .filter(|relay| relay.is_usable() && hop.admits(relay))
            .filter(apart)
            .collect();
        let shares = &self.document.body().position_weights;
        let weight = |relay: &&LeanEntry| {
            u64::from(relay.weight) * u64::from(shares.share(relay.flags, hop.position()))
        };
        // If none gives any weight to this position, an even choice is better than no path.
        let chosen = candidates
            .choose_weighted(rng, weight)
            .ok()
            .or_else(|| candidates.choose(rng));
        chosen.copied().ok_or(ChoiceError::NoRelay(hop))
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

fn share_subnet(a: SocketAddr, b: SocketAddr) -> bool {
    match (a.ip(), b.ip()) {
        (IpAddr::V4(a), IpAddr::V4(b)) => a.octets()[..2] == b.octets()[..2],
        (IpAddr::V6(a), IpAddr::V6(b)) => a.octets()[..4] == b.octets()[..4],
        _ => false,
    }
}

impl Hop {
    fn position(self) -> Position {
        match self {
            Self::Guard => Position::Guard,
            Self::Middle => Position::Middle,
            Self::Exit { .. } => Position::Exit,
        }
    }

    pub(crate) fn admits(self, relay: &LeanEntry) -> bool {
        let (guard, exit) = PositionWeights::ends(relay.flags);
        match self {
            Self::Guard => guard,
            Self::Middle => true,
            Self::Exit { port } => exit && relay.policy.allows(port),
        }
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

impl fmt::Debug for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Directory").field(&self.document).finish()
    }
}
