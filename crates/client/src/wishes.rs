//! What a user asks of a path's relays.
//!
//! A wish only narrows a choice, so none draws a guard. A relay that isn't known to meet one doesn't.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use lanternway_format::{FieldError, Fingerprint, LeanEntry, Position, PublicKey};

use crate::geography::{Indices, Known, system_named};
use crate::{ChoiceError, Country, Directory, Geography, Hop};

/// Relays to exclude, an exit's country, and whether hops must be in different autonomous systems.
///
/// ```
/// # use lanternway_client::{Geography, Route, Wishes};
/// # let geography = Geography::default();
/// let wishes = Wishes::new(geography)
///     .excluding(["192.0.2.0/24".parse()?, "AS64500".parse()?])
///     .exit_in("de".parse()?)
///     .distinct_as();
/// let route = Route::to(443).wishing(&wishes);
/// # Ok::<(), lanternway_client::format::FieldError>(())
/// ```
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Wishes {
    geography: Geography,
    /// By position.
    excluded: [Excluded; 3],
    exit_country: Option<Country>,
    distinct_as: bool,
}

/// A name for some relays. It is written as an id or identity key, `192.0.2.1:9001`, `192.0.2.0/24`, `de` or `AS64500`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Exclusion {
    /// The relay with this id. Where relays prove their keys, only a stand-in will do, which names all at its address.
    Relay(Fingerprint),
    /// Any that listens there.
    Address(SocketAddr),
    /// Any with an address whose first so many bits are this one's.
    Range(IpAddr, u8),
    /// Any with an address there.
    Country(Country),
    /// Any with an address in this autonomous system.
    System(u32),
}

#[derive(Clone, Debug, Default)]
struct Excluded {
    ids: BTreeSet<Fingerprint>,
    has_true_ids: bool,
    has_stand_ins: bool,
    addresses: BTreeSet<SocketAddr>,
    ranges: BTreeSet<Range>,
    /// Those that the ranges have. An address costs one search for each.
    lengths: BTreeSet<u8>,
    countries: BTreeSet<Country>,
    systems: BTreeSet<u32>,
}

impl Wishes {
    /// None yet. Those that name a country or an autonomous system will go by `geography`.
    pub fn new(geography: Geography) -> Self {
        Self {
            geography,
            ..Self::default()
        }
    }

    /// Also excludes these from every position.
    pub fn excluding(mut self, relays: impl IntoIterator<Item = Exclusion>) -> Self {
        for name in relays {
            self.excluded.iter_mut().for_each(|it| it.add(name));
        }
        self
    }

    /// Also excludes these from one position.
    pub fn excluding_at(
        mut self,
        position: Position,
        relays: impl IntoIterator<Item = Exclusion>,
    ) -> Self {
        relays
            .into_iter()
            .for_each(|name| self.excluded[position as usize].add(name));
        self
    }

    /// Only exits in this country.
    pub fn exit_in(self, country: Country) -> Self {
        let exit_country = Some(country);
        Self {
            exit_country,
            ..self
        }
    }

    /// No two hops in one autonomous system.
    pub fn distinct_as(self) -> Self {
        Self {
            distinct_as: true,
            ..self
        }
    }

    /// Whether a relay may have this position, whatever the other hops are.
    pub(crate) fn allow(&self, position: Position, relay: &LeanEntry) -> bool {
        let (excluded, geography) = (&self.excluded[position as usize], &self.geography);
        let wanted = self.country_at(position);
        let is_country_good =
            |it| !excluded.countries.contains(&it) && wanted.is_none_or(|wanted| wanted == it);
        !excluded.names(relay)
            && (!self.need_countries(position)
                || all(geography.countries_of(relay), is_country_good))
            && (excluded.systems.is_empty()
                || all(geography.systems_of(relay), |it| {
                    !excluded.systems.contains(&it)
                }))
    }

    /// How many relays an exit's country leaves for this hop, if that is known without a search.
    pub(crate) fn count_candidates(&self, hop: Hop, list: &Directory) -> Option<usize> {
        Some(
            (self
                .geography
                .known_relays_in(self.country_at(hop.position())?, list)?)
            .len(),
        )
    }

    /// The indices of all relays that may meet the wishes for this hop, and of some others.
    pub(crate) fn candidates(&self, hop: Hop, list: &Directory) -> Indices {
        match self.country_at(hop.position()) {
            Some(country) => self.geography.relays_in(country, list),
            None => (0..list.choices().len() as u32).collect(),
        }
    }

    fn country_at(&self, position: Position) -> Option<Country> {
        self.exit_country.filter(|_| position == Position::Exit)
    }

    /// What a relay must not share with another hop.
    pub(crate) fn systems_of(&self, relay: &LeanEntry) -> Systems {
        Systems(self.distinct_as.then(|| self.geography.systems_of(relay)))
    }

    /// Refuses ids that no relay of this list has, which would exclude nothing without a word.
    pub(crate) fn check_ids(&self, list: &Directory) -> Result<(), ChoiceError> {
        let is_mapped = list.map().is_some();
        let is_blind = |it: &Excluded| {
            if is_mapped {
                it.has_true_ids
            } else {
                it.has_stand_ins
            }
        };
        match self.excluded.iter().any(is_blind) {
            true => Err(ChoiceError::OtherIds),
            false => Ok(()),
        }
    }

    /// Blames a failure on a file that is missing, or has nothing on any relay.
    pub(crate) fn explain(&self, list: &Directory, failure: ChoiceError) -> ChoiceError {
        let positions = [Position::Guard, Position::Middle, Position::Exit];
        let needs_countries = positions.into_iter().any(|it| self.need_countries(it));
        let needs_systems =
            self.distinct_as || self.excluded.iter().any(|it| !it.systems.is_empty());
        let (relays, geography) = (|| list.choices().read_all(), &self.geography);
        if needs_countries && relays().all(|it| geography.countries_of(&it) == [None; 2]) {
            ChoiceError::NoCountries
        } else if needs_systems && relays().all(|it| geography.systems_of(&it) == [None; 2]) {
            ChoiceError::NoSystems
        } else {
            failure
        }
    }

    fn need_countries(&self, position: Position) -> bool {
        self.country_at(position).is_some()
            || !self.excluded[position as usize].countries.is_empty()
    }
}

/// A relay's autonomous systems, if they matter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Systems(Option<Known<u32>>);

impl Systems {
    pub fn are_known(self) -> bool {
        self.0 != Some([None; 2])
    }

    pub fn are_apart_from(self, other: Self) -> bool {
        let is_apart = |(own, others): (_, Known<u32>)| all(own, |it| !others.contains(&Some(it)));
        other.are_known() && self.0.zip(other.0).is_none_or(is_apart)
    }
}

/// Whether something is known, and all of that is good. Many files lack IPv6, so one address is enough.
fn all<T: Copy>(known: Known<T>, is_good: impl Fn(T) -> bool) -> bool {
    known.iter().any(Option::is_some) && known.into_iter().flatten().all(is_good)
}

impl Excluded {
    fn add(&mut self, name: Exclusion) {
        match name {
            Exclusion::Relay(id) => {
                self.has_stand_ins |= id.is_stand_in();
                self.has_true_ids |= !id.is_stand_in();
                // Whoever else claims the address can change its rank in the next list.
                (self.addresses).extend(id.stand_in_address().map(SocketAddr::V4));
                self.ids.insert(id)
            }
            Exclusion::Address(address) => self.addresses.insert(address),
            Exclusion::Range(address, length) => {
                self.lengths.insert(length);
                self.ranges.insert(range_of(address, length))
            }
            Exclusion::Country(country) => self.countries.insert(country),
            Exclusion::System(number) => self.systems.insert(number),
        };
    }

    fn names(&self, relay: &LeanEntry) -> bool {
        let is_in_range =
            |ip| (self.lengths.iter()).any(|it| self.ranges.contains(&range_of(ip, *it)));
        self.ids.contains(&relay.id)
            || (relay.addresses()).any(|it| self.addresses.contains(&it) || is_in_range(it.ip()))
    }
}

fn bits_of(address: IpAddr) -> u8 {
    if address.is_ipv4() { 32 } else { 128 }
}

/// Whether an address is of IPv4, its first `length` bits, and that length.
type Range = (bool, u128, u8);

fn range_of(address: IpAddr, length: u8) -> Range {
    let bits = match address {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    let length = length.min(bits_of(address));
    let first = bits.unbounded_shr((bits_of(address) - length).into());
    (address.is_ipv4(), first, length)
}

impl FromStr for Exclusion {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let range = || {
            let (address, length) = text.split_once('/').unzip();
            let address: IpAddr = address.unwrap_or(text).parse().ok()?;
            let most = bits_of(address);
            let length = length.map_or(Some(most), |it| it.parse().ok())?;
            let own = address.to_canonical();
            let length = length.checked_sub(most - bits_of(own))?;
            (length <= bits_of(own)).then_some(Self::Range(own, length))
        };
        // A socket of both families reports an IPv4 peer as `::ffff:192.0.2.1`, and no list has that.
        let address = |it: SocketAddr| Self::Address((it.ip().to_canonical(), it.port()).into());
        (text.parse().ok().map(address))
            .or_else(range)
            .or_else(|| text.parse().ok().map(Self::Relay))
            .or_else(|| Some(Self::Relay(text.parse::<PublicKey>().ok()?.id())))
            .or_else(|| system_named(text).map(Self::System))
            .or_else(|| text.parse().ok().map(Self::Country))
            .ok_or_else(|| {
                FieldError::new(
                    "a relay's id, an address, a range, a country's two letters or AS and a number",
                    text,
                )
            })
    }
}
