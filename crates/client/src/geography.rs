//! Where relays are, by MMDB files that the app supplies.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternway_format::{DocumentId, FieldError, LeanEntry};

use crate::Directory;

/// A country's code in ISO 3166, such as `de`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Country([u8; 2]);

/// The countries and autonomous systems of addresses. Cloning is cheap.
///
/// It reads the files of MaxMind, DB-IP and IPinfo. One file may serve for both.
#[derive(Clone, Default)]
#[must_use]
pub struct Geography {
    pub(crate) countries: Table<Country>,
    pub(crate) systems: Table<u32>,
    /// For the last list in which draws have missed a country. Making it takes a lookup for each relay.
    pub(crate) census: Arc<Mutex<Option<Census>>>,
}

/// Places in a list's [choices](Directory::choices).
pub(crate) type Indices = Arc<[u32]>;

/// Each relay of a list, under the first country that is known of it.
pub(crate) type Census = (DocumentId, BTreeMap<Country, Indices>);

pub(crate) type Table<T> = Option<Arc<dyn Fn(IpAddr) -> Option<T> + Send + Sync>>;

/// What is known of a relay's two addresses.
pub(crate) type Known<T> = [Option<T>; 2];

impl Geography {
    /// The country of an address. A damaged record counts as none.
    pub fn country(&self, address: IpAddr) -> Option<Country> {
        self.countries.as_ref()?(address)
    }

    /// The number of the autonomous system that announces it.
    pub fn system(&self, address: IpAddr) -> Option<u32> {
        self.systems.as_ref()?(address)
    }

    pub(crate) fn countries_of(&self, relay: &LeanEntry) -> Known<Country> {
        known(relay, |it| self.country(it))
    }

    /// The relays that may be wholly in this country, if this list's have been looked up.
    pub(crate) fn known_relays_in(&self, country: Country, list: &Directory) -> Option<Indices> {
        let census = self.census();
        let (_, relays) = census.as_ref().filter(|it| it.0 == list.document.id())?;
        Some(relays.get(&country).cloned().unwrap_or_default())
    }

    /// The same, after looking them up.
    pub(crate) fn relays_in(&self, country: Country, list: &Directory) -> Indices {
        self.known_relays_in(country, list).unwrap_or_else(|| {
            let mut relays = BTreeMap::<_, Vec<_>>::new();
            for (relay, index) in list.choices().read_all().zip(0..) {
                if let Some(own) = relay.addresses().find_map(|it| self.country(it.ip())) {
                    relays.entry(own).or_default().push(index);
                }
            }
            let relays = BTreeMap::from_iter(relays.into_iter().map(|it| (it.0, it.1.into())));
            let found = relays.get(&country).cloned().unwrap_or_default();
            *self.census() = Some((list.document.id(), relays));
            found
        })
    }

    fn census(&self) -> MutexGuard<'_, Option<Census>> {
        self.census.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn systems_of(&self, relay: &LeanEntry) -> Known<u32> {
        known(relay, |it| self.system(it))
    }
}

fn known<T>(relay: &LeanEntry, look_up: impl Fn(IpAddr) -> Option<T>) -> Known<T> {
    let mut addresses = relay.addresses();
    std::array::from_fn(|_| look_up(addresses.next()?.ip()))
}

/// The number in a name such as `AS64500`.
pub(crate) fn system_named(name: &str) -> Option<u32> {
    let (prefix, number) = name.split_at_checked(2)?;
    number
        .parse()
        .ok()
        .filter(|_| prefix.eq_ignore_ascii_case("as"))
}

impl FromStr for Country {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let letters = <[u8; 2]>::try_from(text.as_bytes()).ok();
        let letters = letters.filter(|it| it.iter().all(u8::is_ascii_alphabetic));
        let letters =
            letters.ok_or_else(|| FieldError::new("a country's two letters, such as de", text))?;
        Ok(Self(match &letters.map(|it| it.to_ascii_lowercase()) {
            // Users write that, and it would exclude nothing.
            b"uk" => *b"gb",
            code => *code,
        }))
    }
}

impl fmt::Display for Country {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.escape_ascii())
    }
}

impl fmt::Debug for Geography {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Geography").finish_non_exhaustive()
    }
}
