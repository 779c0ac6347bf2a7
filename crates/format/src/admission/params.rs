//! The network parameters that govern admission and weights, and their defaults.

use crate::{Body, Entry, Height, Network, Role};

/// A network parameter that this release reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Param {
    /// As a document spells it.
    pub name: &'static str,
    /// Its value while it is unset.
    pub default: u32,
    /// The same in a test network without [`PRODUCTION_RULES`].
    pub lenient: u32,
}

/// The value of a limit that doesn't apply.
pub const UNLIMITED: u32 = u32::MAX;

const fn limit(name: &'static str, default: u32) -> Param {
    Param {
        name,
        default,
        lenient: UNLIMITED,
    }
}

const fn demand(name: &'static str, default: u32) -> Param {
    Param {
        name,
        default,
        lenient: 0,
    }
}

/// Any value gives a test network the rules of a real one.
pub const PRODUCTION_RULES: Param = demand("production-rules", 1);
/// Entries on an IPv4 address.
pub const PER_IPV4: Param = limit("max-per-ipv4", 16);
/// Entries on an IPv6 /64.
pub const PER_IPV6_64: Param = limit("max-per-ipv6-64", 512);
/// Bytes that uploads from a /24 or /48 may add to one delta.
pub const NARROW_BURST: Param = limit("narrow-burst-bytes", 2100);
/// The same on average.
pub const NARROW_RATE: Param = limit("narrow-rate-bytes", 950);
/// Bytes that a /24 or /48 may take in a snapshot.
pub const NARROW_SNAPSHOT: Param = limit("narrow-snapshot-bytes", 60_000);
/// Bytes that uploads from a /16 or /32 may add to one delta.
pub const WIDE_BURST: Param = limit("wide-burst-bytes", 8400);
/// The same on average.
pub const WIDE_RATE: Param = limit("wide-rate-bytes", 3800);
/// Bytes that a /16 or /32 may take in a snapshot.
pub const WIDE_SNAPSHOT: Param = limit("wide-snapshot-bytes", 116_000);
/// Bytes that an entry may spend on new keys and addresses, whatever its neighbours do.
pub const ALLOWANCE_BYTES: Param = demand("allowance-bytes", 68);
/// After how many documents that allowance is whole again.
pub const ALLOWANCE_DOCUMENTS: Param = demand("allowance-documents", 168);
/// In how many wide ranges relays must be usable before the founding begins to close. Ranges count, since
/// one host can run many relays. With so many, no one of them need have much of the guards' weight.
pub const FOUNDING_RANGES: usize = 20;
/// For how many documents after the first relay it waits for those. By then that relay would be old enough
/// for `Guard` as no founder.
pub const FOUNDING_WAIT_DOCUMENTS: u64 = GUARD_AGE.default as u64;
/// For how many documents, from [`Body::founding`], a network is being founded.
pub const FOUNDING_DOCUMENTS: Param = Param {
    name: "founding-documents",
    default: 4,
    lenient: 4,
};
/// The age, in documents, that `Guard` needs.
pub const GUARD_AGE: Param = demand("guard-age", 192);
/// The age at which an entry gets all the weight that its own word can give.
pub const FULL_WEIGHT_AGE: Param = demand("full-weight-age", 168);
/// The weight of a relay that an authority's scanner has not measured.
pub const UNMEASURED_WEIGHT: Param = limit("unmeasured-weight", 20);
/// Any value has relays [prove their keys](Body::proves_keys). A new client then needs about a seventh
/// of the bytes. It is off because only the network's routers can carry proofs. Turn it on once they all do.
/// See `journal/design/key-proofs.md`.
pub const KEY_PROOFS: Param = demand("key-proofs", 0);

/// Every parameter that this release reads.
pub const KNOWN: &[Param] = &[
    PRODUCTION_RULES,
    PER_IPV4,
    PER_IPV6_64,
    NARROW_BURST,
    NARROW_RATE,
    NARROW_SNAPSHOT,
    WIDE_BURST,
    WIDE_RATE,
    WIDE_SNAPSHOT,
    ALLOWANCE_BYTES,
    ALLOWANCE_DOCUMENTS,
    FOUNDING_DOCUMENTS,
    GUARD_AGE,
    FULL_WEIGHT_AGE,
    UNMEASURED_WEIGHT,
    KEY_PROOFS,
];

impl Body {
    /// The height from which the founding's last documents count, if a relay has come. It may be the next
    /// document's. One of merge version 3 doesn't say, and its oldest relay is the only evidence.
    pub fn founding(&self) -> Option<Height> {
        let relays = (self.entries.iter()).filter(|entry| entry.profile.role == Role::Relay);
        (self.founding_height).or_else(|| relays.map(|entry| entry.listed_since).min())
    }
}

/// The rules for the document that follows a given one.
#[derive(Clone, Debug)]
pub struct Rules {
    values: [u32; KNOWN.len()],
    height: Height,
    /// The first height at which a newcomer is no founder.
    founded_by: Height,
    /// The parent's [`Body::founding`].
    founding: Option<Height>,
    /// The parent's [`Body::founding_waits_since`].
    waits_since: Option<Height>,
}

impl Rules {
    /// Reads the parameters of a parent, or gives the rules for a network's first document.
    pub fn after(network: &Network, parent: Option<&Body>) -> Self {
        let set = |param: Param| parent.and_then(|body| body.param(param.name));
        let is_strict = !network.is_test() || set(PRODUCTION_RULES).is_some();
        let value = |param: Param| match set(param) {
            Some(value) => value,
            None if is_strict => param.default,
            None => param.lenient,
        };
        let height = parent.map_or(Height::ZERO, |body| body.height).next();
        // Authorities may run for weeks before the first relay comes.
        let founding = parent.and_then(Body::founding);
        Self {
            values: std::array::from_fn(|index| value(KNOWN[index])),
            height,
            founding,
            waits_since: parent.and_then(|body| body.founding_waits_since),
            founded_by: founding
                .unwrap_or(height)
                .after(value(FOUNDING_DOCUMENTS).into()),
        }
    }

    /// The value of one of the [`KNOWN`] parameters.
    pub fn get(&self, param: Param) -> u32 {
        let index = KNOWN.iter().position(|known| known.name == param.name);
        index.map_or(param.default, |index| self.values[index])
    }

    /// Whether this is a real network, or a test network that is run as one.
    pub fn are_strict(&self) -> bool {
        self.get(PRODUCTION_RULES) != 0
    }

    /// The height of the document that they are for.
    pub fn height(&self) -> Height {
        self.height
    }

    /// Whether a relay that comes in that document is a founder.
    pub fn is_founding(&self) -> bool {
        self.height < self.founded_by
    }

    /// Whether that document is one of the founding's first or last, in which everyone may come at once.
    /// The wait between them can take days, which is too long to let anyone fill the deltas.
    pub fn lifts_rates(&self) -> bool {
        let is_waiting = (self.waits_since)
            .is_some_and(|first| self.height >= first.after(FOUNDING_DOCUMENTS.default.into()));
        self.is_founding() && !is_waiting
    }

    /// The most documents that the founding still has, with that one. `None` until a relay has been listed.
    pub fn founding_documents_left(&self) -> Option<u64> {
        let wait_left = (self.waits_since).map_or(0, |first| {
            first.after(FOUNDING_WAIT_DOCUMENTS).since(self.height)
        });
        (self.founding).map(|_| wait_left.saturating_add(self.founded_by.since(self.height)))
    }

    /// How many documents have followed the founding, with that one. `None` until a relay has been listed.
    pub fn documents_since_founding(&self) -> Option<u64> {
        (self.founding).map(|_| self.height.next().since(self.founded_by))
    }

    /// The age in that document of an entry, or of a newcomer. Founders are as old as can be,
    /// since a new network needs guards and weights too.
    pub fn age(&self, entry: Option<&Entry>) -> u32 {
        match entry.map_or(self.height, |entry| self.aging_since(entry)) {
            since if since < self.founded_by => u32::MAX,
            since => u32::try_from(self.height.since(since)).unwrap_or(u32::MAX),
        }
    }

    /// The height from which an entry's age counts in that document. Documents in which it was idle don't
    /// count, or a party could let keys grow old enough for `Guard` without running relays.
    pub fn aging_since(&self, entry: &Entry) -> Height {
        // A founder's height must stay, or an idle spell would move it out of the founding.
        let idle_since = entry
            .idle_since
            .filter(|_| entry.listed_since >= self.founded_by);
        (entry.listed_since).after(idle_since.map_or(0, |since| self.height.since(since)))
    }
}
